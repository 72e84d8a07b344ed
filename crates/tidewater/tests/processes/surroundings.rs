//! A site's first minute: slow name look-ups, dead addresses, wrong clocks, and little memory.

use std::{
    collections::BTreeSet, ffi::OsString, fs, net::SocketAddr, path::PathBuf, process::Command,
    sync::LazyLock, time::Duration,
};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tidewater_client::wire::{Method, errors};
use tidewater_cluster::{Process, Spec};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::timeout,
};

use crate::{
    calls::{Caller, under},
    certificates::Authority,
    support::{TestCluster, eventually, soon, spec, status, succeed},
    tls::{has_logged, peer_files, peer_hosts, start_peer},
};

static SHIM: LazyLock<PathBuf> = LazyLock::new(|| {
    let source = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/processes/surroundings.c"
    );
    let folder = PathBuf::from(env!("CARGO_TARGET_TMPDIR"));
    // Another run may have the last one loaded.
    let built = tempfile::NamedTempFile::new_in(&folder)
        .unwrap()
        .into_temp_path();
    let flags = ["-shared", "-fPIC", "-Wall", "-Werror", source, "-ldl", "-o"];
    succeed(Command::new("cc").args(flags).arg(&built));
    built.persist(folder.join("surroundings.so")).unwrap();
    folder.join("surroundings.so")
});

/// Nodes that start through a shell, after `prelude`. There, `$data` is the node's data folder.
fn after(prelude: &str, voters: usize) -> TestCluster {
    let script = format!(
        r#"for arg; do [ "$flag" = --data-dir ] && data=$arg; flag=$arg; done; {prelude}; exec "$@""#
    );
    let shell = ["sh", "-c", &script, "sh"].map(OsString::from);
    TestCluster::stopped(Spec::new(
        shell.into_iter().chain(spec(voters).command),
        voters,
    ))
}

