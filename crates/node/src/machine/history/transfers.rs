//! Whether this node is waiting for history from its peers, or sending history to one.

use parking_lot::Mutex;

/// Whether the history that a member found missing at its start has arrived.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Arrival {
    /// The node has yet to catch up, so its gaps may not be real.
    #[default]
    Unknown,
    Awaited,
    /// The wait is over, though some of the history may be missing.
    Settled,
    /// The node has had all of the history on its disk, and any vote that it is due.
    Complete,
}

#[derive(Default)]
pub(crate) struct HistoryTransfers {
    arrival: Mutex<Arrival>,
    is_sending: Mutex<bool>,
}

impl HistoryTransfers {
    pub(super) fn arrival(&self) -> Arrival {
        *self.arrival.lock()
    }

    pub(super) fn advance_arrival(&self, to: Arrival) {
        let mut arrival = self.arrival.lock();
        *arrival = to.max(*arrival);
    }

    /// Takes the one slot for sending history to a peer. False if another caller has it.
    pub fn try_begin_sending(&self) -> bool {
        !std::mem::replace(&mut *self.is_sending.lock(), true)
    }

    pub fn end_sending(&self) {
        *self.is_sending.lock() = false;
    }
}
