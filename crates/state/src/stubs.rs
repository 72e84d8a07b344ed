//! What the state needs of values that are not loaded yet, which is very little.
//!
//! A [stub](Record::is_cold) is enough for puts, deletes, expiry, the quota, counts and the hash.
//! Only a comparison of values, a push and a put that keeps the old value read one.
//! Digests cannot stand in: a cold node must decide exactly as a warm one does.

use tidewater_wire::{
    KeyRange,
    pb::{self, compare::CompareTarget, request_op::Request},
};

use crate::{Op, Record, State, range::key_range, requests::requests, tree::Span};

impl State {
    /// The stubs that must be filled before these are applied, whichever branches they take.
    pub fn cold_for<'a>(&self, ops: impl IntoIterator<Item = &'a Op>) -> Vec<Record> {
        let mut spans = Vec::new();
        for op in ops {
            match op {
                Op::Put(put) => self.note_put(put, &mut spans),
                Op::Txn(txn) => self.note_txn(txn, &mut spans),
                Op::LeasedTxn(leased) => self.note_txn(&leased.txn, &mut spans),
                Op::Push(push) => {
                    let keys = push.request.edits.iter().map(|edit| edit.key.clone());
                    spans.extend(keys.map(|key| self.keys.tree.span(&KeyRange::Key(key))));
                }
                Op::Join(join) => {
                    spans.extend(
                        join.possible_keys()
                            .map(|range| self.keys.tree.span(&range)),
                    );
                }
                _ => {}
            }
        }
        self.cold_in(spans)
    }

    /// As [`State::cold_for`], for one transaction.
    pub fn cold_for_txn(&self, txn: &pb::TxnRequest) -> Vec<Record> {
        let mut spans = Vec::new();
        self.note_txn(txn, &mut spans);
        self.cold_in(spans)
    }

    /// Puts the whole record in place of each filled stub that is still live. No reader can tell.
    pub fn settle(&mut self, stubs: &[Record]) {
        for stub in stubs {
            if let Some(whole) = stub.filling()
                && self.keys.tree.replace(stub, whole)
            {
                self.keys.leased.attach(whole);
            }
        }
    }

    /// Whether `record` is the present version of its key.
    pub fn is_live(&self, record: &Record) -> bool {
        let live = self.get(record.key());
        live.is_some_and(|live| live.mod_revision() == record.mod_revision())
    }

    fn note_put(&self, put: &pb::PutRequest, spans: &mut Vec<Span>) {
        if put.ignore_value {
            spans.push((self.keys.tree).span(&key_range(&put.key, &Default::default())));
        }
    }

    fn note_txn(&self, txn: &pb::TxnRequest, spans: &mut Vec<Span>) {
        let of_values = (txn.compare.iter()).filter(|it| it.target == CompareTarget::Value as i32);
        spans.extend(of_values.map(|it| (self.keys.tree).span(&key_range(&it.key, &it.range_end))));
        for request in requests(&txn.success).chain(requests(&txn.failure)) {
            match request {
                Request::RequestPut(put) => self.note_put(put, spans),
                Request::RequestTxn(nested) => self.note_txn(nested, spans),
                Request::RequestRange(_) | Request::RequestDeleteRange(_) => {}
            }
        }
    }

    /// Looks at each key once, however many spans cover it.
    fn cold_in(&self, mut spans: Vec<Span>) -> Vec<Record> {
        spans.sort_unstable_by_key(|span| span.start);
        let (mut cold, mut reached) = (Vec::new(), 0);
        for span in spans {
            let records = self.keys.tree.records(span.start.max(reached)..span.end);
            cold.extend(records.filter(|record| record.is_cold()).cloned());
            reached = reached.max(span.end);
        }
        cold
    }
}
