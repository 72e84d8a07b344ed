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
//! nothing. Without the footer, the end of the items looks like a bad one. What is left of the
//! broken revisions [may yet be of use](crate::history::remains).

use std::{cell::Cell, collections::BTreeSet};

use tidewater_state::Record;

use super::SegmentReader;
use crate::{
    codec::{Decoder, PREAMBLE_BYTES},
    error::{Result, StorageError},
    files::Extent,
    history::{
        Gap,
        read::is_loss,
        remains::{Piece, Stretch},
    },
};

const MAX_VARINT_BYTES: u64 = 10;

impl SegmentReader<'_> {
    /// Oldest first, and whether another try may find more, since a read failed.
    pub(in crate::history) fn salvage(&self) -> Result<(Vec<Stretch>, bool)> {
        let losses = Losses::default();
        Ok((self.walk(&losses)?, losses.may_pass.get()))
    }

    fn walk(&self, losses: &Losses) -> Result<Vec<Stretch>> {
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

        // Each reaches as far as the revision before its last piece, which may go on in a bad item.
        let starting_after = |after| Stretch {
            span: Gap {
                after,
                through: after,
            },
            pieces: Vec::new(),
        };
        let (mut done, mut open) = (Vec::new(), starting_after(span.after));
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
                done.push(std::mem::replace(&mut open, starting_after(at)));
            }
            (reached, open.span.through) = (at, at.previous());
            let prev = losses.spared(self.prev(prev))?;
            open.pieces.push(Piece { record, prev });
        }
        if footer.is_some() && !passed_bad_item {
            open.span.through = span.through;
        }
        done.push(open);
        Ok(done)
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
