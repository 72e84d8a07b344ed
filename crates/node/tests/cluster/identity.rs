//! Founding, and folders that are not what they were.

use std::{collections::BTreeSet, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_node::{
    Fatal, Founding, NodeConfig, Role, StartError,
    machine::{Description, Disks, Enrolment, Heard, Identity, Step, Tuning, init, recover},
};
use tidewater_storage::{Entry, Log, MemDisk};
use tidewater_wire::{LogIndex, Term};

use crate::support::*;

/// Three founders that are stepped by hand.
pub struct Founders {
    pub disks: [MemDisk; 3],
    /// Whether they start with `--initial-cluster-state new`.
    are_new: bool,
    entropy: u64,
}

impl Founders {
    pub fn new() -> Self {
        Self {
            disks: [(); 3].map(|()| MemDisk::new()),
            are_new: true,
            entropy: 0,
        }
    }

    pub fn config(number: usize) -> NodeConfig {
        let urls = |number| vec![format!("http://n{number}:2380")];
        NodeConfig {
            name: number.to_string(),
            advertise_peer_urls: urls(number),
            initial_cluster: (0..3).map(|n| (n.to_string(), urls(n))).collect(),
            cluster_state_new: true,
            ..NodeConfig::default()
        }
    }

    pub fn open(&mut self, number: usize) -> Enrolment {
        let config = NodeConfig {
            cluster_state_new: self.are_new,
            ..Self::config(number)
        };
        let disks = Disks::new(self.disks[number].disk()).unwrap();
        self.entropy += 1;
        Enrolment::open(disks, &config, &Tuning::default(), self.entropy).unwrap()
    }

    pub fn describe(&mut self, numbers: &[usize]) -> Vec<Description> {
        let opened = numbers.iter().map(|number| self.open(*number));
        opened.map(|founder| founder.description()).collect()
    }

    /// Cuts a founder's power, and lets it hear the others once. Gives its lineage if it starts.
    fn step(&mut self, number: usize, running: &[usize]) -> Result<u64, String> {
        self.disks[number].power_loss(self.entropy);
        let heard = Heard {
            contacts: self.describe(running),
            diallers: Vec::new(),
            complete: true,
        };
        match self.open(number).step(&heard, self.entropy + 1000).unwrap() {
            Step::Ready(enrolled) => {
                let disks = Disks::new(self.disks[number].disk()).unwrap();
                let recovery = recover(disks, Tuning::default(), *enrolled).unwrap();
                Ok(recovery.store.membership().lineage)
            }
            Step::Waiting(reason) => Err(reason),
            Step::Unanswered(error) => panic!("{error}"),
        }
    }

    pub fn rounds(&mut self, running: &[usize]) -> Vec<Result<u64, String>> {
        let mut round = || running.iter().map(|n| self.step(*n, running)).collect();
        [(); 4].map(|()| round()).into_iter().next_back().unwrap()
    }
}

#[test]
fn a_majority_founds_nothing_and_says_whom_it_awaits() {
    for outcome in Founders::new().rounds(&[0, 1]) {
        assert!(outcome.unwrap_err().ends_with("awaited: http://n2:2380"));
    }
}

#[test]
fn empty_nodes_on_a_network_found_nothing_until_each_has_been_told_to() {
    let (mut founders, all) = (Founders::new(), [0, 1, 2]);
    founders.are_new = false;
    for number in all {
        for outcome in founders.rounds(&all) {
            assert!(outcome.unwrap_err().contains("tidewater init"));
        }
        let disks = Disks::new(founders.disks[number].disk()).unwrap();
        init(&disks, &Founders::config(number), 100 + number as u64).unwrap();
    }
    assert!(founders.rounds(&all).iter().all(Result::is_ok));
    // The volumes are not mounted.
    founders.disks.fill_with(MemDisk::new);
    assert!(founders.rounds(&all).iter().all(Result::is_err));
}

#[test]
fn empty_nodes_need_no_init_beside_a_founder_for_as_long_as_it_has_restored_data() {
    for is_emptied in [false, true] {
        let mut founders = Founders::new();
        founders.are_new = false;
        founders.disks[0] = restored_folder(&Founders::config(0));
        let mut running = [0, 1, 2].map(|number| founders.open(number));
        let restored = [running[0].description()];
        (1..3).for_each(|at| hear(&mut running[at], &restored, false, 10 + at as u64));
        if is_emptied {
            (founders.disks[0], founders.are_new) = (MemDisk::new(), true);
            running[0] = founders.open(0);
        }
        for at in (0..3).cycle().take(12) {
            let answers = running.each_ref().map(Enrolment::description);
            hear(&mut running[at], &answers, true, 100);
        }
        let founded = running.each_ref().map(|it| it.description().is_founded());
        assert_eq!(founded, [!is_emptied; 3]);
    }
}

#[test]
fn a_founder_wiped_at_any_step_leads_to_no_second_lineage() {
    let all = [0, 1, 2];
    for (steps, wiped) in (0..9).flat_map(|steps| all.map(|wiped| (steps, wiped))) {
        let mut founders = Founders::new();
        let mut outcomes: Vec<_> = (0..steps).map(|n| founders.step(n % 3, &all)).collect();
        founders.disks[wiped] = MemDisk::new();
        let last = founders.rounds(&all);
        // The wiped one may have to wait for the others to elect a leader.
        assert!(all.iter().all(|n| *n == wiped || last[*n].is_ok()));
        outcomes.extend(last);
        let mut lineages: Vec<_> = outcomes.into_iter().flatten().collect();
        lineages.dedup();
        assert_eq!(lineages.len(), 1, "{wiped} wiped after {steps} steps");
    }
}

/// Lets a founder that keeps running hear these answers.
fn hear(founder: &mut Enrolment, contacts: &[Description], complete: bool, entropy: u64) {
    let heard = Heard {
        contacts: contacts.to_vec(),
        complete,
        ..Heard::default()
    };
    founder.step(&heard, entropy).unwrap();
}

#[test]
fn empty_founders_that_have_heard_of_their_cluster_found_none_when_it_falls_silent() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let survivor = founders.describe(&[0]);
    founders.disks = [(); 3].map(|()| MemDisk::new());
    let mut running = [0, 1, 2].map(|number| founders.open(number));
    for founder in &mut running {
        hear(founder, &survivor, true, 100);
    }
    for at in (0..3).cycle().take(12) {
        let answers = running.each_ref().map(Enrolment::description);
        hear(&mut running[at], &answers, true, 100);
        assert_eq!(record_of(&running[at]), 0);
    }
    drop(running);
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
}

