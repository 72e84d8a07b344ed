//! Which ranges an edge asks for, and when it lets them go. `W` is whoever waits for one.
//!
//! A watch needs only its range's changes. Keys are held for reads, and may go at any time, which is
//! what bounds an edge's memory. Once many ranges in one directory are wanted, the whole directory
//! is, and further ones cost no round trip. Single keys never bring their directory: where each client
//! follows its own, every edge would get the keys of the whole fleet.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use tidewater_state::coverage::{Coverage, Level, between, bounds};
use tidewater_wire::{KeyRange, Revision};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    convert::range_of,
    proto::{self, question::Ask},
};

/// Deeper directories are never merged into.
const MAX_DEPTH: usize = 8;
/// A read that is passed on costs about as much as fetching keys that take this much memory.
const PASSED_READ_BYTES: u64 = 32 << 10;
/// What a range counts against [`Tuning::most_ranges`]. A single key counts one for each so many bytes.
const RANGE_WEIGHT: usize = 8;
const KEY_WEIGHT_BYTES: usize = MAX_HELD_BOUND_BYTES / RANGE_WEIGHT;
/// What following a single key takes of an edge's memory, at the most, whether or not the key exists.
const WANT_BYTES: u64 = 1 << 10;
/// A source pays about half as much for each, and for many edges.
const MOST_WEIGHT: u64 = 1 << 18;
/// A range whose bounds are longer is read from the source, and watched as part of a wider one.
const MAX_HELD_BOUND_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// For the keys that are held.
    pub key_bytes: u64,
    /// So many children make a directory wanted.
    pub merge_at: usize,
    /// A range is kept for this long after its last use. One that did not fit is not asked for meanwhile.
    pub linger: Duration,
    /// Past this many short keys, or fewer ranges, none lingers, and reads of new ones are passed on.
    pub most_ranges: usize,
}

impl Tuning {
    pub fn within(key_bytes: u64) -> Self {
        Self {
            key_bytes,
            merge_at: 16,
            linger: Duration::from_secs(30),
            most_ranges: (key_bytes / WANT_BYTES).min(MOST_WEIGHT) as usize,
        }
    }
}

pub struct Wants<W> {
    tuning: Tuning,
    wants: BTreeMap<KeyRange, Want<W>>,
    /// Theirs, in all.
    weight: usize,
    /// Hashes of the children that have lately been asked for, by directory.
    children: BTreeMap<(Level, Bytes), BTreeSet<u64>>,
    /// Reads that are worth their directory [in numbers](Worth::InNumbers), likewise.
    passed: BTreeMap<KeyRange, u64>,
    children_cleared_at: Duration,
    asks: Vec<Ask>,
    held_bytes: u64,
    /// The coverage may be more than is wanted.
    has_excess: bool,
    /// Requests to lower it that are unanswered.
    lowering: usize,
}

struct Want<W> {
    changes: Part<W>,
    keys: Part<W>,
    watches: usize,
    /// The most that the source may be sending.
    raised: Level,
}

struct Part<W> {
    stage: Stage,
    used_at: Duration,
    waiters: Vec<W>,
    /// Raises that are unanswered. Only the last one's answer counts.
    asked: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Unwanted,
    Asked,
    Covered,
    /// It did not fit.
    Barred {
        until: Duration,
    },
}

/// Whether a read is worth fetching all of its range for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worth {
    Yes,
    /// It picks one key out of a range that few others will read, as a waiter for a lock does. Enough of
    /// those are worth their directory.
    InNumbers,
    No,
}

/// How a read is to be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    Here,
    /// Its waiter is handed back when the keys have come, or will not.
    Soon,
    Elsewhere,
}

impl<W> Default for Want<W> {
    fn default() -> Self {
        let part = || Part {
            stage: Stage::Unwanted,
            used_at: Duration::ZERO,
            waiters: Vec::new(),
            asked: 0,
        };
        Self {
            changes: part(),
            keys: part(),
            watches: 0,
            raised: Level::Nothing,
        }
    }
}

impl<W> Want<W> {
    fn part(&mut self, level: Level) -> &mut Part<W> {
        match level {
            Level::Keys => &mut self.keys,
            _ => &mut self.changes,
        }
    }

    fn level(&self) -> Level {
        match (self.keys.is_wanted(), self.changes.is_wanted()) {
            (true, _) => Level::Keys,
            (false, true) => Level::Changes,
            (false, false) => Level::Nothing,
        }
    }
}

