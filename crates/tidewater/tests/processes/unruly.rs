//! Clients that send too much, read too little, send nonsense or go silent.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tidewater_client::{
    Client, Condition, Operation, Txn,
    transport::{Connection, Metadata, Options, Receiver, Sender},
    wire::{Code, Method, errors, frame, pb},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    signals::metric,
    support::{LONG_TTL, TestCluster, eventually, prefix, soon, status},
    web_client::{base64, get},
};

/// The BPF instruction `ret #0`.
const DROP_EVERY_PACKET: socket2::SockFilter = socket2::SockFilter::new(6, 0, 0, 0);

fn watch_request(key: impl Into<Bytes>) -> Bytes {
    let create = pb::WatchCreateRequest {
        key: key.into(),
        ..Default::default()
    };
    frame::encode(&pb::WatchRequest {
        request_union: Some(pb::watch_request::RequestUnion::CreateRequest(create)),
    })
}

async fn watch(connection: &Connection, key: &'static str) -> (Sender, Receiver) {
    let (mut sender, mut receiver) = connection
        .stream(Method::Watch, &Metadata::default())
        .unwrap();
    sender.send_raw(watch_request(key));
    assert!(next_response(&mut receiver).await.created);
    (sender, receiver)
}

async fn next_response(receiver: &mut Receiver) -> pb::WatchResponse {
    soon(receiver.next()).await.unwrap().unwrap()
}

fn put_request(key: impl Into<Bytes>, bytes: usize) -> Bytes {
    frame::encode(&pb::PutRequest {
        key: key.into(),
        value: vec![b'v'; bytes].into(),
        ..Default::default()
    })
}

async fn fill_with_8192_keys(client: &Client) {
    for batch in 0..64 {
        let puts = (0..128).map(|number| Operation::put(format!("k{batch}/{number}"), ""));
        client.txn(puts.fold(Txn::new(), Txn::then)).await.unwrap();
    }
}

#[tokio::test]
async fn malformed_and_oversized_requests_get_an_error_and_change_nothing() {
    let cluster = TestCluster::start(1).await;
    let connection = cluster.connection(0).await;
    let framed = |message: &[u8]| Bytes::from([&frame::prefix(message.len()), message].concat());
    let cases = [
        (framed(b"\xff\xff\xff"), Code::InvalidArgument),
        (put_request("key", 10).slice(..9), Code::InvalidArgument),
        (Bytes::new(), Code::InvalidArgument),
        (put_request("", 10), errors::EMPTY_KEY.code),
        (
            put_request("key", 1600 << 10),
            errors::REQUEST_TOO_LARGE.code,
        ),
        (
            Bytes::copy_from_slice(&frame::prefix(1 << 30)),
            Code::ResourceExhausted,
        ),
        (Bytes::from_static(b"\x01\0\0\0\0"), Code::Unimplemented),
    ];
    for (request, code) in cases {
        let error = soon(connection.unary_raw(Method::Put, request, &Metadata::default()))
            .await
            .unwrap_err();
        assert_eq!(error.code, code, "{error}");
    }
    assert_eq!(status(&cluster.client()).await.header.unwrap().revision, 1);
}

#[tokio::test]
async fn unread_watches_stop_neither_renewals_nor_requests_and_lose_nothing() {
    const PUTS: i64 = 40;
    let cluster = TestCluster::start(1).await;
    let options = Options {
        stream_window_bytes: 16 << 10,
        ..Options::default()
    };
    let endpoint = cluster.client_url(0).parse().unwrap();
    let connection = Connection::connect(&endpoint, &options).await.unwrap();
    let mut streams = join_all((0..100).map(|_| watch(&connection, "key"))).await;
    let metadata = Metadata::default();
    for _ in 0..PUTS {
        soon(connection.unary_raw(Method::Put, put_request("key", 100 << 10), &metadata))
            .await
            .unwrap();
    }

    let session = cluster.client().session(LONG_TTL).await.unwrap();
    let renewal = pb::LeaseKeepAliveRequest { id: session.id().0 };
    let renewed: pb::LeaseKeepAliveResponse =
        soon(connection.unary(Method::LeaseKeepAlive, &renewal, &metadata))
            .await
            .unwrap();
    assert_eq!(renewed.ttl, LONG_TTL.as_secs().cast_signed());

    join_all(streams.iter_mut().map(async |(_, receiver)| {
        let mut revisions = Vec::new();
        while revisions.len() < PUTS as usize {
            let events = next_response(receiver).await.events.into_iter();
            revisions.extend(events.map(|event| event.kv.unwrap().mod_revision));
        }
        assert_eq!(revisions, Vec::from_iter(2..PUTS + 2));
    }))
    .await;
}

