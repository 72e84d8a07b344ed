//! Asks the kernel whether the node is running. The node itself does nothing for this.

use std::{fs::File, io, os::unix::fs::FileExt};

use nix::{sys::time::TimeSpec, time::ClockId, unistd::Pid};

use super::detector::Sample;

pub struct Sampler {
    /// Counts the CPU time of all the node's threads, in nanoseconds.
    cpu_clock: ClockId,
    cpu_time: Option<TimeSpec>,
    /// The `stat` file of the node's main thread.
    stat: File,
}

impl Sampler {
    pub fn of_this_process() -> io::Result<Self> {
        Ok(Self {
            cpu_clock: ClockId::pid_cpu_clock_id(Pid::this())?,
            cpu_time: None,
            stat: File::open("/proc/thread-self/stat")?,
        })
    }

    /// Says what the node has done since the last call. If the kernel does not tell, it is alive.
    pub fn sample(&mut self) -> Sample {
        let before = std::mem::replace(&mut self.cpu_time, self.cpu_clock.now().ok());
        if before.is_none() || before != self.cpu_time {
            return Sample::Alive;
        }
        match self.state() {
            Some(b'T' | b't') => Sample::Stopped,
            Some(b'D') => Sample::Blocked,
            _ => Sample::Alive,
        }
    }

    /// The file starts with `PID (NAME) STATE`, where the name has up to 15 bytes of any kind.
    fn state(&self) -> Option<u8> {
        let mut start = [0; 32];
        self.stat.read_at(&mut start, 0).ok()?;
        let name_end = start.iter().rposition(|&byte| byte == b')')?;
        start.get(name_end + 2).copied()
    }
}
