//! A running node: the shipping parts, joined by queues as the real threads join them.

mod consensus;
mod notary;
mod workers;

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{
    Committed, Entry, MemberChange, Occupant, Position, Role, Seed, Write, WriteId,
};
use tidewater_flow::{freshness::Slack, renewals::strain::Strain, repeats::Repeats};
use tidewater_node::machine::{
    Answers, Applier, ApplyNotifier, ApplyWait, Auditor, Backfiller, Checkpointer, Driver,
    Launched, Loader, Notary, Point, Progress, Recovery, RetentionPoller, RunOptions, Store,
    Unloaded, WriteAdmission, compaction_due, stage,
};
use tidewater_node::{Fatal, NodeConfig};
use tidewater_storage::{Gap, Log, StorageError};
use tidewater_watch::Hub;
use tidewater_wire::{LogIndex, NodeId, Revision, Term};

use crate::clients::{Read, Request};
use crate::dice::{MS, SECOND};
use crate::machine::Task;
use crate::world::{Settings, World};

/// The election timeout, in heartbeats, as in etcd's defaults.
pub const ELECTION_HEARTBEATS: u32 = 10;

/// What waits for the consensus thread.
pub enum Input {
    Message(NodeId, Bytes),
    Unreachable(NodeId),
    Refused(NodeId),
    Synced(WriteId),
    Fetched(LogIndex, Vec<Entry>),
    Wake,
    Snapshot(Point),
    Occupied(NodeId, Occupant),
    Write(Request),
    Read(Read),
    Change(MemberChange),
    Transfer(Option<NodeId>),
    Lag(Duration),
}

enum LogJob {
    Write(Write),
    Trim(LogIndex),
}

enum ApplyJob {
    Entry(Committed),
    Install(Position),
}

pub struct Process {
    /// A write has no request if nobody waits for its answer.
    pub driver: Driver<Option<Request>, Read>,
    pub slack: Slack,
    pub strain: Strain,
    pub repeats: Repeats<tidewater_wire::LeaseId>,
    pub store: Arc<Store>,
    pub admission: Arc<WriteAdmission>,
    pub unloaded: Option<Unloaded>,
    apply_wait: Arc<ApplyWait<Option<Request>, Read>>,
    pub hub: Hub<()>,
    /// The highest revision that any client had seen when the process started.
    pub seen_at_start: Revision,
    voted_in: Term,
    inputs: VecDeque<Input>,
    log: Log,
    log_jobs: Vec<LogJob>,
    /// The last write that is staged but not synced, and the entries up to it.
    staged: Option<(Option<WriteId>, Vec<Position>)>,
    fetches: VecDeque<(LogIndex, LogIndex, usize)>,
    applier: Applier,
    notifier: ApplyNotifier<Option<Request>, Read>,
    apply_jobs: VecDeque<ApplyJob>,
    pub checkpointer: Checkpointer,
    wanted_snapshot: Option<(NodeId, LogIndex)>,
    /// A fetched snapshot is neither installed nor declined yet.
    offering: bool,
    loader: Loader,
    backfiller: Backfiller,
    retention_poller: RetentionPoller,
    auditor: Auditor,
    notary: Notary,
    /// Whether the notary has had a step on a full disk, where it may have recorded nothing.
    notary_met_full_disk: bool,
    /// The part of its machine's dropped history that this process dropped, and may have in memory.
    pub dropped_history: Vec<Gap>,
}

impl Process {
    pub fn new(
        recovery: Recovery,
        flags: &NodeConfig,
        settings: &Settings,
        boot: u64,
        now: Duration,
        seen: Revision,
    ) -> Self {
        let store = recovery.store.clone();
        let run = RunOptions {
            boot,
            seed: Seed {
                secret: [boot as u8; 32],
                time: Duration::ZERO,
            },
            limits: settings.limits,
        };
        let Launched {
            driver,
            log,
            apply_wait,
            admission,
            applier,
        } = recovery.launch(flags, run, now);
        Self {
            unloaded: None,
            hub: Hub::new(store.history.head()),
            seen_at_start: seen,
            voted_in: Term(0),
            inputs: VecDeque::new(),
            log,
            log_jobs: Vec::new(),
            staged: None,
            fetches: VecDeque::new(),
            applier: applier.with_workers(workers::shuffled_workers(boot)),
            apply_jobs: VecDeque::new(),
            checkpointer: Checkpointer::new(store.clone()),
            wanted_snapshot: None,
            offering: false,
            loader: Loader::default(),
            backfiller: Backfiller::default(),
            retention_poller: RetentionPoller::default(),
            auditor: Auditor::default(),
            notary_met_full_disk: false,
            dropped_history: Vec::new(),
            notary: Notary::new(settings.layout.separate_logs),
            notifier: ApplyNotifier::new(store.clone(), apply_wait.clone()),
            driver,
            admission,
            slack: Slack::default(),
            strain: Strain::default(),
            repeats: Repeats::default(),
            apply_wait,
            store,
        }
    }

