//! Puts off the answer to the ping with which Go's gRPC client measures the link.
//!
//! That client sends one whenever data arrives and none is outstanding. Answering at once makes
//! every reply and every delivery cost a second write and a read, on both sides. The client uses the
//! answer only to widen its window, which it does once two thirds of that have arrived in one round
//! trip. So the answer waits, and leaves behind other frames when enough has been sent for it to
//! matter. All other pings, keepalives included, are answered at once.
//!
//! It also widens the window only after the fastest round trip so far, to twice what came in it. One
//! quick burst would so fix a small window for good, which starves a watch once a busy client takes
//! longer to reopen it. While most bytes are those of lasting flows, the answer therefore waits for
//! [`FLOW_SAMPLE`], and the window covers twice that time at the highest rate.

use std::time::{Duration, Instant};

pub(crate) const PAYLOAD: [u8; 8] = [2, 4, 16, 16, 9, 14, 7, 7];
/// Half of the client's first window.
const BUSY_BYTES: usize = 32 << 10;
/// After this much silence the answer leaves with the next write, however small. The next probe then
/// shows that the client is alive, for less than a ping of ours would cost.
const SILENCE: Duration = Duration::from_secs(2);
const FLOW_SAMPLE: Duration = Duration::from_millis(100);
/// Half of the client's largest window.
const ENOUGH_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct BandwidthProbe {
    /// While an answer is withheld: since when, and when the client was last heard.
    withheld: Option<(Instant, Instant)>,
    bytes_since_answer: usize,
    /// Those of them that lasting flows sent.
    flow_bytes: usize,
}

impl BandwidthProbe {
    /// A probe has come. Says whether its answer is put off.
    pub fn withhold(&mut self, now: Instant) -> bool {
        let waits = self.withheld.is_none() && !self.is_telling(Duration::ZERO);
        match waits {
            true => self.withheld = Some((now, now)),
            false => (self.bytes_since_answer, self.flow_bytes) = (0, 0),
        }
        waits
    }

    pub fn note_read(&mut self, now: Instant) {
        self.withheld = self.withheld.map(|(since, _)| (since, now));
    }

    /// So many of the bytes that are about to be written belong to a watch or a streamed list.
    pub fn note_flow(&mut self, bytes: usize) {
        self.flow_bytes = self.flow_bytes.saturating_add(bytes);
    }

    /// Says whether the answer should follow these bytes.
    pub fn note_written(&mut self, bytes: usize, now: Instant) -> bool {
        self.bytes_since_answer = self.bytes_since_answer.saturating_add(bytes);
        let is_due = |(since, heard)| self.is_telling(now - since) || now - heard >= SILENCE;
        let answers = bytes > 0 && self.withheld.is_some_and(is_due);
        if answers {
            *self = Self::default();
        }
        answers
    }

    /// Whether an answer that has `waited` would give the client a good measure.
    fn is_telling(&self, waited: Duration) -> bool {
        let bytes = self.bytes_since_answer;
        let is_flowing = self.flow_bytes > bytes / 2;
        let has_waited = waited >= FLOW_SAMPLE || (!waited.is_zero() && bytes >= ENOUGH_BYTES);
        bytes >= BUSY_BYTES && (!is_flowing || has_waited)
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
    fn a_flow_is_measured_over_a_long_time_or_a_whole_window() {
        let (probe, now) = (&mut BandwidthProbe::default(), Instant::now());
        let flow = |probe: &mut BandwidthProbe, bytes, at| {
            probe.note_flow(bytes);
            probe.note_written(bytes, at)
        };
        flow(probe, BUSY_BYTES, now);
        assert!(probe.withhold(now));
        assert!(!flow(probe, 1 << 20, now + FLOW_SAMPLE / 2));
        assert!(flow(probe, 100, now + FLOW_SAMPLE));

        assert!(probe.withhold(now + FLOW_SAMPLE));
        assert!(flow(probe, ENOUGH_BYTES, now + FLOW_SAMPLE * 3 / 2));
    }

    #[test]
    fn a_busy_links_probe_is_answered_at_once() {
        let (probe, now) = (&mut BandwidthProbe::default(), Instant::now());
        probe.note_written(BUSY_BYTES, now);
        assert!(!probe.withhold(now));
    }
}
