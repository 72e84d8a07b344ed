//! How much a node may have written that it has not yet applied, and how fast it may write.
//!
//! Past its [`FairQueue`] a write is first come, first served, stands ahead of renewals, and cannot
//! be taken back. So it leaves only on credit, which comes back when it has been applied.
//!
//! ```text
//! the cluster's budget      16 MiB     all that can stand ahead of a renewal; up to 24 MiB for a vast fleet
//! a node's share             2 MiB     the budget over the nodes in the leader's Grant, at most this
//! its window     32 KiB to 2 MiB       halved while its writes stand in a queue
//! its reserve              ¼ MiB       for modest clients, so that they never wait for a flood
//! ```
//!
//! A write's *weight* is its bytes, and what applying it costs, expressed in bytes. One may overdraw
//! what is left, or a large one would never leave.
//!
//! The [`Grant`] says what part of the budget and of the rate a node has. That follows its
//! [demand](crate::demand), and replicas that write little take nothing from one that writes much.
//!
//! Writes on their way along a long path stand ahead of nothing. So the share grows by as much again
//! for each 25 ms of the path, within the budget.
//!
//! A large fleet keeps a slow node's apply behind whatever that node writes. There a write's credit comes
//! back once the leader has applied it, since it then stands only in this node's own [`Lag`]. Where the
//! node's own writes make that lag, only holding them back ends it.
//!
//! While the node's fast [`readers`] of events are outrun, its rate is its part of the least that
//! such a reader takes.

pub mod readers;

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use self::readers::Readers;
use crate::fair_queue::{FairQueue, Waiter};

/// What applying a write, or a round of them, costs.
const COMMAND_WEIGHT: u64 = 256;
/// A short request may compare millions of keys.
const COMPARED_KEY_WEIGHT: u64 = 4;
/// Each answer is a task for its shard to run, and a renewal waits several times behind those that
/// are ready. So a shard has only so many writes out on the window, in rounds of a quarter of that.
const SHARD_WRITES: usize = 1024;
const ROUND_WRITES: usize = SHARD_WRITES / 4;

/// The budget covers 400 ms of the writes of a restarting fleet of this size. It grows in proportion
/// for a larger one, but only by half, since the leader must be able to queue it.
const BUDGET_FLEET_SIZE: u64 = 400_000;

/// A fleet's expiry and renewals delay writes too, whatever the windows are. So beyond this size the delay
/// that is tolerated grows in proportion, up to so many times, and a shard's writes with it. The budget still
/// bounds what writes can add.
const PATIENT_FLEET_SIZE: u64 = 100_000;
const MOST_PATIENCE: f64 = 5.0;

/// Credit that comes back early has been out for at least this long, since the lags are a little stale. So a
/// flood adds at most ten windows a second to a node that lags.
const LEAST_LOAN_TIME: Duration = Duration::from_millis(100);

/// The values that a write keeps count as its bytes, up to this much. Such a write already leaves
/// alone, and a heavier one would find no room in a queue that others use.
pub const MOST_KEPT_BYTES: usize = 16 << 20;

pub fn weight(bytes: usize, keys_compared: usize) -> u64 {
    bytes as u64 + COMMAND_WEIGHT + COMPARED_KEY_WEIGHT * keys_compared as u64
}

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Half of what the leader can queue, which leaves room for reserves, overdrafts and renewals.
    pub budget: u64,
    /// About 4,000 small puts, or 25 ms of apply. A long path adds to it.
    pub largest_share: u64,
    /// The reserve and the heaviest round are this part of the share, and the least window is this
    /// part of that. Were it enough to make a queue, the queue would pass for the baseline.
    pub parts: u64,
    /// A write may take this much longer than the baseline.
    pub tolerated: Duration,
    /// Even on a full disk, the deletes and compactions that are the way out must get through.
    pub longest_pause: Duration,
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        budget: 16 << 20,
        largest_share: 2 << 20,
        parts: 8,
        tolerated: Duration::from_millis(200),
        longest_pause: Duration::from_secs(1),
    }
    .checked();

    /// About what a share takes to apply. Fast readers are judged this often.
    pub fn part_time(&self) -> Duration {
        self.tolerated / self.parts as u32
    }

    pub const fn checked(self) -> Self {
        assert!(self.largest_share <= self.budget && self.parts >= 2);
        assert!(self.tolerated.as_millis() < self.longest_pause.as_millis());
        self
    }
}

