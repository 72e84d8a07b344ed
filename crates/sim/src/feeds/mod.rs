//! An edge and its sources, from one seed. It runs the shipping feeder, mirror, wants and questions, on
//! real states and histories with tiny limits. Consensus is one true log, which each source applies late.

mod edge;
mod source;
mod truth;

use std::{panic, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use self::{
    edge::Edge,
    source::{Link, Source},
    truth::Truth,
};

const STEPS: usize = 4000;
const TICK: Duration = Duration::from_millis(2);

type Random = Xoshiro256PlusPlus;

/// How often a run took each path that a test wants to see taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedPaths {
    pub local_reads: u64,
    pub passed_reads: u64,
    pub local_events: u64,
    pub fetched_pages: u64,
    pub compactions: u64,
    pub resets: u64,
    pub unknown_writes: u64,
    pub times_full: u64,
}

/// Adds to `paths`. The error is the broken promise.
pub fn run_feed_seed(seed: u64, paths: &mut FeedPaths) -> Result<(), String> {
    panic::catch_unwind(panic::AssertUnwindSafe(|| run(seed, paths))).map_err(|cause| {
        let text = cause.downcast_ref::<&str>().map(ToString::to_string);
        (text.or(cause.downcast_ref::<String>().cloned())).unwrap_or_default()
    })
}

fn run(seed: u64, paths: &mut FeedPaths) {
    let random = &mut Random::seed_from_u64(seed);
    let (mut truth, mut sources) = (Truth::default(), [(); 3].map(|()| Source::new()));
    let (mut edge, mut link) = (Edge::new(random, paths), None::<Link>);
    let mut now = Duration::from_secs(1);
    // The slowest of 1,000 seeds comes to rest in 1.4 times as many steps as it was busy.
    for step in 0..4 * STEPS {
        now += TICK;
        // After that there are no faults and no new work, and all must come to rest.
        let is_busy = step < STEPS;
        if !is_busy && edge.is_at_rest(&truth) {
            break;
        }
        match (random.random_range(0..100), &mut link) {
            (..15, _) if is_busy => truth.write_at_random(random),
            (15..25, _) if is_busy => edge.start_call(random, &truth, now),
            (25, Some(_)) if is_busy && random.random_ratio(1, 3) => {
                link = None;
                edge.note_broken_link(now);
                // Sometimes it stays away for long.
                for _ in 0..random.random_range(0..3) * random.random_range(0..100) {
                    truth.write_at_random(random);
                }
            }
            (26..45, _) => sources[random.random_range(0..3)].apply_some(&truth, random, now),
            (45..55, None) => link = Some(Link::open(random, &sources, &edge.hello(), &truth)),
            (45..55, Some(link)) => link.up.extend(edge.take_questions()),
            (55..65, Some(link)) => link.take_questions(&mut truth),
            (65..80, Some(link)) => link.feed(&sources[link.source], random, now),
            (80..95, Some(link)) => {
                if let Some(down) = link.down.pop_front() {
                    edge.take(down, &truth, now);
                }
            }
            (95.., _) => edge.keep_house(now),
            _ => {}
        }
        edge.advance_calls(&truth, random, is_busy, now);
    }
    edge.check_at_rest(&truth);
}
