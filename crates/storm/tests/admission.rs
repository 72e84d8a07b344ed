//! The order in which starved nodes serve a burst, in simulated time.
//! `TestStormIsServedAFewAtATime` in `tests/go/faults` checks the same rule on a real process.

use std::time::Duration;

use tidewater_storm::{Client, Outcome, Policy, Setting, play};

/// Every instance starts at once, on nodes that have an eighth of a core each.
const STARVED_BURST: Setting = Setting {
    client: Client::Single,
    instances: 2000,
    spread: Duration::from_millis(1),
    speeds: [0.125; 5],
    ..Setting::QUIET_MACHINES
};

/// If instances are finished in turn, the median one is ready well before the last, although the
/// handshakes of all come first. If they are served together, it is ready near the end.
fn finishes_instances_in_turn(outcome: &Outcome) -> bool {
    outcome.ready_p50 < outcome.ready_p99 * 3 / 4
}

#[test]
fn a_starved_node_finishes_some_instances_before_it_begins_others() {
    let outcome = play(STARVED_BURST, Policy::SHIPPING);
    println!("{outcome}");
    assert!(finishes_instances_in_turn(&outcome), "{outcome}");
    assert!(outcome.renewal_p99 < outcome.ready_p99 / 5, "{outcome}");
    assert_eq!((outcome.never_ready, outcome.sessions_lost), (0, 0));
}

#[test]
fn without_admission_control_it_finishes_them_all_at_the_end() {
    const UNLIMITED: usize = 1 << 30;
    let mut policy = Policy::SHIPPING;
    let flow = &mut policy.flow;
    (flow.least_window, flow.usual_window) = (UNLIMITED, UNLIMITED);
    (flow.usual_turns, flow.most_turns) = (UNLIMITED, UNLIMITED);
    let outcome = play(STARVED_BURST, policy);
    println!("{outcome}");
    assert!(!finishes_instances_in_turn(&outcome), "{outcome}");
}
