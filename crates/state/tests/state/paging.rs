//! Lists that are sorted, or read in pages at an old revision.

use std::cell::Cell;

use bytes::Bytes;
use tidewater_state::{Caller, Op, Past, Undone};
use tidewater_wire::{
    KeyRange, Revision, Status,
    pb::{
        self,
        range_request::{SortOrder, SortTarget},
        request_op::Request,
        response_op::Response,
    },
};

use crate::store::{Store, put, range, txn};

const KEYS: usize = 1000;

/// A store in which keys have been replaced, added and deleted, and the state from before that.
/// It counts the keys that are undone.
struct Churned {
    store: Store,
    before: Store,
    undone: Cell<usize>,
}

impl Past for Churned {
    fn undo(
        &self,
        range: &KeyRange,
        after: Revision,
        through: Revision,
        max_keys: usize,
    ) -> Result<Undone, Status> {
        let undone = self.store.undo(range, after, through, max_keys)?;
        self.undone.update(|count| count + undone.keys.len());
        Ok(undone)
    }

    fn growth(&self, range: &KeyRange, after: Revision, through: Revision) -> Result<i64, Status> {
        self.store.growth(range, after, through)
    }
}

impl Churned {
    fn new() -> Self {
        let key = |number: usize| format!("k{number:04}");
        let write = |store: &mut Store, key: &str, value: usize| {
            store
                .apply(Op::Put(put(key, &value.to_string(), 0)))
                .unwrap();
        };
        let mut store = Store::default();
        for number in 0..KEYS + KEYS / 3 {
            write(&mut store, &key(number * 7 % KEYS), number % 50);
        }
        write(&mut store, "a", 0);
        write(&mut store, "z", 0);
        let before = store.clone();
        for number in 0..KEYS {
            if number % 5 == 1 || (400..600).contains(&number) {
                let delete = pb::DeleteRangeRequest {
                    key: key(number).into(),
                    ..Default::default()
                };
                store.apply(Op::DeleteRange(delete)).unwrap();
            } else if number % 5 == 2 {
                write(&mut store, &(key(number) + "+"), 0);
            } else if number % 5 != 3 {
                write(&mut store, &key(number), 0);
            }
        }
        let undone = Cell::new(0);
        Self {
            store,
            before,
            undone,
        }
    }

    /// Reads at the old revision, checks that against the old state, and says how many keys it undid.
    fn read(&self, mut request: pb::RangeRequest) -> (pb::RangeResponse, usize) {
        let then = self.before.state.range(&Caller::Server, &request).unwrap();
        let then: pb::RangeResponse = self.before.decode(then);
        request.revision = self.before.state.revision().0;
        let reply = self.store.state.range(&Caller::Server, &request).unwrap();
        let page: pb::RangeResponse = reply.finish(self).unwrap().decode().unwrap();
        let answer = |page: &pb::RangeResponse| (page.kvs.clone(), page.more, page.count);
        assert_eq!(answer(&page), answer(&then), "{request:?}");
        (page, self.undone.take())
    }
}

fn page(from: &[u8], limit: i64) -> pb::RangeRequest {
    pb::RangeRequest {
        key: Bytes::copy_from_slice(from),
        range_end: "l".into(),
        limit,
        ..Default::default()
    }
}

#[test]
fn a_page_at_an_old_revision_undoes_about_as_many_keys_as_it_has() {
    let churned = Churned::new();
    for limit in [1, 30] {
        let (mut from, mut seen) = (b"k".to_vec(), 0);
        while seen < KEYS {
            let (page, undone) = churned.read(page(&from, limit));
            assert!(undone as i64 <= 3 * (limit + 1), "{undone} for {limit}");
            seen += page.kvs.len();
            from = [&page.kvs.last().unwrap().key[..], &[0]].concat();
        }
    }
    let last = pb::RangeRequest {
        sort_order: SortOrder::Descend.into(),
        ..page(b"k", 1)
    };
    assert!(churned.read(last).1 <= 6);
    let count = pb::RangeRequest {
        count_only: true,
        ..page(b"k", 0)
    };
    assert_eq!(churned.read(count).1, 0);
}

#[test]
fn every_order_limit_and_filter_at_an_old_revision_answers_as_it_did_then() {
    use SortTarget::{Create, Key, Mod, Value, Version};
    let churned = Churned::new();
    for target in [Key, Version, Create, Mod, Value] {
        for order in [SortOrder::Ascend, SortOrder::Descend] {
            for limit in [0, 1, 7, 450, 999, 1000] {
                for (from, end, min_mod_revision, keys_only) in [
                    ("k", "l", 0, false),
                    ("k0450", "\0", 1300, true),
                    ("k0390", "k0610", 700, false),
                    ("k0450", "", 0, true),
                    ("k0300", "k0200", 0, false),
                ] {
                    churned.read(pb::RangeRequest {
                        range_end: end.into(),
                        sort_target: target.into(),
                        sort_order: order.into(),
                        min_mod_revision,
                        keys_only,
                        ..page(from.as_bytes(), limit)
                    });
                }
            }
        }
    }
}

#[test]
fn values_that_differ_late_or_only_in_length_are_sorted_in_full() {
    let tails = [
        "",
        "\0",
        "12345678",
        "12345678\0",
        "12345678a",
        "12345678b",
        "2",
    ];
    let mut store = Store::default();
    for (key, tail) in ["d", "g", "a", "f", "c", "b", "e"].into_iter().zip(tails) {
        let request = put(key, &format!("shared {tail}"), 0);
        store.apply(Op::Put(request)).unwrap();
    }
    for (order, limit, expected) in [
        (SortOrder::Ascend, 0, "dgafcbe"),
        (SortOrder::Descend, 3, "ebc"),
    ] {
        let request = pb::RangeRequest {
            key: "a".into(),
            range_end: "z".into(),
            sort_target: SortTarget::Value.into(),
            sort_order: order.into(),
            limit,
            ..Default::default()
        };
        let reply = store.state.range(&Caller::Server, &request).unwrap();
        let list: pb::RangeResponse = store.decode(reply);
        let keys: Vec<_> = list.kvs.iter().map(|entry| entry.key[0]).collect();
        assert_eq!(keys, expected.as_bytes());
    }
}

#[test]
fn an_old_count_between_two_writes_of_a_transaction_ignores_both() {
    let mut store = Store::default();
    store.apply(Op::Put(put("a", "", 0))).unwrap();
    let count = pb::RangeRequest {
        revision: store.state.revision().0,
        count_only: true,
        ..range("a", "z")
    };
    store.apply(Op::Put(put("b", "", 0))).unwrap();
    let steps = [
        Request::RequestPut(put("c", "", 0)),
        Request::RequestRange(count),
        Request::RequestPut(put("d", "", 0)),
    ];
    let reply = store.apply(Op::Txn(txn(steps, []))).unwrap();
    let reply: pb::TxnResponse = store.decode(reply);
    let Some(Response::ResponseRange(read)) = &reply.responses[1].response else {
        panic!("no read in {reply:?}");
    };
    assert_eq!(read.count, 1);
}
