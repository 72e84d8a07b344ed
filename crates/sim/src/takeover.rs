//! The majority's site is lost under load, and two operators take over while the survivors crash.
//!
//! In the scenario `takeover` the [old site](crate::old_site) mostly returns, at any step, and the hold is
//! the default one. Exactly one of the two clusters must serve in the end.
//!
//! The oracle knows one history. When the founder has converted its folders, the old oracle is put
//! aside and a new one follows the successor. The successor's history is then compared with the old one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_node::machine::takeover::{
    Coordinator, Duty, Fence, Plan, PledgedNode, TakeoverOptions, TakeoverProgress,
    config_after_takeover,
};
use tidewater_node::machine::{
    Backfiller, Call, Description, PeerSession, Request, Response, Store,
};
use tidewater_node::{Fatal, NodeConfig, StartError};
use tidewater_state::{Change, Record};
use tidewater_storage::Query;
use tidewater_wire::{KeyRange, LeaseId, NodeId, Revision};

use crate::Scenario;
use crate::boot::Lobby;
use crate::dice::{Dice, MS, SECOND};
use crate::machine::Task;
use crate::world::World;

/// The operators' wall clock when the run began, since 1970.
const WALL_CLOCK: Duration = Duration::from_secs(1_800_000_000);
const FAULTS_LAST: Duration = Duration::from_secs(8);
const LONG_TTL: Duration = Duration::from_secs(75);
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

struct Lender(PeerSession);

impl Call for Lender {
    fn ask(&mut self, request: Request) -> io::Result<Response> {
        Ok(self.0.answer(request))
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
        let long_lock =
            (self.scenario == Scenario::Takeover).then(|| self.lock_just_before_the_loss());
        let (survivors, lost) = self.lose_a_site();
        let logs = Vec::from_iter(survivors.iter().filter_map(|it| self.machines[*it].id));
        self.excuse_history_that_no_survivor_has(&survivors);
        let mut unopened_at = self.now;
        let mut plan = self.run_operators(&survivors, &mut unopened_at);
        if plan.is_none() {
            self.run_until(self.now + 3 * SECOND);
            if !self.has_opened(&survivors) {
                return self.demand_that_the_old_cluster_goes_on(&survivors);
            }
            plan = self.run_operators(&survivors, &mut unopened_at);
        }
        let plan = plan.expect("P8: a takeover that had opened could not be finished");
        if let Some(returns_at) = self.old_site.returns_at {
            self.run_until(returns_at.max(self.now));
        }
        self.heal();
        if self.old_site.returns_at.is_some() {
            let caller = self.dice.pick(&survivors);
            self.fence(caller, &lost);
        }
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
        if let Some((lease, ttl)) = long_lock {
            self.wait_out_the_hold(
                writer,
                self.was_synced(lease, &logs).then_some(unopened_at + ttl),
            );
            self.demand_a_holder_in_the_successor();
            self.run_until(self.now + ttl);
        }
        self.demand("P7: an inherited lease did not expire", |world| {
            (world.machines[writer].loaded()).is_some_and(|it| it.store.state().lease_count() == 0)
        });
        if self.old_site.returns_at.is_none() {
            self.bring_back_out_of_reach(lost[0]);
            self.fence(writer, &lost[..1]);
        }
        self.count("takeover: done");
    }

    /// Takes a lock whose TTL is longer than the least hold. The survivors may have it only in their tails.
    fn lock_just_before_the_loss(&mut self) -> (LeaseId, Duration) {
        let machine = self.pick_server().expect("the cluster serves");
        let lease = self.take_a_long_lock(machine, LONG_TTL.as_secs() as i64);
        let latency = self.network.0.lock().latency;
        let moment = self.dice.time(MS..=10 * MS + latency * 10);
        self.run_until(self.now + moment);
        (lease, LONG_TTL)
    }

    /// Whether the old cluster committed a key under `lease` that one of `logs` had.
    fn was_synced(&self, lease: LeaseId, logs: &[NodeId]) -> bool {
        let old = self.oracle.predecessor.as_ref().expect("it has taken over");
        let every_key = KeyRange::From(Bytes::new());
        let mut synced = logs.iter().map(|log| old.revision_synced_by(*log));
        synced.any(|at| old.records_at(&every_key, at).any(|it| it.lease() == lease))
    }

