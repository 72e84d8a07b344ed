//! `cluster plan` and `auth apply`: from nothing to a secured cluster, as the manual does it.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional},
    net::{TcpListener, TcpStream},
    task::spawn_blocking,
};

use crate::support::*;

/// Runs a line of the shell in `folder`, with `tidewater` on its path.
fn shell(folder: &Path, line: &str) -> Command {
    let program = Path::new(env!("CARGO_BIN_EXE_tidewater"));
    let mut command = Command::new("sh");
    command.args(["-c", &format!(r#"PATH="$0:$PATH"; {line}"#)]);
    command.arg(program.parent().unwrap()).current_dir(folder);
    command
}

fn documented_rules() -> &'static str {
    let (_, page) = include_str!("../../../../docs/security.md")
        .split_once("```toml\n")
        .unwrap();
    page.split_once("```").unwrap().0
}

#[tokio::test]
async fn a_planned_cluster_is_secured_by_a_file_that_can_be_applied_again() {
    let addresses = TestCluster::stopped(spec(3));
    let dir = addresses.dir();
    let hosts = Vec::from_iter(
        addresses
            .nodes()
            .map(|node| addresses.client_address(node).ip().to_string()),
    );
    let plan = |more: &str| {
        shell(
            dir,
            &format!(
                "tidewater cluster plan {} --out plan {more}",
                hosts.join(" ")
            ),
        )
    };
    succeed(&mut plan(""));
    assert_eq!(succeed(&mut plan("--user billing")).lines().count(), 4);
    let mode = fs::metadata(dir.join("plan/authorities/client-ca.key"))
        .unwrap()
        .permissions()
        .mode();
    assert_eq!(mode & 0o777, 0o600);
    assert!(fail(&mut plan("one.more"), 1).contains("other hosts"));
    fs::rename(dir.join("plan/authorities"), dir.join("safe")).unwrap();
    assert!(fail(&mut plan("--user ops"), 1).contains("put it back"));
    fs::rename(dir.join("safe"), dir.join("plan/authorities")).unwrap();
    succeed(&mut plan("--user ops"));
    let serve = "set -a; . ./tidewater.env; tidewater init && exec tidewater serve 2>log";
    let start = |n| Background::start(shell(&dir.join(format!("plan/n{n}")), serve));
    let mut nodes = Vec::from_iter((1..=3).map(start));

    let by = |user: &str, line: &str| {
        let line = format!(
            "cd plan/users/{user}; . ./client.env; cd ../../..; tidewater {line} --timeout=1m"
        );
        shell(dir, &line)
    };
    fs::write(dir.join("roles.toml"), documented_rules()).unwrap();
    let planned = succeed(&mut by("root", "auth apply roles.toml --dry-run"));
    assert_eq!(succeed(&mut by("root", "auth apply roles.toml")), planned);
    assert_eq!(succeed(&mut by("root", "auth apply roles.toml")), "");
    succeed(&mut by("billing", "put /billing/rate 3"));
    assert!(fail(&mut by("billing", "put /payroll/rate 3"), 1).contains("permission denied"));
    fs::write(dir.join("ops.toml"), "[users.ops]\nroles = ['root']").unwrap();
    succeed(&mut by("root", "auth apply ops.toml"));
    assert!(fail(&mut by("ops", "auth apply roles.toml --prune"), 1).contains("would lose"));
    assert_eq!(succeed(&mut by("ops", "auth apply roles.toml")), "");

    let mut leader = None;
    eventually(async || {
        let status = by("root", "status --json").output().unwrap().stdout;
        let mut rows = json_lines(str::from_utf8(&status).unwrap()).into_iter();
        leader = rows.find(|it| it["role"] == "leader");
        leader.is_some()
    })
    .await;
    let leader = leader.unwrap();
    drop(
        nodes.remove(
            leader["name"].as_str().unwrap()[1..]
                .parse::<usize>()
                .unwrap()
                - 1,
        ),
    );
    fs::remove_file(dir.join("plan/users/billing/client.pem")).unwrap();
    assert_eq!(
        succeed(&mut plan("--user billing")),
        "plan/users/billing/client.pem\n"
    );
    let rules =
        "\u{feff}[roles.pay]\r\nread = ['/billing/*']\r\n[users.billing]\r\nroles = ['pay']\r\n";
    fs::write(dir.join("roles.toml"), rules).unwrap();
    succeed(&mut by("root", "auth apply roles.toml --prune"));
    assert_eq!(succeed(&mut by("billing", "get /billing/rate")), "3");
    fail(&mut by("billing", "put /billing/rate 4"), 1);
    assert_eq!(succeed(&mut by("root", "role list")), "pay\nroot\n");
}

/// Passes traffic on until the client names the user. Returns that part, which the node has not got.
async fn hold_back_the_user(client: &mut TcpStream, node: &mut TcpStream) -> Vec<u8> {
    let ((mut from_client, mut to_client), (mut from_node, mut to_node)) =
        (client.split(), node.split());
    let send = async {
        loop {
            let mut part = Vec::with_capacity(1 << 16);
            assert_ne!(from_client.read_buf(&mut part).await.unwrap(), 0);
            if part.windows(9).any(|it| it == b"latecomer") {
                return part;
            }
            to_node.write_all(&part).await.unwrap();
        }
    };
    tokio::select! {
        part = soon(send) => part,
        ended = copy(&mut from_node, &mut to_client) => panic!("{ended:?}"),
    }
}

#[tokio::test]
async fn a_step_that_takes_effect_just_before_its_repeat_counts_as_taken() {
    let cluster = TestCluster::start(1).await;
    let (dir, address) = (cluster.dir(), cluster.client_address(0));
    fs::write(dir.join("secret"), "open sesame").unwrap();
    let rules = "[users.latecomer]\n[users.root]\npassword-file = 'secret'";
    fs::write(dir.join("roles.toml"), rules).unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let line = "tidewater auth apply roles.toml --timeout=1m --endpoints";
    let planned = succeed(&mut shell(dir, &format!("{line} {address} --dry-run")));
    let mut apply = shell(dir, &format!("{line} {}", relay.local_addr().unwrap()));
    let applied = spawn_blocking(move || succeed(&mut apply));

    let attempt = async || {
        let (mut client, _) = soon(relay.accept()).await.unwrap();
        let mut node = TcpStream::connect(address).await.unwrap();
        let part = hold_back_the_user(&mut client, &mut node).await;
        (client, node, part)
    };
    let (broken, mut first, part) = attempt().await;
    drop(broken);
    let (mut client, mut second, repeat) = attempt().await;
    first.write_all(&part).await.unwrap();
    eventually(async || cluster.run(&["user", "list"]).contains("latecomer")).await;
    second.write_all(&repeat).await.unwrap();
    tokio::spawn(async move {
        loop {
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut second).await });
            client = relay.accept().await.unwrap().0;
            second = TcpStream::connect(address).await.unwrap();
        }
    });
    assert_eq!(applied.await.unwrap(), planned);
}

