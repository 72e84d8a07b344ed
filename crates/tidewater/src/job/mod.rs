//! The command that runs under `lock`, `assign` or `watch`, together with everything that it starts.
//!
//! ```text
//! tidewater lock ──orders──▶ supervisor ──▶ the command ──▶ its children, and theirs
//!    (renews)    ◀─outcome──  (adopts orphans, and keeps the deadline)
//! ```
//!
//! The job has ended only when its last process has. The supervisor is a process of its own so that
//! the job is stopped in time even if the holder is killed or paused. If the supervisor is killed,
//! the holder adopts the job and kills it. If both are, the kernel kills what is [tethered](tether).
//!
//! Under a terminal the command stays in the caller's process group, and is treated as it would be
//! without a lock: it can read input, and Ctrl-C and Ctrl-Z reach it and the calling script alike.
//! Otherwise it shares the supervisor's group, so that one tether holds all that it starts.
//!
//! Out of reach are processes that we may not signal, such as those under `sudo`, and work that the
//! job asks a daemon to do.

pub mod descendants;
pub mod held;
pub mod supervisor;
mod tether;

use std::{
    ffi::OsString,
    fs::File,
    io,
    os::{
        fd::AsRawFd,
        unix::{net, process::CommandExt},
    },
    process::{Child, Command},
    sync::OnceLock,
    time::Duration,
};

