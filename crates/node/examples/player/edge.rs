//! Stands in for the front end of one node with clients. It gathers their writes and renewals into
//! rounds, under the write credit, fair queue and slack that the server uses.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::atomic::Ordering::{Relaxed, SeqCst},
    time::{Duration, Instant},
};

use tidewater_flow::{
    credit::{self, Credit, Grant, Loan},
    fair_queue::{self, FairQueue, Flow},
    freshness::{AckDeadline, Slack},
};
use tidewater_state::{Command, Proposal};
use tidewater_wire::LeaseId;

use crate::{
    fleet::{Record, Shared, Write},
    protocol::{Answer, Response},
    workload::Workload,
};

/// The gap between a shard's rounds of renewals in the server.
const RENEWAL_SPACING: Duration = Duration::from_millis(30);
/// Instances that may be starting on all edges together. That is twice what the credit lets
/// through, so it limits only the player's queues. The wait of the others counts as time to ready.
const MAX_STARTING: u64 = 65_536;

/// Sessions are named by their index in the worker's [`Record`].
pub struct Edge<'a> {
    workload: &'a Workload,
    shared: &'a Shared,
    credit: Credit,
    queue: FairQueue<(Purpose, Command)>,
    background: Flow,
    slack: Slack,
    /// Sessions that are due to start.
    pub arrived: VecDeque<usize>,
    starting: u64,
    /// Starting sessions whose next step has yet to be queued.
    next_steps: Vec<usize>,
    renewals: BinaryHeap<Reverse<(Duration, usize)>>,
    repeated_renewals: Vec<usize>,
    next_renewal_round: Duration,
    /// Sessions below this index died in the blip, and hear no more answers.
    first_live: usize,
}

pub struct Round {
    deadline: AckDeadline,
    content: Content,
}

enum Content {
    Writes {
        loan: Loan,
        sent_after: i64,
        purposes: Vec<Purpose>,
    },
    Renewals(Vec<usize>),
}

#[derive(Clone, Copy)]
enum Purpose {
    Start(usize),
    Background { due_at: Duration },
}

impl<'a> Edge<'a> {
    pub fn new(workload: &'a Workload, shared: &'a Shared) -> Self {
        let mut edge = Self {
            workload,
            shared,
            credit: Credit::new(credit::Tuning::DEFAULT, Instant::now()),
            queue: FairQueue::new(fair_queue::Tuning::DEFAULT),
            background: Flow::default(),
            slack: Slack::default(),
            arrived: VecDeque::new(),
            starting: 0,
            next_steps: Vec::new(),
            renewals: BinaryHeap::new(),
            repeated_renewals: Vec::new(),
            next_renewal_round: Duration::ZERO,
            first_live: 0,
        };
        edge.set_rate(None);
        edge
    }

    /// Stops the renewals of the first fleet, whose sessions are those below `first_live`.
    pub fn blip(&mut self, first_live: usize) {
        self.first_live = first_live;
        self.renewals.clear();
        self.repeated_renewals.clear();
    }

    pub fn put_in_background(&mut self, number: u64, due_at: Duration, record: &mut Record) {
        self.enqueue(
            Purpose::Background { due_at },
            self.workload.background_put(number),
            record,
        );
    }

    /// The next round that may leave now.
    pub fn next_round(&mut self, now: Duration, record: &mut Record) -> Option<(Proposal, Round)> {
        let (mut proposal, content) = self
            .renewal_round(now, record)
            .or_else(|| self.write_round(record))?;
        let deadline = self.slack.begin_round(now);
        proposal.slack = deadline.slack;
        Some((proposal, Round { deadline, content }))
    }

    fn renewal_round(&mut self, now: Duration, record: &Record) -> Option<(Proposal, Content)> {
        if now < self.next_renewal_round {
            return None;
        }
        let mut due = std::mem::take(&mut self.repeated_renewals);
        while let Some(mut first) = self.renewals.peek_mut()
            && let Reverse((at, index)) = *first
            && at <= now
        {
            let period = self.workload.ttl(record.sessions[index].instance) / 3;
            *first = Reverse((at + period, index));
            due.push(index);
        }
        if due.is_empty() {
            return None;
        }
        self.next_renewal_round = now + RENEWAL_SPACING;
        due.sort_unstable();
        due.dedup();
        let lease = |&index: &usize| LeaseId(record.sessions[index].lease.expect("it was granted"));
        let proposal = Proposal {
            renewals: due.iter().map(lease).collect(),
            ..Proposal::default()
        };
        Some((proposal, Content::Renewals(due)))
    }

    fn write_round(&mut self, record: &mut Record) -> Option<(Proposal, Content)> {
        let room = MAX_STARTING / self.workload.options.edges() - self.starting;
        let admitted = self.arrived.len().min(room as usize);
        self.starting += admitted as u64;
        self.next_steps.extend(self.arrived.drain(..admitted));
        for index in std::mem::take(&mut self.next_steps) {
            let session = &record.sessions[index];
            let command = match session.lease {
                None if self.workload.options.attach => {
                    self.workload.join(session.instance, session.has_repeated)
                }
                None => self.workload.grant(session.instance),
                Some(lease) => {
                    self.workload
                        .write_key(session.instance, lease, session.keys_written)
                }
            };
            self.enqueue(Purpose::Start(index), command, record);
        }
        let now = Instant::now();
        while let Some((purpose, _)) = self.queue.pop_refused(now) {
            self.handle_unanswered(purpose, record);
        }
        let (loan, writes) = self.credit.take_round(0, &mut self.queue, now)?;
        let (purposes, commands) = writes.into_iter().unzip();
        let sent_after = self.shared.newest_revision.load(SeqCst);
        Some((
            Proposal {
                commands,
                ..Proposal::default()
            },
            Content::Writes {
                loan,
                sent_after,
                purposes,
            },
        ))
    }

