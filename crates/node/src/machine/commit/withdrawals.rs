//! Withdrawals that a node could not make before it stopped.
//!
//! It leaves them in a file for its next start, and hands them to a member, in case it has none.
//! Each is guarded, so it does no harm if both make it.

use std::{
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use prost::Message;
use tidewater_state::Op;
use tidewater_storage::{StorageError, read_small_file, write_small_file};
use tidewater_wire::NodeId;

use crate::machine::{
    protocol::calls::{Peers, Question, WithdrawalList, ask},
    store::Store,
};

pub(crate) const FILE: &str = "withdrawals";
/// The most withdrawals that a node proposes at once.
const MOST_PROPOSED: usize = 256;
/// A stop tries twice, and has 20 s in all.
const HANDED_OVER_WITHIN: Duration = Duration::from_secs(4);

impl Store {
    /// Takes up those that the last stop left. The file stays until the next, in case of a crash.
    pub fn load_withdrawals(&self) -> Result<(), StorageError> {
        let saved = Bytes::from(read_small_file(&self.disks.data, FILE)?.unwrap_or_default());
        let list = WithdrawalList::decode(saved).unwrap_or_default();
        self.withdrawals.inherit(list.withdrawals);
        Ok(())
    }

    /// What to propose for the inherited ones. Those that have nothing left to do are forgotten.
    pub fn due_withdrawals(&self) -> Vec<Op> {
        let inherited = self.withdrawals.inherited();
        let (mut due, state) = (Vec::new(), self.state().clone());
        let applied = inherited
            .iter()
            .filter(|it| it.modified <= state.revision().0);
        for withdrawal in applied {
            match withdrawal.op_while_waiting(&state) {
                Some(op) if due.len() < MOST_PROPOSED => due.push(op),
                Some(_) => {}
                None => self.withdrawals.forget_inherited(withdrawal),
            }
        }
        due
    }

    /// Without `peers`, they are only left in the file.
    pub fn leave_withdrawals(
        &self,
        peers: Option<impl Peers + Clone + Send + 'static>,
    ) -> Result<(), StorageError> {
        let withdrawals = self.withdrawals.all();
        if withdrawals.is_empty() {
            return match self.disks.data.remove(FILE) {
                Err(StorageError::NotFound(_)) => Ok(()),
                removed => removed,
            };
        }
        let list = WithdrawalList { withdrawals };
        let saved = write_small_file(&self.disks.data, FILE, &list.encode_to_vec());
        if let Some(peers) = peers {
            hand_over(&list, self.other_voters(), &peers);
        }
        saved
    }
}

/// Returns once a voter has taken them, or all have failed or had their time. A call to a paused node
/// takes seconds to fail, so the next does not wait for that, and nor does the stop.
fn hand_over(
    list: &WithdrawalList,
    voters: Vec<NodeId>,
    peers: &(impl Peers + Clone + Send + 'static),
) {
    let (deadline, (answer, answers)) = (Instant::now() + HANDED_OVER_WITHIN, mpsc::channel());
    let turn = HANDED_OVER_WITHIN / 2 / voters.len().max(1) as u32;
    for voter in voters {
        let (peers, answer) = (peers.clone(), answer.clone());
        let question = Question::Withdraw(list.clone());
        let _ = thread::Builder::new().spawn(move || {
            let asked = (peers.open(voter)).and_then(|mut call| ask(&mut *call, question));
            answer.send(asked.is_ok())
        });
        if answers.recv_timeout(turn) == Ok(true) {
            return;
        }
    }
    drop(answer);
    while answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) == Ok(false) {}
}
