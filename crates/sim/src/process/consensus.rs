//! The consensus thread: gives the shipping driver its inputs, and passes its effects to the other tasks.

use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Committed, Content, Entry, Lane, Membership, Message, Role};
use tidewater_node::{Fatal, machine::Effect};
use tidewater_wire::{NodeId, errors};

use super::{ApplyJob, Input, LogJob};
use crate::clients::{Read, Request};
use crate::dice::MS;
use crate::machine::Task;
use crate::world::{Event, World};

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
        let mut effects = Vec::new();
        let standing = self.process(machine).driver.round(now, &mut effects);
        self.store_restart_note(machine);
        for effect in effects {
            self.act(machine, effect);
        }
        standing?;
        self.check_permits(machine);
        let deadline = self.process(machine).driver.next_deadline();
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
        let core = &mut process.driver.core;
        match input {
            Input::Message(from, bytes) => {
                tracing::trace!(%from, content = ?Message::decode(bytes.clone()), "received");
                let handled = process.driver.handle_bytes(from, bytes, now);
                handled.expect("a driver encoded it");
            }
            Input::Unreachable(peer) => core.handle_unreachable(peer),
            Input::Refused(peer) => core.handle_refused(peer),
            Input::Synced(through) => core.handle_synced(through),
            Input::Fetched(from, entries) => core.handle_fetched(from, entries),
            Input::Wake => {}
            Input::Occupied(dialled, by) => process.driver.handle_occupant(dialled, by, now),
            Input::Snapshot(point) => {
                let wanted = process.driver.offer_snapshot(point);
                process.offering = wanted.is_some();
                if let Some(position) = wanted {
                    process.apply_jobs.push_back(ApplyJob::Install(position));
                    self.wake_within(machine, Task::Apply, 50 * MS);
                }
            }
            Input::Write(request) => self.propose(machine, request, now),
            Input::Read(read) => process.driver.read(1, read, now),
            // The operator learns the outcome from the log, and does not mind a refusal.
            Input::Change(change) => process.driver.change_members(change, None, now),
            Input::Transfer(to) => _ = core.transfer_leadership(to),
            Input::Lag(lag) => {
                core.report_front_end(lag, true);
                core.report_clients(crate::permits::reading_after(lag));
            }
        }
    }

    fn propose(&mut self, machine: usize, request: Request, now: Duration) {
        let Some(request) = self.admit(machine, request) else {
            return;
        };
        let process = self.process(machine);
        let (leads, store) = (
            process.driver.core.status().role == Role::Leader,
            &process.store,
        );
        let early = tidewater_node::machine::planted_renewal(store, || leads, &request.proposal);
        let payload = request.payload();
        let outlook = request.proposal.outlook(|| store.try_state());
        match early {
            Some(applied) => {
                process.driver.write(payload, outlook, None, None, now);
                self.answer_write(machine, request, applied);
            }
            None => process
                .driver
                .write(payload, outlook, Some(request), None, now),
        }
    }

    fn act(&mut self, machine: usize, effect: Effect<Option<Request>, Read>) {
        let stranger = self.machines[machine].stranger;
        let process = self.process(machine);
        let id = process.store.id;
        match effect {
            Effect::Send(to, message) => {
                let mut bytes = Vec::with_capacity(message.encoded_len());
                message.encode(&mut bytes);
                self.send(machine, id, to, message.lane(), bytes.into());
            }
            Effect::SendFullDisk(to, notice) => {
                let mut bytes = Vec::new();
                notice.encode(&mut bytes);
                self.send(machine, id, to, Lane::Control, bytes.into());
            }
            Effect::Write(write) => {
                let votes = write.state.vote.is_some()
                    && std::mem::replace(&mut process.voted_in, write.state.term)
                        != write.state.term;
                let leads = process.driver.core.status().role == Role::Leader;
                let change = write.entries.iter().find_map(membership_in);
                self.machines[machine].has_logged_change |= change.is_some();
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
            Effect::Apply(entries) => {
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
            Effect::Trim(through) => {
                self.count("node: log trimmed");
                self.queue_for_log(machine, LogJob::Trim(through));
            }
            Effect::AnswerRead(read, Ok(())) => self.answer_read(machine, read),
            Effect::AnswerRead(_, Err(_)) => self.count("client: read timed out"),
            Effect::FailWrite(Some(request), error) if error.is(&errors::REFUSED) => {
                self.refuse(request)
            }
            Effect::FailWrite(..) => self.count("client: outcome unknown"),
            Effect::Fetch(from, through, max_bytes) => {
                process.fetches.push_back((from, through, max_bytes));
                self.wake_within(machine, Task::Fetch, 2 * MS);
            }
            Effect::FetchSnapshot(from, at_least) => {
                process.wanted_snapshot = Some((from, at_least))
            }
            Effect::Hail(token) => self.hail_call(machine, token),
            Effect::Peers(_) => {}
            Effect::Status(status) => {
                tracing::info!(?status);
                assert!(
                    !stranger || !(status.serving || status.cut_off || status.role == Role::Leader),
                    "P9: a node with another history serves or leads"
                );
                self.wake_within(machine, Task::Notary, 2 * MS);
                if status.serving || status.cut_off {
                    self.check_catch_up_is_recorded(machine);
                }
                if status.role == Role::Leader {
                    self.oracle.note_leader(status.term, id);
                    self.tempt_nemesis(machine);
                }
            }
        }
    }

    fn send(&mut self, machine: usize, from: NodeId, to: NodeId, lane: Lane, bytes: Bytes) {
        let Some(receiver) = self
            .machines
            .iter()
            .position(|machine| machine.id == Some(to) && !machine.departed)
        else {
            return;
        };
        let arrivals =
            self.network
                .0
                .lock()
                .arrivals(machine, receiver, (lane, bytes.len()), &mut self.dice);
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
