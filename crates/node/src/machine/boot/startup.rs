//! The order of a node's start, which the runtime and the simulator both follow.
//!
//! ```text
//! sync the folders --> Enrol --> open the log --> Run --> load the checkpoint --> start the other jobs
//!                       ^ ^        |     ^                     |
//!                       | +------ RepairLog, or rolled back    | damaged
//!                       +--------------------------------------+
//! ```
//!
//! [`Startup`] says which step is next. The caller carries it out, with its own network and clock.

use tidewater_storage::StorageError;

use super::{
    enrolment::{Enrolled, Enrolment},
    log_repair::LogRepair,
    recovery::{self, OpenOptions, Recovery, Unloaded},
};
use crate::{
    Fatal, NodeConfig, StartError,
    machine::{disk::folders::Disks, takeover::WaitingCopy, tuning::Tuning},
};

pub struct Startup {
    disks: Disks,
    config: NodeConfig,
    tuning: Tuning,
    phase: Phase,
    /// Whether consensus may run while the checkpoint is read. A vote rests on the log alone.
    is_log_first: bool,
}

enum Phase {
    Unenrolled,
    Enrolled(Box<Enrolled>),
    LogRepaired(Box<Enrolled>),
}

pub enum StartStep {
    /// Step it until it is ready, and pass the result to [`Startup::handle_enrolled`].
    Enrol(Box<Enrolment>),
    /// Step it until it is done.
    RepairLog(Box<LogRepair>),
    /// [Launch](Recovery::launch) consensus. Then pass a store that is unloaded to [`Startup::load`].
    Run(Box<Recovery>, Option<Unloaded>),
}

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadOutcome {
    Loaded,
    /// The checkpoint is damaged. Stop consensus as a crash would, and ask for the next step.
    StartAgain,
}

impl Startup {
    /// Syncs what is in the folders, which the caller has locked.
    pub fn begin(disks: Disks, config: NodeConfig, tuning: Tuning) -> Result<Self, StorageError> {
        disks.make_durable(tuning.sync_threads)?;
        Ok(Self {
            disks,
            config,
            tuning,
            phase: Phase::Unenrolled,
            is_log_first: true,
        })
    }

    /// Has the checkpoint read before consensus runs, even on an ordinary restart.
    pub fn load_checkpoint_first(&mut self) {
        self.is_log_first = false;
    }

    /// Answers peers during an [enrolment](StartStep::Enrol).
    pub fn waiting_copy(&self) -> WaitingCopy {
        WaitingCopy::new(self.disks.clone(), self.config.clone(), self.tuning.clone())
    }

    pub fn handle_enrolled(&mut self, enrolled: Enrolled) {
        self.phase = Phase::Enrolled(enrolled.into());
    }

    /// Call once the last step is complete. `entropy` draws a random number.
    pub fn next_step(&mut self, entropy: impl FnOnce() -> u64) -> Result<StartStep, StartError> {
        match std::mem::replace(&mut self.phase, Phase::Unenrolled) {
            Phase::Unenrolled => Ok(StartStep::Enrol(self.enrolment(entropy())?)),
            // The phase stays `Unenrolled`, so the node enrols again once it can read whose log this is.
            Phase::Enrolled(enrolled) if enrolled.missed_log(&self.disks, &self.tuning)? => {
                self.repair_log(&enrolled)
            }
            Phase::Enrolled(enrolled) => match self.recover(&enrolled, entropy) {
                Err(StartError::Fatal(Fatal::DamagedLog(_))) => {
                    let step = self.repair_log(&enrolled);
                    self.phase = Phase::LogRepaired(enrolled);
                    step
                }
                step => step,
            },
            Phase::LogRepaired(enrolled) => self.recover(&enrolled, entropy),
        }
    }

    /// Reads the checkpoint of a node whose consensus is running already.
    pub fn load(&mut self, unloaded: Unloaded) -> Result<LoadOutcome, Fatal> {
        match unloaded.load() {
            Err(Fatal::Storage(StorageError::Damaged { .. } | StorageError::NotFound(_))) => {
                self.load_checkpoint_first();
                Ok(LoadOutcome::StartAgain)
            }
            loaded => loaded.map(|()| LoadOutcome::Loaded),
        }
    }

    fn enrolment(&self, entropy: u64) -> Result<Box<Enrolment>, StartError> {
        Enrolment::open(self.disks.clone(), &self.config, &self.tuning, entropy).map(Box::new)
    }

    fn repair_log(&self, enrolled: &Enrolled) -> Result<StartStep, StartError> {
        let repair = LogRepair::open(&self.disks, &self.tuning, enrolled)?;
        Ok(StartStep::RepairLog(repair.into()))
    }

    fn recover(
        &self,
        enrolled: &Enrolled,
        entropy: impl FnOnce() -> u64,
    ) -> Result<StartStep, StartError> {
        let (disks, tuning) = (self.disks.clone(), self.tuning.clone());
        let options = OpenOptions {
            log_first: self.is_log_first,
            can_enrol_again: true,
        };
        match recovery::open(disks, tuning, enrolled.clone(), options) {
            // The enrolment does not look for this itself, since it would read every log twice.
            Err(StartError::Fatal(Fatal::RolledBackLog)) => {
                let mut enrolment = self.enrolment(entropy())?;
                enrolment.note_rollback();
                Ok(StartStep::Enrol(enrolment))
            }
            opened => opened.map(|(recovery, unloaded)| StartStep::Run(recovery.into(), unloaded)),
        }
    }
}
