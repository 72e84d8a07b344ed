//! What the client sends again, against nodes that answer from a script.

use std::{
    collections::{HashSet, VecDeque},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use h2::server::SendResponse;
use tidewater_client::{
    Client, Config, Error, KeyRange, KeyValue, SessionState,
    wire::{Code, Method, Status, errors, frame, pb},
};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

enum Answer {
    Page(pb::RangeResponse),
    Fail(Status),
    /// The first message of a stream that then stays open and quiet.
    Stream(Bytes),
    Lease(pb::LeaseGrantResponse),
    Members(pb::MemberListResponse),
    HangUp,
    /// What HAProxy says of a request whose node has died.
    RefuseStream,
    Silence,
}

/// Nodes that share one script, and succeed once it has run out. Health checks pass,
/// unless the node is frozen.
#[derive(Default)]
struct Script {
    answers: VecDeque<Answer>,
    /// Which node got each call, and when.
    calls: Vec<(usize, Instant)>,
    frozen: Option<usize>,
    probes: Vec<String>,
    connections: usize,
    /// The answers to the first renewals.
    ttls: VecDeque<i64>,
    /// It signs its replies, and answers a renewal only once another stream has been opened.
    is_slow_proxy: bool,
    /// If set, each renewal is answered, and its stream then ended as by a slow node. This is the
    /// most that one connection has had.
    slow_renewals: Option<usize>,
    /// If set, each renewal is refused with a long hint, and counted.
    refused_renewals: Option<usize>,
}

type Shared = Arc<Mutex<Script>>;

async fn nodes(count: usize, answers: impl IntoIterator<Item = Answer>) -> (Config, Shared) {
    let script = Shared::default();
    script.lock().unwrap().answers.extend(answers);
    let mut endpoints = Vec::new();
    for node in 0..count {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        endpoints.push(listener.local_addr().unwrap().to_string());
        let script = script.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(node, socket, script.clone()));
            }
        });
    }
    (Config::new(endpoints).unwrap(), script)
}

async fn serve(node: usize, socket: TcpStream, script: Shared) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let mut connection = h2::server::handshake(socket).await.ok()?;
    let (mut unanswered, mut open) = (Vec::new(), Vec::new());
    let (is_slow_proxy, mut last_renewal) = (script.lock().unwrap().is_slow_proxy, None);
    let mut renewals = 0;
    script.lock().unwrap().connections += 1;
    let renewed = frame::encode(&pb::LeaseKeepAliveResponse {
        ttl: 1,
        ..Default::default()
    });
    let reply = |respond, outcome| reply(respond, outcome, is_slow_proxy);
    loop {
        let (request, mut respond) = connection.accept().await?.ok()?;
        let answer = if script.lock().unwrap().frozen == Some(node) {
            Some(Answer::Silence)
        } else if let Some(probe) = request.uri().path().strip_prefix("/grpc.health.v1.Health/") {
            script.lock().unwrap().probes.push(probe.into());
            None
        } else if Method::from_path(request.uri().path()) == Some(Method::LeaseKeepAlive) {
            if !script.lock().unwrap().ttls.is_empty() {
                tokio::spawn(renew(request.into_body(), respond, script.clone()));
                continue;
            }
            if let Some(count) = &mut script.lock().unwrap().refused_renewals {
                *count += 1;
                reply(respond, Err(errors::refused(Duration::from_secs(50))))?;
                continue;
            }
            if script.lock().unwrap().slow_renewals.is_some() {
                let script = script.clone();
                let (renewed, number) = (renewed.clone(), renewals + 1);
                renewals = number;
                tokio::spawn(async move {
                    let mut requests = request.into_body();
                    requests.data().await?.ok()?;
                    let most = &mut script.lock().unwrap().slow_renewals;
                    *most = (*most).max(Some(number));
                    let mut body = respond.send_response(http::Response::new(()), false).ok()?;
                    body.send_data(renewed, false).ok()?;
                    body.send_trailers(errors::BADLY_LINKED.to_trailers()).ok()
                });
                continue;
            }
            if is_slow_proxy {
                if let Some((_, earlier)) = last_renewal.replace((request, respond)) {
                    reply(earlier, Ok(renewed.clone()));
                }
                continue;
            }
            Some(Answer::Silence)
        } else {
            let mut script = script.lock().unwrap();
            script.calls.push((node, Instant::now()));
            script.answers.pop_front()
        };
        match answer {
            None => reply(respond, Ok(frame::encode(&())))?,
            Some(Answer::Page(page)) => reply(respond, Ok(frame::encode(&page)))?,
            Some(Answer::Fail(status)) => reply(respond, Err(status))?,
            Some(Answer::Lease(lease)) => reply(respond, Ok(frame::encode(&lease)))?,
            Some(Answer::Members(list)) => reply(respond, Ok(frame::encode(&list)))?,
            Some(Answer::Stream(first)) => {
                let mut body = respond.send_response(http::Response::new(()), false).ok()?;
                body.send_data(first, false).ok()?;
                open.push((request, body));
            }
            Some(Answer::HangUp) => return None,
            Some(Answer::RefuseStream) => respond.send_reset(h2::Reason::REFUSED_STREAM),
            Some(Answer::Silence) => unanswered.push((request, respond)),
        }
    }
}

