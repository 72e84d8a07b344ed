//! The thread of the [`Notary`].

use std::{
    sync::mpsc::{Receiver, RecvTimeoutError::Disconnected},
    time::Duration,
};

use super::shared::{Input, Shared};
use crate::{Fatal, machine::Notary};

const STEP_INTERVAL: Duration = Duration::from_millis(500);

/// Each message on `wakes` brings a step at once. The consensus and log threads hold its senders,
/// so it disconnects only once the log has been written to for the last time.
pub fn run(shared: &Shared, wakes: Receiver<()>) -> Result<(), Fatal> {
    let mut notary = Notary::new(shared.config.separate_wal_dir().is_some());
    while wakes.recv_timeout(STEP_INTERVAL) != Err(Disconnected) {
        if notary.step(&shared.store)? {
            shared.send(Input::Wake);
        }
    }
    notary.close(&shared.store)
}
