//! Which voters of a preferred [site](crate::sites) are ready to take over from this leader.
//!
//! The leader works, so there is no hurry, and a successor must be beyond doubt. For three seconds on
//! end it must have found no symptom in itself, been answered promptly by a majority, and kept up
//! with the log.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use crate::Core;
use crate::core::checkup::Checkup;
use crate::health::Report;

/// A leader's record of whether one voter could take over.
#[derive(Default)]
pub struct Readiness {
    /// What the voter's last probe said.
    pub volunteers: bool,
    /// The entry that it is to acknowledge next, and since when.
    awaited: (LogIndex, Duration),
    ready_since: Option<Duration>,
}

impl Core {
    /// A leader does this each heartbeat.
    pub(in crate::core) fn review_readiness(&mut self) {
        let (now, last, max_lag) = (
            self.cx.now,
            self.last_index(),
            self.cx.timing.site.max_log_lag,
        );
        for id in self.other_voters() {
            let is_healthy = self.checkup().follower_health(id) == Report::default()
                && (self.monitors.links.well_linked_peers(now)).any(|peer| peer == id);
            let acknowledged = self.acknowledged_by(id);
            let readiness = &mut self.follower(id).readiness;
            if acknowledged >= readiness.awaited.0 {
                readiness.awaited = (last, now);
            }
            let is_ready =
                is_healthy && readiness.volunteers && now < readiness.awaited.1 + max_lag;
            readiness.ready_since = is_ready.then(|| readiness.ready_since.unwrap_or(now));
        }
    }
}

impl Checkup<'_> {
    /// The priority of this voter's site, or zero unless the voter is ready now.
    pub(super) fn priority_as_successor(&self, id: NodeId) -> usize {
        (self.ready_since(id)).map_or(0, |_| self.sites.voters.priority(id))
    }

    /// Whether this voter's site is preferred to the leader's, and it has been ready for long enough.
    pub(super) fn is_ready_in_better_site(&self, id: NodeId) -> bool {
        self.priority_as_successor(id) > self.sites.voters.priority(self.cx.config.id)
            && (self.ready_since(id))
                .is_some_and(|at| self.cx.now >= at + self.cx.timing.site.ready_for)
    }

    fn ready_since(&self, id: NodeId) -> Option<Duration> {
        self.heard_follower(id)?.readiness.ready_since
    }
}