/// What the leader allows. It reaches every node with the entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Grant {
    /// This node has one part in so many of the credit. With equal shares, it is the number of nodes.
    pub nodes: u32,
    /// Weight a second for all of them together, while [`sealing`](crate::sealing) is behind.
    pub rate: Option<u64>,
    /// The most leases that the cluster has lately held.
    pub fleet_size: u64,
    pub lag: Lag,
}

/// Where a node's writes wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lag {
    /// Any that is older than this has been committed, and the leader has applied it.
    pub shared: Duration,
    /// How long committed entries wait for this node's apply.
    pub own: Duration,
    /// Most of their bytes are this node's writes.
    pub is_self_made: bool,
}

/// One node's, shared by its shards.
#[derive(Debug)]
pub struct Credit {
    tuning: Tuning,
    grant: Grant,
    window: Account,
    reserve: Account,
    /// The window, in parts of the share. Adding a little and halving keeps the nodes' windows alike.
    window_parts: f64,
    /// The shards that wait for the window. A round is kept for each, ahead of those behind it.
    line: VecDeque<usize>,
    /// How many writes each shard has out on the window.
    writes_out: BTreeMap<usize, usize>,
    /// The window's loans that still count against it, by their numbers.
    counted: BTreeMap<u64, Loan>,
    loans_made: u64,
    /// The weight of those that no longer count, and are yet to be applied here. It stays within the budget.
    returned_early: u64,
    /// Each shard's.
    readers: BTreeMap<usize, Readers>,
    are_readers_outrun: bool,
    /// When a write that outweighs any share may next leave. `None` while one is out.
    next_outsize: Option<Instant>,
    /// The trip of a write that stands in no queue of this node's making. It is raised only at the
    /// least window, or a node whose first write came in a flood would take the flood for normal.
    baseline: Duration,
    /// How long it takes to hear from a majority, with none of this node's writes in the way.
    path: Duration,
    /// Since when trips have been timed for the next change of the window, and the quickest.
    period: (Instant, Duration),
}

#[derive(Debug)]
struct Account {
    lent: u64,
    /// When the rate will have paid for all that has left.
    paid_at: Instant,
}

/// The credit for one round. Pass it to [`Credit::repay`], whatever becomes of the round.
#[derive(Debug)]
#[must_use]
pub struct Loan {
    number: u64,
    source: Source,
    weight: u64,
    shard: usize,
    writes: usize,
    since: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Source {
    Window,
    Reserve,
    /// Such as a scan of the whole store. One is out at a time, and lighter writes go on beside it.
    Outsize,
}

#[derive(Clone, Copy, Debug)]
pub struct Gauges {
    pub window: u64,
    pub lent: u64,
    /// This node's part of the grant's, or of what its readers allow.
    pub rate: Option<u64>,
    pub baseline: Duration,
}

impl Credit {
    pub fn new(tuning: Tuning, now: Instant) -> Self {
        let [window, reserve] = [(); 2].map(|()| Account {
            lent: 0,
            paid_at: now,
        });
        Self {
            tuning,
            grant: Grant::default(),
            window,
            reserve,
            window_parts: tuning.parts as f64,
            line: VecDeque::new(),
            writes_out: BTreeMap::new(),
            counted: BTreeMap::new(),
            loans_made: 0,
            returned_early: 0,
            readers: BTreeMap::new(),
            are_readers_outrun: false,
            next_outsize: Some(now),
            baseline: Duration::ZERO,
            path: Duration::ZERO,
            period: (now, Duration::MAX),
        }
    }

    pub fn set_grant(&mut self, grant: Grant) {
        self.grant = grant;
    }

    /// A longer `round_trip` counts only while nothing is lent, or a queue would widen the window.
    pub fn note_path(&mut self, round_trip: Duration) {
        if self.window.lent == 0 || self.path.is_zero() || round_trip < self.path {
            self.path = round_trip;
        }
    }

    /// Returns whether that has changed who may write.
    pub fn set_readers(&mut self, shard: usize, readers: Readers) -> bool {
        self.readers.insert(shard, readers);
        let are_outrun = self.readers.values().copied().sum::<Readers>().are_outrun();
        std::mem::replace(&mut self.are_readers_outrun, are_outrun) != are_outrun
    }

