//! The changes that a source has lately encoded, for its other edges with the same coverage.
//!
//! The edges of one fleet soon follow the same few directories. Then the first to reach a stretch of
//! history walks it, and the rest copy its bytes. Nobody waits for another's walk.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_state::coverage::Coverage;
use tidewater_wire::{Revision, planted::Bug};

/// A coverage with more bounds than this is one edge's own.
const MOST_BOUNDS: usize = 256;
/// Coverages that are remembered, and the bytes for each.
const MOST_TRAILS: usize = 8;
const TRAIL_BYTES: usize = 4 << 20;
/// What a stretch takes beyond its changes.
const STRETCH_BYTES: usize = 128;

/// One for each source. The trail that was used last comes first.
#[derive(Default)]
pub struct Walks(Mutex<VecDeque<Trail>>);

struct Trail {
    coverage: Coverage,
    /// In order, perhaps with gaps.
    stretches: VecDeque<Stretch>,
    bytes: usize,
}

struct Stretch {
    after: Revision,
    through: Revision,
    changes: Bytes,
}

impl Walks {
    /// Appends to `out` what is known of the changes after `sent`, until it has `most_bytes`. Returns the
    /// revision reached, and how far to walk from there to be in step with the others. Neither is past `limit`.
    pub(crate) fn follow(
        &self,
        coverage: &Coverage,
        (mut sent, limit): (Revision, Revision),
        most_bytes: usize,
        out: &mut Vec<u8>,
    ) -> (Revision, Revision) {
        let (mut found, mut bytes, mut stop) = (Vec::new(), out.len(), limit);
        if let Some(Trail { stretches, .. }) = find(&mut self.0.lock(), coverage) {
            for stretch in stretches.range(stretches.partition_point(|it| it.through <= sent)..) {
                if stretch.after != sent || stretch.through > limit || bytes >= most_bytes {
                    let is_ahead = stretch.after > sent;
                    stop = limit.min(if is_ahead {
                        stretch.after
                    } else {
                        stretch.through
                    });
                    break;
                }
                (sent, bytes) = (stretch.through, bytes + stretch.changes.len());
                found.push(stretch.changes.clone());
            }
        }
        out.reserve(bytes - out.len());
        found.iter().for_each(|it| out.extend_from_slice(it));
        (sent, stop)
    }

    /// Keeps the encoded `changes` of these revisions, unless later ones are known.
    pub(crate) fn share(
        &self,
        coverage: &Coverage,
        (after, through): (Revision, Revision),
        changes: &[u8],
    ) {
        if coverage.bound_count() > MOST_BOUNDS || changes.len() > TRAIL_BYTES / 4 {
            return;
        }
        let (changes, mut trails) = (Bytes::copy_from_slice(changes), self.0.lock());
        if find(&mut trails, coverage).is_none() {
            trails.truncate(MOST_TRAILS - 1);
            trails.push_front(Trail {
                coverage: coverage.clone(),
                stretches: VecDeque::new(),
                bytes: 0,
            });
        }
        let trail = &mut trails[0];
        if (trail.stretches.back()).is_some_and(|last| last.through > after) {
            return;
        }
        trail.bytes += STRETCH_BYTES + changes.len();
        trail.stretches.push_back(Stretch {
            after,
            through,
            changes,
        });
        while let Some(oldest) = trail.stretches.pop_front_if(|_| trail.bytes > TRAIL_BYTES) {
            trail.bytes -= STRETCH_BYTES + oldest.changes.len();
        }
    }
}

/// Brings its trail to the front.
fn find<'a>(trails: &'a mut VecDeque<Trail>, coverage: &Coverage) -> Option<&'a Trail> {
    let is_its = |trail: &Trail| trail.coverage == *coverage || Bug::AnothersWalk.is_planted();
    let trail = trails.remove(trails.iter().position(is_its)?)?;
    trails.push_front(trail);
    trails.front()
}
