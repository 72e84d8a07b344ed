//! Logs that may be older than the one that their node last ran with.

use tidewater_node::machine::{
    self, Description, Disks, Enrolment, Heard, Identity, Recovery, Salvaged, Stage, StartStep,
    Startup, Step,
};
use tidewater_storage::{Disk, HardState, Log, MemDisk};

use crate::support::*;

fn disks(member: &Member) -> Disks {
    Disks::new(member.disk.disk()).unwrap()
}

fn open(member: &Member) -> Enrolment {
    Enrolment::open(disks(member), &member.config, &member.tuning, 1).unwrap()
}

/// What the stopped member would tell its peers as it starts.
fn answer(member: &Member) -> Description {
    let answer = Description::decode(&open(member).description().encode()).unwrap();
    Description { run: 0, ..answer }
}

/// Starts the member without its threads. The error says what it waits for.
fn recover(member: &Member, answers: Vec<Description>) -> Result<Recovery, String> {
    let heard = Heard {
        contacts: answers,
        complete: true,
        ..Heard::default()
    };
    match open(member).step(&heard, 2).unwrap() {
        Step::Ready(enrolled) => {
            Ok(machine::recover(disks(member), member.tuning.clone(), *enrolled).unwrap())
        }
        Step::Waiting(reason) => Err(reason),
        Step::Unanswered(error) => panic!("{error}"),
    }
}

fn salvage(disks: Disks) -> Salvaged {
    machine::salvage_what_is_intact(disks).unwrap()
}

fn set_format(member: &Member, format: u8) {
    let mut identity = Identity::load(&member.disk.disk()).unwrap().unwrap();
    identity.membership.format = format;
    identity.save(&member.disk.disk()).unwrap();
}

/// Rolls the log back to that of an `old` image, in place, so that it does not show as a copy.
pub fn roll_back_log(disk: &MemDisk, old: &MemDisk) {
    let stays = ["log/birthmark", "log/log-moves"];
    let old = old.image();
    stays.iter().for_each(|path| old.remove(path).unwrap());
    for (path, _) in disk.files() {
        if path.starts_with("log/") && !stays.contains(&path.as_str()) {
            disk.remove(&path).unwrap();
        }
    }
    copy_files(&old, "log/", disk, "log/");
}

fn contents(disk: &MemDisk) -> Vec<(String, Vec<u8>)> {
    let read = |(path, size): (String, u64)| {
        let bytes = disk.open(&path).unwrap().read(0, size as usize).unwrap();
        (path, bytes)
    };
    disk.files().into_iter().map(read).collect()
}

/// Stopped voters with folders of that `format`. The logs of the first `outrun` end before their
/// checkpoints. The folders keep their count of moves, as those of a downgraded node do.
async fn with_outrun_logs(voters: usize, outrun: usize, format: u8) -> Vec<Member> {
    let mut cluster = Cluster::start(voters).await;
    let mut leftovers = Vec::new();
    for member in &mut cluster.members {
        member.stop().await;
        leftovers.push(member.disk.image());
    }
    cluster.start_all();
    put(cluster.node(0), "past every leftover").await;
    cluster.fill("later", 1).await;
    for (number, member) in cluster.members.iter_mut().enumerate() {
        member.stop().await;
        set_format(member, format);
        member.disk.remove("log-reach").unwrap();
        if number < outrun {
            roll_back_log(&member.disk, &leftovers[number]);
        }
    }
    cluster.members
}

#[tokio::test]
async fn voters_wait_and_change_nothing_if_most_logs_are_outrun() {
    for (outrun, format) in [(3, 1), (3, 2), (2, 2)] {
        let members = with_outrun_logs(3, outrun, format).await;
        let before = contents(&members[0].disk);
        let answers = members[1..].iter().map(answer).collect();
        let reason = recover(&members[0], answers).err().expect("it waits");
        assert!(reason.contains("--wal-dir"), "{reason}");
        assert!(contents(&members[0].disk) == before);
    }
}

