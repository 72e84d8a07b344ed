//! Turns the candidates' keys, `ELECTION/LEASE`, into a list of one leader for each election.
//!
//! A leader that has gone is never held: it must not be named once the store says otherwise.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tidewater_client::{
    ChangedKeys, KeyValue,
    discovery::{Record, State},
    leader_among,
};

use crate::{
    list::{BadRecords, Entries, Instance, List, Lists, log_bad_records},
    scope::Scope,
};

/// Brings `lists` and `bad_records` up to date with `candidates`.
pub fn update(
    scope: &Scope,
    candidates: &Entries,
    changed: ChangedKeys,
    lists: &mut Lists,
    bad_records: &mut BadRecords,
) {
    let known_bad = bad_records.clone();
    let keys = match changed {
        ChangedKeys::Only(keys) => keys,
        ChangedKeys::Any => {
            lists.clear();
            bad_records.clear();
            candidates.keys().cloned().collect()
        }
    };
    let elections: BTreeMap<_, _> = keys
        .iter()
        .filter_map(|key| election_of(scope, key))
        .collect();
    for (name, prefix) in elections {
        lists.remove(name);
        bad_records.remove(&prefix);
        let queue = candidates.range(prefix.clone()..).map(|(_, entry)| entry);
        let queue = queue.take_while(|entry| entry.key.starts_with(&prefix));
        let Some((id, leader)) = own_leader(&prefix, queue) else {
            continue;
        };
        match Record::parse(&leader.value) {
            Ok(record) => {
                let leader = Instance {
                    id: String::from_utf8_lossy(id).into(),
                    record: Arc::new(Record {
                        state: State::Up,
                        ..record
                    }),
                    held: false,
                };
                lists.insert(name.into(), Arc::new(List::new(vec![leader], None)));
            }
            Err(error) => {
                bad_records.insert(prefix, format!("the leader's value is no address: {error}"));
            }
        }
    }
    log_bad_records(&known_bad, bad_records);
}

/// The leader among the keys under an election's `prefix`, with its id. There is none while the first
/// key belongs to an election further down, such as NAME/shard-1.
pub fn own_leader<'a>(
    prefix: &[u8],
    queue: impl IntoIterator<Item = &'a KeyValue>,
) -> Option<(&'a [u8], &'a KeyValue)> {
    let leader = leader_among(queue)?;
    let id = &leader.key[prefix.len()..];
    // A candidate may have given the election's name with a final slash.
    let id = id.strip_prefix(b"/").unwrap_or(id);
    (!id.contains(&b'/')).then_some((id, leader))
}

/// The name by which consumers know the election that `key` is in, and the prefix of its keys.
fn election_of<'a>(scope: &'a Scope, key: &'a Bytes) -> Option<(&'a str, Bytes)> {
    match scope {
        Scope::Election(election) => Some((scope.only_name()?, key.slice(..=election.len()))),
        Scope::ElectionsUnder(root) => {
            let rest = key.strip_prefix(root.as_bytes())?;
            let slash = rest.iter().position(|&byte| byte == b'/')?;
            Some((
                str::from_utf8(&rest[..slash]).ok()?,
                key.slice(..=root.len() + slash),
            ))
        }
        Scope::AllServices | Scope::Service(_) | Scope::Keys(_) => None,
    }
}
