//! The majority's site is lost under load, and two operators take over while the survivors crash.
//!
//! The oracle knows one history. When the founder has converted its folders, the old oracle is put
//! aside and a new one follows the successor. The successor's history is then compared with the old one.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_node::machine::takeover::{
    Coordinator, Duty, Fence, Plan, PledgedNode, TakeoverOptions, TakeoverProgress,
    config_after_takeover,
};
use tidewater_node::machine::{Call, Description, PeerSession, Request, Response, Store};
use tidewater_node::{Fatal, NodeConfig, StartError};
use tidewater_state::{Change, Record};
use tidewater_storage::Query;
use tidewater_wire::{KeyRange, NodeId, Revision};

use crate::boot::Lobby;
use crate::dice::{Dice, MS, SECOND};
use crate::machine::Task;
use crate::world::World;

/// The operators' wall clock when the run began, since 1970.
const WALL_CLOCK: Duration = Duration::from_secs(1_800_000_000);
const FAULTS_LAST: Duration = Duration::from_secs(8);
const TAKEOVER_LIMIT: Duration = Duration::from_secs(40);

/// The machines that must stop because of a call that they have answered.
type Stops = Arc<Mutex<Vec<usize>>>;

/// A call to a running node, answered as the runtime does.
struct RunningCall {
    machine: usize,
    store: Arc<Store>,
    config: NodeConfig,
    /// What each node within the callee's reach says of itself, by peer URL.
    peers: Vec<(String, Description)>,
    stops: Stops,
}

impl Call for RunningCall {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        let describe = |urls: &[String]| {
            let asked = self.peers.iter().filter(|(url, _)| urls.contains(url));
            asked.map(|(_, peer)| peer.clone()).collect()
        };
        let (response, duty) = (self.store.answer_takeover(&request, &self.config, describe))
            .unwrap_or_else(|| (PeerSession::new(self.store.clone()).answer(request), None));
        match duty {
            Some(Duty::Stop(_)) => self.stops.lock().push(self.machine),
            Some(Duty::Propose(_)) => panic!("P1: a takeover gave up on a listed survivor"),
            None => {}
        }
        Ok(response)
    }
}

/// Loses some requests and some answers.
struct LossyCall(Box<dyn Call>, Dice);

