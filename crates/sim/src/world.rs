//! The event loop, and the stages of a run.
//!
//! 1. Faults, under load. A reckless run, whose faults may leave no majority, ends soon after.
//! 2. Only a majority is healed, and each of its nodes must commit a write.
//! 3. Everything is healed. Sometimes the leader is then lamed, and the others must go on writing.
//!    The load stops. Every lease must expire, every node must reach the same state with all its
//!    history, and every watch must catch up.
//! 4. A minority stays overloaded, and a lease must expire within the stated bound all the same.
//! 5. Sometimes, the cluster silently abandons some writes that one node still holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Limits, Origin};
use tidewater_storage::Gap;
use tidewater_wire::{NodeId, Revision};

use crate::backup::ContinuousBackup;
use crate::clients::Clients;
use crate::copies::Copies;
use crate::dice::{Dice, MS, SECOND};
use crate::machine::{Machine, Task};
use crate::nemesis::{Move, Nemesis};
use crate::network::Network;
use crate::old_site::OldSite;
use crate::operator::Operator;
use crate::oracle::Oracle;
use crate::process::Input;
use crate::report::Coverage;
use crate::scenario::Scenario;
use crate::uploaders::Uploaders;
use crate::watchers::Watcher;

const FAULT_STAGE: Duration = Duration::from_secs(12);
/// How long a scenario holds its faults back, so that the cluster has data to lose.
const WARM_UP: Duration = Duration::from_secs(2);
/// How long a reckless run goes on once its faults have ended.
const AFTERMATH: Duration = Duration::from_secs(8);
/// Covers the longest message delay, a recovery that runs out of patience, and some elections.
const HEALING_LIMIT: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const WATCHERS: usize = 3;

pub enum Event {
    Wake(usize, Task),
    Arrive {
        from: NodeId,
        to: NodeId,
        bytes: Bytes,
    },
    /// The port of node `by` refuses a connection of machine `to`.
    Refused {
        by: NodeId,
        to: usize,
    },
    Client,
    Renew(usize),
    RenewInSuccessor(usize),
    Watch(usize),
    BackUp,
    Upload,
    Nemesis(Move),
}

/// What is the same on every machine of a run.
pub struct Settings {
    pub heartbeat: Duration,
    pub limits: Limits,
    pub layout: Layout,
}

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub founders: usize,
    /// How many of them start from a restore.
    pub restored: usize,
    /// Whether each log is on a disk of its own.
    pub separate_logs: bool,
}

impl Layout {
    /// Those that are not restored, beside some that are, begin as learners.
    pub fn first_voters(self) -> usize {
        match self.restored {
            0 => self.founders,
            restored => restored,
        }
    }
}

pub struct World {
    pub now: Duration,
    pub dice: Dice,
    pub settings: Settings,
    pub scenario: Scenario,
    /// By time, and then in the order of scheduling.
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    pub network: Network,
    pub machines: Vec<Machine>,
    pub nemesis: Nemesis,
    pub operator: Operator,
    pub clients: Clients,
    pub watchers: Vec<Watcher>,
    /// For each process, what a checkpoint has covered while a full disk kept it out of history.
    /// Sealing removes the entry, so one that stays shows what its process lost by stopping.
    pub overdue_history: BTreeMap<Origin, Gap>,
    /// The revisions whose history was given up in a case that the guarantees allow.
    pub excused_history: BTreeSet<Revision>,
    pub backup: ContinuousBackup,
    pub uploaders: Option<Uploaders>,
    pub oracle: Oracle,
    pub old_site: OldSite,
    pub copies: Copies,
    pub coverage: Coverage,
}