impl<W> Part<W> {
    fn is_wanted(&self) -> bool {
        matches!(self.stage, Stage::Asked | Stage::Covered)
    }
}

impl<W> Wants<W> {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            wants: BTreeMap::new(),
            weight: 0,
            children: BTreeMap::new(),
            passed: BTreeMap::new(),
            children_cleared_at: Duration::ZERO,
            asks: Vec::new(),
            held_bytes: 0,
            has_excess: false,
            lowering: 0,
        }
    }

    /// What to ask the source, in order. Give each one's answer to [`Wants::settle`].
    pub fn take_asks(&mut self) -> Vec<Ask> {
        std::mem::take(&mut self.asks)
    }

    /// Keeps the changes of `range` coming until the result is given to [`Wants::unwatch`]. If they do
    /// not come yet, it makes a `waiter`, which is handed back when they do.
    pub fn watch(
        &mut self,
        range: &KeyRange,
        now: Duration,
        waiter: impl FnOnce() -> W,
    ) -> KeyRange {
        let range = &with_short_bounds(range);
        let pinned = self.covering(range, Level::Changes).unwrap_or_else(|| {
            let range = range.detached();
            let stage = self.wants.get(&range).map(|want| want.changes.stage);
            if stage != Some(Stage::Asked) {
                self.ask(&range, Level::Changes, None, now);
                self.count_child(&range, Level::Changes, now);
            }
            range
        });
        let want = self.wants.get_mut(&pinned).expect("it is wanted");
        want.watches += 1;
        // Keys bring their changes.
        if want.keys.stage == Stage::Covered {
            want.changes.stage = Stage::Covered;
        }
        if want.changes.stage != Stage::Covered {
            want.changes.waiters.push(waiter());
        }
        pinned
    }

    pub fn unwatch(&mut self, pinned: &KeyRange, now: Duration) {
        let want = self.wants.get_mut(pinned).expect("a watch keeps its range");
        want.watches -= 1;
        want.changes.used_at = now;
    }

    pub fn read(
        &mut self,
        range: &KeyRange,
        worth: Worth,
        now: Duration,
        waiter: impl FnOnce() -> W,
    ) -> Reading {
        if let Some(held) = self.covering(range, Level::Keys) {
            self.wants
                .get_mut(&held)
                .expect("it is wanted")
                .keys
                .used_at = now;
            return Reading::Here;
        }
        let range = range.detached();
        let has_room =
            self.weight < self.tuning.most_ranges && range.byte_len() <= MAX_HELD_BOUND_BYTES;
        match self.wants.get(&range).map(|want| want.keys.stage) {
            Some(Stage::Asked) => {}
            None | Some(Stage::Unwanted) if worth == Worth::Yes && has_room => {
                self.ask(&range, Level::Keys, Some(self.room()), now);
                self.count_child(&range, Level::Keys, now);
            }
            _ => {
                if worth == Worth::InNumbers && has_room {
                    self.count_passed(range, now);
                }
                return Reading::Elsewhere;
            }
        }
        let keys = &mut self.wants.get_mut(&range).expect("it is wanted").keys;
        keys.used_at = now;
        keys.waiters.push(waiter());
        Reading::Soon
    }

    /// The widest want whose `level` covers `range`, so that narrower ones fall out of use.
    fn covering(&self, range: &KeyRange, level: Level) -> Option<KeyRange> {
        let mut candidates = directories(range)
            .map(KeyRange::prefix)
            .chain([range.detached()]);
        let covers = |want: &Want<W>| {
            want.keys.stage == Stage::Covered
                || (level < Level::Keys && want.changes.stage == Stage::Covered)
        };
        candidates.find(|it| self.wants.get(it).is_some_and(covers))
    }

    /// The most that one range may take.
    fn room(&self) -> u64 {
        (self.tuning.key_bytes.saturating_sub(self.held_bytes)).min(self.tuning.key_bytes / 2)
    }

    fn ask(&mut self, range: &KeyRange, level: Level, most_bytes: Option<u64>, now: Duration) {
        let want = self.wants.entry(range.clone()).or_insert_with(|| {
            self.weight += weight(range);
            Want::default()
        });
        want.raised = want.raised.max(level);
        let part = want.part(level);
        (part.stage, part.used_at) = (Stage::Asked, now);
        part.asked += 1;
        self.asks.push(Ask::Raise(proto::Raise {
            range: Some(range.into()),
            level: proto::Level::from(level).into(),
            most_bytes,
        }));
    }

    fn count_child(&mut self, range: &KeyRange, level: Level, now: Duration) {
        if matches!(range, KeyRange::Key(_)) {
            return;
        }
        if self.children.len() * RANGE_WEIGHT >= self.tuning.most_ranges {
            self.children.clear();
        }
        // The root would bring every change of the store.
        for directory in directories(range).filter(|it| it.len() > 1) {
            let below = range.start()[directory.len()..]
                .split(|&byte| byte == b'/')
                .next();
            let children = self.children.entry((level, directory.clone())).or_default();
            children.insert(xxh3_64(below.unwrap_or_default()));
            if children.len() < self.tuning.merge_at {
                continue;
            }
            children.clear();
            let whole = KeyRange::prefix(directory);
            if (self.wants.get_mut(&whole)).is_none_or(|it| it.part(level).stage == Stage::Unwanted)
            {
                self.ask(&whole, level, Some(self.room()), now);
            }
        }
    }

    /// Asks for the directory at each doubling, on condition that it costs no more than these reads have.
    fn count_passed(&mut self, range: KeyRange, now: Duration) {
        if self.passed.len() * RANGE_WEIGHT >= self.tuning.most_ranges {
            self.passed.clear();
        }
        let directory = directories(&range).filter(|it| it.len() > 1).last();
        let whole = directory.map_or(range, KeyRange::prefix);
        let count = self.passed.entry(whole.clone()).or_default();
        *count += 1;
        let (count, want) = (*count, self.wants.get(&whole));
        if count >= self.tuning.merge_at as u64
            && count.is_power_of_two()
            && want.is_none_or(|it| it.keys.stage == Stage::Unwanted)
        {
            let most_bytes = self.room().min(count * PASSED_READ_BYTES);
            self.ask(&whole, Level::Keys, Some(most_bytes), now);
        }
    }

    /// Takes the answer to one of [`Wants::take_asks`], and returns those who have waited for it.
    pub fn settle(&mut self, ask: &Ask, is_done: bool, now: Duration) -> Vec<W> {
        let Ask::Raise(raise) = ask else {
            self.lowering -= 1;
            return Vec::new();
        };
        let (range, level) = (range_of(&raise.range), Level::from(raise.level()));
        let may_fit = raise.most_bytes.is_some_and(|most| 2 * most < self.room());
        let want = self
            .wants
            .get_mut(&range)
            .expect("it is kept while it is asked for");
        let (is_watched, part) = (want.watches > 0, want.part(level));
        part.asked -= 1;
        if part.asked > 0 {
            return Vec::new();
        }
        if part.stage == Stage::Asked && !is_done && level == Level::Changes && is_watched {
            // A merge did not fit, and meanwhile a client has come to watch that very directory.
            self.ask(&range, level, None, now);
            return Vec::new();
        }
        let until = now + self.tuning.linger;
        part.stage = match (part.stage, is_done) {
            (Stage::Asked, true) => Stage::Covered,
            (Stage::Asked, false) if may_fit => Stage::Unwanted,
            (Stage::Asked, false) => Stage::Barred { until },
            (other, _) => other,
        };
        self.has_excess |= part.stage != Stage::Covered;
        std::mem::take(&mut part.waiters)
    }

    /// The source has dropped all keys. Those that are still asked for will be sent, or refused.
    pub fn note_reset(&mut self) {
        for want in self.wants.values_mut() {
            if want.keys.stage == Stage::Covered {
                want.keys.stage = Stage::Unwanted;
            }
        }
        self.has_excess = true;
    }

    /// Whether to [`sweep`](Wants::sweep) now, and not only every second.
    pub fn note_held(&mut self, bytes: u64) -> bool {
        self.held_bytes = bytes;
        bytes > self.tuning.key_bytes && self.lowering == 0
    }

    /// Lets go of what is unused, or does not fit.
    pub fn sweep(&mut self, coverage: &Coverage, now: Duration) {
        if self.note_held(self.held_bytes) {
            self.bar_least_read(now);
        }
        if now >= self.children_cleared_at + self.tuning.linger {
            (self.children, self.children_cleared_at) = (BTreeMap::new(), now);
            self.passed.clear();
        }
        let linger = self.tuning.linger * u32::from(self.weight <= self.tuning.most_ranges);
        // Keys spare the link each change's replaced record, and a fleet that restarts reads them all again.
        let is_roomy = self.held_bytes <= self.tuning.key_bytes / 2;
        self.wants.retain(|range, want| {
            let (before, is_watched) = (want.level(), want.watches > 0);
            let watched_at = if is_watched {
                now
            } else {
                want.changes.used_at
            };
            let keys_used_at = want.keys.used_at.max(watched_at * u32::from(is_roomy));
            for (part, used_at) in [
                (&mut want.keys, keys_used_at),
                (&mut want.changes, watched_at),
            ] {
                let ends_at = match part.stage {
                    Stage::Covered => used_at + linger,
                    Stage::Barred { until } => until,
                    _ => continue,
                };
                if now > ends_at {
                    part.stage = Stage::Unwanted;
                }
            }
            if !matches!(range, KeyRange::Key(_)) {
                self.has_excess |= want.level() < before;
            } else if want.level() < want.raised {
                want.raised = want.level();
                self.lowering += 1;
                (self.asks).push(Ask::Lower(proto::Cover::new(range, want.raised)));
            }
            let is_needed = |part: &Part<W>| part.stage != Stage::Unwanted || part.asked > 0;
            let is_kept = is_watched || is_needed(&want.keys) || is_needed(&want.changes);
            self.weight -= if is_kept { 0 } else { weight(range) };
            is_kept
        });
        if std::mem::take(&mut self.has_excess) {
            self.lower_excess(coverage);
        }
    }

    /// Gives up the keys of half of the ranges.
    fn bar_least_read(&mut self, now: Duration) {
        let keys = self.wants.values_mut().map(|want| &mut want.keys);
        let mut held = Vec::from_iter(keys.filter(|keys| keys.is_wanted()));
        held.sort_by_key(|keys| keys.used_at);
        let (half, until) = (held.len().div_ceil(2), now + self.tuning.linger);
        held[..half]
            .iter_mut()
            .for_each(|keys| keys.stage = Stage::Barred { until });
        self.has_excess = true;
    }

    /// Of ranges, which may overlap. A single key is lowered by its own want.
    fn lower_excess(&mut self, coverage: &Coverage) {
        let mut wanted = Coverage::default();
        let first_range = KeyRange::Between(Bytes::new(), Bytes::new());
        for (range, want) in self.wants.range(first_range..) {
            wanted.raise(range, want.level(), Revision(0));
        }
        for (range, level) in coverage.without_keys().covered() {
            for (part, less) in wanted
                .parts(&range)
                .into_iter()
                .filter(|(_, it)| *it < level)
            {
                self.lowering += 1;
                self.asks.push(Ask::Lower(proto::Cover::new(&part, less)));
            }
        }
    }
}

