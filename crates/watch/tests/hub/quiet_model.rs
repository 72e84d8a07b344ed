//! Random writes, stock clients that stall and resume, spans that are late or lost, and compactions.
//! A watch gets exactly the changes in a plain list of them, or "compacted".

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidewater_state::{Chunk, Op, QuietSpanList, State};
use tidewater_watch::{QuietWatches, StreamId};
use tidewater_wire::{KeyRange, Revision, pb, pb::watch_create_request::FilterType};

use crate::{
    quiet::Node,
    rig::{revisions, watch},
};

const KEYS: [&str; 4] = ["a", "a/1", "b", "c"];
const RANGES: [(&str, &str); 5] = [("a", ""), ("a", "b"), ("a/1", "c"), ("c", ""), ("c", "\0")];
const FILTERS: [&[FilterType]; 3] = [&[], &[FilterType::Noput], &[FilterType::Nodelete]];

struct Client {
    stream: StreamId,
    /// Its start is where the client would resume.
    request: pb::WatchCreateRequest,
    /// The first change that it has not had is at this revision or later.
    owed_from: i64,
}

struct World {
    node: Node,
    rng: StdRng,
    clients: Vec<Client>,
    /// Found by the hub, and not yet logged.
    pending: Option<QuietWatches>,
    /// How many watches went on from a compacted revision.
    carried: usize,
}

#[test]
fn no_span_hides_a_change() {
    let carried: usize = (0..60).map(run).sum();
    assert!(carried > 500, "{carried}");
}

fn run(seed: u64) -> usize {
    let mut world = World {
        node: Node::new(),
        rng: StdRng::seed_from_u64(seed),
        clients: Vec::new(),
        pending: None,
        carried: 0,
    };
    for _ in 0..1500 {
        world.step();
    }
    world.carried
}

impl World {
    fn step(&mut self) {
        let head = self.node.rig.history.head().0;
        match self.rng.random_range(0..20) {
            0..5 => _ = self.node.write("0", 300),
            5 => self.write_watched_key(),
            6..9 => self.log_spans(Revision(head - 5)),
            9 if Revision(head - 15) > self.node.rig.history.oldest().max(Revision(1)) => {
                self.node.compact(Revision(head - 15));
                self.node.rig.maintain();
            }
            10 => {
                let chunks = std::mem::take(&mut self.node.state).into_chunks();
                let chunks = chunks.map(|chunk| Chunk::decode(&chunk).unwrap());
                self.node.state = State::from_chunks(chunks).unwrap();
            }
            11..14 => self.start_client(head),
            _ if self.clients.is_empty() => {}
            choice => {
                let at = self.rng.random_range(0..self.clients.len());
                let client = self.clients.swap_remove(at);
                match choice {
                    14..18 => self.read(client),
                    _ => {
                        self.node.rig.hub.close(client.stream);
                        self.connect(client.request);
                    }
                }
            }
        }
    }

    fn write_watched_key(&mut self) {
        let key = KEYS.choose(&mut self.rng).unwrap();
        let mut changes = self.node.rig.log.iter().map(|change| &change.record);
        let last = changes.rfind(|record| record.key() == key.as_bytes());
        let deletes = last.is_some_and(|it| !it.is_tombstone()) && self.rng.random();
        self.node.write(key, usize::from(!deletes));
    }

    /// Each call takes one half of a pass, so that anything may happen between the two.
    fn log_spans(&mut self, horizon: Revision) {
        let node = &mut self.node;
        let Some(quiet) = self.pending.take() else {
            node.rig.hub.remind_before(horizon);
            self.pending = Some(node.rig.hub.quiet_before(horizon, 0));
            return;
        };
        if self.rng.random_bool(0.9) {
            let spans = quiet.spans_beyond(node.state.quiet_spans());
            node.apply(Op::NoteQuiet(QuietSpanList { spans }));
        }
        node.rig.hub.settle_quiet(&quiet, node.state.quiet_spans());
    }

    fn start_client(&mut self, head: i64) {
        if self.clients.len() > 6 {
            self.node.rig.hub.close(self.clients.remove(0).stream);
        }
        let (key, end) = RANGES.choose(&mut self.rng).unwrap();
        let start = (head + 3 - self.rng.random_range(0..60)).max(1);
        let start = *[0, start].choose(&mut self.rng).unwrap();
        let filters = FILTERS.choose(&mut self.rng).unwrap().iter();
        self.connect(pb::WatchCreateRequest {
            filters: filters.map(|&filter| filter.into()).collect(),
            ..watch(key, end, start)
        });
    }

    fn connect(&mut self, mut request: pb::WatchCreateRequest) {
        let stream = self.node.rig.hub.open(0);
        let answer = self.node.ask(stream, &request);
        if answer.iter().any(|it| it.compact_revision > 0) {
            return self.node.rig.hub.close(stream);
        }
        let mut owed_from = request.start_revision;
        if owed_from == 0 {
            request.start_revision = revision_of(&answer[0]);
            owed_from = request.start_revision + 1;
        }
        self.carried += usize::from(owed_from < self.node.rig.history.oldest().0);
        self.clients.push(Client {
            stream,
            request,
            owed_from,
        });
    }

    fn read(&mut self, mut client: Client) {
        let sent = self.node.rig.drain(client.stream);
        let (got, owed) = (revisions(&sent), self.owed_to(&client));
        if sent.iter().any(|it| it.compact_revision > 0) {
            assert!(owed.starts_with(&got), "{got:?} of {owed:?}");
            return self.node.rig.hub.close(client.stream);
        }
        assert_eq!(got, owed, "{:?}", client.request);
        if let Some(last) = got.last() {
            (client.request.start_revision, client.owed_from) = (last + 1, last + 1);
        }
        // As jetcd, which resumes at a notice's revision.
        if let Some(notice) = sent.last().filter(|it| it.events.is_empty()) {
            client.request.start_revision = revision_of(notice);
        }
        self.clients.push(client);
    }

    fn owed_to(&self, client: &Client) -> Vec<i64> {
        let request = &client.request;
        let range = KeyRange::new(request.key.clone(), request.range_end.clone());
        let records = self.node.rig.log.iter().map(|change| &change.record);
        let wanted = records.filter(|record| {
            let hiding = match record.is_tombstone() {
                true => FilterType::Nodelete,
                false => FilterType::Noput,
            };
            range.contains(record.key()) && !request.filters.contains(&hiding.into())
        });
        let revisions = wanted.map(|record| record.mod_revision().0);
        revisions.filter(|it| *it >= client.owed_from).collect()
    }
}

fn revision_of(response: &pb::WatchResponse) -> i64 {
    response.header.as_ref().unwrap().revision
}
