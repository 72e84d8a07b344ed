//! Whether a member that has just started is still waiting for its history.
//!
//! A node is not ready while it lacks history that another offers. Load balancers go by that, so the
//! wait ends for good once it has ended, and no node waits where most would have to: any majority has
//! one that is ready. Whoever replaces disks in turn needs more, and asks whether it [is complete].
//!
//! [is complete]: Store::has_been_complete

use std::time::Duration;

use tidewater_storage::Gap;

use super::{holdings::Holdings, transfers::Arrival};
use crate::machine::{protocol::calls::Peers, store::Store};

/// How long a member that does not answer is taken to have the history, and to be ready.
const SILENCE_PATIENCE: Duration = Duration::from_secs(5);
/// The wait ends once rounds have brought nothing for so long, and there have been so many.
const FAILURE_PATIENCE: (Duration, u32) = (Duration::from_secs(10), 3);

#[derive(Default)]
pub(crate) struct HistoryWait {
    /// Since when only silent members have been a reason to wait.
    doubted_at: Option<Duration>,
    /// What has been wanted without change, since when, and for how many rounds.
    standstill: Option<(Vec<Gap>, Duration, u32)>,
}

impl HistoryWait {
    /// A peer is sending its history to another node, so this one's turn will come.
    pub fn note_queue(&mut self) {
        self.standstill = None;
    }

    /// Whether history that a peer offers keeps failing to arrive, as when that peer cannot read it.
    fn is_in_vain(&mut self, wanted: &[Gap], now: Duration) -> bool {
        self.standstill.take_if(|(before, ..)| before != wanted);
        let (_, since, rounds) = (self.standstill).get_or_insert_with(|| (wanted.to_vec(), now, 0));
        *rounds += 1;
        now >= *since + FAILURE_PATIENCE.0 && *rounds > FAILURE_PATIENCE.1
    }

    /// Call before each round. Asks every other member, unless the wait is over. The node would fetch the `wanted` history.
    pub fn survey(&mut self, store: &Store, peers: &dyn Peers, wanted: &[Gap], now: Duration) {
        if store.transfers.arrival() >= Arrival::Settled {
            return;
        }
        // No member fetches history from a replica, so nothing depends on what one has.
        if wanted.is_empty() || store.is_replica() || self.is_in_vain(wanted, now) {
            return store.settle_arrival();
        }
        // Before asking, so that of two nodes that ask at once, one sees the other wait.
        store.transfers.advance_arrival(Arrival::Awaited);
        let membership = store.membership();
        let (mut waiting, mut ready, mut silent, mut is_offered) = (1, 0, 0, false);
        let others = (membership.members.iter()).filter(|(_, it)| it.id != store.member);
        for (&peer, member) in others {
            let answer = peers.open(peer);
            let Ok(theirs) = answer.and_then(|mut call| Holdings::ask(store, &mut *call)) else {
                silent += 1;
                continue;
            };
            is_offered |= wanted.iter().any(|it| !it.within(&theirs.held).is_empty());
            match theirs.is_waiting {
                _ if member.learner => {}
                true => waiting += 1,
                false => ready += 1,
            }
        }
        if is_offered && waiting <= ready {
            self.doubted_at = None;
        } else if silent == 0
            || waiting > ready + silent
            || now >= *self.doubted_at.get_or_insert(now) + SILENCE_PATIENCE
        {
            store.settle_arrival();
        }
    }
}

impl Store {
    /// Whether this member has yet to get the history that it found missing at its start.
    pub fn awaits_history(&self) -> bool {
        let is_settled = self.transfers.arrival() >= Arrival::Settled;
        !is_settled && !self.is_replica() && !self.history.gaps().is_empty()
    }

    /// Whether this node has had its vote and all of the retained history, at any time since its start.
    pub fn has_been_complete(&self) -> bool {
        self.transfers.arrival() == Arrival::Complete
    }

    /// Whether the node has looked for gaps since its start, which it does as soon as it serves.
    pub(crate) fn has_looked_for_gaps(&self) -> bool {
        self.transfers.arrival() > Arrival::Unknown
    }

    /// Call while the node serves, and its history has no gap.
    pub(super) fn note_whole_history(&self) {
        let is_recovering = self.view.status().is_some_and(|status| status.recovering);
        match is_recovering || !self.history.volatile().is_empty() {
            true => self.settle_arrival(),
            false => self.transfers.advance_arrival(Arrival::Complete),
        }
    }

    pub(crate) fn settle_arrival(&self) {
        self.transfers.advance_arrival(Arrival::Settled);
    }
}
