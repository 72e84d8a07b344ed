//! The cluster under test: one that the drill starts and may break, or one that it was given.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use tempfile::TempDir;
use tidewater_cluster::{Cluster, Spec, Usage};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::machine::Machine;
use super::pool::Pool;
use super::relay::Relay;
use super::slow_disk::{DiskSpeed, SlowDisk};
use super::{Status, dataset, security, wait_for};
use crate::DrillArgs;
use crate::access::{Access, Dialer};
use crate::clock::Clock;
use crate::workload::{Fault, Security, Workload};

/// A node may have gigabytes to load.
pub const OWN_START_LIMIT: Duration = Duration::from_secs(180);
const GIVEN_START_LIMIT: Duration = Duration::from_secs(10);
const STOP_LIMIT: Duration = Duration::from_secs(30);
const LIFE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Half of a slow commit's round trip.
const SLOW_PATH: Duration = Duration::from_millis(65);
const BAD_LINK: Duration = Duration::from_millis(850);
/// One way between any two nodes in `longer-path`, before its fault and after it.
const SHORTER_PATH: Duration = Duration::from_millis(20);
const LONGER_PATH: Duration = Duration::from_micros(32_500);

/// How long a node is paused, and how long it then runs, over and over.
#[derive(Clone, Copy)]
struct DutyCycle {
    paused: Duration,
    running: Duration,
}

const STARVATION: DutyCycle = DutyCycle {
    paused: Duration::from_millis(90),
    running: Duration::from_millis(10),
};
const STUTTER: DutyCycle = DutyCycle {
    paused: Duration::from_millis(800),
    running: Duration::from_millis(100),
};

pub struct Site {
    /// Starts every key. Empty on the drill's own cluster.
    pub prefix: String,
    pub may_compact: bool,
    /// Set once the prefix is known to hold nothing but the drill's keys.
    pub claimed: Cell<bool>,
    keep_data: bool,
    patience: Duration,
    kind: Kind,
    litter: RefCell<Vec<TempDir>>,
}

enum Kind {
    Own {
        spec: Box<Spec>,
        running: RefCell<Option<Box<Running>>>,
    },
    Given(Access),
}

struct Running {
    cluster: Cluster,
    security: Security,
    coordinator: Access,
    fleet: Access,
    paused: Vec<usize>,
    relay: Option<Relay>,
    /// By node, or empty. They come after `cluster`, which must be dropped first.
    slow_disks: Vec<SlowDisk>,
    _scratch: Option<TempDir>,
}

impl Site {
    pub fn new(args: &DrillArgs, machine: &Machine) -> anyhow::Result<Self> {
        let own = args.given.endpoints.is_empty();
        let site = Self {
            prefix: args.given.choose_prefix(),
            may_compact: own || args.given.allow_compaction,
            claimed: Cell::new(false),
            keep_data: own || args.given.keep_data,
            patience: args.timing.patience.unwrap_or(Duration::from_secs(1)),
            litter: RefCell::default(),
            kind: if own {
                Kind::Own {
                    spec: Box::new(own_spec(args, machine)?),
                    running: RefCell::default(),
                }
            } else {
                Kind::Given(args.given.access())
            },
        };
        ensure!(
            site.prefix != "/",
            "--prefix must name a folder of the drill's own, such as /drill/"
        );
        for &workload in &args.workloads {
            site.check_suits(workload, args)?;
        }
        Ok(site)
    }

    fn check_suits(&self, workload: Workload, args: &DrillArgs) -> anyhow::Result<()> {
        ensure!(
            self.may_compact || workload != Workload::CatchUp,
            "catch-up compacts the whole cluster: pass --allow-compaction if that is acceptable"
        );
        ensure!(
            self.is_own() || !matches!(workload, Workload::RollingRestart | Workload::Rebuild),
            "{workload} needs a cluster that the drill starts: run steady, and restart the nodes yourself"
        );
        ensure!(
            self.is_own() || workload != Workload::SlowNode,
            "slow-node needs a cluster that the drill starts: run blip, and slow a node yourself"
        );
        match &self.kind {
            Kind::Given(access) => match workload.security() {
                Security::Plain => {}
                Security::MutualTls => ensure!(
                    access.identity.is_some(),
                    "{workload} needs --cert and --key"
                ),
                Security::Password => ensure!(
                    access.login.is_some(),
                    "{workload} needs --user and --password"
                ),
            },
            Kind::Own { .. } => {
                let loses_a_voter = args.own.after_failover
                    || matches!(
                        workload,
                        Workload::TwoDown
                            | Workload::RollingRestart
                            | Workload::Rebuild
                            | Workload::SlowNode
                    )
                    || workload.fault().is_some_and(Fault::hits_minority);
                ensure!(
                    args.own.nodes >= 3 || !loses_a_voter,
                    "{workload} needs at least 3 nodes"
                );
            }
        }
        Ok(())
    }

