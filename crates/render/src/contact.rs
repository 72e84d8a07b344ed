//! Notices that the store was out of reach between two renderings.
//!
//! The time between renderings does not show it, since a quiet store causes none and a command may be slow.

use std::{
    sync::{Arc, Mutex},
    time::Instant,
};

use tidewater_client::Client;
use tidewater_resolver::LATE_AFTER;
use tokio::{task::JoinHandle, time::sleep};

/// Two reads in a row must be late for a break.
const READS_PER_LIMIT: u32 = 3;

/// Keeps reading one key, until it is dropped.
pub struct Contact {
    answers: Arc<Mutex<Answers>>,
    reader: JoinHandle<()>,
}

struct Answers {
    last: Instant,
    /// The first answer after the latest break.
    returned: Option<Instant>,
}

impl Contact {
    pub fn keep(client: Client, key: String) -> Self {
        let answers = Arc::new(Mutex::new(Answers {
            last: Instant::now(),
            returned: None,
        }));
        let noted = Arc::clone(&answers);
        let reader = tokio::spawn(async move {
            loop {
                sleep(LATE_AFTER / READS_PER_LIMIT).await;
                if client.get(&key).await.is_ok() {
                    noted.lock().unwrap().note(Instant::now());
                }
            }
        });
        Self { answers, reader }
    }

    /// Notes that the store has just answered, and says when it returned if it has ever been away.
    pub fn returned(&self, now: Instant) -> Option<Instant> {
        let mut answers = self.answers.lock().unwrap();
        answers.note(now);
        answers.returned
    }
}

impl Answers {
    fn note(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.last, now) > LATE_AFTER {
            self.returned = Some(now);
        }
    }
}

impl Drop for Contact {
    fn drop(&mut self) {
        self.reader.abort();
    }
}
