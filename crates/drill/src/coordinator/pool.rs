//! The coordinator's connections: one to each node that answers, and a watch on who leads.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use parking_lot::Mutex;
use prost::Message;
use rand::seq::IteratorRandom;
use tidewater_wire::{Code, KeyRange, Method, Status, errors, frame, pb};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::access::{self, Backoff, Dialer, Link};
use crate::check::{Election, NodeLife};
use crate::clock::Clock;
use crate::evidence::Failures;
use crate::requests;

const MONITOR_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than etcd's own 7 s, so that a node that can say why it failed gets to.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(10);
const CALL_LIMIT: Duration = Duration::from_secs(60);
const NO_NODE: Status = Status::constant(Code::Unavailable, "no node answers");
const NO_ANSWER: Status = Status::constant(Code::Unavailable, "a call got no answer");
const CLOSED: Status = Status::constant(Code::Unavailable, "the node closed the connection");

pub struct Pool {
    pub dialer: Dialer,
    clock: Clock,
    state: Mutex<State>,
}

struct State {
    nodes: Vec<Node>,
    lives: Vec<NodeLife>,
    term: u64,
    elections: Vec<Election>,
    failures: Failures,
    last_failure: Status,
}

#[derive(Clone, Default)]
struct Node {
    link: Option<Arc<Link>>,
    has_leader: bool,
    is_healthy: bool,
    leads_term: Option<u64>,
}

impl Pool {
    /// The pool works until the set of tasks is dropped.
    pub fn start(dialer: Dialer, clock: Clock, patience: Duration) -> (Arc<Self>, JoinSet<()>) {
        let nodes = dialer.endpoints.len();
        let state = State {
            nodes: vec![Node::default(); nodes],
            lives: vec![NodeLife::default(); nodes],
            term: 0,
            elections: Vec::new(),
            failures: Failures::default(),
            last_failure: NO_NODE,
        };
        let pool = Arc::new(Self {
            dialer,
            clock,
            state: Mutex::new(state),
        });
        let monitors = (0..nodes)
            .map(|node| pool.clone().keep_connected(node, patience))
            .collect();
        (pool, monitors)
    }

    async fn keep_connected(self: Arc<Self>, node: usize, patience: Duration) {
        loop {
            let Err(failure) = self.monitor(node, patience).await;
            let link = {
                let mut state = self.state.lock();
                state.last_failure = failure;
                std::mem::take(&mut state.nodes[node]).link
            };
            // Calls that wait on a frozen node now fail, and move to another.
            link.inspect(|link| link.cut());
            sleep(MONITOR_INTERVAL / 2).await;
        }
    }

    async fn monitor(&self, node: usize, patience: Duration) -> Result<Infallible, Status> {
        // A connection apart, so that a probe never queues behind our own bulk load.
        let (work, probes) = (
            Arc::new(self.dialer.connect(node).await?),
            self.dialer.connect(node).await?,
        );
        for link in [&*work, &probes] {
            link.probe(patience).await?;
            timeout(ATTEMPT_LIMIT, link.log_in())
                .await
                .map_err(|_| NO_ANSWER)??;
        }
        self.state.lock().nodes[node].link = Some(work.clone());
        while !work.is_closed() {
            let status = timeout(patience, probes.call(Method::Status, &pb::StatusRequest {}));
            let (status, alive) = tokio::join!(status, probes.probe(patience));
            self.state.lock().nodes[node].is_healthy = alive?;
            if !probes.is_closed() {
                self.state.lock().lives[node].answers.push(self.clock.now());
            }
            match status {
                Ok(Ok(status)) => self.observe(node, &status),
                Ok(Err(failure)) => self.state.lock().last_failure = failure,
                Err(_) => {}
            }
            sleep(MONITOR_INTERVAL).await;
        }
        Err(CLOSED)
    }

    fn observe(&self, node: usize, status: &pb::StatusResponse) {
        let (mut state, term, has_leader) =
            (self.state.lock(), status.raft_term, status.leader != 0);
        let leads = has_leader
            && status
                .header
                .is_some_and(|header| header.member_id == status.leader);
        state.nodes[node].has_leader = has_leader;
        state.nodes[node].leads_term = leads.then_some(term);
        if leads {
            state.lives[node].last_led = Some(self.clock.now());
        }
        if has_leader && term > state.term {
            state.term = term;
            state.elections.push(Election {
                term,
                at: self.clock.now(),
            });
        }
    }

    /// How many nodes know a leader and answer a linearizable read under `prefix`.
    pub async fn serving(&self, prefix: &str) -> usize {
        let nodes = self.state.lock().nodes.clone();
        let read = &requests::get(KeyRange::Key(format!("{prefix}health").into()));
        let serves = |node: Node| async move {
            let link = node.link.filter(|_| node.has_leader)?;
            let reply = timeout(ATTEMPT_LIMIT, link.call_raw(Method::Range, read))
                .await
                .unwrap_or(Err(NO_ANSWER));
            reply.map_err(|failure| self.note(failure)).ok()
        };
        join_all(nodes.into_iter().map(serves))
            .await
            .into_iter()
            .flatten()
            .count()
    }