impl World {
    pub fn new(scenario: Scenario, seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let founders = dice.pick(&[1, 2, 3, 3, 3, 4, 5, 5, 5, 5, 5, 5]);
        let some = 1 + dice.below(founders);
        let layout = Layout {
            founders,
            restored: dice.pick(&[0, 0, 0, 0, 0, 0, some, founders]),
            separate_logs: dice.one_in(2),
        };
        let steering = scenario.steering();
        let layout = steering.as_ref().map_or(layout, |steering| steering.layout);
        let mut world = Self::at_peace(scenario, dice.number(), layout);
        world.nemesis = match &steering {
            Some(steering) => Nemesis::steered(steering.faults, steering.reckless),
            None => Nemesis::new(&mut dice),
        };
        tracing::info!(?layout, nemesis = ?world.nemesis);
        let first_fault = dice.time(50 * MS..=3 * SECOND);
        let (warm_up, series) = steering.map_or((Duration::ZERO, 1), |it| (WARM_UP, it.series));
        for _ in 0..series {
            world.schedule(warm_up + first_fault, Event::Nemesis(Move::Random));
        }
        world
    }

    /// A cluster under load, with no faults.
    pub fn at_peace(scenario: Scenario, seed: u64, layout: Layout) -> Self {
        let mut dice = Dice::new(seed);
        // Over a long path, the smallest windows and queues carry less than the clients write. A node then
        // refuses writes, and that scenario demands an answer to a single one.
        let [least_window, least_queue] = [Limits::default().window, Limits::default().queue]
            .map(|bytes| bytes * usize::from(scenario == Scenario::GrayFailures));
        let message = dice.size(100..=20_000) as usize;
        let limits = Limits {
            message,
            window: (message * dice.pick(&[1, 4, 16])).max(least_window),
            queue: (message * 16 + dice.size(2000..=50_000) as usize).max(least_queue),
            cache: dice.size(100..=100_000) as usize,
            crowd: [0, 2, Limits::default().crowd][(seed % 3) as usize],
        };
        let network = Network::default();
        network.0.lock().latency = dice.time(MS / 20..=4 * MS);
        let mut world = Self {
            now: Duration::ZERO,
            settings: Settings {
                heartbeat: dice.pick(&[50, 100, 100, 100]) * MS,
                limits,
                layout,
            },
            scenario,
            events: BTreeMap::new(),
            scheduled: 0,
            network,
            machines: Vec::new(),
            nemesis: Nemesis::default(),
            operator: Operator::default(),
            clients: Clients::default(),
            overdue_history: BTreeMap::new(),
            watchers: (0..WATCHERS).map(|_| Watcher::new(&mut dice)).collect(),
            excused_history: BTreeSet::new(),
            backup: ContinuousBackup::default(),
            uploaders: None,
            oracle: Oracle::default(),
            old_site: OldSite::default(),
            copies: Copies::default(),
            coverage: Coverage::default(),
            dice,
        };
        world.build_cluster();
        world.start_clients();
        world.schedule(Duration::ZERO, Event::BackUp);
        if scenario == Scenario::Uploaders {
            world.start_uploaders();
        }
        (0..WATCHERS).for_each(|watcher| world.schedule(Duration::ZERO, Event::Watch(watcher)));
        world
    }

    pub fn run(mut self) -> Coverage {
        self.run_until(FAULT_STAGE);
        self.nemesis.retire();
        if self.nemesis.is_harmless() {
            self.check_load_did_no_harm();
        }
        if self.scenario == Scenario::GrayFailures {
            self.check_gray_failures_cost_little();
        }
        if self.scenario == Scenario::ReadOnly {
            self.resume_writes();
        }
        if self.nemesis.reckless {
            self.heal();
            let committed = self.oracle.committed();
            self.run_until(self.now + AFTERMATH);
            self.count(match self.oracle.committed() > committed {
                true => "run: reckless, and the cluster goes on",
                false => "run: reckless, and the cluster waits",
            });
        } else if self.scenario == Scenario::Takeover {
            self.take_over_from_a_lost_site();
        } else if self.scenario == Scenario::Uploaders {
            self.demand_a_current_archive();
        } else {
            self.demand_recovery();
        }
        self.check_copies();

        (0..self.machines.len()).for_each(|machine| self.stop(machine));
        self.coverage
            .add("log: entries committed", self.oracle.committed().0);
        self.coverage
            .add("log: leases expired", self.oracle.expiries());
        Coverage {
            simulated: self.now,
            ..self.coverage
        }
    }