impl Call for LossyCall {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        let answer = (!self.1.one_in(8)).then(|| self.0.ask(request));
        (answer.filter(|_| !self.1.one_in(8))).unwrap_or(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl World {
    pub fn take_over_from_a_lost_site(&mut self) {
        self.heal();
        self.demand("P8: a healed cluster did not serve", |world| {
            (world.machines.iter()).all(|it| it.is_whole_at(Revision(1)))
        });
        let (survivors, lost) = self.lose_a_site();
        let logs = Vec::from_iter(survivors.iter().filter_map(|it| self.machines[*it].id));
        self.excuse_history_that_no_survivor_has(&survivors);
        let plan = self.run_operators(&survivors);
        self.check_that_it_cannot_withdraw(survivors[0], &plan);
        self.demand("P9: a survivor did not catch up", |world| {
            let revision = world.oracle.revision();
            (survivors.iter()).all(|it| world.machines[*it].is_whole_at(revision))
        });
        for &index in &survivors {
            self.check_inheritance(index, &plan, &logs);
        }

        let (writer, since) = (self.dice.pick(&survivors), self.now);
        self.put_a_value(writer, false);
        self.demand("P8: the successor did not commit", |world| {
            world.machines[writer].wrote_at >= since
        });
        self.demand("P7: an inherited lease did not expire", |world| {
            world.oracle.leases() == 0
        });
        self.fence(writer, lost[0]);
        self.count("takeover: done");
    }

    /// Returns the survivors, which are a minority of the voters and the replicas, and the others.
    fn lose_a_site(&mut self) -> (Vec<usize>, Vec<usize>) {
        let (mut survivors, mut lost): (Vec<_>, Vec<_>) =
            (0..self.machines.len()).partition(|it| self.machines[*it].is_replica());
        self.dice.shuffle(&mut lost);
        let voters = self.dice.below(3).max(survivors.is_empty().into());
        self.coverage
            .add("takeover: from replicas alone", (voters == 0).into());
        survivors.extend(lost.drain(..voters));

        // The link may fail first, so that the survivors lack writes or hold uncommitted ones.
        let apart = self.dice.pick(&[Duration::ZERO, 200 * MS, 4 * SECOND]);
        let until = self.now + apart;
        self.network.0.lock().separate(&survivors, &lost, until);
        self.run_until(until);
        for &index in &lost {
            self.crash(index, true, MS);
            self.machines[index].departed = true;
        }
        self.run_until(self.now + 300 * MS);
        self.clients.stop();
        self.watchers.clear();
        (survivors, lost)
    }

    /// A survivor that has just installed a snapshot has yet to fetch the history before it.
    fn excuse_history_that_no_survivor_has(&mut self, survivors: &[usize]) {
        let running = (survivors.iter()).filter_map(|it| self.machines[*it].loaded());
        let histories = Vec::from_iter(running.map(|it| &it.store.history));
        let held = Vec::from_iter(histories.iter().flat_map(|it| it.held()));
        let gaps = histories.iter().flat_map(|it| it.gaps());
        let lost = gaps.flat_map(|gap| gap.without(&held));
        self.excused_history.extend(lost.map(|gap| gap.through));
    }

    /// Two operators run the command until both have seen it succeed. Either may be interrupted.
    fn run_operators(&mut self, survivors: &[usize]) -> Plan {
        let urls = survivors.iter().map(|it| self.machines[*it].url().into());
        let options = TakeoverOptions {
            survivors: urls.collect(),
            hold_grants: Some(2 * SECOND),
            lost_members_stopped: true,
            ..TakeoverOptions::default()
        };
        let new = || Coordinator::new(options.clone()).expect("there are survivors");
        let (mut operators, mut plans, began) = (vec![new(), new()], Vec::new(), self.now);
        while !operators.is_empty() {
            let is_faulty = self.now < began + FAULTS_LAST;
            let turn = self.dice.below(operators.len());
            if is_faulty && self.dice.one_in(10) {
                operators[turn] = new();
            }
            if is_faulty && self.dice.one_in(8) {
                let victim = self.dice.pick(survivors);
                self.strike_a_survivor(victim);
            }
            let (stops, entropy) = (Stops::default(), self.dice.number());
            let dice = RefCell::new(Dice::new(entropy));
            let dial = |url: &String| -> io::Result<Box<dyn Call>> {
                let call = self.takeover_call(url, &stops)?;
                let dice = Dice::new(dice.borrow_mut().number());
                Ok(if is_faulty {
                    Box::new(LossyCall(call, dice))
                } else {
                    call
                })
            };
            let dial_all = |urls: &[String]| urls.iter().map(dial).collect();
            match operators[turn].step(&dial_all, WALL_CLOCK + self.now, entropy) {
                Ok(TakeoverProgress::Done(plan)) => {
                    operators.remove(turn);
                    plans.push(plan);
                }
                Ok(waiting) => assert!(
                    self.now < began + TAKEOVER_LIMIT,
                    "P8: a takeover did not end: {waiting:?}"
                ),
                Err(refusal) => panic!("P8: a takeover was refused: {refusal}"),
            }
            for index in stops.lock().drain(..) {
                self.crash(index, false, 50 * MS);
            }
            let pause = self.dice.time(MS..=200 * MS);
            self.run_until(self.now + pause);
        }
        assert_eq!(plans[0], plans[1], "P9: two operators founded two clusters");
        self.heal();
        plans.remove(0)
    }

    /// A member of the successor must not start if its operator means it to rejoin the old cluster.
    fn check_that_it_cannot_withdraw(&mut self, index: usize, plan: &Plan) {
        let machine = &mut self.machines[index];
        let mut config = machine.config.clone();
        config.ignore_successor = Some(plan.successor());
        let disks = machine.volumes.disks().expect("the disk is sound");
        assert!(
            matches!(
                PledgedNode::open(&disks, &config),
                Err(Fatal::TakeoverIsCommitted(_))
            ),
            "P9: a node started in the cluster that it was told to ignore"
        );
    }

    fn strike_a_survivor(&mut self, index: usize) {
        if self.dice.one_in(3) {
            let (power_fails, down_for) = (self.dice.one_in(2), self.dice.time(MS..=SECOND / 2));
            return self.crash(index, power_fails, down_for);
        }
        let disk_operations = self.dice.below(120) as u64;
        self.machines[index].ailments.ambush = Some((Task::Start, disk_operations));
    }

    fn takeover_call(&self, url: &str, stops: &Stops) -> io::Result<Box<dyn Call>> {
        let index = self.machines.iter().position(|it| it.url() == url);
        let index = index.expect("the URL is a machine's");
        let machine = &self.machines[index];
        match (machine.loaded(), &machine.lobby) {
            (Some(process), _) => Ok(Box::new(RunningCall {
                machine: index,
                store: process.store.clone(),
                config: machine.config.clone(),
                peers: (self.machines.iter().map(|it| it.url()))
                    .filter_map(|url| Some((url.into(), self.describe(index, url)?)))
                    .collect(),
                stops: stops.clone(),
            })),
            (None, Some(lobby)) => Ok(lobby.open()),
            (None, None) => Err(io::ErrorKind::ConnectionRefused.into()),
        }
    }

    /// The first step of a start. Returns whether the node has no part in an unfinished takeover.
    pub fn finish_pledge(&mut self, index: usize, ambush: Option<u64>) -> Result<bool, Fatal> {
        let machine = &mut self.machines[index];
        let disks = machine.volumes.disks()?;
        let node = match &machine.lobby {
            Some(Lobby::Pledged(node)) => Some(node.clone()),
            _ => PledgedNode::open(&disks, &machine.config)?.map(Arc::new),
        };
        let Some(node) = node else {
            return Ok(true);
        };
        machine.volumes.crash_after(ambush);
        let (tuning, mut dice) = (machine.tuning.clone(), Dice::new(self.dice.number()));
        let is_waiting = match node.step(&tuning, |urls| self.probe(index, urls), || dice.number())
        {
            Ok(reason) => reason.is_some(),
            Err(StartError::Fatal(fatal)) => {
                self.count("takeover: the power failed as folders were changed");
                return Err(fatal);
            }
            Err(error) => panic!("machine {index} cannot take over: {error}"),
        };
        // A real node goes on answering for a moment after its last step.
        let stays = is_waiting || self.dice.one_in(2);
        let machine = &mut self.machines[index];
        machine.volumes.crash_after(None);
        machine.lobby = stays.then_some(Lobby::Pledged(node));
        Ok(!stays)
    }

    /// Call once any pledge is finished. Makes a survivor a member of the successor.
    pub fn adopt_takeover(&mut self, index: usize) -> Result<(), Fatal> {
        let machine = &mut self.machines[index];
        let config = config_after_takeover(&machine.volumes.disks()?, machine.config.clone())?;
        if config.cluster_state_existing && !machine.config.cluster_state_existing {
            machine.volumes.log_notes = Default::default();
            if self.oracle.predecessor.is_none() {
                self.oracle.begin_successor();
            }
        }
        machine.config = config;
        Ok(())
    }

    /// Compares a survivor's history with the old cluster's. `logs` are the survivors' old incarnations.
    fn check_inheritance(&mut self, index: usize, plan: &Plan, logs: &[NodeId]) {
        let store = self.process(index).store.clone();
        let old = self.oracle.predecessor.as_ref().expect("it has taken over");
        let (kept, jump) = *store.state().skipped().last().expect("it has jumped");
        assert!(jump > old.revision(), "P2: a takeover reused revisions");
        assert!(
            kept <= old.revision(),
            "P2: an uncommitted revision was kept"
        );
        let is_kept = |revision| Revision(revision) <= kept;
        assert!(
            plan.survivors.iter().all(|it| is_kept(it.revision)),
            "P3: a takeover lost a revision that a survivor had applied"
        );

        let oldest = store.history.oldest();
        assert!(
            oldest <= old.compacted().max(self.oracle.compacted()) || oldest == jump,
            "P5: a takeover dropped history"
        );
        let oldest = oldest.max(Revision(1));
        let (every_key, found) = (KeyRange::From(Bytes::new()), changes_after(&store, oldest));
        let owed = |after, through| {
            (old.changes_after(&every_key, after).map(|it| &it.record))
                .take_while(move |it| it.mod_revision() <= through)
        };
        let (before, since) = found.split_at(found.partition_point(|it| it.mod_revision() <= jump));
        assert!(
            (before.iter().map(Record::wire)).eq(owed(oldest, kept).map(Record::wire)),
            "P5: the history before a takeover differs from the old cluster's"
        );
        if oldest > kept {
            return;
        }
        let synced = logs.iter().map(|log| old.revision_synced_by(*log)).max();
        let tail = Vec::from_iter(owed(kept, synced.unwrap_or_default()));
        let is_same = |(a, b): (&Record, &&Record)| (a.key(), a.value()) == (b.key(), b.value());
        assert!(
            since.len() >= tail.len() && since.iter().zip(&tail).all(is_same),
            "P3: a takeover lost a committed write that a survivor had"
        );
        let events = [
            ("takeover: history was kept", !before.is_empty()),
            (
                "takeover: committed writes got new revisions",
                !tail.is_empty(),
            ),
            ("takeover: writes were lost", synced < Some(old.revision())),
        ];
        for (what, happened) in events {
            self.coverage.add(what, happened.into());
        }
    }

    /// A lost member returns where it cannot dial the successor. It must stop, and stay stopped.
    fn fence(&mut self, survivor: usize, returning: usize) {
        let others = Vec::from_iter((0..self.machines.len()).filter(|it| *it != returning));
        let until = self.now + TAKEOVER_LIMIT * 2;
        self.network.0.lock().separate(&[returning], &others, until);
        let machine = &mut self.machines[returning];
        (machine.departed, machine.stranger) = (false, true);
        self.wake_within(returning, Task::Start, 10 * MS);
        self.demand("P8: a lost member did not start", |world| {
            world.machines[returning].loaded().is_some()
        });

        let store = self.process(survivor).store.clone();
        let fence = Fence::load(&store).expect("the disk is sound");
        let (fence, stops) = (fence.expect("it is a survivor"), Stops::default());
        for mut call in (fence.lost_urls().iter()).flat_map(|url| self.takeover_call(url, &stops)) {
            fence.announce(&store, &mut *call);
        }
        assert_eq!(*stops.lock(), [returning], "P9: a superseded node ran on");
        self.crash(returning, true, MS);
        let before = self.machines[returning].stops;
        self.demand("P9: a superseded node started again", |world| {
            world.machines[returning].stops >= before + 2
        });
    }
}

fn changes_after(store: &Store, after: Revision) -> Vec<Record> {
    let mut query = Query {
        range: KeyRange::From(Bytes::new()),
        after,
        through: store.history.head(),
        max_bytes: usize::MAX,
        want_prev: true,
    };
    let mut records = Vec::new();
    while query.after < query.through {
        let page = store.history.read(&query).expect("the node is whole");
        query.after = page.through;
        records.extend(page.changes.into_iter().map(|Change { record, .. }| record));
    }
    records
}
