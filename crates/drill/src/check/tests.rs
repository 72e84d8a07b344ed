//! A small, correct blip, and one way to spoil it for each check.
//!
//! Instance A registers and leads, then dies with its lease safe until 8 s. B lists the service,
//! registers, sees A expire at 8.1 s, and leads.

use super::*;
use crate::evidence::{Stage, StaleRead};
use crate::fleet::Generation;
use crate::fleet::tests::fleet;
use crate::scan::Entry;

const SERVICE: Topic = Topic::Service(0);
const A: i64 = 0xa;
const B: i64 = 0xb;
const A_KEY: &[u8] = b"/services/00000000/a";
const A_VOTE: &[u8] = b"/election/00000000/a";

fn at_ms(ms: u64) -> Moment {
    Moment(ms * 1000)
}

fn deletion(key: &[u8], revision: i64) -> Entry<'_> {
    Entry {
        key,
        revision,
        deleted: true,
        ..Entry::default()
    }
}

struct Story {
    /// What the auditor saw, and when.
    history: Vec<(Entry<'static>, Moment)>,
    a: InstanceEvidence,
    b: InstanceEvidence,
    campaign: &'static str,
}

impl Story {
    fn new() -> Self {
        let history = vec![
            (Entry::put(A_KEY, b"1", A, 2), at_ms(0)),
            (Entry::put(A_VOTE, b"2", A, 3), at_ms(0)),
            (Entry::put(b"/services/00000000/b", b"3", B, 4), at_ms(1000)),
            (Entry::put(b"/election/00000000/b", b"4", B, 5), at_ms(1000)),
            (deletion(A_VOTE, 6), at_ms(8100)),
            (deletion(A_KEY, 6), at_ms(8100)),
        ];
        let instance = |generation, lease, safe_ms, win, alive_ms| {
            let mut instance = InstanceEvidence::new(generation, 0, 0, at_ms(0));
            instance.stages[Stage::Entered as usize] = Some(at_ms(1));
            instance.sessions.push(Session {
                lease,
                renewed: at_ms(0),
                safe_until: at_ms(safe_ms),
                told_gone: None,
                gave_up: None,
                win: Some(win),
                cut_campaigns: Vec::new(),
            });
            InstanceEvidence {
                alive_until: at_ms(alive_ms),
                killed: generation == Generation::First,
                ..instance
            }
        };
        let a = instance(
            Generation::First,
            A,
            8000,
            Win {
                at: at_ms(1),
                token: 3,
                revision: Some(3),
            },
            500,
        );
        let mut b = instance(
            Generation::Second,
            B,
            17_000,
            Win {
                at: at_ms(8200),
                token: 5,
                revision: Some(6),
            },
            10_000,
        );
        b.writes = vec![history[2].0.into(), history[3].0.into()];
        let mut story = Self {
            history,
            a,
            b,
            campaign: "recipe",
        };
        story.deliver_to_b(&[2, 5]);
        story
    }

    fn deliver_to_b(&mut self, events: &[usize]) {
        let mut view = View::listed(SERVICE, 3, self.history[0].0.digest());
        events
            .iter()
            .for_each(|&event| view.absorb(&self.history[event].0));
        self.b.views = vec![Some(view)];
    }

    fn b_win(&mut self) -> &mut Win {
        self.b.sessions[0].win.as_mut().unwrap()
    }

    fn failed_checks(self) -> Vec<&'static str> {
        let failed = self.checks().into_iter().filter(|check| !check.passed());
        failed.map(|check| check.name).collect()
    }

    fn checks(self) -> Vec<Check> {
        let flags = format!("--instances 1 --config-keys 1 --campaign {}", self.campaign);
        let mut record = Record::new(&fleet(&flags), 1);
        self.history
            .iter()
            .for_each(|(event, at)| record.apply(event, *at));
        let case = Case {
            record: &record,
            instances: &[self.a, self.b],
            writes: &[],
            views: &[],
            final_revision: record.revision,
            elections: 1,
            clock_error: Duration::from_millis(2),
            shares_machine: true,
        };
        case.checks()
    }
}

fn failures_after(spoil: impl FnOnce(&mut Story)) -> Vec<&'static str> {
    let mut story = Story::new();
    spoil(&mut story);
    story.failed_checks()
}

#[test]
fn the_correct_story_passes() {
    assert!(failures_after(|_| {}).is_empty());
}

#[test]
fn a_dropped_repeated_or_reordered_event_is_caught() {
    for events in [&[5][..], &[2, 2, 5], &[5, 2], &[0, 2, 5]] {
        assert_eq!(
            failures_after(|story| story.deliver_to_b(events)),
            ["watches are in order, without gaps"]
        );
    }
}

