//! Watches that carry on from another node.
//!
//! A watch is a position: the next revision that it has not delivered. When its stream breaks, it
//! opens another from there. The position moves only with events and progress notices, never
//! with the header of a "created" reply, which on etcd is ahead of a watch that is catching up.
//!
//! Each watch has its own stream, so one that is not read holds up no other, and buffers at most
//! [`Options::stream_window_bytes`](crate::transport::Options::stream_window_bytes).

use std::sync::Arc;

use bytes::Bytes;
use tidewater_wire::{
    Code, Method, Status, errors,
    pb::{self, watch_request::RequestUnion},
};

use crate::{
    Client, Error, Event, EventType, KeyRange, Result, Revision,
    client::revision_of,
    landmark::{Landmark, Sighting},
    link::LinkId,
    retry::Backoff,
    route::Route,
    task::Task,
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
    position: Position,
    phase: Phase,
    backoff: Backoff,
}

#[derive(Clone)]
struct Position {
    range: KeyRange,
    /// The first revision that has not been delivered, or 0 until a node has said what "now" is.
    next: Revision,
    previous_values: bool,
    landmark: Landmark,
}

enum Phase {
    Open(Stream),
    Broken,
    Resuming(Task<Result<(Stream, Position, Backoff)>>),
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
    requests: Sender,
    replies: Receiver,
}

impl Client {
    /// Starts a watch, and returns once a node has confirmed it.
    pub async fn watch(&self, range: KeyRange, options: WatchOptions) -> Result<Watch> {
        let position = Position {
            range,
            next: Revision(options.from.map_or(0, |from| from.0.max(1))),
            previous_values: options.previous_values,
            landmark: Landmark::default(),
        };
        self.start_watch(position, |_| true).await
    }

    /// Carries on from a listing that was begun over `link`.
    pub(crate) async fn watch_after(
        &self,
        range: KeyRange,
        listed: Revision,
        landmark: Landmark,
        link: LinkId,
    ) -> Result<Watch> {
        let position = Position {
            range,
            next: listed.next(),
            previous_values: false,
            landmark,
        };
        self.start_watch(position, |id| id == link).await
    }

    async fn start_watch(
        &self,
        mut position: Position,
        is_familiar: impl Fn(LinkId) -> bool,
    ) -> Result<Watch> {
        let mut backoff = Backoff::default();
        let opened = position.open(self, &mut backoff, is_familiar);
        Ok(Watch {
            phase: Phase::Open(self.in_time(opened).await?),
            client: self.patient(),
            position,
            backoff,
        })
    }

    /// Waits for an event after revision `seen` that is `wanted`.
    pub(crate) async fn wait_for_event(
        &self,
        range: KeyRange,
        seen: Revision,
        wanted: impl Fn(&Event) -> bool,
    ) -> Result<()> {
        let options = WatchOptions {
            from: Some(seen.next()),
            previous_values: false,
        };
        let mut watch = self.watch(range, options).await?;
        while !watch.next().await?.events.iter().any(&wanted) {}
        Ok(())
    }

    /// Waits until a key is deleted, or until history no longer shows whether it was.
    pub(crate) async fn perhaps_deleted(&self, key: Bytes, seen: Revision) -> Result<()> {
        let deletes = |event: &Event| event.r#type() == EventType::Delete;
        match self.wait_for_event(KeyRange::Key(key), seen, deletes).await {
            Err(error) if error.needs_listing() => Ok(()),
            outcome => outcome,
        }
    }
}

impl Watch {
    /// Everything up to this revision has been delivered.
    pub fn through(&self) -> Revision {
        self.position.next.previous()
    }

    /// Waits for more changes, through any outage. Cancelling the wait loses none.
    ///
    /// It fails with [`Error::Compacted`] if the next ones are no longer in history, and with
    /// [`Error::Replaced`] if it finds another cluster behind the endpoints.
    pub async fn next(&mut self) -> Result<Changes> {
        loop {
            if let Some(changes) = self.advance().await? {
                return Ok(changes);
            }
        }
    }

