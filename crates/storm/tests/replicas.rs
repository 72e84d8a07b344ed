//! The model of replicas must pass and fail where real clusters did (`journal/tenfold.md`).

use tidewater_storm::{
    Policy,
    replicas::{
        APPLY_RENEWAL_AS_FITTED, Setting, play,
        scenarios::{BLIP, FAILOVER, STARVED, TENFOLD_ALL_SLOW, TENFOLD_BLIP, TENFOLD_FAILOVER},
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

#[test]
fn a_fleet_of_400_000_gets_through_a_failover_and_with_every_replica_slow() {
    for scenario in [TENFOLD_FAILOVER, TENFOLD_ALL_SLOW] {
        let outcome = play(scenario.setting, Policy::SHIPPING);
        assert!(scenario.is_met_by(&outcome), "{}: {outcome}", scenario.name);
    }
}

/// The real run that did not finish. It is the feedback that must be gone, whatever a renewal costs.
#[test]
fn the_real_collapse_comes_from_logging_every_repeated_renewal() {
    let with_look_ups = |looks_up_repeats| {
        let setting = Setting {
            renewal_cost: APPLY_RENEWAL_AS_FITTED,
            looks_up_repeats,
            ..TENFOLD_FAILOVER.setting
        };
        play(setting, Policy::SHIPPING)
    };
    let Setting {
        instances,
        replicas,
        ..
    } = TENFOLD_FAILOVER.setting;
    let before = with_look_ups(false);
    let has_collapsed = before.never_ready > instances / 20
        && before.expiry_late.is_none()
        && before.evictions > replicas as u64
        && before.most_clients > 3 * instances / replicas;
    assert!(has_collapsed, "{before}");
    let after = with_look_ups(true);
    assert!(TENFOLD_FAILOVER.is_met_by(&after), "{after}");
}

#[test]
fn a_fleet_behind_starved_replicas_gets_through() {
    let outcome = play(STARVED.setting, Policy::SHIPPING);
    assert!(STARVED.is_met_by(&outcome), "{outcome}");
}

/// The model leaves out the feed, so this says nothing of the open bug scale-1 on real replicas.
#[test]
fn a_fleet_of_400_000_behind_starved_replicas_gets_through() {
    let setting = Setting {
        withheld: STARVED.setting.withheld,
        ..TENFOLD_BLIP.setting
    };
    let outcome = play(setting, Policy::SHIPPING);
    assert!(STARVED.is_met_by(&outcome), "{outcome}");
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