    /// A node at random, and if possible one that knows a leader and says that it serves.
    fn pick(&self) -> Result<(usize, Arc<Link>), Status> {
        let state = self.state.lock();
        let among = |need_leader: bool| {
            let nodes = state
                .nodes
                .iter()
                .enumerate()
                .filter(|(_, node)| (node.has_leader && node.is_healthy) || !need_leader);
            nodes
                .filter_map(|(place, node)| Some((place, node.link.as_ref()?)))
                .choose(&mut rand::rng())
        };
        let (place, link) = among(true).or_else(|| among(false)).ok_or(NO_NODE)?;
        Ok((place, link.clone()))
    }

    /// Runs `job` on a connection of its own, until it fails or the pool gives that node up.
    ///
    /// A node stops reading a connection that has too many writes queued, which stalls its streams.
    pub async fn apart<Job: Future<Output = Result<Infallible, Status>>>(
        &self,
        job: impl FnOnce(Link) -> Job,
    ) -> Result<Infallible, Status> {
        let (place, shared) = self.pick()?;
        let given_up = async {
            while !shared.is_closed() {
                sleep(MONITOR_INTERVAL / 10).await;
            }
        };
        let work = async {
            let link = self.dialer.connect(place).await?;
            link.log_in().await?;
            job(link).await
        };
        tokio::select! {
            outcome = work => outcome,
            () = given_up => Err(CLOSED),
        }
    }

    /// Repeats the request on other nodes until one answers, so it may take effect twice.
    pub async fn call_raw(&self, method: Method, request: &impl Message) -> Result<Bytes, Status> {
        let framed = frame::encode(request);
        let (started, mut backoff) = (Instant::now(), Backoff::default());
        loop {
            let attempt = async {
                self.pick()?
                    .1
                    .attempt_logged_in(method, framed.clone())
                    .await
            };
            match timeout(ATTEMPT_LIMIT, attempt)
                .await
                .unwrap_or(Err(NO_ANSWER))
            {
                Err(failure) if is_passing(&failure) && started.elapsed() < CALL_LIMIT => {
                    self.note(failure.clone());
                    backoff.wait(&failure).await;
                }
                outcome => return outcome,
            }
        }
    }

    pub async fn call<Reply: Message + Default>(
        &self,
        method: Method,
        request: &impl Message,
    ) -> Result<Reply, Status> {
        access::decode(self.call_raw(method, request).await?)
    }

    pub async fn compact(&self, revision: i64) -> Result<(), Status> {
        self.ensure(
            Method::Compact,
            &requests::compact(revision),
            &errors::COMPACTED,
        )
        .await
    }

    pub async fn revoke(&self, id: i64) -> Result<(), Status> {
        self.ensure(
            Method::LeaseRevoke,
            &pb::LeaseRevokeRequest { id },
            &errors::LEASE_NOT_FOUND,
        )
        .await
    }

    /// A repeat of a call that did take effect fails with `already_done`.
    async fn ensure(
        &self,
        method: Method,
        request: &impl Message,
        already_done: &Status,
    ) -> Result<(), Status> {
        match self.call_raw(method, request).await {
            Err(failure) if !failure.is(already_done) => Err(failure),
            _ => Ok(()),
        }
    }

    pub fn note(&self, failure: Status) {
        let mut state = self.state.lock();
        state.failures.note(&failure);
        state.last_failure = failure;
    }

    /// The place of the leader among the endpoints.
    pub fn leader(&self) -> Option<usize> {
        let state = self.state.lock();
        state
            .nodes
            .iter()
            .position(|node| node.leads_term == Some(state.term))
    }

    /// Begins a run: what happened while the cluster started is none of its business.
    pub fn forget_past(&self) {
        let mut state = self.state.lock();
        state.elections.clear();
        state.failures = Failures::default();
    }

    pub fn lives(&self) -> Vec<NodeLife> {
        self.state.lock().lives.clone()
    }

    pub fn elections(&self) -> Vec<Election> {
        self.state.lock().elections.clone()
    }

    pub fn failures(&self) -> Failures {
        self.state.lock().failures.clone()
    }

    pub fn last_failure(&self) -> Status {
        self.state.lock().last_failure.clone()
    }
}

fn is_passing(failure: &Status) -> bool {
    matches!(
        failure.code,
        Code::Unavailable | Code::DeadlineExceeded | Code::Cancelled
    ) || failure.is(&errors::TOO_MANY_REQUESTS)
}
