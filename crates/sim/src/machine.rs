//! One computer: its flags, disk and clocks, and the starting and stopping of its node.

use std::time::Duration;

use strum::VariantArray;
use tidewater_consensus::RestartNote;
use tidewater_node::machine::{Description, Startup, Tuning};
use tidewater_node::{Fatal, NodeConfig};
use tidewater_storage::{Gap, HistoryOptions, LogOptions, StorageError};
use tidewater_wire::{NodeId, Revision};

use crate::boot::Lobby;
use crate::clock::Clock;
use crate::dice::{Dice, MS, SECOND};
use crate::network::Dialler;
use crate::process::{Input, Process};
use crate::successor::SUCCESSOR;
use crate::volumes::{Part, Volumes};
use crate::world::{Event, World};

pub const MAX_TWINS: usize = 2;
/// Founders, replicas, added members and twins.
pub const MAX_MACHINES: usize = 5 + 2 + crate::edge::MAX_EDGE + 3 + MAX_TWINS;

/// What the threads of a real node do. The simulator interleaves their steps at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Task {
    Start,
    /// Reads the checkpoint, if consensus has started without it.
    Open,
    Consensus,
    Dial,
    Log,
    Fetch,
    Apply,
    Checkpoint,
    Load,
    History,
    Notary,
    Chores,
}

impl Task {
    fn uses_disk(self) -> bool {
        !matches!(self, Self::Consensus | Self::Dial | Self::Apply)
    }

    pub fn needs_state(self) -> bool {
        use Task::*;
        matches!(self, Apply | Checkpoint | Load | History | Notary | Chores)
    }
}

/// The faults that a machine is suffering, and until when.
#[derive(Default)]
pub struct Ailments {
    pub down_until: Duration,
    pub disk_stalled_until: Duration,
    /// Only that of the data folder, while the log is on another.
    pub data_stalled_until: Duration,
    pub disk_slow_until: Duration,
    pub disk_full_until: Duration,
    pub apply_stalled_until: Duration,
    pub overloaded_until: Duration,
    /// Until when the process runs for only one heartbeat in each period, and that period.
    pub stutter: (Duration, Duration),
    /// The power fails in a step of this task that gets further than so many disk operations.
    pub ambush: Option<(Task, u64)>,
}

impl Ailments {
    /// When a process that stutters may next run.
    fn next_run(&self, now: Duration, heartbeat: Duration) -> Duration {
        let (until, period) = self.stutter;
        if now >= until {
            return now;
        }
        let began = period * (now.as_nanos() / period.as_nanos()) as u32;
        if now < began + heartbeat {
            now
        } else {
            began + period
        }
    }
}

/// Why a machine's data cannot be relied on, until it has caught up again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Known,
    /// An old copy, which the node can tell from its original.
    Stale,
    /// Rolled back, which the node cannot see for itself.
    Hidden,
}

pub struct Machine {
    pub config: NodeConfig,
    pub tuning: Tuning,
    pub volumes: Volumes,
    /// What a rollback goes back to.
    pub old_volumes: Option<Volumes>,
    /// `old_volumes` is from before the node noted an exchange of its folders.
    pub has_moved_since: bool,
    /// Its folders have been exchanged, which the node notes at its next start.
    pub has_move_to_note: bool,
    /// Its own folders, while others stand in for them.
    pub aside: Option<(Part, Volumes)>,
    /// Its folders hold another history than the oracle's, so it must never serve or lead.
    pub stranger: bool,
    /// The node of a restored cluster that answers at its URL instead of its own.
    pub successor: Option<Description>,
    /// The other machine with its name, and the machines whose calls to that name arrive here.
    pub twin: Option<usize>,
    pub found_by: [bool; MAX_MACHINES],
    pub lobby: Option<Lobby>,
    /// Its start, until it stops or must begin anew.
    pub startup: Option<Startup>,
    pub process: Option<Process>,
    /// How often the node has stopped itself.
    pub stops: u32,
    /// As of its last start.
    pub id: Option<NodeId>,
    wakes: [Option<Duration>; Task::VARIANTS.len()],
    pub ailments: Ailments,
    pub loss: Option<Loss>,
    /// Its log may lack something that it acknowledged, with no sign of that on the disk.
    pub may_have_forgotten: bool,
    /// It has been rolled back at some time, even if it has caught up since.
    pub was_rolled_back: bool,
    /// In its memory, with the incarnation that wrote it. A power cut takes it, and a kill does not.
    pub restart_note: Option<(NodeId, RestartNote)>,
    /// Nothing has touched its power or its folders since it wrote that note.
    pub can_prove_log: bool,
    /// It has logged a change of members, whether or not that has committed.
    pub has_logged_change: bool,
    /// Some file has been damaged, and nothing says when the node will notice.
    pub damaged: bool,
    /// The revisions that it has dropped from a full disk, and has had no file for since.
    pub dropped_history: Vec<Gap>,
    pub sync_sabotaged: bool,
    /// Removed from the cluster.
    pub retired: bool,
    /// It is not started again.
    pub departed: bool,
    /// When the last write that it acknowledged was sent.
    pub wrote_at: Duration,
    pub clock: Clock,
}

