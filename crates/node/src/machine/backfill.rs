//! Fetches retained history that a snapshot skipped or a disk lost.

use std::{io, time::Duration};

use tidewater_storage::{Backfill, Gap, StorageError};

use super::{
    Call, Peers, Store,
    calls::{Question, Span, ask},
};
use crate::Fatal;

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Asks one voter after another, and stays with one for as long as it has what is wanted.
#[derive(Default)]
pub struct Backfiller {
    part: Option<Backfill>,
    call: Option<Box<dyn Call>>,
    /// Counts the peers tried.
    turn: usize,
    rest_until: Duration,
}

impl Backfiller {
    /// Fetches one page, at most, and says whether to call again at once.
    ///
    /// Call it only while the node is serving. Until replay has caught up, history that was
    /// compacted after the checkpoint looks like a gap.
    pub fn step(&mut self, store: &Store, peers: &dyn Peers, now: Duration) -> Result<bool, Fatal> {
        if now < self.rest_until {
            return Ok(false);
        }
        let part = self.part.take().or_else(|| store.history.backfill());
        let Some((Gap { after, through }, mut part)) =
            part.and_then(|part| Some((part.wanted()?, part)))
        else {
            self.call = None;
            return Ok(false);
        };
        let voters = store.other_voters();
        if voters.is_empty() {
            let first = after.next();
            let loss =
                format!("the history of revisions {first} to {through} is damaged or missing");
            return Err(Fatal::NoPeerToRepair(loss));
        }

        let peer = voters[self.turn % voters.len()];
        let question = Question::History(Span {
            after: after.0,
            through: through.0,
            lineage: store.membership().lineage,
        });
        let call = self.call.take().map_or_else(|| peers.open(peer), Ok);
        let answer = call.and_then(|mut call| Ok((ask(&mut *call, question)?, call)));
        let error = match answer {
            Ok((page, call)) => match part.receive(&store.history, &page) {
                Ok(()) => {
                    self.part = part.wanted().map(|_| part);
                    self.call = Some(call);
                    return Ok(true);
                }
                Err(
                    error @ (StorageError::Damaged { .. }
                    | StorageError::NewerFormat { .. }
                    | StorageError::Full(_)),
                ) => io::Error::other(error),
                Err(error) => return Err(error.into()),
            },
            Err(error) => {
                // Keep what has arrived, since peers may each hold only a piece of this part.
                self.part = (after.next() >= store.history.oldest()).then_some(part);
                error
            }
        };
        tracing::debug!(%peer, %error, "cannot fetch history");
        self.turn += 1;
        self.rest_until = now + RETRY_DELAY;
        Ok(false)
    }
}
