//! A shard's three lanes to the node: writes, renewals and read confirmations.
//!
//! Renewals have a lane of their own, so that no queue of writes delays them.

use std::{cell::RefCell, rc::Rc, time::Duration};

use tidewater_flow::freshness::{AckDeadline, Currency, Slack};
use tidewater_state::{Command, Op, Proposal, Reply};
use tidewater_wire::{LeaseId, Status, errors};
use tokio::{sync::oneshot, task::spawn_local};

use super::{
    connection::Connection,
    lane::{Flow, Lane, LaneLimits},
    shard::Shard,
    uptime::uptime,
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

pub(crate) struct Rounds {
    writes: Lane<(Command, Option<LateReply>), Fresh<Reply>>,
    renewals: Lane<LeaseId, Fresh<i64>>,
    reads: Lane<(), ()>,
    slack: RefCell<Slack>,
    currency: RefCell<Currency>,
}

/// Gets the reply to a write that timed out, if this node applies it after all.
pub(crate) type LateReply = oneshot::Sender<Reply>;

/// An outcome, with the time for which a lease that it granted or renewed may be acknowledged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fresh<T> {
    pub value: T,
    pub window: AckDeadline,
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
            slack: RefCell::default(),
            currency: RefCell::default(),
        }
    }

    pub(super) fn start(shard: &Rc<Shard>) {
        let [for_writes, for_renewals, for_reads] = [(); 3].map(|()| Rc::clone(shard));
        spawn_local(async move {
            let round = |commands| write_round(Rc::clone(&for_writes), commands);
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
    /// renewed again.
    pub fn is_fresh(&self, window: AckDeadline) -> bool {
        window.is_fresh(uptime())
    }

    /// For a renewal that its client is probably waiting for.
    pub fn hurry_renewals(&self) {
        self.renewals.hurry();
    }

    /// Whether a write has just shown that this node is not behind.
    pub fn is_current(&self) -> bool {
        self.currency.borrow().is_current(uptime())
    }

    fn begin_round(&self) -> AckDeadline {
        self.slack.borrow().begin_round(uptime())
    }
}

/// Times a round of leases, once the handlers that its answers wake have run.
fn end_round(shard: Rc<Shard>, round: AckDeadline) {
    spawn_local(async move {
        tokio::task::yield_now().await;
        shard.rounds.slack.borrow_mut().end_round(round, uptime());
    });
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
        rounds.currency.borrow_mut().note_applied(reply.window);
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
    shard: Rc<Shard>,
    writes: Vec<(Command, Option<LateReply>)>,
) -> impl Future<Output = Result<impl Iterator<Item = Result<Fresh<Reply>, Status>> + use<>, Status>>
+ use<> {
    let window = shard.rounds.begin_round();
    let (commands, late): (Vec<_>, Vec<_>) = writes.into_iter().unzip();
    let grants = (commands.iter()).any(|command| matches!(command.op, Op::LeaseGrant(_)));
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
        if grants {
            end_round(shard, window);
        }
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
    let window = shard.rounds.begin_round();
    let proposal = Proposal {
        renewals: distinct.clone(),
        slack: window.slack,
        ..Proposal::default()
    };
    let ttls = shard.node().write(proposal).await?.ttls;
    let delay = uptime() - window.proposed;
    shard.load().renewal_delay_ms.set(delay.as_millis() as u64);
    end_round(shard, window);
    Ok(leases.into_iter().map(move |lease| {
        let value = ttls[distinct.partition_point(|&other| other < lease)];
        Ok(Fresh { value, window })
    }))
}
