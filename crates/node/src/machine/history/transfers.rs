//! Whether this node is waiting for history from its peers, or sending history to one.

use parking_lot::Mutex;

/// Whether the history that a member found missing at its start has arrived.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// The node has yet to catch up, so its gaps may not be real.
    #[default]
    Unknown,
    Awaited,
    Settled,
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

    pub(super) fn set_arrival(&self, arrival: Arrival) {
        *self.arrival.lock() = arrival;
    }

    /// Takes the one slot for sending history to a peer. False if another caller has it.
    pub fn try_begin_sending(&self) -> bool {
        !std::mem::replace(&mut *self.is_sending.lock(), true)
    }

    pub fn end_sending(&self) {
        *self.is_sending.lock() = false;
    }
}
