//! Progress on standard error: a bar on a terminal, and a line now and then in a log.

use std::{
    cell::{Cell, RefCell},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use indicatif::{HumanBytes, ProgressStyle};
use tidewater_migrate::{Error, Progress, Stage};

use crate::interrupt::Interrupts;

const LOG_INTERVAL: Duration = Duration::from_secs(2);

/// One stage. Dropping it clears the bar.
pub struct ProgressBar {
    bar: indicatif::ProgressBar,
    logged: Cell<Option<Instant>>,
    amount: fn(u64) -> String,
}

impl ProgressBar {
    pub fn unbounded(label: &'static str) -> Self {
        Self::new(label, None, "{msg:9} {bytes} at {bytes_per_sec}")
    }

    pub fn of_bytes(label: &'static str, total: u64) -> Self {
        let template = "{msg:9} {wide_bar} {bytes}/{total_bytes}, {eta} left";
        Self::new(label, Some(total), template)
    }

    pub fn of_keys(label: &'static str, total: u64) -> Self {
        let template = "{msg:9} {wide_bar} {pos}/{len} keys, {eta} left";
        let mut bar = Self::new(label, Some(total), template);
        bar.amount = |count| format!("{count} keys");
        bar
    }

    fn bounded(stage: Stage, total: u64) -> Self {
        if stage != Stage::History {
            return Self::of_bytes(label(stage), total);
        }
        let template = "{msg:9} {wide_bar} {pos}/{len} revisions, {eta} left";
        let mut bar = Self::new(label(stage), Some(total), template);
        bar.amount = |count| format!("{count} revisions");
        bar
    }

    fn new(label: &'static str, total: Option<u64>, template: &str) -> Self {
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let target = indicatif::ProgressDrawTarget::stderr();
        Self {
            bar: indicatif::ProgressBar::with_draw_target(total, target)
                .with_style(style)
                .with_message(label),
            logged: Cell::new(None),
            amount: |bytes| size(bytes).to_string(),
        }
    }

    pub fn set(&self, done: u64) {
        self.bar.set_position(done);
        let is_due = self
            .logged
            .get()
            .is_none_or(|at| at.elapsed() >= LOG_INTERVAL);
        if is_due && self.bar.is_hidden() {
            self.logged.set(Some(Instant::now()));
            let of = self
                .bar
                .length()
                .map(|total| format!(" of {}", (self.amount)(total)));
            eprintln!(
                "{}: {}{}",
                self.bar.message(),
                (self.amount)(done),
                of.unwrap_or_default()
            );
        }
    }
}

impl Drop for ProgressBar {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

pub fn size(bytes: u64) -> HumanBytes {
    HumanBytes(bytes)
}

/// Runs a blocking job and shows its progress. Ctrl-C cancels it, and waits for it to clean up.
pub async fn run<T: Send + 'static>(
    job: impl FnOnce(Progress) -> Result<T, Error> + Send + 'static,
) -> anyhow::Result<T> {
    let mut interrupts = Interrupts::catch()?;
    let cancel = Arc::new(AtomicBool::new(false));
    let cancelled = cancel.clone();
    let mut task = tokio::task::spawn_blocking(move || {
        let shown = RefCell::new(None);
        job(&|stage, done, total| {
            let mut shown = shown.borrow_mut();
            shown.take_if(|(known, _)| *known != stage);
            let (_, bar) = shown.get_or_insert_with(|| (stage, ProgressBar::bounded(stage, total)));
            bar.set(done);
            !cancelled.load(Relaxed)
        })
    });
    loop {
        tokio::select! {
            outcome = &mut task => return Ok(outcome??),
            _ = interrupts.next() => cancel.store(true, Relaxed),
        }
    }
}

fn label(stage: Stage) -> &'static str {
    match stage {
        Stage::Checking => "checking",
        Stage::Reading => "reading",
        Stage::History => "history",
        Stage::Writing => "writing",
    }
}