/// Three nodes under the shim, with these variables.
fn shimmed(variables: &str) -> TestCluster {
    let shim = SHIM.display();
    after(
        &format!(r#"export LD_PRELOAD='{shim}' CLOCK_FILE="$data.clock" {variables}"#),
        3,
    )
}

fn set_clock(cluster: &TestCluster, node: usize, days_off: i64) {
    let file = cluster.data_dir(node).with_extension("clock");
    fs::write(file, days_off.to_string()).unwrap();
}

fn peer_address(cluster: &TestCluster, node: usize) -> SocketAddr {
    cluster.peer_url(node)["http://".len()..].parse().unwrap()
}

fn host_name(address: SocketAddr) -> String {
    address.ip().to_string().replace('.', "-") + ".test"
}

fn by_name(address: SocketAddr) -> String {
    format!("{}:{}", host_name(address), address.port())
}

/// Starts every node with host names in its peer URLs.
fn start_by_name(cluster: &mut TestCluster, scheme: &str, flags: &[OsString]) {
    for node in cluster.nodes() {
        let url = |node| format!("{scheme}://{}", by_name(peer_address(cluster, node)));
        let member = |node| format!("{}={}", cluster.name(node), url(node));
        let members: Vec<_> = cluster.nodes().map(member).collect();
        let urls = [
            format!(
                "--listen-peer-urls={scheme}://{}",
                peer_address(cluster, node)
            ),
            format!("--initial-advertise-peer-urls={}", url(node)),
            format!("--initial-cluster={}", members.join(",")),
        ];
        *cluster.extra_flags_mut() = [flags, &urls.map(OsString::from)].concat();
        cluster.restart(node).unwrap();
    }
}

/// As after a power cut: the nodes know only what is on their disks, and have looked nothing up.
async fn restart_by_name(cluster: &mut TestCluster, scheme: &str, flags: &[OsString]) {
    cluster.kill_together(&[0, 1, 2]).unwrap();
    start_by_name(cluster, scheme, flags);
    for node in cluster.nodes() {
        let client = cluster.client_of(&[node]);
        assert!(client.get("key").await.unwrap().is_some());
        client.put("key", "after a restart").await.unwrap();
    }
}

/// A port that drops every SYN, because its queue of connections is full.
async fn silence(address: SocketAddr) -> impl Sized {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(address).unwrap();
    let listener = socket.listen(0).unwrap();
    (TcpStream::connect(address).await.unwrap(), listener)
}

/// Each look-up takes longer than a connection or a greeting may.
#[tokio::test]
async fn a_cluster_forms_and_restarts_however_slow_its_resolver_is() {
    let mut cluster = shimmed("LOOKUP_MS=3200");
    // Connections come from 127.0.0.1, which a node learns from the certificate only by asking.
    let hosts = cluster
        .nodes()
        .map(|node| host_name(peer_address(&cluster, node)));
    let hosts: Vec<_> = hosts.chain(["127-0-0-1.test".to_owned()]).collect();
    Authority::new(cluster.dir(), "ca").issue("peer", &hosts);
    let flags = peer_files(&cluster, "peer");
    start_by_name(&mut cluster, "https", &flags);
    cluster.client().put("key", "value").await.unwrap();
    restart_by_name(&mut cluster, "https", &flags).await;
}

#[tokio::test]
async fn nodes_and_commands_pass_a_dead_first_address_and_log_a_failed_dial() {
    let [a, b] = rand::random::<[u8; 2]>();
    let dead = format!("127.{a}.{b}.250");
    let mut cluster = shimmed(&format!("DEAD_ADDRESS={dead}"));
    let peers = cluster.nodes().map(|node| peer_address(&cluster, node));
    let ports = peers
        .chain([cluster.client_address(0)])
        .map(|address| address.port());
    let mut held = Vec::new();
    for port in BTreeSet::from_iter(ports) {
        held.push(silence(SocketAddr::new(dead.parse().unwrap(), port)).await);
    }
    start_by_name(&mut cluster, "http", &[]);
    cluster.client_of(&[0]).put("key", "value").await.unwrap();
    restart_by_name(&mut cluster, "http", &[]).await;

    let mut put = cluster.tidewater(&["put", "key", "by name"]);
    put.env("TIDEWATER_ENDPOINTS", by_name(cluster.client_address(0)));
    succeed(put.env("LD_PRELOAD", &*SHIM).env("DEAD_ADDRESS", &dead));

    cluster.kill(2).unwrap();
    let tried = format!("{dead}:{}: no answer", peer_address(&cluster, 2).port());
    eventually(async || has_logged(&cluster, 0, &[&tried])).await;
}

/// Whether `caller`'s token is accepted on a new connection to `node`.
async fn is_accepted(cluster: &TestCluster, node: usize, caller: &Caller) -> bool {
    let elsewhere = Caller {
        token: caller.token.clone(),
        ..Caller::at(cluster, node).await
    };
    match elsewhere.call(Method::Range, under("root")).await {
        Ok(_) => true,
        Err(error) if error == errors::INVALID_AUTH_TOKEN => false,
        Err(error) => panic!("{error}"),
    }
}

async fn secured_with_clocks(ttl: &str, days_off: [i64; 3]) -> TestCluster {
    let mut cluster = shimmed("");
    *cluster.extra_flags_mut() = vec!["--bcrypt-cost=4".into(), ttl.into()];
    for node in cluster.nodes() {
        set_clock(&cluster, node, days_off[node]);
    }
    cluster.start_all().await;
    Caller::at(&cluster, 0).await.secure(&[]).await;
    cluster
}

#[tokio::test]
async fn a_token_from_a_clock_that_is_behind_works_everywhere_and_after_the_step() {
    let cluster = secured_with_clocks("--auth-token-ttl=300", [-365, 0, 365]).await;
    let root = Caller::at(&cluster, 0).await.log_in("root").await;
    set_clock(&cluster, 0, 0);
    for node in cluster.nodes() {
        assert!(is_accepted(&cluster, node, &root).await, "{node}");
    }
}

/// No lease exists, so only authentication keeps the cluster's clock running.
#[tokio::test]
async fn a_token_from_a_clock_that_is_ahead_ends_at_its_ttl() {
    let cluster = secured_with_clocks("--auth-token-ttl=2", [365, 0, 0]).await;
    let root = Caller::at(&cluster, 0).await.log_in("root").await;
    crate::access::lapses_unused(async || !is_accepted(&cluster, 1, &root).await).await;
}

#[tokio::test]
async fn a_node_whose_clock_is_older_than_the_certificates_joins() {
    let mut cluster = shimmed("");
    // Back to 1970. The certificates are from 1975.
    let today = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 86_400;
    set_clock(&cluster, 0, 10 - today.cast_signed());
    Authority::new(cluster.dir(), "ca").issue("peer", &peer_hosts(&cluster));
    for node in cluster.nodes() {
        let flags = peer_files(&cluster, "peer");
        start_peer(&mut cluster, node, flags);
    }
    cluster.client_of(&[0]).put("key", "value").await.unwrap();
}

#[tokio::test]
async fn the_default_quota_is_what_fits_in_memory() {
    const MEMORY_KIB: i64 = 6 << 20;
    let mut cluster = after(&format!("ulimit -d {MEMORY_KIB}"), 1);
    cluster.start_all().await;
    let quota = status(&cluster.client()).await.db_size_quota;
    assert!((1..MEMORY_KIB * 1024 / 2).contains(&quota), "{quota}");

    // A small key takes more memory than it counts for.
    cluster.client().put("a", "").await.unwrap();
    assert!(status(&cluster.client()).await.db_size_quota < quota - 64);

    *cluster.extra_flags_mut() = vec!["--quota-backend-bytes=8589934592".into()];
    cluster.start_all().await;
    assert_eq!(status(&cluster.client()).await.db_size_quota, 8 << 30);
    assert!(has_logged(&cluster, 0, &["may be killed"]));
}

#[tokio::test]
async fn a_limit_on_address_space_is_left_for_the_data() {
    let mut cluster = after(&format!("ulimit -v {}", 16 << 20), 1);
    cluster.start_all().await;
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(0).unwrap())).unwrap();
    let mebibytes = |name: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(name));
        let kibibytes = line.unwrap().trim_end_matches("kB").trim();
        kibibytes.parse::<u64>().unwrap() >> 10
    };
    let reserved = mebibytes("VmSize:") - mebibytes("VmData:");
    assert!(reserved < 512, "{reserved} MiB are mapped beside the data");
}