#[tokio::test]
async fn a_flood_is_delayed_or_refused_with_a_hint_and_a_refusal_is_not_applied() {
    let cluster = TestCluster::start(1).await;
    let connection = cluster.connection(0).await;
    let metadata = Metadata::default();
    let put = |number| {
        connection.unary_raw(
            Method::Put,
            put_request(format!("flood/{number}"), 2000),
            &metadata,
        )
    };
    let outcomes = soon(join_all((0..10_000).map(put))).await;
    for refusal in outcomes.iter().filter_map(|outcome| outcome.as_ref().err()) {
        assert!(
            refusal.is(&errors::REFUSED) && refusal.retry_after.is_some(),
            "{refusal}"
        );
    }
    let stored = cluster.client().list(prefix("flood/")).await.unwrap();
    assert_eq!(stored.entries.len(), outcomes.iter().flatten().count());
}

#[tokio::test]
async fn a_connection_is_refused_watches_past_its_limit_and_others_are_not() {
    const LIMIT: usize = 131_072;
    let cluster = TestCluster::start(1).await;
    let (mut sender, mut receiver) = watch(&cluster.connection(0).await, "key").await;
    sender.send_raw(watch_request("key").repeat(LIMIT).into());
    for _ in 1..LIMIT {
        assert!(!next_response(&mut receiver).await.canceled);
    }
    let refusal = next_response(&mut receiver).await;
    assert!(refusal.canceled && refusal.cancel_reason.contains("at most 131072 watches"));

    let (_sender, mut other) = watch(&cluster.connection(0).await, "key").await;
    cluster.client().put("key", "value").await.unwrap();
    assert_eq!(next_response(&mut other).await.events.len(), 1);
}

#[tokio::test]
async fn a_client_that_goes_silent_is_hung_up_on_and_one_that_answers_pings_is_not() {
    let mut cluster = TestCluster::stopped(crate::support::spec(1));
    let flags = [
        "--grpc-keepalive-interval=5s",
        "--grpc-keepalive-timeout=5s",
    ];
    cluster.extra_flags_mut().extend(flags.map(Into::into));
    cluster.start_all().await;
    let options = Options {
        keepalive: None,
        ..Options::default()
    };
    let endpoint = cluster.client_url(0).parse().unwrap();
    let quiet = Connection::connect(&endpoint, &options).await.unwrap();
    let (_sender, mut events) = watch(&quiet, "key").await;

    // This client's bytes pass through a relay, which then stops passing them.
    let (near, mut far) = tokio::io::duplex(1 << 16);
    let mut socket = TcpStream::connect(cluster.client_address(0)).await.unwrap();
    let _silent = tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut far, &mut socket) => panic!("hung up early"),
        stream = async { watch(&Connection::over(near, &endpoint, &options).await.unwrap(), "key").await } => stream,
    };
    soon(socket.read_to_end(&mut Vec::new())).await.unwrap();

    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.client().put("key", "value").await.unwrap();
    assert_eq!(next_response(&mut events).await.events.len(), 1);
}

#[tokio::test]
async fn a_frozen_client_keeps_its_watch_and_a_dead_machine_is_hung_up_on() {
    let cluster = TestCluster::start(1).await;
    let options = Options {
        keepalive: None,
        ..Options::default()
    };
    let endpoint = cluster.client_url(0).parse().unwrap();
    let watch_and_freeze = async || {
        let (near, mut far) = tokio::io::duplex(1 << 16);
        let mut socket = TcpStream::connect(cluster.client_address(0)).await.unwrap();
        let stream = tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut far, &mut socket) => panic!("hung up early"),
            stream = async { watch(&Connection::over(near, &endpoint, &options).await.unwrap(), "key").await } => stream,
        };
        (socket, far, stream)
    };
    // This one has been silent for longer, so a rule of time alone would close it no later.
    let (mut frozen, mut relay, (_sender, mut events)) = watch_and_freeze().await;
    let (mut dead, _relay, _stream) = watch_and_freeze().await;
    // The answer to this HTTP/2 ping acknowledges all that was sent. Otherwise the kernel would go on
    // repeating its last packet, which is a sign of life.
    dead.write_all(b"\0\0\x08\x06\0\0\0\0\0farewell")
        .await
        .unwrap();
    let mut received = Vec::new();
    while !received.ends_with(b"farewell") {
        received.push(soon(dead.read_u8()).await.unwrap());
    }
    socket2::SockRef::from(&dead)
        .attach_filter(&[DROP_EVERY_PACKET])
        .unwrap();
    let watches = async || metric(cluster.client_address(0), "tidewater_watches").await;
    eventually(async || watches().await == 2.0).await;
    eventually(async || watches().await < 2.0).await;

    cluster.client().put("key", "value").await.unwrap();
    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut relay, &mut frozen) => panic!("the frozen client was hung up on"),
        response = next_response(&mut events) => assert_eq!(response.events.len(), 1),
    }
}

