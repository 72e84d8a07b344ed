//! Faults while a node frees a disk that has no room for a second copy of its values.

use std::time::Duration;

use tidewater_node::{Fatal, machine::Progress};
use tidewater_storage::Disk;
use tidewater_wire::NodeId;

use crate::manual::*;

impl Manual {
    /// A copy of this node, with every value loaded, no ballast and this many bytes free.
    fn on_a_full_disk(&self, free: u64) -> Self {
        let mut node = self.restarted(0);
        assert!(node.load(&Peer(None)).unwrap());
        let _ = node.disk.remove("ballast");
        node.leave_free(free);
        node.store.measure_space().unwrap();
        node
    }

    /// With an even seed, each page of a checkpoint's files that was being written is lost whole.
    fn after_a_power_cut(&self, seed: u64) -> Self {
        let disk = self.disk.image();
        for (path, _) in disk.files() {
            if seed.is_multiple_of(2) && path.starts_with("checkpoints/") {
                disk.spoil_unsynced_blocks(&path, 4096);
            }
        }
        disk.power_loss(seed);
        Self::open(disk, self.store.tuning.clone())
    }

    fn catch_up_with(&mut self, peer: &Self) -> Result<(), Fatal> {
        for _ in 0..100 {
            self.now += Duration::from_secs(1);
            (self.checkpointer).want_snapshot(NodeId(1), peer.store.applied());
            if let Progress::Fetched(point) = self.checkpointer.step(&peer.peer(), self.now)? {
                return self.applier.install(point.position);
            }
        }
        panic!("no snapshot fits");
    }

    fn assert_equals(&mut self, other: &Self) {
        assert!(self.load(&Peer(None)).unwrap());
        let (own, other) = (self.store.state(), other.store.state());
        assert_eq!(own.hash(), other.hash());
        let [own, other] = [&own, &other].map(|state| state.records_from(0).map(|it| it.wire()));
        assert!(own.eq(other));
    }

    fn run_bytes(&self) -> u64 {
        self.runs().iter().map(|(_, bytes)| bytes).sum()
    }

    fn is_in_mid_step(&self) -> bool {
        (self.disk.files().iter()).any(|(path, _)| path.ends_with(".patching"))
    }

    fn delete_a_sixth(&mut self) {
        self.delete((0..KEYS).step_by(6));
        self.checkpoint_without_history();
    }

    /// Writes until a checkpoint is due, since no log has this node's entries.
    fn checkpoint_without_history(&mut self) {
        assert!((0..1000).any(|_| {
            self.forget_history();
            self.checkpoint().unwrap() > 0
        }));
        self.tend();
    }
}

/// A voter, and its peer that has since deleted some values and replaced others.
async fn voter_and_peer() -> (Manual, Manual) {
    let mut peer = Manual::filled(3).await;
    peer.checkpoint_without_history();
    let voter = peer.on_a_full_disk(100 << 10);
    peer.overwrite(0..10);
    peer.delete_a_sixth();
    (voter, peer)
}

#[tokio::test]
async fn a_power_cut_at_any_point_of_shrinking_in_place_loses_nothing() {
    let mut whole = Manual::filled(1).await;
    whole.delete_a_sixth();
    let mut cuts_in_mid_step = 0;
    for steps in 0.. {
        let mut node = whole.on_a_full_disk(150 << 10);
        node.disk.crash_after(Some(steps));
        let has_finished = node.checkpoint().is_ok();
        cuts_in_mid_step += usize::from(node.is_in_mid_step());
        for seed in [2 * steps, 2 * steps + 1] {
            let mut node = node.after_a_power_cut(seed);
            node.assert_equals(&whole);
            node.tend();
            assert!(node.run_bytes() < whole.run_bytes() * 6 / 7, "seed {seed}");
            node.restarted(seed).assert_equals(&whole);
        }
        if has_finished {
            break;
        }
    }
    assert!(cuts_in_mid_step > 20, "{cuts_in_mid_step}");
}

#[tokio::test]
async fn a_failed_read_only_puts_off_shrinking_in_place() {
    let mut whole = Manual::filled(1).await;
    whole.delete_a_sixth();
    let (path, bytes) = whole.runs().into_iter().max_by_key(|run| run.1).unwrap();
    let offsets = (4096..bytes / 4).step_by(512 * 3);
    // A longer step passes over one bad sector, but not over so many.
    let cases = offsets.map(|at| (at, 1)).chain([(4096, 200 << 10)]);
    for (offset, len) in cases {
        let mut node = whole.on_a_full_disk(150 << 10);
        for sector in (offset..offset + len).step_by(512) {
            node.disk.make_unreadable(&path, sector);
        }
        for _ in 0..10 {
            node.step_after(10);
        }
        let is_put_off = node.run_bytes() >= whole.run_bytes();
        assert_eq!(is_put_off, len > 1, "at {offset}");
        node.disk.make_readable();
        node.checkpoint().unwrap();
        assert!(node.run_bytes() < whole.run_bytes() * 6 / 7, "at {offset}");
        node.restarted(0).assert_equals(&whole);
    }
}

#[tokio::test]
async fn a_power_cut_at_any_point_of_a_snapshot_on_old_runs_leaves_the_old_state_or_the_new() {
    let (old, peer) = voter_and_peer().await;
    let (mut cuts_before_index, mut cuts_in_mid_step) = (0, 0);
    for steps in 0.. {
        let mut node = old.on_a_full_disk(100 << 10);
        node.disk.crash_after(Some(steps));
        let is_installed = node.catch_up_with(&peer).is_ok();
        let has_finished =
            is_installed && node.load(&Peer(None)).is_ok() && node.checkpoint().is_ok();
        cuts_in_mid_step += usize::from(node.is_in_mid_step());
        for seed in [2 * steps, 2 * steps + 1] {
            let mut node = node.after_a_power_cut(seed);
            if !is_installed && node.store.applied() == old.store.applied() {
                cuts_before_index += 1;
                node.assert_equals(&old);
                node.catch_up_with(&peer).unwrap();
            }
            node.assert_equals(&peer);
        }
        if has_finished {
            break;
        }
    }
    assert!(cuts_before_index > 20 && cuts_in_mid_step > 20);
}

#[tokio::test]
async fn a_damaged_value_that_a_snapshot_has_reused_comes_from_a_peer() {
    let (mut node, peer) = voter_and_peer().await;
    node.damage(101);
    node.catch_up_with(&peer).unwrap();
    assert!(!node.load(&Peer(None)).unwrap());
    assert!(node.load(&peer.peer()).unwrap());
    node.tend();
    node.restarted(0).assert_equals(&peer);
}
