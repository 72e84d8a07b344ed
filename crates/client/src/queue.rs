//! The queue behind a lock or an election.
//!
//! Each contender puts a leased key under `<name>/`. The oldest key holds the name, and the
//! revision that created it is the fencing token. This is the layout of etcd's own recipes, so
//! their clients and this one exclude each other. Two things differ:
//!
//! - A contender learns that nobody is ahead and that its own key still exists in one read, so
//!   one whose lease has ended is never told that it won.
//! - Every claim has a key of its own, so two tasks that share a session queue like strangers.

use bytes::Bytes;
use tidewater_wire::{
    Method,
    pb::{
        self,
        range_request::{SortOrder, SortTarget},
        request_op::Request,
        response_op::Response,
    },
};

use crate::{
    Client, Condition, Error, EventType, Fence, KeyRange, KeyValue, Operation, Result, Revision,
    Session, Txn, WatchOptions,
    client::revision_of,
    session::Lease,
    txn::{delete_request, first_reply, range_request},
};

/// A place in a queue. Dropping it gives the place up, in the background.
#[derive(Debug)]
pub(crate) struct Claim {
    pub session: Session,
    pub fence: Fence,
    queue: KeyRange,
    /// An attempt to create the key went unanswered, so it may yet be applied.
    may_reappear: bool,
    withdrawn: bool,
}

/// The keys of everyone who holds or waits for `name`.
pub(crate) fn keys_of(name: &[u8]) -> KeyRange {
    KeyRange::prefix([name, b"/"].concat().into())
}

impl Claim {
    /// Joins the queue. `client` sets how long that may take.
    pub async fn join(
        client: &Client,
        session: &Session,
        name: &[u8],
        value: Bytes,
    ) -> Result<Self> {
        let suffix = format!("/{}-{}", session.id(), session.next_claim());
        let key = Bytes::from([name, suffix.as_bytes()].concat());
        let create = Txn::new()
            .when(Condition::absent(key.clone()))
            .then(Operation::put_leased(key.clone(), value, session.id()))
            .otherwise(Operation::get(KeyRange::Key(key.clone())));
        let mut claim = Self {
            session: session.clone(),
            fence: Fence {
                key,
                token: Revision::default(),
            },
            queue: keys_of(name),
            may_reappear: true,
            withdrawn: false,
        };
        let reply = match client.txn(create.clone()).await {
            // The condition makes the attempts create the key once between them.
            Err(Error::OutcomeUnknown(_)) => client.read(Method::Txn, &create.0).await,
            known => {
                claim.may_reappear = false;
                claim.withdrawn = known.is_err();
                known
            }
        };
        let reply = reply.map_err(Error::in_session)?;
        let created_now = revision_of(reply.header);
        claim.fence.token =
            first_key(reply).map_or(created_now, |own| Revision(own.create_revision));
        Ok(claim)
    }

    /// The key just ahead, if any, and the revision at which it was. Fails if the place is gone.
    pub async fn ahead(&self, client: &Client) -> Result<Option<(Bytes, Revision)>> {
        let newest_before = pb::RangeRequest {
            max_create_revision: self.fence.token.previous().0,
            sort_target: SortTarget::Create.into(),
            sort_order: SortOrder::Descend.into(),
            limit: 1,
            ..range_request(self.queue.clone())
        };
        let read = Txn::new()
            .when(self.fence.condition())
            .then(Operation(Request::RequestRange(newest_before)));
        let reply = client.txn(read).await?;
        if !reply.succeeded {
            return Err(Error::SessionLost);
        }
        let revision = revision_of(reply.header);
        Ok(first_key(reply).map(|ahead| (ahead.key, revision)))
    }

    pub async fn withdraw(mut self) -> Result<()> {
        delete(&self.session.lease().client, &self.fence.key).await?;
        self.withdrawn = !self.may_reappear;
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        // Without a runtime nothing renews the lease, and the key expires with it.
        if let (false, Ok(runtime)) = (self.withdrawn, tokio::runtime::Handle::try_current()) {
            let (lease, key) = (self.session.lease().clone(), self.fence.key.clone());
            let may_reappear = self.may_reappear;
            runtime.spawn(async move {
                tokio::select! {
                    () = lease.over() => {}
                    _ = clear(&lease, key, may_reappear) => {}
                }
            });
        }
    }
}

/// A key that a delayed request creates after its owner has left would block the queue for as
/// long as the session lives. The request is applied at most once, but there may be several.
async fn clear(lease: &Lease, key: Bytes, may_reappear: bool) -> Result<()> {
    let client = lease.client.patient();
    loop {
        let revision = delete(&client, &key).await?;
        if !may_reappear {
            return Ok(());
        }
        perhaps_changed(&client, key.clone(), revision, EventType::Put).await?;
    }
}

/// Repeating this is safe, because no later claim uses the same key.
async fn delete(client: &Client, key: &Bytes) -> Result<Revision> {
    let request = delete_request(KeyRange::Key(key.clone()));
    let reply: pb::DeleteRangeResponse = client.read(Method::DeleteRange, &request).await?;
    Ok(revision_of(reply.header))
}

/// Waits for a change of one kind after a revision, or until compaction hides whether there was one.
pub(crate) async fn perhaps_changed(
    client: &Client,
    key: Bytes,
    after: Revision,
    kind: EventType,
) -> Result<()> {
    let options = WatchOptions {
        from: Some(after.next()),
        previous_values: false,
    };
    let seen = async {
        let mut watch = client.watch(KeyRange::Key(key), options).await?;
        while !watch
            .next()
            .await?
            .events
            .iter()
            .any(|e| e.r#type() == kind)
        {}
        Ok(())
    };
    match seen.await {
        Err(Error::Compacted { .. }) => Ok(()),
        outcome => outcome,
    }
}

fn first_key(reply: pb::TxnResponse) -> Option<KeyValue> {
    match first_reply(reply)? {
        Response::ResponseRange(range) => range.kvs.into_iter().next(),
        _ => None,
    }
}
