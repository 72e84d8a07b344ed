//! Starting a node's threads, and waiting for them to end.

use std::{
    io,
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_consensus::{Limits, Seed};
use tidewater_storage::{Disk, FolderLock, LogKeeper};
use tidewater_wire::NodeId;
use tokio::sync::{Semaphore, oneshot};

use super::{
    apply, background,
    consensus::{Consensus, Queues},
    consensus_threads::{CONSENSUS_THREADS, ConsensusThreads},
    discovery::{discover, listen, parse_urls, watch_for_successor},
    fetching, log,
    log_repair::repair_log,
    notary,
    restart_note::{NoteFile, attachment_of},
    shared::Shared,
    takeover, vouching,
};
use crate::{
    Fatal, NodeConfig, Priority, StartError,
    machine::{
        Checkpointer, Disks, Launched, LoadOutcome, PeerSession, Recovery, RunOptions, StartStep,
        Startup, Tuning, Unloaded, checkpoint::image::FIRST_ENTRY, disk::folders::LOG_FOLDER,
        takeover::config_after_takeover,
    },
    peer::{self, Caller, Connection, Credentials, Mesh, Poller, new_runtime},
};

/// Peers' calls answered at once. Each has a thread, and may hold a snapshot.
const MAX_CALLS: usize = 16;

/// Stops the node when it is dropped.
pub struct Threads {
    shared: Arc<Shared>,
    /// Only those that end promptly. The others may be waiting for a dead peer, and all that they
    /// do is safe to cut short.
    prompt: Mutex<Vec<JoinHandle<()>>>,
}

impl Threads {
    pub fn stop(&self) {
        self.shared.stop();
        for thread in self.prompt.lock().drain(..) {
            // A panic has been reported already.
            let _ = thread.join();
        }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.stop();
    }
}

pub fn start(
    config: NodeConfig,
    disks: Disks,
    tuning: Tuning,
) -> Result<(Arc<Shared>, Threads), StartError> {
    let locks = Arc::new([disks.data.lock()?, disks.log.lock()?]);
    loop {
        match start_on_locked(config.clone(), disks.clone(), tuning.clone(), &locks) {
            Err(StartError::Fatal(Fatal::PledgedToTakeover(_))) => {}
            outcome => return outcome,
        }
    }
}

fn start_on_locked(
    config: NodeConfig,
    disks: Disks,
    tuning: Tuning,
    locks: &Arc<[FolderLock; 2]>,
) -> Result<(Arc<Shared>, Threads), StartError> {
    let data = disks.data.clone();
    let credentials = stranger_credentials(&config);
    outside_runtime(|| takeover::finish_pledge(&disks, &config, &tuning, credentials))?;
    let config = config_after_takeover(&disks, config)?;
    let mut startup = Startup::begin(disks, config.clone(), tuning)?;
    loop {
        let locks: FolderLock = Box::new(locks.clone());
        if let Some(started) = start_once(&mut startup, config.clone(), data.clone(), locks)? {
            return Ok(started);
        }
    }
}

/// The credentials of a node that has yet to learn who it is.
fn stranger_credentials(config: &NodeConfig) -> Credentials {
    Credentials {
        url: config
            .advertise_peer_urls
            .first()
            .cloned()
            .unwrap_or_default(),
        tls: config.peer_tls.clone(),
        same_user_only: config.same_user_peers,
        boot: rand::random(),
        ..Credentials::default()
    }
}

/// Runs `work` on a thread of its own, so that a caller inside a tokio runtime can start a node too.
fn outside_runtime<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let joined = std::thread::scope(|scope| scope.spawn(work).join());
    joined.expect("recovery does not panic")
}

/// Carries out the steps that come before consensus. It must not be called inside a tokio runtime.
fn recover(
    startup: &mut Startup,
    config: &NodeConfig,
    credentials: &Credentials,
) -> Result<(Recovery, Option<Unloaded>), StartError> {
    loop {
        match startup.next_step(rand::random)? {
            StartStep::Enrol(enrolment) => {
                let copy = Arc::new(startup.waiting_copy());
                startup.handle_enrolled(discover(*enrolment, &copy, config, credentials.clone())?)
            }
            StartStep::RepairLog(repair) => repair_log(repair.into(), config, credentials.clone())?,
            StartStep::Run(recovery, unloaded) => return Ok((*recovery, unloaded)),
        }
    }
}

