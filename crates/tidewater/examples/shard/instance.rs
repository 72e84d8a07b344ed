//! One instance, which starts as etcd's Go client would on one connection.

use std::{
    cell::RefCell,
    collections::{HashMap, VecDeque},
    future::poll_fn,
    net::SocketAddr,
    os::fd::{AsRawFd, RawFd},
    pin::{Pin, pin},
    rc::Rc,
    sync::Arc,
    task::{Poll, ready},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use prost::Message;
use tidewater_drill::parts::{self, Clock, Entry, Fleet, Role, Topic, WatchReply};
use tidewater_wire::{
    KeyRange, Method,
    pb::{
        self,
        compare::{CompareTarget, TargetUnion},
        range_request::{SortOrder, SortTarget},
        request_op::Request,
        response_op::Response,
    },
};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    time::{Instant, sleep, sleep_until},
};
use tokio_rustls::{
    TlsConnector,
    rustls::{ClientConfig, client::Resumption},
};

use crate::{
    audit::{Seen, Told},
    frames::{Arrival, Reader, Writer},
    meter, rest,
};

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// The delay of one event in this many is noted.
const SAMPLED_EVENTS: u64 = 16;

thread_local! {
    static RECEIVED: RefCell<Vec<u8>> = RefCell::new(vec![0; 256 << 10]);
}

pub struct World {
    pub address: SocketAddr,
    pub tls: Option<TlsConnector>,
    pub read_together: bool,
    pub clock: Clock,
    /// Called when an instance has its session.
    pub on_admission: Box<dyn Fn()>,
    pub fleet: Arc<Fleet>,
    pub tally: RefCell<Tally>,
}

#[derive(Default)]
pub struct Tally {
    /// Those that have got ready.
    pub instances: Vec<Rc<RefCell<Told>>>,
    sockets: Vec<RawFd>,
    pub ready_after: Vec<Duration>,
    pub delays: Vec<Duration>,
    pub failures: Vec<anyhow::Error>,
    traffic: Traffic,
}

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub packets: u64,
    pub bytes: u64,
    pub events: u64,
}

impl Tally {
    pub fn traffic(&self) -> Traffic {
        let packets = self.sockets.iter().copied().map(meter::packets_received);
        Traffic {
            packets: packets.sum(),
            ..self.traffic
        }
    }
}

/// Instances are fresh processes, with no session to resume.
pub fn connector(config: Arc<ClientConfig>) -> TlsConnector {
    let mut config = Arc::unwrap_or_clone(config);
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

/// One that is turned away starts again. Any other failure ends the run.
pub async fn run(world: Rc<World>, role: Role, start: Instant) {
    let due = start + role.delay;
    sleep_until(due).await;
    loop {
        let mut instance = Instance {
            world: &world,
            role: &role,
            due,
            socket: 0,
            told: Rc::default(),
            calls: HashMap::new(),
            session: None,
            watch_stream: None,
            to_create: VecDeque::new(),
            creating: VecDeque::new(),
            watches: HashMap::new(),
            token: 0,
            is_greeted: false,
        };
        let Err(error) = instance.connect().await;
        if instance.session.is_some() {
            eprintln!("an instance failed: {error:#}");
            std::process::exit(1);
        }
        world.tally.borrow_mut().failures.push(error);
        sleep(RETRY_AFTER).await;
    }
}

enum Awaited {
    Grant,
    Renewal,
    Put(usize, pb::PutRequest),
    List(usize),
    Lists,
    Events,
    Candidacy,
    Predecessor,
}

struct Instance<'a> {
    world: &'a World,
    role: &'a Role,
    due: Instant,
    socket: RawFd,
    told: Rc<RefCell<Told>>,
    calls: HashMap<u32, Awaited>,
    /// The lease, and the stream that renews it.
    session: Option<(i64, u32)>,
    watch_stream: Option<u32>,
    /// Each watch is known by its topic's place. That on the predecessor has none.
    to_create: VecDeque<(Option<usize>, pb::WatchRequest)>,
    creating: VecDeque<(u32, Option<usize>)>,
    watches: HashMap<(u32, i64), Option<usize>>,
    token: i64,
    is_greeted: bool,
}

enum Never {}

