//! One budget for all that a node reads and writes, so that the log's sync finds the disk free.
//!
//! Every read and sync adds to a *debt*, which drains at three quarters of the disk's speed. Each
//! [`Io`] class waits until the debt is within its own allowance. An urgent class keeps the debt
//! above what a lesser one may add to, so the order of service needs no queue:
//!
//! ```text
//! debt   0 ms        2         4         6           8          100
//!        | scrubbing | merging | loading | checkpoint | sealing | the log and awaited reads never wait
//! ```
//!
//! The speed is measured: it is what the disk did in all, over the time that bulk work spent
//! waiting for it. A cloud volume is quick until its allowance runs out, and then everything queues,
//! so only such a window tells its speed. Looking for a higher one stalls the log, so the figure is
//! a ceiling for a minute, which outlasts a fleet's start. The speed then rises ever faster until
//! the disk queues again.
//!
//! Reads and writes share the budget, even where a disk limits them apart. Another program's I/O
//! shows only as a slower disk. `journal/disk-budget.md` has the alternatives.

use std::{cell::Cell, marker::PhantomData, time::Duration};

/// An operation costs at least this. Ordinary volumes allow 125 MiB and 3,000 operations a second.
const OPERATION_BYTES: u64 = 32 << 10;
const BULK_BYTES: u64 = 256 << 10;
const FIRST_SPEED: f64 = (125 << 20) as f64;
/// A stall must not put background work to sleep.
const LEAST_SPEED: f64 = (16 << 20) as f64;
const SHARE: f64 = 0.75;
/// A burst that has passed holds nobody up for longer.
const MAX_DEBT: Duration = Duration::from_millis(100);
const IDLE_CREDIT: f64 = 1.1;
const STALL_FRACTION: f64 = 0.7;
const CEILING_LASTS: Duration = Duration::from_secs(60);
const WINDOW: Duration = Duration::from_millis(250);
/// After this many windows without a queue, the speed may double in each.
const CALM_WINDOWS: u32 = 270;

/// Why a thread uses the disk, from the most urgent reason to the least. Like a niceness, it
/// belongs to the thread, since one file is read for many reasons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Io {
    /// The log, and whatever else a client or a peer is waiting for. A thread starts with this.
    Awaited,
    /// What writes will wait for if it falls behind: sealing history, and spare log segments.
    Sealing,
    Checkpoint,
    Loading,
    Merging,
    Scrubbing,
}

thread_local! {
    static CURRENT: Cell<Io> = const { Cell::new(Io::Awaited) };
}

/// Gives the thread its former class back when it is dropped.
#[must_use]
pub struct IoScope(Io, PhantomData<*const ()>);

impl Io {
    /// Paces this thread's reads and syncs. They sleep, so hold no lock that others need soon.
    pub fn enter(self) -> IoScope {
        IoScope(CURRENT.replace(self), PhantomData)
    }

    pub(crate) fn current() -> Self {
        CURRENT.get()
    }

    /// The debt that it may add to, and the longest that one operation waits, lest it starve.
    fn allowance_and_patience(self) -> (Duration, Duration) {
        let (allowance, patience) = match self {
            Self::Awaited => (0, 0),
            Self::Sealing => (8, 10),
            Self::Checkpoint => (6, 20),
            Self::Loading => (4, 20),
            Self::Merging => (2, 80),
            Self::Scrubbing => (0, 160),
        };
        [allowance, patience].map(Duration::from_millis).into()
    }
}

impl Drop for IoScope {
    fn drop(&mut self) {
        CURRENT.set(self.0);
    }
}

/// What an operation asks of the device. A write is paid for in bytes, and its sync as an operation.
#[derive(Clone, Copy, Debug)]
pub(super) enum Work {
    Read(u64),
    Write(u64),
    Sync,
}

/// Times are monotonic, from any origin.
#[derive(Clone, Debug)]
pub(super) struct Budget {
    /// Bytes a second.
    speed: f64,
    /// The speed at which the disk last queued, and until when it is not to be passed.
    ceiling: Option<(f64, Duration)>,
    paid_at: Duration,
    calm_windows: u32,
    window: Window,
}

