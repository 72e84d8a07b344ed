//! How many sessions a node that has far more than its share sends elsewhere.
//!
//! Clients stay where they are, so a node that restarts would stay empty while the others carry its
//! part. A node cannot tell where a client will go, or whether it knows another node at all. So it
//! sheds for one round, and looks at what that did:
//!
//! ```text
//! 1.2 shares, 5 s ──▶ shed 1% a second for 10 s ──▶ wait 3 s ──▶ fewer sessions? ── yes: again, down to 1.1
//!                                                                   └── no: stop until something changes
//! ```

use std::time::{Duration, Instant};

/// In shares: a node starts to shed above the first, and stops at the second.
const TOO_MANY: f64 = 1.2;
const ENOUGH: f64 = 1.1;
/// So few sessions beyond that are not worth moving, and may be chance.
const SLACK: f64 = 16.0;
/// The counts are not all of one moment, so those of a growing fleet differ for a while.
const PATIENCE: Duration = Duration::from_secs(5);
const SHED_PER_SECOND: f64 = 0.01;
const ROUND: Duration = Duration::from_secs(10);
/// For clients to come back, and for the other nodes' counts to arrive.
const SETTLE: Duration = Duration::from_secs(3);
/// A round has helped if this part of those that it shed have stayed away.
const LEAST_GAIN: f64 = 0.1;
/// After one that has not, there is no other for this long, whatever changes.
const REST: Duration = Duration::from_secs(60);
/// In each second, a replica with room may be sent this part of the sessions that it has, and this
/// many more. Each brings its watches to resume, which costs about half as much as a start.
const INTAKE_DIVISOR: u64 = 20;
const LEAST_INTAKE: u64 = 128;

/// The replicas that could take a slow replica's sessions.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// Those that serve and have not lately lagged, and their sessions together.
    pub nodes: u32,
    pub sessions: u64,
    /// The slow replicas that share this room, the asking one included.
    pub slow_nodes: u32,
}

impl Room {
    /// How many sessions each slow replica may send away in a second.
    pub fn moves_per_second(self) -> u32 {
        let intake = self.sessions / INTAKE_DIVISOR + LEAST_INTAKE * u64::from(self.nodes);
        u32::try_from(intake / u64::from(self.slow_nodes.max(1))).unwrap_or(u32::MAX)
    }
}

/// This node, among the nodes that its clients could use.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    pub sessions: u32,
    /// Of all those nodes together, this one included.
    pub all_sessions: u64,
    pub nodes: u32,
}

impl Standing {
    fn share(self) -> f64 {
        (self.all_sessions as f64 / f64::from(self.nodes.max(1))).max(1.0)
    }

    /// Unlike the count, this stays as it is while a fleet grows or shrinks.
    fn shares(self) -> f64 {
        f64::from(self.sessions) / self.share()
    }

    fn exceeds(self, shares: f64) -> bool {
        f64::from(self.sessions) > self.share() * shares + SLACK
    }
}

#[derive(Debug, Default)]
pub enum Rebalancer {
    #[default]
    Level,
    Crowded {
        since: Instant,
    },
    Shedding {
        since: Instant,
        before: Standing,
        shed: u32,
    },
    GivenUp {
        since: Instant,
        /// With the fewest nodes that there have been since.
        at: Standing,
    },
}

