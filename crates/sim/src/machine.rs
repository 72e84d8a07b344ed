//! One computer: its flags, disk and clocks, and the starting and stopping of its node.

use std::time::Duration;

use strum::VariantArray;
use tidewater_node::machine::{
    Description, Disks, Enrolment, Heard, Mender, Mending, Peers, Step, Tuning, recover,
};
use tidewater_node::{Fatal, NodeConfig, StartError};
use tidewater_storage::{HistoryOptions, LogOptions, MemDisk, StorageError};
use tidewater_wire::{NodeId, Revision};

use crate::clock::Clock;
use crate::dice::{Dice, MS, SECOND};
use crate::network::Dialler;
use crate::process::{Input, Process};
use crate::world::{Event, World};

pub const MAX_MACHINES: usize = 10;

/// What the threads of a real node do. The simulator interleaves their steps at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Task {
    Start,
    Consensus,
    Log,
    Fetch,
    Apply,
    Checkpoint,
    History,
    Chores,
}

impl Task {
    fn uses_disk(self) -> bool {
        !matches!(self, Self::Consensus | Self::Apply)
    }
}

/// The faults that a machine is suffering, and until when.
#[derive(Default)]
pub struct Ailments {
    pub down_until: Duration,
    pub disk_stalled_until: Duration,
    pub disk_slow_until: Duration,
    pub disk_full_until: Duration,
    pub apply_stalled_until: Duration,
    pub overloaded_until: Duration,
    /// The power fails in a step of this task that gets further than so many disk operations.
    pub ambush: Option<(Task, u64)>,
}

/// Why a machine's data cannot be relied on, until it has caught up again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    Known,
    /// Rolled back, which the node cannot see for itself.
    Hidden,
}

pub struct Machine {
    pub config: NodeConfig,
    tuning: Tuning,
    pub disk: MemDisk,
    pub old_disk: Option<MemDisk>,
    pub process: Option<Process>,
    /// While it is finding its place.
    enrolment: Option<Enrolment>,
    /// As of its last start.
    pub id: Option<NodeId>,
    wakes: [Option<Duration>; Task::VARIANTS.len()],
    pub ailments: Ailments,
    pub loss: Option<Loss>,
    /// Some file has been damaged, and nothing says when the node will notice.
    pub damaged: bool,
    pub sync_sabotaged: bool,
    /// Removed from the cluster.
    pub retired: bool,
    /// It has said so itself, and is not started again.
    departed: bool,
    /// When the last write that it acknowledged was sent.
    pub wrote_at: Duration,
    pub clock: Clock,
}

pub fn url(machine: usize) -> String {
    format!("http://machine-{machine}:2380")
}

impl Machine {
    pub fn new(config: NodeConfig, dice: &mut Dice) -> Self {
        let tuning = Tuning {
            checkpoint_work: dice.size(100_000..=4_000_000),
            log_bytes: dice.size(200..=50_000),
            reserve_bytes: 1000,
            load_threads: 1,
            log: LogOptions {
                segment_bytes: dice.size(4096..=65_536),
                salt: dice.number(),
            },
            history: HistoryOptions {
                segment_bytes: dice.size(4000..=64_000),
                recent_bytes: dice.size(1000..=64_000),
                cache_bytes: dice.size(1000..=1_000_000),
                chunk_changes: dice.size(2..=64) as usize,
                vast_chunks: 1,
                compaction_grace: dice.time(MS..=4 * SECOND),
                scrub_interval: dice.time(200 * MS..=2 * SECOND),
            },
            ..Tuning::default()
        };
        Self {
            config,
            tuning,
            disk: MemDisk::new(),
            old_disk: None,
            process: None,
            enrolment: None,
            id: None,
            wakes: Default::default(),
            ailments: Ailments::default(),
            loss: Some(Loss::Known),
            damaged: false,
            sync_sabotaged: false,
            retired: false,
            departed: false,
            wrote_at: Duration::ZERO,
            clock: Clock::new(dice),
        }
    }

    pub fn is_replica(&self) -> bool {
        !self.config.replica_of.is_empty()
    }

    pub fn is_serving(&self) -> bool {
        self.process
            .as_ref()
            .is_some_and(|process| process.core.status().serving)
    }

    /// Whether it serves, may vote freely, and has all the retained history through `revision`.
    pub fn is_whole_at(&self, revision: Revision) -> bool {
        self.process.as_ref().is_some_and(|process| {
            let (status, history) = (process.core.status(), &process.store.history);
            status.serving
                && !status.recovering
                && history.head() >= revision
                && history.gaps().is_empty()
        })
    }
}

