//! The applier with a real pool of threads and the shipped batch sizes, beside a reader.

use std::{collections::BTreeSet, thread, time::Duration};

use tidewater_node::{ApplyPool, machine::Tuning};
use tidewater_state::{BatchSizes, ParallelWriter};
use tidewater_wire::Revision;

use crate::{
    manual::Manual,
    support::{grant_op, leased_put_op},
};

const LEASES_PER_ENTRY: i64 = 1000;

/// Starts and ends crowds. Returns the hash, the replay work and the revision after each entry.
fn play(mut node: Manual, threads: usize) -> Vec<(u64, u64, Revision)> {
    let pool = ApplyPool::around_this_thread(threads);
    node.applier = (node.applier).with_workers(ParallelWriter::new(pool, BatchSizes::default()));
    let apply_entry = |number: i64| {
        let leases = (1..=LEASES_PER_ENTRY).map(|lease| number * LEASES_PER_ENTRY + lease);
        let mut entry = node.entry(leases.flat_map(|lease| {
            let key = move |part: i64| format!("/{part}/{}", lease * 7919 % (2001 + 1000 * part));
            let puts = (0..4).map(move |part| leased_put_op(&key(part), lease));
            [grant_op(lease, 2)].into_iter().chain(puts)
        }));
        entry.advance = Duration::from_secs(1);
        (node
            .applier
            .apply(entry, &mut Vec::new(), Duration::default, || ()))
        .unwrap();
        let state = node.store.state();
        (state.hash(), node.store.apply.work(), state.revision())
    };
    (1..=8).map(apply_entry).collect()
}

#[tokio::test]
async fn four_threads_show_readers_only_states_that_one_thread_goes_through() {
    let seed = Manual::filled(1).await;
    let [serial, parallel] = [(); 2].map(|()| Manual::open(seed.disk.image(), Tuning::default()));
    let stores = [&serial, &parallel].map(|node| node.store.clone());
    stores.iter().for_each(|store| store.load_all().unwrap());
    let first = stores[0].state().revision();
    let expected = thread::spawn(|| play(serial, 1)).join().unwrap();

    let (applying, mut seen) = (thread::spawn(|| play(parallel, 4)), BTreeSet::new());
    let mut is_running = true;
    while is_running {
        is_running = !applying.is_finished();
        let (state, history) = (stores[1].state(), &*stores[1].history);
        assert!(state.revision() == first || state.revision() == history.head());
        seen.insert((
            state.revision(),
            state.hash_keys(Revision(0), history).unwrap(),
        ));
    }
    assert_eq!(applying.join().unwrap(), expected);
    assert!(stores[1].state().lease_count() <= 4 * LEASES_PER_ENTRY as usize);
    // Each node undoes its own history back to what the reader saw.
    for (revision, hash) in seen {
        for store in &stores {
            assert_eq!(store.state().hash_keys(revision, &*store.history), Ok(hash));
        }
    }
}
