//! Floods through nodes that share one log, which every node's history must seal.

use super::*;
use crate::{
    demand::{Demand, DemandMeter},
    fair_queue::{self, Flow},
    sealing::{Sealing, Unsealed},
};

const MS: Duration = Duration::from_millis(1);
const MIB: u64 = 1 << 20;
const SEGMENT: u64 = 96 * MIB;

#[derive(Clone, Copy)]
struct Setting {
    tuning: Tuning,
    nodes: u32,
    /// Each shard of the first so many nodes has a flooder.
    flooded: u32,
    write: u64,
    /// From the second second on. It is a millisecond before.
    commit_ms: u32,
    log_rate: u64,
    seal_ms: [u32; 3],
    seconds: u32,
}

const USUAL: Setting = Setting {
    tuning: Tuning::DEFAULT,
    nodes: 5,
    flooded: 5,
    write: 64 << 10,
    commit_ms: 2,
    log_rate: 200 * MIB,
    seal_ms: [100; 3],
    seconds: 12,
};

/// Times and rates are of the second half of the run.
#[derive(Debug, Default)]
struct Outcome {
    rate: u64,
    most_unapplied: u64,
    /// What a renewal would have waited.
    longest_queue: Duration,
    mean_queue: Duration,
    /// For credit.
    bystander_wait: Duration,
    least_room: u64,
    /// By each shard of the first node.
    written: [u64; 2],
}

#[derive(Default)]
struct Voter {
    sealing: Sealing,
    unsealed: u64,
    spent_ms: u32,
}

impl Voter {
    fn room(&self) -> u64 {
        (4 * SEGMENT).saturating_sub(self.unsealed)
    }

    fn step(&mut self, now: Duration, applied: u64, seal_ms: u32) {
        self.unsealed += 2 * applied;
        self.spent_ms += u32::from(self.unsealed >= SEGMENT);
        if self.spent_ms >= seal_ms {
            (self.spent_ms, self.unsealed) = (0, self.unsealed - SEGMENT);
        }
        let unsealed = Unsealed {
            bytes: self.unsealed,
            is_due: self.unsealed >= SEGMENT,
            room: (self.unsealed > SEGMENT * 3 / 2).then(|| self.room()),
        };
        self.sealing.observe(now, || unsealed);
    }
}

/// A bystander's write is the time at which it came.
type Queue = FairQueue<Option<Instant>>;

fn flood(setting: Setting) -> Outcome {
    let start = Instant::now();
    let shard = || (Queue::new(fair_queue::Tuning::DEFAULT), Flow::default(), 0);
    let mut nodes: Vec<_> = (0..setting.flooded)
        .map(|_| (Credit::new(setting.tuning, start), [shard(), shard()]))
        .collect();
    let mut voters: [Voter; 3] = Default::default();
    let mut log = VecDeque::<(Instant, usize, Loan)>::new();
    let (mut free_at, mut unapplied) = (start, 0);
    let mut outcome = Outcome {
        least_room: u64::MAX,
        ..Outcome::default()
    };
    for ms in 0..setting.seconds * 1000 {
        let (now, counts) = (start + ms * MS, ms >= setting.seconds * 500);
        let mut applied = 0;
        while let Some((_, node, loan)) = log.pop_front_if(|(at, ..)| *at <= now) {
            applied += loan.weight;
            nodes[node].0.repay(loan, now);
        }
        unapplied -= applied;
        for (voter, seal_ms) in voters.iter_mut().zip(setting.seal_ms) {
            voter.step(now - start, applied, seal_ms);
        }
        let asked = voters.iter().filter_map(|voter| voter.sealing.asked_rate());
        let grant = Grant {
            nodes: setting.nodes,
            rate: asked.chain(voters[0].sealing.rate()).min(),
            ..Grant::default()
        };
        for (node, (credit, shards)) in nodes.iter_mut().enumerate() {
            credit.set_grant(grant);
            for (shard, (queue, flooder, waiting)) in shards.iter_mut().enumerate() {
                while *waiting < 7 {
                    queue.push(flooder, None, setting.write, now).unwrap();
                    *waiting += 1;
                }
                if ms % 100 == 0 {
                    queue.push(&Flow::default(), Some(now), 500, now).unwrap();
                }
                while let Some((loan, writes)) = credit.take_round(shard, queue, now) {
                    *waiting -= writes.iter().filter(|write| write.is_none()).count();
                    let work =
                        Duration::from_secs_f64(loan.weight as f64 / setting.log_rate as f64);
                    free_at = free_at.max(now) + work;
                    unapplied += loan.weight;
                    if counts {
                        let waits = writes.into_iter().flatten().map(|came| now - came);
                        outcome.bystander_wait = waits.fold(outcome.bystander_wait, Duration::max);
                        outcome.longest_queue = outcome.longest_queue.max(free_at - now);
                        outcome.written[shard] += loan.weight * u64::from(node == 0);
                    }
                    let commit = if ms < 1000 { 1 } else { setting.commit_ms } * MS;
                    log.push_back((free_at + commit, node, loan));
                }
            }
        }
        outcome.mean_queue += free_at.saturating_duration_since(now) * u32::from(counts);
        outcome.rate += applied * u64::from(counts);
        outcome.most_unapplied = outcome.most_unapplied.max(unapplied);
        outcome.least_room = voters
            .iter()
            .map(Voter::room)
            .fold(outcome.least_room, u64::min);
    }
    outcome.mean_queue /= setting.seconds * 500;
    outcome.rate /= u64::from(setting.seconds / 2);
    outcome
}

