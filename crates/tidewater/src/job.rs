//! The command that runs while a lock is held.
//!
//! It gets a process group of its own, so that stopping it also stops what it started. A group in
//! the background cannot read the terminal, so if we have the terminal, we lend it.

use std::{
    io,
    os::unix::process::ExitStatusExt,
    process::{Command, ExitCode},
    time::Duration,
};

use nix::{
    sys::signal::{SigSet, Signal, killpg},
    unistd::{Pid, getpgrp, tcgetpgrp, tcsetpgrp},
};
use tidewater_cluster::Process;
use tokio::{
    signal::unix::{self, SignalKind},
    time::timeout,
};

use crate::exit;

pub struct Job {
    process: Process,
    group: Pid,
    has_terminal: bool,
    child_changed: unix::Signal,
}

impl Job {
    /// The command is killed if this process dies, since nothing would renew its lock.
    pub fn start(command: Command) -> io::Result<Self> {
        let child_changed = unix::signal(SignalKind::child())?;
        let process = Process::spawn(command, &[])?;
        let group = Pid::from_raw(process.id().cast_signed());
        let in_foreground = tcgetpgrp(io::stdin()) == Ok(getpgrp());
        Ok(Self {
            process,
            group,
            has_terminal: in_foreground && tcsetpgrp(io::stdin(), group).is_ok(),
            child_changed,
        })
    }

    /// Waits for the command to end, and returns its code as a shell would.
    pub async fn finished(&mut self) -> io::Result<ExitCode> {
        loop {
            if let Some(status) = self.process.exit_status()? {
                return Ok(match status.signal() {
                    Some(signal) => exit::signalled(signal),
                    None => ExitCode::from(status.code().unwrap_or(1) as u8),
                });
            }
            self.child_changed.recv().await;
            if self.has_terminal {
                // Suspended, it would keep both the lock and the terminal.
                self.signal(Signal::SIGCONT);
            }
        }
    }

    pub fn signal(&self, signal: Signal) {
        // This fails only if the whole group is gone.
        let _ = killpg(self.group, signal);
    }

    /// Asks the group to stop, and kills what is left after `grace`.
    pub async fn stop(mut self, grace: Duration) {
        self.signal(Signal::SIGTERM);
        let _ = timeout(grace, self.finished()).await;
        self.signal(Signal::SIGKILL);
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        // Taking the terminal back from the background raises SIGTTOU, which would suspend us.
        if self.has_terminal && SigSet::from(Signal::SIGTTOU).thread_block().is_ok() {
            let _ = tcsetpgrp(io::stdin(), getpgrp());
        }
    }
}
