//! Stands in for the threads of parallel apply: the jobs of each batch run in a random order.
//!
//! The oracle applies the same entries one command at a time, and every node's hash is compared with
//! the oracle's after each entry.

use std::cell::RefCell;

use tidewater_state::{BatchSizes, Job, NoWorkers, ParallelWriter, Workers};

use crate::dice::Dice;

struct ShuffledWorkers {
    threads: usize,
    dice: RefCell<Dice>,
}

/// Each start of a node has its own number of threads, and sizes that a few keys reach.
pub fn shuffled_workers(seed: u64) -> ParallelWriter {
    let mut dice = Dice::new(seed);
    let sizes = BatchSizes {
        min_keys: dice.pick(&[1, 1, 2, 4]),
        max_keys: dice.size(4..=256) as usize,
        job_keys: 1,
    };
    let threads = dice.pick(&[1, 2, 4, 8]);
    ParallelWriter::new(
        ShuffledWorkers {
            threads,
            dice: dice.into(),
        },
        sizes,
    )
}

impl Workers for ShuffledWorkers {
    fn threads(&self) -> usize {
        self.threads
    }

    fn run(&self, mut jobs: Vec<Job<'_>>) {
        self.dice.borrow_mut().shuffle(&mut jobs);
        NoWorkers.run(jobs);
    }
}
