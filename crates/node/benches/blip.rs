//! What a blip costs the apply thread: `cargo bench -p tidewater-node [-- INSTANCES]`.
//!
//! The entries are made up and come in real time. The rest is a node's: history is indexed and
//! sealed, checkpoints hold snapshots, and two shards match the changes with their watches. It
//! writes about 6 GB to `TMPDIR`. The final hash depends only on the arguments.
//!
//! With `-- uuid` the names in keys are UUIDs, as with the drill's `--key-style uuid`.
//! With `-- small` the data's values have 64 bytes, not 1,024.
//! With `-- secured` the fleet writes as 100 users, under limits on their bytes and leases.
//! With `-- threads=N` apply has that many threads, and not as many as a node would on these cores.
//! With `-- large-lease [KEYS]` it times the end of one lease with that many keys instead.

#[path = "../../tidewater/src/allocator_options.rs"]
mod allocator_options;
#[path = "../examples/player/tenants.rs"]
mod tenants;

use std::{
    fs, io,
    ops::Range,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use tidewater_consensus::{Batch, Committed, Content, Origin, Position, Seq};
use tidewater_node::{
    ApplyPool, NodeConfig,
    machine::{self, Applier, Call, Checkpointer, Disks, Identity, Peers, Progress, Store, Tuning},
};
use tidewater_state::{AuthOp, BatchSizes, Caller, Command, Op, ParallelWriter, Proposal, Rules};
use tidewater_storage::RealDisk;
use tidewater_watch::{Hub, Output};
use tidewater_wire::{LeaseId, NodeId, Revision, pb};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const DATA_KEYS: u64 = 2_000_000;
const TICK: Duration = Duration::from_millis(2);
const RAMP_TICKS: u64 = 15_000;
const RENEWAL_TICKS: u64 = 1_333;
const STEADY_TICKS: u64 = 3_000;
/// Long enough for the dead fleet's leases to end.
const BLIP_TICKS: u64 = 4_500;
/// An entry has a batch from each of many shards.
const BATCHES: usize = 150;
/// A grant, three puts and a campaign, a tick apart.
const STEPS: u64 = 5;

static VALUE: [u8; 1024] = [7; 1024];
static HAS_UUIDS: LazyLock<bool> = LazyLock::new(|| has_argument("uuid"));

fn has_argument(word: &str) -> bool {
    std::env::args().any(|arg| arg == word)
}

fn workers() -> ParallelWriter {
    let asked = std::env::args().find_map(|arg| arg.strip_prefix("threads=")?.parse().ok());
    let pool = ApplyPool::around_this_thread(asked.unwrap_or_else(ApplyPool::usual_threads));
    ParallelWriter::new(pool, BatchSizes::default())
}

fn main() {
    let size = std::env::args().find_map(|arg| arg.parse().ok());
    let folder = tempfile::tempdir().unwrap();
    let disks = Disks::new(RealDisk::open(folder.path()).unwrap()).unwrap();
    let identity =
        machine::Enrolled::as_found(Identity::founder(&NodeConfig::default(), 0).unwrap());
    let recovery = machine::recover(disks, Tuning::default(), identity).unwrap();
    let (store, done, began) = (&recovery.store, AtomicBool::new(false), Instant::now());

    let mut checkpointer = Checkpointer::new(Arc::clone(store));
    thread::scope(|scope| {
        let repeat = |name: &str, mut step: Box<dyn FnMut() -> u64 + Send>| {
            let done = &done;
            let run = move || {
                while !done.load(Relaxed) {
                    thread::sleep(Duration::from_millis(step()));
                }
            };
            let thread = thread::Builder::new().name(name.into());
            thread.spawn_scoped(scope, run).unwrap();
        };
        let history = Arc::clone(&store.history);
        let maintain = move || history.maintain(began.elapsed()).map(|()| 20).unwrap();
        repeat("history", Box::new(maintain));
        let checkpoint = move || match checkpointer.step(&NoPeers, began.elapsed()).unwrap() {
            Progress::Idle => 100,
            _ => 0,
        };
        repeat("checkpoint", Box::new(checkpoint));
        for shard in 0..2 {
            let history = Arc::clone(&store.history);
            let mut hub = watching(shard, size.unwrap_or(400_000) / 50);
            let follow = move || {
                while hub.follow(&history) {}
                1
            };
            repeat("shard", Box::new(follow));
        }
        if has_argument("large-lease") {
            large_lease(store, size.unwrap_or(5_000_000));
        } else {
            blip(store, size.unwrap_or(400_000));
        }
        done.store(true, Relaxed);
    });
}

/// The hub of a shard whose clients follow a third of the services, and their settings.
fn watching(shard: u64, services: u64) -> Hub<()> {
    let mut hub = Hub::keeping(Revision(1), 64 << 20);
    let stream = hub.open(());
    let mut out = Output::new(pb::ResponseHeader::default(), usize::MAX);
    for service in (shard..services).step_by(3).map(name) {
        let members = ["/", "0"].map(|end| format!("/services/{service}{end}"));
        for [key, range_end] in [members, [format!("/config/{service}"), String::new()]] {
            let request = pb::WatchCreateRequest {
                key: key.into(),
                range_end: range_end.into(),
                ..Default::default()
            };
            hub.create(stream, &(&request).into(), Revision(0), &mut out);
        }
    }
    hub
}

/// The CPU time so far of the threads with this name.
fn cpu_of(name: &str) -> Duration {
    let tasks = fs::read_dir("/proc/self/task").unwrap();
    let times = tasks.filter_map(|task| {
        let read = |file| fs::read_to_string(task.as_ref().ok()?.path().join(file)).ok();
        read("comm").filter(|comm| comm.trim() == name)?;
        read("schedstat")?.split(' ').next()?.parse().ok()
    });
    times.map(Duration::from_nanos).sum()
}

/// The keys come in no order, and a fifth as many without a lease lie among them.
fn large_lease(store: &Arc<Store>, keys: u64) {
    let mut log = Log::new(store);
    log.commands(vec![Op::LeaseGrant(pb::LeaseGrantRequest {
        id: 1,
        ttl: 8,
    })]);
    for first in (0..keys * 6 / 5).step_by(1000) {
        let puts = (first..first + 1000)
            .map(|number| put(data_key(scatter(number)), 16, (number % 6 > 0).into()));
        log.commands(puts.map(Op::Put).collect());
    }
    let began = Instant::now();
    log.apply(Duration::from_secs(9), Vec::new());
    let took = began.elapsed();
    assert_eq!(store.state().lease_count(), 0);
    println!("hash {:016x}\nexpire  {took:.2?}", store.state().hash());
}

fn blip(store: &Arc<Store>, size: u64) {
    let mut log = Log::new(store);
    if has_argument("secured") {
        log.secure();
    }
    let value_bytes = if has_argument("small") { 64 } else { 1024 };
    for first in (0..DATA_KEYS).step_by(1000) {
        let puts = (first..first + 1000).map(|number| put(data_key(number), value_bytes, 0));
        log.commands(puts.map(Op::Put).collect());
    }
    let [dead, new] = [0, size].map(|first| Fleet::new(first, size));
    for tick in 0..RAMP_TICKS + STEPS {
        log.commands(dead.starts(tick));
        log.renewals(dead.renewals(tick));
        log.tick();
    }
    thread::sleep(Duration::from_secs(3));

    println!("the fleet runs");
    let [mut puts, mut starts, mut renewals, mut expiries] = [Cost::default(); 4];
    let others = ["history", "checkpoint", "shard"].map(|name| (name, cpu_of(name)));
    let (began, mut lag) = (Instant::now(), Duration::ZERO);
    let puts_per_tick = (size * 3 / 20_000).max(1);
    for tick in 0..STEADY_TICKS + BLIP_TICKS {
        let due = TICK * tick as u32;
        thread::sleep(due.saturating_sub(began.elapsed()));
        lag = lag.max(began.elapsed().saturating_sub(due));
        let background = (0..puts_per_tick).map(|n| background_put(tick * puts_per_tick + n));
        puts.add(log.commands(background.collect()));
        if let Some(tick) = tick.checked_sub(STEADY_TICKS) {
            starts.add(log.commands(new.starts(tick)));
            log.renewals(new.renewals(tick));
            expiries.add(log.tick());
        } else {
            renewals.add(log.renewals(dead.renewals(RAMP_TICKS + STEPS + tick)));
            renewals.add(log.tick());
        }
    }
    assert_eq!(expiries.count, size);
    starts.count /= STEPS;
    println!(
        "hash {:016x}, at most {lag:.2?} behind",
        store.state().hash()
    );
    for (what, cost) in [
        ("put", puts),
        ("start", starts),
        ("renew", renewals),
        ("expire", expiries),
    ] {
        let [cpu, elapsed] = [cost.cpu, cost.elapsed].map(|time| time / cost.count as u32);
        println!("{what:<8}{cpu:.2?} of CPU, in {elapsed:.2?}");
    }
    for (name, before) in others {
        println!("{name:<12}{:.2?}", cpu_of(name) - before);
    }
}

#[derive(Clone, Copy, Default)]
struct Cost {
    count: u64,
    /// Of the apply thread alone.
    cpu: Duration,
    elapsed: Duration,
}

impl Cost {
    fn add(&mut self, other: Self) {
        self.count += other.count;
        self.cpu += other.cpu;
        self.elapsed += other.elapsed;
    }
}

struct Log<'a> {
    store: &'a Store,
    applier: Applier,
    position: Position,
    callers: Vec<Caller>,
}

