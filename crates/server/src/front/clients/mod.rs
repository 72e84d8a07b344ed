//! A shard's clients, and the way for an operator's call to look at those of every shard.
//!
//! Nothing is added up until somebody asks. The question then goes to each shard, which walks its
//! own connections a slice at a time, so that no lock is needed and no call waits for long.

mod census;
mod habits;

use std::{
    cell::RefCell,
    net::{IpAddr, SocketAddr},
    rc::{Rc, Weak},
    sync::Arc,
};

use futures_util::future::LocalBoxFuture;
use slab::Slab;
use tidewater_wire::{Code, Status, errors, operatorpb as pb};
use tokio::{
    sync::{broadcast, broadcast::error::RecvError, mpsc},
    task::{spawn_local, yield_now},
};

pub(crate) use self::census::Census;
use self::census::Measurement;
use super::{
    connection::{
        Connection,
        client_identity::Client,
        lease_holders::{LeaseHolders, SLICE},
    },
    shard::Shard,
};

/// Questions that may wait for a shard. If more do, the oldest fails.
const MAX_QUESTIONS: usize = 64;

pub(crate) struct Clients {
    shard: Rc<Shard>,
    /// Those that have been greeted.
    pub connections: RefCell<Slab<Rc<Connection>>>,
    pub leases: Rc<LeaseHolders>,
    measurements: RefCell<Vec<Weak<Measurement>>>,
}

type Question = Arc<dyn Fn(Rc<Clients>) -> LocalBoxFuture<'static, ()> + Send + Sync>;

/// The way to put a question to every shard of one node.
#[derive(Clone)]
pub(crate) struct Questions {
    sender: broadcast::Sender<Question>,
    shards: usize,
}

/// One shard's end of [`Questions`].
pub(crate) struct Inbox {
    receiver: broadcast::Receiver<Question>,
    all: Questions,
}

thread_local! {
    /// Set on each shard's thread. `Shard` cannot hold it, since a question is about the connections
    /// that are built on the shard.
    static QUESTIONS: RefCell<Option<Questions>> = const { RefCell::new(None) };
}

impl Questions {
    pub fn new(shards: usize) -> Self {
        Self {
            sender: broadcast::Sender::new(MAX_QUESTIONS),
            shards,
        }
    }

    /// Call it before the shard's thread is spawned, or it could miss what another shard asks.
    pub fn inbox(&self) -> Inbox {
        Inbox {
            receiver: self.sender.subscribe(),
            all: self.clone(),
        }
    }
}

/// Runs `question` on each shard's thread. All of them answer, or it fails.
pub(crate) async fn ask_all<T: Send + 'static, F: Future<Output = T> + 'static>(
    question: impl Fn(Rc<Clients>) -> F + Send + Sync + 'static,
) -> Result<Vec<T>, Status> {
    let questions = QUESTIONS
        .with_borrow(Clone::clone)
        .expect("calls run on shards");
    let shards = questions.shards;
    let (sender, mut receiver) = mpsc::channel(shards);
    let _ = questions.sender.send(Arc::new(move |clients| {
        let (answer, sender) = (question(clients), sender.clone());
        Box::pin(async move {
            tokio::select! {
                answer = answer => drop(sender.send(answer).await),
                () = sender.closed() => {}
            }
        })
    }));
    let mut answers = Vec::new();
    while receiver.recv_many(&mut answers, shards).await > 0 {}
    match answers.len() == shards {
        true => Ok(answers),
        false => Err(errors::TIMED_OUT),
    }
}

impl Clients {
    pub fn start(shard: &Rc<Shard>, inbox: Inbox) -> Rc<Self> {
        let Inbox { mut receiver, all } = inbox;
        QUESTIONS.set(Some(all));
        let clients = Rc::new(Self {
            shard: Rc::clone(shard),
            connections: RefCell::default(),
            leases: Rc::default(),
            measurements: RefCell::default(),
        });
        spawn_local(Rc::clone(&clients.leases).forget_ended(Arc::clone(&shard.server.backend)));
        let asked = Rc::clone(&clients);
        spawn_local(async move {
            loop {
                match receiver.recv().await {
                    Ok(question) => drop(spawn_local(question(Rc::clone(&asked)))),
                    Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => return,
                }
            }
        });
        clients
    }

    pub fn remove(&self, slot: usize) {
        let connection = self.connections.borrow_mut().remove(slot);
        connection.usage.client.is_connected.set(false);
        for measurement in self.measurements.borrow().iter().filter_map(Weak::upgrade) {
            measurement.finish(slot, &connection);
        }
    }

    /// Closes the connections that `filter` matches, except the one from `spared`, and counts them.
    pub async fn kick(&self, filter: &Filter, spared: SocketAddr) -> u64 {
        let mut kicked = 0;
        self.for_each_slot(|_, connection| {
            if let Some(connection) = connection
                && connection.credentials.address != spared
                && filter.matches(&connection.usage.client)
            {
                connection.close();
                kicked += 1;
            }
        })
        .await;
        kicked
    }

    async fn for_each_slot(&self, mut visit: impl FnMut(usize, Option<&Connection>)) {
        let mut slot = 0;
        while slot < self.connections.borrow().capacity() {
            visit(slot, self.connections.borrow().get(slot).map(Rc::as_ref));
            slot += 1;
            if slot % SLICE == 0 {
                yield_now().await;
            }
        }
    }
}

/// Which clients an operator means. They must match all that is given.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Filter {
    user: Option<Arc<str>>,
    ip: Option<IpAddr>,
    port: Option<u16>,
}

impl Filter {
    pub fn new(filter: Option<pb::ClientFilter>) -> Result<Self, Status> {
        let pb::ClientFilter { user, address } = filter.unwrap_or_default();
        let (ip, port) = match (address.parse::<SocketAddr>(), address.parse::<IpAddr>()) {
            (Ok(address), _) => (Some(address.ip()), Some(address.port())),
            (_, Ok(ip)) => (Some(ip), None),
            _ if address.is_empty() => (None, None),
            _ => {
                let message = "tidewater: an address is IP or IP:PORT";
                return Err(Status::constant(Code::InvalidArgument, message));
            }
        };
        Ok(Self {
            user: (!user.is_empty()).then(|| user.into()),
            ip: ip.map(|ip| ip.to_canonical()),
            port,
        })
    }

    fn matches(&self, client: &Client) -> bool {
        (self.user.as_ref()).is_none_or(|user| client.users.borrow().contains(user))
            && self.ip.is_none_or(|ip| ip == client.address.ip())
            && self.port.is_none_or(|port| port == client.address.port())
    }
}
