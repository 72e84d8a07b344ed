//! Whom a source feeds when its link cannot carry a copy of the log for every replica that has come.
//!
//! Replicas turn to the followers when their relays fail or are slow. If a follower shared a full link
//! among them all, none would be current, so none could be a relay, and the tiers would never form
//! again. So it takes such *guests* in one at a time, and feeds them only with what its own replicas leave.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_wire::NodeId;

use super::feeds::Feeds;
use crate::Listing;
use crate::context::Context;
use crate::tiers::MEMBER_FAN_OUT;

/// A guest waits this many source timeouts for its host. One that is about to catch up would only lose time by moving.
const GUEST_PATIENCE: u32 = 4;

#[derive(Default)]
pub struct Triage {
    next_guest: Duration,
    lagging: BTreeMap<NodeId, Laggard>,
    /// The replicas that get no entries for now.
    pub deferred: BTreeSet<NodeId>,
}

/// A guest that does not serve, and asks to move here.
struct Laggard {
    asked_at: Duration,
    /// How many of its source's replicas did not serve then.
    crowd: usize,
    /// When it first asked, or that crowd last shrank.
    waits_since: Duration,
}

impl Feeds {
    pub fn poll_triage(&mut self, cx: &Context, topology: &[Listing], is_link_full: bool) {
        self.triage.deferred.clear();
        if self.by_replica.len() <= MEMBER_FAN_OUT || !is_link_full {
            return;
        }
        let mut feeds = Vec::from_iter(&self.by_replica);
        feeds.sort_by_key(|(id, feed)| {
            (!is_place_of(cx, topology, **id), Reverse(feed.acknowledged))
        });
        let (first, rest) = feeds.split_at(MEMBER_FAN_OUT);
        let late_after = cx.timing.replica.feed_late_after;
        let late = (first.iter()).filter(|(_, feed)| feed.delay(cx.now) >= late_after);
        if late.count() * 2 > first.len() {
            self.triage.deferred.extend(rest.iter().map(|(id, _)| **id));
        }
    }

    /// Whether this node can feed `replica`, which has asked and has a source that works.
    pub fn accepts(
        &mut self,
        cx: &Context,
        topology: &[Listing],
        is_link_full: bool,
        leader: Option<NodeId>,
        replica: NodeId,
    ) -> bool {
        if is_place_of(cx, topology, replica) {
            return true;
        }
        let is_guest = self.by_replica.len() >= MEMBER_FAN_OUT
            && Listing::find(topology, replica).is_some_and(|it| {
                it.wants_assignment && it.source != leader.map(|leader| leader.0)
            });
        if !is_guest {
            return self.triage.deferred.is_empty();
        }
        let timing = cx.timing.replica;
        let has_room = cx.now >= self.triage.next_guest
            && (!is_link_full || self.can_rescue(cx, topology, replica));
        if has_room {
            // On a full link, the last guest's effect on the feeds must show before the next comes.
            let gap = if is_link_full {
                timing.source_timeout
            } else {
                timing.guest_gap
            };
            self.triage.next_guest = cx.now + gap;
        }
        has_room
    }

    /// Whether `replica` has stopped serving in its own place, or long ago as a guest, while most others
    /// serve and every feed here is prompt. The link's queue is then other traffic's, and the replica must
    /// not stay behind a slow source for as long as that lasts.
    fn can_rescue(&mut self, cx: &Context, topology: &[Listing], replica: NodeId) -> bool {
        let has_waited_in_vain = self.has_waited_in_vain(cx, topology, replica);
        let others = topology
            .iter()
            .filter(|it| it.is_replica && it.id != replica.0);
        let most_serve = others.clone().filter(|it| it.is_serving).count() * 2 > others.count();
        let is_stranded = |it: &Listing| !it.is_serving && it.source == it.assigned_source;
        let late_after = cx.timing.replica.feed_late_after;
        Listing::find(topology, replica).is_some_and(|it| has_waited_in_vain || is_stranded(it))
            && most_serve
            && (self.by_replica.values()).all(|feed| feed.delay(cx.now) < late_after)
    }

    /// Whether `replica` has long been asking without serving, while its source has brought no other
    /// replica back. A source that is only crowded does, one after another.
    fn has_waited_in_vain(&mut self, cx: &Context, topology: &[Listing], replica: NodeId) -> bool {
        let (now, timeout) = (cx.now, cx.timing.replica.source_timeout);
        let lags = |it: &&Listing| it.is_replica && !it.is_serving;
        let own = Listing::find(topology, replica).filter(lags);
        let crowd = own.map(|own| {
            let laggards = topology.iter().filter(lags);
            laggards.filter(|it| it.source == own.source).count()
        });
        let lagging = &mut self.triage.lagging;
        lagging.retain(|_, it| now < it.asked_at + 2 * timeout);
        let earlier = lagging.remove(&replica);
        crowd.is_some_and(|crowd| {
            let waits_since =
                (earlier.filter(|it| it.crowd <= crowd)).map_or(now, |it| it.waits_since);
            let laggard = Laggard {
                asked_at: now,
                crowd,
                waits_since,
            };
            lagging.insert(replica, laggard);
            now >= waits_since + GUEST_PATIENCE * timeout
        })
    }
}

fn is_place_of(cx: &Context, topology: &[Listing], replica: NodeId) -> bool {
    Listing::find(topology, replica)
        .is_some_and(|listing| listing.assigned_source == Some(cx.config.id.0))
}
