//! The process between a lock's holder and its job. It knows nothing of the cluster, only a deadline.

use std::{
    ffi::OsString,
    io,
    os::{
        fd::{FromRawFd, RawFd},
        unix::net::UnixStream,
    },
    process::{Command, ExitCode},
    time::Duration,
};

use anyhow::Context;
use nix::{
    sys::{signal::Signal, wait::WaitStatus},
    unistd::{Pid, getpgrp, setsid},
};
use rustix::io::{FdFlags, fcntl_setfd};
use tidewater_cluster::die_with_parent;
use tidewater_host::uptime;
use tokio::{
    signal::unix::{self, SignalKind},
    time::sleep,
};

use super::{Channel, Deadline, Order, Outcome, descendants};
use crate::interrupt::Interrupts;

/// Timers stop in a suspend, so the deadline is looked at this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct SuperviseArgs {
    /// The descriptor of the socket to the holder
    #[arg(value_parser = clap::value_parser!(RawFd).range(3..))]
    socket: RawFd,
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub async fn run(args: SuperviseArgs) -> anyhow::Result<ExitCode> {
    // Signals that are sent to a whole service must not end the one process that cleans up.
    let _survive = Interrupts::catch()?;
    #[allow(unsafe_code, reason = "an inherited descriptor has no owner yet")]
    // SAFETY: the holder opened it for us, and nothing else in this process knows its number.
    let socket = unsafe { UnixStream::from_raw_fd(args.socket) };
    fcntl_setfd(&socket, FdFlags::CLOEXEC)?;
    let mut channel = Channel::new(socket)?;
    let Some(Order::Deadline(deadline)) = channel.receive().await else {
        anyhow::bail!("only `lock` and `elect` can start this");
    };
    let outcome = supervise(&args.command, deadline, &mut channel).await?;
    channel.send(&outcome).await;
    Ok(ExitCode::SUCCESS)
}

async fn supervise(
    command: &[OsString],
    mut deadline: Deadline,
    channel: &mut Channel,
) -> anyhow::Result<Outcome> {
    descendants::adopt_orphans()?;
    let mut child_changed = unix::signal(SignalKind::child())?;
    if uptime() >= deadline.terminate {
        return Ok(Outcome::Stopped);
    }
    let first = match spawn(command) {
        Ok(first) => first,
        Err(error) => return Ok(Outcome::CannotRun(error.into())),
    };
    // Ctrl-Z, and a kill of the caller's group, now pass us by. A mere group of our own would make
    // the caller's an orphan again when the job ends, and the kernel hangs up on those.
    let callers_group = getpgrp();
    setsid().context("cannot leave the caller's session")?;

    let mut outcome = Outcome::Exited(1);
    let mut note = |id, status| match status {
        WaitStatus::Exited(_, code) if id == first => outcome = Outcome::Exited(code as u8),
        WaitStatus::Signaled(_, by, _) if id == first => outcome = Outcome::Signalled(by as i32),
        _ => {}
    };
    while uptime() < deadline.terminate {
        if !descendants::reap(&mut note) {
            return Ok(outcome);
        }
        tokio::select! {
            _ = child_changed.recv() => {}
            () = sleep_towards(deadline.terminate) => {}
            order = channel.receive() => match order {
                Some(Order::Deadline(next)) => deadline = next,
                Some(Order::Forward(interrupt)) => descendants::signal(interrupt.signal(), |one| {
                    !(interrupt.from_terminal && one.group == callers_group)
                }),
                // The holder has died, and nothing renews the lease.
                None => deadline = deadline.brought_forward(),
            }
        }
    }

    descendants::signal(Signal::SIGTERM, |_| true);
    while descendants::reap(|_, _| {}) && uptime() < deadline.kill {
        tokio::select! {
            _ = child_changed.recv() => {}
            () = sleep_towards(deadline.kill) => {}
        }
    }
    descendants::kill_all(&[]).await;
    Ok(Outcome::Stopped)
}

fn spawn(words: &[OsString]) -> io::Result<Pid> {
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]);
    die_with_parent(&mut command);
    Ok(Pid::from_raw(command.spawn()?.id().cast_signed()))
}

async fn sleep_towards(time: Duration) {
    sleep(time.saturating_sub(uptime()).min(LONGEST_SLEEP)).await;
}
