//! The Attach call, frame by frame. `library::attached` has it through the client.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use bytes::Bytes;
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::json;
use tidewater_client::{
    KeyRange, KeyValue,
    transport::{Metadata, Receiver, Sender},
    wire::{
        Code, Method, Status,
        attach::{AttachRequest, AttachResponse, Follow, Join, OF_THE_GRANT, Open, Table},
        errors, frame,
        pb::{self, request_op::Request},
    },
};
use tidewater_cluster::Spec;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    audit::Stream,
    calls::{Caller, password, under},
    signals::metric,
    support::*,
    web_client::base64,
};

struct Attached {
    requests: Sender,
    replies: Receiver,
    last_id: u64,
    tables: BTreeMap<u32, Table>,
    views: BTreeMap<u32, BTreeMap<Bytes, KeyValue>>,
    ended: BTreeMap<u32, String>,
}

impl Attached {
    fn new(caller: &Caller) -> Self {
        let metadata = Metadata {
            token: caller.token.as_ref().map(|token| token.parse().unwrap()),
            ..Metadata::default()
        };
        let (requests, replies) = caller.connection.stream(Method::Attach, &metadata).unwrap();
        Self {
            requests,
            replies,
            last_id: 0,
            tables: BTreeMap::new(),
            views: BTreeMap::new(),
            ended: BTreeMap::new(),
        }
    }

    async fn next(&mut self) -> Result<AttachResponse, Status> {
        let response: AttachResponse = soon(self.replies.next()).await?.unwrap();
        for update in &response.updates {
            if !update.ended.is_empty() {
                self.ended.insert(update.view, update.ended.clone());
                continue;
            }
            let is_first = !self.tables.contains_key(&update.view);
            let table = self.tables.entry(update.view).or_default();
            let keys = self.views.entry(update.view).or_default();
            let edit = table.apply(update, |key| keys.get(key).cloned()).unwrap();
            keys.retain(|key, _| !is_first && !edit.deleted.contains(key));
            keys.extend(edit.put.into_iter().map(|it| (it.key.clone(), it)));
        }
        Ok(response)
    }

    async fn ask(&mut self, open: Option<Open>, lease: i64) -> Result<AttachResponse, Status> {
        self.last_id += 1;
        let id = self.last_id;
        self.requests.send(&AttachRequest { id, open, lease });
        loop {
            let response = self.next().await?;
            if response.answers == id {
                return Ok(response);
            }
        }
    }

    async fn open(
        &mut self,
        join: Option<Join>,
        follow: &[Follow],
    ) -> Result<AttachResponse, Status> {
        let open = Open {
            join,
            follow: follow.to_vec(),
            ..Open::default()
        };
        self.ask(Some(open), 0).await
    }

    fn keys(&self, view: u32) -> Vec<KeyValue> {
        self.views[&view].values().cloned().collect()
    }
}

fn follow(view: u32, range: KeyRange) -> Follow {
    let (key, range_end) = range.into_wire();
    Follow {
        view,
        key,
        range_end,
        ..Follow::default()
    }
}

fn joining(key: &'static str) -> Option<Join> {
    let put = Request::RequestPut(pb::PutRequest {
        key: key.into(),
        lease: OF_THE_GRANT,
        ..Default::default()
    });
    let txn = pb::TxnRequest {
        success: vec![pb::RequestOp { request: Some(put) }],
        ..Default::default()
    };
    Some(Join {
        ttl: LONG_TTL.as_secs() as i64,
        txn: Some(txn),
        ..Join::default()
    })
}

async fn leases(caller: &Caller) -> usize {
    let reply = caller.ok(Method::LeaseLeases, json!({})).await;
    reply["leases"].as_array().map_or(0, Vec::len)
}

async fn gauge(cluster: &TestCluster, name: &str) -> f64 {
    metric(cluster.client_address(0), name).await
}

