//! A generator: one thread that plays thousands of instances and keeps their evidence.

mod attach;
mod campaign;
mod channel;
mod instance;
mod mirrors;
mod moving;
mod persona;
mod quick;
mod session;
mod traffic;
mod watches;

use std::cell::{Cell, OnceCell, RefCell};
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, bail};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tidewater_cluster::Usage;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::oneshot;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{Instant, sleep};

use crate::access::{Access, Dialer};
use crate::args::Part;
use crate::clock::{Clock, Moment};
use crate::evidence::{Evidence, Measures};
use crate::fleet::{Fleet, Generation, Shape};
use crate::keys::Topic;
use crate::latency::Series;
use crate::meeting::{self, Cue, Progress, Remark, TIME_EXCHANGES};
pub use channel::CALL_TIMED_OUT;
use instance::Instance;

/// How long a generator waits for its coordinator to listen.
const JOIN_LIMIT: Duration = Duration::from_secs(120);
/// How long watches get to deliver the last events, once writes have stopped.
const SETTLE_LIMIT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const LAG_INTERVAL: Duration = Duration::from_millis(20);

/// One generator's share of one workload.
#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub coordinator: String,
    pub part: Part,
    pub shape: Shape,
    pub access: Access,
}

/// What the instances of one generator share.
struct World {
    fleet: Fleet,
    clock: Clock,
    dialer: Dialer,
    /// For the instances that will stop reading.
    narrow_dialer: Dialer,
    part: Part,
    /// When measuring begins.
    origin: OnceCell<Moment>,
    /// The highest revision acknowledged to any of them. No later read may be older.
    acknowledged: Cell<i64>,
    measures: RefCell<Measures>,
    progress: RefCell<[Progress; 2]>,
    cpu: RefCell<Vec<f64>>,
}

pub fn run(assignment: Assignment) -> anyhow::Result<()> {
    let name = format!(
        "generator {}/{}",
        assignment.part.index + 1,
        assignment.part.of
    );
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build_local(Default::default())?;
    runtime.block_on(take_part(assignment)).context(name)
}

async fn take_part(assignment: Assignment) -> anyhow::Result<()> {
    let Assignment {
        coordinator,
        part,
        shape,
        access,
    } = assignment;
    let dialer = Dialer::new(&access)?
        .with_own_address(part.index)
        .with_headers(shape.start.headers());
    let mut coordinator = reach(&coordinator).await?;
    meeting::send(
        &mut coordinator,
        &Remark::Hello {
            part,
            shape: shape.clone(),
        },
    )
    .await?;
    let fleet = match meeting::receive(&mut coordinator).await? {
        Cue::Welcome { seed, prefix } => Fleet::new(shape, &prefix, seed),
        Cue::Refused(reason) => bail!("the coordinator refused: {reason}"),
        _ => bail!("the coordinator spoke out of turn"),
    };
    let (clock, clock_error) = set_clock(&mut coordinator).await?;
    let world = Rc::new(World {
        fleet,
        clock,
        narrow_dialer: dialer.clone().with_narrow_window(),
        dialer,
        part,
        origin: OnceCell::new(),
        acknowledged: Cell::new(0),
        measures: RefCell::default(),
        progress: RefCell::default(),
        cpu: RefCell::default(),
    });
    let (mut cues, remarks) = coordinator.into_split();
    let (finish, finished) = oneshot::channel();
    let reporter = spawn_local(report(world.clone(), remarks, finished));

    let mut first = Cohort::new(&world, Generation::First);
    let mut second = world
        .fleet
        .shape
        .workload
        .has_blip()
        .then(|| Cohort::new(&world, Generation::Second));
    let last_revisions = loop {
        match meeting::receive(&mut cues)
            .await
            .context("lost the coordinator")?
        {
            Cue::Start(at) => {
                spawn_local(world.clone().measure_pace(at));
                first.start(at);
            }
            Cue::Measure(at) => {
                world.measure_from(at);
                if let Some(second) = &mut second {
                    clock.sleep_until(at).await;
                    first.kill()?;
                    second.start(at + world.fleet.shape.fleet_delay());
                }
            }
            Cue::Settle(last_revisions) => break last_revisions.into_iter().collect(),
            _ => bail!("the coordinator spoke out of turn"),
        }
    };

    // If the first fleet never came up there was no blip, and the second has nothing to answer for.
    let second = second.filter(|_| world.origin.get().is_some());
    let instances: Vec<_> = first
        .instances
        .iter()
        .chain(second.iter().flat_map(|second| &second.instances))
        .collect();
    settle(&instances, &last_revisions).await;
    world.measures.borrow_mut().traffic = traffic::of_open_connections(cues.as_ref().as_raw_fd());
    let instances = instances
        .iter()
        .map(|instance| instance.testify())
        .collect();
    let evidence = Evidence {
        instances,
        measures: world.measures.take(),
        cpu: world.cpu.take(),
        clock_error,
    };
    // If the reporter has already failed, awaiting it says why.
    let _ = finish.send(evidence);
    let _still_open = reporter.await??;
    // The coordinator hangs up once it has everyone's evidence. Until then our sessions must last,
    // or their expiry would change what slower generators are still settling on.
    let _ = meeting::receive::<Cue>(&mut cues).await;
    Ok(())
}

