//! Keeps the place from which a quiet watch would resume ahead of automatic compaction.
//!
//! A client resumes after the last revision that it was told of. If its keys are quiet for longer
//! than history is kept, that revision is compacted, and the next broken connection ends a watch
//! that has missed nothing. A node that is killed cannot send a last word, so the place is moved
//! beforehand, once it has used up half of the retention: by a notice, or by a
//! [span in the log](tidewater_state::QuietSpans) if the client's program would see that.

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use tidewater_state::{Caller, Op, Proposal, QuietSpanList, Rules};
use tidewater_wire::Revision;

use crate::{backend::Whole, front::shard::Shard, resources::read_workers::Length};

const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
/// A retention of a few seconds is looked at this many times.
const CHECKS_PER_RETENTION: u32 = 16;

pub(crate) async fn run(shard: Rc<Shard>) {
    let retention = shard.server.config.node.retention;
    let pause = retention.age.map_or(LONGEST_PAUSE, |age| {
        (age / CHECKS_PER_RETENTION).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
    });
    let is_logging = Rc::new(Cell::new(false));
    loop {
        tokio::time::sleep(pause).await;
        let backend = Arc::clone(&shard.server.backend);
        let workers = &shard.server.workers;
        if let Ok(Some(horizon)) = workers
            .run(Length::Short, move || backend.half_retention())
            .await
        {
            shard.hub.borrow_mut().remind_before(horizon);
            shard.wake_due();
            // A write may wait for seconds, and must not hold up the next notices.
            if !is_logging.replace(true) {
                let (shard, is_logging) = (Rc::clone(&shard), Rc::clone(&is_logging));
                tokio::task::spawn_local(async move {
                    log_quiet_spans(&shard, horizon).await;
                    is_logging.set(false);
                });
            }
        }
    }
}

async fn log_quiet_spans(shard: &Shard, horizon: Revision) {
    let backend = shard.backend();
    let may_log = matches!(backend.whole(), Whole::Here(node) if node.rules() >= Rules::Format7);
    let known = || backend.read(|state| state.quiet_spans().clone());
    let mut next_slot = Some(0);
    while let Some(slot) = next_slot {
        let quiet = shard.hub.borrow().quiet_before(horizon, slot);
        next_slot = quiet.next_slot;
        if !quiet.is_empty() {
            let spans = quiet.spans_beyond(&known().await);
            if !spans.is_empty() && may_log {
                let note = Op::NoteQuiet(QuietSpanList { spans });
                let proposal = Proposal::of(Caller::Server, [note]);
                if backend.propose(proposal, None).await.is_err() {
                    // The next pass tries again. Compaction needs a commit too.
                    return;
                }
            }
            let spans = known().await;
            shard.hub.borrow_mut().settle_quiet(&quiet, &spans);
            shard.wake_due();
        }
        tokio::task::yield_now().await;
    }
}
