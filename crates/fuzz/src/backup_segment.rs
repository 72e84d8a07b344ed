//! A segment of a continuous backup, opened and replayed.

use std::time::UNIX_EPOCH;

use tidewater_backup::{Identities, Link, Recipients, Replay, Segment};
use tidewater_node::{BackupContents, BackupHeader};
use tidewater_wire::{
    ClusterId, Generation,
    operatorpb::{LogEntry, LogPosition, LogStep, ReadLogResponse},
};

use crate::{
    Target,
    state::{sample_proposal, sample_state},
};

pub const BACKUP_SEGMENT: Target = Target {
    name: "backup_segment",
    samples: || {
        vec![
            sample_segment()
                .seal(Link::default(), &Recipients::default())
                .unwrap(),
        ]
    },
    run: |input| {
        let summed = &input[..input.len().saturating_sub(size_of::<u32>())];
        let object = [summed, &crc32fast::hash(summed).to_le_bytes()].concat();
        let Ok(segment) = Segment::open(&object, &Identities::default()) else {
            return false;
        };
        let header = BackupHeader {
            cluster: ClusterId(0),
            generation: Generation::of(ClusterId(0), None),
            taken_at: UNIX_EPOCH,
            position: None,
        };
        let state = sample_state().0;
        let mut replay = Replay::new(BackupContents { header, state }, Some(100));
        replay.apply(segment).is_ok()
    },
};

fn sample_segment() -> Segment {
    let entry = LogEntry {
        term: 1,
        advance_ms: 100,
        date_seconds: Some(101),
        date_has_stepped: false,
        sole_clock: None,
        date_is_disputed: None,
        founded_micros: Some(1),
        steps: vec![LogStep {
            proposal: sample_proposal().encode(),
            membership: None,
        }],
    };
    let after = LogPosition::default();
    Segment {
        after: Some(after),
        is_in_doubt: false,
        log: ReadLogResponse {
            taken_over_from: None,
            earlier_predecessors: Vec::new(),
            places: Vec::new(),
            sole_clock: None,
            steady_seconds: None,
            other_voters: Vec::new(),
            last: Some(LogPosition { index: 1, ..after }),
            entries: vec![entry],
            state_hash: None,
            began_seconds: 102,
            ended_seconds: 102,
        },
    }
}
