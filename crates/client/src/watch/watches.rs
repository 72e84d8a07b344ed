//! Watches that carry on from another node.
//!
//! A watch is a position: the next revision that it has not delivered. When its stream breaks, it
//! opens another from there. The position moves only with events and progress notices, never
//! with the header of a "created" reply, which on etcd is ahead of a watch that is catching up.
//!
//! An instance's own watches [share a stream](crate::routing::trunk). Any other has its own, so one that is not read holds up no other, and buffers at most
//! [`Options::stream_window_bytes`](crate::transport::Options::stream_window_bytes).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tidewater_wire::{Code, Status, errors, pb};

use crate::{
    Event, KeyRange, KeyValue, Revision,
    client::calls::{Client, revision_of},
    error::{Error, Result},
    kv::keys::Listing,
    routing::{
        link::LinkId,
        retry::Backoff,
        route::Route,
        trunk::{Line, Manner, Reply},
        vigil::{Limits, Twin, hedged},
    },
    task::Task,
    transport::{NewestGeneration, SILENT_STREAM},
    watch::landmark::{Landmark, Sighting},
};

const TOO_LARGE: Status = Status::constant(
    Code::ResourceExhausted,
    "the events of one revision exceed 2 GiB",
);

/// A view waits for progress only until it would be stale, but at least this long: a node under load
/// holds replies for seconds.
const LEAST_MUTE: Duration = Duration::from_secs(10);

/// Every change to a range, once and in order.
pub struct Watch(Watches);

/// Watches that open, break and resume together.
pub(crate) struct Watches {
    client: Client,
    group: Group,
    phase: Phase,
    backoff: Backoff,
    /// The silences of the latest mute streams in a row. A mute stream accepts its watches, and then
    /// answers nothing.
    mute: Duration,
}

#[derive(Clone)]
struct Group {
    positions: Vec<Position>,
    asks_for_progress: bool,
}

#[derive(Clone)]
struct Position {
    range: KeyRange,
    /// The first revision that has not been delivered, or 0 until a node has said what "now" is.
    next: Revision,
    previous_values: bool,
    is_unlimited: bool,
    landmark: Landmark,
}

enum Phase {
    Open(Stream),
    Broken,
    Resuming(Task<Result<(Stream, Group, Backoff)>>),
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
    line: Box<Line>,
    /// What came for some watches before the last was confirmed.
    early: VecDeque<Reply>,
}

impl Client {
    /// Starts a watch, and returns once a node has confirmed it.
    pub async fn watch(&self, range: KeyRange, options: WatchOptions) -> Result<Watch> {
        self.watch_as(range, options, false).await
    }

    /// As [`Self::watch`], for an operator's brief look. If root asks, it counts against no tenant's limit.
    /// A tenant that is at its limit gets the past, and then the limit's error.
    pub async fn watch_unlimited(&self, range: KeyRange, options: WatchOptions) -> Result<Watch> {
        self.watch_as(range, options, true).await
    }

    async fn watch_as(
        &self,
        range: KeyRange,
        options: WatchOptions,
        is_unlimited: bool,
    ) -> Result<Watch> {
        let position = Position {
            range,
            next: Revision(options.from.map_or(0, |from| from.0.max(1))),
            previous_values: options.previous_values,
            is_unlimited,
            landmark: Landmark::default(),
        };
        let group = Group {
            positions: vec![position],
            asks_for_progress: false,
        };
        self.start_watches(group, |_| true).await.map(Watch)
    }

    /// Carries on from listings that were begun over `link`.
    pub(crate) async fn watch_after(
        &self,
        ranges: &[KeyRange],
        listings: &[Listing],
        link: LinkId,
    ) -> Result<Watches> {
        let position = |(range, listing): (&KeyRange, &Listing)| Position {
            range: range.clone(),
            next: listing.revision.next(),
            previous_values: false,
            is_unlimited: false,
            landmark: Landmark::of_listing(&listing.entries, listing.revision),
        };
        let group = Group {
            positions: ranges.iter().zip(listings).map(position).collect(),
            asks_for_progress: true,
        };
        self.start_watches(group, |id| id == link).await
    }