/// Returns `None`, with its threads stopped, if the node must [start again](LoadOutcome::StartAgain).
fn start_once(
    startup: &mut Startup,
    config: NodeConfig,
    data: Arc<dyn Disk>,
    locks: FolderLock,
) -> Result<Option<(Arc<Shared>, Threads)>, StartError> {
    parse_urls(&config.advertise_peer_urls)?;
    let sources = parse_urls(&config.replica_of)?;
    let stranger = stranger_credentials(&config);
    let (mut recovery, unloaded) = outside_runtime(|| recover(startup, &config, &stranger))?;
    let store = recovery.store.clone();
    let has_run_before = store.log.last().index > FIRST_ENTRY.index;

    let caller = Caller::new(Credentials {
        cluster: store.cluster,
        lineage: recovery.recovered.membership.lineage,
        id: store.id,
        member: store.member,
        ..stranger
    });
    let listeners = listen(&config, &caller.credentials)?;
    tracing::info!(id = %store.member, incarnation = %store.id, cluster = %store.cluster, checkpoint = %store.applied(), last = %store.log.last().index, "recovered the data folder");

    let note_file = open_note_file(&config, store.id);
    recovery.recovered.restart_note = note_file.as_ref().and_then(NoteFile::note);
    let run = RunOptions {
        boot: caller.credentials.boot,
        seed: Seed {
            secret: rand::random(),
            time: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
        },
        limits: Limits::default(),
    };
    let (inputs, received_inputs) = mpsc::channel();
    let poller = Arc::new(Poller::new()?);
    let launched = recovery.launch(&config, run, Duration::ZERO);
    let shared = Shared::new(
        config,
        store,
        &launched,
        caller.clone(),
        inputs,
        poller,
        locks,
    );
    let shared = Arc::new(shared);
    let Launched {
        driver,
        log,
        applier,
        ..
    } = launched;
    let threads = Threads {
        shared: shared.clone(),
        prompt: Mutex::default(),
    };
    let (keeper, call_slots) = (log.keeper(), Arc::new(Semaphore::new(0)));
    let log = Arc::new(log::LogQueue::new(log));
    let apply_queue = Arc::new(apply::ApplyQueue::default());
    let (fetches, to_fetch) = mpsc::channel();
    let (keeps_peers_running, consensus_ended) = oneshot::channel();
    let (notary_wakes, to_notary) = mpsc::channel();
    let queues = Queues {
        notary: notary_wakes.clone(),
        log: log.clone(),
        fetch: fetches,
        apply: apply_queue.clone(),
        inputs: received_inputs,
        _peers: keeps_peers_running,
    };
    let runtime = new_runtime()?;
    let mesh = {
        let _inside = runtime.enter();
        Mesh::start(
            &caller,
            listeners,
            sources,
            shared.metrics.clone(),
            shared.poller.clone(),
            call_answerer(&shared, call_slots.clone()),
        )?
    };
    let consensus = Consensus::new(shared.clone(), driver, mesh, queues, note_file);
    let consensus = Arc::new(ConsensusThreads {
        consensus: Mutex::new(Some(consensus)),
        log,
        apply: apply_queue.clone(),
        _notary: notary_wakes,
    });
    let mut prompt = vec![
        spawn(&shared, "log-reader", Priority::Commit, |shared| {
            log::read(shared, to_fetch)
        })?,
        spawn(&shared, "peers", Priority::Commit, move |_| {
            let _ = runtime.block_on(consensus_ended);
            runtime.shutdown_background();
            Ok(())
        })?,
    ];
    for consensus in std::iter::repeat_n(consensus, CONSENSUS_THREADS) {
        let work = move |shared: &Shared| consensus.run(shared);
        prompt.push(spawn(&shared, "consensus", Priority::Commit, work)?);
    }
    *threads.prompt.lock() = prompt;

    if let Some(unloaded) = unloaded
        && startup.load(unloaded)? == LoadOutcome::StartAgain
    {
        return Ok(None);
    }
    let state = shared.store.state();
    shared
        .admission
        .handle_applied(state.key_count(), state.live_bytes());
    shared.apply_wait.note_loaded(state.needs_ticks());
    tracing::info!(keys = state.key_count(), "loaded the checkpoint");
    drop(state);
    spawn_background(&shared, keeper, &caller)?;
    spawn(&shared, "vouching", Priority::Upkeep, move |shared| {
        vouching::answer_requests(shared, &*data)
    })?;
    call_slots.add_permits(MAX_CALLS);
    if has_run_before && !shared.store.is_replica() {
        shared.store.view.strangers().note_callable(shared.now());
    }
    let applying = spawn(&shared, "apply", Priority::Commit, move |shared| {
        apply::run(shared, applier, &apply_queue)
    })?;
    let recording = spawn(&shared, "notary", Priority::Upkeep, |shared| {
        notary::run(shared, to_notary)
    })?;
    threads.prompt.lock().extend([applying, recording]);
    Ok(Some((shared, threads)))
}