    fn demand_recovery(&mut self) {
        let healed = self.heal_a_majority();
        tracing::info!(?healed, "healed a majority");
        let healed_at = self.now;
        self.demand("P8: a connected majority did not commit", |world| {
            let committing = |machine: &Machine| machine.retired || machine.wrote_at > healed_at;
            healed
                .iter()
                .all(|index| committing(&world.machines[*index]))
        });

        tracing::info!("healed everything");
        self.heal();
        if self.dice.one_in(3) {
            self.run_until(self.now + 2 * SECOND);
            self.check_a_lame_leader_stops_nobody();
        }
        if self.dice.one_in(3) || self.scenario == Scenario::StrandedFollowers {
            self.run_until(self.now + 2 * SECOND);
            self.check_a_stranded_follower_stops_nobody();
        }
        self.clients.stop();
        self.demand("P7: an abandoned lease did not expire", |world| {
            world.oracle.leases() == 0
        });
        self.demand("P9: a node did not catch up", |world| {
            world
                .machines
                .iter()
                .all(|machine| machine.retired || machine.is_whole_at(world.oracle.revision()))
        });
        self.demand("P5: a watch did not catch up", |world| {
            world
                .watchers
                .iter()
                .all(|watcher| watcher.is_current(&world.oracle))
        });

        self.demand_listed_replicas();
        if self.scenario == Scenario::LittleSpace {
            self.check_space_limits();
        }
        match self.scenario {
            Scenario::LostSite => return self.return_from_a_lost_site(),
            Scenario::GrayFailures => self.check_late_renewers_get_grace(),
            Scenario::Sites => return self.check_the_leader_settles_in_its_site(),
            Scenario::DeadWaiters => return self.check_a_dead_waiter_is_passed_over(),
            Scenario::Rehearsal => return self.outlive_a_rehearsal(),
            _ => {}
        }
        self.check_a_slow_minority_is_bounded();
        self.check_an_outage_ends_unattended();
        if self.scenario == Scenario::LateBoots {
            self.check_two_rollbacks_lose_nothing();
        }
        if self.oracle.membership.voters().count() > 2
            && (self.dice.one_in(6) || self.scenario == Scenario::AbandonedHistory)
        {
            self.abandon_a_history();
        }
    }

    pub fn demand(&mut self, complaint: &str, done: impl Fn(&Self) -> bool) {
        let deadline = self.now + HEALING_LIMIT;
        while !done(self) {
            assert!(self.now < deadline, "{complaint} within {HEALING_LIMIT:?}");
            self.run_until(self.now + CHECK_INTERVAL);
        }
    }

    pub fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        self.events
            .insert((at.max(self.now), self.scheduled), event);
    }

    pub fn run_until(&mut self, end: Duration) {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), event) = next.remove_entry();
            self.set_time(at);
            let _span = tracing::info_span!("at", t = ?at).entered();
            match event {
                Event::Wake(machine, task) if !self.old_site.is_in_view(machine) => {
                    self.in_the_old_site(|world| world.run_task(machine, task));
                }
                Event::Wake(machine, task) => self.run_task(machine, task),
                Event::Arrive { from, to, bytes } => {
                    let machine = self.network.0.lock().machine_of(to);
                    if let Some(machine) = machine {
                        self.give(machine, Input::Message(from, bytes));
                    }
                }
                Event::Refused { by, to } => self.give(to, Input::Refused(by)),
                Event::Client => self.run_client(),
                Event::Renew(session) => self.in_the_old_site(|world| world.run_session(session)),
                Event::RenewInSuccessor(session) => self.run_session(session),
                Event::Watch(watcher) => self.run_watcher(watcher),
                Event::BackUp => self.run_backup(),
                Event::Upload => self.run_uploaders(),
                Event::Nemesis(next) => self.run_nemesis(next),
            }
        }
        self.set_time(end);
    }

    fn set_time(&mut self, now: Duration) {
        self.now = now;
        self.network.0.lock().now = now;
    }

    pub fn count(&mut self, what: &str) {
        self.coverage.add(what, 1);
    }
}
