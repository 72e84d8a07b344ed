//! All that the measured node's clients do not do. It enters through the other node.

use std::{mem, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_drill::parts::{
    self, Clock, Dialer, Fleet, Generation, Link, Role, Topic, WatchReply, Zipf,
};
use tidewater_wire::{
    Method,
    pb::{self, request_op::Request},
};
use tokio::{
    runtime::{Builder, Handle},
    sync::{Semaphore, watch},
    task::{JoinHandle, JoinSet},
    time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout},
};

use crate::{PATIENCE, POLL, audit::Audit};

pub const THREAD: &str = "rest";
/// These sessions are not renewed. The dead fleet's are revoked when they would have expired.
const LONG_TTL: i64 = 3600;
const CONFIG_PUTS_A_SECOND: u32 = 20;
const GLOBAL_PUT_EVERY: Duration = Duration::from_secs(5);
const LOADERS: usize = 256;

#[derive(Clone)]
pub struct Rest {
    pub audit: Arc<Audit>,
    /// Instances start only as the measured ones are admitted, since all nodes are equally busy.
    pub turns: Arc<Semaphore>,
    fleet: Arc<Fleet>,
    link: Arc<Link>,
    runtime: Handle,
    /// True when the background is to stop. Each of its puts holds a receiver.
    stop: watch::Sender<bool>,
    /// The last revision that the audit has.
    audited: watch::Sender<i64>,
}

