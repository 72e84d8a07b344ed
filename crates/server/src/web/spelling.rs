//! Where Go's reading of protobuf's JSON mapping, and so etcd's, differs from prost-reflect's.
//!
//! That refuses some spellings, rounds a large number that is written as a float, and takes the last
//! of a field that is given twice.

use std::{borrow::Cow, cell::RefCell, fmt};

use prost_reflect::{Kind, MessageDescriptor};
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::{Value, value::RawValue};
use smallvec::SmallVec;

use crate::numbers::{MAX_DIGITS, in_digits};

/// How many digits Lua's JSON encoder keeps of a number.
const LUA_DIGITS: usize = 14;

/// Takes line breaks out of base64, and writes a number such as `6e1` in digits.
pub(super) fn normalize(kind: MessageDescriptor, json: &[u8]) -> serde_json::Result<Cow<'_, [u8]>> {
    let respelt = RefCell::default();
    let walk = Walk {
        kind: Kind::Message(kind),
        is_list: false,
        is_watch_start: false,
        respelt: &respelt,
    };
    walk.deserialize(&mut serde_json::Deserializer::from_slice(json))?;
    let respelt = respelt.into_inner();
    if respelt.is_empty() {
        return Ok(json.into());
    }
    let (mut normal, mut copied) = (Vec::with_capacity(json.len()), 0);
    for (old, new) in respelt {
        let start = old.as_ptr().addr() - json.as_ptr().addr();
        normal.extend(&json[copied..start]);
        normal.extend(new.as_bytes());
        copied = start + old.len();
    }
    normal.extend(&json[copied..]);
    Ok(normal.into())
}

/// Goes through one value, and notes the parts of the text that others must replace.
#[derive(Clone)]
struct Walk<'a, 'json> {
    kind: Kind,
    is_list: bool,
    is_watch_start: bool,
    respelt: &'a RefCell<Vec<(&'json str, String)>>,
}

impl<'json> DeserializeSeed<'json> for Walk<'_, 'json> {
    type Value = ();

    fn deserialize<D: Deserializer<'json>>(self, json: D) -> Result<(), D::Error> {
        if self.is_list || matches!(self.kind, Kind::Message(_)) {
            return json.deserialize_any(self);
        }
        let old = <&RawValue as serde::Deserialize>::deserialize(json)?.get();
        let string = || serde_json::from_str::<String>(old).ok();
        let quoted = |text| Value::String(text).to_string();
        let new = match self.kind {
            Kind::Bytes if old.contains('\\') => {
                string().map(|it| quoted(it.replace(['\r', '\n'], "")))
            }
            Kind::Enum(_) if !is_plain_number(old) => in_digits(old),
            Kind::Int64 | Kind::Uint64 if !is_plain_number(old) && old != "null" => {
                let text = string().unwrap_or_else(|| old.to_owned());
                let least = self.is_watch_start.then(|| least_that_lua_writes_as(old));
                Some(quoted(
                    least.flatten().or_else(|| in_digits(&text)).unwrap_or(text),
                ))
            }
            _ => None,
        };
        self.respelt.borrow_mut().extend(new.map(|new| (old, new)));
        Ok(())
    }
}

impl<'json> Visitor<'json> for Walk<'_, 'json> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(if self.is_list { "a list" } else { "a map" })
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'json>>(mut self, mut items: A) -> Result<(), A::Error> {
        self.is_list = false;
        while items.next_element_seed(self.clone())?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'json>>(self, mut fields: A) -> Result<(), A::Error> {
        let mut seen = SmallVec::<[u32; 16]>::new();
        while let Some(name) = fields.next_key::<String>()? {
            let field = self.kind.as_message().and_then(|message| {
                (message.get_field_by_json_name(&name)).or_else(|| message.get_field_by_name(&name))
            });
            let Some(field) = field else {
                fields.next_value::<IgnoredAny>()?;
                continue;
            };
            if seen.contains(&field.number()) {
                return Err(Error::custom(format!("duplicate field {name:?}")));
            }
            seen.push(field.number());
            fields.next_value_seed(Self {
                kind: field.kind(),
                is_list: field.is_list(),
                is_watch_start: field.full_name()
                    == "etcdserverpb.WatchCreateRequest.start_revision",
                ..self
            })?;
        }
        Ok(())
    }
}

