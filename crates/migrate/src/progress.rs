//! How far a long job has got, and how to stop it.

use std::io::{self, Read};

use crate::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Checking,
    Reading,
    /// It counts revisions, not bytes.
    History,
    Writing,
}

/// Called often, with the stage and its bytes done and expected. Returning false cancels the job,
/// which then removes what it has written.
pub type Progress<'a> = &'a dyn Fn(Stage, u64, u64) -> bool;

/// One stage's count.
pub(crate) struct Meter<'a> {
    progress: Progress<'a>,
    stage: Stage,
    done: u64,
    total: u64,
}

impl<'a> Meter<'a> {
    pub fn new(progress: Progress<'a>, stage: Stage, total: u64) -> Self {
        Self {
            progress,
            stage,
            done: 0,
            total,
        }
    }

    pub fn advance(&mut self, bytes: usize) -> Result<(), Error> {
        self.done += bytes as u64;
        let go_on = (self.progress)(self.stage, self.done.min(self.total), self.total);
        go_on.then_some(()).ok_or(Error::Cancelled)
    }
}

/// Counts what is read through it.
pub(crate) struct Metered<'a, R>(pub R, pub Meter<'a>);

impl<R: Read> Read for Metered<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.0.read(buffer)?;
        self.1.advance(read).map_err(io::Error::other)?;
        Ok(read)
    }
}
