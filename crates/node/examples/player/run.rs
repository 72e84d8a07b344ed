//! Directs a run: fill the cluster, start a fleet, blip, inject the fault, and gather the evidence.

use std::{sync::atomic::Ordering::Relaxed, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidewater_host::uptime;

use crate::{
    checks::{Elections, Evidence},
    cluster::{Cluster, VoterProcess},
    fleet::{Record, Shared},
    interrupts::ensure_not_interrupted,
    options::Options,
    protocol::{Call, DeadLeases, Listing, VoterStatus},
    setup,
    threads::{POLL, pin_thread},
    usage::Usage,
    worker::{WORKER_THREAD, Worker},
    workload::Workload,
};

pub struct Outcome {
    pub evidence: Evidence,
    pub blip_at: Duration,
    pub voters: Vec<Figures>,
    pub player: Figures,
}

/// What was measured of one process. CPU is counted from the blip on.
#[derive(Default, Serialize)]
pub struct Figures {
    pub cores: Vec<usize>,
    pub led_at_blip: bool,
    /// From its start after the power cut until it served.
    pub replay_s: Option<f64>,
    #[serde(flatten)]
    pub usage: Usage,
}

/// `child_args` are the arguments with which this program is run again as a voter.
pub fn play(options: &Options, child_args: &[&str]) -> Result<Outcome> {
    options.validate()?;
    let shared = Shared::default();
    let mut director = Director::new(options, &shared, Cluster::start(options, child_args)?);
    pin_thread(&director.cluster.player_cores)?;
    ensure!(
        director.wait(Duration::ZERO, Director::is_serving)?,
        "the cluster did not start"
    );
    let mut workload = Workload::new(options);
    eprintln!("loading {} keys", options.data_keys());
    setup::prepare(&mut director.cluster.voters[0], &mut workload)?;

    let mut record = Record::default();
    let (blip_at, listing) = thread::scope(|scope| {
        let spawn = |number| {
            let (workload, shared, sockets) = (&workload, &shared, director.cluster.sockets());
            let work = move || Worker::new(number, workload, shared, sockets).run();
            let thread = thread::Builder::new().name(WORKER_THREAD.into());
            thread
                .spawn_scoped(scope, work)
                .expect("a thread can be started")
        };
        let workers: Vec<_> = (0..options.threads()).map(spawn).collect();
        let outcome = director.play_blip();
        shared.stop.store(true, Relaxed);
        for worker in workers {
            record.merge(worker.join().expect("a worker does not panic"));
        }
        outcome
    })?;
    let hashes = director.hashes_at_one_position()?;
    let evidence = Evidence {
        workload,
        record,
        listing,
        hashes,
        leases_probed: director.leases_probed,
        leases_early: director.leases_early,
        all_ended_at: director.all_ended_at(),
        elections: director.elections,
    };
    Ok(Outcome {
        evidence,
        blip_at,
        voters: director.voters,
        player: director.player,
    })
}

struct Director<'a> {
    options: &'a Options,
    shared: &'a Shared,
    cluster: Cluster,
    /// The number and latest status of each voter that should be running.
    statuses: Vec<(usize, VoterStatus)>,
    elections: Elections,
    voters: Vec<Figures>,
    player: Figures,
    next_sample: Duration,
    dead_leases: Option<DeadLeases>,
    /// Whether each voter's present process has been given the dead leases.
    is_watching: Vec<bool>,
    /// The highest counts that any voter has reported.
    leases_probed: u64,
    leases_early: u64,
    restarted_at: Option<Duration>,
}

impl<'a> Director<'a> {
    fn new(options: &'a Options, shared: &'a Shared, cluster: Cluster) -> Self {
        let figures = |cores: &[usize]| Figures {
            cores: cores.into(),
            ..Figures::default()
        };
        Self {
            options,
            shared,
            statuses: Vec::new(),
            elections: Elections::default(),
            voters: cluster
                .voters
                .iter()
                .map(|voter| figures(&voter.config.cores))
                .collect(),
            player: figures(&cluster.player_cores),
            cluster,
            next_sample: uptime() + Duration::from_secs(1),
            dead_leases: None,
            is_watching: vec![false; options.voters],
            leases_probed: 0,
            leases_early: 0,
            restarted_at: None,
        }
    }

    /// Returns the time of the blip, and what the store held at the end while the fleet still ran.
    fn play_blip(&mut self) -> Result<(Duration, Listing)> {
        let options = self.options;
        let is_up = self.wait(options.warm_up, |run| run.settled() == options.instances)?;
        ensure!(
            is_up,
            "only {} instances of the first fleet started within --patience",
            self.settled()
        );
        let blip_at = *self
            .shared
            .blip_at
            .get_or_init(|| uptime() + options.steady);
        self.wait_until(blip_at)?;
        self.sample();
        if let Some(leader) = self.leader() {
            self.voters[leader].led_at_blip = true;
        }
        if let Some(delay) = options.kill_leader_at.or(options.power_cut_at) {
            self.wait_until(blip_at + delay)?;
            self.inject_fault()?;
        }
        // If this gives up, the checks say what was left undone.
        self.wait(options.ramp.max(Duration::from_secs(options.ttl)), |run| {
            run.settled() == 2 * options.instances
                && run.all_ended_at().is_some()
                && run.is_serving()
        })?;
        self.sample();
        let voter = self.cluster.running().next().context("no voter is left")?;
        Ok((
            blip_at,
            voter
                .call(Call::List(()))?
                .listing
                .context("the voter sent no listing")?,
        ))
    }

