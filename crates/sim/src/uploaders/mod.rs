//! The shipping uploaders, several to one archive, while they are killed and paused, and while
//! the wall clock of one machine at a time is wrong.
//!
//! They are asynchronous, so they run on a tokio runtime whose clock moves only when all of them
//! wait. They take turns with the cluster, which stands still during theirs.

mod bucket;
mod endpoints;
mod restores;

use std::{
    cell::RefCell, future::poll_fn, pin::pin, rc::Rc, sync::Arc, task::Poll, time::Duration,
};

use futures_util::{FutureExt, future::LocalBoxFuture};
use tidewater_backup::{Archive, Clocks, Recipients, Schedule, Uploader};
use tokio::runtime::{Builder, Runtime};
use tracing::Instrument;

use self::{
    bucket::{Bucket, Luck},
    endpoints::{Endpoints, Scene},
    restores::Restores,
};
use crate::{
    dice::{Dice, MS, SECOND},
    world::{Event, World},
};

const TURN: Duration = Duration::from_millis(100);
/// Each shares the machine, and so the clock, of the node with its number.
const UPLOADERS: usize = 3;
/// How long the uploaders' faults outlast the cluster's, so that a pause can outlast `--keep`.
const FURTHER_FAULTS: Duration = Duration::from_secs(10);
/// The true time at which a run begins, since 1970.
const START_SECONDS: u64 = 1_800_000_000;

pub struct Uploaders {
    processes: [Process; UPLOADERS],
    runtime: Runtime,
    bucket: Bucket,
    scene: Rc<RefCell<Scene>>,
    schedule: Schedule,
    restores: Restores,
}

#[derive(Default)]
struct Process {
    /// It ends with the error that makes the uploader exit. `None` while the process is dead.
    work: Option<LocalBoxFuture<'static, anyhow::Error>>,
    runs_from: Duration,
}

impl Uploaders {
    fn start(&self, number: usize, dice: &mut Dice) -> LocalBoxFuture<'static, anyhow::Error> {
        let endpoints = |machine| Endpoints {
            scene: self.scene.clone(),
            luck: self.bucket.luck.clone(),
            machine,
        };
        let (scene, skew_seconds) = (self.scene.clone(), dice.pick(&[-2, 0, 0, 3600]));
        let wall_clock = move || {
            let scene = scene.borrow();
            let seconds = scene.by_clock_of(number, scene.seconds);
            Duration::from_secs(seconds.saturating_add_signed(skew_seconds))
        };
        let search = || async { Ok(Vec::new()) }.boxed_local();
        let uploader = Uploader {
            id: dice.number(),
            client: endpoints(None),
            nodes: (0..self.scene.borrow().stores.len())
                .map(Some)
                .map(endpoints)
                .collect(),
            timeout: SECOND,
            archive: Archive::in_bucket(self.bucket.clone()),
            recipients: Recipients::default(),
            schedule: self.schedule,
            clocks: Clocks::new(Box::new(wall_clock), Box::new(search)),
        };
        let work = async move {
            let Err(error) = uploader.follow().await;
            error
        };
        work.instrument(tracing::info_span!("uploader", number))
            .boxed_local()
    }

    /// Now and then steps one machine's clock, by minutes or by decades, or sets it right again.
    fn step_a_clock(&self, machines: usize) {
        let (mut scene, mut luck) = (self.scene.borrow_mut(), self.bucket.luck.lock());
        if scene.wrong_clock.is_some() {
            scene.wrong_clock.take_if(|_| luck.dice.one_in(20));
        } else if luck.strikes(40) {
            let seconds = luck.dice.size(300..=START_SECONDS - 1) as i64 * luck.dice.pick(&[-1, 1]);
            scene.wrong_clock = Some((luck.dice.below(machines), seconds));
            tracing::info!(?scene.wrong_clock, "a wall clock steps");
        }
    }

    fn take_turn(&mut self, now: Duration) {
        self.runtime.block_on(async {
            let mut end = pin!(tokio::time::sleep(TURN));
            poll_fn(|context| {
                let running = self.processes.iter_mut().filter(|it| it.runs_from <= now);
                for work in running.flat_map(|it| &mut it.work) {
                    if let Poll::Ready(error) = work.poll_unpin(context) {
                        panic!("an uploader exited: {error:#}");
                    }
                }
                end.poll_unpin(context)
            })
            .await;
        });
    }
}

