//! Runs the operator's check and reload commands. No text from the store is ever part of one.

use std::{io, path::Path, process::Stdio, time::Duration};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::{
    process::{Child, Command},
    time::timeout,
};

/// If the shell is still running when this is dropped, it is killed with all that it started. What a
/// finished command left running stays, since a reload may start a server.
struct Shell(Child);

/// Runs `script` with `argument` as `$1`. Its output goes to standard error.
pub async fn run(script: &str, argument: Option<&Path>, limit: Duration) -> anyhow::Result<()> {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script, "sh"]).args(argument);
    command
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(io::stderr());
    let mut shell = Shell(command.spawn().context("cannot run /bin/sh")?);
    let finished = timeout(limit, shell.0.wait()).await.ok();
    let status = finished
        .with_context(|| format!("it was stopped after {limit:?}; see --command-timeout"))??;
    ensure!(status.success(), "{status}");
    Ok(())
}

impl Drop for Shell {
    fn drop(&mut self) {
        if let Some(group) = self.0.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            let _ = kill_process_group(group, Signal::KILL);
        }
    }
}
