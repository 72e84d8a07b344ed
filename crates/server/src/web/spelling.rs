//! Spellings that protobuf's JSON mapping allows in Go, and so in etcd, but prost-reflect refuses.

use prost_reflect::{Kind, MessageDescriptor};
use serde_json::Value;

/// Past this, a float cannot tell one whole number from the next.
const MAX_EXACT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Takes line breaks out of base64, and writes a number such as `"6e1"` in digits.
pub(super) fn normalize(message: &MessageDescriptor, value: &mut Value) {
    for (name, value) in value.as_object_mut().into_iter().flatten() {
        let field = message.get_field_by_json_name(name);
        if let Some(field) = field.or_else(|| message.get_field_by_name(name)) {
            normalize_field(&field.kind(), value);
        }
    }
}

fn normalize_field(kind: &Kind, value: &mut Value) {
    match (kind, value) {
        (_, Value::Array(items)) => items.iter_mut().for_each(|it| normalize_field(kind, it)),
        (Kind::Message(inner), value) => normalize(inner, value),
        (Kind::Bytes, Value::String(text)) => text.retain(|it| !matches!(it, '\r' | '\n')),
        (Kind::Int64 | Kind::Uint64, Value::String(text)) => {
            *text = in_digits(text).unwrap_or_else(|| std::mem::take(text));
        }
        _ => {}
    }
}

/// A whole number that may be written as a float, in digits. `None` if that could round it.
pub(crate) fn in_digits(text: &str) -> Option<String> {
    let number: f64 = text.parse().ok()?;
    (number.fract() == 0.0 && number.abs() < MAX_EXACT).then(|| format!("{number:.0}"))
}
