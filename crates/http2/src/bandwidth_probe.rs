//! Puts off the answer to the ping with which Go's gRPC client measures the link.
//!
//! That client sends one whenever data arrives and none is outstanding. Answering at once makes
//! every reply and every delivery cost a second write and a read, on both sides. The client uses the
//! answer only to widen its window, which it does once two thirds of that have arrived in one round
//! trip. So the answer waits, and leaves behind other frames when enough has been sent for it to
//! matter. All other pings, keepalives included, are answered at once.

use std::time::{Duration, Instant};

pub(crate) const PAYLOAD: [u8; 8] = [2, 4, 16, 16, 9, 14, 7, 7];
/// Half of the client's first window.
const BUSY_BYTES: usize = 32 << 10;
/// After this much silence the answer leaves with the next write, however small. The next probe then
/// shows that the client is alive, for less than a ping of ours would cost.
const SILENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct BandwidthProbe {
    /// While an answer is withheld, when the client was last heard.
    withheld_at: Option<Instant>,
    bytes_since_answer: usize,
}

impl BandwidthProbe {
    /// A probe has come. Says whether its answer is put off.
    pub fn withhold(&mut self, now: Instant) -> bool {
        let is_quiet = self.withheld_at.is_none() && self.bytes_since_answer < BUSY_BYTES;
        match is_quiet {
            true => self.withheld_at = Some(now),
            false => self.bytes_since_answer = 0,
        }
        is_quiet
    }

    pub fn note_read(&mut self, now: Instant) {
        self.withheld_at = self.withheld_at.and(Some(now));
    }

    /// Says whether the answer should follow these bytes.
    pub fn note_written(&mut self, bytes: usize, now: Instant) -> bool {
        self.bytes_since_answer = self.bytes_since_answer.saturating_add(bytes);
        let is_busy = self.bytes_since_answer >= BUSY_BYTES;
        let is_due = |at: &mut Instant| bytes > 0 && (is_busy || now - *at >= SILENCE);
        let answers = self.withheld_at.take_if(is_due).is_some();
        if answers {
            self.bytes_since_answer = 0;
        }
        answers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_answer_waits_until_much_is_sent_or_the_client_is_silent() {
        let (probe, now) = (&mut BandwidthProbe::default(), Instant::now());
        assert!(probe.withhold(now));
        assert!(!probe.note_written(100, now));
        assert!(probe.note_written(BUSY_BYTES, now));
        assert!(!probe.note_written(100, now));

        assert!(probe.withhold(now));
        probe.note_read(now + SILENCE);
        assert!(!probe.note_written(100, now + SILENCE));
        assert!(!probe.note_written(0, now + 2 * SILENCE));
        assert!(probe.note_written(100, now + 2 * SILENCE));
    }

    #[test]
    fn a_busy_links_probe_is_answered_at_once() {
        let (probe, now) = (&mut BandwidthProbe::default(), Instant::now());
        probe.note_written(BUSY_BYTES, now);
        assert!(!probe.withhold(now));
    }
}
