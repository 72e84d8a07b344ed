//! Folders that may be out of date, or may not be the only ones, stepped by hand.

use std::sync::Arc;

use tidewater_consensus::{Member, Membership};
use tidewater_node::{
    Fatal, NodeConfig, StartError,
    machine::{
        Description, Disks, Enrolment, Heard, Identity, Recovery, Stage, Step, Store, Tuning,
        recover,
    },
};
use tidewater_storage::MemDisk;
use tidewater_wire::{ClusterId, NodeId};

use crate::{
    identity::{Founders, lone_config},
    support::copy_files,
};

fn open(disk: &MemDisk, config: &NodeConfig) -> Result<Enrolment, StartError> {
    let disks = Disks::new(disk.disk()).unwrap();
    Enrolment::open(disks, config, &Tuning::default(), 77)
}

fn from(peers: &[Description]) -> Heard {
    Heard {
        contacts: peers.to_vec(),
        diallers: Vec::new(),
        complete: true,
    }
}

/// `None` if the node waits.
fn start(disk: &MemDisk, config: &NodeConfig, heard: &Heard) -> Option<Arc<Store>> {
    recovery(disk, config, heard).map(|recovery| recovery.store)
}

fn recovery(disk: &MemDisk, config: &NodeConfig, heard: &Heard) -> Option<Recovery> {
    let Step::Ready(enrolled) = open(disk, config).unwrap().step(heard, 78).unwrap() else {
        return None;
    };
    let disks = Disks::new(disk.disk()).unwrap();
    Some(recover(disks, Tuning::default(), *enrolled).unwrap())
}

/// A folder that founded a cluster of one, and what its node says while it leads.
fn lone_node() -> (MemDisk, Description) {
    let disk = MemDisk::new();
    let store = start(&disk, &lone_config(), &from(&[])).unwrap();
    (disk, led(store.description()))
}

fn three_nodes() -> (Founders, Vec<Description>) {
    let mut founders = Founders::new();
    assert!(founders.rounds(&[0, 1, 2]).iter().all(Result::is_ok));
    let described = founders.describe(&[0, 1, 2]);
    (founders, described)
}

fn led(node: Description) -> Description {
    Description {
        stage: Stage::Led,
        run: 0,
        ..node
    }
}

/// What the last of these members says once they have all been added to `node`'s cluster.
fn grown(node: &Description, numbers: &[usize], learner: bool) -> Description {
    let mut newcomer = led(node.clone());
    for &number in numbers {
        let seat = Member {
            id: NodeId(number as u64),
            peer_urls: Founders::config(number).advertise_peer_urls,
            learner,
            awaits_vote: false,
        };
        (newcomer.identity.id, newcomer.incarnation) = (seat.id, NodeId(500 + seat.id.0));
        let membership = &mut newcomer.identity.membership;
        membership.members.insert(newcomer.incarnation, seat);
        membership.version += 1;
    }
    newcomer
}

fn save_membership(disk: &MemDisk, membership: &Membership) {
    let mut identity = Identity::load(&disk.disk()).unwrap().unwrap();
    identity.membership = membership.clone();
    identity.save(&disk.disk()).unwrap();
}

/// With a name and a peer URL that no folder knows.
fn elsewhere() -> NodeConfig {
    NodeConfig {
        initial_cluster: Vec::new(),
        ..Founders::config(9)
    }
}

#[test]
fn one_voter_or_two_listen_first_and_learn_that_the_cluster_has_grown() {
    for known in [&[][..], &[1]] {
        let (disk, own) = lone_node();
        save_membership(&disk, &grown(&own, known, false).identity.membership);
        assert!(start(&disk, &lone_config(), &Heard::default()).is_none());
        let heard = Heard {
            diallers: vec![grown(&own, &[1, 2], false)],
            ..Heard::default()
        };
        let store = start(&disk, &lone_config(), &heard).unwrap();
        assert_eq!(store.membership().voters().count(), 3);
        assert_eq!(store.id, own.incarnation);
        assert!(!Identity::load(&disk.disk()).unwrap().unwrap().is_alone());
    }
}

/// The leader of a cluster of one, at no URL that `production` knows.
fn rehearsal_of(production: &Description) -> Description {
    let mut rehearsal = production.clone();
    rehearsal.identity.cluster = ClusterId(99);
    rehearsal.identity.membership.lineage = 99;
    rehearsal.identity.membership.members.clear();
    grown(&rehearsal, &[8], false)
}

