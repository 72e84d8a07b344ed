//! The callers who wait for an entry to be applied.
//!
//! The consensus thread adds them and the apply thread answers them, so an answer costs no trip
//! back through the consensus thread. `W` stands for the caller of a write, and `R` of a read.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tidewater_consensus::{Seq, Ticket};
use tidewater_wire::LogIndex;

/// How long a read waits for a leader and for apply. It is etcd's figure.
const READ_TIMEOUT: Duration = Duration::from_secs(7);
/// Consensus gives up on a batch before this, and may know that it was not applied.
const WRITE_TIMEOUT: Duration = Duration::from_secs(8);

struct Waiter<T> {
    since: Duration,
    caller: T,
}

pub(crate) struct Waiters<W, R> {
    proposed: BTreeMap<Seq, Waiter<W>>,
    late: BTreeMap<Seq, W>,
    unconfirmed: VecDeque<(Ticket, Waiter<R>)>,
    confirmed: VecDeque<(LogIndex, Waiter<R>)>,
    applied: LogIndex,
}

impl<W, R> Waiters<W, R> {
    pub fn new(applied: LogIndex) -> Self {
        Self {
            proposed: BTreeMap::new(),
            late: BTreeMap::new(),
            unconfirmed: VecDeque::new(),
            confirmed: VecDeque::new(),
            applied,
        }
    }

    /// Waits for the batch `seq`. Gives the caller back, to be refused, if consensus did not take it.
    pub fn track(
        &mut self,
        seq: Option<Seq>,
        caller: W,
        late: Option<W>,
        now: Duration,
    ) -> Result<(), W> {
        let Some(seq) = seq else {
            return Err(caller);
        };
        self.proposed.insert(seq, Waiter { since: now, caller });
        self.late.extend(late.map(|late| (seq, late)));
        Ok(())
    }

    /// The caller who waits for a batch, unless that one has already been told something.
    pub fn take(&mut self, seq: Seq) -> Option<W> {
        Some(self.proposed.remove(&seq)?.caller)
    }

    /// The caller who waits for a batch that has been applied, even one who has timed out.
    pub fn take_applied(&mut self, seq: Seq) -> Option<W> {
        // A node's batches commit in order, so the earlier ones never will.
        while let Some(earlier) = self.late.first_entry().filter(|first| *first.key() < seq) {
            earlier.remove();
        }
        let late = self.late.remove(&seq);
        self.take(seq).or(late)
    }

    pub fn add_read(&mut self, ticket: Ticket, caller: R, now: Duration) {
        self.unconfirmed
            .push_back((ticket, Waiter { since: now, caller }));
    }

    /// Returns the reads that may now be answered.
    pub fn confirm(&mut self, through: Ticket, index: LogIndex) -> Vec<R> {
        while let Some((_, read)) = self
            .unconfirmed
            .pop_front_if(|(ticket, _)| *ticket <= through)
        {
            self.confirmed.push_back((index, read));
        }
        self.set_applied(self.applied)
    }

    /// Returns the reads that may now be answered.
    pub fn set_applied(&mut self, applied: LogIndex) -> Vec<R> {
        self.applied = applied;
        std::iter::from_fn(|| self.confirmed.pop_front_if(|(index, _)| *index <= applied))
            .map(|(_, read)| read.caller)
            .collect()
    }

    pub fn pending_writes(&self) -> usize {
        self.proposed.len()
    }

    /// Returns everyone who has waited too long.
    pub fn expire(&mut self, now: Duration) -> (Vec<W>, Vec<R>) {
        let mut writes = Vec::new();
        while let Some((&seq, oldest)) = self.proposed.first_key_value()
            && now > oldest.since + WRITE_TIMEOUT
        {
            writes.extend(self.take(seq));
        }
        let reads = overdue(&mut self.unconfirmed, now).chain(overdue(&mut self.confirmed, now));
        (writes, reads.collect())
    }
}

fn overdue<K, R>(reads: &mut VecDeque<(K, Waiter<R>)>, now: Duration) -> impl Iterator<Item = R> {
    std::iter::from_fn(move || reads.pop_front_if(|(_, read)| now > read.since + READ_TIMEOUT))
        .map(|(_, read)| read.caller)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_that_was_never_proposed_is_refused() {
        let (mut waiters, now) = (Waiters::<_, ()>::new(LogIndex(0)), Duration::ZERO);
        assert_eq!(waiters.track(Some(Seq(1)), "proposed", None, now), Ok(()));
        assert_eq!(waiters.track(None, "declined", None, now), Err("declined"));
        assert!(waiters.expire(WRITE_TIMEOUT).0.is_empty());
        assert_eq!(waiters.expire(2 * WRITE_TIMEOUT).0, ["proposed"]);
        assert_eq!(waiters.pending_writes(), 0);
    }

    #[test]
    fn a_read_waits_for_its_own_confirmation_and_for_apply() {
        let mut waiters = Waiters::<(), _>::new(LogIndex(0));
        for ticket in [1, 2] {
            waiters.add_read(Ticket(ticket), ticket, Duration::ZERO);
        }
        assert!(waiters.confirm(Ticket(1), LogIndex(10)).is_empty());
        assert!(waiters.set_applied(LogIndex(9)).is_empty());
        assert_eq!(waiters.set_applied(LogIndex(11)), [1]);
        assert_eq!(waiters.confirm(Ticket(2), LogIndex(11)), [2]);
    }
}
