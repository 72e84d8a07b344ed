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

use super::pace::Pace;
use crate::Applied;

/// How long a read waits for a leader and for apply. It is etcd's figure.
const READ_TIMEOUT: Duration = Duration::from_secs(7);
/// Consensus gives up on a batch before this, and may know that it was not applied.
const WRITE_TIMEOUT: Duration = Duration::from_secs(8);
/// What applying one command costs, expressed in bytes of payload.
const COMMAND_WEIGHT: usize = 256;
/// The weight that a node may have proposed and not yet applied: 6,000 small puts, or 30 ms of
/// apply. That is all that can stand in the log ahead of a renewal, and it makes a node that
/// applies slowly propose slowly.
const WINDOW_WEIGHT: usize = 2 << 20;
/// A batch this light passes heavier ones, and may fill the window twice over. A node with many
/// shards holds several windows' worth of a flood, and each window is a round of syncs.
const LIGHT_WEIGHT: usize = 4 << 10;

pub type Answer<T> = oneshot::Sender<Result<T, Status>>;

/// A write on its way to the log.
pub struct Write {
    pub payload: Bytes,
    pub commands: usize,
    pub arrived: Instant,
    pub answer: Answer<Applied>,
    /// Gets the outcome instead, if the write is applied after `answer` has timed out.
    pub late: Option<Answer<Applied>>,
    /// Its share of the bound on all writes that the node holds.
    pub _room: tokio::sync::OwnedSemaphorePermit,
}

impl Write {
    pub fn weight(payload: &[u8], commands: usize) -> usize {
        payload.len() + COMMAND_WEIGHT * (commands + 1)
    }
}

struct Proposed {
    weight: usize,
    since: Instant,
    answer: Answer<Applied>,
}

struct Read {
    arrived: Instant,
    answer: Answer<()>,
}

#[derive(Default)]
pub struct Waiters {
    /// The light and the heavy writes that wait for room in the window, oldest first.
    backlogs: [VecDeque<Write>; 2],
    proposed: BTreeMap<Seq, Proposed>,
    proposed_weight: usize,
    late: BTreeMap<Seq, Answer<Applied>>,
    unconfirmed: VecDeque<(Ticket, Read)>,
    confirmed: VecDeque<(LogIndex, Read)>,
    applied: LogIndex,
}

impl Waiters {
    /// Renewals overtake: a flood of writes must not cost a session.
    pub fn add_write(&mut self, write: Write, propose: impl FnOnce(Bytes) -> Option<Seq>) {
        if write.commands == 0 {
            self.propose(write, propose);
        } else {
            let heavy = Write::weight(&write.payload, write.commands) > LIGHT_WEIGHT;
            self.backlogs[usize::from(heavy)].push_back(write);
        }
    }

    /// Proposes as much of the backlog as the window has room for, and the pace allows.
    pub fn admit(
        &mut self,
        pace: &mut Pace,
        now: Duration,
        mut propose: impl FnMut(Bytes) -> Option<Seq>,
    ) {
        while now >= pace.next_write()
            && let Some(write) = self.next_with_room()
        {
            pace.charge(now, Write::weight(&write.payload, write.commands));
            self.propose(write, &mut propose);
        }
    }

    /// The oldest write that the window has room for.
    fn next_with_room(&mut self) -> Option<Write> {
        let windows = [2 * WINDOW_WEIGHT, WINDOW_WEIGHT];
        let with_room = std::iter::zip(&mut self.backlogs, windows)
            .filter(|(backlog, window)| !backlog.is_empty() && self.proposed_weight < *window);
        let (oldest, _) = with_room.min_by_key(|(backlog, _)| backlog[0].arrived)?;
        oldest.pop_front()
    }

    fn propose(&mut self, write: Write, propose: impl FnOnce(Bytes) -> Option<Seq>) {
        let weight = Write::weight(&write.payload, write.commands);
        let seq = propose(write.payload);
        self.late.extend(seq.zip(write.late));
        self.track(seq, weight, write.answer);
    }

    /// Waits for the batch `seq`, or refuses the caller if consensus did not take it.
    pub fn track(&mut self, seq: Option<Seq>, weight: usize, answer: Answer<Applied>) {
        let Some(seq) = seq else {
            return reply(answer, Err(errors::REFUSED));
        };
        let since = Instant::now();
        self.proposed_weight += weight;
        self.proposed.insert(
            seq,
            Proposed {
                weight,
                since,
                answer,
            },
        );
    }

    /// The caller who waits for a batch, unless that one has already been told something.
    pub fn take(&mut self, seq: Seq) -> Option<Answer<Applied>> {
        let proposed = self.proposed.remove(&seq)?;
        self.proposed_weight -= proposed.weight;
        Some(proposed.answer)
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

    pub fn has_backlog(&self) -> bool {
        self.backlogs.iter().any(|backlog| !backlog.is_empty())
    }

    pub fn pending_writes(&self) -> usize {
        self.backlogs.iter().map(VecDeque::len).sum::<usize>() + self.proposed.len()
    }

    /// Turns away everyone who has waited too long.
    pub fn expire(&mut self, now: Instant, backlog_timeout: Duration) {
        for backlog in &mut self.backlogs {
            while let Some(write) =
                backlog.pop_front_if(|write| now - write.arrived > backlog_timeout)
            {
                reply(write.answer, Err(errors::REFUSED));
            }
        }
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
    use std::sync::Arc;

    use tokio::sync::Semaphore;

    use super::*;

    type Answered<T> = oneshot::Receiver<Result<T, Status>>;

    /// A write that fills the window by itself.
    fn heavy_write() -> (Write, Answered<Applied>) {
        let (answer, answered) = oneshot::channel();
        let write = Write {
            payload: Bytes::new(),
            commands: WINDOW_WEIGHT / COMMAND_WEIGHT,
            arrived: Instant::now(),
            answer,
            late: None,
            _room: Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap(),
        };
        (write, answered)
    }

    #[test]
    fn only_a_write_that_was_never_proposed_is_refused() {
        let mut waiters = Waiters::default();
        let ((first, mut proposed), (second, mut queued)) = (heavy_write(), heavy_write());
        for write in [first, second] {
            waiters.add_write(write, |_| unreachable!("only renewals skip the backlog"));
        }
        waiters.admit(&mut Pace::default(), Duration::ZERO, |_| Some(Seq(1)));
        assert!(waiters.has_backlog());

        waiters.expire(Instant::now() + 2 * WRITE_TIMEOUT, WRITE_TIMEOUT);
        assert_eq!(proposed.try_recv().unwrap().err(), Some(errors::TIMED_OUT));
        assert_eq!(queued.try_recv().unwrap().err(), Some(errors::REFUSED));
        assert_eq!((waiters.pending_writes(), waiters.proposed_weight), (0, 0));
    }

    #[test]
    fn a_light_write_passes_those_that_wait_for_a_full_window() {
        let mut waiters = Waiters::default();
        let (first, second) = (heavy_write().0, heavy_write().0);
        let light = Write {
            payload: "light".into(),
            commands: 1,
            ..heavy_write().0
        };
        for write in [first, second, light] {
            waiters.add_write(write, |_| unreachable!("only renewals skip the backlog"));
        }
        let mut proposed = Vec::new();
        waiters.admit(&mut Pace::default(), Duration::ZERO, |payload| {
            proposed.push(payload);
            Some(Seq(proposed.len() as u64))
        });
        assert_eq!(proposed, ["", "light"]);
        assert!(waiters.has_backlog());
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
