//! Lists that are sorted, or read in pages at an old revision.

use std::{cell::Cell, time::Duration};

use bytes::Bytes;
use tidewater_state::{Caller, Listings, Op, Past, Record};
use tidewater_wire::{
    KeyRange, Revision, Status,
    pb::{
        self,
        range_request::{SortOrder, SortTarget},
    },
};

use crate::store::{Store, put};

const KEYS: usize = 1000;

/// A store's history with listings in front, which counts the visits that get past them.
#[derive(Default)]
struct Paged {
    store: Store,
    listings: Listings,
    visits: Cell<usize>,
}

impl Past for Paged {
    fn undo(
        &self,
        range: &KeyRange,
        after: Revision,
        through: Revision,
    ) -> Result<Vec<(Bytes, Option<Record>)>, Status> {
        self.visits.update(|visits| visits + 1);
        self.store.undo(range, after, through)
    }

    fn listings(&self) -> Option<&Listings> {
        Some(&self.listings)
    }
}

impl Paged {
    /// Also returns the revision after which keys were replaced, added and deleted.
    fn churned() -> (Self, i64) {
        let mut paged = Self::default();
        for number in 0..KEYS {
            paged.put(&format!("k{number:04}"));
        }
        paged.put("a");
        paged.put("z");
        let old = paged.store.state.revision().0;
        for number in (0..KEYS).step_by(5) {
            paged.put(&format!("k{number:04}"));
            paged.put(&format!("k{number:04}+"));
            let delete = pb::DeleteRangeRequest {
                key: format!("k{:04}", number + 1).into(),
                ..Default::default()
            };
            paged.store.apply(Op::DeleteRange(delete)).unwrap();
        }
        (paged, old)
    }

    fn put(&mut self, key: &str) {
        self.store.apply(Op::Put(put(key, "v", 0))).unwrap();
    }

    /// Reads a page, and checks it against the same read without listings.
    fn page(&self, from: &[u8], end: &'static str, revision: i64) -> pb::RangeResponse {
        let request = pb::RangeRequest {
            key: Bytes::copy_from_slice(from),
            range_end: end.into(),
            revision,
            limit: 30,
            ..Default::default()
        };
        let read = || self.store.state.range(&Caller::Server, &request).unwrap();
        let page = read().finish(self).unwrap().decode().unwrap();
        assert_eq!(page, self.store.decode::<pb::RangeResponse>(read()));
        page
    }
}

#[test]
fn a_whole_list_visits_history_once_while_writes_go_on() {
    let (mut paged, old) = Paged::churned();
    let (mut from, mut seen) = (b"k".to_vec(), 0);
    while seen < KEYS {
        let page = paged.page(&from, "l", old);
        assert_eq!(page.count as usize, KEYS - seen);
        seen += page.kvs.len();
        from = [&page.kvs.last().unwrap().key[..], &[0]].concat();
        paged.put(&format!("k{:04}", seen + 7));
    }
    assert_eq!(paged.visits.get(), 1);
    paged.page(b"k", "l", old);
    assert_eq!(paged.visits.get(), 2, "the last page lets the listing go");
}

#[test]
fn a_listing_answers_only_for_its_own_keys_and_revision_and_not_for_ever() {
    for (from, end, later, visits) in [
        ("k0100", "k0900", 0, 1),
        ("k0200", "k0300", 0, 1),
        ("k0300", "k0200", 0, 1),
        ("k0099", "k0900", 0, 2),
        ("k0100", "k0901", 0, 2),
        ("k0100", "\0", 0, 2),
        ("k0900", "", 0, 2),
        ("k0100", "k0900", 300, 2),
    ] {
        let (paged, old) = Paged::churned();
        paged.page(b"k0100", "k0900", old);
        paged.page(from.as_bytes(), end, old + later);
        assert_eq!(paged.visits.get(), visits, "{from} to {end:?}");
    }
    let (paged, old) = Paged::churned();
    for (seconds, visits) in [(100, 1), (101, 1), (200, 1), (201, 2)] {
        paged.page(b"k", "l", old);
        assert_eq!(paged.visits.get(), visits);
        paged.listings.expire(Duration::from_secs(seconds));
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