    pub fn is_own(&self) -> bool {
        matches!(self.kind, Kind::Own { .. })
    }

    fn with_running<T>(&self, act: impl FnOnce(&mut Running) -> T) -> Option<T> {
        let Kind::Own { running, .. } = &self.kind else {
            return None;
        };
        running.borrow_mut().as_deref_mut().map(act)
    }

    /// Acts on the drill's own cluster, and does nothing to a given one.
    fn change(&self, act: impl FnOnce(&mut Running) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.with_running(act).unwrap_or(Ok(()))
    }

    /// Starts or mends the cluster, and returns connections to it once it serves.
    pub async fn prepare(
        &self,
        workload: Workload,
        clock: Clock,
    ) -> anyhow::Result<(Arc<Pool>, JoinSet<()>)> {
        if let Kind::Own { spec, running } = &self.kind {
            running
                .borrow_mut()
                .take_if(|running| !running.suits(workload));
            if running.borrow().is_none() {
                running.replace(Some(Box::new(Running::start(spec, workload)?)));
                if workload.security() == Security::Password {
                    let (pool, _monitors) = self.connect(clock).await?;
                    let (root, fleet) = security::require_passwords(&pool).await?;
                    self.with_running(|running| {
                        (running.coordinator.login, running.fleet.login) = (Some(root), Some(fleet))
                    });
                }
            }
        }
        self.mend()?;
        self.with_running(|running| {
            let delay = match workload {
                Workload::SlowCommits => SLOW_PATH,
                Workload::LongerPath => SHORTER_PATH,
                _ => Duration::ZERO,
            };
            if let Some(relay) = &running.relay {
                relay.delay_all(delay);
                relay.cut_traffic_to(None);
            }
        });
        self.connect(clock).await
    }

    /// Kills the leader, and starts it again once another leads.
    pub async fn fail_over(&self, clock: Clock) -> anyhow::Result<(Arc<Pool>, JoinSet<()>)> {
        let (pool, _monitors) = self.connect(clock).await?;
        let leader = pool.leader().context("there is no leader to fail")?;
        self.change(|Running { cluster, .. }| Ok(cluster.kill(leader)?))?;
        let is_replaced = wait_for(OWN_START_LIMIT, async || {
            Ok(pool.leader().is_some_and(|next| next != leader))
        });
        ensure!(is_replaced.await?, "the killed leader was never replaced");
        self.mend()?;
        self.connect(clock).await
    }

    async fn connect(&self, clock: Clock) -> anyhow::Result<(Arc<Pool>, JoinSet<()>)> {
        let access = self.access(|running| &running.coordinator);
        let (pool, monitors) = Pool::start(Dialer::new(&access)?, clock, self.patience);
        // Some of a given cluster's nodes may be down on purpose.
        let (limit, needed) = if self.is_own() {
            (OWN_START_LIMIT, access.endpoints.len())
        } else {
            (GIVEN_START_LIMIT, 1)
        };
        let serving = wait_for(limit, async || {
            Ok(pool.serving(&self.prefix).await >= needed)
        });
        ensure!(
            self.while_alive(serving).await?,
            "the cluster at {} does not serve: {}",
            access.endpoints.join(","),
            pool.last_failure()
        );
        pool.forget_past();
        Ok((pool, monitors))
    }

    fn access(&self, pick: impl FnOnce(&Running) -> &Access) -> Access {
        match &self.kind {
            Kind::Given(access) => access.clone(),
            Kind::Own { .. } => self
                .with_running(|running| pick(running).clone())
                .expect("it was prepared"),
        }
    }

    pub fn fleet_access(&self) -> Access {
        self.access(|running| &running.fleet)
    }

