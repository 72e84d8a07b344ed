//! The roll call: reading, once in each TTL, every key that a session relies on or waits for.
//!
//! A watch brings the news of a key quickly, but one that has gone silent looks like good news. So
//! nothing rests on a watch alone. One read answers for all of a session's keys.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::{
    Method,
    pb::{self, request_op::Request},
};
use tokio::sync::watch;

use crate::{
    Event, EventType, KeyRange, KeyValue, LeaseId, Revision,
    client::calls::{Client, revision_of},
    clock::Moment,
    error::Result,
    txn::{Condition, Operation, Txn, range_request},
};

/// Each takes two of a transaction's 128 conditions.
const MOST_KEYS: usize = 64;
const LEAST_PERIOD: Duration = Duration::from_secs(1);
/// From this share of its period, a call leaves with the next renewal.
const EARLIEST_SHARE: f64 = 0.7;

/// One life of a key under one lease.
#[derive(Clone, Debug)]
pub(crate) struct Ownership {
    pub key: Bytes,
    pub created: Revision,
    pub lease: LeaseId,
}

/// A read that found an ownership intact.
pub(crate) struct Proof {
    pub sent: Moment,
    pub revision: Revision,
}

#[derive(Debug, Default)]
pub(crate) struct Roll(Mutex<BTreeMap<u64, Entry>>);

#[derive(Clone, Debug)]
struct Entry {
    ownership: Ownership,
    /// When the last read that found it was sent. `None` once one has not.
    proved: watch::Sender<Option<Moment>>,
}

/// An ownership's place on the roll, until it is dropped.
pub(crate) struct Enrolled {
    roll: Arc<Roll>,
    id: u64,
    entry: Entry,
}

impl Ownership {
    pub fn of(entry: &KeyValue) -> Self {
        Self {
            key: Bytes::copy_from_slice(&entry.key),
            created: Revision(entry.create_revision),
            lease: LeaseId(entry.lease),
        }
    }

    /// Waits for a view, or a watch from after revision `seen`, to show its end.
    pub async fn seen_to_end(&self, client: &Client, seen: Revision) -> Result<()> {
        let life = (self.created.0, self.lease.0);
        let goes_on = move |kv: &KeyValue| (kv.create_revision, kv.lease) == life;
        if client.sees_key_end(&self.key, goes_on).await {
            return Ok(());
        }
        let ends =
            |event: &Event| event.r#type() == EventType::Delete || !event.kv.iter().any(goes_on);
        let range = KeyRange::Key(self.key.clone());
        client.wait_for_event(range, seen, ends).await
    }
}

/// Reads whether all of these, of which there is at least one, are intact.
pub(crate) async fn prove(client: &Client, all: &[&Ownership]) -> Result<Option<Proof>> {
    // etcd takes a transaction without a read for a serializable one.
    let read = pb::RangeRequest {
        count_only: true,
        ..range_request(KeyRange::Key(all[0].key.clone()))
    };
    let txn = Txn::new().then(Operation(Request::RequestRange(read)));
    let txn = all.iter().fold(txn, |txn, one| {
        txn.when(Condition::created_at(&one.key, one.created))
            .when(Condition::leased_to(&one.key, one.lease))
    });
    let (reply, attempts): (pb::TxnResponse, _) = client.read_traced(Method::Txn, &txn.0).await?;
    Ok(reply.succeeded.then(|| Proof {
        sent: attempts.last_sent,
        revision: revision_of(reply.header),
    }))
}

impl Roll {
    /// For an ownership that a read found, which was sent no sooner than `proved`.
    pub fn enrol(self: &Arc<Self>, ownership: Ownership, proved: Moment) -> Enrolled {
        let entry = Entry {
            ownership,
            proved: watch::Sender::new(Some(proved)),
        };
        let mut entries = self.0.lock().unwrap();
        let id = entries.last_key_value().map_or(0, |(last, _)| last + 1);
        entries.insert(id, entry.clone());
        Enrolled {
            roll: self.clone(),
            id,
            entry,
        }
    }

    /// The first call comes late, so that it adds nothing to a fleet's start.
    pub async fn keep_calling(&self, client: &Client, ttl: Duration) -> Infallible {
        let (client, mut began) = (client.patient(), Moment::now());
        loop {
            let period = ttl.max(LEAST_PERIOD);
            (client.router.beat)
                .ride(began, period.mul_f64(EARLIEST_SHARE), period)
                .await;
            began = Moment::now();
            let entries: Vec<_> = self.0.lock().unwrap().values().cloned().collect();
            call(&client, &entries).await;
        }
    }
}

/// A group that fails is halved, until the key at fault stands alone.
async fn call(client: &Client, entries: &[Entry]) {
    let mut groups: Vec<_> = entries.chunks(MOST_KEYS).collect();
    while let Some(group) = groups.pop() {
        let all: Vec<_> = group.iter().map(|entry| &entry.ownership).collect();
        match (prove(client, &all).await, group) {
            (Ok(Some(proof)), _) => group.iter().for_each(|entry| entry.note(&proof)),
            (Ok(None), [only]) => _ = only.proved.send_replace(None),
            (Err(error), [only]) => {
                tracing::warn!(key = ?only.ownership.key, %error, "cannot read the key");
            }
            _ => groups.extend(group.chunks(group.len().div_ceil(2))),
        }
    }
}

impl Entry {
    fn note(&self, proof: &Proof) {
        self.proved.send_modify(|proved| {
            if let Some(last) = proved
                .as_mut()
                .filter(|last| last.elapsed() > proof.sent.elapsed())
            {
                *last = proof.sent;
            }
        });
    }
}

impl Enrolled {
    pub fn ownership(&self) -> &Ownership {
        &self.entry.ownership
    }

    /// When the last read that found it was sent, or `None` once it has ended.
    pub fn proofs(&self) -> watch::Receiver<Option<Moment>> {
        self.entry.proved.subscribe()
    }

    /// Takes a proof from outside the roll call.
    pub fn note(&self, proof: &Proof) {
        self.entry.note(proof);
    }

    /// Waits until a roll call has not found it.
    pub async fn missed(&self) {
        let _ = self.proofs().wait_for(Option::is_none).await;
    }
}

impl Drop for Enrolled {
    fn drop(&mut self) {
        self.roll.0.lock().unwrap().remove(&self.id);
    }
}
