//! The leader's rounds: one entry for all the batches that wait, sent to each follower as fast
//! as its window allows. Also the reasons for which a leader gives way.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message as _;
use raft::eraftpb::{self, Message, MessageType};
use raft::{ProgressState, StateRole};
use tidewater_wire::{LogIndex, NodeId, Term};

use super::Core;
use crate::batches::Intake;
use crate::flow::{Pacer, Window};
use crate::lease_clock::{Renewals, Stamper};
use crate::log::weight;
use crate::membership::Condition;
use crate::proto::{Body, Content, EntryBody};
use crate::{Event, TransferError};

/// How often an idle leader moves the lease clock, which is how late an expiry can be.
const TICK: Duration = Duration::from_millis(50);
/// Appends to one follower that are not yet acknowledged, however small.
const MAX_APPENDS_IN_FLIGHT: usize = 256;
/// A learner this close to the commit index, about a second under load, may be promoted.
const CAUGHT_UP_ENTRIES: u64 = 1000;

/// What a leader knows for one term.
pub struct Leading {
    term: Term,
    elected_at: Duration,
    pub intake: Intake,
    stamper: Stamper,
    pacer: Pacer,
    followers: BTreeMap<NodeId, Follower>,
    uncommitted: Window,
    /// The commit index, and when it last moved or had nothing to wait for.
    progress: (LogIndex, Duration),
    next_heartbeat: Duration,
    handover: Option<Handover>,
    /// No new attempt to give way before this, so that writes flow between failed ones.
    next_give_way: Duration,
}

/// What a leader knows about one other member.
#[derive(Default)]
pub struct Follower {
    heard_at: Option<Duration>,
    in_flight: Window,
    told_commit: LogIndex,
    /// Its next reply to a heartbeat should be followed by an append, in case one was lost.
    check_due: bool,
    /// These two are as it last reported.
    pub recovering: bool,
    pub not_serving: bool,
}

struct Handover {
    to: NodeId,
    ends_at: Duration,
    next_ask: Duration,
}

impl Core {
    /// `None` picks the best follower. Success shows in the status. The attempt holds up writes,
    /// and ends after an election timeout.
    pub fn transfer_leadership(&mut self, to: Option<NodeId>) -> Result<(), TransferError> {
        let to = to.or_else(|| self.best_follower());
        let leading = self.leading.as_mut().ok_or(TransferError::NotLeader)?;
        let to = to
            .filter(|to| self.members.current.is_voter(*to))
            .ok_or(TransferError::NotAVoter)?;
        if to != self.config.id {
            let ends_at = self.now + self.config.election_timeout;
            leading.handover = Some(Handover {
                to,
                ends_at,
                next_ask: self.now,
            });
            self.count(Event::HandoverStarted);
        }
        Ok(())
    }

    /// The earliest entry that a peer in touch has yet to get. Trimming it forces a snapshot.
    pub fn needed_by_peers(&self) -> Option<LogIndex> {
        let in_touch = self
            .raft
            .prs()
            .iter()
            .filter(|(id, _)| self.hears_follower(NodeId(**id)));
        let followers = in_touch.map(|(_, progress)| match progress.state {
            ProgressState::Replicate => LogIndex(progress.matched + 1),
            ProgressState::Probe | ProgressState::Snapshot => LogIndex(progress.next_idx),
        });
        followers
            .chain(self.feeds.values().map(super::Feed::needs))
            .min()
    }

    pub(super) fn follow_role(&mut self) {
        let leads = (self.raft.state == StateRole::Leader).then(|| self.term());
        if leads == self.leading.as_ref().map(|leading| leading.term) {
            return;
        }
        if let Some(deposed) = self.leading.take() {
            tracing::info!(term = %deposed.term, "no longer the leader");
            deposed
                .followers
                .into_keys()
                .for_each(|id| self.loads.forget(id));
            self.take_turn_after(self.now + self.config.heartbeat, self.config.id);
        }
        if let Some(term) = leads {
            tracing::info!(%term, "elected leader");
            self.count(Event::Elected);
            self.hear_leader();
            self.leading = Some(Leading {
                term,
                elected_at: self.now,
                intake: Intake::default(),
                stamper: Stamper::new(self.now, self.config.election_timeout),
                pacer: Pacer::default(),
                followers: BTreeMap::new(),
                uncommitted: Window::default(),
                progress: (self.committed(), self.now),
                next_heartbeat: self.now + self.config.heartbeat,
                handover: None,
                next_give_way: self.now,
            });
        }
    }

