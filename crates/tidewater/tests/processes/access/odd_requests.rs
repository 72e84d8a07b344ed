//! Seeded requests for every call, with extreme fields or damaged bytes, from users with few rights.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use prost::Message;
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor, Value};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Dice, seq::IndexedRandom};
use serde_json::json;
use tidewater_client::{
    transport::Metadata,
    wire::{Method, frame},
};
use tokio::time::timeout;

use super::secured;
use crate::{
    calls::{Caller, describe, under},
    support::eventually,
    web_client::base64,
};

const CLIENTS: u64 = 20;
const CALLS_EACH: usize = 300;
/// Then the call is cancelled, as one that waits must be. No verdict depends on an answer coming.
const PATIENCE: Duration = Duration::from_millis(100);
const SECRET: &str = "HIDDEN";
/// The first two are the leases of the owner and of the stranger.
const NUMBERS: [i64; 10] = [1, 2, 2, 2, 3, 4096, -1, 1 << 31, i64::MAX, i64::MIN];
const HOMES: [&str; 6] = [
    "/stranger/",
    "/stranger/",
    "/stranger/",
    "/stranger0",
    "/owner/",
    "",
];
const NAMES: [&str; 8] = [
    "",
    "\0",
    "q",
    "q/",
    "q/2",
    "q/2-0+shared",
    "p/2-0+partitions=70",
    "p/1/",
];

fn odd_message(kind: MessageDescriptor, dice: &mut Dice, depth: usize) -> DynamicMessage {
    let mut message = DynamicMessage::new(kind.clone());
    for field in kind.fields().filter(|it| !it.is_map() && depth < 6) {
        let is_vital = ["key", "name", "claim", "leader"].contains(&field.name());
        if dice.random_bool(if is_vital { 0.9 } else { 0.4 }) {
            let mut one = || odd_value(&field, dice, depth);
            let value = match field.is_list() {
                true => Value::List(vec![one(), one()]),
                false => one(),
            };
            message.set_field(&field, value);
        }
    }
    message
}

fn odd_value(field: &FieldDescriptor, dice: &mut Dice, depth: usize) -> Value {
    let number = *NUMBERS.choose(dice).unwrap();
    let mut text = [*HOMES.choose(dice).unwrap(), *NAMES.choose(dice).unwrap()].concat();
    if dice.random_ratio(1, 50) {
        text += &"x".repeat(70_000);
    }
    match field.kind() {
        Kind::Message(inner) => Value::Message(odd_message(inner, dice, depth + 1)),
        Kind::Enum(_) => Value::EnumNumber(dice.random_range(-1..5)),
        Kind::Bool => Value::Bool(true),
        Kind::Bytes => Value::Bytes(text.into()),
        Kind::String => Value::String(text),
        Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 => Value::I32(number as i32),
        Kind::Uint32 | Kind::Fixed32 => Value::U32(number as u32),
        Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 => Value::I64(number),
        Kind::Uint64 | Kind::Fixed64 => Value::U64(number as u64),
        Kind::Float => Value::F32(f32::NAN),
        Kind::Double => Value::F64(f64::NAN),
    }
}

async fn send_odd_calls(caller: &Caller, seed: u64) {
    use Method::*;
    let dice = &mut Dice::seed_from_u64(seed);
    let common = [
        Range,
        Put,
        Txn,
        Txn,
        DeleteRange,
        Watch,
        Lock,
        Campaign,
        Turn,
        Assign,
    ];
    let metadata = Metadata {
        token: caller.token.as_ref().map(|token| token.parse().unwrap()),
        ..Metadata::default()
    };
    for _ in 0..CALLS_EACH {
        let methods = if dice.random() { &common } else { Method::ALL };
        let method = *methods.choose(dice).unwrap();
        let mut bytes = odd_message(describe(method).input(), dice, 0).encode_to_vec();
        if !bytes.is_empty() && dice.random_ratio(1, 10) {
            let at = dice.random_range(0..bytes.len());
            bytes[at] = dice.random();
        }
        let request = Bytes::from([&frame::prefix(bytes.len())[..], &bytes].concat());
        // A node may close a connection that cancels too much.
        let Ok(mut replies) = caller.connection.request(method, request, &metadata) else {
            return;
        };
        let read_all = async {
            while let Ok(Some(reply)) = replies.next_raw().await {
                let is_shown = String::from_utf8_lossy(&reply).contains(SECRET);
                assert!(!is_shown, "seed {seed}: {method:?} showed another's key");
            }
        };
        _ = timeout(PATIENCE, read_all).await;
    }
}

#[tokio::test]
async fn no_odd_request_stops_a_node_or_reaches_another_users_keys() {
    let (mut cluster, anonymous) = secured(1, &[]).await;
    let (owner, stranger) = (
        anonymous.log_in("owner").await,
        anonymous.log_in("stranger").await,
    );
    for (user, id) in [(&owner, 1), (&stranger, 2)] {
        user.ok(Method::LeaseGrant, json!({"ID": id, "TTL": 3600}))
            .await;
    }
    for key in ["/owner/q", "/owner/q/HIDDEN"] {
        let put = json!({"key": base64(key), "value": base64(SECRET), "lease": 1});
        owner.ok(Method::Put, put).await;
    }
    let before = owner.ok(Method::Range, under("owner")).await;

    let callers = [&stranger, &stranger, &stranger, &anonymous];
    join_all((0..CLIENTS).map(|seed| send_odd_calls(callers[seed as usize % 4], seed))).await;

    cluster.check_alive().unwrap();
    let owner = Caller {
        token: owner.token,
        ..Caller::at(&cluster, 0).await
    };
    let mut after = None;
    eventually(async || {
        after = owner.call(Method::Range, under("owner")).await.ok();
        after.is_some()
    })
    .await;
    let after = after.unwrap();
    assert_eq!(after["kvs"], before["kvs"]);
    assert_ne!(after["header"]["revision"], before["header"]["revision"]);
}
