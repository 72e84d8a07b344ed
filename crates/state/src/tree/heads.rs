//! A digest of a branch's floors that a search can bisect without reading them.
//!
//! ```text
//! floors   /hosts/00001207/9f…   /hosts/00001214/03…   /hosts/00001221/c4…
//! prefix   /hosts/000012
//! heads                 07/9f…                14/03…                21/c4…
//! ```
//!
//! A head is the eight bytes after the prefix, as a number. Floors whose heads equal the key's
//! must still be compared whole.

use std::{cmp::Ordering, ops::Range};

use smallvec::SmallVec;

use super::{Child, FULL};

/// Leaves out the first child, whose floor means nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Heads {
    prefix: SmallVec<[u8; 64]>,
    width: usize,
    /// By child. The first is 0 and the spare ones are the highest number, so all are in order.
    heads: [u64; FULL],
}

impl Heads {
    /// Of no use if there are more than [`FULL`] children, but such a branch is about to split.
    pub fn new(children: &[Child]) -> Self {
        let (mut heads, mut prefix) = ([u64::MAX; FULL], &[][..]);
        heads[0] = 0;
        if let [_, floors @ ..] = children
            && let Some((first, last)) = floors.first().zip(floors.last())
        {
            let pairs = first.floor.iter().zip(&last.floor);
            prefix = &first.floor[..pairs.take_while(|(a, b)| a == b).count()];
            for (slot, child) in heads[1..].iter_mut().zip(floors) {
                *slot = head(&child.floor[prefix.len()..]);
            }
        }
        Self {
            prefix: SmallVec::from_slice(prefix),
            width: children.len(),
            heads,
        }
    }

    /// The children whose floors may be on either side of `key`, which never include the first.
    /// The floors before are lower, and those after are higher.
    #[inline]
    pub fn undecided(&self, key: &[u8]) -> Range<usize> {
        let (start, rest) = key.split_at(self.prefix.len().min(key.len()));
        match start.cmp(&self.prefix) {
            Ordering::Less => 1..1,
            Ordering::Greater => self.width..self.width,
            Ordering::Equal => {
                let wanted = head(rest);
                let start = self.heads.partition_point(|head| *head < wanted);
                let ties = self.heads[start..].iter();
                let end = start + ties.take_while(|head| **head == wanted).count();
                start.max(1)..end.min(self.width)
            }
        }
    }
}

/// Padding with zeros can make unequal keys tie, but never reverses their order.
#[inline]
fn head(rest: &[u8]) -> u64 {
    match rest.first_chunk() {
        Some(bytes) => u64::from_be_bytes(*bytes),
        None => (rest.iter().zip((0..8).rev()))
            .map(|(byte, place)| u64::from(*byte) << (8 * place))
            .sum(),
    }
}
