//! Clients that watch a range, read slowly at times, and resume on whichever node will have them.

use bytes::Bytes;
use prost::Message;
use tidewater_consensus::Origin;
use tidewater_state::Record;
use tidewater_storage::{HistoryError, Query};
use tidewater_watch::{Lane, Output, StreamId, WatchSpec};
use tidewater_wire::frame::Deframer;
use tidewater_wire::{KeyRange, Revision, pb};

use crate::clients::{DATA, key};
use crate::dice::{Dice, MS, SECOND};
use crate::oracle::Oracle;
use crate::world::{Event, World};

pub struct Watcher {
    range: KeyRange,
    /// It has had every change to the range up to here.
    through: Revision,
    /// The compaction point when its stream opened, where events have no `prev_kv`.
    oldest: Revision,
    stream: Option<Stream>,
}

struct Stream {
    machine: usize,
    process: Origin,
    id: StreamId,
    /// A read from disk that has been asked for.
    fetch: Option<Query>,
}

impl Watcher {
    pub fn new(dice: &mut Dice) -> Self {
        let ranges = [
            KeyRange::prefix("/".into()),
            KeyRange::prefix(DATA.into()),
            KeyRange::new(key(0), Bytes::new()),
        ];
        Self {
            range: dice.pick(&ranges),
            through: Revision(1),
            oldest: Revision(0),
            stream: None,
        }
    }

    pub fn is_current(&self, oracle: &Oracle) -> bool {
        oracle
            .changes_after(&self.range, self.through)
            .next()
            .is_none()
    }

    /// Checks one response, and says whether the watch goes on.
    fn receive(
        &mut self,
        response: pb::WatchResponse,
        oracle: &Oracle,
        lost: Option<Revision>,
    ) -> bool {
        let after = self.through;
        if response.canceled {
            let oldest = Revision(response.compact_revision);
            // A compaction keeps its own revision's events, unless those are on no node.
            let latest = match oracle.compacted() {
                compacted if lost == Some(compacted) => compacted.next(),
                compacted => compacted,
            };
            assert!(
                after.next() < oldest && oldest <= latest,
                "P5: a watch after {after} was told that history starts at {oldest}"
            );
            self.through = oldest.previous();
            return false;
        }
        if response.created {
            return true;
        }
        // Events and progress notices both promise everything up to their header.
        self.through = Revision(response.header.expect("every response has one").revision);
        assert!(
            self.through >= after,
            "P5: a watch went back from {after} to {}",
            self.through
        );
        let owed = oracle
            .changes_after(&self.range, after)
            .take_while(|change| change.record.mod_revision() <= self.through);
        let owed = owed.map(|change| {
            let prev = change
                .prev
                .as_ref()
                .filter(|_| change.record.mod_revision() > self.oldest);
            [Some(&change.record), prev].map(|r| r.map(Record::wire).map(Vec::from))
        });
        let sent = response.events.iter().map(|event| {
            [&event.kv, &event.prev_kv].map(|kv| kv.as_ref().map(Message::encode_to_vec))
        });
        assert!(
            sent.eq(owed),
            "P5: the events from {after} to {} differ from history",
            self.through
        );
        true
    }
}

impl World {
    pub fn run_watcher(&mut self, index: usize) {
        if index >= self.watchers.len() {
            return;
        }
        let longest = if self.dice.one_in(40) {
            8 * SECOND
        } else {
            200 * MS
        };
        let pause = self.dice.time(longest / 16..=longest);
        self.schedule(self.now + pause, Event::Watch(index));

        let mut out = Output::new(pb::ResponseHeader::default(), usize::MAX);
        let is_open = |stream: &Stream| {
            self.machines[stream.machine]
                .process
                .as_ref()
                .is_some_and(|process| process.driver.core.origin() == stream.process)
        };
        let stream = self.watchers[index].stream.take().filter(is_open);
        let Some(mut stream) = stream.or_else(|| self.open_stream(index, &mut out)) else {
            return;
        };
        let mut goes_on = self.machines[stream.machine].is_serving() && !self.dice.one_in(30);
        if goes_on {
            self.fill(&mut stream, &mut out);
        }
        let process = self.machines[stream.machine].process.as_ref();
        let lost = process
            .and_then(|process| process.store.history.given_up())
            .filter(|lost| self.may_have_lost(*lost));
        let mut messages = Deframer::new(usize::MAX);
        messages.push(out.into_bytes().freeze());
        while let Some(message) = messages.next_message().expect("the hub framed it") {
            let response = pb::WatchResponse::decode(message).expect("the hub encoded it");
            self.coverage
                .add("watch: events", response.events.len() as u64);
            self.coverage
                .add("watch: compacted", response.canceled.into());
            let watcher = &mut self.watchers[index];
            goes_on &= watcher.receive(response, &self.oracle, lost);
            self.oracle.note_seen(watcher.through);
        }
        if goes_on {
            self.watchers[index].stream = Some(stream);
        } else {
            self.process(stream.machine).hub.close(stream.id);
        }
    }

