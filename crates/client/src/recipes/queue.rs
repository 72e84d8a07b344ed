//! The queue behind a lock or an election.
//!
//! Each contender puts a leased key under `<name>/`. The oldest key holds the name, and the
//! revision that created it is the fencing token. This is the layout of etcd's own recipes, so
//! their clients and this one exclude each other. Three things differ:
//!
//! - A contender learns that nobody is ahead and that its own key still exists in one read, so
//!   one whose lease has ended is never told that it won.
//! - Every claim has a key of its own, so two tasks that share a session queue like strangers.
//! - A key without a lease would hold the name for good, so nobody waits behind one.

use std::pin::pin;

use bytes::Bytes;
use tidewater_wire::{
    Method,
    claim_keys::Kind,
    pb::{
        self,
        compare::CompareResult,
        range_request::{SortOrder, SortTarget},
        request_op::Request,
    },
    sharingpb,
};
use tokio::sync::oneshot;

use crate::{
    KeyRange, KeyValue, LeaseId, Revision,
    client::calls::{Attempts, Client, Repeat, revision_of},
    error::{Error, Result},
    session::{fence::Fence, handle::Session, lease::delete_claim, roll::Ownership},
    txn::{Condition, Operation, Txn, entries_read, range_request},
};

/// A place in a queue. Dropping it gives the place up, in the background.
#[derive(Debug)]
pub(crate) struct Claim {
    pub session: Session,
    pub fence: Fence,
    queue: KeyRange,
    /// An attempt to create the key went unanswered, so it may yet be applied.
    pub may_reappear: bool,
    pub exists: bool,
    /// The key is put only if the queue is empty, or tries that overlap would take each other for holders.
    is_try: bool,
    has_seen_queue: bool,
}

/// Where a claim stood at a revision.
pub(crate) enum Place {
    First(Revision),
    Behind(Ownership, Revision),
    /// Its key is gone, or is of no use because another contender has the same token.
    Gone,
}

/// The keys of everyone who holds or waits for `name`.
pub(crate) fn keys_of(name: &[u8]) -> KeyRange {
    KeyRange::prefix([name, b"/"].concat().into())
}

impl Claim {
    /// A claim that has yet to be sent.
    pub fn new(session: &Session, name: &[u8]) -> Self {
        Self::with_key(session, name, session.key_for_claim(name))
    }

    /// As [`Self::new`], under a `key` that no other claim has.
    pub fn with_key(session: &Session, name: &[u8], key: Bytes) -> Self {
        Self {
            session: session.clone(),
            fence: Fence {
                key,
                token: Revision::default(),
            },
            queue: keys_of(name),
            may_reappear: false,
            is_try: false,
            exists: false,
            has_seen_queue: false,
        }
    }

    /// As [`Self::new`], for a claim that will not wait. If anyone is ahead, its key never exists.
    pub fn for_try(session: &Session, name: &[u8]) -> Self {
        let mut claim = Self::new(session, name);
        claim.is_try = true;
        claim
    }

    /// As [`Self::new`], for a claim that shares its name. Only a node can say where it stands.
    pub fn of_kind(session: &Session, name: &[u8], kind: Kind) -> Self {
        let mut claim = Self::new(session, name);
        claim.fence.key = [&claim.fence.key, format!("+{kind}").as_bytes()]
            .concat()
            .into();
        claim
    }

    /// A key that a node has put for the session, and that holds its name.
    pub fn given(session: &Session, fence: Fence) -> Self {
        Self {
            session: session.clone(),
            queue: KeyRange::Key(fence.key.clone()),
            fence,
            may_reappear: false,
            is_try: false,
            exists: true,
            has_seen_queue: true,
        }
    }

    pub fn to_wire(&self) -> sharingpb::Claim {
        sharingpb::Claim {
            key: self.fence.key.clone(),
            token: self.fence.token.0,
            lease: self.session.id().0,
        }
    }

    /// Creates the key, once however often it is sent. It can look at the queue just before.
    pub fn entry(&self, value: Bytes, looks: bool) -> Txn {
        let key = &self.fence.key;
        let look = looks.then(|| self.look_ahead());
        let mut put = Operation::put_leased(key, value, self.session.id());
        if self.is_try {
            let is_empty = for_whole(&self.queue, Condition::absent);
            put = Operation::txn(Txn::new().when(is_empty).then(put));
        }
        unless_entered(key, look, put)
    }

    /// Takes what an [`Self::entry`] that looked has `found`. It shows the claim's place, unless an
    /// earlier attempt had created the key.
    pub fn entered(&mut self, revision: Revision, found: Vec<KeyValue>) -> Option<Result<Place>> {
        self.note_created(revision, &found)
            .then(|| self.place_behind(found, revision))
    }

    /// Returns whether it was this attempt that created the key.
    fn note_created(&mut self, revision: Revision, found: &[KeyValue]) -> bool {
        let own = found.iter().find(|entry| entry.key == self.fence.key);
        self.fence.token = own.map_or(revision, |own| Revision(own.create_revision));
        self.exists = true;
        own.is_none()
    }

