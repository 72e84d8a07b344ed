//! Keeps the place from which a quiet watch would resume ahead of automatic compaction.
//!
//! A client resumes after the last revision that it was told of. If its keys are quiet for longer
//! than history is kept, that revision is compacted, and the next broken connection ends a watch
//! that has missed nothing. A node that is killed cannot send a last word, so the client is told
//! beforehand: once its place has used up half of the retention.

use std::{rc::Rc, sync::Arc, time::Duration};

use crate::{front::shard::Shard, resources::read_workers::Length};

const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
/// A retention of a few seconds is looked at this many times.
const CHECKS_PER_RETENTION: u32 = 16;

pub(crate) async fn run(shard: Rc<Shard>) {
    let retention = shard.server.config.node.retention;
    let pause = retention.age.map_or(LONGEST_PAUSE, |age| {
        (age / CHECKS_PER_RETENTION).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
    });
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
        }
    }
}