    fn lead(&mut self) -> &mut Leading {
        self.leading.as_mut().expect("this node leads")
    }

    fn follower(&mut self, id: NodeId) -> &mut Follower {
        self.lead().followers.entry(id).or_default()
    }

    /// `None` unless this node leads and `id` is a member.
    pub(super) fn led_member(&mut self, id: NodeId) -> Option<&mut Follower> {
        (self.leading.is_some() && self.members.current.members.contains_key(&id))
            .then(|| self.follower(id))
    }

    fn hears_follower(&self, id: NodeId) -> bool {
        let heard_at = self
            .leading
            .as_ref()
            .and_then(|leading| leading.followers.get(&id)?.heard_at);
        heard_at.is_some_and(|at| self.now < at + self.config.election_timeout)
    }

    pub(super) fn acknowledged_by(&self, id: NodeId) -> LogIndex {
        LogIndex(
            self.raft
                .prs()
                .get(id.0)
                .map_or(0, |progress| progress.matched),
        )
    }

    pub(super) fn condition(&self, id: NodeId) -> Condition {
        let acknowledged = self.acknowledged_by(id).0;
        if id == self.config.id {
            Condition::Current
        } else if !self.hears_follower(id) {
            Condition::Down
        } else if self
            .leading
            .as_ref()
            .is_some_and(|leading| leading.followers[&id].recovering)
        {
            Condition::Recovering
        } else if acknowledged == 0 || acknowledged + CAUGHT_UP_ENTRIES < self.committed().0 {
            Condition::Behind
        } else {
            Condition::Current
        }
    }

    pub(super) fn best_follower(&self) -> Option<NodeId> {
        let in_touch = self
            .other_voters()
            .into_iter()
            .filter(|id| self.hears_follower(*id));
        in_touch.max_by_key(|id| self.acknowledged_by(*id))
    }

    pub(super) fn poll_leader(&mut self) {
        if self.leading.is_none() {
            return;
        }
        if self.has_lost_majority() {
            tracing::warn!("stepping down: a majority has been silent for an election timeout");
            self.count(Event::MajorityLost);
            return self.become_follower(self.term());
        }
        self.poll_handover();
        self.append_entries();
        self.replicate();
        // Otherwise the next round, which is at most a gap away, carries the news.
        let (now, leading) = (self.now, self.lead());
        if leading.intake.front().is_none() || now >= leading.pacer.next_round(true) {
            self.announce_commit();
        }
        let next_heartbeat = self.lead().next_heartbeat;
        if self.is_due(next_heartbeat) {
            self.lead().next_heartbeat = self.now + self.config.heartbeat;
            self.lead()
                .followers
                .values_mut()
                .for_each(|follower| follower.check_due = true);
            self.raft.ping();
            self.send_raft_messages();
        }
    }

    fn has_lost_majority(&mut self) -> bool {
        let elected_at = self.lead().elected_at;
        let members = &self.members.current;
        let up = members
            .voters()
            .filter(|id| self.condition(*id) != Condition::Down)
            .count();
        up < members.majority() && self.now >= elected_at + self.config.election_timeout
    }

    fn poll_handover(&mut self) {
        let (now, timeout) = (self.now, self.config.election_timeout);
        // If the others are no further on, the trouble is not this disk and moving would not help.
        let own_disk_stalled = self.durability.stall(now) >= timeout
            && self
                .best_follower()
                .is_some_and(|id| self.acknowledged_by(id) > self.synced());
        if own_disk_stalled && self.lead().handover.is_none() && now >= self.lead().next_give_way {
            tracing::warn!("giving way: the log has not synced for an election timeout");
            self.count(Event::DiskStalled);
            self.lead().next_give_way = now + timeout * 3;
            self.transfer_leadership(None)
                .expect("a follower is in touch");
        }
        let Some(mut handover) = self
            .lead()
            .handover
            .take()
            .filter(|handover| now < handover.ends_at)
        else {
            return;
        };
        if self.acknowledged_by(handover.to) == self.last_index() && self.is_due(handover.next_ask)
        {
            handover.next_ask = now + self.config.heartbeat;
            self.raft.send_timeout_now(handover.to.0);
        }
        self.lead().handover = Some(handover);
    }