    /// Call after a step that can seal history, leave it unsealed or give it up, even one that failed.
    pub fn check_lost_history(&mut self, machine: usize) {
        let Some(process) = &self.machines[machine].process else {
            return;
        };
        let (origin, history) = (process.driver.core.origin(), &process.store.history);
        match history.overdue() {
            Some(span) => self.overdue_history.insert(origin, span),
            None => self.overdue_history.remove(&origin),
        };
        // A node that is behind may miss what the others have compacted.
        let mut compacted = self.oracle.compacted();
        // A takeover undoes a committed compaction if its founder no longer knows of the commit.
        if let Some(predecessor) = &self.oracle.predecessor {
            compacted = compacted.max(predecessor.compacted());
        }
        if let Some(lost) = history.given_up().filter(|lost| *lost >= compacted) {
            assert!(
                self.may_have_lost(lost),
                "P5: the history of revision {lost} was given up, though it is retained from {compacted}"
            );
            // The faults that excuse the loss may heal before every node has compacted past it.
            self.excused_history.insert(lost);
            let is_ordinary = !self.nemesis.reckless;
            let what = match self.oracle.membership.voters().count() {
                1 => "node: history lost on a lone voter's full disk",
                _ => "node: history lost on most voters' full disks",
            };
            self.coverage.add(what, is_ordinary.into());
        }
    }

    /// Within the limit, the last copy of a revision's history goes only for a full disk.
    fn may_have_lost(&self, revision: Revision) -> bool {
        self.nemesis.reckless
            || self.excused_history.contains(&revision)
            || self.was_dropped_by_most(revision)
    }

    fn open_stream(&mut self, index: usize, out: &mut Output) -> Option<Stream> {
        let machine = self.pick_server()?;
        self.count("watch: resumed");
        let watcher = &mut self.watchers[index];
        // As if it were another client, which starts further back.
        if self.dice.one_in(3) {
            watcher.through = Revision((watcher.through.0 - self.dice.size(1..=256) as i64).max(1));
        }
        let (key, range_end) = watcher.range.clone().into_wire();
        let start_revision = watcher.through.next().0;
        let request = pb::WatchCreateRequest {
            key,
            range_end,
            start_revision,
            prev_kv: true,
            ..Default::default()
        };
        let process = self.process(machine);
        let id = process.hub.open(());
        let oldest = process.store.state().compact_revision();
        process
            .hub
            .create(id, &WatchSpec::from(&request), oldest, out);
        let process = process.driver.core.origin();
        self.watchers[index].oldest = oldest;
        Some(Stream {
            machine,
            process,
            id,
            fetch: None,
        })
    }

    fn fill(&mut self, stream: &mut Stream, out: &mut Output) {
        let wants_progress = self.dice.one_in(8);
        let process = self.machines[stream.machine]
            .process
            .as_mut()
            .expect("it is serving");
        let (hub, history) = (&mut process.hub, &*process.store.history);
        while hub.follow(history) {}
        for lane in [Lane::Direct, Lane::Key, Lane::FanOut] {
            (0..hub.due_count(lane)).for_each(|_| _ = hub.take_due(lane));
        }
        if wants_progress {
            hub.request_progress(stream.id);
        }
        if let Some(query) = &stream.fetch {
            let page = match history.read(query) {
                Ok(page) => Ok(page),
                Err(HistoryError::Compacted { oldest }) => Err(oldest),
                Err(HistoryError::Missing | HistoryError::Damaged(_)) => {
                    return self.count("watch: waited for missing history");
                }
                Err(error) => panic!("cannot read history: {error}"),
            };
            self.coverage.add("watch: read from disk", 1);
            hub.fetched(stream.id, page, out);
        }
        hub.fill(stream.id, history, out);
        stream.fetch = hub.next_fetch(stream.id).map(|fetch| fetch.query);
    }
}
