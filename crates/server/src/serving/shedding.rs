//! Follows the node's health, and sends a shard's clients elsewhere while the node cannot serve them.

use std::{
    rc::Rc,
    time::{Duration, Instant},
};

use futures_util::future::OptionFuture;
use tidewater_flow::starts::shedding::Trouble;
use tidewater_node::{Health, Shedding};
use tokio::{task::yield_now, time::sleep};

use crate::front::{
    clients::Clients,
    connection::{lease_holders::SLICE, shedding::Sweep},
    shard::Shard,
};

const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// Clients that are up and that one sweep moves without need. Their watches must catch up elsewhere.
const MOVES_PER_SWEEP: usize = 200;

pub(super) fn trouble_of(health: &Health) -> Option<Trouble> {
    match (health.shedding, health.leader) {
        _ if health.cut_off => Some(Trouble::CutOff),
        // A node that is starting or behind greets nobody and refuses every call already.
        _ if !health.serving => None,
        (Shedding::Nobody, _) => None,
        (_, None) => Some(Trouble::CutOff),
        (_, Some(_)) => Some(Trouble::Late),
    }
}

pub(super) async fn run(shard: Rc<Shard>, clients: Rc<Clients>) {
    let mut health = shard.backend().health();
    loop {
        let (trouble, began) = (trouble_of(&health.borrow_and_update()), Instant::now());
        shard.scheduling.set_trouble(trouble, began);
        let sweeps = trouble.map(|trouble| keep_sweeping(&shard, &clients, trouble, began));
        tokio::select! {
            biased;
            changed = health.wait_for(|health| trouble_of(health) != trouble) => {
                if changed.is_err() {
                    return;
                }
            }
            Some(()) = OptionFuture::from(sweeps) => {}
        }
    }
}

async fn keep_sweeping(shard: &Shard, clients: &Clients, trouble: Trouble, began: Instant) {
    loop {
        let (slots, mut moved) = (clients.connections.borrow().capacity(), 0);
        for slot in 0..slots {
            if let Some(connection) = clients.connections.borrow().get(slot) {
                let sheds_all = shard.health().shedding == Shedding::Clients;
                moved += usize::from(connection.shed(Sweep {
                    trouble,
                    began,
                    moves_everyone: sheds_all && moved < MOVES_PER_SWEEP,
                }));
            }
            if slot % SLICE == SLICE - 1 {
                yield_now().await;
            }
        }
        sleep(SWEEP_EVERY).await;
    }
}
