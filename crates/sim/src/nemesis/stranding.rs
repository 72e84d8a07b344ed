//! A leader dies with entries that only one follower has, and that follower cannot be elected.
//!
//! The follower reaches one voter alone, which reboots and so takes its floor from that follower.

use std::time::Duration;

use super::Move;
use crate::dice::{MS, SECOND};
use crate::world::{Event, World};

struct Stranding {
    /// The cut and the death of the leader, each with its time.
    steps: [(Duration, Move); 2],
    /// The members that stay up and connected.
    connected: Vec<usize>,
}

impl World {
    /// Reboots the voter, and plans the rest so that it lasts for `time`. `None` with under five members.
    fn begin_stranding(&mut self, time: Duration) -> Option<Stranding> {
        let leader = self.leader()?;
        let mut connected: Vec<_> = self.members().map(|(index, _)| index).collect();
        connected.retain(|index| *index != leader);
        self.dice.shuffle(&mut connected);
        let holder = connected.pop().filter(|_| connected.len() >= 3)?;
        let rebooted = connected[0];
        let mut out_of_reach: Vec<_> = (0..self.machines.len()).collect();
        out_of_reach.retain(|index| ![leader, holder, rebooted].contains(index));
        // The longer that the rebooted voter is away first, the more it has to copy.
        let cut_in = self.dice.time(MS..=2 * SECOND);
        let death_in = cut_in + self.dice.time(50 * MS..=400 * MS);
        self.crash(rebooted, true, death_in + 10 * MS);
        let cut = Move::Separate(vec![leader, holder], out_of_reach, time);
        let steps = [
            (self.now + cut_in, cut),
            (self.now + death_in, Move::CutPower(leader, time)),
        ];
        Some(Stranding { steps, connected })
    }

    /// Deals the fault among others, and says whether it could.
    pub(super) fn strand_a_follower(&mut self, time: Duration) -> bool {
        let Some(stranding) = self.begin_stranding(time) else {
            return false;
        };
        for (at, step) in stranding.steps {
            self.schedule(at, Event::Nemesis(step));
        }
        true
    }

    /// Every machine must be healed, and the load running.
    pub fn check_a_stranded_follower_stops_nobody(&mut self) {
        let are_sound = (self.members()).all(|(_, it)| it.is_serving() && !it.sync_sabotaged);
        if !(are_sound && self.is_at_full_strength() && self.spare_members() >= 2) {
            return;
        }
        let Some(Stranding { steps, connected }) = self.begin_stranding(1000 * SECOND) else {
            return;
        };
        tracing::info!(?connected, "a follower is stranded");
        self.count("run: progress was demanded beside a stranded follower");
        for (at, step) in steps {
            self.run_until(at);
            self.make_move(step);
        }
        let since = self.now;
        self.demand("P8: a stranded follower stopped the others", |world| {
            let mut machines = connected.iter().map(|index| &world.machines[*index]);
            machines.all(|machine| machine.retired || machine.wrote_at > since)
        });
        self.heal();
    }
}
