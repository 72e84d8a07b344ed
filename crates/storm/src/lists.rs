//! A running fleet in which every instance needs one long list, and repeats it until it comes in time.
//!
//! One resource of one node is short. The shipping [`Gate`] decides which calls get at it.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_flow::{
    Ticket,
    long_work::{Gate, Lane, Seniority, patience, reply_weight},
};

use crate::setting::MS;

const STEP: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// Replies of this many bytes share it equally.
    Link(usize),
    /// It takes the reads in order, and does not drop the one that it has begun.
    Worker,
}

#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub shortage: Shortage,
    pub instances: u32,
    /// What one list takes of the resource. The instances ask twice as fast as that allows.
    pub work: Duration,
    pub deadline: Duration,
    /// Each deadline is that of a new process, as in a loop around `etcdctl`.
    pub dials_anew: bool,
    pub has_gate: bool,
}

#[derive(Clone, Copy)]
enum Stage {
    /// Until then. A refused call is repeated within its deadline, as by etcd's Go client.
    Resting(Duration),
    Waiting(Duration, Ticket),
    UnderWay,
    Up,
}

struct Instance {
    stage: Stage,
    gives_up: Duration,
    seniority: Seniority,
}

struct World {
    setting: Setting,
    epoch: Instant,
    now: Duration,
    random: Xoshiro256PlusPlus,
    gate: Gate<usize>,
    weight: usize,
    instances: Vec<Instance>,
    /// Whom each list is for, unless they have left, and the work that it still needs.
    under_way: VecDeque<(Option<usize>, Duration)>,
}

/// How many instances have their list after this `time`.
pub fn play(setting: Setting, time: Duration) -> usize {
    let epoch = Instant::now();
    let (gate, weight) = match setting.shortage {
        _ if !setting.has_gate => (Gate::new(1, 1, epoch), 0),
        Shortage::Link(bytes) => (
            Gate::for_replies(Lane::Usual, epoch),
            reply_weight(bytes).unwrap_or(0),
        ),
        Shortage::Worker => (Gate::for_reads(1, epoch), 1),
    };
    let instances = (0..setting.instances).map(|id| Instance {
        stage: Stage::Resting(setting.work * id / 2),
        gives_up: Duration::ZERO,
        seniority: Seniority::default(),
    });
    let mut world = World {
        setting,
        epoch,
        now: Duration::ZERO,
        random: Xoshiro256PlusPlus::seed_from_u64(1),
        gate,
        weight,
        instances: instances.collect(),
        under_way: VecDeque::new(),
    };
    while world.now < time {
        (0..world.instances.len()).for_each(|id| world.act(id));
        world.work();
        world.now += STEP;
    }
    let stages = world.instances.iter().map(|it| it.stage);
    stages.filter(|it| matches!(it, Stage::Up)).count()
}

impl World {
    fn act(&mut self, id: usize) {
        let instance = &self.instances[id];
        match instance.stage {
            Stage::Resting(until) if self.now >= until => return self.call(id),
            Stage::Waiting(until, ticket) if self.now >= until => assert!(self.gate.leave(ticket)),
            Stage::UnderWay if self.now >= instance.gives_up => self.abandon(id),
            _ => return,
        }
        let rest = self.random.random_range(50..300) * MS;
        self.instances[id].stage = Stage::Resting(self.now + rest);
    }

    fn call(&mut self, id: usize) {
        let (instance, now) = (&mut self.instances[id], self.epoch + self.now);
        if self.now >= instance.gives_up {
            instance.gives_up = self.now + self.setting.deadline;
            if self.setting.dials_anew {
                instance.seniority = Seniority::default();
            }
        }
        if self.gate.try_begin(self.weight, now) {
            return self.begin(id);
        }
        let left = instance.gives_up - self.now;
        let ticket = (self.gate).join(id, self.weight, left, &mut instance.seniority, now);
        instance.stage = Stage::Waiting(self.now + patience(left), ticket);
    }

    fn begin(&mut self, id: usize) {
        let instance = &mut self.instances[id];
        (instance.stage, instance.seniority) = (Stage::UnderWay, Seniority::default());
        self.under_way.push_back((Some(id), self.setting.work));
    }

    fn abandon(&mut self, id: usize) {
        if self.setting.shortage == Shortage::Worker {
            self.under_way[0].0.take_if(|caller| *caller == id);
        }
        self.under_way.retain(|&(caller, _)| caller != Some(id));
        self.gate.end(self.weight, false, self.epoch + self.now);
    }

    fn work(&mut self) {
        let now = self.epoch + self.now;
        let sharers = match self.setting.shortage {
            Shortage::Link(_) => self.under_way.len(),
            Shortage::Worker => 1,
        };
        for (caller, work) in self.under_way.iter_mut().take(sharers) {
            *work = work.saturating_sub(STEP / sharers as u32);
            if let Some(id) = caller.filter(|_| work.is_zero()) {
                self.instances[id].stage = Stage::Up;
                self.gate.end(self.weight, true, now);
            }
        }
        self.under_way.retain(|(_, work)| !work.is_zero());
        while let Some(id) = self.gate.next(now) {
            self.begin(id);
        }
    }
}
