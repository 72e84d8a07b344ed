//! `lock` and `watch` with real commands under them, and a shell's signals.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    os::unix::process::ExitStatusExt,
    process::Command,
    time::Duration,
};

use nix::{
    pty::openpty,
    sys::{
        signal::{Signal, kill},
        wait::{WaitPidFlag, waitpid},
    },
    unistd::Pid,
};
use tokio::time::sleep;

use crate::support::*;

/// Prints its process id, and runs until it is killed outright.
const STUBBORN: &str = "trap '' TERM HUP; echo $$; exec sleep 600";

fn locked(cluster: &TestCluster, flags: &[&str], script: &str) -> Command {
    let mut command = cluster.tidewater(&["lock", "l"]);
    command.args(flags).args(["--", "sh", "-c", script, BINARY]);
    command.env("STUBBORN", STUBBORN).current_dir(cluster.dir());
    command
}

/// Takes the lock, and fails if process `id` is still there by then.
fn succeeds_to(cluster: &TestCluster, id: &str) {
    succeed(&mut locked(cluster, &[], &format!("! test -e /proc/{id}")));
}

/// A program other than ours, with our test settings.
fn wrapped(cluster: &TestCluster, words: &[&str]) -> Command {
    let mut command = Command::new(words[0]);
    command.args(&words[1..]).current_dir(cluster.dir());
    command.env("TIDEWATER_ENDPOINTS", cluster.endpoints().join(","));
    heed_signals(&mut command);
    command
}

#[tokio::test]
async fn a_lock_passes_on_only_when_all_of_its_job_has_ended() {
    let cluster = TestCluster::start(1).await;
    let slow = "trap 'sleep 1; exit' TERM; echo $$; while :; do sleep 0.1; done";
    for script in [
        r#"sh -c "$SLOW"; echo done"#,
        r#"sh -c "$SLOW" | cat"#,
        r#"sh -c "$SLOW" &"#,
        r#"setsid sh -c "$SLOW" &"#,
    ] {
        let mut command = locked(&cluster, &[], script);
        command.env("SLOW", format!("exec 2>/dev/null; {slow}"));
        let holder = Background::start(command);
        let job = holder.line();
        holder.signal(Signal::SIGTERM);
        succeeds_to(&cluster, &job);
    }
}

#[tokio::test]
async fn a_lost_lock_ends_processes_in_other_groups() {
    let cluster = TestCluster::start(1).await;
    for script in [
        r#"timeout 1h sh -c "$STUBBORN"; echo done"#,
        r#"setsid sh -c "$STUBBORN" & exit"#,
        r#""$0" lock inner -- sh -c 'sh -c "$STUBBORN"; echo done'"#,
    ] {
        let holder = Background::start(locked(&cluster, &["--lost-exit-code=75"], script));
        holder.line();
        cluster.run(&["del", "l/", "--prefix"]);
        assert_eq!(holder.finish(), Some(75), "{script}");
    }
}

#[tokio::test]
async fn a_job_ends_before_the_lock_of_a_killed_or_paused_holder() {
    let cluster = TestCluster::start(1).await;
    for signal in [Signal::SIGKILL, Signal::SIGSTOP] {
        let script = r#"setsid sh -c "$STUBBORN"; echo done"#;
        let holder = Background::start(locked(&cluster, &["--ttl=4"], script));
        let job = holder.line();
        holder.signal(signal);
        succeeds_to(&cluster, &job);
        if signal == Signal::SIGSTOP {
            holder.signal(Signal::SIGCONT);
            assert_eq!(holder.finish(), Some(6));
        }
    }
}

#[tokio::test]
async fn a_killed_supervisor_takes_the_job_with_it_and_no_stranger() {
    let cluster = TestCluster::start(1).await;
    let job = format!(
        "echo $PPID; setsid sh -c \"{}\"",
        STUBBORN.replace('$', "\\$")
    );
    let script = r#"sleep 600 >/dev/null & echo $!; exec "$0" lock l -- sh -c "$1""#;
    let holder = Background::start(wrapped(&cluster, &["sh", "-c", script, BINARY, &job]));
    let [stranger, supervisor, _] = [(); 3].map(|()| Pid::from_raw(holder.line().parse().unwrap()));
    kill(supervisor, Signal::SIGKILL).unwrap();
    assert_eq!(holder.finish(), Some(1));
    let state = fs::read_to_string(format!("/proc/{stranger}/stat")).unwrap();
    assert!(state.contains(") S "), "{state}");
    kill(stranger, Signal::SIGKILL).unwrap();
}

