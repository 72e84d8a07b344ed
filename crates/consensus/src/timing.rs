//! Every wait and limit that follows from the configured heartbeat and election timeout, by name.
//!
//! They come in two groups, which scale apart. The *failover* group says how soon a silent leader is
//! replaced. The rest say how long a disk, a link, a peer or a client is given before something is
//! held against it, and are multiples of the *patience*. The configured election timeout sets both.
//! [`Timing::broken_relation`] lists what must hold between them.
//!
//! No promise depends on any of these durations. They decide only how soon the cluster reacts.

use std::time::Duration;

/// A link that brings no byte of a message for this long may be blocked, and not merely slow. It is
/// less than it takes for a silent connection to be closed and dialled again.
pub const LINK_BLOCKED_AFTER: Duration = Duration::from_secs(2);

/// The figures in the comments are for the default heartbeat of 100 ms and election timeout of 1 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    pub election: ElectionTiming,
    pub health: HealthTiming,
    pub give_way: GiveWayTiming,
    pub site: SiteTiming,
    pub lease_clock: LeaseClockTiming,
    pub membership: MembershipTiming,
    pub recovery: RecoveryTiming,
    pub replica: ReplicaTiming,
    pub credit: CreditTiming,
}

/// The failover group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ElectionTiming {
    /// The longest gap that a leader leaves between its messages: 0.1 s.
    pub heartbeat: Duration,
    /// How long a follower at most waits for a silent leader: 1 s.
    pub leader_timeout: Duration,
    /// How long past the usual gap it at least waits before it suspects the leader. That outlasts a
    /// packet that TCP sends again, and a path that gets 300 ms longer at once: 0.325 s.
    pub min_leader_timeout: Duration,
    /// How long after its start a node has seen too little to shorten the wait: 2 s.
    pub first_watch: Duration,
    /// Lateness lengthens the wait for between once and twice this long: 10 s.
    pub lateness_memory: Duration,
    /// A node stutters or is late once this many of its last 32 heartbeats were, not counting the
    /// longest silence: 9.
    pub late_beats: u32,
    /// How long it waits if the leader's connection was reset: 0.3 s.
    pub doubted_leader_timeout: Duration,
    /// How long a voter waits to hear from the candidate that it voted for: 0.45 s.
    pub winner_awaited_for: Duration,
    /// The wait between a candidate's attempts doubles up to this, before jitter: 1 s.
    pub max_backoff: Duration,
}

/// When a signal becomes a symptom, and for how long it stays one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HealthTiming {
    /// A node that has sent no load report or reply for this long has fallen silent: 0.3 s.
    pub silent_after: Duration,
    /// A leader takes a follower for down after this long, and steps down if a majority is: 1 s.
    pub follower_timeout: Duration,
    /// The gap between a node's own reads, and before an unanswered read is repeated: 0.2 s.
    pub read_probe_gap: Duration,
    /// How long a node serves after the last confirmed read that it has applied: 3 s.
    pub current_for: Duration,
    /// A replica that has stopped serving begins again once it is less than this far behind: 1 s.
    pub resume_within: Duration,
    /// Once it has not served for this long, being current is enough: 10 s.
    pub resume_anyway_after: Duration,
    /// The least wait for a sync, or for a follower's acknowledgement, that counts as a stall: 1 s.
    pub log_stalled_after: Duration,
    /// The most that slow syncs may add to the wait between elections: 20 s.
    pub max_wait_for_syncs: Duration,
    /// Apply is stuck once entries have waited this long without any being applied: 2 s.
    pub apply_stuck_after: Duration,
    /// How long a node at most keeps reporting its worst apply stall: 30 s.
    pub apply_stall_memory: Duration,
    /// A follower's link is blocked once no byte of a waiting entry has come for this long: 2 s.
    pub entries_blocked_after: Duration,
    /// How long a leader goes on counting a link as blocked after it lost a follower's writes: 5 s.
    pub writes_blocked_for: Duration,
    /// How long a sync or a commit is awaited before the node's status calls it stalled: 5 s.
    pub stall_reported_after: Duration,
    /// A node is slow once it or its link has lagged for this long without a break: 1 s.
    pub slow_after: Duration,
    /// How long it stays slow, so that it does not take its work back at once: 20 s.
    pub slow_for: Duration,
    /// How long a node that has lagged at all is no place to send clients to: 2 s.
    pub strained_for: Duration,
}