    async fn start_watches(
        &self,
        mut group: Group,
        is_familiar: impl Fn(LinkId) -> bool,
    ) -> Result<Watches> {
        let mut backoff = Backoff::default();
        let opened = group.open(self, &mut backoff, is_familiar);
        Ok(Watches {
            phase: Phase::Open(self.in_time(opened).await?),
            client: self.patient(),
            group,
            backoff,
            mute: Duration::ZERO,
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
        let mut watch = self.with_prompt_watches().watch(range, options).await?;
        while !watch.next().await?.events.iter().any(&wanted) {}
        Ok(())
    }
}

impl Watch {
    /// Everything up to this revision has been delivered.
    pub fn through(&self) -> Revision {
        self.0.through(0)
    }

    /// The id of the cluster whose revisions these are, which a takeover changes. Save it with a position.
    pub fn cluster(&self) -> u64 {
        self.0.cluster()
    }

    /// Has the node say how far the watch has come, once it has caught up. The request is lost if
    /// the stream breaks.
    pub fn ask_for_progress(&mut self) {
        self.0.ask_for_progress();
    }

    /// Waits for more changes, through any outage. Cancelling the wait loses none.
    ///
    /// It fails with [`Error::Compacted`] if the next ones are no longer in history, and with
    /// [`Error::Replaced`] if it finds another cluster behind the endpoints.
    pub async fn next(&mut self) -> Result<Changes> {
        loop {
            if let Some((_, changes)) = self.0.advance().await? {
                return Ok(changes);
            }
        }
    }
}

impl Watches {
    pub fn through(&self, place: usize) -> Revision {
        self.group.positions[place].next.previous()
    }

    pub fn have_reached(&self, revision: Revision) -> bool {
        self.group
            .positions
            .iter()
            .all(|position| position.next > revision)
    }

    pub fn cluster(&self) -> u64 {
        self.group.positions[0].landmark.cluster()
    }

    /// Waits for the changes of one watch, or returns `None` once all have resumed on a new stream.
    pub async fn advance(&mut self) -> Result<Option<(usize, Changes)>> {
        loop {
            match &mut self.phase {
                Phase::Open(Stream { route, line, early }) => {
                    let reply = match early.pop_front() {
                        Some(reply) => Ok(reply),
                        None => route.unless_left(next_reply(line)).await,
                    };
                    match reply {
                        Ok(reply) => {
                            (self.backoff, self.mute) = (Backoff::default(), Duration::ZERO);
                            if let Some(changes) = self.group.pass(reply) {
                                return Ok(Some(changes));
                            }
                        }
                        Err(status) => {
                            if status.is(&SILENT_STREAM) {
                                self.mute += line.vigil.patience();
                            }
                            let route = route.clone();
                            self.phase = Phase::Broken;
                            self.backoff
                                .failed(self.client.caller(), Some(&route), &status)?;
                        }
                    }
                }
                Phase::Broken => {
                    let (client, mut group) = (self.client.clone(), self.group.clone());
                    let mut backoff = std::mem::take(&mut self.backoff);
                    self.phase = Phase::Resuming(Task::spawn(async move {
                        let stream = group.open(&client, &mut backoff, |_| false).await?;
                        Ok((stream, group, backoff))
                    }));
                }
                Phase::Resuming(task) => {
                    let resumed = task.output().await;
                    self.phase = Phase::Broken;
                    let stream;
                    (stream, self.group, self.backoff) = resumed?;
                    self.phase = Phase::Open(stream);
                    return Ok(None);
                }
            }
        }
    }

    /// For how long one stream after another has accepted the watches, and then answered nothing.
    pub fn mute_for(&self) -> Duration {
        self.mute
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open(_))
    }

    pub fn leave_links_before(&mut self, link: LinkId) {
        if matches!(&self.phase, Phase::Open(stream) if stream.route.id() < link) {
            self.phase = Phase::Broken;
        }
    }

    /// Has the node say how far the watches have come, even if nothing has changed.
    pub fn ask_for_progress(&mut self) {
        if let Phase::Open(stream) = &mut self.phase {
            if self.group.asks_for_progress {
                let most = self.client.stale_after.max(LEAST_MUTE);
                stream.line.vigil.limit_patience(most);
            }
            stream.line.ask_for_progress();
        }
    }
}

impl Position {
    fn pass(&mut self, mut reply: pb::WatchResponse) -> Option<Changes> {
        let through = match reply.events.last().and_then(|event| event.kv.as_ref()) {
            Some(last) => Revision(last.mod_revision),
            None => revision_of(reply.header),
        };
        (through >= self.next).then(|| {
            let is_new = |kv: &KeyValue| kv.mod_revision >= self.next.0;
            reply
                .events
                .retain(|event| event.kv.as_ref().is_none_or(is_new));
            self.next = through.next();
            self.landmark.advance(&reply.events, through);
            Changes {
                events: reply.events,
                through,
            }
        })
    }

    /// etcd ignores a request for progress while any watch on the stream starts in the future, as
    /// the next revision is on an idle store. So one that shares a stream starts a revision early.
    fn creation(&self, starts_early: bool) -> pb::WatchCreateRequest {
        let (key, range_end) = self.range.clone().into_wire();
        pb::WatchCreateRequest {
            key,
            range_end,
            start_revision: self.next.0 - i64::from(starts_early && self.next.0 > 1),
            prev_kv: self.previous_values,
            unlimited: self.is_unlimited,
            // Keeps the position of a quiet watch ahead of compaction.
            progress_notify: true,
            ..Default::default()
        }
    }

