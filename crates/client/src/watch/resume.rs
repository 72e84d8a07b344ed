//! Listing ranges again without fetching the values that a copy already has.
//!
//! Two reads at one revision divide a range: the entries that are newer than the copy, and the bare
//! keys of the rest. Each of those must be in the copy, with the same revision.
//!
//! The range's count would usually do in place of the keys. But etcd keeps its id across a restore,
//! and a value that was rolled back is neither newer nor missing (journal/resuming-views.md).

use tidewater_wire::pb;

use crate::{
    KeyRange, KeyValue,
    client::calls::Client,
    error::{Error, Result},
    kv::keys::{Listing, first_page},
    watch::mirror::Entries,
};

impl Client {
    /// Reads the ranges at one revision. `copies` may hold an earlier state of each, of any age.
    /// It fails with [`Error::Replaced`] if one of those is from another history.
    pub(crate) async fn list_from(
        &self,
        ranges: &[KeyRange],
        copies: &[Entries],
    ) -> Result<Vec<Listing>> {
        let copy = |place: usize| copies.get(place).filter(|copy| !copy.is_empty());
        let reads =
            (ranges.iter().enumerate()).flat_map(|(place, range)| reads(range, copy(place)));
        let mut replies = self.list_together(reads.collect()).await?.into_iter();
        let mut next = || replies.next().expect("each read has its listing");
        let listing = |place| match copy(place) {
            Some(copy) => merge(copy, next(), &next().entries).ok_or(Error::Replaced),
            None => Ok(next()),
        };
        (0..ranges.len()).map(listing).collect()
    }
}

fn reads(range: &KeyRange, copy: Option<&Entries>) -> Vec<pb::RangeRequest> {
    let whole = first_page(range.clone(), None);
    let revisions = copy.into_iter().flat_map(Entries::values);
    let Some(newest) = revisions.map(|entry| entry.mod_revision).max() else {
        return vec![whole];
    };
    let changed = pb::RangeRequest {
        min_mod_revision: newest + 1,
        ..whole.clone()
    };
    let kept = pb::RangeRequest {
        max_mod_revision: newest,
        keys_only: true,
        ..whole
    };
    vec![changed, kept]
}

fn merge(copy: &Entries, mut changed: Listing, kept: &[KeyValue]) -> Option<Listing> {
    for bare in kept {
        let entry = copy.get(&bare.key);
        let entry = entry.filter(|entry| entry.mod_revision == bare.mod_revision)?;
        changed.entries.push(entry.clone());
    }
    changed.entries.sort_by(|a, b| a.key.cmp(&b.key));
    Some(changed)
}