#[test]
fn a_wiped_member_rejoins_the_cluster_that_lists_it_beside_a_rehearsal() {
    let production = led(three_nodes().1.remove(1));
    let config = NodeConfig {
        cluster_state_existing: true,
        ..Founders::config(0)
    };
    let heard = from(&[production.clone(), rehearsal_of(&production)]);
    let store = start(&MemDisk::new(), &config, &heard).unwrap();
    assert_eq!(store.cluster, production.identity.cluster);
}

#[test]
fn an_empty_replica_waits_while_its_sources_are_of_two_clusters() {
    let mut leaderless = three_nodes().1.remove(0);
    let (production, rehearsal) = (led(leaderless.clone()), rehearsal_of(&leaderless));
    leaderless.identity.ignored_successors = vec![rehearsal.identity.cluster];
    let config = NodeConfig {
        replica_of: vec!["http://n0:2380".into(), "http://n1:2380".into()],
        ..elsewhere()
    };
    let joins = |sources: &[_]| start(&MemDisk::new(), &config, &from(sources)).is_some();
    assert!(!joins(&[production.clone(), rehearsal.clone()]));
    assert!(!joins(&[leaderless, rehearsal]));
    assert!(joins(&[production]));
}

#[test]
fn a_lone_voter_waits_only_for_diallers_that_may_know_better() {
    let (disk, own) = lone_node();
    let (node, ours) = (open(&disk, &lone_config()).unwrap(), own.identity.cluster);
    let must_hear = |cluster, version| node.must_hear("http://n1:2380", cluster, version);
    assert!(must_hear(ours, Some(1)) && must_hear(ours, None));
    assert!(!must_hear(ours, Some(0)) && !must_hear(ClusterId(1), Some(1)));
}

#[test]
fn a_new_member_does_not_start_on_a_copy_of_the_lone_voters_folder() {
    let (disk, own) = lone_node();
    let mut original = own.clone();
    original.identity.membership = grown(&own, &[1], true).identity.membership;
    let unlisted = NodeConfig {
        initial_cluster: Vec::new(),
        ..Founders::config(1)
    };
    let is_refused = |error: Option<StartError>| {
        error.is_some_and(|error| error.to_string().contains("belongs to another member"))
    };
    // A copy from before the member was added, which the flags or a peer show up.
    let copy = disk.noticed_copy();
    assert!(is_refused(open(&copy, &Founders::config(1)).err()));
    let heard = from(&[original.clone()]);
    assert!(is_refused(
        open(&copy, &unlisted).unwrap().step(&heard, 1).err()
    ));
    save_membership(&copy, &original.identity.membership);
    assert!(is_refused(open(&copy, &unlisted).err()));
}

#[test]
fn a_lone_nodes_copy_keeps_its_incarnation_unless_another_process_has_it() {
    let (disk, original) = lone_node();
    let copy = disk.noticed_copy();
    let node = open(&copy, &elsewhere()).unwrap();
    assert_eq!(node.contacts(), lone_config().advertise_peer_urls);
    let itself = node.description();
    let other_copy = Description {
        run: 1,
        ..itself.clone()
    };
    let keeps = |peers: &[Description]| {
        let store = start(&copy.image(), &elsewhere(), &from(peers))?;
        Some(store.id == original.incarnation)
    };
    assert_eq!(keeps(&[]), Some(true));
    assert_eq!(keeps(&[itself]), Some(true));
    assert_eq!(keeps(&[other_copy]), None);
    assert_eq!(keeps(std::slice::from_ref(&original)), Some(false));
}