async fn renew(
    mut requests: h2::RecvStream,
    mut respond: SendResponse<Bytes>,
    script: Shared,
) -> Option<()> {
    let mut body = respond.send_response(http::Response::new(()), false).ok()?;
    loop {
        requests.data().await?.ok()?;
        let ttl = script.lock().unwrap().ttls.pop_front();
        if let Some(ttl) = ttl {
            let answer = pb::LeaseKeepAliveResponse {
                ttl,
                ..Default::default()
            };
            body.send_data(frame::encode(&answer), false).ok()?;
        }
    }
}

fn reply(
    mut respond: SendResponse<Bytes>,
    outcome: Result<Bytes, Status>,
    is_signed: bool,
) -> Option<()> {
    let mut head = http::Response::builder();
    if is_signed {
        head = head.header(http::header::SERVER, "proxy");
    }
    let mut body = respond.send_response(head.body(()).ok()?, false).ok()?;
    if let Ok(message) = &outcome {
        body.send_data(message.clone(), false).ok()?;
    }
    let status = outcome.err().unwrap_or(Status::OK);
    body.send_trailers(status.to_trailers()).ok()
}

fn calls(script: &Shared) -> Vec<(usize, Instant)> {
    script.lock().unwrap().calls.clone()
}

fn doubtful_answers() -> [Answer; 5] {
    [
        Answer::HangUp,
        Answer::Fail(errors::TIMED_OUT),
        Answer::Fail(errors::LEADER_CHANGED),
        Answer::Fail(errors::STOPPED),
        Answer::Fail(errors::DEADLINE_EXCEEDED),
    ]
}

#[tokio::test]
async fn a_client_leaves_its_silent_site_and_later_returns() {
    let (mut config, script) = nodes(2, []).await;
    let remote = config.endpoints.split_off(1);
    // The jump in time below must not pass for a dead connection.
    config.transport.keepalive = None;
    let client = Client::new(config).unwrap();
    client.add_remote_endpoints(remote).unwrap();
    let node_in_use = async || {
        client.get("a").await.unwrap();
        calls(&script).last().unwrap().0
    };
    assert_eq!(node_in_use().await, 0);
    script.lock().unwrap().frozen = Some(0);
    assert_eq!(node_in_use().await, 1);
    script.lock().unwrap().frozen = None;
    for _ in 0..10 {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(45)).await;
        tokio::time::resume();
        for _ in 0..100 {
            if node_in_use().await == 0 {
                return;
            }
        }
    }
    panic!("the client stayed in the other site");
}

#[tokio::test]
async fn a_write_of_unknown_outcome_is_sent_once() {
    let others = [
        Answer::Silence,
        Answer::RefuseStream,
        Answer::Fail(errors::APPLIED_BUT_TOO_LONG),
        // The start of a reply of 3 GiB.
        Answer::Stream(Bytes::from_static(&[0, 0xc0, 0, 0, 0])),
    ];
    for answer in doubtful_answers().into_iter().chain(others) {
        let (config, script) = nodes(2, [answer]).await;
        let client = Client::new(config).unwrap();
        let outcome = client
            .with_timeout(Duration::from_secs(3))
            .put("k", "v")
            .await;
        assert!(
            matches!(outcome, Err(Error::OutcomeUnknown(_))),
            "{outcome:?}"
        );
        assert_eq!(calls(&script).len(), 1);
    }
}

