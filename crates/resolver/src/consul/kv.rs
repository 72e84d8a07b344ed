//! Keys as Consul's KV store gives them. Its keys have no slash at their start, so one is left out.

use std::time::Instant;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use hyper::StatusCode;
use serde::Serialize;
use tidewater_client::{KeyValue, Revision};

use super::{index::index_of, request::Keys};
use crate::{
    directory::{Directory, Part, Snapshot},
    web::Reply,
};

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct Entry<'a> {
    lock_index: u64,
    key: &'a str,
    flags: u64,
    value: Option<String>,
    create_index: u64,
    modify_index: u64,
}

/// The scopes that have the keys, in their order. A path outside every scope is refused, since it
/// would seem empty. A scope's prefix without its final slash counts as inside.
pub fn parts(directory: &Directory, asked: &Keys, now: Instant) -> Result<Vec<Part>, Reply> {
    let path = asked.path.as_str();
    let covers = |prefix: &str| {
        path.starts_with(prefix) || (asked.is_prefix && prefix.strip_suffix('/') == Some(path))
    };
    if !directory.key_prefixes().any(|(_, prefix)| covers(prefix)) {
        let message = "the resolver serves only the keys under a prefix that --consul-kv names";
        return Err(Reply::error(StatusCode::FORBIDDEN, message));
    }
    let mut scopes: Vec<_> = (directory.key_prefixes())
        .filter(|(_, prefix)| path.starts_with(prefix) || prefix.starts_with(path))
        .collect();
    scopes.sort_by_key(|&(_, prefix)| prefix);
    let parts = scopes.iter().map(|&(index, _)| directory.part(index, now));
    Ok(parts.collect::<Result<_, _>>()?)
}

/// A revision since which the keys have not changed.
pub fn changed(snapshot: &Snapshot, asked: &Keys) -> Revision {
    let puts = matching(snapshot, asked).map(|(_, entry)| Revision(entry.mod_revision));
    match puts.max() {
        Some(put) if !asked.is_prefix => put.max(snapshot.changes.listing),
        put => put.unwrap_or_default().max(snapshot.changes.removal),
    }
}

pub fn body(parts: &[Part], asked: &Keys) -> Reply {
    let found = (parts.iter()).flat_map(|part| matching(&part.snapshot, asked));
    let mut found: Vec<_> = found.collect();
    let Some((_, first)) = found.first() else {
        return Reply {
            status: StatusCode::NOT_FOUND,
            ..Reply::bytes("text/plain", Vec::new())
        };
    };
    if asked.is_raw && !asked.is_prefix {
        return Reply::bytes("text/plain", first.value.to_vec());
    }
    if asked.only_names && !asked.separator.is_empty() {
        for (name, _) in &mut found {
            if let Some(at) = name[asked.path.len()..].find(&asked.separator) {
                *name = &name[..asked.path.len() + at + asked.separator.len()];
            }
        }
        found.dedup_by_key(|(name, _)| *name);
    }
    if asked.only_names {
        let names: Vec<_> = found.iter().map(|(name, _)| name).collect();
        return Reply::json(StatusCode::OK, &names);
    }
    let entries = found.iter().map(|&(key, entry)| Entry {
        lock_index: 0,
        key,
        flags: 0,
        value: (!entry.value.is_empty()).then(|| BASE64_STANDARD.encode(&entry.value)),
        create_index: index_of(Revision(entry.create_revision), 0),
        modify_index: index_of(Revision(entry.mod_revision), 0),
    });
    Reply::json(StatusCode::OK, &entries.collect::<Vec<_>>())
}

/// The entries that are asked for, with their names in Consul. A key that is not UTF-8 has none.
fn matching<'a>(
    snapshot: &'a Snapshot,
    asked: &Keys,
) -> impl Iterator<Item = (&'a str, &'a KeyValue)> {
    // The keys of a scope all start alike.
    let first = snapshot.keys.get_min();
    let slash = match first.is_some_and(|(key, _)| key.starts_with(b"/")) {
        true => "/",
        false => "",
    };
    let start = Bytes::from(format!("{slash}{}", asked.path));
    (snapshot.keys.range(start.clone()..))
        .take_while(move |(key, _)| *key == &start || (asked.is_prefix && key.starts_with(&start)))
        .filter_map(|(key, entry)| Some((str::from_utf8(&key[slash.len()..]).ok()?, entry)))
}
