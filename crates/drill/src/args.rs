//! The command line, and the defaults that follow from it.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, value_parser};
use serde::{Deserialize, Serialize};

use crate::access::Access;
use crate::fleet::{Campaign, FULL_SIZE, Shape, Start, Values};
use crate::generator::Assignment;
use crate::keys::KeyStyle;
use crate::profile::Profile;
use crate::workload::Workload;

/// Carries an [`Assignment`] to the generators that the coordinator starts. It may hold a password,
/// which a command line would show to every user.
pub const ASSIGNMENT_VARIABLE: &str = "TIDEWATER_DRILL_ASSIGNMENT";

const INSTANCES_PER_SERVICE: u32 = 50;
const WATCHED_SERVICES: u32 = 8;
const WATCHED_CONFIG_KEYS: u32 = 11;
const FULL_DATA_KEYS: u32 = 2_000_000;
const DAY_SECONDS: f64 = 86_400.0;
const USUAL_RAMP: Duration = Duration::from_secs(30);

/// Rehearse a power blip, or another workload, and check every answer
#[derive(Args, Clone, Debug)]
pub struct DrillArgs {
    /// Workloads to run, one after another on the same cluster. With --find-limit the default is blip two-down
    #[arg(value_enum, default_value = "blip", default_values_if("find_limit", "true", ["blip", "two-down"]))]
    pub(crate) workloads: Vec<Workload>,
    /// Repeat an earlier run's fleet [default: a fresh seed for each workload]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// Write the reports as JSON
    #[arg(long, value_name = "FILE")]
    pub(crate) json: Option<PathBuf>,
    /// Write the reports as one self-contained page
    #[arg(long, value_name = "FILE")]
    pub(crate) html: Option<PathBuf>,
    /// Write when each instance finished each step of its start, as CSV
    #[arg(long, value_name = "FILE")]
    pub(crate) starts: Option<PathBuf>,
    /// backup: the command, split at spaces, to which --endpoints and a file are added [default: tidewater backup]
    #[arg(long, value_name = "COMMAND")]
    pub(crate) backup_with: Option<String>,
    #[command(flatten)]
    pub(crate) fleet: FleetArgs,
    #[command(flatten)]
    pub(crate) timing: TimingArgs,
    #[command(flatten)]
    pub(crate) search: SearchArgs,
    #[command(flatten)]
    pub(crate) own: OwnClusterArgs,
    #[command(flatten)]
    pub(crate) given: GivenClusterArgs,
    #[command(flatten)]
    pub(crate) split: SplitArgs,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "The fleet")]
pub(crate) struct FleetArgs {
    /// Play the fleet in this file, which `tidewater profile` writes
    #[arg(long, value_name = "FILE", conflicts_with_all = [
        "services", "ttl", "value_size", "put_size", "put_rate", "data_keys", "data_size",
        "config_keys", "key_style", "key_padding", "start", "go_client",
    ])]
    like: Option<PathBuf>,
    #[arg(skip)]
    pub profile: Option<Profile>,
    /// Services, hosts, data and the put rate scale with it [default: what this machine can hold]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000_000))]
    pub instances: Option<u32>,
    /// [default: one for 50 instances]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    services: Option<u32>,
    /// Zipf exponent of the services' sizes; 0 makes them equal
    #[arg(long, value_name = "S", default_value_t = 0.0, value_parser = exponent)]
    service_skew: f64,
    /// Zipf exponent of what is watched and written
    #[arg(long, value_name = "S", default_value_t = 0.99, value_parser = exponent)]
    skew: f64,
    /// Session TTL in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 8, value_parser = value_parser!(u32).range(2..=3600))]
    ttl: u32,
    /// Size of each leased value
    #[arg(long, value_name = "BYTES", default_value_t = 200, value_parser = value_size())]
    value_size: u32,
    /// What the leased values hold
    #[arg(long, value_enum, default_value = "random")]
    values: Values,
    /// Size of background and config values
    #[arg(long, value_name = "BYTES", default_value_t = 256, value_parser = value_size())]
    put_size: u32,
    /// Background puts a second [default: 3,000 for 40,000 instances]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=1_000_000))]
    put_rate: Option<u32>,
    /// [default: 50 an instance, up to 2,000,000]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..100_000_000))]
    data_keys: Option<u32>,
    /// Size of each data value as loaded
    #[arg(long, value_name = "BYTES", default_value_t = 1024, value_parser = value_size())]
    data_size: u32,
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    config_keys: u32,
    #[arg(long, value_enum, default_value = "plain")]
    key_style: KeyStyle,
    /// Lengthen every key by this much
    #[arg(long, value_name = "BYTES", default_value_t = 0, value_parser = value_parser!(u32).range(..=4096))]
    key_padding: u32,
    #[arg(long, value_enum, default_value = "stock")]
    start: Start,
    #[arg(long, value_enum, default_value = "recipe")]
    campaign: Campaign,
    /// Open a stream for each watch, as jetcd does
    #[arg(long)]
    stream_per_watch: bool,
    /// Let events wait for the next renewal's answer, except the global key's and the predecessor's
    #[arg(long)]
    patient: bool,
    /// Behave as etcd's Go client does, with up to N endpoints each
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    pub go_client: Option<u8>,
    /// Start in this many waves of a second each, not evenly
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    waves: Option<u32>,
    /// Revisions of history to write first [default: catch-up: 3 hours at the put rate; rebuild: 1 hour]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(3..))]
    pub history: Option<u32>,
    /// raw, overload: connections that send the load
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = value_parser!(u32).range(1..=10_000))]
    pub clients: u32,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Timing, in seconds")]
