//! Output that a service does not wait for, so that a full disk or a stalled reader costs only lines.

use std::{
    io::{self, Write},
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use tidewater_server::Outlet;

/// How long a process that is ending waits for its last lines to be read.
const LAST_LINES: Duration = Duration::from_secs(1);

/// In the order of [`Stream`].
static OUTLETS: OnceLock<[Arc<Outlet>; 2]> = OnceLock::new();

/// Standard output or error. Each write should be one whole line.
#[derive(Clone, Copy)]
pub enum Stream {
    Out,
    Error,
}

/// From now on, no write to a [`Stream`] blocks or fails.
pub fn detach() -> io::Result<()> {
    let _ = OUTLETS.set([Outlet::start(io::stdout())?, Outlet::start(io::stderr())?]);
    Ok(())
}

/// Call it before the process ends.
pub fn drain() {
    let deadline = Instant::now() + LAST_LINES;
    for outlet in OUTLETS.get().into_iter().flatten() {
        outlet.drain(deadline);
    }
}

impl Write for Stream {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match (OUTLETS.get(), *self) {
            (Some(outlets), stream) => (&*outlets[stream as usize]).write(line),
            (None, Self::Out) => io::stdout().write(line),
            (None, Self::Error) => io::stderr().write(line),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match (OUTLETS.get(), *self) {
            (None, Self::Out) => io::stdout().flush(),
            _ => Ok(()),
        }
    }
}