#[test]
fn a_cluster_that_is_founded_again_has_a_new_id_that_its_flags_still_point_to() {
    let mut founders = Founders::new();
    let [first, second] = [(); 2].map(|()| {
        founders.disks = [(); 3].map(|()| MemDisk::new());
        assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
        founders.describe(&[1]).remove(0).identity
    });
    assert_ne!(first.cluster, second.cluster);
    let mut config = Founders::config(0);
    assert!(second.may_claim(&config));
    config.cluster_token = "another".into();
    assert!(!second.may_claim(&config));
}

fn record_of(founder: &Enrolment) -> u64 {
    founder.description().identity.membership.lineage
}

/// Three running founders, the first of which has drawn a record, and their numbers.
fn draw_a_record(founders: &mut Founders) -> Vec<(usize, Enrolment)> {
    let mut running: Vec<_> = (0..3).map(|n| (n, founders.open(n))).collect();
    running.sort_by_key(|(_, founder)| founder.description().identity.id);
    for at in [2, 1, 0] {
        let answers: Vec<_> = running.iter().map(|(_, it)| it.description()).collect();
        hear(&mut running[at].1, &answers, true, 100);
    }
    assert_ne!(record_of(&running[0].1), 0);
    running
}

#[test]
fn a_founder_takes_no_record_before_it_has_listened() {
    let mut running = draw_a_record(&mut Founders::new());
    let answers: Vec<_> = running.iter().map(|(_, it)| it.description()).collect();
    for has_listened in [false, true] {
        hear(&mut running[1].1, &answers, has_listened, 101);
        assert_eq!(record_of(&running[1].1) != 0, has_listened);
    }
}