pub(crate) struct TimingArgs {
    /// The new fleet starts over this long [default: 30; burst: 1]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    ramp: Option<Duration>,
    /// The first fleet starts over this long
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    warm_up: Duration,
    /// Length of steady (120), renewal-storm (30), catch-up (10), overload, backup, rolling-restart (60), a slow watcher's stall (60) or each raw test (5)
    #[arg(long, value_name = "SECONDS", value_parser = nonzero_seconds)]
    duration: Option<Duration>,
    /// When the fault comes [default: 3/4 of a TTL after the blip, amid the expiries; longer-path: 0]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub fault_at: Option<Duration>,
    /// How long the nodes stay off [default: blackout: 1; power-cut: 2; late-store: 30]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    outage: Option<Duration>,
    /// A client looks for another node if its own stays silent this long after a health check [default: 0.1 to 3.2, as the libraries do]
    #[arg(long, value_name = "SECONDS", value_parser = nonzero_seconds)]
    pub patience: Option<Duration>,
    /// Stop waiting for a fleet this long after its last instance was due
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    pub give_up: Duration,
    /// Hold the blip until this Unix time, to line it up with faults made from outside
    #[arg(long, value_name = "UNIX_TIME")]
    pub blip_at: Option<u32>,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Headroom")]
pub(crate) struct SearchArgs {
    /// Grow the fleet until the cluster cannot hold it. Never on a cluster that is in use
    #[arg(long, requires = "like", conflicts_with_all = ["listen", "join", "blip_at", "starts", "history", "after_failover"])]
    pub find_limit: bool,
    /// A fleet is held if every check passes, and 99% of it is ready this soon after it is due
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = nonzero_seconds, requires = "find_limit")]
    pub ready_within: Duration,
    /// Try at most this many times the fleet
    #[arg(long, value_name = "TIMES", default_value_t = 16.0, value_parser = times, requires = "find_limit")]
    pub up_to: f64,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "A cluster that the drill starts")]
#[group(conflicts_with = "endpoints")]
pub(crate) struct OwnClusterArgs {
    /// A server that takes etcd's flags, with any flags of its own, split at spaces [default: tidewater serve]
    #[arg(long, value_name = "COMMAND")]
    pub server: Option<String>,
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = value_parser!(u8).range(1..=9))]
    pub nodes: u8,
    /// Non-voting replicas; if there are any, the fleet connects only to them
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub replicas: u8,
    /// Edges; likewise
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub edges: u8,
    /// 0 pins nothing [default: up to 3, leaving the generators half of the machine]
    #[arg(long, value_name = "N")]
    pub cores_per_node: Option<u16>,
    /// Keep the nodes' data and logs here, and reuse them next time [default: a temporary folder]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Kill and restart the leader before each workload, to measure a cluster that has had an election
    #[arg(long)]
    pub after_failover: bool,
    /// Drop the nodes' files from the page cache first, as a power cut does
    #[arg(long)]
    pub cold_cache: bool,
    /// power-cut: each node's disk reads this many MiB a second, and writes as many
    #[arg(long, value_name = "MIB", default_value_t = 125, value_parser = value_parser!(u32).range(1..))]
    pub disk_speed: u32,
    /// power-cut: and does this many reads a second, and as many writes
    #[arg(long, value_name = "N", default_value_t = 3000, value_parser = value_parser!(u32).range(1..))]
    pub disk_operations: u32,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "A cluster that is already running")]
