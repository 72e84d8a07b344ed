//! Storms on nodes that are also short of memory or of history, in simulated time.

use std::time::Duration;

use rayon::prelude::*;
use tidewater_storm::{
    Outcome, Policy, Setting, play,
    scenarios::{BLIP, DROPPING_LINK, FULL_CORES, FULL_LINK, RESTART, SINGLE_FULL_LINK},
};

/// Plays several storms with that change, and requires each fleet to start with all of its sessions.
fn play_with(change: fn(Setting) -> Setting) -> Vec<Outcome> {
    let storms = [
        BLIP,
        FULL_LINK,
        SINGLE_FULL_LINK,
        FULL_CORES,
        DROPPING_LINK,
        RESTART,
    ];
    let outcomes = storms.into_par_iter().map(|storm| {
        let it = play(change(storm.setting), Policy::SHIPPING);
        assert_eq!(
            [it.never_ready, it.sessions_lost],
            [0; 2],
            "{}: {it}",
            storm.name
        );
        it
    });
    outcomes.collect()
}

#[test]
fn a_fleet_starts_when_memory_holds_only_a_few_lists() {
    let outcomes = play_with(|setting| Setting {
        memory: Some(1 << 20),
        ..setting
    });
    assert!(outcomes.iter().any(|it| it.replies_refused > 1000));
}

/// No retention keeps less than 5 s. A disk's budget can.
#[test]
fn a_fleet_starts_when_history_is_short() {
    let outcomes = play_with(|setting| Setting {
        history: Duration::from_secs(5),
        ..setting
    });
    assert!(outcomes.iter().any(|it| it.lists_repeated > 100));
}
