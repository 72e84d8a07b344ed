//! The loops of the background jobs. Each has a thread of its own, because each can block.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tidewater_state::{Caller, Orphans, Proposal};
use tidewater_storage::{LogKeeper, StorageError};
use tokio::sync::oneshot;

use super::shared::{Input, Shared};
use crate::{
    Fatal, Priority,
    machine::{
        Auditor, Backfiller, Checkpointer, Compaction, Loader, Peers, Progress, RetentionPoller,
        commit::{
            orphans::{self, Circumstances},
            own_commands::OwnCommands,
        },
    },
};

const HISTORY_INTERVAL: Duration = Duration::from_millis(20);
const FREE_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// After each 256 KiB that is loaded while the node or a crowd of clients is starting. That leaves
/// them most of the disk, and of the core that loading takes. See `journal/power-cut.md`.
const LOADER_REST: Duration = Duration::from_millis(10);
const AUDIT_INTERVAL: Duration = Duration::from_millis(500);
const DIAGNOSIS_INTERVAL: Duration = Duration::from_secs(2);
const COMPACTION_INTERVAL: Duration = Duration::from_secs(1);

pub fn keep_history(shared: &Shared) -> Result<(), Fatal> {
    while shared.pause(HISTORY_INTERVAL) {
        let history = &shared.store.history;
        match history.maintain(shared.now()) {
            Err(StorageError::Full(_)) => history.shed(),
            maintained => maintained?,
        }
        shared.admission.relieve_disk()?;
    }
    Ok(())
}

pub fn index_history(shared: &Shared) -> Result<(), Fatal> {
    while shared.pause(HISTORY_INTERVAL) {
        shared.store.history.index(shared.now());
    }
    Ok(())
}

pub fn free_history(shared: &Shared) -> Result<(), Fatal> {
    while shared.pause(FREE_INTERVAL) {
        shared.store.history.free_retired();
    }
    Ok(())
}

pub fn keep_log(shared: &Shared, keeper: LogKeeper) -> Result<(), Fatal> {
    loop {
        shared.admission.measure_disks()?;
        unless_full(keeper.maintain())?;
        if !shared.pause(IDLE_INTERVAL) {
            return Ok(());
        }
    }
}

/// Call it at the priority of upkeep, which it uses only while a checkpoint is pressing. A thread
/// that has lowered its priority may not raise it again, so another does the rest.
pub fn checkpoint(
    shared: &Shared,
    mut checkpointer: Checkpointer,
    peers: &(dyn Peers + Sync),
) -> Result<(), Fatal> {
    while !shared.is_stopping() {
        let gently = || {
            Priority::Background.apply();
            checkpoint_while(false, shared, &mut checkpointer, peers)
        };
        let ended = std::thread::scope(|scope| scope.spawn(gently).join());
        ended.expect("checkpoints do not panic")?;
        checkpoint_while(true, shared, &mut checkpointer, peers)?;
    }
    Ok(())
}

fn checkpoint_while(
    is_pressing: bool,
    shared: &Shared,
    checkpointer: &mut Checkpointer,
    peers: &dyn Peers,
) -> Result<(), Fatal> {
    while !shared.is_stopping() && shared.store.is_checkpoint_pressing() == is_pressing {
        if let Some((from, at_least)) = shared.wanted_snapshot.lock().take() {
            checkpointer.want_snapshot(from, at_least);
        }
        match checkpointer.step(peers, shared.now())? {
            Progress::Idle => _ = shared.pause(IDLE_INTERVAL),
            Progress::Busy => {}
            Progress::Written(took) => {
                shared.metrics.checkpoint.observe(took.as_secs_f64());
                tracing::info!(?took, "wrote a checkpoint");
            }
            Progress::Fetched(point) => {
                let (done, dropped) = oneshot::channel();
                shared.send(Input::Snapshot(point, done));
                let _ = dropped.blocking_recv();
            }
        }
    }
    Ok(())
}

pub fn load(shared: &Shared, peers: &dyn Peers) -> Result<(), Fatal> {
    let mut loader = Loader::default();
    while !shared.is_stopping() {
        if !loader.step(&shared.store, peers, shared.now())? {
            shared.pause(IDLE_INTERVAL);
        } else if loader.can_wait()
            && (shared.front_end.is_crowded.load(Relaxed) || !shared.health.borrow().serving)
        {
            shared.pause(LOADER_REST);
        }
    }
    Ok(())
}

