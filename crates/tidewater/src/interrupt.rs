//! Requests to stop, for commands that have something to clean up.

use std::{fs, io, process::ExitCode};

use futures_util::StreamExt;
use nix::{libc, sys::signal::Signal};
use serde::{Deserialize, Serialize};
use signal_hook::{iterator::exfiltrator::WithRawSiginfo, low_level::emulate_default_handler};
use signal_hook_tokio::SignalsInfo;

use crate::exit;

/// While this exists, Ctrl-C, SIGTERM and SIGHUP do not end the process.
pub struct Interrupts(SignalsInfo<WithRawSiginfo>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Interrupt {
    number: i32,
    /// It was Ctrl-C, which the terminal sends to our whole process group.
    pub from_terminal: bool,
}

impl Interrupts {
    /// A signal that the caller ignores, as `nohup` does, stays ignored, also by our children.
    pub fn catch() -> io::Result<Self> {
        let status = fs::read_to_string("/proc/self/status")?;
        let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
        let ignored = ignored.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok());
        let is_heeded = |number: &i32| ignored.unwrap_or(0) >> (number - 1) & 1 == 0;
        let wanted = [libc::SIGINT, libc::SIGTERM, libc::SIGHUP];
        SignalsInfo::new(wanted.into_iter().filter(is_heeded)).map(Self)
    }

    pub async fn next(&mut self) -> Interrupt {
        let info = self.0.next().await.expect("nothing closes the stream");
        Interrupt {
            number: info.si_signo,
            from_terminal: info.si_signo == libc::SIGINT && info.si_code == libc::SI_KERNEL,
        }
    }
}

impl Interrupt {
    pub const TERMINATE: Self = Self {
        number: libc::SIGTERM,
        from_terminal: false,
    };

    pub fn signal(self) -> Signal {
        Signal::try_from(self.number).expect("one of those that are caught")
    }

    /// Ends this process by the signal. A shell stops its script only if the command died of Ctrl-C,
    /// and not if it merely exited with 130.
    pub fn resume(self) -> ExitCode {
        crate::output::drain();
        let _ = emulate_default_handler(self.number);
        exit::signalled(self.number)
    }
}
