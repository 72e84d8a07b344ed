//! A source's end of one edge's feed.
//!
//! It is a cursor into the node's history, as a watch is, so a slow edge costs no memory. Its driver
//! calls [`Feeder::look`], and then [`Feeder::step`]. Only a look that has a [`Need`] takes the state's lock.
//!
//! A range's keys are sent in pieces. Each piece is as of the revision that the feed has reached, and
//! its changes follow from then on. So no snapshot is kept, and a large range delays nothing for long.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use prost::Message;
use tidewater_state::{
    Auth, QuietSpanList, QuietSpans, Record, RulesMark, State,
    coverage::{Bearings, Level, between, bounds},
};
use tidewater_storage::History;
use tidewater_wire::{Code, KeyRange, Revision, Status, planted::Bug};

use crate::{
    Walks,
    changes::Encoder,
    convert::range_of,
    proto::{self, Answer, answer::Outcome},
    sieve::Sieve,
};

const TOO_LARGE: Status = Status::constant(Code::ResourceExhausted, "the range is too large");
const GIVEN_UP: Status = Status::constant(Code::Aborted, "the range's keys were not all sent");

/// Keys wait this long for a moment at which apply does not hold the state.
const KEYS_PATIENCE: Duration = Duration::from_millis(8);
/// More single keys than this are not looked up under the state's lock.
const MOST_COPIED_KEYS: usize = 128;
/// An edge takes an update's covers under one hold of its state's lock.
const MOST_COVERS: usize = 256;
/// Tokens are extended long before they end.
const TOKENS_EVERY: Duration = Duration::from_millis(100);
/// A range's size is judged by so many of its records.
const SAMPLES: usize = 16;
/// What a record takes in an edge's tree, beyond its encoding.
pub(crate) const RECORD_OVERHEAD_BYTES: usize = 112;
/// How often a piece whose values are being loaded is tried, and for how long.
const LOADING_RETRY: Duration = Duration::from_millis(10);
const LOADING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// An update has about this much of changes, of keys and of answers, each at the most.
    pub step_bytes: usize,
    /// An edge that is further behind starts afresh, and fetches only what its watches need.
    pub most_behind: i64,
    /// So does one that meets a revision of this size.
    pub longest_revision_bytes: usize,
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        step_bytes: 256 << 10,
        most_behind: 2_000_000,
        longest_revision_bytes: 64 << 20,
    };
}

pub struct Feeder {
    tuning: Tuning,
    /// `None` until an edge that has no state has been sent one.
    sent: Option<Revision>,
    sieve: Sieve,
    /// What the edge has of these.
    rules: Option<(RulesMark, Auth)>,
    quiet_spans: Option<QuietSpans>,
    /// Rules in which only tokens' lives have changed are not sent before this.
    tokens_due: Duration,
    orders: VecDeque<(u64, Order)>,
    fills: VecDeque<Fill>,
    /// Since when those have waited for a look at the state.
    keys_wanted_at: Option<Duration>,
    /// The last step did not reach the state, so the next could hardly send its keys.
    is_behind: bool,
    /// Known since the last look, each with a revision that it may show.
    fresh: Vec<(Revision, Answer)>,
    /// Each with the revision that it must follow.
    waiting: VecDeque<(Revision, Answer)>,
}

enum Order {
    Raise(proto::Raise),
    Lower(proto::Cover),
}

/// A range whose keys are being sent.
struct Fill {
    id: u64,
    rest: KeyRange,
    /// While values are being loaded for it: since when, and the next try.
    loading: Option<(Duration, Duration)>,
}

/// What one step needs of the state.
pub struct Look {
    now: Duration,
    bearings: Arc<Bearings>,
    /// It has the rules if they are due, and the keys that are wanted.
    snapshot: Option<State>,
}

/// Whether a look should be at the state itself. Apply is slowed by every thread that waits for that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    No,
    IfFree,
    Yes,
}

pub struct Step {
    pub update: proto::Update,
    pub answers: Vec<Answer>,
    /// Call again without waiting.
    pub has_more: bool,
    /// Call again soon, even if nothing happens.
    pub awaits_state: bool,
    /// Records whose values the node should load.
    pub cold: Vec<Record>,
}

impl Step {
    /// False if it only says how far the source has come.
    pub fn has_news(&self) -> bool {
        let update = &self.update;
        update.is_reset
            || update.rules.is_some()
            || update.extensions.is_some()
            || update.quiet_spans.is_some()
            || !(update.changes.is_empty() && update.key_changes.is_empty())
            || !(update.covers.is_empty() && self.answers.is_empty())
    }
}