#[tokio::test]
async fn the_only_outrun_log_keeps_its_vote_if_the_majority_needs_it() {
    let members = with_outrun_logs(3, 1, 2).await;
    let late = &members[0];
    for path in ["log-moves", "log/log-moves"] {
        late.disk.remove(path).unwrap();
    }
    let incarnation = answer(late).incarnation;
    assert!(recover(late, Vec::new()).is_err());
    let of_an_older_build = Description {
        has_whole_log: false,
        ..answer(&members[1])
    };
    assert!(recover(late, vec![of_an_older_build]).is_err());
    let recovery = recover(late, vec![answer(&members[1])]).unwrap();
    assert_eq!(recovery.store.id, incarnation);
    assert!(!recovery.recovered.copied);
    let mut outrun = recovery.recovered.survey_state.clone();
    outrun.note_outrun();
    assert_eq!(recovery.recovered.survey_state, outrun);
}

#[tokio::test]
async fn an_outrun_log_becomes_a_new_incarnation_beside_a_whole_majority() {
    let members = with_outrun_logs(3, 1, 2).await;
    let incarnation = answer(&members[0]).incarnation;
    let answers = members[1..].iter().map(answer).collect();
    assert_ne!(recover(&members[0], answers).unwrap().store.id, incarnation);
}

#[tokio::test]
async fn an_outrun_log_that_has_started_is_no_witness_for_a_second_one() {
    let members = with_outrun_logs(3, 2, 2).await;
    let whole = answer(&members[2]);
    let first = recover(&members[0], vec![whole.clone()]).unwrap();
    let running = first.store.description();
    assert_eq!(running.stage, Stage::Leaderless);
    drop(first);
    for first in [running, answer(&members[0])] {
        assert!(recover(&members[1], vec![first, whole.clone()]).is_err());
    }
}

#[tokio::test]
async fn an_outrun_log_keeps_its_vote_if_the_whole_majority_includes_a_copy() {
    let mut members = with_outrun_logs(3, 1, 2).await;
    members[1].disk = members[1].disk.noticed_copy();
    let incarnation = answer(&members[0]).incarnation;
    let answers = members[1..].iter().map(answer).collect();
    assert_eq!(recover(&members[0], answers).unwrap().store.id, incarnation);
}

fn enrolled_startup(member: &Member) -> Startup {
    startup_after(member, Vec::new())
}

fn startup_after(member: &Member, contacts: Vec<Description>) -> Startup {
    let heard = Heard {
        contacts,
        ..Heard::default()
    };
    let (config, tuning) = (member.config.clone(), member.tuning.clone());
    let mut startup = Startup::begin(disks(member), config, tuning).unwrap();
    let Step::Ready(enrolled) = open(member).step(&heard, 2).unwrap() else {
        panic!("it should wait for nobody else");
    };
    startup.handle_enrolled(*enrolled);
    startup
}

/// The enrolment with which a start goes on, once it has found that the log was rolled back in place.
fn enrolment_after_rollback(member: &Member) -> Box<Enrolment> {
    let StartStep::Enrol(enrolment) = enrolled_startup(member).next_step(|| 3).unwrap() else {
        panic!("the node did not ask its peers");
    };
    enrolment
}

#[tokio::test]
async fn voters_whose_logs_were_overwritten_in_place_wait_and_go_on_with_the_right_ones() {
    let no_checkpoints = |member: &mut Member| member.tuning.checkpoint_work = u64::MAX / 4;
    let mut cluster = Cluster::start_members(3, no_checkpoints).await;
    let old = Vec::from_iter(cluster.members.iter().map(|member| member.disk.image()));
    put(cluster.node(0), "late").await;
    cluster.converge().await;
    let (mut newest, mut whole) = (Vec::new(), Vec::new());
    for (member, old) in cluster.members.iter_mut().zip(&old) {
        member.stop().await;
        newest.push(member.disk.image());
        whole.push(answer(member));
        roll_back_log(&member.disk, old);
    }
    let step = |contacts: &[Description]| {
        let heard = Heard {
            contacts: contacts.to_vec(),
            complete: true,
            ..Heard::default()
        };
        let mut enrolment = enrolment_after_rollback(&cluster.members[0]);
        enrolment.step(&heard, 4).unwrap()
    };
    let in_doubt = |number: usize| Description {
        run: 0,
        ..enrolment_after_rollback(&cluster.members[number]).description()
    };
    for second in [in_doubt(2), whole[2].clone()] {
        let step = step(&[in_doubt(1), second]);
        assert!(matches!(step, Step::Waiting(reason) if reason.contains("gone back in time")));
    }
    assert!(matches!(step(&whole[1..]), Step::Ready(_)));

    for (member, newest) in cluster.members.iter().zip(&newest) {
        roll_back_log(&member.disk, newest);
    }
    cluster.start_all();
    cluster.node(0).confirm().await.unwrap();
    assert!(cluster.node(0).state().get(b"late").is_some());
}