    /// Runs `work`, but fails at once if a node crashes.
    pub async fn while_alive<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let mut work = Box::pin(work);
        loop {
            let outcome = tokio::time::timeout(LIFE_CHECK_INTERVAL, &mut work).await;
            self.change(|running| Ok(running.cluster.check_alive()?))?;
            if let Ok(outcome) = outcome {
                return outcome;
            }
        }
    }

    pub fn inflict(&self, fault: Fault, pool: &Pool) -> anyhow::Result<()> {
        self.change(
            |Running {
                 cluster,
                 paused,
                 relay,
                 ..
             }| {
                let leader = || pool.leader().context("there is no leader to fail");
                let relay = || relay.as_ref().expect("the workload has a relay");
                match fault {
                    Fault::KillAll => cluster.cut_power(&cluster.nodes().collect::<Vec<_>>())?,
                    Fault::KillLeader => {
                        let replicas = cluster.nodes().skip(cluster.spec().voters).step_by(5);
                        cluster.kill_together(&replicas.chain([leader()?]).collect::<Vec<_>>())?;
                    }
                    Fault::DelayLeader => relay().delay_one(leader()?, BAD_LINK),
                    Fault::CutTrafficToLeader => relay().cut_traffic_to(Some(leader()?)),
                    Fault::LengthenPaths => relay().delay_all(LONGER_PATH),
                    // `stutter_leader` runs for as long as this fault lasts.
                    Fault::StutterLeader => {}
                    Fault::PauseFollowers => {
                        for node in spare_followers(cluster, leader()?) {
                            paused.push(node);
                            cluster.pause(node)?;
                        }
                    }
                    Fault::PauseLeader => {
                        let leader = leader()?;
                        paused.push(leader);
                        cluster.pause(leader)?;
                    }
                }
                Ok(())
            },
        )
    }

    /// Lets a follower run for only a tenth of the time, until the future is dropped.
    pub async fn starve_follower(&self, pool: &Pool) -> anyhow::Result<Infallible> {
        let node = usize::from(pool.leader().context("there is no leader")? == 0);
        self.pause_repeatedly(node, STARVATION).await
    }

    /// Makes the present leader stutter, also once it has been replaced, until the future is dropped.
    pub async fn stutter_leader(&self, pool: &Pool) -> anyhow::Result<Infallible> {
        let leader = pool.leader().context("there is no leader to fail")?;
        self.pause_repeatedly(leader, STUTTER).await
    }

    async fn pause_repeatedly(&self, node: usize, cycle: DutyCycle) -> anyhow::Result<Infallible> {
        let _resume = scopeguard::guard((), |()| {
            self.with_running(|running| running.cluster.resume(node));
        });
        loop {
            self.change(|running| Ok(running.cluster.pause(node)?))?;
            sleep(cycle.paused).await;
            self.change(|running| Ok(running.cluster.resume(node)?))?;
            sleep(cycle.running).await;
        }
    }

    /// For the nodes that are started from now on.
    pub fn slow_the_disks(&self, speed: DiskSpeed) -> anyhow::Result<()> {
        self.change(
            |Running {
                 cluster,
                 slow_disks,
                 ..
             }| {
                let create =
                    |node| SlowDisk::create(&cluster.name(node), &cluster.data_dir(node), speed);
                let with_disks = cluster.nodes().filter(|&node| !cluster.is_edge(node));
                *slow_disks = with_disks.map(create).collect::<anyhow::Result<_>>()?;
                Ok(())
            },
        )
    }

    pub fn evict_files(&self) -> anyhow::Result<()> {
        self.change(|Running { cluster, .. }| {
            let mut nodes = cluster.nodes();
            Ok(nodes.try_for_each(|node| cluster.evict_files(node))?)
        })
    }

    /// Kills a follower and starts it with an empty folder. Returns its number.
    pub fn wipe_follower(&self, pool: &Pool) -> anyhow::Result<usize> {
        let leader = pool.leader().context("there is no leader")?;
        let node = usize::from(leader == 0);
        self.change(|Running { cluster, .. }| {
            cluster.kill(node)?;
            // Freeing gigabytes would stall the disk that the other nodes share.
            let aside = TempDir::new_in(cluster.dir())?;
            std::fs::rename(cluster.data_dir(node), aside.path().join("wiped"))?;
            self.delete_later(aside);
            Ok(cluster.restart(node)?)
        })?;
        Ok(node)
    }

    /// Kills as many followers as can be spared.
    pub fn leave_bare_majority(&self, pool: &Pool) -> anyhow::Result<()> {
        self.change(|Running { cluster, .. }| {
            let leader = pool.leader().context("there is no leader")?;
            Ok(cluster.kill_together(&spare_followers(cluster, leader))?)
        })
    }

    /// Sends one of the drill's own nodes SIGTERM, and returns its name once it has exited cleanly.
    pub async fn stop(&self, node: usize) -> anyhow::Result<String> {
        let (name, process) = self
            .with_running(|Running { cluster, .. }| (cluster.name(node), cluster.ask_to_stop(node)))
            .context("the cluster is not the drill's own")?;
        let mut process = process?;
        let exited = wait_for(STOP_LIMIT, async || Ok(process.exit_status()?.is_some()));
        ensure!(
            exited.await?,
            "{name} still runs {STOP_LIMIT:?} after SIGTERM"
        );
        let status = process.wait()?;
        // etcd ends by sending itself the signal.
        let is_clean = status.success() || status.signal() == Some(Signal::TERM.as_raw());
        ensure!(is_clean, "{name} stopped with {status}");
        Ok(name)
    }

    /// Keeps a folder until the drill ends.
    pub fn delete_later(&self, folder: TempDir) {
        self.litter.borrow_mut().push(folder);
    }

    /// Wakes and restarts whatever a fault took down.
    pub fn mend(&self) -> anyhow::Result<()> {
        self.change(
            |Running {
                 cluster,
                 paused,
                 slow_disks,
                 ..
             }| {
                paused.drain(..).try_for_each(|node| cluster.resume(node))?;
                for node in cluster.nodes() {
                    match (cluster.pid(node), slow_disks.get(node)) {
                        (Some(_), _) => {}
                        (None, None) => cluster.restart(node)?,
                        (None, Some(disk)) => {
                            cluster.restart_as(node, disk.wrap(&cluster.command(node)))?
                        }
                    }
                }
                Ok(())
            },
        )
    }

    /// Each of the drill's own nodes, by name, with its process and what that has used.
    pub fn usage(&self) -> Vec<(String, Option<(u32, Usage)>)> {
        let usage = |Running { cluster, .. }: &mut Running| {
            cluster
                .nodes()
                .map(|node| {
                    (
                        cluster.name(node),
                        cluster.pid(node).zip(cluster.usage(node)),
                    )
                })
                .collect()
        };
        self.with_running(usage).unwrap_or_default()
    }

    pub async fn clean_up(&self, clock: Clock, status: &Status) -> anyhow::Result<()> {
        if self.keep_data || !self.claimed.get() {
            return Ok(());
        }
        status.announce(format!("deleting {}", self.prefix));
        // Writes that were on their way when the run was cut short should land first.
        sleep(LIFE_CHECK_INTERVAL).await;
        let (pool, _monitors) = self.connect(clock).await?;
        dataset::delete_own(&pool, &self.prefix).await
    }
}

