//! Settings of the node beneath the front end: its place in the cluster, and its storage.

use std::{
    path::PathBuf,
    str::FromStr,
    time::{Duration, SystemTime},
};

use tidewater_node::{NodeConfig, Retention};
use tidewater_wire::ClusterId;

use super::{
    ConfigError, Url, advertised_urls, listen_urls, memory, parse_duration, settings::Settings,
    wildcards,
};

/// etcd's limit, beyond which a failover takes longer than most leases last.
const MAX_ELECTION_MS: u64 = 50_000;
/// With fewer heartbeats in an election timeout, one lost packet could depose a leader.
const MIN_HEARTBEATS_PER_ELECTION: u32 = 5;
/// etcd's default, which kubeadm also sets. Here it would have each value written many times over.
const USUAL_SNAPSHOT_COUNT: u64 = 10_000;
/// The most that the API can report.
const NO_QUOTA: u64 = i64::MAX as u64;

/// Every peer URL that the settings mention.
pub struct PeerUrls {
    pub listen: Vec<Url>,
    advertise: Vec<Url>,
    members: Vec<(String, Vec<Url>)>,
    replica_of: Vec<Url>,
    pub edge_of: Vec<Url>,
}

impl PeerUrls {
    pub fn read(settings: &Settings) -> Result<Self, ConfigError> {
        if let Some(origin) = settings.origin("edge-of") {
            return Self::of_edge(settings, origin);
        }
        if let Some(origin) = settings.origin("edge-memory-bytes") {
            return Err(ConfigError::Conflict(format!("{origin} needs --edge-of")));
        }
        let listen = listen_urls(settings, "listen-peer-urls", Some(2380))?;
        let advertise = advertised_urls(settings, "initial-advertise-peer-urls", &listen)?;
        let replica_of: Vec<Url> = settings.list("replica-of")?;
        let listed: Vec<MemberUrl> = settings.list("initial-cluster")?;
        match (settings.origin("replica-of"), &listed[..], &replica_of[..]) {
            (_, [_, ..], [_, ..]) => {
                return Err(ConfigError::Conflict(
                    "a replica is not a member: give --replica-of or --initial-cluster, not both"
                        .into(),
                ));
            }
            (Some(origin), [], []) => {
                return Err(ConfigError::Conflict(format!(
                    "{origin} names no peer, so this node would be a cluster of its own: give the \
                     members' peer URLs, or leave it out"
                )));
            }
            _ => {}
        }
        if listed.is_empty() && replica_of.is_empty() && settings.text("initial-cluster").is_some()
        {
            return Err(ConfigError::Conflict(
                "--initial-cluster names no member, so this node would be a cluster of its own: \
                 list the members, or leave it out"
                    .into(),
            ));
        }
        let members = group_members(listed)?;
        Ok(Self {
            listen,
            advertise,
            members,
            replica_of,
            edge_of: Vec::new(),
        })
    }

    fn of_edge(settings: &Settings, origin: &str) -> Result<Self, ConfigError> {
        let of_full_nodes = [
            "initial-cluster",
            "replica-of",
            "data-dir",
            "wal-dir",
            "listen-peer-urls",
            "initial-advertise-peer-urls",
        ];
        if let Some(other) = of_full_nodes.iter().find_map(|it| settings.origin(it)) {
            return Err(ConfigError::Conflict(format!(
                "an edge is no member, and has no folder or peer port: give {origin} or {other}, not both"
            )));
        }
        let edge_of: Vec<Url> = settings.list("edge-of")?;
        if edge_of.is_empty() {
            return Err(ConfigError::Conflict(format!(
                "{origin} names no peer: give the members' peer URLs, or leave it out"
            )));
        }
        Ok(Self {
            listen: Vec::new(),
            advertise: Vec::new(),
            members: Vec::new(),
            replica_of: Vec::new(),
            edge_of,
        })
    }

