//! Keys that nobody wants, but that a request which went unanswered may yet create.
//!
//! They are deleted whenever they turn up, for as long as their session lives, or until the program
//! puts one on purpose. A sweep's deletion names the revision that it read, so however late it lands,
//! it never undoes such a put. An update on the condition that the key is there is not one.
//!
//! A registration's key is a stray only as far as its [`Trail`] goes, so one that any client creates
//! later is spared.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use tidewater_wire::pb::{self};
use tokio::sync::watch;

use crate::{KeyValue, LeaseId, Revision, txn::Operation};

/// One session's. It gains one for each claim that was in flight when a connection broke.
#[derive(Debug)]
pub(crate) struct Strays {
    pub lease: LeaseId,
    pub keys: watch::Sender<HashMap<Bytes, Stray>>,
    /// By key, the deletions of [`Self::delete_now`] that may yet be applied.
    pub unconfirmed: Mutex<HashMap<Bytes, Operation>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Stray {
    /// A channel for each [`PutOfStray`], which holds the receiver.
    pub puts: Vec<watch::Sender<()>>,
    /// `None` for a key that is never used again.
    pub trail: Option<Arc<Mutex<Trail>>>,
}

/// What a registration's puts may have created.
#[derive(Debug, Default)]
pub(crate) struct Trail {
    /// The revision of the last one that was answered.
    pub seen: Revision,
    /// The lease and the value of one that was not, and so may be applied at any time.
    pub unanswered: Option<(LeaseId, Bytes)>,
}

impl Trail {
    fn has(&self, entry: &KeyValue) -> bool {
        Revision(entry.create_revision) <= self.seen
            || self.unanswered == Some((LeaseId(entry.lease), entry.value.clone()))
    }
}

/// Those of all of a client's sessions.
#[derive(Default)]
pub(crate) struct StraysByLease(Mutex<HashMap<LeaseId, Arc<Strays>>>);

/// A put of the program's that is in flight. Dropping this reclaims the key, unless the put is
/// known not to have been applied.
pub(crate) struct PutOfStray {
    strays: Arc<Strays>,
    key: Bytes,
    may_be_applied: bool,
    _in_flight: watch::Receiver<()>,
}

impl StraysByLease {
    pub fn open(&self, lease: LeaseId) -> Arc<Strays> {
        let keys = watch::Sender::default();
        let strays = Arc::new(Strays {
            lease,
            keys,
            unconfirmed: Mutex::default(),
        });
        self.0.lock().unwrap().insert(lease, strays.clone());
        strays
    }

    pub fn close(&self, lease: LeaseId) {
        self.0.lock().unwrap().remove(&lease);
    }

    /// The strays of the session that `put` names, if it is one of this client's.
    pub fn of(&self, put: &pb::PutRequest) -> Option<Arc<Strays>> {
        self.0.lock().unwrap().get(&LeaseId(put.lease)).cloned()
    }

    /// For a put that is about to be sent. Returns `None` unless it is of a stray.
    pub fn note(&self, put: &pb::PutRequest) -> Option<PutOfStray> {
        let strays = self.of(put)?;
        let mut in_flight = None;
        strays.keys.send_if_modified(|keys| {
            if let Some(Stray { puts, .. }) = keys.get_mut(&put.key) {
                let (sender, receiver) = watch::channel(());
                puts.retain(|put| !put.is_closed());
                puts.push(sender);
                in_flight = Some(receiver);
            }
            false
        });
        Some(PutOfStray {
            _in_flight: in_flight?,
            strays,
            key: put.key.clone(),
            may_be_applied: true,
        })
    }
}

impl PutOfStray {
    pub fn is(&self, put: &pb::PutRequest) -> bool {
        put.key == self.key && put.lease == self.strays.lease.0
    }

    pub fn end(mut self, may_be_applied: bool) {
        self.may_be_applied = may_be_applied;
    }
}

impl Drop for PutOfStray {
    fn drop(&mut self) {
        if self.may_be_applied {
            self.strays.reclaim(&self.key);
        }
    }
}

impl Strays {
    pub fn add(&self, key: Bytes) {
        self.keys
            .send_modify(|keys| _ = keys.entry(key).or_default());
    }

    pub fn add_registered(&self, key: Bytes, trail: Arc<Mutex<Trail>>) {
        self.keys
            .send_modify(|keys| keys.entry(key).or_default().trail = Some(trail));
    }

    /// Undoes [`Self::add`], for a key that is put on purpose.
    pub fn reclaim(&self, key: &[u8]) {
        self.keys
            .send_if_modified(|keys| keys.remove(key).is_some());
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.keys.borrow().contains_key(key)
    }

    pub fn covers(&self, entry: &KeyValue) -> bool {
        self.keys.borrow().get(&entry.key).is_some_and(|stray| {
            (stray.trail.as_ref()).is_none_or(|trail| trail.lock().unwrap().has(entry))
        })
    }
}