#[tokio::test]
async fn a_view_resumes_after_a_crash_and_a_compaction_with_only_what_changed() {
    let mut cluster = TestCluster::start(3).await;
    let (client, service) = (cluster.client_of(&[1, 2]), prefix("/s/"));
    let random = |seed| {
        let mut value = vec![0; 2000];
        SmallRng::seed_from_u64(seed).fill_bytes(&mut value);
        value
    };
    for number in 0..30 {
        client
            .put(format!("/s/{number}"), random(number))
            .await
            .unwrap();
    }
    let mut first = Attached::new(&Caller::at(&cluster, 0).await);
    let view = follow(7, service.clone());
    let answer = first
        .open(joining("/s/me"), std::slice::from_ref(&view))
        .await
        .unwrap();
    let (header, lease) = (
        answer.header.unwrap(),
        answer.joined.as_ref().unwrap().lease,
    );
    assert_eq!(first.views[&7][b"/s/me".as_slice()].lease, lease);
    assert_eq!(
        first.keys(7),
        client.list(service.clone()).await.unwrap().entries
    );
    assert!(answer.encoded_len() > 50_000);

    cluster.kill(0).unwrap();
    let survivor = Caller::at(&cluster, 1).await;
    let delete = json!({"key": base64("/s/3")});
    eventually(async || {
        survivor
            .call(Method::DeleteRange, delete.clone())
            .await
            .is_ok()
    })
    .await;
    let last = client.put("/s/4", "changed").await.unwrap();
    survivor
        .ok(Method::Compact, json!({"revision": last.0}))
        .await;
    for (cluster_id, is_short) in [(header.cluster_id, true), (header.cluster_id ^ 1, false)] {
        let mut second = Attached::new(&survivor);
        second.views.clone_from(&first.views);
        assert!(second.ask(None, lease).await.unwrap().ttl > 0);
        let known = header.revision;
        let open = Open {
            follow: vec![Follow {
                known,
                ..view.clone()
            }],
            cluster_id,
            ..Open::default()
        };
        let answer = second.ask(Some(open), 0).await.unwrap();
        assert_eq!(answer.encoded_len() < 2000, is_short);
        assert_eq!(
            second.keys(7),
            client.list(service.clone()).await.unwrap().entries
        );
    }
}

#[tokio::test]
async fn an_edge_joins_and_carries_views_of_ranges_that_it_did_not_hold() {
    let mut cluster = TestCluster::stopped(Spec {
        edges: 1,
        ..spec(1)
    });
    cluster.start_all().await;
    let voter = cluster.client_of(&[0]);
    voter.put("/s/old", "v").await.unwrap();
    let mut stream = Attached::new(&Caller::at(&cluster, 1).await);
    let views = [follow(0, prefix("/s/"))];
    let joined = stream.open(joining("/s/me"), &views).await.unwrap().joined;
    assert_eq!(stream.keys(0).len(), 2);
    voter.delete(KeyRange::Key("/s/old".into())).await.unwrap();
    assert!(stream.ask(None, joined.unwrap().lease).await.unwrap().ttl > 0);
    assert_eq!(
        stream.keys(0),
        voter.list(prefix("/s/")).await.unwrap().entries
    );
}

#[tokio::test]
async fn a_patient_view_waits_for_an_answer_but_a_predecessor_does_not() {
    let cluster = TestCluster::start(1).await;
    let (client, caller) = (cluster.client(), Caller::at(&cluster, 0).await);
    let ahead = client.session(LONG_TTL).await.unwrap();
    ahead.put("/e/1", "").await.unwrap();
    let ranges = [prefix("/s/"), KeyRange::Key("/e/1".into())];
    let patient = |(view, range)| Follow {
        patient: true,
        ..follow(view, range)
    };
    let mut stream = Attached::new(&caller);
    let views = Vec::from_iter((0..).zip(ranges).map(patient));
    let joined = stream
        .open(joining("/me"), &views)
        .await
        .unwrap()
        .joined
        .unwrap();

    let began = std::time::Instant::now();
    client.put("/s/1", "").await.unwrap();
    let early = timeout(Duration::from_millis(300), stream.next()).await;
    assert!(early.is_err() || began.elapsed() > Duration::from_secs(3));
    assert!(stream.ask(None, joined.lease).await.unwrap().ttl > 0);
    assert_eq!(stream.keys(0).len(), 1);

    let began = std::time::Instant::now();
    client.put("/s/1", "again").await.unwrap();
    ahead.close().await.unwrap();
    let mut is_partial = false;
    while !stream.keys(1).is_empty() {
        is_partial = stream.next().await.unwrap().partial;
    }
    let stays_behind = is_partial && stream.keys(0)[0].value.is_empty();
    assert!(stays_behind || began.elapsed() > Duration::from_secs(3));
    // A lease that is gone leaves the stream open.
    assert_eq!(stream.ask(None, ahead.id().0).await.unwrap().ttl, 0);
    client.put("/s/2", "").await.unwrap();
    stream.next().await.unwrap();
    assert_eq!(stream.keys(0).len(), 2);
}