    pub fn all(&self) -> impl Iterator<Item = &Url> {
        let members = self.members.iter().flat_map(|(_, urls)| urls);
        self.listen
            .iter()
            .chain(&self.advertise)
            .chain(&self.replica_of)
            .chain(&self.edge_of)
            .chain(members)
    }
}

pub fn read(
    settings: &Settings,
    peers: &PeerUrls,
    advertise_client_urls: &[Url],
) -> Result<NodeConfig, ConfigError> {
    let defaults = NodeConfig::default();
    let millis = |name| {
        Ok(settings
            .number(name, 1..=MAX_ELECTION_MS)?
            .map(Duration::from_millis))
    };
    let heartbeat = millis("heartbeat-interval")?.unwrap_or(defaults.heartbeat);
    let fixed_timeout = millis("election-timeout")?;
    let election_timeout = fixed_timeout.unwrap_or(defaults.election_timeout);
    if election_timeout < MIN_HEARTBEATS_PER_ELECTION * heartbeat {
        return Err(ConfigError::Conflict(format!(
            "--election-timeout ({election_timeout:?}) must be at least {MIN_HEARTBEATS_PER_ELECTION} times --heartbeat-interval ({heartbeat:?})"
        )));
    }
    // As in etcd, zero is the default and a negative quota is none.
    let quota = (settings.number("quota-backend-bytes", -1..=i64::MAX)?)
        .filter(|&bytes| bytes != 0)
        .map(|bytes| bytes.try_into().unwrap_or(NO_QUOTA));
    let data_dir = data_dir(settings)?;
    let texts = |urls: &[Url]| urls.iter().map(Url::to_string).collect();
    let exists = settings.choice(
        "initial-cluster-state",
        &[("new", false), ("existing", true)],
    )?;
    let may_found_now = super::founding::allowed_until(settings, SystemTime::now())?.is_some();
    let (site, leader_sites) = super::sites::read(settings)?;
    let config = NodeConfig {
        name: name(settings).to_owned(),
        site,
        leader_sites,
        retention: retention(settings)?,
        data_dir,
        wal_dir: settings.path("wal-dir"),
        runtime_dir: (settings.path("runtime-dir")).unwrap_or(defaults.runtime_dir.clone()),
        trusts_disk: settings.is_on("trust-disk")?,
        listen_peer_urls: texts(&wildcards::widen(settings, &peers.listen)?),
        advertise_peer_urls: texts(&peers.advertise),
        advertise_client_urls: texts(advertise_client_urls),
        initial_cluster: peers
            .members
            .iter()
            .map(|(name, urls)| (name.clone(), texts(urls)))
            .collect(),
        cluster_state_existing: exists == Some(true),
        cluster_state_new: exists.map_or(may_found_now, |exists| !exists),
        has_moved: settings.is_on("member-moved")?,
        ignore_successor: settings.get("ignore-successor", |text| {
            let id = u64::from_str_radix(text, 16).map(ClusterId);
            id.map_err(|_| "expected a cluster's id in hexadecimal, as the log gives it".to_owned())
        })?,
        cluster_token: settings
            .text("initial-cluster-token")
            .map_or(defaults.cluster_token.clone(), str::to_owned),
        heartbeat,
        election_timeout,
        is_election_timeout_fixed: fixed_timeout.is_some(),
        quota_bytes: quota.unwrap_or(NO_QUOTA),
        data_memory_bytes: quota
            .is_none()
            .then(|| memory::for_data(memory::available())),
        snapshot_count: settings
            .number("snapshot-count", 0..=u64::MAX)?
            .filter(|count| (1..USUAL_SNAPSHOT_COUNT).contains(count)),
        replica_of: texts(&peers.replica_of),
        same_user_peers: settings.path("peer-trusted-ca-file").is_none()
            && !settings.is_on("allow-unauthenticated")?,
        ..defaults
    };
    // The list of a member's first start goes out of date, and its folder then knows better.
    if !peers.members.is_empty() && !config.has_identity() {
        check_own_entry(peers, &config.name)?;
    }
    Ok(config)
}

