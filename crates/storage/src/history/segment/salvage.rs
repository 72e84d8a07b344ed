//! Reads what is intact in a damaged segment.
//!
//! Items are walked in order, and the index says where the next one starts after a bad one. A bad
//! item does not say which revision it was part of, so those on both sides of it go with it:
//!
//! ```text
//! items      5  6  6  7  ?  9  10
//! intact     5  6  6           10
//! ```
//!
//! So does the revision of a change whose previous value was in it. Damage to the index costs
//! nothing. Without the footer, the end of the items looks like a bad one.

use std::{cell::Cell, collections::BTreeSet};

use tidewater_state::{Change, Record};
use tidewater_wire::Revision;

use super::SegmentReader;
use crate::{
    codec::{Decoder, PREAMBLE_BYTES},
    error::{Result, StorageError},
    files::Extent,
    history::{
        Gap,
        page::{cold_prev, revision},
        read::is_loss,
    },
};

const MAX_VARINT_BYTES: u64 = 10;

/// Whole revisions, with all their changes.
pub(in crate::history) struct Intact {
    pub span: Gap,
    pub changes: Vec<Change>,
}

/// Cuts a segment's changes into runs of whole revisions.
struct Runs {
    done: Vec<Intact>,
    /// Where the open run starts, and its changes.
    after: Revision,
    changes: Vec<Change>,
}

impl Runs {
    fn after(after: Revision) -> Self {
        Self {
            done: Vec::new(),
            after,
            changes: Vec::new(),
        }
    }

    /// Ends the open run before `first`, and opens one after `last`.
    fn lose(&mut self, first: Revision, last: Revision) {
        let (after, through) = (self.after, first.previous());
        let mut changes = std::mem::take(&mut self.changes);
        changes.truncate(changes.partition_point(|change| revision(change) <= through));
        if after < through {
            let span = Gap { after, through };
            self.done.push(Intact { span, changes });
        }
        self.after = after.max(last);
    }
}

/// The revisions in `span` that have all their previous values.
pub(in crate::history) fn without_stubs(span: Gap, changes: &[Change]) -> Vec<Intact> {
    let mut runs = Runs::after(span.after);
    for change in changes {
        match revision(change) {
            at if cold_prev(change).is_none() && at > runs.after => {
                runs.changes.push(change.clone())
            }
            at => runs.lose(at, at),
        }
    }
    runs.lose(span.through.next(), span.through);
    runs.done
}

impl SegmentReader<'_> {
    /// Oldest first, and whether another try may find more, since a read failed.
    pub fn salvage(&self) -> Result<(Vec<Intact>, bool)> {
        let losses = Losses::default();
        Ok((self.walk(&losses)?, losses.may_pass.get()))
    }

    fn walk(&self, losses: &Losses) -> Result<Vec<Intact>> {
        let span = self.segment.span();
        let Some(size) = losses.spared(self.file().and_then(|file| file.size()))? else {
            return Ok(Vec::new());
        };
        let footer = losses.spared(self.footer())?;
        let items = (footer.as_ref()).map_or(PREAMBLE_BYTES as u64..size, |f| f.changes.clone());
        let mut starts = BTreeSet::new();
        if let Some(footer) = &footer {
            let marks = losses.spared(self.marks(footer))?.unwrap_or_default();
            starts.extend(marks.iter().map(|mark| mark.1));
            for number in 0..footer.leaf_count() {
                let mut note = |_: &[u8], items: super::read::Items| {
                    starts.extend(items.map(|(item, _)| item.offset));
                    Ok(true)
                };
                losses.spared(self.visit_leaf(footer, number, &mut note))?;
            }
        }

        let mut runs = Runs::after(span.after);
        let (mut offset, mut reached, mut passed_bad_item) = (items.start, span.after, false);
        while offset < items.end {
            let Some((record, prev, len)) = losses.spared(self.item_at(offset, items.end))? else {
                passed_bad_item = true;
                offset = *starts.range(offset + 1..).next().unwrap_or(&items.end);
                continue;
            };
            offset += len;
            let at = record.mod_revision();
            // Carried items are older than the segment.
            if at <= span.after || at < reached || at > span.through {
                continue;
            }
            if std::mem::take(&mut passed_bad_item) {
                runs.lose(reached, at);
            }
            reached = at;
            match losses.spared(self.prev(prev))? {
                Some(prev) if at > runs.after => runs.changes.push(Change { record, prev }),
                _ => runs.lose(at, at),
            }
        }
        let is_end_known = footer.is_some() && !passed_bad_item;
        let first_lost = match is_end_known {
            true => span.through.next(),
            false => reached,
        };
        runs.lose(first_lost, span.through);
        Ok(runs.done)
    }

    /// The item at `offset`, where its previous value is, and its length.
    fn item_at(&self, offset: u64, end: u64) -> Result<(Record, Option<Extent>, u64)> {
        let (file, rest) = (self.file()?, end - offset);
        let start = file.read(offset, rest.min(MAX_VARINT_BYTES) as usize)?;
        let body = Decoder(&start).varint().unwrap_or(0);
        let most = body.saturating_add(2 * MAX_VARINT_BYTES).min(rest);
        let bytes = file.read(offset, most as usize)?;
        let item = self.decode(&bytes, offset)?;
        Ok((item.record(), item.prev, item.len))
    }
}

#[derive(Default)]
struct Losses {
    may_pass: Cell<bool>,
}

impl Losses {
    fn spared<T>(&self, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(error) if is_loss(&error) => {
                if error.may_pass() || matches!(error, StorageError::Io(..)) {
                    self.may_pass.set(true);
                }
                Ok(None)
            }
            read => read.map(Some),
        }
    }
}