impl<'a> Log<'a> {
    fn new(store: &'a Arc<Store>) -> Self {
        Self {
            store,
            applier: Applier::new(Arc::clone(store), Origin::default()).with_workers(workers()),
            position: Position::default(),
            callers: vec![Caller::Anonymous],
        }
    }

    fn secure(&mut self) {
        let users = tenants::users();
        let limits = AuthOp::SetLimits(tenants::limits(&users));
        let ops = tenants::enable_auth(&users).into_iter().chain([limits]);
        let proposal = Proposal::of(Caller::Server, ops.map(Op::auth));
        self.propose(&[()], |_| proposal.clone());
        let caller = |user: String| Caller::Certificate { user: user.into() };
        self.callers = users.into_iter().map(caller).collect();
    }

    fn commands(&mut self, ops: Vec<Op>) -> Cost {
        let commands = ops.into_iter().map(|op| Command {
            caller: self.callers[lease_of(&op) as usize % self.callers.len()].clone(),
            op,
        });
        self.propose(&commands.collect::<Vec<_>>(), |commands| Proposal {
            commands: commands.to_vec(),
            rules: Rules::Format4,
            ..Proposal::default()
        })
    }

    fn renewals(&mut self, leases: Vec<LeaseId>) -> Cost {
        self.propose(&leases, |leases| Proposal {
            renewals: leases.to_vec(),
            ..Proposal::default()
        })
    }

