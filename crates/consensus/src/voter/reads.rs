//! Confirming reads, one round for all who wait, and deciding whether this node is current.
//!
//! Every read takes the next ticket, whether it is a client's or a request from a node further
//! from the leader. A node asks its upstream about all its tickets at once. The leader confirms
//! its own by Raft's ReadIndex, with a context that it mints and never uses twice, so a
//! repeated request can only cause a new round and never ride on an old one. A follower
//! usually saves a round trip, by [asking a majority itself](witnesses).
//!
//! A node also reads a few times a second for itself. It serves clients only while it has lately
//! applied what such a read confirmed, which tests the whole path in both directions.

mod riders;
mod witnesses;

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

pub use self::riders::Riders;
use self::witnesses::FollowerReads;
pub use self::witnesses::Witnessing;
use crate::context::Context;
use crate::flow::{Cue, FULL_ROUND_READS, Pacer, ROUND_PATIENCE};
use crate::proto::{Body, Read};
use crate::{Output, Ticket};

/// Requests from other nodes that wait here. The oldest is dropped, and its sender asks again.
const MAX_RELAYED_READS: usize = 4096;
/// Confirmed probes that wait for apply. Older ones would be too old to count.
const MAX_UNAPPLIED_PROBES: usize = 32;
/// What a follower that has stopped answering costs one round.
const ASK_THE_REST_AFTER: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Reads {
    issued: Ticket,
    /// The last ticket given to this node's own clients.
    own: Ticket,
    /// The latest request: the last ticket that it covers, when it left, and for whom.
    asked: Ticket,
    asked_at: Duration,
    asked_of: (Option<NodeId>, Term),
    confirmed: Ticket,
    pub confirmed_at: Duration,
    /// The highest index that a confirmation has named.
    pub confirmed_index: LogIndex,
    /// How long the last two probes took to be confirmed.
    trips: [Duration; 2],
    relayed: VecDeque<(Ticket, NodeId, Read)>,
    pacer: Pacer,
    /// Clients' reads that wait for the next round.
    gathered: usize,
    /// On the leader: the voters who have answered the latest round, quickest first.
    answered: Vec<NodeId>,
    ask_the_rest_at: Option<Duration>,
    as_follower: FollowerReads,
    /// The read that this node makes for itself, while it is unconfirmed, and when it began.
    probe: Option<(Ticket, Duration)>,
    next_probe: Duration,
    unapplied_probes: VecDeque<ConfirmedProbe>,
    complete_at: Duration,
    /// When the newest applied probe was confirmed.
    pub current_at: Option<Duration>,
}

struct ConfirmedProbe {
    needs_applied: LogIndex,
    began: Duration,
    confirmed: Duration,
}

/// A request for the confirmation of all tickets up to `through`.
pub struct Round {
    pub through: Ticket,
    /// The node's own read is among them.
    pub has_probe: bool,
    pub is_full: bool,
    /// It has requests from other nodes, which may stand for their own such reads.
    pub has_relayed: bool,
}

impl Reads {
    pub fn issue(&mut self) -> Ticket {
        self.issued.0 += 1;
        self.issued
    }

    pub fn issue_for_clients(&mut self, reads: usize) -> Ticket {
        self.gathered += reads;
        self.own = self.issue();
        self.own
    }

    pub fn complete_at(&self) -> Duration {
        self.complete_at
    }

    pub fn round_trip(&self) -> Duration {
        self.trips[0].min(self.trips[1])
    }

    pub fn is_current(&self, cx: &Context) -> bool {
        self.current_at
            .is_some_and(|at| cx.now < at + cx.timing.health.current_for)
    }

    /// How long a confirmed read has waited for its entries to come and be applied. Zero once this
    /// node's clients have been sent elsewhere.
    pub fn lag(&self, cx: &Context) -> Duration {
        let oldest = self.unapplied_probes.front();
        oldest
            .filter(|_| self.is_current(cx))
            .map_or(Duration::ZERO, |probe| cx.now - probe.confirmed)
    }

    pub fn relay(&mut self, from: NodeId, request: Read) {
        if self.relayed.len() == MAX_RELAYED_READS {
            self.relayed.pop_front();
        }
        if request.full {
            self.gathered += FULL_ROUND_READS;
        }
        let ticket = self.issue();
        self.relayed.push_back((ticket, from, request));
    }

