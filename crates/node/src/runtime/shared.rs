//! What a running node's threads and handles share, and how a write reaches the consensus thread.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_consensus::{Entry, MemberChange, WriteId};
use tidewater_flow::credit::{self};
use tidewater_state::{NodeRun, Outlook, Proposal};
use tidewater_storage::FolderLock;
use tidewater_wire::{LogIndex, NodeId, Status, errors};
use tokio::sync::{oneshot, watch};

use super::{
    change_listeners::ChangeListeners,
    fetching::Fetches,
    gauges::{ConsensusGauges, FrontEndGauges},
    hails::Hails,
    stop_signal::StopSignal,
};
use crate::{
    Applied, Fatal, Health, NodeConfig,
    machine::{ApplyWait, Launched, Store, WriteAdmission, membership::undialled::UndialledPeers},
    metrics::Metrics,
    peer::{Caller, Poller},
};

/// A larger write may fill a round, and so wakes consensus even while that is gathering.
const SMALL_WRITE_BYTES: usize = 4 << 10;

pub type Answer<T> = oneshot::Sender<Result<T, Status>>;

/// Answers a caller, who is free to have stopped listening.
pub(super) fn reply<T>(answer: Answer<T>, result: Result<T, Status>) {
    let _ = answer.send(result);
}

/// A write on its way to the log.
pub struct Write {
    pub(super) payload: Bytes,
    pub(super) outlook: Outlook,
    /// About what it took in write credit.
    pub(super) weight: u64,
    /// When its caller was last known to want it, by [`Shared::write_clock`].
    pub(super) since: Duration,
    pub(super) answer: Answer<Applied>,
    /// Gets the outcome instead, if the write is applied after `answer` has timed out.
    pub(super) late: Option<Answer<Applied>>,
}

/// What the consensus thread is told.
pub enum Input {
    Write(Write),
    Read(usize, Answer<()>),
    Change(MemberChange, Answer<Applied>),
    Transfer(Option<NodeId>, Answer<()>),
    Synced(WriteId),
    Fetched(LogIndex, Vec<Entry>),
    /// A peer's checkpoint is durable. The sender is dropped once it is installed or declined.
    Snapshot(crate::machine::Point, oneshot::Sender<()>),
    /// The operator has vouched for this node's disk.
    Vouch,
    /// The operator has also vouched that the later run of its log never took part.
    VouchDespiteLaterRun,
    /// The operator has accepted the loss of any write that no voter has.
    AcceptLoss,
    Edge(
        Box<crate::EdgeReport>,
        crate::Edition,
        Answer<crate::EdgeAdvice>,
    ),
    /// Something changed that the thread would otherwise notice only at its next deadline.
    Wake,
}

/// On whose credit a proposal is made.
#[derive(Clone, Copy)]
pub enum Writer {
    Node,
    Edge,
}

/// What a proposal, which is `encoded` so, adds to its writer's demand for credit.
pub fn written_weight(proposal: &Proposal, encoded: &[u8]) -> u64 {
    let commands = proposal.commands.len();
    let each = |bytes| credit::weight(bytes, 0) * commands as u64;
    encoded.len().checked_div(commands).map_or(0, each)
}

/// What the threads and the [`Node`](crate::Node) handles share.
pub struct Shared {
    pub fetches: Fetches,
    pub config: NodeConfig,
    pub store: Arc<Store>,
    pub metrics: Arc<Metrics>,
    pub health: watch::Sender<Health>,
    pub change_listeners: ChangeListeners,
    pub hails: Hails,
    pub failure: watch::Sender<Option<Arc<Fatal>>>,
    pub consensus: ConsensusGauges,
    pub front_end: FrontEndGauges,
    /// Set while this node is cut off because too many voters have empty disks.
    pub lost_disks: Mutex<Option<String>>,
    pub(super) undialled: Mutex<UndialledPeers>,
    pub admission: Arc<WriteAdmission>,
    pub peers: Caller,
    pub feed_edge: std::sync::OnceLock<Box<dyn Fn(crate::EdgeLink) + Send + Sync>>,
    inputs: mpsc::Sender<Input>,
    /// What the consensus threads wait on.
    pub(super) poller: Arc<Poller>,
    pub(super) apply_wait: Arc<ApplyWait<Answer<Applied>, Answer<()>>>,
    /// The snapshot that consensus last asked for.
    pub(super) wanted_snapshot: Mutex<Option<(NodeId, LogIndex)>>,
    pub(super) started: Instant,
    pub(super) stop_signal: StopSignal,
    /// Released only when the last thread that could write has gone.
    _locks: FolderLock,
}

impl Shared {
    /// The node's clock starts at zero here.
    pub(super) fn new(
        config: NodeConfig,
        store: Arc<Store>,
        launched: &Launched<Answer<Applied>, Answer<()>>,
        peers: Caller,
        inputs: mpsc::Sender<Input>,
        poller: Arc<Poller>,
        locks: FolderLock,
    ) -> Self {
        Self {
            consensus: ConsensusGauges {
                term: launched.log.hard_state().term.0.into(),
                led_term: launched.log.last().term.0.into(),
                committed: store.applied().0.into(),
                ..ConsensusGauges::default()
            },
            admission: launched.admission.clone(),
            apply_wait: launched.apply_wait.clone(),
            config,
            store,
            peers,
            inputs,
            poller,
            fetches: Default::default(),
            feed_edge: Default::default(),
            metrics: Default::default(),
            health: Default::default(),
            change_listeners: Default::default(),
            hails: Default::default(),
            failure: Default::default(),
            front_end: Default::default(),
            lost_disks: Default::default(),
            undialled: Default::default(),
            wanted_snapshot: Default::default(),
            stop_signal: Default::default(),
            started: Instant::now(),
            _locks: locks,
        }
    }

