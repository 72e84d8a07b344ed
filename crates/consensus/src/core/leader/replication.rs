//! Sending each follower its entries as fast as its window allows, and handling its replies.

use tidewater_wire::NodeId;

use crate::flow::Cue;
use crate::log::weight;
use crate::proto::Body;
use crate::raft::{Kind, Message, Progress};
use crate::{Core, Event};

/// Appends to one follower that are not yet acknowledged, however small.
const MAX_APPENDS_IN_FLIGHT: usize = 256;

impl Core {
    /// Sends each follower the entries that it lacks.
    pub(super) fn replicate(&mut self) {
        let mut members = self.other_members();
        // Messages leave in this order, and each takes a system call.
        members.sort_by_key(|id| self.lead().spares.includes(*id));
        for id in members {
            if self.may_keep_entries_from(id) {
                continue;
            }
            self.fit_window(id);
            while let Some(progress) = self.raft.progress(id)
                && !progress.is_paused()
                && progress.sent() < self.last_index()
            {
                self.raft.send_append(id);
                // Its entries are being fetched from disk.
                if !self.raft.has_messages() {
                    break;
                }
                self.send_raft_messages();
                self.fit_window(id);
            }
        }
        self.send_raft_messages();
    }

    /// A spare needs an entry only together with its commit.
    fn may_keep_entries_from(&mut self, id: NodeId) -> bool {
        let sent = self.raft.progress(id).map(Progress::sent);
        self.may_rest(id)
            && sent.is_some_and(|sent| !self.lead().audience.is_public_after(sent))
            && !self.is_owed_commit(id)
    }

    fn is_owed_commit(&mut self, id: NodeId) -> bool {
        let leading = self.role.leading_mut().expect("this node leads");
        leading.transfer.is_some()
            || (leading.audience).is_owed(&mut self.cx, id, self.raft.committed())
    }

    /// One that is being probed gets nothing more until it has answered, and so may not.
    fn may_rest(&self, id: NodeId) -> bool {
        self.raft.progress(id).is_some_and(Progress::is_replicating)
            && self.role.leading().is_some_and(|leading| {
                (leading.pacer.is_busy() || leading.audience.is_shared())
                    && leading.spares.includes(id)
            })
    }

    /// Whether the append that is leaving for `id` lets it put off its sync.
    pub(in crate::core) fn lets_rest(&mut self, id: NodeId) -> bool {
        let may_rest = self.may_rest(id);
        if let Some(leading) = self.role.leading_mut() {
            leading.spares.note_append(id, may_rest);
        }
        may_rest
    }

    pub(super) fn choose_spares(&mut self) {
        let leading = self.role.leading_mut().expect("this node leads");
        (leading.spares).choose(&self.cx, &self.raft, &self.members.current);
    }

    pub(super) fn call_on_spares(&mut self) {
        let leading = self.role.leading_mut().expect("this node leads");
        for id in leading.spares.take_called(&mut self.cx, &self.raft) {
            if self.raft.progress(id).is_some() {
                self.cx.count(Event::SparesCalled);
                self.raft.send_empty_append(id);
            }
        }
        self.send_raft_messages();
    }

    /// Raft limits appends in flight by number. This sets the number that the bytes allow.
    fn fit_window(&mut self, id: NodeId) {
        let limits = self.cx.config.limits;
        let count = self
            .raft
            .progress(id)
            .map_or(0, Progress::appends_in_flight);
        let in_flight = &mut self.follower(id).in_flight;
        in_flight.keep_newest(count);
        let room = limits
            .window
            .saturating_sub(in_flight.bytes())
            .div_ceil(limits.message);
        self.raft
            .limit_appends_in_flight(id, (count + room).min(MAX_APPENDS_IN_FLIGHT));
    }

    /// While there is a beat, the next entry carries the news instead.
    pub(super) fn announce_commit_where_owed(&mut self) {
        let (beat, has_company) = (self.beat(), false);
        let next_entry = self.lead().pacer.next_beat(Cue { beat, has_company });
        if self.cx.is_due(next_entry) {
            let mut members = self.other_members();
            members.retain(|id| self.is_owed_commit(*id));
            self.announce_commit_to(members);
        }
    }

    pub(in crate::core) fn announce_commit(&mut self) {
        self.announce_commit_to(self.other_members());
    }

    /// Unlike an empty append, this needs no reply.
    fn announce_commit_to(&mut self, mut members: Vec<NodeId>) {
        members.sort_by_key(|id| Some(*id) != self.lead().last_forwarder);
        for id in members {
            if let Some(progress) = self.raft.progress(id)
                && progress.is_replicating()
                && let index = self.committed().min(progress.sent())
                && index > self.lead().audience.told(id)
                && let Some(position) = self.raft.log().position(index)
            {
                self.lead().audience.note_told(id, index);
                self.cx.send(id, Body::Commit(position.into()));
            }
        }
    }

    pub(in crate::core) fn note_append_sent(&mut self, to: NodeId, append: &Message) {
        let Some(leading) = self.role.leading_mut() else {
            return;
        };
        let follower = leading.followers.entry(to).or_default();
        let last = append.last().index;
        leading.audience.note_told(to, last.min(append.commit));
        if !append.entries.is_empty() {
            follower.in_flight.push(
                last,
                append.entries.iter().map(|entry| weight(&entry.data)).sum(),
            );
        }
    }

    pub(in crate::core) fn handle_response(&mut self, from: NodeId, response: Message) {
        if !self.raft.accepts_reply(from, &response) {
            return;
        }
        if !self.role.is_leader() || response.term != self.term() {
            return self.step(from, response);
        }
        self.follower(from).heard_at = Some(self.cx.now);
        if response.kind == Kind::HeartbeatReply {
            if self.members.current.is_voter(from) {
                self.reads.note_answer(from, response.read_ticket());
            }
            self.raft.step_heartbeat_reply(from, response);
            if std::mem::take(&mut self.follower(from).check_due) {
                self.raft.send_empty_append(from);
            }
        } else if self.raft.step_append_reply(from, response) {
            self.cx.count(Event::FollowerWentBackwards);
        }
        self.settle();
    }
}
