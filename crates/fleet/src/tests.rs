//! Stories of a fleet, told to the ledger as the store would tell them.

use std::ops::Range;

use tidewater_client::{KeyValue, wire::operatorpb::Session};

use crate::{
    ElectionState, Report,
    ledger::{
        Change::{self, Expired, Put, Removed},
        Ledger,
    },
    liveness::Liveness,
};

/// Instance N has the id N and the lease N, with a TTL of 8 s.
#[derive(Default)]
struct Story {
    ledger: Ledger,
    seconds: u64,
    revision: i64,
}

impl Story {
    fn change(&mut self, seconds: u64, change: Change, key: &str, lease: i64) {
        (self.seconds, self.revision) = (seconds, self.revision + 1);
        self.ledger.advance_to(seconds, self.revision);
        let entry = KeyValue {
            key: key.to_owned().into(),
            create_revision: self.revision,
            lease,
            ..KeyValue::default()
        };
        self.ledger.apply(change, &entry);
    }

    fn at(&mut self, seconds: u64, change: Change, instances: Range<i64>) -> &mut Self {
        for id in instances {
            self.change(seconds, change, &format!("/services/api/{id}"), id);
        }
        self
    }

    fn report(&mut self, alive: Range<i64>) -> Report {
        let mut liveness = Liveness::default();
        alive.for_each(|lease| liveness.add(&session(lease, 0, false)));
        self.ledger.report(&liveness, self.seconds)
    }

    #[track_caller]
    fn reads(&mut self, alive: Range<i64>, expected: &str) -> &mut Self {
        let counts = self.report(alive).instances;
        let states = counts
            .by_state()
            .into_iter()
            .filter(|(_, count)| *count > 0);
        let states: Vec<_> = states
            .map(|(state, count)| format!("{count} {state}"))
            .collect();
        assert_eq!(
            format!("{} of {}", states.join(", "), counts.expected),
            expected
        );
        self
    }
}

fn session(lease: i64, idle_ms: u64, has_hung_up: bool) -> Session {
    Session {
        lease,
        ttl: 8,
        idle_ms,
        has_hung_up,
    }
}

#[test]
fn the_baseline_holds_while_dead_and_new_instances_are_listed_together() {
    let mut story = Story::default();
    story.at(100, Put, 1..51).reads(1..51, "50 back of 50");
    story.reads(0..0, "50 silent of 50");
    story
        .at(500, Put, 101..131)
        .reads(101..131, "30 back, 20 silent of 50");
    story
        .at(507, Expired, 1..41)
        .reads(101..131, "30 back, 20 lost of 50");
    story
        .at(508, Expired, 41..51)
        .reads(101..131, "30 back, 20 lost of 50");
    story
        .at(900, Put, 131..151)
        .reads(101..151, "50 back of 50");
}

#[test]
fn instances_that_start_or_die_together_do_not_replace_each_other() {
    let mut story = Story::default();
    story.at(100, Put, 1..4).at(101, Put, 4..7);
    story
        .at(109, Expired, 1..3)
        .reads(3..7, "4 back, 2 lost of 6");

    let mut story = Story::default();
    story
        .at(100, Put, 1..4)
        .at(104, Put, 4..7)
        .reads(0..0, "6 silent of 6");
    story
        .at(111, Expired, 1..4)
        .reads(0..0, "3 silent, 3 lost of 6");
    story.at(113, Expired, 4..7).reads(0..0, "6 lost of 6");
}

#[test]
fn a_second_blip_during_the_recovery_keeps_the_first_baseline() {
    let mut story = Story::default();
    story
        .at(100, Put, 1..11)
        .at(500, Expired, 1..11)
        .at(505, Put, 11..15);
    story.reads(0..0, "4 silent, 6 lost of 10");
    story.at(515, Expired, 11..15).at(600, Put, 21..30);
    story.reads(21..30, "9 back, 1 lost of 10");
}

#[test]
fn two_quick_restarts_under_new_ids_keep_the_baseline() {
    let mut story = Story::default();
    story.at(100, Put, 1..11).at(500, Put, 11..21);
    story.at(504, Put, 21..31).reads(21..31, "10 back of 10");
    story.at(507, Expired, 1..11).reads(21..31, "10 back of 10");
    story
        .at(511, Expired, 11..21)
        .reads(21..31, "10 back of 10");
}