    /// Takes the next round from a shard's queue, in order of arrival. If there is no credit, try
    /// again when a write comes, when any shard has taken or repaid a round, or at
    /// [`retry_at`](Self::retry_at). Call it also when the queue has been emptied by refusals.
    pub fn take_round<T>(
        &mut self,
        shard: usize,
        queue: &mut FairQueue<T>,
        now: Instant,
    ) -> Option<(Loan, Vec<T>)> {
        while self.early_return_at().is_some_and(|at| at <= now)
            && let Some((_, loan)) = self.counted.pop_first()
        {
            self.returned_early += loan.weight;
            self.settle(loan, now);
        }
        let place = self.line.iter().position(|&other| other == shard);
        let most_writes = SHARD_WRITES * self.stretch().max(self.patience() as u64) as usize;
        let (ahead, part) = (place.unwrap_or(self.line.len()) as u64, self.part());
        let (mut source, mut round) = (Source::Window, Vec::new());
        let has_turn = self.window.lent + ahead * part < self.window_size()
            && self.turn_at(ahead).is_none_or(|at| at <= now);
        if self
            .writes_out
            .get(&shard)
            .is_some_and(|out| out + ROUND_WRITES > most_writes)
        {
            self.line.retain(|&other| other != shard);
        } else if has_turn || queue.is_empty() {
            self.line.retain(|&other| other != shard);
            let heaviest = match self.next_outsize {
                Some(at) if at <= now => u64::MAX,
                _ => self.tuning.largest_share,
            };
            round = gather(part.min(self.window_size()), || queue.pop(heaviest));
            if (round.last()).is_some_and(|last| last.weight > self.tuning.largest_share) {
                (source, self.next_outsize) = (Source::Outsize, None);
            }
        } else if place.is_none() {
            self.line.push_back(shard);
        }
        if round.is_empty()
            && self.reserve.lent < part
            && (self.rate().is_none() || self.reserve.paid_at <= now)
        {
            source = Source::Reserve;
            round = gather(part - self.reserve.lent, || queue.pop_modest());
        }
        if round.is_empty() {
            return None;
        }
        let weight = COMMAND_WEIGHT + round.iter().map(|write| write.weight).sum::<u64>();
        // Requests that were read together are then answered together, in one socket write.
        round.sort_by_cached_key(|write| write.arrival);
        self.loans_made += 1;
        let loan = Loan {
            number: self.loans_made,
            source,
            weight,
            shard,
            writes: round.len() * usize::from(source == Source::Window),
            since: now,
        };
        self.lend(&loan);
        Some((loan, round.into_iter().map(|write| write.item).collect()))
    }

    /// When time alone may next give the shard credit.
    pub fn retry_at(&self, shard: usize, now: Instant) -> Option<Instant> {
        let place = self.line.iter().position(|&other| other == shard);
        let turn = place.and_then(|ahead| self.turn_at(ahead as u64));
        let times = [
            turn,
            Some(self.reserve.paid_at),
            self.next_outsize,
            self.early_return_at(),
        ];
        times.into_iter().flatten().filter(|&at| at > now).min()
    }

    pub fn repay(&mut self, loan: Loan, now: Instant) {
        match loan.source == Source::Window && self.counted.remove(&loan.number).is_none() {
            true => self.returned_early -= loan.weight,
            false => self.settle(loan, now),
        }
    }

    /// When the oldest loan comes back without being repaid. Beside a smaller fleet only a flood makes a
    /// node lag, and it may be the node's own.
    fn early_return_at(&self) -> Option<Instant> {
        let (_, oldest) = self.counted.first_key_value()?;
        let time = self.grant.lag.shared.max(LEAST_LOAN_TIME);
        (self.grant.fleet_size > PATIENT_FLEET_SIZE
            && self.grant.lag.own > time
            && !self.grant.lag.is_self_made
            && self.returned_early + oldest.weight <= self.tuning.budget)
            .then(|| oldest.since + time)
    }

    fn settle(&mut self, loan: Loan, now: Instant) {
        let trip = now - loan.since;
        *self.writes_out.entry(loan.shard).or_default() -= loan.writes;
        match loan.source {
            Source::Window => self.window.lent -= loan.weight,
            Source::Reserve => self.reserve.lent -= loan.weight,
            // It has had several shares in one trip, and pays with as many trips.
            Source::Outsize => {
                let shares = loan.weight as f64 / self.tuning.largest_share as f64;
                let rest = trip.mul_f64(shares).min(self.tuning.longest_pause);
                return self.next_outsize = Some(now + rest);
            }
        }
        // A write may wait out the sync before its own, so one that does not takes half as long.
        self.baseline = self.baseline.min(2 * trip);
        // Only a round that waited for the window, as it is now, says anything of it.
        if loan.source == Source::Window && loan.since >= self.period.0 {
            self.period.1 = self.period.1.min(trip);
            if now >= self.period.0 + self.tuning.tolerated {
                let (_, quickest) = std::mem::replace(&mut self.period, (now, Duration::MAX));
                self.resize(quickest);
            }
        }
    }

