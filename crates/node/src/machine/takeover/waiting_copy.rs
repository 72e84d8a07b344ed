//! Lets a member take part in a takeover while it waits to start on a copy of its folders.
//!
//! Its folders are only read until it pledges itself, so it can still start as usual if the takeover is
//! refused. A [`stranded`] survivor that still looks for its successor answers here too.

use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use tidewater_wire::ClusterId;

use super::{
    record::{Action, Report, Survivor},
    stranded,
    survivor::pledge,
};
use crate::{
    Fatal, NodeConfig, StartError,
    machine::{
        CHECKPOINT_FOLDER, Description, Disks, Enrolled, Identity, Request, Response, Stage,
        Tuning, protocol::calls::Question, recover,
    },
};

pub struct WaitingCopy {
    disks: Disks,
    config: NodeConfig,
    tuning: Tuning,
    /// Reading the folders can take longer than a caller waits, so it is done once.
    inspected: OnceLock<Result<Survivor, String>>,
    fate: Mutex<Option<Fate>>,
}

#[derive(Clone, Copy)]
enum Fate {
    Pledged(ClusterId),
    Started,
}

impl WaitingCopy {
    pub(crate) fn new(disks: Disks, config: NodeConfig, tuning: Tuning) -> Self {
        Self {
            disks,
            config,
            tuning,
            inspected: OnceLock::new(),
            fate: Mutex::default(),
        }
    }

    /// Answers as the enrolment's `description` does, and also a takeover if that is of a member's copy.
    pub fn answer(&self, description: &Description, request: Request) -> Response {
        let is_copy =
            description.copied && description.is_founded() && !description.identity.replica;
        match request.question {
            Some(Question::Takeover(call)) if is_copy => self.act(description, call.action).into(),
            Some(Question::Takeover(call)) if description.stage == Stage::Searching => {
                self.act_if_stranded(description, call.action).into()
            }
            _ => description.answer(request),
        }
    }

    /// Fails if the node has pledged itself. If it `is_starting`, it takes no pledge from now on.
    pub fn check_unpledged(&self, is_starting: bool) -> Result<(), Fatal> {
        let mut fate = self.fate.lock();
        if let Some(Fate::Pledged(successor)) = *fate {
            return Err(Fatal::PledgedToTakeover(successor));
        }
        *fate = is_starting.then_some(Fate::Started);
        Ok(())
    }

    fn act(&self, description: &Description, action: Option<Action>) -> Result<Bytes, String> {
        let inspect = || {
            self.inspect(&description.identity)
                .map_err(|it| it.to_string())
        };
        let survivor = self.inspected.get_or_init(inspect).clone()?;
        let mut fate = self.fate.lock();
        match (action, *fate) {
            (None, None) => {}
            (Some(Action::Pledge(it)), None) => {
                let successor = pledge(&self.disks, it.plan, &survivor, description)?;
                *fate = Some(Fate::Pledged(successor));
            }
            _ => return Err("it has not started yet".into()),
        }
        let report = Report::of(&self.disks, survivor, description)?;
        Ok(report.encode_to_vec().into())
    }

    fn act_if_stranded(
        &self,
        description: &Description,
        action: Option<Action>,
    ) -> Result<Bytes, String> {
        let mut fate = self.fate.lock();
        let checkpoints = (self.disks.data.folder(CHECKPOINT_FOLDER)).and_then(|it| it.list());
        let record = (stranded::record_of_stranded(&self.disks).ok().flatten())
            .filter(|_| fate.is_none() && checkpoints.is_ok_and(|it| it.is_empty()))
            .ok_or("it has not started yet")?;
        let report = Report {
            is_stranded: true,
            ..Report::of(&self.disks, record.own.clone(), description)?
        };
        match action {
            None => {}
            Some(Action::TurnBack(plan)) => {
                let successor = stranded::turn_back(&self.disks, Some(record), plan)?;
                *fate = Some(Fate::Pledged(successor));
            }
            Some(_) => return Err("it has not started yet".into()),
        }
        Ok(report.encode_to_vec().into())
    }

    fn inspect(&self, identity: &Identity) -> Result<Survivor, StartError> {
        let found = recover(
            self.disks.overlaid()?,
            self.tuning.clone(),
            Enrolled::as_found(identity.clone()),
        )?;
        let mut survivor = found.store.as_survivor(&self.config);
        found.store.allow_for_logged_leases(&mut survivor)?;
        Ok(survivor)
    }
}
