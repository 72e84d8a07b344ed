//! Starting a node: it finds its place among its peers, mends its log if need be, and recovers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_node::machine::{
    Call, Description, Enrolled, Enrolment, Heard, Mender, Mending, Recovery, Request, Response,
    Step, recover,
};
use tidewater_node::{Fatal, StartError};

use crate::dice::MS;
use crate::machine::Task;
use crate::process::Process;
use crate::world::World;

/// How long a node listens for members that dial it, as in the real runtime.
const LISTENING_TIME: Duration = Duration::from_millis(500);

/// A node that answers its peers, but has yet to start.
pub enum Lobby {
    Enrolling(Box<Enrolment>, Duration),
    Mending(Arc<Mender>, Box<Enrolled>),
}

enum LobbyCall {
    Enrolling(Box<Description>),
    Mending(Arc<Mender>),
}

impl Lobby {
    pub fn open(&self) -> Box<dyn Call> {
        Box::new(match self {
            Self::Enrolling(enrolment, _) => LobbyCall::Enrolling(enrolment.description().into()),
            Self::Mending(mender, _) => LobbyCall::Mending(mender.clone()),
        })
    }
}

impl Call for LobbyCall {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        Ok(match self {
            Self::Enrolling(description) => description.answer(request),
            Self::Mending(mender) => mender.answer(request),
        })
    }
}

impl World {
    pub fn start(&mut self, index: usize) -> Result<(), Fatal> {
        match self.prepare(index) {
            Ok(Some(recovery)) => self.launch(index, recovery),
            // The peer that it asked may not have heard of it yet.
            Ok(None) | Err(StartError::NotAMember { .. }) => {
                self.wake_within(index, Task::Start, 200 * MS)
            }
            Err(StartError::Fatal(fatal)) => return Err(fatal),
            Err(StartError::Config(_)) if self.may_seem_foreign(index) => {
                return Err(Fatal::Foreign);
            }
            Err(error) => panic!("machine {index} cannot start: {error}"),
        }
        Ok(())
    }

    /// One round of asking.
    fn prepare(&mut self, index: usize) -> Result<Option<Recovery>, StartError> {
        let machine = &mut self.machines[index];
        let (disks, tuning) = (machine.volumes.disks()?, machine.tuning.clone());
        let enrolled = match machine.lobby.take() {
            Some(Lobby::Mending(mender, enrolled)) => self.mend(index, mender, enrolled)?,
            Some(Lobby::Enrolling(enrolment, since)) => self.enrol(index, enrolment, since)?,
            None => {
                let entropy = self.dice.number();
                let enrolment = Enrolment::open(disks.clone(), &machine.config, &tuning, entropy)?;
                self.enrol(index, enrolment.into(), self.now)?
            }
        };
        let Some(enrolled) = enrolled else {
            return Ok(None);
        };
        match recover(disks.clone(), tuning.clone(), (*enrolled).clone()) {
            Err(StartError::Fatal(Fatal::DamagedLog(_))) => {}
            recovered => return recovered.map(Some),
        }
        let mender = Mender::open(&disks, &tuning, &enrolled)?;
        self.machines[index].lobby = Some(Lobby::Mending(mender.into(), enrolled));
        Ok(None)
    }

    fn enrol(
        &mut self,
        index: usize,
        mut enrolment: Box<Enrolment>,
        since: Duration,
    ) -> Result<Option<Box<Enrolled>>, StartError> {
        let is_first = since == self.now;
        let heard = match is_first {
            true => Heard::default(),
            false => self.ask_around(index, &enrolment.contacts(), since),
        };
        let before = enrolment.description();
        match enrolment.step(&heard, self.dice.number())? {
            Step::Ready(enrolled) => return Ok(Some(enrolled)),
            Step::Waiting(reason) => tracing::debug!(reason),
            Step::Unanswered(error) => tracing::debug!(%error),
        }
        if is_first || enrolment.description() != before {
            self.tempt_nemesis(index);
        }
        self.machines[index].lobby = Some(Lobby::Enrolling(enrolment, since));
        Ok(None)
    }

    fn mend(
        &mut self,
        index: usize,
        mender: Arc<Mender>,
        enrolled: Box<Enrolled>,
    ) -> Result<Option<Box<Enrolled>>, StartError> {
        let contacts = mender.contacts();
        let mut peers: Vec<_> = (contacts.iter())
            .filter_map(|url| self.call(index, url))
            .collect();
        match mender.step(&mut peers)? {
            Mending::Done => {
                self.count("node: mended its log");
                return Ok(Some(enrolled));
            }
            Mending::Busy => self.count("node: narrowed a gap with a peer's help"),
            Mending::Waiting(reason) => tracing::debug!(reason),
        }
        self.machines[index].lobby = Some(Lobby::Mending(mender, enrolled));
        Ok(None)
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

    fn launch(&mut self, index: usize, recovery: Recovery) {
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
        machine.id = Some(store.id);
        let (now, boot) = (machine.clock.read(self.now), self.dice.number());
        let seen = self.oracle.seen();
        let mut process = Process::new(recovery, &self.settings, boot, now, seen);
        (process.driver.core).set_profile(machine.config.profile(store.member));
        machine.process = Some(process);
        if machine.old_volumes.is_none() && self.dice.one_in(2) {
            self.copy_disk(index);
        }
        self.network.0.lock().listen(index, store);
        for task in [
            Task::Consensus,
            Task::Dial,
            Task::Checkpoint,
            Task::Load,
            Task::History,
            Task::Chores,
        ] {
            self.wake_within(index, task, MS);
        }
    }
}
