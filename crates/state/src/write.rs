//! Carrying out writes that have passed every check.

use tidewater_wire::{KeyRange, LeaseId, Revision, pb};

use crate::{
    Body, Change, Record, Reply, State,
    body::RecordField,
    range::{self, Budget, key_range},
    reply::{Content, ResponseKind},
    txn::{Plan, Step},
};

/// `PutResponse.prev_kv`.
const PREV_KV: RecordField = RecordField::whole(2);
/// `DeleteRangeResponse.prev_kvs`.
const PREV_KVS: RecordField = RecordField::whole(3);

/// The writes of one request. They share one revision, which exists only once a key has changed.
pub(crate) struct Writer<'a> {
    state: &'a mut State,
    revision: Revision,
    want_reply: bool,
    budget: Budget,
    changes: &'a mut Vec<Change>,
}

impl<'a> Writer<'a> {
    pub fn new(state: &'a mut State, want_reply: bool, changes: &'a mut Vec<Change>) -> Self {
        Self {
            revision: state.revision.next(),
            state,
            want_reply,
            budget: Budget::default(),
            changes,
        }
    }

    pub fn put(&mut self, put: &pb::PutRequest) -> Reply {
        let revision = self.revision;
        let change = self.state.keys.put(&put.key, |old| {
            let value = old
                .filter(|_| put.ignore_value)
                .map_or(&put.value[..], Record::value);
            let lease = old
                .filter(|_| put.ignore_lease)
                .map_or(LeaseId(put.lease), Record::lease);
            let created = old.map_or(revision, Record::create_revision);
            let version = old.map_or(0, Record::version) + 1;
            Record::new(&put.key, value, created, revision, version, lease)
        });
        let mut body = Body::default();
        if let Some(prev) = &change.prev {
            self.state.leases.detach(prev);
            if self.want_reply && put.prev_kv {
                body.push_records(PREV_KV, [prev].into_iter(), &mut self.budget.bytes);
            }
        }
        assert!(
            self.state.leases.attach(&change.record),
            "the lease was checked"
        );
        self.record(change);
        Reply::ready(revision, body)
    }

    pub fn delete(&mut self, delete: &pb::DeleteRangeRequest) -> Reply {
        let first = self.changes.len();
        match key_range(&delete.key, &delete.range_end) {
            KeyRange::Key(key) => self.remove(&key),
            range => {
                let tree = &mut self.state.keys.tree;
                let removed = tree.remove_span(tree.span(&range));
                self.changes.reserve(removed.len());
                removed.into_iter().for_each(|prev| self.bury(prev));
            }
        }
        let mut body = Body::default();
        if self.want_reply {
            let deleted = &self.changes[first..];
            body.push_message_fields(&pb::DeleteRangeResponse {
                deleted: deleted.len() as i64,
                ..Default::default()
            });
            if delete.prev_kv {
                let previous = deleted.iter().filter_map(|change| change.prev.as_ref());
                body.push_records(PREV_KVS, previous, &mut self.budget.bytes);
            }
        }
        Reply::ready(self.state.revision, body)
    }

    pub fn txn(&mut self, plan: &Plan) -> Reply {
        let mut responses = Vec::new();
        for step in &plan.steps {
            let response = match step {
                Step::Range(_) if !self.want_reply => continue,
                Step::Range(request) => {
                    let State { keys, revision, .. } = &*self.state;
                    let reply = range::read(&keys.tree, *revision, request, &mut self.budget);
                    (ResponseKind::Range, reply)
                }
                Step::Put(put) => (ResponseKind::Put, self.put(put)),
                Step::Delete(delete) => (ResponseKind::DeleteRange, self.delete(delete)),
                Step::Txn(nested) => (ResponseKind::Txn, self.txn(nested)),
            };
            if self.want_reply {
                responses.push(response);
            }
        }
        Reply {
            revision: self.state.revision,
            content: Content::Txn {
                succeeded: plan.succeeded,
                wrote: self.state.revision == self.revision,
                responses,
            },
        }
    }

    pub fn remove(&mut self, key: &[u8]) {
        if let Some(prev) = self.state.keys.tree.remove(key) {
            self.bury(prev);
        }
    }

    /// Accounts for a record that has left the tree.
    fn bury(&mut self, prev: Record) {
        self.state.keys.totals.subtract(&prev);
        self.state.leases.detach(&prev);
        self.record(Change {
            record: Record::tombstone(prev.key(), self.revision),
            prev: Some(prev),
        });
    }

    fn record(&mut self, change: Change) {
        self.state.revision = self.revision;
        self.changes.push(change);
    }
}