#[derive(Clone, Debug, Default)]
struct Window {
    began: Duration,
    bytes: u64,
    /// How long some paced or bulk operation was under way, and when the last one ended.
    busy: Duration,
    busy_until: Duration,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            speed: FIRST_SPEED,
            ceiling: None,
            paid_at: Duration::ZERO,
            calm_windows: CALM_WINDOWS,
            window: Window::default(),
        }
    }
}

impl Budget {
    /// How much longer an operation should wait, which was asked for at `asked`.
    pub fn delay(&self, io: Io, work: Work, asked: Duration, now: Duration) -> Duration {
        if matches!(work, Work::Write(_)) {
            return Duration::ZERO;
        }
        let (allowance, patience) = io.allowance_and_patience();
        let turn = self.paid_at.saturating_sub(allowance);
        turn.min(asked + patience).saturating_sub(now)
    }

    /// Counts an operation that has finished.
    pub fn charge(&mut self, io: Io, work: Work, began: Duration, now: Duration) {
        let bytes = match work {
            Work::Read(len) => len.max(OPERATION_BYTES),
            Work::Write(len) => len,
            Work::Sync => OPERATION_BYTES,
        };
        let cost = Duration::from_secs_f64(bytes as f64 / (self.speed * SHARE));
        self.paid_at = (self.paid_at.max(began) + cost).min(now + MAX_DEBT);

        let window = &mut self.window;
        if window.busy.is_zero() {
            (window.began, window.bytes) = (began, 0);
        }
        window.bytes += bytes;
        // The log's small syncs never pause, however idle the disk. A start's long reads fill it.
        if io != Io::Awaited || matches!(work, Work::Read(BULK_BYTES..)) {
            window.busy += now.saturating_sub(began.max(window.busy_until));
            window.busy_until = window.busy_until.max(now);
        }
        if now >= window.began + WINDOW {
            self.close_window(now);
        }
    }

    fn close_window(&mut self, now: Duration) {
        let busy = std::mem::take(&mut self.window.busy).as_secs_f64();
        let (bytes, span) = (self.window.bytes as f64, now - self.window.began);
        let span = span.as_secs_f64();
        let measured = bytes / busy;
        let is_slower = measured < self.speed || self.ceiling.is_none();
        if busy > span * SHARE || (is_slower && busy > span / 2.0) {
            // The disk was earning its allowance in the pauses too.
            let shown = measured.min(bytes / span * IDLE_CREDIT);
            self.speed = shown.max(self.speed / 2.0).max(LEAST_SPEED);
            self.calm_windows = 0;
            // A far lower figure is more likely a stall, or a thread that got no core.
            if self
                .ceiling
                .is_none_or(|(speed, _)| self.speed > speed * STALL_FRACTION)
            {
                self.ceiling = Some((self.speed, now + CEILING_LASTS));
            }
        } else if bytes > self.speed * span / 4.0 {
            let most = match self.ceiling {
                Some((speed, until)) if now < until => speed.min(measured),
                _ => measured,
            };
            if most > self.speed {
                self.calm_windows = CALM_WINDOWS.min(self.calm_windows + 1);
                let growth = (f64::from(self.calm_windows) / f64::from(CALM_WINDOWS)).powi(2);
                self.speed = most.min(self.speed * (1.0 + growth));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_more_urgent_class_gets_the_disk_and_none_starves() {
        const STEP: Duration = Duration::from_micros(100);
        let mut budget = Budget {
            ceiling: Some((FIRST_SPEED, CEILING_LASTS)),
            ..Budget::default()
        };
        let classes = [Io::Scrubbing, Io::Loading, Io::Sealing];
        let (mut threads, work) = (
            classes.map(|io| (io, Duration::ZERO, 0)),
            Work::Read(BULK_BYTES),
        );
        for now in (0..100_000).map(|step| STEP * step) {
            for (io, asked, reads) in &mut threads {
                if budget.delay(*io, work, *asked, now).is_zero() {
                    budget.charge(*io, work, now, now + STEP);
                    (*asked, *reads) = (now + STEP, *reads + 1);
                }
            }
        }
        let [scrubbing, loading, sealing] = threads.map(|(_, _, reads)| reads);
        assert!(sealing > 4 * loading && loading > 4 * scrubbing && scrubbing > 0);
        let share = (scrubbing + loading + sealing) as f64 * BULK_BYTES as f64 / 10.0 / FIRST_SPEED;
        assert!((SHARE - 0.02..SHARE + 0.02).contains(&share), "{share}");
    }
}
