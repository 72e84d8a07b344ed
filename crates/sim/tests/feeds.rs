//! The feed of an edge, under broken links, lagging sources, compaction and a shortage of memory.

use tidewater_sim::{FeedPaths, run_feed_seed};

#[test]
fn an_edge_keeps_the_promises_on_every_path() {
    let seeds = std::env::var("FEED_SEEDS").map_or(50, |it| it.parse().expect("a number"));
    let mut paths = FeedPaths::default();
    for seed in 0..seeds {
        assert_eq!(run_feed_seed(seed, &mut paths), Ok(()), "seed {seed}");
    }
    println!("{paths:?}");
    let FeedPaths {
        local_reads,
        passed_reads,
        local_events,
        fetched_pages,
        compactions,
        resets,
        unknown_writes,
        times_full,
    } = paths;
    let common = [local_reads, passed_reads, local_events, fetched_pages];
    let rare = [compactions, resets, unknown_writes, times_full];
    assert!(common.iter().all(|&it| it > 10 * seeds) && rare.iter().all(|&it| it > seeds / 10));
}