/// If Lua may have rounded a long number to `json`, the least that it can have been. A watch from
/// there may repeat changes, where one from `json` could skip some.
fn least_that_lua_writes_as(json: &str) -> Option<String> {
    let (mantissa, _) = json.split_once("e+")?;
    let digits = in_digits(json)?;
    let dropped = digits.len().checked_sub(LUA_DIGITS + 1)?;
    let number = digits.parse::<i64>().ok().filter(|it| *it > 0)?;
    let half = 5 * 10i64.pow(dropped as u32);
    (mantissa.replace('.', "").len() <= LUA_DIGITS).then(|| (number - half).to_string())
}

/// Whether it is digits, in quotes or too few to overflow.
fn is_plain_number(json: &str) -> bool {
    let digits = json.trim_matches('"');
    digits.bytes().all(|it| it.is_ascii_digit()) && (digits != json || json.len() < MAX_DIGITS)
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use tidewater_wire::{Method, pb};

    use crate::web::json::request_from_json;

    #[test]
    fn a_whole_number_is_read_exactly_however_it_is_written_and_no_other_is_rounded() {
        let id = |number: &str| {
            let json = format!(r#"{{"ID": {number}, "TTL": 6e1}}"#);
            let request = request_from_json(Method::LeaseGrant, json.as_bytes()).ok()?;
            let request = pb::LeaseGrantRequest::decode(request).unwrap();
            assert_eq!(request.ttl, 60);
            Some(request.id)
        };
        for (number, expected) in [
            ("9007199254740995.0", Some(9_007_199_254_740_995)),
            ("\"9.007199254740995E+15\"", Some(9_007_199_254_740_995)),
            ("-9223372036854775808.00", Some(i64::MIN)),
            ("9223372036854775807", Some(i64::MAX)),
            ("1200e-2", Some(12)),
            ("0.0e7", Some(0)),
            ("0e99999999999", Some(0)),
            ("\"0e\"", None),
            ("null", Some(0)),
            ("9007199254740995.5", None),
            ("1.00000000000000000001", None),
            ("9223372036854775808.0", None),
            ("-9223372036854775809", None),
            ("1e2000000000", None),
            ("\"\"", None),
            ("true", None),
        ] {
            assert_eq!(id(number), expected, "{number}");
        }
    }

    #[test]
    fn a_watch_whose_start_lua_has_rounded_skips_nothing() {
        for (number, expected) in [
            ("1.8000000000001e+15", 1_800_000_000_000_050_i64),
            ("1.8e+14", 179_999_999_999_995),
            ("1.8e+13", 18_000_000_000_000),
            ("1.80000000000011e+15", 1_800_000_000_000_110),
            ("1800000000000100", 1_800_000_000_000_100),
            ("\"1.8e+15\"", 1_800_000_000_000_000),
            ("-1.8e+15", -1_800_000_000_000_000),
        ] {
            let json = format!(r#"{{"create_request": {{"start_revision": {number}}}}}"#);
            let exact = format!(r#"{{"create_request": {{"start_revision": "{expected}"}}}}"#);
            let [found, exact] =
                [json, exact].map(|it| request_from_json(Method::Watch, it.as_bytes()).unwrap());
            assert_eq!(found, exact, "{number}");
        }
    }

    #[test]
    fn an_enum_may_be_written_as_a_whole_float() {
        let range = |order: &str| {
            let json = format!(r#"{{"sort_order": {order}}}"#);
            request_from_json(Method::Range, json.as_bytes()).ok()
        };
        let descending = range(r#""DESCEND""#).filter(|it| !it.is_empty()).unwrap();
        assert_eq!(
            ["2", "2.0", "20e-1"].map(|it| range(it).unwrap()),
            [&descending; 3]
        );
        assert_eq!(range("2.5"), None);
    }

    #[test]
    fn a_field_that_is_given_twice_is_refused_at_any_depth_and_by_either_name() {
        let txn = |fields: &str| {
            let delete = format!(r#"{{"request_delete_range": {{{fields}}}}}"#);
            let json = format!(r#"{{"compare": null, "success": [{delete}, {delete}]}}"#);
            request_from_json(Method::Txn, json.as_bytes())
        };
        assert_eq!(
            txn(r#""key": "Y\r\nQ==", "other": 1, "other": 2"#).unwrap(),
            txn(r#""key": "YQ==""#).unwrap()
        );
        for twice in [
            r#""key": "YQ==", "key": "Yg==""#,
            r#""range_end": "YQ==", "rangeEnd": "AA==""#,
        ] {
            assert!(txn(twice).unwrap_err().message.contains("duplicate field"));
        }
    }
}
