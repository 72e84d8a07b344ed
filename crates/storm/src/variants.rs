//! The shipping policies, with one mechanism taken out or one constant changed.

use std::time::Duration;

use tidewater_flow::Tuning;

use crate::{Policy, scenarios::*};

const FOR_EVER: Duration = Duration::from_secs(1000);
const INSTANT: Duration = Duration::from_micros(1);
const ANY_NUMBER: usize = 1 << 30;

pub struct Variant {
    pub name: &'static str,
    pub policy: Policy,
    /// The scenario that it bears on most.
    pub scenario: Scenario,
}

fn variant(name: &'static str, scenario: Scenario, change: fn(&mut Policy)) -> Variant {
    let mut policy = Policy::SHIPPING;
    change(&mut policy);
    Variant {
        name,
        policy,
        scenario,
    }
}

pub fn shipping() -> Variant {
    variant("shipping", BLIP, |_| {})
}

pub fn entrance() -> Variant {
    variant("entrance", BLIP, |it| it.entrance = true)
}

pub fn ablations() -> Vec<Variant> {
    vec![
        variant("without the window", MOVE_IN_BURST, |it| {
            (it.flow.least_window, it.flow.usual_window) = (ANY_NUMBER, ANY_NUMBER);
        }),
        variant("without a window below the usual", NARROW_LINK, |it| {
            it.flow.least_window = it.flow.usual_window
        }),
        variant(
            "without a ceiling for losses",
            DROPPING_LINK_OF_MANY,
            |it| it.counts_losses = false,
        ),
        variant("without the held greeting", LAGGING_NODE, |it| {
            it.flow.longest_greeting = INSTANT
        }),
        variant("without the limit on a held greeting", RESTART, |it| {
            it.flow.longest_greeting = FOR_EVER
        }),
        variant(
            "without the limit on a start",
            RESTLESS_ON_SLOW_HOSTS,
            |it| it.flow.longest_start = FOR_EVER,
        ),
        variant("without begun instances first", TWO_CUT_OFF_LATE, |it| {
            it.begun_go_first = false
        }),
        variant("without the usual hold", QUIET_BLIP, |it| {
            it.flow.usual_hold = INSTANT
        }),
        variant("without a hold that grows", BLIP, |it| {
            it.flow.longest_hold = it.flow.usual_hold;
        }),
        variant("without early deliveries", BLIP, |it| {
            it.flow.early_deliveries = 1
        }),
        variant("without the line for few watches", BLIP, |it| {
            it.flow.few_watches = 0
        }),
        variant("without events on renewals", BARE_LINK, |it| {
            it.events_ride_on_renewals = false
        }),
        variant("without few turns in a pass", MANY_WATCHERS, |it| {
            (it.flow.usual_turns, it.flow.most_turns) = (ANY_NUMBER, ANY_NUMBER);
        }),
        variant("without more turns in a long pass", TWO_CUT_OFF, |it| {
            it.flow.most_turns = it.flow.usual_turns
        }),
        variant("without patience", WIDE_HANDSHAKE_FLOOD, |it| {
            it.flow.patience = FOR_EVER
        }),
        variant("without spaced teardown", QUIET_BLIP, |it| {
            it.flow.teardown_spacing = Duration::ZERO
        }),
        variant("without the cluster's budget", REPLICA_FLOOD, |it| {
            it.credit.budget = 1 << 40
        }),
        variant(
            "without a credit window that shrinks",
            REPLICA_FLOOD,
            |it| it.credit.tolerated = FOR_EVER,
        ),
    ]
}

/// Each of the scheduler's constants at half and at double. Credit's have a test beside them.
pub fn perturbations() -> Vec<Variant> {
    macro_rules! each {
        ($($field:ident: $scenario:expr),*) => {{
            // A new constant does not compile until it is listed.
            let Tuning { $($field: _),* } = Tuning::DEFAULT;
            vec![$(
                variant(concat!("with ", stringify!($field), " halved"), $scenario, |it| it.flow.$field /= 2),
                variant(concat!("with ", stringify!($field), " doubled"), $scenario, |it| it.flow.$field *= 2),
            )*]
        }};
    }
    each!(
        tick: FULL_LINK,
        memory: QUIET_BLIP,
        standing_waits: FULL_LINK,
        stale_after: NARROW_LINK,
        tolerated: BLIP,
        crowded: BLIP,
        crowded_link: BLIP,
        crowded_work: LAGGING_NODE,
        packets_per_loss: DROPPING_LINK,
        least_window: NARROW_LINK,
        usual_window: SLOW_COMMITS,
        quiet: FULL_LINK,
        longest_start: RESTLESS,
        longest_greeting: RESTART,
        patience: QUIET_BLIP,
        usual_hold: QUIET_BLIP,
        spare_percent: QUIET_BLIP,
        longest_hold: BLIP,
        early_deliveries: FULL_CORES,
        few_watches: FULL_CORES,
        usual_turns: HANDSHAKE_FLOOD,
        most_turns: FULL_CORES,
        slowest_delivery: FULL_CORES,
        teardown_spacing: QUIET_BLIP
    )
}
