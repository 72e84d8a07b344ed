//! Watches that carry on from another node.
//!
//! A watch is a position: the next revision that it has not delivered. When its stream breaks, it
//! opens another from there. The position moves only with events and progress notices, never
//! with the header of a "created" reply, which on etcd is ahead of a watch that is catching up.
//!
//! Each watch has its own stream, so one that is not read holds up no other, and buffers at most
//! [`Options::stream_window_bytes`](crate::transport::Options::stream_window_bytes).

use std::sync::Arc;

use tidewater_wire::{
    Code, Method, Status, errors,
    pb::{self, watch_request::RequestUnion},
};
use tokio::time::timeout;

use crate::{
    Client, Error, Event, KeyRange, Result, Revision,
    client::{NO_ANSWER, revision_of},
    retry::Backoff,
    route::Route,
    transport::{Receiver, Sender},
};

const ENDED: Status = Status::constant(Code::Unavailable, "the node ended the watch");

const TOO_LARGE: Status = Status::constant(
    Code::ResourceExhausted,
    "the events of one revision exceed 2 GiB",
);

/// Every change to a range, once and in order.
pub struct Watch {
    client: Client,
    /// Its `start_revision` is the position, or 0 until a node has said what "now" is.
    request: pb::WatchCreateRequest,
    stream: Option<Stream>,
    backoff: Backoff,
    last_failure: Status,
}

/// Where a watch starts and what its events carry.
#[derive(Clone, Copy, Debug, Default)]
pub struct WatchOptions {
    /// The first revision to deliver. Without it, the watch starts with the next change.
    pub from: Option<Revision>,
    /// Whether events include the key's previous value.
    pub previous_values: bool,
}

/// The events of one or more whole revisions.
#[derive(Clone, Debug)]
pub struct Changes {
    /// In order. Empty when the node only reports that nothing has changed.
    pub events: Vec<Event>,
    /// Everything up to here has been delivered. To resume later, start from the next revision.
    pub through: Revision,
}

struct Stream {
    route: Arc<Route>,
    _requests: Sender,
    replies: Receiver,
}

impl Client {
    /// Starts a watch, and returns once a node has confirmed it.
    pub async fn watch(&self, range: KeyRange, options: WatchOptions) -> Result<Watch> {
        let (key, range_end) = range.into_wire();
        let mut watch = Watch {
            client: self.clone(),
            request: pb::WatchCreateRequest {
                key,
                range_end,
                start_revision: options.from.map_or(0, |from| from.0.max(1)),
                prev_kv: options.previous_values,
                // Keeps the position of a quiet watch ahead of compaction.
                progress_notify: true,
                ..Default::default()
            },
            stream: None,
            backoff: Backoff::default(),
            last_failure: NO_ANSWER,
        };
        match timeout(self.timeout, watch.connect()).await {
            Ok(stream) => watch.stream = Some(stream?),
            Err(_) => return Err(Error::Unavailable(watch.last_failure)),
        }
        Ok(watch)
    }
}

impl Watch {
    /// Everything up to this revision has been delivered.
    pub fn through(&self) -> Revision {
        Revision(self.request.start_revision).previous()
    }

    /// Waits for more changes, through any outage. Cancelling the wait loses none.
    ///
    /// It fails with [`Error::Compacted`] if the next ones are no longer in history.
    pub async fn next(&mut self) -> Result<Changes> {
        loop {
            let Some(Stream { route, replies, .. }) = &mut self.stream else {
                self.stream = Some(self.connect().await?);
                continue;
            };
            let reply = match route.unless_left(next_reply(replies)).await {
                Ok(reply) => reply,
                Err(status) => {
                    let route = route.clone();
                    self.stream = None;
                    self.failed(Some(&route), status)?;
                    continue;
                }
            };
            self.backoff = Backoff::default();
            let through = match reply.events.last().and_then(|event| event.kv.as_ref()) {
                Some(last) => Revision(last.mod_revision),
                None => revision_of(reply.header),
            };
            if through > self.through() {
                self.request.start_revision = through.next().0;
                return Ok(Changes {
                    events: reply.events,
                    through,
                });
            }
        }
    }

    async fn connect(&mut self) -> Result<Stream> {
        loop {
            self.backoff.pause().await;
            match self.client.router.route().await {
                Ok(route) => match self.create(&route).await {
                    Ok(stream) => return Ok(stream),
                    Err(status) => self.failed(Some(&route), status)?,
                },
                Err(status) => self.failed(None, status)?,
            }
        }
    }

    async fn create(&mut self, route: &Arc<Route>) -> std::result::Result<Stream, Status> {
        let (mut requests, mut replies) =
            route.connection().stream(Method::Watch, &route.metadata)?;
        requests.send(&pb::WatchRequest {
            request_union: Some(RequestUnion::CreateRequest(self.request.clone())),
        });
        let created = route.unless_left(route.probing(next_reply(&mut replies)));
        let created = created.await?;
        if self.request.start_revision == 0 {
            self.request.start_revision = revision_of(created.header).next().0;
        }
        Ok(Stream {
            route: route.clone(),
            _requests: requests,
            replies,
        })
    }

    fn failed(&mut self, route: Option<&Route>, status: Status) -> Result<()> {
        self.last_failure = status;
        self.backoff
            .failed(&self.client.router, route, &self.last_failure)
    }
}

/// The next reply, with a cancellation turned into its cause.
async fn next_reply(replies: &mut Receiver) -> std::result::Result<pb::WatchResponse, Status> {
    let reply: pb::WatchResponse = replies.next().await?.ok_or(ENDED)?;
    if reply.compact_revision > 0 {
        return Err(errors::compacted(Revision(reply.compact_revision)));
    }
    // Unasked, a node sends these only for a revision that no one message can hold.
    if reply.fragment {
        return Err(TOO_LARGE);
    }
    if !reply.canceled {
        return Ok(reply);
    }
    // The cause is only text, which etcd wraps in more text.
    let known = [
        errors::INVALID_AUTH_TOKEN,
        errors::AUTH_OLD_REVISION,
        errors::USER_EMPTY,
        errors::PERMISSION_DENIED,
        errors::TOO_MANY_REQUESTS,
        errors::REFUSED,
    ]
    .into_iter()
    .find(|known| reply.cancel_reason.ends_with(&*known.message));
    Err(known.unwrap_or_else(|| Status::new(Code::FailedPrecondition, reply.cancel_reason)))
}
