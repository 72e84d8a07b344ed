//! Faults that leave a connected majority, and how soon it must be committing again.
//!
//! Bounds are in heartbeats, since a seed picks its length. They allow for clocks that are a tenth slow.

use std::time::Duration;

use crate::clients::TTL;
use crate::dice::{MS, SECOND};
use crate::process::Input;
use crate::world::World;

/// Longer than any cooldown, and than lateness is remembered.
const CALM_HEARTBEATS: u32 = 350;
/// From the fault until a write that was sent just after it is answered.
const KILLED_LEADER_HEARTBEATS: u32 = 5;
const SILENT_LEADER_HEARTBEATS: u32 = 9;
const SILENT_FOLLOWERS_HEARTBEATS: u32 = 3;
/// Such a leader first waits an election timeout, and then steps down.
const DEAF_LEADER_HEARTBEATS: u32 = 21;
/// From the first pause until another voter leads.
const STUTTERING_LEADER_HEARTBEATS: u32 = 33;

impl World {
    /// Adds `delay` each way between these machines and all the others.
    pub(super) fn lengthen_paths(&mut self, these: &[usize], delay: Duration, until: Duration) {
        let links = &mut self.network.0.lock().links;
        for other in (0..self.machines.len()).filter(|index| !these.contains(index)) {
            for &index in these {
                links[index][other].detour = (until, delay);
                links[other][index].detour = (until, delay);
            }
        }
    }

    /// Five voters must be up, with no fault behind them, and the load running.
    pub fn check_gray_failures_cost_little(&mut self) {
        for round in 0..2 {
            self.run_for_heartbeats(CALM_HEARTBEATS * round);
            let leader = self.leader().expect("P8: a calm cluster has no leader");
            let mut followers = Vec::from_iter(self.members().map(|(index, _)| index));
            followers.retain(|index| *index != leader);
            self.dice.shuffle(&mut followers);
            let before = self.oracle.elections();
            let (fault, elections) = self.stage_a_gray_failure(leader, &followers);
            self.run_for_heartbeats(50);
            let held = self.oracle.elections() - before;
            assert_eq!(held, elections, "P8: {fault} caused {held} elections");
            self.count(&format!("run: {fault} cost little"));
            self.heal();
        }
    }

    /// Returns the fault's name, and how many elections it should cause.
    fn stage_a_gray_failure(
        &mut self,
        leader: usize,
        followers: &[usize],
    ) -> (&'static str, usize) {
        let (network, heartbeat) = (self.network.clone(), self.settings.heartbeat);
        let for_ever = self.now + heartbeat * 10_000;
        let (silent, writer) = (&followers[..2], followers[2]);
        let (fault, elections, heartbeats) = match self.dice.below(7) {
            0 => {
                self.crash(leader, false, for_ever);
                ("a killed leader", 1, KILLED_LEADER_HEARTBEATS)
            }
            1 => {
                for index in [leader, silent[0]] {
                    network.0.lock().paused_until[index] = for_ever;
                }
                ("a silent leader and follower", 1, SILENT_LEADER_HEARTBEATS)
            }
            2 => {
                (silent.iter()).for_each(|&index| self.crash(index, true, for_ever));
                ("two silent followers", 0, SILENT_FOLLOWERS_HEARTBEATS)
            }
            3 => {
                (followers.iter()).for_each(|&to| network.0.lock().cut(leader, to, for_ever));
                ("a leader that nobody hears", 1, SILENT_LEADER_HEARTBEATS)
            }
            4 => {
                (followers.iter()).for_each(|&from| network.0.lock().cut(from, leader, for_ever));
                ("a leader that hears nobody", 1, DEAF_LEADER_HEARTBEATS)
            }
            5 => {
                // A short pause first makes the followers wait out each longer one.
                network.0.lock().paused_until[leader] =
                    self.now + heartbeat * self.dice.pick(&[0, 2]);
                self.run_for_heartbeats(5);
                let period = self.dice.time(heartbeat * 6..=heartbeat * 9);
                self.machines[leader].ailments.stutter = (for_ever, period);
                self.run_for_heartbeats(STUTTERING_LEADER_HEARTBEATS);
                ("a stuttering leader", 1, SILENT_FOLLOWERS_HEARTBEATS)
            }
            _ => {
                let site = &[leader, silent[0]][..1 + self.dice.below(2)];
                for _ in 0..4 {
                    // With the network's own latency, a round trip takes about three heartbeats at most.
                    let most = (heartbeat * 3 / 2).saturating_sub(network.0.lock().latency * 2);
                    let delay = most * self.dice.pick(&[0, 1, 3, 3]) / 3;
                    self.lengthen_paths(site, delay, for_ever);
                    let heartbeats = self.dice.size(10..=50) as u32;
                    self.run_for_heartbeats(heartbeats);
                }
                // A write through a follower takes two round trips.
                ("a longer path", 0, SILENT_FOLLOWERS_HEARTBEATS + 6)
            }
        };
        tracing::info!(fault, leader, writer, "a write is demanded");
        self.run_until(self.now + MS);
        let sent_at = self.now;
        self.abandon_a_lease(writer);
        self.run_for_heartbeats(heartbeats);
        assert!(
            self.machines[writer].wrote_at >= sent_at,
            "P8: {fault} stopped writes for over {heartbeats} heartbeats"
        );
        (fault, elections)
    }