#[test]
fn a_lone_folder_stops_only_for_a_live_cluster_that_lists_its_url_and_that_its_flags_name() {
    let (disk, _) = lone_node();
    let (_, theirs) = three_nodes();
    let mut without_it = led(theirs[1].clone());
    (without_it.identity.membership.members).remove(&theirs[0].incarnation);
    let naming_them = Founders::config(0);
    for (peer, config, stops) in [
        (led(theirs[1].clone()), &naming_them, true),
        (theirs[1].clone(), &naming_them, false),
        (without_it, &naming_them, false),
        (led(theirs[1].clone()), &lone_config(), false),
    ] {
        // It has the URL as a member that was added, and not as a founder.
        let mut peer = peer;
        (peer.identity.membership.members.values_mut()).for_each(|seat| seat.id.0 ^= 1);
        let heard = from(std::slice::from_ref(&peer));
        match open(&disk, config).unwrap().step(&heard, 1) {
            Err(StartError::Fatal(Fatal::Foreign)) => assert!(stops),
            step => assert!(!stops && matches!(step, Ok(Step::Ready(_)))),
        }
        let running = start(&disk, config, &from(&[])).unwrap();
        assert_eq!(running.check_claim(&peer, config).is_err(), stops);
    }
}

#[test]
fn a_cluster_that_was_founded_again_stops_for_the_first_and_not_the_reverse() {
    let (founders, second) = three_nodes();
    let config = Founders::config(0);
    let mut first = grown(&second[1], &[3, 4, 5, 6], false);
    first.identity.membership.lineage ^= 1;
    let mut without_outsiders = led(second[1].clone());
    without_outsiders.identity.membership.lineage ^= 1;
    without_outsiders.identity.membership.version = 9;
    let mut younger = first.clone();
    younger.identity.membership.version = 0;
    let store = start(&founders.disks[0], &config, &Heard::default()).unwrap();
    for harmless in [without_outsiders, younger] {
        store.check_claim(&harmless, &config).unwrap();
    }
    assert!(matches!(
        store.check_claim(&first, &config),
        Err(Fatal::Diverged)
    ));
}

#[test]
fn a_lone_founder_that_was_founded_again_stops_even_after_it_has_added_a_learner() {
    let (disk, own) = lone_node();
    let mut first = grown(&own, &[1, 2], false);
    first.identity.membership.lineage ^= 1;
    save_membership(&disk, &grown(&own, &[7], true).identity.membership);
    let store = start(&disk, &lone_config(), &from(&[])).unwrap();
    assert!(matches!(
        store.check_claim(&first, &lone_config()),
        Err(Fatal::Diverged)
    ));
}

#[test]
fn a_copy_from_before_a_voter_left_keeps_its_vote_only_among_a_majority_of_copies() {
    for (is_replaced, is_current, others_are_copies, starts) in [
        (true, false, false, false),
        (false, false, false, false),
        (true, true, false, true),
        (true, false, true, true),
    ] {
        let (founders, mut nodes) = three_nodes();
        let mut membership = nodes[0].identity.membership.clone();
        membership.version = 2;
        let mut seat = membership.members.remove(&nodes[2].incarnation).unwrap();
        if is_replaced {
            (seat.learner, seat.awaits_vote, nodes[2].incarnation) = (true, true, NodeId(500));
            membership.members.insert(NodeId(500), seat);
        }
        for node in &mut nodes {
            (node.identity.membership, node.copied) = (membership.clone(), others_are_copies);
        }
        let copy = founders.disks[0].noticed_copy();
        if is_current {
            save_membership(&copy, &membership);
        }
        let started = start(&copy, &Founders::config(0), &from(&nodes[1..]));
        assert_eq!(
            started.map(|store| store.id),
            starts.then_some(nodes[0].incarnation)
        );
    }
}

#[test]
fn a_voter_away_from_its_urls_needs_a_majority_without_it_or_an_update() {
    let (founders, nodes) = three_nodes();
    let (disk, name) = (&founders.disks[0], Founders::config(0).name);
    let moved = NodeConfig {
        name,
        ..elsewhere()
    };
    let starts = |peers: &[Description]| start(&disk.image(), &moved, &from(peers)).is_some();
    assert!(!starts(&nodes[1..2]));
    assert!(starts(&nodes[1..]));
    assert!(!starts(&nodes), "its original runs");
    assert!(
        starts(&[open(disk, &moved).unwrap().description()]),
        "its old URL leads to it"
    );

    let vouched_for = NodeConfig {
        has_moved: true,
        ..moved.clone()
    };
    assert!(start(&disk.image(), &vouched_for, &from(&nodes[1..2])).is_some());
    assert!(start(&disk.image(), &vouched_for, &from(&nodes)).is_none());

    let mut updated = nodes[1].clone();
    let membership = &mut updated.identity.membership;
    membership.version += 1;
    let seat = membership.members.get_mut(&nodes[0].incarnation).unwrap();
    seat.peer_urls = moved.advertise_peer_urls.clone();
    assert!(starts(&[updated]));
}