/// The kernel sends no keepalives while it is repeating an event.
#[tokio::test]
async fn a_dead_machine_that_is_owed_an_event_over_http_1_is_hung_up_on() {
    let cluster = TestCluster::start(1).await;
    let read_until = async |socket: &mut TcpStream, end: &[u8]| {
        let mut received = Vec::new();
        while !received.ends_with(end) {
            received.push(soon(socket.read_u8()).await.unwrap());
        }
    };
    let watch = async || {
        let (address, body) = (
            cluster.client_address(0),
            r#"{"create_request":{"key":"a2V5"}}"#,
        );
        let head = format!(
            "POST /v3/watch HTTP/1.1\r\nHost: {address}\r\nContent-Length: {}",
            body.len()
        );
        let mut socket = TcpStream::connect(address).await.unwrap();
        let request = format!("{head}\r\n\r\n{body}");
        socket.write_all(request.as_bytes()).await.unwrap();
        read_until(&mut socket, b"created").await;
        socket
    };
    let (mut frozen, dead) = (watch().await, watch().await);
    socket2::SockRef::from(&dead)
        .attach_filter(&[DROP_EVERY_PACKET])
        .unwrap();
    // More than the frozen client's kernel takes.
    let client = cluster.client();
    client.put("key", vec![0; 1 << 19]).await.unwrap();
    let watches = async || metric(cluster.client_address(0), "tidewater_watches").await;
    eventually(async || watches().await == 2.0).await;
    eventually(async || watches().await < 2.0).await;

    client.put("key", "the end").await.unwrap();
    read_until(&mut frozen, base64("the end").as_bytes()).await;
}

#[tokio::test]
async fn a_node_out_of_descriptors_keeps_writing_and_sheds_idle_connections_for_new_clients() {
    let mut spec = crate::support::spec(1);
    let limited = ["sh", "-c", "ulimit -n 512 && exec \"$@\"", "sh"];
    spec.command.splice(..0, limited.map(Into::into));
    let mut cluster = TestCluster::stopped(spec);
    cluster.start_all().await;
    let established = cluster.connection(0).await;
    let _open_call = watch(&established, "key").await;
    let mut idle = Vec::new();
    for _ in 0..600 {
        let mut socket = TcpStream::connect(cluster.client_address(0)).await.unwrap();
        // The node may already have closed it.
        let _ = socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await;
        idle.push(socket);
    }
    soon(established.unary_raw(Method::Put, put_request("key", 1), &Metadata::default()))
        .await
        .unwrap();
    assert!(cluster.client().get("key").await.unwrap().is_some());
}

#[tokio::test]
async fn watches_on_very_long_keys_reach_the_limit_sooner() {
    let cluster = TestCluster::start(1).await;
    let (mut sender, mut receiver) = watch(&cluster.connection(0).await, "key").await;
    let mut refused = 0;
    for _ in 0..40 {
        sender.send_raw(watch_request(vec![b'k'; 1 << 20]));
        refused += usize::from(next_response(&mut receiver).await.canceled);
    }
    assert_eq!(refused, 8, "32 MiB of keys fit");
}