    /// Every machine must be healed, and no lease alive.
    pub fn check_late_renewers_get_grace(&mut self) {
        self.run_for_heartbeats(CALM_HEARTBEATS);
        let leader = self.leader().expect("P8: a calm cluster has no leader");
        let follower = usize::from(leader == 0);
        self.end_any_reprieve(follower);
        let life = TTL + self.abandon_a_lease(follower);
        // The lease ages by the leader's clock, which may be a tenth slow.
        let clock = &self.machines[leader].clock;
        let nearly_over_at = clock.time_of(clock.read(self.now) + life - 200 * MS);
        tracing::info!(wait = ?(nearly_over_at - self.now), ?life, "a first renewal is late");
        self.run_until(nearly_over_at);
        let live_lease_ends = self.now + TTL + self.abandon_a_lease(follower);
        self.run_until(self.now + 100 * MS);
        self.crash(leader, false, TTL * 2);

        self.run_until(self.now + 300 * MS);
        self.run_for_heartbeats(KILLED_LEADER_HEARTBEATS);
        assert_eq!(
            self.oracle.leases(),
            2,
            "P8: a late first renewal got no grace"
        );
        self.run_until(live_lease_ends + self.settings.heartbeat * 10);
        assert_eq!(self.oracle.leases(), 1, "P8: a live lease got no grace");
        self.demand("P7: an abandoned lease did not expire", |world| {
            world.oracle.leases() == 0
        });
        self.check_a_late_renewer_gets_grace();
        self.check_only_a_lapsed_holder_gets_no_grace();
        self.check_a_short_lag_delays_only_a_late_renewers_lease();
    }

    /// A follower's front end is 1.5 s behind. That is harmless to a holder that renews its 8 s early,
    /// but not to one that renews a second before the end.
    fn check_a_short_lag_delays_only_a_late_renewers_lease(&mut self) {
        let (ttl, lag) = (4 * TTL, 1500 * MS);
        for is_punctual in [true, false] {
            self.run_for_heartbeats(CALM_HEARTBEATS);
            let leader = self.leader().expect("P8: a calm cluster has no leader");
            let follower = usize::from(leader == 0);
            let lease = self.grant_a_lease_of(follower, ttl);
            self.run_until(self.now + ttl / 4);
            if is_punctual {
                self.renew_once(follower, lease);
            }
            let left = |world: &Self| world.oracle.state().lease_left(lease);
            while left(self) > Some(SECOND) {
                self.run_until(self.now + 10 * MS);
            }
            let began = self.now;
            while self.now < began + lag {
                self.give(follower, Input::Lag(lag));
                self.run_until(self.now + 50 * MS);
            }
            self.give(follower, Input::Lag(Duration::ZERO));
            match is_punctual {
                true => assert_eq!(left(self), None, "P7: a harmless lag delayed an expiry"),
                false => assert!(
                    left(self).is_some(),
                    "P8: a lag cost a late renewer its lease"
                ),
            }
            self.demand("P7: an abandoned lease did not expire", |world| {
                world.oracle.leases() == 0
            });
        }
    }

    /// Two holders renew after each quarter of their TTL. One dies, and the leader dies just before that
    /// lease ends.
    fn check_only_a_lapsed_holder_gets_no_grace(&mut self) {
        let ttl = 4 * TTL;
        self.run_for_heartbeats(CALM_HEARTBEATS);
        let leader = self.leader().expect("P8: a calm cluster has no leader");
        let follower = usize::from(leader == 0);
        let [dead, live] = [(); 2].map(|()| self.grant_a_lease_of(follower, ttl));
        for renewed in [&[dead, live][..], &[live], &[live], &[live]] {
            self.run_until(self.now + ttl / 4);
            for &lease in renewed {
                self.renew_once(follower, lease);
            }
        }
        let left = |world: &Self, lease| world.oracle.state().lease_left(lease);
        while left(self, dead) > Some(300 * MS) {
            self.run_until(self.now + 10 * MS);
        }
        let live_lease_ends = self.now + left(self, live).expect("it was renewed");
        self.crash(leader, false, TTL * 2);

        self.run_until(self.now + 400 * MS);
        self.run_for_heartbeats(KILLED_LEADER_HEARTBEATS + 1);
        assert_eq!(left(self, dead), None, "P7: a lapsed holder got grace");
        self.run_until(live_lease_ends + self.settings.heartbeat * 9);
        assert!(
            left(self, live).is_some(),
            "P8: a punctual holder got no grace"
        );
        self.demand("P7: an abandoned lease did not expire", |world| {
            world.oracle.leases() == 0
        });
    }

    /// A holder renews 100 ms before its TTL is over, and the leader dies as its second renewal is due.
    fn check_a_late_renewer_gets_grace(&mut self) {
        self.run_for_heartbeats(CALM_HEARTBEATS);
        let leader = self.leader().expect("P8: a calm cluster has no leader");
        let (follower, clock) = (usize::from(leader == 0), &self.machines[leader].clock);
        let interval = clock.time_of(clock.read(self.now) + TTL - 100 * MS) - self.now;
        let lease = self.grant_a_lease(follower);
        self.run_until(self.now + interval);
        let lease_ends = self.now + TTL + self.renew_once(follower, lease);
        self.run_until(self.now + interval);
        self.crash(leader, false, TTL * 2);

        self.run_until(lease_ends + self.settings.heartbeat * 10);
        assert_eq!(self.oracle.leases(), 1, "P8: a late renewer got no grace");
        self.demand("P7: an abandoned lease did not expire", |world| {
            world.oracle.leases() == 0
        });
    }

    fn run_for_heartbeats(&mut self, heartbeats: u32) {
        self.run_until(self.now + self.settings.heartbeat * heartbeats);
    }
}
