//! Times a cluster below the front end: nodes in this process, on real disks and loopback.
//!
//! `cargo run --release -p tidewater-node --example measure -- FOLDER [NODES] [KEYS]`

use std::{
    collections::VecDeque,
    error::Error,
    path::Path,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_node::{Node, NodeConfig, Role};
use tidewater_state::{Caller, Op, Proposal};
use tidewater_wire::{Status, pb};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SAMPLES: usize = 3000;
const BATCH: usize = 100;
const BATCHES_IN_FLIGHT: usize = 10;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let folder = tempfile::tempdir_in(args.next().ok_or("which folder?")?)?;
    let size = args.next().map_or(Ok(5), |text| text.parse())?;
    let keys = args.next().map_or(Ok(100_000), |text| text.parse())?;
    let configs: Vec<_> = (0..size).map(|n| config(folder.path(), n, size)).collect();
    let nodes = start(&configs).await?;
    let leads = |node: &&Node| node.status().health.role == Role::Leader;
    let leader = nodes.iter().find(leads).ok_or("no leader")?;
    let follower = nodes.iter().find(|node| !leads(node)).unwrap_or(leader);

    for (place, node) in [("leader", leader), ("follower", follower)] {
        let put = async || node.write(puts([0].into_iter(), 256)).await.map(drop);
        println!("one put at a time on the {place}: {}", latency(put).await?);
        let read = async || node.confirm().await;
        println!(
            "one read at a time on the {place}: {}",
            latency(read).await?
        );
    }
    println!(
        "loading {keys} keys of 1 KiB: {}",
        flood(follower, 0..keys, 1024).await?
    );
    let scattered = (0..1_000_000).map(|_| rand::random_range(0..keys));
    println!(
        "overwriting at random with 1 KiB: {}",
        flood(follower, scattered, 1024).await?
    );

    for node in nodes {
        node.shutdown().await;
    }
    // The background threads let go of the folders a moment later.
    tokio::time::sleep(Duration::from_secs(2)).await;
    start(&configs).await?;
    Ok(())
}

fn config(folder: &Path, number: usize, size: usize) -> NodeConfig {
    let urls = |n: usize| vec![format!("http://127.77.0.{}:23800", n + 1)];
    NodeConfig {
        name: number.to_string(),
        data_dir: folder.join(number.to_string()),
        listen_peer_urls: urls(number),
        advertise_peer_urls: urls(number),
        initial_cluster: (0..size).map(|n| (n.to_string(), urls(n))).collect(),
        ..NodeConfig::default()
    }
}

async fn start(configs: &[NodeConfig]) -> Result<Vec<Node>, Box<dyn Error>> {
    let started = Instant::now();
    let start_one = |config| tokio::task::spawn_blocking(|| Node::start(config));
    let mut nodes = Vec::new();
    for starting in configs.iter().cloned().map(start_one).collect::<Vec<_>>() {
        nodes.push(starting.await??);
    }
    let loaded = started.elapsed();
    for node in &nodes {
        node.health().wait_for(|health| health.serving).await?;
    }
    println!(
        "started in {loaded:.2?}, serving after {:.2?}",
        started.elapsed()
    );
    Ok(nodes)
}

fn puts(keys: impl Iterator<Item = usize>, value_bytes: usize) -> Proposal {
    let value = Bytes::from(vec![b'v'; value_bytes]);
    let put = |key| {
        Op::Put(pb::PutRequest {
            key: format!("/data/{key:010}").into(),
            value: value.clone(),
            ..Default::default()
        })
    };
    Proposal::of(Caller::Anonymous, keys.map(put))
}

async fn latency(call: impl AsyncFn() -> Result<(), Status>) -> Result<String, Status> {
    let mut times = Vec::new();
    for _ in 0..SAMPLES {
        let started = Instant::now();
        call().await?;
        times.push(started.elapsed());
    }
    Ok(percentiles(times))
}

async fn flood(
    node: &Node,
    mut keys: impl ExactSizeIterator<Item = usize>,
    value_bytes: usize,
) -> Result<String, Status> {
    let (started, count) = (Instant::now(), keys.len());
    let (mut in_flight, mut times) = (VecDeque::new(), Vec::new());
    loop {
        while in_flight.len() < BATCHES_IN_FLIGHT && keys.len() > 0 {
            in_flight.push_back((
                Instant::now(),
                node.write(puts(keys.by_ref().take(BATCH), value_bytes)),
            ));
        }
        let Some((sent, write)) = in_flight.pop_front() else {
            let rate = count as f64 / started.elapsed().as_secs_f64();
            return Ok(format!("{rate:.0} puts/s, {}", percentiles(times)));
        };
        write.await?;
        times.push(sent.elapsed());
    }
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100];
    format!(
        "p50 {:.2?}, p99 {:.2?}, max {:.2?}",
        at(50),
        at(99),
        at(100)
    )
}
