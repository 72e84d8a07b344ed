use std::io::Write;

use super::*;

fn load(flags: &str, variables: &[(&str, &str)]) -> Result<Config, String> {
    let args = ServeArgs::parse(flags.split_whitespace()).map_err(|error| error.to_string())?;
    let environment = variables
        .iter()
        .map(|&(name, value)| (name.to_owned(), value.to_owned()));
    Config::from_sources(&args, environment).map_err(|error| error.to_string())
}

fn load_file(text: &str, flags: &str) -> Result<Config, String> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(text.as_bytes()).unwrap();
    load(
        &format!("--config-file {} {flags}", file.path().display()),
        &[],
    )
}

#[test]
fn no_flags_means_one_node_on_loopback() {
    let config = load("", &[]).unwrap();
    assert_eq!(
        config.listen_client_urls[0].socket_addr(),
        "127.0.0.1:2379".parse().ok()
    );
    assert_eq!(config.node.listen_peer_urls, ["http://localhost:2380"]);
    assert_eq!(config.auth.exposed_url, None);
    assert!(config.notices.is_empty());
}

#[test]
fn an_election_timeout_is_fixed_only_if_it_is_given() {
    let is_fixed = |flags| load(flags, &[]).unwrap().node.is_election_timeout_fixed;
    assert!(is_fixed("--election-timeout 1000") && !is_fixed(""));
}

#[test]
fn a_mistake_is_refused_by_name() {
    let cases = [
        ("--no-such-flag", "--no-such-flag"),
        (
            "--heartbeat-interval fast",
            "--heartbeat-interval cannot be \"fast\"",
        ),
        ("--config-file=", "--config-file is empty"),
        ("--data-dir=", "--data-dir is empty"),
        ("--initial-cluster=", "--initial-cluster is empty"),
        (
            "--initial-cluster-state=",
            "--initial-cluster-state is empty",
        ),
        ("--election-timeout 200", "at least 5 times"),
        ("--listen-client-urls localhost:2379", "http://host:port"),
        ("--listen-client-urls http://example.com:2379", "IP address"),
        (
            "--listen-client-urls http://0.0.0.0:2379",
            "--advertise-client-urls is needed",
        ),
        (
            "--initial-cluster a=http://localhost:2380",
            "no member called \"default\"",
        ),
        (
            "--initial-cluster default=http://localhost:1",
            "--initial-advertise-peer-urls",
        ),
        (
            "--initial-cluster default=http://a:2380,b=http://a:2380",
            "twice",
        ),
        (
            "--initial-cluster default=http://a:2380,b=https://b:2380",
            "all http or all https",
        ),
        (
            "--initial-cluster default=http://a:2380 --replica-of http://b:1",
            "not both",
        ),
        (
            "--auto-compaction-mode revision --auto-compaction-retention 1h",
            "number of revisions",
        ),
        ("--unsafe-no-fsync", "--unsafe-no-fsync is not supported"),
        ("--force-new-cluster=true", "tidewater restore"),
        ("--discovery-srv example.com", "--initial-cluster"),
        ("--client-cert-auth", "needs --trusted-ca-file"),
        ("--peer-cert-allowed-cn x", "needs --peer-trusted-ca-file"),
        ("--cert-file a", "together"),
        ("--cert-file a --key-file b", "no https URL"),
        ("--listen-client-urls https://127.0.0.1:2379", "--cert-file"),
        (
            "--listen-peer-urls http://192.0.2.1:2380",
            "--allow-unauthenticated",
        ),
        (
            "--listen-peer-urls https://192.0.2.1:2380 --peer-auto-tls",
            "--allow-unauthenticated",
        ),
    ];
    for (flags, expected) in cases {
        let error = load(flags, &[]).unwrap_err();
        assert!(error.contains(expected), "{flags}: {error}");
    }
}

