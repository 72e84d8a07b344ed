//! The edge, its clients, and the checks on all that they are told.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rand::RngExt;
use tidewater_feed::{
    Asked, Mirror, Questions, Reading, Wants, WantsTuning, Worth, changes,
    proto::{self, answer::Outcome, question::Ask},
};
use tidewater_state::{Caller, Change, Op, Proposal, coverage::Level};
use tidewater_storage::Query;
use tidewater_wire::{KeyRange, Revision, Status, errors, pb};

use super::{
    FeedPaths, Random,
    truth::{TOKENS, Truth, USER, any_key, any_range},
};

/// A call's number, or `None` for the wants.
type Waiter = Option<u64>;

pub struct Edge<'a> {
    mirror: Mirror,
    has_state: bool,
    wants: Wants<u64>,
    questions: Questions<Waiter>,
    calls: BTreeMap<u64, Call>,
    last_call: u64,
    /// Each write's value, and how often it may be in the log.
    writes: Vec<(Bytes, std::ops::RangeInclusive<usize>)>,
    paths: &'a mut FeedPaths,
}

struct Call {
    kind: Kind,
    is_waiting: bool,
    answer: Option<Result<Outcome, Status>>,
}

enum Kind {
    /// With the revision that was committed when it began.
    Read(KeyRange, Revision),
    Write(Bytes),
    Watch {
        range: KeyRange,
        pinned: KeyRange,
        sent: Revision,
    },
}

impl<'a> Edge<'a> {
    pub fn new(random: &mut Random, paths: &'a mut FeedPaths) -> Self {
        let tuning = WantsTuning {
            key_bytes: random.random_range(2_000..30_000),
            merge_at: random.random_range(2..8),
            linger: Duration::from_millis(random.random_range(50..1500)),
            most_ranges: random.random_range(40..300),
        };
        Self {
            mirror: Mirror::new(random.random_range(4_000..100_000)),
            has_state: false,
            wants: Wants::new(tuning),
            questions: Questions::default(),
            calls: BTreeMap::new(),
            last_call: 0,
            writes: Vec::new(),
            paths,
        }
    }

    pub fn hello(&self) -> proto::Hello {
        match self.has_state {
            true => self.mirror.resume(proto::Hello::default()),
            false => proto::Hello::default(),
        }
    }

    pub fn take_questions(&mut self) -> Vec<proto::Question> {
        for ask in self.wants.take_asks() {
            self.questions.ask(ask, Duration::ZERO, None);
        }
        self.questions.take_unsent(usize::MAX, |time| time)
    }

    pub fn note_broken_link(&mut self, now: Duration) {
        for (asked, status) in self.questions.note_broken_link() {
            self.finish(asked, Err(status), now);
        }
    }

    pub fn keep_house(&mut self, now: Duration) {
        self.mirror.history.index(now);
        self.paths.times_full += u64::from(self.wants.note_held(self.mirror.size().1));
        self.wants.sweep(&self.mirror.coverage(), now);
        for (asked, status) in self.questions.expire(now) {
            self.finish(asked, Err(status), now);
        }
    }

    pub fn take(&mut self, down: proto::Down, truth: &Truth, now: Duration) {
        let update = down.update.expect("every message has one");
        let is_reset = update.is_reset;
        self.mirror.apply(update).expect("the feed is in order");
        if is_reset && std::mem::replace(&mut self.has_state, true) {
            self.paths.resets += 1;
            self.wants.note_reset();
        }
        self.check_mirror(truth);
        for answer in down.answers {
            if let Some(asked) = self.questions.remove(answer.id) {
                self.finish(asked, answer.into_result(), now);
            }
        }
    }