    /// Makes what the real node makes only once it has its state.
    pub fn note_loaded(&mut self) {
        let keys = self.store.state().key_count();
        (self.admission).handle_applied(keys, self.store.state().live_bytes());
        self.apply_wait
            .note_loaded(self.store.state().needs_ticks());
        self.checkpointer = Checkpointer::new(self.store.clone());
        self.hub = Hub::new(self.store.history.head());
    }
}

impl World {
    pub fn process(&mut self, machine: usize) -> &mut Process {
        self.machines[machine]
            .process
            .as_mut()
            .expect("it is running")
    }

    /// Queues an input for the machine's node, if that is running.
    pub fn give(&mut self, machine: usize, input: Input) {
        if let Some(process) = &mut self.machines[machine].process {
            process.inputs.push_back(input);
            self.wake_within(machine, Task::Consensus, MS / 5);
        }
    }

    pub fn step(&mut self, machine: usize, task: Task) -> Result<(), Fatal> {
        let result = match task {
            Task::Start => unreachable!("a running node is not started"),
            Task::Open => self.step_open(machine),
            Task::Consensus => self.step_consensus(machine),
            Task::Dial => self.step_dial(machine),
            Task::Log => self.step_log(machine),
            Task::Fetch => self.step_fetch(machine),
            Task::Apply => self.step_apply(machine),
            Task::Checkpoint => self.record_evictions(machine, |it| it.step_checkpoint(machine)),
            Task::Load => self.step_load(machine),
            Task::History => self.step_history(machine),
            Task::Notary => self.step_notary(machine),
            Task::Chores => self.step_chores(machine),
        };
        if let Err(Fatal::Storage(StorageError::Full(_))) = result {
            self.count(&format!("node: disk full in {task:?}"));
            self.wake(machine, task, self.now + 100 * MS);
            return Ok(());
        }
        result
    }

    fn queue_for_log(&mut self, machine: usize, job: LogJob) {
        let process = self.process(machine);
        process.log_jobs.push(job);
        if process.staged.is_none() {
            self.wake_within(machine, Task::Log, MS / 10);
        }
    }

    /// One step takes what is queued, and the next, a sync's time later, makes it durable.
    fn step_log(&mut self, machine: usize) -> Result<(), Fatal> {
        let process = self.process(machine);
        if process.staged.is_some() {
            let synced = process.store.sync_log(&mut process.log);
            // A frame whose sync failed may still be there at the next start, and its trim with it.
            let base = match synced {
                Err(StorageError::Full(_)) => process.log.reader().base(),
                _ => process.log.base(),
            };
            self.machines[machine].volumes.log_notes.base = base.index;
            synced?;
        }
        let process = self.process(machine);
        if let Some((last, entries)) = process.staged.take() {
            let id = process.store.id;
            self.oracle.note_synced(id, entries);
            last.into_iter()
                .for_each(|last| self.give(machine, Input::Synced(last)));
        }
        let process = self.process(machine);
        for job in process.log_jobs.drain(..) {
            let (last, entries) = process.staged.get_or_insert_default();
            match job {
                LogJob::Write(write) => {
                    *last = Some(write.id);
                    entries.extend(write.entries.iter().map(|entry| Position {
                        term: entry.term,
                        index: entry.index,
                    }));
                    stage(&mut process.log, write);
                }
                LogJob::Trim(through) => process.log.trim(through),
            }
        }
        if process.staged.is_some() {
            let slow = self.now < self.machines[machine].ailments.disk_slow_until;
            self.wake_within(machine, Task::Log, if slow { 400 * MS } else { 4 * MS });
        }
        Ok(())
    }

    fn step_fetch(&mut self, machine: usize) -> Result<(), Fatal> {
        while let Some((from, through, max_bytes)) = self.process(machine).fetches.pop_front() {
            let entries = self
                .process(machine)
                .store
                .fetch(from, through, max_bytes)?;
            self.give(machine, Input::Fetched(from, entries));
        }
        Ok(())
    }

