//! The player's command line.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum, value_parser};

pub const MAX_VALUE_BYTES: u64 = 1 << 20;

/// Plays a fleet's writes through a power blip against real voters, and checks the answers.
///
/// The last line of output is JSON. The exit code is 1 if a check fails, and 2 if the run could
/// not be made. Times are in seconds.
#[derive(Clone, Debug, Parser)]
#[command(name = "player")]
pub struct Options {
    /// Instances that die in the blip, and that start after it
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u64).range(1..=20_000_000))]
    pub instances: u64,
    /// Voters, each a process: 1, 3 or 5
    #[arg(long, default_value_t = 3)]
    pub voters: usize,
    /// Cores for each voter alone; the player takes the rest [default: equal parts]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub cores_per_voter: Option<u16>,
    /// The player's threads [default: one for each 250,000 instances]
    #[arg(long, value_parser = value_parser!(u64).range(1..=64))]
    threads: Option<u64>,
    /// Front ends that share the write credit [default: one for each 4,000 instances]
    #[arg(long, value_parser = value_parser!(u64).range(1..=10_000))]
    edges: Option<u64>,
    /// Where the voters' temporary folders go. Name a folder on a disk to time real syncs
    #[arg(long, default_value = "/dev/shm")]
    pub dir: PathBuf,
    /// The most history that each voter keeps, in MiB
    #[arg(long, default_value_t = 512, value_parser = value_parser!(u64).range(1..1 << 30))]
    pub history_mib: u64,

    /// Kill the leader this long after the blip. It stays down
    #[arg(long, value_parser = seconds, conflicts_with = "power_cut_at")]
    pub kill_leader_at: Option<Duration>,
    /// Kill every voter this long after the blip, start them again, and time their replay
    #[arg(long, value_parser = seconds)]
    pub power_cut_at: Option<Duration>,
    /// Turn authentication on, and write as 100 users
    #[arg(long)]
    pub auth: bool,
    /// Limit each prefix's bytes and, with --auth, each user's bytes and leases
    #[arg(long)]
    pub limits: bool,

    /// Keys under /data/ [default: 50 for each instance, up to 2,000,000]
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_000_000_000))]
    data_keys: Option<u64>,
    /// The size of their values. 1024 makes 2 GB of 2,000,000 keys
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u64).range(..=MAX_VALUE_BYTES))]
    pub data_value_bytes: u64,
    /// The size of each of an instance's three values
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u64).range(..=MAX_VALUE_BYTES))]
    pub value_bytes: u64,
    /// The size of a background put's value
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u64).range(..=MAX_VALUE_BYTES))]
    pub put_value_bytes: u64,
    /// Background puts a second [default: 3 for each 40 instances]
    #[arg(long, value_parser = value_parser!(u64).range(..=10_000_000))]
    put_rate: Option<u64>,
    /// The Zipf exponent of the background puts' keys, from 0 (uniform) to below 1
    #[arg(long, default_value_t = 0.99)]
    pub skew: f64,
    /// How services, hosts, instances and data are named
    #[arg(long, value_enum, default_value_t = KeyShape::Short)]
    pub key_shape: KeyShape,
    /// The sessions' TTL
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u64).range(2..=86_400))]
    pub ttl: u64,
    /// The TTL of the sessions that start after the blip [default: --ttl]
    #[arg(long, value_parser = value_parser!(u64).range(2..=86_400))]
    pub new_ttl: Option<u64>,
    /// Start each instance with one command, as the libraries do through the Attach call
    #[arg(long)]
    pub attach: bool,
    /// How the starts are spread over the ramp
    #[arg(long, value_enum, default_value_t = Arrival::Even)]
    pub arrival: Arrival,
    /// Decides the names, values, arrivals and background puts
    #[arg(long, default_value_t = 1)]
    pub seed: u64,

    /// The time over which the first fleet starts
    #[arg(long, default_value = "20", value_parser = seconds)]
    pub warm_up: Duration,
    /// How long the first fleet runs beside background puts before the blip
    #[arg(long, default_value = "6", value_parser = seconds)]
    pub steady: Duration,
    /// The time over which the second fleet starts
    #[arg(long, default_value = "30", value_parser = seconds)]
    pub ramp: Duration,
    /// Give up on a phase that is this long overdue
    #[arg(long, default_value = "180", value_parser = seconds)]
    pub patience: Duration,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum KeyShape {
    /// Numbers of 8 or 16 digits
    Short,
    /// UUIDs
    Uuid,
    /// Numbers behind a common prefix of 48 bytes
    Long,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Arrival {
    /// At equal gaps
    Even,
    /// Each at an independent random time
    Random,
    /// In five equal bursts
    Waves,
    /// All at the blip
    Burst,
}

impl Options {
    pub fn validate(&self) -> Result<()> {
        ensure!(
            [1, 3, 5].contains(&self.voters),
            "--voters must be 1, 3 or 5"
        );
        ensure!(
            self.voters > 1 || self.kill_leader_at.is_none(),
            "--kill-leader-at needs 3 or 5 voters"
        );
        ensure!(
            (0.0..1.0).contains(&self.skew),
            "--skew must be at least 0 and below 1"
        );
        Ok(())
    }

    pub fn threads(&self) -> u64 {
        let threads = self.threads.unwrap_or(self.instances.div_ceil(250_000));
        threads.min(self.edges())
    }

    pub fn edges(&self) -> u64 {
        let usual = self.instances.div_ceil(4_000).max(self.voters as u64);
        self.edges.unwrap_or(usual)
    }

    pub fn data_keys(&self) -> u64 {
        self.data_keys
            .unwrap_or((self.instances * 50).min(2_000_000))
    }

    pub fn put_rate(&self) -> u64 {
        self.put_rate.unwrap_or(self.instances * 3 / 40)
    }
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let number = text
        .parse()
        .ok()
        .filter(|number| (0.0..=86_400.0).contains(number));
    number
        .map(Duration::from_secs_f64)
        .ok_or("expected a number of seconds from 0 to 86400")
}
