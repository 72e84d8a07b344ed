//! Getting each batch into the log exactly once, in order, across leader changes.
//!
//! The origin tags its batches with the term of the last committed entry that it has seen, and
//! only that term's leader takes them, each origin's in sequence. Within the term the origin may
//! send as often as it likes. Once it sees a committed entry of a later term, it has seen all that
//! the earlier term will ever commit, so whatever is still waiting is lost and may be tagged anew.
//!
//! ```text
//!   sent in term 4:  7 8 9      log:  .. (4: 7) (5: -)      sent in term 5:  8 9
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use prost::Message as _;
use tidewater_wire::Term;

use crate::proto::{Batch, Check, Content, Origin, Run};
use crate::{Fate, Limits, Overloaded, Seq, Urgency};

/// How long a batch waits for a leader that will commit it.
pub const BATCH_TIMEOUT: Duration = Duration::from_secs(7);

struct Waiting {
    batch: Batch,
    urgency: Urgency,
    /// By the time for which this node has been awake.
    since: Duration,
    /// By the write clock, which counts pauses too.
    deadline: Duration,
}

/// The origin's side: this node's batches that have not yet committed.
pub struct Pending {
    origin: Origin,
    last_seq: u64,
    batches: VecDeque<Waiting>,
    bytes: usize,
    term: Term,
    /// How many of `batches` a leader of `term` may have.
    tagged: usize,
    /// How many of `batches` are thought to be on their way, and their size.
    sent: usize,
    sent_bytes: usize,
    /// When one last committed, or the first was sent, and when a check last followed them.
    progress_at: Duration,
    checked_at: Duration,
    /// How often it has begun to send again.
    attempt: u64,
    /// The leader lacks them, and sending them again is no progress.
    are_missing: bool,
    limits: Limits,
}

impl Pending {
    pub fn new(origin: Origin, term: Term, limits: Limits) -> Self {
        Self {
            origin,
            last_seq: 0,
            batches: VecDeque::new(),
            bytes: 0,
            term,
            tagged: 0,
            sent: 0,
            sent_bytes: 0,
            progress_at: Duration::ZERO,
            checked_at: Duration::ZERO,
            attempt: 0,
            are_missing: false,
            limits,
        }
    }

    pub fn push(
        &mut self,
        content: Content,
        urgency: Urgency,
        now: Duration,
        write_clock: Duration,
    ) -> Result<Seq, Overloaded> {
        if self.bytes >= self.limits.queue {
            return Err(Overloaded);
        }
        self.last_seq += 1;
        let batch = Batch {
            origin: self.origin,
            seq: self.last_seq,
            content: Some(content),
        };
        self.bytes += batch.encoded_len();
        self.batches.push_back(Waiting {
            batch,
            urgency,
            since: now,
            deadline: write_clock + BATCH_TIMEOUT,
        });
        Ok(Seq(self.last_seq))
    }

    /// How long the oldest batch has waited.
    pub fn lag(&self, now: Duration) -> Duration {
        self.batches
            .front()
            .map_or(Duration::ZERO, |oldest| now - oldest.since)
    }

    pub fn oldest(&self) -> Option<Seq> {
        self.batches.front().map(|oldest| Seq(oldest.batch.seq))
    }

    pub fn in_flight(&self) -> bool {
        self.sent > 0
    }

    pub fn unsent_bytes(&self) -> usize {
        self.bytes - self.sent_bytes
    }

    pub fn can_send(&self, term: Term) -> bool {
        term == self.term && self.sent < self.batches.len() && self.sent_bytes < self.limits.window
    }

    /// One message's worth of what [`can_send`](Self::can_send) says is ready. `for_leader` turns a
    /// time by the write clock into one by the leader's.
    pub fn next_run(
        &mut self,
        now: Duration,
        for_leader: impl Fn(Duration) -> Option<Duration>,
    ) -> Run {
        let deadline = for_leader(self.batches[self.sent].deadline);
        if std::mem::take(&mut self.are_missing) {
            self.checked_at = now;
        } else if self.sent == 0 {
            self.progress_at = now;
        }
        let full_at = self.sent_bytes + self.limits.message;
        let (mut batches, mut most_urgent) = (Vec::new(), Urgency::Patient);
        while self.sent_bytes < full_at
            && let Some(Waiting { batch, urgency, .. }) = self.batches.get(self.sent)
        {
            most_urgent = most_urgent.min(*urgency);
            self.sent += 1;
            self.sent_bytes += batch.encoded_len();
            batches.push(batch.clone());
        }
        self.tagged = self.tagged.max(self.sent);
        Run {
            term: self.term.0,
            oldest: self.batches[0].batch.seq,
            batches,
            hops: 0,
            urgency: most_urgent.into(),
            deadline_ms: deadline.map(|deadline| deadline.as_millis() as u64),
        }
    }

