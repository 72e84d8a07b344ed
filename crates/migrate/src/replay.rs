//! Replays a snapshot's `key` bucket into the live keys and into history.
//!
//! Three threads pass the work along, and each has about a third of it:
//!
//! ```text
//! pages into records  ->  records into the tree, giving changes  ->  changes into segments
//! ```
//!
//! A stage that fails hangs up, which ends the others.

use std::{
    mem,
    sync::mpsc::{Receiver, SyncSender, sync_channel},
    thread,
};

use prost::Message;
use tidewater_node::Founding;
use tidewater_state::{Builder, Change, Record};
use tidewater_storage::Gap;
use tidewater_wire::{LeaseId, Revision, mvccpb::KeyValue};

use crate::{
    Error,
    bolt::{Entries, Entry},
    buckets::number,
    error::damaged,
    progress::Meter,
};

/// About the size of the history segments that a node writes.
pub(crate) const SEGMENT_BYTES: usize = 32 << 20;
const BATCH_BYTES: u64 = 1 << 20;
/// Batches or segments that may wait for the next stage.
const QUEUED: usize = 4;

/// What one entry of the bucket stands for.
enum Step {
    Change(Record),
    /// `etcdutl snapshot restore --bump-revision` files an empty value under the new revision, and
    /// no compaction removes it. An export files the deletion of no key.
    Bump(Revision),
}

/// Steps, and how much of the file they took up.
type Batch = (Vec<Step>, u64);
type Segment = (Gap, Vec<Change>);

/// Changes before `compacted` go into no segment.
pub(crate) fn replay_keys(
    entries: Entries,
    compacted: Revision,
    builder: &mut Builder,
    founding: &Founding,
    meter: Meter,
) -> Result<(), Error> {
    let (to_tree, batches) = sync_channel(QUEUED);
    let (to_disk, segments) = sync_channel::<Segment>(QUEUED);
    thread::scope(|scope| {
        let reader = scope.spawn(|| read(entries, to_tree));
        let writer = scope.spawn(|| {
            let write = |(span, changes): Segment| founding.add_history(span, &changes);
            segments.into_iter().try_for_each(write)
        });
        let built = build(batches, compacted, builder, to_disk, meter);
        reader.join().expect("reading does not panic")?;
        writer.join().expect("writing does not panic")?;
        built
    })
}

fn read(mut entries: Entries, batches: SyncSender<Batch>) -> Result<(), Error> {
    loop {
        let (mut steps, start) = (Vec::new(), entries.bytes_read());
        while entries.bytes_read() - start < BATCH_BYTES
            && let Some(entry) = entries.next()
        {
            steps.push(step(entry?)?);
        }
        let bytes = entries.bytes_read() - start;
        if steps.is_empty() || batches.send((steps, bytes)).is_err() {
            return Ok(());
        }
    }
}

fn build(
    batches: Receiver<Batch>,
    compacted: Revision,
    builder: &mut Builder,
    segments: SyncSender<Segment>,
    mut meter: Meter,
) -> Result<(), Error> {
    // Only a writer that has failed hangs up, and its error is the one that is reported.
    let write = |span, changes| segments.send((span, changes)).map_err(|_| Error::Cancelled);
    let mut after = compacted.previous().max(builder.revision());
    let (mut segment, mut segment_bytes) = (Vec::new(), 0);
    for (steps, bytes) in batches {
        for step in steps {
            let record = match step {
                Step::Change(record) => record,
                Step::Bump(revision) => {
                    builder.advance_to(revision);
                    continue;
                }
            };
            let (revision, through) = (record.mod_revision(), builder.revision());
            if revision < through {
                return Err(damaged(format!("revision {revision} follows {through}")));
            }
            if revision > through && segment_bytes >= SEGMENT_BYTES {
                write(Gap { after, through }, mem::take(&mut segment))?;
                (after, segment_bytes) = (through, 0);
            }
            let change = builder.replay(record);
            if revision >= compacted {
                segment_bytes += stored_bytes(&change);
                segment.push(change);
            }
        }
        meter.advance(bytes as usize)?;
    }
    if compacted.0 > 0 {
        builder.compact_to(compacted);
    }
    let through = builder.revision();
    write(Gap { after, through }, segment)
}

/// About how many bytes of a segment `change` takes.
pub(crate) fn stored_bytes(change: &Change) -> usize {
    let records = change.prev.iter().chain([&change.record]);
    records.map(|record| record.wire().len()).sum()
}

fn step(entry: Entry) -> Result<Step, Error> {
    let is_deletion = match &entry.key[..] {
        [_, _, _, _, _, _, _, _, b'_', rest @ ..] if rest.len() == 8 => false,
        [_, _, _, _, _, _, _, _, b'_', rest @ .., b't'] if rest.len() == 8 => true,
        _ => return Err(damaged("a change is not filed under a revision")),
    };
    let revision = Revision(number(Some(entry.key))?);
    if entry.value.is_empty() {
        return Ok(Step::Bump(revision));
    }
    let kv = KeyValue::decode(entry.value)?;
    let is_consistent = is_deletion
        || kv.mod_revision == revision.0
            && (1..=revision.0).contains(&kv.create_revision)
            && kv.version > 0;
    // An empty store is at revision 1, so no change has it.
    if !is_consistent || kv.key.is_empty() || revision.0 < 2 {
        return Err(damaged(format!(
            "the change at revision {revision} makes no sense"
        )));
    }
    if is_deletion {
        return Ok(Step::Change(Record::tombstone(&kv.key, revision)));
    }
    let (created, lease) = (Revision(kv.create_revision), LeaseId(kv.lease));
    let record = Record::new(&kv.key, &kv.value, created, revision, kv.version, lease);
    Ok(Step::Change(record))
}
