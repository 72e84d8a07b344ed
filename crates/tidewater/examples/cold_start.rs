//! Times one node from its start to its first answer, with a cold cache on an ordinary disk.
//!
//! For each shape it loads the data, adds a fleet's leases, puts and renewals, and kills the node
//! just before a checkpoint is due, when the log's tail is longest. Each start then runs in a control
//! group that holds the disk to 125 MiB/s and 3,000 operations a second, so this needs root.
//!
//! ```sh
//! cargo build --release && cargo run --release --example cold_start -- target/release/tidewater /var/tmp
//! ```

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::fs::{Advice, fadvise};
use tidewater_client::transport::{Connection, Metadata, Options};
use tidewater_cluster::{Cluster, Spec, allowed_cores};
use tidewater_drill::{DiskSpeed, SlowDisk};
use tidewater_wire::{
    Code, Method, frame,
    pb::{self, request_op::Request},
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

const DISK: DiskSpeed = DiskSpeed {
    bytes_per_second: 125 << 20,
    operations_per_second: 3000,
};
const LEASES: u64 = 40_000;
const KEYS_PER_LEASE: u64 = 4;
/// A tenth of a second of the fleet. It is sent five times as fast.
const PUTS_PER_ROUND: u64 = 300;
const RENEWALS_PER_ROUND: u64 = 1500;
const ROUND: Duration = Duration::from_millis(20);
const FLOOD: Duration = Duration::from_secs(8);
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Args {
    /// The `tidewater` program
    server: PathBuf,
    /// Where to keep the node's data. The largest shape takes about 30 GB.
    folder: PathBuf,
    /// By default, all
    shapes: Vec<Shape>,
    #[arg(long, default_value_t = 3)]
    starts: usize,
    /// Cut the power in a flood of puts, not under the fleet. Each cut but the first is during a load.
    #[arg(long)]
    flood: bool,
    /// Show the end of the node's log after each start
    #[arg(long)]
    verbose: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Shape {
    /// 2,000,000 keys of 1 KiB
    Fresh,
    /// The same after 10,000,000 puts of 1 KiB to random keys
    Aged,
    /// 10,000,000 keys of 100 B
    Small,
    /// 2,000,000 UUIDs of 1 KiB
    Uuid,
    /// 20,000 keys of 100 KB
    Large,
    /// 10,000,000 keys of 1 KiB
    TenGb,
}

impl Shape {
    fn keys_and_value_bytes(self) -> (u64, usize) {
        match self {
            Self::Fresh | Self::Aged | Self::Uuid => (2_000_000, 1024),
            Self::Small => (10_000_000, 100),
            Self::Large => (20_000, 100_000),
            Self::TenGb => (10_000_000, 1024),
        }
    }

    /// Puts in one transaction.
    fn batch(self) -> usize {
        ((128 << 10) / self.keys_and_value_bytes().1).min(128)
    }

    fn put(self, number: u64) -> pb::PutRequest {
        let key = match self {
            Self::Uuid => format!("/data/{:036x}", xxh3_128(&number.to_le_bytes())),
            _ => format!("/data/{number:010}"),
        };
        put(key, self.keys_and_value_bytes().1, 0)
    }
}

/// The value follows from the key, so that any answer can be checked.
fn put(key: String, len: usize, lease: u64) -> pb::PutRequest {
    let mut value = xxh3_64(key.as_bytes())
        .to_le_bytes()
        .repeat(len.div_ceil(8));
    value.truncate(len);
    pb::PutRequest {
        key: key.into(),
        value: value.into(),
        lease: lease as i64,
        ..Default::default()
    }
}

fn leased_put(number: u64) -> pb::PutRequest {
    let lease = number / KEYS_PER_LEASE + 1;
    let key = format!(
        "/fleet/{}/{:016x}",
        number % KEYS_PER_LEASE,
        xxh3_64(&lease.to_le_bytes())
    );
    put(key, 200, lease)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    let all = Shape::value_variants();
    for &shape in if args.shapes.is_empty() {
        all
    } else {
        &args.shapes
    } {
        let folder = tempfile::tempdir_in(&args.folder)?;
        // Declared first, since it must outlive the node.
        let disk = SlowDisk::create("cold-start", folder.path(), DISK)?;
        let flags = [
            "--quota-backend-bytes=20000000000",
            "--history-budget-bytes=4000000000",
        ];
        let command = [args.server.as_os_str(), "serve".as_ref()];
        let mut cluster = Cluster::start(Spec {
            extra_flags: flags.map(Into::into).into(),
            cores: vec![allowed_cores()?.into_iter().take(4).collect()],
            dir: Some(folder.path().into()),
            ..Spec::new(command, 1)
        })?;
        let (mut connection, _) = first_answer(&mut cluster, Bytes::from("none")).await?;
        fill(&connection, shape).await?;
        let checkpoints = cluster.data_dir(0).join("checkpoints");
        let mut before = Vec::new();
        if !args.flood {
            let tail = run_fleet(&connection, shape, &checkpoints).await?;
            before.push(format!("tail {tail} s"));
        }

        let (mut times, mut read) = (Vec::new(), 0);
        for _ in 0..args.starts {
            if args.flood {
                before.push(format!("{} puts/s", flood(&connection, shape).await?));
            }
            cluster.kill(0)?;
            rustix::fs::syncfs(File::open(folder.path())?)?;
            cluster.evict_files(0)?;
            fadvise(File::open(&args.server)?, 0, None, Advice::DontNeed)?;
            let wanted = shape.put(rand::random_range(0..shape.keys_and_value_bytes().0));
            let started = Instant::now();
            cluster.restart_as(0, disk.wrap(&cluster.command(0)))?;
            let process = cluster.pid(0).context("the node has ended")?;
            let value;
            (connection, value) = first_answer(&mut cluster, wanted.key).await?;
            times.push(started.elapsed());
            ensure!(value == Some(wanted.value), "the answer is wrong");
            read = bytes_read(process)?;
            if args.verbose {
                eprintln!("{}", cluster.log_tail(0));
            }
        }
        let index = newest_index(&checkpoints)?
            .map_or(Ok(0), |path| fs::metadata(path).map(|file| file.len()))?;
        println!(
            "{shape:?}: first answer after {times:.2?}; {}, index {} MB, {} MB read",
            before.join(", "),
            index / 1_000_000,
            read / 1_000_000
        );
    }
    Ok(())
}

/// A linearizable read, as soon as the node gives one.
async fn first_answer(cluster: &mut Cluster, key: Bytes) -> Result<(Connection, Option<Bytes>)> {
    let (endpoint, started) = (cluster.client_url(0).parse()?, Instant::now());
    let request = pb::RangeRequest {
        key,
        ..Default::default()
    };
    loop {
        if let Ok(connection) = Connection::connect(&endpoint, &Options::default()).await
            && connection.greeted().await
            && let Ok(mut reply) = (connection.unary::<pb::RangeResponse>(
                Method::Range,
                &request,
                &Metadata::default(),
            ))
            .await
        {
            return Ok((connection, reply.kvs.pop().map(|found| found.value)));
        }
        cluster.check_alive()?;
        ensure!(started.elapsed() < PATIENCE, "the node does not answer");
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

/// Every call here can be repeated, so a refusal is.
async fn call(connection: &Connection, method: Method, framed: Bytes) -> Result<()> {
    let started = Instant::now();
    while let Err(status) =
        (connection.unary_raw(method, framed.clone(), &Metadata::default())).await
    {
        ensure!(
            status.code == Code::Unavailable && started.elapsed() < PATIENCE,
            status
        );
        tokio::time::sleep(ROUND).await;
    }
    Ok(())
}

async fn put_all(
    connection: &Connection,
    puts: impl Iterator<Item = pb::PutRequest>,
    batch: usize,
) -> Result<()> {
    let send = |mut puts: Vec<pb::PutRequest>| {
        // A transaction may name a key only once.
        puts.sort_by(|a, b| a.key.cmp(&b.key));
        puts.dedup();
        let request = |put| Some(Request::RequestPut(put));
        let success = puts.into_iter().map(|put| pb::RequestOp {
            request: request(put),
        });
        let txn = pb::TxnRequest {
            success: success.collect(),
            ..Default::default()
        };
        call(connection, Method::Txn, frame::encode(&txn))
    };
    let batches = stream::iter(puts).chunks(batch);
    batches.map(send).buffer_unordered(64).try_collect().await
}

async fn fill(connection: &Connection, shape: Shape) -> Result<()> {
    let (keys, _) = shape.keys_and_value_bytes();
    let overwrites = if shape == Shape::Aged { 10_000_000 } else { 0 };
    let numbers = (0..keys).chain((0..overwrites).map(|_| rand::random_range(0..keys)));
    put_all(
        connection,
        numbers.map(|number| shape.put(number)),
        shape.batch(),
    )
    .await?;
    let grant = |id| {
        let request = pb::LeaseGrantRequest { id, ttl: 600 };
        call(connection, Method::LeaseGrant, frame::encode(&request))
    };
    let grants = stream::iter(1..=LEASES as i64).map(grant);
    grants.buffer_unordered(64).try_collect::<()>().await?;
    put_all(
        connection,
        (0..LEASES * KEYS_PER_LEASE).map(leased_put),
        128,
    )
    .await
}

/// Overwrites random keys as fast as the node allows. Returns the puts a second.
async fn flood(connection: &Connection, shape: Shape) -> Result<u64> {
    let (keys, mut sent) = (shape.keys_and_value_bytes().0, 0);
    let puts = std::iter::repeat_with(|| shape.put(rand::random_range(0..keys)));
    let sending = put_all(connection, puts.inspect(|_| sent += 1), shape.batch());
    tokio::time::timeout(FLOOD, sending)
        .await
        .unwrap_or(Ok(()))?;
    Ok(sent / FLOOD.as_secs())
}

/// Runs through five checkpoints, and nine tenths of the way to the next. Returns how many of
/// the fleet's seconds that last stretch holds.
async fn run_fleet(connection: &Connection, shape: Shape, checkpoints: &Path) -> Result<u64> {
    let (mut renew, mut renewed) =
        connection.stream(Method::LeaseKeepAlive, &Metadata::default())?;
    let (mut newest, mut seen_at) = (newest_index(checkpoints)?, Vec::new());
    let mut rounds = tokio::time::interval(ROUND);
    rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    for round in 0..u64::MAX {
        rounds.tick().await;
        for number in round * RENEWALS_PER_ROUND..(round + 1) * RENEWALS_PER_ROUND {
            let id = (number * 7919 % LEASES + 1) as i64;
            renew.send(&pb::LeaseKeepAliveRequest { id });
        }
        let leased =
            (0..PUTS_PER_ROUND).map(|_| leased_put(rand::random_range(0..LEASES * KEYS_PER_LEASE)));
        let data = shape.put(rand::random_range(0..shape.keys_and_value_bytes().0));
        put_all(connection, leased.chain([data]), 1).await?;
        for _ in 0..RENEWALS_PER_ROUND {
            renewed.next_raw().await?.context("renewals ended")?;
        }
        let now_newest = newest_index(checkpoints)?;
        if std::mem::replace(&mut newest, now_newest) != newest {
            seen_at.push(round);
        }
        let gaps: Vec<_> = seen_at.array_windows().map(|[a, b]| b - a).collect();
        // A finished merge brings a checkpoint early, so only the longest gap is a whole period.
        let period = gaps.last_chunk::<4>().and_then(|gaps| gaps.iter().max());
        let tail = round - seen_at.last().unwrap_or(&round);
        if period.is_some_and(|period| tail >= period * 9 / 10) {
            return Ok(tail / 10);
        }
    }
    unreachable!("the rounds are endless")
}

fn newest_index(checkpoints: &Path) -> Result<Option<PathBuf>> {
    let paths = fs::read_dir(checkpoints)?.flatten().map(|file| file.path());
    Ok(paths
        .filter(|path| path.extension().is_some_and(|kind| kind == "checkpoint"))
        .max())
}

fn bytes_read(process: u32) -> Result<u64> {
    let counts = fs::read_to_string(format!("/proc/{process}/io"))?;
    let read = counts
        .lines()
        .find_map(|line| line.strip_prefix("read_bytes: "));
    Ok(read.context("the kernel does not count reads")?.parse()?)
}