#[tokio::test]
async fn a_bad_file_changes_nothing_and_root_is_never_locked_out() {
    let cluster = TestCluster::start(1).await;
    let file = cluster.dir().join("roles.toml");
    let apply = || cluster.tidewater(&["auth", "apply", "--timeout=1m", file.to_str().unwrap()]);
    for (text, reason) in [
        ("", "no user and no role"),
        ("[role.a]", "unknown field"),
        ("[roles.a]\nread = ['/a/']", "end it with *"),
        ("[roles.a]\nread = ['/*/a']", "not at its end"),
        ("[roles.root]\nread = ['/a']", "takes no keys"),
        ("[users.a]\nroles = ['b']", "not under [roles]"),
        ("[users.a]\npassword-file = 'absent'", "absent"),
        ("[users.a]", "root could never log in"),
    ] {
        fs::write(&file, text).unwrap();
        let error = fail(&mut apply(), 1);
        assert!(error.contains(reason), "{error}");
    }
    assert_eq!(cluster.run(&["role", "list"]), "");
    fs::write(cluster.dir().join("secret"), "open sesame\n").unwrap();
    fs::write(&file, "[users.root]\npassword-file = 'secret'").unwrap();
    succeed(&mut apply());
    fail(&mut cluster.tidewater(&["user", "list"]), 1);
    assert_eq!(
        succeed(apply().env("TIDEWATER_USER", "root:open sesame")),
        ""
    );
}
