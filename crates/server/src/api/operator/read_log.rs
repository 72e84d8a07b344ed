//! `ReadLog`, by which a continuous backup follows the committed log.

use std::time::{Duration, UNIX_EPOCH};

use tidewater_node::machine::LOG_BEHIND;
use tidewater_wire::{
    Status,
    operatorpb::{ReadLogRequest, ReadLogResponse, VoterClock},
};

use crate::{
    api::maintenance::check_right_to_back_up,
    call::{Answer, FullCall},
    resources::read_workers::Length,
};

const REPLY_BYTES: usize = 4 << 20;
/// Apply can run ahead of this node's disk. A read pauses this many times for the disk to follow.
const DISK_PAUSES: usize = 100;
const DISK_PAUSE: Duration = Duration::from_millis(10);

pub(super) async fn read(call: &FullCall<'_>, request: ReadLogRequest) -> Result<Answer, Status> {
    let now_seconds = || UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    // The check is linearizable, so it brings in every write acknowledged before this time.
    let began_seconds = now_seconds();
    check_right_to_back_up(call, false).await?;
    call.trail.note_begun();
    let (node, workers) = (call.node().clone(), &call.server().workers);
    let end = workers.run(Length::Long, move || node.export_end()).await?;
    let ended_seconds = now_seconds();
    let mut pauses = 0..DISK_PAUSES;
    let log = loop {
        let (node, end) = (call.node().clone(), end.clone());
        let export = move || node.export_log(request.after, &end, REPLY_BYTES);
        match workers.run(Length::Long, export).await? {
            Err(status) if status.is(&LOG_BEHIND) && pauses.next().is_some() => {
                tokio::time::sleep(DISK_PAUSE).await;
            }
            outcome => break outcome?,
        }
    };
    // The right may have been withdrawn by one of the entries that were read.
    check_right_to_back_up(call, true).await?;
    if request.saved_seconds > 0 {
        let metric = &call.server().metrics.backup_seconds;
        metric.set(request.saved_seconds.min(ended_seconds));
    }
    let node = call.node();
    if let Some(after) = request.after {
        node.hold_log_for(request.archive, after);
    }
    if let Some(place) = request.place {
        node.note_archives_place(place);
    }
    let places = request.after.is_none().then(|| node.archives_places());
    let (clocks, steady) = (node.voters_clocks(), node.clock_steady_for());
    let other_voters = clocks.iter().map(|(member, date)| VoterClock {
        member: member.0,
        seconds: date.as_secs(),
    });
    let response = ReadLogResponse {
        began_seconds,
        ended_seconds,
        // Rounded up, as the difference of two dates in whole seconds may be.
        steady_seconds: Some(steady.as_secs() + 1),
        other_voters: other_voters.filter(|_| request.after.is_none()).collect(),
        places: places.unwrap_or_default(),
        sole_clock: node.sole_clock(),
        ..log
    };
    Ok(response.into())
}