#[test]
fn no_second_record_is_drawn_while_a_founder_may_be_copying_a_wiped_ones() {
    let mut founders = Founders::new();
    let mut running = draw_a_record(&mut founders);
    let answers = |running: &[(usize, Enrolment)]| -> Vec<_> {
        running.iter().map(|(_, it)| it.description()).collect()
    };
    let (on_their_way, wiped) = (answers(&running), running[0].0);
    founders.disks[wiped] = MemDisk::new();
    running[0].1 = founders.open(wiped);
    for at in [2, 0] {
        let heard = answers(&running);
        hear(&mut running[at].1, &heard, true, 200);
    }
    hear(&mut running[1].1, &on_their_way, true, 201);
    for at in [0, 2] {
        let heard = answers(&running);
        hear(&mut running[at].1, &heard, true, 202);
    }
    assert!(running.iter().all(|(_, it)| record_of(it) == 100));
}

#[test]
fn a_member_is_restored_with_the_flags_that_it_is_served_with() {
    let dir = tempfile::tempdir().unwrap();
    let mut config = NodeConfig {
        data_dir: dir.path().into(),
        cluster_state_existing: true,
        ..Founders::config(0)
    };
    Founding::begin(&config, 1).unwrap();
    config.replica_of = Founders::config(1).advertise_peer_urls;
    assert!(Founding::begin(&config, 1).is_err());
}

#[test]
fn a_folder_that_was_restored_alone_is_refused_with_flags_that_name_others() {
    let disks = Disks::new(restored_folder(&lone_config()).disk()).unwrap();
    let opened = Enrolment::open(disks, &Founders::config(0), &Tuning::default(), 1);
    let error = opened.err().unwrap().to_string();
    assert!(error.contains("as a cluster of one"), "{error}");
}

#[test]
fn a_wiped_majority_founds_no_second_cluster() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    founders.disks[..2].fill_with(MemDisk::new);
    assert!(founders.rounds(&[0, 1]).iter().all(Result::is_err));
    assert!(founders.rounds(&[0, 1, 2])[..2].iter().all(Result::is_err));
}

#[test]
fn restored_founders_that_have_lost_their_checkpoints_do_not_pass_for_an_empty_store() {
    let mut founders = Founders::new();
    for (number, disk) in founders.disks.iter().enumerate() {
        let restored = Identity::founder(&Founders::config(number), 1).unwrap();
        restored.save(&disk.disk()).unwrap();
    }
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    for disk in founders.disks {
        let log = Log::open(Disks::new(disk.disk()).unwrap().log, Tuning::default().log);
        assert_eq!(log.unwrap().base().index.0, 1);
    }
}

#[test]
fn founders_of_which_too_few_were_restored_record_how_many_must_vote() {
    for (restored, least_voters) in [(1, 2), (2, 0), (0, 0)] {
        let mut founders = Founders::new();
        (0..restored).for_each(|n| founders.disks[n] = restored_folder(&Founders::config(n)));
        for number in [0, 1, 2].repeat(2) {
            let answers = founders.describe(&[0, 1, 2]);
            hear(&mut founders.open(number), &answers, true, 100);
        }
        for founder in founders.describe(&[0, 1, 2]) {
            let record = founder.identity.membership;
            assert_eq!((record.lineage, record.least_voters), (100, least_voters));
        }
    }
}

