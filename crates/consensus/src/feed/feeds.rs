//! A source's side: what each replica has been sent, and how much more it may be.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId};

use super::first_window;
use crate::context::Context;
use crate::flow::Window;
use crate::log::{Unreadable, weight};
use crate::proto::{self, Body, Pull};
use crate::raft::Raft;
use crate::{Entry, TermNonces};

#[derive(Default)]
pub struct Feeds {
    by_replica: BTreeMap<NodeId, Feed>,
}

struct Feed {
    acknowledged: LogIndex,
    sent: LogIndex,
    in_flight: Window,
    /// How many bytes may be in flight.
    window: usize,
    heard_at: Duration,
    owes_reply: bool,
    is_new: bool,
}

impl Feeds {
    pub fn includes(&self, replica: NodeId) -> bool {
        self.by_replica.contains_key(&replica)
    }

    pub fn replicas(&self) -> impl Iterator<Item = NodeId> {
        self.by_replica.keys().copied()
    }

    /// For each replica, the first entry that may yet have to be sent.
    pub fn needs(&self) -> impl Iterator<Item = LogIndex> {
        self.by_replica
            .values()
            .map(|feed| feed.acknowledged.next())
    }

    pub fn handle_pull(&mut self, cx: &Context, from: NodeId, pull: Pull) {
        let after = LogIndex(pull.after);
        let window = first_window(cx.config.limits);
        let fresh = || Feed {
            acknowledged: after,
            sent: after,
            in_flight: Window::default(),
            window,
            heard_at: cx.now,
            owes_reply: true,
            is_new: true,
        };
        let feed = self.by_replica.entry(from).or_insert_with(fresh);
        if pull.rewind || after > feed.sent {
            *feed = fresh();
        }
        (feed.acknowledged, feed.heard_at, feed.owes_reply) = (after, cx.now, true);
        let in_flight = feed.in_flight.bytes();
        feed.in_flight.release(after);
        let acknowledged = in_flight - feed.in_flight.bytes();
        feed.window = (feed.window + acknowledged).min(cx.config.limits.window);
    }

    /// Sends what each replica is owed. `header` gives what this node says of itself to that replica.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        raft: &Raft,
        term_nonces: &TermNonces,
        header: impl Fn(&Context, NodeId) -> proto::Feed,
    ) {
        (self.by_replica).retain(|_, feed| cx.now < feed.heard_at + cx.timing.replica.feed_lapse);
        let (log, committed) = (raft.log(), raft.committed());
        for (&replica, feed) in &mut self.by_replica {
            let send = |cx: &mut Context, feed: &mut Feed, entries: Vec<Entry>| {
                let (after, header) = (feed.sent, header(cx, replica));
                feed.note_sent(&entries, committed);
                let mark = |index| term_nonces.mark(log, index);
                let message = proto::Feed {
                    after: after.0,
                    entries: entries.into_iter().map(proto::Entry::from).collect(),
                    mark: mark(committed.min(after)).or_else(|| mark(committed)),
                    ..header
                };
                cx.send(replica, Body::Feed(message));
            };
            // A replica that had to wait for the backlog's first message would look for another source.
            if std::mem::take(&mut feed.is_new) && feed.sent < committed {
                send(cx, feed, Vec::new());
                feed.owes_reply = true;
            }
            while feed.sent < committed && feed.in_flight.bytes() < feed.window {
                match log.read(feed.sent.next(), committed) {
                    Ok(mut entries) => {
                        entries.truncate(feed.room_for(&entries));
                        send(cx, feed, entries);
                    }
                    Err(Unreadable::Trimmed) if feed.owes_reply => {
                        cx.send(replica, term_nonces.trimmed(log));
                        break;
                    }
                    Err(_) => break,
                }
            }
            if feed.owes_reply {
                send(cx, feed, Vec::new());
            }
        }
    }
}

impl Feed {
    fn note_sent(&mut self, entries: &[Entry], committed: LogIndex) {
        if let Some(last) = entries.last() {
            assert_eq!(entries[0].index, self.sent.next(), "a feed has no gaps");
            assert!(
                last.index <= committed,
                "a replica gets only committed entries"
            );
            self.sent = last.index;
            let bytes = entries.iter().map(|entry| weight(&entry.data)).sum();
            self.in_flight.push(last.index, bytes);
        }
        self.owes_reply = false;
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