#[tokio::test]
async fn a_hang_up_under_nohup_changes_nothing() {
    let cluster = TestCluster::start(1).await;
    let script = "echo started; until test -e go; do sleep 0.05; done; echo finished";
    let start =
        |args: &[&str]| Background::start(wrapped(&cluster, &[&["nohup", BINARY], args].concat()));
    let holder = start(&["lock", "l", "--", "sh", "-c", script]);
    let instance = start(&["register", "api", "a:1"]);
    for command in [&holder, &instance] {
        command.line();
        command.signal(Signal::SIGHUP);
    }
    sleep(Duration::from_millis(500)).await;
    fs::write(cluster.dir().join("go"), "").unwrap();
    assert_eq!(holder.line(), "finished");
    assert_eq!(cluster.run(&["discover", "api"]), "a:1\ta:1\n");
}

#[tokio::test]
async fn ctrl_c_reaches_the_job_once_and_stops_the_calling_script() {
    let cluster = TestCluster::start(1).await;
    let job = "trap 'echo caught >>caught' INT; read line; echo \"read $line\"; \
               until test -e caught; do sleep 0.05; done; sleep 0.5";
    let script = r#""$0" lock l -- sh -c "$1"; touch went-on"#;
    let terminal = openpty(None, None).unwrap();
    let mut shell = wrapped(
        &cluster,
        &["setsid", "--ctty", "bash", "-c", script, BINARY, job],
    );
    shell
        .stdin(terminal.slave.try_clone().unwrap())
        .stdout(terminal.slave);
    let mut shell = shell.spawn().unwrap();
    let mut keyboard = File::from(terminal.master);
    keyboard.write_all(b"input\n").unwrap();
    let mut screen = BufReader::new(&keyboard).lines();
    assert!(screen.any(|line| line.unwrap().starts_with("read input")));
    keyboard.write_all(b"\x03").unwrap();
    assert_eq!(shell.wait().unwrap().signal(), Some(Signal::SIGINT as i32));
    assert_eq!(
        fs::read_to_string(cluster.dir().join("caught")).unwrap(),
        "caught\n"
    );
    assert!(!cluster.dir().join("went-on").exists());
    assert_eq!(cluster.run(&["status", "--lock", "l"]), "nobody holds it\n");
}

#[tokio::test]
async fn the_end_of_a_job_hangs_up_on_nobody() {
    let cluster = TestCluster::start(1).await;
    let script = r#"sleep 600 & kill -STOP $!; "$0" lock l -- sleep 0.3; sleep 0.3
        kill -KILL $!; wait $!; echo $?"#;
    let mut shell = wrapped(&cluster, &["setsid", "--wait", "sh", "-c", script, BINARY]);
    assert_eq!(succeed(&mut shell), "137\n");
}

#[tokio::test]
async fn a_job_reaches_the_cluster_that_the_flags_name() {
    let cluster = TestCluster::start(1).await;
    let put = r#""$0" put k v --fence "$TIDEWATER_FENCE""#;
    let mut lock = locked(&cluster, &["--endpoints", &cluster.client_url(0)], put);
    // Our own node, but not a port that it listens on.
    let wrong = format!("{}:1", cluster.client_address(0).ip());
    succeed(lock.env("TIDEWATER_ENDPOINTS", wrong));
    assert_eq!(cluster.run(&["get", "k"]), "v");
}

