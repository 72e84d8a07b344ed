//! Replicas: nodes outside the membership that copy committed entries from one source.
//!
//! ```text
//!   leader ── follower ─┬─ replica ── replica      entries and confirmations flow right;
//!                       └─ replica                 batches, reads and load reports flow left
//! ```
//!
//! A replica pulls about once a heartbeat, and in between its source pushes entries as they
//! commit, within a window. Committed entries are the same everywhere, so any source will do and
//! nobody waits for a replica. It moves on when its source is silent, fails to keep it current, or
//! turns out to be the leader, which feeds replicas only when no other node does.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tidewater_wire::{LogIndex, NodeId};

use super::transport::numbered;
use super::{Core, SILENT_HEARTBEATS};
use crate::flow::Window;
use crate::log::{Unreadable, weight};
use crate::proto::{self, Body, Pull};
use crate::{Entry, Event};

/// How long a source gets to make its replica current, in election timeouts.
const SOURCE_TIMEOUTS: u32 = 2;
/// How long a replica stays with the leader before it tries the other members again, likewise.
const LAST_RESORT_TIMEOUTS: u32 = 10;

/// A replica's side.
#[derive(Default)]
pub struct Source {
    preferred: Vec<NodeId>,
    /// Those that have failed since one last worked.
    tried: BTreeSet<NodeId>,
    link: Option<Link>,
}

struct Link {
    peer: NodeId,
    since: Duration,
    heard_at: Duration,
    /// When it last sent entries, or offered a snapshot.
    fed_at: Duration,
    doubted: bool,
    last_resort: bool,
    /// Chosen before any of the preferred sources was known.
    stopgap: bool,
    next_pull: Duration,
    rewind: bool,
    next_rewind: Duration,
    unacknowledged_bytes: usize,
}

/// A source's side, for one replica.
pub struct Feed {
    acknowledged: LogIndex,
    sent: LogIndex,
    in_flight: Window,
    heard_at: Duration,
    owes_reply: bool,
}

impl Source {
    pub fn peer(&self) -> Option<NodeId> {
        self.link.as_ref().map(|link| link.peer)
    }

    pub fn note_snapshot_offer(&mut self, peer: NodeId, now: Duration) {
        if let Some(link) = self.link.as_mut().filter(|link| link.peer == peer) {
            link.fed_at = now;
        }
    }

    pub fn doubt(&mut self, peer: NodeId) {
        if let Some(link) = &mut self.link {
            link.doubted |= link.peer == peer;
        }
    }
}

impl Feed {
    pub fn needs(&self) -> LogIndex {
        self.acknowledged.next()
    }
}

impl Core {
    /// For a replica: the members or replicas to prefer as its source. It falls back on all members.
    pub fn set_sources(&mut self, sources: Vec<NodeId>) {
        if let Some(source) = &mut self.source {
            source.preferred = sources;
        }
    }

    pub(super) fn poll_source(&mut self) {
        let Some(mut source) = self.source.take() else {
            return;
        };
        let link = source.link.as_ref();
        if link.is_none_or(|link| self.has_failed(link) || self.has_better(link, &source.preferred))
        {
            self.choose_source(&mut source, |_| true);
        } else if link.is_some_and(|link| self.burdens_leader(link)) {
            // Another replica may be fed through this one, and a working link is not worth a loop.
            let members = self.members.current.members.clone();
            self.choose_source(&mut source, |id| members.contains_key(id));
        }
        if let Some(link) = &mut source.link
            && (self.is_due(link.next_pull)
                || link.unacknowledged_bytes >= self.config.limits.window / 4)
        {
            link.next_pull = self.now + self.config.heartbeat;
            link.unacknowledged_bytes = 0;
            let (rewind, members) = (
                std::mem::take(&mut link.rewind),
                self.members.current.version,
            );
            self.send(
                link.peer,
                Body::Pull(Pull {
                    after: self.committed().0,
                    rewind,
                    members,
                }),
            );
        }
        self.source = Some(source);
    }

    /// Sources become known one by one as they answer. Staying with the member that stood in would
    /// put a second tier of replicas on the voters. The wait lets that member turn out to be one.
    fn has_better(&self, link: &Link, preferred: &[NodeId]) -> bool {
        link.stopgap
            && !preferred.is_empty()
            && !preferred.contains(&link.peer)
            && self.now >= link.since + self.config.heartbeat
    }

    fn burdens_leader(&self, link: &Link) -> bool {
        let stay = match link.last_resort {
            true => self.config.election_timeout * LAST_RESORT_TIMEOUTS,
            false => Duration::ZERO,
        };
        self.leader() == Some(link.peer) && self.now >= link.since + stay
    }

    fn has_failed(&self, link: &Link) -> bool {
        let (heartbeat, timeout) = (self.config.heartbeat, self.config.election_timeout);
        let silence = if link.doubted {
            heartbeat / 2
        } else {
            heartbeat * (SILENT_HEARTBEATS + 2)
        };
        // A replica that is catching up stays put, since only this source keeps the log for it.
        let fed_at = link.fed_at.max(self.reads.current_at.unwrap_or_default());
        let useful_at = fed_at.min(link.since.max(self.reads.confirmed_at));
        self.now >= link.heard_at.max(self.reads.confirmed_at) + silence
            || self.now >= useful_at + timeout * SOURCE_TIMEOUTS
    }

