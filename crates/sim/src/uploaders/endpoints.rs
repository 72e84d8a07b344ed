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
use tidewater_backup::{Pieces, Source};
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

/// The cluster as it stands during one turn of the uploaders. Seconds count from the run's start.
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
}

impl Scene {
    pub fn advance(&mut self, seconds: u64, serving: Vec<Option<Arc<Store>>>) {
        self.began_seconds = std::mem::replace(&mut self.seconds, seconds);
        let is_current =
            |store: &Arc<Store>| store.applied() >= self.committed_by(store.cluster, seconds);
        self.stores = Vec::from_iter(serving.iter().map(|store| store.clone().filter(is_current)));
        for store in serving.iter().flatten() {
            let index = store
                .applied()
                .max(self.committed_by(store.cluster, seconds));
            self.committed.insert((store.cluster, seconds), index);
        }
    }

    pub fn committed_by(&self, cluster: ClusterId, seconds: u64) -> LogIndex {
        let last = self
            .committed
            .range((cluster, 0)..=(cluster, seconds))
            .next_back();
        last.map_or(LogIndex(0), |(_, index)| *index)
    }

    /// The second in which an entry committed. It stands in for the date, which simulated leaders do not write.
    fn date_of(&self, cluster: ClusterId, index: u64) -> Option<u64> {
        let mut seconds = self.committed.range((cluster, 0)..=(cluster, self.seconds));
        seconds
            .find(|(_, last)| last.0 >= index)
            .map(|(key, _)| key.1)
    }
}

pub struct Endpoints {
    pub scene: Rc<RefCell<Scene>>,
    pub luck: Arc<Mutex<Luck>>,
    /// `None` for a client of every node.
    pub machine: Option<usize>,
}

impl Endpoints {
    async fn reach(&self) -> Result<Arc<Store>> {
        let latency = self.luck.lock().latency();
        sleep(latency).await;
        let (scene, mut luck) = (self.scene.borrow(), self.luck.lock());
        let listed = self
            .machine
            .map_or(&scene.stores[..], |at| &scene.stores[at..=at]);
        let stores = Vec::from_iter(listed.iter().flatten());
        if stores.is_empty() || luck.strikes(50) {
            return Err(Error::Unavailable(LOG_BEHIND));
        }
        Ok(luck.dice.pick(&stores).clone())
    }
}

impl Source for Endpoints {
    async fn read_log(&self, request: ReadLogRequest) -> Result<ReadLogResponse> {
        let store = self.reach().await?;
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
        (log.began_seconds, log.ended_seconds) = (scene.began_seconds, scene.seconds);
        if request.saved_seconds > 0 {
            scene.reported.insert(request.saved_seconds);
        }
        Ok(log)
    }

    async fn snapshot(&self) -> Result<Pieces> {
        let image = self
            .reach()
            .await?
            .try_capture_whole()
            .ok_or(Error::Unavailable(LOG_BEHIND))?;
        let time = UNIX_EPOCH + Duration::from_secs(self.scene.borrow().seconds);
        let mut pieces = Vec::from_iter(Backup::new(image, time));
        pieces.pop_if(|_| self.luck.lock().strikes(20));
        Ok(stream::iter(pieces).map(Ok).boxed_local())
    }
}