#[tokio::test]
async fn rights_limits_and_read_only_mode_hold_and_are_audited() {
    let mut cluster = TestCluster::stopped(spec(1));
    let flags = ["--bcrypt-cost=4", "--audit-writes=/app/"];
    cluster.extra_flags_mut().extend(flags.map(Into::into));
    cluster.start_all().await;
    let anonymous = Caller::at(&cluster, 0).await;
    anonymous.secure(&["app"]).await;
    let (root, app) = (
        anonymous.log_in("root").await,
        anonymous.log_in("app").await,
    );
    let as_root = |line: &str| {
        let mut command = cluster.tidewater(&Vec::from_iter(line.split(' ')));
        succeed(command.env("TIDEWATER_USER", format!("root:{}", password("root"))))
    };
    let (own, foreign) = (follow(0, prefix("/app/")), follow(1, prefix("/other/")));
    let both = [own.clone(), foreign];
    let [denials, writes] = ["denials", "writes"].map(|kind| Stream::of(&cluster, 0, kind));

    for (key, views) in [("/app/me", &both[..]), ("/other/me", &both[..1])] {
        let failure = Attached::new(&app).open(joining(key), views).await;
        assert_eq!(failure, Err(errors::PERMISSION_DENIED));
        assert_eq!(leases(&root).await, 0);
    }
    denials.find(json!({"user": "app", "key": "/other/"})).await;
    denials
        .find(json!({"call": "Attach", "key": "/other/me"}))
        .await;

    let mut stream = Attached::new(&app);
    stream.open(None, &both).await.unwrap();
    assert!(stream.ended[&1].contains("permission denied"));
    stream.open(joining("/app/me"), &[]).await.unwrap();
    assert_eq!(stream.keys(0).len(), 1);
    writes
        .find(json!({"call": "Attach", "user": "app", "key": "/app/me"}))
        .await;

    as_root("limit set --for-user app --watches 2");
    let mut limited = Attached::new(&app);
    let three = [0, 1, 2].map(|view| Follow {
        view,
        ..own.clone()
    });
    limited.open(None, &three).await.unwrap();
    assert!(limited.ended[&2].contains("limit") && limited.tables.contains_key(&0));
    drop(limited);

    as_root("read-only on");
    let outcome = Attached::new(&app).open(joining("/app/late"), &[]).await;
    let leased = json!({"key": base64("/app/late"), "lease": stream.keys(0)[0].lease.to_string()});
    assert_eq!(outcome.err(), app.call(Method::Put, leased).await.err());
    as_root("read-only off");

    let mut permission = under("app");
    permission["role"] = "app".into();
    root.ok(Method::RoleRevokePermission, permission).await;
    let root = anonymous.log_in("root").await;
    root.ok(Method::Put, json!({"key": base64("/app/secret")}))
        .await;
    while !stream.ended.contains_key(&0) {
        stream.next().await.unwrap();
    }
    assert!(!stream.views[&0].contains_key(b"/app/secret".as_slice()));
}