#[test]
fn a_folder_of_format_1_is_a_copy_once_the_cluster_has_left_that_format() {
    let config = Founders::config(0);
    let mut identity = Identity::founder(&config, 0).unwrap();
    identity.membership.format = 1;
    let disk = MemDisk::new();
    identity.save(&disk.disk()).unwrap();
    let starts = |answering: usize, format| {
        let others = identity.membership.voters().filter(|id| *id != identity.id);
        let peers = others.take(answering).map(|id| {
            let mut peer = Description::default();
            (peer.identity, peer.incarnation) = (
                Identity {
                    id,
                    ..identity.clone()
                },
                id,
            );
            peer.identity.membership.format = format;
            peer.identity.membership.version = u64::from(format) - 1;
            peer
        });
        let heard = from(&peers.collect::<Vec<_>>());
        let step = open(&disk.image(), &config).unwrap().step(&heard, 1);
        matches!(step.unwrap(), Step::Ready(_))
    };
    assert!(!starts(0, 1) && starts(1, 1));
    assert!(!starts(1, 2) && starts(2, 2));
}

#[test]
fn a_member_at_anothers_old_url_starts_only_if_a_peer_says_that_it_was_moved_there() {
    let (founders, nodes) = three_nodes();
    let config = NodeConfig {
        name: Founders::config(0).name,
        ..Founders::config(2)
    };
    let step = |heard: &Heard| open(&founders.disks[0], &config).unwrap().step(heard, 1);
    assert!(matches!(step(&Heard::default()), Ok(Step::Waiting(_))));
    assert!(matches!(step(&from(&[])), Err(StartError::Config(_))));
    assert!(matches!(
        step(&from(&nodes[1..2])),
        Err(StartError::Config(_))
    ));

    let mut informed = nodes[1].clone();
    let Membership {
        members, version, ..
    } = &mut informed.identity.membership;
    let removed = members.remove(&nodes[2].incarnation).unwrap();
    members.get_mut(&nodes[0].incarnation).unwrap().peer_urls = removed.peer_urls;
    *version += 2;
    assert!(matches!(step(&from(&[informed])), Ok(Step::Ready(_))));
}

#[test]
fn a_member_that_was_renamed_can_move_under_its_new_name() {
    let (founders, nodes) = three_nodes();
    let (disk, moved) = (&founders.disks[0], elsewhere());
    assert!(open(disk, &moved).is_err());
    let renamed = NodeConfig {
        name: moved.name.clone(),
        ..Founders::config(0)
    };
    start(disk, &renamed, &from(&nodes[1..])).unwrap();
    start(disk, &moved, &from(&nodes[1..])).unwrap();
}

fn replica_config() -> NodeConfig {
    NodeConfig {
        replica_of: (0..3)
            .flat_map(|n| Founders::config(n).advertise_peer_urls)
            .collect(),
        ..elsewhere()
    }
}

#[test]
fn a_replica_on_a_copy_of_a_folder_takes_an_id_of_its_own_and_keeps_it() {
    let (heard, config) = (from(&[led(three_nodes().1.remove(0))]), replica_config());
    let id_after_start = |disk: &MemDisk, entropy| {
        let step = open(disk, &config).unwrap().step(&heard, entropy);
        let Ok(Step::Ready(enrolled)) = step else {
            panic!("it should start");
        };
        let disks = Disks::new(disk.disk()).unwrap();
        let recovery = recover(disks, Tuning::default(), *enrolled).unwrap();
        recovery.store.member
    };
    let (original, copy) = (MemDisk::new(), MemDisk::new());
    let first = id_after_start(&original, 1);
    copy_files(&original, "", &copy, "");
    let second = id_after_start(&copy, 2);
    assert_ne!(first, second);
    assert_eq!(id_after_start(&original, 3), first);
    assert_eq!(id_after_start(&copy, 4), second);
}

