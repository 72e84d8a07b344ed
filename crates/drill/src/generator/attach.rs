//! An instance on one stream of the Attach call, with the requests of the libraries' `join`: the join
//! beside all views, and then views of its own keys and of whoever is ahead of it.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use tidewater_client::transport::{Receiver, Sender};
use tidewater_wire::attach::{
    AttachRequest, AttachResponse, BadUpdate, Decoder, Entry, Follow, Join, Joined, OF_THE_GRANT,
    Open, ViewUpdate,
};
use tidewater_wire::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidewater_wire::pb::request_op::Request;
use tidewater_wire::pb::response_op::Response;
use tidewater_wire::{Code, Method, Status, errors, pb};
use tokio::sync::oneshot;

use super::campaign::{Place, look};
use super::channel::Channel;
use super::instance::Instance;
use super::mirrors::Mirror;
use super::quick::MISCOUNTED;
use crate::clock::Moment;
use crate::evidence::{Stage, StaleRead, View};
use crate::keys::Topic;
use crate::requests::{self, STREAM_ENDED, revision_of};

const UNASKED: Status = Status::constant(Code::DataLoss, "a response does not fit the requests");

#[derive(Default)]
pub(super) struct Luggage {
    /// By the topics' places, which are also the views' numbers.
    mirrors: Vec<Mirror>,
    cluster_id: u64,
    /// That of the last response that was not partial.
    revision: i64,
    /// The id of the join that has yet to be answered, and how often it has been sent.
    join: Option<(i64, u32)>,
    token: i64,
}

struct Stream<'a> {
    instance: &'a Instance,
    requests: RefCell<Sender>,
    last_id: Cell<u64>,
    unanswered: RefCell<Vec<Asked>>,
    has_views: Cell<bool>,
    last_view: Cell<u32>,
    /// Views that begin with the next `Open`.
    unsent: RefCell<Vec<Follow>>,
    /// The view of the predecessor, and who waits for its deletion.
    ahead: RefCell<Option<(u32, oneshot::Sender<()>)>>,
}

struct Asked {
    id: u64,
    /// The highest revision that had been acknowledged by then.
    acknowledged: i64,
    answer: oneshot::Sender<AttachResponse>,
}

impl Instance {
    pub async fn work_attached(&self, channel: &Channel) -> Result<Infallible, Status> {
        let headers = self.world.fleet.shape.start.headers();
        let (requests, replies) = tokio::select! {
            biased;
            stream = channel.stream(Method::Attach, true, headers) => stream?,
            Err(failure) = self.keep_probing(channel) => return Err(failure),
        };
        self.reach(Stage::Connected);
        let stream = Stream {
            instance: self,
            requests: RefCell::new(requests),
            last_id: Cell::new(0),
            unanswered: RefCell::default(),
            has_views: Cell::new(false),
            last_view: Cell::new(self.role.topics.len() as u32),
            unsent: RefCell::default(),
            ahead: RefCell::new(None),
        };
        let mut work = pin!(stream.work(channel));
        tokio::select! {
            biased;
            failure = stream.read(replies) => {
                // An answer may have come with the end, as when the node asks for a move.
                futures_util::FutureExt::now_or_never(&mut work).unwrap_or(failure)
            }
            failure = &mut work => failure,
        }
    }
}

