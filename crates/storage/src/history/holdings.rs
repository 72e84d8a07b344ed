//! Which revisions a node has, and what becomes of those that no node has.

use std::sync::atomic::Ordering;

use tidewater_wire::Revision;

use super::{EMPTY_STORE, Gap, History, floor};

impl Gap {
    /// The parts that none of `others` covers, oldest first. They may overlap, in any order.
    pub fn without(self, others: &[Self]) -> Vec<Self> {
        let mut others = others.to_vec();
        others.sort_unstable_by_key(|other| other.after);
        self.without_sorted(others)
    }

    /// The parts that some of `others` cover, oldest first.
    pub fn within(self, others: &[Self]) -> Vec<Self> {
        self.without_sorted(self.without(others))
    }

    pub(super) fn without_sorted(self, others: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let (mut parts, mut after) = (Vec::new(), self.after);
        let others = others.into_iter().take_while(|o| o.after < self.through);
        for other in others.filter(|other| other.after < other.through) {
            if after < other.after {
                let through = other.after;
                parts.push(Self { after, through });
            }
            after = after.max(other.through);
        }
        if after < self.through {
            parts.push(Self { after, ..self });
        }
        parts
    }

    pub(super) fn overlaps(self, other: Self) -> bool {
        self.after < other.through && other.after < self.through
    }
}

impl History {
    /// The revisions that watches may ask for.
    pub fn retained(&self) -> Gap {
        let (after, through) = (floor(self.oldest()), self.head());
        Gap { after, through }
    }

    /// The retained revisions that this node can serve, oldest first.
    pub fn held(&self) -> Vec<Gap> {
        self.retained().without(&self.gaps())
    }

    /// The revisions that only a peer could bring back, oldest first. Those that are still to be
    /// replayed, or to be salvaged from a damaged file, are not among them.
    pub fn lacking(&self) -> Vec<Gap> {
        let compacted = Gap {
            after: EMPTY_STORE,
            through: floor(self.oldest()),
        };
        // A segment becomes a gap under this lock, and is marked as salvaged after it is filled.
        let condemned = self.condemned.lock();
        let unsalvaged = condemned.iter().filter(|file| !file.is_salvaged);
        let unsalvaged: Vec<_> = unsalvaged.map(|file| file.segment.span()).collect();
        let gaps = self.gaps().into_iter();
        (compacted.without(&[]).into_iter())
            .chain(gaps.flat_map(|gap| gap.without(&unsalvaged)))
            .collect()
    }

    /// The revisions that a committed compaction has taken.
    pub fn compacted(&self) -> Gap {
        let through = floor(Revision(self.oldest.load(Ordering::Acquire)));
        Gap {
            after: EMPTY_STORE,
            through,
        }
    }

    /// Notes that history up to `revision` is not to be had, so the store must be compacted past it.
    ///
    /// The newest revision cannot be. So once the compaction point is `revision` itself, this node
    /// answers that its history starts with the next.
    pub fn give_up(&self, revision: Revision) {
        self.given_up.fetch_max(revision.0, Ordering::AcqRel);
    }

    /// The newest revision that was given up.
    pub fn given_up(&self) -> Option<Revision> {
        let revision = Revision(self.given_up.load(Ordering::Acquire));
        (revision > EMPTY_STORE).then_some(revision)
    }
}