fn weight(range: &KeyRange) -> usize {
    match range {
        KeyRange::Key(key) => 1 + key.len() / KEY_WEIGHT_BYTES,
        _ => RANGE_WEIGHT,
    }
}

/// `range`, or a slightly wider one. Bounds outlast their watches, here and in the source, and all of
/// them must fit in one hello.
fn with_short_bounds(range: &KeyRange) -> KeyRange {
    if range.byte_len() <= MAX_HELD_BOUND_BYTES {
        return range.clone();
    }
    let cut = |bound: &Bytes| bound.slice(..bound.len().min(MAX_HELD_BOUND_BYTES / 2));
    let (start, end) = bounds(range);
    let end = end.and_then(|end| match cut(&end) {
        short if short == end => Some(end),
        short => bounds(&KeyRange::prefix(short)).1,
    });
    between(cut(&start), end)
}

/// The prefixes that end with `/` and hold all of `range` and more, from the widest.
fn directories(range: &KeyRange) -> impl Iterator<Item = Bytes> {
    let start = &range.start()[..range.start().len().min(MAX_HELD_BOUND_BYTES)];
    let ends = (1..=start.len()).filter(|&end| start[end - 1] == b'/');
    let holds_more = move |directory: &Bytes| match range {
        KeyRange::Key(_) => true,
        KeyRange::Between(_, end) => {
            let whole = KeyRange::prefix(directory.clone());
            whole != *range && bounds(&whole).1.is_none_or(|last| *end <= last)
        }
        KeyRange::From(_) => false,
    };
    (ends
        .take(MAX_DEPTH)
        .map(|end| Bytes::copy_from_slice(&start[..end])))
    .filter(holds_more)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(1);

    fn prefix(text: impl Into<String>) -> KeyRange {
        KeyRange::prefix(text.into().into())
    }

    /// Answers as a source would whose ranges take `bytes` each. Returns those that it has begun to cover.
    fn serve(wants: &mut Wants<()>, bytes: u64) -> Vec<KeyRange> {
        let asks = wants.take_asks();
        let answer = |ask: Ask| {
            let Ask::Raise(raise) = &ask else {
                panic!("nothing is given up");
            };
            let fits = raise.most_bytes.is_none_or(|most| bytes <= most);
            wants.settle(&ask, fits, NOW);
            fits.then(|| range_of(&raise.range))
        };
        asks.into_iter().filter_map(answer).collect()
    }

    #[test]
    fn ranges_bring_their_directory_and_single_keys_never_do() {
        let mut wants = Wants::new(Tuning::within(1 << 30));
        for number in 0..100 {
            let own = KeyRange::Key(format!("/status/{number}").into());
            wants.watch(&own, NOW, || ());
            wants.read(&own, Worth::Yes, NOW, || ());
            assert_eq!(serve(&mut wants, 100), [own.clone(), own]);
        }
        let covered = (0..100).flat_map(|number| {
            wants.read(
                &prefix(format!("/services/{number}/")),
                Worth::Yes,
                NOW,
                || (),
            );
            serve(&mut wants, 100)
        });
        assert_eq!(Vec::from_iter(covered)[16..], [prefix("/services/")]);
    }

    #[test]
    fn a_small_edge_follows_few_keys_though_none_of_them_exists() {
        let mut wants = Wants::new(Tuning::within(1 << 20));
        let followed = (0..5000).filter(|number| {
            let key = KeyRange::Key(number.to_string().into());
            wants.read(&key, Worth::Yes, NOW, || ()) == Reading::Soon
        });
        assert_eq!(followed.count(), 1024);
    }

    #[test]
    fn waiters_reads_bring_their_directory_once_they_have_cost_as_much() {
        let mut wants = Wants::new(Tuning::within(1 << 30));
        let passed = (0..1000).take_while(|number| {
            let queue = prefix(format!("/election/{number}/"));
            let reading = wants.read(&queue, Worth::InNumbers, NOW, || ());
            let covered = serve(&mut wants, 200 * PASSED_READ_BYTES);
            assert!(covered.iter().all(|it| *it == prefix("/election/")));
            reading == Reading::Elsewhere
        });
        assert_eq!(passed.count(), 256);
    }

    #[test]
    fn a_watched_range_keeps_its_keys_unless_room_is_short() {
        let (mut wants, range) = (Wants::new(Tuning::within(1 << 30)), prefix("/services/"));
        wants.read(&range, Worth::Yes, NOW, || ());
        serve(&mut wants, 100);
        wants.watch(&range, NOW, || ());
        let mut coverage = Coverage::default();
        coverage.set(&range, Level::Keys, Revision(0));
        wants.sweep(&coverage, 1000 * NOW);
        assert_eq!(wants.take_asks(), []);
        wants.note_held(3 << 28);
        wants.sweep(&coverage, 1000 * NOW);
        let lower = Ask::Lower(proto::Cover::new(&range, Level::Changes));
        assert_eq!(wants.take_asks(), [lower]);
    }

    #[test]
    fn a_watch_on_long_keys_is_covered_by_a_range_with_short_ones() {
        let long = |byte, len| Bytes::from(vec![byte; len]);
        for range in [
            KeyRange::Key(long(b'k', 1 << 20)),
            KeyRange::Key(long(0xff, 1 << 20)),
            KeyRange::From(long(b'k', 1 << 20)),
            KeyRange::Between(long(b'k', 2000), long(b'k', 3000)),
            KeyRange::Between(long(b'a', 1), long(0xff, 3000)),
            KeyRange::Between(long(b'a', 3000), long(b'b', 1)),
        ] {
            let mut wants = Wants::new(Tuning::within(1 << 20));
            let pinned = wants.watch(&range, Duration::ZERO, || ());
            assert!(pinned.byte_len() <= MAX_HELD_BOUND_BYTES);
            let mut coverage = Coverage::default();
            coverage.set(&pinned, Level::Changes, Revision(0));
            assert_eq!(coverage.least(&range), Level::Changes);
            let [ask] = &wants.take_asks()[..] else {
                panic!("it asks for one range");
            };
            assert_eq!(wants.settle(ask, true, Duration::ZERO).len(), 1);
        }
    }
}