#[tokio::test]
async fn commands_that_start_before_the_cluster_wait_for_it() {
    let mut cluster = TestCluster::stopped(spec(1));
    let start = |args: &[&str]| {
        Background::start(cluster.tidewater(&[args, &["--timeout=500ms"]].concat()))
    };
    let waiting = [
        (start(&["lock", "a", "--wait=10m"]), "holding"),
        (start(&["lock", "b"]), "holding"),
        (start(&["elect", "c", "--observe"]), "no leader"),
        (start(&["register", "api", "a:1"]), "registered"),
        (start(&["discover", "api", "--watch"]), "up"),
        (start(&["watch", "a/", "--prefix", "--rev=1"]), "put"),
    ];
    let impatient = [
        "lock",
        "l",
        "--wait=1s",
        "--timeout=500ms",
        "--error-exit-code=69",
    ];
    assert!(fail(&mut cluster.tidewater(&impatient), 69).contains("unavailable"));
    cluster.start_all().await;
    for (command, expected) in waiting {
        // With so short a timeout, a view may be stale at first on a busy machine.
        while !command.line().contains(expected) {}
    }
}

#[tokio::test]
async fn a_waiter_that_is_cut_off_does_not_say_that_the_lock_is_taken() {
    let mut cluster = TestCluster::start(1).await;
    let holder = Background::start(cluster.tidewater(&["lock", "l", "--ttl=60"]));
    holder.line();
    fail(
        &mut cluster.tidewater(&["lock", "l", "-w", "0", "-E", "9"]),
        9,
    );
    let args = ["lock", "l", "--wait=5s", "--timeout=1s", "--ttl=2"];
    let waiter = Background::start(cluster.tidewater(&args));
    let client = cluster.client();
    eventually(async || client.contenders("l").await.unwrap().len() == 2).await;
    cluster.kill(0).unwrap();
    assert_eq!(waiter.finish(), Some(1));
}

#[tokio::test]
async fn a_holder_that_gave_up_in_an_outage_frees_its_lock_afterwards() {
    let mut cluster = TestCluster::start(1).await;
    let holder = Background::start(cluster.tidewater(&["lock", "l", "--ttl=10", "--json"]));
    let lease = holder.json()["lease"].as_str().unwrap().to_owned();
    let lease = u64::from_str_radix(&lease, 16).unwrap().cast_signed();
    cluster.kill(0).unwrap();
    assert_eq!(holder.finish(), Some(6));
    cluster.start_all().await;
    // Renewed like this it cannot expire, so only a revocation ends it.
    let connection = cluster.connection(0).await;
    let method = tidewater_client::wire::Method::LeaseKeepAlive;
    let (mut requests, mut replies) = connection.stream(method, &Default::default()).unwrap();
    eventually(async || {
        use tidewater_client::wire::pb::{LeaseKeepAliveRequest, LeaseKeepAliveResponse};
        requests.send(&LeaseKeepAliveRequest { id: lease });
        let reply: LeaseKeepAliveResponse = replies.next().await.unwrap().unwrap();
        reply.ttl <= 0
    })
    .await;
}

#[tokio::test]
async fn watch_moves_its_position_only_past_what_its_command_has_handled() {
    let cluster = TestCluster::start(1).await;
    let position = cluster.dir().join("position");
    let keys = [
        "w/",
        "--prefix",
        "--position-file",
        position.to_str().unwrap(),
    ];
    assert_eq!(cluster.run(&[&["get"], &keys[..]].concat()), "");
    for key in ["w/1", "w/2", "w/3"] {
        cluster.run(&["put", key, "v"]);
    }
    cluster.run(&["del", "w/", "--prefix"]);
    let watch = |script: &str| {
        let args = [&["watch"], &keys[..], &["--", "sh", "-c", script]].concat();
        Background::start(cluster.tidewater(&args))
    };
    let failing = watch("test $TIDEWATER_REVISION = 2 && cat || exit 7");
    assert_eq!(failing.line(), "2\tput\tw/1\tv");
    assert_eq!(failing.finish(), Some(7));

    let stopped = watch("trap 'exit 0' TERM; cat; while :; do sleep 0.05; done");
    assert_eq!(stopped.line(), "3\tput\tw/2\tv");
    stopped.signal(Signal::SIGTERM);
    assert_eq!(stopped.finish(), Some(0));

    let whole = watch("echo $TIDEWATER_REVISION $(wc -l)");
    assert_eq!([(); 3].map(|()| whole.line()), ["3 1", "4 1", "5 3"]);
}