impl Feeder {
    /// Make the first look only after the node has confirmed a read, so that it is not behind the edge.
    pub fn new(tuning: Tuning, walks: Arc<Walks>, hello: &proto::Hello) -> Self {
        let mut sieve = Sieve::new(tuning, walks);
        for cover in &hello.covers {
            sieve.set(&range_of(&cover.range), cover.level().into());
        }
        Self {
            tuning,
            sent: (hello.revision > 0).then_some(Revision(hello.revision)),
            sieve,
            rules: None,
            quiet_spans: None,
            tokens_due: Duration::ZERO,
            orders: VecDeque::new(),
            fills: VecDeque::new(),
            keys_wanted_at: None,
            is_behind: false,
            fresh: Vec::new(),
            waiting: VecDeque::new(),
        }
    }

    pub fn raise(&mut self, id: u64, raise: proto::Raise) {
        self.orders.push_back((id, Order::Raise(raise)));
    }

    pub fn lower(&mut self, id: u64, cover: proto::Cover) {
        self.orders.push_back((id, Order::Lower(cover)));
    }

    /// Sends `answer` after everything that the state has at the next look, and after the revision that it
    /// `shows`. One that was read in the middle of an entry may be ahead of that look's bearings.
    pub fn answer(&mut self, answer: Answer, shows: Revision) {
        self.fresh.push((shows, answer));
    }

    pub fn need(&mut self, bearings: &Bearings, now: Duration) -> Need {
        if self.are_due(&bearings.rules, now) {
            Need::Yes
        } else if self.is_behind || !self.wants_keys(now) {
            Need::No
        } else if now < *self.keys_wanted_at.get_or_insert(now) + KEYS_PATIENCE {
            Need::IfFree
        } else {
            Need::Yes
        }
    }

    fn wants_keys(&self, now: Duration) -> bool {
        self.orders.iter().any(|(_, order)| order.needs_keys())
            || self.fills.iter().any(|it| it.is_due(now))
    }

    /// `bearings` are from after all the answers so far. Give the `state` as [`Feeder::need`] says of them.
    pub fn look(&mut self, bearings: Arc<Bearings>, state: Option<&State>, now: Duration) -> Look {
        let bearings = state.map_or(bearings, |state| Arc::new(state.bearings()));
        let follows = |shows: Revision| match Bug::EarlyAnswer.is_planted() {
            true => Revision(0),
            false => shows.max(bearings.revision),
        };
        let fresh = self.fresh.drain(..);
        (self.waiting).extend(fresh.map(|(shows, answer)| (follows(shows), answer)));
        self.keys_wanted_at.take_if(|_| state.is_some());
        let snapshot = state.map(|state| self.excerpt(state, &bearings, now));
        Look {
            now,
            bearings,
            snapshot,
        }
    }

    /// A state with all that the step needs. Single keys are copied out, since apply must copy every page
    /// that it changes while a snapshot lives.
    fn excerpt(&self, state: &State, bearings: &Bearings, now: Duration) -> State {
        let raised = self.orders.iter().filter_map(|(_, order)| match order {
            Order::Raise(raise) if order.needs_keys() => Some(range_of(&raise.range)),
            _ => None,
        });
        let wanted = raised.chain(self.fills.iter().map(|fill| fill.rest.clone()));
        let mut excerpt = State::partial();
        for (count, range) in wanted.enumerate() {
            match range {
                KeyRange::Key(key) if count < MOST_COPIED_KEYS => {
                    drop(state.get(&key).map(|it| excerpt.take_record(it.clone())));
                }
                _ => return state.clone(),
            }
        }
        match self.are_due(&bearings.rules, now) {
            true => state.clone(),
            false => excerpt,
        }
    }

    fn are_due(&self, rules: &RulesMark, now: Duration) -> bool {
        self.rules.as_ref().is_none_or(|(sent, _)| {
            sent.rights != rules.rights || (sent.tokens != rules.tokens && now >= self.tokens_due)
        })
    }

