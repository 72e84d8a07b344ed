//! Rounds of consensus: the [`Driver`], the peer sockets, and nothing that can take long.

use std::{
    sync::{
        Arc,
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, Sender},
    },
    time::Duration,
};

use bytes::Bytes;
use tidewater_consensus::{self as consensus, TransferError};
use tidewater_wire::{NodeId, errors};
use tokio::sync::oneshot;

use super::{
    apply, log,
    restart_note::NoteFile,
    shared::{Answer, Input, Shared, reply},
    suspends::Suspends,
};
use crate::{
    Applied, Fatal, Health,
    machine::{self, Driver},
    peer::{Arrival, Lane, Mesh},
};

/// Inputs that one round takes, so that they starve neither the peers nor the timers.
const INPUTS_PER_ROUND: usize = 1024;
/// The timer is left alone if it would go off at most this much before the deadline.
const TIMER_SLACK: Duration = Duration::from_micros(100);

type Effect = machine::Effect<Answer<Applied>, Answer<()>>;

/// The queues to and from the other jobs.
pub struct Queues {
    pub inputs: Receiver<Input>,
    pub log: Arc<log::LogQueue>,
    pub fetch: Sender<log::Fetch>,
    pub apply: Arc<apply::ApplyQueue>,
    pub notary: Sender<()>,
    /// Dropping it ends the `peers` thread.
    pub _peers: oneshot::Sender<()>,
}

pub struct Consensus {
    shared: Arc<Shared>,
    driver: Driver<Answer<Applied>, Answer<()>>,
    mesh: Mesh,
    queues: Queues,
    note_file: Option<NoteFile>,
    suspends: Suspends,
    /// When the poller's timer goes off, by the node's clock.
    timer_at: Duration,
    effects: Vec<Effect>,
    status: consensus::Status,
    survey_wait: Option<consensus::SurveyWait>,
    topology: consensus::Topology,
}

impl Consensus {
    pub fn new(
        shared: Arc<Shared>,
        driver: Driver<Answer<Applied>, Answer<()>>,
        mut mesh: Mesh,
        queues: Queues,
        note_file: Option<NoteFile>,
    ) -> Self {
        mesh.set_members(&shared.store.membership());
        shared.poller.wake();
        Self {
            timer_at: Duration::ZERO,
            driver,
            shared,
            mesh,
            queues,
            note_file,
            survey_wait: None,
            suspends: Suspends::default(),
            effects: Vec::new(),
            status: consensus::Status::default(),
            topology: consensus::Topology::default(),
        }
    }

    /// Runs a round for all that is ready, and again until nothing is or the thread `has_other_work`.
    pub fn run_until(&mut self, has_other_work: impl Fn() -> bool) -> Result<(), Fatal> {
        while self.mesh.poll() && !self.shared.is_stopping() {
            while let Some(arrival) = self.mesh.try_next() {
                self.handle_arrival(arrival);
            }
            self.take_inputs();
            let now = self.shared.now();
            self.round(now)?;
            let deadline = self.driver.next_deadline();
            // Most deadlines are put off before they come, and moving the timer is cheaper than waking.
            if self.timer_at <= now
                || !(self.timer_at..self.timer_at + TIMER_SLACK).contains(&deadline)
            {
                self.timer_at = deadline;
                let delay = deadline.saturating_sub(self.shared.now());
                self.shared.poller.wake_after(delay);
            }
            if has_other_work() {
                break;
            }
        }
        Ok(())
    }

    fn take_inputs(&mut self) {
        self.shared.consensus.set_gathering(Default::default());
        for _ in 0..INPUTS_PER_ROUND {
            match self.queues.inputs.try_recv() {
                Ok(input) => self.handle_input(input),
                Err(_) => return,
            }
        }
        self.shared.poller.wake();
    }

    /// The last round, after which the log's queue holds all that the node has applied.
    pub fn finish(&mut self) -> Result<(), Fatal> {
        self.driver.core.flush();
        self.round(self.shared.now())
    }

