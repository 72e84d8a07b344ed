//! A shard's three kinds of round to the node: writes, renewals and read confirmations.
//!
//! Only writes need credit, so no flood of them keeps a renewal on its shard.

pub(crate) mod batcher;
pub(crate) mod read_index;
pub(crate) mod renewal_coalescing;
mod renewals;
pub(crate) mod write_queue;

use std::{
    cell::RefCell,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use tidewater_flow::{
    fair_queue::Flow,
    freshness::{AckDeadline, Currency, Fresh, Slack},
    renewals::strain::Strain,
    repeats::Repeats,
};
use tidewater_host::uptime;
use tidewater_state::{Command, Proposal, Reply};
use tidewater_wire::{LeaseId, Status, errors};
use tokio::{sync::oneshot, task::spawn_local};

pub(crate) use self::renewals::Renewal;
use self::{
    batcher::{Batcher, Limits, rest_of_period},
    read_index::Confirmations,
    renewal_coalescing::RenewalCoalescer,
    renewals::Outcome,
    write_queue::WriteQueue,
};
use crate::{
    backend::{Backend, Patience},
    resources::write_credit::SharedCredit,
};

const RENEWALS: Limits = Limits {
    // Each round is a sync on every voter, and nobody waits for a periodic renewal.
    spacing: Duration::from_millis(30),
    waiting: 131_072,
};
/// No lease has this id, so renewing it commits an entry that changes nothing.
const NO_LEASE: LeaseId = LeaseId(0);

pub(crate) struct Rounds {
    backend: Arc<dyn Backend>,
    writes: WriteQueue<Write, Fresh<Reply>>,
    renewals: Batcher<LeaseId, Outcome>,
    pub coalescer: RenewalCoalescer,
    repeats: RefCell<Repeats<LeaseId>>,
    reads: Confirmations,
    slack: RefCell<Slack>,
    pub strain: RefCell<Strain>,
    currency: RefCell<Currency>,
}

struct Write {
    command: Command,
    since: Duration,
    late: Option<LateReply>,
}

/// Gets the reply to a write that timed out, if this node applies it after all.
pub(crate) type LateReply = oneshot::Sender<Reply>;

impl Rounds {
    /// `note_round` is told how long each round of renewals took, how many it answered unlogged, and how
    /// many it lengthened.
    pub fn start(
        backend: Arc<dyn Backend>,
        credit: Arc<SharedCredit>,
        shard: usize,
        note_round: impl Fn(Duration, usize, usize) + Clone + 'static,
    ) -> Rc<Self> {
        let date = UNIX_EPOCH.elapsed().unwrap_or_default();
        let next_round = Instant::now() + rest_of_period(date, RENEWALS.spacing);
        let rounds = Rc::new(Self {
            backend,
            writes: WriteQueue::new(credit, shard),
            renewals: Batcher::new(RENEWALS),
            coalescer: RenewalCoalescer::new(next_round, RENEWALS.spacing),
            repeats: RefCell::default(),
            reads: Confirmations::default(),
            slack: RefCell::default(),
            strain: RefCell::default(),
            currency: RefCell::default(),
        });
        let [for_writes, for_renewals, for_reads, for_sweeps] =
            [(); 4].map(|()| Rc::clone(&rounds));
        spawn_local(async move {
            let round = |commands| Rc::clone(&for_writes).write_round(commands);
            for_writes.writes.run(&*for_writes.backend, round).await;
        });
        spawn_local(async move {
            let round = |leases| Rc::clone(&for_renewals).renewal_round(leases, note_round.clone());
            for_renewals.renewals.run(round).await;
        });
        spawn_local(async move {
            let round = |reads| for_reads.backend.confirm(reads);
            for_reads.reads.run(round).await;
        });
        spawn_local(async move { for_sweeps.coalescer.run().await });
        rounds
    }

    /// Commits and applies a command of the given [`weight`](tidewater_flow::credit::weight). A
    /// caller who must undo a write that lands too late gives `late`. `since` is when the command was
    /// last known to be wanted, by [`Backend::write_clock`].
    pub async fn write(
        &self,
        flow: &Flow,
        command: Command,
        weight: u64,
        since: Duration,
        late: Option<LateReply>,
    ) -> Result<Fresh<Reply>, Status> {
        let write = Write {
            command,
            since,
            late,
        };
        let reply = self.writes.submit(flow, write, weight).await?;
        self.currency.borrow_mut().note_applied(reply.window);
        Ok(reply)
    }

    /// Returns once this node's state holds everything that was committed before the call.
    pub async fn confirm(&self) -> Result<(), Status> {
        self.reads.wait().await
    }

    /// Whether an acknowledgement from `window` may still be written. If not, the lease must be
    /// renewed again.
    pub fn is_fresh(&self, window: AckDeadline) -> bool {
        window.is_fresh(uptime())
    }

    /// For a renewal that its client is probably waiting for.
    pub fn hurry_renewals(&self) {
        self.renewals.hurry();
        self.coalescer.note_hurried_round(Instant::now());
    }

    /// What this shard's writes have shown so far.
    pub fn currency(&self) -> Currency {
        *self.currency.borrow()
    }

    /// Commits an entry that changes nothing, so that [`Rounds::currency`] is of this moment.
    pub async fn read_lease_clock(&self) -> Result<(), Status> {
        self.hurry_renewals();
        self.renew(NO_LEASE).await.map(drop)
    }

    fn begin_round(&self) -> AckDeadline {
        let (mut slack, now) = (self.slack.borrow_mut(), uptime());
        // On a quiet shard the last slow round is forgotten, and each renewal would take two.
        slack.expect(self.backend.delays().round_trip, now);
        slack.begin_round(now)
    }

    /// Times a round of leases: now, since a handler whose answer is stale renews again at once, and
    /// again when all the handlers that it wakes have run.
    fn end_round(self: Rc<Self>, round: AckDeadline) {
        self.slack.borrow_mut().end_round(round, uptime());
        spawn_local(async move {
            tokio::task::yield_now().await;
            self.slack.borrow_mut().end_round(round, uptime());
        });
    }

    fn write_round(
        self: Rc<Self>,
        writes: Vec<Write>,
    ) -> impl Future<
        Output = Result<impl Iterator<Item = Result<Fresh<Reply>, Status>> + use<>, Status>,
    > + use<> {
        let window = self.begin_round();
        let since = writes.iter().map(|write| write.since).min();
        let since = since.expect("a round has a write");
        let (commands, late): (Vec<_>, Vec<_>) = writes
            .into_iter()
            .map(|write| (write.command, write.late))
            .unzip();
        let grants = (commands.iter()).any(|command| command.op.asked_ttl().is_some());
        let proposal = Proposal {
            slack: window.slack,
            commands,
            ..Proposal::default()
        };
        let (overdue, timed_out) = oneshot::channel();
        let mut applied = self
            .backend
            .propose(proposal, Some(Patience { since, overdue }));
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
                self.end_round(window);
            }
            Ok(replies.map(move |reply| reply.map(|value| Fresh { value, window })))
        }
    }
}
