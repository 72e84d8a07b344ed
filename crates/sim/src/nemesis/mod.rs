//! Which faults strike, and when.
//!
//! Each run draws its own subset of them, since a few kinds at a time reach deeper than all at
//! once. Crashes, pauses and partitions are unlimited. [`limits`] says how much data may be lost.

mod damage;
mod disasters;
mod faults;
mod gray_failures;
mod healing;
mod lameness;
mod late_boots;
mod limits;
mod losses;
mod overload;
mod sites;
mod stranding;
mod twins;
mod two_rollbacks;
mod unattended;

use std::time::Duration;

use strum::VariantArray;
use tidewater_consensus::Role;

use crate::dice::{Dice, MS, SECOND};
use crate::machine::Machine;
use crate::world::{Event, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Fault {
    Kill,
    PowerLoss,
    Blackout,
    /// The power fails in the middle of a sync, checkpoint, snapshot, compaction or recovery.
    Ambush,
    Pause,
    /// A process runs for one heartbeat in every few.
    Stutter,
    /// Two machines are paused together.
    SilenceTwo,
    /// The paths to some machines get longer, by up to nine heartbeats each way.
    LongerPath,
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
    /// One machine's links lose only large packets.
    Narrow,
    StallDisk,
    /// The data disk hangs beside a sound log.
    StallData,
    SlowDisk,
    FullDisk,
    FailSync,
    StallApply,
    StepClock,
    LagFrontEnd,
    /// Several nodes at once say that they lag, or cannot end leases fast enough.
    Overload,
    MoveLeader,
    ChangeMembership,
    /// A node sleeps while a voter is added, and wakes when that one leads.
    Away,
    Wipe,
    RollBack,
    /// An old copy comes back as new files.
    CopyBack,
    Damage,
    LoseCheckpoints,
    /// A run of values is damaged or removed, which the node finds only once it is serving.
    LoseValues,
    /// The node starts from a checkpoint of format 1.
    Migrate,
    /// The restore that founded the cluster is repeated on one machine.
    RestoreAgain,
    /// The node starts on a bare mount point, and gets its volume later.
    LateVolume,
    /// It starts on a folder of an earlier cluster with the same flags.
    ForeignVolume,
    Twin,
    AllVolumesLate,
    AllCheckpointsLost,
    /// One byte of each log is damaged, each in a different entry.
    AllLogsRot,
    /// Current copies take the place of the originals.
    NewDisks,
    /// A bare majority commits, and one of it is rolled back just as the leader is lost.
    RollBackAWitness,
    /// The same in a power cut, after which the rest of that majority boots late.
    LateBoots,
    /// The leader dies, and the follower with its last entries reaches only a voter that reboots.
    StrandAFollower,
}

/// A reckless run has at least two of these.
const LOSSES: [Fault; 12] = {
    use Fault::*;
    [
        Wipe,
        CopyBack,
        Damage,
        LoseCheckpoints,
        RestoreAgain,
        LateVolume,
        ForeignVolume,
        Twin,
        AllVolumesLate,
        AllCheckpointsLost,
        AllLogsRot,
        NewDisks,
    ]
};

/// What may strike a machine in the middle of the founding, an election or a change of membership.
const AIMED_FAULTS: [Fault; 8] = {
    use Fault::*;
    [
        PowerLoss,
        Pause,
        Isolate,
        Partial,
        Mute,
        RollBack,
        Wipe,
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
    /// Cuts all power, rolls one machine back, and keeps the `late` ones off for longest.
    BootLate {
        forgetful: usize,
        late: Vec<usize>,
    },
    /// Cuts these machines off from those, for so long.
    Separate(Vec<usize>, Vec<usize>, Duration),
    /// Turns this machine off for so long.
    CutPower(usize, Duration),
    /// Has the newest machine lead.
    Crown,
    Mount(usize),
    Reroute(usize),
    /// This leader has just sent out a change of voters.
    SplitTwins(usize),
    EndTwins(usize),
}

#[derive(Debug, Default)]
pub struct Nemesis {
    /// It loses data on any number of members, so only safety can be demanded.
    pub reckless: bool,
    /// Nobody vouches for a disk meanwhile.
    pub is_operator_away: bool,
    twins: usize,
    /// It holds other faults back until then, so that a twin can be promoted, the network split, and
    /// each side commit. Chance alone seldom leaves that much time.
    staged_until: Duration,
    faults: Vec<Fault>,
    longest_gap: Duration,
    /// Whether it lies in wait for delicate moments.
    aims: bool,
    retired: bool,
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
        let reckless = !harmless && dice.one_in(4);
        if reckless {
            faults.extend([dice.pick(&LOSSES), dice.pick(&LOSSES)]);
        }
        let longest_gap = dice.time(500 * MS..=4 * SECOND);
        Self {
            reckless,
            faults,
            longest_gap,
            aims: !harmless && dice.one_in(3),
            ..Self::default()
        }
    }

    /// A nemesis that deals only these faults.
    pub fn steered(faults: &[Fault], reckless: bool) -> Self {
        Self {
            reckless,
            faults: faults.to_vec(),
            longest_gap: 4 * SECOND,
            ..Self::default()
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
        self.make_move(next);
    }

    fn make_move(&mut self, next: Move) {
        match next {
            Move::Random | Move::Aimed(_) if self.now < self.nemesis.staged_until => {}
            Move::Reroute(_) | Move::EndTwins(_) if self.now < self.nemesis.staged_until => {
                self.schedule(self.nemesis.staged_until, Event::Nemesis(next));
            }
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
                self.strike(Fault::RollBack, witness);
            }
            Move::BootLate { forgetful, late } => self.boot_late(forgetful, &late),
            Move::Crown => {
                if let Some(leader) = self.leader() {
                    self.move_leader_to(leader, self.machines.len() - 1);
                }
            }
            Move::Separate(these, those, time) => {
                self.network
                    .0
                    .lock()
                    .separate(&these, &those, self.now + time)
            }
            Move::CutPower(index, time) => self.crash(index, true, time),
            Move::Mount(index) => self.mount(index),
            Move::Reroute(twin) => self.reroute(twin, false),
            Move::SplitTwins(leader) => self.split_twins(leader),
            Move::EndTwins(twin) => self.end_twins(twin),
        }
    }

    pub fn members(&self) -> impl Iterator<Item = (usize, &Machine)> {
        self.machines
            .iter()
            .enumerate()
            .filter(|(_, machine)| !machine.is_replica() && !machine.retired)
    }

    pub fn leader(&self) -> Option<usize> {
        let statuses = self.members().filter_map(|(index, machine)| {
            Some((machine.process.as_ref()?.driver.core.status(), index))
        });
        let leaders = statuses.filter(|(status, _)| status.role == Role::Leader);
        leaders
            .max_by_key(|(status, _)| status.term)
            .map(|(_, index)| index)
    }
}
