//! The health signals that only a leader has, since they compare it with its followers.
//!
//! Load slows every node, and must cause no election. So a leader holds a wait against itself only if
//! it is several times as long as a follower's, and against a link only if nothing at all passes, or
//! a follower's has just carried several times as much.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use super::Follower;
use crate::Core;
use crate::core::checkup::Checkup;
use crate::health::{Condition, Serve, WAIT_UNIT};

/// Equal disks differ by up to 2, since a write may wait out the sync before its own.
pub(super) const OUTRUN_FACTOR: u32 = 4;
/// One write to the log can take seven syncs: the one before it, one to end a segment, two for which
/// the log's keeper is making a spare, two to make its own, and its frame's.
const LOG_OUTRUN_FACTOR: u32 = 8;

/// The commit index at the last two of a series of moments.
#[derive(Default)]
pub struct RecentCommits {
    earlier: Option<LogIndex>,
    later: Option<(LogIndex, Duration)>,
}

impl RecentCommits {
    /// Longer than any round trip over which a member can keep up.
    const INTERVAL: Duration = Duration::from_secs(1);

    fn note(&mut self, committed: LogIndex, now: Duration) {
        if self.later.is_none_or(|(_, at)| now >= at + Self::INTERVAL) {
            self.earlier = self.later.replace((committed, now)).map(|(index, _)| index);
        }
    }

    /// Whether `acknowledged` has all that was committed one or two seconds ago.
    pub fn are_within(&self, acknowledged: LogIndex) -> bool {
        self.earlier.is_some_and(|earlier| earlier <= acknowledged)
    }
}

impl Core {
    pub(super) fn note_commit(&mut self) {
        let (now, committed) = (self.cx.now, self.committed());
        let unfinished = committed < self.last_index();
        let commit_time = self.durability.wait_of(committed, now);
        let leading = self.lead();
        leading.recent_commits.note(committed, now);
        if committed > leading.last_commit {
            leading.commit_time = commit_time;
        }
        if committed > leading.last_commit || !unfinished {
            (leading.last_commit, leading.last_commit_at) = (committed, now);
        }
    }

    /// Notes which followers acknowledge nothing new, and whose writes do not arrive.
    pub(super) fn note_standstills(&mut self) {
        let (now, committed) = (self.cx.now, self.committed());
        let blocked =
            Vec::from_iter((self.members.current.voters()).filter(|id| self.misses_writes_of(*id)));
        let leading = self.role.leading_mut().expect("this node leads");
        for (id, follower) in &mut leading.followers {
            if blocked.contains(id) {
                follower.writes_blocked_until = now + self.cx.timing.health.writes_blocked_for;
            }
            let acknowledged = self.raft.matched(*id);
            let still = follower.stands_at.filter(|(at, _)| *at == acknowledged);
            follower.stands_at =
                still.or((acknowledged < committed).then_some((acknowledged, now)));
        }
    }
}

impl<'a> Checkup<'a> {
    /// What a member counts for in a change of membership.
    pub(in crate::core) fn condition(&self, id: NodeId) -> Condition {
        match id == self.cx.config.id {
            true => Condition::Current,
            false => self.follower_health(id).condition(),
        }
    }

    pub(super) fn heard_voters(&self) -> impl Iterator<Item = (NodeId, &Follower)> {
        (self.members.current.voters()).filter_map(|id| Some((id, self.heard_follower(id)?)))
    }

    /// How long after the commit a follower with a disk like this one may take to acknowledge.
    pub(in crate::core) fn sync_patience(&self) -> Duration {
        (self.cx.timing.health.log_stalled_after).max(self.durability.sync_time * OUTRUN_FACTOR)
    }

    /// How long this leader's entries have waited without any being committed. Zero on other nodes.
    pub(in crate::core) fn commit_stall(&self) -> Duration {
        self.leading.map_or(Duration::ZERO, |leading| {
            self.cx.now - leading.last_commit_at
        })
    }