/// The default, and each figure in turn at half and at double.
fn tunings() -> impl Iterator<Item = Tuning> {
    let changes: [fn(&mut Tuning, u32); 5] = [
        |tuning, halves| tuning.budget = tuning.budget * u64::from(halves) / 2,
        |tuning, halves| tuning.largest_share = tuning.largest_share * u64::from(halves) / 2,
        |tuning, halves| tuning.parts = tuning.parts * u64::from(halves) / 2,
        |tuning, halves| tuning.tolerated = tuning.tolerated * halves / 2,
        |tuning, halves| tuning.longest_pause = tuning.longest_pause * halves / 2,
    ];
    let changed = changes.into_iter().flat_map(|change| {
        [1, 4].map(|halves| {
            let mut tuning = Tuning::DEFAULT;
            change(&mut tuning, halves);
            tuning.checked()
        })
    });
    [Tuning::DEFAULT].into_iter().chain(changed)
}

fn check(setting: Setting, holds: impl Fn(&Outcome, Tuning) -> bool) {
    for tuning in tunings() {
        let outcome = flood(Setting { tuning, ..setting });
        assert!(holds(&outcome, tuning), "{outcome:?} with {tuning:?}");
    }
}

#[test]
fn a_flood_fills_the_log_is_shared_by_shards_and_keeps_no_bystander_waiting() {
    check(USUAL, |outcome, _| {
        let [first, second] = outcome.written;
        outcome.rate > USUAL.log_rate * 9 / 10
            && outcome.bystander_wait.is_zero()
            && first.abs_diff(second) < first / 10
    });
}

#[test]
fn a_hundred_replicas_put_no_more_ahead_of_a_renewal_than_the_budget() {
    let setting = Setting {
        nodes: 105,
        flooded: 100,
        write: 16 << 10,
        seconds: 2,
        ..USUAL
    };
    check(setting, |outcome, tuning| {
        outcome.most_unapplied < tuning.budget * 3 / 2 && outcome.rate > USUAL.log_rate * 9 / 10
    });
}

#[test]
fn a_narrow_log_shrinks_the_window_and_stays_full() {
    let log_rate = 8 * MIB;
    check(
        Setting {
            log_rate,
            seconds: 24,
            ..USUAL
        },
        |outcome, tuning| {
            let whole_shares = (5 * tuning.largest_share).min(tuning.budget);
            // Half as many parts make the least window four times as large.
            let longest = if tuning.parts < Tuning::DEFAULT.parts {
                1100
            } else {
                900
            };
            outcome.longest_queue < longest * MS
                && outcome.mean_queue.as_secs_f64() < 0.6 * whole_shares as f64 / log_rate as f64
                && outcome.rate > log_rate * 9 / 10
        },
    );
}

#[test]
fn commits_that_become_slow_are_not_taken_for_a_queue() {
    for commit_ms in [130, 500] {
        check(
            Setting {
                commit_ms,
                seconds: 24,
                ..USUAL
            },
            |outcome, tuning| {
                let windows = (5 * tuning.largest_share).min(tuning.budget);
                outcome.rate > windows * 1000 / u64::from(commit_ms) * 7 / 10
            },
        );
    }
}