pub(crate) struct GivenClusterArgs {
    /// Client URLs. The drill makes no faults here: make them from outside
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    pub endpoints: Vec<String>,
    /// Stay under this unused prefix [default: /tidewater-drill/<random>/]
    #[arg(long, requires = "endpoints")]
    pub prefix: Option<String>,
    /// Leave the keys in place, for a later run with the same prefix
    #[arg(long, requires = "prefix")]
    pub keep_data: bool,
    /// Let steady and catch-up compact, which discards history outside the prefix too
    #[arg(long, requires = "endpoints")]
    pub allow_compaction: bool,
    /// Authorities that sign the nodes' certificates
    #[arg(long, value_name = "FILE", requires = "endpoints")]
    cacert: Option<PathBuf>,
    /// Client certificate
    #[arg(long, value_name = "FILE", requires_all = ["endpoints", "key"])]
    cert: Option<PathBuf>,
    /// Its private key
    #[arg(long, value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// Log in as this user
    #[arg(long, value_name = "NAME", requires_all = ["endpoints", "password"])]
    user: Option<String>,
    #[arg(long, env = "TIDEWATER_PASSWORD", hide_env_values = true)]
    password: Option<String>,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Generators")]
pub(crate) struct SplitArgs {
    /// Generator processes [default: one for 500 instances, up to one a core]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000))]
    pub generators: Option<u32>,
    /// Start no generators, but wait at this address for them to join
    #[arg(long, value_name = "ADDRESS", requires_all = ["generators", "endpoints", "instances"])]
    pub listen: Option<SocketAddr>,
    /// Be one generator of the coordinator at HOST:PORT. Repeat its workloads, fleet and timing
    #[arg(long, value_name = "HOST:PORT", requires_all = ["part", "endpoints", "instances"], conflicts_with = "listen")]
    join: Option<String>,
    /// Which generator this is, from 1/N to N/N
    #[arg(long, value_name = "I/N", requires = "join")]
    part: Option<Part>,
}

/// One of several generators, counted from 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub of: u32,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text
            .split_once('/')
            .map(|(number, of)| (number.parse::<u32>(), of.parse()));
        match numbers {
            Some((Ok(number), Ok(of))) if (1..=of).contains(&number) => Ok(Self {
                index: number - 1,
                of,
            }),
            _ => Err("expected I/N with I from 1 to N, such as 3/8"),
        }
    }
}

/// Values start with the time of their write, and must fit etcd's limit on a request.
fn value_size() -> clap::builder::RangedI64ValueParser<u32> {
    value_parser!(u32).range(8..=1 << 20)
}

fn number_in(range: RangeInclusive<f64>, text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    number.ok_or_else(|| {
        format!(
            "expected a number from {} to {}",
            range.start(),
            range.end()
        )
    })
}

fn exponent(text: &str) -> Result<f64, String> {
    number_in(0.0..=2.0, text)
}

fn times(text: &str) -> Result<f64, String> {
    number_in(1.0..=10_000.0, text)
}

fn seconds(text: &str) -> Result<Duration, String> {
    number_in(0.0..=DAY_SECONDS, text).map(Duration::from_secs_f64)
}

fn nonzero_seconds(text: &str) -> Result<Duration, String> {
    number_in(0.1..=DAY_SECONDS, text).map(Duration::from_secs_f64)
}

impl DrillArgs {
    /// Reads the file of `--like`, whose size is then the default.
    pub(crate) fn read_profile(&mut self) -> anyhow::Result<()> {
        if let Some(path) = &self.fleet.like {
            let profile = Profile::read(path).with_context(|| path.display().to_string())?;
            self.fleet.instances.get_or_insert(profile.instances);
            self.fleet.profile = Some(profile);
        }
        Ok(())
    }

