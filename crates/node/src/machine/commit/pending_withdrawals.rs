//! The withdrawals of abandoned Lock and Campaign calls that have yet to be committed.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tidewater_state::Withdrawal;

/// The most withdrawals that a node takes over from its last run and from peers.
const MOST_INHERITED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct PendingWithdrawals(Mutex<Sets>);

#[derive(Default)]
struct Sets {
    /// The withdrawals that this node's front end is still trying.
    own: BTreeSet<Withdrawal>,
    inherited: BTreeSet<Withdrawal>,
}

impl PendingWithdrawals {
    /// Says whether the front end has yet to make `withdrawal`.
    pub fn set_pending(&self, withdrawal: &Withdrawal, is_pending: bool) {
        let own = &mut self.0.lock().own;
        match is_pending {
            true => own.insert(withdrawal.clone()),
            false => own.remove(withdrawal),
        };
    }

    /// Takes over withdrawals from a node that has stopped, as far as there is room.
    pub fn inherit(&self, withdrawals: Vec<Withdrawal>) {
        let inherited = &mut self.0.lock().inherited;
        let room = MOST_INHERITED.saturating_sub(inherited.len());
        inherited.extend(withdrawals.into_iter().take(room));
    }

    pub(super) fn inherited(&self) -> BTreeSet<Withdrawal> {
        self.0.lock().inherited.clone()
    }

    pub(super) fn forget_inherited(&self, withdrawal: &Withdrawal) {
        self.0.lock().inherited.remove(withdrawal);
    }

    pub(super) fn all(&self) -> Vec<Withdrawal> {
        let sets = self.0.lock();
        sets.own.iter().chain(&sets.inherited).cloned().collect()
    }
}
