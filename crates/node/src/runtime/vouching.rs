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
const ACCEPTED: &str = "vouch-accepted";
const REFUSED: &str = "vouch-refused";

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node waits before it first says so in its log, and then between reminders.
const FIRST_WARNING: Duration = Duration::from_secs(1);
const REMINDER: Duration = Duration::from_secs(10);

const KNOWN_TO_BE_OLD: &str =
    "log is a copy, or is known to have been rolled back, so nobody can vouch for it";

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
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Tells the node that is waiting on `data_dir` that its disk has lost nothing.
pub fn vouch(data_dir: &Path, timeout: Duration) -> Result<(), VouchError> {
    if !fs::exists(data_dir.join(IDENTITY_FILE))? {
        return Err(VouchError::NotADataFolder);
    }
    let clear = || {
        [REQUEST, ACCEPTED, REFUSED].iter().try_for_each(|name| {
            match fs::remove_file(data_dir.join(name)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed,
            }
        })
    };
    clear()?;
    let started = Instant::now();
    let outcome = loop {
        // Exclusive, so that root follows no link that the node's user has put here.
        match fs::File::create_new(data_dir.join(REQUEST)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            created => drop(created?),
        }
        std::thread::sleep(POLL_INTERVAL / 5);
        if fs::exists(data_dir.join(ACCEPTED))? {
            break Ok(());
        } else if fs::exists(data_dir.join(REFUSED))? {
            break Err(VouchError::Refused);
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
            (Some(_), None) => match data.remove(REQUEST) {
                Ok(()) | Err(StorageError::NotFound(_)) => {
                    next_warning = Some(shared.now() + FIRST_WARNING);
                }
                Err(error) => return Err(error.into()),
            },
            (Some(wait), Some(due)) => {
                if shared.now() >= due {
                    next_warning = Some(shared.now() + REMINDER);
                    tracing::warn!("this node {}", explain(&wait, &shared.config.data_dir));
                }
                if !wait.may_be_vouched_for {
                    let _ = data.rename(REQUEST, REFUSED);
                } else if data.rename(REQUEST, ACCEPTED).is_ok() {
                    tracing::warn!("an operator has vouched for this node's disk");
                    shared.send(Input::Vouch);
                }
            }
        }
        if !shared.pause(POLL_INTERVAL) {
            return Ok(());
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
    if !wait.may_be_vouched_for {
        text += &format!(". Its {KNOWN_TO_BE_OLD}");
    } else if answering > voters / 2 {
        if wait.doubt == LogDoubt::DroppedFrame {
            text += ". Its last write was torn or damaged, and may have been acknowledged";
        }
        if wait.doubt == LogDoubt::Outrun {
            text +=
                ". Its log ended before its checkpoint, so it may have run with another --wal-dir";
        }
        let path = std::path::absolute(data_dir).unwrap_or_else(|_| data_dir.to_owned());
        text += &format!(
            ". Start an absent voter. If none can come back, and this disk has not been rolled back \
             or damaged, run this on the node's machine: tidewater vouch --data-dir '{}'",
            path.to_string_lossy().replace('\'', r"'\''")
        );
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
