//! Each node's link, which its clients share with the replicas that it feeds, and the choice of a source.
//!
//! The leader's arrangement of the tiers is the shipped code. When a replica moves is restated from
//! `feed` in `tidewater-consensus`.

use std::time::Duration;

use rand::{RngExt, seq::IndexedRandom};
use tidewater_consensus::TransitMonitor;

use super::{
    costs,
    world::{STEP, VOTERS, World},
};

/// A feed is one connection among thousands, and wins this part of a link that clients fill.
const FEED_SHARE: f64 = 0.1;
/// Packets wait at most this long. The rest wait in their sockets.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);
/// Events that wait for longer than this are merged.
const LONGEST_HOLD: Duration = Duration::from_secs(3);
/// A replica that is less far behind than this is not catching up.
const CAUGHT_UP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Link {
    /// Bytes a second.
    pub capacity: f64,
    /// The bytes that wait to be sent to clients.
    pub owed: f64,
    pub transit: TransitMonitor,
    /// How many entries have arrived, and how many bytes of the next.
    pub received: usize,
    partial: f64,
    pub source: Option<usize>,
    pub place: Option<usize>,
    /// When the source was last judged, and how far behind the replica then was.
    judged: (Duration, Duration),
    is_too_slow: bool,
    /// A relay that it has left, and until when it stays away.
    shunned: Option<(usize, Duration)>,
}

impl Link {
    pub fn shunned(&self, now: Duration) -> Option<usize> {
        let shunned = self.shunned.filter(|&(_, until)| now < until);
        shunned.map(|(relay, _)| relay)
    }
}

impl World {
    pub fn starve_links(&mut self, (least, most): (f64, f64)) {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            node.link.capacity = match index < VOTERS {
                true => costs::LINK_BYTES_PER_SECOND * (1.0 - least),
                false => {
                    costs::LINK_BYTES_PER_SECOND * (1.0 - self.random.random_range(least..=most))
                }
            };
        }
    }

    /// Sends one step's worth over a node's link: first to its clients, and then to its replicas.
    pub fn carry(&mut self, index: usize) {
        if index < VOTERS || self.setting.withheld.is_none() {
            self.nodes[index].link.received = self.log.len();
        }
        if self.setting.withheld.is_none() {
            return;
        }
        let is_fed =
            |&it: &usize| self.nodes[it].link.source == Some(index) && !self.nodes[it].is_dead;
        let mut fed = Vec::from_iter((VOTERS..self.nodes.len()).filter(is_fed));
        let start_writes = self.log.last().map_or(0, |entry| entry.start_writes);
        let node = &mut self.nodes[index];
        let events = f64::from(node.sessions) * f64::from(start_writes) * costs::EVENT_BYTES;
        let link = &mut node.link;
        link.owed = (link.owed + events).min(link.capacity * LONGEST_HOLD.as_secs_f64());
        let budget = link.capacity * STEP.as_secs_f64();
        let mut for_feeds = (budget - link.owed).max(budget * FEED_SHARE * fed.len().min(4) as f64);
        let for_clients = budget - for_feeds;

        let feeds_own_first = self.setting.relief.feeds_own_replicas_first;
        let is_first =
            |world: &Self, it: usize| feeds_own_first && world.nodes[it].link.place == Some(index);
        fed.sort_by_key(|&it| (!is_first(self, it), self.feed_lag(it)));
        let first = fed.iter().filter(|&&it| is_first(self, it)).count();
        for (at, &replica) in fed.iter().enumerate() {
            let sharers = if at < first { first } else { fed.len() } - at;
            for_feeds -= self.feed(replica, index, for_feeds / sharers as f64);
        }
        let link = &mut self.nodes[index].link;
        link.owed = (link.owed - for_clients - for_feeds).max(0.0);
        let of_feeds = STEP * u32::from(!fed.is_empty() && for_feeds < 1.0);
        let queue = Duration::from_secs_f64(link.owed / link.capacity) + of_feeds;
        link.transit.network_queue = queue.min(LONGEST_QUEUE);
        link.transit.observe(self.now, STEP, Duration::ZERO);
    }

    /// Sends `replica` up to `bytes` of the entries that `source` has. Returns the bytes sent.
    fn feed(&mut self, replica: usize, source: usize, bytes: f64) -> f64 {
        let available = self.nodes[source].link.received;
        let link = &mut self.nodes[replica].link;
        link.partial += bytes;
        while link.received < available {
            let size = self.log[link.received].bytes();
            if link.partial < size {
                return bytes;
            }
            (link.received, link.partial) = (link.received + 1, link.partial - size);
        }
        bytes - std::mem::take(&mut link.partial).min(bytes)
    }

    fn feed_lag(&self, node: usize) -> Duration {
        let next = self.log.get(self.nodes[node].link.received);
        next.map_or(Duration::ZERO, |entry| self.now - entry.committed_at)
    }

    /// Call it for each live replica once a heartbeat.
    pub fn choose_source(&mut self, replica: usize) {
        let (now, timing, relief) = (self.now, self.timing.replica, self.setting.relief);
        let followers = (0..VOTERS).filter(|&it| it != self.leader && !self.nodes[it].is_dead);
        let follower = *Vec::from_iter(followers)
            .choose(&mut self.random)
            .expect("most voters live");
        let (lag, link) = (self.feed_lag(replica), &self.nodes[replica].link);
        let Some(source) = link.source.filter(|&it| !self.nodes[it].is_dead) else {
            return self.link(replica, follower);
        };
        let is_relayed = source >= VOTERS;
        let timeout = match is_relayed && relief.leaves_relays_early {
            true => timing.relay_timeout,
            false => timing.source_timeout,
        };
        let link = &mut self.nodes[replica].link;
        if lag < timeout {
            (link.judged, link.is_too_slow) = (link.judged.max((now - lag, Duration::ZERO)), false);
        } else if now >= link.judged.0 + timeout {
            (link.judged, link.is_too_slow) = ((now, lag), lag >= link.judged.1);
        }
        let link = &self.nodes[replica].link;
        let must_leave = link.is_too_slow || !self.nodes[source].is_serving;
        let may_return = must_leave || lag < CAUGHT_UP || !relief.leaves_relays_early;
        let place = (link.place).filter(|&it| it != source && Some(it) != link.shunned(now));
        let is_full =
            relief.feeds_own_replicas_first && self.nodes[follower].link.transit.is_link_full();
        let better = (place.filter(|_| may_return).into_iter())
            .chain((must_leave && is_relayed && !is_full).then_some(follower))
            .find(|&it| self.is_ready_for(replica, it));
        if let Some(better) = better {
            if link.is_too_slow && is_relayed {
                self.nodes[replica].link.shunned = Some((source, now + timing.min_shun));
                self.outcome.relays_left += 1;
            }
            self.link(replica, better);
        }
    }

    fn is_ready_for(&self, replica: usize, source: usize) -> bool {
        let mut upstream = std::iter::successors(Some(source), |&it| self.nodes[it].link.source);
        self.nodes[source].is_serving
            && self.feed_lag(source) < self.timing.replica.source_silent_after
            && upstream.all(|it| it != replica)
    }

    fn link(&mut self, replica: usize, source: usize) {
        let judged = (self.now, self.feed_lag(replica));
        let link = &mut self.nodes[replica].link;
        (link.source, link.judged, link.is_too_slow) = (Some(source), judged, false);
    }
}
