//! History whose work is spread over several threads.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::*;

#[test]
fn a_crash_between_the_two_seals_of_a_pair_loses_nothing() {
    static PAIRS: AtomicUsize = AtomicUsize::new(0);
    let options = HistoryOptions {
        run_both: Some(|earlier, later| {
            PAIRS.fetch_add(1, Relaxed);
            later();
            earlier();
        }),
        ..OPTIONS
    };
    for seed in 0..40 {
        let (mut model, disk, mut checkpoint) = (Model::new(seed, 300), MemDisk::new(), START);
        for _ in 0..4 {
            let history = open(&disk, options, checkpoint);
            assert_eq!(history.gaps(), [], "seed {seed}");
            model.check(&history, START);
            history.append(model.answer(&query(all_keys(), checkpoint)));

            disk.crash_after(Some(model.rng.random_range(0..60)));
            while history.maintain(seconds(0)).is_ok() {
                history.append(model.write(300));
                if model.rng.random_bool(0.5) && history.seal_through(model.head).is_ok() {
                    checkpoint = model.head;
                }
            }
            model.check(&history, START);
            drop(history);
            disk.power_loss(model.rng.random());
        }
    }
    assert!(PAIRS.load(Relaxed) > 100);
}

#[test]
fn a_reader_misses_nothing_while_other_threads_index_free_and_seal_in_pairs() {
    let options = HistoryOptions {
        run_both: Some(|earlier, later| {
            std::thread::scope(|scope| {
                scope.spawn(later);
                earlier();
            });
        }),
        ..OPTIONS
    };
    let mut model = Model::new(1, 300);
    let groups: Vec<_> = (0..40).map(|_| model.write(300)).collect();
    let disk = MemDisk::new();
    let (history, head) = (&open(&disk, options, START), model.head);
    history.delegate_tail();
    let jobs: [fn(&History); 3] = [
        |history| history.maintain(seconds(0)).unwrap(),
        |history| history.index(seconds(0)),
        History::free_retired,
    ];
    let mut seen = Vec::new();
    std::thread::scope(|scope| {
        for job in jobs {
            scope.spawn(move || {
                while history.head() < head {
                    job(history);
                    std::thread::yield_now();
                }
            });
        }
        for group in groups {
            let before = history.head();
            history.append(group);
            seen.push(read_all(history, query(all_keys(), before)));
        }
    });
    let whole = query(all_keys(), START);
    assert!(
        seen.into_iter()
            .flat_map(Result::unwrap)
            .eq(model.answer(&whole))
    );
    history.seal_through(head).unwrap();
    history.index(seconds(0));
    assert!(
        history.read_recent(&whole).is_none(),
        "old runs stay in memory"
    );
    let reopened = open(&disk, options, head);
    assert!(read_all(&reopened, whole.clone()).unwrap() == model.answer(&whole));
}
