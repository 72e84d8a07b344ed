//! The site that a takeover leaves behind. It is dead, paused or only cut off, and returns at any step.
//!
//! The oracle knows one history. So once the successor exists, the old site's machines and sessions run
//! with the old oracle and the old clients in place of the new ones.

use std::mem::{replace, swap};
use std::time::Duration;

use crate::Scenario;
use crate::clients::Clients;
use crate::dice::{MS, SECOND};
use crate::machine::Task;
use crate::world::World;

#[derive(Default)]
pub struct OldSite {
    pub machines: Vec<usize>,
    /// When its machines and the link are back, if they come back by themselves.
    pub returns_at: Option<Duration>,
    /// Its own clients once the successor exists, or the successor's while it is entered.
    other_clients: Option<Clients>,
    pub is_entered: bool,
}

impl OldSite {
    /// Whether the machine is of the cluster that the oracle follows now.
    pub fn is_in_view(&self, machine: usize) -> bool {
        self.other_clients.is_none() || self.machines.contains(&machine) == self.is_entered
    }
}

impl World {
    /// Takes the old site away from the `survivors` for a while.
    pub fn lose_the_old_site_for_a_while(&mut self, survivors: &[usize]) {
        let (lost, longest) = (self.old_site.machines.clone(), self.dice.pick(&[4, 12, 20]));
        let away_for = self.dice.time(SECOND / 2..=longest * SECOND);
        let until = self.now + away_for;
        self.old_site.returns_at = Some(until);
        self.network.0.lock().separate(survivors, &lost, until);
        let fate = self.dice.pick(&["dead", "paused", "cut off"]);
        self.count(&format!("takeover: the old site was {fate}"));
        for index in lost {
            match fate {
                "dead" => self.crash(index, false, away_for),
                "paused" => self.network.0.lock().paused_until[index] = until,
                _ => {}
            }
            self.wake(index, Task::Dial, until + MS);
        }
    }

    pub fn has_the_old_site_returned(&self) -> bool {
        self.old_site.returns_at.is_some_and(|at| at <= self.now)
    }

    /// Call when the successor begins. The sessions go on with both clusters.
    pub fn leave_the_old_site(&mut self) {
        self.oracle.begin_successor();
        let mut carried = self.carry_sessions_over();
        if self.scenario != Scenario::Takeover {
            carried.stop();
        }
        self.old_site.other_clients = Some(replace(&mut self.clients, carried));
    }

    pub fn in_the_old_site(&mut self, act: impl FnOnce(&mut Self)) {
        let Some(mut other) = self.oracle.predecessor.take() else {
            return act(self);
        };
        let mut cross = |world: &mut Self| {
            let site = &mut world.old_site;
            swap(&mut world.oracle, &mut other);
            swap(
                &mut world.clients,
                site.other_clients.as_mut().expect("the site was left"),
            );
            site.is_entered ^= true;
        };
        cross(self);
        act(self);
        cross(self);
        self.oracle.predecessor = Some(other);
    }
}
