//! The history that a source has lately walked, for its other edges with the same ranges.
//!
//! The edges of one fleet soon follow the same few directories. Then the first to reach a stretch of
//! history walks it, and the rest copy its bytes. Nobody waits for another's walk. Each edge also has
//! single keys of its own, which it finds among the hashes of the changes that were left out.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tidewater_state::coverage::Coverage;
use tidewater_wire::{Revision, planted::Bug};

/// Ranges with more bounds than this are one edge's own.
const MOST_BOUNDS: usize = 256;
/// Sets of ranges that are remembered.
const MOST_TRAILS: usize = 8;
/// For all of them. It is seconds of a large fleet's expiry, of which history has a fifth of a second in
/// memory. An edge that is further behind walks the disk, for itself alone.
const MOST_BYTES: usize = 128 << 20;
const LONGEST_STRETCH_BYTES: usize = 2 << 20;

/// One for each source. The trail that was used last comes first.
#[derive(Default)]
pub struct Walks(Mutex<VecDeque<Trail>>);

struct Trail {
    ranges: Coverage,
    /// In order, perhaps with gaps.
    stretches: VecDeque<Arc<Stretch>>,
    bytes: usize,
}

/// Whole revisions, as one set of ranges sees them.
pub(crate) struct Stretch {
    pub after: Revision,
    pub through: Revision,
    /// Those in the ranges, encoded.
    pub changes: Vec<u8>,
    /// For each of the rest, the hash of its key, and its revision.
    pub others: Vec<(u64, Revision)>,
}

impl Stretch {
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.changes.capacity() + size_of_val(&self.others[..])
    }
}

impl Walks {
    /// The known stretches from `sent` on, of about `most_bytes` at the most, and how far to walk from
    /// their end to be in step with the others. Nothing is past `limit`.
    pub(crate) fn follow(
        &self,
        ranges: &Coverage,
        (mut sent, limit): (Revision, Revision),
        most_bytes: usize,
    ) -> (Vec<Arc<Stretch>>, Revision) {
        let (mut found, mut bytes, mut trails) = (Vec::new(), 0, self.0.lock());
        if let Some(Trail { stretches, .. }) = find(&mut trails, ranges) {
            for stretch in stretches.range(stretches.partition_point(|it| it.through <= sent)..) {
                if stretch.after > sent {
                    return (found, limit.min(stretch.after));
                } else if stretch.after < sent || stretch.through > limit || bytes >= most_bytes {
                    return (found, limit.min(stretch.through));
                }
                (sent, bytes) = (stretch.through, bytes + stretch.bytes());
                found.push(Arc::clone(stretch));
            }
        }
        (found, limit)
    }

    /// Keeps the stretch, unless later revisions are known.
    pub(crate) fn share(&self, ranges: &Coverage, stretch: &Arc<Stretch>) {
        if ranges.bound_count() > MOST_BOUNDS || stretch.bytes() > LONGEST_STRETCH_BYTES {
            return;
        }
        let mut trails = self.0.lock();
        if find(&mut trails, ranges).is_none() {
            trails.truncate(MOST_TRAILS - 1);
            trails.push_front(Trail {
                ranges: ranges.clone(),
                stretches: VecDeque::new(),
                bytes: 0,
            });
        }
        let trail = &mut trails[0];
        if (trail.stretches.back()).is_none_or(|last| last.through <= stretch.after) {
            trail.bytes += stretch.bytes();
            trail.stretches.push_back(Arc::clone(stretch));
        }
        while trails.iter().map(|it| it.bytes).sum::<usize>() > MOST_BYTES {
            let filled = trails.iter_mut().filter(|it| !it.stretches.is_empty());
            let trail = filled.min_by_key(|it| it.stretches[0].after);
            let trail = trail.expect("the bytes are in one");
            trail.bytes -= trail.stretches.pop_front().map_or(0, |it| it.bytes());
        }
    }
}

/// Brings its trail to the front.
fn find<'a>(trails: &'a mut VecDeque<Trail>, ranges: &Coverage) -> Option<&'a Trail> {
    let is_its = |trail: &Trail| trail.ranges == *ranges || Bug::AnothersWalk.is_planted();
    let trail = trails.remove(trails.iter().position(is_its)?)?;
    trails.push_front(trail);
    trails.front()
}