    fn propose<T>(&mut self, items: &[T], proposal: impl Fn(&[T]) -> Proposal) -> Cost {
        let shares = items.chunks(items.len().div_ceil(BATCHES).max(1));
        let batches = shares.zip(0..).map(|(share, node)| Batch {
            origin: Origin {
                node: NodeId(node),
                boot: 0,
            },
            seq: Seq(0),
            content: Content::Payload(proposal(share).encode()),
        });
        Cost {
            count: items.len() as u64,
            ..self.apply(Duration::ZERO, batches.collect())
        }
    }

    /// Moves the lease clock, and counts the leases that end.
    fn tick(&mut self) -> Cost {
        let before = self.store.state().lease_count();
        let cost = self.apply(TICK, Vec::new());
        let count = (before - self.store.state().lease_count()) as u64;
        Cost { count, ..cost }
    }

    fn apply(&mut self, advance: Duration, batches: Vec<Batch>) -> Cost {
        while self.store.history.is_backlogged() {
            thread::sleep(TICK);
        }
        self.position.index = self.position.index.next();
        let entry = Committed {
            position: self.position,
            advance,
            grace: Duration::ZERO,
            batches,
            nonce: 0,
            seed: None,
            date: None,
            date_has_stepped: false,
            sole_clock: None,
            date_is_disputed: None,
        };
        let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let (before, began) = (cpu(), Instant::now());
        self.applier
            .apply(entry, &mut Vec::new(), Duration::default, || ())
            .unwrap();
        Cost {
            count: 0,
            elapsed: began.elapsed(),
            cpu: cpu() - before,
        }
    }
}

/// Instances that start evenly over the ramp, with the drill's keys.
struct Fleet {
    first: u64,
    size: u64,
    /// Who renews in each tick of the period. Over time that bears no relation to who started when.
    rota: Vec<Vec<u64>>,
}