impl Rebalancer {
    /// Call it once a second, with how many were shed since the last call. Returns how many may be
    /// until the next.
    pub fn step(&mut self, now: Instant, standing: Standing, just_shed: u32) -> u32 {
        let round = Self::Shedding {
            since: now,
            before: standing,
            shed: 0,
        };
        match self {
            _ if !standing.exceeds(ENOUGH) => *self = Self::Level,
            Self::Level | Self::Crowded { .. } if !standing.exceeds(TOO_MANY) => {
                *self = Self::Level
            }
            Self::Level => *self = Self::Crowded { since: now },
            Self::Crowded { since } if now >= *since + PATIENCE => *self = round,
            Self::Crowded { .. } => {}
            Self::Shedding {
                since,
                before,
                shed,
            } => {
                *shed += just_shed;
                if now >= *since + ROUND + SETTLE {
                    let gain = (before.shares() - standing.shares()) * before.share();
                    *self = match gain > f64::from(*shed) * LEAST_GAIN {
                        true => round,
                        false => Self::GivenUp {
                            since: now,
                            at: standing,
                        },
                    };
                }
            }
            Self::GivenUp { since, at } => {
                let has_changed =
                    standing.nodes > at.nodes || standing.exceeds(at.shares() * TOO_MANY);
                if has_changed && now >= *since + REST {
                    *self = round;
                } else if standing.nodes < at.nodes {
                    *at = standing;
                }
            }
        }
        match self {
            Self::Shedding { since, .. } if now < *since + ROUND => {
                (f64::from(standing.sessions) * SHED_PER_SECOND).ceil() as u32
            }
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Fleet {
        sessions: Vec<u32>,
        rebalancers: Vec<Rebalancer>,
        now: Instant,
        shed: Vec<u32>,
    }

    impl Fleet {
        fn new(sessions: &[u32]) -> Self {
            Self {
                sessions: sessions.to_vec(),
                rebalancers: sessions.iter().map(|_| Rebalancer::default()).collect(),
                now: Instant::now(),
                shed: vec![0; sessions.len()],
            }
        }

        /// Clients go to each of the first `known` nodes in turn, or else come back. Returns how many moved.
        fn run(&mut self, seconds: u32, known: Option<usize>) -> usize {
            let mut moved = 0;
            for _ in 0..seconds {
                self.now += Duration::from_secs(1);
                for node in 0..self.rebalancers.len() {
                    let standing = Standing {
                        sessions: self.sessions[node],
                        all_sessions: self.sessions.iter().sum::<u32>().into(),
                        nodes: self.sessions.len() as u32,
                    };
                    let shed = self.rebalancers[node].step(self.now, standing, self.shed[node]);
                    assert!(shed <= standing.sessions / 100 + 1);
                    self.shed[node] = shed;
                    for _ in 0..shed {
                        self.sessions[node] -= 1;
                        self.sessions[known.map_or(node, |known| moved % known)] += 1;
                        moved += 1;
                    }
                }
            }
            moved
        }
    }

    #[test]
    fn a_node_that_has_restarted_fills_up_and_then_nobody_moves() {
        for sessions in [&[6000, 6000, 0][..], &[10_000, 10_000, 10_000, 10_000, 0]] {
            let mut fleet = Fleet::new(sessions);
            fleet.run(180, Some(sessions.len()));
            let share = sessions.iter().sum::<u32>() / sessions.len() as u32;
            assert!(fleet.sessions.iter().all(|&count| count < share * 6 / 5));
            assert_eq!(fleet.run(3600, Some(sessions.len())), 0);
        }
    }

    #[test]
    fn small_differences_move_nobody() {
        assert_eq!(Fleet::new(&[4400, 4000, 3600]).run(600, Some(3)), 0);
        assert_eq!(Fleet::new(&[20, 0, 0]).run(600, Some(3)), 0);
    }

    #[test]
    fn a_brief_lead_moves_nobody() {
        let mut fleet = Fleet::new(&[400, 200, 200]);
        assert_eq!(fleet.run(4, Some(3)), 0);
        fleet.sessions = vec![1100, 900, 900];
        assert_eq!(fleet.run(60, Some(3)), 0);
    }

    #[test]
    fn clients_with_nowhere_to_go_are_tried_once_and_again_when_a_node_comes() {
        let mut fleet = Fleet::new(&[3000, 0, 0]);
        assert_eq!(fleet.run(3600, None), 300);
        fleet.sessions.push(0);
        assert_eq!(fleet.run(3600, None), 300);
    }

    #[test]
    fn a_node_that_no_client_knows_causes_no_lasting_churn() {
        let mut fleet = Fleet::new(&[3000, 3000, 0]);
        assert!(fleet.run(60, Some(2)) < 1000);
        assert_eq!(fleet.run(3600, Some(2)), 0);
    }
}
