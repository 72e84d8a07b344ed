//! Puts off the answer to the ping with which Go's gRPC client measures the link.
//!
//! That client sends one whenever data arrives and none is outstanding. Answering at once makes
//! every reply and every delivery cost a second write and a read, on both sides. The client uses the
//! answer only to widen its window, which it does once two thirds of that have arrived in one round
//! trip. So the answer waits, and leaves behind other frames when enough has been sent for it to
//! matter. All other pings, keepalives included, are answered at once.

use std::time::{Duration, Instant};

/// A PING frame of 8 bytes, with the ACK flag, on stream 0, and the payload of that client's probe.
const ANSWER: &[u8] = &[0, 0, 8, 6, 1, 0, 0, 0, 0, 2, 4, 16, 16, 9, 14, 7, 7];
/// Half of the client's first window.
const BUSY_BYTES: usize = 32 << 10;
/// After this much silence the answer leaves with the next write, however small. The next probe then
/// shows that the client is alive, for less than a ping of ours would cost.
const SILENCE: Duration = Duration::from_secs(2);

/// Follows what h2 writes to one connection.
#[derive(Default)]
pub(super) struct BandwidthProbe {
    /// h2 flushes only between frames. Anywhere else, the same bytes could be a user's value.
    within_frames: bool,
    /// While an answer is withheld, when the client was last heard.
    withheld_at: Option<Instant>,
    bytes_since_answer: usize,
}

impl BandwidthProbe {
    /// How many of the first of `bytes` to treat as written, and not to send.
    pub fn withhold(&mut self, bytes: &[u8]) -> Option<usize> {
        let quiet = self.withheld_at.is_none() && self.bytes_since_answer < BUSY_BYTES;
        if self.within_frames || !bytes.starts_with(ANSWER) {
            return None;
        }
        if !quiet {
            self.bytes_since_answer = 0;
            return None;
        }
        self.withheld_at = Some(Instant::now());
        Some(ANSWER.len())
    }

    pub fn note_read(&mut self) {
        if let Some(at) = &mut self.withheld_at {
            *at = Instant::now();
        }
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.within_frames = true;
        self.bytes_since_answer = self.bytes_since_answer.saturating_add(bytes);
    }

    /// h2 has flushed. Returns what to add to its frames.
    pub fn note_flushed(&mut self) -> &'static [u8] {
        let wrote = std::mem::take(&mut self.within_frames);
        let due = |at: &mut Instant| {
            wrote && (self.bytes_since_answer >= BUSY_BYTES || at.elapsed() >= SILENCE)
        };
        match self.withheld_at.take_if(due) {
            Some(_) => {
                self.bytes_since_answer = 0;
                ANSWER
            }
            None => &[],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(probe: &mut BandwidthProbe, bytes: usize) -> &'static [u8] {
        probe.note_written(bytes);
        probe.note_flushed()
    }

    #[test]
    fn the_answer_waits_until_much_is_sent_or_the_client_is_silent() {
        let probe = &mut BandwidthProbe::default();
        assert_eq!(probe.withhold(ANSWER), Some(ANSWER.len()));
        assert!(write(probe, 100).is_empty());
        assert_eq!(write(probe, BUSY_BYTES), ANSWER);
        assert!(write(probe, 100).is_empty());

        assert_eq!(probe.withhold(ANSWER), Some(ANSWER.len()));
        probe.withheld_at = Some(Instant::now() - SILENCE);
        probe.note_read();
        assert!(write(probe, 100).is_empty());
        probe.withheld_at = Some(Instant::now() - SILENCE);
        assert!(probe.note_flushed().is_empty());
        assert_eq!(write(probe, 100), ANSWER);
    }

    #[test]
    fn a_value_a_keepalive_and_a_busy_links_probe_pass_untouched() {
        let probe = &mut BandwidthProbe::default();
        assert_eq!(probe.withhold(&[&ANSWER[..9], &[0; 8]].concat()), None);
        probe.note_written(9);
        assert_eq!(probe.withhold(ANSWER), None);
        write(probe, BUSY_BYTES);
        assert_eq!(probe.withhold(ANSWER), None);
    }
}