#[tokio::test]
async fn a_read_is_sent_again_to_another_node() {
    let (config, script) = nodes(2, doubtful_answers()).await;
    assert_eq!(Client::new(config).unwrap().get("k").await, Ok(None));
    let calls = calls(&script);
    assert_eq!(calls.len(), 6);
    assert_ne!(calls[0].0, calls[1].0);
}

#[tokio::test]
async fn a_refused_write_returns_to_the_same_node_after_the_hint() {
    let hint = Duration::from_millis(400);
    let (config, script) = nodes(3, [Answer::Fail(errors::refused(hint))]).await;
    Client::new(config).unwrap().put("k", "v").await.unwrap();
    let [(first_node, refused_at), (second_node, retried_at)] = calls(&script)[..] else {
        panic!("expected two attempts");
    };
    assert!(retried_at - refused_at >= hint);
    assert_eq!(first_node, second_node);
}

#[tokio::test]
async fn a_write_that_was_only_refused_is_known_not_to_be_applied() {
    let refusal = errors::refused(Duration::from_secs(30));
    let (config, _) = nodes(1, [Answer::Fail(refusal.clone())]).await;
    let client = Client::new(config)
        .unwrap()
        .with_timeout(Duration::from_secs(3));
    assert_eq!(client.put("k", "v").await, Err(Error::Unavailable(refusal)));
}

#[tokio::test]
async fn a_rejection_is_final() {
    let (config, script) = nodes(2, [Answer::Fail(errors::NO_SPACE)]).await;
    let outcome = Client::new(config).unwrap().put("k", "v").await;
    assert_eq!(outcome, Err(Error::Rejected(errors::NO_SPACE)));
    assert_eq!(calls(&script).len(), 1);
}

#[tokio::test]
async fn clients_spread_over_the_nodes_that_answer() {
    let (mut config, script) = nodes(3, []).await;
    // Accepts connections and says nothing, like a paused process.
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    config
        .endpoints
        .push(paused.local_addr().unwrap().to_string().parse().unwrap());
    let mut writes = tokio::task::JoinSet::new();
    for _ in 0..80 {
        let client = Client::new(config.clone()).unwrap();
        writes.spawn(async move { client.put("k", "v").await.unwrap() });
    }
    writes.join_all().await;
    let used: HashSet<_> = calls(&script).into_iter().map(|(node, _)| node).collect();
    assert_eq!(used.len(), 3);
}

#[tokio::test]
async fn a_page_that_turns_out_too_large_is_asked_for_again_with_fewer_keys() {
    let page = |key: &'static str, more| {
        let kvs = vec![KeyValue {
            key: key.into(),
            ..KeyValue::default()
        }];
        Answer::Page(pb::RangeResponse {
            kvs,
            more,
            ..Default::default()
        })
    };
    let too_large = || Answer::Fail(Status::constant(Code::ResourceExhausted, "larger than max"));
    let list = async |answers: [Answer; 3]| {
        let client = Client::new(nodes(1, answers).await.0).unwrap();
        let listing = client.list(KeyRange::From("a".into())).await;
        listing.map(|listing| listing.entries.len())
    };
    assert_eq!(
        list([page("a", true), too_large(), page("b", false)]).await,
        Ok(2)
    );
    assert!(
        list([page("a", true), too_large(), too_large()])
            .await
            .is_err()
    );
}

#[tokio::test]
async fn a_long_hint_binds_only_the_node_that_gave_it() {
    let refusal = || Answer::Fail(errors::refused(Duration::from_secs(50)));
    let (config, script) = nodes(3, [refusal(), refusal(), Answer::HangUp]).await;
    assert_eq!(Client::new(config).unwrap().get("k").await, Ok(None));
    let asked: Vec<_> = calls(&script).into_iter().map(|(node, _)| node).collect();
    assert_eq!(asked[..3].iter().collect::<HashSet<_>>().len(), 3);
    assert_eq!(asked.len(), 4);
}

