//! A shard's thread, and the tasks that run on it for as long as the node does.

use std::{
    io,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_node::Priority;
use tokio::{
    runtime::{Builder, LocalOptions},
    sync::mpsc,
    task::{spawn_local, yield_now},
};

use super::{acceptor::AcceptedSocket, cpu_pinning::Pinning, handshake, placement};
use crate::{
    front::{
        clients::{Clients, Inbox},
        connection::CHECK_EVERY,
        scheduling::event_outbox::Reader,
        shard::Shard,
    },
    resources::load::BEAT,
    server::Server,
    watches::{fan_out, progress_notify, watch_lag::Stragglers},
};

/// Accepted connections that may wait for one shard.
const ACCEPT_QUEUE: usize = 65_536;
/// Connections shed in one check while descriptors are short.
const SHED_PER_CHECK: usize = 256;
/// Connections checked between two passes over the shard's other work.
const CHECK_SLICE: usize = 64;
const LAGGING_AFTER: Duration = Duration::from_secs(1);

/// Starts the shard's thread, and returns the way in for its connections.
pub(super) fn spawn(
    server: Arc<Server>,
    index: usize,
    questions: Inbox,
) -> io::Result<mpsc::Sender<AcceptedSocket>> {
    let (accepted, queue) = mpsc::channel(ACCEPT_QUEUE);
    let thread = std::thread::Builder::new().name(format!("shard-{index}"));
    thread.spawn(move || {
        Priority::Clients.apply();
        let runtime = Builder::new_current_thread()
            .enable_all()
            .build_local(LocalOptions::default())
            .expect("descriptors for a shard's runtime");
        runtime.block_on(async {
            let shard = Rc::new(Shard::new(server, index));
            let clients = Clients::start(&shard, questions);
            spawn_local(fan_out::follow_changes(Rc::clone(&shard)));
            spawn_local(crate::watches::views::follow_changes(Rc::clone(&shard)));
            spawn_local(read(Rc::clone(&shard)));
            spawn_local(send(Rc::clone(&shard)));
            spawn_local(schedule(Rc::clone(&shard)));
            spawn_local(handshake::accept_all(
                Rc::clone(&shard),
                Rc::clone(&clients),
                queue,
            ));
            spawn_local(super::relayed::serve(
                Rc::clone(&shard),
                Rc::clone(&clients),
            ));
            spawn_local(progress_notify::run(Rc::clone(&shard)));
            spawn_local(beat(Rc::clone(&shard)));
            spawn_local(watch_pauses(Rc::clone(&shard)));
            spawn_local(count_lagging_watches(Rc::clone(&shard)));
            spawn_local(check_connections(Rc::clone(&shard), Rc::clone(&clients)));
            spawn_local(placement::run(Rc::clone(&shard), Rc::clone(&clients)));
            shard.follow_health().await;
            for (_, connection) in clients.connections.borrow().iter() {
                connection.wind_down();
            }
            std::future::pending::<()>().await;
        });
    })?;
    Ok(accepted)
}

async fn read(shard: Rc<Shard>) {
    shard.scheduling.reads.run(None).await;
}

async fn send(shard: Rc<Shard>) {
    shard.long_sends.run(Some(&shard.scheduling.reads)).await;
}

async fn schedule(shard: Rc<Shard>) {
    shard.scheduling.run(shard.backend()).await;
}

async fn watch_pauses(shard: Rc<Shard>) {
    (shard.pauses.watch(shard.backend(), &shard.scheduling.reads)).await;
}

async fn beat(shard: Rc<Shard>) {
    let mut pinning = Pinning::new(shard.index, shard.server.load.shards.len());
    loop {
        shard.server.load.beat(shard.index);
        pinning.iter_mut().for_each(Pinning::beat);
        let load = shard.load();
        load.watches.set(shard.hub.borrow().total_watches() as u64);
        let mut gauges = shard.scheduling.gauges();
        let straggling = Duration::from_millis(load.straggler_lag_ms.get());
        gauges.delivery_lag = gauges.delivery_lag.max(straggling);
        *load.flow.lock() = gauges;
        load.calls_in_progress
            .set(shard.calls_in_progress.get() as u64);
        tokio::time::sleep(BEAT).await;
        shard.scheduling.reads.backlog().await;
    }
}

async fn count_lagging_watches(shard: Rc<Shard>) {
    let (mut stragglers, mut counted) = (Stragglers::default(), 0);
    loop {
        let head = shard.hub.borrow().head();
        stragglers.note(Instant::now(), head);
        tokio::time::sleep(LAGGING_AFTER).await;
        let hub = shard.hub.borrow();
        let lagging_at = |head| hub.lagging(head, Reader::awaits_renewal);
        let lagging = lagging_at(head) as i64;
        let change = lagging - std::mem::replace(&mut counted, lagging);
        shard.server.metrics.lagging_watches.inc_by(change);
        let lag = stragglers.lag(Instant::now(), |head| lagging > 0 && lagging_at(head) > 0);
        shard.load().straggler_lag_ms.set(lag.as_millis() as u64);
    }
}

/// One timer serves all connections, so that an idle one costs nothing else.
async fn check_connections(shard: Rc<Shard>, clients: Rc<Clients>) {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let mut to_shed = match shard.server.connection_limit.is_near() {
            true => SHED_PER_CHECK,
            false => 0,
        };
        let slots = clients.connections.borrow().capacity();
        for slot in 0..slots {
            if let Some(connection) = clients.connections.borrow().get(slot) {
                connection.check();
                if to_shed > 0 && connection.shed_if_unused() {
                    to_shed -= 1;
                }
            }
            if slot % CHECK_SLICE == 0 {
                yield_now().await;
            }
        }
    }
}
