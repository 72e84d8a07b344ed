//! The time here is simulated, so a result does not depend on how busy the machine is.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_storm::{
    Policy, Setting, play,
    scenarios::{self, BLIP, SINGLE_BLIP, SLOW_COMMITS, SLOW_NODE},
    variants::{self, Variant},
};

const SECOND: Duration = Duration::from_secs(1);

/// Constants with less room than a factor of two. `journal/ablation.md` says why.
const NARROW: [&str; 3] = [
    "with handshake_turns halved",
    "with crowded halved",
    "with longest_greeting doubled",
];

/// Describes each variant that meets its scenario, or each that does not.
fn those_that(meet: bool, variants: Vec<Variant>) -> Vec<String> {
    let described = variants.par_iter().filter_map(|variant| {
        let verdict = variant.scenario.judge(variant.policy);
        (verdict.is_ok() == meet).then(|| format!("{}: {verdict:?}", variant.name))
    });
    described.collect()
}

#[test]
fn the_model_collapses_where_real_machines_did_and_only_there() {
    let entrance = variants::entrance().policy;
    let go = play(BLIP.setting, entrance);
    assert!((21 * SECOND..38 * SECOND).contains(&go.ready_p99), "{go}");
    assert!(go.calls_timed_out > 4000 && go.sessions_lost == 0, "{go}");
    let single = play(SINGLE_BLIP.setting, entrance);
    assert!(single.ready_p99 < go.ready_p99 / 3, "{single}");
    assert!(play(SLOW_COMMITS.setting, entrance).never_ready > 0);
}

#[test]
fn the_shipping_policies_meet_every_scenario() {
    let each = scenarios::ALL.map(|scenario| Variant {
        name: scenario.name,
        policy: Policy::SHIPPING,
        scenario,
    });
    assert_eq!(those_that(false, each.into()), [""; 0]);
}

#[test]
fn a_slow_node_costs_little_more_than_a_dead_one() {
    let without = Setting {
        node_dies: Some(Duration::ZERO),
        ..SLOW_NODE.setting
    };
    let [with, without] = [SLOW_NODE.setting, without].map(|it| play(it, Policy::SHIPPING));
    assert!(
        with.ready_p99 <= without.ready_p99 * 3 / 2,
        "{with} against {without}"
    );
}

#[test]
fn each_mechanism_fails_a_scenario_when_taken_out() {
    assert_eq!(those_that(true, variants::ablations()), [""; 0]);
}

#[test]
fn constants_pass_at_half_and_at_double() {
    let mut perturbations = variants::perturbations();
    perturbations.retain(|variant| !NARROW.contains(&variant.name));
    assert_eq!(those_that(false, perturbations), [""; 0]);
}

#[test]
fn a_run_replays() {
    let [first, second] = [(); 2].map(|()| play(SLOW_NODE.setting, Policy::SHIPPING));
    assert_eq!(first, second);
}
