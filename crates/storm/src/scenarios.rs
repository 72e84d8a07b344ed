//! The loads, and what must come of each.

use std::time::Duration;

use crate::{
    Client, Outcome, Policy, Setting, play,
    setting::{MS, SECOND},
};

#[derive(Clone, Copy)]
pub struct Scenario {
    pub name: &'static str,
    pub setting: Setting,
    /// What this load must meet, beside what every load must.
    bounds: fn(&Outcome) -> bool,
}

impl Scenario {
    /// The outcome is an error if it is out of bounds.
    pub fn judge(&self, policy: Policy) -> Result<Outcome, Box<Outcome>> {
        let outcome = play(self.setting, policy);
        let is_met = outcome.never_ready == 0
            && outcome.sessions_lost == 0
            && outcome.oldest_event <= policy.flow.longest_hold + SECOND
            && (self.bounds)(&outcome);
        if is_met {
            Ok(outcome)
        } else {
            Err(outcome.into())
        }
    }
}

const fn scenario(name: &'static str, setting: Setting, bounds: fn(&Outcome) -> bool) -> Scenario {
    Scenario {
        name,
        setting,
        bounds,
    }
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn starts_within(outcome: &Outcome, p99: Duration) -> bool {
    outcome.calls_timed_out == 0 && outcome.ready_p99 <= p99
}

const SEPARATE: Setting = Setting::SEPARATE_MACHINES;
/// A third of the blip, at the same rate.
const QUIET: Setting = Setting {
    instances: 3300,
    spread: seconds(10),
    ..Setting::QUIET_MACHINES
};
/// Only the link is short.
const BURST: Setting = Setting {
    instances: 7000,
    spread: SECOND,
    contention: Duration::ZERO,
    stall: Duration::ZERO,
    ..SEPARATE
};
/// A fifth of the blip, by clients that have every endpoint.
const SMALL: Setting = Setting {
    client: Client::Go(5),
    instances: 1000,
    spread: seconds(15),
    ..SEPARATE
};

/// These machines can barely carry it, and real ones let a few calls time out too.
pub const BLIP: Scenario = scenario("blip", SEPARATE, |it| {
    it.ready_p99 <= seconds(10)
        && it.calls_timed_out <= SEPARATE.instances / 10
        && it.monitor_event_p99 <= SECOND
});
pub const SINGLE_BLIP: Scenario = scenario(
    "blip, one connection",
    Setting {
        client: Client::Single,
        ..SEPARATE
    },
    |it| it.ready_p99 <= seconds(10),
);
pub const WIDE_BLIP: Scenario = scenario(
    "blip, five endpoints",
    Setting {
        client: Client::Go(5),
        instances: 4500,
        ..SEPARATE
    },
    |it| starts_within(it, seconds(4)),
);
pub const QUIET_BLIP: Scenario = scenario(
    "blip, quiet machines",
    Setting {
        aftermath: seconds(4),
        ..Setting::QUIET_MACHINES
    },
    |it| {
        starts_within(it, 25 * MS)
            && it.cpu <= seconds(100)
            && it.oldest_event <= 500 * MS
            && it.oldest_event_at_end <= 250 * MS
    },
);
pub const FULL_LINK: Scenario = scenario("burst on a full link", BURST, |it| {
    it.all_ready <= seconds(30) && it.renewal_p99 <= seconds(2)
});
pub const SINGLE_FULL_LINK: Scenario = scenario(
    "burst on a full link, one connection",
    Setting {
        client: Client::Single,
        ..BURST
    },
    FULL_LINK.bounds,
);
pub const FULL_CORES: Scenario = scenario(
    "burst on full cores",
    Setting {
        instances: 10_000,
        spread: SECOND,
        aftermath: seconds(12),
        ..QUIET
    },
    |it| {
        it.all_ready <= seconds(10)
            && it.renewal_p99 <= 250 * MS
            && it.monitor_event_p99 <= 500 * MS
            && it.oldest_event_at_end <= 250 * MS
    },
);
pub const LATE_STORE: Scenario = scenario(
    "late store",
    Setting {
        store_starts: seconds(18),
        spread: seconds(10),
        instances: 5000,
        ..SEPARATE
    },
    |it| it.all_ready <= seconds(18 + 25),
);
pub const SLOW_NODE: Scenario = scenario(
    "slow node",
    Setting {
        speeds: [0.1, 0.75, 0.8, 0.65, 0.9],
        ..SMALL
    },
    |it| starts_within(it, 1500 * MS),
);
pub const LAGGING_NODE: Scenario = scenario(
    "lagging node",
    Setting {
        apply_lag: SECOND,
        first_due: seconds(3),
        ..SMALL
    },
    SLOW_NODE.bounds,
);
pub const SLOW_COMMITS: Scenario = scenario(
    "130 ms commits",
    Setting {
        sync: Duration::from_millis(130),
        ..QUIET
    },
    |it| starts_within(it, seconds(2)),
);
pub const MOVE: Scenario = scenario(
    "a running fleet moves",
    Setting {
        spread: seconds(12),
        node_dies: Some(seconds(18)),
        aftermath: seconds(9),
        ..BURST
    },
    |it| it.longest_move <= seconds(3),
);
pub const MOVE_IN_BURST: Scenario = scenario(
    "a node dies in a burst",
    Setting {
        client: Client::Single,
        node_dies: Some(seconds(8)),
        ..BURST
    },
    |it| it.longest_move <= seconds(8),
);
/// Handshakes are dear and cores are short, as on real machines with mutual TLS.
pub const TWO_CUT_OFF: Scenario = scenario(
    "two nodes cut off in a blip",
    Setting {
        client: Client::Single,
        two_cut_off: Some(seconds(6)),
        handshake: MS,
        speeds: [0.55, 0.5, 0.55, 0.45, 0.6],
        link: (34_000.0, 40e6),
        ..SEPARATE
    },
    |it| it.walked_out == 0 && it.all_ready <= seconds(85),
);
pub const TWO_CUT_OFF_LATE: Scenario = scenario(
    "two nodes cut off late in a blip",
    Setting {
        client: Client::Single,
        two_cut_off: Some(seconds(20)),
        handshake: MS,
        ..SEPARATE
    },
    TWO_CUT_OFF.bounds,
);
pub const NARROW_LINK: Scenario = scenario(
    "burst on a narrow link",
    Setting {
        link: (1700.0, 2e6),
        instances: 600,
        ..BURST
    },
    |it| it.renewal_p99 <= 1300 * MS,
);
/// A queue that is full cannot grow, so its delay is as level as a longer path's. The fleet is about
/// 40 s of traffic.
pub const DROPPING_LINK: Scenario = scenario(
    "burst on a narrow link that drops packets",
    Setting {
        longest_queue: Duration::from_millis(65),
        instances: 1500,
        spread: seconds(10),
        ..NARROW_LINK.setting
    },
    |it| it.all_ready <= seconds(80) && it.renewal_p99 <= SECOND,
);
/// The same link, for which the least windows of so many shards are far too much.
pub const DROPPING_LINK_OF_MANY: Scenario = scenario(
    "eight shards on a narrow link that drops packets",
    Setting {
        shards: 8,
        link: (
            NARROW_LINK.setting.link.0 / 8.0,
            NARROW_LINK.setting.link.1 / 8.0,
        ),
        ..DROPPING_LINK.setting
    },
    DROPPING_LINK.bounds,
);
pub const BARE_LINK: Scenario = scenario(
    "a link that barely carries the fleet",
    Setting {
        client: Client::Single,
        link: (1700.0, 20e6),
        instances: 3000,
        spread: seconds(45),
        ..BURST
    },
    |it| it.ready_p99 <= seconds(5),
);
pub const STALLED: Scenario = scenario(
    "a fleet on cores that are often taken",
    Setting {
        stall: Duration::from_millis(14),
        instances: 5000,
        spread: seconds(20),
        aftermath: seconds(15),
        ..QUIET
    },
    |it| it.oldest_event_at_end <= 1750 * MS,
);
/// A key that they all watch changes every 5 s.
pub const MANY_WATCHERS: Scenario = scenario(
    "4,000 watchers on a shard",
    Setting {
        client: Client::Go(1),
        instances: 20_000,
        spread: seconds(20),
        aftermath: seconds(10),
        ..QUIET
    },
    |it| it.renewal_p99 <= 50 * MS && it.monitor_event_p99 <= 350 * MS,
);
pub const RESTART: Scenario = scenario(
    "a client's only node restarts in a burst",
    Setting {
        client: Client::Go(1),
        instances: 10_000,
        node_dies: Some(seconds(18)),
        node_restarts: true,
        ..BURST
    },
    |it| it.longest_move <= seconds(20),
);
pub const RESTLESS: Scenario = scenario(
    "clients that never pause",
    Setting {
        restless: 200,
        contention: Duration::from_millis(60),
        client: Client::Go(1),
        instances: 400,
        ..SMALL
    },
    |it| it.all_ready <= seconds(35),
);
/// Their delay keeps the window from growing.
pub const RESTLESS_ON_SLOW_HOSTS: Scenario = scenario(
    "clients that never pause, on slow hosts",
    Setting {
        contention: Duration::from_millis(150),
        ..RESTLESS.setting
    },
    |it| it.all_ready <= seconds(45),
);
pub const HANDSHAKE_FLOOD: Scenario = scenario(
    "handshake flood from four hosts",
    Setting {
        handshake_flood: 3000,
        ..QUIET
    },
    |it| it.renewal_p99 <= 25 * MS && starts_within(it, SECOND),
);
/// Nothing tells these from real clients.
pub const WIDE_HANDSHAKE_FLOOD: Scenario = scenario(
    "handshake flood from countless hosts",
    Setting {
        flooding_hosts: 1 << 30,
        ..HANDSHAKE_FLOOD.setting
    },
    |it| it.renewal_p99 <= 25 * MS && it.ready_p50 <= 250 * MS && it.ready_p99 <= seconds(30),
);
pub const SIXTEEN_SHARDS: Scenario = scenario(
    "16 shards",
    Setting {
        shards: 16,
        instances: 16_000,
        spread: seconds(3),
        ..QUIET
    },
    |it| starts_within(it, 25 * MS),
);
pub const REPLICA_FLOOD: Scenario = scenario(
    "flood through 25 replicas",
    Setting {
        flooding_replicas: 25,
        ..QUIET
    },
    |it| starts_within(it, 1500 * MS) && it.renewal_p99 <= 600 * MS,
);
pub const ELECTION: Scenario = scenario(
    "an election of 300 ms in a blip",
    Setting {
        client: Client::Go(5),
        instances: 2000,
        election: Some((seconds(4), Duration::from_millis(4300))),
        ..QUIET
    },
    |it| starts_within(it, 300 * MS),
);
/// The nodes take that for a queue, and hold events back.
pub const DETOUR: Scenario = scenario(
    "paths get 40 ms longer before a blip",
    Setting {
        instances: 1500,
        first_due: seconds(2),
        detour: Some((SECOND, Duration::from_millis(40))),
        ..QUIET
    },
    |it| it.all_ready <= seconds(50),
);

pub const ALL: [Scenario; 30] = [
    BLIP,
    SINGLE_BLIP,
    WIDE_BLIP,
    QUIET_BLIP,
    FULL_LINK,
    SINGLE_FULL_LINK,
    FULL_CORES,
    LATE_STORE,
    SLOW_NODE,
    LAGGING_NODE,
    SLOW_COMMITS,
    MOVE,
    MOVE_IN_BURST,
    TWO_CUT_OFF,
    TWO_CUT_OFF_LATE,
    NARROW_LINK,
    DROPPING_LINK,
    DROPPING_LINK_OF_MANY,
    BARE_LINK,
    STALLED,
    MANY_WATCHERS,
    RESTART,
    RESTLESS,
    RESTLESS_ON_SLOW_HOSTS,
    HANDSHAKE_FLOOD,
    WIDE_HANDSHAKE_FLOOD,
    SIXTEEN_SHARDS,
    REPLICA_FLOOD,
    ELECTION,
    DETOUR,
];