impl Fleet {
    fn new(first: u64, size: u64) -> Self {
        let mut rota = vec![Vec::new(); RENEWAL_TICKS as usize];
        for instance in first..first + size {
            rota[(scatter(!instance) % RENEWAL_TICKS) as usize].push(instance);
        }
        Self { first, size, rota }
    }

    fn due(&self, tick: u64) -> Range<u64> {
        let started = |tick: u64| self.first + self.size * tick.min(RAMP_TICKS) / RAMP_TICKS;
        started(tick)..started(tick + 1)
    }

    fn starts(&self, tick: u64) -> Vec<Op> {
        let steps = (0..STEPS.min(tick + 1)).flat_map(|step| {
            let instances = self.due(tick - step);
            instances.map(move |instance| self.step(instance, step))
        });
        steps.collect()
    }

    fn step(&self, instance: u64, step: u64) -> Op {
        let (lease, id) = (lease(instance).0, scatter(instance));
        let (service, host) = (id % (self.size / 50), (id >> 32) % (self.size * 3 / 10));
        let (service, host) = (name(service), name(host));
        let id = match *HAS_UUIDS {
            true => uuid(id),
            false => format!("{id:016x}"),
        };
        let key = match step {
            0 => return Op::LeaseGrant(pb::LeaseGrantRequest { id: lease, ttl: 8 }),
            1 => format!("/services/{service}/{id}"),
            2 => format!("/hosts/{host}/{id}"),
            3 => format!("/status/{id}"),
            _ => return campaign(put(format!("/election/{service}/{lease:x}"), 16, lease)),
        };
        Op::Put(put(key, 200, lease))
    }

    fn renewals(&self, tick: u64) -> Vec<LeaseId> {
        let instances = self.rota[(tick % RENEWAL_TICKS) as usize].iter().copied();
        let started = self.due(tick).start;
        let running = instances.take_while(|instance| *instance < started);
        let mut leases: Vec<_> = running.map(lease).collect();
        leases.sort_by_key(|lease| scatter(lease.0 as u64));
        leases
    }
}

fn lease(instance: u64) -> LeaseId {
    LeaseId((1 << 60) + instance as i64)
}

fn lease_of(op: &Op) -> i64 {
    match op {
        Op::LeaseGrant(grant) => grant.id,
        Op::Put(put) => put.lease,
        Op::Txn(txn) => match &txn.success[0].request {
            Some(pb::request_op::Request::RequestPut(put)) => put.lease,
            _ => 0,
        },
        _ => 0,
    }
}

fn scatter(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

fn data_key(number: u64) -> String {
    format!("/data/{}", name(number))
}

/// LogOwner sort as their numbers do.
fn name(number: u64) -> String {
    match *HAS_UUIDS {
        true => uuid(number << 32 | scatter(number) >> 32),
        false => format!("{number:08}"),
    }
}

fn uuid(start: u64) -> String {
    let mut text = format!("{start:016x}{:016x}", scatter(start));
    for at in [20, 16, 12, 8] {
        text.insert(at, '-');
    }
    text
}

/// To a key whose rank follows Zipf's law.
fn background_put(number: u64) -> Op {
    let rank = (DATA_KEYS as f64).powf(scatter(number) as f64 / u64::MAX as f64);
    Op::Put(put(data_key(scatter(rank as u64) % DATA_KEYS), 256, 0))
}

fn put(key: String, value_bytes: usize, lease: i64) -> pb::PutRequest {
    pb::PutRequest {
        key: key.into(),
        value: Bytes::from_static(&VALUE[..value_bytes]),
        lease,
        ..Default::default()
    }
}

fn campaign(put: pb::PutRequest) -> Op {
    let is_absent = pb::Compare {
        key: put.key.clone(),
        target: pb::compare::CompareTarget::Create.into(),
        ..Default::default()
    };
    let request = Some(pb::request_op::Request::RequestPut(put));
    Op::Txn(pb::TxnRequest {
        compare: vec![is_absent],
        success: vec![pb::RequestOp { request }],
        failure: Vec::new(),
    })
}

struct NoPeers;

impl Peers for NoPeers {
    fn open(&self, _: NodeId) -> io::Result<Box<dyn Call>> {
        Err(io::ErrorKind::NotConnected.into())
    }
}