    /// What to do as a generator. Empty for a coordinator.
    pub(crate) fn assignments(&self) -> anyhow::Result<Vec<Assignment>> {
        if let Ok(text) = std::env::var(ASSIGNMENT_VARIABLE) {
            return Ok(vec![
                serde_json::from_str(&text).context(ASSIGNMENT_VARIABLE)?,
            ]);
        }
        let (Some(coordinator), Some(part)) = (&self.split.join, self.split.part) else {
            return Ok(Vec::new());
        };
        let with_fleet = self
            .workloads
            .iter()
            .filter(|&&workload| workload != Workload::Raw);
        let assignments = with_fleet.map(|&workload| {
            let shape = self.shape(workload, FULL_SIZE)?;
            Ok(Assignment {
                coordinator: coordinator.clone(),
                part,
                shape,
                access: self.given.access(),
            })
        });
        let assignments: Vec<_> = assignments.collect::<anyhow::Result<_>>()?;
        ensure!(
            !assignments.is_empty(),
            "raw runs in the coordinator alone, and needs no generators"
        );
        Ok(assignments)
    }

    pub(crate) fn shape(
        &self,
        workload: Workload,
        default_instances: u32,
    ) -> anyhow::Result<Shape> {
        let (fleet, timing) = (&self.fleet, &self.timing);
        let tenfold = (workload == Workload::Tenfold).then_some(10 * FULL_SIZE);
        let instances = fleet.instances.or(tenfold).unwrap_or(default_instances);
        let services = fleet
            .services
            .unwrap_or(instances.div_ceil(INSTANCES_PER_SERVICE));
        ensure!(
            services <= instances,
            "{services} services need at least as many instances, not {instances}"
        );
        let usual_ramp = if workload == Workload::Burst {
            Duration::from_secs(1)
        } else {
            USUAL_RAMP
        };
        let mut shape = Shape {
            workload,
            instances,
            services,
            elections: services,
            leased_keys: 3,
            watched_services: WATCHED_SERVICES.min(services),
            watched_keys: 1 + WATCHED_CONFIG_KEYS.min(fleet.config_keys),
            config_rate: 20.0,
            global_rate: 0.2,
            config_bytes: fleet.put_size,
            hosts: (instances * 3).div_ceil(10),
            data_keys: fleet
                .data_keys
                .unwrap_or((instances * 50).min(FULL_DATA_KEYS)),
            data_bytes: fleet.data_size,
            config_keys: fleet.config_keys,
            put_rate: fleet.put_rate.unwrap_or((instances * 3).div_ceil(40)),
            put_bytes: fleet.put_size,
            value_bytes: fleet.value_size,
            skew: fleet.skew,
            service_skew: fleet.service_skew,
            key_style: fleet.key_style,
            key_padding: fleet.key_padding,
            start: fleet.start,
            campaign: fleet.campaign,
            stream_per_watch: fleet.stream_per_watch,
            patient: fleet.patient,
            values: fleet.values,
            go_endpoints: fleet.go_client,
            waves: fleet.waves,
            ttl: Duration::from_secs(fleet.ttl.into()),
            warm_up: timing.warm_up,
            ramp: timing.ramp.unwrap_or(usual_ramp),
            duration: timing.duration.unwrap_or(workload.default_duration()),
            outage: workload
                .default_outage()
                .map_or(Duration::ZERO, |usual| timing.outage.unwrap_or(usual)),
            patience: timing.patience.map(|it| it.as_secs_f64()),
        };
        if let Some(profile) = &fleet.profile {
            shape = profile.mould(shape, &self.given.choose_prefix());
        }
        ensure!(
            shape.go_endpoints.is_none() || workload != Workload::BlipSilent,
            "blip-silent cannot be played with --go-client"
        );
        let plays_other_client = shape.go_endpoints.is_some()
            || fleet.stream_per_watch
            || fleet.campaign == Campaign::Call;
        ensure!(
            shape.start == Start::Stock || !plays_other_client,
            "--start quick cannot be played with --go-client, --stream-per-watch or --campaign call, nor can attach"
        );
        ensure!(
            shape.start != Start::Attach || workload != Workload::SlowWatchers,
            "an Attach stream that is not read renews nothing, so play this with another --start"
        );
        Ok(shape)
    }
}

impl GivenClusterArgs {
    /// What starts every key. Unless it was given, it is drawn anew.
    pub fn choose_prefix(&self) -> String {
        match &self.prefix {
            _ if self.endpoints.is_empty() => String::new(),
            Some(prefix) => format!("{}/", prefix.strip_suffix('/').unwrap_or(prefix)),
            None => format!("/tidewater-drill/{:08x}/", rand::random::<u32>()),
        }
    }

    pub fn access(&self) -> Access {
        Access {
            endpoints: self.endpoints.clone(),
            ca: self.cacert.clone(),
            identity: self.cert.clone().zip(self.key.clone()),
            login: self.user.clone().zip(self.password.clone()),
        }
    }
}