#[tokio::test]
async fn calls_with_a_short_timeout_still_get_a_client_off_a_silent_node() {
    let (config, script) = nodes(2, []).await;
    let hasty = || {
        let client = Client::new(config.clone()).unwrap();
        client.with_timeout(Duration::from_millis(300))
    };
    let mut running = Client::new(config.clone()).unwrap();
    running.get("k").await.unwrap();
    running = running.with_timeout(Duration::from_millis(300));
    let in_use = calls(&script)[0].0;
    script.lock().unwrap().frozen = Some(in_use);

    // About half of the new ones start with the silent node.
    let mut clients = tokio::task::JoinSet::new();
    for client in std::iter::repeat_with(hasty).take(20).chain([running]) {
        clients.spawn(async move { while client.get("k").await.is_err() {} });
    }
    let all_moved = tokio::time::timeout(Duration::from_secs(30), clients.join_all());
    all_moved.await.unwrap();
}

#[tokio::test]
async fn a_session_counts_time_in_which_the_monotonic_clock_stood_still() {
    let lease = pb::LeaseGrantResponse {
        id: 1,
        ttl: 2,
        ..Default::default()
    };
    let (config, _) = nodes(1, [Answer::Lease(lease)]).await;
    let client = Client::new(config).unwrap();
    let session = client.session(Duration::from_secs(2)).await.unwrap();
    // To the client, this is what a suspend looks like.
    tokio::time::pause();
    std::thread::sleep(session.ttl());
    assert_eq!(session.state(), SessionState::InDoubt);
    assert!(session.valid_until().unwrap() <= tokio::time::Instant::now());
}

#[tokio::test]
async fn a_view_is_stale_while_its_node_answers_but_its_watch_lags() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let writer = Arc::new(log.reopen().unwrap());
    tracing_subscriber::fmt().with_writer(writer).init();
    let at = |revision| {
        Some(pb::ResponseHeader {
            revision,
            ..Default::default()
        })
    };
    let page = |revision| {
        Answer::Page(pb::RangeResponse {
            header: at(revision),
            ..Default::default()
        })
    };
    let created = frame::encode(&pb::WatchResponse {
        header: at(5),
        created: true,
        ..Default::default()
    });
    let (config, _) = nodes(1, [page(5), Answer::Stream(created), page(9)]).await;
    let limit = Duration::from_secs(1);
    let client = Client::new(config).unwrap().with_stale_after(limit);
    let mut view = client.view(KeyRange::From("a".into())).await.unwrap();
    view.updated().await.unwrap();
    assert!(view.is_stale());
    assert!(tokio::time::timeout(limit, view.updated()).await.is_err());
    assert!(view.age() >= limit * 2);
    let logged = std::fs::read_to_string(log.path()).unwrap();
    assert_eq!(logged.matches("the view is stale").count(), 1, "{logged}");
}

#[tokio::test]
async fn a_silent_node_is_left_only_for_one_that_answers() {
    let (config, script) = nodes(1, []).await;
    let client = Client::new(config).unwrap();
    client.get("k").await.unwrap();
    let connected = client.connection_state();
    script.lock().unwrap().frozen = Some(0);
    let moved = tokio::select! {
        biased;
        () = tokio::time::sleep(Duration::from_millis(2500)) => false,
        _ = client.get("k") => true,
        _ = client.connection_changed_from(&connected) => true,
    };
    assert!(!moved);
}

#[tokio::test]
async fn a_node_that_asks_for_a_second_is_left_for_another() {
    let refusal = Answer::Fail(errors::refused(Duration::from_secs(1)));
    let (config, script) = nodes(2, [refusal]).await;
    Client::new(config).unwrap().put("k", "v").await.unwrap();
    let calls = calls(&script);
    assert_ne!(calls[0].0, calls[1].0);
}

