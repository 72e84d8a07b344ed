//! Nodes of other clusters that this node has found at its members' peer URLs.
//!
//! One of them may be of a cluster that supersedes this one. Until that is known, a node that has
//! no leader must not help to elect one. `boot/enrolment/successor.rs` has the rules.
//!
//! A site that was paused still has its leader, and may have been replaced meanwhile. So after a long
//! pause a node holds its clients' new calls back, until its dials have had time to find any stranger.
//! After a restart it does so until a successor's call has had time to arrive.

use std::{collections::BTreeMap, time::Duration};

use tidewater_wire::NodeId;

/// A member's URL is dialled several times a second. A stranger not seen for this long has left.
const GONE_AFTER: Duration = Duration::from_secs(2);
/// A stranger that does not say what it is holds up elections for this long after it is first asked.
/// The node asks only once its checkpoint is loaded, which can take longer than this.
const LONGEST_HOLD: Duration = Duration::from_secs(10);
/// A node that has had no leader for this long is treated as one that has just started. It is far
/// longer than an election.
const OUTAGE: Duration = Duration::from_secs(10);
/// How often a stranger that has been cleared is asked again, so that the log repeats any warning.
const REMINDER: Duration = Duration::from_secs(60);
/// How often a replica that has lost its leader looks for a successor.
const REPLICA_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// No takeover fits in a shorter pause, since it twice waits for the paused members to answer.
const LONG_PAUSE: Duration = Duration::from_secs(2);
/// After such a pause, the time for a dial to a distant site, or for a successor's call to arrive.
const LOOK_AROUND: Duration = Duration::from_millis(500);
/// A successor calls every 100 ms, and a node takes calls only once it has loaded its checkpoint.
const CALL_AWAITED: Duration = Duration::from_millis(200);
/// After such a pause, a stranger that does not say what it is holds clients up for this long.
const LONGEST_LOOK: Duration = Duration::from_secs(3);

/// Times are those of the node's monotonic clock.
#[derive(Default)]
pub(crate) struct Strangers {
    /// By the incarnation that was dialled.
    found: BTreeMap<NodeId, Stranger>,
    /// When this node last lost its leader. `None` if it has had none since it started.
    lost_leader_at: Option<Duration>,
    next_replica_poll: Duration,
    last_ran_at: Option<Duration>,
    /// When the last long pause ended.
    resumed_at: Option<Duration>,
    /// When a member that has restarted began to take calls.
    callable_at: Option<Duration>,
    /// How many claims to have superseded this cluster are being checked, or have been upheld.
    open_claims: usize,
}

struct Stranger {
    lineage: u64,
    first_asked: Option<Duration>,
    last_seen: Duration,
    /// When it was last found to be no reason to stop.
    cleared_at: Option<Duration>,
}

impl Strangers {
    /// Records that a node of another `lineage` has answered in place of `dialled`.
    pub fn note(&mut self, dialled: NodeId, lineage: u64, now: Duration) {
        self.found.retain(|id, stranger| {
            now < stranger.last_seen + GONE_AFTER && (*id != dialled || stranger.lineage == lineage)
        });
        let new = Stranger {
            lineage,
            first_asked: None,
            last_seen: now,
            cleared_at: None,
        };
        self.found.entry(dialled).or_insert(new).last_seen = now;
    }

    pub fn note_callable(&mut self, now: Duration) {
        self.callable_at = Some(now);
    }

    pub fn note_lost_leader(&mut self, now: Duration) {
        self.lost_leader_at = Some(now);
    }

    /// For a node that has no leader: whether it has had none lately.
    pub fn is_in_outage(&self, now: Duration) -> bool {
        self.lost_leader_at.is_none_or(|at| now >= at + OUTAGE)
    }

    /// For a replica that has no leader: whether it should ask at every member's URL now. Its dials
    /// cannot find strangers, since it accepts whichever node of its cluster answers at a source.
    pub fn begin_replica_poll(&mut self, now: Duration) -> bool {
        let is_due = self.lost_leader_at.is_some()
            && self.is_in_outage(now)
            && now >= self.next_replica_poll;
        if is_due {
            self.next_replica_poll = now + REPLICA_POLL_INTERVAL;
        }
        is_due
    }

