//! Starting a node: it finds its place among its peers, mends its log if need be, and recovers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use strum::VariantArray;
use tidewater_consensus::Role;
use tidewater_node::machine::takeover::PledgedNode;
use tidewater_node::machine::{
    Call, Description, Enrolment, Heard, LoadOutcome, LogRepair, Recovery, RepairProgress, Request,
    Response, StartStep, Startup, Step, Unloaded,
};
use tidewater_node::{Fatal, StartError};

use crate::dice::{MS, SECOND};
use crate::machine::Task;
use crate::process::Process;
use crate::world::World;

/// How long a node listens for members that dial it, as in the real runtime.
const LISTENING_TIME: Duration = Duration::from_millis(500);

/// A node that answers its peers, but has yet to start.
pub enum Lobby {
    Enrolling(Box<Enrolment>, Duration),
    Repairing(Arc<LogRepair>),
    Pledged(Arc<PledgedNode>),
}

enum LobbyCall {
    Enrolling(Box<Description>),
    Repairing(Arc<LogRepair>),
    Pledged(Arc<PledgedNode>),
}

impl Lobby {
    pub fn open(&self) -> Box<dyn Call> {
        Box::new(match self {
            Self::Enrolling(enrolment, _) => LobbyCall::Enrolling(enrolment.description().into()),
            Self::Repairing(repair) => LobbyCall::Repairing(repair.clone()),
            Self::Pledged(node) => LobbyCall::Pledged(node.clone()),
        })
    }
}

impl Call for LobbyCall {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        Ok(match self {
            Self::Enrolling(description) => description.answer(request),
            Self::Repairing(repair) => repair.answer(request),
            Self::Pledged(node) => node.answer(request),
        })
    }
}

impl World {
    /// The power fails after `ambush` disk operations, not counting the first syncs.
    pub fn start(&mut self, index: usize, ambush: Option<u64>) -> Result<(), Fatal> {
        if self.machines[index].startup.is_none() {
            if !self.finish_pledge(index, ambush)? {
                self.wake_within(index, Task::Start, 200 * MS);
                return Ok(());
            }
            self.adopt_takeover(index)?;
        }
        let machine = &mut self.machines[index];
        let mut startup = match machine.startup.take() {
            Some(startup) => startup,
            None => Startup::begin(
                machine.volumes.disks()?,
                machine.config.clone(),
                machine.tuning.clone(),
            )?,
        };
        machine.volumes.crash_after(ambush);
        let prepared = self.prepare(index, &mut startup);
        self.machines[index].startup = prepared.is_ok().then_some(startup);
        match prepared {
            Ok(Some((recovery, unloaded))) => self.launch(index, recovery, unloaded),
            // The peer that it asked may not have heard of it yet.
            Ok(None) | Err(StartError::NotAMember { .. }) => {
                self.wake_within(index, Task::Start, 200 * MS)
            }
            Err(StartError::Fatal(fatal)) => return Err(fatal),
            Err(StartError::Config(_)) if self.machines[index].stranger => {
                return Err(Fatal::Foreign);
            }
            Err(error) => panic!("machine {index} cannot start: {error}"),
        }
        Ok(())
    }

    /// Takes the start as far as one round of asking allows.
    fn prepare(
        &mut self,
        index: usize,
        startup: &mut Startup,
    ) -> Result<Option<(Recovery, Option<Unloaded>)>, StartError> {
        match self.machines[index].lobby.take() {
            Some(Lobby::Repairing(repair)) => self.mend(index, repair.contacts(), repair)?,
            Some(Lobby::Enrolling(enrolment, since)) => {
                match enrolment.reopened(self.dice.number())? {
                    Some(reopened) => self.enrol(index, startup, reopened.into(), self.now)?,
                    None => self.enrol(index, startup, enrolment, since)?,
                }
            }
            Some(Lobby::Pledged(_)) | None => {}
        }
        while self.machines[index].lobby.is_none() {
            match startup.next_step(|| self.dice.number())? {
                StartStep::Enrol(enrolment) => self.enrol(index, startup, enrolment, self.now)?,
                StartStep::RepairLog(repair) => self.mend(index, Vec::new(), repair.into())?,
                StartStep::Run(recovery, unloaded) => return Ok(Some((*recovery, unloaded))),
            }
        }
        Ok(None)
    }

    /// Leaves the machine in its lobby, unless it has enrolled.
    fn enrol(
        &mut self,
        index: usize,
        startup: &mut Startup,
        mut enrolment: Box<Enrolment>,
        since: Duration,
    ) -> Result<(), StartError> {
        let is_first = since == self.now;
        let heard = match is_first {
            true => Heard::default(),
            false => self.ask_around(index, &enrolment.contacts(), since),
        };
        let before = enrolment.description();
        match enrolment.step(&heard, self.dice.number())? {
            Step::Ready(enrolled) => {
                // The oracle begins from the first node's state.
                if !self.oracle.is_founded() {
                    startup.load_checkpoint_first();
                }
                startup.handle_enrolled(*enrolled);
                return Ok(());
            }
            Step::Waiting(reason) => tracing::debug!(reason),
            Step::Unanswered(error) => tracing::debug!(%error),
        }
        if is_first || enrolment.description() != before {
            self.tempt_nemesis(index);
        }
        self.machines[index].lobby = Some(Lobby::Enrolling(enrolment, since));
        Ok(())
    }