use nix::{
    sys::wait::{Id, WaitPidFlag, WaitStatus, waitid},
    unistd::Pid,
};
use rustix::{
    io::{FdFlags, fcntl_setfd},
    process::{Resource, getrlimit},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_host::{raise_descriptor_limit, uptime};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    net::{
        UnixStream,
        unix::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::{Instant, timeout},
};

use crate::{exit::CannotRun, interrupt::Interrupt};

/// How long a job gets between SIGTERM and SIGKILL, if the lease lasts that long.
const LONGEST_GRACE: Duration = Duration::from_secs(1);
/// It is killed this long before the lease can expire.
const KILL_MARGIN: Duration = Duration::from_millis(100);

/// The soft limit on descriptors that this process began with, if it has raised that.
static CALLERS_DESCRIPTOR_LIMIT: OnceLock<u64> = OnceLock::new();

/// Raises this process's limit on descriptors, since each job takes one. The jobs keep the caller's limit.
pub fn make_room_for_many_jobs() {
    if let Some(limit) = getrlimit(Resource::Nofile).current {
        CALLERS_DESCRIPTOR_LIMIT.get_or_init(|| limit);
        let _ = raise_descriptor_limit();
    }
}

pub struct Job {
    supervisor: Child,
    channel: Channel,
    deadline: Deadline,
    /// The supervisor has said how the job ended.
    has_reported: bool,
    strangers: Strangers,
}

/// Children that are no job's, such as the `tee` of a shell that became us by `exec`.
#[derive(Clone)]
pub struct Strangers(Vec<Pid>);

impl Strangers {
    /// Call it while no job runs.
    pub fn find() -> Self {
        descendants::reap(|_, _| {});
        Self(descendants::list().iter().map(|one| one.id).collect())
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Outcome {
    Exited(u8),
    Signalled(i32),
    /// The job was stopped because its deadline came.
    Stopped,
    CannotRun(CannotRun),
}

/// When the job gets SIGTERM and SIGKILL, as times since boot, which go on counting in a suspend.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Deadline {
    terminate: Duration,
    kill: Duration,
}

#[derive(Serialize, Deserialize)]
enum Order {
    Deadline(Deadline),
    Forward(Interrupt),
    ForwardToFirst(Interrupt),
}

impl Job {
    pub async fn start(
        command: &[OsString],
        variables: Vec<(&str, OsString)>,
        deadline: Deadline,
        strangers: Strangers,
    ) -> io::Result<Self> {
        let mut supervisor = this_program();
        supervisor.arg("supervise").envs(variables);
        Self::start_under(supervisor, command, deadline, strangers).await
    }

    /// Starts one of a series of commands, which has no deadline. If it succeeds, it may leave
    /// processes behind, such as a daemon that it has restarted. Otherwise they are stopped.
    pub async fn start_step(
        command: &[OsString],
        variables: Vec<(&str, OsString)>,
        input: File,
    ) -> io::Result<Self> {
        let mut supervisor = this_program();
        supervisor
            .args(["supervise", "--step"])
            .envs(variables)
            .stdin(input);
        Self::start_under(supervisor, command, Deadline::NEVER, Strangers::find()).await
    }

    async fn start_under(
        mut supervisor: Command,
        command: &[OsString],
        deadline: Deadline,
        strangers: Strangers,
    ) -> io::Result<Self> {
        descendants::require_listing().map_err(io::Error::other)?;
        descendants::adopt_orphans(true)?;
        if let Some(limit) = CALLERS_DESCRIPTOR_LIMIT.get() {
            supervisor.arg(format!("--descriptor-limit={limit}"));
        }
        let (ours, theirs) = net::UnixStream::pair()?;
        fcntl_setfd(&theirs, FdFlags::empty())?;
        let supervisor = supervisor
            .args([&theirs.as_raw_fd().to_string(), "--"])
            .args(command)
            .spawn()?;
        // Another job's supervisor must not inherit it.
        drop(theirs);
        let mut job = Self {
            supervisor,
            channel: Channel::new(ours)?,
            deadline,
            has_reported: false,
            strangers,
        };
        job.set_deadline(deadline).await;
        Ok(job)
    }

    pub async fn set_deadline(&mut self, deadline: Deadline) {
        self.deadline = deadline;
        self.channel.send(&Order::Deadline(deadline)).await;
    }

    pub async fn forward(&mut self, interrupt: Interrupt) {
        self.channel.send(&Order::Forward(interrupt)).await;
    }

    /// Signals only the command's first process, as for a server that directs its own workers.
    pub async fn forward_to_first(&mut self, interrupt: Interrupt) {
        self.channel.send(&Order::ForwardToFirst(interrupt)).await;
    }

    /// Waits until the supervisor reports or dies. Cancelling the wait loses nothing.
    pub async fn outcome(&mut self) -> Option<Outcome> {
        let outcome = self.channel.receive().await;
        self.has_reported |= outcome.is_some();
        outcome
    }

    /// Asks the job to stop, and waits for that as long as the lease allows.
    pub async fn stop(&mut self) {
        self.set_deadline(self.deadline.brought_forward()).await;
        let grace = self.deadline.kill.saturating_sub(uptime());
        let _ = timeout(grace, self.outcome()).await;
    }

    /// Kills the job without its supervisor's help, and waits for the report, however long a process
    /// takes to die. Returns false if the supervisor has died or is stopped, so that none will come.
    async fn kill_and_await_report(&mut self) -> bool {
        let supervisor = Pid::from_raw(self.supervisor.id().cast_signed());
        let peek = WaitPidFlag::WSTOPPED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        while !self.has_reported {
            // This fails once the supervisor has been collected, and its id may be another's.
            let status = waitid(Id::Pid(supervisor), peek);
            if status.is_ok() {
                descendants::kill_below(supervisor, &[]);
            }
            let heard = timeout(LONGEST_GRACE, self.outcome()).await;
            if heard.is_ok() || status != Ok(WaitStatus::StillAlive) {
                break;
            }
        }
        self.has_reported
    }

    /// After a step's outcome: lets whatever is left run on.
    pub fn detach(mut self) -> io::Result<()> {
        // As our children they would stay zombies when they end, and pass for alive.
        descendants::adopt_orphans(false)?;
        drop(self.channel);
        self.supervisor.wait().map(drop)
    }

    /// Kills whatever is left, and waits until it has gone.
    pub async fn finish(self) {
        descendants::kill_all(&self.strangers.0).await;
    }
}

impl Deadline {
    const NEVER: Self = Self::at(Duration::MAX);
    const PAST: Self = Self::at(Duration::ZERO);

    const fn at(time: Duration) -> Self {
        Self {
            terminate: time,
            kill: time,
        }
    }

    /// For a lease that cannot expire before `valid_until`, and is in doubt from `warning` earlier.
    pub fn new(valid_until: Instant, warning: Duration) -> Self {
        // The clocks are read in this order, so that a pause between them errs on the early side.
        let expiry = uptime() + valid_until.saturating_duration_since(Instant::now());
        Self {
            terminate: expiry.saturating_sub(warning.min(LONGEST_GRACE + KILL_MARGIN)),
            kill: expiry.saturating_sub(KILL_MARGIN),
        }
    }

    /// Two readings of one deadline differ by the time between the clocks, which this ignores. Nothing
    /// extends a deadline that has been brought forward.
    fn extends(self, other: Self) -> bool {
        !other.terminate.is_zero() && self.kill > other.kill + KILL_MARGIN
    }

    fn brought_forward(self) -> Self {
        Self {
            terminate: Duration::ZERO,
            kill: self.kill.min(uptime() + LONGEST_GRACE),
        }
    }
}

/// The running binary, even if an upgrade has replaced its file.
pub fn this_program() -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tidewater");
    command
}

/// One end of the socket between holder and supervisor. Each line is a message in JSON.
struct Channel {
    incoming: Lines<BufReader<OwnedReadHalf>>,
    outgoing: OwnedWriteHalf,
}

impl Channel {
    fn new(socket: net::UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let (incoming, outgoing) = UnixStream::from_std(socket)?.into_split();
        let incoming = BufReader::new(incoming).lines();
        Ok(Self { incoming, outgoing })
    }

    async fn send(&mut self, message: &impl Serialize) {
        let line = serde_json::to_string(message).expect("plain data") + "\n";
        // This fails only if the other end has gone, which `receive` reports.
        let _ = self.outgoing.write_all(line.as_bytes()).await;
    }

    /// `None` once the other end has gone.
    async fn receive<T: DeserializeOwned>(&mut self) -> Option<T> {
        serde_json::from_str(&self.incoming.next_line().await.ok()??).ok()
    }
}