fn name(settings: &Settings) -> &str {
    settings.text("name").unwrap_or("default")
}

/// Started in etcd's place, a node must not come up empty beside etcd's data.
fn data_dir(settings: &Settings) -> Result<PathBuf, ConfigError> {
    let dir = |default_suffix| {
        settings
            .path("data-dir")
            .unwrap_or_else(|| format!("{}.{default_suffix}", name(settings)).into())
    };
    let (ours, etcds) = (dir("tidewater"), dir("etcd"));
    if etcds.join("member/snap/db").exists() && (ours == etcds || !ours.exists()) {
        return Err(ConfigError::Conflict(format!(
            "{} holds etcd's data. Move it over with `tidewater import`, or name another --data-dir",
            etcds.display()
        )));
    }
    Ok(ours)
}

fn retention(settings: &Settings) -> Result<Retention, ConfigError> {
    let defaults = Retention::default();
    let by_revision = settings
        .choice(
            "auto-compaction-mode",
            &[("periodic", false), ("revision", true)],
        )?
        .unwrap_or(false);
    let given = settings.get("auto-compaction-retention", |text| {
        match (text.parse::<u32>(), by_revision) {
            (Ok(count), true) => Ok((None, Some(u64::from(count)))),
            (Err(_), true) => Err("expected a number of revisions"),
            (Ok(hours), false) => Ok((Some(Duration::from_hours(hours.into())), None)),
            (Err(_), false) => Ok((Some(parse_duration(text)?), None)),
        }
    })?;
    let (age, revisions) = given.unwrap_or((defaults.age, defaults.revisions));
    Ok(Retention {
        age: age.filter(|age| !age.is_zero()),
        revisions: revisions.filter(|&count| count > 0),
        disk_bytes: settings
            .number("history-budget-bytes", 1 << 20..=u64::MAX)?
            .or(defaults.disk_bytes),
    })
}

/// One `name=url` of `--initial-cluster`. A name is repeated for each of its URLs.
struct MemberUrl(String, Url);

impl FromStr for MemberUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, url) = text
            .split_once('=')
            .ok_or_else(|| format!("{text:?} is not of the form name=url"))?;
        Ok(Self(name.trim().to_owned(), url.trim().parse()?))
    }
}

fn group_members(listed: Vec<MemberUrl>) -> Result<Vec<(String, Vec<Url>)>, ConfigError> {
    let mut members: Vec<(String, Vec<Url>)> = Vec::new();
    for MemberUrl(name, url) in listed {
        if members.iter().any(|(_, urls)| urls.contains(&url)) {
            return Err(ConfigError::Conflict(format!(
                "--initial-cluster lists {url} twice"
            )));
        }
        match members.iter_mut().find(|(known, _)| *known == name) {
            Some((_, urls)) => urls.push(url),
            None => members.push((name, vec![url])),
        }
    }
    Ok(members)
}

fn check_own_entry(peers: &PeerUrls, own_name: &str) -> Result<(), ConfigError> {
    let (members, own_urls) = (&peers.members, &peers.advertise);
    let Some((_, listed_urls)) = members.iter().find(|(name, _)| name == own_name) else {
        return Err(ConfigError::Conflict(format!(
            "--initial-cluster has no member called {own_name:?}; check --name"
        )));
    };
    // A name and an address may be the same host, so only ports and addresses can be compared.
    let may_be_same = |a: &Url, b: &Url| {
        a.port == b.port
            && a.socket_addr()
                .zip(b.socket_addr())
                .is_none_or(|(a, b)| a == b)
    };
    if let Some(url) = listed_urls
        .iter()
        .find(|url| !own_urls.iter().any(|own| may_be_same(own, url)))
    {
        return Err(ConfigError::Conflict(format!(
            "--initial-cluster puts {own_name:?} at {url}, which is not among its --initial-advertise-peer-urls; if the member has moved, change both"
        )));
    }
    Ok(())
}