#[tokio::test]
async fn a_small_node_has_arenas_by_its_memory_and_not_by_its_cores() {
    let mut cluster = after(&format!("ulimit -d {}", 1536 << 10), 1);
    cluster.start_all().await;
    let variables = fs::read(format!("/proc/{}/environ", cluster.pid(0).unwrap())).unwrap();
    let mut variables = variables.split(|&byte| byte == 0);
    assert!(variables.any(|it| it == b"_RJEM_MALLOC_CONF=narenas:4"));
}

#[tokio::test]
async fn a_small_node_runs_itself_again_by_the_path_that_started_it() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let link = folder.path().join("store");
    let prelude = format!(
        r#"ulimit -d {}; ln -s "$1" {link:?}; shift; set -- {link:?} "$@""#,
        1536 << 10
    );
    let mut cluster = after(&prelude, 1);
    cluster.start_all().await;
    let read = |file| fs::read_to_string(format!("/proc/{}/{file}", cluster.pid(0).unwrap()));
    assert!(read("environ").unwrap().contains("narenas:4"));
    assert_eq!(read("comm").unwrap(), "store\n");
}

#[tokio::test]
async fn a_users_disk_quota_counts_as_a_full_disk() {
    let shim = SHIM.display();
    let prelude = format!(r#"export LD_PRELOAD='{shim}' QUOTA_FILE="$data.quota""#);
    let mut cluster = after(&prelude, 1);
    cluster.start_all().await;
    let client = cluster.client();
    fs::write(cluster.data_dir(0).with_extension("quota"), "").unwrap();
    let refusal = errors::NO_SPACE.message.into_owned();
    let fill = async {
        loop {
            _ = client.put("key", vec![0; 1 << 20]).await;
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = eventually(async || status(&client).await.errors.contains(&refusal)) => {}
        () = fill => {}
    }
}

#[tokio::test]
async fn writes_wait_for_a_checkpoint_that_keeps_too_many_replaced_values() {
    const KEYS: usize = 480;
    // A node takes two thirds of this limit for its memory.
    let (shim, limit) = (SHIM.display(), 1080 << 10);
    let prelude = format!(
        r#"ulimit -d {limit}; export LD_PRELOAD='{shim}' HOLD_FILE="$data.hold"
           set -- "$@" --quota-backend-bytes=1000000000 --history-budget-bytes=33554432"#
    );
    let mut cluster = after(&prelude, 1);
    cluster.start_all().await;
    let (client, hold) = (cluster.client(), cluster.data_dir(0).with_extension("hold"));
    let put = |number: usize| client.put(format!("{}", number % KEYS), vec![1; 1_000_000]);
    for number in 0..KEYS {
        eventually(async || put(number).await.is_ok()).await;
    }
    fs::write(&hold, "").unwrap();
    for number in 0.. {
        assert!(number < 2 * KEYS, "writes never waited");
        let is_late = timeout(Duration::from_secs(2), put(number)).await.is_err();
        if is_late && has_logged(&cluster, 0, &["memory is nearly full"]) {
            break;
        }
    }
    fs::remove_file(hold).unwrap();
    eventually(async || put(0).await.is_ok()).await;
    cluster.check_alive().unwrap();
}

#[tokio::test]
async fn a_small_node_serves_although_it_cannot_run_itself_again() {
    // The node is run by a descriptor that closes as it starts.
    let prelude = format!(
        r#"ulimit -d {}
           set -- perl -e 'open(F, $ARGV[0]); exec {{"/proc/self/fd/" . fileno(F)}} @ARGV' "$@""#,
        1536 << 10
    );
    let mut cluster = after(&prelude, 1);
    cluster.start_all().await;
    assert!(has_logged(&cluster, 0, &["fewer allocator arenas"]));
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(0).unwrap())).unwrap();
    let ignored = status.lines().find_map(|it| it.strip_prefix("SigIgn:\t"));
    let ignored = u64::from_str_radix(ignored.unwrap(), 16).unwrap();
    assert_ne!(ignored & (1 << (nix::libc::SIGPIPE - 1)), 0);
}

