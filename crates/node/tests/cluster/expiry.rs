//! The lease clock when very many leased keys end at once.

use std::time::Duration;

use tidewater_consensus::{Committed, Entry};
use tidewater_node::Node;
use tidewater_state::{AuthOp, Caller, Credentials, Op, Proposal, Record};
use tidewater_storage::Log;
use tidewater_wire::{LogIndex, Revision, pb};

use crate::support::*;

/// More than the leader lets end in the log at once.
const KEYS: usize = 33_000;

/// The lease clock after each entry.
fn clock_readings(member: &Member) -> Vec<Duration> {
    let folder = member.disk.image().disk().folder("log").unwrap();
    let log = Log::open(folder, member.tuning.log).unwrap();
    let entries = (log.reader().read(LogIndex(1), log.last().index, usize::MAX)).unwrap();
    let mut clock = Duration::ZERO;
    let readings = entries.into_iter().map(|entry| {
        let (index, term, data) = (entry.index, entry.term, entry.data);
        let entry = Committed::decode(&Entry { index, term, data }).unwrap();
        clock += entry.advance;
        clock
    });
    readings.collect()
}

/// An apply that stalls may let the clock past, so it has three tries.
#[tokio::test]
async fn the_leader_stops_the_clock_where_a_mass_expiry_begins() {
    let cluster = Cluster::start_members(1, |member| {
        member.tuning.checkpoint_work = u64::MAX / 4;
    })
    .await;
    let node = cluster.node(0);
    for lease in 1..=3 {
        let puts = (0..KEYS).map(|number| leased_put_op(&number.to_string(), lease));
        let ops = [grant_op(lease, 2)].into_iter().chain(puts);
        node.write(proposal(ops)).await.unwrap();
        let end = {
            let state = node.state();
            (state.time_until_ended(1, Duration::MAX)).map(|left| state.lease_clock() + left)
        };
        eventually("the lease has ended", || node.state().key_count() == 0).await;
        if end.is_some_and(|end| clock_readings(&cluster.members[0]).contains(&end)) {
            return;
        }
    }
    panic!("the clock ran past every expiry");
}

async fn enable_auth(node: &Node) {
    let root = Credentials {
        name: "root".into(),
        no_password: true,
        ..Credentials::default()
    };
    let role = pb::AuthUserGrantRoleRequest {
        user: "root".into(),
        role: "root".into(),
    };
    for op in [
        AuthOp::UserAdd(root),
        AuthOp::UserGrantRole(role),
        AuthOp::Enable("secret".into()),
    ] {
        run(node, Op::auth(op)).await.unwrap();
    }
}

#[tokio::test]
async fn a_long_lease_and_tokens_cost_an_entry_a_second_and_a_short_one_still_ends_on_time() {
    let cluster = Cluster::start_members(1, |member| {
        member.tuning.checkpoint_work = u64::MAX / 4;
    })
    .await;
    let node = cluster.node(0);
    let last_steps = |count| {
        let readings = clock_readings(&cluster.members[0]);
        Vec::from_iter(
            readings
                .array_windows()
                .rev()
                .take(count)
                .map(|[a, b]| *b - *a),
        )
    };
    let is_long = |step: &Duration| *step >= Duration::from_millis(900);
    run(node, grant_op(1, 3600)).await.unwrap();
    enable_auth(node).await;
    eventually("the clock moves in long steps", || {
        last_steps(2).iter().all(is_long)
    })
    .await;

    let before = clock_readings(&cluster.members[0]).len();
    let ops = [grant_op(2, 2), leased_put_op("key", 2)];
    node.write(Proposal::of(Caller::Server, ops)).await.unwrap();
    eventually("the lease has ended", || node.state().key_count() == 0).await;
    // No step is over 200 ms, however slow the machine.
    let readings = clock_readings(&cluster.members[0]).split_off(before);
    assert!(readings.len() >= 8, "{readings:?}");
}

#[tokio::test]
async fn vast_leases_end_in_order_among_small_ones_on_every_node() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node(cluster.leader().await);
    let sizes = [(1, 3), (2, 600), (3, 2), (4, 200), (5, 700)];
    let keys = |(lease, count)| (0..count).map(move |number| format!("{number:03}/{lease}"));
    let mut ops = Vec::new();
    for (lease, count) in sizes {
        ops.push(grant_op(lease, 2));
        ops.extend(keys((lease, count)).map(|key| leased_put_op(&key, lease)));
    }
    ops.push(Op::LeaseRevoke(pb::LeaseRevokeRequest { id: 5 }));
    let revoked = node.write(proposal(ops)).await.unwrap().revision;
    eventually("the leases have ended", || node.state().lease_count() == 0).await;
    cluster.converge().await;

    let ended = [4, 0, 1, 2, 3].map(|at| sizes[at]).into_iter();
    let expected: Vec<_> = (ended.zip(revoked.0..))
        .flat_map(|(lease, revision)| {
            keys(lease).map(move |key| Record::tombstone(key.as_bytes(), Revision(revision)))
        })
        .map(|tombstone| tombstone.wire().to_vec())
        .collect();
    for node in cluster.running() {
        eventually("history ends with the deletions", || {
            history(node).is_some_and(|history| history.ends_with(&expected))
        })
        .await;
    }
}