    /// The old site may have renewed a lock up to the opening, and so until `held_until`.
    fn wait_out_the_hold(&mut self, index: usize, held_until: Option<Duration>) {
        let deadline = self.now + 2 * LONG_TTL;
        while !self.process(index).store.state().grants_held().is_zero() {
            assert!(self.now < deadline, "P8: a takeover's hold did not end");
            self.run_until(self.now + SECOND / 2);
        }
        assert!(
            held_until <= Some(self.now),
            "P6: a takeover's hold ended beside a known holder"
        );
        self.coverage.add(
            "takeover: a known holder was waited out",
            held_until.is_some().into(),
        );
    }

    /// Whether a running survivor shows that the founder has opened.
    fn has_opened(&self, survivors: &[usize]) -> bool {
        let mut running = survivors
            .iter()
            .filter_map(|it| self.machines[*it].loaded());
        self.oracle.predecessor.is_some() && running.any(|it| !it.store.view.is_unopened())
    }

    fn demand_that_the_old_cluster_goes_on(&mut self, survivors: &[usize]) {
        let (since, lost) = (self.now, self.old_site.machines.clone());
        self.demand(
            "P8: a takeover that never opened stopped the old cluster",
            |world| {
                lost.iter().all(|it| world.machines[*it].is_serving())
                    && world.machines.iter().any(|it| it.wrote_at > since)
            },
        );
        assert!(
            !self.has_opened(survivors),
            "P9: a founder opened beside a cluster that served"
        );
        self.count("takeover: the old cluster went on");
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
        self.old_site.machines.clone_from(&lost);
        if self.scenario == Scenario::Takeover && !self.dice.one_in(4) {
            self.lose_the_old_site_for_a_while(&survivors);
        } else {
            for &index in &lost {
                self.crash(index, true, MS);
                self.machines[index].departed = true;
            }
        }
        self.run_until(self.now + 300 * MS);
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

    /// Two operators run the command until both have seen it succeed. Either may be interrupted. They
    /// give up if the old site returns first. `unopened_at` is the last time before the founder started.
    fn run_operators(&mut self, survivors: &[usize], unopened_at: &mut Duration) -> Option<Plan> {
        let urls = survivors.iter().map(|it| self.machines[*it].url().into());
        let options = TakeoverOptions {
            survivors: urls.collect(),
            hold_grants: (self.scenario != Scenario::Takeover).then_some(2 * SECOND),
            is_rehearsal: Some(false),
            ..TakeoverOptions::default()
        };
        let new = || Coordinator::new(options.clone()).expect("there are survivors");
        let (mut operators, mut plans, began) = (vec![new(), new()], Vec::new(), self.now);
        while !operators.is_empty() {
            let is_faulty = self.now < began + FAULTS_LAST;
            if self.oracle.predecessor.is_none() {
                *unopened_at = self.now;
            }
            self.check_that_most_survivors_get_each_write(survivors);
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
                let is_lost = |it: &usize| self.machines[*it].url() == url;
                if self.old_site.machines.iter().any(is_lost) && !self.has_the_old_site_returned() {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                let call = self.takeover_call(url, &stops)?;
                let dice = Dice::new(dice.borrow_mut().number());
                Ok(if is_faulty {
                    Box::new(LossyCall(call, dice))
                } else {
                    call
                })
            };
            let dial_all = |urls: &[String]| urls.iter().map(dial).collect();
            let step = operators[turn].step(&dial_all, WALL_CLOCK + self.now, entropy);
            for index in stops.lock().drain(..) {
                self.crash(index, false, 50 * MS);
            }
            let is_stuck = step.is_err() || self.now >= began + TAKEOVER_LIMIT;
            if is_stuck && self.has_the_old_site_returned() {
                self.heal();
                return None;
            }
            match step {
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
            let pause = self.dice.time(MS..=200 * MS);
            self.run_until(self.now + pause);
        }
        assert_eq!(plans[0], plans[1], "P9: two operators founded two clusters");
        plans.pop()
    }

    fn check_that_most_survivors_get_each_write(&self, survivors: &[usize]) {
        let serves = survivors.iter().any(|it| self.machines[*it].is_serving());
        assert!(
            !(serves && self.oracle.predecessor.is_some())
                || 2 * self.oracle.membership.majority() > survivors.len(),
            "P1: a successor served while too few survivors voted"
        );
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

    fn lent_store(&self, urls: &[String]) -> Option<Arc<Store>> {
        match &self.machines.iter().find(|it| it.url() == urls[0])?.lobby {
            Some(Lobby::Pledged(node)) => node.lent_store(),
            _ => None,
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
        let probe = |urls: &[String]| self.probe(index, urls);
        // A real founder keeps asking a lender that is not ready. This one gives up its step, and repeats it.
        let awaits_lender = Cell::new(false);
        let borrow = |store: &Store, lenders: Vec<Vec<String>>| {
            let mut is_one_absent = false;
            for urls in lenders {
                match self.lent_store(&urls) {
                    Some(lent) => {
                        let call = Box::new(Lender(PeerSession::new(lent)));
                        Backfiller::borrow(store, call, || true)?;
                    }
                    None => is_one_absent = true,
                }
            }
            awaits_lender.set(is_one_absent && !store.history.gaps().is_empty());
            match awaits_lender.get() {
                true => Err(Fatal::NoPeerToRepair("a lender is not ready".into())),
                false => Ok(()),
            }
        };
        let is_waiting = match node.step(&tuning, probe, borrow, || dice.number()) {
            Err(_) if awaits_lender.get() => true,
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
                self.leave_the_old_site();
            }
        }
        self.machines[index].config = config;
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
            oldest <= old.compacted().max(self.oracle.compacted()),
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
        let synced = logs.iter().map(|log| old.revision_synced_by(*log)).max();
        self.check_inherited_keys(kept, jump, synced.unwrap_or_default().max(kept));
        if oldest > kept {
            return self.count("takeover: all history was dropped");
        }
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

    /// The successor must begin with the old keys as of `synced`, apart from the changes of entries that
    /// were not committed. This needs no history. Revisions after `kept` were moved past `jump`.
    fn check_inherited_keys(&self, kept: Revision, jump: Revision, synced: Revision) {
        let old = self.oracle.predecessor.as_ref().expect("it has taken over");
        let (first, every_key) = (&self.oracle.first_state, KeyRange::From(Bytes::new()));
        let moved = |it: Revision| Revision(it.0 + if it > kept { jump.0 - kept.0 } else { 0 });
        let recreated = first.records(&every_key).filter(|it| it.lease().0 != 0);
        let tail_end = (recreated.map(|it| it.create_revision().previous()))
            .fold(first.revision(), Revision::min);
        assert!(
            tail_end >= moved(synced),
            "P3: a takeover lost a committed write that a survivor had"
        );
        let has_later_changes = tail_end > moved(synced).max(jump);
        for owed in old.records_at(&every_key, synced) {
            let is_current = |found: &Record| {
                found.mod_revision() > moved(synced)
                    || found.mod_revision() == moved(owed.mod_revision())
            };
            assert!(
                first.get(owed.key()).map_or(has_later_changes, is_current),
                "P3: a takeover lost a key that a survivor had"
            );
        }
    }

    /// A lost member returns where it cannot dial the successor.
    fn bring_back_out_of_reach(&mut self, returning: usize) {
        let others = Vec::from_iter((0..self.machines.len()).filter(|it| *it != returning));
        let until = self.now + TAKEOVER_LIMIT * 2;
        self.network.0.lock().separate(&[returning], &others, until);
        let machine = &mut self.machines[returning];
        (machine.departed, machine.stranger) = (false, true);
        self.wake_within(returning, Task::Start, 10 * MS);
    }

    /// The `returned` members get the calls of `survivor`. They must stop, and stay stopped.
    fn fence(&mut self, survivor: usize, returned: &[usize]) {
        let store = self.process(survivor).store.clone();
        let fence = Fence::load(&store).expect("the disk is sound");
        let (fence, stops) = (fence.expect("it is a survivor"), Stops::default());
        let before = Vec::from_iter(self.machines.iter().map(|it| it.stops));
        let deadline = self.now + TAKEOVER_LIMIT;
        while returned
            .iter()
            .any(|it| self.machines[*it].stops < before[*it] + 2)
        {
            assert!(self.now < deadline, "P9: a superseded node started again");
            let mut running = returned.to_vec();
            running.retain(|it| self.machines[*it].loaded().is_some());
            for mut call in
                (fence.lost_urls().iter()).flat_map(|url| self.takeover_call(url, &stops))
            {
                fence.announce(&store, &mut *call, true);
            }
            let stopped = std::mem::take(&mut *stops.lock());
            assert_eq!(
                BTreeSet::from_iter(&stopped),
                BTreeSet::from_iter(&running),
                "P9: a superseded node ran on"
            );
            stopped.into_iter().for_each(|it| self.crash(it, true, MS));
            self.run_until(self.now + 100 * MS);
        }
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
