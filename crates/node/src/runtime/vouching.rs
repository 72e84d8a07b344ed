//! Telling the operator why a node waits in its survey, and taking their word for its disk.
//!
//! A waiting node has no majority, so it can log nobody in, and its own access rules may be the very
//! thing that was rolled back. The request therefore goes through the data folder: whoever can write
//! there could replace the log anyway.
//!
//! [`vouch`] creates an empty file, and the node answers by renaming it. The node deletes any request
//! from before its wait began, so one that a disk image has preserved vouches for nothing.

use std::{
    fs, io,
    path::Path,
    time::{Duration, Instant},
};

use tidewater_consensus::{LogDoubt, SurveyWait};
use tidewater_storage::{Disk, StorageError};

use super::shared::{Input, Shared};
use crate::{Fatal, machine::IDENTITY_FILE};

const REQUEST: &str = "vouch-request";
const REQUEST_DESPITE_LATER_RUN: &str = "vouch-request-despite-later-run";
const REQUEST_DESPITE_LOSS: &str = "vouch-request-despite-loss";
const ACCEPTED: &str = "vouch-accepted";
const REFUSED: &str = "vouch-refused";
const REFUSED_AS_DISPLACED: &str = "vouch-refused-as-displaced";
const REFUSED_AS_LOSS: &str = "vouch-refused-as-loss";
const REQUESTS: [&str; 3] = [REQUEST, REQUEST_DESPITE_LATER_RUN, REQUEST_DESPITE_LOSS];
const ANSWERS: [&str; 4] = [ACCEPTED, REFUSED, REFUSED_AS_DISPLACED, REFUSED_AS_LOSS];

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node waits before it first says so in its log, and then between reminders.
const FIRST_WARNING: Duration = Duration::from_secs(1);
const REMINDER: Duration = Duration::from_secs(10);

const KNOWN_TO_BE_OLD: &str =
    "log is a copy, or is known to have been rolled back, so nobody can vouch for it";
const DISPLACED: &str = "peers know a later run of its log, so its disk was rolled back, or another \
    image or a clone of it was started. Start any absent voter. If none can come back, this disk is \
    the newest, and the other never took part and is stopped for good,";
const MAY_BE_LOST: &str = "Put the newest folders back, or vouch for the voters whose disks are whole. \
    If those are no majority, and this folder is current or the newest that is left,";

/// What the operator's word overrules.
#[derive(Clone, Copy)]
pub enum Despite {
    Nothing,
    /// The peers know a later run of the log.
    LaterRun,
    /// The log is a copy, or was rolled back. Every voter must be answering.
    Loss,
}

#[derive(Debug, thiserror::Error)]
pub enum VouchError {
    #[error("it is not a node's data folder")]
    NotADataFolder,
    #[error(
        "no node is waiting on it: the node is stopped, is still loading, or takes part already"
    )]
    NobodyWaits,
    #[error("its {KNOWN_TO_BE_OLD}. Start another voter")]
    Refused,
    #[error("its {DISPLACED} add --despite-later-run")]
    Displaced,
    #[error("its {KNOWN_TO_BE_OLD}. {MAY_BE_LOST} add --accept-loss")]
    MayHaveLost,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Tells the node that is waiting on `data_dir` that its disk has lost nothing.
pub fn vouch(data_dir: &Path, despite: Despite, timeout: Duration) -> Result<(), VouchError> {
    if !fs::exists(data_dir.join(IDENTITY_FILE))? {
        return Err(VouchError::NotADataFolder);
    }
    let clear = || {
        REQUESTS.iter().chain(&ANSWERS).try_for_each(|name| {
            match fs::remove_file(data_dir.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed,
            }
        })
    };
    clear()?;
    let request = match despite {
        Despite::Nothing => REQUEST,
        Despite::LaterRun => REQUEST_DESPITE_LATER_RUN,
        Despite::Loss => REQUEST_DESPITE_LOSS,
    };
    let started = Instant::now();
    let outcome = loop {
        // Exclusive, so that root follows no link that the node's user has put here.
        match fs::File::create_new(data_dir.join(request)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            created => drop(created?),
        }
        std::thread::sleep(POLL_INTERVAL / 5);
        if fs::exists(data_dir.join(ACCEPTED))? {
            break Ok(());
        } else if fs::exists(data_dir.join(REFUSED))? {
            break Err(VouchError::Refused);
        } else if fs::exists(data_dir.join(REFUSED_AS_DISPLACED))? {
            break Err(VouchError::Displaced);
        } else if fs::exists(data_dir.join(REFUSED_AS_LOSS))? {
            break Err(VouchError::MayHaveLost);
        } else if started.elapsed() >= timeout {
            break Err(VouchError::NobodyWaits);
        }
    };
    clear()?;
    outcome
}