    /// Whether the others commit without this disk, and much sooner. If not, moving would not
    /// help, and the election would stop writes for several syncs.
    pub(in crate::core) fn is_log_outrun(&self) -> bool {
        let stall = self.durability.stall(self.cx.now);
        // The other disks may have stalled just after the last commit.
        let others_time = self
            .leading
            .map(|it| it.commit_time.max(self.commit_stall()));
        stall >= self.cx.timing.health.log_stalled_after
            && self.raft.committed() > self.raft.synced()
            && others_time.is_some_and(|time| time * LOG_OUTRUN_FACTOR <= stall)
    }

    /// Whether a fit voter has applied what this node is stuck at, and has not lately waited nearly as long.
    pub(super) fn applies_faster(&self, id: NodeId) -> bool {
        let own_stall = self.monitors.apply.stall(self.cx.now);
        let ahead = self
            .heard_follower(id)
            .filter(|it| it.applied > self.delivery.applied());
        let headway = ahead.and_then(|follower| follower.headway);
        headway.is_some_and(|it| WAIT_UNIT * it.longest_wait * OUTRUN_FACTOR <= own_stall)
            && self.follower_health(id).is_fit_to_lead()
    }

    pub(in crate::core) fn some_voter_serves(&self) -> bool {
        self.reads.is_current(self.cx)
            || (self.heard_voters())
                .any(|(_, follower)| follower.reported.serves() > Serve::StaleReads)
    }

    /// Whether only small messages pass on links that every majority needs, as when full-sized
    /// packets are dropped.
    pub(in crate::core) fn is_majority_blocked(&self) -> bool {
        let (mut open, mut blocked) = (1, 0);
        for (id, follower) in self.heard_voters() {
            match self.is_blocked(id, follower) {
                true => blocked += 1,
                false => open += 1,
            }
        }
        blocked > 0 && open < self.members.current.majority()
    }

    /// Whether only small messages pass between this leader and a follower, in either direction, or
    /// large ones far more slowly than the follower can send them.
    fn is_blocked(&self, id: NodeId, follower: &Follower) -> bool {
        let patience = self.cx.timing.health.entries_blocked_after;
        let gets_nothing = follower.headway.is_some_and(|headway| headway.gets_nothing);
        // Commits go on without it if the followers whose writes are lost still take entries.
        let is_left_behind =
            (follower.stands_at).is_some_and(|(_, since)| self.cx.now >= since + patience);
        let lacks_entries = is_left_behind
            || (self.commit_stall() >= patience && self.raft.matched(id) < self.raft.last_index());
        (gets_nothing && lacks_entries)
            || self.cx.now < follower.writes_blocked_until
            || self.is_outsent_by(follower)
    }

    /// Whether entries come late to a follower that has itself sent several times as fast as this
    /// leader does to everyone. What the leader writes may wait in its sockets, so what arrives counts too.
    fn is_outsent_by(&self, follower: &Follower) -> bool {
        let followers = self.members.current.voters().count() - 1;
        let rates = follower.headway.zip(self.monitors.links.low_rate());
        rates.is_some_and(|(headway, written)| {
            let sent = written.max(headway.inflow as f64 * followers as f64);
            headway.outflow as f64 > sent * f64::from(OUTRUN_FACTOR)
        })
    }

    /// Whether `id` is blocked, and would win by the votes of blocked followers alone. The other
    /// voters may have longer logs.
    pub(super) fn blocked_voters_could_elect(&self, id: NodeId) -> bool {
        let backers = Vec::from_iter(self.heard_voters().filter_map(|(voter, follower)| {
            let is_no_further = self.raft.matched(voter) <= self.raft.matched(id);
            (is_no_further && self.is_blocked(voter, follower)).then_some(voter)
        }));
        backers.contains(&id) && backers.len() >= self.members.current.majority()
    }

    pub(in crate::core) fn heard_follower(&self, id: NodeId) -> Option<&'a Follower> {
        let follower = self.leading?.followers.get(&id)?;
        (self.cx.now < follower.heard_at? + self.cx.timing.health.follower_timeout)
            .then_some(follower)
    }

    pub(super) fn hears_follower(&self, id: NodeId) -> bool {
        self.heard_follower(id).is_some()
    }
}