    fn append_entries(&mut self) {
        let (now, committed, limits) = (self.now, self.committed(), self.config.limits);
        let unfinished = committed < self.last_index();
        let needs_lineage = self.members.current.lineage == 0 && self.may_change_members();
        let stall_limit = self.config.election_timeout / 2;
        // With apply stuck everywhere the log still commits, but every renewal is turned away.
        let nobody_serves = !self.some_voter_serves();
        let leading = self.lead();
        leading.uncommitted.release(committed);
        if committed > leading.progress.0 || !unfinished {
            leading.progress = (committed, now);
        }
        let stalled = nobody_serves || now >= leading.progress.1 + stall_limit;
        let start_at = if needs_lineage {
            now
        } else if leading.intake.front().is_some() {
            leading.pacer.next_round(unfinished)
        } else if self.delivery.has_leases && !stalled {
            self.lead().stamper.stamped_at() + TICK
        } else {
            return;
        };
        if !self.is_due(start_at) {
            return;
        }
        while self.has_room() {
            let mut body = self.next_entry();
            // The next batch is a change of membership that must wait.
            if body.batches.is_empty() && self.lead().intake.front().is_some() {
                return;
            }
            let renewals = match (stalled, self.loads.sum(now).lagging) {
                (true, _) => Renewals::Stalled,
                (false, true) => Renewals::Lagging,
                (false, false) => Renewals::Flowing,
            };
            if renewals != Renewals::Flowing {
                self.count(Event::LeaseClockHeld);
            }
            body.advance_ms = self.lead().stamper.stamp(now, renewals);
            let entry = eraftpb::Entry {
                data: body.encode_to_vec().into(),
                ..Default::default()
            };
            let (index, bytes) = (self.last_index().next(), weight(&entry.data));
            assert!(
                self.raft.append_entry(&mut [entry]),
                "raft-rs has no limit of its own"
            );
            self.store_new_entries();
            let leading = self.lead();
            leading.uncommitted.push(index, bytes);
            if !body.batches.is_empty() {
                leading.pacer.start_round(now, body.batches.len());
            }
            if leading.intake.bytes() < limits.message {
                if leading.intake.front().is_some() {
                    let next_round = leading.pacer.next_round(true);
                    self.deadline = self.deadline.min(next_round);
                }
                return;
            }
        }
    }

    fn some_voter_serves(&self) -> bool {
        let mut followers = self.leading.iter().flat_map(|leading| &leading.followers);
        self.is_current()
            || followers.any(|(id, follower)| {
                !follower.not_serving
                    && self.members.current.is_voter(*id)
                    && self.hears_follower(*id)
            })
    }

    /// Whether the followers, the disk and the state machine are all keeping up.
    fn has_room(&mut self) -> bool {
        self.lead().handover.is_none()
            && self.lead().uncommitted.bytes() < self.config.limits.queue
            && !self.disk_is_backed_up()
            && self.delivery.delivered == self.committed()
    }

    fn next_entry(&mut self) -> EntryBody {
        let (mut body, mut bytes) = (EntryBody::default(), 0);
        if let Some(batch) = self.draw_lineage() {
            body.batches.push(batch);
            return body;
        }
        let may_change = self.may_change_members();
        while bytes < self.config.limits.message
            && let Some(next) = self.lead().intake.front()
            && (may_change || !matches!(next.content, Some(Content::Change(_))))
            && let Some(mut batch) = self.lead().intake.pop()
        {
            if let Some(Content::Change(change)) = batch.content {
                batch.content = Some(self.judge_change(change.into()));
                body.batches.push(batch);
                break;
            }
            bytes += batch.encoded_len();
            body.batches.push(batch);
        }
        body
    }

    /// Sends each follower the entries that it lacks.
    fn replicate(&mut self) {
        for id in self.other_members() {
            self.fit_window(id);
            while let Some(progress) = self.raft.prs().get(id.0)
                && !progress.is_paused()
                && progress.next_idx <= self.last_index().0
            {
                self.raft.send_append(id.0);
                // Its entries are being fetched from disk.
                if self.raft.msgs.is_empty() {
                    break;
                }
                self.send_raft_messages();
                self.fit_window(id);
            }
        }
        self.send_raft_messages();
    }

