//! A source's end of one edge's feed.
//!
//! It is a cursor into the node's history, as a watch is, so a slow edge costs no memory. Its driver
//! calls [`Feeder::look`] under the state's lock, and [`Feeder::step`] after letting go of it.
//!
//! A range's keys are sent in pieces. Each piece is as of the revision that the feed has reached, and
//! its changes follow from then on. So no snapshot is kept, and a large range delays nothing for long.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use prost::Message;
use tidewater_state::{
    Change, QuietSpanList, QuietSpans, Record, RulesMark, State,
    coverage::{Coverage, Level, between, bounds},
};
use tidewater_storage::{History, Long, Query};
use tidewater_wire::{Code, KeyRange, Revision, Status, planted::Bug};

use crate::{
    Walks,
    changes::Encoder,
    convert::range_of,
    proto::{self, Answer, answer::Outcome},
};

const TOO_LARGE: Status = Status::constant(Code::ResourceExhausted, "the range is too large");
const GIVEN_UP: Status = Status::constant(Code::Aborted, "the range's keys were not all sent");

/// Changes that are matched between two looks at the size of the update.
const SLICE: usize = 1024;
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
    walks: Arc<Walks>,
    /// `None` until an edge that has no state has been sent one.
    sent: Option<Revision>,
    coverage: Coverage,
    /// What the edge has of these.
    rules: Option<RulesMark>,
    quiet_spans: Option<QuietSpans>,
    /// Rules in which only tokens' lives have changed are not sent before this.
    tokens_due: Duration,
    orders: Vec<(u64, Order)>,
    fills: VecDeque<Fill>,
    /// Known since the last look.
    fresh: Vec<Answer>,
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
    revision: Revision,
    compacted: Revision,
    lease_clock: Duration,
    rules: RulesMark,
    quiet_spans: QuietSpans,
    /// Only if it is needed, since apply must copy what a snapshot shares.
    snapshot: Option<State>,
}

pub struct Step {
    pub update: proto::Update,
    pub answers: Vec<Answer>,
    /// Call again without waiting.
    pub has_more: bool,
    /// Records whose values the node should load.
    pub cold: Vec<Record>,
}

impl Step {
    /// False if it only says how far the source has come.
    pub fn has_news(&self) -> bool {
        let update = &self.update;
        update.is_reset
            || update.rules.is_some()
            || update.quiet_spans.is_some()
            || !(update.changes.is_empty() && update.covers.is_empty() && self.answers.is_empty())
    }
}

impl Feeder {
    /// Make the first look only after the node has confirmed a read, so that it is not behind the edge.
    pub fn new(tuning: Tuning, walks: Arc<Walks>, hello: &proto::Hello) -> Self {
        let mut coverage = Coverage::default();
        for cover in &hello.covers {
            coverage.set(&range_of(&cover.range), cover.level().into(), Revision(0));
        }
        Self {
            tuning,
            walks,
            sent: (hello.revision > 0).then_some(Revision(hello.revision)),
            coverage,
            rules: None,
            quiet_spans: None,
            tokens_due: Duration::ZERO,
            orders: Vec::new(),
            fills: VecDeque::new(),
            fresh: Vec::new(),
            waiting: VecDeque::new(),
        }
    }

    pub fn raise(&mut self, id: u64, raise: proto::Raise) {
        self.orders.push((id, Order::Raise(raise)));
    }

    pub fn lower(&mut self, id: u64, cover: proto::Cover) {
        self.orders.push((id, Order::Lower(cover)));
    }

    /// Sends `answer` after everything that the state has at the next look.
    pub fn answer(&mut self, answer: Answer) {
        self.fresh.push(answer);
    }