    fn handle_arrival(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Message(peer, bytes) => self.handle_message(peer, bytes),
            Arrival::Trickle(peer) => self.driver.core.handle_trickle(peer),
            Arrival::Undialled(peer) => {
                (self.shared.undialled.lock()).handle_failure(peer, self.shared.now())
            }
            Arrival::Up(peer) => {
                tracing::info!(%peer, "connected to a peer");
                self.driver.set_linked(peer, true);
                self.driver.core.set_sources(self.mesh.sources());
            }
            Arrival::Down(peer) => {
                tracing::warn!(%peer, "lost the connection to a peer");
                self.driver.set_linked(peer, false);
                self.driver.core.handle_unreachable(peer);
                self.driver.core.set_sources(self.mesh.sources());
            }
            Arrival::Occupied(peer, by) => self.driver.handle_occupant(peer, by, self.shared.now()),
            Arrival::Refused(peer) => self.driver.core.handle_refused(peer),
            Arrival::Source => self.driver.core.set_sources(self.mesh.sources()),
        }
    }

    fn handle_message(&mut self, peer: NodeId, bytes: Bytes) {
        if let Err(error) = self.driver.handle_bytes(peer, bytes, self.shared.now()) {
            tracing::debug!(%peer, %error, "dropped a message");
        }
    }

    fn handle_input(&mut self, input: Input) {
        let (driver, shared) = (&mut self.driver, &self.shared);
        // Read before a write is checked, so that no pause can fall between the two unseen.
        let now = shared.now();
        let core = &mut driver.core;
        match input {
            Input::Write(write)
                if shared.write_clock() >= write.since + consensus::BATCH_TIMEOUT =>
            {
                reply(write.answer, Err(errors::REFUSED))
            }
            Input::Write(write) => {
                core.report_written(write.weight);
                driver.write(write.payload, write.outlook, write.answer, write.late, now)
            }
            Input::Read(reads, answer) => driver.read(reads, answer, now),
            Input::Change(change, answer) => driver.change_members(change, answer, now),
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
                if let Some(position) = driver.offer_snapshot(point) {
                    self.queues.apply.push(apply::Job::Install(position, done));
                }
            }
            Input::Vouch => core.vouch(),
            Input::AcceptLoss => core.accept_loss(),
            Input::VouchDespiteLaterRun => core.vouch_despite_later_run(),
            Input::Edge(report, told, answer) => reply(answer, Ok(core.hear_edge(*report, told))),
            Input::Wake => {}
        }
    }

    fn round(&mut self, now: Duration) -> Result<(), Fatal> {
        if let Some((lag, has_clients)) = self.shared.front_end.lag.lock().take() {
            self.driver.core.report_front_end(lag, has_clients);
            (self.driver.core).report_clients(*self.shared.front_end.clients.lock());
        }
        (self.driver.core).report_sent(self.shared.metrics.all_sent_bytes.get());
        self.shared.date_entries_of(&mut self.driver.core);
        let mut effects = std::mem::take(&mut self.effects);
        self.suspends
            .note(tidewater_host::uptime(), self.shared.now());
        let standing = self.driver.round(now, &mut effects);
        // Before the effects, which may acknowledge the writes that the note counts.
        if let Some((file, note)) = self.note_file.as_mut().zip(self.driver.core.restart_note()) {
            file.store(note).map_err(Fatal::RestartNote)?;
        }
        let wait = self.driver.core.survey_wait();
        if wait != self.survey_wait {
            self.shared.consensus.survey_wait.lock().clone_from(&wait);
            self.survey_wait = wait;
        }
        let complete_at = self.suspends.uptime_at(self.driver.core.complete_at());
        (self.shared.consensus.complete_at_millis).store(complete_at.as_millis() as u64, Relaxed);
        effects.drain(..).for_each(|effect| self.act(effect));
        self.effects = effects;
        self.mesh.flush();

        let (core, shared) = (&self.driver.core, &self.shared);
        shared.consensus.publish(core);
        if !Arc::ptr_eq(&self.topology, core.topology()) {
            self.topology = core.topology().clone();
            *shared.consensus.topology.lock() = self.topology.clone();
        }
        standing
    }

    fn act(&mut self, effect: Effect) {
        let queues = &self.queues;
        match effect {
            Effect::Send(to, message) => {
                let lane = match message.lane() {
                    consensus::Lane::Control => Lane::Control,
                    consensus::Lane::Bulk => Lane::Bulk,
                };
                self.mesh.send(to, lane, |out| {
                    out.reserve(message.encoded_len());
                    message.encode(out);
                });
            }
            Effect::SendFullDisk(to, notice) => {
                self.mesh.send(to, Lane::Control, |out| notice.encode(out))
            }
            Effect::Hail(token) => self.shared.hails.deliver(token),
            Effect::Write(write) => queues.log.push(log::Job::Write(write)),
            Effect::Trim(through) => queues.log.push(log::Job::Trim(through)),
            Effect::Apply(entries) => queues.apply.push(apply::Job::Entries(entries)),
            Effect::AnswerRead(answer, result) => reply(answer, result),
            Effect::FailWrite(answer, error) => reply(answer, Err(error)),
            Effect::Fetch(from, through, max_bytes) => {
                let fetch = log::Fetch {
                    from,
                    through,
                    max_bytes,
                };
                hand_over(&queues.fetch, fetch);
            }
            Effect::FetchSnapshot(from, at_least) => {
                *self.shared.wanted_snapshot.lock() = Some((from, at_least))
            }
            Effect::Peers(membership) => self.mesh.set_members(&membership),
            Effect::Status(status) => {
                hand_over(&queues.notary, ());
                self.announce(status);
            }
        }
    }

    fn announce(&mut self, status: consensus::Status) {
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
            (true, false) => tracing::warn!("cannot stay current: sending clients elsewhere"),
            _ => {}
        }
        if status.cut_off && !before.cut_off {
            tracing::warn!("cut off from the majority: answering only serializable reads");
        }
        if serving && status.shedding > before.shedding {
            tracing::warn!(whom = ?status.shedding, "a majority answers late or not at all: sending clients elsewhere");
        }
        self.shared.raise_term(term.0);
        self.shared.set_health(Health {
            leader,
            leader_term: leader.map(|_| term),
            role: status.role,
            recovering: status.recovering,
            shedding: status.shedding,
            stalled: status.stalled,
            has_leader: status.has_leader(),
            cut_off: status.cut_off,
            serving,
        });
    }
}

/// A thread that no longer listens has failed, and is stopping the node.
fn hand_over<T>(queue: &Sender<T>, job: T) {
    let _ = queue.send(job);
}
