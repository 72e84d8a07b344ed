//! Whom a source feeds when its link cannot carry a copy of the log for every replica that has come.
//!
//! Replicas turn to the followers when their relays fail or are slow. If a follower shared a full link
//! among them all, none would be current, so none could be a relay, and the tiers would never form
//! again. So it takes such *guests* in one at a time, and feeds them only with what its own replicas leave.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_wire::NodeId;

use crate::Listing;
use crate::core::Core;
use crate::tiers::MEMBER_FAN_OUT;

#[derive(Default)]
pub struct Triage {
    next_guest: Duration,
    /// The replicas that get no entries for now.
    pub(super) deferred: BTreeSet<NodeId>,
}

impl Core {
    pub(super) fn poll_triage(&mut self) {
        self.triage.deferred.clear();
        if self.feeds.len() <= MEMBER_FAN_OUT || !self.monitors.transit.is_link_full() {
            return;
        }
        let mut feeds = Vec::from_iter(&self.feeds);
        feeds.sort_by_key(|(id, feed)| (!self.is_place_of(**id), Reverse(feed.acknowledged)));
        let (first, rest) = feeds.split_at(MEMBER_FAN_OUT);
        let late_after = self.timing.replica.feed_late_after;
        let late = (first.iter()).filter(|(_, feed)| feed.delay(self.now) >= late_after);
        if late.count() * 2 > first.len() {
            self.triage.deferred.extend(rest.iter().map(|(id, _)| **id));
        }
    }

    /// Whether this node can feed `replica`, which has asked and has a source that works.
    pub(super) fn accepts(&mut self, replica: NodeId) -> bool {
        if self.is_place_of(replica) {
            return true;
        }
        let is_guest = self.feeds.len() >= MEMBER_FAN_OUT
            && Listing::find(self.topology(), replica).is_some_and(|it| {
                it.wants_assignment && it.source != self.leader().map(|leader| leader.0)
            });
        if !is_guest {
            return self.triage.deferred.is_empty();
        }
        let has_room = self.now >= self.triage.next_guest && !self.monitors.transit.is_link_full();
        if has_room {
            self.triage.next_guest = self.now + self.timing.replica.guest_gap;
        }
        has_room
    }

    fn is_place_of(&self, replica: NodeId) -> bool {
        Listing::find(self.topology(), replica)
            .is_some_and(|listing| listing.assigned_source == Some(self.config.id.0))
    }
}