/// A member runs without a note if it must. A replica has no vote, and needs none.
fn open_note_file(config: &NodeConfig, incarnation: NodeId) -> Option<NoteFile> {
    if !config.replica_of.is_empty() {
        return None;
    }
    let warn = |error: &io::Error| {
        tracing::warn!(
            %error,
            folder = ?config.runtime_dir,
            "cannot keep a restart note in --runtime-dir: after a restart, as after a reboot, this \
             node will wait if only a bare majority is up"
        );
    };
    let log_dir =
        (config.separate_wal_dir()).map_or_else(|| config.data_dir.join(LOG_FOLDER), Into::into);
    let attachment = attachment_of(&log_dir);
    let opened = NoteFile::open(
        &config.runtime_dir,
        &config.data_dir,
        incarnation,
        attachment,
    );
    opened.inspect_err(warn).ok()
}

fn spawn_background(shared: &Arc<Shared>, keeper: LogKeeper, caller: &Caller) -> io::Result<()> {
    let checkpointer = Checkpointer::new(shared.store.clone());
    let [snapshots, history, hashes, values] = [(); 4].map(|()| caller.clone());
    let runtime = new_runtime()?;
    spawn(
        shared,
        "history",
        Priority::Upkeep,
        background::keep_history,
    )?;
    if shared.store.tuning.has_history_helpers {
        shared.store.history.delegate_tail();
        spawn(
            shared,
            "history-index",
            Priority::Upkeep,
            background::index_history,
        )?;
        spawn(
            shared,
            "history-free",
            Priority::Upkeep,
            background::free_history,
        )?;
    }
    spawn(shared, "log-keeper", Priority::Upkeep, |shared| {
        background::keep_log(shared, keeper)
    })?;
    // It takes the state's lock, so it must not wait long for a core.
    spawn(shared, "loader", Priority::Upkeep, move |shared| {
        background::load(shared, &values)
    })?;
    for _ in 0..fetching::FETCH_THREADS {
        spawn(shared, "fetch", Priority::Commit, |shared| {
            fetching::run(&shared.fetches, &shared.store, &shared.stop_signal)
        })?;
    }
    spawn(shared, "checkpoint", Priority::Upkeep, move |shared| {
        background::checkpoint(shared, checkpointer, &snapshots)
    })?;
    spawn(shared, "backfill", Priority::Background, move |shared| {
        background::backfill(shared, &history)
    })?;
    spawn(shared, "canvass", Priority::Background, background::canvass)?;
    spawn(shared, "successor", Priority::Upkeep, watch_for_successor)?;
    spawn(shared, "fence", Priority::Upkeep, takeover::open_and_fence)?;
    spawn(shared, "audit", Priority::Background, move |shared| {
        background::audit(shared, &hashes)
    })?;
    spawn(
        shared,
        "diagnosis",
        Priority::Background,
        background::diagnose,
    )?;
    spawn(shared, "chores", Priority::Background, move |shared| {
        runtime.block_on(background::propose(shared))
    })?;
    Ok(())
}

/// Starts a thread whose error stops the node.
fn spawn(
    shared: &Arc<Shared>,
    name: &str,
    priority: Priority,
    work: impl FnOnce(&Shared) -> Result<(), Fatal> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let shared = shared.clone();
    std::thread::Builder::new()
        .name(name.into())
        .spawn(move || {
            priority.apply();
            if let Err(fatal) = work(&shared) {
                shared.fail(fatal);
            }
        })
}

/// Gives each caller a thread. One too many is hung up on, and tries another peer. There are no
/// `slots` until the state is loaded.
fn call_answerer(
    shared: &Arc<Shared>,
    slots: Arc<Semaphore>,
) -> impl Fn(Connection) + Send + Sync + use<> {
    let shared = shared.clone();
    move |connection| {
        if matches!(connection.lane, peer::Lane::Edge | peer::Lane::EdgeControl) {
            let link = crate::EdgeLink(connection);
            return shared.feed_edge.get().map_or((), |feed| feed(link));
        }
        let Ok(slot) = slots.clone().try_acquire_owned() else {
            return;
        };
        let answering = spawn(&shared, "peer-call", Priority::Background, move |shared| {
            let mut session = PeerSession::new(shared.store.clone());
            let answer = |request| {
                let response =
                    takeover::answer(shared, &request).unwrap_or_else(|| session.answer(request));
                let bytes = prost::Message::encoded_len(&response);
                shared.metrics.all_sent_bytes.inc_by(bytes as u64);
                response
            };
            if let Err(error) = peer::answer_calls(connection, answer, || shared.is_stopping()) {
                tracing::trace!(%error, "a caller left");
            }
            drop(slot);
            Ok(())
        });
        if let Err(error) = answering {
            tracing::warn!(%error, "cannot answer a peer's call");
        }
    }
}