#[test]
fn a_session_that_its_client_gave_up_is_lost_but_has_not_expired_early() {
    let (lost, early) = ("no live session was lost", "no lease expired early");
    let give_up = |story: &mut Story| story.a.sessions[0].gave_up = Some(at_ms(400));
    assert_eq!(failures_after(give_up), [lost]);

    let told = failures_after(|story| story.a.sessions[0].told_gone = Some(at_ms(400)));
    assert_eq!(told, [lost, early]);
    let also_expired = failures_after(|story| {
        give_up(story);
        story.a.sessions[0].safe_until = at_ms(8150);
    });
    assert_eq!(also_expired, [lost, early]);
}

#[test]
fn a_view_that_skips_states_may_show_no_wrong_or_earlier_one() {
    let failures_with = |states: &[(i64, &[usize])]| {
        failures_after(|story| {
            let sum = |keys: &[usize]| {
                let digests = keys.iter().map(|&key| story.history[key].0.digest());
                digests.fold(0, u32::wrapping_add)
            };
            story.b.states = states.iter().map(|&(at, keys)| (at, sum(keys))).collect();
        })
    };
    assert!(failures_with(&[(3, &[0]), (6, &[2])]).is_empty());
    let wrong = ["views were right after every response"];
    assert_eq!(failures_with(&[(4, &[0]), (6, &[2])]), wrong);
    assert_eq!(failures_with(&[(6, &[2]), (3, &[0])]), wrong);
    let unreadable = failures_after(|story| story.b.bad_update = Some("malformed".into()));
    assert_eq!(unreadable, wrong);
}

#[test]
fn an_altered_event_is_caught() {
    let failures = failures_after(|story| {
        story.history[2].0.value = b"altered";
        story.deliver_to_b(&[2, 5]);
        story.history[2].0.value = b"3";
    });
    assert_eq!(failures, ["watches are in order, without gaps"]);
}

#[test]
fn a_watch_that_goes_quiet_is_caught() {
    assert_eq!(
        failures_after(|story| story.deliver_to_b(&[2])),
        ["final views are complete"]
    );
}

#[test]
fn a_view_that_is_behind_is_merely_late_only_while_it_has_no_watch() {
    for (is_watching, late) in [(true, 0), (false, 1)] {
        let mut story = Story::new();
        story.deliver_to_b(&[2]);
        story.b.is_watching = is_watching;
        let failed = story.checks().into_iter().find(|check| !check.passed());
        assert_eq!(failed.unwrap().late, late);
    }
}

#[test]
fn a_dead_session_that_outlives_a_starved_machine_is_late() {
    let mut story = Story::new();
    story.history.truncate(4);
    let mut checks = story.checks().into_iter();
    let expired = checks
        .find(|check| check.name == "dead sessions expired")
        .unwrap();
    assert_eq!((expired.failed, expired.late), (1, 1));
}

#[test]
fn a_list_that_lacks_a_key_is_caught() {
    let failures = failures_after(|story| story.b.views[0].as_mut().unwrap().list_digest = 0);
    assert_eq!(failures, ["lists match the history"]);
}

#[test]
fn a_stale_read_is_caught() {
    let failures = failures_after(|story| {
        story.b.stale_reads.push(StaleRead {
            read_at: 3,
            acknowledged: 4,
        })
    });
    assert_eq!(failures, ["no read was stale"]);
}

#[test]
fn a_lost_write_is_caught() {
    let failures = failures_after(|story| {
        story
            .b
            .writes
            .push(Entry::put(b"/status/b", b"", B, 4).into())
    });
    assert_eq!(failures, ["acknowledged writes are in the history"]);
}

#[test]
fn a_win_before_the_older_candidate_is_gone_is_caught() {
    let by_revision = |story: &mut Story| story.b_win().revision = Some(5);
    let by_time = |story: &mut Story| {
        *story.b_win() = Win {
            at: at_ms(7000),
            token: 5,
            revision: None,
        }
    };
    let by_token = |story: &mut Story| story.b_win().token = 3;
    for spoil in [by_revision, by_time, by_token] {
        assert_eq!(failures_after(spoil), ["one leader at a time"]);
    }
}

#[test]
fn only_a_waiter_in_a_campaign_call_may_lose_its_key_before_its_lease() {
    let withdrawal = |campaign, a_won: bool, a_died_at_ms| {
        failures_after(|story| {
            story.campaign = campaign;
            story.history[4].1 = at_ms(1500);
            story.history[5].0.revision = 7;
            story.deliver_to_b(&[2, 5]);
            story.a.sessions[0].win.take_if(|_| !a_won);
            story.a.alive_until = at_ms(a_died_at_ms);
            story.b_win().at = at_ms(1600);
        })
    };
    assert!(withdrawal("call", false, 500).is_empty());
    assert_eq!(withdrawal("call", false, 2000), ["no lease expired early"]);
    assert_eq!(
        withdrawal("call", true, 500),
        ["no lease expired early", "one leader at a time"]
    );
    assert!(withdrawal("recipe", false, 500).contains(&"no lease expired early"));
}