#[tokio::test]
async fn a_log_that_proves_rolled_back_once_it_is_repaired_asks_its_peers() {
    let no_checkpoints = |member: &mut Member| member.tuning.checkpoint_work = u64::MAX / 4;
    let mut cluster = Cluster::start_members(3, no_checkpoints).await;
    let mut images = Vec::new();
    for key in ["damaged", "after the damage", "rolled back"] {
        put(cluster.node(0), key).await;
        let disk = &cluster.members[0].disk;
        eventually("the log has it", || find(disk, "log/", key).is_some()).await;
        images.push(disk.image());
    }
    let member = &mut cluster.members[0];
    member.stop().await;
    roll_back_log(&member.disk, &images[1]);
    let (path, at) = find(&member.disk, "log/", "damaged").unwrap();
    member.disk.damage(&path, at, 1);

    let mut startup = enrolled_startup(member);
    let step = startup.next_step(|| 3);
    assert!(matches!(step, Ok(StartStep::RepairLog(_))));
    drop(step);
    // The undamaged image is what a repair makes of that log.
    roll_back_log(&member.disk, &images[1]);
    assert!(matches!(startup.next_step(|| 4), Ok(StartStep::Enrol(_))));
}

/// A running sole voter, and a copy of its folder that lacks the key `late`.
async fn with_old_copy() -> (Member, MemDisk) {
    // A checkpoint would bring a note of the log's reach.
    let no_checkpoints = |member: &mut Member| member.tuning.checkpoint_work = u64::MAX / 4;
    let member = Cluster::start_members(1, no_checkpoints)
        .await
        .members
        .remove(0);
    put(member.node(), "early").await;
    let copy = member.disk.noticed_copy();
    put(member.node(), "late").await;
    (member, copy)
}

fn with_log(data: &MemDisk, log: &MemDisk) -> Disks {
    Disks {
        data: data.disk(),
        log: log.folder("log").unwrap(),
    }
}

/// Why a sole voter does not start on these folders.
fn refusal(member: &Member, disks: Disks) -> Option<String> {
    let heard = Heard {
        complete: true,
        ..Heard::default()
    };
    let opened = Enrolment::open(disks.clone(), &member.config, &member.tuning, 1);
    let Ok(Step::Ready(enrolled)) = opened.unwrap().step(&heard, 2) else {
        panic!("a sole voter has nobody to wait for");
    };
    let error = machine::recover(disks, member.tuning.clone(), *enrolled).err();
    error.map(|error| error.to_string())
}

#[tokio::test]
async fn after_a_clean_stop_a_sole_voter_takes_only_a_current_copy_of_its_log() {
    let (mut member, old) = with_old_copy().await;
    member.stop().await;
    let (data, before) = (&member.disk, contents(&member.disk));
    let reason = refusal(&member, with_log(data, &old)).expect("it stops");
    assert!(reason.contains("gone back in time"), "{reason}");
    assert!(salvage(with_log(data, &old)).loss.is_some());
    assert!(contents(data) == before);

    let current = data.noticed_copy();
    assert_eq!(salvage(with_log(data, &current)).loss, None);
    assert_eq!(refusal(&member, with_log(&data.image(), &current)), None);
    member.start();
    member.node().confirm().await.unwrap();
    assert!(member.node().state().get(b"late").is_some());
}

#[tokio::test]
async fn after_a_crash_a_sole_voter_takes_a_copy_of_its_log_only_on_the_operators_word() {
    let (member, old) = with_old_copy().await;
    let crashed = member.disk.image();
    let (current, before) = (crashed.noticed_copy(), contents(&crashed));
    for copy in [&old, &current] {
        let reason = refusal(&member, with_log(&crashed, copy)).expect("it stops");
        assert!(reason.contains("delete the file `log-in-use`"), "{reason}");
        assert!(salvage(with_log(&crashed, copy)).loss.is_some());
    }
    assert!(contents(&crashed) == before);

    let without_stamp = crashed.image();
    without_stamp.damage("log/stamp", 24, 8);
    for whole in [crashed.image(), crashed.noticed_copy(), without_stamp] {
        assert_eq!(refusal(&member, with_log(&whole, &whole)), None);
    }
    crashed.remove("log-in-use").unwrap();
    for _ in 0..2 {
        assert_eq!(refusal(&member, with_log(&crashed, &current)), None);
    }
}