    fn step_apply(&mut self, machine: usize) -> Result<(), Fatal> {
        let store = self.process(machine).store.clone();
        // The thread's CPU clock, which moves on each time it is read.
        let (used, cost) = (Cell::new(Duration::ZERO), self.cost_of_applying(machine));
        let clock = || used.replace(used.get() + cost);
        for _ in 0..self.dice.size(2..=64) {
            let (process, applied) = (self.process(machine), store.applied());
            if let Some(ApplyJob::Entry(entry)) = process.apply_jobs.front()
                && !process.applier.prefetch([entry])?
            {
                self.count(match store.applied() > applied {
                    true => "node: apply skipped to a snapshot",
                    false => "node: apply waited for a damaged value",
                });
                break;
            }
            match process
                .apply_jobs
                .pop_front_if(|_| !store.history.is_backlogged())
            {
                Some(ApplyJob::Entry(entry)) => {
                    // One thread plays every job, so apply waits only between entries.
                    (process.notifier).apply(&process.applier, entry, clock, || ())?
                }
                Some(ApplyJob::Install(position)) => {
                    process.applier.install(position)?;
                    process.offering = false;
                }
                None => break,
            }
            if !self.machines[machine].stranger {
                self.oracle.check_state(&store);
            }
        }
        let keys = store.state().key_count();
        let live_bytes = store.state().live_bytes();
        self.process(machine)
            .admission
            .handle_applied(keys, live_bytes);
        let Answers { writes, reads } = self.process(machine).notifier.take_answers();
        for (request, result) in writes {
            if let Some(request) = request {
                let applied = result.expect("only changes of membership are refused");
                self.answer_write(machine, request, applied);
            }
        }
        for read in reads {
            self.answer_read(machine, read);
        }
        self.report_overload(machine);
        let process = self.process(machine);
        let leads = process.driver.core.status().role == Role::Leader;
        if process.notifier.report(used.get(), leads) {
            self.give(machine, Input::Wake);
        }
        // The real thread looks this often all the time, which would only slow the simulator.
        if store.history.is_backlogged() {
            self.wake_within(machine, Task::History, 20 * MS);
        }
        if !self.process(machine).apply_jobs.is_empty() {
            self.wake_within(
                machine,
                Task::Apply,
                if store.history.is_backlogged() {
                    50 * MS
                } else {
                    MS
                },
            );
        }
        Ok(())
    }

    fn step_checkpoint(&mut self, machine: usize) -> Result<(), Fatal> {
        let (peers, now) = (
            self.dialler(machine),
            self.machines[machine].clock.read(self.now),
        );
        let process = self.process(machine);
        let progress = if process.offering {
            Progress::Idle
        } else {
            if let Some((from, at_least)) = process.wanted_snapshot.take() {
                process.checkpointer.want_snapshot(from, at_least);
            }
            process.checkpointer.step(&peers, now)?
        };
        let idle = matches!(progress, Progress::Idle);
        match progress {
            Progress::Idle | Progress::Busy => {}
            Progress::Written(_) => self.count("node: checkpoint written"),
            Progress::Fetched(point) => {
                process.offering = true;
                self.give(machine, Input::Snapshot(point));
            }
        }
        self.wake_within(
            machine,
            Task::Checkpoint,
            if idle { 400 * MS } else { 100 * MS },
        );
        Ok(())
    }

    /// Loading takes seconds here, so that most faults find some node cold.
    fn step_load(&mut self, machine: usize) -> Result<(), Fatal> {
        let (peers, now) = (
            self.dialler(machine),
            self.machines[machine].clock.read(self.now),
        );
        let process = self.process(machine);
        let loading = process.store.history.values().loading();
        process.loader.step(&process.store, &peers, now)?;
        let has_ended = !process.store.history.values().is_loading();
        if has_ended && loading.is_some_and(|loading| loading.damage().is_some()) {
            self.count("node: damaged values repaired by a peer");
        }
        self.wake_within(machine, Task::Load, 600 * MS);
        Ok(())
    }

    fn step_history(&mut self, machine: usize) -> Result<(), Fatal> {
        let (peers, now) = (
            self.dialler(machine),
            self.machines[machine].clock.read(self.now),
        );
        let process = self.process(machine);
        process.admission.measure_disks()?;
        self.maintain_history(machine, now)?;
        let process = self.process(machine);
        process.retention_poller.step(&process.store, &peers, now);
        let fetched = process.driver.core.status().serving
            && process.backfiller.step(&process.store, &peers, now)?;
        self.coverage
            .add("node: history fetched from a peer", fetched.into());
        self.wake_within(
            machine,
            Task::History,
            if fetched { 10 * MS } else { 400 * MS },
        );
        Ok(())
    }

    fn step_chores(&mut self, machine: usize) -> Result<(), Fatal> {
        let host = &self.machines[machine];
        let (peers, now) = (self.dialler(machine), host.clock.read(self.now));
        let (retention, sources) = (
            host.config.retention,
            self.resolve(machine, &host.config.replica_of),
        );
        let process = self.process(machine);
        let store = process.store.clone();
        process.driver.core.set_sources(sources);
        let status = process.driver.core.status();
        process.log.keeper().maintain()?;
        process.auditor.step(&store, &peers, now)?;
        if status.serving
            && status.role == Role::Leader
            && let Some(due) = compaction_due(&store, retention)?
        {
            self.compact(machine, due.revision);
        }
        let host = &mut self.machines[machine];
        let is_seated = host.is_replica() || self.oracle.membership.member_of(store.id).is_some();
        // A node on a full disk serves before it can record that its copied folder has caught up.
        let is_whole = host.is_whole_at(Revision(0)) && !store.description().copied;
        if is_seated && is_whole && host.aside.is_none() && host.twin.is_none() {
            (host.loss, host.may_have_forgotten) = (None, false);
        }
        self.vouch_if_due(machine);
        self.wake_within(machine, Task::Chores, SECOND);
        Ok(())
    }
}