#[tokio::test]
async fn the_default_quota_follows_a_change_of_the_memory_limit() {
    let mut cluster = after(&format!("ulimit -S -d {}", 4 << 20), 1);
    cluster.start_all().await;
    let client = cluster.client();
    let quota = async || status(&client).await.db_size_quota;
    let set_limit = |gibibytes: u64| {
        let node = Pid::from_raw(cluster.pid(0).unwrap().cast_signed()).unwrap();
        let limit = Rlimit {
            current: Some(gibibytes << 30),
            ..getrlimit(Resource::Data)
        };
        prlimit(Some(node), Resource::Data, limit).unwrap();
    };
    let first = quota().await;
    set_limit(3);
    eventually(async || (1..first).contains(&quota().await)).await;
    set_limit(4);
    eventually(async || quota().await == first).await;
}

#[tokio::test]
async fn a_node_does_not_start_with_too_few_descriptors_for_its_own_files() {
    let mut cluster = after("ulimit -n 128", 1);
    cluster.restart(0).unwrap();
    eventually(async || cluster.check_alive().is_err()).await;
    assert!(has_logged(&cluster, 0, &["the limit on open files is 128"]));
}

#[tokio::test]
async fn clients_leave_descriptors_for_history_and_peers_under_the_lowest_limit() {
    let mut cluster = after("ulimit -n 512", 1);
    cluster.start_all().await;
    let mut served = Vec::new();
    loop {
        let mut socket = TcpStream::connect(cluster.client_address(0)).await.unwrap();
        let greeted = socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await;
        if greeted.is_err() || soon(socket.read_u8()).await.is_err() || served.len() == 400 {
            break;
        }
        served.push(socket);
        let open = fs::read_dir(format!("/proc/{}/fd", cluster.pid(0).unwrap()));
        let free = 512 - open.unwrap().count();
        assert!(
            free >= 200,
            "{free} are free beside {} clients",
            served.len()
        );
    }
    assert!(served.len() >= 100, "{}", served.len());
}

/// The flag that lists each node at the host name of `address(node)`.
fn listed_by_name(cluster: &TestCluster, address: impl Fn(usize) -> SocketAddr) -> OsString {
    let member = |node| format!("{}=http://{}", cluster.name(node), by_name(address(node)));
    let members: Vec<_> = cluster.nodes().map(member).collect();
    format!("--initial-cluster={}", members.join(",")).into()
}