impl Instance<'_> {
    async fn connect(&mut self) -> anyhow::Result<Never> {
        let socket = TcpStream::connect(self.world.address).await?;
        socket.set_nodelay(true)?;
        self.socket = socket.as_raw_fd();
        match &self.world.tls {
            Some(tls) => {
                let secured = tls.connect(self.world.address.ip().into(), socket).await?;
                self.converse(secured).await
            }
            None => self.converse(socket).await,
        }
    }

    async fn converse(
        &mut self,
        mut io: impl AsyncRead + AsyncWrite + Unpin,
    ) -> anyhow::Result<Never> {
        let (mut reader, mut writer) = (Reader::default(), Writer::new());
        let period = self.world.fleet.shape.ttl / 3;
        let mut renewal = pin!(sleep(period));
        loop {
            io.write_all(&writer.bytes).await?;
            io.flush().await?;
            writer.bytes.clear();
            let read = poll_fn(|cx| {
                RECEIVED.with_borrow_mut(|received| {
                    let mut received = ReadBuf::new(received);
                    ready!(Pin::new(&mut io).poll_read(cx, &mut received))?;
                    Poll::Ready(self.read(received.filled(), &mut reader, &mut writer))
                })
            });
            tokio::select! {
                biased;
                () = &mut renewal => {
                    renewal.as_mut().reset(Instant::now() + period);
                    self.renew(&mut writer);
                }
                read = read => read?,
            }
        }
    }

    fn read(
        &mut self,
        bytes: &[u8],
        reader: &mut Reader,
        writer: &mut Writer,
    ) -> anyhow::Result<()> {
        ensure!(!bytes.is_empty(), "the node hung up");
        self.world.tally.borrow_mut().traffic.bytes += bytes.len() as u64;
        reader.read(bytes, writer, |arrival, writer| match arrival {
            Arrival::Greeting if !std::mem::replace(&mut self.is_greeted, true) => {
                let grant = parts::grant(self.world.fleet.shape.ttl);
                self.calls
                    .insert(writer.call(Method::LeaseGrant, &grant), Awaited::Grant);
                Ok(())
            }
            Arrival::Message(stream, message) => self.hear(stream, message, writer),
            Arrival::End(stream) if self.calls.contains_key(&stream) => {
                bail!("call {stream} failed")
            }
            Arrival::Greeting | Arrival::End(_) => Ok(()),
        })
    }

    fn hear(&mut self, stream: u32, message: &[u8], writer: &mut Writer) -> anyhow::Result<()> {
        let awaited = match self.calls.get(&stream) {
            Some(Awaited::Events) => Awaited::Events,
            Some(Awaited::Renewal) => Awaited::Renewal,
            _ => self.calls.remove(&stream).context("a reply to no call")?,
        };
        match awaited {
            Awaited::Grant => {
                let stream = writer.open(Method::LeaseKeepAlive);
                self.calls.insert(stream, Awaited::Renewal);
                self.session = Some((pb::LeaseGrantResponse::decode(message)?.id, stream));
                (self.world.on_admission)();
                self.renew(writer);
                self.register(0, writer);
            }
            Awaited::Renewal => {
                let reply = pb::LeaseKeepAliveResponse::decode(message)?;
                ensure!(reply.ttl > 0, "a live session has expired");
            }
            Awaited::Put(number, put) => {
                if number == 0 {
                    let revision = parts::list(message, |_| ())?;
                    let digest = Entry::put(&put.key, &put.value, put.lease, revision).digest();
                    let topic = (self.world.fleet.keys).start_of(Topic::Service(self.role.service));
                    self.told.borrow_mut().registration = Some((topic, revision, digest.into()));
                }
                self.register(number + 1, writer);
            }
            Awaited::List(place) => self.listed(place, message)?,
            Awaited::Lists => {
                let replies = pb::TxnResponse::decode(message)?.responses;
                for (place, reply) in replies.into_iter().enumerate() {
                    let Some(Response::ResponseRange(list)) = reply.response else {
                        bail!("a read has another's answer");
                    };
                    self.listed(place, &list.encode_to_vec())?;
                }
            }
            Awaited::Events => self.watched(stream, &WatchReply::parse(message)?, writer)?,
            Awaited::Candidacy => {
                let reply = pb::TxnResponse::decode(message)?;
                ensure!(reply.succeeded, "the candidate's key was there already");
                self.token = reply.header.unwrap_or_default().revision;
                let mut tally = self.world.tally.borrow_mut();
                tally.ready_after.push(self.due.elapsed());
                tally.instances.push(Rc::clone(&self.told));
                tally.sockets.push(self.socket);
                self.find_predecessor(writer);
            }
            Awaited::Predecessor => {
                let reply = pb::RangeResponse::decode(message)?;
                for older in reply.kvs {
                    ensure!(older.create_revision < self.token, "a younger predecessor");
                    let next = reply.header.unwrap_or_default().revision + 1;
                    self.to_create
                        .push_back((None, parts::watch(KeyRange::Key(older.key), next)));
                }
            }
        }
        self.create_watches(writer);
        Ok(())
    }

    fn lease(&self) -> i64 {
        self.session.map_or(0, |(lease, _)| lease)
    }

    fn renew(&self, writer: &mut Writer) {
        if let Some((id, stream)) = self.session {
            writer.send(stream, &pb::LeaseKeepAliveRequest { id });
        }
    }

    /// Puts the next of its keys or, after the last, reads its topics.
    fn register(&mut self, number: usize, writer: &mut Writer) {
        let (Fleet { keys, shape, .. }, role) = (&*self.world.fleet, self.role);
        if let Some(key) = keys.leased(role.service, role.host, role.id).get(number) {
            let value = parts::value(self.world.clock.now(), shape.value_bytes);
            let put = parts::put(key.clone(), value, self.lease());
            self.calls
                .insert(writer.call(Method::Put, &put), Awaited::Put(number, put));
            return;
        }
        let seen = |&topic| Seen {
            topic: keys.start_of(topic),
            ..Seen::default()
        };
        self.told.borrow_mut().watches = role.topics.iter().map(seen).collect();
        let reads = role
            .topics
            .iter()
            .map(|&topic| parts::get(keys.range(topic)));
        if self.world.read_together {
            let reads = parts::batch(reads.map(Request::RequestRange));
            self.calls
                .insert(writer.call(Method::Txn, &reads), Awaited::Lists);
        } else {
            for (place, read) in reads.enumerate() {
                self.calls
                    .insert(writer.call(Method::Range, &read), Awaited::List(place));
            }
        }
    }

    fn listed(&mut self, place: usize, message: &[u8]) -> anyhow::Result<()> {
        let seen = &mut self.told.borrow_mut().watches[place];
        let revision = parts::list(message, |entry| seen.listed += u64::from(entry.digest()))?;
        (seen.listed_at, seen.last_event) = (revision, revision);
        let range = self.world.fleet.keys.range(self.role.topics[place]);
        self.to_create
            .push_back((Some(place), parts::watch(range, revision + 1)));
        Ok(())
    }

    /// Go's client waits for each answer on a stream before it asks for the next watch.
    fn create_watches(&mut self, writer: &mut Writer) {
        let own_streams = self.world.fleet.shape.stream_per_watch;
        while (self.creating.is_empty() || own_streams || self.world.read_together)
            && let Some((place, request)) = self.to_create.pop_front()
        {
            let shared = self.watch_stream.filter(|_| !own_streams);
            let stream = shared.unwrap_or_else(|| writer.open(Method::Watch));
            self.watch_stream = Some(stream);
            self.calls.insert(stream, Awaited::Events);
            writer.send(stream, &request);
            self.creating.push_back((stream, place));
        }
    }

    fn watched(
        &mut self,
        stream: u32,
        reply: &WatchReply,
        writer: &mut Writer,
    ) -> anyhow::Result<()> {
        let id = (stream, reply.watch_id);
        if reply.created {
            ensure!(!reply.canceled, reply.cancellation());
            let at = self.creating.iter().position(|it| it.0 == stream);
            let (_, place) = at
                .and_then(|at| self.creating.remove(at))
                .context("an unasked watch")?;
            self.watches.insert(id, place);
            if place.is_some() && self.watches.len() == self.role.topics.len() {
                self.stand(writer);
            }
            return Ok(());
        }
        match self.watches.get(&id) {
            Some(&Some(place)) => self.note_events(place, reply)?,
            Some(None) if reply.has_events => {
                self.watches.remove(&id);
                writer.send(stream, &parts::cancel_watch(reply.watch_id));
                self.find_predecessor(writer);
            }
            _ => {}
        }
        Ok(())
    }

    fn note_events(&self, place: usize, reply: &WatchReply) -> anyhow::Result<()> {
        ensure!(!reply.canceled, reply.cancellation());
        let (seen, mut tally) = (
            &mut self.told.borrow_mut().watches[place],
            self.world.tally.borrow_mut(),
        );
        let mut is_in_order = true;
        reply.for_each_event(|event| {
            is_in_order &= std::mem::replace(&mut seen.last_event, event.revision) < event.revision;
            seen.events += u64::from(event.digest());
            tally.traffic.events += 1;
            if tally.traffic.events % SAMPLED_EVENTS == 0
                && let Some(written) = parts::written_at(event.value)
            {
                let delay = self.world.clock.now().seconds_after(written);
                tally.delays.push(Duration::from_secs_f64(delay.max(0.0)));
            }
        })?;
        ensure!(is_in_order, "events out of order: {seen:?}");
        Ok(())
    }

    fn stand(&mut self, writer: &mut Writer) {
        let put = rest::candidacy(&self.world.fleet, self.role, self.lease());
        let is_new = parts::equals(
            put.key.clone(),
            CompareTarget::Create,
            TargetUnion::CreateRevision(0),
        );
        let txn = pb::TxnRequest {
            compare: vec![is_new],
            ..parts::batch([Request::RequestPut(put)])
        };
        self.calls
            .insert(writer.call(Method::Txn, &txn), Awaited::Candidacy);
    }

    fn find_predecessor(&mut self, writer: &mut Writer) {
        let read = pb::RangeRequest {
            sort_target: SortTarget::Create.into(),
            sort_order: SortOrder::Descend.into(),
            limit: 1,
            max_create_revision: self.token - 1,
            ..parts::get(
                self.world
                    .fleet
                    .keys
                    .range(Topic::Election(self.role.service)),
            )
        };
        self.calls
            .insert(writer.call(Method::Range, &read), Awaited::Predecessor);
    }
}