#[test]
fn a_client_url_is_exposed_unless_certificates_guard_it_or_the_operator_allows_it() {
    let tls = "--cert-file c --key-file k";
    for (flags, exposed) in [
        ("http://192.0.2.1:1".to_owned(), true),
        (
            "http://192.0.2.1:1 --allow-unauthenticated".to_owned(),
            false,
        ),
        ("http://[::1]:1".to_owned(), false),
        (format!("https://192.0.2.1:1 {tls}"), true),
        (
            format!("https://192.0.2.1:1 {tls} --trusted-ca-file ca"),
            false,
        ),
    ] {
        let config = load(&format!("--listen-client-urls {flags}"), &[]).unwrap();
        assert_eq!(config.auth.exposed_url.is_some(), exposed, "{flags}");
    }
    let mixed = format!(
        "--listen-client-urls https://192.0.2.1:1,http://192.0.2.1:2 {tls} --trusted-ca-file ca"
    );
    assert!(load(&mixed, &[]).unwrap().auth.needs_certificate);
}

#[test]
fn variables_work_like_flags_but_may_not_repeat_one() {
    let config = load(
        "",
        &[
            ("ETCD_NAME", "a\r"),
            ("ETCD_NAEM", "b"),
            ("ETCD_UNSAFE_NO_FSYNC", "false"),
        ],
    )
    .unwrap();
    assert_eq!(config.node.name, "a");
    assert_eq!(
        config.notices,
        ["ETCD_NAEM is not a known setting and is ignored"]
    );
    assert!(
        load("--name a", &[("ETCD_NAME", "b")])
            .unwrap_err()
            .contains("--name and ETCD_NAME")
    );
}

#[test]
fn flags_that_mean_nothing_here_get_a_notice_without_their_value() {
    let config = load(
        "--enable-v2=true --experimental-initial-corrupt-check --discovery-password hunter2",
        &[],
    )
    .unwrap();
    assert_eq!(config.notices.len(), 3);
    assert!(!config.notices.concat().contains("hunter2"));
}

#[test]
fn retention_is_read_as_etcd_reads_it() {
    for (flags, expected) in [
        ("2", (Some(Duration::from_hours(2)), None)),
        ("1h30m", (Some(Duration::from_mins(90)), None)),
        ("0.5h", (Some(Duration::from_mins(30)), None)),
        ("0", (None, None)),
        ("1000 --auto-compaction-mode revision", (None, Some(1000))),
    ] {
        let config = load(&format!("--auto-compaction-retention {flags}"), &[]).unwrap();
        let kept = config.node.retention;
        assert_eq!((kept.age, kept.revisions), expected);
    }
}

const FILE: &str = "\
name: 'one'
wal-dir:
listen-client-urls: https://127.0.0.1:2379
watch-progress-notify-interval: 5000000000
proxy: 'off'
log-outputs: [stderr]
client-transport-security:
  cert-file: c
  key-file: k
  trusted-ca-file: ca
  client-cert-auth: true
  allowed-cn: [a, b]
peer-transport-security:
  auto-tls: false
";

#[test]
fn a_file_is_read_however_it_was_saved() {
    for text in [
        FILE.to_owned(),
        format!("\u{feff}{}", FILE.replace('\n', "\r\n")),
    ] {
        let config = load_file(&text, "").unwrap();
        assert_eq!(config.node.name, "one");
        assert_eq!(
            config.limits.watch_progress_interval,
            Duration::from_secs(5)
        );
        assert!(config.auth.trusts_common_name);
        assert_eq!(config.client_tls.unwrap().allowed_common_names, ["a", "b"]);
    }
}

#[test]
fn a_file_never_lets_a_node_found_what_a_flag_says_exists() {
    for (in_file, flag, joins) in [
        ("", "existing", true),
        ("new", "existing", true),
        ("existing", "new", true),
        ("new", "new", false),
    ] {
        let file = format!("name: one\ninitial-cluster-state: {in_file}\n");
        let config = load_file(&file, &format!("--initial-cluster-state {flag}")).unwrap();
        assert_eq!(config.node.cluster_state_existing, joins, "{file}{flag}");
        assert!(
            in_file.is_empty() || config.notices.len() == 1,
            "{:?}",
            config.notices
        );
    }
}

