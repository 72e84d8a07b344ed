//! Keeps a shard's [`Plan`] up to date, and sweeps its connections while the node wants none.

use std::{
    rc::Rc,
    time::{Duration, Instant},
};

use futures_util::future::OptionFuture;
use tidewater_flow::placement::{Plan, Stance};
use tidewater_node::{Health, Shedding};
use tokio::{task::yield_now, time::sleep};

use crate::front::{clients::Clients, connection::lease_holders::SLICE, shard::Shard};

const SWEEP_EVERY: Duration = Duration::from_millis(100);

/// The plan that follows `last`, on a node that `is_stopped` if it has the leader's permit.
fn plan_after(last: Plan, health: &Health, is_stopped: bool) -> Plan {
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
        is_out_of_reach: health.shedding != Shedding::Nobody,
    }
}

pub(super) async fn run(shard: Rc<Shard>, clients: Rc<Clients>) {
    let mut health = shard.backend().health();
    let mut is_stopped = shard.server.placing.is_stopped.subscribe();
    loop {
        let (health_now, is_stopped_now) =
            (*health.borrow_and_update(), *is_stopped.borrow_and_update());
        let plan = plan_after(shard.plan(), &health_now, is_stopped_now);
        shard.set_plan(plan);
        let sweeps = matches!(plan.stance, Stance::Stopped | Stance::CutOff)
            .then(|| keep_sweeping(&clients));
        tokio::select! {
            biased;
            changed = health.changed() => {
                if changed.is_err() {
                    return;
                }
            }
            Ok(()) = is_stopped.changed() => {}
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