    /// raft-rs limits appends in flight by number. This sets the number that the bytes allow.
    fn fit_window(&mut self, id: NodeId) {
        let limits = self.config.limits;
        let count = self
            .raft
            .prs()
            .get(id.0)
            .map_or(0, |progress| progress.ins.count());
        let in_flight = &mut self.follower(id).in_flight;
        in_flight.keep_newest(count);
        let room = limits
            .window
            .saturating_sub(in_flight.bytes())
            .div_ceil(limits.message);
        self.raft
            .adjust_max_inflight_msgs(id.0, (count + room).min(MAX_APPENDS_IN_FLIGHT));
    }

    /// Unlike an empty append, this needs no reply.
    pub(super) fn announce_commit(&mut self) {
        for id in self.other_members() {
            if let Some(progress) = self.raft.prs().get(id.0)
                && progress.state == ProgressState::Replicate
                && let index = self.committed().min(LogIndex(progress.next_idx - 1))
                && index > self.follower(id).told_commit
                && let Some(position) = self.raft.store().position(index)
            {
                self.follower(id).told_commit = index;
                self.send(id, Body::Commit(position.into()));
            }
        }
    }

    pub(super) fn note_append_sent(&mut self, append: &Message) {
        let Some(leading) = &mut self.leading else {
            return;
        };
        let follower = leading.followers.entry(NodeId(append.to)).or_default();
        let last = LogIndex(append.index + append.entries.len() as u64);
        follower.told_commit = last.min(LogIndex(append.commit));
        if !append.entries.is_empty() {
            follower.in_flight.push(
                last,
                append.entries.iter().map(|entry| weight(&entry.data)).sum(),
            );
        }
    }

    pub(super) fn handle_response(&mut self, response: Message) {
        let from = NodeId(response.from);
        // raft-rs would believe it, and then name entries that do not exist.
        let beyond_the_log =
            response.term == self.raft.term && response.index > self.last_index().0;
        if self.raft.prs().get(from.0).is_none() || beyond_the_log {
            return;
        }
        if self.leading.is_none() || response.term != self.raft.term {
            return self.step(response);
        }
        self.follower(from).heard_at = Some(self.now);
        if response.msg_type == MessageType::MsgHeartbeatResponse {
            return self.handle_heartbeat_response(from, response);
        }
        let progress = self.raft.mut_prs().get_mut(from.0).expect("it is a member");
        if response.reject && response.index <= progress.matched {
            // It lacks an entry that it once acknowledged. raft-rs would take this for an old
            // message and never send the entry again. Forgetting is always safe.
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = response.index + 1;
            self.count(Event::FollowerWentBackwards);
        } else if !response.reject && progress.state == ProgressState::Probe {
            // raft-rs ignores the answer to an empty probe, which brings no progress.
            progress.resume();
        }
        self.step(response);
    }

    /// raft-rs answers each of these with an append and a wider window. Reads cause up to a
    /// thousand heartbeats a second, so the follower is made to look paused for the step.
    fn handle_heartbeat_response(&mut self, from: NodeId, response: Message) {
        self.note_read_answer(from, &response.context);
        let check_due = std::mem::take(&mut self.follower(from).check_due);
        let progress = self.raft.mut_prs().get_mut(from.0).expect("it is a member");
        let (state, paused) = (progress.state, progress.paused);
        progress.state = ProgressState::Snapshot;
        self.raft.step(response).expect("only proposals can fail");
        let progress = self.raft.mut_prs().get_mut(from.0).expect("it is a member");
        (progress.state, progress.paused) = (state, paused);
        if check_due {
            self.check_follower(from);
        }
        self.settle();
    }

    /// Sends an append that a follower rejects if it has missed one or lost entries. It is empty
    /// while others are unanswered: sending those again would swamp a link that is merely slow.
    fn check_follower(&mut self, id: NodeId) {
        let progress = self.raft.mut_prs().get_mut(id.0).expect("it is a member");
        let (state, after) = (progress.state, LogIndex(progress.next_idx - 1));
        match self.raft.store().position(after) {
            Some(after) if state != ProgressState::Snapshot => self.raft.msgs.push(Message {
                msg_type: MessageType::MsgAppend,
                to: id.0,
                term: self.raft.term,
                index: after.index.0,
                log_term: after.term.0,
                commit: self.committed().0,
                ..Message::default()
            }),
            // Makes raft-rs say again that the log is trimmed, until the follower has a checkpoint.
            _ => {
                let progress = self.raft.mut_prs().get_mut(id.0).expect("it is a member");
                progress.snapshot_failure();
                progress.become_probe();
            }
        }
    }
}
