//! A check that runs a shell command, and leaves none of its processes behind.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{ExitStatus, Stdio},
    sync::Mutex,
};

use nix::{
    sys::signal::{Signal, killpg},
    unistd::Pid,
};
use tidewater_client::discovery::Record;
use tidewater_cluster::die_with_parent;
use tokio::{
    io::AsyncReadExt,
    net::unix::pipe::{Receiver, pipe},
    process::Child,
};

use super::Failure;
use crate::job::descendants;

/// The shells whose exit status a check waits for.
static RUNNING: Mutex<Vec<Pid>> = Mutex::new(Vec::new());

/// Dropping it kills what it has started, also when the check is cancelled by its time-out.
struct Shell {
    child: Child,
    id: Pid,
}

pub async fn run(script: &str) -> Result<(), Failure> {
    let mut output = Vec::new();
    let status = execute(script, &mut output)
        .await
        .map_err(|error| format!("cannot run /bin/sh: {error}"))?;
    if status.success() {
        return Ok(());
    }
    Err(Failure {
        cause: status.to_string(),
        output: String::from_utf8_lossy(output.trim_ascii()).into(),
    })
}

async fn execute(script: &str, output: &mut Vec<u8>) -> io::Result<ExitStatus> {
    let (writer, mut reader) = pipe()?;
    let writer = writer.into_blocking_fd()?;
    let mut shell = std::process::Command::new("/bin/sh");
    shell
        .args(["-c", script])
        .process_group(0)
        .stdin(Stdio::null());
    shell.stdout(writer.try_clone()?).stderr(writer);
    die_with_parent(&mut shell);
    let mut shell = Shell::spawn(shell)?;
    // The shell's exit ends the check, even if a process in the background still holds the pipe.
    let status = tokio::select! {
        status = shell.child.wait() => status?,
        Err(error) = keep_start(&mut reader, output) => return Err(error),
    };
    let mut rest = [0; Record::MAX_REASON_BYTES];
    let length = rustix::io::read(&reader, &mut rest).unwrap_or(0);
    output.extend(&rest[..length]);
    Ok(status)
}

/// Reads to the end, so that the command never blocks, but keeps little more than fits in a reason.
async fn keep_start(reader: &mut Receiver, output: &mut Vec<u8>) -> io::Result<()> {
    let mut chunk = [0; 4096];
    while let length @ 1.. = reader.read(&mut chunk).await? {
        if output.len() < Record::MAX_REASON_BYTES {
            output.extend(&chunk[..length]);
        }
    }
    Ok(())
}

impl Shell {
    fn spawn(command: std::process::Command) -> io::Result<Self> {
        let mut running = RUNNING.lock().unwrap();
        let child = tokio::process::Command::from(command).spawn()?;
        let id = Pid::from_raw(child.id().expect("it was not awaited").cast_signed());
        running.push(id);
        // With `-- COMMAND`, or as process 1, this process adopts what earlier checks have left.
        descendants::reap_all_but(&running);
        Ok(Self { child, id })
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        // Programs such as `su` and `timeout` move their children to groups of their own.
        if self.child.id().is_some() {
            descendants::kill_tree(self.id);
        }
        let _ = killpg(self.id, Signal::SIGKILL);
        RUNNING.lock().unwrap().retain(|id| *id != self.id);
    }
}
