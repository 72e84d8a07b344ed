//! Getting one renewal answered.
//!
//! An HTTP proxy sends each stream to a node of its own, which may be silent. So behind one, a late
//! renewal is repeated on another stream. Each is heard out, since the link may be only slow, unless
//! there is no room for another and later renewals have overtaken it.
//!
//! On an Attach stream an answer cannot pass a long update of the views. So a session that is held up
//! by one takes a stream of its own.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tidewater_wire::{Code, Method, Status, pb};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    LeaseId,
    clock::Moment,
    routing::{attachment::Stream, route::Route, vigil::hurried_patience},
    transport::{Receiver, Sender},
};

const LOOK_FOR_LONG_UPDATE: Duration = Duration::from_millis(750);
/// More bytes than this, while a renewal waits, may be a long update that it stands behind.
const MOST_IDLE_BYTES: usize = 16 << 10;

const ENDED: Status = Status::constant(Code::Unavailable, "the node ended the renewal stream");

pub(crate) enum RenewalStream {
    KeepAlive(Sender, Receiver),
    Attached(Arc<Stream>),
}

pub(crate) struct Answer {
    /// The one that brought it.
    pub stream: RenewalStream,
    pub sent: Moment,
    /// Zero if the lease has ended.
    pub ttl: Duration,
    pub cluster: u64,
}

impl RenewalStream {
    pub fn open(route: &Route) -> Result<Self, Status> {
        let connection = route.connection();
        let (requests, replies) =
            connection.lasting_stream(Method::LeaseKeepAlive, &route.metadata)?;
        Ok(Self::KeepAlive(requests, replies))
    }

    /// Waits for the stream's end, while nothing is owed on it.
    pub async fn ended(&mut self) -> Status {
        match self {
            Self::KeepAlive(_, replies) => replies.next_raw().await.err().unwrap_or(ENDED),
            Self::Attached(stream) => stream.ended().await,
        }
    }

    /// Returns the first answer or failure on any stream, and drops the others.
    pub async fn renew(
        self,
        route: &Route,
        lease: LeaseId,
        time_left: impl Fn() -> Option<Duration>,
    ) -> Result<Answer, Status> {
        let connection = route.connection();
        if let (Self::Attached(_), false) = (&self, connection.is_proxied()) {
            let overtake = async {
                let before = connection.received_bytes();
                while connection.received_bytes().wrapping_sub(before) <= MOST_IDLE_BYTES {
                    sleep(LOOK_FOR_LONG_UPDATE).await;
                }
                Self::open(route)?.ask(lease).await
            };
            return tokio::select! {
                biased;
                answer = self.ask(lease) => answer,
                Ok(answer) = overtake => Ok(answer),
            };
        }
        if !connection.is_proxied() {
            return self.ask(lease).await;
        }
        let (mut attempts, mut silences, mut last_sent) = (JoinSet::new(), 0, Instant::now());
        let mut unanswered = VecDeque::from([(Instant::now(), attempts.spawn(self.ask(lease)))]);
        loop {
            let patience = hurried_patience(connection, silences, time_left());
            match timeout(patience, attempts.join_next()).await {
                // It was given up to make room.
                Ok(Some(Err(error))) if error.is_cancelled() => {}
                Ok(first) => return first.and_then(Result::ok).unwrap_or(Err(ENDED)),
                Err(_) if route.is_queued(last_sent, patience) => continue,
                Err(_) => (silences, last_sent) = (silences + 1, Instant::now()),
            }
            match Self::open(route) {
                Ok(another) => {
                    unanswered.push_back((Instant::now(), attempts.spawn(another.ask(lease))));
                }
                Err(status) if attempts.is_empty() => return Err(status),
                Err(_) => {
                    let oldest = unanswered.front();
                    if let Some((_, stream)) = oldest.filter(|(sent, _)| route.has_overtaken(*sent))
                    {
                        stream.abort();
                        unanswered.pop_front();
                    }
                }
            }
        }
    }

    async fn ask(mut self, lease: LeaseId) -> Result<Answer, Status> {
        let sent = Moment::now();
        let (ttl, header) = match &mut self {
            Self::KeepAlive(requests, replies) => {
                requests.send(&pb::LeaseKeepAliveRequest { id: lease.0 });
                let reply: pb::LeaseKeepAliveResponse = replies.next().await?.ok_or(ENDED)?;
                (reply.ttl, reply.header)
            }
            Self::Attached(stream) => {
                let (answer, _) = stream.renew(lease.0).await?;
                (answer.ttl, answer.header)
            }
        };
        Ok(Answer {
            ttl: Duration::from_secs(ttl.max(0).unsigned_abs()),
            cluster: header.unwrap_or_default().cluster_id,
            stream: self,
            sent,
        })
    }
}