    pub fn gauges(&self) -> Gauges {
        Gauges {
            window: self.window_size(),
            lent: self.window.lent + self.reserve.lent,
            rate: self.rate(),
            baseline: self.baseline,
        }
    }

    fn resize(&mut self, quickest: Duration) {
        let parts = self.tuning.parts as f64;
        let tolerated = self.tuning.tolerated.mul_f64(self.patience());
        if quickest <= self.baseline.max(self.path) + tolerated {
            self.window_parts = (self.window_parts + self.window_parts.min(1.0)).min(parts);
        } else if self.window_parts > 1.0 / parts {
            self.window_parts = (self.window_parts / 2.0).max(1.0 / parts);
        } else {
            // The least window has not helped, so the disks or the path have become slower. Or
            // other nodes' windows are still draining, which is why it goes by steps.
            self.baseline = quickest.min(2 * self.baseline + self.tuning.tolerated);
        }
    }

    fn patience(&self) -> f64 {
        (self.grant.fleet_size as f64 / PATIENT_FLEET_SIZE as f64).clamp(1.0, MOST_PATIENCE)
    }

    fn lend(&mut self, loan: &Loan) {
        if loan.source == Source::Window {
            self.counted.insert(loan.number, Loan { ..*loan });
        }
        let (source, weight, now) = (loan.source, loan.weight, loan.since);
        *self.writes_out.entry(loan.shard).or_default() += loan.writes;
        let (account, cost) = match source {
            Source::Reserve => {
                let cost = self.time_for(weight * self.tuning.parts);
                (&mut self.reserve, cost)
            }
            Source::Window | Source::Outsize => {
                let cost = self.time_for(weight);
                (&mut self.window, cost)
            }
        };
        account.lent += weight * u64::from(source != Source::Outsize);
        // A busy shard comes late for its turn, and that much of the rate is kept for it.
        let unused = (now.saturating_duration_since(account.paid_at)).min(self.tuning.tolerated);
        account.paid_at = now + cost - unused.min(cost);
    }

    fn part(&self) -> u64 {
        let fleet_size =
            (self.grant.fleet_size).clamp(BUDGET_FLEET_SIZE, BUDGET_FLEET_SIZE * 3 / 2);
        let budget = self.tuning.budget.saturating_mul(fleet_size) / BUDGET_FLEET_SIZE;
        let share = (budget / self.nodes()).min(self.tuning.largest_share * self.stretch());
        (share / self.tuning.parts).max(COMMAND_WEIGHT)
    }

    /// How many shares' worth of applying the path lasts, and one more.
    fn stretch(&self) -> u64 {
        1 + self.path.div_duration_f64(self.tuning.part_time()) as u64
    }

    fn window_size(&self) -> u64 {
        (self.window_parts * self.part() as f64) as u64
    }

    fn nodes(&self) -> u64 {
        self.grant.nodes.max(1).into()
    }

    fn rate(&self) -> Option<u64> {
        let for_sealing = self.grant.rate.map(|rate| rate / self.nodes());
        let fast = self.tuning.largest_share as f64 / self.tuning.longest_pause.as_secs_f64();
        let for_readers = self.are_readers_outrun.then(|| fast as u64 / self.nodes());
        for_sealing.into_iter().chain(for_readers).min()
    }

    fn time_for(&self, weight: u64) -> Duration {
        let seconds = (self.rate()).map_or(0.0, |rate| weight as f64 / rate.max(1) as f64);
        Duration::from_secs_f64(seconds).min(self.tuning.longest_pause)
    }

    /// When the rate allows a round to a shard with so many others ahead of it.
    fn turn_at(&self, ahead: u64) -> Option<Instant> {
        (self.rate()).map(|_| self.window.paid_at + self.time_for(ahead * self.part()))
    }
}

/// Takes writes until they weigh `enough`, or fill a round.
fn gather<T>(enough: u64, mut next: impl FnMut() -> Option<Waiter<T>>) -> Vec<Waiter<T>> {
    let (mut round, mut weight) = (Vec::new(), 0);
    while weight < enough
        && round.len() < ROUND_WRITES
        && let Some(write) = next()
    {
        weight += write.weight;
        round.push(write);
    }
    round
}

#[cfg(test)]
mod tests;
