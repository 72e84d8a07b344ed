//! The handle through which the server uses a running node.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

use parking_lot::RwLockReadGuard;
use prometheus_client::registry::Registry;
use tidewater_consensus::MemberChange;
use tidewater_flow::credit::Grant;
use tidewater_state::{Auth, Capacity, NodeRun, Proposal, Record, Rules, State, Withdrawal};
use tidewater_storage::History;
use tidewater_wire::{
    Ancestry, ClusterId, LogIndex, NodeId, Revision, Status, Term, Url, errors,
    operatorpb::{LogPosition, ReadLogResponse},
    pb,
};
use tokio::sync::{oneshot, watch};

use crate::{
    Applied, Backup, Fatal, Health, NodeConfig, NodeStatus, Role, StartError,
    machine::{
        Disks, ExportEnd, HistoryCheck, MEMBERS_CHANGED, Tuning, UrlCheck,
        checkpoint::newest::OldValues,
    },
    runtime::{self, Answer, ChangeListener, Input, Shared, Threads},
    wall_clocks::Now,
};

/// Saving a change takes several syncs, so on slow disks one write's time may not be enough.
const WRITES_AFTER_A_CHANGE: usize = 3;

const LOADING_POLL: Duration = Duration::from_millis(100);

/// A thread with nothing else to do should sleep, and leave its core to apply.
const YIELDS_BEFORE_BLOCKING: usize = 3;

/// A running node. Its futures work on any tokio runtime. Dropping the last clone stops it.
#[derive(Clone)]
pub struct Node {
    pub(crate) shared: Arc<Shared>,
    threads: Arc<Threads>,
    /// How long the node serves after its last confirmed read. Kept here because requests read it.
    current_for: Duration,
}

impl Node {
    /// Recovers the data folder and starts the threads. That blocks while the checkpoint loads,
    /// and before that, until a new node's peers have all founded the cluster or have a leader.
    /// The node may answer clients once its [`Health`] says so.
    pub fn start(mut config: NodeConfig) -> Result<Self, StartError> {
        let disks = config.open_disks()?;
        let has_new_aliases = config.find_peer_url_aliases(&disks.data);
        let tuning = Tuning {
            checkpoint_writes: config.snapshot_count,
            ..Tuning::default()
        };
        let node = Self::start_on(config, disks, tuning)?;
        if has_new_aliases {
            let shared = &node.shared;
            shared
                .config
                .save_peer_url_aliases(&shared.store.disks.data);
        }
        Ok(node)
    }

    /// Like [`start`](Self::start), on disks that a test can break.
    pub fn start_on(config: NodeConfig, disks: Disks, tuning: Tuning) -> Result<Self, StartError> {
        let current_for = config.timing().health.current_for;
        let (shared, threads) = runtime::start(config, disks, tuning)?;
        Ok(Self {
            shared,
            threads: Arc::new(threads),
            current_for,
        })
    }

