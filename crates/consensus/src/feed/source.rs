//! Which node a replica copies from.
//!
//! A source that has failed is replaced at once, by the best that has not been tried. One that
//! works is left only for a better one that has just said that it is ready. A source that is still
//! recovering would stall the replica's clients, and then have a log that starts too late for it.
//!
//! One that feeds a replica too slowly is left for any follower or replica that is ready, and is then
//! shunned for a while. So a replica whose own link is at fault tries each of them once, and stays.
//!
//! One that has lost this replica's writes would pass any small test. So it is the last choice, and
//! no place to move to, until it has answered a large message.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewater_wire::{LogIndex, NodeId};

use super::{MAX_HOPS, first_window};
use crate::context::Context;
use crate::log::weight;
use crate::proto::{self, Body, PADDING_BYTES, Pull};
use crate::raft::Raft;
use crate::voter::reads::Reads;
use crate::voter::sites::Sites;
use crate::{Event, Listing, Membership};

/// A pull after this index only asks whether its receiver would make a good source. No log gets
/// so far.
pub const ENQUIRY: u64 = 1 << 62;

#[derive(Default)]
pub struct Source {
    preferred: Vec<NodeId>,
    /// Those that have failed since one last worked.
    tried: BTreeSet<NodeId>,
    link: Option<Link>,
    next_enquiry: Duration,
    rests_until: Duration,
    /// Until when, and for how long. Each is remembered for as long again.
    shunned: BTreeMap<NodeId, (Duration, Duration)>,
    /// Those that have lost this replica's writes, and when to send each padding next.
    deaf: BTreeMap<NodeId, Duration>,
}

struct Link {
    peer: NodeId,
    since: Duration,
    heard_at: Option<Duration>,
    /// When it last sent entries or a piece of them, or offered a snapshot.
    fed_at: Duration,
    doubted: bool,
    /// Taken in place of one that had not failed.
    by_choice: bool,
    /// What it last said of itself.
    unready: bool,
    hears_no_writes: bool,
    via: Vec<u64>,
    /// Oldest first, and at most one for each heartbeat.
    awaited: Vec<Awaited>,
    /// The last entry that was awaited took too long, and the replica gained no ground meanwhile.
    is_too_slow: bool,
    next_pull: Duration,
    /// By the caller's clock, which counts this node's pauses, as the source's does.
    pulled_at: Duration,
    rewind: bool,
    next_rewind: Duration,
    unacknowledged_bytes: usize,
    /// How many bytes the source now lets be in flight.
    window: usize,
    /// The entry that the feed's next message should follow.
    fed_through: u64,
}

/// All that a replica looks at to choose its source, and to pull from it.
pub struct Chooser<'a> {
    pub cx: &'a mut Context,
    pub raft: &'a Raft,
    pub members: &'a Membership,
    pub reads: &'a Reads,
    pub sites: &'a Sites,
    pub topology: &'a [Listing],
    /// Its own apply or disk is behind, so a late entry says nothing of the source.
    pub is_busy: bool,
}

/// An entry that was known to be committed at this time, when the replica lacked so many.
#[derive(Clone, Copy)]
struct Awaited {
    index: LogIndex,
    since: Duration,
    lacking: u64,
}

/// From the best source to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// Preferred, and in its own site.
    Near,
    Preferred,
    StandIn,
    Leader,
}

impl Source {
    pub fn peer(&self) -> Option<NodeId> {
        self.link.as_ref().map(|link| link.peer)
    }

    pub fn prefer(&mut self, sources: Vec<NodeId>) {
        // Sources become known only after the start. A member that was picked meanwhile would have
        // to send every new replica its snapshot.
        if self.preferred.is_empty() && !sources.is_empty() {
            (self.link).take_if(|link| link.heard_at.is_none() && !sources.contains(&link.peer));
        }
        self.preferred = sources;
    }

    /// Takes note of a feed, and has it rewound if it leaves a gap. False unless it is the source's.
    pub fn hear(
        &mut self,
        cx: &Context,
        from: NodeId,
        feed: &proto::Feed,
        committed: LogIndex,
    ) -> bool {
        let Some(link) = self.link.as_mut().filter(|link| link.peer == from) else {
            return false;
        };
        link.hear(feed, cx.now);
        link.count_bytes(feed, first_window(cx.config.limits));
        if feed.after > committed.0 && cx.now >= link.next_rewind {
            (link.rewind, link.next_pull) = (true, cx.now);
            link.next_rewind = cx.now + cx.config.heartbeat * 2;
        }
        true
    }