#[tokio::test]
async fn a_large_revision_waits_for_its_reader_whose_watch_then_counts_as_lagging() {
    let cluster = TestCluster::start(1).await;
    let (client, connection) = (cluster.client(), cluster.connection(0).await);
    let lagging = async || status(&client).await.node.unwrap().lagging_watches;
    let (_sender, mut events) = watch(&connection, "key").await;
    for _ in 0..20 {
        client.put("key", vec![b'v'; 1 << 20]).await.unwrap();
    }
    eventually(async || lagging().await == 1).await;
    let lag = async || metric(cluster.client_address(0), "tidewater_watch_lag_seconds").await;
    eventually(async || lag().await >= 2.0).await;
    for revision in 2..22 {
        let kv = next_response(&mut events)
            .await
            .events
            .remove(0)
            .kv
            .unwrap();
        assert_eq!((kv.mod_revision, kv.value.len()), (revision, 1 << 20));
    }
    eventually(async || lagging().await == 0).await;
}

#[tokio::test]
async fn unread_replies_are_bounded_and_a_write_among_them_is_not_called_refused() {
    // Each reply lists 8,192 keys 127 times, and so holds 8 MiB.
    let lists = (0..127)
        .map(|_| Operation::get(prefix("k")))
        .fold(Txn::new(), Txn::then);
    let writing = lists.clone().then(Operation::put("written", ""));
    for (txn, error) in [(lists, errors::REFUSED), (writing, errors::TIMED_OUT)] {
        let cluster = TestCluster::start(1).await;
        fill_with_8192_keys(&cluster.client()).await;
        let connection = cluster.connection(0).await;
        let start =
            |_| connection.request(Method::Txn, frame::encode(&txn.0), &Metadata::default());
        let _unread: Vec<_> = (0..15).map(start).map(Result::unwrap).collect();
        // Workers finish in any order. Once a call has failed, the others hold all that the connection may.
        eventually(async || {
            let (_, page) = get(cluster.client_address(0), "/metrics").await;
            page.lines().any(|line| {
                line.contains("\"Txn\"")
                    && line.contains("\"Unavailable\"")
                    && !line.ends_with(" 0")
            })
        })
        .await;
        let last: Result<pb::TxnResponse, _> =
            soon(start(15).unwrap().next()).await.map(Option::unwrap);
        assert!(last.is_err_and(|status| status.is(&error)));
    }
}

#[tokio::test]
async fn more_renewals_than_a_connection_may_have_in_progress_are_all_answered() {
    const EACH: usize = 4000;
    let cluster = TestCluster::start(1).await;
    let session = cluster.client().session(LONG_TTL).await.unwrap();
    let renewal = frame::encode(&pb::LeaseKeepAliveRequest { id: session.id().0 });
    let connection = cluster.connection(0).await;
    join_all((0..8).map(async |_| {
        let (mut sender, mut receiver) = connection
            .stream(Method::LeaseKeepAlive, &Metadata::default())
            .unwrap();
        sender.send_raw(renewal.repeat(EACH).into());
        for _ in 0..EACH {
            let renewed: pb::LeaseKeepAliveResponse = soon(receiver.next()).await.unwrap().unwrap();
            assert!(renewed.ttl > 0);
        }
    }))
    .await;
}

#[tokio::test]
async fn switching_authentication_on_ends_an_anonymous_watch() {
    let cluster = TestCluster::start(1).await;
    let (_sender, mut events) = watch(&cluster.connection(0).await, "key").await;
    crate::shortcuts::enable_auth(&cluster.client()).await;
    let ended = soon(events.next::<pb::WatchResponse>()).await.unwrap_err();
    assert_eq!(ended.code, Code::Unavailable);
    assert!(ended.message.ends_with(&*errors::USER_EMPTY.message));
}

#[tokio::test]
async fn a_transaction_that_compares_too_much_is_rejected_and_does_not_shut_out_the_next() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.client();
    fill_with_8192_keys(&client).await;
    let mut over_all = Condition::absent("k");
    over_all.0.range_end = "l".into();
    let comparing = |times| {
        (0..times)
            .map(|_| over_all.clone())
            .fold(Txn::new(), Txn::when)
    };
    let nested = |inner: Txn, times| {
        (0..times)
            .map(|_| Operation::txn(inner.clone()))
            .fold(Txn::new(), Txn::then)
    };
    let write = || Operation::put("written", "");

    let vast = nested(nested(comparing(40), 40), 40).then(write());
    let rejection = client.txn(vast).await.unwrap_err();
    assert!(
        rejection.to_string().contains("too many keys"),
        "{rejection}"
    );
    assert!(
        !client
            .txn(comparing(8).then(write()))
            .await
            .unwrap()
            .succeeded
    );
}