#[test]
fn a_call_that_was_cut_off_excuses_one_withdrawal_and_no_earlier_one() {
    const B_VOTE: &[u8] = b"/election/00000000/b";
    // B's key goes at 2 s and at 4 s, and is put back each time.
    let withdrawn_twice = |cut_calls_sent_ms: &[u64]| {
        failures_after(|story| {
            story.campaign = "call";
            story.history.truncate(4);
            story.history.extend([
                (deletion(B_VOTE, 6), at_ms(2000)),
                (Entry::put(B_VOTE, b"4", B, 7), at_ms(3000)),
                (deletion(B_VOTE, 8), at_ms(4000)),
                (Entry::put(B_VOTE, b"4", B, 9), at_ms(5000)),
                (deletion(A_VOTE, 10), at_ms(8100)),
                (deletion(A_KEY, 10), at_ms(8100)),
            ]);
            story.deliver_to_b(&[2, 9]);
            (story.b_win().token, story.b_win().revision) = (9, None);
            story.b.sessions[0].cut_campaigns =
                cut_calls_sent_ms.iter().copied().map(at_ms).collect();
        })
    };
    assert!(withdrawn_twice(&[1000, 3000]).is_empty());
    for too_few in [&[][..], &[1000], &[1000, 4500], &[2500, 3000]] {
        assert_eq!(withdrawn_twice(too_few), ["no lease expired early"]);
    }
}

#[test]
fn an_early_expiry_is_caught_but_clock_error_is_allowed_for() {
    assert_eq!(
        failures_after(|story| story.history[4].1 = at_ms(7990)),
        ["no lease expired early"]
    );
    assert!(failures_after(|story| story.history[4].1 = at_ms(7999)).is_empty());
}

#[test]
fn a_lost_session_is_caught_even_if_its_owner_never_heard() {
    assert_eq!(
        failures_after(|story| story.a.alive_until = at_ms(9000)),
        ["no live session was lost"]
    );
}

#[test]
fn a_dead_leader_that_never_expires_is_caught() {
    let failures = failures_after(|story| {
        story.history.truncate(4);
        story.deliver_to_b(&[2]);
        story.b.sessions[0].win = None;
    });
    assert_eq!(
        failures,
        ["every service has a live leader", "dead sessions expired"]
    );
}

#[test]
fn an_instance_that_never_got_ready_is_caught() {
    assert_eq!(
        failures_after(|story| story.b.stages = Default::default()),
        ["every instance got ready"]
    );
}

#[test]
fn an_impossible_history_is_caught() {
    let late_put = Entry::put(b"/status/a", b"", A, 7);
    for event in [
        deletion(b"/data/1", 7),
        Entry::put(b"/data/1", b"", 0, 5),
        late_put,
    ] {
        assert_eq!(
            failures_after(|story| story.history.push((event, at_ms(9000)))),
            ["the audited history is coherent"]
        );
    }
}

#[test]
fn a_store_that_differs_from_the_history_is_caught() {
    assert_eq!(
        (
            stored_key(b"k", Some(1), Some(1)),
            stored_key(b"k", None, None)
        ),
        (None, None)
    );
    for (recorded, stored) in [(Some(1), None), (None, Some(1)), (Some(1), Some(2))] {
        assert!(stored_key(b"k", recorded, stored).is_some());
    }
}

#[test]
fn a_fault_excuses_one_election_and_no_more() {
    let seen = [
        Election {
            term: 3,
            at: at_ms(7000),
        },
        Election {
            term: 4,
            at: at_ms(9000),
        },
    ];
    let window = Some(at_ms(6000)..at_ms(16_000));
    assert_eq!(elections(&seen[..1], window.clone(), at_ms(0)).failed, 0);
    assert_eq!(elections(&seen[..1], None, at_ms(0)).failed, 1);
    assert_eq!(elections(&seen, window, at_ms(0)).failed, 1);
}

#[test]
fn a_resumed_watch_must_get_its_history_or_a_true_compacted() {
    let owed = [10, 20, 30].map(|revision| Write {
        revision,
        digest: revision as u32,
    });
    let is_flawed = |got: &[u32], compacted: Option<i64>, current| {
        let mut events = Chain::default();
        got.iter().for_each(|&digest| events.push(digest));
        let through = got.last().map_or(4, |&last| last.into());
        Resumption {
            from: 5,
            through,
            events,
            compacted,
            current,
        }
        .flaw(&owed, 15)
        .is_some()
    };
    assert!(!is_flawed(&[10, 20, 30], None, true));
    assert!(!is_flawed(&[10], Some(15), false));
    assert!(
        is_flawed(&[20, 30], None, true),
        "skipped what was compacted"
    );
    assert!(is_flawed(&[10, 20], None, false), "never finished");
    assert!(
        is_flawed(&[10, 20], Some(15), false),
        "was past the compaction"
    );
    assert!(is_flawed(&[10], Some(25), false), "lost retained history");
}