#[test]
fn a_flood_through_replicas_keeps_the_slowest_sealer_busy_and_never_stops_apply() {
    for (nodes, flooded) in [(3, 3), (12, 9), (12, 1)] {
        let setting = Setting {
            nodes,
            flooded,
            seal_ms: [300, 300, 900],
            ..USUAL
        };
        check(setting, |outcome, _| {
            outcome.least_room > 0 && outcome.rate > SEGMENT / 2 * 9 / 10
        });
    }
}

#[test]
fn slow_disks_everywhere_never_stop_apply_and_one_alone_does_not_set_the_pace() {
    let with_seals = |seal_ms| Setting {
        log_rate: 100 * MIB,
        seal_ms,
        seconds: 40,
        ..USUAL
    };
    let everywhere = flood(with_seals([10_000; 3]));
    assert!(everywhere.least_room > 0, "{everywhere:?}");
    let alone = flood(with_seals([500, 500, 60_000]));
    assert!(alone.rate > SEGMENT * 9 / 10, "{alone:?}");
}

#[test]
fn scans_of_the_whole_store_leave_apply_mostly_idle_and_let_others_by() {
    let setting = Setting {
        flooded: 1,
        write: weight(100, 2_000_000),
        log_rate: 64 * MIB,
        ..USUAL
    };
    check(setting, |outcome, _| {
        (setting.log_rate / 12..setting.log_rate / 2).contains(&outcome.rate)
            && outcome.longest_queue < 130 * MS
            && outcome.bystander_wait.is_zero()
    });
}

#[test]
fn a_shard_has_only_so_many_writes_out_and_then_holds_up_no_other() {
    let now = Instant::now();
    let mut credit = Credit::new(Tuning::DEFAULT, now);
    let mut queues = [(); 2].map(|()| {
        let (mut queue, flow) = (FairQueue::new(fair_queue::Tuning::DEFAULT), Flow::default());
        (0..5000).for_each(|_| assert!(queue.push(&flow, (), weight(10, 0), now).is_ok()));
        queue
    });
    let mut take_all = |credit: &mut Credit, shard: usize| {
        let rounds = std::iter::from_fn(|| credit.take_round(shard, &mut queues[shard], now));
        let loans = rounds.map(|(loan, _)| loan);
        Vec::from_iter(loans.filter(|loan| loan.source == Source::Window))
    };
    let [mut first, second] = [0, 1].map(|shard| take_all(&mut credit, shard));
    for loans in [&first, &second] {
        assert_eq!(
            Vec::from_iter(loans.iter().map(|loan| loan.writes)),
            [ROUND_WRITES; 4]
        );
    }
    credit.repay(first.remove(0), now);
    assert_eq!(take_all(&mut credit, 0).len(), 1);
}

#[test]
fn the_budget_grows_with_a_vast_fleet_but_stays_within_the_leaders_queue() {
    let budget = |fleet_size| {
        let mut credit = Credit::new(Tuning::DEFAULT, Instant::now());
        let (nodes, rate) = (128, None);
        credit.set_grant(Grant {
            nodes,
            rate,
            fleet_size,
            ..Grant::default()
        });
        credit.gauges().window * 128 / MIB
    };
    assert_eq!(
        [0, 400_000, 500_000, u64::MAX].map(budget),
        [16, 16, 20, 24]
    );
}

/// What one flooder writes in the last of five seconds, when a write takes `trip`.
fn written(trip: Duration, readers: Readers) -> u64 {
    let start = Instant::now();
    let (mut credit, flooder) = (Credit::new(Tuning::DEFAULT, start), Flow::default());
    let (mut queue, mut out) = (Queue::new(fair_queue::Tuning::DEFAULT), VecDeque::new());
    credit.set_readers(1, readers);
    let mut written = 0;
    for now in (0..5000).map(|ms| start + ms * MS) {
        while let Some((_, loan)) = out.pop_front_if(|(due, _)| *due <= now) {
            credit.repay(loan, now);
        }
        while queue.push(&flooder, None, 100_000, now).is_ok() {}
        credit.note_path(trip);
        while let Some((loan, _)) = credit.take_round(0, &mut queue, now) {
            written += loan.weight * u64::from(now >= start + 4000 * MS);
            out.push_back((now + trip, loan));
        }
    }
    written
}

