//! The callers who wait for an entry to be applied.
//!
//! The consensus thread adds them and the apply thread answers them, so an answer costs no trip
//! back through the consensus thread.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_consensus::{Seq, Ticket};
use tidewater_wire::{LogIndex, Status, errors};
use tokio::sync::oneshot;

use crate::Applied;

/// How long a read waits for a leader and for apply. It is etcd's figure.
const READ_TIMEOUT: Duration = Duration::from_secs(7);
/// Consensus gives up on a batch before this, and may know that it was not applied.
const WRITE_TIMEOUT: Duration = Duration::from_secs(8);

pub type Answer<T> = oneshot::Sender<Result<T, Status>>;

/// A write on its way to the log.
pub struct Write {
    pub payload: Bytes,
    pub answer: Answer<Applied>,
    /// Gets the outcome instead, if the write is applied after `answer` has timed out.
    pub late: Option<Answer<Applied>>,
}

struct Proposed {
    since: Instant,
    answer: Answer<Applied>,
}

struct Read {
    arrived: Instant,
    answer: Answer<()>,
}

#[derive(Default)]
pub struct Waiters {
    proposed: BTreeMap<Seq, Proposed>,
    late: BTreeMap<Seq, Answer<Applied>>,
    unconfirmed: VecDeque<(Ticket, Read)>,
    confirmed: VecDeque<(LogIndex, Read)>,
    applied: LogIndex,
}

impl Waiters {
    /// Waits for the batch `seq`, or refuses the caller if consensus did not take it.
    pub fn track(
        &mut self,
        seq: Option<Seq>,
        answer: Answer<Applied>,
        late: Option<Answer<Applied>>,
    ) {
        let Some(seq) = seq else {
            return reply(answer, Err(errors::REFUSED));
        };
        let since = Instant::now();
        self.proposed.insert(seq, Proposed { since, answer });
        self.late.extend(late.map(|late| (seq, late)));
    }

    /// The caller who waits for a batch, unless that one has already been told something.
    pub fn take(&mut self, seq: Seq) -> Option<Answer<Applied>> {
        Some(self.proposed.remove(&seq)?.answer)
    }

    /// The caller who waits for a batch that has been applied, even one who has timed out.
    pub fn take_applied(&mut self, seq: Seq) -> Option<Answer<Applied>> {
        // A node's batches commit in order, so the earlier ones never will.
        while let Some(earlier) = self.late.first_entry().filter(|first| *first.key() < seq) {
            earlier.remove();
        }
        let late = self.late.remove(&seq);
        self.take(seq).or(late)
    }

    pub fn add_read(&mut self, ticket: Ticket, answer: Answer<()>) {
        let arrived = Instant::now();
        self.unconfirmed
            .push_back((ticket, Read { arrived, answer }));
    }

    /// Returns the reads that may now be answered.
    pub fn confirm(&mut self, through: Ticket, index: LogIndex) -> Vec<Answer<()>> {
        while let Some((_, read)) = self
            .unconfirmed
            .pop_front_if(|(ticket, _)| *ticket <= through)
        {
            self.confirmed.push_back((index, read));
        }
        self.set_applied(self.applied)
    }

    /// Returns the reads that may now be answered.
    pub fn set_applied(&mut self, applied: LogIndex) -> Vec<Answer<()>> {
        self.applied = applied;
        std::iter::from_fn(|| self.confirmed.pop_front_if(|(index, _)| *index <= applied))
            .map(|(_, read)| read.answer)
            .collect()
    }

    pub fn pending_writes(&self) -> usize {
        self.proposed.len()
    }

    /// Turns away everyone who has waited too long.
    pub fn expire(&mut self, now: Instant) {
        while let Some((&seq, oldest)) = self.proposed.first_key_value()
            && now - oldest.since > WRITE_TIMEOUT
            && let Some(answer) = self.take(seq)
        {
            reply(answer, Err(errors::TIMED_OUT));
        }
        expire_reads(&mut self.unconfirmed, now);
        expire_reads(&mut self.confirmed, now);
    }
}

fn expire_reads<K>(reads: &mut VecDeque<(K, Read)>, now: Instant) {
    while let Some((_, read)) = reads.pop_front_if(|(_, read)| now - read.arrived > READ_TIMEOUT) {
        reply(read.answer, Err(errors::TIMED_OUT));
    }
}

/// Answers a caller, who is free to have stopped listening.
pub fn reply<T>(answer: Answer<T>, result: Result<T, Status>) {
    let _ = answer.send(result);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_that_was_never_proposed_is_refused() {
        let mut waiters = Waiters::default();
        let [mut proposed, mut declined] = [Some(Seq(1)), None].map(|seq| {
            let (answer, answered) = oneshot::channel();
            waiters.track(seq, answer, None);
            answered
        });
        waiters.expire(Instant::now() + 2 * WRITE_TIMEOUT);
        assert_eq!(proposed.try_recv().unwrap().err(), Some(errors::TIMED_OUT));
        assert_eq!(declined.try_recv().unwrap().err(), Some(errors::REFUSED));
        assert_eq!(waiters.pending_writes(), 0);
    }

    #[test]
    fn a_read_waits_for_its_own_confirmation_and_for_apply() {
        let mut waiters = Waiters::default();
        for ticket in [1, 2] {
            waiters.add_read(Ticket(ticket), oneshot::channel().0);
        }
        assert_eq!(waiters.confirm(Ticket(1), LogIndex(10)).len(), 0);
        assert_eq!(waiters.set_applied(LogIndex(9)).len(), 0);
        assert_eq!(waiters.set_applied(LogIndex(11)).len(), 1);
        assert_eq!(waiters.confirm(Ticket(2), LogIndex(11)).len(), 1);
    }
}
