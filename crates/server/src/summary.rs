//! The few figures of the state that health checks, Status and the metrics report.
//!
//! Loading a snapshot holds the state's lock for many seconds. A thread that waited for it on a
//! prober's behalf could not even refuse its other calls, so these never block on it: they try it
//! for a moment, and otherwise answer with what they last saw.

use std::time::Duration;

use crate::backend::Backend;
use parking_lot::Mutex;
use tidewater_state::State;
use tidewater_wire::{operatorpb::LimitUse, pb};

/// Apply lets go of the lock far more often than this.
const TRIES: usize = 50;
const PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, Default)]
pub(crate) struct Summary {
    pub live_bytes: u64,
    pub keys: u64,
    pub leases: u64,
    pub alarms: Vec<pb::AlarmMember>,
    pub limits: Vec<LimitUse>,
    pub grants_held: Duration,
    pub is_read_only: bool,
    /// The lease clock, while a lease keeps it running.
    pub lease_clock: Option<Duration>,
}

impl Summary {
    fn of(state: &State) -> Self {
        Self {
            live_bytes: state.live_bytes(),
            keys: state.key_count() as u64,
            leases: state.lease_count() as u64,
            alarms: state.alarms().to_vec(),
            limits: state.limit_uses(),
            grants_held: state.grants_held(),
            is_read_only: state.is_read_only(),
            lease_clock: (state.needs_ticks() && !state.is_read_only() && !state.is_clock_quiet())
                .then(|| state.lease_clock()),
        }
    }
}

#[derive(Default)]
pub(crate) struct LastSummary(Mutex<Summary>);

impl LastSummary {
    pub async fn refresh(&self, backend: &dyn Backend) -> Summary {
        for _ in 0..TRIES {
            if let Some(state) = backend.try_state() {
                // Stored under the state's lock, so that an older one cannot replace a newer.
                *self.0.lock() = Summary::of(&state);
                break;
            }
            tokio::time::sleep(PAUSE).await;
        }
        self.0.lock().clone()
    }
}

#[cfg(test)]
mod tests {
    use std::{
        net::{Ipv4Addr, SocketAddr},
        sync::{Arc, mpsc},
    };

    use tidewater_node::Node;
    use tidewater_state::{Caller, Op, Proposal};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpStream,
        time::timeout,
    };

    use super::*;
    use crate::{ServeArgs, config::Config, listener::Listener, server::Server, serving::Front};

    async fn ask(address: SocketAddr, request: &str) -> String {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let request = format!("{request} HTTP/1.0\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut reply = String::new();
        let reading = timeout(Duration::from_secs(30), stream.read_to_string(&mut reply));
        reading.await.expect(&request).unwrap();
        reply
    }

    fn put(node: &Node, key: &'static str) -> impl Future + use<> {
        let put = pb::PutRequest {
            key: key.into(),
            ..Default::default()
        };
        node.write(Proposal::of(Caller::Server, [Op::Put(put)]))
    }

    #[tokio::test]
    async fn probes_and_status_answer_while_the_state_is_locked() {
        let dir = tempfile::tempdir().unwrap();
        let host = Ipv4Addr::new(127, rand::random_range(1..=254), rand::random(), 1);
        let flags = [
            format!("--data-dir={}", dir.path().display()),
            format!("--listen-peer-urls=http://{host}:12380"),
            format!("--initial-advertise-peer-urls=http://{host}:12380"),
        ];
        let config = Config::load(&ServeArgs::parse(flags).unwrap()).unwrap();
        let node = Node::start(config.node.clone()).unwrap();
        let server = Arc::new(Server::new(Arc::new(node.clone()), config).unwrap());
        let address = SocketAddr::from((host, 12379));
        let _front = Front::start(&server, vec![Listener::bind(address, None).unwrap()]).unwrap();
        drop(node.health().wait_for(|health| health.serving).await);
        put(&node, "seen").await;
        assert_eq!(server.summary().await.keys, 1);

        // A writer that waits for this reader keeps all others out, as one that loads does.
        let (_release, released) = mpsc::channel::<()>();
        let (locked, is_locked) = mpsc::channel();
        let reader = node.clone();
        std::thread::spawn(move || {
            let _state = reader.state();
            locked.send(()).unwrap();
            released.recv()
        });
        is_locked.recv().unwrap();
        drop(put(&node, "unseen"));
        while node.try_state().is_some() {
            tokio::time::sleep(PAUSE).await;
        }

        for (request, expected) in [
            ("GET /livez", " 200 OK"),
            ("GET /readyz?verbose", "[+]data_corruption ok"),
            ("GET /health?serializable=true", " 200 OK"),
            ("GET /metrics", "tidewater_keys 1\n"),
            ("POST /v3/maintenance/status", r#""keys":"1""#),
        ] {
            let reply = ask(address, request).await;
            assert!(reply.contains(expected), "{request}: {reply}");
        }
    }
}
