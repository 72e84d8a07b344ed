//! The time here is simulated, so a result does not depend on how busy the machine is.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_storm::{
    Policy, Setting, play,
    scenarios::{
        self, BLIP, SINGLE_BLIP, SLOW_COMMITS, SLOW_NODE, Scenario, TWO_CUT_OFF, TWO_CUT_OFF_LATE,
    },
    variants::{self, Variant},
};

const SECOND: Duration = Duration::from_secs(1);

type Change = fn(&mut Policy);

/// Constants with less room than a factor of two, and the change that each must bear instead.
/// `journal/ablation.md` says why.
const NARROW: [(&str, Change); 2] = [
    ("with crowded_link halved", |it| {
        it.flow.crowded_link = Policy::SHIPPING.flow.crowded_link * 2 / 3
    }),
    ("with longest_greeting doubled", |it| {
        it.flow.longest_greeting = Policy::SHIPPING.flow.longest_greeting * 3 / 2
    }),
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
#[should_panic = "the open bug cliff-3"]
fn paths_that_get_longer_slow_no_start_and_no_event() {
    let it = play(scenarios::DETOUR.setting, Policy::SHIPPING);
    assert!(
        it.calls_timed_out == 0 && it.ready_p99 <= 5 * SECOND / 2 && it.oldest_event <= SECOND,
        "the open bug cliff-3: {it}"
    );
}

#[test]
fn two_nodes_cut_off_in_a_blip_cost_no_session_with_any_seed() {
    let runs = [TWO_CUT_OFF, TWO_CUT_OFF_LATE].into_par_iter();
    let runs = runs.flat_map(|it| (1..=32_u64).into_par_iter().map(move |seed| (it, seed)));
    runs.for_each(|(Scenario { name, setting, .. }, seed)| {
        let it = play(Setting { seed, ..setting }, Policy::SHIPPING);
        let failures = [it.sessions_lost, it.never_ready, it.walked_out];
        assert_eq!(failures, [0; 3], "{name}, seed {seed}: {it}");
    });
}

/// The starts are spread over 30 s.
const READY_ON_FIVE: Duration = Duration::from_secs(35);

#[test]
fn five_voters_with_little_margin_start_a_fleet_about_as_fast_as_it_comes() {
    let setting = Setting {
        two_cut_off: None,
        ..TWO_CUT_OFF.setting
    };
    let it = play(setting, Policy::SHIPPING);
    assert!(it.never_ready == 0 && it.all_ready <= READY_ON_FIVE, "{it}");
}

#[test]
fn two_nodes_cut_off_slow_a_start_by_no_more_than_their_share() {
    let it = play(TWO_CUT_OFF.setting, Policy::SHIPPING);
    assert_eq!(it.never_ready, 0, "{it}");
    assert!(it.all_ready <= READY_ON_FIVE * 5 / 3, "{it}");
}

/// So late in a blip, the sessions that move make the lines of handshakes over a second long.
#[test]
fn sessions_that_move_are_not_passed_over_in_the_line_of_handshakes() {
    (1..=4_u64).into_par_iter().for_each(|seed| {
        let setting = Setting {
            seed,
            two_cut_off: Some(25 * SECOND),
            ..TWO_CUT_OFF_LATE.setting
        };
        let outcome = play(setting, Policy::SHIPPING);
        assert_eq!(outcome.passed_over, 0, "seed {seed}: {outcome}");
    });
}

/// With five of these seeds, 0.5.0 passes some over.
#[test]
fn sessions_that_move_are_seldom_passed_over_in_the_line_of_handshakes() {
    let is_passed_over = |&seed: &u64| {
        let setting = Setting {
            seed,
            two_cut_off: Some(25 * SECOND),
            ..TWO_CUT_OFF_LATE.setting
        };
        play(setting, Policy::SHIPPING).passed_over > 0
    };
    let seeds: Vec<_> = (5..=24).into_par_iter().filter(is_passed_over).collect();
    assert!(seeds.len() <= 2, "{seeds:?}");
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
    for (name, change) in NARROW {
        let variant = perturbations.iter_mut().find(|it| it.name == name);
        change(&mut variant.expect("it is perturbed").policy);
    }
    assert_eq!(those_that(false, perturbations), [""; 0]);
}

#[test]
fn a_run_replays() {
    let [first, second] = [(); 2].map(|()| play(SLOW_NODE.setting, Policy::SHIPPING));
    assert_eq!(first, second);
}