    /// When the source was taken, once it has answered.
    pub fn linked_at(&self) -> Option<Duration> {
        let link = self.link.as_ref()?;
        link.heard_at.and(Some(link.since))
    }

    /// The nodes that entries pass on their way here, nearest first.
    pub fn via(&self) -> Vec<u64> {
        (self.link.as_ref()).map_or_else(Vec::new, |link| [&[link.peer.0], &link.via[..]].concat())
    }

    /// Whether this replica has lost its source, and the next has not answered or is no better off. A
    /// source that merely waits for an election, or has a full link, is still in reach.
    pub fn is_lost(&self, cx: &Context, reads: &Reads) -> bool {
        let patience = cx.timing.replica.source_silent_after + cx.timing.health.read_probe_gap;
        let is_useless = |link: &Link| match link.heard_at {
            None => link.fed_at == link.since,
            Some(_) => link.unready,
        };
        reads.current_at.is_some()
            && cx.now >= reads.confirmed_at + patience
            && self.link.as_ref().is_none_or(is_useless)
    }

    fn shuns(&self, peer: NodeId, now: Duration) -> bool {
        (self.shunned.get(&peer)).is_some_and(|(until, _)| now < *until)
    }

    pub fn note_snapshot_offer(&mut self, peer: NodeId, now: Duration) {
        if let Some(link) = self.link.as_mut().filter(|link| link.peer == peer) {
            (link.fed_at, link.awaited, link.is_too_slow) = (now, Vec::new(), false);
        }
    }

    pub fn note_trickle(&mut self, peer: NodeId, now: Duration) {
        if let Some(link) = self.link.as_mut().filter(|link| link.peer == peer) {
            link.fed_at = now;
        }
    }

    pub fn note_padding_passed(&mut self, peer: NodeId) {
        self.deaf.remove(&peer);
    }

    pub fn doubt(&mut self, peer: NodeId) {
        if let Some(link) = &mut self.link {
            link.doubted |= link.peer == peer;
        }
    }
}

impl Link {
    /// A message that does not follow the last begins a new feed, which has only the first window.
    fn count_bytes(&mut self, feed: &proto::Feed, first_window: usize) {
        let through = feed.after + feed.entries.len() as u64;
        if std::mem::replace(&mut self.fed_through, through) != feed.after {
            (self.window, self.unacknowledged_bytes) = (first_window, 0);
        }
        let weights = feed.entries.iter().map(|entry| weight(&entry.data));
        self.unacknowledged_bytes += weights.sum::<usize>();
    }

    fn hear(&mut self, feed: &proto::Feed, now: Duration) {
        (self.heard_at, self.doubted, self.unready) = (Some(now), false, feed.unready);
        self.via.clone_from(&feed.via);
        self.hears_no_writes = feed.is_unheard;
        if !feed.entries.is_empty() {
            self.fed_at = now;
        }
    }
}