/// Three members that advertise their addresses, and are listed by host name.
async fn started_with_listed_names() -> TestCluster {
    let mut cluster = shimmed("");
    let list = listed_by_name(&cluster, |node| peer_address(&cluster, node));
    *cluster.extra_flags_mut() = vec![list, "--site=east".into()];
    cluster.start_all().await;
    cluster
}

/// Repeats the command until the cluster accepts it.
async fn change_members(cluster: &TestCluster, args: &[&str]) {
    eventually(async || cluster.tidewater(args).output().unwrap().status.success()).await;
}

#[tokio::test]
async fn members_that_advertise_addresses_may_be_listed_by_name() {
    let mut cluster = started_with_listed_names().await;
    cluster.client().put("key", "value").await.unwrap();

    cluster.kill(2).unwrap();
    cluster.wipe(2).unwrap();
    cluster.restart(2).unwrap();
    cluster.wait_for(2).await;
    let is_healthy = || {
        cluster
            .tidewater(&["status"])
            .output()
            .unwrap()
            .status
            .success()
    };
    eventually(async || is_healthy()).await;

    // The flags no longer have the names, so each node must remember that its name is its own.
    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.extra_flags_mut().clear();
    cluster.restart(0).unwrap();
    cluster.restart(1).unwrap();
    assert!(cluster.client_of(&[0]).get("key").await.unwrap().is_some());
}

#[tokio::test]
async fn the_address_of_a_running_member_that_is_listed_by_name_goes_to_no_other() {
    let cluster = started_with_listed_names().await;
    let client = cluster.client_of(&[0]);
    // A member's site and its advertised URL reach the others together.
    eventually(async || status(&client).await.node.unwrap().member_sites.len() == 3).await;
    let taken = format!("--peer-urls={}", cluster.peer_url(2));
    for (change, name) in [("add", "newcomer"), ("update", &cluster.name(1))] {
        let mut command = cluster.tidewater(&["member", change, name, &taken]);
        command.env("TIDEWATER_ENDPOINTS", cluster.client_address(0).to_string());
        let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(
            said.contains("Peer URLs already exists"),
            "{change}: {said}"
        );
    }
    change_members(&cluster, &["member", "update", &cluster.name(2), &taken]).await;
}

#[tokio::test]
async fn a_member_listed_by_name_keeps_its_seat_if_its_address_was_added_while_it_was_down() {
    let mut cluster = started_with_listed_names().await;
    let client = cluster.client_of(&[2]);
    let member = async || status(&client).await.header.unwrap().member_id;
    let (own, taken) = (
        member().await,
        format!("--peer-urls={}", cluster.peer_url(2)),
    );
    cluster.kill(2).unwrap();
    change_members(&cluster, &["member", "add", "newcomer", &taken]).await;
    for is_wiped in [false, true] {
        if is_wiped {
            cluster.kill(2).unwrap();
            cluster.wipe(2).unwrap();
        }
        cluster.restart(2).unwrap();
        cluster.wait_for(2).await;
        assert_eq!(member().await, own);
    }
}

#[tokio::test]
async fn a_founder_whose_listed_name_leads_elsewhere_is_refused() {
    let mut cluster = shimmed("");
    let of_next = |node: usize| {
        let mut address = peer_address(&cluster, node);
        address.set_ip(peer_address(&cluster, (node + 1) % 3).ip());
        address
    };
    *cluster.extra_flags_mut() = vec![listed_by_name(&cluster, of_next)];
    cluster.restart(0).unwrap();
    eventually(async || cluster.check_alive().is_err()).await;
    assert!(has_logged(&cluster, 0, &["resolve to the same addresses"]));
}

#[tokio::test]
async fn a_member_restarts_after_its_former_host_name_has_passed_to_another() {
    let mut cluster = started_with_listed_names().await;
    let former = format!("--peer-urls=http://{}", by_name(peer_address(&cluster, 2)));
    let renamed = former.replace(".test", ".test.renamed");
    for change in [
        ["member", "update", &cluster.name(2), &renamed],
        ["member", "add", "newcomer", &former],
    ] {
        change_members(&cluster, &change).await;
    }
    cluster.client().put("key", "value").await.unwrap();
    assert!(cluster.client_of(&[2]).get("key").await.unwrap().is_some());

    // Under the shim the former name still leads to this node, so the flags must not list it.
    cluster.extra_flags_mut().clear();
    cluster.restart(2).unwrap();
    cluster.wait_for(2).await;
    assert!(cluster.client_of(&[2]).get("key").await.unwrap().is_some());
}

