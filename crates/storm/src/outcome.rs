//! What a run measures.

use std::{fmt, time::Duration};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub never_ready: usize,
    /// From when an instance was due.
    pub ready_p50: Duration,
    pub ready_p99: Duration,
    /// From the start of the run.
    pub all_ready: Duration,
    pub calls_timed_out: usize,
    /// For lack of memory.
    pub replies_refused: usize,
    /// For lack of history.
    pub lists_repeated: usize,
    /// By the client's own clock, which runs out before the store's.
    pub sessions_lost: usize,
    pub renewal_p99: Duration,
    /// Clients that left a live node because it did not answer a health check.
    pub walked_out: usize,
    /// Dials that timed out at a live node, by clients with a session.
    pub passed_over: usize,
    /// Until the watches of a dead node's last client are resumed.
    pub longest_move: Duration,
    pub oldest_event: Duration,
    pub oldest_global_key: Duration,
    /// For connections with one watch.
    pub monitor_event_p99: Duration,
    /// In the last second of the aftermath.
    pub oldest_event_at_end: Duration,
    /// Of all shards together.
    pub cpu: Duration,
}

pub(crate) fn percentile(times: &mut [Duration], percent: usize) -> Duration {
    match times.len() {
        0 => Duration::ZERO,
        count => *times.select_nth_unstable((count - 1) * percent / 100).1,
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = [
            ("ready p50", self.ready_p50),
            ("p99", self.ready_p99),
            ("all", self.all_ready),
            ("renewal p99", self.renewal_p99),
            ("move", self.longest_move),
            ("oldest event", self.oldest_event),
            ("global key", self.oldest_global_key),
            ("monitor p99", self.monitor_event_p99),
            ("at end", self.oldest_event_at_end),
            ("CPU", self.cpu),
        ];
        for (name, time) in seconds.into_iter().filter(|(_, time)| !time.is_zero()) {
            write!(f, "{name} {:.3} s, ", time.as_secs_f64())?;
        }
        write!(
            f,
            "{} timed out, {} walked out, {} passed over, {} sessions lost, {} never ready",
            self.calls_timed_out,
            self.walked_out,
            self.passed_over,
            self.sessions_lost,
            self.never_ready
        )
    }
}
