//! Withdrawals that a node could not make before it stopped.
//!
//! It leaves them in a file for its next start, and hands them to a member, in case it has none.
//! Each is guarded, so it does no harm if both make it.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use tidewater_state::{Op, Withdrawal};
use tidewater_storage::{StorageError, read_small_file, write_small_file};

use crate::machine::{
    protocol::calls::{Peers, Question, ask},
    store::Store,
};

const FILE: &str = "withdrawals";
/// The most that a node takes over, and the most that it proposes at once.
const MOST_INHERITED: usize = 1 << 16;
const MOST_PROPOSED: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct Withdrawals {
    /// The front end is still trying these.
    own: BTreeSet<Withdrawal>,
    inherited: BTreeSet<Withdrawal>,
}

#[derive(Clone, Message)]
pub(crate) struct List {
    #[prost(message, repeated, tag = "1")]
    withdrawals: Vec<Withdrawal>,
}

impl Store {
    /// Says whether the front end has yet to make `withdrawal`.
    pub fn note_withdrawal(&self, withdrawal: &Withdrawal, is_pending: bool) {
        let own = &mut self.notes().withdrawals.own;
        match is_pending {
            true => own.insert(withdrawal.clone()),
            false => own.remove(withdrawal),
        };
    }

    pub(crate) fn inherit_withdrawals(&self, list: List) {
        let inherited = &mut self.notes().withdrawals.inherited;
        let room = MOST_INHERITED.saturating_sub(inherited.len());
        inherited.extend(list.withdrawals.into_iter().take(room));
    }

    /// Takes up those that the last stop left. The file stays until the next, in case of a crash.
    pub fn load_withdrawals(&self) -> Result<(), StorageError> {
        let saved = Bytes::from(read_small_file(&self.disks.data, FILE)?.unwrap_or_default());
        self.inherit_withdrawals(List::decode(saved).unwrap_or_default());
        Ok(())
    }

    /// What to propose for the inherited ones. Those that have nothing left to do are forgotten.
    pub fn due_withdrawals(&self) -> Vec<Op> {
        let inherited = self.notes().withdrawals.inherited.clone();
        let (mut due, state) = (Vec::new(), self.state().clone());
        let applied = inherited
            .iter()
            .filter(|it| it.modified <= state.revision().0);
        for withdrawal in applied {
            match withdrawal.op_while_waiting(&state) {
                Some(op) if due.len() < MOST_PROPOSED => due.push(op),
                Some(_) => {}
                None => _ = self.notes().withdrawals.inherited.remove(withdrawal),
            }
        }
        due
    }

    pub fn leave_withdrawals(&self, peers: &dyn Peers) -> Result<(), StorageError> {
        let Withdrawals { own, inherited } = self.notes().withdrawals.clone();
        let withdrawals = Vec::from_iter(own.into_iter().chain(inherited));
        if withdrawals.is_empty() {
            return match self.disks.data.remove(FILE) {
                Err(StorageError::NotFound(_)) => Ok(()),
                removed => removed,
            };
        }
        let list = List { withdrawals };
        let saved = write_small_file(&self.disks.data, FILE, &list.encode_to_vec());
        for voter in self.membership().voters().filter(|voter| *voter != self.id) {
            let question = Question::Withdraw(list.clone());
            if (peers
                .open(voter)
                .and_then(|mut call| ask(&mut *call, question)))
            .is_ok()
            {
                break;
            }
        }
        saved
    }
}