#[tokio::test]
async fn a_learned_node_of_another_cluster_is_forgotten_before_it_is_used() {
    let (mut config, script) = nodes(2, []).await;
    let learned = config.endpoints.pop().unwrap();
    let members = |cluster_id| {
        Answer::Members(pb::MemberListResponse {
            header: Some(pb::ResponseHeader {
                cluster_id,
                ..Default::default()
            }),
            members: vec![pb::Member {
                client_ur_ls: vec![learned.to_string()],
                ..Default::default()
            }],
        })
    };
    let answers = [members(1), Answer::HangUp, members(2), Answer::HangUp];
    script.lock().unwrap().answers.extend(answers);
    let client = Client::new(config).unwrap();
    assert_eq!(client.learn_nodes().await, Ok(vec![learned]));
    assert_eq!(client.get("k").await, Ok(None));
    let asked: Vec<_> = calls(&script).into_iter().map(|(node, _)| node).collect();
    assert_eq!(asked, [0, 0, 1, 0, 0]);
}

#[tokio::test]
async fn a_client_that_has_been_refused_waits_without_offering_to_go_elsewhere() {
    let refusal = Answer::Fail(errors::refused(Duration::from_millis(10)));
    let (config, script) = nodes(1, [refusal, Answer::Silence]).await;
    let client = Client::new(config)
        .unwrap()
        .with_timeout(Duration::from_secs(60));
    let wait = tokio::time::timeout(Duration::from_secs(4), client.put("k", "v"));
    assert!(wait.await.is_err());
    let script = script.lock().unwrap();
    assert_eq!(script.connections, 1);
    assert_eq!(script.probes[..2], ["Watch", "List"]);
    assert!(script.probes.len() <= 3, "{:?}", script.probes);
}

/// Whether the client is on a node other than the first that it called.
async fn has_moved(client: &Client, script: &Shared) -> bool {
    client.get("k").await.unwrap();
    let calls = calls(script);
    calls[0].0 != calls.last().unwrap().0
}