impl World {
    /// Runs the task no later than `at`.
    pub fn wake(&mut self, machine: usize, task: Task, at: Duration) {
        let at = at.max(self.now);
        let planned = &mut self.machines[machine].wakes[task as usize];
        if planned.is_none_or(|planned| at < planned) {
            *planned = Some(at);
            self.schedule(at, Event::Wake(machine, task));
        }
    }

    pub fn wake_within(&mut self, machine: usize, task: Task, longest: Duration) {
        let delay = self.dice.time(longest / 8..=longest);
        self.wake(machine, task, self.now + delay);
    }

    pub fn run_task(&mut self, index: usize, task: Task) {
        let machine = &mut self.machines[index];
        if machine.wakes[task as usize]
            .take_if(|planned| *planned == self.now)
            .is_none()
            || machine.departed
            || machine.process.is_some() == (task == Task::Start)
        {
            return;
        }
        let ailments = &machine.ailments;
        let blocked_until = self.network.0.lock().paused_until[index].max(match task {
            Task::Start => ailments.down_until,
            Task::Apply => ailments.apply_stalled_until,
            Task::Consensus => Duration::ZERO,
            _ => ailments.disk_stalled_until,
        });
        if self.now < blocked_until {
            let jitter = self.dice.time(MS / 100..=MS);
            return self.wake(index, task, blocked_until + jitter);
        }
        let _span = tracing::info_span!("on", machine = index).entered();
        if task.uses_disk() && self.now >= ailments.disk_full_until {
            machine.disk.set_capacity(None);
        }
        let ambush = ailments
            .ambush
            .filter(|(target, _)| *target == task)
            .map(|(_, steps)| steps);
        let disk = machine.disk.clone();
        disk.crash_after(ambush);
        let result = if task == Task::Start {
            self.start(index)
        } else {
            self.step(index, task)
        };
        disk.crash_after(None);
        if let Err(fatal) = result {
            self.die(index, task, ambush.is_some(), fatal);
        }
    }

    /// A node may stop itself only for a reason that the nemesis has given it.
    fn die(&mut self, index: usize, task: Task, ambushed: bool, fatal: Fatal) {
        tracing::info!(%fatal, ?task, "the node stopped");
        let machine = &mut self.machines[index];
        let mut power_fails = false;
        match fatal {
            Fatal::Storage(StorageError::Io(..)) if ambushed => {
                (machine.ailments.ambush, power_fails) = (None, true);
                self.count(&format!("node: power failed inside {task:?}"));
            }
            Fatal::Storage(StorageError::SyncFailed(..)) if machine.sync_sabotaged || ambushed => {
                self.count("node: stopped after a failed sync");
            }
            Fatal::Storage(StorageError::Full(_)) if task == Task::Start => {
                self.count("node: could not start on a full disk");
            }
            Fatal::Storage(StorageError::Damaged { .. })
                if machine.damaged && task != Task::Start =>
            {
                self.count("node: stopped on finding damage");
            }
            Fatal::Replaced(_) => self.count("node: stopped once replaced"),
            Fatal::Removed(_) if machine.retired => {
                machine.departed = true;
                self.count("node: stopped once removed");
            }
            fatal => panic!("machine {index} stopped in {task:?}: {fatal}"),
        }
        let down_for = self.dice.time(20 * MS..=SECOND);
        self.crash(index, power_fails, down_for);
    }

    fn start(&mut self, index: usize) -> Result<(), Fatal> {
        let recovery = match self.enrol(index) {
            Ok(Some(recovery)) => recovery,
            Err(StartError::Fatal(fatal)) => return Err(fatal),
            // No peer that knows of this node can be reached just now.
            Ok(None) | Err(StartError::NotAMember { .. }) => {
                self.wake_within(index, Task::Start, 100 * MS);
                return Ok(());
            }
            Err(error) => panic!("machine {index} cannot start: {error}"),
        };
        let machine = &self.machines[index];
        tracing::info!(id = %recovery.store.id, state = ?recovery.recovered.state, terms = ?recovery.recovered.terms, "started");
        // Repair from peers would otherwise hide a bug that spoils a node's own files.
        let excused = machine.loss.is_some() || machine.damaged || machine.is_replica();
        assert!(
            excused || machine.id == Some(recovery.store.id),
            "P1: machine {index} lost data that no fault took"
        );
        self.oracle.note_start(&recovery);
        self.network.0.lock().listen(index, recovery.store.clone());
        let machine = &mut self.machines[index];
        machine.id = Some(recovery.store.id);
        let now = machine.clock.read(self.now);
        let process = Process::new(
            recovery,
            &self.settings,
            self.dice.number(),
            now,
            self.oracle.seen(),
        );
        machine.process = Some(process);
        if machine.old_disk.is_none() && self.dice.one_in(2) {
            self.copy_disk(index);
        }
        for task in [
            Task::Consensus,
            Task::Checkpoint,
            Task::History,
            Task::Chores,
        ] {
            self.wake_within(index, task, MS);
        }
        Ok(())
    }

