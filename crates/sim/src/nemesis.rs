//! The faults.
//!
//! Each run draws its own subset of them, since a few kinds at a time reach deeper than all at
//! once. Crashes, pauses and partitions are unlimited. Loss of data stays within what the promises
//! assume: never on a majority at once, and a rolled-back node is not left with a bare majority
//! for long enough to run out of patience.

use std::time::Duration;

use strum::VariantArray;
use tidewater_consensus::Role;
use tidewater_storage::MemDisk;

use crate::dice::{Dice, MS, SECOND};
use crate::machine::{Ailments, Loss, Machine, Task};
use crate::process::{ELECTION_HEARTBEATS, Input};
use crate::world::{Event, World};

const FOR_EVER: Duration = Duration::from_secs(1_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Fault {
    Kill,
    PowerLoss,
    Blackout,
    /// The power fails in the middle of a sync, checkpoint, snapshot, compaction or recovery.
    Ambush,
    Pause,
    /// The leader is paused until it has been replaced, and wakes while still cut off.
    Depose,
    Isolate,
    Partition,
    OneWay,
    /// Some links fail and others do not, so that there are no clear sides.
    Partial,
    StallLinks,
    /// Most of what one machine sends is held up.
    Mute,
    Chaos,
    FalseReset,
    StallDisk,
    SlowDisk,
    FullDisk,
    FailSync,
    StallApply,
    StepClock,
    LagFrontEnd,
    MoveLeader,
    ChangeMembership,
    Wipe,
    RollBack,
    Damage,
    /// A bare majority commits, and one of it is rolled back just as the leader is lost.
    RollBackAWitness,
}

/// What may strike a machine in the middle of an election or a change of membership.
const AIMED_FAULTS: [Fault; 7] = {
    use Fault::*;
    [
        PowerLoss,
        Pause,
        Isolate,
        Partial,
        Mute,
        RollBack,
        ChangeMembership,
    ]
};

/// The nemesis's entries in the calendar.
pub enum Move {
    Random,
    Aimed(usize),
    /// Rolls the witness back, and cuts it off from the leader.
    Betray {
        witness: usize,
        leader: usize,
    },
    /// Eases the faults before a rolled-back node runs out of patience.
    Relieve,
}

pub struct Nemesis {
    faults: Vec<Fault>,
    longest_gap: Duration,
    /// Whether it lies in wait for delicate moments.
    aims: bool,
    retired: bool,
    /// It strikes no more until every rolled-back node has caught up.
    relieving: bool,
}

impl Nemesis {
    pub fn new(dice: &mut Dice) -> Self {
        let mut faults = Fault::VARIANTS.to_vec();
        dice.shuffle(&mut faults);
        let harmless = dice.one_in(50);
        faults.truncate(if harmless {
            0
        } else {
            dice.size(2..=Fault::VARIANTS.len() as u64) as usize
        });
        let longest_gap = dice.time(500 * MS..=4 * SECOND);
        Self {
            faults,
            longest_gap,
            aims: !harmless && dice.one_in(3),
            retired: false,
            relieving: false,
        }
    }

    pub fn is_harmless(&self) -> bool {
        self.faults.is_empty()
    }

    pub fn retire(&mut self) {
        self.retired = true;
    }
}

impl World {
    /// Says that the machine is at a moment when a fault would be most awkward.
    pub fn tempt_nemesis(&mut self, machine: usize) {
        if self.nemesis.aims && self.dice.one_in(3) {
            let delay = self.dice.time(MS / 100..=20 * MS);
            self.schedule(self.now + delay, Event::Nemesis(Move::Aimed(machine)));
        }
    }

    pub fn run_nemesis(&mut self, next: Move) {
        if self.nemesis.retired || self.nemesis.is_harmless() {
            return;
        }
        if let Move::Random = next {
            let gap = self
                .dice
                .time(self.nemesis.longest_gap / 64..=self.nemesis.longest_gap);
            self.schedule(self.now + gap, Event::Nemesis(Move::Random));
        }
        let loss_is_hidden = self
            .members()
            .any(|(_, machine)| machine.loss == Some(Loss::Hidden));
        self.nemesis.relieving &= loss_is_hidden;
        match next {
            _ if self.nemesis.relieving => {}
            Move::Random => {
                let fault = self.dice.pick(&self.nemesis.faults);
                let anyone = self.dice.below(self.machines.len());
                let victim = self
                    .leader()
                    .filter(|_| self.dice.one_in(3))
                    .unwrap_or(anyone);
                self.strike(fault, victim);
            }
            Move::Aimed(victim) => {
                self.count("run: a fault aimed at an election or a change");
                let fault = self.dice.pick(&AIMED_FAULTS);
                self.strike(fault, victim);
            }
            Move::Betray { witness, leader } => {
                let everyone: Vec<_> = (0..self.machines.len()).collect();
                let others = if self.dice.one_in(2) {
                    everyone
                } else {
                    vec![witness]
                };
                self.network
                    .0
                    .lock()
                    .separate(&[leader], &others, self.now + 4 * SECOND);
                self.lose_data(witness, Fault::RollBack);
            }
            Move::Relieve if loss_is_hidden => {
                self.nemesis.relieving = true;
                self.heal_all_but_a_few(6 * SECOND);
            }
            Move::Relieve => {}
        }
    }

    fn members(&self) -> impl Iterator<Item = (usize, &Machine)> {
        self.machines
            .iter()
            .enumerate()
            .filter(|(_, machine)| !machine.is_replica() && !machine.retired)
    }

    fn leader(&self) -> Option<usize> {
        let statuses = self
            .members()
            .filter_map(|(index, machine)| Some((machine.process.as_ref()?.core.status(), index)));
        let leaders = statuses.filter(|(status, _)| status.role == Role::Leader);
        leaders
            .max_by_key(|(status, _)| status.term)
            .map(|(_, index)| index)
    }

    /// How many more members may be lost, whichever way a change of membership goes.
    fn spare_members(&self) -> usize {
        let voters = self
            .oracle
            .membership
            .voters()
            .count()
            .saturating_sub(self.operator.is_changing().into());
        let lost = self
            .members()
            .filter(|(_, machine)| machine.loss.is_some() || machine.damaged)
            .count();
        (voters.saturating_sub(1) / 2).saturating_sub(lost)
    }

    fn strike(&mut self, fault: Fault, victim: usize) {
        let mut all: Vec<_> = (0..self.machines.len()).collect();
        self.dice.shuffle(&mut all);

        let (left, right) = all.split_at(self.dice.below(all.len()));
        let time = if self.dice.one_in(3) {
            self.dice.time(SECOND..=10 * SECOND)
        } else {
            self.dice.time(10 * MS..=2 * SECOND)
        };
        let until = self.now + time;
        tracing::info!(?fault, victim, ?left, ?time, "fault");
        let (network, machine) = (self.network.clone(), &mut self.machines[victim]);
        match fault {
            Fault::Kill => self.crash(victim, false, time),
            Fault::PowerLoss => self.crash(victim, true, time),
            Fault::Blackout => {
                for &index in &all {
                    let down_for = self.dice.time(10 * MS..=SECOND);
                    self.crash(index, true, down_for);
                }
            }
            Fault::Ambush => {
                let task = self.dice.pick(&[
                    Task::Start,
                    Task::Log,
                    Task::Checkpoint,
                    Task::History,
                    Task::Chores,
                ]);
                machine.ailments.ambush = Some((task, self.dice.size(1..=10) - 1));
                if task == Task::Start {
                    self.crash(victim, true, time);
                }
            }
            Fault::Pause => network.0.lock().paused_until[victim] = until,
            Fault::Depose => {
                let Some(leader) = self.leader() else { return };
                let wakes_at = self.now + self.dice.time(2 * SECOND..=6 * SECOND);
                let mut wires = network.0.lock();
                wires.paused_until[leader] = wakes_at;
                wires.separate(&[leader], &all, wakes_at + time);
            }
            Fault::Isolate => network.0.lock().separate(&[victim], &all, until),
            Fault::Partition => network.0.lock().separate(left, right, until),
            Fault::OneWay => {
                let one = [victim];
                let (senders, receivers) =
                    self.dice.pick(&[(left, right), (&one, &all), (&all, &one)]);
                for &from in senders {
                    receivers
                        .iter()
                        .for_each(|to| network.0.lock().cut(from, *to, until));
                }
            }
            Fault::Partial | Fault::StallLinks => self.spoil_some_links(fault, time),
            Fault::Mute => {
                for &to in all.iter().skip(self.dice.below(3)) {
                    network.0.lock().links[victim][to].stalled_until = until;
                }
            }
            Fault::Chaos => network.0.lock().chaos = (until, self.dice.size(2..=32) as usize),
            Fault::FalseReset => {
                if let Some(id) = machine.id {
                    right
                        .iter()
                        .for_each(|peer| self.give(*peer, Input::Unreachable(id)));
                }
            }
            Fault::StallDisk => machine.ailments.disk_stalled_until = until,
            Fault::SlowDisk => right
                .iter()
                .for_each(|index| self.machines[*index].ailments.disk_slow_until = until),
            Fault::FullDisk => {
                machine.ailments.disk_full_until = until;
                machine
                    .disk
                    .set_capacity(Some(machine.disk.used_bytes() + self.dice.size(1..=8192)));
            }
            Fault::FailSync => {
                machine.sync_sabotaged = true;
                machine.disk.fail_next_sync();
            }
            Fault::StallApply => machine.ailments.apply_stalled_until = until,
            Fault::StepClock if self.dice.one_in(2) => machine.clock.step_back(self.now, time),
            Fault::StepClock => {
                machine
                    .clock
                    .step_forward(self.now, self.dice.time(MS..=100_000 * SECOND));
                self.oracle.note_clock_jump(self.now);
            }
            Fault::LagFrontEnd => self.give(victim, Input::Lag(time)),
            Fault::MoveLeader => self
                .leader()
                .into_iter()
                .for_each(|leader| self.move_leader(leader)),
            // With data lost, a change could leave too few who hold it.
            Fault::ChangeMembership
                if self.members().any(|(_, m)| m.damaged || m.loss.is_some()) =>
            {
                return;
            }
            Fault::ChangeMembership => self.change_membership(),
            Fault::RollBack if self.machines[victim].old_disk.is_none() => {
                return self.copy_disk(victim);
            }
            Fault::Wipe | Fault::RollBack | Fault::Damage => return self.lose_data(victim, fault),
            Fault::RollBackAWitness => self.set_up_betrayal(time),
        }
        self.count(&format!("fault: {fault:?}"));
    }

    fn spoil_some_links(&mut self, fault: Fault, longest: Duration) {
        let mut wires = self.network.0.lock();
        for a in 0..self.machines.len() {
            for b in (0..self.machines.len()).filter(|b| *b != a) {
                let until = self.now + self.dice.time(longest / 4..=longest);
                match fault {
                    Fault::Partial if self.dice.one_in(5) => wires.separate(&[a], &[b], until),
                    Fault::StallLinks if self.dice.one_in(3) => {
                        wires.links[a][b].stalled_until = until
                    }
                    _ => {}
                }
            }
        }
    }

    pub fn copy_disk(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        // A disk from when the node was the only voter names no peer that could contradict it.
        if machine.config.initial_cluster.len() > 2 || machine.is_replica() {
            machine.old_disk = Some(machine.disk.image());
        }
    }

    fn set_up_betrayal(&mut self, time: Duration) {
        let Some(leader) = self.leader() else { return };
        let mut followers: Vec<_> = self
            .members()
            .map(|(index, _)| index)
            .filter(|index| *index != leader)
            .collect();
        self.dice.shuffle(&mut followers);
        let Some((&witness, others)) = followers.split_first() else {
            return;
        };
        self.copy_disk(witness);
        let (left_out, rest) = others.split_at(followers.len() / 2);
        let mut wires = self.network.0.lock();
        wires.separate(
            &[leader],
            left_out,
            self.now + time.min(500 * MS) * self.dice.pick(&[1, 4]),
        );
        // The witness's acknowledgements then count only after it has forgotten them.
        if self.dice.one_in(2) {
            let until = self.now + time.min(500 * MS) + self.dice.time(20 * MS..=SECOND);
            rest.iter()
                .for_each(|other| wires.links[leader][*other].stalled_until = until);
        }
        drop(wires);
        self.schedule(
            self.now + time.min(500 * MS),
            Event::Nemesis(Move::Betray { witness, leader }),
        );
    }

    fn lose_data(&mut self, index: usize, fault: Fault) {
        let machine = &self.machines[index];
        let files = machine.disk.files();
        if machine.retired
            || (!machine.is_replica() && self.spare_members() == 0)
            || (fault == Fault::RollBack && machine.old_disk.is_none())
            || (fault != Fault::RollBack && !self.can_find_its_cluster(machine))
            || files.is_empty()
        {
            return;
        }
        tracing::info!(?fault, machine = index, "data lost");
        self.count(&format!("fault: {fault:?}"));
        let (power_fails, down_for) = (self.dice.one_in(2), self.dice.time(MS..=500 * MS));
        self.crash(index, power_fails, down_for);
        let machine = &mut self.machines[index];
        machine.loss.get_or_insert(Loss::Known);
        match fault {
            Fault::Wipe => machine.disk = MemDisk::new(),
            Fault::Damage => {
                let (path, size) = self.dice.pick(&files);
                machine.damaged = true;
                if machine
                    .disk
                    .files()
                    .iter()
                    .any(|(survivor, _)| *survivor == path)
                {
                    let offset = self.dice.below(size as usize + 1) as u64;
                    tracing::info!(path, offset, "damaged");
                    machine
                        .disk
                        .damage(&path, offset, self.dice.size(1..=1024) as usize);
                }
            }
            _ => {
                machine.disk = machine.old_disk.as_ref().expect("it was checked").image();
                machine.disk.power_loss(self.dice.number());
                machine.loss = Some(Loss::Hidden);
                let soon = self.now + self.settings.heartbeat * ELECTION_HEARTBEATS * 3 / 2;
                self.schedule(soon, Event::Nemesis(Move::Relieve));
            }
        }
    }

    /// Whether its flags name a live peer, which it needs once its identity file is gone.
    fn can_find_its_cluster(&self, machine: &Machine) -> bool {
        let config = &machine.config;
        let named = config
            .initial_cluster
            .iter()
            .flat_map(|(_, urls)| urls)
            .chain(&config.replica_of);
        let named: Vec<_> = named
            .filter(|url| !config.advertise_peer_urls.contains(url))
            .collect();
        let peers = self
            .members()
            .filter(|(_, peer)| named.contains(&&peer.config.advertise_peer_urls[0]));
        peers.count() > usize::from(self.operator.is_changing())
    }

    /// Ends every fault.
    pub fn heal(&mut self) {
        self.network.0.lock().heal();
        for index in 0..self.machines.len() {
            self.machines[index].ailments = Ailments::default();
            self.machines[index].clock.resume(self.now);
            Task::VARIANTS
                .iter()
                .for_each(|&task| self.wake_within(index, task, 10 * MS));
        }
    }

    /// Returns the members that are healed.
    pub fn heal_a_majority(&mut self) -> Vec<usize> {
        self.heal_all_but_a_few(FOR_EVER)
    }

    fn heal_all_but_a_few(&mut self, time: Duration) -> Vec<usize> {
        self.heal();
        let mut healed: Vec<_> = self.members().map(|(index, _)| index).collect();
        self.dice.shuffle(&mut healed);
        // A majority of the new voters is enough only once they know that they are the voters.
        let version = self.oracle.membership.version;
        let knows = |machine: &Machine| {
            machine
                .process
                .as_ref()
                .is_some_and(|p| p.store.membership().version == version)
        };
        let informed = version <= 1
            || healed
                .last()
                .is_some_and(|index| knows(&self.machines[*index]));
        let spare = if informed && !self.operator.is_changing() {
            self.spare_members()
        } else {
            0
        };
        let all: Vec<_> = (0..self.machines.len()).collect();
        for index in healed.drain(..spare) {
            tracing::info!(machine = index, "left out");
            self.count("run: a member left out while progress is demanded");
            if self.dice.one_in(2) {
                self.crash(index, true, time);
            } else {
                self.network
                    .0
                    .lock()
                    .separate(&[index], &all, self.now + time);
            }
        }
        healed
    }
}