#[tokio::test]
async fn an_election_is_waited_out_but_a_cut_off_or_slow_node_is_left() {
    let cut_off = Status {
        retry_after: Some(Duration::ZERO),
        ..errors::NO_LEADER
    };
    let (config, script) = nodes(2, [Answer::Fail(errors::NO_LEADER)]).await;
    assert!(!has_moved(&Client::new(config).unwrap(), &script).await);
    assert_eq!(script.lock().unwrap().connections, 1);
    for status in [cut_off, errors::BADLY_LINKED] {
        let (config, script) = nodes(2, [Answer::Fail(status)]).await;
        let client = Client::new(config).unwrap();
        let moved = async { while !has_moved(&client, &script).await {} };
        tokio::time::timeout(Duration::from_secs(30), moved)
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn nodes_that_all_time_out_cost_only_a_few_moves() {
    let connections = async |was_served| {
        let (config, script) = nodes(3, []).await;
        let client = Client::new(config).unwrap();
        if was_served {
            client.get("k").await.unwrap();
        }
        let failures = std::iter::repeat_with(|| Answer::Fail(errors::TIMED_OUT));
        script.lock().unwrap().answers.extend(failures.take(1000));
        let hasty = client.with_timeout(Duration::from_secs(5));
        assert!(hasty.get("k").await.is_err());
        script.lock().unwrap().connections
    };
    // A newcomer moves until its patience has doubled to the ceiling.
    let (served, newcomer) = tokio::join!(connections(true), connections(false));
    assert!(served <= 4 && newcomer <= 6, "{served}, {newcomer}");
}

#[tokio::test]
async fn a_session_counts_each_answers_ttl_and_never_takes_back_a_deadline() {
    let lease = pb::LeaseGrantResponse {
        id: 1,
        ttl: 2,
        ..Default::default()
    };
    let (config, script) = nodes(1, [Answer::Lease(lease)]).await;
    // The first is more than three times the granted one.
    script.lock().unwrap().ttls.extend([i64::MAX, 2]);
    let client = Client::new(config).unwrap();
    let session = client.session(Duration::from_secs(2)).await.unwrap();
    let mut last = session.valid_until().unwrap();
    let first = last;
    while session.state() == SessionState::Alive {
        let (now, next) = (tokio::time::Instant::now(), session.valid_until().unwrap());
        assert!(next + Duration::from_millis(20) >= last && next <= now + Duration::from_secs(6));
        last = next;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(last >= first + Duration::from_secs(4));
    assert!(script.lock().unwrap().ttls.is_empty());
}

#[tokio::test]
async fn a_tenants_limit_is_waited_out_on_the_same_node() {
    let hint = Duration::from_millis(1200);
    let refusal = Status {
        is_limited: true,
        ..errors::refused(hint)
    };
    let (config, script) = nodes(3, [Answer::Fail(refusal)]).await;
    let client = Client::new(config)
        .unwrap()
        .with_timeout(Duration::from_secs(60));
    client.put("k", "v").await.unwrap();
    let calls = calls(&script);
    assert_eq!(calls[0].0, calls[1].0);
    assert!(calls[1].1 - calls[0].1 >= hint);
}

#[tokio::test]
async fn a_client_with_a_session_returns_to_a_node_that_asked_it_to_stay_away() {
    let lease = Answer::Lease(pb::LeaseGrantResponse {
        id: 1,
        ttl: 600,
        ..Default::default()
    });
    let refusal = Answer::Fail(errors::refused(Duration::from_secs(60)));
    let (mut config, script) = nodes(1, [lease, refusal]).await;
    // Bound and not listening, so it refuses connections.
    let dead = TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let dead_endpoint = dead.local_addr().unwrap().to_string().parse().unwrap();
    config.endpoints.push(dead_endpoint);
    let client = Client::new(config)
        .unwrap()
        .with_timeout(Duration::from_secs(40));
    let _session = client.session(Duration::from_secs(600)).await.unwrap();
    while calls(&script).len() < 2 {
        let _ = client
            .with_timeout(Duration::from_secs(1))
            .put("k", "v")
            .await;
    }
    assert_eq!(client.get("k").await, Ok(None));
}

/// Keeps a session of 2 s on the only node, until the script shows what is expected.
async fn renew_until(refused_renewals: Option<usize>, is_expected: impl Fn(&Script) -> bool) {
    let lease = Answer::Lease(pb::LeaseGrantResponse {
        id: 1,
        ttl: 2,
        ..Default::default()
    });
    let (config, script) = nodes(1, [lease]).await;
    script.lock().unwrap().refused_renewals = refused_renewals;
    let client = Client::new(config).unwrap();
    let _session = (client.wait_for_session(Duration::from_secs(2)).await).unwrap();
    let shown = async {
        while !is_expected(&script.lock().unwrap()) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(40), shown)
        .await
        .unwrap();
}

#[tokio::test]
async fn a_connection_that_answers_probes_but_no_renewal_is_replaced() {
    renew_until(None, |script| script.connections > 1).await;
}

#[tokio::test]
async fn a_late_session_does_not_wait_out_a_long_hint() {
    renew_until(Some(0), |script| script.refused_renewals > Some(5)).await;
}

#[tokio::test]
async fn a_late_renewal_behind_a_proxy_is_repeated_and_still_heard_out() {
    let lease = Answer::Lease(pb::LeaseGrantResponse {
        id: 1,
        ttl: 6,
        ..Default::default()
    });
    let (config, script) = nodes(1, [lease]).await;
    script.lock().unwrap().is_slow_proxy = true;
    let client = Client::new(config).unwrap();
    let session = client
        .wait_for_session(Duration::from_secs(6))
        .await
        .unwrap();
    let first_expiry = session.valid_until().unwrap();
    let renewed = async {
        while session.valid_until().unwrap() < first_expiry + Duration::from_secs(1) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), renewed)
        .await
        .unwrap();
}

#[tokio::test]
async fn a_client_keeps_its_connection_to_a_slow_node_if_it_knows_no_other() {
    let lease = Answer::Lease(pb::LeaseGrantResponse {
        id: 1,
        ttl: 4,
        ..Default::default()
    });
    let (config, script) = nodes(1, [lease]).await;
    script.lock().unwrap().slow_renewals = Some(0);
    let client = Client::new(config).unwrap();
    let _session = client.wait_for_session(Duration::from_secs(4)).await;
    let stayed = async {
        while script.lock().unwrap().slow_renewals < Some(2) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), stayed)
        .await
        .unwrap();
}
