//! Starting a node's threads, and waiting for them to end.

use std::{
    io,
    sync::{Arc, mpsc},
    thread::JoinHandle,
    time::Instant,
};

use parking_lot::Mutex;
use tidewater_consensus::{self as consensus, Core, Limits, Seed};
use tidewater_storage::{FolderLock, LogKeeper, StorageError};
use tidewater_wire::NodeId;
use tokio::sync::{Semaphore, watch};

use super::{
    Shared, apply, background,
    consensus::{ConsensusThread, Queues},
    discovery::{discover, listen, parse_urls, watch_for_successor},
    fetching, log, mend,
    restart_note::NoteFile,
    vouching,
};
use crate::{
    Fatal, NodeConfig, Priority, StartError,
    machine::{
        Applier, Board, Checkpointer, Disks, Enrolment, Recovery, Session, Tuning, Unloaded,
        WriteAdmission,
    },
    peer::{self, Caller, Connection, Credentials, Mesh, new_runtime},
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
    disks.make_durable(tuning.sync_threads)?;
    let attempt = |log_first| {
        let locks: FolderLock = Box::new(locks.clone());
        start_once(
            config.clone(),
            disks.clone(),
            tuning.clone(),
            locks,
            log_first,
        )
    };
    match attempt(true)? {
        Some(started) => Ok(started),
        None => Ok(attempt(false)?.expect("the checkpoint was dealt with first")),
    }
}

