//! The order of the clusters that restores have made from one another.
//!
//! A restore makes a new cluster, and the old one may come back. Both descend from the same first
//! cluster, and the one that was restored later supersedes the other. That also orders a cluster
//! and its successor's successor, and two clusters that were restored from one backup.
//!
//! A restored cluster names its generation in the [`Generation::HEADER`] of each successful reply.
//! A client sends the greatest value that it has seen with each call, and a superseded cluster
//! refuses such calls. The text sorts as the generations do, so clients need not parse it.

use std::fmt;

use crate::ClusterId;

/// A cluster's place among those that descend from one `origin`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Generation {
    /// The restore's epoch, in microseconds since 1970. Zero for a cluster that began empty.
    pub epoch_micros: u64,
    /// The first cluster of the line.
    pub origin: ClusterId,
}

/// What a restored cluster records of where it came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ancestry {
    /// The cluster whose data it began with.
    pub predecessor: ClusterId,
    /// The generation of the restored cluster itself.
    pub generation: Generation,
}

/// Hexadecimal digits in each half of the text.
const DIGITS: usize = 16;
/// The bits in which a rehearsal's id and those of its heirs differ.
const HEIR_ENTROPY: u64 = u32::MAX as u64;

impl Generation {
    /// The HTTP header, of gRPC and of the JSON gateway alike.
    pub const HEADER: &str = "tidewater-generation";

    /// The generation of `cluster`, which has an `ancestry` if it was restored.
    pub fn of(cluster: ClusterId, ancestry: Option<Ancestry>) -> Self {
        let first = Self {
            epoch_micros: 0,
            origin: cluster,
        };
        ancestry.map_or(first, |ancestry| ancestry.generation)
    }

    /// The generation that a restore at `epoch_micros` makes. It is later even if a clock was wrong.
    pub fn successor(self, epoch_micros: u64) -> Self {
        Self {
            epoch_micros: epoch_micros.max(self.epoch_micros.saturating_add(1)),
            ..self
        }
    }

    /// This generation as the first of a line of its own, for a rehearsal that founds `cluster`. Neither
    /// it nor any of its successors then supersedes the cluster that was copied.
    pub fn rehearsed_by(self, cluster: ClusterId) -> Self {
        Self {
            origin: cluster,
            ..self
        }
    }

    pub fn is_rehearsed_by(self, cluster: ClusterId) -> bool {
        self.origin == cluster && self.epoch_micros > 0
    }

    /// An id for a cluster that takes over from a rehearsal, and stays in its line. Half of the id shows
    /// that, since a backup says nothing else of where its cluster came from.
    pub fn heir_of_a_rehearsal(self, entropy: u64) -> ClusterId {
        let mark = self.origin.0 & !HEIR_ENTROPY;
        ClusterId(mark | (entropy & HEIR_ENTROPY).max(1))
    }

    /// Whether `cluster` is a rehearsal, or came from one by takeovers alone. Nobody has then said that
    /// the cluster which was copied has stopped.
    pub fn comes_from_a_rehearsal(self, cluster: ClusterId) -> bool {
        self.epoch_micros > 0 && (self.origin.0 ^ cluster.0) & !HEIR_ENTROPY == 0
    }

    pub fn supersedes(self, other: Self) -> bool {
        self.origin == other.origin && self.epoch_micros > other.epoch_micros
    }

    /// Reads the text that [`Display`](fmt::Display) writes, and no other.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let number = |digits: &str| {
            let is_digit = |byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
            let is_exact = digits.len() == DIGITS && digits.bytes().all(is_digit);
            u64::from_str_radix(digits, 16).ok().filter(|_| is_exact)
        };
        let (epoch, origin) = str::from_utf8(text).ok()?.split_once('-')?;
        Some(Self {
            epoch_micros: number(epoch)?,
            origin: ClusterId(number(origin)?),
        })
    }
}

impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (epoch, origin) = (self.epoch_micros, self.origin.0);
        write!(f, "{epoch:0DIGITS$x}-{origin:0DIGITS$x}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_restore_supersedes_its_own_line_and_no_other() {
        let first = Generation::of(ClusterId(7), None);
        let (child, sibling) = (first.successor(0xff), first.successor(0x1000));
        let grandchild_by_a_slow_clock = child.successor(5);
        let line = [first, child, grandchild_by_a_slow_clock, sibling];
        for (i, one) in line.iter().enumerate() {
            assert_eq!(Generation::parse(one.to_string().as_bytes()), Some(*one));
            assert!(!one.supersedes(Generation::of(ClusterId(8), None)));
            for (j, other) in line.iter().enumerate() {
                assert_eq!(one.supersedes(*other), i > j);
                assert_eq!(one.to_string() > other.to_string(), i > j);
            }
        }
    }
}
