//! Keeps a shard's [`Plan`] up to date, and sweeps its connections while the node wants none.

use std::{
    rc::Rc,
    time::{Duration, Instant},
};

use futures_util::future::OptionFuture;
use tidewater_flow::placement::{Plan, Stance, permits::Sickness};
use tidewater_node::{Health, Shedding};
use tokio::{task::yield_now, time::sleep};

use crate::front::{clients::Clients, connection::lease_holders::SLICE, shard::Shard};

const SWEEP_EVERY: Duration = Duration::from_millis(100);

/// The plan that follows `last`, on a node that may have the leader's `permit` to stop.
fn plan_after(last: Plan, health: &Health, permit: Option<Sickness>) -> Plan {
    let is_stopped = permit.is_some();
    let stance = match (health.shedding, health.leader) {
        _ if health.cut_off => Stance::CutOff,
        _ if !health.serving => Stance::Behind,
        (Shedding::Nobody, _) if !is_stopped => Stance::Open,
        (Shedding::Nobody, _) | (_, Some(_)) => Stance::Stopped,
        (_, None) => Stance::CutOff,
    };
    Plan {
        stance,
        since: match stance == last.stance {
            true => last.since,
            false => Instant::now(),
        },
        others_serve: health.shedding == Shedding::Clients
            || (is_stopped && stance == Stance::Stopped),
        is_lossy: permit == Some(Sickness::Lossy),
        is_out_of_reach: health.shedding != Shedding::Nobody,
    }
}

pub(super) async fn run(shard: Rc<Shard>, clients: Rc<Clients>) {
    let mut health = shard.backend().health();
    let mut permit = shard.server.placing.permit.subscribe();
    loop {
        let (health_now, permit_now) = (*health.borrow_and_update(), *permit.borrow_and_update());
        let plan = plan_after(shard.plan.get(), &health_now, permit_now);
        shard.plan.set(plan);
        let sweeps = (plan.is_lossy || matches!(plan.stance, Stance::Stopped | Stance::CutOff))
            .then(|| keep_sweeping(&clients));
        tokio::select! {
            biased;
            changed = health.changed() => {
                if changed.is_err() {
                    return;
                }
            }
            Ok(()) = permit.changed() => {}
            Some(()) = OptionFuture::from(sweeps) => {}
        }
    }
}

async fn keep_sweeping(clients: &Clients) {
    loop {
        let slots = clients.connections.borrow().capacity();
        for slot in 0..slots {
            if let Some(connection) = clients.connections.borrow().get(slot) {
                connection.sweep();
            }
            if slot % SLICE == SLICE - 1 {
                yield_now().await;
            }
        }
        sleep(SWEEP_EVERY).await;
    }
}