    pub fn look(&mut self, state: &State, now: Duration) -> Look {
        let (revision, rules) = (state.revision(), state.rules_mark());
        let follows = match Bug::EarlyAnswer.is_planted() {
            true => Revision(0),
            false => revision,
        };
        (self.waiting).extend(self.fresh.drain(..).map(|answer| (follows, answer)));
        let needs_keys = self.orders.iter().any(|(_, order)| order.needs_keys())
            || self.fills.iter().any(|it| it.is_due(now));
        Look {
            now,
            revision,
            compacted: state.compact_revision(),
            lease_clock: state.lease_clock(),
            snapshot: (needs_keys || self.are_due(&rules, now)).then(|| state.clone()),
            quiet_spans: state.quiet_spans().clone(),
            rules,
        }
    }

    fn are_due(&self, rules: &RulesMark, now: Duration) -> bool {
        self.rules.as_ref().is_none_or(|sent| {
            sent.rights != rules.rights || (sent.tokens != rules.tokens && now >= self.tokens_due)
        })
    }

    /// It reads the disk if the edge is further behind than the history in memory. Nothing may be
    /// asked of the feeder between `look` and this.
    pub fn step(&mut self, look: Look, history: &History) -> Step {
        let mut update = proto::Update {
            lease_clock_ms: look.lease_clock.as_millis() as u64,
            ..Default::default()
        };
        let sent = self.send_changes(&look, history, &mut update);
        (self.sent, update.revision) = (Some(sent), sent.0);
        update.compacted = look.compacted.min(sent).0;
        if !Bug::LateRules.is_planted() || self.rules.is_none() || update.changes.is_empty() {
            self.send_rules(&look, &mut update);
        }

        let (mut answers, mut cold) = (Vec::new(), Vec::new());
        for (id, order) in std::mem::take(&mut self.orders) {
            self.obey(id, order, look.snapshot.as_ref(), &mut update, &mut answers);
        }
        if let Some(state) = look.snapshot.as_ref().filter(|_| sent == look.revision) {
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
            has_more: sent < look.revision
                || !(self.waiting.is_empty() && self.fresh.is_empty())
                || self.fills.iter().any(|it| it.is_due(look.now)),
            cold,
        }
    }

    fn send_rules(&mut self, look: &Look, update: &mut proto::Update) {
        if let Some(state) =
            (look.snapshot.as_ref()).filter(|_| self.are_due(&look.rules, look.now))
        {
            let encoded = state.encode_rules();
            // So the tokens of a large fleet take at most 1 MB a second.
            self.tokens_due = look.now + Duration::from_micros(encoded.len() as u64);
            (self.rules, update.rules) = (Some(look.rules.clone()), Some(encoded.into()));
        }
        if !(self.quiet_spans.as_ref()).is_some_and(|sent| sent.is_clone_of(&look.quiet_spans)) {
            let spans = look.quiet_spans.save();
            update.quiet_spans = Some(QuietSpanList { spans }.encode_to_vec().into());
            self.quiet_spans = Some(look.quiet_spans.clone());
        }
    }

    /// Returns the revision reached.
    fn send_changes(
        &mut self,
        look: &Look,
        history: &History,
        update: &mut proto::Update,
    ) -> Revision {
        let mut out = Vec::new();
        let reached =
            (self.sent).and_then(|sent| self.read(sent, look.revision, history, &mut out));
        if let Some(reached) = reached {
            update.changes = out.into();
            return reached;
        }
        update.is_reset = true;
        for (range, _) in self.coverage.covered() {
            self.coverage.set(&range, Level::Changes, Revision(0));
        }
        let given_up = self.fills.drain(..);
        (self.fresh).extend(given_up.map(|fill| Answer::new(fill.id, Err(GIVEN_UP))));
        look.revision
    }

