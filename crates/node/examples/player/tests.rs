//! Small runs on real voters, and wrong answers that the checks must catch.

use std::time::Duration;

use clap::Parser;

use crate::{
    checks::{Elections, Evidence, Failure, judge},
    fleet::{Record, Session, Write},
    options::Options,
    protocol::{Answer, Listing, StoredKey},
    report, run, voter,
    workload::{KEYS, Workload, digest},
};

const SECOND: Duration = Duration::from_secs(1);

fn options(args: &str) -> Options {
    Options::parse_from(["player"].into_iter().chain(args.split_whitespace()))
}

/// Plays 200 instances, and requires all that holds on a machine of any speed. A long enough stall
/// rightly causes an election or ends a session of the first fleet, so those two may happen.
fn play_small(args: &str) -> run::Outcome {
    // Each voter is this test binary again, running only the calling test as far as this line.
    voter::serve_if_child();
    let test = std::thread::current();
    let options = options(&format!(
        "--instances 200 --threads 2 --edges 6 --data-keys 500 --put-rate 200 --ttl 2 \
         --new-ttl 3600 --warm-up 0.2 --steady 0.8 --ramp 0.5 --patience 600 {args}"
    ));
    let outcome = run::play(&options, &["--exact", "--nocapture", test.name().unwrap()]).unwrap();
    let mut failures = judge(&outcome.evidence);
    failures.remove(&Failure::ElectionWithoutFault);
    failures.remove(&Failure::LiveSessionLost);
    assert!(
        failures.is_empty(),
        "{failures:?} {:?}",
        outcome.evidence.record.errors
    );
    let json = serde_json::to_value(report::summarize(&options, &outcome, &failures)).unwrap();
    assert_eq!(json["ready"], 200);
    assert!(
        json["ready_p99_s"].is_f64() && json["late_s"].is_f64(),
        "{json}"
    );
    assert_eq!(outcome.evidence.listing.keys.len(), 200 * KEYS);
    outcome
}

#[test]
fn three_voters_take_a_fleet_through_a_blip() {
    let outcome = play_small("");
    assert_eq!(outcome.evidence.hashes.unwrap().len(), 3);
    for voter in outcome.voters {
        assert!(voter.usage.peak_memory_bytes > 0 && voter.usage.threads.contains_key("apply"));
    }
}

#[test]
fn a_secured_cluster_loses_its_leader() {
    let outcome =
        play_small("--kill-leader-at 0.1 --auth --limits --key-shape uuid --arrival random");
    assert_eq!(outcome.evidence.hashes.unwrap().len(), 2);
}

#[test]
fn joins_are_repeated_when_the_leader_is_lost() {
    let outcome = play_small("--attach --kill-leader-at 0.1 --auth --limits");
    assert_eq!(outcome.evidence.hashes.unwrap().len(), 2);
}

#[test]
fn a_lone_voter_replays_after_a_power_cut() {
    let outcome = play_small("--voters 1 --power-cut-at 0.1 --key-shape long --arrival waves");
    assert!(outcome.voters[0].replay_s.is_some());
}

/// A right run of two dead and two live instances, all granted at 0 s and ready at 1 s.
fn right_evidence() -> Evidence {
    let workload = Workload::new(&options("--instances 2"));
    let mut record = Record::default();
    let mut listing = Listing {
        data_keys: 100,
        keys: Vec::new(),
    };
    for instance in 0..4 {
        let mut session = Session {
            instance,
            ..Session::default()
        };
        let mut answer = |number| {
            session.note_step(
                &Answer {
                    number,
                    ..Answer::default()
                },
                8 * SECOND,
                SECOND,
            )
        };
        let lease = 100 + instance as i64;
        answer(lease);
        for key in 0..KEYS {
            let revision = record.writes.len() as i64 + 2;
            answer(revision);
            record.writes.push(Write {
                sent_after: 1,
                revision,
            });
            let put = workload.leased_put(instance, lease, key);
            let digest = digest(&put.key, &put.value);
            if instance >= 2 {
                listing.keys.push(StoredKey {
                    digest,
                    lease,
                    create_revision: revision,
                    mod_revision: revision,
                });
            }
        }
        record.sessions.push(session);
    }
    let mut elections = Elections::default();
    elections.note_leader(1);
    Evidence {
        workload,
        record,
        listing,
        hashes: Some(vec![7; 3]),
        leases_probed: 2,
        leases_early: 0,
        all_ended_at: Some(9 * SECOND),
        elections,
    }
}

#[track_caller]
fn assert_fails(expected: &[Failure], spoil: impl FnOnce(&mut Evidence)) {
    let mut evidence = right_evidence();
    assert!(judge(&evidence).is_empty());
    spoil(&mut evidence);
    assert_eq!(judge(&evidence).into_keys().collect::<Vec<_>>(), expected);
}