/// Opens the folders of the first founder, as the only one, and takes a step.
fn enrol_alone(data: &MemDisk, log: &MemDisk) -> (Disks, Result<Step, StartError>) {
    let disks = Disks {
        data: data.disk(),
        log: log.disk(),
    };
    let heard = Heard {
        complete: true,
        ..Heard::default()
    };
    let opened = Enrolment::open(disks.clone(), &lone_config(), &Tuning::default(), 1);
    (disks, opened.and_then(|mut it| it.step(&heard, 2)))
}

pub fn lone_config() -> NodeConfig {
    let mut config = Founders::config(0);
    config.initial_cluster.retain(|(name, _)| name == "0");
    config
}

#[test]
fn a_lone_founder_on_a_network_founds_once_for_each_init() {
    let config = NodeConfig {
        cluster_state_new: false,
        ..lone_config()
    };
    let heard = Heard {
        complete: true,
        ..Heard::default()
    };
    let disk = MemDisk::new();
    let disks = || Disks::new(disk.disk()).unwrap();
    let step = || {
        disk.power_loss(1);
        let mut node = Enrolment::open(disks(), &config, &Tuning::default(), 1).unwrap();
        node.step(&heard, 2).unwrap()
    };
    let is_marked = || disk.files().iter().any(|(name, _)| name == "may-found");
    assert!(matches!(step(), Step::Unanswered(why) if why.to_string().contains("tidewater init")));
    for _ in 0..2 {
        init(&disks(), &config, 3).unwrap();
    }
    assert!(is_marked());
    assert!(matches!(step(), Step::Ready(_)));
    assert!(matches!(
        init(&disks(), &config, 4),
        Err(StartError::NotEmpty(_))
    ));
    assert!(!is_marked());
}

pub fn restored_folder(config: &NodeConfig) -> MemDisk {
    let (data, restored) = (MemDisk::new(), Identity::founder(config, 1).unwrap());
    restored.save(&data.disk()).unwrap();
    data
}

#[test]
fn a_lone_founder_that_loses_its_folder_half_way_goes_on_only_if_it_was_not_restored() {
    for (data, goes_on) in [
        (MemDisk::new(), true),
        (restored_folder(&lone_config()), false),
    ] {
        let log = MemDisk::new();
        assert!(matches!(enrol_alone(&data, &log).1, Ok(Step::Ready(_))));
        // Nothing but the record is left to show what the cluster began with.
        let frames = log.files().into_iter().map(|(path, _)| path);
        for path in frames.filter(|path| !["stamp", "birthmark"].contains(&path.as_str())) {
            log.disk().remove(&path).unwrap();
        }
        let (disks, Ok(Step::Ready(enrolled))) = enrol_alone(&MemDisk::new(), &log) else {
            panic!("it has its record");
        };
        match recover(disks, Tuning::default(), *enrolled) {
            Ok(_) => assert!(goes_on, "it offers an empty store"),
            Err(StartError::Fatal(Fatal::NoPeerToRepair(_))) => assert!(!goes_on),
            Err(error) => panic!("{error}"),
        }
    }
}

/// Removes the log's stamp and spoils the frame that holds `text`, or else every frame.
fn spoil(log: &MemDisk, text: Option<&str>) {
    log.disk().remove("stamp").unwrap();
    match text.map(|text| find(log, "", text).unwrap()) {
        Some((path, at)) => log.damage(&path, at, 1),
        None => {
            let segments = log.files().into_iter().map(|(path, _)| path);
            for path in segments.filter(|path| path.ends_with(".log")) {
                log.disk().remove(&path).unwrap();
            }
        }
    }
    assert!(Log::open(log.image().disk(), Tuning::default().log).is_err());
}