    fn check_mirror(&self, truth: &Truth) {
        let (state, coverage) = (self.mirror.state.read(), self.mirror.coverage());
        let (real, all) = (truth.at(state.revision()), KeyRange::From(Bytes::new()));
        let held = real
            .records(&all)
            .filter(|it| coverage.level_of(it.key()) == Level::Keys);
        assert!(
            state.records(&all).eq(held),
            "P4: an edge holds other keys than the store had"
        );
        assert!(
            self.mirror.auth().revision() >= real.auth().revision(),
            "an edge shows a change before the access rules that preceded it"
        );
    }

    fn finish(&mut self, asked: Asked<Waiter>, outcome: Result<Outcome, Status>, now: Duration) {
        let (woken, mut answer) = match asked.waiter {
            None => (self.wants.settle(&asked.ask, outcome.is_ok(), now), None),
            Some(call) => (vec![call], Some(outcome)),
        };
        for number in woken {
            let call = self.calls.get_mut(&number).expect("it waits");
            (call.is_waiting, call.answer) = (false, answer.take());
        }
    }

    pub fn start_call(&mut self, random: &mut Random, truth: &Truth, now: Duration) {
        if !self.has_state {
            return;
        }
        self.last_call += 1;
        let (number, range, mut is_waiting) = (self.last_call, any_range(random), false);
        let waiter = || {
            is_waiting = true;
            number
        };
        let worth = [Worth::Yes, Worth::InNumbers][usize::from(random.random_ratio(1, 5))];
        let kind = match random.random_range(0..10) {
            ..6 => match self.wants.read(&range, worth, now, waiter) {
                Reading::Elsewhere => return self.paths.passed_reads += 1,
                _ => Kind::Read(range, truth.state.revision()),
            },
            6..8 => {
                let back = random.random_range(0..2) * random.random_range(0..400);
                Kind::Watch {
                    pinned: self.wants.watch(&range, now, waiter),
                    sent: Revision((self.mirror.history.head().0 - back).max(1)),
                    range,
                }
            }
            _ => {
                let value = Bytes::from(number.to_string());
                let put = Op::Put(pb::PutRequest {
                    key: any_key(random).into(),
                    value: value.clone(),
                    ..Default::default()
                });
                let ask = Ask::Propose(proto::Propose {
                    proposal: Proposal::of(Caller::Server, [put]).encode(),
                    is_repeatable: false,
                });
                self.questions.ask(ask, now, Some(number));
                is_waiting = true;
                Kind::Write(value)
            }
        };
        let call = Call {
            kind,
            is_waiting,
            answer: None,
        };
        self.calls.insert(number, call);
    }

    pub fn advance_calls(
        &mut self,
        truth: &Truth,
        random: &mut Random,
        is_busy: bool,
        now: Duration,
    ) {
        let ready = Vec::from_iter(self.calls.extract_if(.., |_, call| !call.is_waiting));
        for (number, mut call) in ready {
            let answer = call.answer.take();
            let next = match &mut call.kind {
                Kind::Read(..) if answer.is_none() => Some(Ask::Confirm(1)),
                Kind::Read(range, committed) => {
                    if let Some(Ok(_)) = answer {
                        self.read(range, *committed, truth);
                    }
                    continue;
                }
                Kind::Write(value) => {
                    let times = match answer.expect("it has waited for one") {
                        Ok(_) => 1..=1,
                        Err(status) if status.is(&errors::REFUSED) => 0..=0,
                        Err(_) => 0..=1,
                    };
                    self.paths.unknown_writes += u64::from(times == (0..=1));
                    self.writes.push((value.clone(), times));
                    continue;
                }
                Kind::Watch {
                    range,
                    pinned,
                    sent,
                } => {
                    let is_open = self.take_page(range, sent, answer, truth);
                    let is_current = *sent == truth.state.revision();
                    if !is_open
                        || (is_current && !is_busy)
                        || (is_busy && random.random_ratio(1, 300))
                    {
                        self.wants.unwatch(pinned, now);
                        continue;
                    }
                    self.read_history(range, sent, truth)
                }
            };
            if let Some(ask) = next {
                call.is_waiting = true;
                self.questions.ask(ask, now, Some(number));
            }
            self.calls.insert(number, call);
        }
    }

