use bytes::Bytes;

use super::*;
use crate::mvccpb::KeyValue;

fn record(key: &str, value: &str, mod_revision: i64) -> KeyValue {
    KeyValue {
        key: Bytes::copy_from_slice(key.as_bytes()),
        value: Bytes::copy_from_slice(value.as_bytes()),
        create_revision: 2,
        mod_revision,
        version: 3,
        lease: i64::MIN + mod_revision,
    }
}

fn borrowed(record: &KeyValue) -> Version<'_> {
    Version {
        key: &record.key,
        value: &record.value,
        create_revision: record.create_revision,
        mod_revision: record.mod_revision,
        version: record.version,
        lease: record.lease,
    }
}

fn update(base: &KeyValue, write: impl FnOnce(&mut Vec<u8>)) -> ViewUpdate {
    let mut entries = Vec::new();
    write(&mut entries);
    ViewUpdate {
        base: Some(base.clone()),
        entries: entries.into(),
        ..Default::default()
    }
}

#[test]
fn a_record_like_the_base_takes_a_third_of_its_bytes() {
    let json = |address, zone| {
        format!(
            r#"{{"addr":"{address}","zone":"{zone}","version":"2.14.3","weight":100,"protocol":"grpc","tls":true}}"#
        )
    };
    let base = record("/services/api/17", &json("10.0.0.7:80", "east"), 900);
    let other = record("/services/api/204", &json("10.0.113.20:80", "north"), 7);
    let update = update(&base, |out| put_whole(5, &borrowed(&other), &base, out));
    assert!(3 * update.entries.len() < other.key.len() + other.value.len());
    let edit = Table::default().apply(&update, |_| None).unwrap();
    assert_eq!((edit.put, edit.deleted), (vec![other], vec![]));
}

#[test]
fn a_key_that_moves_between_slots_is_not_deleted() {
    let base = KeyValue::default();
    let [a, b, c] = ["a", "b", "c"].map(|key| record(key, "", 5));
    let mut table = Table::default();
    let first = update(&base, |out| {
        put_whole(0, &borrowed(&a), &base, out);
        put_whole(1, &borrowed(&b), &base, out);
        put_whole(2, &borrowed(&c), &base, out);
    });
    table.apply(&first, |_| None).unwrap();
    let second = update(&base, |out| {
        put_whole(0, &borrowed(&b), &base, out);
        put_empty(1, out);
        put_empty(9, out);
    });
    let edit = table.apply(&second, |_| None).unwrap();
    assert_eq!((edit.put, edit.deleted), (vec![b], vec![a.key]));
}

#[test]
fn a_known_key_must_be_there_at_its_revision() {
    let (base, had) = (KeyValue::default(), record("a", "kept", 5));
    let update = update(&base, |out| put_known(0, &borrowed(&had), &base, out));
    let apply = |copy: Option<KeyValue>| Table::default().apply(&update, |_| copy.clone());
    assert_eq!(apply(None), Err(BadUpdate::NotKnown));
    assert_eq!(apply(Some(record("a", "", 4))), Err(BadUpdate::NotKnown));
    assert_eq!(apply(Some(had.clone())).unwrap().put, [had]);
}

#[test]
fn an_update_that_is_cut_short_or_swells_is_malformed() {
    let base = record("key", &"v".repeat(MAX_VIEW_BYTES / 2), 5);
    let mut whole = update(&base, |out| put_whole(0, &borrowed(&base), &base, out));
    let entries = whole.entries.clone();
    let twice: Bytes = entries.repeat(2).into();
    let bad = (1..entries.len()).map(|len| entries.slice(..len));
    for entries in bad.chain([twice]) {
        whole.entries = entries;
        let applied = Table::default().apply(&whole, |_| None);
        assert_eq!(applied, Err(BadUpdate::Malformed));
    }
}
