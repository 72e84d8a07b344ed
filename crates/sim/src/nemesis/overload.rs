//! Nodes that say they are overloaded, and the bound on how long a few of them delay an expiry.

use std::time::Duration;

use tidewater_wire::lengthening::LONGEST_LENGTHENED;

use crate::clients::TTL;
use crate::dice::{MS, SECOND};
use crate::process::Input;
use crate::world::World;

/// How long an abandoned lease may last under one leader, as `docs/guarantees.md` states it: its TTL and
/// slack, a quarter of both for the budget's refill, the budget and a tick.
fn latest_expiry(slack: Duration) -> Duration {
    (TTL + slack) * 5 / 4 + 3 * SECOND + 50 * MS
}

impl World {
    fn is_overloaded(&self, machine: usize) -> bool {
        self.now < self.machines[machine].ailments.overloaded_until
    }

    /// What the apply thread's CPU clock shows for one entry's expiry. The step takes no longer for it.
    pub fn cost_of_applying(&mut self, machine: usize) -> Duration {
        match self.is_overloaded(machine) {
            true => self.dice.time(MS..=SECOND),
            false => MS / 100,
        }
    }

    pub fn report_overload(&mut self, machine: usize) {
        if self.is_overloaded(machine) {
            let lag = self.dice.time(MS..=4 * SECOND);
            self.give(machine, Input::Lag(lag));
        }
    }

    /// The faults may have begun a reprieve, which has a bound of its own and lasts a minute unless
    /// somebody renews. Every machine must be healed, and no lease alive.
    pub fn end_any_reprieve(&mut self, machine: usize) {
        let deadline = self.now + LONGEST_LENGTHENED / 2;
        while self.oracle.state().is_reprieving() {
            assert!(self.now < deadline, "P7: calm renewals ended no reprieve");
            self.count("run: a reprieve outlasted the clients");
            let lease = self.grant_a_lease(machine);
            self.run_until(self.now + TTL / 4);
            self.renew_once(machine, lease);
            self.demand("P7: an abandoned lease did not expire", |world| {
                world.oracle.leases() == 0
            });
        }
    }

    /// Every machine must be healed, and no lease alive.
    pub fn check_a_slow_minority_is_bounded(&mut self) {
        let mut nodes: Vec<_> = (0..self.machines.len())
            .filter(|index| !self.machines[*index].retired)
            .collect();
        // A sync that was made to fail earlier may have stopped a node just now, or may yet.
        self.await_whole(&nodes);
        self.end_any_reprieve(nodes[0]);
        self.dice.shuffle(&mut nodes);
        let (slow, healthy) = nodes.split_at((nodes.len() / 2).min(2));
        for &index in slow {
            self.machines[index].ailments.overloaded_until = Duration::MAX;
        }
        let upsets = |world: &Self| {
            let stops: u32 = world.machines.iter().map(|machine| machine.stops).sum();
            (world.oracle.elections(), stops)
        };
        let (before, expiries) = (upsets(self), self.oracle.expiries());
        let slack = self.abandon_a_lease(healthy[0]);
        self.demand("P8: a lease was not granted", |world| {
            world.oracle.leases() > 0 || upsets(world) != before
        });
        // A clock may be a tenth slow.
        self.run_until(self.now + latest_expiry(slack) * 10 / 9);
        if upsets(self) == before {
            self.count("run: the bound on late expiry was checked");
            assert!(
                self.oracle.expiries() > expiries,
                "P7: {} slow nodes of {} delayed an expiry past the bound",
                slow.len(),
                nodes.len()
            );
        }
    }
}
