//! A revision that is too [long](tidewater_storage::Long) to go through for each watch.
//!
//! It is read and sized once, away from the hub's thread, for all the watches that want the same of it.

use std::sync::Arc;

use tidewater_state::Change;
use tidewater_storage::{Page, Query};
use tidewater_wire::{KeyRange, Revision};

use crate::{
    output::{Cut, MAX_MESSAGE_BYTES, cuts},
    spec::Options,
};

/// What a watch wants of one revision.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Selection {
    revision: Revision,
    range: KeyRange,
    puts: bool,
    deletes: bool,
    prev_kv: bool,
}

impl Selection {
    pub(crate) fn new(revision: Revision, range: KeyRange, options: Options) -> Self {
        Self {
            revision,
            range,
            puts: options.puts,
            deletes: options.deletes,
            prev_kv: options.prev_kv && revision > options.compacted,
        }
    }

    pub fn query(&self) -> Query {
        Query {
            range: self.range.clone(),
            after: self.revision.previous(),
            through: self.revision,
            max_bytes: usize::MAX,
            want_prev: self.prev_kv,
        }
    }

    fn options(&self) -> Options {
        Options {
            puts: self.puts,
            deletes: self.deletes,
            prev_kv: self.prev_kv,
            ..Options::PLAIN
        }
    }
}

/// The events of a [`Selection`], with the messages that they make.
#[derive(Debug)]
pub struct LongRevision {
    pub(crate) revision: Revision,
    pub(crate) options: Options,
    pub(crate) changes: Arc<Vec<Change>>,
    pub(crate) messages: Vec<Cut>,
    /// For a watch that asked for them.
    pub(crate) fragments: Vec<Cut>,
}

impl LongRevision {
    /// `page` answers [`Selection::query`], and `fragment_bytes` is that of every
    /// [`Output`](crate::Output).
    pub fn new(selection: &Selection, page: Page, fragment_bytes: usize) -> Self {
        assert_eq!(page.through, selection.revision, "the revision is whole");
        let (options, mut changes) = (selection.options(), page.changes);
        changes.retain(|change| options.wants(change));
        changes.shrink_to_fit();
        let cut = |limit| cuts(changes.iter(), options, limit).collect();
        Self {
            revision: selection.revision,
            options,
            messages: cut(MAX_MESSAGE_BYTES),
            fragments: cut(fragment_bytes),
            changes: Arc::new(changes),
        }
    }

    pub fn event_count(&self) -> usize {
        self.changes.len()
    }
}