    /// `None` if the changes cannot be had.
    fn read(
        &self,
        mut sent: Revision,
        through: Revision,
        history: &History,
        out: &mut Vec<u8>,
    ) -> Option<Revision> {
        let Some(hull) = self.coverage.hull() else {
            return Some(through.max(sent));
        };
        let most = self.tuning.step_bytes;
        loop {
            let stop;
            (sent, stop) = (self.walks).follow(&self.coverage, (sent, through), most, out);
            if sent >= through || out.len() >= most {
                return Some(sent);
            }
            let before = out.len();
            let copy = |changes: &[&Change], reached: Revision| {
                self.copy_slice(changes, reached.min(stop), out)
            };
            if let Some(reached) = history.feed(sent, SLICE, copy).flatten() {
                (self.walks).share(&self.coverage, (sent, reached), &out[before..]);
                sent = reached;
                continue;
            }
            out.truncate(before);
            if through.0 - sent.0 > self.tuning.most_behind {
                return None;
            }
            let query = Query {
                range: hull,
                after: sent,
                through,
                max_bytes: 4 * self.tuning.step_bytes,
                want_prev: true,
            };
            let long = Long {
                changes: usize::MAX,
                memory_bytes: self.tuning.longest_revision_bytes,
            };
            let page = history.read_until(&query, long).ok()?;
            let mut encoder = Encoder::new(out);
            let is_whole = page.changes.iter().all(|it| self.copy(it, &mut encoder));
            // One page in a step, so that the edge hears from its source meanwhile.
            return (is_whole && page.through > sent).then_some(page.through);
        }
    }

    /// Copies whole revisions up to `through`, until the step is full. Returns the revision reached, or
    /// `None` if one is too long or needs a value that is not loaded.
    fn copy_slice(
        &self,
        changes: &[&Change],
        through: Revision,
        out: &mut Vec<u8>,
    ) -> Option<Revision> {
        let revision = |change: &Change| change.record.mod_revision();
        let revisions = changes.chunk_by(|a, b| revision(a) == revision(b));
        let mut encoder = Encoder::new(out);
        for changes in revisions.take_while(|it| revision(it[0]) <= through) {
            let most = encoder.bytes() + self.tuning.longest_revision_bytes;
            if !(changes.iter()).all(|it| self.copy(it, &mut encoder) && encoder.bytes() <= most) {
                return None;
            }
            if encoder.bytes() >= self.tuning.step_bytes {
                return Some(revision(changes[0]));
            }
        }
        Some(through)
    }

    /// False if it needs a value that is not loaded.
    fn copy<'a>(&self, change: &'a Change, encoder: &mut Encoder<'a>) -> bool {
        let prev = match self.coverage.level_of(change.record.key()) {
            Level::Nothing => return true,
            Level::Changes => change.prev.as_ref(),
            Level::Keys => None,
        };
        let is_loaded = !prev.is_some_and(Record::is_cold);
        if is_loaded {
            encoder.push(&change.record, prev);
        }
        is_loaded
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
        for (part, _) in (self.coverage.parts(range).iter()).filter(|(_, old)| is_wrong(*old)) {
            self.coverage.set(part, level, Revision(0));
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
            let Some(mut fill) = self.fills.pop_front_if(|_| room > 0) else {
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
        let (parts, (_, end)) = (self.coverage.parts(&fill.rest), bounds(&fill.rest));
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
            self.coverage.set(&piece, Level::Keys, Revision(0));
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

    /// Whether `range` overlaps what is left of it, or ends just where that begins.
    fn touches(&self, range: &KeyRange) -> bool {
        let ((start, end), (own_start, own_end)) = (bounds(range), bounds(&self.rest));
        end.is_none_or(|end| own_start <= end) && own_end.is_none_or(|own_end| start < own_end)
    }
}

/// About what the keys of `range` would take in an edge's memory.
fn estimate(state: &State, range: &KeyRange) -> u64 {
    let before = KeyRange::Between(Bytes::new(), bounds(range).0);
    let (first, count) = (state.count(&before), state.count(range));
    let samples = count.min(SAMPLES);
    let sampled =
        (0..samples).filter_map(|at| state.records_from(first + at * count / samples).next());
    let bytes: usize = sampled
        .map(|it| it.wire_len() + RECORD_OVERHEAD_BYTES)
        .sum();
    (bytes / samples.max(1)) as u64 * count as u64
}