#[test]
fn a_rolling_restart_hides_no_crash() {
    for first in [4, 14] {
        let mut story = Story::default();
        story.at(100, Put, 1..7);
        for (old, new) in (4..7).zip(first..) {
            story
                .at(502, Removed, old..old + 1)
                .at(502, Put, new..new + 1);
        }
        story.reads(first..first + 3, "3 back, 3 silent of 6");
        story
            .at(508, Expired, 1..4)
            .reads(first..first + 3, "3 back, 3 lost of 6");
    }
}

#[test]
fn instances_that_were_seen_alive_together_do_not_replace_each_other() {
    let mut story = Story::default();
    story.at(100, Put, 1..5).at(104, Put, 5..9);
    story.change(107, Put, "other", 0);
    story.reads(1..9, "8 back of 8");
    story
        .at(115, Expired, 1..5)
        .reads(5..9, "4 back, 4 lost of 8");
}

#[test]
fn deployments_and_crash_loops_do_not_raise_the_baseline() {
    let mut story = Story::default();
    story.at(100, Put, 1..3);
    story.at(200, Put, 3..4).at(205, Removed, 1..2);
    story
        .at(210, Removed, 2..3)
        .at(210, Put, 4..5)
        .reads(3..5, "2 back of 2");
    for _ in 0..100 {
        story
            .at(300, Removed, 4..5)
            .reads(3..4, "1 back, 1 stopped of 2");
        story.at(300, Put, 4..5).reads(3..5, "2 back of 2");
    }
}

#[test]
fn a_scale_down_stays_one_through_a_blip_until_it_is_forgotten() {
    let mut story = Story::default();
    story.at(100, Put, 1..11).at(200, Removed, 8..11);
    story.at(500, Put, 11..18).at(506, Expired, 1..8);
    story.reads(11..18, "7 back, 3 stopped of 10");
    story.ledger.forget_before(201);
    story.reads(11..18, "7 back of 7");
}

#[test]
fn a_slow_deployment_or_a_scale_down_leaves_the_fleet_whole_until_most_have_stopped() {
    let mut story = Story::default();
    story.at(100, Put, 1..5).at(200, Put, 5..9);
    story
        .at(500, Removed, 1..5)
        .reads(5..9, "4 back, 4 stopped of 8");
    assert!(story.report(5..9).is_whole());
    assert!(!story.report(6..9).is_whole());
    assert!(!story.at(600, Removed, 5..6).report(6..9).is_whole());
}

#[test]
fn a_service_that_was_shut_down_cleanly_is_not_whole_until_all_of_it_is_back() {
    let mut story = Story::default();
    story.at(100, Put, 1..12).at(200, Removed, 11..12);
    story.at(500, Removed, 1..6).at(560, Removed, 6..10);
    story.at(570, Expired, 10..11).at(900, Put, 21..30);
    story.reads(21..30, "9 back, 1 lost, 1 stopped of 11");
    assert!(!story.report(21..30).is_whole());
    assert!(story.at(901, Put, 30..31).report(21..31).is_whole());
}

#[test]
fn a_scale_down_just_before_a_blip_is_no_shutdown() {
    let mut story = Story::default();
    story.at(100, Put, 1..11).at(490, Removed, 8..11);
    story.at(506, Expired, 1..8).at(520, Put, 11..18);
    story.reads(11..18, "7 back, 3 stopped of 10");
}

#[test]
fn one_long_ttl_does_not_let_an_earlier_scale_up_hide_a_loss() {
    let mut story = Story::default();
    story
        .at(100, Put, 1..5)
        .at(200, Put, 5..9)
        .at(700, Expired, 1..5);
    let mut liveness = Liveness::default();
    for (lease, ttl) in [(5, 600), (6, 8), (7, 8), (8, 8)] {
        liveness.add(&Session {
            ttl,
            ..session(lease, 0, false)
        });
    }
    // Only the instance with the long TTL can have come while its predecessor's lease ran out.
    let counts = story.ledger.report(&liveness, 700).instances;
    assert_eq!((counts.back, counts.lost), (4, 3));
}

