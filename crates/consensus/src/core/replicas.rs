//! Replicas: nodes outside the membership that copy committed entries from one source.
//!
//! ```text
//!   leader ── follower ─┬─ replica ── replica      entries and confirmations flow right;
//!                       └─ replica                 batches, reads and load reports flow left
//! ```
//!
//! A replica pulls about once a heartbeat, and in between its source pushes entries as they
//! commit, within a window. Committed entries are the same everywhere, so any source will do and
//! nobody waits for a replica. [`source`] says which it takes, and [`triage`] whom a source feeds first.

mod source;
mod triage;

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

use self::source::ENQUIRY;
pub use self::source::Source;
pub use self::triage::Triage;
use super::Core;
use crate::Entry;
use crate::flow::Window;
use crate::log::{Unreadable, weight};
use crate::proto::{self, Body, Pull};

/// A new feed has one part in this many of the window, and gains whatever is acknowledged. What was
/// sent to a replica that moves or rewinds still crosses both links, and holds up its next feed.
const FIRST_WINDOW_DIVISOR: usize = 64;

/// A source's side, for one replica.
pub struct Feed {
    acknowledged: LogIndex,
    sent: LogIndex,
    in_flight: Window,
    /// How many bytes may be in flight.
    window: usize,
    /// An entry in flight and when it was sent, and how long the last such took to be acknowledged.
    timed: Option<(LogIndex, Duration)>,
    last_delay: Duration,
    heard_at: Duration,
    owes_reply: bool,
    is_new: bool,
}

impl Feed {
    pub fn needs(&self) -> LogIndex {
        self.acknowledged.next()
    }

    /// How long entries now take to be acknowledged.
    fn delay(&self, now: Duration) -> Duration {
        let waited = self.timed.map(|(_, sent_at)| now - sent_at);
        self.last_delay.max(waited.unwrap_or_default())
    }

    /// How many of `entries` it takes to fill the window.
    fn room_for(&self, entries: &[Entry]) -> usize {
        let mut bytes = self.in_flight.bytes();
        let fills = |entry: &Entry| {
            bytes += weight(&entry.data);
            bytes >= self.window
        };
        (entries.iter().position(fills)).map_or(entries.len(), |last| last + 1)
    }
}

impl proto::Feed {
    /// The leader that the sender knows of. Zero on the wire stands for none.
    fn leader(&self) -> Option<NodeId> {
        (self.leader != 0).then_some(NodeId(self.leader))
    }
}

impl Core {
    pub(super) fn handle_feed(&mut self, from: NodeId, feed: proto::Feed) {
        if feed.after == ENQUIRY {
            return self.handle_enquiry_answer(from, &feed);
        }
        let (now, committed) = (self.now, self.committed().0);
        let first_window = self.first_feed_window();
        let link = self
            .role
            .source_mut()
            .and_then(|source| source.link.as_mut());
        let Some(link) = link.filter(|link| link.peer == from) else {
            return;
        };
        link.hear(&feed, now);
        self.grants.latest = feed.grant;
        link.count_bytes(&feed, first_window);
        let after_gap = feed.after > committed;
        if after_gap && now >= link.next_rewind {
            (link.rewind, link.next_pull, link.next_rewind) =
                (true, now, now + self.config.heartbeat * 2);
        }
        if feed.is_unheard {
            self.note_writes_missed_by(from);
        }
        // A term that elected nobody is forgotten if the one voter that knew it loses its disk.
        let (term, leader) = (Term(feed.term), feed.leader());
        let finds_leader = self.leader().is_none() && leader.is_some();
        if (term >= self.term() || finds_leader && term >= self.committed_position().term)
            && (term, leader) != (self.term(), self.leader())
        {
            self.raft.become_follower(term, leader);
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
        if feed.mark.is_none_or(is_telling)
            && !(self.has_verdict() && self.divergence.is_disputed())
        {
            self.agree();
        }
        if after_gap || self.disk_is_backed_up() {
            return;
        }
        self.raft
            .append_committed(LogIndex(feed.after), feed.entries);
        self.settle();
    }

    pub(super) fn handle_pull(&mut self, from: NodeId, pull: Pull) {
        self.teach_members(from, pull.members);
        if pull.after == ENQUIRY {
            return self.answer_enquiry(from);
        }
        let after = LogIndex(pull.after);
        let window = self.first_feed_window();
        let fresh = || Feed {
            acknowledged: after,
            sent: after,
            in_flight: Window::default(),
            window,
            timed: None,
            last_delay: Duration::ZERO,
            heard_at: self.now,
            owes_reply: true,
            is_new: true,
        };
        let feed = self.feeds.entry(from).or_insert_with(fresh);
        if pull.rewind || after > feed.sent {
            *feed = fresh();
        }
        (feed.acknowledged, feed.heard_at, feed.owes_reply) = (after, self.now, true);
        if let Some((_, sent_at)) = feed.timed.take_if(|(index, _)| *index <= after) {
            feed.last_delay = self.now - sent_at;
        }
        let in_flight = feed.in_flight.bytes();
        feed.in_flight.release(after);
        let acknowledged = in_flight - feed.in_flight.bytes();
        feed.window = (feed.window + acknowledged).min(self.config.limits.window);
    }

    fn first_feed_window(&self) -> usize {
        self.config.limits.window.div_ceil(FIRST_WINDOW_DIVISOR)
    }

    pub(super) fn poll_feeds(&mut self) {
        self.poll_triage();
        let mut feeds = std::mem::take(&mut self.feeds);
        feeds.retain(|_, feed| self.now < feed.heard_at + self.timing.replica.feed_lapse);
        for (replica, feed) in &mut feeds {
            // A replica that had to wait for the backlog's first message would look for another source.
            if std::mem::take(&mut feed.is_new) && feed.sent < self.committed() {
                self.feed(*replica, feed, Vec::new());
                feed.owes_reply = true;
            }
            let is_deferred = self.triage.deferred.contains(replica);
            while !is_deferred
                && feed.sent < self.committed()
                && feed.in_flight.bytes() < feed.window
            {
                match self.raft.log().read(feed.sent.next(), self.committed()) {
                    Ok(mut entries) => {
                        entries.truncate(feed.room_for(&entries));
                        self.feed(*replica, feed, entries);
                    }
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
            feed.timed.get_or_insert((last.index, self.now));
            feed.in_flight.push(
                last.index,
                entries.iter().map(|entry| weight(&entry.data)).sum(),
            );
        }
        feed.owes_reply = false;
        let entries = entries.into_iter().map(proto::Entry::from);
        let (committed, is_deferred) = (self.committed(), self.triage.deferred.contains(&replica));
        let mark = (self.mark(committed.min(LogIndex(after)))).or_else(|| self.mark(committed));
        self.send(
            replica,
            Body::Feed(proto::Feed {
                after,
                entries: entries.collect(),
                mark,
                unready: !self.status.serving || is_deferred || self.has_lost_its_sources(),
                is_deferred,
                is_unheard: self.misses_writes_of(replica),
                ..self.empty_feed()
            }),
        );
    }

    /// What this node says of itself in every feed.
    fn empty_feed(&self) -> proto::Feed {
        proto::Feed {
            term: self.term().0,
            leader: self.leader().map_or(0, |id| id.0),
            unready: !self.status.serving,
            via: self.via(),
            grant: self.grants.latest,
            ..proto::Feed::default()
        }
    }
}
