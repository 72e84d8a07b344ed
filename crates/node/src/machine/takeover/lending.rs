//! Lets a pledged survivor lend its history to the founder.
//!
//! If the founder lacks history, the others lend once they have pledged, and before any sets its files
//! aside. By then nothing else fetches from them, and the plan shows which of their entries are committed.
//!
//! A lender only reads its folders. It lends nothing past its state, so that state knows of every
//! certificate that was barred before the last change that it lends.

use std::sync::Arc;

use super::{
    conversion::{known_committed, replay_while},
    record::Record,
};
use crate::{
    StartError,
    machine::{
        Description, Disks, Enrolled, PeerSession, Recovery, Request, Response, Store, Tuning,
        protocol::calls::Question, recover,
    },
};

impl Record {
    /// For the founder: the peer URLs of each survivor from which it is to borrow.
    pub(super) fn lenders(&self) -> Vec<Vec<String>> {
        let others = (self.plan.survivors.iter()).filter(|it| it.id != self.own.id);
        (others.filter(|_| self.plan.lends_once_pledged))
            .map(|it| it.peer_urls.clone())
            .collect()
    }
}

/// A pledged survivor's store, with every entry applied that is known to be committed.
pub(super) fn open_to_lend(
    disks: &Disks,
    tuning: &Tuning,
    record: &Record,
) -> Result<Arc<Store>, StartError> {
    let identity = Description::decode(&record.description)?.identity;
    let Recovery { store, log, .. } = recover(
        disks.overlaid()?,
        tuning.clone(),
        Enrolled::as_found(identity),
    )?;
    let checkpoint = store.capture().point.position;
    if log.term(checkpoint.index) == Some(checkpoint.term) {
        let last = known_committed(&log, &record.plan).min(log.last().index);
        replay_while(&store, &record.plan, last, || true)?;
    }
    Ok(store)
}

/// One connection to a lender.
pub struct Loan(PeerSession);

impl Loan {
    pub fn new(store: Arc<Store>) -> Self {
        Self(PeerSession::new(store))
    }

    /// Answers a question about history, and returns `None` for any other.
    pub fn answer(&mut self, request: &Request) -> Option<Response> {
        let is_for_history = matches!(
            request.question,
            Some(Question::Holdings(_) | Question::History(_) | Question::NextPage(()))
        );
        is_for_history.then(|| self.0.answer(request.clone()))
    }
}