    pub fn is_overdue(&self, now: Duration, timeout: Duration) -> bool {
        self.in_flight() && now >= self.progress_at.max(self.checked_at) + timeout
    }

    /// How long the batches in flight have gone without any committing.
    pub fn stall(&self, now: Duration) -> Duration {
        (now - self.progress_at) * u32::from(self.in_flight())
    }

    pub fn send_again(&mut self) {
        (self.sent, self.sent_bytes, self.are_missing) = (0, 0, false);
        self.attempt += 1;
    }

    /// Asks whether the batches [in flight](Self::in_flight) have arrived, and waits anew.
    pub fn check(&mut self, now: Duration) -> Check {
        self.checked_at = now;
        Check {
            origin: self.origin,
            term: self.term.0,
            through: self.batches[self.sent - 1].batch.seq,
            attempt: self.attempt,
            route: Vec::new(),
        }
    }

    pub fn saw_missing(&mut self, check: &Check) {
        if (check.origin, check.attempt) == (self.origin, self.attempt) {
            self.send_again();
            self.are_missing = !self.batches.is_empty();
        }
    }

    /// Notes the term of a committed entry, and says whether that proved any batch lost.
    pub fn saw_term(&mut self, term: Term) -> bool {
        if term == self.term {
            return false;
        }
        self.term = term;
        self.send_again();
        std::mem::take(&mut self.tagged) > 0
    }

    pub fn saw_committed(&mut self, seq: Seq, now: Duration) {
        // An earlier one has been abandoned already.
        if self
            .batches
            .front()
            .is_some_and(|oldest| oldest.batch.seq <= seq.0)
        {
            let (oldest, _) = self.pop();
            assert_eq!(oldest, seq, "batches commit in order");
            self.progress_at = now;
        }
    }

    pub fn pop_expired(&mut self, write_clock: Duration) -> Option<(Seq, Fate)> {
        (write_clock >= self.batches.front()?.deadline).then(|| self.pop())
    }

    /// A snapshot skips entries, so the fate of every batch already sent is hidden.
    pub fn pop_tagged(&mut self) -> Option<(Seq, Fate)> {
        (self.tagged > 0).then(|| self.pop())
    }

    fn pop(&mut self) -> (Seq, Fate) {
        let Waiting { batch, .. } = self.batches.pop_front().expect("a batch is waiting");
        let fate = if self.tagged > 0 {
            Fate::Unknown
        } else {
            Fate::NotApplied
        };
        self.bytes -= batch.encoded_len();
        self.tagged = self.tagged.saturating_sub(1);
        self.are_missing &= !self.batches.is_empty();
        if self.sent > 0 {
            self.sent -= 1;
            self.sent_bytes -= batch.encoded_len();
        }
        (Seq(batch.seq), fate)
    }
}

/// The leader's side, for one term: batches taken and not yet logged.
#[derive(Default)]
pub struct Intake {
    /// Grows by 24 bytes for each start of a node during the term.
    next_seq: BTreeMap<Origin, u64>,
    waiting: VecDeque<Batch>,
    bytes: usize,
    /// When the first of them came, if all are [patient](Urgency::Patient).
    patient_since: Option<Duration>,
}

impl Intake {
    /// Takes the batches that come next for their origin, and says whether that was all of them.
    pub fn take(&mut self, run: Run, max_bytes: usize, now: Duration) -> bool {
        self.patient_since = match run.urgency() {
            Urgency::Patient if self.waiting.is_empty() => Some(now),
            Urgency::Patient => self.patient_since,
            Urgency::Prompt | Urgency::Routine => None,
        };
        let mut took_all = true;
        for batch in run.batches {
            let next = self.next_seq.entry(batch.origin).or_default();
            *next = run.oldest.max(*next);
            if batch.seq == *next && self.bytes < max_bytes {
                *next += 1;
                self.bytes += batch.encoded_len();
                self.waiting.push_back(batch);
            } else {
                took_all = false;
            }
        }
        took_all
    }

    pub fn has_taken(&self, check: &Check) -> bool {
        (self.next_seq.get(&check.origin)).is_some_and(|next| *next > check.through)
    }

    pub fn patient_since(&self) -> Option<Duration> {
        self.patient_since
    }

    pub fn front(&self) -> Option<&Batch> {
        self.waiting.front()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn pop(&mut self) -> Option<Batch> {
        self.waiting
            .pop_front()
            .inspect(|batch| self.bytes -= batch.encoded_len())
    }
}