#[test]
fn a_restored_folder_refuses_a_damaged_log_without_a_stamp_only_if_it_shows_use() {
    let (config, log) = (lone_config(), MemDisk::new());
    let (disks, Ok(Step::Ready(enrolled))) = enrol_alone(&MemDisk::new(), &log) else {
        panic!("a lone founder waits for nobody");
    };
    let unused = log.image();
    spoil(&unused, None);
    let step = enrol_alone(&restored_folder(&config), &unused).1;
    assert!(matches!(step, Ok(Step::Ready(_))));

    let mut used = recover(disks, Tuning::default(), *enrolled).unwrap().log;
    for (index, data) in [(1, "first write"), (2, "second write")] {
        used.append(Entry {
            index: LogIndex(index),
            term: Term(1),
            data: data.into(),
        });
        used.sync().unwrap();
    }
    spoil(&log, Some("first write"));
    let before = log.files();
    let step = enrol_alone(&restored_folder(&config), &log).1;
    assert!(matches!(step, Err(StartError::Fatal(Fatal::ForeignLog(_)))));
    assert_eq!(log.files(), before);
}

#[test]
fn a_founder_of_which_only_a_damaged_stamp_is_left_does_not_found_again() {
    let log = MemDisk::new();
    let founds = || matches!(enrol_alone(&MemDisk::new(), &log).1, Ok(Step::Ready(_)));
    assert!(founds());
    for (path, _) in log.files() {
        if path != "stamp" {
            log.disk().remove(&path).unwrap();
        }
    }
    log.damage("stamp", 24, 8);
    assert!(!founds() && !founds());
    log.disk().remove("stamp").unwrap();
    assert!(founds());
}

/// Whether a copy of the first founder waits, when the second says that `learner` awaits its vote
/// and the third is away.
fn copy_waits_beside(learner: usize) -> bool {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let id = founders.open(learner).description().incarnation;
    let mut peer = founders.open(1).description();
    let membership = &mut peer.identity.membership;
    membership.version += 1;
    let seat = membership.members.get_mut(&id).unwrap();
    (seat.learner, seat.awaits_vote) = (true, true);
    founders.disks[0] = founders.disks[0].noticed_copy();
    let heard = Heard {
        contacts: vec![peer],
        diallers: Vec::new(),
        complete: true,
    };
    matches!(founders.open(0).step(&heard, 1).unwrap(), Step::Waiting(_))
}

#[test]
fn a_copy_waits_for_a_learner_that_may_have_been_promoted() {
    assert!(copy_waits_beside(2));
}

#[test]
fn a_copy_that_may_have_been_promoted_does_not_give_up_its_incarnation_unasked() {
    assert!(copy_waits_beside(0));
}

#[test]
fn an_empty_replica_does_not_join_a_cluster_without_a_leader() {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let config = NodeConfig {
        replica_of: Founders::config(0).advertise_peer_urls,
        ..NodeConfig::default()
    };
    let disks = Disks::new(MemDisk::new().disk()).unwrap();
    let mut replica = Enrolment::open(disks, &config, &Tuning::default(), 1).unwrap();
    let heard = Heard {
        contacts: founders.describe(&[0]),
        ..Heard::default()
    };
    assert!(matches!(replica.step(&heard, 2).unwrap(), Step::Waiting(_)));
}

#[test]
fn a_damaged_identity_joins_a_cluster_without_a_leader_only_beside_a_log() {
    for has_log in [true, false] {
        let mut founders = Founders::new();
        assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
        let disk = &founders.disks[0];
        disk.damage("identity", 24, 8);
        for (path, _) in disk.files() {
            if !has_log && path.starts_with("log/") {
                disk.disk().remove(&path).unwrap();
            }
        }
        let heard = Heard {
            contacts: founders.describe(&[1]),
            ..Heard::default()
        };
        let step = founders.open(0).step(&heard, 1).unwrap();
        assert_eq!(matches!(step, Step::Ready(_)), has_log);
    }
}

