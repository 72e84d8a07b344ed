//! Consul's index, and when a blocking query has news.
//!
//! An index is a revision of the store times [`SCALE`], less the number of held instances in the
//! answer. It therefore means the same on every resolver, and jumps with the revision at a restore.
//! The end of a hold changes a list without a revision, and raises the index too.

use tidewater_client::Revision;

const SCALE: u64 = 1 << 16;
/// The highest revision that has an index. A restore's jump stays below it for decades.
pub const MAX_REVISION: Revision = Revision((u64::MAX / SCALE) as i64);

/// What the resolver knows of the data that one query asks for.
#[derive(Clone, Copy)]
pub struct Standing {
    /// The data has not changed since this revision.
    pub changed: Revision,
    /// The last change to the scopes that it comes from. Resolvers agree on that, but not on `reached`.
    pub latest: Revision,
    /// Every one of those scopes has come this far.
    pub reached: Revision,
    pub held: usize,
    /// Whether the scopes have every change from before the query began.
    pub is_confirmed: bool,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Answer now, with this index.
    News(u64),
    /// Wait, and answer with this index if nothing happens.
    Unchanged(u64),
    /// The query must not be answered until the store has confirmed the copy.
    Unconfirmed,
}

pub fn index_of(revision: Revision, held: usize) -> u64 {
    (revision.0.max(1) as u64).saturating_mul(SCALE) - (held as u64).min(SCALE - 1)
}

impl Standing {
    /// The index for a query that gives none.
    fn index(&self) -> u64 {
        index_of(self.latest.min(self.reached), self.held)
    }

    /// Whether one scope has a change that another has yet to pass, so that no index covers it.
    pub fn is_uneven(&self) -> bool {
        self.changed > self.reached
    }

    /// `known` is the query's index, or zero.
    pub fn judge(&self, known: u64, is_consistent: bool) -> Verdict {
        let known_revision = Revision(known.div_ceil(SCALE) as i64);
        let is_ahead = known_revision > self.reached;
        if (is_ahead || is_consistent) && !self.is_confirmed {
            return Verdict::Unconfirmed;
        }
        // An index that the store itself has not reached is another store's. The client starts again.
        if is_ahead || known == 0 {
            return Verdict::News(self.index());
        }
        let changed = self.changed.min(self.reached).max(known_revision);
        let index = index_of(changed, self.held);
        match index > known {
            true => Verdict::News(index.max(self.index())),
            false => Verdict::Unchanged(known.max(self.index())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    fn standing([changed, latest, reached]: [i64; 3], held: usize) -> Standing {
        Standing {
            changed: Revision(changed),
            latest: Revision(latest),
            reached: Revision(reached),
            held,
            is_confirmed: false,
        }
    }

    #[test]
    fn only_a_change_to_the_data_itself_is_news() {
        let here = standing([5, 7, 9], 0);
        assert_eq!(here.judge(0, false), News(7 * SCALE));
        assert_eq!(here.judge(4 * SCALE, false), News(7 * SCALE));
        assert_eq!(here.judge(5 * SCALE, false), Unchanged(7 * SCALE));
        assert_eq!(here.judge(9 * SCALE, false), Unchanged(9 * SCALE));
    }

    #[test]
    fn the_end_of_a_hold_is_news_whichever_resolver_gave_the_index() {
        let elsewhere = standing([9, 9, 9], 3).index();
        let judge = |held| standing([5, 7, 9], held).judge(elsewhere, false);
        assert_eq!(judge(4), Unchanged(elsewhere));
        assert_eq!(judge(3), Unchanged(elsewhere));
        assert_eq!(judge(2), News(elsewhere + 1));
        assert_eq!(judge(0), News(9 * SCALE));
    }

    #[test]
    fn a_copy_that_may_be_too_old_needs_the_stores_word() {
        let mut here = standing([5, 7, 9], 0);
        assert_eq!(here.judge(10 * SCALE, false), Unconfirmed);
        assert_eq!(here.judge(0, true), Unconfirmed);
        here.is_confirmed = true;
        assert_eq!(here.judge(u64::MAX, false), News(7 * SCALE));
        assert_eq!(here.judge(0, true), News(7 * SCALE));
    }

    #[test]
    fn an_index_passes_no_revision_that_some_scope_may_still_bring() {
        let uneven = standing([9, 9, 6], 0);
        assert!(uneven.is_uneven());
        assert_eq!(uneven.judge(5 * SCALE, false), News(6 * SCALE));
        assert_eq!(uneven.judge(6 * SCALE, false), Unchanged(6 * SCALE));
        let level = standing([9, 9, 9], 0);
        assert_eq!(level.judge(6 * SCALE, false), News(9 * SCALE));
    }
}
