//! A leader's reads that are confirmed by the commit of an entry, and so cost no message.
//!
//! A majority that has acknowledged an entry was in the leader's term after that entry left. For reads
//! that began before it left, that is all that a round of heartbeats would show.

use std::collections::VecDeque;

use tidewater_wire::LogIndex;
use tidewater_wire::planted::Bug;

use crate::Ticket;

/// For one term.
#[derive(Default)]
pub struct Riders(VecDeque<Rider>);

struct Rider {
    entry: LogIndex,
    through: Ticket,
    /// The commit index as the entry left.
    index: LogIndex,
}

impl Riders {
    /// `entry` must have been made in this poll, so that no follower has seen it.
    pub fn board(&mut self, entry: LogIndex, through: Ticket, committed: LogIndex) {
        assert!(entry > committed, "a committed entry confirms nothing");
        self.0.push_back(Rider {
            entry,
            through,
            index: committed,
        });
    }

    /// The next round that is confirmed, with the index to apply first.
    pub fn pop_confirmed(&mut self, committed: LogIndex) -> Option<(Ticket, LogIndex)> {
        let has_arrived =
            |rider: &mut Rider| rider.entry <= committed || Bug::UncommittedRide.is_planted();
        let rider = self.0.pop_front_if(has_arrived)?;
        Some((rider.through, rider.index))
    }
}
