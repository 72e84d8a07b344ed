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

use super::{FULL, warm::touch};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Heads {
    prefix: SmallVec<[u8; 64]>,
    heads: SmallVec<[u64; FULL]>,
}

impl Heads {
    /// `keys` are in order.
    pub fn new<'a>(keys: impl DoubleEndedIterator<Item = &'a [u8]> + Clone) -> Self {
        let Some((first, last)) = keys.clone().next().zip(keys.clone().next_back()) else {
            return Self::default();
        };
        let shared = first.iter().zip(last).take_while(|(a, b)| a == b).count();
        Self {
            prefix: SmallVec::from_slice(&first[..shared]),
            heads: keys.map(|key| head(&key[shared..])).collect(),
        }
    }

    /// The keys that may be on either side of `key`. Those before are lower, those after higher.
    pub fn undecided(&self, key: &[u8]) -> Range<usize> {
        let (start, rest) = key.split_at(self.prefix.len().min(key.len()));
        match start.cmp(&self.prefix) {
            Ordering::Less => 0..0,
            Ordering::Greater => self.heads.len()..self.heads.len(),
            Ordering::Equal => {
                let wanted = head(rest);
                let lower = self.heads.partition_point(|head| *head < wanted);
                let equal = self.heads[lower..].iter().take_while(|head| **head == wanted);
                lower..lower + equal.count()
            }
        }
    }

    pub fn touch(&self) {
        touch(self.prefix.first().copied());
        self.heads.iter().step_by(8).copied().for_each(touch);
        touch(self.heads.last().copied());
    }
}

/// Padding with zeros can make unequal keys tie, but never reverses their order.
fn head(rest: &[u8]) -> u64 {
    match rest.first_chunk() {
        Some(bytes) => u64::from_be_bytes(*bytes),
        None => (rest.iter().zip((0..8).rev()))
            .map(|(byte, place)| u64::from(*byte) << (8 * place))
            .sum(),
    }
}
