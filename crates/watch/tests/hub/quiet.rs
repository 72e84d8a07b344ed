//! A stock client's quiet watch resumes behind compaction, and never across a change.

use tidewater_state::{Caller, Command, Op, QuietSpanList, State, Terms};
use tidewater_watch::{Resumption, StreamId, WatchSpec};
use tidewater_wire::{Revision, pb, pb::watch_create_request::FilterType};

use crate::rig::{Rig, responses, revisions, watch};

pub struct Node {
    pub rig: Rig,
    pub state: State,
    stream: StreamId,
}

impl Node {
    pub fn new() -> Self {
        let mut rig = Rig::new();
        let (stream, state) = (rig.hub.open(0), State::default());
        Self { rig, state, stream }
    }

    pub fn apply(&mut self, op: Op) {
        let caller = Caller::Server;
        let applied = (self.state).apply(
            Command { caller, op },
            Terms::default(),
            false,
            &mut Vec::new(),
        );
        applied.unwrap();
    }

    /// The state only keeps count of the revisions.
    pub fn write(&mut self, key: &str, size: usize) -> Revision {
        self.apply(Op::Put(pb::PutRequest {
            key: "count".into(),
            ..Default::default()
        }));
        let revision = self.rig.write([(key, size)]);
        self.rig.follow();
        revision
    }

    pub fn compact(&mut self, revision: Revision) {
        self.apply(Op::Compact(pb::CompactionRequest {
            revision: revision.0,
            ..Default::default()
        }));
        self.rig.history.compact(revision);
    }

    /// The node's first answer to a request for a watch.
    pub fn ask(
        &mut self,
        stream: StreamId,
        request: &pb::WatchCreateRequest,
    ) -> Vec<pb::WatchResponse> {
        let spec = WatchSpec::from(request).for_client(Resumption::Exposed);
        let oldest = self.rig.history.oldest();
        let resumed = spec.past_quiet_span(oldest, || self.state.quiet_spans().clone());
        let spec = resumed.unwrap_or(spec);
        responses(|out| self.rig.hub.create(stream, &spec, oldest, out))
    }

    /// Everything that a new watch is sent, after "created".
    fn create(&mut self, request: &pb::WatchCreateRequest) -> Vec<pb::WatchResponse> {
        let mut sent = self.ask(self.stream, request);
        sent.extend(self.rig.drain(self.stream));
        sent.split_off(1)
    }

    /// Moves the store on, and compacts all that it had. Returns the notices that were sent.
    fn age(&mut self, can_log: bool) -> usize {
        self.rig.drain(self.stream);
        self.write("busy", 1);
        let horizon = self.write("busy", 1);
        self.write("busy", 1);
        self.rig.hub.remind_before(horizon);
        let quiet = self.rig.hub.quiet_before(horizon, 0);
        if can_log {
            let spans = quiet.spans_beyond(self.state.quiet_spans());
            self.apply(Op::NoteQuiet(QuietSpanList { spans }));
        }
        self.rig.hub.settle_quiet(&quiet, self.state.quiet_spans());
        let notices = self.rig.drain(self.stream).len();
        self.compact(horizon);
        notices
    }

    fn is_compacted(&mut self, request: &pb::WatchCreateRequest) -> bool {
        self.create(request)
            .iter()
            .any(|it| it.compact_revision > 0)
    }
}

#[test]
fn a_quiet_watch_hears_nothing_and_resumes_with_what_came_since() {
    let mut node = Node::new();
    node.write("quiet/a", 1);
    let deleted = node.write("quiet/a", 0);
    let created = node.write("busy", 1);
    node.create(&watch("quiet/", "quiet0", 0));
    assert_eq!([(); 3].map(|()| node.age(true)), [0; 3]);
    let next = node.write("quiet/b", 1);
    node.rig.drain(node.stream);
    let resumed = node.create(&watch("quiet/", "quiet0", created.0));
    assert_eq!(revisions(&resumed), [next.0]);
    assert!(node.is_compacted(&watch("quiet/", "quiet0", deleted.0)));
    assert!(node.is_compacted(&watch("quiet/", "quiet1", created.0)));
}

#[test]
fn a_filtered_watch_vouches_only_for_its_own_kind_of_change() {
    let mut node = Node::new();
    let start = node.write("busy", 1);
    let deletions = pb::WatchCreateRequest {
        filters: vec![FilterType::Noput.into()],
        ..watch("key", "", start.0)
    };
    node.create(&deletions);
    node.write("key", 1);
    assert_eq!(node.age(true), 0);
    assert_eq!(node.create(&deletions), []);
    assert!(node.is_compacted(&watch("key", "", start.0)));
}

#[test]
fn a_watch_from_just_after_a_change_is_reminded_once_and_no_span_hides_that_change() {
    let mut node = Node::new();
    let changed = node.write("key", 1);
    node.create(&watch("key", "", 0));
    assert_eq!(node.age(true), 1);
    let reminded_at = node.rig.history.head();
    assert_eq!([(); 2].map(|()| node.age(true)), [0; 2]);
    assert!(node.is_compacted(&watch("key", "", changed.0)));
    assert_eq!(node.create(&watch("key", "", reminded_at.0)), []);
}

#[test]
fn a_watch_is_reminded_whenever_its_span_cannot_be_logged() {
    let mut node = Node::new();
    node.create(&watch("key", "", 1));
    assert_eq!(
        [false, false, true].map(|can_log| node.age(can_log)),
        [1, 1, 0]
    );
}