impl World {
    pub fn start_uploaders(&mut self) {
        let luck = Luck {
            dice: Dice::new(self.dice.number()),
            has_faults: true,
        };
        let bucket = Bucket {
            objects: Arc::default(),
            reads: Arc::default(),
            garbled: Arc::default(),
            luck: Arc::new(luck.into()),
        };
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build();
        self.uploaders = Some(Uploaders {
            processes: Default::default(),
            runtime: runtime.expect("it needs no resources"),
            restores: Restores::new(bucket.objects.clone()),
            bucket,
            scene: Rc::default(),
            schedule: Schedule {
                interval: self.dice.time(100 * MS..=400 * MS),
                full_interval: self.dice.pick(&[1, 2, 4]) * SECOND,
                keep: Some(self.dice.pick(&[2, 3, 6]) * SECOND),
            },
        });
        self.schedule(self.now, Event::Upload);
    }

    pub fn run_uploaders(&mut self) {
        self.schedule(self.now + TURN, Event::Upload);
        let leader = self.leader();
        let uploaders = self.uploaders.as_mut().expect("they were started");
        uploaders.scene.borrow_mut().leader = leader;
        uploaders.step_a_clock(self.machines.len());
        let serving = self.machines.iter().map(|machine| {
            let process = machine.loaded().filter(|_| machine.is_serving());
            process.map(|process| process.store.clone())
        });
        uploaders
            .scene
            .borrow_mut()
            .advance(START_SECONDS + self.now.as_secs(), serving.collect());
        for number in 0..UPLOADERS {
            let process = &mut uploaders.processes[number];
            if self.now < process.runs_from {
                continue;
            }
            if process.work.is_none() {
                uploaders.processes[number].work = Some(uploaders.start(number, &mut self.dice));
            } else if uploaders.bucket.luck.lock().strikes(40) {
                let is_killed = process.work.take_if(|_| self.dice.one_in(3)).is_some();
                process.runs_from = self.now + self.dice.time(500 * MS..=16 * SECOND);
                tracing::info!(number, is_killed, until = ?process.runs_from, "an uploader stops");
            }
        }
        uploaders.take_turn(self.now);

        let mut scene = uploaders.scene.borrow_mut();
        // A node that crashes must be the last holder of its store.
        scene.stores.clear();
        let keep_seconds = uploaders.schedule.keep.unwrap_or_default().as_secs();
        let oldest = scene.seconds.saturating_sub(keep_seconds);
        uploaders
            .restores
            .note_reads(uploaders.bucket.reads.lock().drain(..), oldest);
        uploaders
            .restores
            .check(&mut scene, oldest, &mut self.coverage);
        if uploaders.bucket.luck.lock().strikes(50) {
            uploaders
                .restores
                .rot(&scene, &mut self.dice, &mut self.coverage);
        }
    }

    /// Once the faults end, the archive must reach the present, and all that is in it must be pruned in time.
    pub fn demand_a_current_archive(&mut self) {
        self.heal();
        self.run_until(self.now + FURTHER_FAULTS);
        if self.dice.one_in(2) {
            let uploaders = self.uploaders.as_ref().expect("they were started");
            uploaders.scene.borrow_mut().nodes_keep_true_time = true;
            self.take_over_from_a_lost_site();
        }
        let uploaders = self.uploaders.as_mut().expect("they were started");
        uploaders.bucket.luck.lock().has_faults = false;
        uploaders.processes[0].runs_from = self.now;
        let healed_seconds = START_SECONDS + self.now.as_secs();
        self.demand("the backup did not reach the present", |world| {
            world.restores().promised.last() > Some(&healed_seconds)
        });
        let objects = |world: &Self| {
            ["log", "full", "sums"]
                .map(|folder| world.restores().list(folder))
                .concat()
        };
        let old = objects(self);
        self.demand("old objects were not pruned", |world| {
            !objects(world).iter().any(|path| old.contains(path))
        });
        let handovers = self.restores().list("successors").len() as u64;
        self.coverage
            .add("uploader: went on after a takeover", handovers);
    }

    fn restores(&self) -> &Restores {
        &self.uploaders.as_ref().expect("they were started").restores
    }
}
