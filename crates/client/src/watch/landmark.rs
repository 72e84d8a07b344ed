//! Recognising a cluster's history.
//!
//! A cluster that is wiped and founded again can have the same id, and may have passed the old
//! revision by the time a client returns. A watch that resumed there would splice two histories.
//! So a watch remembers a little of what it has seen, and reads it back before it resumes.

use std::{cmp::Reverse, time::Duration};

use bytes::Bytes;
use tidewater_wire::{
    Generation, Method, Status, errors, frame,
    pb::{self, request_op::Request, response_op::Response},
};

use crate::{
    Event, EventType, KeyRange, KeyValue, Revision,
    routing::route::Route,
    transport::{NewestGeneration, decode},
    txn::{Operation, Txn, range_request},
};

/// How many landmarks are read back for watches that resume together.
const MOST_CHECKED: usize = 8;

/// What a range held at one revision.
#[derive(Clone, Debug, Default)]
pub(crate) struct Landmark {
    /// 0 until a node has named it.
    cluster: u64,
    generation: Option<Generation>,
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
            generation: None,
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

    pub fn set_cluster(&mut self, cluster: u64, newest: &NewestGeneration) {
        (self.cluster, self.generation) = (cluster, Some(newest.of(cluster)));
    }

    pub fn cluster(&self) -> u64 {
        self.cluster
    }

    /// Reads back the landmarks with the latest changes. It is one linearizable read, so a node that
    /// is merely behind is not taken for another cluster.
    pub async fn look_for(
        mut marks: Vec<(&Self, &KeyRange)>,
        route: &Route,
        newest: &NewestGeneration,
        patience: Duration,
    ) -> Result<Sighting, Status> {
        marks.sort_by_key(|(mark, _)| Reverse(mark.changed_at()));
        marks.truncate(MOST_CHECKED);
        let reads = marks.iter().flat_map(|(mark, range)| mark.reads(range));
        let txn = reads.fold(Txn::new(), Txn::then);
        let call = route.attempt(Method::Txn, frame::encode(&txn.0), Some(patience));
        let reply: pb::TxnResponse = match route.unless_left(call).await.and_then(decode) {
            Err(status) if status.is(&errors::FUTURE_REVISION) => return Ok(Sighting::Different),
            Err(status) if status.is(&errors::COMPACTED) => return Ok(Sighting::Compacted),
            // The cluster allows few operations, and a fresh listing is always right.
            Err(status) if status.is(&errors::TOO_MANY_OPS) => return Ok(Sighting::Different),
            reply => reply?,
        };
        let cluster = reply.header.unwrap_or_default().cluster_id;
        let mut found = reply
            .responses
            .into_iter()
            .filter_map(|op| match op.response? {
                Response::ResponseRange(range) => Some(range),
                _ => None,
            });
        Ok(
            match marks
                .iter()
                .all(|(mark, _)| mark.may_be_in(cluster, newest) && mark.is_shown_by(&mut found))
            {
                true => Sighting::Same,
                false => Sighting::Different,
            },
        )
    }

    fn changed_at(&self) -> Option<i64> {
        Some(self.last_change.as_ref()?.1.as_ref()?.mod_revision)
    }

    fn reads(&self, range: &KeyRange) -> Vec<Operation> {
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
        let mut reads = vec![at_landmark(counted, true)];
        if let Some((key, _)) = &self.last_change {
            reads.push(at_landmark(KeyRange::Key(key.clone()), false));
        }
        reads
    }

    /// A takeover keeps the history under another id. A listing is made afresh even so, since its
    /// keys have moved to other leases.
    fn may_be_in(&self, cluster: u64, newest: &NewestGeneration) -> bool {
        let is_successor = |former| newest.of(cluster).supersedes(former);
        [0, cluster].contains(&self.cluster)
            || self.count.is_none() && self.generation.is_some_and(is_successor)
    }

    /// Takes the replies to [`Self::reads`] from `found`.
    fn is_shown_by(&self, found: &mut impl Iterator<Item = pb::RangeResponse>) -> bool {
        let count = found.next().map(|counted| counted.count);
        (self.count.is_none() || self.count == count)
            && self.last_change.as_ref().is_none_or(|(_, expected)| {
                found.next().and_then(|mut read| read.kvs.pop()) == *expected
            })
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