    /// It reads the disk if the edge is further behind than the history in memory. Nothing may be
    /// asked of the feeder between `look` and this.
    pub fn step(&mut self, look: Look, history: &History) -> Step {
        let mut update = proto::Update {
            lease_clock_ms: look.bearings.lease_clock.as_millis() as u64,
            ..Default::default()
        };
        let sent = self.send_changes(&look, history, &mut update);
        (self.sent, update.revision) = (Some(sent), sent.0);
        self.is_behind = sent < look.bearings.revision;
        update.compacted = look.bearings.compacted.min(sent).0;
        if !Bug::LateRules.is_planted() || self.rules.is_none() || update.changes.is_empty() {
            self.send_rules(&look, &mut update);
        }

        let (mut answers, mut cold) = (Vec::new(), Vec::new());
        let state = look.snapshot.as_ref();
        let may_obey = |(_, order): &mut (u64, Order)| state.is_some() || !order.needs_keys();
        while update.covers.len() < MOST_COVERS
            && let Some((id, order)) = self.orders.pop_front_if(may_obey)
        {
            self.obey(id, order, state, &mut update, &mut answers);
        }
        if let Some(state) = state.filter(|_| sent == look.bearings.revision) {
            cold = self.send_keys(state, look.now, &mut update, &mut answers);
        }
        let mut bytes = 0;
        while bytes < self.tuning.step_bytes
            && let Some((_, answer)) = self.waiting.pop_front_if(|(follows, _)| *follows <= sent)
        {
            bytes += answer.encoded_len();
            answers.push(answer);
        }
        Step {
            update,
            answers,
            has_more: self.is_behind
                || self
                    .waiting
                    .front()
                    .is_some_and(|(follows, _)| *follows <= sent)
                || !self.fresh.is_empty()
                || self.orders.front().is_some_and(|(_, it)| !it.needs_keys())
                || (state.is_some() && self.wants_keys(look.now)),
            awaits_state: !self.waiting.is_empty() || self.wants_keys(look.now),
            cold,
        }
    }

    fn send_rules(&mut self, look: &Look, update: &mut proto::Update) {
        if let Some(state) =
            (look.snapshot.as_ref()).filter(|_| self.are_due(&look.bearings.rules, look.now))
        {
            let mark = &look.bearings.rules;
            match self.rules.replace((mark.clone(), state.auth().clone())) {
                Some((sent, auth)) if sent.rights == mark.rights => {
                    update.extensions = Some(state.auth().extensions_since(&auth).into());
                }
                _ => update.rules = Some(state.encode_rules().into()),
            }
            self.tokens_due = look.now + TOKENS_EVERY;
        }
        if !(self.quiet_spans.as_ref())
            .is_some_and(|sent| sent.is_clone_of(&look.bearings.quiet_spans))
        {
            let spans = look.bearings.quiet_spans.save();
            update.quiet_spans = Some(QuietSpanList { spans }.encode_to_vec().into());
            self.quiet_spans = Some(look.bearings.quiet_spans.clone());
        }
    }

    /// Returns the revision reached.
    fn send_changes(
        &mut self,
        look: &Look,
        history: &History,
        update: &mut proto::Update,
    ) -> Revision {
        let read = |sent| self.sieve.read(sent, look.bearings.revision, history);
        if let Some((picked, reached)) = self.sent.and_then(read) {
            (update.changes, update.key_changes) = (picked.in_ranges.into(), picked.to_keys.into());
            return reached;
        }
        update.is_reset = true;
        for (range, _) in self.sieve.coverage().covered() {
            self.sieve.set(&range, Level::Changes);
        }
        let given_up = self
            .fills
            .drain(..)
            .map(|fill| Answer::new(fill.id, Err(GIVEN_UP)));
        (self.fresh).extend(given_up.map(|answer| (Revision(0), answer)));
        look.bearings.revision
    }

    fn obey(
        &mut self,
        id: u64,
        order: Order,
        state: Option<&State>,
        update: &mut proto::Update,
        answers: &mut Vec<Answer>,
    ) {
        let outcome = match order {
            Order::Raise(raise) => {
                let range = range_of(&raise.range).detached();
                let limited = raise.most_bytes.zip(state);
                if limited.is_some_and(|(most, state)| estimate(state, &range) > most) {
                    Err(TOO_LARGE)
                } else if raise.level() == proto::Level::Keys {
                    // Ahead of any long one, so that a short range takes one round trip.
                    let (rest, loading) = (range, None);
                    return self.fills.push_front(Fill { id, rest, loading });
                } else {
                    self.set_where(&range, Level::Changes, |old| old < Level::Changes, update);
                    Ok(Outcome::Done(true))
                }
            }
            Order::Lower(cover) => {
                let (range, level) = (range_of(&cover.range), cover.level().into());
                self.set_where(&range, level, |old| old > level, update);
                self.fills.retain(|fill| {
                    let is_cut = fill.touches(&range);
                    answers.extend(is_cut.then(|| Answer::new(fill.id, Err(GIVEN_UP))));
                    !is_cut
                });
                Ok(Outcome::Done(true))
            }
        };
        answers.push(Answer::new(id, outcome));
    }

