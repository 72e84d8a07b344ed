//! The consensus thread: gives the core its inputs, and passes its outputs to the other tasks.

use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Committed, Content, Entry, Fate, Membership, Message, Output, Role};
use tidewater_node::Fatal;
use tidewater_wire::NodeId;

use super::{ApplyJob, Input, LogJob};
use crate::dice::{MS, SECOND};
use crate::machine::Task;
use crate::world::{Event, World};

/// How long a removed node stays up, as in the real runtime.
const REMOVAL_GRACE: Duration = SECOND;

fn membership_in(entry: &Entry) -> Option<Membership> {
    let batches = Committed::decode(entry).expect("a core encoded it").batches;
    batches.into_iter().find_map(|batch| match batch.content {
        Content::Membership(new) => Some(new),
        _ => None,
    })
}

impl World {
    pub(super) fn step_consensus(&mut self, machine: usize) -> Result<(), Fatal> {
        let now = self.machines[machine].clock.read(self.now);
        while let Some(input) = self.process(machine).inputs.pop_front() {
            self.handle_input(machine, input, now);
        }
        let mut outputs = Vec::new();
        self.process(machine).core.poll(now, &mut outputs);
        for output in outputs {
            self.act(machine, output);
        }
        let late = self.now.saturating_sub(REMOVAL_GRACE);
        let process = self.process(machine);
        let (store, may_go) = (
            &process.store,
            process.removed_at.is_some_and(|at| at < late),
        );
        match process.core.status().role {
            Role::Foreign => return Err(Fatal::Foreign),
            Role::Diverged => return Err(store.mark_diverged()),
            Role::Replaced if may_go => return Err(Fatal::Replaced(store.member)),
            _ if may_go => return Err(Fatal::Removed(store.member)),
            _ => {}
        }
        let deadline = self.process(machine).core.next_deadline();
        self.wake(
            machine,
            Task::Consensus,
            self.machines[machine]
                .clock
                .time_of(deadline)
                .max(self.now + MS / 100),
        );
        Ok(())
    }

    fn handle_input(&mut self, machine: usize, input: Input, now: Duration) {
        let process = self.process(machine);
        let core = &mut process.core;
        match input {
            Input::Message(from, bytes) => {
                let message = Message::decode(bytes).expect("a core encoded it");
                tracing::trace!(%from, content = ?message, "received");
                core.handle_message(from, message, now);
            }
            Input::Unreachable(peer) => core.handle_unreachable(peer),
            Input::Synced(through) => core.handle_synced(through),
            Input::Fetched(from, entries) => core.handle_fetched(from, entries),
            Input::Applied(through, needs_ticks) => core.handle_applied(through, needs_ticks),
            Input::Occupied(dialled, by) => core.handle_occupant(dialled, by),
            Input::Snapshot(point) => {
                let position = point.position;
                process.offering = core.handle_snapshot(position, point.membership, point.reigns);
                if process.offering {
                    process.apply_jobs.push_back(ApplyJob::Install(position));
                    self.wake_within(machine, Task::Apply, 50 * MS);
                }
            }
            Input::Write(request) => {
                let (leads, store) = (core.status().role == Role::Leader, &process.store);
                let early =
                    tidewater_node::machine::planted_renewal(store, || leads, &request.proposal);
                match (core.propose(request.proposal.encode()), early) {
                    (_, Some(applied)) => self.answer_write(machine, request, applied),
                    (Ok(seq), None) => _ = process.writes.insert(seq, request),
                    (Err(_), None) => self.refuse(request),
                }
            }
            Input::Read(read) => process.unconfirmed.push_back((core.read(), read)),
            // The operator learns the outcome from the log, and does not mind a refusal.
            Input::Change(change) => _ = core.propose_change(change),
            Input::Transfer(to) => _ = core.transfer_leadership(to),
            Input::Lag(lag) => core.report_front_end(lag, true),
            Input::Expired(time) => core.report_apply(time, now),
        }
    }

    fn act(&mut self, machine: usize, output: Output) {
        let stranger = self.machines[machine].stranger;
        let process = self.process(machine);
        let id = process.store.id;
        match output {
            Output::Send { to, message } => self.send(machine, id, to, &message),
            Output::Write(write) => {
                let votes = write.state.vote.is_some()
                    && std::mem::replace(&mut process.voted_in, write.state.term)
                        != write.state.term;
                let leads = process.core.status().role == Role::Leader;
                let change = write.entries.iter().find_map(membership_in);
                if votes || change.is_some() {
                    self.tempt_nemesis(machine);
                }
                if leads
                    && change.is_some_and(|new| new.voters().ne(self.oracle.membership.voters()))
                {
                    self.tempt_twins(machine);
                }
                self.queue_for_log(machine, LogJob::Write(write));
            }
            Output::Apply(entries) => {
                for entry in entries {
                    if !stranger {
                        self.oracle.note_committed(&entry, self.now);
                        self.follow_membership();
                    }
                    self.process(machine)
                        .apply_jobs
                        .push_back(ApplyJob::Entry(entry));
                }
                self.wake_within(machine, Task::Apply, MS);
            }
            Output::ReadReady { through, index } => {
                while let Some((_, read)) = process
                    .unconfirmed
                    .pop_front_if(|(ticket, _)| *ticket <= through)
                {
                    process.confirmed.push_back((index, read));
                }
                self.answer_confirmed_reads(machine);
            }
            Output::Abandoned { seq, fate } => match process.writes.remove(&seq) {
                Some(request) if fate == Fate::NotApplied => self.refuse(request),
                _ => self.count("client: outcome unknown"),
            },
            Output::Fetch {
                from,
                through,
                max_bytes,
            } => {
                process.fetches.push_back((from, through, max_bytes));
                self.wake_within(machine, Task::Fetch, 2 * MS);
            }
            Output::FetchSnapshot { from, at_least } => {
                process.checkpointer.want_snapshot(from, at_least)
            }
            Output::Peers(membership) => process.store.learn(&membership),
            Output::Status(status) => {
                tracing::info!(?status);
                process.store.note_status(status);
                assert!(
                    !stranger || !(status.serving || status.role == Role::Leader),
                    "P9: a node with another history serves or leads"
                );
                match status.role {
                    Role::Leader => {
                        self.oracle.note_leader(status.term, id);
                        self.tempt_nemesis(machine);
                    }
                    Role::Removed | Role::Replaced => {
                        let now = self.now;
                        self.process(machine).removed_at.get_or_insert(now);
                    }
                    _ => {}
                }
            }
        }
    }

    fn send(&mut self, machine: usize, from: NodeId, to: NodeId, message: &Message) {
        let Some(receiver) = self
            .machines
            .iter()
            .position(|machine| machine.id == Some(to) && !machine.departed)
        else {
            return;
        };
        let mut bytes = Vec::with_capacity(message.encoded_len());
        message.encode(&mut bytes);
        let bytes = Bytes::from(bytes);
        let arrivals =
            self.network
                .0
                .lock()
                .arrivals(machine, receiver, message.lane(), &mut self.dice);
        for at in arrivals.into_iter().flatten() {
            self.schedule(
                at,
                Event::Arrive {
                    from,
                    to,
                    bytes: bytes.clone(),
                },
            );
        }
    }
}
