//! What each client did in a stretch of time, and what it holds at the end.
//!
//! The counters are read before and after. A connection that closes in between is read as it goes,
//! or a flood of one call for each connection would not show at all.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use tidewater_wire::{
    LeaseId, Revision,
    operatorpb::{self as pb, Traffic},
};
use tokio::{task::yield_now, time::sleep};

use super::{Clients, Filter, SLICE};
use crate::front::{
    connection::{Connection, client_identity::Client, lease_holders::Holder},
    scheduling::event_outbox::Reader,
};

/// A node's reply has at most so many rows, of about 80 bytes, and so many leases, of 16.
const MAX_ROWS: usize = 65_536;
const MAX_LEASES: usize = 262_144;

/// The port is zero unless each connection has a row.
type Key = (SocketAddr, Arc<[Arc<str>]>);

pub(crate) struct Census {
    by_connection: bool,
    rows: BTreeMap<Key, pb::Client>,
    is_partial: bool,
}

pub(super) struct Measurement {
    filter: Filter,
    /// By slot, up to the last that has been read. One that is taken later starts from nothing.
    before: RefCell<Vec<Traffic>>,
    has_begun: Cell<bool>,
    /// The slots below this have been read for the second time.
    finished: Cell<usize>,
    census: RefCell<Census>,
}

impl Clients {
    pub async fn census(&self, filter: Filter, by_connection: bool, period: Duration) -> Census {
        let measurement = Rc::new(Measurement {
            filter,
            before: RefCell::default(),
            has_begun: Cell::new(false),
            finished: Cell::new(0),
            census: RefCell::new(Census::new(by_connection)),
        });
        (self.measurements.borrow_mut()).retain(|earlier| earlier.strong_count() > 0);
        (self.measurements.borrow_mut()).push(Rc::downgrade(&measurement));
        let head = self.shard.hub.borrow().head();
        self.for_each_slot(|_, connection| {
            let traffic = connection.map(|connection| connection.usage.traffic());
            (measurement.before.borrow_mut()).push(traffic.unwrap_or_default());
        })
        .await;
        measurement.has_begun.set(true);
        sleep(period).await;

        let mut watches = self.watches(head);
        self.for_each_slot(|slot, connection| {
            if let Some(connection) = connection {
                measurement.finish(slot, connection);
                let mut held =
                    (watches.remove(&Rc::as_ptr(&connection.outbox).addr())).unwrap_or_default();
                held.connections = 1;
                measurement.add(&connection.usage.client, held);
            }
            measurement.finished.set(slot + 1);
        })
        .await;
        measurement.finished.set(usize::MAX);
        let visit =
            |lease, holder: &Holder| measurement.add(&holder.client, holding(lease, holder));
        // Leases that cannot be looked up are left out.
        _ = self.leases.sweep(self.shard.backend(), visit).await;
        let mut census = measurement.census.replace(Census::new(by_connection));
        census.is_partial |= self.leases.is_full();
        census
    }

    /// A row for each connection that was the last on this shard to use one of `leases`.
    pub async fn holders(&self, leases: &[i64]) -> Census {
        let mut census = Census::new(true);
        for slice in leases.chunks(SLICE) {
            for lease in slice.iter().copied().map(LeaseId) {
                if let Some(holder) = self.leases.get(lease) {
                    census.add(census.key(&holder.client), holding(lease, &holder));
                }
            }
            yield_now().await;
        }
        census
    }

    /// By the address of each connection's outbox. A watch lags if it has yet to reach `head`.
    fn watches(&self, head: Revision) -> HashMap<usize, pb::Client> {
        let mut all = HashMap::new();
        for (reader, tally) in self
            .shard
            .hub
            .borrow()
            .tallies(head, Reader::awaits_renewal)
        {
            let row = pb::Client {
                watches: tally.watches as u64,
                lagging_watches: tally.lagging as u64,
                oldest_owed_revision: tally.oldest_owed.map(|revision| revision.0),
                ..Default::default()
            };
            let sum = all.entry(Rc::as_ptr(&reader.outbox).addr()).or_default();
            pb::Client::absorb(sum, row);
        }
        all
    }
}

fn holding(lease: LeaseId, holder: &Holder) -> pb::Client {
    pb::Client {
        leases: vec![pb::LeaseUse {
            id: lease.0,
            idle_ms: holder.seen.elapsed().as_millis() as u64,
            is_connected: holder.client.is_connected.get(),
        }],
        ..Default::default()
    }
}

impl Measurement {
    /// Counts what the connection in `slot` has done, unless it has been counted or began too early.
    pub fn finish(&self, slot: usize, connection: &Connection) {
        let before = self.before.borrow_mut().get_mut(slot).map(std::mem::take);
        let before = before.or(self.has_begun.get().then(Traffic::default));
        if let Some(before) = before.filter(|_| slot >= self.finished.get()) {
            let row = pb::Client {
                traffic: Some(connection.usage.traffic().since(before)),
                ..Default::default()
            };
            self.add(&connection.usage.client, row);
        }
    }

    fn add(&self, client: &Client, row: pb::Client) {
        if self.filter.matches(client) {
            let census = &mut *self.census.borrow_mut();
            census.add(census.key(client), row);
        }
    }
}

impl Census {
    fn new(by_connection: bool) -> Self {
        Self {
            by_connection,
            rows: BTreeMap::new(),
            is_partial: false,
        }
    }

    fn key(&self, client: &Client) -> Key {
        let mut address = client.address;
        if !self.by_connection {
            address.set_port(0);
        }
        (address, Arc::clone(&client.users.borrow()))
    }

    fn add(&mut self, key: Key, row: pb::Client) {
        if self.rows.len() < MAX_ROWS || self.rows.contains_key(&key) {
            self.rows.entry(key).or_default().absorb(row);
        } else {
            self.is_partial = true;
        }
    }

    /// The rows of all shards, and whether any row or lease is left out. Call it on a worker.
    pub fn total(shards: Vec<Self>) -> (Vec<pb::Client>, bool) {
        let mut total = Self::new(shards.iter().all(|shard| shard.by_connection));
        for shard in shards {
            total.is_partial |= shard.is_partial;
            for (key, row) in shard.rows {
                total.add(key, row);
            }
        }
        let (mut clients, mut room) = (Vec::new(), MAX_LEASES);
        for ((address, users), mut row) in total.rows {
            total.is_partial |= row.leases.len() > room;
            row.leases.truncate(room);
            room -= row.leases.len();
            row.users = users.iter().map(|user| user.to_string()).collect();
            row.address = match total.by_connection {
                true => address.to_string(),
                false => address.ip().to_string(),
            };
            clients.push(row);
        }
        (clients, total.is_partial)
    }
}
