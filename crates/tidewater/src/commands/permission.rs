//! A permission, as text and JSON.

use serde_json::{Value, json};
use tidewater_client::{KeyRange, wire::authpb};

use crate::output::{escape, with_bytes};

pub fn describe(permission: authpb::Permission) -> (String, Value) {
    let access = permission.perm_type().as_str_name().to_lowercase();
    let range = KeyRange::new(permission.key, permission.range_end);
    let (span, key, end): (_, &[u8], _) = match &range {
        KeyRange::Key(key) => ("key", key, None),
        KeyRange::Between(key, _) if range.is_prefix() => ("prefix", key, None),
        KeyRange::Between(key, end) => ("range", key, Some(end)),
        KeyRange::From(key) if key[..] == [0] => ("prefix", b"", None),
        KeyRange::From(key) => ("from", key, None),
    };
    let text = format!("{access}\t{span}\t{}", escape(key));
    let object = with_bytes(json!({ "access": access, "span": span }), "key", key);
    match end {
        Some(end) => (
            format!("{text}\t{}", escape(end)),
            with_bytes(object, "end", end),
        ),
        None => (text, object),
    }
}