impl HealthTiming {
    /// Whether a replica that is this far `behind` may serve, if it has not since `lapsed_for` ago.
    /// One that began again just within [`current_for`](Self::current_for) would take clients in, keep
    /// their renewals waiting, and send them all away again.
    pub fn lets_replica_serve(&self, behind: Duration, lapsed_for: Option<Duration>) -> bool {
        behind < self.resume_within || lapsed_for.is_none_or(|it| it >= self.resume_anyway_after)
    }
}

/// How leadership moves away from a leader that is up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GiveWayTiming {
    /// How long a leadership transfer may hold up writes before it is given up: 1 s.
    pub transfer_timeout: Duration,
    /// How long the caller of a transfer waits to see the new leader: 2 s.
    pub transfer_awaited_for: Duration,
    /// The least gap between the transfers that a leader starts unasked: 3 s.
    pub transfer_cooldown: Duration,
    /// The least gap between step-downs of a leader that still hears a majority: 30 s.
    pub step_down_cooldown: Duration,
    /// How long a peer's word that it is in that cooldown holds: 1 s.
    pub peer_cooldown_lapse: Duration,
    /// How long a leader at least commits nothing before it gives way for that: 3 s.
    pub standstill_after: Duration,
    /// How long a leader that has stepped down does not stand: 3 s.
    pub abstain_for: Duration,
    /// How much later a voter stands if it would have to give way once elected: 1 s.
    pub unfit_candidate_delay: Duration,
}

/// How leadership returns to a preferred site, and how a node finds others in its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SiteTiming {
    /// How long a voter must be ready without a break before it is given the job: 3 s.
    pub ready_for: Duration,
    /// A voter is not ready while it takes this long to acknowledge an entry: 0.5 s.
    pub max_log_lag: Duration,
    /// How long the second return in a row waits: 5 s.
    pub min_backoff: Duration,
    /// Each further one doubles that, up to this: 640 s.
    pub max_backoff: Duration,
    /// How long after a wait has ended the next is still doubled: 300 s.
    pub backoff_memory: Duration,
    /// How long a leader that was asked to hand over is not given the job back: 60 s.
    pub decline_for: Duration,
    /// How long a request for a snapshot waits for the topology to show who is near: 1.2 s.
    pub topology_wait: Duration,
}