/// Whether a member whose identity is damaged and whose log is gone joins through a peer that has
/// no leader, once `spoil` has had its checkpoint. The peer is its own, or of an earlier cluster.
fn joins_without_a_leader(member: &Member, is_own: bool, spoil: impl Fn(&MemDisk, &str)) -> bool {
    let disk = member.disk.image();
    let open = || {
        let disks = Disks::new(disk.disk()).unwrap();
        Enrolment::open(disks, &member.config, &member.tuning, 1).unwrap()
    };
    let mut peer = open().description();
    peer.identity.membership.lineage ^= u64::from(!is_own);
    disk.damage("identity", 24, 8);
    for (path, _) in disk.files() {
        if path.starts_with("log/") {
            disk.disk().remove(&path).unwrap();
        } else if path.ends_with(".checkpoint") {
            spoil(&disk, &path);
        }
    }
    let heard = Heard {
        contacts: vec![peer],
        ..Heard::default()
    };
    matches!(open().step(&heard, 2).unwrap(), Step::Ready(_))
}

#[tokio::test]
async fn a_cluster_without_a_leader_is_joined_only_if_the_folders_name_it() {
    let mut cluster = Cluster::start(3).await;
    cluster.fill("key", 1).await;
    let member = &mut cluster.members[0];
    member.stop().await;
    let in_a_chunk = |disk: &MemDisk, path: &str| disk.damage(path, 24, 8);
    let from_the_start = |disk: &MemDisk, path: &str| disk.damage(path, 0, 8);
    for is_own in [false, true] {
        assert_eq!(joins_without_a_leader(member, is_own, in_a_chunk), is_own);
        assert_eq!(joins_without_a_leader(member, is_own, |_, _| ()), is_own);
        assert!(!joins_without_a_leader(member, is_own, from_the_start));
    }
}

