//! A front end over a backend that is not a full node.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Weak,
};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use prost::Message;
use tidewater_wire::Code;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::*;
use crate::{ServeArgs, config::Config, listener::Listener, server::Server, serving::Front};

/// It holds every key but `far`, and relays what needs a full node.
struct Partial {
    node: Node,
    followed: Mutex<Weak<KeyRange>>,
}

macro_rules! as_the_node {
    ($(fn $name:ident$(<$life:lifetime>)?($($arg:ident: $kind:ty),*) -> $result:ty;)*) => {$(
        fn $name$(<$life>)?(&$($life)? self, $($arg: $kind),*) -> $result {
            Backend::$name(&self.node, $($arg),*)
        }
    )*};
}

impl Backend for Partial {
    as_the_node! {
        fn id() -> NodeId;
        fn cluster_id() -> ClusterId;
        fn generation() -> Generation;
        fn header(revision: Revision) -> pb::ResponseHeader;
        fn health() -> watch::Receiver<Health>;
        fn staleness() -> Option<Duration>;
        fn excess_staleness() -> Option<Duration>;
        fn delays() -> Delays;
        fn network_queue() -> Duration;
        fn topology() -> Topology;
        fn report(report: Report) -> ();
        fn auth() -> Guard<Arc<Auth>>;
        fn try_state() -> Option<RwLockReadGuard<'_, State>>;
        fn state() -> RwLockReadGuard<'_, State>;
        fn confirm(reads: usize) -> Pending<'static, ()>;
        fn load(records: Vec<Record>) -> Pending<'_, ()>;
        fn history() -> &Arc<History>;
        fn add_change_listener(listener: Arc<dyn ChangeListener>) -> ();
        fn half_retention() -> Option<Revision>;
        fn write_clock() -> Duration;
        fn credit() -> Grant;
        fn propose(proposal: Proposal, patience: Option<Patience>) -> Pending<'static, Applied>;
        fn may_renew<'a>(caller: &'a Caller, lease: LeaseId) -> Pending<'a, ()>;
        fn lease_terms<'a>(leases: &'a [LeaseId]) -> Pending<'a, Vec<Option<LeaseTerm>>>;
        fn history_elsewhere(query: &Query) -> Option<Pending<'_, Page>>;
        fn chosen_grant(request: pb::LeaseGrantRequest) -> Pending<'_, Op>;
    }

    fn read_elsewhere<'a>(
        &'a self,
        read: Read<'a>,
        _: &dyn Fn() -> Result<Caller, Status>,
    ) -> Option<Pending<'a, Option<(Revision, Body)>>> {
        let reply = Body::of(&pb::RangeResponse {
            count: 41,
            ..Default::default()
        });
        let is_far = matches!(read, Read::Range(range) if range.key == "far");
        is_far.then(|| Box::pin(async { Ok(Some((Revision(42), reply))) }) as _)
    }

    fn follow(&self, range: &KeyRange) -> Option<Pending<'_, Following>> {
        let range = Arc::new(range.clone());
        Some(Box::pin(async move {
            *self.followed.lock() = Arc::downgrade(&range);
            Ok(Box::new(range) as _)
        }))
    }

    fn whole(&self) -> Whole<'_> {
        Whole::Elsewhere(self)
    }
}

impl Relay for Partial {
    fn lacks_room(&self) -> bool {
        false
    }

    fn status(&self) -> pb::StatusResponse {
        pb::StatusResponse::default()
    }

    fn relay(
        &self,
        method: Method,
        _: Caller,
        _: Bytes,
    ) -> BoxStream<'static, Result<Bytes, Status>> {
        let reply = match method {
            Method::LeaseTimeToLive => Ok(pb::LeaseTimeToLiveResponse {
                ttl: 43,
                ..Default::default()
            }),
            other => Err(Status::new(
                Code::Aborted,
                format!("relayed {}", other.name()),
            )),
        };
        stream::iter([reply.map(|it| it.encode_to_vec().into())]).boxed()
    }

    fn contend(
        &self,
        method: Method,
        _: Caller,
        _: Bytes,
        _: bool,
    ) -> Pending<'_, super::RelayedGrant> {
        let status = Status::new(Code::Aborted, format!("relayed {}", method.name()));
        Box::pin(async { Err(status) })
    }
}

/// Returns once the reply has `expected`, with the connection still open.
async fn expect(address: SocketAddr, request: &str, body: &str, expected: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let len = body.len();
    let text =
        format!("{request} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len}\r\n\r\n{body}");
    stream.write_all(text.as_bytes()).await.unwrap();
    let mut reply = Vec::new();
    while !String::from_utf8_lossy(&reply).contains(expected) {
        let read = timeout(Duration::from_secs(30), stream.read_buf(&mut reply)).await;
        let text = String::from_utf8_lossy(&reply);
        assert!(matches!(read, Ok(Ok(1..))), "{request}: {text}");
    }
    stream
}

#[tokio::test]
async fn what_a_backend_lacks_is_passed_on_and_the_rest_is_served() {
    let dir = tempfile::tempdir().unwrap();
    let host = Ipv4Addr::new(127, rand::random_range(1..=254), rand::random(), 2);
    let flags = [
        format!("--data-dir={}", dir.path().display()),
        format!("--listen-peer-urls=http://{host}:12380"),
        format!("--initial-advertise-peer-urls=http://{host}:12380"),
    ];
    let config = Config::load(&ServeArgs::parse(flags).unwrap()).unwrap();
    let backend = Arc::new(Partial {
        node: Node::start(config.node.clone()).unwrap(),
        followed: Mutex::default(),
    });
    let server = Arc::new(Server::new(backend.clone(), config).unwrap());
    let address = SocketAddr::from((host, 12379));
    let _front = Front::start(&server, vec![Listener::bind(address, None).unwrap()]).unwrap();
    drop(backend.health().wait_for(|health| health.serving).await);

    let (near, far) = (r#"{"key":"bmVhcg=="}"#, r#"{"key":"ZmFy"}"#);
    for (request, body, expected) in [
        ("POST /v3/kv/put", near, r#""revision":"2""#),
        ("POST /v3/kv/range", near, r#""count":"1""#),
        ("POST /v3/kv/range", far, r#""count":"41""#),
        (
            "POST /v3/lease/grant",
            r#"{"ID":7,"TTL":60}"#,
            r#""ID":"7""#,
        ),
        ("POST /v3/lease/keepalive", r#"{"ID":7}"#, r#""TTL":"60""#),
        ("POST /v3/lease/timetolive", r#"{"ID":7}"#, r#""TTL":"43""#),
        ("POST /v3/lock/lock", "{}", "relayed Lock"),
        ("POST /v3/cluster/member/list", "{}", "relayed MemberList"),
        ("GET /readyz", "", " 200 OK"),
        ("GET /metrics", "", "tidewater_event_hold_seconds"),
    ] {
        expect(address, request, body, expected).await;
    }

    let create = format!(r#"{{"create_request":{far}}}"#);
    let watch = expect(address, "POST /v3/watch", &create, r#""created":true"#).await;
    let followed = || backend.followed.lock().upgrade();
    assert_eq!(followed().as_deref(), Some(&KeyRange::Key("far".into())));
    drop(watch);
    let released = async {
        while followed().is_some() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(30), released).await.unwrap();
}
