//! Tells a flood of handshakes from a crowd of clients, by whether they lead to anything.
//!
//! A long line serves its newest first. In a crowd the line then shrinks, and those who were passed
//! over get their turn. In a flood it never does, and they do better to dial again.

use std::{cell::Cell, io, pin::pin, time::Duration};

use tokio::time::timeout;

/// How long a client waits for its turn in a flood.
const PATIENCE: Duration = Duration::from_secs(2);
/// The counts are halved when there have been so many handshakes.
const WINDOW: u32 = 512;

/// Of one shard.
#[derive(Default)]
pub(super) struct Floods {
    handshakes: Cell<u32>,
    /// Those after which the client said something.
    fruitful: Cell<u32>,
}

impl Floods {
    /// Waits for a handshake's `turn`, unless a flood makes that hopeless.
    pub async fn wait_for(&self, turn: impl Future<Output = ()>) -> io::Result<()> {
        let mut turn = pin!(turn);
        while timeout(PATIENCE, &mut turn).await.is_err() {
            let handshakes = self.handshakes.get();
            if handshakes >= WINDOW / 2 && self.fruitful.get() < handshakes / 2 {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }

    pub fn note_handshake(&self) {
        self.handshakes.update(|count| count + 1);
        if self.handshakes.get() == WINDOW {
            self.handshakes.set(WINDOW / 2);
            self.fruitful.update(|count| count / 2);
        }
    }

    pub fn note_fruitful(&self) {
        self.fruitful.update(|count| count + 1);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_is_passed_over_is_sent_away_in_a_flood_but_not_in_a_crowd() {
        let floods = Floods::default();
        let is_served = async |wait| floods.wait_for(sleep(wait)).await.is_ok();
        assert!(is_served(4 * PATIENCE).await);
        for (real_one_in, is_flood) in [(1, false), (5, true), (1, false)] {
            for number in 0..2 * WINDOW {
                floods.note_handshake();
                if number % real_one_in == 0 {
                    floods.note_fruitful();
                }
            }
            assert!(is_served(PATIENCE / 2).await);
            assert_eq!(is_served(PATIENCE * 3 / 2).await, !is_flood);
        }
    }
}
