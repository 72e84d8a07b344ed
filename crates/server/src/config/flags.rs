//! Every setting that `serve` knows, by its name as a flag.
//!
//! The command line, the `ETCD_*` variables, the configuration file and `--help` are all driven
//! by these tables, so a setting cannot exist in one of them and be missing from another.

/// One setting.
#[derive(Clone, Copy, Debug)]
pub struct Flag {
    pub name: &'static str,
    /// What `--help` calls the value. A switch has none.
    pub value_name: Option<&'static str>,
    pub effect: Effect,
}

/// What Tidewater does with a setting.
#[derive(Clone, Copy, Debug)]
pub enum Effect {
    Used {
        group: Group,
        help: &'static str,
    },
    /// An older name of another flag.
    Renamed(&'static str),
    /// Accepted with a notice that gives this reason. Ignoring it makes nothing less safe.
    Ignored(&'static str),
    /// Stops the start with this reason, unless it is switched off.
    Refused(&'static str),
}

/// A heading in `--help`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Group {
    Node,
    Cluster,
    History,
    Limits,
    Security,
    Monitoring,
}

const SWITCH: &str = "";

/// A flag's name, the name of its value, and its help.
type Row = (&'static str, &'static str, &'static str);

#[rustfmt::skip]
const USED: &[(Group, &[Row])] = &[
    (Group::Node, &[
        ("name", "NAME", "This node's name in the cluster [default: default]"),
        ("site", "NAME", "The datacenter or zone that this node runs in"),
        ("data-dir", "DIR", "Where the data is kept [default: NAME.tidewater]"),
        ("wal-dir", "DIR", "A separate folder for the log"),
        ("runtime-dir", "DIR", "A tmpfs for the note by which a restarted process proves its log [default: /dev/shm]"),
        ("listen-client-urls", "URLS", "Where to serve clients [default: http://localhost:2379]"),
        ("listen-client-http-urls", "URLS", "More addresses to serve clients on"),
        ("advertise-client-urls", "URLS", "How clients reach this node [default: the listen URLs]"),
        ("listen-peer-urls", "URLS", "Where to serve other nodes [default: http://localhost:2380]"),
        ("initial-advertise-peer-urls", "URLS", "How other nodes reach this one [default: the listen URLs]"),
        ("freeze-guard", SWITCH, "Run a second process that resets client connections if this one freezes [default: true]"),
        ("config-file", "FILE", "A YAML file that replaces flags and variables"),
    ]),
    (Group::Cluster, &[
        ("initial-cluster", "NAME=URL,...", "Every member's peer URL [default: this node alone]"),
        ("initial-cluster-state", "STATE", "new, or existing for a node added by `member add` [default: new on loopback; a founder on a network needs `tidewater init`]"),
        ("found-before", "TIME", "Counts as --initial-cluster-state new in the day before this time in UTC, unless that flag is given"),
        ("initial-cluster-token", "TEXT", "Tells this cluster from others [default: etcd-cluster]"),
        ("member-moved", SWITCH, "Start at new peer URLs before `member update`, though most other voters are down"),
        ("ignore-successor", "CLUSTER_ID", "Start although this cluster, which was restored from the node's, has superseded it"),
        // It gains an unattended return when a power cut leaves two of five dark, or one of three. It is
        // off because one faulty disk can then lose an acknowledged write. Turn it on only if the disks
        // cannot be rolled back, and waiting is worse than that risk. See journal/bare-majority.md.
        ("trust-disk", SWITCH, "After a reboot, go on with a bare majority after three election timeouts. One faulty disk can then lose a write"),
        ("replica-of", "PEER_URLS", "Run as a non-voting replica fed by these nodes"),
        ("edge-of", "PEER_URLS", "Run as an edge fed by these nodes. It has no data folder, and keeps only what its clients use"),
        ("edge-memory-bytes", "BYTES", "How much of the store an edge keeps [default: a quarter of its memory]"),
        ("leader-sites", "NAMES", "The sites that should have the leader, best first. Give every voter the same list"),
        ("heartbeat-interval", "MS", "Time between the leader's heartbeats [default: 100]"),
        ("election-timeout", "MS", "Silence after which a leader is replaced [default: 325 to 1000, by recent delays]"),
    ]),
    (Group::History, &[
        ("auto-compaction-mode", "MODE", "periodic or revision [default: periodic]"),
        ("auto-compaction-retention", "AMOUNT", "History to keep: hours, a duration such as 30m, or a number of revisions; 0 for no limit [default: 4h]"),
        ("history-budget-bytes", "BYTES", "Disk that history may use before the oldest goes; at most half of the room that it has [default: 32 GiB]"),
        ("snapshot-count", "ENTRIES", "Log entries between checkpoints, if under 10000 [default: chosen by size]"),
    ]),
    (Group::Limits, &[
        ("quota-backend-bytes", "BYTES", "Most live data; history does not count [default: what fits in memory]"),
        ("max-request-bytes", "BYTES", "Largest request [default: 1572864]"),
        ("max-txn-ops", "COUNT", "Most operations in a transaction [default: 128]"),
        ("max-concurrent-streams", "COUNT", "Most calls open on one connection"),
        ("grpc-keepalive-interval", "DURATION", "A client that is silent for this plus the timeout is disconnected; 0 for never [default: 2h]"),
        ("grpc-keepalive-timeout", "DURATION", "Added to the interval; 0 for never [default: 20s]"),
        ("watch-progress-notify-interval", "DURATION", "Time between progress notices to idle watches [default: 10m]"),
    ]),
    (Group::Security, &[
        ("allow-unauthenticated", SWITCH, "Listen beyond loopback even though anyone who connects has full access"),
        ("cert-file", "FILE", "Certificate for https client URLs"),
        ("key-file", "FILE", "Its private key"),
        ("trusted-ca-file", "FILE", "Require client certificates signed by these authorities"),
        ("client-cert-auth", SWITCH, "Take a client certificate's common name as its user name"),
        ("client-crl-file", "FILE", "Revoked client certificates"),
        ("client-cert-allowed-cn", "NAMES", "Admit only client certificates with one of these common names"),
        ("client-cert-allowed-hostname", "HOSTS", "Admit only client certificates valid for one of these hosts"),
        ("auto-tls", SWITCH, "Encrypt client traffic with a self-signed certificate"),
        ("peer-cert-file", "FILE", "Certificate for https peer URLs"),
        ("peer-key-file", "FILE", "Its private key"),
        ("peer-client-cert-file", "FILE", "A separate certificate for dialling peers"),
        ("peer-client-key-file", "FILE", "Its private key"),
        ("peer-trusted-ca-file", "FILE", "Require peer certificates signed by these authorities"),
        ("peer-client-cert-auth", SWITCH, "Insist that peers are authenticated by certificate"),
        ("peer-crl-file", "FILE", "Revoked peer certificates"),
        ("peer-cert-allowed-cn", "NAMES", "Admit only peer certificates with one of these common names"),
        ("peer-cert-allowed-hostname", "HOSTS", "Admit only peer certificates valid for one of these hosts"),
        ("peer-skip-client-san-verification", SWITCH, "Admit a peer whose certificate does not name the address it dials from"),
        ("peer-auto-tls", SWITCH, "Encrypt peer traffic with self-signed certificates, authenticating nobody"),
        ("self-signed-cert-validity", "YEARS", "Life of a self-signed certificate [default: 1]"),
        ("tls-min-version", "VERSION", "TLS1.2 or TLS1.3 [default: TLS1.2]"),
        ("tls-max-version", "VERSION", "TLS1.2 or TLS1.3 [default: TLS1.3]"),
        ("cipher-suites", "NAMES", "TLS 1.2 cipher suites to allow"),
        ("auth-token", "KIND", "simple or jwt. Tokens are signed by the cluster either way; only jwt's ttl option is used"),
        ("auth-token-ttl", "SECONDS", "Life of a login token [default: 300]"),
        ("bcrypt-cost", "COST", "Work factor for new passwords, 4 to 31 [default: 10]"),
        ("enable-grpc-gateway", SWITCH, "Serve the JSON API under /v3/ [default: true]"),
        ("cors", "ORIGINS", "Web origins whose pages may call the JSON API, or * [default: none]"),
        ("host-whitelist", "HOSTS", "Host headers accepted over plain HTTP [default: *]"),
        ("audit-output", "TARGET", "A folder for the audit stream, or stdout, stderr or none [default: DATA_DIR/audit]"),
        ("audit-writes", "PREFIXES", "Also audit writes to keys under these prefixes, or * for all"),
        ("audit-max-bytes", "BYTES", "Disk that the audit stream may use, which also sets its rate [default: 512 MiB]"),
    ]),
    (Group::Monitoring, &[
        ("listen-metrics-urls", "URLS", "Extra addresses that serve only /metrics and the health checks"),
        ("log-level", "LEVEL", "debug, info, warn or error [default: info]"),
        ("log-format", "FORMAT", "json or console [default: console on a terminal, otherwise json]"),
        ("log-outputs", "TARGETS", "stderr, stdout or files [default: stderr]"),
    ]),
];

/// In these tables a trailing `?` marks a switch.
#[rustfmt::skip]
const OTHERS: &[(Effect, &[&str])] = &[
    (Effect::Renamed("watch-progress-notify-interval"), &["experimental-watch-progress-notify-interval"]),
    (Effect::Renamed("peer-skip-client-san-verification"), &["experimental-peer-skip-client-san-verification?"]),
    (Effect::Refused("Tidewater never acknowledges a write before it is on disk"), &["unsafe-no-fsync?"]),
    (Effect::Refused("it could reuse revisions and fencing tokens; recover a lost majority with `tidewater restore`"), &["force-new-cluster?"]),
    (Effect::Refused("without discovery this node would found a cluster of its own; list the members in --initial-cluster"), &[
        "discovery", "discovery-srv", "discovery-token", "discovery-endpoints",
    ]),
    (Effect::Refused("there is no proxy mode; use --replica-of"), &["proxy"]),
    (Effect::Ignored("there is no discovery service"), &[
        "discovery-fallback", "discovery-proxy", "discovery-srv-name", "discovery-dial-timeout",
        "discovery-request-timeout", "discovery-keepalive-time", "discovery-keepalive-timeout",
        "discovery-insecure-transport?", "discovery-insecure-skip-tls-verify?", "discovery-cert",
        "discovery-key", "discovery-cacert", "discovery-user", "discovery-password",
    ]),
    (Effect::Ignored("there is no v2 API"), &[
        "enable-v2?", "v2-deprecation", "experimental-enable-v2v3", "proxy-failure-wait",
        "proxy-refresh-interval", "proxy-dial-timeout", "proxy-write-timeout", "proxy-read-timeout",
    ]),
    (Effect::Ignored("it tunes etcd's storage engine"), &[
        "max-snapshots", "max-wals", "memory-mlock?", "backend-bbolt-freelist-type",
        "backend-batch-interval", "backend-batch-limit", "compaction-batch-limit",
        "compaction-sleep-interval", "bootstrap-defrag-threshold-megabytes", "snapshot-catchup-entries",
        "experimental-memory-mlock?", "experimental-backend-bbolt-freelist-type",
        "experimental-compaction-batch-limit", "experimental-compaction-sleep-interval",
        "experimental-bootstrap-defrag-threshold-megabytes", "experimental-snapshot-catchup-entries",
        "experimental-txn-mode-write-with-shared-buffer?", "experimental-stop-grpc-service-on-defrag?",
    ]),
    (Effect::Ignored("this protection is always on"), &[
        "pre-vote?", "strict-reconfig-check?", "corrupt-check-time", "compact-hash-check-time",
        "experimental-initial-corrupt-check?", "experimental-corrupt-check-time",
        "experimental-compact-hash-check-enabled?", "experimental-compact-hash-check-time",
        "experimental-enable-lease-checkpoint?", "experimental-enable-lease-checkpoint-persist?",
    ]),
    (Effect::Ignored("Tidewater manages its connections and timers itself"), &[
        "grpc-keepalive-min-time",
        "socket-reuse-port?", "socket-reuse-address?", "raft-read-timeout", "raft-write-timeout",
        "initial-election-tick-advance?", "experimental-wait-cluster-ready-timeout",
    ]),
    (Effect::Ignored("a node never dials its own client port"), &["client-cert-file", "client-key-file"]),
    (Effect::Ignored("Tidewater has no such option"), &[
        "feature-gates", "max-learners", "downgrade-check-time", "experimental-max-learners",
        "experimental-downgrade-check-time",
    ]),
    (Effect::Ignored("it tunes etcd's diagnostics"), &[
        "enable-pprof?", "metrics", "logger", "debug?", "log-output", "log-package-levels",
        "enable-log-rotation?", "log-rotation-config-json", "warning-apply-duration",
        "warning-unary-request-duration", "enable-distributed-tracing?", "distributed-tracing-address",
        "distributed-tracing-service-name", "distributed-tracing-instance-id",
        "distributed-tracing-sampling-rate", "experimental-warning-apply-duration",
        "experimental-warning-unary-request-duration", "experimental-enable-distributed-tracing?",
        "experimental-distributed-tracing-address", "experimental-distributed-tracing-service-name",
        "experimental-distributed-tracing-instance-id", "experimental-distributed-tracing-sampling-rate",
    ]),
];

impl Flag {
    pub fn all() -> impl Iterator<Item = Self> {
        let used = USED.iter().flat_map(|&(group, flags)| {
            flags.iter().map(move |&(name, value_name, help)| Self {
                name,
                value_name: (value_name != SWITCH).then_some(value_name),
                effect: Effect::Used { group, help },
            })
        });
        let others = OTHERS.iter().flat_map(|&(effect, names)| {
            names.iter().map(move |name| Self {
                name: name.trim_end_matches('?'),
                value_name: (!name.ends_with('?')).then_some("VALUE"),
                effect,
            })
        });
        used.chain(others)
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::all().find(|flag| flag.name == name)
    }

    /// The environment variable that sets it.
    pub fn variable(self) -> String {
        format!("ETCD_{}", self.name.to_uppercase().replace('-', "_"))
    }

    /// Whether dropping it could leave the node less safe than the operator believes.
    pub fn affects_safety(self) -> bool {
        matches!(
            self.effect,
            Effect::Used {
                group: Group::Security,
                ..
            } | Effect::Refused(_)
        )
    }

    /// Whether etcd lacks it. Such a flag may be given beside a file that was written for etcd.
    pub fn is_extension(self) -> bool {
        matches!(
            self.name,
            "allow-unauthenticated"
                | "found-before"
                | "member-moved"
                | "ignore-successor"
                | "replica-of"
                | "edge-of"
                | "edge-memory-bytes"
                | "history-budget-bytes"
                | "freeze-guard"
                | "runtime-dir"
                | "trust-disk"
                | "site"
                | "leader-sites"
        ) || self.name.starts_with("audit-")
    }
}