/// The node's side. It touches the disk only while the node waits.
pub(super) fn answer_requests(shared: &Shared, data: &dyn Disk) -> Result<(), Fatal> {
    let mut next_warning = None;
    loop {
        let wait = shared.consensus.survey_wait.lock().clone();
        match (wait, next_warning) {
            (None, _) => next_warning = None,
            (Some(_), None) => {
                for request in REQUESTS {
                    match data.remove(request) {
                        Ok(()) | Err(StorageError::NotFound(_)) => {}
                        Err(error) => return Err(error.into()),
                    }
                }
                next_warning = Some(shared.now() + FIRST_WARNING);
            }
            (Some(wait), Some(due)) => {
                if shared.now() >= due {
                    next_warning = Some(shared.now() + REMINDER);
                    tracing::warn!("this node {}", explain(&wait, &shared.config.data_dir));
                }
                answer_request(shared, data, &wait);
            }
        }
        if !shared.pause(POLL_INTERVAL) {
            return Ok(());
        }
    }
}

/// A rename fails if there is no such request.
fn answer_request(shared: &Shared, data: &dyn Disk, wait: &SurveyWait) {
    for (request, input) in [
        (REQUEST, Input::Vouch),
        (REQUEST_DESPITE_LATER_RUN, Input::VouchDespiteLaterRun),
        (REQUEST_DESPITE_LOSS, Input::AcceptLoss),
    ] {
        if !wait.may_be_vouched_for && wait.answering < wait.voters {
            let _ = data.rename(request, REFUSED);
        } else if !wait.may_be_vouched_for && request != REQUEST_DESPITE_LOSS {
            let _ = data.rename(request, REFUSED_AS_LOSS);
        } else if wait.doubt == LogDoubt::Displaced && request == REQUEST {
            let _ = data.rename(request, REFUSED_AS_DISPLACED);
        } else if data.rename(request, ACCEPTED).is_ok() {
            tracing::warn!(doubt = ?wait.doubt, "an operator has vouched for this node's disk");
            shared.send(input);
        }
    }
}

fn explain(wait: &SurveyWait, data_dir: &Path) -> String {
    let SurveyWait {
        voters,
        answering,
        missing,
        ..
    } = *wait;
    let mut text = format!(
        "waits for {missing} more of the voters to confirm its log: {answering} of \
         {voters} answer"
    );
    if !wait.absent_urls.is_empty() {
        text += &format!(" (absent: {})", wait.absent_urls.join(", "));
    }
    if !wait.old_urls.is_empty() {
        text += &format!(
            " (copied or old, and not counted: {})",
            wait.old_urls.join(", ")
        );
    }
    let path = std::path::absolute(data_dir).unwrap_or_else(|_| data_dir.to_owned());
    let command = format!(
        "run this on the node's machine: tidewater vouch --data-dir '{}'",
        path.to_string_lossy().replace('\'', r"'\''")
    );
    if !wait.may_be_vouched_for {
        text += &format!(". Its {KNOWN_TO_BE_OLD}");
        if answering == voters {
            text += &format!(". {MAY_BE_LOST} {command} --accept-loss");
        }
    } else if answering > voters / 2 {
        if wait.doubt == LogDoubt::DroppedFrame {
            text += ". Its last write was torn or damaged, and may have been acknowledged";
        }
        if wait.doubt == LogDoubt::Outrun {
            text +=
                ". Its log ended before its checkpoint, so it may have run with another --wal-dir";
        }
        text += &match wait.doubt {
            LogDoubt::Displaced => format!(". Its {DISPLACED} {command} --despite-later-run"),
            _ if wait.absent_urls.is_empty() => {
                format!(". If this disk has not been rolled back or damaged, {command}")
            }
            _ => format!(
                ". Start an absent voter. If none can come back, and this disk has not been rolled \
                 back or damaged, {command}"
            ),
        };
    }
    text
}

impl Shared {
    /// What this node waits for before it takes part, as a sentence that lacks only its subject.
    pub fn survey_wait(&self) -> Option<String> {
        let wait = self.consensus.survey_wait.lock().clone()?;
        Some(explain(&wait, &self.config.data_dir))
    }
}
