//! The process between a lock's holder and its job. It knows nothing of the cluster, only a deadline.

use std::{
    ffi::OsString,
    fs::File,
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
    libc,
    sys::signal::{Signal, kill},
    unistd::{Pid, getpgid, getpgrp, setsid},
};
use rustix::{
    io::{FdFlags, fcntl_setfd},
    process::{Resource, getrlimit, setrlimit},
};
use tidewater_cluster::die_with_parent;
use tidewater_host::{raise_descriptor_limit, uptime};
use tokio::{
    signal::unix::{self, SignalKind},
    time::sleep,
};

use super::{Channel, Deadline, Order, Outcome, descendants, tether::Tethers};
use crate::interrupt::Interrupts;

/// Timers stop in a suspend, so the deadline is looked at this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(250);
/// The pause between looks for new processes to tether doubles from the first to the second.
const FIRST_LOOK: Duration = Duration::from_millis(50);
const RAREST_LOOK: Duration = Duration::from_secs(2);
/// How long a step's other processes get after a SIGTERM that has killed its first, such as a shell.
const TIME_TO_FINISH: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct SuperviseArgs {
    /// End with the command's first process, and spare the others if that succeeds
    #[arg(long)]
    step: bool,
    /// The command's soft limit on open files
    #[arg(long)]
    descriptor_limit: Option<u64>,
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
        anyhow::bail!("only `lock`, `elect`, `assign` and `watch` can start this");
    };
    let outcome = supervise(&args, deadline, &mut channel).await?;
    channel.send(&outcome).await;
    if args.step && matches!(outcome, Outcome::Exited(0)) {
        // Until the holder hangs up, it would adopt what the step has left running.
        while channel.receive::<Order>().await.is_some() {}
    }
    Ok(ExitCode::SUCCESS)
}

async fn supervise(
    args: &SuperviseArgs,
    mut deadline: Deadline,
    channel: &mut Channel,
) -> anyhow::Result<Outcome> {
    descendants::adopt_orphans(true)?;
    let mut child_changed = unix::signal(SignalKind::child())?;
    if uptime() >= deadline.terminate {
        return Ok(Outcome::Stopped);
    }
    // In a session of our own, Ctrl-Z and a kill of the caller's group pass us by. A mere group would
    // make the caller's an orphan again when the job ends, and the kernel hangs up on those.
    let leave_session = || setsid().context("cannot leave the caller's session");
    let (callers_group, has_terminal) = (getpgrp(), File::open("/dev/tty").is_ok());
    let mut tethers = match has_terminal {
        true => Tethers::default(),
        false => Tethers::around(leave_session()?),
    };
    if args.descriptor_limit.is_some() {
        let mut limit = getrlimit(Resource::Nofile);
        limit.current = args.descriptor_limit;
        setrlimit(Resource::Nofile, limit)?;
    }
    let first = match spawn(&args.command) {
        Ok(first) => first,
        Err(error) => return Ok(Outcome::CannotRun(error.into())),
    };
    if has_terminal {
        leave_session()?;
    }
    // For the tethers. The job has kept its caller's limit.
    let _ = raise_descriptor_limit();

    let (mut outcome, mut is_interrupted, mut finish_by) = (None, false, None);
    let (mut look_pause, mut next_look) = (FIRST_LOOK, uptime() + FIRST_LOOK);
    while uptime() < deadline.terminate {
        let any_is_left = descendants::reap(|id, status| {
            if id == first {
                let exited = status.exit_status().map(|code| Outcome::Exited(code as u8));
                outcome = exited.or(status.terminating_signal().map(Outcome::Signalled));
            }
        });
        match outcome {
            _ if !any_is_left => return Ok(outcome.unwrap_or(Outcome::Exited(1))),
            Some(Outcome::Exited(0)) if args.step && !is_interrupted => {
                return Ok(Outcome::Exited(0));
            }
            Some(Outcome::Signalled(libc::SIGTERM)) if Some(uptime()) < finish_by => {}
            Some(outcome) if args.step => {
                stop_all(deadline.brought_forward(), &mut child_changed).await;
                return Ok(outcome);
            }
            _ => {}
        }
        if uptime() >= next_look {
            tethers.refresh();
            look_pause = RAREST_LOOK.min(look_pause * 2);
            next_look = uptime() + look_pause;
        }
        tokio::select! {
            _ = child_changed.recv() => {}
            () = sleep_towards(deadline.terminate.min(next_look)) => {}
            order = channel.receive() => match order {
                Some(Order::Deadline(next)) => deadline = next,
                Some(Order::Forward(interrupt)) => {
                    is_interrupted = true;
                    if interrupt.signal() == Signal::SIGTERM {
                        finish_by.get_or_insert(uptime() + TIME_TO_FINISH);
                    }
                    descendants::signal(interrupt.signal(), |one| {
                        !(interrupt.from_terminal && one.group == callers_group)
                    });
                }
                Some(Order::ForwardToFirst(interrupt)) => {
                    is_interrupted = true;
                    if outcome.is_none() && !(interrupt.from_terminal && getpgid(Some(first)) == Ok(callers_group)) {
                        let _ = kill(first, interrupt.signal());
                    }
                }
                // No lease stands between a step and its next run.
                None if args.step => deadline = Deadline::PAST,
                // The holder has died, and nothing renews the lease.
                None => deadline = deadline.brought_forward(),
            }
        }
    }
    stop_all(deadline, &mut child_changed).await;
    Ok(Outcome::Stopped)
}

async fn stop_all(deadline: Deadline, child_changed: &mut unix::Signal) {
    descendants::signal(Signal::SIGTERM, |_| true);
    while descendants::reap(|_, _| {}) && uptime() < deadline.kill {
        tokio::select! {
            _ = child_changed.recv() => {}
            () = sleep_towards(deadline.kill) => {}
        }
    }
    descendants::kill_all(&[]).await;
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
