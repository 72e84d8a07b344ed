//! Where a new cluster's revisions begin, and how long it grants nothing.
//!
//! A restore, an import and a takeover may follow one another in any order, from files and logs of any
//! age. Tokens rise through such a chain only if every link counts alike, so all three ask here.
//!
//! The jump depends on the time, and on a *lead* over the clock that a cluster passes on to all its
//! successors. It never depends on how far one file had come, or an older file could jump further than
//! a newer one.

use std::time::Duration;

use tidewater_wire::{Revision, lengthening::LONGEST_LENGTHENED};

use crate::{RevisionClock, State};

/// The lost period may have had longer leases than are known. This is the TTL that etcd's clients
/// give their sessions by default, and it covers every lease that was lengthened.
const LEAST_HOLD: Duration = LONGEST_LENGTHENED;
/// Leases longer than this are more likely to time data out than to hold locks.
const LONGEST_UNASKED_HOLD: Duration = Duration::from_mins(10);
/// The count in April 2024. No jump is this low, so no floor up to it can have given a lead.
const LEAST_JUMP: Revision = Revision(1_000_000_000_000);
/// How long a floor that a refusal names stays ahead of the count.
const ADVICE_LASTS: Duration = Duration::from_hours(1);

/// What a cluster's successor must allow for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inheritance {
    /// The highest revision that is known to have been used.
    pub reached: Revision,
    /// How many revisions the cluster began ahead of the clock.
    pub lead: i64,
    /// Among the leases, and the locks that were ever taken.
    pub longest_ttl_seconds: i64,
    /// What is left of the cluster's own hold. It stands for holders that the cluster no longer lists.
    pub grants_held: Duration,
}

/// How a successor begins.
#[derive(Clone, Copy, Debug)]
pub struct Beginning {
    /// New revisions are above this one.
    pub jump: Revision,
    /// How long it grants no lease or lock.
    pub hold: Duration,
}

/// What only the operator can settle.
#[derive(Debug, thiserror::Error)]
pub enum Unsettled {
    #[error(
        "the clock's count is behind revision {0}, so revisions could be reused: correct this \
         machine's clock, or give a --min-revision above that one and any that clients have seen"
    )]
    ClockBehind(Revision),
    #[error(
        "the clock's count has passed this --min-revision. If an earlier restore, import or takeover \
         had that flag, tokens would fall: give --min-revision {0}, which is safe either way. If none \
         had, you may leave the flag out"
    )]
    FloorPassed(Revision),
    #[error(
        "there is a lease of {0} s, and no lease or lock could be granted for that long. Set \
         --hold-grants to the longest TTL under which your clients hold locks"
    )]
    LongLease(i64),
}

impl State {
    pub fn inheritance(&self) -> Inheritance {
        let ttls = self.leases.iter().map(|(_, lease)| lease.ttl);
        Inheritance {
            reached: self.revision,
            lead: self.lead_over_the_clock(),
            longest_ttl_seconds: ttls.fold(self.longest_lock_ttl, i64::max),
            grants_held: self.grants_held(),
        }
    }
}

impl Inheritance {
    /// What two nodes of one cluster know together.
    pub fn merge(self, other: Self) -> Self {
        Self {
            reached: self.reached.max(other.reached),
            lead: self.lead.max(other.lead),
            longest_ttl_seconds: self.longest_ttl_seconds.max(other.longest_ttl_seconds),
            grants_held: self.grants_held.max(other.grants_held),
        }
    }

    /// The revision that the cluster cannot have passed by `time`, unless it outran the clock.
    pub fn count_at(&self, time: Duration) -> Revision {
        let by_clock = RevisionClock::after(self.reached).revision_at(time);
        Revision(by_clock.0.saturating_add(self.lead))
    }

    /// How a successor begins at `epoch`, which counts from 1970. The options are the operator's.
    pub fn settle(
        &self,
        epoch: Duration,
        min_revision: Option<Revision>,
        hold_grants: Option<Duration>,
    ) -> Result<Beginning, Unsettled> {
        let (count, floor) = (self.count_at(epoch), min_revision.unwrap_or_default());
        let least = self.reached.max(LEAST_JUMP);
        if count.max(floor) <= least {
            return Err(Unsettled::ClockBehind(least));
        }
        // Such a floor may have given a lead while it was ahead, which ignoring it would lose. Or it is
        // new, and a lead would be lost at the next restore without it.
        let from_floor = RevisionClock::counted_from(floor, epoch);
        if LEAST_JUMP < floor && floor <= count && count < from_floor {
            return Err(Unsettled::FloorPassed(self.count_at(epoch + ADVICE_LASTS)));
        }
        Ok(Beginning {
            jump: if floor > count { from_floor } else { count },
            hold: hold_grants.map_or_else(|| self.default_hold(), Ok)?,
        })
    }

    pub fn default_hold(&self) -> Result<Duration, Unsettled> {
        match Duration::from_secs(self.longest_ttl_seconds.unsigned_abs()) {
            ttl if ttl > LONGEST_UNASKED_HOLD => {
                Err(Unsettled::LongLease(self.longest_ttl_seconds))
            }
            ttl => Ok(ttl.max(LEAST_HOLD).max(self.grants_held)),
        }
    }
}