#[tokio::test]
async fn bad_frames_and_large_views_cost_no_other_stream_anything() {
    let cluster = TestCluster::start(1).await;
    let (client, caller) = (cluster.client(), Caller::at(&cluster, 0).await);
    let mut good = Attached::new(&caller);
    let views = [follow(0, prefix("/s/")), follow(1, prefix("/big/"))];
    good.open(None, &views).await.unwrap();

    let request = |id, lease, follow| {
        let open = Some(Open {
            follow,
            ..Open::default()
        });
        frame::encode(&AttachRequest { id, open, lease })
    };
    let many = Vec::from_iter((0..257).map(|view| follow(view, prefix("/s/"))));
    for (frame, complaint) in [
        (request(0, 0, Vec::new()), "no id"),
        (request(1, 5, Vec::new()), "not both"),
        (request(1, 0, vec![views[0].clone(); 2]), "view 0 is in use"),
        (request(1, 0, many), "256 views"),
        (request(1, 0, vec![Follow::default(); 700_000]), "too large"),
        (Bytes::from_static(b"\0\0\0\0\x02\x12\x7f"), "decode"),
    ] {
        let mut bad = Attached::new(&caller);
        bad.requests.send_raw(frame);
        let failure = bad.next().await.unwrap_err();
        assert!(failure.message.contains(complaint), "{failure}");
        assert_ne!(failure.code, Code::Unavailable);
    }

    for number in 0..2 {
        client
            .put(format!("/big/{number}"), vec![number; 600_000])
            .await
            .unwrap();
    }
    client.put("/s/1", "").await.unwrap();
    let empty = KeyRange::Between("b".into(), "a".into());
    good.open(None, &[follow(2, prefix("/big/")), follow(3, empty)])
        .await
        .unwrap();
    assert_eq!(Vec::from_iter(good.ended.keys().copied()), [1, 2, 3]);
    assert_eq!(good.keys(0).len(), 1);
    assert_eq!(gauge(&cluster, "tidewater_views").await, 1.0);
    drop(good);
    eventually(async || gauge(&cluster, "tidewater_view_memory_bytes").await == 0.0).await;
}

/// Sends one request, and takes what comes at 20 KB a second, which is enough not to be cut off.
async fn read_slowly(address: SocketAddr, request: Bytes) -> Option<()> {
    let socket = TcpStream::connect(address).await.ok()?;
    let mut client = h2::client::Builder::new();
    let handshake = client.initial_window_size(1024).handshake(socket);
    let (mut calls, connection) = handshake.await.ok()?;
    tokio::spawn(connection);
    let head = http::Request::post(format!("http://{address}{}", Method::Attach.path()));
    let head = head.header("content-type", "application/grpc").body(());
    let (response, mut body) = calls.send_request(head.ok()?, false).ok()?;
    body.send_data(request, false).ok()?;
    let mut replies = response.await.ok()?.into_body();
    loop {
        let taken = replies.data().await?.ok()?.len();
        sleep(Duration::from_millis(50)).await;
        replies.flow_control().release_capacity(taken).ok()?;
    }
}

#[tokio::test]
async fn slow_readers_that_fill_the_budget_keep_nobody_from_joining() {
    const READERS: usize = 80;
    let cluster = TestCluster::start(1).await;
    let (client, mut views) = (cluster.client(), Vec::new());
    for view in 0..3 {
        let (key, mut value) = (format!("/big/{view}"), vec![0; 990_000]);
        SmallRng::seed_from_u64(view.into()).fill_bytes(&mut value);
        client.put(&key, value).await.unwrap();
        views.push(follow(view, KeyRange::Key(key.into())));
    }
    let open = Some(Open {
        follow: views,
        ..Open::default()
    });
    let (id, lease) = (1, 0);
    let request = frame::encode(&AttachRequest { id, open, lease });
    for _ in 0..READERS {
        tokio::spawn(read_slowly(cluster.client_address(0), request.clone()));
    }
    let held = async || gauge(&cluster, "tidewater_client_memory_bytes").await;
    eventually(async || held().await > 149e6).await;

    let mut stream = Attached::new(&Caller::at(&cluster, 0).await);
    let views = [follow(0, prefix("/s/"))];
    stream.open(joining("/s/me"), &views).await.unwrap();
    assert_eq!(stream.keys(0).len(), 1);
    stream.ask(None, 0).await.unwrap();
    assert!(held().await < 200e6);
}