/// With `log_first`, the survey and the election run while the checkpoint is read. If that then
/// proves damaged, this stops as a crash would, and returns `None`.
fn start_once(
    config: NodeConfig,
    disks: Disks,
    tuning: Tuning,
    locks: FolderLock,
    log_first: bool,
) -> Result<Option<(Arc<Shared>, Threads)>, StartError> {
    parse_urls(&config.advertise_peer_urls)?;
    let sources = parse_urls(&config.replica_of)?;
    let data = disks.data.clone();
    let enrolment = Enrolment::open(disks.clone(), &config, &tuning, rand::random())?;
    let stranger = Credentials {
        url: config
            .advertise_peer_urls
            .first()
            .cloned()
            .unwrap_or_default(),
        tls: config.peer_tls.clone(),
        same_user_only: config.same_user_peers,
        boot: rand::random(),
        ..Credentials::default()
    };
    // On a thread of its own, so that a caller inside a tokio runtime can start a node too.
    let recover = || {
        let enrolled = discover(enrolment, &config, stranger.clone())?;
        mend::recover(
            disks,
            tuning,
            enrolled,
            &config,
            stranger.clone(),
            log_first,
        )
    };
    let recovery = std::thread::scope(|scope| scope.spawn(recover).join());
    let (
        Recovery {
            store,
            log,
            mut recovered,
        },
        unloaded,
    ) = recovery.expect("recovery does not panic")?;

    let caller = Caller::new(Credentials {
        cluster: store.cluster,
        lineage: recovered.membership.lineage,
        id: store.id,
        member: store.member,
        ..stranger
    });
    let listeners = listen(&config, &caller.credentials)?;
    tracing::info!(id = %store.member, incarnation = %store.id, cluster = %store.cluster, checkpoint = %store.applied(), last = %log.last().index, "recovered the data folder");

    let note_file = open_note_file(&config, store.id);
    recovered.restart_note = note_file.as_ref().and_then(NoteFile::note);
    let core_config = consensus::Config {
        id: store.id,
        member: store.member,
        boot: caller.credentials.boot,
        seed: Seed {
            secret: rand::random(),
            time: std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
        },
        heartbeat: config.heartbeat,
        election_timeout: config.election_timeout,
        replica: store.identity().replica,
        trusts_disk: config.trusts_disk,
        limits: Limits::default(),
    };
    let (inputs, received_inputs) = tokio::sync::mpsc::unbounded_channel();
    let shared = Arc::new(Shared {
        admission: Arc::new(WriteAdmission::new(store.clone(), config.clone())),
        config,
        metrics: Arc::default(),
        health: watch::Sender::default(),
        revision: watch::Sender::default(),
        failure: watch::Sender::default(),
        term: recovered.state.term.0.into(),
        committed: store.applied().0.into(),
        apply_lag_micros: 0.into(),
        round_trip_micros: 0.into(),
        complete_at_millis: 0.into(),
        lost_disks: Mutex::default(),
        survey_wait: Mutex::default(),
        undialled: Mutex::default(),
        grant: Mutex::default(),
        front_end: Mutex::default(),
        is_crowded: false.into(),
        peers: caller.clone(),
        sessions: 0.into(),
        roster: Mutex::default(),
        inputs,
        board: Arc::new(Board::new(store.applied())),
        fetches: Default::default(),
        wanted_snapshot: Mutex::default(),
        started: Instant::now(),
        stopping: Mutex::new(false),
        stop_signal: Default::default(),
        _locks: vec![locks],
        store: store.clone(),
    });
    let threads = Threads {
        shared: shared.clone(),
        prompt: Mutex::default(),
    };
    let (keeper, call_slots) = (log.keeper(), Arc::new(Semaphore::new(0)));

    let core = Core::new(core_config, recovered, shared.now());
    let applier = Applier::new(store, core.origin());
    let ((log_jobs, to_log), (fetches, to_fetch), (apply_jobs, to_apply)) =
        (mpsc::channel(), mpsc::channel(), mpsc::channel());
    let queues = Queues {
        log: log_jobs,
        fetch: fetches,
        apply: apply_jobs,
    };
    let runtime = new_runtime()?;
    let mesh = {
        let _inside = runtime.enter();
        Mesh::start(
            &caller,
            listeners,
            sources,
            shared.metrics.clone(),
            call_answerer(&shared, call_slots.clone()),
        )?
    };
    let driving = runtime.spawn(
        ConsensusThread::new(shared.clone(), core, mesh, queues, note_file).run(received_inputs),
    );
    let prompt = vec![
        spawn(&shared, "log", Priority::Commit, |shared| {
            log::write(shared, log, to_log)
        })?,
        spawn(&shared, "log-reader", Priority::Commit, |shared| {
            log::read(shared, to_fetch)
        })?,
        // The driver is a task: waking the future in `block_on` would cost a system call each time.
        spawn(&shared, "consensus", Priority::Commit, move |shared| {
            let result = runtime
                .block_on(driving)
                .expect("the driver does not panic");
            runtime.shutdown_background();
            shared.board.drop_callers();
            result
        })?,
    ];
    *threads.prompt.lock() = prompt;

    match unloaded.map_or(Ok(()), Unloaded::load) {
        Err(Fatal::Storage(StorageError::Damaged { .. } | StorageError::NotFound(_))) => {
            return Ok(None);
        }
        loaded => loaded?,
    }
    let state = shared.store.state();
    shared.admission.handle_applied(state.key_count());
    shared.revision.send_replace(state.revision());
    shared.board.note_loaded(state.needs_ticks());
    tracing::info!(keys = state.key_count(), "loaded the checkpoint");
    drop(state);
    spawn_background(&shared, keeper, &caller)?;
    spawn(&shared, "vouching", Priority::Upkeep, move |shared| {
        vouching::answer_requests(shared, &*data)
    })?;
    call_slots.add_permits(MAX_CALLS);
    let applying = spawn(&shared, "apply", Priority::Commit, |shared| {
        apply::run(shared, applier, to_apply)
    })?;
    threads.prompt.lock().push(applying);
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
    let opened = NoteFile::open(&config.runtime_dir, &config.data_dir, incarnation);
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
    spawn(shared, "log-keeper", Priority::Upkeep, |shared| {
        background::keep_log(shared, keeper)
    })?;
    // It takes the state's lock, so it must not wait long for a core.
    spawn(shared, "loader", Priority::Upkeep, move |shared| {
        background::load(shared, &values)
    })?;
    for _ in 0..fetching::FETCH_THREADS {
        spawn(shared, "fetch", Priority::Commit, fetching::run)?;
    }
    spawn(shared, "checkpoint", Priority::Upkeep, move |shared| {
        background::checkpoint(shared, checkpointer, &snapshots)
    })?;
    spawn(shared, "backfill", Priority::Background, move |shared| {
        background::backfill(shared, &history)
    })?;
    spawn(shared, "canvass", Priority::Background, background::canvass)?;
    spawn(shared, "notary", Priority::Upkeep, background::keep_notes)?;
    spawn(shared, "successor", Priority::Upkeep, watch_for_successor)?;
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
        let Ok(slot) = slots.clone().try_acquire_owned() else {
            return;
        };
        let answering = spawn(&shared, "peer-call", Priority::Background, move |shared| {
            let mut session = Session::new(shared.store.clone());
            let answer = |request| {
                let response = session.answer(request);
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
