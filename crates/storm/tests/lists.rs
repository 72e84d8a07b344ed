//! Fleets whose lists are more than a link or a worker can do in one deadline, in simulated time.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_storm::lists::{Setting, Shortage, play};

/// Of all the lists of one fleet.
const WORK: Duration = Duration::from_secs(50);

fn fleets(has_gate: bool) -> Vec<Setting> {
    let mut fleets = Vec::new();
    for (shortage, instances) in [
        (Shortage::Link(100_000), 2000),
        (Shortage::Link(2_000_000), 625),
        (Shortage::Link(10_000_000), 125),
        (Shortage::Worker, 2500),
        (Shortage::Worker, 250),
    ] {
        for (seconds, dials_anew) in [(5, false), (5, true), (2, false), (2, true)] {
            fleets.push(Setting {
                shortage,
                instances,
                work: WORK / instances,
                deadline: Duration::from_secs(seconds),
                dials_anew,
                has_gate,
            });
        }
    }
    fleets
}

#[test]
fn a_fleet_has_its_lists_within_a_small_multiple_of_their_work() {
    fleets(true).into_par_iter().for_each(|fleet| {
        // With less than the deadline that the manual asks for, some lists are still cut short.
        let quarters = if fleet.deadline.as_secs() < 5 { 10 } else { 5 };
        let up = play(fleet, WORK * quarters / 4);
        assert_eq!(up, fleet.instances as usize, "{fleet:?}");
    });
}

#[test]
fn without_the_gate_most_lists_end_after_their_callers_have_left() {
    fleets(false).into_par_iter().for_each(|fleet| {
        let up = play(fleet, WORK * 5 / 2);
        assert!(up < fleet.instances as usize / 2, "{up} of {fleet:?}");
    });
}