    /// Waits for changes, or returns `None` once the watch has resumed on a new stream.
    pub(crate) async fn advance(&mut self) -> Result<Option<Changes>> {
        loop {
            match &mut self.phase {
                Phase::Open(Stream { route, replies, .. }) => {
                    match route.unless_left(next_reply(replies)).await {
                        Ok(reply) => {
                            self.backoff = Backoff::default();
                            if let Some(changes) = self.position.pass(reply) {
                                return Ok(Some(changes));
                            }
                        }
                        Err(status) => {
                            let route = route.clone();
                            self.phase = Phase::Broken;
                            self.backoff.failed(&self.client, Some(&route), &status)?;
                        }
                    }
                }
                Phase::Broken => {
                    let (client, mut position) = (self.client.clone(), self.position.clone());
                    let mut backoff = std::mem::take(&mut self.backoff);
                    self.phase = Phase::Resuming(Task::spawn(async move {
                        let stream = position.open(&client, &mut backoff, |_| false).await?;
                        Ok((stream, position, backoff))
                    }));
                }
                Phase::Resuming(task) => {
                    let resumed = task.output().await;
                    self.phase = Phase::Broken;
                    let stream;
                    (stream, self.position, self.backoff) = resumed?;
                    self.phase = Phase::Open(stream);
                    return Ok(None);
                }
            }
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    pub(crate) fn leave_links_before(&mut self, link: LinkId) {
        if matches!(&self.phase, Phase::Open(stream) if stream.route.id() < link) {
            self.phase = Phase::Broken;
        }
    }

    /// Has the node say how far the watch has come, even if nothing has changed.
    pub(crate) fn ask_for_progress(&mut self) {
        if let Phase::Open(stream) = &mut self.phase {
            stream.requests.send(&pb::WatchRequest {
                request_union: Some(RequestUnion::ProgressRequest(Default::default())),
            });
        }
    }
}

impl Position {
    fn pass(&mut self, reply: pb::WatchResponse) -> Option<Changes> {
        let through = match reply.events.last().and_then(|event| event.kv.as_ref()) {
            Some(last) => Revision(last.mod_revision),
            None => revision_of(reply.header),
        };
        (through >= self.next).then(|| {
            self.next = through.next();
            self.landmark.advance(&reply.events, through);
            Changes {
                events: reply.events,
                through,
            }
        })
    }

    /// Over a link that is not familiar, it first makes sure of the cluster.
    async fn open(
        &mut self,
        client: &Client,
        backoff: &mut Backoff,
        is_familiar: impl Fn(LinkId) -> bool,
    ) -> Result<Stream> {
        loop {
            let route = client.route_after(backoff).await?;
            let attempt = async {
                // After a compaction, the node's answer to the watch names the oldest revision.
                if !is_familiar(route.id())
                    && self.landmark.look_for(&self.range, &route).await? == Sighting::Different
                {
                    return Ok(None);
                }
                self.create(&route).await.map(Some)
            };
            match attempt.await {
                Ok(stream) => return stream.ok_or(Error::Replaced),
                Err(status) => backoff.failed(client, Some(&route), &status)?,
            }
        }
    }

    async fn create(&mut self, route: &Arc<Route>) -> std::result::Result<Stream, Status> {
        let (mut requests, mut replies) =
            route.connection().stream(Method::Watch, &route.metadata)?;
        let (key, range_end) = self.range.clone().into_wire();
        requests.send(&pb::WatchRequest {
            request_union: Some(RequestUnion::CreateRequest(pb::WatchCreateRequest {
                key,
                range_end,
                start_revision: self.next.0,
                prev_kv: self.previous_values,
                // Keeps the position of a quiet watch ahead of compaction.
                progress_notify: true,
                ..Default::default()
            })),
        });
        let created = route.unless_left(route.probing(next_reply(&mut replies)));
        let header = created.await?.header.unwrap_or_default();
        let reached = Revision(header.revision);
        if self.next.0 == 0 {
            self.next = reached.next();
        }
        self.landmark.set_cluster(header.cluster_id);
        self.landmark
            .advance(&[], reached.min(self.next.previous()));
        Ok(Stream {
            route: route.clone(),
            requests,
            replies,
        })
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