impl Stream<'_> {
    async fn work(&self, channel: &Channel) -> Result<Infallible, Status> {
        let instance = self.instance;
        let held = instance.session().map(|session| session.lease);
        let (lease, place, first_renewal) = match held {
            Some(lease) => (lease, None, instance.world.clock.now()),
            None => tokio::select! {
                biased;
                joined = Box::pin(self.join()) => joined?,
                Err(failure) = instance.keep_probing(channel) => return Err(failure),
            },
        };
        let stand = async {
            if held.is_some() {
                self.open(None, self.topics()).await?;
            }
            Box::pin(self.stand(channel, lease, place)).await?;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            failure = self.keep_renewing(channel, lease, first_renewal) => failure,
            failure = stand => failure,
        }
    }

    /// Returns the lease, the place in the election, and when to renew.
    async fn join(&self) -> Result<(i64, Option<Place>, Moment), Status> {
        let (instance, ttl) = (self.instance, self.instance.world.fleet.shape.ttl);
        instance.keys_put.set(0);
        let puts = Vec::from_iter(instance.keys_to_put(OF_THE_GRANT));
        let unanswered = instance.luggage.borrow().join;
        let (id, attempt) = unanswered.unwrap_or_else(|| (rand::random_range(1..i64::MAX), 0));
        instance.luggage.borrow_mut().join = Some((id, attempt + 1));
        let claim = pb::PutRequest {
            lease: OF_THE_GRANT,
            ..instance.claim(id)
        };
        let steps = (puts.iter().cloned().map(unless_newer)).chain(
            (instance.is_candidate()).then(|| Request::RequestTxn(instance.entry(claim.clone()))),
        );
        let join = Join {
            ttl: ttl.as_secs() as i64,
            txn: Some(requests::batch(steps)),
            id: id.cast_unsigned(),
            attempt,
            witnesses: Vec::from_iter((attempt > 0).then(|| claim.key.clone())),
        };
        let sent = instance.world.clock.now();
        let answer = self.open(Some(join), self.topics()).await?;
        let Joined { lease, txn, .. } = answer.joined.ok_or(UNASKED)?;
        instance.luggage.borrow_mut().join = None;
        instance.begin_session(lease, sent);

        let txn = txn.ok_or(MISCOUNTED)?;
        let revision = revision_of(txn.header);
        let mut results = (txn.responses.into_iter()).filter_map(|it| match it.response {
            Some(Response::ResponseTxn(nested)) => Some(nested),
            _ => None,
        });
        for put in puts {
            if results.next().ok_or(MISCOUNTED)?.succeeded {
                instance.acknowledge(&pb::PutRequest { lease, ..put }, revision);
            }
        }
        let claim = pb::PutRequest { lease, ..claim };
        let (place, token) = match results.next().filter(|_| instance.is_candidate()) {
            // An earlier attempt has made the candidacy, under this same lease.
            Some(found) if !found.succeeded => {
                let own = requests::reads_of(found).flat_map(|read| read.kvs).next();
                let own = own.filter(|it| it.lease == lease).ok_or(UNASKED)?;
                (None, own.create_revision)
            }
            None if !instance.is_candidate() => (None, 0),
            result => (instance.entered(&claim, revision, result)?, revision),
        };
        instance.luggage.borrow_mut().token = token;
        let stages = [
            Stage::Granted,
            Stage::Registered,
            Stage::Listed,
            Stage::Watching,
        ];
        stages.into_iter().for_each(|stage| instance.reach(stage));
        instance.reach(Stage::Entered);
        Ok((lease, place, instance.next_renewal(sent, ttl)))
    }

    /// Returns once the instance leads.
    async fn stand(
        &self,
        channel: &Channel,
        lease: i64,
        place: Option<Place>,
    ) -> Result<(), Status> {
        let (instance, role) = (self.instance, &self.instance.role);
        let own = instance.world.fleet.leased_keys(role).into_iter();
        self.unsent
            .replace(own.map(|key| self.view_of(key)).collect());
        if !instance.is_candidate() {
            drop(self.open(None, self.unsent.take()));
            return Ok(());
        }
        let place = match place {
            Some(place) => place,
            None => {
                let token = instance.luggage.borrow().token;
                look(channel, &instance.election(), token).await?
            }
        };
        if place.predecessor.is_none() {
            drop(self.open(None, self.unsent.take()));
        }
        let deleted = async |key, _| self.wait_for_deletion(key).await;
        instance
            .campaign(channel, deleted, lease, Some(place))
            .await
    }

    async fn wait_for_deletion(&self, key: Bytes) -> Result<(), Status> {
        let (follow, (deleted, outcome)) = (self.view_of(key), oneshot::channel());
        let view = follow.view;
        self.ahead.replace(Some((view, deleted)));
        self.unsent.borrow_mut().push(follow);
        // The one before it is that of the last predecessor, unless it is of an own key.
        let (role, shape) = (&self.instance.role, &self.instance.world.fleet.shape);
        let is_first = view == role.topics.len() as u32 + shape.leased_keys + 1;
        let open = Open {
            follow: self.unsent.take(),
            drop: Vec::from_iter((!is_first).then_some(view - 1)),
            ..self.bare_open()
        };
        drop(self.ask(Some(open), 0));
        outcome.await.map_err(|_| STREAM_ENDED)
    }

    async fn keep_renewing(
        &self,
        channel: &Channel,
        lease: i64,
        mut due: Moment,
    ) -> Result<Infallible, Status> {
        let instance = self.instance;
        loop {
            if due > instance.world.clock.now() {
                instance.world.clock.sleep_until(due).await;
            }
            let sent = instance.world.clock.now();
            let answer = tokio::select! {
                biased;
                answer = self.ask(None, lease) => answer?,
                Err(failure) = instance.watch_over_renewal(channel) => return Err(failure),
            };
            let ttl = match answer.ttl {
                ..=0 => return Err(errors::LEASE_NOT_FOUND),
                seconds => Duration::from_secs(seconds.unsigned_abs()),
            };
            instance.renewed(sent, ttl);
            due = instance.next_renewal(sent, ttl);
        }
    }

    fn topics(&self) -> Vec<Follow> {
        let (instance, fleet) = (self.instance, &self.instance.world.fleet);
        let follow = |(view, &topic): (u32, &Topic)| {
            let (key, range_end) = fleet.keys.range(topic).into_wire();
            Follow {
                view,
                key,
                range_end,
                known: instance.evidence.borrow().views[view as usize].map_or(0, |it| it.through),
                patient: fleet.shape.patient && topic != Topic::Global,
            }
        };
        (0..).zip(&instance.role.topics).map(follow).collect()
    }

    /// A view of a key whose value is of no interest.
    fn view_of(&self, key: Bytes) -> Follow {
        self.last_view.update(|last| last + 1);
        Follow {
            view: self.last_view.get(),
            key,
            known: self.instance.luggage.borrow().revision,
            ..Follow::default()
        }
    }

    fn bare_open(&self) -> Open {
        Open {
            cluster_id: self.instance.luggage.borrow().cluster_id,
            ..Open::default()
        }
    }

    fn open(
        &self,
        join: Option<Join>,
        follow: Vec<Follow>,
    ) -> impl Future<Output = Result<AttachResponse, Status>> + use<> {
        let open = Open {
            join,
            follow,
            ..self.bare_open()
        };
        self.ask(Some(open), 0)
    }

    /// Sends the request at once. The answer comes without its updates.
    fn ask(
        &self,
        open: Option<Open>,
        lease: i64,
    ) -> impl Future<Output = Result<AttachResponse, Status>> + use<> {
        self.last_id.update(|last| last + 1);
        let (id, (answer, answered)) = (self.last_id.get(), oneshot::channel());
        self.unanswered.borrow_mut().push(Asked {
            id,
            acknowledged: self.instance.world.acknowledged.get(),
            answer,
        });
        (self.requests.borrow_mut()).send(&AttachRequest { id, open, lease });
        async { answered.await.map_err(|_| STREAM_ENDED) }
    }

    async fn read(&self, mut replies: Receiver) -> Result<Infallible, Status> {
        loop {
            let mut response: AttachResponse = replies.next().await?.ok_or(STREAM_ENDED)?;
            self.absorb(&response)?;
            if response.answers == 0 {
                continue;
            }
            let mut unanswered = self.unanswered.borrow_mut();
            let place = unanswered.iter().position(|it| it.id == response.answers);
            let Asked {
                acknowledged,
                answer,
                ..
            } = unanswered.swap_remove(place.ok_or(UNASKED)?);
            let read_at = revision_of(response.header);
            if read_at < acknowledged {
                (self.instance.evidence.borrow_mut().stale_reads).push(StaleRead {
                    read_at,
                    acknowledged,
                });
            }
            response.updates = Vec::new();
            drop(answer.send(response));
        }
    }

    fn absorb(&self, response: &AttachResponse) -> Result<(), Status> {
        if let Some(update) = response.updates.iter().find(|it| !it.ended.is_empty()) {
            let message = format!("a view was ended: {}", update.ended);
            return Err(Status::new(Code::ResourceExhausted, message));
        }
        let (instance, topics) = (self.instance, &self.instance.role.topics);
        let (mut luggage, now) = (instance.luggage.borrow_mut(), instance.world.clock.now());
        let unreadable = |error: BadUpdate| {
            instance.evidence.borrow_mut().bad_update = Some(error.to_string());
            Status::new(Code::DataLoss, error.to_string())
        };
        let (had_views, is_listing) = (self.has_views.get(), luggage.revision == 0);
        let mut measures = instance.world.measures.borrow_mut();
        luggage.mirrors.resize_with(topics.len(), Mirror::default);
        for update in &response.updates {
            let Some(mirror) = luggage.mirrors.get_mut(update.view as usize) else {
                self.note_single_key(update).map_err(unreadable)?;
                continue;
            };
            self.has_views.set(true);
            let on_put = |value: &[u8]| {
                if !is_listing {
                    measures.note_delivery(topics[update.view as usize], value, now);
                }
            };
            if had_views {
                mirror.apply(update, on_put).map_err(unreadable)?;
            } else {
                *mirror = mirror.begin(update, on_put).map_err(unreadable)?;
                measures.list_bytes += update.entries.len() as u64;
            }
        }
        if !self.has_views.get() {
            return Ok(());
        }
        let header = response.header.ok_or(UNASKED)?;
        let (mut evidence, mut sum) = (instance.evidence.borrow_mut(), 0u32);
        if response.partial {
            // Each state that they reach is judged as a list is.
            for place in response.updates.iter().map(|it| it.view as usize) {
                if let Some(mirror) = luggage.mirrors.get(place) {
                    let view = View::listed(topics[place], header.revision, mirror.digest);
                    evidence.views[place] = Some(view);
                    evidence.ended_views.push(view);
                }
            }
            return Ok(());
        }
        (luggage.cluster_id, luggage.revision) = (header.cluster_id, header.revision);
        for ((view, mirror), &topic) in evidence.views.iter_mut().zip(&luggage.mirrors).zip(topics)
        {
            *view = Some(View::listed(topic, header.revision, mirror.digest));
            sum = sum.wrapping_add(mirror.digest);
        }
        evidence.states.push((header.revision, sum));
        evidence.is_watching = true;
        Ok(())
    }

    /// A view of one key has no base.
    fn note_single_key(&self, update: &ViewUpdate) -> Result<(), BadUpdate> {
        let mut is_there = false;
        Decoder::default().read(update, |_, entry| {
            is_there = !matches!(entry, Entry::Empty);
            Ok(())
        })?;
        let gone = (self.ahead.borrow_mut()).take_if(|(view, _)| *view == update.view && !is_there);
        if let Some((_, deleted)) = gone {
            // Nobody waits once the connection has failed.
            let _ = deleted.send(());
        }
        Ok(())
    }
}

/// A join that lands late must not undo a later one's put.
fn unless_newer(put: pb::PutRequest) -> Request {
    let is_older = pb::Compare {
        result: CompareResult::Less.into(),
        ..requests::equals(
            put.key.clone(),
            CompareTarget::Mod,
            TargetUnion::ModRevision(OF_THE_GRANT),
        )
    };
    Request::RequestTxn(pb::TxnRequest {
        compare: vec![is_older],
        ..requests::batch([Request::RequestPut(put)])
    })
}
