//! A shard's three lanes to the node: writes, renewals and read confirmations.
//!
//! Renewals have a lane of their own, so that no queue of writes delays them.
//!
//! A client counts its lease's TTL from when the acknowledgement arrives, but the store starts
//! counting when the renewal is logged. Each round therefore asks for some slack on top of the TTL,
//! and its acknowledgements may be written only until that slack has run out.

use std::{
    cell::Cell,
    rc::Rc,
    time::{Duration, Instant},
};

use tidewater_state::{Command, Proposal, Reply};
use tidewater_wire::{LeaseId, Status, errors};
use tokio::{sync::oneshot, task::spawn_local};

use super::{
    connection::Connection,
    lane::{Flow, Lane, LaneLimits},
    shard::Shard,
    uptime::Uptime,
};

const WRITES: LaneLimits = LaneLimits {
    rounds_out: 4,
    spacing: Duration::ZERO,
    // Each answer is a task to run, and a renewal waits behind those of all four rounds several times.
    round_items: 256,
    // These two are for the whole node.
    round_bytes: 1 << 20,
    slow_round_bytes: 64 << 10,
    queued_bytes: 64 << 20,
    // Longer than an election, which clients should feel only as a delay.
    queued_for: Duration::from_secs(2),
};
const READS: LaneLimits = LaneLimits {
    // Consensus gathers them. A read that waited here too would take two of its rounds.
    rounds_out: 8,
    round_items: usize::MAX,
    queued_bytes: 128 << 20,
    ..WRITES
};
const RENEWALS: LaneLimits = LaneLimits {
    rounds_out: 8,
    // Each round is a sync on every voter, and nobody waits for a periodic renewal.
    spacing: Duration::from_millis(30),
    round_items: 65_536,
    slow_round_bytes: WRITES.round_bytes,
    queued_bytes: 256 << 20,
    queued_for: Duration::MAX,
    ..WRITES
};

/// Every lease lasts this much longer than its TTL, which is what a dead holder's successor waits.
const LEAST_SLACK: Duration = Duration::from_millis(150);
const MOST_SLACK: Duration = Duration::from_secs(5);
/// How long a slow round is remembered.
const SLOWNESS_MEMORY: Duration = Duration::from_millis(500);
/// A slower one is remembered for as long as it took, since the next may take that long to tell.
const LONGEST_MEMORY: Duration = Duration::from_secs(2);

/// A node counts as current for this long after it proposed a write that it has since applied.
const CURRENT_FOR: Duration = Duration::from_millis(50);

pub(crate) struct Rounds {
    writes: Lane<(Command, Option<LateReply>), Fresh<Reply>>,
    renewals: Lane<LeaseId, Fresh<i64>>,
    reads: Lane<(), ()>,
    /// The longest that an acknowledgement has lately taken.
    slowest: Delay,
    /// This node has applied everything that was committed before then.
    current_at: Cell<Option<Uptime>>,
}

/// Gets the reply to a write that timed out, if this node applies it after all.
pub(crate) type LateReply = oneshot::Sender<Reply>;

/// A delay, and when it was seen.
type Delay = Cell<Option<(Duration, Instant)>>;

fn recent(delay: &Delay) -> Duration {
    let recent = delay
        .get()
        .filter(|&(delay, at)| at.elapsed() < SLOWNESS_MEMORY.max(delay.min(LONGEST_MEMORY)));
    recent.map_or(Duration::ZERO, |(delay, _)| delay)
}

/// An outcome, with the time for which a lease that it granted or renewed may be acknowledged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fresh<T> {
    pub value: T,
    pub window: Window,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    proposed: Uptime,
    slack: Duration,
}

impl Rounds {
    pub(super) fn new(shards: usize) -> Self {
        Self {
            writes: Lane::new(LaneLimits {
                round_bytes: WRITES.round_bytes / shards,
                slow_round_bytes: WRITES.slow_round_bytes / shards,
                ..WRITES
            }),
            renewals: Lane::new(RENEWALS),
            reads: Lane::new(READS),
            slowest: Cell::new(None),
            current_at: Cell::new(None),
        }
    }

    pub(super) fn start(shard: &Rc<Shard>) {
        let [for_writes, for_renewals, for_reads] = [(); 3].map(|()| Rc::clone(shard));
        spawn_local(async move {
            let round = |commands| write_round(&for_writes, commands);
            for_writes.rounds.writes.run(round).await;
        });
        spawn_local(async move {
            let round = |leases| renewal_round(Rc::clone(&for_renewals), leases);
            for_renewals.rounds.renewals.run(round).await;
        });
        spawn_local(async move {
            let round = |reads: Vec<()>| {
                let confirmed = for_reads.node().confirm_for(reads.len());
                async { confirmed.await.map(|()| std::iter::repeat(Ok(()))) }
            };
            for_reads.rounds.reads.run(round).await;
        });
    }

