//! Nodes in three sites. The leader must end up in the best one, and must not flap.

use tidewater_consensus::Placement;
use tidewater_node::NodeConfig;

use crate::scenario::Scenario;
use crate::world::World;

/// Each machine's site, by its index. The five voters are two, two and one.
const SITES: [&str; 7] = ["a", "a", "b", "b", "c", "d", "d"];
/// Longer than the longest backoff, and the transfer after it, on a clock that is a tenth slow.
const RETURN_HEARTBEATS: u32 = 7200;
/// How long a site that flaps is cut off, and then connected. Its links take 32 heartbeats to look
/// prompt again, and its voters 30 more to be ready, so only the backoff can prevent a return.
const FLAP_HEARTBEATS: (u32, u32) = (15, 90);
const FLAPS: usize = 8;
/// Five departures from the site, four returns, and one election to spare. Without a backoff there are two
/// elections for each flap.
const MAX_ELECTIONS_WHILE_FLAPPING: usize = 10;

impl World {
    /// Gives the next machine its site. A minority of the voters may disagree about the leader's.
    pub fn assign_site(&mut self, config: &mut NodeConfig) {
        if self.scenario != Scenario::Sites {
            return;
        }
        let index = self.machines.len();
        let leader_sites = match index {
            0 | 1 => self.dice.pick(&["ab", "ab", "b", "ca", ""]),
            _ => "ab",
        };
        config.site = SITES[index % SITES.len()].into();
        config.leader_sites = leader_sites.chars().map(String::from).collect();
    }

    /// Every machine must be healed.
    pub fn check_the_leader_settles_in_its_site(&mut self) {
        let placements = Vec::from_iter(
            (self.members()).map(|(_, it)| it.config.profile(Default::default()).placement),
        );
        let in_force = Placement::agreed_leader_sites(placements.iter().map(Some));
        assert_eq!(in_force, ["a", "b"]);
        self.await_a_leader_in_the_best_site();
        let before = self.oracle.elections();
        self.run_until(self.now + self.settings.heartbeat * 300);
        assert_eq!(
            self.oracle.elections(),
            before,
            "P8: the leader left its site"
        );

        let others = Vec::from_iter(2..self.machines.len());
        let (down, up) = FLAP_HEARTBEATS;
        for _ in 0..FLAPS {
            let heals_at = self.now + self.settings.heartbeat * down;
            self.network.0.lock().separate(&[0, 1], &others, heals_at);
            self.run_until(heals_at);
            if self.leaders_site() == Some("b") {
                self.count("run: the second site took over");
            }
            self.run_until(heals_at + self.settings.heartbeat * up);
            if self.leaders_site() == Some("a") {
                self.count("run: the leader returned between two flaps");
            }
        }
        let held = self.oracle.elections() - before;
        assert!(
            held <= MAX_ELECTIONS_WHILE_FLAPPING,
            "P8: a site that flapped {FLAPS} times caused {held} elections"
        );
        self.count("run: a site flapped, and the leader did not");
    }

    fn await_a_leader_in_the_best_site(&mut self) {
        let deadline = self.now + self.settings.heartbeat * RETURN_HEARTBEATS;
        while self.leaders_site() != Some("a") {
            assert!(self.now < deadline, "the leader did not return to its site");
            self.run_until(self.now + self.settings.heartbeat * 10);
        }
    }

    fn leaders_site(&self) -> Option<&str> {
        Some(&self.machines[self.leader()?].config.site)
    }
}
