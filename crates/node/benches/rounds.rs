//! What rounds cost below the front end: `cargo bench -p tidewater-node --bench rounds [-- SCALE]`.
//!
//! Five nodes run in this process, on three cores each, real disks in `TMPDIR` and loopback. They get
//! the commits and reads of a blip of 40,000 instances, times `SCALE`, at random moments. A start
//! is four writes, a read, a write and a read, one after another.

use std::{
    collections::BTreeMap,
    error::Error,
    fs,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidewater_node::{Node, NodeConfig};
use tidewater_state::{Caller, Op, Proposal};
use tidewater_wire::pb;
use tokio::runtime::{Builder, Runtime};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const NODES: usize = 5;
const CORES_PER_NODE: usize = 3;
const STARTS_PER_SECOND: f64 = 1333.0;
const PUTS_PER_SECOND: f64 = 3000.0;
const WARM_UP: Duration = Duration::from_secs(1);
const DURATION: Duration = Duration::from_secs(3);

type Times = Arc<Mutex<BTreeMap<&'static str, Vec<Duration>>>>;

fn main() -> Result<(), Box<dyn Error>> {
    let scale = std::env::args().find_map(|arg| arg.parse().ok());
    let folder = tempfile::tempdir()?;
    let nodes: Vec<_> = thread::scope(|scope| {
        let folder = folder.path();
        let starting = (0..NODES).map(|number| scope.spawn(move || start(folder, number)));
        let starting = Vec::from_iter(starting).into_iter();
        starting.map(|node| node.join().unwrap()).collect()
    });
    play(&nodes, scale.unwrap_or(1.0), WARM_UP);
    let (before, first) = (cpu_by_thread_name()?, nodes[0].0.status().committed.0);
    let times = play(&nodes, scale.unwrap_or(1.0), DURATION);
    let (after, last) = (cpu_by_thread_name()?, nodes[0].0.status().committed.0);

    print!("entries/s {}; ms", (last - first) / DURATION.as_secs());
    for (name, times) in times.lock().iter_mut() {
        times.sort();
        let at = |percent: usize| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3;
        print!(" {name} {:.2}/{:.1}", at(50), at(99));
    }
    let names = ["consensus", "apply"];
    let cores = names.map(|name| (after[name] - before[name]).div_duration_f64(DURATION));
    println!("; cores {:.2} = {cores:.2?}", cores.iter().sum::<f64>());
    for (node, runtime) in nodes {
        runtime.block_on(node.shutdown());
    }
    Ok(())
}

/// A serving node, and a thread on its cores that stands for the front end.
fn start(folder: &Path, number: usize) -> (Node, Runtime) {
    let (allowed, mut cores) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    let allowed = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let own = allowed.cycle().skip(number * CORES_PER_NODE);
    own.take(CORES_PER_NODE).for_each(|core| cores.set(core));
    sched_setaffinity(None, &cores).unwrap();

    let port = 10_000 + std::process::id() % 10_000;
    let urls = |n: usize| vec![format!("http://127.77.0.{}:{port}", n + 1)];
    let node = Node::start(NodeConfig {
        name: number.to_string(),
        data_dir: folder.join(number.to_string()),
        listen_peer_urls: urls(number),
        advertise_peer_urls: urls(number),
        initial_cluster: (0..NODES).map(|n| (n.to_string(), urls(n))).collect(),
        ..NodeConfig::default()
    })
    .unwrap();
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_time()
        .build();
    let (runtime, mut health) = (runtime.unwrap(), node.health());
    let serving = health.wait_for(|health| health.serving);
    runtime.block_on(serving).unwrap();
    (node, runtime)
}

fn play(nodes: &[(Node, Runtime)], scale: f64, duration: Duration) -> Times {
    let (times, mut tasks, began) = (Times::default(), Vec::new(), Instant::now());
    let (mut due, rate) = (began, STARTS_PER_SECOND + PUTS_PER_SECOND);
    while due < began + duration {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let (node, runtime) = &nodes[rand::random_range(0..NODES)];
        let (node, times) = (node.clone(), times.clone());
        tasks.push(runtime.spawn(async move {
            if rand::random_bool(PUTS_PER_SECOND / rate) {
                return timed(&times, "put", put(&node)).await;
            }
            let start = async {
                for writes in [4, 1] {
                    for _ in 0..writes {
                        put(&node).await;
                    }
                    timed(&times, "read", async { node.confirm().await.unwrap() }).await;
                }
            };
            timed(&times, "start", start).await;
        }));
        due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / (rate * scale));
    }
    for task in tasks {
        nodes[0].1.block_on(task).unwrap();
    }
    times
}

async fn timed(times: &Times, name: &'static str, work: impl Future<Output = ()>) {
    let started = Instant::now();
    work.await;
    let took = started.elapsed();
    times.lock().entry(name).or_default().push(took);
}

async fn put(node: &Node) {
    let put = Op::Put(pb::PutRequest {
        key: format!("/data/{:010}", rand::random_range(0..100_000)).into(),
        value: vec![b'v'; 256].into(),
        ..Default::default()
    });
    let applied = node.write(Proposal::of(Caller::Anonymous, [put])).await;
    assert!(applied.unwrap().replies[0].is_ok());
}

fn cpu_by_thread_name() -> Result<BTreeMap<String, Duration>, Box<dyn Error>> {
    let mut used = BTreeMap::<String, Duration>::new();
    for task in fs::read_dir("/proc/self/task")? {
        let task = task?.path();
        let read = |name| fs::read_to_string(task.join(name));
        // A thread that has just ended is none of those that are reported.
        if let (Ok(name), Ok(figures)) = (read("comm"), read("schedstat")) {
            let nanos = figures.split(' ').next().unwrap_or_default().parse()?;
            *used.entry(name.trim().into()).or_default() += Duration::from_nanos(nanos);
        }
    }
    Ok(used)
}
