//! A connection in use, and the decision to leave it.
//!
//! A node is left when it is dead, not when it is slow: a fleet that reconnects under load only
//! adds to the load. So a call that is slow, or that its caller gave up on, only has the node asked
//! whether it is alive. That question outlives the call, whose timeout may be shorter.

use std::{
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use tidewater_wire::{
    Code, Method, Status,
    healthpb::{self, health_check_response::ServingStatus},
};
use tokio::{
    runtime::Handle,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::transport::{Connection, Metadata};

/// Once a call has waited this long, the node is asked whether it is alive.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval doubles up to this. A fleet that waits for a busy node must not fill its link.
const LONGEST_PROBE_INTERVAL: Duration = Duration::from_secs(4);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

const SILENT: Status = Status::constant(Code::Unavailable, "the node stopped answering");
const CLOSED: Status = Status::constant(Code::Unavailable, "the connection was closed");

/// Rises with each connection that a client makes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LinkId(u64);

impl LinkId {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

pub(crate) struct Link {
    id: LinkId,
    connection: Connection,
    /// Why the client has left the node, if it has.
    left: watch::Sender<Option<Status>>,
    /// No probe starts before this, so that waiting calls share one.
    next_probe: Mutex<Instant>,
}

/// Has the node probed unless it is disarmed.
struct Unanswered<'a>(Option<&'a Arc<Link>>);

impl Link {
    pub fn new(id: LinkId, connection: Connection) -> Arc<Self> {
        Arc::new(Self {
            id,
            connection,
            left: watch::Sender::new(None),
            next_probe: Mutex::new(Instant::now()),
        })
    }

    pub fn id(&self) -> LinkId {
        self.id
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn is_usable(&self) -> bool {
        self.left.borrow().is_none() && !self.connection.is_closed()
    }

    /// Waits until the link is not usable, and says why. It does not keep the connection open.
    pub fn ended(&self) -> impl Future<Output = Status> + use<> {
        let (left, closed) = (self.left(), self.connection.closed());
        async move {
            tokio::select! {
                biased;
                cause = left => cause,
                () = closed => CLOSED,
            }
        }
    }

    fn left(&self) -> impl Future<Output = Status> + use<> {
        let mut left = self.left.subscribe();
        async move {
            let cause = left.wait_for(Option::is_some).await;
            cause.ok().and_then(|cause| cause.clone()).unwrap_or(CLOSED)
        }
    }

    /// Sends new calls and open streams to another node. Writes in flight may still finish here.
    pub fn leave(&self, cause: &Status) {
        self.left
            .send_modify(|left| _ = left.get_or_insert_with(|| cause.clone()));
    }

    /// Waits for `reply`, unless the client leaves this node first.
    pub async fn unless_left<T>(
        &self,
        reply: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        tokio::select! {
            biased;
            result = reply => result,
            // Not the cause, which may be a refusal of another call and says nothing of this one.
            _ = self.left() => Err(SILENT),
        }
    }

    /// Waits for `reply`. If it is slow because the node is dead, the client leaves the node.
    pub async fn probing<T>(self: &Arc<Self>, reply: impl Future<Output = T>) -> T {
        let mut unanswered = Unanswered(Some(self));
        let result = tokio::select! {
            biased;
            result = reply => result,
            never = self.keep_probing() => match never {},
        };
        unanswered.0 = None;
        result
    }

    async fn keep_probing(self: &Arc<Self>) -> Infallible {
        let mut interval = PROBE_INTERVAL;
        loop {
            sleep(interval).await;
            self.leave_if_dead();
            interval = LONGEST_PROBE_INTERVAL.min(interval * 2);
        }
    }

    fn leave_if_dead(self: &Arc<Self>) {
        let (mut next_probe, now) = (self.next_probe.lock().unwrap(), Instant::now());
        let (true, Ok(runtime)) = (
            *next_probe <= now && self.is_usable(),
            Handle::try_current(),
        ) else {
            return;
        };
        *next_probe = now + PROBE_TIMEOUT + PROBE_INTERVAL;
        let link = self.clone();
        runtime.spawn(async move {
            let answer = timeout(PROBE_TIMEOUT, probe(&link.connection)).await;
            match answer.unwrap_or(Err(SILENT)) {
                Ok(()) => *link.next_probe.lock().unwrap() = Instant::now() + PROBE_INTERVAL,
                Err(cause) => link.leave(&cause),
            }
        });
    }
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(link) = self.0 {
            link.leave_if_dead();
        }
    }
}

pub(crate) async fn probe(connection: &Connection) -> Result<(), Status> {
    let request = healthpb::HealthCheckRequest::default();
    let reply: Result<healthpb::HealthCheckResponse, _> = connection
        .unary(Method::HealthCheck, &request, &Metadata::default())
        .await;
    match reply {
        Ok(reply) if reply.status() == ServingStatus::NotServing => Err(Status::constant(
            Code::Unavailable,
            "the node is catching up or has no leader",
        )),
        Err(status) if status.code == Code::Unavailable && status.retry_after.is_none() => {
            Err(status)
        }
        // Any other answer shows that the node is alive.
        _ => Ok(()),
    }
}
