//! Telling a request that waits behind the client's own traffic from one that a node ignores.
//!
//! On a thin link, every request of a burst is late. Repeating them would fill the link for good.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// So many answers within a request's patience make a queue.
const QUEUE_ANSWERS: usize = 8;
/// A shorter one, as when the client is short of CPU for a moment, must not put off a repeat.
const LEAST_BACKLOG: Duration = Duration::from_millis(900);

/// The latest answers on one connection.
#[derive(Default)]
pub(crate) struct Answers {
    came: VecDeque<Instant>,
    /// When the latest of their requests was sent.
    up_to: Option<Instant>,
}

impl Answers {
    pub fn note(&mut self, sent: Instant) {
        if self.came.len() == QUEUE_ANSWERS {
            self.came.pop_front();
        }
        self.came.push_back(Instant::now());
        self.up_to = self.up_to.max(Some(sent));
    }

    /// Whether many are still coming, but none for a request that was sent clearly later.
    pub fn show_queue(&self, sent: Instant, patience: Duration) -> bool {
        self.came.len() == QUEUE_ANSWERS
            && self.came[0].elapsed() < patience
            && self.came[QUEUE_ANSWERS - 1].elapsed() < patience / 4
            && self
                .up_to
                .is_some_and(|latest| latest.elapsed() >= LEAST_BACKLOG)
            && self.up_to < Some(sent + patience / 8)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_is_in_a_queue_only_while_earlier_ones_are_being_answered() {
        let (mut answers, sent) = (Answers::default(), Instant::now());
        let patience = Duration::from_secs(1);
        advance(patience).await;
        for _ in 0..QUEUE_ANSWERS {
            assert!(!answers.show_queue(sent, patience));
            answers.note(sent);
        }
        assert!(answers.show_queue(sent, patience));
        advance(patience / 2).await;
        assert!(!answers.show_queue(sent, patience));
        answers.note(sent);
        assert!(answers.show_queue(sent, patience));
        answers.note(sent + patience);
        assert!(!answers.show_queue(sent, patience));
    }
}
