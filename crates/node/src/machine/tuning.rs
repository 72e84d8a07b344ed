//! The sizes and counts that a node runs with.

use tidewater_storage::{HistoryOptions, LogOptions};

/// From this many cores, history uses up to four threads. With fewer, they would only take time from
/// apply (`journal/history-threads.md`).
const HISTORY_HELPER_CORES: usize = 4;

/// Sizes that no operator needs to change. Tests shrink them to reach them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The replay work between checkpoints, in the nanoseconds that reading the log from an
    /// ordinary disk and applying it are reckoned to take.
    pub checkpoint_work: u64,
    /// Counts each write as this share of `checkpoint_work`, at least.
    pub checkpoint_writes: Option<u64>,
    /// The least log kept for a peer that is briefly away.
    pub log_bytes: u64,
    /// With less free space than this, writes that add data are refused.
    pub reserve_bytes: u64,
    /// Leases and keys whose end may be in the log at once. The default is about 35 ms of a quick core.
    /// A fleet of over 200,000 gets up to four times as much.
    pub expiry_window: usize,
    pub load_threads: usize,
    /// At a start. A sync of a file that needs none still waits for the device, and those waits overlap.
    pub sync_threads: usize,
    /// Whether history is indexed and freed on two threads of their own.
    pub has_history_helpers: bool,
    pub log: LogOptions,
    pub history: HistoryOptions,
}

impl Default for Tuning {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get());
        Self {
            checkpoint_work: 400_000_000,
            checkpoint_writes: None,
            log_bytes: 64 << 20,
            reserve_bytes: 32 << 20,
            expiry_window: 32_768,
            load_threads: cores.min(8),
            sync_threads: 32,
            has_history_helpers: cores >= HISTORY_HELPER_CORES,
            log: LogOptions::default(),
            history: HistoryOptions {
                run_both: (cores >= HISTORY_HELPER_CORES).then_some(run_on_two_threads),
                ..HistoryOptions::default()
            },
        }
    }
}

/// The second thread inherits the caller's name and priority.
fn run_on_two_threads(first: &mut (dyn FnMut() + Send), second: &mut (dyn FnMut() + Send)) {
    std::thread::scope(|scope| {
        scope.spawn(second);
        first();
    });
}
