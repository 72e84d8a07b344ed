//! Getting one renewal answered.
//!
//! An HTTP proxy sends each stream to a node of its own, which may be silent. So behind one, a late
//! renewal is repeated on another stream. Each is heard out, since the link may be only slow.

use std::time::Duration;

use tidewater_wire::{Code, Method, Status, pb};
use tokio::{task::JoinSet, time::timeout};

use crate::{
    LeaseId,
    clock::Moment,
    route::Route,
    transport::{Receiver, Sender},
    vigil::Limits,
};

/// A renewal is repeated by the time that this share of the time until doubt has gone.
const HURRY_DIVISOR: u32 = 4;
const LEAST_PATIENCE: Duration = Duration::from_millis(150);

const ENDED: Status = Status::constant(Code::Unavailable, "the node ended the renewal stream");

pub(crate) struct RenewalStream {
    requests: Sender,
    replies: Receiver,
}

pub(crate) struct Answer {
    /// The one that brought it.
    pub stream: RenewalStream,
    pub sent: Moment,
    pub is_alive: bool,
}

impl RenewalStream {
    pub fn open(route: &Route) -> Result<Self, Status> {
        let connection = route.connection();
        let (requests, replies) =
            connection.lasting_stream(Method::LeaseKeepAlive, &route.metadata)?;
        Ok(Self { requests, replies })
    }

    /// Waits for the stream's end, while nothing is owed on it.
    pub async fn ended(&mut self) -> Status {
        self.replies.next_raw().await.err().unwrap_or(ENDED)
    }

    /// Returns the first answer or failure on any stream, and drops the others.
    pub async fn renew(
        self,
        route: &Route,
        lease: LeaseId,
        time_left: impl Fn() -> Option<Duration>,
    ) -> Result<Answer, Status> {
        let connection = route.connection();
        if !connection.is_proxied() {
            return self.ask(lease).await;
        }
        let (mut attempts, mut silences) = (JoinSet::new(), 0);
        attempts.spawn(self.ask(lease));
        loop {
            let usual = Limits::of(connection, silences).patience;
            let hurried =
                time_left().map_or(usual, |left| LEAST_PATIENCE.max(left / HURRY_DIVISOR));
            if let Ok(first) = timeout(usual.min(hurried), attempts.join_next()).await {
                return first.and_then(Result::ok).unwrap_or(Err(ENDED));
            }
            silences += 1;
            // There may be no room for another.
            if let Ok(another) = Self::open(route) {
                attempts.spawn(another.ask(lease));
            }
        }
    }

    async fn ask(mut self, lease: LeaseId) -> Result<Answer, Status> {
        let sent = Moment::now();
        self.requests
            .send(&pb::LeaseKeepAliveRequest { id: lease.0 });
        let reply: Option<pb::LeaseKeepAliveResponse> = self.replies.next().await?;
        Ok(Answer {
            is_alive: reply.ok_or(ENDED)?.ttl > 0,
            stream: self,
            sent,
        })
    }
}