#[test]
fn a_long_path_gets_a_window_to_match() {
    assert!(written(300 * MS, Readers::default()) > 40 * MIB);
}

#[test]
fn outrun_readers_hold_a_flood_to_what_they_can_take() {
    let outrun = |outrun| written(2 * MS, Readers { fast: 2, outrun });
    assert!(outrun(1) > 100 * MIB);
    assert!((MIB..3 * MIB).contains(&outrun(2)), "{}", outrun(2));
}

#[test]
fn a_large_fleets_own_delay_leaves_the_window_alone() {
    let is_window_whole = |fleet_size, trip_ms| {
        let mut now = Instant::now();
        let mut credit = Credit::new(Tuning::DEFAULT, now);
        credit.set_grant(Grant {
            nodes: 16,
            fleet_size,
            ..Grant::default()
        });
        let whole = credit.gauges().window;
        let mut queue = FairQueue::new(crate::fair_queue::Tuning::DEFAULT);
        (0..3).all(|_| {
            assert!(queue.push(&Default::default(), (), 500, now).is_ok());
            let (loan, _) = credit.take_round(0, &mut queue, now).unwrap();
            now += Duration::from_millis(trip_ms);
            credit.repay(loan, now);
            credit.gauges().window == whole
        })
    };
    assert!(is_window_whole(400_000, 700));
    assert!(!is_window_whole(400_000, 900));
    assert!(!is_window_whole(100_000, 300));
    assert!(!is_window_whole(10_000_000, 1100));
}

/// A voter among 48 edges, in the expiry of 400,000 leases. One connection brings it 7,500 puts a second.
/// Its apply lags as `own_ms` says for each second. Returns the most that waited for credit, and the refusals.
fn slow_voter(own_ms: &[u32], leaders_ms: u32) -> (usize, usize) {
    const OTHERS_DEMAND: u64 = 20_000_000;
    let start = Instant::now();
    let (mut credit, flow) = (Credit::new(Tuning::DEFAULT, start), Flow::default());
    let (mut queue, mut out) = (FairQueue::new(fair_queue::Tuning::DEFAULT), VecDeque::new());
    let (mut meter, mut waiting, mut most_waiting, mut refused) = (DemandMeter::default(), 0, 0, 0);
    let (put, shared) = (weight(294, 0), (leaders_ms + 10) * MS);
    let mut listed = VecDeque::from([3750 * put; 500]);
    meter.record(Duration::ZERO, listed[0]);
    for ms in 0..1000 * (own_ms.len() as u32 - 1) {
        let (now, metered) = (start + ms * MS, (ms + 500) * MS);
        let [from, to] = [0, 1].map(|next| own_ms[ms as usize / 1000 + next]);
        let own = (from * (1000 - ms % 1000) + to * (ms % 1000)) / 1000 * MS;
        listed.push_back(meter.demand(metered));
        let demand = listed.pop_front().map(|own| Demand {
            own,
            total: own + OTHERS_DEMAND,
        });
        credit.set_grant(Grant {
            nodes: demand.unwrap().parts(53),
            rate: Some(94_000_000),
            fleet_size: 470_000,
            lag: Lag {
                shared,
                own,
                is_self_made: false,
            },
        });
        while let Some((_, loan)) = out.pop_front_if(|(sent, _)| *sent + own + 10 * MS <= now) {
            credit.repay(loan, now);
        }
        for _ in 0..7 + ms % 2 {
            assert!(queue.push(&flow, (), put, now).is_ok());
            waiting += 1;
        }
        while queue.pop_refused(now).is_some() {
            (waiting, refused) = (waiting - 1, refused + 1);
        }
        while let Some((loan, writes)) = credit.take_round(0, &mut queue, now) {
            waiting -= writes.len();
            meter.record(metered, loan.weight);
            out.push_back((now, loan));
        }
        most_waiting = most_waiting.max(waiting);
    }
    (most_waiting, refused)
}

