//! Times how soon partitions are spread within one of even after workers come or go.
//!
//! It starts a cluster, and gives each worker a client and a session of its own. A change is timed from
//! just before its first request until the workers' programs hold every partition, evenly, and none is
//! recalled. Workers stop their work at once. It fails if a partition is ever held twice.
//!
//! ```sh
//! cargo build --release && cargo run --release --example rebalance -- target/release/tidewater
//! ```

use std::{
    collections::{BTreeMap, VecDeque},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use tidewater_client::{AssignOptions, Client, Config, Session};
use tidewater_cluster::{Cluster, Spec};
use tokio::{sync::watch, task::JoinHandle, time::timeout};

const TTL: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Args {
    /// The `tidewater` binary
    binary: PathBuf,
    #[arg(long, default_value_t = 5)]
    nodes: usize,
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(1..))]
    workers: u16,
    #[arg(long, default_value_t = 256)]
    partitions: u32,
    #[arg(long, default_value_t = 20)]
    rounds: usize,
}

/// What the workers' programs believe.
#[derive(Default)]
struct Beliefs {
    /// By partition, its worker's lease.
    owners: BTreeMap<u32, i64>,
    grants: usize,
    overlaps: usize,
}

struct Fleet {
    config: Config,
    partitions: u32,
    /// Oldest first.
    workers: VecDeque<(Session, JoinHandle<Result<()>>)>,
    beliefs: watch::Sender<Beliefs>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Join(usize),
    /// The workers release their partitions, and keep their sessions.
    Leave(usize),
    /// The workers' sessions end, as they do a TTL after a crash.
    Expire(usize),
}

#[tokio::main]
async fn main() -> Result<()> {
    use Change::*;
    let args = Args::parse();
    let mut cluster = Cluster::start(Spec::new(
        [args.binary.as_os_str(), "serve".as_ref()],
        args.nodes,
    ))?;
    cluster.wait_until_listening(PATIENCE)?;
    let mut fleet = Fleet {
        config: Config {
            timeout: PATIENCE,
            ..Config::new(cluster.endpoints())?
        },
        partitions: args.partitions,
        workers: VecDeque::new(),
        beliefs: watch::Sender::default(),
    };
    Client::new(fleet.config.clone())?.get("any").await?;
    let (time, grants) = fleet.time(Join(args.workers.into())).await?;
    println!("Start, with 2 s to gather: {time:.0?}, {grants} grants");
    let mut results: BTreeMap<Change, Vec<_>> = BTreeMap::new();
    for change in [Join(1), Leave(1), Join(1), Expire(1), Join(10), Expire(10)].repeat(args.rounds)
    {
        results
            .entry(change)
            .or_default()
            .push(fleet.time(change).await?);
    }
    for (change, mut runs) in results {
        runs.sort_unstable();
        let (median, longest) = (runs[runs.len() / 2].0, runs[runs.len() - 1].0);
        let moved = runs.iter().map(|run| run.1).max().unwrap_or(0);
        println!("{change:?}: median {median:.0?}, longest {longest:.0?}, at most {moved} moved");
    }
    Ok(())
}

impl Fleet {
    /// Returns how long the change took to settle, and how many partitions were granted.
    async fn time(&mut self, change: Change) -> Result<(Duration, usize)> {
        let (began, grants) = (Instant::now(), self.beliefs.borrow().grants);
        let _left = self.make(change).await?;
        let mut beliefs = self.beliefs.subscribe();
        let settled = timeout(PATIENCE, beliefs.wait_for(|it| self.is_even(it))).await??;
        ensure!(settled.overlaps == 0, "a partition was held twice");
        Ok((began.elapsed(), settled.grants - grants))
    }

    /// Returns the sessions of the workers that have gone.
    async fn make(&mut self, change: Change) -> Result<Vec<Session>> {
        let mut gone = Vec::new();
        match change {
            Change::Join(count) => {
                let open = async |_| Client::new(self.config.clone())?.session(TTL).await;
                for session in try_join_all((0..count).map(open)).await? {
                    let task =
                        tokio::spawn(work(session.clone(), self.partitions, self.beliefs.clone()));
                    self.workers.push_back((session, task));
                }
            }
            Change::Leave(count) => {
                for (session, task) in self.workers.drain(..count) {
                    task.abort();
                    gone.push(session);
                }
            }
            Change::Expire(count) => {
                gone.extend(self.workers.drain(..count).map(|(session, _)| session));
                let survives = |owner: i64| gone.iter().all(|it| it.id().0 != owner);
                (self.beliefs).send_modify(|it| it.owners.retain(|_, owner| survives(*owner)));
                try_join_all(gone.iter().map(Session::close)).await?;
            }
        }
        Ok(gone)
    }

    fn is_even(&self, beliefs: &Beliefs) -> bool {
        let mut held = BTreeMap::from_iter(self.workers.iter().map(|(it, _)| (it.id().0, 0)));
        for owner in beliefs.owners.values() {
            held.entry(*owner).and_modify(|count| *count += 1);
        }
        let even = self.partitions / self.workers.len() as u32;
        held.values().sum::<u32>() == self.partitions
            && held.values().all(|count| [even, even + 1].contains(count))
    }
}

async fn work(session: Session, partitions: u32, beliefs: watch::Sender<Beliefs>) -> Result<()> {
    let mut assignment = session
        .assign("ledger", AssignOptions::new(partitions))
        .await?;
    loop {
        let (partition, beliefs) = (assignment.next().await?, beliefs.clone());
        let own = (partition.number(), session.id().0);
        beliefs.send_modify(|it| {
            it.grants += 1;
            it.overlaps += usize::from(it.owners.insert(own.0, own.1).is_some());
        });
        tokio::spawn(async move {
            partition.recalled().await;
            beliefs.send_modify(|it| it.owners.retain(|number, owner| (*number, *owner) != own));
        });
    }
}