#[test]
fn a_founder_with_a_damaged_identity_does_not_join_an_earlier_cluster_without_a_leader() {
    let mut earlier = Founders::new();
    assert!(earlier.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let heard = Heard {
        contacts: earlier.describe(&[1]),
        ..Heard::default()
    };
    let mut founders = Founders::new();
    founders.disks[0] = restored_folder(&Founders::config(0));
    founders.open(0);
    founders.disks[0].damage("identity", 24, 8);
    let step = founders.open(0).step(&heard, 1).unwrap();
    assert!(matches!(step, Step::Waiting(_)));
}

fn incarnation(member: &Member) -> u64 {
    let disks = Disks::new(member.disk.image().disk()).unwrap();
    let enrolment = Enrolment::open(disks, &member.config, &member.tuning, 1);
    enrolment.unwrap().description().incarnation.0
}

#[tokio::test]
async fn a_copy_waits_for_the_originals_and_returns_as_a_new_incarnation_of_its_member() {
    let mut cluster = Cluster::start(3).await;
    let (id, before) = (cluster.node(2).id(), incarnation(&cluster.members[2]));
    let copy = cluster.members[2].disk.noticed_copy();
    cluster.members[1].stop().await;
    put(cluster.node(0), "key").await;
    for number in [0, 2] {
        cluster.members[number].stop().await;
    }
    cluster.members[2].disk = copy;
    cluster.members[1].start();
    let starting = cluster.members[2].begin();
    cluster.members[2].wait_until_listening().await;
    tokio::time::sleep(cluster.members[2].config.election_timeout * 5).await;
    assert!(!starting.is_finished() && cluster.node(1).status().health.leader.is_none());

    cluster.members[0].start();
    cluster.members[2].node = Some(starting.join().unwrap().unwrap());
    cluster.assert_holds("key", 1).await;
    assert_ne!(incarnation(&cluster.members[2]), before);
    assert_eq!(
        (cluster.node(2).id(), cluster.node(0).members().len()),
        (id, 3)
    );
}

#[tokio::test]
async fn a_cluster_moves_whole_to_new_disks() {
    for size in [1, 3] {
        let mut cluster = Cluster::start(size).await;
        put(cluster.node(0), "key").await;
        for member in &mut cluster.members {
            member.stop().await;
            member.disk = member.disk.noticed_copy();
        }
        cluster.start_all();
        cluster.accept_copies().await;
        cluster.assert_holds("key", 1).await;
    }
}

#[tokio::test]
async fn a_log_of_another_cluster_or_member_is_refused_and_left_alone() {
    let (mut ours, theirs) = (Cluster::start(3).await, Cluster::start(1).await);
    ours.members[2].stop().await;
    let member = &ours.members[2];
    for (stranger, whose) in [
        (&theirs.members[0], "cluster"),
        (&ours.members[0], "member"),
    ] {
        let stranger = stranger.disk.image();
        let before = stranger.files();
        let disks = Disks {
            data: member.disk.disk(),
            log: stranger.disk().folder("log").unwrap(),
        };
        let error = Enrolment::open(disks, &member.config, &member.tuning, 1).err();
        assert!(matches!(error, Some(StartError::Fatal(Fatal::ForeignLog(of))) if of == whose));
        assert_eq!(stranger.files(), before);
    }
}

#[tokio::test]
async fn a_member_among_strangers_stops_only_once_they_claim_it() {
    let mut ours = Cluster::start(3).await;
    let mut theirs = Cluster {
        members: ours.members.split_off(1),
    };
    for member in &mut theirs.members {
        member.stop().await;
        member.disk = MemDisk::new();
        member.config.initial_cluster.remove(0);
        member.config.cluster_token = "theirs".into();
    }
    ours.members[0].stop().await;
    theirs.start_all();
    theirs.converge().await;
    ours.members[0].start();
    let is_among_strangers = || ours.node(0).status().health.role == Role::Foreign;
    eventually("it has met the strangers", is_among_strangers).await;
    let stop = tokio::time::timeout(Duration::from_secs(1), ours.node(0).failed());
    assert!(stop.await.is_err(), "its own voters may yet dial it");

    let urls = ours.members[0].urls();
    while theirs.node(0).members().len() < 3 {
        let _ = theirs.node(0).add_member(urls.clone(), true).await;
    }
    assert!(matches!(*ours.members[0].failure().await, Fatal::Foreign));
}

/// Each founder gathers answers one by one, and acts on them later, while others restart or are wiped.
#[test]
fn founders_never_hold_two_records_however_wipes_and_answers_interleave() {
    let mut copies_from_the_wiped = 0;
    for seed in 0..2000 {
        let (mut founders, mut random) = (Founders::new(), StdRng::seed_from_u64(seed));
        // A founder takes one step before it answers anybody.
        let start = |founders: &mut Founders, number| {
            let mut founder = founders.open(number);
            hear(&mut founder, &[], false, 1);
            (founder, Vec::<Description>::new())
        };
        let mut running = [0, 1, 2].map(|number| start(&mut founders, number));
        for entropy in 1000..1200 {
            let at = random.random_range(0..3);
            let (before, gathered) = (record_of(&running[at].0), running[at].1.len());
            if random.random_ratio(1, if before == 0 { 40 } else { 4 }) {
                if random.random() {
                    founders.disks[at] = MemDisk::new();
                }
                running[at] = start(&mut founders, at);
            } else if gathered < 2 {
                let answer = running[(at + 1 + gathered) % 3].0.description();
                running[at].1.push(answer);
            } else {
                let answers = std::mem::take(&mut running[at].1);
                let holders = running.iter().filter(|it| record_of(&it.0) != 0).count();
                hear(&mut running[at].0, &answers, true, entropy);
                let is_copy = ![0, entropy].contains(&record_of(&running[at].0));
                copies_from_the_wiped += usize::from(is_copy && holders == 0);
            }
            if running.iter().any(|it| it.0.description().is_founded()) {
                break;
            }
            let mut records = BTreeSet::from(running.each_ref().map(|it| record_of(&it.0)));
            records.remove(&0);
            assert!(records.len() <= 1, "seed {seed}: {records:?}");
        }
    }
    assert!(copies_from_the_wiped > 100, "{copies_from_the_wiped}");
}