async fn reach(coordinator: &str) -> anyhow::Result<TcpStream> {
    let deadline = Instant::now() + JOIN_LIMIT;
    let url: tidewater_wire::Url = (format!("http://{coordinator}").parse().ok())
        .with_context(|| format!("the coordinator {coordinator:?} is not of the form host:port"))?;
    loop {
        match tidewater_dial::connect(url.bare_host(), url.port, None, JOIN_LIMIT).await {
            Ok(stream) => return Ok(stream),
            Err(error) if Instant::now() > deadline => {
                return Err(error)
                    .with_context(|| format!("cannot reach the coordinator at {coordinator}"));
            }
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Returns the coordinator's clock, and by how much it may be off.
async fn set_clock(coordinator: &mut TcpStream) -> anyhow::Result<(Clock, Duration)> {
    let mut readings = Vec::new();
    for _ in 0..TIME_EXCHANGES {
        let asked = Instant::now();
        meeting::send(coordinator, &Remark::AskTime).await?;
        let Cue::Time(time) = meeting::receive(coordinator).await? else {
            bail!("the coordinator spoke out of turn");
        };
        let one_way = asked.elapsed() / 2;
        readings.push((Clock::reading(time + one_way), one_way));
    }
    Ok(readings
        .into_iter()
        .min_by_key(|&(_, error)| error)
        .expect("there were exchanges"))
}

async fn report(
    world: Rc<World>,
    mut remarks: OwnedWriteHalf,
    mut finished: oneshot::Receiver<Evidence>,
) -> anyhow::Result<OwnedWriteHalf> {
    loop {
        tokio::select! {
            evidence = &mut finished => {
                meeting::send(&mut remarks, &Remark::Evidence(Box::new(evidence?))).await?;
                return Ok(remarks);
            }
            () = sleep(POLL_INTERVAL) => {
                let progress = *world.progress.borrow();
                meeting::send(&mut remarks, &Remark::Progress(progress)).await?;
            }
        }
    }
}

/// Waits for the watches to be current. Those that never are fail the check of final views.
async fn settle(instances: &[&Rc<Instance>], last_revisions: &HashMap<Topic, i64>) {
    let deadline = Instant::now() + SETTLE_LIMIT;
    for instance in instances {
        while instance.is_behind(last_revisions) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl World {
    fn measure_from(self: &Rc<Self>, origin: Moment) {
        self.origin.get_or_init(|| origin);
        let mut measures = self.measures.borrow_mut();
        measures.delivery = Series::starting_at(origin);
        measures.renewal = Series::starting_at(origin);
        measures.lag = Series::starting_at(origin);
        measures.global_key.clear();
        measures.list_bytes = 0;
        spawn_local(self.clone().measure_cpu(origin));
    }

    async fn measure_pace(self: Rc<Self>, mut due: Moment) {
        let mut last = (self.clock.now(), cpu_used());
        loop {
            self.clock.sleep_until(due).await;
            let (now, mut measures) = (self.clock.now(), self.measures.borrow_mut());
            measures.lag.record(due, now);
            measures.pace.lag.record(now - due);
            if now - last.0 >= Duration::from_secs(1) {
                let (then, before) = std::mem::replace(&mut last, (now, cpu_used()));
                let (used, pace) = (last.1.saturating_sub(before), &mut measures.pace);
                pace.busiest = pace.busiest.max(used.div_duration_f64(now - then));
                pace.cpu_s += used.as_secs_f64();
            }
            due = due + LAG_INTERVAL;
        }
    }

    async fn measure_cpu(self: Rc<Self>, mut due: Moment) {
        self.clock.sleep_until(due).await;
        loop {
            let before = cpu_used();
            due = due + Duration::from_secs(1);
            self.clock.sleep_until(due).await;
            self.cpu
                .borrow_mut()
                .push(cpu_used().saturating_sub(before).as_secs_f64());
        }
    }
}

fn cpu_used() -> Duration {
    Usage::of(std::process::id()).unwrap_or_default().cpu
}

/// This generator's instances of one generation.
struct Cohort {
    instances: Vec<Rc<Instance>>,
    tasks: JoinSet<()>,
}

impl Cohort {
    fn new(world: &Rc<World>, generation: Generation) -> Self {
        let numbers =
            (world.part.index..world.fleet.shape.instances).step_by(world.part.of as usize);
        let roles = world.fleet.roles(generation, numbers);
        let instances = roles
            .into_iter()
            .map(|role| Rc::new(Instance::new(world.clone(), role)))
            .collect();
        Self {
            instances,
            tasks: JoinSet::new(),
        }
    }

    fn start(&mut self, at: Moment) {
        for instance in &self.instances {
            let instance = instance.clone();
            self.tasks.spawn_local(async move {
                instance.wait_until_due(at).await;
                // Boxed, so that the kilobytes of its state are not allocated for all at once.
                Box::pin(instance.run()).await;
            });
        }
    }

    fn kill(&mut self) -> anyhow::Result<()> {
        self.tasks.abort_all();
        self.instances
            .iter()
            .try_for_each(|instance| instance.lose_power())
            .context("cannot silence a socket")
    }
}