#[tokio::test]
async fn a_clone_at_the_second_address_of_its_members_host_name_waits() {
    assert_clone_waits_for_its_original(false, false).await;
}

#[tokio::test]
async fn a_clone_that_its_members_host_name_leads_to_itself_waits() {
    assert_clone_waits_for_its_original(true, false).await;
}

#[tokio::test]
async fn a_clone_waits_for_an_original_that_has_moved_ahead_of_its_host_name() {
    assert_clone_waits_for_its_original(true, true).await;
}

async fn assert_clone_waits_for_its_original(name_hides_original: bool, has_moved: bool) {
    let mut cluster = shimmed("");
    let original = peer_address(&cluster, 2);
    let [a, b] = rand::random::<[u8; 2]>();
    let elsewhere = SocketAddr::from(([127, a, b, 251], original.port()));
    let urls = [
        cluster.peer_url(0),
        cluster.peer_url(1),
        format!("http://{}", by_name(elsewhere)),
    ];
    let members = [0, 1, 2].map(|node| format!("{}={}", cluster.name(node), urls[node]));
    *cluster.extra_flags_mut() = vec![format!("--initial-cluster={}", members.join(",")).into()];
    // The name leads first to the original, and then to the clone.
    let command = |cluster: &TestCluster, node| {
        let mut command = cluster.command(node);
        command.env("DEAD_ADDRESS", original.ip().to_string());
        command
    };
    for node in cluster.nodes() {
        let command = command(&cluster, node);
        cluster.restart_as(node, command).unwrap();
    }
    cluster.client_of(&[2]).put("key", "value").await.unwrap();

    let moved = SocketAddr::from(([127, a, b, 252], original.port()));
    let command = |cluster: &TestCluster, node| {
        let mut command = command(cluster, node);
        if has_moved {
            command.arg(format!("--listen-peer-urls=http://{moved}"));
            command.arg(format!("--initial-advertise-peer-urls=http://{moved}"));
        }
        command
    };
    if has_moved {
        let restart = command(&cluster, 2);
        cluster.restart_as(2, restart).unwrap();
        assert!(cluster.client_of(&[2]).get("key").await.unwrap().is_some());
    }

    cluster.kill(2).unwrap();
    let (source, folder) = (cluster.data_dir(2), cluster.dir().join("clone"));
    succeed(Command::new("cp").arg("-a").args([&source, &folder]));
    for file in ["log/birthmark", "log-reach", "log-reach-spare"] {
        if fs::remove_file(folder.join(file)).is_ok() {
            fs::hard_link(source.join(file), folder.join(file)).unwrap();
        }
    }
    let [restart, mut clone] = [2, 2].map(|node| command(&cluster, node));
    cluster.restart_as(2, restart).unwrap();
    assert!(cluster.client_of(&[2]).get("key").await.unwrap().is_some());

    let log = folder.with_extension("log");
    clone.arg("--data-dir").arg(&folder).args([
        format!("--listen-peer-urls=http://{elsewhere}"),
        format!("--initial-advertise-peer-urls=http://{elsewhere}"),
        format!(
            "--listen-client-urls=http://{}:{}",
            elsewhere.ip(),
            cluster.client_address(2).port()
        ),
    ]);
    if name_hides_original {
        clone.env_remove("DEAD_ADDRESS");
    }
    clone.stderr(fs::File::create(&log).unwrap());
    let _clone = Process::spawn(clone, &[]).unwrap();
    let has_said = |text| fs::read_to_string(&log).unwrap().contains(text);
    eventually(async || has_said("stop one of the two")).await;
    assert!(cluster.client_of(&[2]).get("key").await.unwrap().is_some());

    cluster.kill(2).unwrap();
    eventually(async || has_said("ready to serve client requests")).await;
}