    /// For a node that has no leader: whether it must ignore its peers' messages for now.
    pub fn hold_elections(&self, now: Duration) -> bool {
        let is_suspect = |(_, stranger): (_, &Stranger)| {
            stranger.cleared_at.is_none()
                && stranger
                    .first_asked
                    .is_none_or(|at| now < at + LONGEST_HOLD)
        };
        self.is_in_outage(now) && self.present(now).any(is_suspect)
    }

    /// Whether clients' new calls must wait. Call it several times a second, since a gap counts as a pause.
    pub fn hold_clients(&mut self, now: Duration) -> bool {
        if self.last_ran_at.is_some_and(|at| now >= at + LONG_PAUSE) {
            self.resumed_at = Some(now);
        }
        self.last_ran_at = self.last_ran_at.max(Some(now));
        let has_suspect = || self.present(now).any(|(_, it)| it.cleared_at.is_none());
        let is_looking = |at| now < at + LOOK_AROUND || (now < at + LONGEST_LOOK && has_suspect());
        self.open_claims > 0
            || self.resumed_at.is_some_and(is_looking)
            || self.callable_at.is_some_and(|at| now < at + CALL_AWAITED)
    }

    pub fn open_claim(&mut self) {
        self.open_claims += 1;
    }

    pub fn dismiss_claim(&mut self) {
        self.open_claims -= 1;
    }

    /// The incarnations at whose URLs a stranger should be asked what it is. The caller must ask now.
    pub fn begin_asking(&mut self, now: Duration) -> Vec<NodeId> {
        let is_due =
            |stranger: &Stranger| stranger.cleared_at.is_none_or(|at| now >= at + REMINDER);
        let due = self.present(now).filter(|(_, stranger)| is_due(stranger));
        let due = due.map(|(dialled, _)| *dialled).collect();
        for stranger in self.found.values_mut() {
            stranger.first_asked.get_or_insert(now);
        }
        due
    }

    /// Records that the cluster of this `lineage` is no reason to stop.
    pub fn clear(&mut self, lineage: u64, now: Duration) {
        let same = self.found.values_mut().filter(|it| it.lineage == lineage);
        same.for_each(|stranger| stranger.cleared_at = Some(now));
    }

    fn present(&self, now: Duration) -> impl Iterator<Item = (&NodeId, &Stranger)> {
        (self.found.iter()).filter(move |(_, stranger)| now < stranger.last_seen + GONE_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_long_pause_clients_wait_until_no_stranger_is_suspect() {
        let (mut strangers, at) = (Strangers::default(), Duration::from_millis);
        let held = [0, 1900, 4000, 4499, 4500, 7000].map(|now| strangers.hold_clients(at(now)));
        assert_eq!(held, [false, false, true, true, false, true]);
        strangers.note(NodeId(1), 7, at(7400));
        assert!(strangers.hold_clients(at(8000)));
        strangers.clear(7, at(8100));
        assert!(!strangers.hold_clients(at(8100)));
    }

    #[test]
    fn after_a_restart_clients_wait_for_a_successors_call() {
        let (mut strangers, at) = (Strangers::default(), Duration::from_millis);
        strangers.note_callable(at(1000));
        let held = [1000, 1199, 1200].map(|now| strangers.hold_clients(at(now)));
        assert_eq!(held, [true, true, false]);
    }

    #[test]
    fn the_hold_on_elections_runs_out_only_after_the_stranger_has_been_asked() {
        let (mut strangers, loaded_at) = (Strangers::default(), LONGEST_HOLD * 3);
        for now in (0..60).map(Duration::from_secs) {
            strangers.note(NodeId(1), 7, now);
            if now >= loaded_at {
                assert_eq!(strangers.begin_asking(now), [NodeId(1)]);
            }
            assert_eq!(
                strangers.hold_elections(now),
                now < loaded_at + LONGEST_HOLD
            );
        }
    }
}