/// How long the lease clock may be held back for the clients of a few nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeaseClockTiming {
    /// The time that clients get to move, after a failover or when their node falls silent: 1 s.
    pub grace: Duration,
    /// The time that they get if several nodes fall silent, and they may try each in turn: 3 s.
    pub long_grace: Duration,
    /// The budget from which all such holds come: 3 s.
    pub hold_budget: Duration,
    /// The part of the budget that pacing leaves, since a node may die during an expiry: 2 s.
    pub hold_reserve: Duration,
    /// The clock stops once nothing has committed for this long, plus one sync: 0.5 s.
    pub commit_stalled_after: Duration,
    /// How long a node that has sent its clients away still counts as having them: 20 s.
    pub shed_clients_count_for: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MembershipTiming {
    /// How long a node believes what it saw at a member's URL, or heard of a peer's format: 1 s.
    pub sighting_lapse: Duration,
    /// How long no older release must have been heard of before the format is raised: 3 s.
    pub upgrade_after: Duration,
    /// How long a node that is outnumbered by another lineage waits to hear of other voters: 2 s.
    pub outnumbered_after: Duration,
    /// How long a majority's logs are missing before the node warns of it: 3 s.
    pub lost_logs_warning_after: Duration,
    /// How long a node must be missing from the topology to count as gone. An election can leave a live
    /// one out for two thirds of that: 3 s.
    pub gone_after: Duration,
    /// How long the quota of a voter that is down still holds. That outlasts a pause or a restart, and
    /// yet stopping the voter lifts a quota that is too small: 15 s.
    pub quota_lapse: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecoveryTiming {
    /// How long an answer to the start-up survey counts: 1 s.
    pub answer_lapse: Duration,
    /// How long a floor may bring no leader before the node lowers it, or copies a log: 2 s.
    pub stranded_after: Duration,
    /// How long a node whose disk is trusted waits for more than a bare majority's answers: 3 s.
    pub trusted_disk_wait: Duration,
    /// The gap before a request for a snapshot, or for a piece of a log, is repeated: 1 s.
    pub fetch_retry: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaTiming {
    /// How long a source keeps its log for a replica that has stopped pulling: 1 s.
    pub feed_lapse: Duration,
    /// A source has failed after this much silence, and is unready after as long without a read: 0.5 s.
    pub source_silent_after: Duration,
    /// How long a source gets to make its replica current: 2 s.
    pub source_timeout: Duration,
    /// The longest that a replica stays put after a move that soon failed: 10 s.
    pub move_cooldown: Duration,
    /// How long a source that fed too slowly is shunned the first time: 20 s.
    pub min_shun: Duration,
    /// Each time doubles that, up to this: 640 s.
    pub max_shun: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditTiming {
    /// The period over which a node's writes are summed, to see whether it writes much: 1 s.
    pub writer_period: Duration,
    /// How long it then counts as writing much: 2 s.
    pub writer_for: Duration,
}

impl Timing {
    /// Panics if the election timeout is under two heartbeats. The server's flags ask for more.
    pub fn new(heartbeat: Duration, election_timeout: Duration) -> Self {
        let timing = Self::scaled(heartbeat, election_timeout, election_timeout);
        assert_eq!(timing.broken_relation(), None, "{timing:?}");
        timing
    }

    /// Makes followers wait the whole election timeout for a silent leader.
    #[must_use]
    pub fn with_fixed_leader_timeout(mut self, is_fixed: bool) -> Self {
        if is_fixed {
            self.election.min_leader_timeout = self.election.leader_timeout;
        }
        self
    }

    fn scaled(heartbeat: Duration, leader_timeout: Duration, patience: Duration) -> Self {
        let (silent_after, read_probe_gap) = (heartbeat * 3, heartbeat * 2);
        Self {
            election: ElectionTiming {
                heartbeat,
                leader_timeout,
                min_leader_timeout: leader_timeout.min(silent_after + heartbeat / 4),
                first_watch: patience * 2,
                lateness_memory: patience * 10,
                late_beats: (patience.div_duration_f64(heartbeat) as u32).max(10) - 1,
                doubted_leader_timeout: leader_timeout.min(silent_after),
                winner_awaited_for: leader_timeout.min(heartbeat * 9 / 2),
                max_backoff: leader_timeout,
            },
            health: HealthTiming {
                silent_after,
                follower_timeout: patience,
                read_probe_gap,
                current_for: patience * 3,
                resume_within: patience,
                resume_anyway_after: patience * 10,
                log_stalled_after: patience,
                max_wait_for_syncs: patience * 20,
                apply_stuck_after: patience * 2,
                apply_stall_memory: patience * 30,
                entries_blocked_after: LINK_BLOCKED_AFTER.max(patience * 2),
                writes_blocked_for: patience * 5,
                stall_reported_after: patience * 5,
                slow_after: patience,
                slow_for: patience * 20,
                strained_for: patience * 2,
            },
            give_way: GiveWayTiming {
                transfer_timeout: patience,
                transfer_awaited_for: patience * 2,
                transfer_cooldown: patience * 3,
                step_down_cooldown: patience * 30,
                peer_cooldown_lapse: patience,
                standstill_after: patience * 3,
                abstain_for: patience * 3,
                unfit_candidate_delay: patience,
            },
            site: SiteTiming {
                ready_for: patience * 3,
                max_log_lag: patience / 2,
                min_backoff: patience * 5,
                max_backoff: patience * 640,
                backoff_memory: patience * 300,
                decline_for: patience * 60,
                topology_wait: heartbeat * 12,
            },
            lease_clock: LeaseClockTiming {
                grace: patience,
                long_grace: patience * 3,
                hold_budget: patience * 3,
                hold_reserve: patience * 2,
                commit_stalled_after: patience / 2,
                shed_clients_count_for: patience * 20,
            },
            membership: MembershipTiming {
                sighting_lapse: patience,
                upgrade_after: patience * 3,
                outnumbered_after: patience * 2,
                lost_logs_warning_after: patience * 3,
                gone_after: patience * 3,
                quota_lapse: patience * 15,
            },
            recovery: RecoveryTiming {
                answer_lapse: patience,
                stranded_after: patience * 2,
                trusted_disk_wait: patience * 3,
                fetch_retry: patience,
            },
            replica: ReplicaTiming {
                feed_lapse: patience,
                source_silent_after: silent_after + read_probe_gap,
                source_timeout: patience * 2,
                move_cooldown: patience * 10,
                min_shun: patience * 20,
                max_shun: patience * 640,
            },
            credit: CreditTiming {
                writer_period: patience,
                writer_for: patience * 2,
            },
        }
    }

    /// What would go wrong with these durations, if anything.
    fn broken_relation(&self) -> Option<&'static str> {
        let Self {
            election,
            health,
            give_way,
            lease_clock,
            ..
        } = self;
        // In each row the first duration must not exceed the second.
        let relations = [
            (
                health.read_probe_gap,
                election.leader_timeout,
                "one late heartbeat would cause an election",
            ),
            (
                election.leader_timeout,
                health.follower_timeout,
                "a leader would step down before its followers would vote for another",
            ),
            (
                election.leader_timeout + health.read_probe_gap,
                health.current_for,
                "every node would stop serving in an ordinary failover",
            ),
            (
                health.apply_stuck_after,
                health.current_for,
                "a stuck leader would stop serving before it gave way",
            ),
            (
                health.log_stalled_after + give_way.transfer_timeout,
                health.stall_reported_after,
                "a stall would be reported before giving way could end it",
            ),
            (
                give_way.transfer_timeout * 2,
                give_way.transfer_cooldown,
                "failed transfers would hold up writes for most of the time",
            ),
            (
                election.leader_timeout + election.max_backoff,
                give_way.abstain_for,
                "a leader that stepped down could stand before the others",
            ),
            (
                lease_clock.grace,
                lease_clock.hold_reserve,
                "pacing would leave too little grace for a node that dies",
            ),
            (
                lease_clock.long_grace.max(lease_clock.hold_reserve),
                lease_clock.hold_budget,
                "the hold budget would not cover one hold",
            ),
            (
                election.leader_timeout + election.max_backoff,
                self.recovery.stranded_after,
                "an ordinary election would pass for a floor that nobody reaches",
            ),
            (
                self.replica.source_timeout,
                self.membership.upgrade_after,
                "the format could be raised while an old replica looked for a source",
            ),
        ];
        let broken = relations.iter().find(|(less, more, _)| less > more);
        broken.map(|(.., consequence)| *consequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn the_relations_hold_from_two_heartbeats_a_timeout_upwards() {
        for heartbeat in [MS, 100 * MS, 10_000 * MS] {
            for heartbeats in [2, 5, 10, 1000] {
                let timeout = heartbeat * heartbeats;
                assert_eq!(
                    Timing::scaled(heartbeat, timeout, timeout).broken_relation(),
                    None
                );
            }
        }
    }

    #[test]
    fn a_shorter_wait_for_the_leader_changes_no_budget_or_stall_limit() {
        let (usual, quick) = (
            Timing::new(100 * MS, 1000 * MS),
            Timing::scaled(100 * MS, 200 * MS, 1000 * MS),
        );
        assert_eq!(quick.election.leader_timeout, 200 * MS);
        assert_eq!(quick.broken_relation(), None);
        assert_eq!(
            Timing {
                election: usual.election,
                ..quick
            },
            usual
        );
    }

    #[test]
    fn a_wait_for_the_leader_that_does_not_fit_the_rest_is_caught() {
        for leader_timeout in [150 * MS, 3000 * MS] {
            assert!(
                Timing::scaled(100 * MS, leader_timeout, 1000 * MS)
                    .broken_relation()
                    .is_some()
            );
        }
    }
}
