//! Asks the peers, all at once, for what the checks on a change of members need to know.

use std::time::Duration;

use tidewater_wire::{Code, NodeId, Status, errors};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, timeout_at},
};

use super::shared::Shared;
use crate::{
    machine::{HistoryCheck, UrlCheck, UrlProbe},
    peer::Caller,
};

/// How long a member gets to fetch the last of its history. `etcdctl` waits 5 s in all.
const HISTORY_PATIENCE: Duration = Duration::from_secs(2);
const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// How long the voters get to answer at their peer URLs.
const PROBE_PATIENCE: Duration = Duration::from_secs(3);
const SUCCESSOR_RUNS_THERE: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: a cluster that was restored from this one runs at that peer URL, and this one would \
     stop for it; stop that node, and move its folders away",
);

impl Shared {
    /// Returns the version of the membership for which the check has passed.
    pub async fn check_history(&self, mut check: HistoryCheck) -> Result<u64, Status> {
        if check.missing(&self.store).is_none() {
            return Ok(check.version);
        }
        let deadline = Instant::now() + HISTORY_PATIENCE;
        let (answer, mut answers) = mpsc::channel(check.members.len());
        for &member in &check.members {
            let (store, peers, answer) = (self.store.clone(), self.peers.clone(), answer.clone());
            tokio::task::spawn_blocking(move || {
                let ask = || HistoryCheck::ask(&store, &peers, member);
                while answer.blocking_send(ask()).is_ok() {
                    std::thread::sleep(ASK_INTERVAL);
                }
            });
        }
        while check.missing(&self.store).is_some()
            && let Ok(Some(held)) = timeout_at(deadline, answers.recv()).await
        {
            check.handle_answer(held);
        }
        check.verdict(&self.store).map(|()| check.version)
    }

    pub async fn check_urls(&self, check: UrlCheck) -> Result<(), Status> {
        let (deadline, mut probing) = (Instant::now() + PROBE_PATIENCE, JoinSet::new());
        for (at, probe) in check.probes.iter().cloned().enumerate() {
            let peers = self.peers.clone();
            probing.spawn_blocking(move || (at, is_answered(&probe, &peers)));
        }
        let mut answers = vec![None; check.probes.len()];
        loop {
            if let Some(verdict) = check.verdict(&answers) {
                return verdict;
            }
            match timeout_at(deadline, probing.join_next()).await {
                Ok(Some(Ok((at, has_answered)))) => answers[at] = Some(has_answered),
                _ => (answers.iter_mut()).for_each(|answer| *answer = answer.or(Some(false))),
            }
        }
    }

    /// Refuses to give `owner` a URL that another member advertises while it also answers at its listed
    /// ones, as when it is listed by host name. The membership compares only the listed URLs.
    ///
    /// Also refuses a URL at which a successor runs, since every member would stop for it.
    pub async fn check_unused(&self, owner: NodeId, urls: &[String]) -> Result<(), Status> {
        let (membership, topology) = (
            self.store.membership(),
            self.consensus.topology.lock().clone(),
        );
        let rivals = (topology.iter().map(|listing| &listing.profile))
            .filter(|profile| profile.member != owner.0 && urls.contains(&profile.peer_url));
        let mut probing = JoinSet::new();
        for (incarnation, seat) in rivals.flat_map(|it| membership.incarnations(NodeId(it.member)))
        {
            if seat.peer_urls.iter().any(|url| urls.contains(url)) {
                continue;
            }
            let (peers, urls) = (self.peers.clone(), seat.peer_urls.clone());
            let probe = UrlProbe { incarnation, urls };
            probing.spawn_blocking(move || {
                is_answered(&probe, &peers).then_some(errors::PEER_URL_EXISTS)
            });
        }
        for url in urls.iter().filter_map(|url| url.parse().ok()) {
            let (peers, identity) = (self.peers.clone(), self.store.identity());
            probing.spawn_blocking(move || {
                let found = peers.describe_as_stranger(&url)?;
                identity
                    .is_superseded_by(&found)
                    .then_some(SUCCESSOR_RUNS_THERE)
            });
        }
        let deadline = Instant::now() + PROBE_PATIENCE;
        while let Ok(Some(probed)) = timeout_at(deadline, probing.join_next()).await {
            if let Ok(Some(refusal)) = probed {
                return Err(refusal);
            }
        }
        Ok(())
    }

    /// The other members that are up, and that this member cannot dial.
    pub fn undialled_members(&self) -> Vec<NodeId> {
        let membership = self.store.membership();
        (self.undialled.lock()).members(&membership, self.store.member, self.now())
    }
}

/// Blocks until the incarnation has answered, or every URL has been tried.
fn is_answered(probe: &UrlProbe, peers: &Caller) -> bool {
    let urls = probe.urls.iter().filter_map(|url| url.parse().ok());
    let mut found = urls.filter_map(|url| peers.describe_as_stranger(&url));
    found.any(|it| it.incarnation == probe.incarnation)
}