impl Rest {
    /// Returns once both nodes serve.
    pub async fn start(fleet: Arc<Fleet>, dialer: &Dialer) -> anyhow::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder
            .worker_threads(1)
            .thread_name(THREAD)
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        // It runs until the process ends.
        mem::forget(runtime);
        let link = handle.spawn(connect(dialer.clone(), 0)).await??;
        connect(dialer.clone(), 1).await?;
        let rest = Self {
            audit: Arc::default(),
            turns: Arc::new(Semaphore::new(0)),
            fleet,
            link: Arc::new(link),
            runtime: handle,
            stop: watch::Sender::new(false),
            audited: watch::Sender::new(0),
        };
        let auditor = rest.clone();
        // If it fails, `finish` says so.
        rest.runtime.spawn(async move { auditor.follow().await });
        Ok(rest)
    }

    async fn follow(&self) -> anyhow::Result<()> {
        let (mut requests, mut replies) = self.link.stream(Method::Watch, false).await?;
        let sections = ["config", "services"].map(|name| self.fleet.keys.section(name));
        for section in &sections {
            requests.send(&parts::watch(section.clone(), 1));
        }
        loop {
            let reply = replies.next_raw().await?.context("the stream has ended")?;
            let reply = WatchReply::parse(&reply)?;
            reply.for_each_event(|event| {
                let prefix = event.key.iter().rposition(|&byte| byte == b'/');
                let len = prefix.filter(|_| sections[1].contains(event.key));
                self.audit.note(
                    &event.key[..len.map_or(event.key.len(), |at| at + 1)],
                    event,
                );
            })?;
            if reply.has_events {
                self.audited.send_replace(reply.revision()?);
            }
        }
    }

    /// Writes the configuration, and the fleet that has just died.
    pub async fn load(&self) -> anyhow::Result<()> {
        let shape = &self.fleet.shape;
        let topics = (0..shape.config_keys)
            .map(Topic::Config)
            .chain([Topic::Global]);
        stream::iter(topics.map(Ok))
            .try_for_each_concurrent(LOADERS, |topic| self.put(self.fleet.keys.start_of(topic)))
            .await?;
        let dead = self.fleet.roles(Generation::First, 0..shape.instances);
        let mut loading = stream::iter(&dead)
            .map(async |role| {
                let puts = self.session(role).await?.map(Request::RequestPut);
                anyhow::Ok(self.link.call_raw(Method::Txn, &parts::batch(puts)).await?)
            })
            .buffer_unordered(LOADERS);
        while loading.try_next().await?.is_some() {}
        Ok(())
    }

    pub async fn wait_for_replica(&self, dialer: &Dialer) -> anyhow::Result<()> {
        connect(dialer.clone(), 1).await?;
        // The load's writes are still being indexed and checkpointed.
        sleep(Duration::from_secs(1)).await;
        Ok(())
    }

    /// Ends when `roles` have started. The dead fleet expires meanwhile, unless this is a burst.
    pub fn play(&self, roles: Vec<Role>, start: Instant) -> JoinHandle<anyhow::Result<()>> {
        let (fleet, shape) = (Arc::clone(&self.fleet), &self.fleet.shape);
        let second = Duration::from_secs(1);
        let [data, config] =
            [shape.data_keys, shape.config_keys].map(|it| Zipf::new(it, shape.skew));
        self.repeat(second / shape.put_rate, move |fleet| {
            fleet.keys.data(data.draw_scattered(&mut rand::rng()))
        });
        self.repeat(second / CONFIG_PUTS_A_SECOND, move |fleet| {
            fleet
                .keys
                .start_of(Topic::Config(config.draw(&mut rand::rng())))
        });
        self.repeat(GLOBAL_PUT_EVERY, |fleet| fleet.keys.start_of(Topic::Global));
        let rest = self.clone();
        self.runtime.spawn(async move {
            let (shape, mut tasks) = (&fleet.shape, JoinSet::new());
            for role in roles {
                let rest = rest.clone();
                tasks.spawn(async move {
                    sleep_until(start + role.delay).await;
                    rest.turns.acquire().await?.forget();
                    for put in rest.session(&role).await? {
                        rest.link.call_raw(Method::Put, &put).await?;
                    }
                    anyhow::Ok(())
                });
            }
            for number in (0..shape.instances).filter(|_| shape.ramp >= shape.ttl) {
                let (link, id) = (Arc::clone(&rest.link), lease_of(Generation::First, number));
                let left = shape.ttl.mul_f64(rand::random_range(2.0 / 3.0..1.0));
                tasks.spawn(async move {
                    sleep_until(start + left).await;
                    link.call_raw(Method::LeaseRevoke, &pb::LeaseRevokeRequest { id })
                        .await?;
                    Ok(())
                });
            }
            tasks.join_all().await.into_iter().collect()
        })
    }

    /// Stops the background, and returns when the audit has all of it.
    pub async fn finish(&self) -> anyhow::Result<()> {
        self.stop.send_replace(true);
        self.stop.closed().await;
        let last = parts::put(self.fleet.keys.start_of(Topic::Global), self.value(8), 0);
        let reply: pb::PutResponse = self.link.call(Method::Put, &last).await?;
        let revision = reply.header.context("a reply has a header")?.revision;
        let mut audited = self.audited.subscribe();
        let reached = timeout(PATIENCE, audited.wait_for(|&audited| audited >= revision));
        reached.await.context("the audit has stopped")??;
        Ok(())
    }

    fn repeat(&self, period: Duration, key: impl Fn(&Fleet) -> Bytes + Send + 'static) {
        let (rest, stop) = (self.clone(), self.stop.subscribe());
        self.runtime.spawn(async move {
            let mut ticks = interval(period);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
            let mut stopped = stop.clone();
            loop {
                tokio::select! {
                    _ = ticks.tick() => {}
                    _ = stopped.changed() => return,
                }
                let (rest, key, running) = (rest.clone(), key(&rest.fleet), stop.clone());
                tokio::spawn(async move {
                    // A refusal only lightens the background.
                    drop((rest.put(key).await, running));
                });
            }
        });
    }

    async fn put(&self, key: Bytes) -> anyhow::Result<()> {
        let put = parts::put(key, self.value(self.fleet.shape.put_bytes), 0);
        self.link.call_raw(Method::Put, &put).await?;
        Ok(())
    }

    /// Grants the instance's lease, and returns the puts of its keys.
    async fn session(&self, role: &Role) -> anyhow::Result<[pb::PutRequest; 4]> {
        let (keys, id) = (&self.fleet.keys, lease_of(role.generation, role.number));
        let grant = pb::LeaseGrantRequest { ttl: LONG_TTL, id };
        self.link.call_raw(Method::LeaseGrant, &grant).await?;
        let [service, host, status] = (keys.leased(role.service, role.host, role.id))
            .map(|key| parts::put(key, self.value(self.fleet.shape.value_bytes), id));
        Ok([service, host, status, candidacy(&self.fleet, role, id)])
    }

    fn value(&self, len: u32) -> Bytes {
        parts::value(Clock::system().now(), len)
    }
}

pub fn candidacy(fleet: &Fleet, role: &Role, lease: i64) -> pb::PutRequest {
    let prefix = fleet.keys.start_of(Topic::Election(role.service));
    let key = [&prefix, format!("{lease:016x}").as_bytes()].concat();
    parts::put(key.into(), format!("{:016x}", role.id).into(), lease)
}

/// As long on the wire as one that a node chooses.
fn lease_of(generation: Generation, number: u32) -> i64 {
    1 << 60 | (generation as i64) << 32 | i64::from(number)
}

/// Returns once the node answers a linearizable read.
async fn connect(dialer: Dialer, node: usize) -> anyhow::Result<Link> {
    let began = Instant::now();
    let read = pb::RangeRequest {
        key: "any".into(),
        ..Default::default()
    };
    loop {
        if let Ok(link) = dialer.connect(node).await
            && link.call_raw(Method::Range, &read).await.is_ok()
        {
            return Ok(link);
        }
        ensure!(began.elapsed() < PATIENCE, "node {node} does not serve");
        sleep(POLL).await;
    }
}