/// A zombie has ended too: an orphan's new parent may never collect it.
async fn ends(id: &str) {
    let state = || fs::read_to_string(format!("/proc/{id}/stat"));
    eventually(async || state().ok().is_none_or(|state| state.contains(") Z "))).await;
}

#[tokio::test]
async fn a_job_ends_even_if_holder_and_supervisor_are_both_killed() {
    let cluster = TestCluster::start(1).await;
    let job = r#"echo $PPID; sh -c "$STUBBORN"; echo done"#;
    let mut command = wrapped(
        &cluster,
        &["setsid", BINARY, "lock", "l", "--", "sh", "-c", job],
    );
    command.env("STUBBORN", STUBBORN);
    let holder = Background::start(command);
    let supervisor = Pid::from_raw(holder.line().parse().unwrap());
    let child = holder.line();
    kill_both(&holder, supervisor);
    ends(&child).await;
}

fn kill_both(holder: &Background, supervisor: Pid) {
    // Once it has stopped, the holder cannot act between the two kills.
    holder.signal(Signal::SIGSTOP);
    waitpid(holder.id(), Some(WaitPidFlag::WUNTRACED)).unwrap();
    kill(supervisor, Signal::SIGKILL).unwrap();
    holder.signal(Signal::SIGKILL);
}

#[tokio::test]
async fn so_does_a_job_of_more_groups_than_the_soft_limit_on_descriptors_allows() {
    let cluster = TestCluster::start(1).await;
    let job =
        "echo $PPID; ulimit -Sn; for n in $(seq 140); do setsid sleep 600 & echo $!; done; wait";
    let lock = r#"ulimit -Sn 64; exec setsid "$0" lock l --ttl=60 -- sh -c "$1""#;
    let holder = Background::start(wrapped(&cluster, &["sh", "-c", lock, BINARY, job]));
    let supervisor = Pid::from_raw(holder.line().parse().unwrap());
    assert_eq!(holder.line(), "64");
    let groups = Vec::from_iter((0..140).map(|_| holder.line()));
    // Each end of a tether is a socket that is set to signal. The supervisor's own group has one too.
    let signalling = || {
        let ends = fs::read_dir(format!("/proc/{supervisor}/fdinfo")).unwrap();
        let flags = ends.filter_map(|end| {
            let info = fs::read_to_string(end.ok()?.path()).ok()?;
            let flags = info.lines().find_map(|line| line.strip_prefix("flags:"))?;
            i32::from_str_radix(flags.trim(), 8).ok()
        });
        flags
            .filter(|flags| flags & nix::libc::O_ASYNC != 0)
            .count()
    };
    eventually(async || signalling() == 2 * (groups.len() + 1)).await;
    kill_both(&holder, supervisor);
    for group in groups {
        ends(&group).await;
    }
}

#[tokio::test]
async fn watch_leaves_nothing_running_of_a_revision_that_it_will_run_again() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["put", "w", "v"]);
    let watch = |script: &str| {
        let mut watch = cluster.tidewater(&["watch", "w", "--rev=1", "--", "sh", "-c", script]);
        watch.current_dir(cluster.dir());
        Background::start(watch)
    };
    let nested = "sh -c 'echo $$; exec sleep 600'; echo done";
    for (signal, code) in [(Signal::SIGTERM, Some(0)), (Signal::SIGKILL, None)] {
        let stopped = watch(nested);
        stopped.line();
        stopped.signal(signal);
        assert_eq!(stopped.finish(), code);
    }
    assert_eq!(watch("sleep 600 & exit 7").finish(), Some(7));

    // What a command that succeeds leaves behind neither holds the watch up, nor ends with it.
    let starter = watch("test -e started && exit 7; touch started; sleep 600 >&- & echo $!");
    let daemon = Pid::from_raw(starter.line().parse().unwrap());
    cluster.run(&["put", "w", "again"]);
    assert_eq!(starter.finish(), Some(7));
    let state = fs::read_to_string(format!("/proc/{daemon}/stat")).unwrap();
    assert!(!state.contains(") Z "), "{state}");
    kill(daemon, Signal::SIGKILL).unwrap();
}

