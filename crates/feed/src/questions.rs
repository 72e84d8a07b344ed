//! What an edge has asked, and has had no last answer to. `W` is whoever waits.

use std::{collections::BTreeMap, time::Duration};

use tidewater_wire::{Status, errors, planted::Bug};

use crate::proto::{Question, question::Ask};

/// As long as a node gives a write.
const PATIENCE: Duration = Duration::from_secs(7);

pub struct Questions<W> {
    asked: BTreeMap<u64, Asked<W>>,
    last_id: u64,
    /// Those up to here have been sent on the present link.
    sent_through: u64,
}

pub struct Asked<W> {
    pub ask: Ask,
    /// When it was last known to be wanted, by the edge's clock.
    pub since: Duration,
    pub waiter: W,
    was_sent: bool,
}

impl<W> Default for Questions<W> {
    fn default() -> Self {
        Self {
            asked: BTreeMap::new(),
            last_id: 0,
            sent_through: 0,
        }
    }
}

impl<W> Questions<W> {
    pub fn ask(&mut self, ask: Ask, since: Duration, waiter: W) -> u64 {
        self.last_id += 1;
        let asked = Asked {
            ask,
            since,
            waiter,
            was_sent: false,
        };
        self.asked.insert(self.last_id, asked);
        self.last_id
    }

    /// The next ones for the present link, of about `max_bytes`. `source_time` converts a time of the edge's.
    pub fn take_unsent(
        &mut self,
        max_bytes: usize,
        source_time: impl Fn(Duration) -> Duration,
    ) -> Vec<Question> {
        let (mut questions, mut bytes) = (Vec::new(), 0);
        for (&id, asked) in self.asked.range_mut(self.sent_through + 1..) {
            if bytes >= max_bytes {
                break;
            }
            (asked.was_sent, self.sent_through) = (true, id);
            bytes += asked.ask.encoded_len();
            questions.push(Question {
                id,
                since: source_time(asked.since).as_micros() as u64,
                ask: Some(asked.ask.clone()),
            });
        }
        questions
    }

    pub fn waiter(&self, id: u64) -> Option<&W> {
        self.asked.get(&id).map(|asked| &asked.waiter)
    }

    /// For one that has had its last answer, or is no longer wanted.
    pub fn remove(&mut self, id: u64) -> Option<Asked<W>> {
        self.asked.remove(&id)
    }

    /// The oldest of those whose outcome a broken link would leave unknown: when it was asked.
    pub fn oldest_effect(&self) -> Option<Duration> {
        let oldest = self.asked.values().find(|it| it.may_have_had_effect());
        oldest.map(|asked| asked.since)
    }

    /// Returns those whose outcome is now unknown. The rest are sent again on the next link.
    pub fn note_broken_link(&mut self) -> Vec<(Asked<W>, Status)> {
        self.sent_through = 0;
        let is_lost =
            |asked: &Asked<W>| asked.may_have_had_effect() && !Bug::RepeatedWrite.is_planted();
        self.fail_where(is_lost)
    }

    /// Returns those that have waited too long. A call that has left may last, and coverage is always wanted.
    pub fn expire(&mut self, now: Duration) -> Vec<(Asked<W>, Status)> {
        self.fail_where(|asked| match asked.ask {
            Ask::Raise(_) | Ask::Lower(_) => false,
            Ask::Call(_) if asked.was_sent => false,
            _ => now >= asked.since + PATIENCE,
        })
    }

    fn fail_where(&mut self, fails: impl Fn(&Asked<W>) -> bool) -> Vec<(Asked<W>, Status)> {
        let failed = self.asked.extract_if(.., |_, asked| fails(asked));
        let with_status = |(_, asked): (_, Asked<W>)| match asked.was_sent {
            true => (asked, errors::TIMED_OUT),
            false => (asked, errors::REFUSED),
        };
        failed.map(with_status).collect()
    }
}

impl<W> Asked<W> {
    fn may_have_had_effect(&self) -> bool {
        self.was_sent
            && match &self.ask {
                Ask::Propose(propose) => !propose.is_repeatable,
                Ask::Call(_) => true,
                _ => false,
            }
    }
}
