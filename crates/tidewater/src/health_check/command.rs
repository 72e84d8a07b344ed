//! A check that runs a shell command, and leaves none of its processes behind.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{ExitStatus, Stdio},
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitOptions, kill_process_group, waitpgid};
use tidewater_client::discovery::Record;
use tidewater_cluster::die_with_parent;
use tokio::{
    io::AsyncReadExt,
    net::unix::pipe::{Receiver, pipe},
    time::sleep,
};

use super::Failure;

const REAP_PAUSE: Duration = Duration::from_millis(50);

/// Dropping it kills the group, also when the check is cancelled by its time-out.
struct ProcessGroup(Pid);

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
    let mut child = tokio::process::Command::from(shell).spawn()?;
    let _group = child
        .id()
        .and_then(|id| Pid::from_raw(id.cast_signed()))
        .map(ProcessGroup);
    // The shell's exit ends the check, even if a process in the background still holds the pipe.
    let status = tokio::select! {
        status = child.wait() => status?,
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

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        let group = self.0;
        if kill_process_group(group, Signal::KILL).is_ok() {
            // With `-- COMMAND`, or as process 1, this process adopts the orphans and must reap them.
            tokio::spawn(async move {
                while let Ok(reaped) = waitpgid(group, WaitOptions::NOHANG) {
                    if reaped.is_none() {
                        sleep(REAP_PAUSE).await;
                    }
                }
            });
        }
    }
}