#[test]
fn a_file_replaces_flags_but_never_silently() {
    let config = load_file(FILE, "--name two --allow-unauthenticated").unwrap();
    assert_eq!(config.node.name, "one");
    assert_eq!(
        config.notices,
        ["--name is ignored because --config-file is given"]
    );
    assert!(
        load_file(FILE, "--peer-client-cert-auth")
            .unwrap_err()
            .contains("move it into the file")
    );
    assert!(
        load_file("# nothing\n", "")
            .unwrap_err()
            .contains("holds no settings")
    );
    let typo = FILE.replace("client-cert-auth", "client-cert-auht");
    assert!(
        load_file(&typo, "")
            .unwrap_err()
            .contains("client-transport-security.client-cert-auht")
    );
}

#[test]
fn a_folder_of_etcds_is_not_taken_for_an_empty_one() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir_all(dir.path().join("member/snap/db")).unwrap();
    let error = load(&format!("--data-dir {}", dir.path().display()), &[]).unwrap_err();
    assert!(error.contains("tidewater import"), "{error}");
}

#[test]
fn a_jwt_keeps_its_ttl_and_its_keys_get_a_notice() {
    let config = load("--auth-token jwt,pub-key=a,priv-key=b,ttl=10m", &[]).unwrap();
    assert_eq!(config.auth.token_ttl, Duration::from_mins(10));
    assert!(config.notices[0].contains("keys in --auth-token are ignored"));
}

#[test]
fn a_file_that_etcd_starts_with_starts() {
    let text = "\
listen-client-urls: http://127.0.0.1:2379,http://localhost:2379
listen-client-http-urls: http://127.0.0.1:2379
listen-peer-urls: https://127.0.0.1:2380,https://127.0.0.1:2380
quota-backend-bytes: 1.048576e+08
watch-progress-notify-interval: 5e+09
favourite-colour: {shade: blue}
peer-transport-security:
  cert-file: c
  key-file: k
  trusted-ca-file: ca
  client-cert-auth: true
  peer-client-cert-auth: true
";
    let config = load_file(text, "").unwrap();
    assert_eq!(config.listen_client_urls.len(), 1);
    assert_eq!(config.node.listen_peer_urls.len(), 1);
    assert_eq!(config.node.quota_with(0), 100 << 20);
    assert_eq!(config.limits.watch_progress_interval.as_secs(), 5);
    assert_eq!(config.notices.len(), 1);
    assert!(config.notices[0].contains("favourite-colour"));
}

#[test]
fn a_file_is_refused_where_ignoring_a_line_would_be_unsafe() {
    for (text, expected) in [
        ("data_dir: /srv", "data_dir"),
        ("initial-clustr: a=http://a:1", "initial-clustr"),
        ("client-transport-securty: {}", "client-transport-securty"),
        ("tls: {trusted-ca-file: ca}", "tls"),
        ("max-txn-ops: 1.5", "whole number"),
        (
            "peer-transport-security: {peer-client-cert-auth: true}",
            "needs --peer-trusted-ca-file",
        ),
    ] {
        let error = load_file(text, "").unwrap_err();
        assert!(error.contains(expected), "{text}: {error}");
    }
}

#[test]
fn a_used_folder_starts_with_a_list_of_first_members_that_is_out_of_date() {
    let dir = tempfile::tempdir().unwrap();
    let start = |listed: &str| {
        let folder = dir.path().display();
        load(
            &format!("--data-dir {folder} --initial-cluster {listed}"),
            &[],
        )
    };
    let stale = [
        "old-name=http://localhost:2380",
        "default=http://localhost:1",
    ];
    assert!(stale.iter().all(|listed| start(listed).is_err()));
    std::fs::write(dir.path().join("identity"), "").unwrap();
    for listed in stale {
        start(listed).unwrap();
    }
}

#[test]
fn a_list_of_no_members_founds_no_cluster() {
    let error = load("", &[("ETCD_INITIAL_CLUSTER", ",,")]).unwrap_err();
    assert!(error.contains("names no member"), "{error}");
    load("", &[("ETCD_INITIAL_CLUSTER", "")]).unwrap();
}