    /// Blocks while apply is writing, and apply waits for the guard. For anything long, clone the
    /// state and let go. Frequent callers should prefer the next three methods.
    pub fn state(&self) -> RwLockReadGuard<'_, State> {
        self.shared.store.try_state().unwrap_or_else(|| {
            let (started, state) = (Instant::now(), self.shared.store.state());
            self.shared
                .metrics
                .lock_wait
                .inc_by(started.elapsed().as_secs_f64());
            state
        })
    }

    /// The state, unless apply is writing. For reports, which must not wait for a snapshot to load.
    pub fn try_state(&self) -> Option<RwLockReadGuard<'_, State>> {
        self.shared.store.try_state()
    }

    /// Lets the caller's other tasks run while apply is writing, rather than block them all.
    pub async fn read<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        for _ in 0..YIELDS_BEFORE_BLOCKING {
            if let Some(state) = self.shared.store.try_state() {
                return read(&state);
            }
            tokio::task::yield_now().await;
        }
        read(&self.state())
    }

    /// The state's access rules, without its lock.
    pub fn auth(&self) -> arc_swap::Guard<Arc<Auth>> {
        self.shared.store.apply.auth.load()
    }

    /// The state's revision, without its lock.
    pub fn revision(&self) -> Revision {
        self.history().head()
    }

    pub fn history(&self) -> &Arc<History> {
        &self.shared.store.history
    }

    /// The state as it is now. It keeps what later writes replace in memory until it is dropped.
    /// It waits until every value is loaded.
    pub async fn backup(&self) -> Result<Backup, Status> {
        while !self.shared.is_stopping() {
            if let Some(image) = self.shared.store.try_capture_whole() {
                return Ok(Backup::new(image, SystemTime::now()));
            }
            tokio::time::sleep(LOADING_POLL).await;
        }
        Err(errors::STOPPED)
    }

    /// See [`Store::export_end`](crate::machine::Store::export_end). It waits for apply's lock.
    pub fn export_end(&self) -> ExportEnd {
        self.shared.store.export_end()
    }

    /// See [`Store::export_log`](crate::machine::Store::export_log). It reads the disk.
    pub fn export_log(
        &self,
        after: Option<LogPosition>,
        end: &ExportEnd,
        max_bytes: usize,
    ) -> Result<ReadLogResponse, Status> {
        self.shared.store.export_log(after, end, max_bytes)
    }

    /// See [`Store::hold_log_for`](crate::machine::Store::hold_log_for).
    pub fn hold_log_for(&self, archive: u64, after: LogPosition) {
        self.shared.store.hold_log_for(archive, after);
    }

    /// Remembers that an uploader has an archive at `place`, a hash of its path.
    pub fn note_archives_place(&self, place: u64) {
        self.shared.store.log_holds.note_place(place);
    }

    /// The last few that were [noted](Self::note_archives_place), also before a restart.
    pub fn archives_places(&self) -> Vec<u64> {
        self.shared.store.log_holds.archives().places
    }

    /// The time, since 1970, by which a leader dates its changes: its own, unless most voters overrule it.
    pub fn date(&self) -> Duration {
        self.shared.date()
    }

    /// By member id, what the other voters' wall clocks show, since 1970. A replica that has heard
    /// no voter gives a neighbour's.
    pub fn voters_clocks(&self) -> Vec<(NodeId, Duration)> {
        let (own, membership) = (self.shared.store.id, self.shared.store.membership());
        (self.shared.metrics.wall_clocks.lock()).of_others(Now::read(), own, &membership)
    }

    /// For how long this process's wall clock has kept pace with its monotonic one.
    pub fn clock_steady_for(&self) -> Duration {
        self.shared
            .metrics
            .wall_clocks
            .lock()
            .steady_for(Now::read())
    }

    /// Whether this member is still fetching the history that it found missing at its start.
    pub fn awaits_history(&self) -> bool {
        self.shared.store.awaits_history()
    }

    /// Whether this node has had its vote and all of the retained history, at any time since its start.
    pub fn has_been_complete(&self) -> bool {
        self.shared.store.has_been_complete()
    }

    /// Whether this node has caught up at any time since its start. Until then it may be empty.
    pub fn has_caught_up(&self) -> bool {
        let health = *self.shared.health.borrow();
        health.serving || health.cut_off || self.shared.store.has_looked_for_gaps()
    }

    /// Whether the state may hold records whose values are still on disk.
    pub fn is_loading(&self) -> bool {
        self.history().values().is_loading()
    }

    /// Resolves when these records have their values, having read no others' blocks.
    pub async fn load(&self, records: Vec<Record>) -> Result<(), Status> {
        self.shared.fetches.load(records).await
    }

    /// Loads the stubs that `find` names, if there can be any.
    pub async fn prefetch(&self, find: impl FnOnce(&State) -> Vec<Record>) -> Result<(), Status> {
        match self.is_loading() {
            true => self.load(self.read(find).await).await,
            false => Ok(()),
        }
    }

    #[expect(clippy::misnamed_getters, reason = "clients never see an incarnation")]
    pub fn id(&self) -> NodeId {
        self.shared.store.member
    }

    /// Lets a node that is started with these settings found a cluster, once.
    pub fn init(config: &NodeConfig) -> Result<(), StartError> {
        crate::machine::init(&config.open_disks()?, config, rand::random())
    }

    /// Whether this node's flags would found a second cluster, if it lost its data and were cut off.
    pub fn would_found_again(&self) -> bool {
        let config = &self.shared.config;
        config.cluster_state_new
            && config.is_lone_founder_on_a_network()
            && !self.shared.store.other_voters().is_empty()
    }

    /// Where the cluster came from, if it was restored.
    pub fn ancestry(&self) -> Option<Ancestry> {
        self.shared.store.membership().ancestry
    }

    /// What this node waits for before it takes part, as a sentence that lacks only its subject.
    pub fn survey_wait(&self) -> Option<String> {
        self.shared.survey_wait()
    }

    /// Identifies this process in the records of its Lock and Campaign calls.
    pub fn run(&self) -> NodeRun {
        self.shared.run()
    }

    pub fn cluster_id(&self) -> ClusterId {
        self.shared.store.cluster
    }

    /// Never falls while the node runs.
    pub fn term(&self) -> Term {
        Term(self.shared.consensus.term.load(Relaxed))
    }

    /// The latest term that is known to have had a leader. The majority may never reach a later one.
    pub fn led_term(&self) -> Term {
        Term(self.shared.consensus.led_term.load(Relaxed))
    }

    /// Queues a proposal at once, and resolves when it has been applied here. Proposals are
    /// applied in the order of the calls. A caller that could flood the log keeps within
    /// [`grant`](Self::grant).
    ///
    /// It waits out an election. [`errors::TIMED_OUT`] means that the outcome is unknown, and any
    /// other error that nothing was applied. The node fills in the proposal's quota.
    pub fn write(
        &self,
        proposal: Proposal,
    ) -> impl Future<Output = Result<Applied, Status>> + use<> {
        self.shared.write(proposal)
    }

    /// Like [`write`](Self::write), but where that would time out, this tells `overdue` and waits
    /// on. It times out only once this node can no longer come to apply the proposal: because it
    /// was lost, or came inside a snapshot.
    ///
    /// The proposal is refused if `since`, by the [write clock](Self::write_clock), is 7 s ago.
    pub fn write_patiently(
        &self,
        proposal: Proposal,
        since: Duration,
        overdue: oneshot::Sender<()>,
    ) -> impl Future<Output = Result<Applied, Status>> + use<> {
        (self.shared).submit(proposal, since, Some(overdue), crate::runtime::Writer::Node)
    }

    /// The clock by which writes time out. It counts pauses of the process, and those of the machine
    /// once the leader's clock has shown them.
    pub fn write_clock(&self) -> Duration {
        self.shared.write_clock()
    }

    /// Replaces [`NodeConfig::data_memory_bytes`]. A node that was started without it keeps its quota.
    pub fn set_data_memory(&self, bytes: u64) {
        self.shared.admission.set_data_memory(bytes);
    }

    /// The write credit that the leader allows.
    pub fn grant(&self) -> Grant {
        *self.shared.consensus.grant.lock()
    }

    /// Whether a checkpoint or a merge keeps the values that are being replaced, and may keep more.
    pub fn is_gathering_old_values(&self) -> bool {
        self.shared.store.checkpoint.old_values() == OldValues::Kept
    }

    /// Gives that merge up, and applies nothing until that checkpoint is written.
    pub fn note_memory_is_full(&self) {
        self.shared.store.checkpoint.note_memory_is_full();
    }

    /// Where history would start under half of the retention, this node's or the voters'. It asks the disk how full it is.
    pub fn half_retention(&self) -> Option<Revision> {
        self.shared.admission.half_retention()
    }

    /// How much the store takes now.
    pub fn capacity(&self) -> Capacity {
        self.shared.admission.capacity()
    }

    /// The newest rules that every member and connected replica knows. They never go back.
    pub fn rules(&self) -> Rules {
        self.shared.admission.rules()
    }

    /// Resolves when the local state holds everything that was committed before the call.
    pub fn confirm(&self) -> impl Future<Output = Result<(), Status>> + use<> {
        self.confirm_for(1)
    }

    /// One [`confirm`](Self::confirm) on behalf of this many reads.
    pub fn confirm_for(&self, reads: usize) -> impl Future<Output = Result<(), Status>> + use<> {
        self.ask(move |answer| Input::Read(reads, answer))
    }

    /// For the call that waits in a line with this token.
    pub fn listen_for_hails(&self, token: tidewater_wire::Revision) -> crate::HailListener {
        self.shared.hails.listen(token)
    }

    pub(crate) fn ask<T, F>(&self, input: F) -> impl Future<Output = Result<T, Status>> + use<T, F>
    where
        F: FnOnce(Answer<T>) -> Input,
    {
        let (answer, answered) = oneshot::channel();
        self.shared.send(input(answer));
        async { answered.await.unwrap_or(Err(errors::STOPPED)) }
    }

    /// Wakes `listener` after changes that it cares about, and after any change to the access rules.
    pub fn add_change_listener(&self, listener: Arc<dyn ChangeListener>) {
        self.shared.change_listeners.add(listener);
    }

    pub fn health(&self) -> watch::Receiver<Health> {
        self.shared.health.subscribe()
    }

    pub fn status(&self) -> NodeStatus {
        let (shared, store) = (&self.shared, &self.shared.store);
        // In this order, so that a checkpoint of this node's own never seems to be ahead of apply.
        let (checkpoint, applied) = (store.checkpoint.summary(), store.applied());
        let health = *shared.health.borrow();
        let trimmed = store.log.base().index;
        NodeStatus {
            health,
            term: health.leader_term.unwrap_or_else(|| self.term()),
            committed: LogIndex(shared.consensus.committed.load(Relaxed)).max(applied),
            applied,
            checkpointed: checkpoint.index,
            trimmed,
            proposals_pending: shared.pending_writes() as u64,
            quota_bytes: shared.admission.quota_bytes(),
            limiting_voter: shared.admission.limiting_voter(),
            log_bytes: store.log.bytes_after(trimmed),
            checkpoint_bytes: checkpoint.bytes,
            history_bytes: store.history.disk_bytes(),
            oldest_revision: store.history.oldest(),
            backfilling: !store.history.gaps().is_empty(),
            values_damaged: store.has_damaged_values(),
            disk_full: store.is_short_of_space(),
            apply_lag: self.apply_lag(),
            undialled: shared.undialled_members(),
        }
    }

    /// Adds the node's counters and histograms. Gauges can be made from [`status`](Self::status).
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.shared.metrics.register(registry);
    }

    /// Says how long renewals now wait in the front end, so that the leader can hold the lease
    /// clock. Each shard calls it about once a heartbeat.
    pub fn report_front_end(&self, lag: Duration, has_clients: bool) {
        let mut report = self.shared.front_end.lag.lock();
        let (worst, any_clients) = report.unwrap_or_default();
        *report = Some((worst.max(lag), any_clients || has_clients));
    }

    /// Counts bytes written to clients. A leader whose own traffic fills its link does not give way.
    pub fn report_sent(&self, bytes: u64) {
        self.shared.metrics.all_sent_bytes.inc_by(bytes);
    }

    /// Says whether many clients are starting or waiting to, so that loading gives way to them.
    pub fn report_crowd(&self, is_crowded: bool) {
        self.shared.front_end.is_crowded.store(is_crowded, Relaxed);
    }

    /// If the node is [cut off](Health::cut_off): its state lacks no write that is older than this.
    pub fn staleness(&self) -> Option<Duration> {
        let cut_off = self.shared.health.borrow().cut_off;
        cut_off.then(|| self.shared.staleness())
    }

    /// The state's age, if it is more than a current node's may be. Consensus does not count a
    /// pause, so a node that has just woken may have one and still be serving.
    pub fn excess_staleness(&self) -> Option<Duration> {
        Some(self.shared.staleness()).filter(|&age| age > self.current_for)
    }

    /// Says so if the node is cut off because too many voters have empty disks.
    pub fn lost_disks(&self) -> Option<String> {
        self.staleness()?;
        self.shared.lost_disks.lock().clone()
    }

    /// How long the oldest committed entry that is not yet applied has waited.
    pub fn apply_lag(&self) -> Duration {
        Duration::from_micros(self.shared.consensus.apply_lag_micros.load(Relaxed))
    }

    /// How long it now takes this node to hear from a majority. No write is quicker.
    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(self.shared.consensus.round_trip_micros.load(Relaxed))
    }

    /// See [`Core::sync_delay`](tidewater_consensus::Core::sync_delay).
    pub fn sync_delay(&self) -> Duration {
        Duration::from_micros(self.shared.consensus.sync_delay_micros.load(Relaxed))
    }

    /// How long this machine's packets now stand in a queue, beyond the network's usual delay.
    pub fn network_queue(&self) -> Duration {
        self.shared.metrics.queueing.standing(Instant::now())
    }

    /// The members in order of id. One that has never started has no name or client URLs.
    pub fn members(&self) -> Vec<pb::Member> {
        self.members_named_in(&self.state())
    }

    /// As [`Node::members`], unless that would mean waiting for the state.
    pub fn try_members(&self) -> Option<Vec<pb::Member>> {
        Some(self.members_named_in(&*self.try_state()?))
    }

    fn members_named_in(&self, state: &State) -> Vec<pb::Member> {
        let membership = self.shared.store.membership();
        let members = membership.by_member().into_iter();
        members
            .map(|(id, member)| pb::Member {
                id: id.0,
                peer_ur_ls: member.peer_urls.clone(),
                is_learner: !member.is_entitled(),
                ..state.member(id).cloned().unwrap_or_default()
            })
            .collect()
    }

    /// Every member and replica that is up, as of the last second or two that had a leader.
    pub fn topology(&self) -> crate::Topology {
        self.shared.consensus.topology.lock().clone()
    }

    /// The last known site of each member that has named one. It may be down by now.
    pub fn member_sites(&self) -> Vec<pb::MemberSite> {
        let sites = self.shared.store.view.member_sites().into_iter();
        (sites.map(|(NodeId(member), site)| pb::MemberSite { member, site })).collect()
    }

    /// Takes what the front end says of its clients, for the topology.
    pub fn report_clients(&self, reading: tidewater_flow::placement::Reading) {
        *self.shared.front_end.clients.lock() = reading;
    }

    pub async fn add_member(
        &self,
        peer_urls: Vec<String>,
        learner: bool,
    ) -> Result<NodeId, Status> {
        let id = NodeId(rand::random_range(1..=u64::MAX));
        let peer_urls = checked(peer_urls)?;
        self.shared.check_unused(id, &peer_urls).await?;
        self.change(MemberChange::Add {
            id,
            peer_urls,
            learner,
        })
        .await
        .map(|()| id)
    }

    pub async fn remove_member(&self, id: NodeId) -> Result<(), Status> {
        // A refusal is applied after the change that caused it, so the next check sees that one.
        loop {
            let check = HistoryCheck::for_removal(&self.shared.store, id);
            let checked = Some(self.shared.check_history(check).await?);
            match self.change(MemberChange::Remove { id, checked }).await {
                Err(refusal) if refusal == MEMBERS_CHANGED => {}
                Err(error) => return Err(error),
                Ok(()) => return self.await_saved_change().await,
            }
        }
    }

    pub async fn update_member(&self, id: NodeId, peer_urls: Vec<String>) -> Result<(), Status> {
        let peer_urls = checked(peer_urls)?;
        self.shared.check_unused(id, &peer_urls).await?;
        loop {
            let membership = self.shared.store.membership();
            let checked = Some(membership.version);
            let check = UrlCheck::new(&membership, id, &peer_urls);
            self.shared.check_urls(check).await?;
            let peer_urls = peer_urls.clone();
            match self
                .change(MemberChange::Update {
                    id,
                    peer_urls,
                    checked,
                })
                .await
            {
                Err(refusal) if refusal == MEMBERS_CHANGED => {}
                outcome => return outcome,
            }
        }
    }

    pub async fn promote_member(&self, id: NodeId) -> Result<(), Status> {
        let check = HistoryCheck::for_promotion(&self.shared.store, id);
        self.shared.check_history(check).await?;
        self.change(MemberChange::Promote { id }).await?;
        self.await_saved_change().await
    }

    /// Until a majority of the new voters has synced that a change committed, they may still count on
    /// the old ones. Whoever syncs a later entry has. A removed node waits for the same before it stops.
    async fn await_saved_change(&self) -> Result<(), Status> {
        let mut health = self.health();
        for _ in 0..WRITES_AFTER_A_CHANGE {
            tokio::select! {
                biased;
                Ok(_) = health.wait_for(|health| health.role == Role::Removed) => return Ok(()),
                written = self.shared.write_nothing() => if written.is_ok() {
                    return Ok(());
                },
            }
        }
        // The change was made, so no error may say that it was not.
        Err(errors::TIMED_OUT)
    }

    async fn change(&self, change: MemberChange) -> Result<(), Status> {
        match self.ask(|answer| Input::Change(change, answer)).await {
            // A node that stops cannot tell whether the others will commit the change.
            Err(status) if status.is(&errors::STOPPED) => Err(errors::TIMED_OUT),
            outcome => outcome.map(drop),
        }
    }

    /// Makes `to` the leader. Only the leader can.
    pub async fn move_leader(&self, to: NodeId) -> Result<(), Status> {
        self.transfer(Some(to)).await
    }

    /// If this node leads, lets the best other voter take over. It goes on serving.
    pub async fn hand_over(&self) {
        let leads = self.shared.health.borrow().role == Role::Leader;
        if leads
            && !self.shared.store.identity().is_alone()
            && let Err(error) = self.transfer(None).await
        {
            tracing::warn!(%error, "could not hand over leadership");
        }
    }

    async fn transfer(&self, to: Option<NodeId>) -> Result<(), Status> {
        let mut health = self.health();
        self.ask(|answer| Input::Transfer(to, answer)).await?;
        let arrived = health.wait_for(|health| match to {
            Some(_) => health.leader == to,
            None => health.leader.is_some_and(|leader| leader != self.id()),
        });
        let patience = self.shared.config.timing().give_way.transfer_awaited_for;
        tokio::time::timeout(patience, arrived)
            .await
            .map(drop)
            .map_err(|_| errors::TIMED_OUT)
    }

    /// Hands over leadership and stops. Whatever was acknowledged is on disk already.
    pub async fn shutdown(&self) {
        self.hand_over().await;
        let threads = self.threads.clone();
        let stopping = tokio::task::spawn_blocking(move || threads.stop());
        stopping.await.expect("stopping does not panic");
    }

    /// Says whether the front end has yet to make `withdrawal`.
    pub fn note_withdrawal(&self, withdrawal: &Withdrawal, is_pending: bool) {
        self.shared
            .store
            .withdrawals
            .set_pending(withdrawal, is_pending);
    }

    /// Leaves the pending withdrawals to a member and to the next start.
    pub async fn leave_withdrawals(&self) {
        let shared = Arc::clone(&self.shared);
        // A takeover ends every session, and calls to a silent site could outlast the stop's deadline.
        let is_pledged = matches!(
            shared.failure.borrow().as_deref(),
            Some(Fatal::PledgedToTakeover(_))
        );
        let left = tokio::task::spawn_blocking(move || {
            (shared.store).leave_withdrawals((!is_pledged).then(|| shared.peers.clone()))
        });
        if let Err(error) = left.await.expect("leaving them does not panic") {
            tracing::warn!(%error, "the keys of Lock calls that this stop ended may stay in line");
        }
    }

    /// Resolves if the node stops of its own accord. It answers nothing from then on.
    pub async fn failed(&self) -> Arc<Fatal> {
        let mut failure = self.shared.failure.subscribe();
        let failure = failure.wait_for(Option::is_some).await;
        failure
            .ok()
            .and_then(|fatal| fatal.clone())
            .expect("we hold the sender")
    }
}

fn checked(peer_urls: Vec<String>) -> Result<Vec<String>, Status> {
    let valid = !peer_urls.is_empty() && peer_urls.iter().all(|url| url.parse::<Url>().is_ok());
    valid.then_some(peer_urls).ok_or(errors::MEMBER_BAD_URLS)
}