    fn choose_source(&mut self, source: &mut Source, is_allowed: impl Fn(&NodeId) -> bool) {
        let leader = self.leader();
        if let Some(link) = source.link.take() {
            self.count(Event::SourceChanged);
            if self.reads.current_at > Some(link.since) {
                source.tried.clear();
            }
            if Some(link.peer) != leader || link.last_resort && !source.tried.is_empty() {
                source.tried.insert(link.peer);
            }
        }
        let members: Vec<_> = self.members.current.members.keys().copied().collect();
        for (candidates, last_resort) in [
            (&source.preferred, false),
            (&members, false),
            (&members, true),
        ] {
            let usable = |id: &NodeId| {
                *id != self.config.id
                    && is_allowed(id)
                    && !source.tried.contains(id)
                    && (last_resort || Some(*id) != leader)
            };
            let candidates: Vec<_> = candidates.iter().copied().filter(usable).collect();
            if let Some(&peer) = candidates.choose(&mut self.rng) {
                tracing::debug!(source = %peer, "copying entries");
                source.link = Some(Link {
                    peer,
                    since: self.now,
                    heard_at: self.now,
                    fed_at: self.now,
                    doubted: false,
                    last_resort,
                    stopgap: source.preferred.is_empty(),
                    next_pull: self.now,
                    rewind: true,
                    next_rewind: self.now + self.config.heartbeat,
                    unacknowledged_bytes: 0,
                });
                return;
            }
        }
        source.tried.clear();
    }

    pub(super) fn handle_feed(&mut self, from: NodeId, feed: proto::Feed) {
        let (now, committed) = (self.now, self.committed().0);
        let link = self.source.as_mut().and_then(|source| source.link.as_mut());
        let Some(link) = link.filter(|link| link.peer == from) else {
            return;
        };
        (link.heard_at, link.doubted) = (now, false);
        if !feed.entries.is_empty() {
            link.fed_at = now;
        }
        link.unacknowledged_bytes += feed
            .entries
            .iter()
            .map(|entry| weight(&entry.data))
            .sum::<usize>();
        let after_gap = feed.after > committed;
        if after_gap && now >= link.next_rewind {
            (link.rewind, link.next_pull, link.next_rewind) =
                (true, now, now + self.config.heartbeat * 2);
        }
        // A term that elected nobody is forgotten if the one voter that knew it loses its disk.
        let finds_leader = self.leader().is_none() && feed.leader != raft::INVALID_ID;
        let (_, committed_term) = self.raft.raft_log.commit_info();
        if (feed.term >= self.raft.term || finds_leader && feed.term >= committed_term)
            && (feed.term, feed.leader) != (self.raft.term, self.raft.leader_id)
        {
            self.raft.become_follower(feed.term, feed.leader);
        }
        if let Some(mark) = feed.mark {
            let entries = if mark.index == feed.after {
                &feed.entries[..]
            } else {
                &[]
            };
            if self.is_contradicted(mark, entries) {
                return self.dispute();
            }
        }
        // A source that is behind, in an earlier term, shows nothing about the entries beyond.
        let is_telling = |mark: proto::Mark| mark.index >= committed || mark.term == feed.term;
        if feed.mark.is_none_or(is_telling) && !(self.has_verdict() && self.vetting.is_disputed()) {
            self.agree();
        }
        if after_gap || self.disk_is_backed_up() {
            return;
        }
        let mut entries = numbered(feed.after, feed.entries);
        entries.retain(|entry| entry.index > committed);
        self.raft
            .raft_log
            .maybe_append(committed, committed_term, u64::MAX, &entries);
        self.settle();
    }

    pub(super) fn handle_pull(&mut self, from: NodeId, pull: Pull) {
        self.teach_members(from, pull.members);
        let after = LogIndex(pull.after);
        let fresh = || Feed {
            acknowledged: after,
            sent: after,
            in_flight: Window::default(),
            heard_at: self.now,
            owes_reply: true,
        };
        let feed = self.feeds.entry(from).or_insert_with(fresh);
        if pull.rewind || after > feed.sent {
            *feed = fresh();
        }
        (feed.acknowledged, feed.heard_at, feed.owes_reply) = (after, self.now, true);
        feed.in_flight.release(after);
    }

    pub(super) fn poll_feeds(&mut self) {
        let mut feeds = std::mem::take(&mut self.feeds);
        feeds.retain(|_, feed| self.now < feed.heard_at + self.config.election_timeout);
        for (replica, feed) in &mut feeds {
            while feed.sent < self.committed() && feed.in_flight.bytes() < self.config.limits.window
            {
                match self.raft.store().read(feed.sent.next(), self.committed()) {
                    Ok(entries) => self.feed(*replica, feed, entries),
                    Err(Unreadable::Trimmed) if feed.owes_reply => {
                        self.send(*replica, self.trimmed());
                        break;
                    }
                    Err(_) => break,
                }
            }
            if feed.owes_reply {
                self.feed(*replica, feed, Vec::new());
            }
        }
        self.feeds = feeds;
    }

    fn feed(&mut self, replica: NodeId, feed: &mut Feed, entries: Vec<Entry>) {
        let after = feed.sent.0;
        if let Some(last) = entries.last() {
            feed.sent = last.index;
            feed.in_flight.push(
                last.index,
                entries.iter().map(|entry| weight(&entry.data)).sum(),
            );
        }
        feed.owes_reply = false;
        let entries = entries.into_iter().map(|entry| proto::Entry {
            term: entry.term.0,
            data: entry.data,
        });
        let (term, leader) = (self.raft.term, self.raft.leader_id);
        let committed = self.committed();
        let mark = (self.mark(committed.min(LogIndex(after)))).or_else(|| self.mark(committed));
        self.send(
            replica,
            Body::Feed(proto::Feed {
                after,
                entries: entries.collect(),
                term,
                leader,
                mark,
            }),
        );
    }
}
