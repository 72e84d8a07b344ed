//! The model of replicas must pass and fail where real clusters did (`journal/tenfold.md`).

use tidewater_storm::{
    Policy,
    replicas::{
        Setting, play,
        scenarios::{BLIP, FAILOVER, K26_ALL_SLOW, K26_FAILOVER},
    },
};

#[test]
fn fleets_of_up_to_200_000_get_through() {
    for scenario in [BLIP, FAILOVER] {
        let outcome = play(scenario.setting, Policy::SHIPPING);
        assert!(scenario.is_met_by(&outcome), "{}: {outcome}", scenario.name);
        assert_eq!(outcome.evictions, 0, "{}: {outcome}", scenario.name);
    }
}

/// This shows a known bug. When K26 is fixed, move its scenarios to the test above.
#[test]
fn k26_a_fleet_of_400_000_does_not_finish_starting() {
    for scenario in [K26_FAILOVER, K26_ALL_SLOW] {
        let Setting {
            instances,
            replicas,
            ..
        } = scenario.setting;
        let outcome = play(scenario.setting, Policy::SHIPPING);
        let has_collapsed = outcome.never_ready > instances / 20
            && outcome.expiry_late.is_none()
            && outcome.evictions > replicas as u64
            && outcome.most_clients > 3 * instances / replicas;
        assert!(has_collapsed, "{}: {outcome}", scenario.name);
    }
}

/// The collapse comes from feedback, so a better policy can end it on the same machines.
#[test]
fn the_same_fleets_start_if_clients_wait_for_their_renewals() {
    for scenario in [K26_FAILOVER, K26_ALL_SLOW] {
        let setting = Setting {
            repeats_renewals: false,
            ..scenario.setting
        };
        let outcome = play(setting, Policy::SHIPPING);
        assert_eq!(outcome.never_ready, 0, "{}: {outcome}", scenario.name);
    }
}

const SMALL: Setting = Setting {
    instances: 20_000,
    replicas: 5,
    ..FAILOVER.setting
};

#[test]
fn the_seed_decides_the_outcome() {
    let with_seed = |seed| play(Setting { seed, ..SMALL }, Policy::SHIPPING);
    assert_eq!(with_seed(1), with_seed(1));
    assert_ne!(with_seed(1), with_seed(2));
}

#[test]
fn too_little_write_credit_refuses_puts() {
    let mut policy = Policy::SHIPPING;
    assert_eq!(play(SMALL, policy).puts_refused, 0);
    (policy.credit.budget, policy.credit.largest_share) = (1 << 10, 1 << 10);
    policy.credit.parts = 2;
    assert!(play(SMALL, policy).puts_refused > 0);
}