pub fn url(machine: usize) -> String {
    format!("http://machine-{machine}:2380")
}

impl Machine {
    pub fn new(config: NodeConfig, volumes: Volumes, dice: &mut Dice) -> Self {
        let tuning = Tuning {
            checkpoint_work: dice.size(100_000..=4_000_000),
            log_bytes: dice.size(200..=50_000),
            reserve_bytes: 1000,
            expiry_window: dice.size(2..=32) as usize,
            load_threads: 1,
            sync_threads: 1,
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
                // The later of two segments first, since single seals give the other order.
                run_both: Some(|earlier, later| {
                    later();
                    earlier();
                }),
            },
            ..Tuning::default()
        };
        Self {
            config,
            tuning,
            volumes,
            old_volumes: None,
            has_moved_since: false,
            has_move_to_note: false,
            aside: None,
            stranger: false,
            successor: None,
            twin: None,
            found_by: [true; MAX_MACHINES],
            lobby: None,
            startup: None,
            process: None,
            stops: 0,
            id: None,
            wakes: Default::default(),
            ailments: Ailments::default(),
            loss: Some(Loss::Known),
            may_have_forgotten: false,
            was_rolled_back: false,
            restart_note: None,
            can_prove_log: false,
            has_logged_change: false,
            damaged: false,
            dropped_history: Vec::new(),
            sync_sabotaged: false,
            retired: false,
            departed: false,
            wrote_at: Duration::ZERO,
            clock: Clock::new(dice),
        }
    }

    pub fn url(&self) -> &str {
        &self.config.advertise_peer_urls[0]
    }

    pub fn is_founder(&self) -> bool {
        !self.is_replica() && !self.config.cluster_state_existing
    }

    pub fn is_replica(&self) -> bool {
        !self.config.replica_of.is_empty()
    }

    /// Its process, once that has read its checkpoint. Until then it answers no client and no call.
    pub fn loaded(&self) -> Option<&Process> {
        self.process.as_ref().filter(|it| it.unloaded.is_none())
    }

    pub fn is_serving(&self) -> bool {
        self.loaded()
            .is_some_and(|process| process.driver.status().serving)
    }

    pub fn is_cut_off(&self) -> bool {
        let status = self.loaded().map(|it| it.driver.status());
        status.is_some_and(|status| status.cut_off)
    }

    /// Whether it serves, may vote freely, and has its values and all the retained history through `revision`.
    pub fn is_whole_at(&self, revision: Revision) -> bool {
        self.loaded().is_some_and(|process| {
            let (status, history) = (process.driver.status(), &process.store.history);
            status.serving
                && !status.recovering
                && history.head() >= revision
                && history.gaps().is_empty()
                && !history.values().is_loading()
                && !history.borrows()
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
            || (task.needs_state() && machine.loaded().is_none())
        {
            return;
        }
        let ailments = &machine.ailments;
        let paused_until = self.network.0.lock().paused_until[index]
            .max(ailments.next_run(self.now, self.settings.heartbeat));
        let blocked_until = paused_until.max(match task {
            Task::Start => ailments.down_until,
            Task::Apply => ailments.apply_stalled_until,
            Task::Consensus | Task::Dial => Duration::ZERO,
            Task::Log | Task::Fetch => ailments.disk_stalled_until,
            _ => ailments.disk_stalled_until.max(ailments.data_stalled_until),
        });
        if self.now < blocked_until {
            let jitter = self.dice.time(MS / 100..=MS);
            return self.wake(index, task, blocked_until + jitter);
        }
        let _span = tracing::info_span!("on", machine = index).entered();
        if task.uses_disk() && self.now >= ailments.disk_full_until {
            (machine.volumes.each()).for_each(|disk| disk.set_capacity(None));
        }
        let ambush = ailments
            .ambush
            .filter(|(target, _)| *target == task)
            .map(|(_, steps)| steps);
        let result = if task == Task::Start {
            self.start(index, ambush)
        } else {
            machine.volumes.crash_after(ambush);
            self.step(index, task)
        };
        self.machines[index].volumes.crash_after(None);
        if matches!(task, Task::Checkpoint | Task::History) {
            self.check_lost_history(index);
        }
        if let Err(fatal) = result {
            self.die(index, task, ambush.is_some(), fatal);
        }
    }

    /// A node may stop itself only for a reason that the nemesis has given it.
    fn die(&mut self, index: usize, task: Task, ambushed: bool, fatal: Fatal) {
        tracing::info!(%fatal, ?task, "the node stopped");
        let machine = &mut self.machines[index];
        let mut power_fails = false;
        machine.stops += 1;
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
            Fatal::Replaced(_) if machine.id.is_some_and(|id| self.oracle.has_retired(id)) => {
                self.count("node: stopped once replaced");
            }
            Fatal::Foreign | Fatal::ForeignLog(_) if machine.stranger => {
                self.count("node: refused another cluster's folder");
            }
            Fatal::Superseded(SUCCESSOR) => self.count("node: stopped for a successor"),
            Fatal::TakeoverIsSuspended(_) | Fatal::TakeoverIsCancelled(_)
                if self.old_site.returns_at.is_some_and(|at| at <= self.now) =>
            {
                self.count("takeover: the founder gave way");
            }
            Fatal::Superseded(_) if self.old_site.is_entered => {
                self.count("node: stopped after a takeover");
            }
            Fatal::RestoredBeside(_) if machine.stranger => {
                self.count("node: refused a restore beside its cluster");
            }
            Fatal::Diverged if machine.stranger => self.count("node: stopped as diverged"),
            Fatal::Diverged => panic!("P2: machine {index} took the true history for another"),
            Fatal::NoPeerToRepair(_) if self.nemesis.reckless && machine.loss.is_some() => {
                self.count("node: stopped with no peer to repair it");
            }
            Fatal::Removed(_) if machine.retired => {
                machine.departed = true;
                self.count("node: stopped once removed");
            }
            fatal => panic!("machine {index} stopped in {task:?}: {fatal}"),
        }
        let down_for = self.dice.time(20 * MS..=SECOND);
        self.crash(index, power_fails, down_for);
    }

    pub fn dialler(&self, machine: usize) -> Dialler {
        let host = &self.machines[machine];
        let member = host.process.as_ref().filter(|_| !host.is_replica());
        Dialler {
            network: self.network.clone(),
            machine,
            known: member.map(|it| it.store.membership().members.into_keys().collect()),
        }
    }

    /// Ends the process without letting it tidy up.
    pub fn stop(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        machine.volumes.crash_after(Some(0));
        (machine.lobby, machine.startup) = (None, None);
        self.network.0.lock().hang_up(index);
        if let Some(process) = machine.process.take() {
            let is_loading = process.store.history.values().is_loading();
            self.coverage
                .add("node: crashed while loading", is_loading.into());
            self.coverage.add(
                "node: crashed while merging",
                process.checkpointer.is_merging().into(),
            );
            for (event, times) in process.driver.core.events() {
                self.coverage.add(&format!("consensus: {event:?}"), *times);
            }
        }
        machine.volumes.crash_after(None);
        machine.wakes = Default::default();
        self.network.0.lock().paused_until[index] = Duration::ZERO;
    }

    pub fn crash_all(&mut self, down_for: Duration) {
        (0..self.machines.len()).for_each(|index| self.crash(index, false, down_for));
    }

    pub fn crash(&mut self, index: usize, power_fails: bool, down_for: Duration) {
        tracing::info!(machine = index, power_fails, ?down_for, "crashed");
        self.stop(index);
        let machine = &mut self.machines[index];
        machine.ailments.down_until = self.now + down_for;
        if power_fails {
            (machine.restart_note, machine.can_prove_log) = (None, false);
            machine.volumes.power_loss(self.dice.number());
        } else if let Some(id) = machine.id {
            // Its kernel resets its connections, and refuses new ones.
            for peer in 0..self.machines.len() {
                self.give(peer, Input::Unreachable(id));
                let latency = self.network.0.lock().latency;
                let redialled_at = self.now + 5 * MS + self.dice.time(latency * 4..=latency * 8);
                self.schedule(redialled_at, Event::Refused { by: id, to: peer });
            }
        }
        self.wake(index, Task::Start, self.now + down_for);
    }
}