    fn read(&mut self, range: &KeyRange, committed: Revision, truth: &Truth) {
        let (key, range_end) = range.clone().into_wire();
        let request = pb::RangeRequest {
            key,
            range_end,
            ..Default::default()
        };
        let history = &*self.mirror.history;
        let answer = |state: &tidewater_state::State| {
            let reply = state.range(&Caller::Server, &request)?;
            Ok::<_, Status>((reply.revision, reply.into_body(history)?.into_bytes()))
        };
        let Ok(found) = answer(&self.mirror.state.read()) else {
            return self.paths.passed_reads += 1;
        };
        self.paths.local_reads += 1;
        assert!(
            found.0 >= committed,
            "P4: a read on an edge missed a committed write"
        );
        assert!(
            answer(truth.at(found.0)) == Ok(found),
            "P4: a read on an edge is wrong"
        );
    }

    /// Returns false if the watch is compacted.
    fn take_page(
        &mut self,
        range: &KeyRange,
        sent: &mut Revision,
        answer: Option<Result<Outcome, Status>>,
        truth: &Truth,
    ) -> bool {
        match answer {
            Some(Ok(Outcome::Page(page))) => {
                self.paths.fetched_pages += 1;
                let events = changes::decode(&page.changes).expect("a page is readable");
                deliver(range, sent, &events, Revision(page.through), truth);
            }
            Some(Err(status)) if status.oldest_revision.is_some() => {
                self.paths.compactions += 1;
                let is_true = sent.next() < truth.state.compact_revision();
                assert!(is_true, "P5: a watch on an edge is falsely compacted");
                return false;
            }
            _ => {}
        }
        true
    }

    fn read_history(
        &mut self,
        range: &KeyRange,
        sent: &mut Revision,
        truth: &Truth,
    ) -> Option<Ask> {
        let history = &self.mirror.history;
        let is_covered = self.mirror.coverage().least(range) >= Level::Changes;
        assert!(
            is_covered,
            "P5: an edge has stopped following a watched range"
        );
        let query = Query {
            range: range.clone(),
            after: *sent,
            through: Some(history.head()).filter(|head| head > sent)?,
            max_bytes: 1000,
            want_prev: true,
        };
        let Some(page) = history.read_recent(&query) else {
            return Some(Ask::Page((&query).into()));
        };
        self.paths.local_events += page.changes.len() as u64;
        deliver(range, sent, &page.changes, page.through, truth);
        None
    }

    pub fn is_at_rest(&self, truth: &Truth) -> bool {
        self.calls.is_empty() && self.mirror.coverage().is_empty() && self.knows_tokens(truth)
    }

    fn knows_tokens(&self, truth: &Truth) -> bool {
        let (own, real) = (self.mirror.auth(), truth.state.auth());
        TOKENS
            .clone()
            .all(|id| own.token_extended_until(USER, id) == real.token_extended_until(USER, id))
    }

    pub fn check_at_rest(&self, truth: &Truth) {
        assert!(self.calls.is_empty(), "P8: a call on an edge never ended");
        assert!(
            self.mirror.coverage().is_empty(),
            "P8: an edge follows what nobody uses"
        );
        assert!(
            self.knows_tokens(truth),
            "an edge has other lives for tokens than the store"
        );
        for (value, times) in &self.writes {
            let puts =
                (truth.log.iter()).filter(|op| matches!(op, Op::Put(put) if put.value == value));
            assert!(
                times.contains(&puts.count()),
                "P3: a write through an edge is not as it was answered"
            );
        }
    }
}

fn deliver(
    range: &KeyRange,
    sent: &mut Revision,
    events: &[Change],
    through: Revision,
    truth: &Truth,
) {
    let owed = truth.changes_to(range, *sent, through);
    assert!(
        events == owed,
        "P5: the events on an edge are not the store's"
    );
    *sent = through;
}
