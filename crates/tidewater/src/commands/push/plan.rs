//! What a push must change, given the keys that are there.

use std::collections::BTreeMap;

use anyhow::{bail, ensure};
use bytes::Bytes;
use tidewater_client::{
    Client, KeyRange, KeyValue, Revision,
    wire::operatorpb::{PushChange, PushRecord},
};

use super::folder::Files;
use crate::output::escape;

/// An error names so many keys.
const NAMED_KEYS: usize = 10;

/// The keys under a prefix, at one revision.
pub struct Base {
    pub revision: Revision,
    keys: BTreeMap<Bytes, KeyValue>,
}

impl Base {
    pub async fn read(client: &Client, prefix: &Bytes) -> anyhow::Result<Self> {
        let listing = client.list(KeyRange::prefix(prefix.clone())).await?;
        let keys = listing.entries.into_iter().map(|it| (it.key.clone(), it));
        Ok(Self {
            revision: listing.revision,
            keys: keys.collect(),
        })
    }

    pub fn unleased_keys(&self) -> u64 {
        self.keys.values().filter(|it| it.lease == 0).count() as u64
    }

    fn is_leased(&self, key: &Bytes) -> bool {
        self.keys.get(key).is_some_and(|it| it.lease != 0)
    }

    fn value(&self, key: &Bytes) -> Option<&Bytes> {
        self.keys.get(key).map(|it| &it.value)
    }

    /// `None` if the key is already so.
    fn change(&self, key: &Bytes, after: Option<&Bytes>) -> Option<PushChange> {
        (self.value(key) != after).then(|| PushChange {
            key: key.clone(),
            before: self.value(key).cloned(),
            after: after.cloned(),
        })
    }

    /// Leased keys belong to running programs, and stay.
    pub fn make_like(&self, files: &Files) -> anyhow::Result<Vec<PushChange>> {
        let taken: Vec<_> = files.keys().filter(|key| self.is_leased(key)).collect();
        ensure!(
            taken.is_empty(),
            "nothing was pushed, since these files' keys have leases:{}",
            listed(&taken)
        );
        let gone =
            (self.keys.keys()).filter(|key| !files.contains_key(*key) && !self.is_leased(key));
        let keys = files.keys().chain(gone);
        let mut changes: Vec<_> = keys
            .filter_map(|key| self.change(key, files.get(key)))
            .collect();
        changes.sort_unstable_by(|one, other| one.key.cmp(&other.key));
        Ok(changes)
    }

    /// Values are compared, not revisions, so pushes can be undone one after the other.
    pub fn undo(&self, push: &PushRecord) -> anyhow::Result<Vec<PushChange>> {
        let (leased, plain): (Vec<_>, Vec<_>) =
            (push.changes.iter()).partition(|change| self.is_leased(&change.key));
        let is_edited = |change: &&&PushChange| {
            ![change.after.as_ref(), change.before.as_ref()].contains(&self.value(&change.key))
        };
        let edited: Vec<_> = plain.iter().filter(is_edited).map(|it| &it.key).collect();
        if !edited.is_empty() {
            bail!(
                "nothing was reverted, since these keys have been edited after revision {}:{}",
                push.revision,
                listed(&edited)
            );
        }
        if !leased.is_empty() {
            let keys: Vec<_> = leased.iter().map(|change| &change.key).collect();
            eprintln!(
                "warning: these keys now have leases, and are left alone:{}",
                listed(&keys)
            );
        }
        let undo = |change: &PushChange| self.change(&change.key, change.before.as_ref());
        Ok(plain.into_iter().filter_map(undo).collect())
    }
}

fn listed(keys: &[&Bytes]) -> String {
    let named = keys.iter().take(NAMED_KEYS).map(|key| escape(key));
    let more = (keys.len() > NAMED_KEYS).then(|| format!("and {} more", keys.len() - NAMED_KEYS));
    named
        .chain(more)
        .map(|line| format!("\n  {line}"))
        .collect()
}