#[test]
fn a_voter_that_lags_in_a_large_fleets_expiry_takes_all_its_clients_writes() {
    let as_sampled: [&[u32]; 3] = [
        &[0, 200, 400, 400, 500, 700, 200, 0, 0, 0, 0, 0, 0, 0],
        &[
            0, 400, 500, 800, 1000, 1300, 700, 600, 400, 500, 500, 400, 600, 600,
        ],
        &[
            500, 900, 1000, 1600, 1900, 2400, 2600, 2800, 3100, 1100, 1400, 1200, 1000, 900,
        ],
    ];
    for own_ms in as_sampled {
        for leaders_ms in [0, 100, 200] {
            let (waiting, refused) = slow_voter(own_ms, leaders_ms);
            assert!(waiting < 1000 && refused == 0, "{waiting}, {refused}");
        }
    }
}

/// What a flood gets out in ten seconds, if none of it is applied on its node.
fn written_unapplied(fleet_size: u64, shared: Duration, own: Duration, is_self_made: bool) -> u64 {
    let start = Instant::now();
    let (mut credit, flooder) = (Credit::new(Tuning::DEFAULT, start), Flow::default());
    let (mut queue, mut loans) = (FairQueue::new(fair_queue::Tuning::DEFAULT), Vec::new());
    for waited in (0..1000).map(|step| 10 * step * MS) {
        credit.set_grant(Grant {
            fleet_size,
            lag: Lag {
                shared: shared.min(waited),
                own: own.min(waited),
                is_self_made,
            },
            ..Grant::default()
        });
        while queue.push(&flooder, (), 100_000, start + waited).is_ok() {}
        loans.extend(std::iter::from_fn(|| {
            credit.take_round(0, &mut queue, start + waited)
        }));
    }
    let written = loans.iter().map(|(loan, _)| loan.weight).sum::<u64>();
    for (loan, _) in loans {
        credit.repay(loan, start + 10_000 * MS);
    }
    assert_eq!((credit.gauges().lent, credit.returned_early), (0, 0));
    written / MIB
}

#[test]
fn credit_comes_back_early_only_for_a_nodes_own_lag_in_a_large_fleet_and_within_the_budget() {
    let (none, endless) = (Duration::ZERO, Duration::MAX);
    assert!((16..=18).contains(&written_unapplied(400_000, none, endless, false)));
    assert_eq!(written_unapplied(400_000, none, endless, true), 2);
    assert_eq!(written_unapplied(100_000, none, endless, false), 2);
    assert_eq!(written_unapplied(400_000, endless, endless, false), 2);
    assert_eq!(written_unapplied(400_000, none, none, false), 2);
}

#[test]
fn each_loan_comes_back_once_however_the_grant_changes_and_in_any_order() {
    let start = Instant::now();
    let (mut credit, flooder) = (Credit::new(Tuning::DEFAULT, start), Flow::default());
    let mut queues = [(); 3].map(|()| FairQueue::new(fair_queue::Tuning::DEFAULT));
    let (mut loans, mut most_early) = (Vec::<Loan>::new(), 0);
    for step in 0..3000 {
        let now = start + 10 * step * MS;
        credit.set_grant(Grant {
            fleet_size: [400_000, 100_001, 100_000][step as usize / 170 % 3],
            lag: Lag {
                shared: step / 23 % 4 * 70 * MS,
                own: step / 31 % 5 * 400 * MS,
                is_self_made: step / 41 % 6 == 0,
            },
            ..Grant::default()
        });
        for (shard, queue) in queues.iter_mut().enumerate() {
            if queue.is_empty() {
                (0..40).for_each(|_| queue.push(&flooder, (), 40_000, now).unwrap());
            }
            loans.extend(credit.take_round(shard, queue, now).map(|(loan, _)| loan));
        }
        if step / 500 % 2 == 1 && !loans.is_empty() {
            credit.repay(loans.swap_remove(step as usize * 7 % loans.len()), now);
        }
        let out = loans.iter().map(|loan| loan.weight).sum::<u64>();
        assert_eq!(credit.gauges().lent + credit.returned_early, out);
        most_early = most_early.max(credit.returned_early);
    }
    assert!((15 * MIB..=16 * MIB).contains(&most_early), "{most_early}");
    for loan in loans {
        credit.repay(loan, start + 30_000 * MS);
    }
    assert_eq!((credit.gauges().lent, credit.returned_early), (0, 0));
    assert!(credit.writes_out.values().all(|&out| out == 0));
}
