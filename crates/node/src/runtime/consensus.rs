//! The consensus thread: the core, the peer sockets, and nothing that can take long.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed, mpsc::Sender},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_consensus::{
    self as consensus, Core, Fate, Membership, Message, Output, TransferError,
};
use tidewater_flow::sealing::Unsealed;
use tidewater_wire::{LogIndex, NodeId, errors};
use tokio::sync::mpsc::UnboundedReceiver;

use super::{
    Input, Shared, apply,
    full_disks::{FullDisks, Notice},
    log,
    waiters::reply,
};
use crate::{
    Fatal, Health, Role,
    machine::Trimmer,
    peer::{Arrival, Lane, Mesh},
};

/// Inputs of each kind that one round takes, so that neither kind starves the other or the timers.
const INPUTS_PER_ROUND: usize = 1024;
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// With this many entries unapplied, the core may be holding more back.
const APPLY_BEHIND_ENTRIES: u64 = 8;
/// Lets a removed node answer the call that removed it, and hand over if it led.
const REMOVAL_GRACE: Duration = Duration::from_secs(1);

/// The other threads' queues.
pub struct Queues {
    pub log: Sender<log::Job>,
    pub fetch: Sender<log::Fetch>,
    pub apply: Sender<apply::Job>,
}

pub struct Driver {
    shared: Arc<Shared>,
    core: Core,
    mesh: Mesh,
    queues: Queues,
    trimmer: Trimmer,
    voters: Vec<NodeId>,
    full_disks: FullDisks,
    outputs: Vec<Output>,
    status: consensus::Status,
    /// As last reported to the core.
    applied: Option<LogIndex>,
    next_sweep: Duration,
    removed_at: Option<Duration>,
}

impl Driver {
    pub fn new(shared: Arc<Shared>, core: Core, mesh: Mesh, queues: Queues) -> Self {
        Self {
            shared,
            core,
            mesh,
            queues,
            trimmer: Trimmer::default(),
            voters: Vec::new(),
            full_disks: FullDisks::default(),
            outputs: Vec::new(),
            status: consensus::Status::default(),
            applied: None,
            next_sweep: Duration::ZERO,
            removed_at: None,
        }
    }