#[test]
fn wrong_leases_are_caught() {
    use Failure::{DeadLeaseLeft, LeaseEndedEarly, LeaseGrantedTwice, LiveSessionLost};
    assert_fails(&[LiveSessionLost], |run| {
        run.record.sessions[2].note_renewal(0, 3 * SECOND, 9 * SECOND)
    });
    assert_fails(&[LiveSessionLost, LeaseEndedEarly], |run| {
        run.record.sessions[2].note_renewal(8, 2 * SECOND, 3 * SECOND);
        run.record.sessions[2].note_renewal(0, 3 * SECOND, 9 * SECOND);
    });
    assert_fails(&[LeaseEndedEarly], |run| run.leases_early = 1);
    assert_fails(&[DeadLeaseLeft], |run| run.all_ended_at = None);
    assert_fails(&[LeaseGrantedTwice], |run| {
        run.record.sessions[0].lease = Some(103)
    });
}

#[test]
fn wrong_keys_are_caught() {
    use Failure::{DataKeysWrong, DeadKeyLeft, LiveKeyWrong};
    assert_fails(&[DeadKeyLeft], |run| {
        let put = run.workload.leased_put(0, 100, 0);
        let digest = digest(&put.key, &put.value);
        run.listing.keys.push(StoredKey {
            digest,
            lease: 100,
            create_revision: 2,
            mod_revision: 2,
        });
    });
    assert_fails(&[LiveKeyWrong], |run| run.listing.keys.truncate(7));
    assert_fails(&[LiveKeyWrong], |run| run.listing.keys[0].lease = 0);
    assert_fails(&[DeadKeyLeft, LiveKeyWrong], |run| {
        run.listing.keys[0].digest ^= 1
    });
    assert_fails(&[DataKeysWrong], |run| run.listing.data_keys -= 1);
}

#[test]
fn only_a_repeated_put_may_land_twice() {
    let rewrite = |key: usize, has_repeated| {
        move |run: &mut Evidence| {
            run.record.sessions[2].has_repeated = has_repeated;
            run.listing.keys[key].mod_revision += 100;
        }
    };
    assert_fails(&[], rewrite(0, true));
    assert_fails(&[Failure::LiveKeyWrong], rewrite(0, false));
    assert_fails(&[Failure::LiveKeyWrong], rewrite(KEYS - 1, true));
}

#[test]
fn wrong_revisions_and_tokens_are_caught() {
    use Failure::{LiveKeyWrong, RevisionOutOfOrder, TokenOutOfOrder};
    assert_fails(&[RevisionOutOfOrder], |run| {
        run.record.writes[3].sent_after = 9
    });
    assert_fails(&[RevisionOutOfOrder], |run| {
        run.record.writes[3].revision += 1
    });
    assert_fails(&[TokenOutOfOrder], |run| {
        run.record.sessions[1].revisions[KEYS - 1] = 3
    });
    assert_fails(&[LiveKeyWrong], |run| {
        run.record.sessions[3].revisions[KEYS - 1] += 1
    });
}

#[test]
fn a_diverged_or_unfinished_run_is_caught() {
    assert_fails(&[Failure::HashesDiffer], |run| {
        run.hashes = Some(vec![7, 7, 8])
    });
    assert_fails(&[Failure::HashesDiffer], |run| run.hashes = None);
    assert_fails(&[Failure::NeverReady], |run| {
        run.record.sessions[3].ready_at = None
    });
    assert_fails(&[Failure::UnexpectedAnswer], |run| {
        run.record.errors = [("denied".into(), 1)].into()
    });
}

#[test]
fn a_fault_excuses_one_election() {
    let after_fault = |terms: &'static [u64]| {
        move |run: &mut Evidence| {
            run.elections.expect_one();
            terms
                .iter()
                .for_each(|&term| run.elections.note_leader(term));
        }
    };
    assert_fails(&[Failure::ElectionWithoutFault], |run| {
        run.elections.note_leader(2)
    });
    assert_fails(&[], after_fault(&[1, 3, 3]));
    assert_fails(&[Failure::ElectionWithoutFault], after_fault(&[2, 3]));
}

#[test]
fn the_player_blames_itself_only_when_it_was_full_or_late() {
    assert!(report::bottleneck(0.95, 0.001, Some(6.0)).is_some());
    assert!(report::bottleneck(0.3, 0.05, Some(0.3)).is_some());
    assert!(report::bottleneck(0.3, 0.05, Some(6.0)).is_none());
    assert!(report::bottleneck(0.3, 0.001, Some(0.01)).is_none());
}
