//! Child processes that cannot outlive us, and what a process has used.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getpid, getppid, kill_process, kill_process_group,
    set_parent_process_death_signal, waitid,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidewater_host::{ProcessStat, children_of, has_exited};

const ORPHAN_TIMEOUT: Duration = Duration::from_secs(5);

/// A child that is killed when this value is dropped or this process dies.
pub struct Process {
    child: Child,
    reaped: bool,
    /// The freeze guard of a node that has been killed. It dies a moment after the node.
    orphans: Vec<u32>,
    /// The kernel sends the death signal when the *thread* that forked ends, and the caller's may
    /// be a short-lived one. So each child has a thread of its own, which ends when this is dropped.
    _parent_thread: mpsc::Sender<()>,
}

impl Process {
    /// Runs `command` on `cores`, or wherever the calling thread may run if there are none.
    pub fn spawn(mut command: Command, cores: &[usize]) -> io::Result<Self> {
        // In a group of its own, the child does not get the terminal's Ctrl-C before we clean up.
        command.process_group(0);
        die_with_parent(&mut command);
        let cores = cores.to_vec();
        let (spawned, outcome) = mpsc::sync_channel(1);
        let (parent_thread, dropped) = mpsc::channel();
        thread::Builder::new()
            .name("parent".into())
            .spawn(move || {
                let pinned = if cores.is_empty() {
                    Ok(())
                } else {
                    pin_this_thread(&cores)
                };
                let _ = spawned.send(pinned.and_then(|()| command.spawn()));
                drop(command);
                let _ = dropped.recv();
            })?;
        let child = outcome.recv().expect("the parent thread always reports")?;
        Ok(Self {
            child,
            reaped: false,
            orphans: Vec::new(),
            _parent_thread: parent_thread,
        })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// How the child ended, if it has.
    pub fn exit_status(&mut self) -> io::Result<Option<ExitStatus>> {
        let status = self.child.try_wait()?;
        self.reaped = status.is_some();
        Ok(status)
    }

    pub fn wait(mut self) -> io::Result<ExitStatus> {
        self.child.wait()
    }

    /// Sends a node SIGKILL. Dropping it then waits until its ports and files are closed.
    pub(crate) fn kill_node(&mut self) -> io::Result<()> {
        if !self.reaped {
            self.orphans = children_of(self.id());
        }
        self.signal(Signal::KILL)
    }

    pub(crate) fn signal(&self, signal: Signal) -> io::Result<()> {
        // Once reaped, the id may belong to a stranger.
        if self.reaped {
            return Ok(());
        }
        let pid = Pid::from_child(&self.child);
        if signal == Signal::STOP || signal == Signal::CONT {
            // A pause stands for a silent machine, so it includes the node's freeze guard.
            kill_process_group(pid, signal)?;
        } else {
            kill_process(pid, signal)?;
        }
        if signal == Signal::STOP {
            // On a busy machine its threads run on for a while, and could answer the next request.
            let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), stopped))?;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the child is already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
        // The child of a wrapper script, unlike a guard, may live on.
        let deadline = Instant::now() + ORPHAN_TIMEOUT;
        while !self.orphans.iter().copied().all(has_exited) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Has the kernel kill the child when the thread that spawns it ends.
#[allow(unsafe_code)]
pub fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    let arm = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // If the parent died before the line above, no signal will ever come.
        if getppid() == Some(parent) {
            Ok(())
        } else {
            Err(io::ErrorKind::BrokenPipe.into())
        }
    };
    // SAFETY: between fork and exec, `arm` makes two system calls and neither allocates nor locks.
    unsafe { command.pre_exec(arm) };
}

/// The cores that the calling thread may run on.
pub fn allowed_cores() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU)
        .filter(|&core| set.is_set(core))
        .collect())
}

/// Confines the calling thread, and the threads and processes that it starts later, to `cores`.
pub fn pin_this_thread(cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

/// What a process has used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time of all its threads.
    pub cpu: Duration,
    pub resident_bytes: u64,
}

impl Usage {
    pub fn of(pid: u32) -> io::Result<Self> {
        let stat = ProcessStat::of(pid)?;
        Ok(Self {
            cpu: stat.cpu,
            resident_bytes: stat.resident_bytes,
        })
    }
}