#[test]
fn an_instance_that_fails_its_check_is_expected_but_not_back() {
    let mut story = Story::default();
    story.change(100, Put, "/instances/api/1", 1);
    story.at(100, Put, 1..2).reads(1..2, "1 back of 1");
    story.at(200, Removed, 1..2).reads(1..2, "1 unlisted of 1");
    story.change(300, Expired, "/instances/api/1", 1);
    story.reads(0..0, "1 lost of 1").ledger.forget_before(301);
    assert_eq!(story.report(0..0), Report::default());
}

#[test]
fn an_election_is_led_only_by_a_live_oldest_candidate() {
    let mut story = Story::default();
    let state = |story: &mut Story, alive| story.report(alive).leaderless.pop().map(|it| it.state);
    story.change(100, Put, "/elections/e/note", 0);
    assert_eq!(story.report(0..0).elections.expected, 0);
    story.change(100, Put, "/elections/e/b", 1);
    story.change(100, Put, "/elections/e/a", 2);
    assert_eq!(state(&mut story, 1..3), Some(ElectionState::Blocked));
    story.change(101, Removed, "/elections/e/note", 0);
    assert_eq!(state(&mut story, 1..3), None);
    assert_eq!(state(&mut story, 2..3), Some(ElectionState::Silent));
    story.change(110, Expired, "/elections/e/b", 0);
    assert_eq!(story.report(2..3).elections.led, 1);
    story.change(120, Expired, "/elections/e/a", 0);
    assert_eq!(state(&mut story, 0..0), Some(ElectionState::Vacant));
    story.ledger.forget_before(121);
    assert_eq!(story.report(0..0), Report::default());
}

#[test]
fn a_session_is_alive_if_any_node_has_heard_from_it_in_time() {
    let mut liveness = Liveness::default();
    for (lease, idle_ms, has_hung_up) in [
        (1, 4500, false),
        (2, 4501, false),
        (3, 0, true),
        (4, 100, false),
        (4, 7000, true),
    ] {
        liveness.add(&session(lease, idle_ms, has_hung_up));
    }
    assert!((1..6).filter(|&lease| liveness.is_alive(lease)).eq([1, 4]));
}

#[test]
fn an_election_is_blocked_by_one_below_it_and_by_a_key_that_its_candidates_gave_up_on() {
    let mut story = Story::default();
    story.change(100, Put, "/elections/e/eu/a", 1);
    story.change(101, Put, "/elections/e/b", 2);
    story.change(102, Put, "/elections/e/us/c", 3);
    assert_eq!(story.report(1..4).elections.blocked, 1);
    story.change(103, Removed, "/elections/e/eu/a", 1);
    assert_eq!(story.report(1..4).elections.blocked, 0);
    story.change(104, Put, "/elections/e/us/note", 0);
    story.change(105, Removed, "/elections/e/us/c", 3);
    assert_eq!(story.report(1..4).elections.blocked, 1);
}

#[test]
fn a_failure_ranks_before_a_larger_scale_down() {
    let mut story = Story::default();
    story.at(100, Put, 1..11).at(500, Removed, 1..5);
    let scaled_down = story.report(5..11).instances;
    let mut story = Story::default();
    story.at(100, Put, 1..11).at(500, Expired, 1..2);
    assert!(story.report(2..11).instances.rank() < scaled_down.rank());
}

#[test]
fn an_outage_of_the_store_parts_no_instance_from_its_replacement() {
    for (outage, while_silent, later) in [
        (60, "10 back of 10", "10 back of 10"),
        (0, "10 back, 10 silent of 20", "10 back, 10 lost of 20"),
        // A takeover starts the lease clock again, so the lag grows by more than the time.
        (900, "10 back, 10 silent of 20", "10 back, 10 lost of 20"),
    ] {
        let mut story = Story::default();
        story.ledger.note_lease_lag(1000, 0);
        story.at(100, Put, 1..11).at(500, Put, 11..21);
        story.ledger.note_lease_lag(1000 + outage, 564);
        story.change(564, Put, "other", 0);
        story.reads(11..21, while_silent);
        story.at(568, Expired, 1..11).reads(11..21, later);
    }
}
