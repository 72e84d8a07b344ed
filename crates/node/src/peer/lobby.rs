//! The peer port of a node that has not yet joined consensus.

use std::{
    io,
    sync::{Arc, OnceLock},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_dial::Places;
use tokio::{net::TcpListener, sync::oneshot};

use super::{
    call::answer_calls,
    handshake::{Credentials, Dialler, GREETING_TIMEOUT, Visitor},
    listener::{Listener, new_runtime},
    mesh::SLOWEST_REDIAL,
};
use crate::machine::{Request, Response};

/// Visitors heard at once, and members remembered. Each takes a thread.
const MAX_VISITORS: usize = 32;
/// How long a member that has stopped dialling is remembered, in case it is only restarting.
const MEMORY: Duration = Duration::from_secs(20);

/// The lobby listens in steps. A pause of this process stretches one step, and so does not count as
/// time in which nobody dialled.
const LISTENING_STEP: Duration = Duration::from_millis(50);

/// Answers calls, and notes the members that try to open a link, until it is dropped.
pub struct Lobby {
    desk: Arc<Desk>,
    runtime: tokio::runtime::Handle,
    open: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

/// Answers the calls on one connection.
type Answerer = Box<dyn FnMut(Request) -> Response>;

struct Desk {
    credentials: Credentials,
    lineage: u64,
    new_answerer: Box<dyn Fn() -> Answerer + Send + Sync>,
    diallers: Mutex<Vec<(Dialler, Instant)>>,
    /// When each visitor arrived that has yet to say who it is.
    unheard: Mutex<Vec<Instant>>,
    listened_until: OnceLock<Instant>,
}

impl Lobby {
    /// `lineage` is told to members of other clusters that dial this node. Zero tells them nothing.
    pub fn open(
        listeners: Vec<Listener>,
        credentials: Credentials,
        lineage: u64,
        answer: impl Fn(Request) -> Response + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let answer = Arc::new(answer);
        Self::with_sessions(listeners, credentials, lineage, move || {
            let answer = answer.clone();
            Box::new(move |request| answer(request))
        })
    }

    /// The same, but calls `new_answerer` for each connection, before any of its requests is judged.
    pub fn with_sessions(
        listeners: Vec<Listener>,
        credentials: Credentials,
        lineage: u64,
        new_answerer: impl Fn() -> Answerer + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let desk = Arc::new(Desk {
            credentials,
            lineage,
            new_answerer: Box::new(new_answerer),
            diallers: Mutex::default(),
            unheard: Mutex::default(),
            listened_until: OnceLock::new(),
        });
        let runtime = new_runtime()?;
        for Listener { socket, secure } in listeners {
            let _inside = runtime.enter();
            runtime.spawn(desk.clone().attend(TcpListener::from_std(socket)?, secure));
        }
        let (close, closed) = oneshot::channel();
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name("lobby".into());
        let thread = thread.spawn(move || _ = runtime.block_on(closed))?;
        Ok(Self {
            desk,
            runtime: handle,
            open: Some((close, thread)),
        })
    }

    /// Gives members so long to dial.
    pub fn listen_for(&self, time: Duration) {
        self.runtime.spawn(self.desk.clone().keep_time(time));
    }

    /// Whether any member has had time to dial, and all who did have been heard or have timed out.
    pub fn has_listened(&self) -> bool {
        let until = self.desk.listened_until.get();
        until.is_some_and(|until| self.desk.unheard.lock().iter().all(|at| at >= until))
    }

    /// Those that have lately expected a member to be listening here.
    pub fn diallers(&self) -> Vec<Dialler> {
        let mut diallers = self.desk.diallers.lock();
        diallers.retain(|(_, at)| at.elapsed() < MEMORY);
        diallers.iter().map(|(it, _)| it.clone()).collect()
    }
}

impl Drop for Lobby {
    /// The ports are free when this returns.
    fn drop(&mut self) {
        if let Some((close, thread)) = self.open.take() {
            drop(close);
            thread.join().expect("the lobby does not panic");
        }
    }
}

impl Desk {
    async fn keep_time(self: Arc<Self>, time: Duration) {
        for _ in 0..time.as_millis() / LISTENING_STEP.as_millis() {
            tokio::time::sleep(LISTENING_STEP).await;
        }
        self.listened_until.get_or_init(Instant::now);
    }

    async fn attend(self: Arc<Self>, listener: TcpListener, secure: bool) {
        let mut places = Places::new(MAX_VISITORS);
        loop {
            let Ok((socket, address)) = listener.accept().await else {
                tokio::time::sleep(SLOWEST_REDIAL).await;
                continue;
            };
            let (desk, arrived) = (self.clone(), Instant::now());
            self.unheard.lock().push(arrived);
            let mut place = places.take(address.ip()).await;
            tokio::spawn(async move {
                let visitor = match place.is_kept_by(&socket, GREETING_TIMEOUT).await {
                    true => desk.credentials.receive(socket, secure, desk.lineage).await,
                    false => Err(io::ErrorKind::TimedOut.into()),
                };
                match visitor {
                    Ok(Visitor::Caller(connection)) => {
                        let desk = desk.clone();
                        // One that finds no thread is hung up on, and asks again.
                        let _ = std::thread::Builder::new().spawn(move || {
                            let _ = answer_calls(connection, (desk.new_answerer)(), || false);
                            drop(place);
                        });
                    }
                    Ok(Visitor::Dialler(dialler)) => {
                        let mut diallers = desk.diallers.lock();
                        diallers.retain(|(known, _)| known.url != dialler.url);
                        if diallers.len() < MAX_VISITORS {
                            diallers.push((dialler, Instant::now()));
                        }
                    }
                    Err(error) => tracing::debug!(%error, "turned a visitor away"),
                }
                let mut unheard = desk.unheard.lock();
                let own = unheard.iter().position(|at| *at == arrived);
                unheard.swap_remove(own.expect("it was noted"));
            });
        }
    }
}
