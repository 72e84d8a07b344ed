//! `register` and the other commands that run as services: their children, signals and output.

use std::{
    fs::{self, File},
    io::{self, PipeReader, PipeWriter, Write},
    path::Path,
    process::{Child, Command, Stdio},
};

use nix::sys::signal::Signal;
use rustix::io::ioctl_fionbio;

use super::{QUICK, register, until_shown, words};
use crate::support::*;

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn start_into(mut command: Command, output: impl Fn() -> Stdio) -> Running {
    Running(command.stdout(output()).stderr(output()).spawn().unwrap())
}

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b".").is_ok() {}
    ioctl_fionbio(&writer, false).unwrap();
    (reader, writer)
}

/// Waits until a script has written a process id to `file`, and that process has been collected.
async fn until_gone(file: &Path) {
    eventually(async || {
        let id = fs::read_to_string(file).unwrap_or_default();
        id.ends_with('\n') && !Path::new("/proc").join(id.trim()).exists()
    })
    .await;
}

#[tokio::test]
async fn services_go_on_while_their_output_is_full_or_unread() {
    let (_unread, pipe) = full_pipe();
    let stalled = || Stdio::from(pipe.try_clone().unwrap());
    let full = || Stdio::from(File::create("/dev/full").unwrap());
    for output in [&stalled as &dyn Fn() -> Stdio, &full] {
        let cluster = TestCluster::start(1).await;
        let start = |line: &str, more: &[&str]| {
            let mut command = cluster.tidewater(&words(line));
            command.args(more).current_dir(cluster.dir());
            start_into(command, output)
        };
        let file = |name: &str| cluster.dir().join(name);
        let shown = async |ids: &str| {
            eventually(async || {
                let saved = fs::read(file("saved")).unwrap_or_default();
                let saved = String::from_utf8_lossy(&saved);
                fs::read_to_string(file("out")).is_ok_and(|text| text == ids)
                    && saved.contains("alone")
                    && saved.contains("beside") == ids.contains("beside")
            })
            .await;
        };
        fs::write(
            file("in"),
            "{{ service('api') | join(' ', attribute='id') }}",
        )
        .unwrap();
        let job = ["sh", "-c", "until [ -e end ]; do sleep 0.05; done"];
        let _services = [
            start(
                "resolver --dns=127.0.0.1:0 --http=127.0.0.1:0 --state-file=saved",
                &[],
            ),
            start("render in:out --watch --settle=10ms", &[]),
            start("register api alone --ttl=120", &[]),
            start("register api beside --ttl=600 --", &job),
        ];
        shown("alone beside").await;
        fs::write(file("end"), "").unwrap();
        shown("alone").await;
    }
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
async fn a_script_with_a_trap_is_stopped_while_its_server_runs_in_the_foreground() {
    let cluster = TestCluster::start(1).await;
    let script = "trap 'echo cleaned; exit' TERM INT
        sh -c 'echo ready; exec sleep 600'
        while true; do sleep 0.05; done";
    for signal in [Signal::SIGTERM, Signal::SIGINT] {
        let running = register(&cluster, "api a -- sh -c", &[script]);
        assert_eq!(running.line(), "ready");
        running.signal(signal);
        assert_eq!(running.line(), "cleaned");
    }
}

#[tokio::test]
async fn a_server_that_a_plain_script_started_finishes_its_stop() {
    let cluster = TestCluster::start(1).await;
    let script = r#"sh -c 'trap "sleep 2 && echo finished; exit" TERM; echo ready
        while true; do sleep 0.05; done'; echo unreached"#;
    let running = register(&cluster, "api a -- sh -c", &[script]);
    assert_eq!(running.line(), "ready");
    running.signal(Signal::SIGTERM);
    assert_eq!(running.line(), "finished");
}

#[tokio::test]
async fn a_hangup_during_the_stop_delay_is_passed_on_and_stops_nothing() {
    let cluster = TestCluster::start(1).await;
    let script = "trap 'echo reloaded' HUP; trap 'echo stopped; exit' TERM; echo ready
        while true; do sleep 0.05; done";
    let running = register(&cluster, "api a --stop-delay=10m -- sh -c", &[script]);
    assert_eq!(running.line(), "ready");
    until_shown(&cluster, &["up a a - 1 - -"]).await;
    running.signal(Signal::SIGTERM);
    until_shown(&cluster, &[]).await;
    for (signal, line) in [(Signal::SIGHUP, "reloaded"), (Signal::SIGTERM, "stopped")] {
        running.signal(signal);
        assert_eq!(running.line(), line);
    }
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