    /// Whether an acknowledgement from `window` may still be written. If not, the lease must be
    /// renewed again, and that round will ask for enough slack.
    pub fn is_fresh(&self, window: Window) -> bool {
        let age = window.proposed.elapsed();
        if age > window.slack / 2 && age > recent(&self.slowest) {
            self.slowest.set(Some((age, Instant::now())));
        }
        age <= window.slack
    }

    /// For a renewal that its client is probably waiting for.
    pub fn hurry_renewals(&self) {
        self.renewals.hurry();
    }

    /// Whether a write has just shown that this node is not behind.
    pub fn is_current(&self) -> bool {
        self.current_at
            .get()
            .is_some_and(|at| at.elapsed() < CURRENT_FOR)
    }

    fn open_window(&self) -> Window {
        Window {
            proposed: Uptime::now(),
            slack: (2 * recent(&self.slowest)).clamp(LEAST_SLACK, MOST_SLACK),
        }
    }
}

impl Connection {
    /// Commits and applies a command of about `bytes`.
    pub async fn write(&self, command: Command, bytes: usize) -> Result<Fresh<Reply>, Status> {
        self.write_with(command, bytes, None).await
    }

    /// As [`Connection::write`], for a caller who must undo a write that lands too late.
    pub async fn write_with(
        &self,
        command: Command,
        bytes: usize,
        late: Option<LateReply>,
    ) -> Result<Fresh<Reply>, Status> {
        let rounds = &self.shard.rounds;
        let reply = rounds
            .writes
            .submit(&self.writes, (command, late), bytes)
            .await?;
        rounds
            .current_at
            .update(|at| at.max(Some(reply.window.proposed)));
        Ok(reply)
    }
}

// Each round takes all the renewals or reads that wait, so these need no fairness.
impl Shard {
    /// Renews a lease. The value is its TTL, or zero if it is gone.
    pub async fn renew(&self, lease: LeaseId) -> Result<Fresh<i64>, Status> {
        self.rounds
            .renewals
            .submit(&Flow::default(), lease, size_of::<LeaseId>())
            .await
    }

    /// Returns once this node's state holds everything that was committed before the call.
    pub async fn confirm(&self) -> Result<(), Status> {
        self.rounds.reads.submit(&Flow::default(), (), 0).await
    }
}

fn write_round(
    shard: &Shard,
    writes: Vec<(Command, Option<LateReply>)>,
) -> impl Future<Output = Result<impl Iterator<Item = Result<Fresh<Reply>, Status>> + use<>, Status>>
+ use<> {
    let window = shard.rounds.open_window();
    let (commands, late): (_, Vec<_>) = writes.into_iter().unzip();
    let proposal = Proposal {
        slack: window.slack,
        commands,
        ..Proposal::default()
    };
    let (overdue, timed_out) = oneshot::channel();
    let mut applied = Box::pin(shard.node().write_patiently(proposal, overdue));
    async move {
        let replies = tokio::select! {
            applied = &mut applied => applied?.replies.into_iter(),
            Ok(()) = timed_out => {
                spawn_local(async move {
                    let replies = applied.await.into_iter().flat_map(|applied| applied.replies);
                    for pair in late.into_iter().zip(replies) {
                        if let (Some(late), Ok(reply)) = pair {
                            drop(late.send(reply));
                        }
                    }
                });
                return Err(errors::TIMED_OUT);
            }
        };
        Ok(replies.map(move |reply| reply.map(|value| Fresh { value, window })))
    }
}

async fn renewal_round(
    shard: Rc<Shard>,
    leases: Vec<LeaseId>,
) -> Result<impl Iterator<Item = Result<Fresh<i64>, Status>>, Status> {
    // An overdue client sends the same renewal every 500 ms.
    let mut distinct = leases.clone();
    distinct.sort_unstable();
    distinct.dedup();
    let window = shard.rounds.open_window();
    let proposal = Proposal {
        renewals: distinct.clone(),
        slack: window.slack,
        ..Proposal::default()
    };
    let ttls = shard.node().write(proposal).await?.ttls;
    let delay = window.proposed.elapsed();
    shard.load().renewal_delay_ms.set(delay.as_millis() as u64);
    Ok(leases.into_iter().map(move |lease| {
        let value = ttls[distinct.partition_point(|&other| other < lease)];
        Ok(Fresh { value, window })
    }))
}