#[tokio::test]
async fn a_crash_is_known_even_if_the_node_had_started_on_a_full_disk() {
    let (mut member, _) = with_old_copy().await;
    member.stop().await;
    let (data, log, copy) = (
        member.disk.image(),
        member.disk.image(),
        member.disk.noticed_copy(),
    );
    data.set_capacity(Some(0));
    assert_eq!(refusal(&member, with_log(&data, &log)), None);
    data.set_capacity(None);
    data.power_loss(1);
    let reason = refusal(&member, with_log(&data, &copy)).expect("it stops");
    assert!(reason.contains("delete the file `log-in-use`"), "{reason}");
    assert_eq!(salvage(with_log(&data, &log)).loss, None);
    assert_eq!(refusal(&member, with_log(&data, &log)), None);
}

/// A voter, and a stopped replica of it whose log is as 0.1.0 left it: unstamped, and marked as
/// having lost entries.
async fn with_replica_of_format_1() -> (Cluster, Member) {
    let cluster = Cluster::start(1).await;
    put(cluster.node(0), "first write").await;
    let mut replica = Member::new("replica");
    // No checkpoint stands in for a damaged entry.
    replica.tuning.checkpoint_work = u64::MAX / 4;
    replica.config.replica_of = cluster.members[0].urls();
    serve_and_stop(&mut replica).await;
    set_format(&replica, 1);
    for path in ["log/stamp", "log/log-moves", "log-moves", "log-reach"] {
        replica.disk.remove(path).unwrap();
    }
    let mut log = Log::open(disks(&replica).log, replica.tuning.log).unwrap();
    log.set_hard_state(HardState {
        floor: Default::default(),
        lost_entries: true,
        ..log.hard_state().clone()
    });
    log.sync().unwrap();
    (cluster, replica)
}

async fn serve_and_stop(member: &mut Member) {
    member.start();
    eventually("it serves", || member.node().status().health.serving).await;
    member.stop().await;
}

#[tokio::test]
async fn a_replicas_folder_of_format_1_is_saved_only_on_the_operators_word_until_it_has_served() {
    let (mut cluster, mut replica) = with_replica_of_format_1().await;
    let source = &mut cluster.members[0];
    source.stop().await;
    for _ in 0..3 {
        let found = salvage(disks(&replica));
        assert_eq!(found.loss, None);
        assert!(found.doubt.unwrap().contains("may lack writes"));
        let refusal = machine::salvage(disks(&replica)).err().unwrap().to_string();
        assert!(refusal.contains("If none is further, add --accept-loss"));
        assert!(found.image.state.get(b"first write").is_some());
        // A start that gets no entry from its source.
        recover(&replica, vec![answer(source)]).unwrap();
    }
    source.start();
    serve_and_stop(&mut replica).await;
    let found = salvage(disks(&replica));
    assert_eq!((found.loss, found.doubt), (None, None));
}

#[tokio::test]
async fn a_replicas_log_of_format_1_that_really_lost_entries_is_refused() {
    let (mut cluster, replica) = with_replica_of_format_1().await;
    cluster.members[0].stop().await;
    let (path, at) = find(&replica.disk, "log/", "first write").unwrap();
    replica.disk.damage(&path, at, 1);
    // A start that gets no entry from its source.
    let answers = vec![answer(&cluster.members[0])];
    let mut startup = startup_after(&replica, answers.clone());
    loop {
        match startup.next_step(|| 3).unwrap() {
            StartStep::Enrol(_) => startup = startup_after(&replica, answers.clone()),
            StartStep::RepairLog(repair) => drop(repair.step(&mut []).unwrap()),
            StartStep::Run(..) => break,
        }
    }
    assert!(
        Identity::load(&replica.disk.disk())
            .unwrap()
            .unwrap()
            .incomplete
    );
    assert!(machine::salvage(disks(&replica)).is_err());
}