#[tokio::test]
async fn watch_refuses_the_position_of_another_cluster() {
    let (first, second) = (TestCluster::start(1).await, TestCluster::start(1).await);
    let position = first.dir().join("position");
    let keys = [
        "w/",
        "--prefix",
        "--position-file",
        position.to_str().unwrap(),
    ];
    first.run(&[&["get"], &keys[..]].concat());
    second.run(&["put", "w/1", "v"]);
    let args = [&["watch"], &keys[..], &["--", "false"]].concat();
    assert!(fail(&mut second.tidewater(&args), 5).contains("replaced"));
}

#[tokio::test]
async fn watch_adopts_no_daemon_and_an_interrupt_ends_a_child_that_ignores_it() {
    let cluster = TestCluster::start(1).await;
    cluster.run(&["put", "k", "first"]);
    cluster.run(&["put", "k", "second"]);
    // A shell starts its background children with SIGINT ignored.
    let script = "sleep 600 >/dev/null 2>&1 & echo $!; test $TIDEWATER_REVISION = 2 || wait";
    let args = ["watch", "k", "--rev=2", "--", "sh", "-c", script];
    let command = cluster.tidewater(&args);
    let watch = Background::start(command);
    let (daemon, child) = (watch.line(), watch.line());
    let parent_of = |id: &str| {
        let stat = fs::read_to_string(format!("/proc/{id}/stat")).unwrap();
        stat.split(' ').nth(3).unwrap().to_owned()
    };
    let adopter = parent_of(&daemon);
    kill(Pid::from_raw(daemon.parse().unwrap()), Signal::SIGKILL).unwrap();
    // The child's shell, its supervisor, and `watch`.
    assert_ne!(adopter, parent_of(&parent_of(&parent_of(&child))));
    watch.signal(Signal::SIGINT);
    ends(&child).await;
    assert_eq!(watch.finish(), Some(0));
}

#[tokio::test]
async fn a_job_of_many_groups_is_stopped_under_a_low_limit_on_descriptors() {
    let cluster = TestCluster::start(1).await;
    // The pause lets the supervisor take the groups in.
    let job = "for n in $(seq 60); do setsid sleep 600 & done; sleep 3; echo $!; wait";
    let lock = r#"ulimit -n 64; exec "$0" lock l -- sh -c "$1""#;
    let holder = Background::start(wrapped(&cluster, &["sh", "-c", lock, BINARY, job]));
    let last = holder.line();
    holder.signal(Signal::SIGKILL);
    ends(&last).await;
}

/// Thousands of supervisors may have to stop their jobs at one moment.
#[tokio::test]
async fn a_supervisor_signals_its_job_without_reading_the_machines_other_processes() {
    const OTHERS: usize = 300;
    let cluster = TestCluster::start(1).await;
    let others = format!("for n in $(seq {OTHERS}); do sleep 600 & done; echo started; wait");
    let others =
        Background::start(cluster.tidewater(&["lock", "others", "--", "sh", "-c", &others]));
    others.line();
    let job = "trap 'grep syscr /proc/$PPID/io; exit' TERM; sleep 600 & echo started; wait";
    let holder = Background::start(locked(&cluster, &[], job));
    holder.line();
    holder.signal(Signal::SIGTERM);
    let reads: usize = holder.line()["syscr: ".len()..].parse().unwrap();
    assert!(reads < OTHERS, "{reads}");
}

/// An empty folder over the job's own hides it and its children, as `hidepid` does.
#[tokio::test]
async fn a_job_that_proc_hides_is_terminated_and_then_killed() {
    let cluster = TestCluster::start(1).await;
    let job = r#"mount -t tmpfs none /proc/$$ || exit; trap : TERM
        setsid sh -c "$STUBBORN" &
        sh -c 'trap "echo terminated; exit" TERM; sleep 600 & echo $$; wait' &
        wait; wait"#;
    let words = ["unshare", "-rm", BINARY, "lock", "l", "--", "sh", "-c", job];
    let mut command = wrapped(&cluster, &words);
    command.env("STUBBORN", STUBBORN);
    let holder = Background::start(command);
    let children = [holder.line(), holder.line()];
    holder.signal(Signal::SIGKILL);
    assert_eq!(holder.line(), "terminated");
    for child in children {
        ends(&child).await;
    }
}