    pub fn confirm(&mut self, cx: &mut Context, through: Ticket, index: LogIndex) {
        if through <= self.confirmed {
            return;
        }
        self.confirmed_at = cx.now;
        self.confirmed_index = self.confirmed_index.max(index);
        if self.own > std::mem::replace(&mut self.confirmed, through) {
            cx.emit(Output::ReadReady { through, index });
        }
        if let Some((_, began)) = self.probe.take_if(|(probe, _)| *probe <= through) {
            self.trips = [cx.callers_now - began, self.trips[0]];
            if self.unapplied_probes.len() == MAX_UNAPPLIED_PROBES {
                self.unapplied_probes.pop_front();
            }
            self.unapplied_probes.push_back(ConfirmedProbe {
                needs_applied: index,
                began,
                confirmed: cx.now,
            });
        }
        let mut replies: Vec<(NodeId, Read)> = Vec::new();
        while let Some((_, to, request)) =
            self.relayed.pop_front_if(|(ticket, ..)| *ticket <= through)
        {
            replies.retain(|(other, earlier)| *other != to || earlier.through > request.through);
            replies.push((
                to,
                Read {
                    index: index.0,
                    ..request
                },
            ));
        }
        for (to, reply) in replies {
            cx.send(to, Body::ReadReply(reply));
        }
    }

    pub fn start_probe_if_due(&mut self, cx: &Context) {
        if self.probe.is_none() && cx.now >= self.next_probe {
            self.probe = Some((self.issue(), cx.callers_now));
            self.next_probe = cx.now + cx.timing.health.read_probe_gap;
        }
    }

    /// Counts the probes whose entries have been applied.
    pub fn note_applied(&mut self, cx: &Context, applied: LogIndex) {
        let (now, timing) = (cx.now, &cx.timing.health);
        while let Some(probe) =
            (self.unapplied_probes).pop_front_if(|it| it.needs_applied <= applied)
        {
            let lapsed_for =
                (self.current_at).and_then(|at| now.checked_sub(at + timing.current_for));
            if !cx.config.replica || timing.lets_replica_serve(now - probe.confirmed, lapsed_for) {
                self.current_at = Some(probe.confirmed);
            }
            assert!(
                probe.began >= self.complete_at,
                "probes are confirmed in order"
            );
            self.complete_at = probe.began;
        }
    }

    /// The round to ask of `target` now, if any: the upstream, or none on the leader, and the term.
    pub fn start_round(
        &mut self,
        cx: &mut Context,
        target: (Option<NodeId>, Term),
        cue: Cue,
    ) -> Option<Round> {
        if std::mem::replace(&mut self.asked_of, target) != target
            || cx.now >= self.asked_at + cx.timing.health.read_probe_gap
        {
            self.asked = self.confirmed;
        }
        let is_full = self.gathered >= FULL_ROUND_READS;
        if is_full {
            self.pacer.hurry();
        }
        // Replicas may be many, so they and the nodes that relay for them keep the longer gap.
        let unfinished = self.asked > self.confirmed;
        let has_relayed = !self.relayed.is_empty();
        let start_at = match cx.config.replica || has_relayed {
            true => self.pacer.next_round(unfinished),
            false => self.pacer.next_read_round(unfinished),
        };
        // Slow disks lengthen the leader's beat, but not a read's trip.
        let beat = cue.beat.min(self.round_trip());
        let start_at = match beat >= ROUND_PATIENCE {
            true => self.pacer.next_beat(Cue { beat, ..cue }),
            false => start_at,
        };
        let waiting = self.issued.0 - self.asked.max(self.confirmed).0;
        if waiting == 0 || !cx.is_due(start_at) {
            cx.gathering.reads = waiting > 0;
            return None;
        }
        let has_probe = self.probe.is_some_and(|(probe, _)| probe > self.asked);
        let through = self.issue();
        self.ask_the_rest_at = None;
        (self.asked, self.asked_at, self.gathered) = (through, cx.now, 0);
        self.pacer.start_round(cx.now, waiting as usize);
        Some(Round {
            through,
            has_probe,
            is_full,
            has_relayed,
        })
    }

    /// For a leader: the `needed` followers that made the last round's majority, if it had one.
    /// Asking only them halves the messages.
    pub fn take_quickest(&mut self, needed: usize, now: Duration) -> Option<Vec<NodeId>> {
        let mut quickest = std::mem::take(&mut self.answered);
        quickest.truncate(needed);
        let are_enough = quickest.len() == needed;
        self.ask_the_rest_at = are_enough.then(|| now + ASK_THE_REST_AFTER);
        are_enough.then_some(quickest)
    }

    /// Whether those have now been waited for long enough.
    pub fn must_ask_the_rest(&mut self, cx: &mut Context) -> bool {
        let is_unfinished = self.asked > self.confirmed;
        (self
            .ask_the_rest_at
            .take_if(|at| is_unfinished && cx.is_due(*at)))
        .is_some()
    }

    pub fn note_answer(&mut self, voter: NodeId, round: Option<Ticket>) {
        if round == Some(self.asked) && !self.answered.contains(&voter) {
            self.answered.push(voter);
        }
    }
}