    fn set_where(
        &mut self,
        range: &KeyRange,
        level: Level,
        is_wrong: impl Fn(Level) -> bool,
        update: &mut proto::Update,
    ) {
        for (part, _) in
            (self.sieve.coverage().parts(range).iter()).filter(|(_, old)| is_wrong(*old))
        {
            self.sieve.set(part, level);
            update.covers.push(proto::Cover::new(part, level));
        }
    }

    /// Gives each fill a turn, while there is room. Returns the records that must be loaded first.
    fn send_keys(
        &mut self,
        state: &State,
        now: Duration,
        update: &mut proto::Update,
        answers: &mut Vec<Answer>,
    ) -> Vec<Record> {
        let (mut room, mut cold) = (self.tuning.step_bytes, Vec::new());
        for _ in 0..self.fills.len() {
            let has_room = room > 0 && update.covers.len() < 2 * MOST_COVERS;
            let Some(mut fill) = self.fills.pop_front_if(|_| has_room) else {
                break;
            };
            let is_done = fill.is_due(now)
                && self.send_piece(&mut fill, state, now, &mut room, &mut cold, update);
            if is_done {
                answers.push(Answer::new(fill.id, Ok(Outcome::Done(true))));
            } else if (fill.loading).is_some_and(|(since, _)| now >= since + LOADING_PATIENCE) {
                answers.push(Answer::new(fill.id, Err(GIVEN_UP)));
            } else {
                self.fills.push_back(fill);
            }
        }
        cold
    }

    /// Returns whether all of the fill has now been sent.
    fn send_piece(
        &mut self,
        fill: &mut Fill,
        state: &State,
        now: Duration,
        room: &mut usize,
        cold: &mut Vec<Record>,
        update: &mut proto::Update,
    ) -> bool {
        let (parts, (_, end)) = (self.sieve.coverage().parts(&fill.rest), bounds(&fill.rest));
        for (part, _) in parts.into_iter().filter(|(_, level)| *level < Level::Keys) {
            let (mut records, mut cut) = (Vec::new(), None);
            for record in state.records(&part) {
                if *room == 0 {
                    cut = Some(Bytes::copy_from_slice(record.key()));
                    break;
                }
                *room = room.saturating_sub(record.wire_len());
                records.push(record);
            }
            if records.iter().any(|it| it.is_cold()) {
                cold.extend(records.into_iter().filter(|it| it.is_cold()).cloned());
                let since = fill.loading.map_or(now, |(since, _)| since);
                fill.loading = Some((since, now + LOADING_RETRY));
                return false;
            }
            fill.loading = None;
            let piece =
                (cut.clone()).map_or(part.clone(), |cut| between(bounds(&part).0, Some(cut)));
            self.sieve.set(&piece, Level::Keys);
            let mut encoded = Vec::new();
            let mut encoder = Encoder::new(&mut encoded);
            records.iter().for_each(|it| encoder.push(it, None));
            update.covers.push(proto::Cover {
                records: encoded.into(),
                ..proto::Cover::new(&piece, Level::Keys)
            });
            if let Some(cut) = cut {
                fill.rest = between(cut, end);
                return false;
            }
        }
        true
    }
}

impl Order {
    fn needs_keys(&self) -> bool {
        matches!(self, Self::Raise(it) if it.level() == proto::Level::Keys || it.most_bytes.is_some())
    }
}

impl Fill {
    fn is_due(&self, now: Duration) -> bool {
        self.loading.is_none_or(|(_, retry_at)| now >= retry_at)
    }

    /// Whether `range` overlaps what is left of it, or ends just where that begins, in its layer.
    fn touches(&self, range: &KeyRange) -> bool {
        if matches!(range, KeyRange::Key(_)) || matches!(self.rest, KeyRange::Key(_)) {
            return *range == self.rest;
        }
        let ((start, end), (own_start, own_end)) = (bounds(range), bounds(&self.rest));
        end.is_none_or(|end| own_start <= end) && own_end.is_none_or(|own_end| start < own_end)
    }
}

/// About what the keys of `range` would take in an edge's memory.
fn estimate(state: &State, range: &KeyRange) -> u64 {
    let weigh = |record: &Record| record.wire_len() + RECORD_OVERHEAD_BYTES;
    if let KeyRange::Key(key) = range {
        return state.get(key).map_or(0, weigh) as u64;
    }
    let before = KeyRange::Between(Bytes::new(), bounds(range).0);
    let (first, count) = (state.count(&before), state.count(range));
    let samples = count.min(SAMPLES);
    let sampled =
        (0..samples).filter_map(|at| state.records_from(first + at * count / samples).next());
    let bytes: usize = sampled.map(weigh).sum();
    (bytes / samples.max(1)) as u64 * count as u64
}