    pub fn dialler(&self, machine: usize) -> Dialler {
        Dialler {
            network: self.network.clone(),
            machine,
        }
    }

    /// The ids of the nodes at these URLs.
    pub fn resolve(&self, urls: &[String]) -> Vec<NodeId> {
        let named = self
            .machines
            .iter()
            .filter(|machine| urls.contains(&machine.config.advertise_peer_urls[0]));
        named.filter_map(|machine| machine.id).collect()
    }

    fn enrol(
        &mut self,
        index: usize,
    ) -> Result<Option<tidewater_node::machine::Recovery>, StartError> {
        let machine = &mut self.machines[index];
        let (disks, tuning) = (Disks::new(machine.disk.disk())?, machine.tuning.clone());
        let mut enrolment = match machine.enrolment.take() {
            Some(enrolment) => enrolment,
            None => Enrolment::open(disks.clone(), &machine.config, &tuning, self.dice.number())?,
        };
        let heard = Heard {
            contacts: self.describe_all(index, &enrolment.contacts()),
            diallers: Vec::new(),
            complete: true,
        };
        match enrolment.step(&heard, self.dice.number())? {
            Step::Ready(enrolled) => {
                match recover(disks.clone(), tuning.clone(), (*enrolled).clone()) {
                    Err(StartError::Fatal(Fatal::DamagedLog(_))) => {}
                    recovered => return recovered.map(Some),
                }
                let mender = Mender::open(&disks, &tuning, &enrolled)?;
                let (dialler, ids) = (self.dialler(index), self.resolve(&mender.contacts()));
                let mut peers: Vec<_> = ids.into_iter().flat_map(|id| dialler.open(id)).collect();
                while let Mending::Busy = mender.step(&mut peers)? {}
            }
            Step::Waiting(_) | Step::Unanswered(_) => {
                self.machines[index].enrolment = Some(enrolment)
            }
        }
        Ok(None)
    }

    /// What the nodes at these URLs say of themselves, if they can be reached.
    pub fn describe_all(&self, index: usize, urls: &[String]) -> Vec<Description> {
        let reached = self.machines.iter().enumerate().filter(|(peer, machine)| {
            urls.contains(&machine.config.advertise_peer_urls[0])
                && self.network.0.lock().check_connected(index, *peer).is_ok()
        });
        let describe = |(_, machine): (_, &Machine)| match &machine.process {
            Some(process) => Some(process.store.description()),
            None => machine.enrolment.as_ref().map(Enrolment::description),
        };
        reached.filter_map(describe).collect()
    }

    /// Ends the process without letting it tidy up.
    pub fn stop(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        machine.disk.crash_after(Some(0));
        machine.enrolment = None;
        self.network.0.lock().hang_up(index);
        if let Some(process) = machine.process.take() {
            for (event, times) in process.core.events() {
                self.coverage.add(&format!("consensus: {event:?}"), *times);
            }
        }
        machine.disk.crash_after(None);
        machine.wakes = Default::default();
        self.network.0.lock().paused_until[index] = Duration::ZERO;
    }

    pub fn crash(&mut self, index: usize, power_fails: bool, down_for: Duration) {
        tracing::info!(machine = index, power_fails, ?down_for, "crashed");
        self.stop(index);
        let machine = &mut self.machines[index];
        machine.ailments.down_until = self.now + down_for;
        if power_fails {
            machine.disk.power_loss(self.dice.number());
        } else if let Some(id) = machine.id {
            // Its kernel resets its connections.
            (0..self.machines.len()).for_each(|peer| self.give(peer, Input::Unreachable(id)));
        }
        self.wake(index, Task::Start, self.now + down_for);
    }
}