impl Chooser<'_> {
    /// Moves to `from`, if its answer to an enquiry shows it to be ready and better.
    pub fn consider(&mut self, source: &mut Source, from: NodeId, answer: &proto::Feed) {
        if !answer.unready
            && answer.leader().is_some()
            && !self.is_dead_end(&answer.via)
            && answer.base <= self.raft.committed().0
            && self.better_sources(source).contains(&from)
        {
            self.cx.count(Event::SourceChanged);
            let left = source.link.replace(self.link_to(from, true));
            if let Some(left) = left.filter(|left| left.is_too_slow && !left.unready) {
                self.shun(source, left.peer);
            }
        }
    }

    pub fn poll(&mut self, source: &mut Source) {
        if (source.link.as_ref()).is_none_or(|link| self.has_failed(link)) {
            self.replace_source(source);
        }
        if let Some(link) = &mut source.link {
            self.time_feed(link);
        }
        if self.cx.now >= source.next_enquiry
            && let Some(&peer) = self.better_sources(source).choose(&mut self.cx.rng)
        {
            // One at a time, or every replica would go to whichever answers first.
            source.next_enquiry = self.cx.now + self.cx.config.heartbeat;
            self.pull(peer, ENQUIRY, false);
        }
        self.try_deaf_sources(source);
        if let Some(link) = &mut source.link
            && (self.cx.is_due(link.next_pull) || link.unacknowledged_bytes > link.window / 4)
        {
            link.window =
                (link.window + link.unacknowledged_bytes).min(self.cx.config.limits.window);
            // The source drops a paused replica's feed, and the next begins with a small window.
            let silence = self.cx.callers_now - link.pulled_at;
            link.pulled_at = self.cx.callers_now;
            if link.rewind || silence >= self.cx.timing.replica.feed_lapse / 2 {
                link.window = first_window(self.cx.config.limits);
            }
            link.next_pull = self.cx.now + self.cx.config.heartbeat;
            link.unacknowledged_bytes = 0;
            let rewind = std::mem::take(&mut link.rewind);
            self.pull(link.peer, self.raft.committed().0, rewind);
        }
    }

    fn try_deaf_sources(&mut self, source: &mut Source) {
        let due = (source.deaf.iter_mut()).filter(|(_, next_try)| self.cx.now >= **next_try);
        for (&peer, next_try) in Vec::from_iter(due) {
            *next_try = self.cx.now + self.cx.timing.replica.source_timeout;
            self.cx.send(peer, Body::padding(PADDING_BYTES));
        }
    }

    fn pull(&mut self, from: NodeId, after: u64, rewind: bool) {
        let members = self.members.version;
        let pull = Pull {
            after,
            rewind,
            members,
        };
        self.cx.send(from, Body::Pull(pull));
    }

    fn has_failed(&self, link: &Link) -> bool {
        let silence = if link.doubted {
            self.cx.config.heartbeat / 2
        } else {
            self.cx.timing.replica.source_silent_after
        };
        // The first message of a backlog is large, and can take longer than that to arrive whole.
        let heard_at = link.heard_at.unwrap_or(link.since).max(link.fed_at);
        // A replica that is catching up stays put, since only this source keeps the log for it.
        let fed_at = link.fed_at.max(self.reads.current_at.unwrap_or_default());
        let useful_at = fed_at.min(link.since.max(self.reads.confirmed_at));
        self.cx.now >= heard_at.max(self.reads.confirmed_at) + silence
            || self.cx.now >= useful_at + self.cx.timing.replica.source_timeout
            || self.is_dead_end(&link.via)
            || link.hears_no_writes
    }

    /// Whether this replica's writes would never reach the leader through a source with this `via`.
    fn is_dead_end(&self, via: &[u64]) -> bool {
        via.len() >= MAX_HOPS || via.contains(&self.cx.config.id.0)
    }

    fn time_feed(&self, link: &mut Link) {
        let (index, committed) = (self.reads.confirmed_index, self.raft.committed());
        let next = Awaited {
            index,
            since: self.cx.now,
            lacking: index.0.saturating_sub(committed.0),
        };
        let timed = link.awaited.len();
        (link.awaited).retain(|it| committed < it.index && !self.is_busy);
        link.is_too_slow &= link.awaited.len() == timed;
        if let Some(oldest) = link.awaited.first()
            && self.cx.now >= oldest.since + self.cx.timing.replica.source_timeout
        {
            link.is_too_slow = next.lacking >= oldest.lacking;
            link.awaited.clear();
        }
        // Several are timed at once, or one that came just in time would put off the verdict until the
        // replica had stopped serving.
        if (link.awaited.last()).is_none_or(|it| self.cx.now >= it.since + self.cx.config.heartbeat)
        {
            link.awaited.push(next);
        }
    }

    fn shun(&mut self, source: &mut Source, peer: NodeId) {
        tracing::warn!(source = %peer, "leaving a source that feeds this replica too slowly");
        self.cx.count(Event::SourceShunned);
        let (now, timing) = (self.cx.now, self.cx.timing.replica);
        source
            .shunned
            .retain(|_, (until, span)| now < *until + *span);
        let doubled = source.shunned.get(&peer).map(|(_, span)| *span * 2);
        let span = doubled
            .unwrap_or_default()
            .clamp(timing.min_shun, timing.max_shun);
        source.shunned.insert(peer, (now + span, span));
    }

    fn replace_source(&mut self, source: &mut Source) {
        if let Some(link) = source.link.take() {
            self.cx.count(Event::SourceChanged);
            if self.reads.current_at > Some(link.since) {
                source.tried.clear();
            }
            source.tried.insert(link.peer);
            if link.hears_no_writes {
                source.deaf.insert(link.peer, self.cx.now);
            }
            // A node that can answer but cannot feed would otherwise draw it back at once.
            let rest = self.cx.timing.replica.move_cooldown;
            if link.by_choice && !link.doubted && self.cx.now < link.since + rest {
                // Replicas that made a loop by moving together must not do so again.
                source.rests_until = self.cx.now + rest.mul_f64(self.cx.rng.random_range(0.5..1.0));
            }
        }
        let mut untried = self.ranked_sources(source);
        untried.retain(|(_, id)| !source.tried.contains(id));
        let order = |&(rank, id): &(Rank, NodeId)| {
            (
                source.deaf.contains_key(&id),
                rank,
                !self.sites.is_neighbour(self.cx, self.topology, id),
            )
        };
        let best = untried.iter().map(order).min();
        untried.retain(|source| Some(order(source)) == best);
        match untried.choose(&mut self.cx.rng) {
            Some(&(_, peer)) => source.link = Some(self.link_to(peer, false)),
            None => source.tried.clear(),
        }
    }

    fn link_to(&self, peer: NodeId, by_choice: bool) -> Link {
        assert_ne!(peer, self.cx.config.id, "a replica cannot feed itself");
        tracing::debug!(source = %peer, "copying entries");
        Link {
            peer,
            since: self.cx.now,
            heard_at: None,
            fed_at: self.cx.now,
            doubted: false,
            by_choice,
            unready: false,
            hears_no_writes: false,
            via: Vec::new(),
            awaited: Vec::new(),
            is_too_slow: false,
            next_pull: self.cx.now,
            pulled_at: self.cx.callers_now,
            rewind: true,
            next_rewind: self.cx.now + self.cx.config.heartbeat,
            unacknowledged_bytes: 0,
            window: first_window(self.cx.config.limits),
            fed_through: 0,
        }
    }

    fn rank(&self, source: &Source, id: NodeId) -> Rank {
        if Some(id) == self.raft.leader() {
            Rank::Leader
        } else if source.preferred.contains(&id) {
            match self.sites.is_neighbour(self.cx, self.topology, id) {
                true => Rank::Near,
                false => Rank::Preferred,
            }
        } else {
            Rank::StandIn
        }
    }

    fn ranked_sources(&self, source: &Source) -> Vec<(Rank, NodeId)> {
        let members = self.members.members.keys();
        let known: BTreeSet<_> = source.preferred.iter().chain(members).copied().collect();
        let others = known.into_iter().filter(|id| *id != self.cx.config.id);
        others.map(|id| (self.rank(source, id), id)).collect()
    }

    /// Those to move to, if they are ready.
    fn better_sources(&self, source: &Source) -> Vec<NodeId> {
        let Some(link) = &source.link else {
            return Vec::new();
        };
        let is_late =
            link.heard_at.is_none() && self.cx.now >= link.fed_at + self.cx.config.heartbeat;
        let present = self.rank(source, link.peer);
        let must_beat = match link.unready || is_late {
            _ if link.is_too_slow => Rank::Leader,
            true if self.reads.is_current(self.cx) => Rank::Leader,
            // After a blackout the members are ready first, and must not draw the replicas that name another.
            true => present.max(Rank::StandIn),
            false if present == Rank::Near || self.cx.now < source.rests_until => {
                return Vec::new();
            }
            false => present,
        };
        let ranked = self.ranked_sources(source).into_iter();
        let better = ranked.filter(|(rank, id)| *rank < must_beat && *id != link.peer);
        // A source that is not ready is worse than a slow one.
        let is_shunned = |id| !link.unready && source.shuns(id, self.cx.now);
        better
            .filter(|(_, id)| !source.deaf.contains_key(id))
            .filter(|&(_, id)| !is_shunned(id))
            .map(|(_, id)| id)
            .collect()
    }
}