    fn inject_fault(&mut self) -> Result<()> {
        self.wait(Duration::ZERO, |run| run.leader().is_some())?;
        let leader = self.leader().context("there is no leader to kill")?;
        self.sample();
        self.elections.expect_one();
        if self.options.power_cut_at.is_some() {
            eprintln!("cutting the power");
            self.cluster.cut_power()?;
            self.is_watching.fill(false);
            self.restarted_at = Some(uptime());
            self.cluster
                .voters
                .iter_mut()
                .try_for_each(VoterProcess::start)
        } else {
            eprintln!("killing the leader, voter {leader}");
            self.cluster.voters[leader].kill();
            Ok(())
        }
    }

    /// Polls until `is_done`. Returns false if that takes `--patience` longer than `expected`.
    fn wait(&mut self, expected: Duration, is_done: impl Fn(&Self) -> bool) -> Result<bool> {
        let deadline = uptime() + expected + self.options.patience;
        loop {
            self.poll()?;
            let done = is_done(self);
            if done || uptime() > deadline {
                return Ok(done);
            }
            thread::sleep(POLL);
        }
    }

    fn wait_until(&mut self, time: Duration) -> Result<()> {
        self.wait(time.saturating_sub(uptime()), |_| uptime() >= time)
            .map(drop)
    }

    fn poll(&mut self) -> Result<()> {
        self.read_statuses()?;
        self.collect_dead_leases();
        for &(number, status) in &self.statuses {
            self.leases_probed = self.leases_probed.max(status.expiry.probed);
            self.leases_early = self.leases_early.max(status.expiry.early);
            if !status.is_serving {
                continue;
            }
            if let Some(restarted_at) = self.restarted_at {
                self.voters[number]
                    .replay_s
                    .get_or_insert((uptime() - restarted_at).as_secs_f64());
            }
            if let Some(dead) = &self.dead_leases
                && !std::mem::replace(&mut self.is_watching[number], true)
            {
                self.cluster.voters[number].call(Call::WatchExpiry(dead.clone()))?;
            }
        }
        if uptime() >= self.next_sample {
            self.sample();
        }
        Ok(())
    }

    fn read_statuses(&mut self) -> Result<()> {
        ensure_not_interrupted()?;
        let statuses = self
            .cluster
            .running()
            .map(|voter| Ok((voter.config.number, voter.status()?)));
        self.statuses = statuses.collect::<Result<_>>()?;
        for (_, status) in &self.statuses {
            if status.is_leader {
                self.elections.note_leader(status.term);
            }
        }
        Ok(())
    }

    fn collect_dead_leases(&mut self) {
        let mut lists = self.shared.dead_leases.lock();
        if lists.len() as u64 == self.options.threads() {
            let mut leases = std::mem::take(&mut *lists).concat();
            leases.sort_unstable_by_key(|lease| lease.safe_until_us);
            self.dead_leases = Some(DeadLeases { leases });
        }
    }

    /// Prints the progress, and from the blip on reads each process's use of CPU and memory.
    fn sample(&mut self) {
        let now = uptime();
        self.next_sample = now + Duration::from_secs(1);
        let Some(elapsed) = self
            .shared
            .blip_at
            .get()
            .and_then(|&at| now.checked_sub(at))
        else {
            return eprintln!("before the blip: {} started", self.settled());
        };
        self.player.usage.sample(std::process::id(), now);
        for (voter, figures) in self.cluster.voters.iter().zip(&mut self.voters) {
            if let Some(pid) = voter.pid() {
                figures.usage.sample(pid, now);
            }
        }
        let ended = self
            .statuses
            .iter()
            .map(|(_, status)| status.expiry.ended)
            .min();
        let started = self.settled() - self.options.instances;
        eprintln!(
            "{:5.1} s: {started} started, {} dead leases ended",
            elapsed.as_secs_f64(),
            ended.unwrap_or(0)
        );
    }

    /// The running voters' hashes, or `None` if they never come to rest at one position. The lease
    /// clock keeps moving the hash, so this takes two equal readings between two of its entries.
    fn hashes_at_one_position(&mut self) -> Result<Option<Vec<u64>>> {
        let deadline = uptime() + self.options.patience;
        let mut previous = Vec::new();
        while uptime() < deadline {
            self.read_statuses()?;
            let readings: Vec<_> = self
                .statuses
                .iter()
                .map(|(_, status)| (status.position, status.hash))
                .collect();
            let (first, _) = readings[0];
            let is_level = readings.iter().all(|(position, _)| *position == first);
            if is_level && first.applied == first.committed && readings == previous {
                return Ok(Some(readings.into_iter().map(|(_, hash)| hash).collect()));
            }
            previous = readings;
            thread::sleep(Duration::from_millis(1));
        }
        Ok(None)
    }

    fn settled(&self) -> u64 {
        self.shared.settled.load(Relaxed)
    }

    fn leader(&self) -> Option<usize> {
        let leaders = self.statuses.iter().filter(|(_, status)| status.is_leader);
        leaders
            .max_by_key(|(_, status)| status.term)
            .map(|&(number, _)| number)
    }

    fn is_serving(&self) -> bool {
        self.leader().is_some() && self.statuses.iter().all(|(_, status)| status.is_serving)
    }

    /// When the last dead lease ended on the slowest running voter, if it has.
    fn all_ended_at(&self) -> Option<Duration> {
        let mut times = self
            .statuses
            .iter()
            .map(|(_, status)| status.expiry.all_ended_at_us);
        times
            .try_fold(0, |latest, at| Some(at?.max(latest)))
            .map(Duration::from_micros)
    }
}