pub fn backfill(shared: &Shared, peers: &dyn Peers) -> Result<(), Fatal> {
    let mut backfiller = Backfiller::default();
    while !shared.is_stopping() {
        let serving = shared.health.borrow().serving;
        if !(serving && backfiller.step(&shared.store, peers, shared.now())?) {
            shared.pause(IDLE_INTERVAL);
        }
    }
    Ok(())
}

/// Apart from the backfill, which a silent voter would otherwise hold up at every page.
pub fn canvass(shared: &Shared) -> Result<(), Fatal> {
    let mut retention_poller = RetentionPoller::default();
    while shared.pause(IDLE_INTERVAL) {
        retention_poller.step(&shared.store, &shared.peers, shared.now());
    }
    Ok(())
}

pub fn audit(shared: &Shared, peers: &dyn Peers) -> Result<(), Fatal> {
    let mut auditor = Auditor::default();
    while shared.pause(AUDIT_INTERVAL) {
        if let Some(claimant) = shared.peers.describe_claimant() {
            shared.store.check_claim(&claimant, &shared.config)?;
        }
        unless_full(auditor.step(&shared.store, peers, shared.now()))?;
    }
    Ok(())
}

/// While the node is cut off, asks the other voters whether their disks are empty. A replica asks
/// its sources whose they are, until one is of its cluster.
pub fn diagnose(shared: &Shared) -> Result<(), Fatal> {
    let mut is_vouched_for = shared.config.replica_of.is_empty();
    while shared.pause(DIAGNOSIS_INTERVAL) {
        if !is_vouched_for {
            let sources: Vec<_> = (shared.config.replica_of.iter())
                .take_while(|_| !shared.is_stopping())
                .filter_map(|url| shared.peers.describe_as_stranger(&url.parse().ok()?))
                .collect();
            is_vouched_for = (shared.store.identity()).check_sources(&sources, &shared.config)?;
        }
        let is_cut_off = || shared.health.borrow().cut_off;
        let diagnosis = is_cut_off().then(|| {
            let cluster = shared.store.description().identity;
            let empty = (cluster.membership.members.values())
                .filter(|member| !member.learner && member.id != shared.store.member)
                .take_while(|_| is_cut_off() && !shared.is_stopping())
                .filter_map(|member| member.peer_urls.first()?.parse().ok())
                .filter_map(|url| shared.peers.describe_as_stranger(&url))
                .filter(|peer| peer.is_empty());
            cluster.lost_disks(empty.count())
        });
        *shared.lost_disks.lock() = diagnosis.flatten();
    }
    Ok(())
}

/// Proposes the node's own commands: its name and client URLs, the withdrawals of calls that a
/// stop or a crash ended, and the leader's compactions.
pub async fn propose(shared: &Shared) -> Result<(), Fatal> {
    let (store, config) = (&shared.store, &shared.config);
    if let Err(error) = store.load_withdrawals() {
        tracing::warn!(%error, "the keys of Lock calls that the last stop ended may stay in line");
    }
    let (mut health, mut orphans) = (shared.health.subscribe(), Orphans::default());
    while !shared.is_stopping() {
        let current = *health.borrow_and_update();
        let topology = shared.consensus.topology.lock().clone();
        let node = Circumstances {
            own_run: shared.run(),
            health: current,
            is_crowded: shared.front_end.is_crowded.load(Relaxed),
            topology: &topology,
            gone_after: config.timing().membership.gone_after,
        };
        let mut ops = orphans::due(store, &mut orphans, &node, shared.now());
        if current.serving {
            let due = OwnCommands::due(store, config, current.role)?;
            if let Some(Compaction {
                revision,
                outgrown_bytes: Some(budget_bytes),
            }) = due.compaction
            {
                shared.metrics.history_cut_short.inc();
                tracing::warn!(
                    %revision,
                    budget_bytes,
                    "history was cut short of its retention, because writes have filled its budget on disk; `tidewater top` shows who writes"
                );
            }
            ops.extend(due.ops);
        }
        if !ops.is_empty() {
            // Whatever did not take effect is due again next time.
            let _ = shared.write(Proposal::of(Caller::Server, ops)).await;
        }
        let _ = tokio::time::timeout(COMPACTION_INTERVAL, health.changed()).await;
    }
    Ok(())
}

/// A full disk loses nothing, and the same step is tried again.
pub(super) fn unless_full<T: Default>(result: Result<T, impl Into<Fatal>>) -> Result<T, Fatal> {
    match result.map_err(Into::into) {
        Err(Fatal::Storage(StorageError::Full(_))) => Ok(T::default()),
        result => result,
    }
}