    /// Dropping an input that nobody will read tells its caller that the node has stopped.
    pub fn send(&self, input: Input) {
        let is_read = matches!(input, Input::Read(..));
        let is_small_write = matches!(&input, Input::Write(write)
            if write.payload.len() <= SMALL_WRITE_BYTES && write.outlook.successors.is_empty());
        let _ = self.inputs.send(input);
        let gathering = self.consensus.gathering();
        if !(is_read && gathering.reads || is_small_write && gathering.writes) {
            self.poller.wake();
        }
    }

    pub fn write(
        &self,
        proposal: Proposal,
    ) -> impl Future<Output = Result<Applied, Status>> + use<> {
        self.submit(proposal, self.write_clock(), None, Writer::Node)
    }

    pub fn submit(
        &self,
        mut proposal: Proposal,
        since: Duration,
        overdue: Option<oneshot::Sender<()>>,
        writer: Writer,
    ) -> impl Future<Output = Result<Applied, Status>> + use<> {
        let refused = self.admission.admit(&mut proposal);
        let (answer, answered) = oneshot::channel();
        let (late, answered_late) = overdue.is_some().then(oneshot::channel).unzip();
        if proposal.is_empty() {
            let revision = self.store.history.head();
            reply(
                answer,
                Ok(Applied {
                    revision,
                    ..Applied::default()
                }),
            );
        } else if let Some(applied) = crate::machine::planted_renewal(
            &self.store,
            || self.health.borrow().role == crate::Role::Leader,
            &proposal,
        ) {
            reply(answer, Ok(applied));
            self.queue(&proposal, since, oneshot::channel().0, None, writer);
        } else {
            self.queue(&proposal, since, answer, late, writer);
        }
        let failed = self.metrics.proposals_failed.clone();
        async move {
            // A node that stops cannot tell whether the others will commit the write.
            let result = answered.await.unwrap_or(Err(errors::TIMED_OUT));
            let result = result.inspect_err(|_| _ = failed.inc());
            let mut applied = match (result, overdue.zip(answered_late)) {
                (Err(status), Some((overdue, answered))) if status.is(&errors::TIMED_OUT) => {
                    let _ = overdue.send(());
                    answered.await.unwrap_or(Err(status))?
                }
                (result, _) => result?,
            };
            refused.add_replies(&mut applied.replies);
            Ok(applied)
        }
    }

    /// Commits an entry that changes nothing.
    pub async fn write_nothing(&self) -> Result<(), Status> {
        let (answer, answered) = oneshot::channel();
        self.queue(
            &Proposal::default(),
            self.write_clock(),
            answer,
            None,
            Writer::Node,
        );
        answered.await.unwrap_or(Err(errors::STOPPED)).map(drop)
    }

    fn queue(
        &self,
        proposal: &Proposal,
        since: Duration,
        answer: Answer<Applied>,
        late: Option<Answer<Applied>>,
        writer: Writer,
    ) {
        let payload = proposal.encode();
        self.send(Input::Write(Write {
            weight: match writer {
                Writer::Node => written_weight(proposal, &payload),
                Writer::Edge => 0,
            },
            payload,
            outlook: proposal.outlook(|| self.store.try_state()),
            since,
            answer,
            late,
        }));
    }

    pub fn run(&self) -> NodeRun {
        NodeRun {
            member: self.store.member.0,
            boot: self.peers.credentials.boot,
        }
    }

    pub fn pending_writes(&self) -> usize {
        self.apply_wait.pending_writes()
    }

    pub fn staleness(&self) -> Duration {
        let complete_at = Duration::from_millis(self.consensus.complete_at_millis.load(Relaxed));
        tidewater_host::uptime().saturating_sub(complete_at)
    }

    pub(super) fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// See [`Node::write_clock`](crate::Node::write_clock).
    pub fn write_clock(&self) -> Duration {
        self.now() + Duration::from_micros(self.consensus.missed_micros.load(Relaxed))
    }

    pub(super) fn set_health(&self, mut health: Health) {
        if let Some(term) = health.leader_term {
            self.consensus.led_term.fetch_max(term.0, Relaxed);
        }
        self.health.send_if_modified(|current| {
            health.serving &= !self.is_stopping();
            health.cut_off &= !self.is_stopping();
            std::mem::replace(current, health) != health
        });
    }

    pub(super) fn raise_term(&self, term: u64) {
        self.consensus.term.fetch_max(term, Relaxed);
    }

    /// Stops answering at once, and tells whoever waits for a failure.
    pub(super) fn fail(&self, fatal: Fatal) {
        self.stop();
        self.failure.send_if_modified(|failure| {
            let first = failure.is_none();
            if first {
                tracing::error!(error = %fatal, "the node is stopping");
                *failure = Some(Arc::new(fatal));
            }
            first
        });
    }

    pub fn stop(&self) {
        self.stop_signal.raise();
        self.set_health(Health::default());
        self.send(Input::Wake);
    }

    pub fn is_stopping(&self) -> bool {
        self.stop_signal.is_raised()
    }

    /// Sleeps, unless the node is stopping. Returns whether to carry on.
    pub(super) fn pause(&self, duration: Duration) -> bool {
        self.stop_signal.pause(duration)
    }
}