#[test]
fn a_replica_that_names_no_source_founds_no_cluster() {
    let unset = [("ETCD_REPLICA_OF", "")];
    for (loaded, expected) in [
        (load("--replica-of=", &[]), "--replica-of names no peer"),
        (load("--replica-of ,", &[]), "--replica-of names no peer"),
        (load("", &unset), "ETCD_REPLICA_OF names no peer"),
        (load_file("name: a\nreplica-of:", ""), "names no peer"),
        (load_file("replica_of: http://a:1", ""), "`replica_of`"),
    ] {
        let error = loaded.unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    // Members may share a template with replicas.
    load("--initial-cluster default=http://localhost:2380", &unset).unwrap();
}

#[test]
fn an_edge_has_no_folder_or_peer_port_and_trusts_only_its_own_user_by_default() {
    let edge = load("--edge-of http://a:2380", &[]).unwrap();
    assert!(edge.node.listen_peer_urls.is_empty() && edge.node.same_user_peers);
    assert_eq!(edge.audit.output, AuditOutput::Stderr);
    for (flags, expected) in [
        ("--edge-of=", "--edge-of names no peer"),
        ("--edge-of http://a:1 --data-dir x", "not both"),
        ("--edge-of http://a:1 --replica-of http://a:1", "not both"),
        ("--edge-of https://a:1", "--peer-cert-file"),
        ("--edge-memory-bytes 9000000", "needs --edge-of"),
    ] {
        let error = load(flags, &[]).unwrap_err();
        assert!(error.contains(expected), "{flags}: {error}");
    }
}

#[test]
fn leave_to_found_holds_for_a_day_at_most_and_never_for_a_joining_member() {
    let founds = |hours: i32, flags| {
        let (now, span) = (
            std::time::SystemTime::now(),
            Duration::from_hours(hours.unsigned_abs().into()),
        );
        let end =
            humantime::format_rfc3339_seconds(if hours < 0 { now - span } else { now + span });
        let config = load(flags, &[("ETCD_FOUND_BEFORE", &end.to_string())]);
        config.unwrap().node.cluster_state_new
    };
    assert_eq!(
        [-1, 1, 23, 25].map(|hours| founds(hours, "")),
        [false, true, true, false]
    );
    assert!(!founds(1, "--initial-cluster-state existing"));
    let error = load("--found-before tomorrow", &[]).unwrap_err();
    assert!(
        error.contains("--found-before") && error.contains("UTC"),
        "{error}"
    );
}

#[test]
fn kubeadms_snapshot_count_asks_for_no_more_checkpoints() {
    let count = |flags| load(flags, &[]).unwrap().node.snapshot_count;
    assert_eq!(count("--snapshot-count 10000"), None);
    assert_eq!(count("--snapshot-count 100"), Some(100));
}

#[test]
fn the_default_quota_follows_memory_past_32_gigabytes() {
    let mut node = load("", &[]).unwrap().node;
    node.data_memory_bytes = Some(memory::for_data(72 << 30));
    assert!(node.quota_with(3_200_000) > 32 << 30);
}

#[test]
fn the_shipped_unit_and_manifests_found_no_cluster_unless_told_to() {
    for (text, prefix) in [
        (
            include_str!("../../../../deploy/systemd/tidewater.service"),
            "Environment=",
        ),
        (
            include_str!("../../../../deploy/kubernetes/kustomization.yaml"),
            "- ",
        ),
    ] {
        let variables: Vec<_> = (text.lines())
            .filter_map(|line| line.trim().strip_prefix(prefix)?.split_once('='))
            .filter(|(name, _)| name.starts_with("ETCD_INITIAL_"))
            .collect();
        assert!(load("", &variables).unwrap().node.cluster_state_existing);
    }
}

#[test]
fn a_leftover_setting_without_a_value_stops_nothing() {
    let text =
        "cors: {}\nclient-transport-security:\n  ca-file:\npeer-transport-security:\n  ca-file: ''";
    assert_eq!(load_file(text, "").unwrap().notices.len(), 2);
    let error = load_file(&text.replace("''", "ca.pem"), "").unwrap_err();
    assert!(error.contains("peer-transport-security.ca-file"), "{error}");
}

#[test]
fn a_json_file_may_escape_a_character_as_a_surrogate_pair() {
    for (text, name) in [
        (
            r#"{"name": "\u00e9\ud83c\udf0a\uD83C\uDF0A\"é"}"#,
            "é🌊🌊\"é",
        ),
        (
            r#"{"name": "\\ud83c\\udf0a\\\ud83c\udf0a"}"#,
            r"\ud83c\udf0a\🌊",
        ),
        (r"name: '\ud83c\udf0a\é'", r"\ud83c\udf0a\é"),
    ] {
        assert_eq!(load_file(text, "").unwrap().node.name, name);
    }
    for text in [r#"{"name": "\ud83c"}"#, r#"{"name": "a", "name": "b"}"#] {
        assert!(load_file(text, "").unwrap_err().contains("not valid"));
    }
}

#[test]
fn the_keepalive_flags_add_up_as_in_etcd() {
    for (loaded, seconds) in [
        (load("", &[]), Some(7220)),
        (load("--grpc-keepalive-interval 1m", &[]), Some(80)),
        (load("--grpc-keepalive-interval 0", &[]), None),
        (load("--grpc-keepalive-timeout 0s", &[]), None),
        (
            load_file(
                "grpc-keepalive-interval: 1e+10\ngrpc-keepalive-timeout: 5s",
                "",
            ),
            Some(15),
        ),
    ] {
        let limit = loaded.unwrap().limits.max_client_silence;
        assert_eq!(limit, seconds.map(Duration::from_secs));
    }
}

#[test]
fn the_ipv4_wildcard_serves_ipv6_unless_a_firewall_may_be_the_only_guard() {
    let flags = "--listen-client-urls http://0.0.0.0:1 --advertise-client-urls http://a:1 \
        --listen-peer-urls https://0.0.0.0:2 --initial-advertise-peer-urls https://a:2 \
        --listen-metrics-urls http://0.0.0.0:3,http://0.0.0.0:4,http://[::]:4 \
        --peer-cert-file c --peer-key-file k --peer-trusted-ca-file ca";
    for (more, host) in [("", "[::]"), ("--allow-unauthenticated", "0.0.0.0")] {
        let config = load(&format!("{flags} {more}"), &[]).unwrap();
        assert_eq!(config.listen_client_urls[0].host, host);
        assert_eq!(config.node.listen_peer_urls, [format!("https://{host}:2")]);
        let metrics = config.listen_metrics_urls.iter().map(|url| &url.host);
        assert_eq!(Vec::from_iter(metrics), [host, "[::]"]);
    }
}

fn shipped_stateful_set() -> yaml_rust2::Yaml {
    let text = include_str!("../../../../deploy/kubernetes/members.yaml");
    yaml_rust2::YamlLoader::load_from_str(text).unwrap()[0]["spec"].clone()
}

/// The controller's rolling update of `Parallel` pods deletes one however many others are down.
#[test]
fn the_shipped_stateful_set_deletes_no_pod_by_itself() {
    let strategy = &shipped_stateful_set()["updateStrategy"]["type"];
    assert_eq!(strategy.as_str(), Some("OnDelete"));
}

#[test]
fn the_shipped_pod_listens_on_both_families() {
    let args = &shipped_stateful_set()["template"]["spec"]["containers"][0]["args"];
    let flags = args.as_vec().unwrap()[1..]
        .iter()
        .filter_map(|it| it.as_str());
    let flags = Vec::from_iter(flags)
        .join(" ")
        .replace("$(POD_NAME)", "tidewater-0");
    let config = load(&flags, &[]).unwrap();
    assert_eq!(config.listen_client_urls[0].host, "[::]");
    assert_eq!(config.listen_metrics_urls[0].host, "[::]");
    assert_eq!(config.node.listen_peer_urls, ["https://[::]:2380"]);
}