    fn mend(
        &mut self,
        index: usize,
        contacts: Vec<String>,
        repair: Arc<LogRepair>,
    ) -> Result<(), StartError> {
        let mut peers: Vec<_> = (contacts.iter())
            .filter_map(|url| self.call(index, url))
            .collect();
        match repair.step(&mut peers)? {
            RepairProgress::Done => {
                self.count("node: mended its log");
                return Ok(());
            }
            RepairProgress::Busy => self.count("node: narrowed a gap with a peer's help"),
            RepairProgress::Waiting(reason) => tracing::debug!(reason),
        }
        self.machines[index].lobby = Some(Lobby::Repairing(repair));
        Ok(())
    }

    fn ask_around(&self, index: usize, contacts: &[String], since: Duration) -> Heard {
        let mut diallers = self.diallers(index);
        diallers.retain(|url| !contacts.contains(url));
        let describe_all = |urls: &[String]| -> Vec<_> {
            let answers = urls.iter().filter_map(|url| self.describe(index, url));
            answers.collect()
        };
        let called_back = describe_all(&diallers);
        Heard {
            complete: self.now >= since + LISTENING_TIME && called_back.len() == diallers.len(),
            contacts: describe_all(contacts),
            diallers: called_back,
        }
    }

    fn launch(&mut self, index: usize, mut recovery: Recovery, unloaded: Option<Unloaded>) {
        let (machine, store) = (&mut self.machines[index], recovery.store.clone());
        tracing::info!(id = %store.id, state = ?recovery.recovered.state, base = ?recovery.recovered.base, applied = ?recovery.recovered.applied, terms = ?recovery.recovered.terms, "started");
        // Replacing the node would otherwise hide a bug that spoils its own files.
        let is_excused = machine.damaged || machine.is_replica();
        let log = &mut machine.volumes.log_notes;
        assert!(
            is_excused || log.incarnation.is_none_or(|id| id == store.id),
            "P1: machine {index} lost a log that no fault took"
        );
        log.note_opened(store.log.base().index, store.log.last().index);
        log.incarnation = (!store.description().copied).then_some(store.id);
        if !machine.stranger {
            machine.volumes.set_used(true);
            self.oracle.note_start(&recovery);
        }
        (machine.id, machine.has_move_to_note) = (Some(store.id), false);
        let (now, boot) = (machine.clock.read(self.now), self.dice.number());
        let own_note = machine.restart_note.filter(|(id, _)| *id == store.id);
        recovery.recovered.restart_note = own_note.map(|(_, note)| note);
        let seen = self.oracle.seen();
        let mut process = Process::new(recovery, &machine.config, &self.settings, boot, now, seen);
        process.unloaded = unloaded;
        machine.process = Some(process);
        if machine.old_volumes.is_none() && self.dice.one_in(2) {
            self.copy_disk(index);
        }
        self.relist_copies();
        self.network.0.lock().listen(index, store.id);
        self.wake_within(index, Task::Consensus, MS);
        self.wake_within(index, Task::Dial, MS);
        if self.machines[index].loaded().is_some() {
            return self.start_using_the_state(index);
        }
        // Long enough, now and then, to be elected and to commit. The longest is a fault.
        let slowest = if self.nemesis.is_harmless() {
            400 * MS
        } else {
            2 * SECOND
        };
        let longest = self.dice.pick(&[20 * MS, 20 * MS, 400 * MS, slowest]);
        self.wake_within(index, Task::Open, longest);
    }

    /// Reads the checkpoint of a node that is already voting.
    pub fn step_open(&mut self, index: usize) -> Result<(), Fatal> {
        let process = self.process(index);
        let Some(unloaded) = process.unloaded.take() else {
            return Ok(());
        };
        let leads = process.driver.core.status().role == Role::Leader;
        self.coverage.add("node: led before loading", leads.into());
        let mut startup = (self.machines[index].startup.take()).expect("it is starting");
        match startup.load(unloaded)? {
            LoadOutcome::StartAgain => {
                self.count("node: started again on finding its checkpoint damaged");
                self.crash(index, false, Duration::ZERO);
                self.machines[index].startup = Some(startup);
            }
            LoadOutcome::Loaded => {
                self.start_using_the_state(index);
            }
        }
        Ok(())
    }

    fn start_using_the_state(&mut self, index: usize) {
        let process = self.process(index);
        process.note_loaded();
        let store = process.store.clone();
        if !self.machines[index].stranger {
            self.oracle.check_state(&store);
        }
        self.network.0.lock().take_calls(index, store);
        for task in Task::VARIANTS.iter().filter(|task| task.needs_state()) {
            self.wake_within(index, *task, MS);
        }
    }
}