/// As many followers as the cluster can lose and still have a majority.
fn spare_followers(cluster: &Cluster, leader: usize) -> Vec<usize> {
    let voters = cluster.spec().voters;
    let followers = (0..voters).filter(|&node| node != leader);
    followers.take((voters - 1) / 2).collect()
}

fn own_spec(args: &DrillArgs, machine: &Machine) -> anyhow::Result<Spec> {
    let command: Vec<OsString> = match &args.own.server {
        Some(command) => command.split_whitespace().map(Into::into).collect(),
        None => vec![std::env::current_exe()?.into(), "serve".into()],
    };
    Ok(Spec {
        replicas: args.own.replicas.into(),
        edges: args.own.edges.into(),
        cores: machine.node_cores.clone(),
        dir: args.own.data_dir.clone(),
        ..Spec::new(command, args.own.nodes.into())
    })
}

impl Running {
    fn suits(&self, workload: Workload) -> bool {
        self.security == workload.security()
            && self.relay.is_some() == workload.delays_peers()
            && self.slow_disks.is_empty()
    }

    fn start(spec: &Spec, workload: Workload) -> anyhow::Result<Self> {
        let security = workload.security();
        let mut spec = Spec {
            client_tls: security == Security::MutualTls,
            ..spec.clone()
        };
        // Passwords and certificates last one run, so a kept folder must not depend on them.
        let scratch = match (&spec.dir, security) {
            (_, Security::Plain) => None,
            (Some(dir), _) => {
                Some(std::fs::create_dir_all(dir).and_then(|()| TempDir::new_in(dir))?)
            }
            (None, _) => Some(TempDir::with_prefix("tidewater-")?),
        };
        spec.dir = scratch
            .as_ref()
            .map(|scratch| scratch.path().to_owned())
            .or(spec.dir);
        let mut cluster = Cluster::create(spec)?;
        let mut coordinator = Access {
            endpoints: cluster.endpoints(),
            ..Access::default()
        };
        if security == Security::MutualTls {
            security::require_certificates(&mut cluster, &mut coordinator)?;
        }
        let relay = workload
            .delays_peers()
            .then(|| Relay::insert(&mut cluster))
            .transpose()?;
        cluster.nodes().try_for_each(|node| cluster.restart(node))?;
        let mut fleet = coordinator.clone();
        if cluster.nodes().len() > cluster.spec().voters {
            fleet.endpoints.drain(..cluster.spec().voters);
        }
        Ok(Self {
            cluster,
            security,
            coordinator,
            fleet,
            paused: Vec::new(),
            relay,
            slow_disks: Vec::new(),
            _scratch: scratch,
        })
    }
}
