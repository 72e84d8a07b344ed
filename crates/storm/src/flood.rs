//! Replicas whose clients write as fast as the shipping credit lets them.

use std::{collections::VecDeque, time::Instant};

use tidewater_flow::{
    credit::{self, Credit, Grant, Loan},
    fair_queue::{self, FairQueue, Flow},
};

use crate::{
    Setting,
    setting::NODES,
    world::{Event, World},
};

const WRITE: u64 = 16 << 10;
/// Writes that each replica's clients have under way.
const CALLS: usize = 256;

pub struct Replica {
    credit: Credit,
    queue: FairQueue<()>,
    flow: Flow,
    calls: usize,
    loans: VecDeque<(Loan, usize)>,
}

impl Replica {
    pub fn new(setting: &Setting, tuning: credit::Tuning, now: Instant) -> Self {
        let mut credit = Credit::new(tuning, now);
        credit.set_grant(Grant {
            nodes: (NODES + setting.flooding_replicas) as u32,
            ..Grant::default()
        });
        Self {
            credit,
            queue: FairQueue::new(fair_queue::Tuning::DEFAULT),
            flow: Flow::default(),
            calls: 0,
            loans: VecDeque::new(),
        }
    }
}

impl World {
    pub fn flood(&mut self, index: usize) {
        let now = self.instant();
        loop {
            let replica = &mut self.replicas[index];
            while replica.calls < CALLS && replica.queue.push(&replica.flow, (), WRITE, now).is_ok()
            {
                replica.calls += 1;
            }
            let Some((loan, writes)) = replica.credit.take_round(0, &mut replica.queue, now) else {
                return;
            };
            replica.loans.push_back((loan, writes.len()));
            let committed = self.append(WRITE * writes.len() as u64);
            let applied = committed + 2 * self.setting.round_trip;
            self.at(applied, Event::FloodApplied(index));
        }
    }

    pub fn repay(&mut self, index: usize) {
        let now = self.instant();
        let replica = &mut self.replicas[index];
        let (loan, writes) = replica.loans.pop_front().expect("one is out");
        replica.credit.repay(loan, now);
        replica.calls -= writes;
        self.flood(index);
    }
}
