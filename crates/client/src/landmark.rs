//! Recognising a cluster's history.
//!
//! A cluster that is wiped and founded again can have the same id, and may have passed the old
//! revision by the time a client returns. A watch that resumed there would splice two histories.
//! So a watch remembers a little of what it has seen, and reads it back before it resumes.

use bytes::Bytes;
use tidewater_wire::{
    Method, Status, errors,
    pb::{self, request_op::Request, response_op::Response},
};

use crate::{
    Event, EventType, KeyRange, KeyValue, Operation, Revision, Txn, route::Route,
    txn::range_request,
};

/// What a range held at one revision.
#[derive(Clone, Debug, Default)]
pub(crate) struct Landmark {
    /// 0 until a node has named it.
    cluster: u64,
    revision: Revision,
    /// The key that changed last, and what it then held.
    last_change: Option<(Bytes, Option<KeyValue>)>,
    /// How many keys there were, if the range was listed.
    count: Option<i64>,
}

/// What a cluster's history shows at a landmark.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sighting {
    Same,
    Different,
    Compacted,
}

impl Landmark {
    pub fn of_listing(entries: &[KeyValue], revision: Revision) -> Self {
        let newest = entries.iter().max_by_key(|entry| entry.mod_revision);
        Self {
            cluster: 0,
            revision,
            last_change: newest.map(detached).map(|kv| (kv.key.clone(), Some(kv))),
            count: Some(entries.len() as i64),
        }
    }

    /// Moves on to `revision`, past every event that lies before it.
    pub fn advance(&mut self, events: &[Event], revision: Revision) {
        self.revision = self.revision.max(revision);
        if let Some(count) = &mut self.count {
            let growth = events.iter().map(|event| match event.r#type() {
                EventType::Put => i64::from(event.kv.iter().any(|kv| kv.version == 1)),
                EventType::Delete => -1,
            });
            *count += growth.sum::<i64>();
        }
        if let Some(last) = events.last()
            && let Some(entry) = last.kv.as_ref().map(detached)
        {
            let exists = last.r#type() == EventType::Put;
            self.last_change = Some((entry.key.clone(), exists.then_some(entry)));
        }
    }

    pub fn set_cluster(&mut self, cluster: u64) {
        self.cluster = cluster;
    }

    /// One linearizable read, so a node that is merely behind is not taken for another cluster.
    pub async fn look_for(&self, range: &KeyRange, route: &Route) -> Result<Sighting, Status> {
        let at_landmark = |range: KeyRange, count_only: bool| {
            Operation(Request::RequestRange(pb::RangeRequest {
                revision: self.revision.0,
                count_only,
                ..range_request(range)
            }))
        };
        let counted = match self.count {
            Some(_) => range.clone(),
            None => first_key(range),
        };
        let mut txn = Txn::new().then(at_landmark(counted, true));
        if let Some((key, _)) = &self.last_change {
            txn = txn.then(at_landmark(KeyRange::Key(key.clone()), false));
        }
        let call = route
            .connection()
            .unary(Method::Txn, &txn.0, &route.metadata);
        match route.unless_left(route.probing(call)).await {
            Ok(reply) if self.is_shown_by(&reply) => Ok(Sighting::Same),
            Ok(_) => Ok(Sighting::Different),
            Err(status) if status.is(&errors::FUTURE_REVISION) => Ok(Sighting::Different),
            Err(status) if status.is(&errors::COMPACTED) => Ok(Sighting::Compacted),
            Err(status) => Err(status),
        }
    }

    fn is_shown_by(&self, reply: &pb::TxnResponse) -> bool {
        let range = |index: usize| match reply.responses.get(index)?.response.as_ref()? {
            Response::ResponseRange(range) => Some(range),
            _ => None,
        };
        let count = range(0).map(|counted| counted.count);
        let entry = range(1).and_then(|read| read.kvs.first());
        [0, reply.header.unwrap_or_default().cluster_id].contains(&self.cluster)
            && (self.count.is_none() || self.count == count)
            && self.last_change.as_ref().and_then(|(_, kv)| kv.as_ref()) == entry
    }
}

/// The cheapest read that whoever may read `range` is allowed.
pub(crate) fn first_key(range: &KeyRange) -> KeyRange {
    KeyRange::Key(range.clone().into_wire().0)
}

/// Copies the bytes, so that one long-lived key does not pin the whole reply that it came in.
pub(crate) fn detached(entry: &KeyValue) -> KeyValue {
    KeyValue {
        key: Bytes::copy_from_slice(&entry.key),
        value: Bytes::copy_from_slice(&entry.value),
        ..*entry
    }
}
