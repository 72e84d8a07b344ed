//! Answers uploaders' calls from the simulated nodes, as the server would.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_backup::{NodeIdentity, Pieces, Source};
use tidewater_client::{Error, Result};
use tidewater_node::{
    Backup,
    machine::{LOG_BEHIND, LOG_DISCONTINUED, Store},
};
use tidewater_wire::{
    ClusterId, LogIndex,
    operatorpb::{ReadLogRequest, ReadLogResponse},
};
use tokio::time::sleep;

use super::bucket::Luck;

/// The cluster as it stands during one turn of the uploaders. Its seconds are true ones, since 1970.
#[derive(Default)]
pub struct Scene {
    pub seconds: u64,
    /// Of the turn before, in which every call counts as having begun.
    began_seconds: u64,
    /// By machine: a node that serves, and has applied all that was committed a turn ago.
    pub stores: Vec<Option<Arc<Store>>>,
    /// The last entry that each cluster had committed by the end of each second.
    pub committed: BTreeMap<(ClusterId, u64), LogIndex>,
    /// The seconds that uploaders have reported as restorable, and that are yet to be checked.
    pub reported: BTreeSet<u64>,
    /// Set before a takeover, which may leave too few machines to outvote a wrong clock.
    pub nodes_keep_true_time: bool,
    pub leader: Option<usize>,
    /// The machine whose wall clock is wrong, and by how many seconds it is ahead.
    pub wrong_clock: Option<(usize, i64)>,
    /// How far ahead the leader's clock was for a cluster's entries up to each index.
    leaders_errors: BTreeMap<(ClusterId, LogIndex), i64>,
    /// By machine, its clock's error, and since which second its node has served with that.
    steady: BTreeMap<usize, (i64, u64)>,
}

impl Scene {
    fn clock_error(&self, machine: Option<usize>) -> i64 {
        let wrong = self
            .wrong_clock
            .filter(|it| Some(it.0) == machine && !self.nodes_keep_true_time);
        wrong.map_or(0, |(_, seconds)| seconds)
    }

    /// What `machine`'s clock makes of the true `seconds`.
    pub fn by_clock_of(&self, machine: usize, seconds: u64) -> u64 {
        seconds.saturating_add_signed(self.clock_error(Some(machine)))
    }

    pub fn advance(&mut self, seconds: u64, serving: Vec<Option<Arc<Store>>>) {
        self.began_seconds = std::mem::replace(&mut self.seconds, seconds);
        let is_current =
            |store: &Arc<Store>| store.applied() >= self.committed_by(store.cluster, seconds);
        self.stores = Vec::from_iter(serving.iter().map(|store| store.clone().filter(is_current)));
        for (machine, store) in serving.iter().enumerate() {
            let now = (self.clock_error(Some(machine)), seconds);
            let steady = self.steady.entry(machine).or_insert(now);
            if store.is_none() || steady.0 != now.0 {
                *steady = now;
            }
        }
        for store in serving.iter().flatten() {
            let index = store
                .applied()
                .max(self.committed_by(store.cluster, seconds));
            self.committed.insert((store.cluster, seconds), index);
            let error = self.clock_error(self.leader);
            (self.leaders_errors.entry((store.cluster, index))).or_insert(error);
        }
    }

    pub fn committed_by(&self, cluster: ClusterId, seconds: u64) -> LogIndex {
        let last = self
            .committed
            .range((cluster, 0)..=(cluster, seconds))
            .next_back();
        last.map_or(LogIndex(0), |(_, index)| *index)
    }

    /// The second in which an entry committed, by its leader's clock. It stands in for the date, which
    /// simulated leaders do not write.
    fn date_of(&self, cluster: ClusterId, index: u64) -> Option<u64> {
        let mut seconds = self.committed.range((cluster, 0)..=(cluster, self.seconds));
        let ((_, second), _) = seconds.find(|(_, last)| last.0 >= index)?;
        let mut errors = self.leaders_errors.range((cluster, LogIndex(index))..);
        Some(second.saturating_add_signed(*errors.next()?.1))
    }
}

#[derive(Clone)]
pub struct Endpoints {
    pub scene: Rc<RefCell<Scene>>,
    pub luck: Arc<Mutex<Luck>>,
    /// `None` for a client of every node.
    pub machine: Option<usize>,
}

impl Endpoints {
    async fn reach(&self) -> Result<(usize, Arc<Store>)> {
        let latency = self.luck.lock().latency();
        sleep(latency).await;
        let (scene, mut luck) = (self.scene.borrow(), self.luck.lock());
        let listed = self.machine.map_or(0..scene.stores.len(), |at| at..at + 1);
        let stores = Vec::from_iter(listed.filter_map(|at| Some((at, scene.stores[at].clone()?))));
        if stores.is_empty() || luck.strikes(50) {
            return Err(Error::Unavailable(LOG_BEHIND));
        }
        Ok(luck.dice.pick(&stores))
    }
}

impl Source for Endpoints {
    async fn read_log(&self, request: ReadLogRequest) -> Result<ReadLogResponse> {
        let (machine, store) = self.reach().await?;
        let max_bytes = self.luck.lock().dice.size(2000..=200_000) as usize;
        let exported = store.export_log(request.after, &store.export_end(), max_bytes);
        let mut log = exported.map_err(|status| match status.is(&LOG_DISCONTINUED) {
            true => Error::Rejected(status),
            false => Error::Unavailable(status),
        })?;
        let mut scene = self.scene.borrow_mut();
        let first = request.after.unwrap_or_default().index + 1;
        for (index, entry) in (first..).zip(&mut log.entries) {
            entry.date_seconds = scene.date_of(store.cluster, index);
        }
        log.began_seconds = scene.by_clock_of(machine, scene.began_seconds);
        log.ended_seconds = scene.by_clock_of(machine, scene.seconds);
        log.steady_seconds = Some(scene.seconds - scene.steady[&machine].1 + 1);
        if request.saved_seconds > 0 {
            scene.reported.insert(request.saved_seconds);
        }
        Ok(log)
    }

    fn with_timeout(&self, _: Duration) -> Self {
        self.clone()
    }

    async fn snapshot(&self) -> Result<Pieces> {
        let (machine, store) = self.reach().await?;
        let image = (store.try_capture_whole()).ok_or(Error::Unavailable(LOG_BEHIND))?;
        let scene = self.scene.borrow();
        let time = UNIX_EPOCH + Duration::from_secs(scene.by_clock_of(machine, scene.seconds));
        let mut pieces = Vec::from_iter(Backup::new(image, time));
        pieces.pop_if(|_| self.luck.lock().strikes(20));
        Ok(stream::iter(pieces).map(Ok).boxed_local())
    }

    async fn identify(&self) -> Result<NodeIdentity> {
        let (machine, store) = self.reach().await?;
        Ok(NodeIdentity {
            id: store.member.0,
            is_leader: self.scene.borrow().leader == Some(machine),
        })
    }

    async fn count_voters(&self) -> Result<usize> {
        Ok(self.reach().await?.1.membership().voters().count())
    }
}
