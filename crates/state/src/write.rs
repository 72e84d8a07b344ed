//! Carrying out writes that have passed every check.

use std::collections::HashSet;

use tidewater_wire::{KeyRange, Revision, pb};

use crate::{
    Body, Cause, Change, Record, Reply, State, Sweep,
    body::RecordField,
    keys::next_version,
    parallel::put_queue::PutQueue,
    range::{self, Budget, key_range},
    reply::{Content, ResponseKind},
    tree::Tree,
    txn::{Plan, Step},
};

/// `PutResponse.prev_kv`.
const PREV_KV: RecordField = RecordField::whole(2);
/// `DeleteRangeResponse.prev_kvs`.
const PREV_KVS: RecordField = RecordField::whole(3);
/// A deletion of so many takes its range out of each lease at once, and searches for no key.
const MANY_KEYS: usize = 1024;

/// The writes of one request. They share one revision, which exists only once a key has changed.
pub(crate) struct Writer<'a> {
    state: &'a mut State,
    revision: Revision,
    budget: Budget,
    /// Where its changes begin in the output.
    first_change: usize,
    out: Output<'a>,
}

/// Where the results of a request go.
pub(crate) struct Output<'a> {
    pub want_reply: bool,
    pub changes: &'a mut Vec<Change>,
    /// Takes the request's largest deletion of a range, and with it all its other changes.
    pub sweep: &'a mut Option<Sweep>,
    /// If given, it takes the request's puts, which are then its only writes.
    pub queue: Option<&'a mut PutQueue>,
}

impl<'a> Writer<'a> {
    pub fn new(state: &'a mut State, out: Output<'a>) -> Self {
        Self {
            revision: state.revision.next(),
            state,
            budget: Budget::default(),
            first_change: out.changes.len(),
            out,
        }
    }

    pub fn put(&mut self, put: &pb::PutRequest) -> Reply {
        let (revision, mut body) = (self.revision, Body::default());
        if let Some(queue) = &mut self.out.queue {
            queue.push(put, revision);
            self.state.revision = revision;
            return Reply::ready(revision, body);
        }
        let change = (self.state.keys).put(&put.key, |old| next_version(put, old, revision));
        self.state.keys.leased.follow(&change);
        if let Some(prev) = &change.prev {
            if put.ignore_value {
                self.state.effort.kept_bytes += prev.value_len();
            }
            if self.out.want_reply && put.prev_kv {
                body.push_records(PREV_KV, [prev].into_iter(), &mut self.budget.bytes);
            }
        }
        self.record(change);
        Reply::ready(revision, body)
    }

    pub fn delete(&mut self, delete: &pb::DeleteRangeRequest) -> Reply {
        let tree = &mut self.state.keys.tree;
        let range = key_range(&delete.key, &delete.range_end);
        let removed: Vec<_> = match &range {
            KeyRange::Key(key) => tree.remove(key).into_iter().collect(),
            range => tree.remove_span(tree.span(range)),
        };
        let bytes = self.forget(&removed, &range);
        let mut body = Body::default();
        if self.out.want_reply {
            body.push_message_fields(&pb::DeleteRangeResponse {
                deleted: removed.len() as i64,
                ..Default::default()
            });
            if delete.prev_kv {
                body.push_records(PREV_KVS, removed.iter(), &mut self.budget.bytes);
            }
        }
        if !removed.is_empty() {
            (self.state.chronicle).note_cause(self.revision, Cause::Deleted);
        }
        if removed.len() > (self.out.sweep.as_ref()).map_or(1, |it| it.removed.len()) {
            self.sweep(removed, bytes);
        } else {
            for prev in removed {
                self.record(Change::deletion(prev, self.revision));
            }
        }
        Reply::ready(self.state.revision, body)
    }

    pub fn txn(&mut self, plan: &Plan) -> Reply {
        // History undoes whole revisions, so a read of the past cannot start from half of one.
        let before = (self.out.want_reply && plan.reads_the_past())
            .then(|| (self.state.keys.tree.clone(), self.state.revision));
        self.steps(plan, before.as_ref())
    }

    fn steps(&mut self, plan: &Plan, before: Option<&(Tree, Revision)>) -> Reply {
        let mut responses = Vec::new();
        for step in &plan.steps {
            let response = match step {
                Step::Range(_) if !self.out.want_reply => continue,
                Step::Range(request) => {
                    let (keys, shown) = match before {
                        Some((keys, shown)) if request.revision > 0 => (keys, *shown),
                        _ => (&self.state.keys.tree, self.state.revision),
                    };
                    let read = range::read(keys, shown, request, &mut self.budget);
                    (
                        ResponseKind::Range,
                        Reply::of_read(self.state.revision, read),
                    )
                }
                Step::Put(put) => (ResponseKind::Put, self.put(put)),
                Step::Delete(delete) => (ResponseKind::DeleteRange, self.delete(delete)),
                Step::Txn(nested) => (ResponseKind::Txn, self.steps(nested, before)),
            };
            if self.out.want_reply {
                responses.push(response);
            }
        }
        Reply {
            revision: self.state.revision,
            content: Content::Txn {
                succeeded: plan.succeeded,
                wrote: self.state.revision == self.revision,
                responses,
                granted: None,
            },
        }
    }

    fn sweep(&mut self, removed: Vec<Record>, bytes: u64) {
        self.state.revision = self.revision;
        let earlier = match self.out.sweep.take() {
            Some(smaller) => smaller.changes().collect(),
            None => self.out.changes.drain(self.first_change..).collect(),
        };
        *self.out.sweep = Some(Sweep {
            revision: self.revision,
            earlier,
            later: Vec::new(),
            removed,
            bytes,
            _leased: None,
        });
    }

    /// Accounts for all the records of `range`, which have left the tree. Returns what they counted
    /// against the quota.
    fn forget(&mut self, removed: &[Record], range: &KeyRange) -> u64 {
        let keys = &mut self.state.keys;
        let (bytes_before, mut detached) = (keys.totals.bytes, HashSet::new());
        for prev in removed {
            keys.totals.subtract(prev);
            if removed.len() < MANY_KEYS {
                keys.leased.detach(prev);
            } else if prev.lease().0 != 0 && detached.insert(prev.lease()) {
                keys.leased.detach_range(prev.lease(), range);
            }
        }
        bytes_before - keys.totals.bytes
    }

    fn record(&mut self, change: Change) {
        self.state.revision = self.revision;
        match self.out.sweep {
            Some(sweep) => sweep.later.push(change),
            None => self.out.changes.push(change),
        }
    }
}