#[test]
fn a_replica_of_format_1_writes_nothing_before_a_source_has_answered() {
    let mut source = Description {
        identity: Identity::founder(&Founders::config(0), 0).unwrap(),
        ..Description::default()
    };
    source.identity.membership.format = 1;
    let (disk, config) = (MemDisk::new(), replica_config());
    let identity = Identity {
        id: NodeId(9),
        replica: true,
        ..source.identity.clone()
    };
    identity.save(&disk.disk()).unwrap();
    let step = |sources| open(&disk, &config).unwrap().step(&from(sources), 1);
    assert!(matches!(step(&[]), Ok(Step::Waiting(_))));
    assert!(matches!(step(&[source]), Ok(Step::Ready(_))));
}

#[test]
fn a_replica_stops_if_most_of_its_sources_are_another_cluster_and_none_its_own() {
    let own = led(three_nodes().1.remove(0));
    let mut other = own.clone();
    other.identity.membership.lineage ^= 1;
    let (disk, config) = (MemDisk::new(), replica_config());
    start(&disk, &config, &from(std::slice::from_ref(&own))).unwrap();
    assert_eq!(open(&disk, &config).unwrap().contacts(), config.replica_of);
    assert!(start(&disk, &config, &Heard::default()).is_none());
    let sources = [other.clone(), other, own];
    for (answering, stops) in [(0, false), (1, false), (2, true), (3, false)] {
        match open(&disk, &config)
            .unwrap()
            .step(&from(&sources[..answering]), 1)
        {
            Err(StartError::Fatal(Fatal::Foreign)) => assert!(stops),
            step => assert!(!stops && matches!(step, Ok(Step::Ready(_)))),
        }
    }
}

#[test]
fn a_change_of_members_is_in_the_identity_file_before_the_next_write_is_in_the_log() {
    let (disk, own) = lone_node();
    let Recovery { store, mut log, .. } = recovery(&disk, &lone_config(), &from(&[])).unwrap();
    let membership = grown(&own, &[1, 2], false).identity.membership;
    store.view.learn(&membership);
    store.sync_log(&mut log).unwrap();
    disk.power_loss(1);
    let saved = Identity::load(&disk.disk()).unwrap().unwrap();
    assert_eq!(saved.membership, membership);
}

#[test]
fn a_moved_voter_also_asks_where_its_flags_put_the_others() {
    let (founders, _) = three_nodes();
    let mut config = Founders::config(0);
    config.advertise_peer_urls = elsewhere().advertise_peer_urls;
    config.initial_cluster[1].1 = Founders::config(8).advertise_peer_urls;
    let contacts = open(&founders.disks[0], &config).unwrap().contacts();
    assert!(contacts.contains(&config.initial_cluster[1].1[0]));
}

#[test]
fn a_copy_of_one_of_two_keeps_its_vote_if_it_lacks_one_change_that_left_the_voters_alone() {
    for (changes, starts) in [(1, true), (2, false)] {
        let (disk, own) = lone_node();
        let mut other = grown(&own, &[1], false);
        save_membership(&disk, &other.identity.membership);
        other.identity.membership.version += changes;
        let started = start(&disk.noticed_copy(), &lone_config(), &from(&[other]));
        assert_eq!(
            started.map(|store| store.id),
            starts.then_some(own.incarnation)
        );
    }
}

#[test]
fn empty_members_that_never_voted_are_not_reported_as_lost_disks() {
    let (_, founder) = lone_node();
    let says_disks_are_lost = |peer: Description, empty_peers: usize| {
        let leaderless = Description {
            stage: Stage::Leaderless,
            ..peer
        };
        let empty = Description {
            stage: Stage::Searching,
            ..Description::default()
        };
        let config = NodeConfig {
            cluster_state_new: false,
            cluster_state_existing: true,
            ..Founders::config(2)
        };
        let heard = from(&[vec![leaderless], vec![empty; empty_peers]].concat());
        match open(&MemDisk::new(), &config).unwrap().step(&heard, 78) {
            Ok(Step::Waiting(reason)) => reason.contains("have empty disks"),
            _ => panic!("it waits for a leader"),
        }
    };
    let two_voters = grown(&founder, &[1], false);
    assert!(!says_disks_are_lost(grown(&two_voters, &[2], true), 0));
    assert!(!says_disks_are_lost(grown(&two_voters, &[2, 3], true), 1));
    assert!(says_disks_are_lost(grown(&two_voters, &[2], true), 1));
    assert!(says_disks_are_lost(grown(&founder, &[2], false), 0));
}
