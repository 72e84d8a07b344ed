//! Previous values that no load will ever fill must not keep history from being sealed.

use tidewater_state::{Chunk, IndexEncoder};

use super::*;

const REPLACED_AT: Revision = Revision(2);
const HEAD: Revision = Revision(3);

fn version(at: Revision) -> Record {
    Record::new(b"k", b"value", START, at, at.0, LeaseId(0))
}

fn changes(first: Record) -> Vec<Change> {
    let change = |at, prev| Change {
        record: version(at),
        prev: Some(prev),
    };
    vec![
        change(REPLACED_AT, first),
        change(HEAD, version(REPLACED_AT)),
    ]
}

fn history_with_a_stub(disk: &MemDisk) -> History {
    let mut index = IndexEncoder::default();
    index.push(&version(START));
    let chunk = Chunk::decode(&index.finish().unwrap()).unwrap();
    let history = open(disk, OPTIONS, START);
    history.append(changes(chunk.records().next().unwrap().clone()));
    history
}

/// As when only renewals were logged while the node was down.
#[test]
fn a_snapshot_of_the_same_revision_leaves_no_stub_of_the_old_state() {
    let history = history_with_a_stub(&MemDisk::new());
    history.jump(HEAD);

    let peer = open(&MemDisk::new(), OPTIONS, START);
    peer.append(changes(version(START)));
    fill_gaps(&history, &peer);
    let read = read_all(&history, query(all_keys(), START));
    assert_eq!(read.unwrap(), changes(version(START)));
}

#[test]
fn a_value_that_the_loader_gave_up_costs_only_its_own_revision() {
    let disk = MemDisk::new();
    let history = history_with_a_stub(&disk);
    history.seal_through(HEAD).unwrap();

    let (after, through) = (START, REPLACED_AT);
    assert_eq!(open(&disk, OPTIONS, HEAD).gaps(), [Gap { after, through }]);
}