    fn created(&mut self, header: pb::ResponseHeader, newest: &NewestGeneration) {
        let reached = Revision(header.revision);
        if self.next.0 == 0 {
            self.next = reached.next();
        }
        self.landmark.set_cluster(header.cluster_id, newest);
        self.landmark
            .advance(&[], reached.min(self.next.previous()));
    }
}

impl Group {
    fn pass(&mut self, (place, reply): Reply) -> Option<(usize, Changes)> {
        if let Some(place) = place {
            return Some((place, self.positions[place].pass(reply)?));
        }
        let mut moved = None;
        for (place, position) in self.positions.iter_mut().enumerate() {
            moved = position
                .pass(reply.clone())
                .map(|changes| (place, changes))
                .or(moved);
        }
        moved
    }

    /// Over a link that is not familiar, it first makes sure of the cluster.
    async fn open(
        &mut self,
        client: &Client,
        backoff: &mut Backoff,
        is_familiar: impl Fn(LinkId) -> bool,
    ) -> Result<Stream> {
        let mut checked = None;
        loop {
            let route = client.route_after(backoff).await?;
            let (limits, needs_spare) = (backoff.limits(&route), backoff.needs_spare(&route));
            let look = |_| {
                let marks = self.positions.iter().map(|at| (&at.landmark, &at.range));
                Landmark::look_for(
                    marks.collect(),
                    &route,
                    &client.router.dialler.generation,
                    limits.patience,
                )
            };
            let attempt = async {
                let sighting = match checked {
                    _ if is_familiar(route.id()) => Sighting::Same,
                    Some((link, sighting)) if link == route.id() => sighting,
                    _ => hedged(needs_spare, look).await?,
                };
                if sighting == Sighting::Different {
                    return Ok(None);
                }
                checked = Some((route.id(), sighting));
                // After a compaction, the node's answer to the watch names the oldest revision. An
                // early start would hide from it that the last revision seen was lost in a takeover.
                let starts_early = client.trunks.is_some() && sighting == Sighting::Same;
                let create = |twin| {
                    self.clone()
                        .create(client, &route, limits, twin, starts_early)
                };
                route
                    .unless_left(route.probing(hedged(needs_spare, create)))
                    .await
                    .map(Some)
            };
            match attempt.await {
                Ok(opened) => {
                    let stream;
                    (stream, *self) = opened.ok_or(Error::Replaced)?;
                    return Ok(stream);
                }
                Err(status) => backoff.failed(client.caller(), Some(&route), &status)?,
            }
        }
    }

    /// Returns the stream, and the group with what the node's confirmations have told it.
    async fn create(
        mut self,
        client: &Client,
        route: &Arc<Route>,
        limits: Limits,
        twin: Twin,
        starts_early: bool,
    ) -> std::result::Result<(Stream, Self), Status> {
        let trunks = client.trunks.as_deref();
        let creations = self
            .positions
            .iter()
            .map(|at| at.creation(starts_early))
            .collect();
        let mut line = Line::open(
            route,
            limits,
            trunks,
            twin,
            Manner {
                asks_for_progress: self.asks_for_progress,
                is_patient: client.has_patient_watches,
            },
            creations,
        )?;
        let mut early = VecDeque::new();
        for position in &mut self.positions {
            loop {
                line.expect_answer();
                match next_reply(&mut line).await? {
                    (_, reply) if reply.created => {
                        let newest = &client.router.dialler.generation;
                        let header = reply.header.unwrap_or_default();
                        route.note_cluster(header.cluster_id);
                        break position.created(header, newest);
                    }
                    other => early.push_back(other),
                }
            }
        }
        let stream = Stream {
            route: route.clone(),
            line: Box::new(line),
            early,
        };
        Ok((stream, self))
    }
}

/// The next reply, with a cancellation turned into its cause.
async fn next_reply(line: &mut Line) -> std::result::Result<Reply, Status> {
    let (place, reply) = line.next().await?;
    if reply.compact_revision > 0 {
        return Err(errors::compacted(Revision(reply.compact_revision)));
    }
    // Unasked, a node sends these only for a revision that no one message can hold.
    if reply.fragment {
        return Err(TOO_LARGE);
    }
    if !reply.canceled {
        return Ok((place, reply));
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
    let exhausted = reply
        .cancel_reason
        .split_once("code = ResourceExhausted desc = ");
    let limit = exhausted.map(|(_, cause)| Status::new(Code::ResourceExhausted, cause.to_owned()));
    Err(known
        .or(limit)
        .unwrap_or_else(|| Status::new(Code::FailedPrecondition, reply.cancel_reason)))
}
