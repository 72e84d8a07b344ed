//! Choosing a node.
//!
//! Each client shuffles the endpoints for itself, which spreads a fleet evenly. A node that has
//! asked the client to stay away is passed over until then, and the others are not.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use rand::seq::SliceRandom;
use tidewater_wire::{Code, Status};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use crate::{
    client::NO_ANSWER,
    link::probe,
    transport::{Connection, Endpoint, Options},
};

/// A silent endpoint gets this head start before the next one is dialled beside it.
const DIAL_STAGGER: Duration = Duration::from_millis(500);
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Dialler {
    pub options: Options,
    /// In the order to try them. The one in use is last.
    nodes: Mutex<Vec<Node>>,
}

struct Node {
    endpoint: Endpoint,
    not_before: Instant,
}

impl Dialler {
    pub fn new(mut endpoints: Vec<Endpoint>, options: Options) -> Self {
        endpoints.shuffle(&mut rand::rng());
        let not_before = Instant::now();
        let nodes = endpoints.into_iter().map(|endpoint| Node {
            endpoint,
            not_before,
        });
        Self {
            options,
            nodes: Mutex::new(nodes.collect()),
        }
    }

    fn nodes(&self) -> MutexGuard<'_, Vec<Node>> {
        self.nodes.lock().unwrap()
    }

    /// Does not dial `endpoint` again before `until`.
    pub fn defer(&self, endpoint: &Endpoint, until: Instant) {
        let mut nodes = self.nodes();
        for node in nodes.iter_mut().filter(|node| node.endpoint == *endpoint) {
            node.not_before = node.not_before.max(until);
        }
    }

    /// The endpoints that have not asked the client to stay away.
    pub fn welcoming(&self) -> VecDeque<Endpoint> {
        let (nodes, now) = (self.nodes(), Instant::now());
        let due = nodes.iter().filter(|node| node.not_before <= now);
        due.map(|node| node.endpoint.clone()).collect()
    }

    /// Connects to the first endpoint that proves to be serving.
    pub async fn dial(&self) -> Result<Connection, Status> {
        let first_due = self.nodes().iter().map(|node| node.not_before).min();
        if let Some(due) = first_due.filter(|&due| due > Instant::now()) {
            sleep_until(due).await;
        }
        let began = Instant::now();
        let (mut untried, mut failed) = (self.welcoming(), VecDeque::new());
        let mut attempts = JoinSet::new();
        let mut failure = NO_ANSWER;
        loop {
            match untried.pop_front() {
                Some(endpoint) => {
                    let options = self.options.clone();
                    attempts.spawn(async move { (connect(&endpoint, &options).await, endpoint) });
                }
                None if attempts.is_empty() => return Err(failure),
                None => {}
            }
            match timeout(DIAL_STAGGER, attempts.join_next()).await {
                Ok(Some(Ok((Ok(connection), endpoint)))) => {
                    let mut nodes = self.nodes();
                    let index = nodes.iter().position(|node| node.endpoint == endpoint);
                    nodes.rotate_left(index.map_or(0, |index| index + 1));
                    return Ok(connection);
                }
                Ok(Some(Ok((Err(status), endpoint)))) => {
                    tracing::debug!(cause = %status.message, "cannot connect");
                    failure = status;
                    failed.push_back(endpoint);
                }
                // A node that is starting must not wait for a silent one to time out.
                Err(_) if began.elapsed() < DIAL_TIMEOUT => untried.append(&mut failed),
                _ => {}
            }
        }
    }
}

/// The kernel accepts connections for a paused process too, and a write sent there would have an
/// unknown outcome. So a connection counts only once the node has answered on it.
async fn connect(endpoint: &Endpoint, options: &Options) -> Result<Connection, Status> {
    let attempt = async {
        let (host, port) = (endpoint.host(), endpoint.port());
        let socket = tidewater_dial::connect(host, port, options.bind, DIAL_TIMEOUT).await?;
        let greeting = async {
            let connection = Connection::over(socket, endpoint, options).await?;
            probe(&connection).await.map_err(|status| status.message)?;
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>(connection)
        };
        timeout(DIAL_TIMEOUT, greeting)
            .await
            .unwrap_or_else(|_| Err("no answer".into()))
    };
    attempt
        .await
        .map_err(|cause| Status::new(Code::Unavailable, format!("{endpoint}: {cause}")))
}
