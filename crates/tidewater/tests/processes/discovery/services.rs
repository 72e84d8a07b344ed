//! `register` and the other commands that run as services: their children, signals and output.

use std::{fs, path::Path};

use nix::sys::signal::Signal;

use super::{QUICK, register, until_shown};
use crate::support::*;

/// Waits until a script has written a process id to `file`, and that process has been collected.
async fn until_gone(file: &Path) {
    eventually(async || {
        let id = fs::read_to_string(file).unwrap_or_default();
        id.ends_with('\n') && !Path::new("/proc").join(id.trim()).exists()
    })
    .await;
}

#[tokio::test]
async fn a_hangup_reaches_the_command_and_not_its_workers() {
    let cluster = TestCluster::start(1).await;
    let server = "sleep 600 & trap 'kill $!; wait $!; echo $?; exit' HUP; echo ready; wait";
    let running = register(&cluster, "api a -- sh -c", &[server]);
    assert_eq!(running.line(), "ready");
    running.signal(Signal::SIGHUP);
    assert_eq!(running.line(), (128 + Signal::SIGTERM as i32).to_string());
}

#[tokio::test]
async fn a_check_leaves_nothing_although_its_children_leave_its_group() {
    let cluster = TestCluster::start(1).await;
    let [hung, orphan] = ["hung", "orphan"].map(|name| cluster.dir().join(name));
    // The first check hangs. The next leaves a process that ends after it, and the rest pass.
    let check = format!(
        "test -s {hung:?} || {{ setsid sh -c 'echo $$ > {hung:?}; exec sleep 600' & wait; }}
         test -s {orphan:?} || {{
           setsid sh -c 'echo $$ > {orphan:?}; exec sleep 0.2' &
           until test -s {orphan:?}; do sleep 0.01; done
         }}"
    );
    let flags = [QUICK, "--check-command", &check, "--", "sleep", "600"];
    let _running = register(&cluster, "api a --check-timeout=1s", &flags);
    until_gone(&hung).await;
    until_gone(&orphan).await;
    until_shown(&cluster, &["up a a - 1 - -"]).await;
}
