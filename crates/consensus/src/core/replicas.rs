//! Between the log and the [feeds](crate::feed): what a replica takes, and what a source says of itself.

use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use crate::context::Context;
use crate::feed::source::{Chooser, ENQUIRY, Source};
use crate::proto::{self, Body, Pull};

impl Core {
    /// For a replica: the members or replicas to prefer as its source, of those that it is
    /// connected to now. It falls back on all members.
    pub fn set_sources(&mut self, sources: Vec<NodeId>) {
        if let Some(source) = self.role.source_mut() {
            source.prefer(sources);
        }
    }

    /// The node that this replica copies from.
    pub fn source(&self) -> Option<NodeId> {
        self.role.source()?.peer()
    }

    pub(super) fn poll_source(&mut self) {
        if let Some((mut chooser, source)) = self.chooser() {
            chooser.poll(source);
        }
    }

    /// `None` on a member.
    fn chooser(&mut self) -> Option<(Chooser<'_>, &mut Source)> {
        let source = self.role.source_mut()?;
        let chooser = Chooser {
            is_busy: self.monitors.lag.is_busy()
                || self.durability.is_backed_up(self.cx.config.limits),
            cx: &mut self.cx,
            raft: &self.raft,
            members: &self.members.current,
            reads: &self.reads,
            sites: &self.sites,
            topology: self.gossip.topology(),
        };
        Some((chooser, source))
    }

    pub(super) fn handle_feed(&mut self, from: NodeId, feed: proto::Feed) {
        if feed.after == ENQUIRY {
            return self.handle_enquiry_answer(from, &feed);
        }
        let (committed, source) = (self.raft.committed(), self.role.source_mut());
        if !source.is_some_and(|source| source.hear(&self.cx, from, &feed, committed)) {
            return;
        }
        self.grants.latest = feed.grant;
        if feed.is_unheard {
            self.note_writes_missed_by(from);
        }
        // A term that elected nobody is forgotten if the one voter that knew it loses its disk.
        let (term, leader) = (Term(feed.term), feed.leader());
        let finds_leader = self.leader().is_none() && leader.is_some();
        if (term >= self.term() || finds_leader && term >= self.raft.committed_position().term)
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
        let is_telling = |mark: proto::Mark| mark.index >= committed.0 || mark.term == feed.term;
        if feed.mark.is_none_or(is_telling)
            && !(self.has_verdict() && self.divergence.is_disputed())
        {
            self.agree();
        }
        if feed.after > committed.0 || self.disk_is_backed_up() {
            return;
        }
        self.raft
            .append_committed(LogIndex(feed.after), feed.entries);
        self.settle();
    }

    fn handle_enquiry_answer(&mut self, from: NodeId, answer: &proto::Feed) {
        if !self.feeds.includes(from)
            && let Some((mut chooser, source)) = self.chooser()
        {
            chooser.consider(source, from, answer);
        }
    }

    pub(super) fn handle_pull(&mut self, from: NodeId, pull: Pull) {
        self.teach_members(from, pull.members);
        match pull.after {
            ENQUIRY => self.answer_enquiry(from),
            _ => self.feeds.handle_pull(&self.cx, from, pull),
        }
    }

    fn answer_enquiry(&mut self, from: NodeId) {
        let lately = (self.cx.now).saturating_sub(self.cx.timing.replica.source_silent_after);
        // Until a new source has proved itself, this node does not know who feeds it.
        let linked_at = (self.role.source()).map_or(Some(Duration::ZERO), Source::linked_at);
        let is_ready = self.status.serving
            && linked_at.is_some_and(|at| self.reads.current_at > Some(lately.max(at)));
        let answer = proto::Feed {
            after: ENQUIRY,
            unready: !is_ready,
            base: self.raft.log().base().index.0,
            ..self.empty_feed()
        };
        self.cx.send(from, Body::Feed(answer));
    }

    pub(super) fn poll_feeds(&mut self) {
        if self.feeds.replicas().next().is_none() {
            return;
        }
        let mut own = self.empty_feed();
        own.unready |= self.checkup().has_lost_its_sources();
        let header = |cx: &Context, replica| proto::Feed {
            is_unheard: self.monitors.bulk_lane.hears_only_reports_from(replica)
                && self.loads.awaits_commit(cx.now, replica),
            ..own.clone()
        };
        (self.feeds).poll(&mut self.cx, &self.raft, &self.term_nonces, header);
    }

    /// What this node says of itself in every feed.
    fn empty_feed(&self) -> proto::Feed {
        proto::Feed {
            term: self.term().0,
            leader: self.leader().map_or(0, |id| id.0),
            unready: !self.status.serving,
            via: self.role.source().map_or_else(Vec::new, Source::via),
            grant: self.grants.latest,
            ..proto::Feed::default()
        }
    }
}