    pub async fn run(mut self, mut inputs: UnboundedReceiver<Input>) -> Result<(), Fatal> {
        self.dial(&self.shared.store.membership());
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        while !self.shared.is_stopping() {
            let now = self.shared.now();
            self.round(now)?;
            let deadline = self.core.next_deadline().min(self.next_sweep);
            let deadline = (self.shared.started + deadline).into();
            // Waking early does no harm, and most deadlines are put off before they come.
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                arrival = self.mesh.next() => self.handle_arrival(arrival),
                Some(input) = inputs.recv() => self.handle_input(input),
                () = &mut timer => {}
            }
            for _ in 0..INPUTS_PER_ROUND {
                let Some(arrival) = self.mesh.try_next() else {
                    break;
                };
                self.handle_arrival(arrival);
            }
            for input in std::iter::from_fn(|| inputs.try_recv().ok()).take(INPUTS_PER_ROUND) {
                self.handle_input(input);
            }
        }
        Ok(())
    }

    fn handle_arrival(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Message(peer, bytes) => self.handle_message(peer, bytes),
            Arrival::Up(peer) => {
                tracing::info!(%peer, "connected to a peer");
                self.full_disks.linked.insert(peer);
                self.core.set_sources(self.mesh.sources());
            }
            Arrival::Down(peer) => {
                tracing::warn!(%peer, "lost the connection to a peer");
                self.full_disks.linked.remove(&peer);
                self.core.handle_unreachable(peer);
                self.core.set_sources(self.mesh.sources());
            }
            Arrival::Occupied(peer, by) => self.core.handle_occupant(peer, by),
            Arrival::Source => self.core.set_sources(self.mesh.sources()),
        }
    }

    fn handle_message(&mut self, peer: NodeId, bytes: Bytes) {
        let now = self.shared.now();
        if let Some(notice) = Notice::decode(&bytes) {
            return self.full_disks.handle_notice(now, peer, notice);
        }
        match Message::decode(bytes) {
            Ok(message) => self.core.handle_message(peer, message, now),
            Err(error) => tracing::debug!(%peer, %error, "dropped a message"),
        }
    }

    fn share_room(&mut self, now: Duration) {
        let (store, disks) = (&self.shared.store, &mut self.full_disks);
        if store.is_short_of_space() && disks.is_notice_due(now) {
            let is_outgrown = self.shared.room.is_outgrown.load(Relaxed);
            for &peer in &disks.linked {
                self.mesh.send(peer, Lane::Control, |out| {
                    Notice { is_outgrown }.encode(out)
                });
            }
        }
        let forbidden = disks.forbid_puts(now, store.id, &self.voters);
        self.shared
            .room
            .is_lacking_elsewhere
            .store(forbidden, Relaxed);
    }

    fn handle_input(&mut self, input: Input) {
        let (core, waiters) = (&mut self.core, &self.shared.waiters);
        match input {
            Input::Write(write) => {
                let seq = core.propose(write.payload).ok();
                waiters.lock().track(seq, write.answer, write.late);
            }
            Input::Read(reads, answer) => waiters.lock().add_read(core.read_for(reads), answer),
            Input::Change(change, answer) => {
                waiters
                    .lock()
                    .track(core.propose_change(change).ok(), answer, None)
            }
            Input::Transfer(to, answer) => {
                let result = core.transfer_leadership(to).map_err(|error| match error {
                    TransferError::NotLeader => errors::NOT_LEADER,
                    TransferError::NotAVoter => errors::BAD_LEADER_TRANSFEREE,
                });
                reply(answer, result);
            }
            Input::Synced(through) => core.handle_synced(through),
            Input::Fetched(from, entries) => core.handle_fetched(from, entries),
            Input::Snapshot(point, done) => {
                let position = point.position;
                if core.handle_snapshot(position, point.membership, point.reigns) {
                    hand_over(&self.queues.apply, apply::Job::Install(position, done));
                }
            }
            Input::Wake => {}
        }
    }

    fn round(&mut self, now: Duration) -> Result<(), Fatal> {
        let (applied, needs_ticks, time) = {
            let mut progress = self.shared.progress.lock();
            let behind = self.core.committed().0.saturating_sub(progress.applied.0);
            progress.awaited = !self.status.serving || behind > APPLY_BEHIND_ENTRIES;
            (progress.applied, progress.needs_ticks, progress.time.take())
        };
        if let Some(time) = time {
            self.core.report_apply(time, now);
        }
        if self.applied.replace(applied) != Some(applied) {
            self.core.handle_applied(applied, needs_ticks);
        }
        if let Some((lag, has_clients)) = self.shared.front_end.lock().take() {
            self.core.report_front_end(lag, has_clients);
        }
        self.share_room(now);
        let history = &self.shared.store.history;
        self.core.observe_sealing(|| {
            let backlog = history.backlog();
            Unsealed {
                bytes: backlog.unsealed,
                is_due: backlog.is_due(),
                room: backlog.is_behind().then(|| backlog.room()),
            }
        });

        let mut outputs = std::mem::take(&mut self.outputs);
        self.core.poll(now, &mut outputs);
        for output in outputs.drain(..) {
            self.act(output, now);
        }
        self.outputs = outputs;
        self.shared
            .committed
            .store(self.core.committed().0, Relaxed);
        *self.shared.grant.lock() = self.core.grant();
        let apply_lag = self.core.apply_lag().as_micros() as u64;
        self.shared.apply_lag_micros.store(apply_lag, Relaxed);

        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.shared.waiters.lock().expire(Instant::now());
            if let Some(through) = self.trimmer.step(&self.shared.store, &mut self.core, now) {
                hand_over(&self.queues.log, log::Job::Trim(through));
            }
            if self.removed_at.is_some_and(|at| now - at > REMOVAL_GRACE) {
                let member = self.shared.store.member;
                return Err(match self.status.role {
                    Role::Replaced => Fatal::Replaced(member),
                    _ => Fatal::Removed(member),
                });
            }
        }
        Ok(())
    }

    fn act(&mut self, output: Output, now: Duration) {
        let (shared, queues) = (&self.shared, &self.queues);
        match output {
            Output::Send { to, message } => {
                let lane = match message.lane() {
                    consensus::Lane::Control => Lane::Control,
                    consensus::Lane::Bulk => Lane::Bulk,
                };
                self.mesh.send(to, lane, |out| {
                    out.reserve(message.encoded_len());
                    message.encode(out);
                });
            }
            Output::Write(write) => hand_over(&queues.log, log::Job::Write(write)),
            Output::Apply(entries) => hand_over(&queues.apply, apply::Job::Entries(entries)),
            Output::ReadReady { through, index } => {
                let ready = shared.waiters.lock().confirm(through, index);
                ready.into_iter().for_each(|answer| reply(answer, Ok(())));
            }
            Output::Abandoned { seq, fate } => {
                let error = match fate {
                    Fate::NotApplied => errors::REFUSED,
                    Fate::Unknown => errors::TIMED_OUT,
                };
                if let Some(answer) = shared.waiters.lock().take(seq) {
                    reply(answer, Err(error));
                }
            }
            Output::Fetch {
                from,
                through,
                max_bytes,
            } => {
                hand_over(
                    &queues.fetch,
                    log::Fetch {
                        from,
                        through,
                        max_bytes,
                    },
                );
            }
            Output::FetchSnapshot { from, at_least } => {
                *shared.wanted_snapshot.lock() = Some((from, at_least))
            }
            Output::Peers(membership) => {
                shared.store.learn(&membership);
                self.dial(&membership);
            }
            Output::Status(status) => self.announce(status, now),
        }
    }

    fn dial(&mut self, membership: &Membership) {
        let voters = membership
            .members
            .iter()
            .filter(|(_, member)| !member.learner);
        self.voters = voters.map(|(id, _)| *id).collect();
        self.mesh.set_members(membership);
    }

    fn announce(&mut self, status: consensus::Status, now: Duration) {
        let before = std::mem::replace(&mut self.status, status);
        let consensus::Status {
            term,
            leader,
            serving,
            ..
        } = status;
        if let Some(leader) = leader.filter(|_| (term, leader) != (before.term, before.leader)) {
            self.shared.metrics.leader_changes.inc();
            tracing::info!(%leader, %term, "the cluster has a leader");
        }
        match (before.serving, serving) {
            (false, true) => tracing::info!("caught up with the cluster"),
            (true, false) => tracing::warn!("cannot stay current: answering no clients"),
            _ => {}
        }
        match status.role {
            Role::Foreign => self.shared.fail(Fatal::Foreign),
            Role::Diverged => self.shared.fail(self.shared.store.mark_diverged()),
            Role::Removed | Role::Replaced => _ = self.removed_at.get_or_insert(now),
            _ => {}
        }
        self.shared.store.note_status(status);
        self.shared.raise_term(term.0);
        self.shared.set_health(Health {
            leader,
            role: status.role,
            recovering: status.recovering,
            serving,
        });
    }
}

/// A thread that no longer listens has failed, and is stopping the node.
fn hand_over<T>(queue: &Sender<T>, job: T) {
    let _ = queue.send(job);
}