    fn enqueue(&mut self, purpose: Purpose, command: Command, record: &mut Record) {
        let flow = match purpose {
            // An instance has one write out at a time, so its flow has nothing to remember.
            Purpose::Start(_) => &Flow::default(),
            Purpose::Background { .. } => &self.background,
        };
        let weight = credit::weight(command.op.encoded_len(), 0);
        if self
            .queue
            .push(flow, (purpose, command), weight, Instant::now())
            .is_err()
        {
            self.handle_unanswered(purpose, record);
        }
    }

    fn handle_unanswered(&mut self, purpose: Purpose, record: &mut Record) {
        match purpose {
            Purpose::Start(index) => self.next_steps.push(index),
            Purpose::Background { .. } => record.puts_unacknowledged += 1,
        }
    }

    fn set_rate(&mut self, rate: Option<u64>) {
        let nodes = self.workload.options.edges() as u32;
        self.credit.set_grant(Grant {
            nodes,
            rate,
            fleet_size: self.workload.options.instances,
            ..Grant::default()
        });
    }

    /// Takes a round's response, or `None` if its voter died.
    pub fn finish(
        &mut self,
        round: Round,
        response: Option<Response>,
        now: Duration,
        record: &mut Record,
    ) {
        let response = response.filter(|response| response.error.is_none());
        match &response {
            Some(response) => self.set_rate(response.rate),
            None => record.rounds_failed += 1,
        }
        match (round.content, response) {
            (Content::Renewals(sessions), _) if sessions[0] < self.first_live => {}
            (Content::Renewals(sessions), None) => self.repeated_renewals.extend(sessions),
            (Content::Renewals(sessions), Some(response)) => {
                self.finish_renewals(sessions, &response.ttls, round.deadline, now, record);
            }
            (Content::Writes { loan, purposes, .. }, None) => {
                self.credit.repay(loan, Instant::now());
                for purpose in purposes {
                    if let Purpose::Start(index) = purpose {
                        record.sessions[index].has_repeated = true;
                    }
                    self.handle_unanswered(purpose, record);
                }
            }
            (
                Content::Writes {
                    loan,
                    sent_after,
                    purposes,
                },
                Some(response),
            ) => {
                self.credit.repay(loan, Instant::now());
                assert_eq!(purposes.len(), response.answers.len());
                for (purpose, answer) in purposes.into_iter().zip(response.answers) {
                    self.record_answer(purpose, &answer, sent_after, record);
                    match purpose {
                        Purpose::Start(index) => {
                            self.finish_step(index, &answer, round.deadline, now, record)
                        }
                        Purpose::Background { due_at } if self.first_live > 0 => {
                            record.put_latencies.push(now.saturating_sub(due_at));
                        }
                        Purpose::Background { .. } => {}
                    }
                }
            }
        }
    }

    fn finish_renewals(
        &mut self,
        sessions: Vec<usize>,
        ttls: &[i64],
        deadline: AckDeadline,
        now: Duration,
        record: &mut Record,
    ) {
        assert_eq!(sessions.len(), ttls.len());
        for (&index, &ttl) in sessions.iter().zip(ttls) {
            record.sessions[index].note_renewal(ttl, deadline.proposed, now);
        }
        if self.first_live > 0 {
            record.renewal_latencies.push(now - deadline.proposed);
        }
        self.slack.end_round(deadline, now);
        // The server renews again when a round has outlasted its slack.
        if !deadline.is_fresh(now) && deadline.may_repeat() {
            self.repeated_renewals.extend(sessions);
        }
    }

    fn record_answer(
        &self,
        purpose: Purpose,
        answer: &Answer,
        sent_after: i64,
        record: &mut Record,
    ) {
        let session = match purpose {
            Purpose::Start(index) => Some(&record.sessions[index]),
            Purpose::Background { .. } => None,
        };
        let is_grant =
            answer.joined.is_none() && session.is_some_and(|session| session.lease.is_none());
        let has_repeated = session.is_some_and(|session| session.has_repeated);
        let mut note_error = |error: &str| *record.errors.entry(error.into()).or_default() += 1;
        match &answer.error {
            Some(_) if answer.lease_not_found => {}
            Some(error) => note_error(error),
            None if answer.existed && !has_repeated => note_error("a first campaign found its key"),
            None if answer.existed || is_grant => {}
            None => {
                record.writes.push(Write {
                    sent_after,
                    revision: answer.number,
                });
                self.shared.newest_revision.fetch_max(answer.number, SeqCst);
            }
        }
    }

    fn finish_step(
        &mut self,
        index: usize,
        answer: &Answer,
        deadline: AckDeadline,
        now: Duration,
        record: &mut Record,
    ) {
        let session = &mut record.sessions[index];
        let had_lease = session.lease.is_some();
        session.note_step(
            answer,
            deadline.proposed + self.workload.ttl(session.instance),
            now,
        );
        if !had_lease && session.lease.is_some() {
            let due_at = deadline.proposed + self.workload.first_renewal(session.instance);
            self.renewals.push(Reverse((due_at, index)));
        }
        if session.is_settled() {
            self.starting -= 1;
            self.shared.settled.fetch_add(1, Relaxed);
        } else {
            self.next_steps.push(index);
        }
    }
}