    /// Joins the queue. `client` sets how long that may take.
    ///
    /// If the wait is cancelled, nothing more is sent, but an attempt in flight is still heard out.
    /// Otherwise every cancellation would leave a key that may turn up at any time.
    pub async fn send(mut self, client: &Client, value: &[u8]) -> Result<Self> {
        let (mut joined, outcome) = oneshot::channel();
        let (client, value) = (client.clone(), Bytes::copy_from_slice(value));
        tokio::spawn(async move {
            let created = self.create(&client, value, joined.closed()).await;
            let _ = joined.send(created.map(|()| self));
        });
        outcome.await.unwrap_or(Err(Error::SessionLost))
    }

    async fn create(
        &mut self,
        client: &Client,
        value: Bytes,
        cancelled: impl Future<Output = ()>,
    ) -> Result<()> {
        let mut cancelled = pin!(cancelled);
        let session = self.session.clone();
        let _room = tokio::select! {
            room = session.room_for_claim() => room,
            () = &mut cancelled => return Err(client.unavailable()),
        };
        let create = self.entry(value, self.is_try);
        let mut attempts = Attempts::new();
        let reply: Result<pb::TxnResponse> = client
            .call(
                Method::Txn,
                &create.0,
                Repeat::Freely,
                cancelled,
                &mut attempts,
            )
            .await;
        self.may_reappear = attempts.any_unanswered;
        let reply = reply.map_err(Error::in_session)?;
        let (revision, found) = (revision_of(reply.header), entries_read(reply));
        if found.iter().any(|entry| entry.key != self.fence.key) {
            // A try was turned away.
            return self.place_behind(found, revision).map(drop);
        }
        self.note_created(revision, &found);
        Ok(())
    }

    /// Fails if a key without a lease is ahead.
    pub async fn place(&mut self, client: &Client) -> Result<Place> {
        let read = Txn::new()
            .when(self.fence.condition())
            .when(Condition::leased_to(&self.fence.key, self.session.id()))
            .then(self.look_ahead());
        let reply = client.txn(read).await?;
        if !reply.succeeded {
            return Ok(Place::Gone);
        }
        let revision = revision_of(reply.header);
        self.place_behind(entries_read(reply), revision)
    }

    fn look_ahead(&self) -> Operation {
        look_ahead(&self.queue, self.fence.token, self.has_seen_queue)
    }

    fn place_behind(&mut self, mut ahead: Vec<KeyValue>, revision: Revision) -> Result<Place> {
        self.has_seen_queue = true;
        ahead.retain(|entry| entry.key != self.fence.key);
        if let Some(plain) = ahead.iter().find(|entry| entry.lease == 0) {
            let key = plain.key.clone();
            return Err(Error::PlainKey { key });
        }
        Ok(match ahead.first() {
            Some(tied) if tied.create_revision == self.fence.token.0 => Place::Gone,
            Some(next) => Place::Behind(Ownership::of(next), revision),
            None => Place::First(revision),
        })
    }

    pub async fn withdraw(mut self) -> Result<()> {
        delete_claim(&self.session.lease().client, self.fence.key.clone()).await?;
        self.exists = false;
        Ok(())
    }
}

/// As [`Claim::entry`] that looks, for a lease that may be still to come.
pub(crate) fn first_entry(name: &[u8], key: &Bytes, value: Bytes, lease: LeaseId) -> Txn {
    let look = look_ahead(&keys_of(name), Revision::default(), false);
    unless_entered(key, Some(look), Operation::put_leased(key, value, lease))
}

fn unless_entered(key: &Bytes, look: Option<Operation>, put: Operation) -> Txn {
    look.into_iter()
        .fold(Txn::new().when(Condition::absent(key)), Txn::then)
        .then(put)
        .otherwise(Operation::get(KeyRange::Key(key.clone())))
}

/// Before the key exists, everyone is ahead. After that it reads the key too, and with it any
/// that was created in the same revision.
fn look_ahead(queue: &KeyRange, token: Revision, has_seen_queue: bool) -> Operation {
    let all_ahead = pb::RangeRequest {
        max_create_revision: token.0,
        sort_target: SortTarget::Create.into(),
        sort_order: SortOrder::Descend.into(),
        ..range_request(queue.clone())
    };
    let mut look = Operation(Request::RequestRange(pb::RangeRequest {
        limit: 2,
        ..all_ahead.clone()
    }));
    // Nothing can come in ahead later, so the whole queue is examined only once.
    if !has_seen_queue {
        let otherwise = Operation(Request::RequestRange(all_ahead));
        let txn = Txn::new().when(all_are_leased(queue));
        look = Operation::txn(txn.then(look).otherwise(otherwise));
    }
    look
}

fn all_are_leased(queue: &KeyRange) -> Condition {
    let mut condition = for_whole(queue, |key| Condition::leased_to(key, LeaseId(0)));
    condition.0.result = CompareResult::NotEqual.into();
    condition
}

fn for_whole(queue: &KeyRange, condition: impl FnOnce(Bytes) -> Condition) -> Condition {
    let (key, range_end) = queue.clone().into_wire();
    Condition(pb::Compare {
        range_end,
        ..condition(key).0
    })
}

impl Drop for Claim {
    fn drop(&mut self) {
        let (lease, key) = (self.session.lease().clone(), self.fence.key.clone());
        if self.may_reappear {
            lease.strays.add(key.clone());
        }
        if self.exists {
            self.session.lease().runtime.spawn(async move {
                let client = lease.client.patient();
                tokio::select! {
                    () = lease.takes_its_keys() => {}
                    deleted = delete_claim(&client, key.clone()) => if deleted.is_err() {
                        lease.strays.add(key);
                    },
                }
            });
        }
    }
}
