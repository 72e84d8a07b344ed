//! The Maintenance service.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use tidewater_node::{FORMAT, Node, NodeStatus, Role};
use tidewater_state::{Caller, Op, State};
use tidewater_wire::{
    Code, NodeId, Revision, Status, errors,
    pb::{self, AlarmType, alarm_request::AlarmAction, downgrade_request::DowngradeAction},
};
use tokio::sync::Semaphore;

use crate::{
    API_VERSION,
    auth::{NO_READS_WHILE_CUT_OFF, backup_role::may_back_up, stale_read_age},
    call::{Answer, Call, FullCall, Outbound, audit_trail},
    resources::{memory_limit, read_workers::Length},
    server::Server,
};

/// Well within the 4 MiB that gRPC clients accept by default.
const SNAPSHOT_MESSAGE_BYTES: usize = 1 << 20;
/// Each backup pins a view of the store for as long as its client takes, so further ones wait.
static BACKUPS: Semaphore = Semaphore::const_new(2);
/// Counts those that wait.
static LINE: Semaphore = Semaphore::const_new(Semaphore::MAX_PERMITS);
/// A backup whose client takes nothing for this long gives its turn up, if another wants it.
const BACKUP_PATIENCE: Duration = Duration::from_secs(10);

const BACKUP_NOT_READ: Status = Status::constant(
    Code::Unavailable,
    "tidewater: the backup was not being read, and gave way to another",
);
const BACKUP_OUTGROWN: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this node has no memory to keep the values that were replaced during the backup; take it again, or from another node",
);

pub(super) async fn status(call: &FullCall<'_>) -> Result<Answer, Status> {
    let (node, server) = (call.node(), call.server());
    let status = node.status();
    let gap = node.history().gaps().pop();
    let oldest = gap.map_or(status.oldest_revision, |gap| gap.through.next());
    let oldest_age = node.history().age_of(oldest);
    node.auth().require_user(&call.caller()?)?;
    let summary = server.summary().await;
    // `etcdctl endpoint status` divides by the size.
    let size = summary.live_bytes.max(1) as i64;
    let lacks_history = gap.map(|gap| {
        let (first, last) = (gap.after.next(), gap.through);
        format!(
            "tidewater: lacks the history of revisions {first} to {last}, and is asking its peers"
        )
    });
    let lost_disks = node.lost_disks().map(|cause| format!("tidewater: {cause}"));
    let problems = problems(&status, stale_read_age(node))
        .chain(node.survey_wait().map(|wait| format!("tidewater: {wait}")))
        .chain(
            status
                .limiting_voter
                .map(|member| small_quota_problem(node, member)),
        )
        .chain(stop_problem(server))
        .chain(lacks_history)
        .chain(lost_disks);
    let alarms = summary.alarms.iter().map(|alarm| {
        format!(
            "memberID:{} alarm:{}",
            alarm.member_id,
            alarm.alarm().as_str_name()
        )
    });
    // An empty node does not know yet whether its caller needs a login.
    let stands_in = status.health.leader.is_none() && status.applied.0 > 0;
    let members = stands_in.then(|| node.try_members()).flatten();
    let response = pb::StatusResponse {
        header: call.current_header(),
        version: API_VERSION.into(),
        db_size: size,
        leader: (status.health.leader.filter(|_| status.health.has_leader))
            .unwrap_or_default()
            .0,
        raft_index: status.committed.0,
        raft_term: status.term.0,
        raft_applied_index: status.applied.0,
        errors: problems.chain(alarms).collect(),
        db_size_in_use: size,
        is_learner: status.health.role == Role::Learner,
        storage_version: API_VERSION.into(),
        db_size_quota: status.quota_bytes as i64,
        downgrade_info: Some(pb::DowngradeInfo::default()),
        node: Some(pb::NodeStatus {
            name: server.config.node.name.clone(),
            is_replica: status.health.role == Role::Replica,
            leases: summary.leases,
            connections: server.connection_limit.taken() as u64,
            watches: server.load.sum(|shard| &shard.watches),
            lagging_watches: server.metrics.lagging_watches.get() as u64,
            keys: summary.keys,
            oldest_revision: oldest.0,
            oldest_revision_age_seconds: oldest_age.unwrap_or_default().as_secs() as i64,
            grants_held_seconds: summary.grants_held.as_secs_f64().ceil() as u64,
            read_only: summary.is_read_only,
            version: env!("CARGO_PKG_VERSION").into(),
            format: FORMAT.into(),
            members: members.unwrap_or_default(),
            source: source_of(node).unwrap_or_default(),
            site: server.config.node.site.clone(),
            leader_sites: server.config.node.leader_sites.clone(),
            member_sites: node.member_sites(),
            would_found_again: node.would_found_again()
                && (server.config.found_before).is_none_or(|end| SystemTime::now() < end),
            is_edge: false,
            predecessor: node.ancestry().map_or(0, |it| it.predecessor.0),
        }),
    };
    Ok(response.into())
}

pub(super) fn stop_problem(server: &Server) -> Option<String> {
    let problem = "tidewater: is much worse than the others, and sends its clients elsewhere";
    server.placing.is_stopped().then(|| problem.into())
}

fn problems(status: &NodeStatus, staleness: Option<Duration>) -> impl Iterator<Item = String> {
    let health = status.health;
    let reads = match staleness {
        Some(age) => Some(format!(
            "tidewater: answers only serializable reads, up to {} s stale",
            age.as_secs() + 1
        )),
        None if health.serving => None,
        None if health.cut_off => Some(format!("tidewater: {NO_READS_WHILE_CUT_OFF}")),
        None => Some("tidewater: has not caught up, and answers no reads".into()),
    };
    let has_no_vote_yet = health.recovering && health.serving;
    let problems = [
        (!health.has_leader).then(|| errors::NO_LEADER.message.into_owned()),
        (status.disk_full).then(|| errors::NO_SPACE.message.into_owned()),
        reads,
        (status.values_damaged)
            .then(|| "tidewater: has damaged values, which wait for repair".into()),
        has_no_vote_yet.then(|| "tidewater: does not count towards a majority yet".into()),
        (health.stalled).then(|| "tidewater: its log has stopped syncing or committing".into()),
    ];
    let undialled = (status.undialled.iter())
        .map(|member| format!("tidewater: cannot dial member {member} at its peer URL"));
    problems.into_iter().flatten().chain(undialled)
}

fn small_quota_problem(node: &Node, member: NodeId) -> String {
    let topology = node.topology();
    let listing = topology.iter().find(|it| it.profile.member == member.0);
    let name = listing.map_or_else(|| member.to_string(), |it| it.profile.name.clone());
    format!(
        "tidewater: voter {name} has a smaller quota than most, which limits puts on every node: \
        give it more memory or a larger --quota-backend-bytes"
    )
}

/// The name of the node that a replica copies from.
fn source_of(node: &Node) -> Option<String> {
    let topology = node.topology();
    let own = (topology.iter()).find(|listing| listing.profile.member == node.id().0)?;
    let source = topology
        .iter()
        .find(|listing| Some(listing.id) == own.source)?;
    Some(source.profile.name.clone())
}

pub(super) async fn alarm(call: &Call, request: pb::AlarmRequest) -> Result<Answer, Status> {
    if request.action != AlarmAction::Get as i32 {
        return call.commit(Op::Alarm(request)).await;
    }
    let response = call.read(false, |state, caller| {
        state.auth().require_user(caller)?;
        let asked =
            |alarm: &&pb::AlarmMember| [AlarmType::None, alarm.alarm()].contains(&request.alarm());
        Ok(pb::AlarmResponse {
            header: call.header(state.revision()),
            alarms: state.alarms().iter().filter(asked).copied().collect(),
        })
    });
    Ok(response.await?.into())
}

/// Compaction unlinks whole files, so there is never anything to do.
pub(super) async fn defragment(call: &Call) -> Result<Answer, Status> {
    call.require_root(true).await?;
    Ok(pb::DefragmentResponse {
        header: call.current_header(),
    }
    .into())
}

/// Covers the keys alone. The rest of the state moves with every tick of the lease clock, so
/// two nodes asked one after the other would never agree on it.
pub(super) async fn hash(call: &Call) -> Result<Answer, Status> {
    let pb::HashKvResponse { header, hash, .. } = hash_keys(call, Revision(0)).await?;
    Ok(pb::HashResponse { header, hash }.into())
}

pub(super) async fn hash_kv(call: &Call, request: pb::HashKvRequest) -> Result<Answer, Status> {
    Ok(hash_keys(call, Revision(request.revision)).await?.into())
}

async fn hash_keys(call: &Call, asked: Revision) -> Result<pb::HashKvResponse, Status> {
    call.require_root(false).await?;
    let state = State::clone(&call.backend().state());
    let (revision, compacted) = (state.revision(), state.compact_revision());
    let history = Arc::clone(call.backend().history());
    let hash = call
        .server()
        .workers
        .run(Length::Long, move || state.hash_keys(asked, &*history))
        .await??;
    Ok(pb::HashKvResponse {
        header: call.header(revision),
        hash: (hash ^ (hash >> 32)) as u32,
        compact_revision: compacted.0,
        hash_revision: if asked.0 > 0 { asked.0 } else { revision.0 },
    })
}

/// Streams a backup that holds every write acknowledged before the call.
pub(super) async fn snapshot(call: &FullCall<'_>, outbound: &Outbound) -> Result<(), Status> {
    check_right_to_back_up(call, false).await?;
    audit_trail::note_backup_start(call);
    let place = LINE.try_acquire();
    let _turn = BACKUPS.acquire().await;
    drop(place);
    let in_the_way = async {
        outbound.stalled(BACKUP_PATIENCE).await;
        while LINE.available_permits() == Semaphore::MAX_PERMITS {
            outbound.stalled(BACKUP_PATIENCE).await;
        }
    };
    tokio::select! {
        sent = send_backup(call, outbound) => sent,
        () = in_the_way => Err(BACKUP_NOT_READ),
        () = memory_limit::running_out() => Err(BACKUP_OUTGROWN),
    }
}

pub(super) async fn check_right_to_back_up(call: &Call, serializable: bool) -> Result<(), Status> {
    let check = |state: &State, caller: &Caller| may_back_up(state.auth(), caller);
    call.read(serializable, check).await
}

async fn send_backup(call: &FullCall<'_>, outbound: &Outbound) -> Result<(), Status> {
    let (backup, workers) = (call.node().backup().await?, &call.server().workers);
    let measured = workers.run(Length::Long, move || (backup.size(), backup));
    let (mut remaining_bytes, mut backup) = measured.await?;
    loop {
        let next = workers.run(Length::Long, move || (backup.next(), backup));
        let (Some(mut chunk), rest) = next.await? else {
            return Ok(());
        };
        backup = rest;
        while !chunk.is_empty() {
            let blob = chunk.split_to(chunk.len().min(SNAPSHOT_MESSAGE_BYTES));
            remaining_bytes -= blob.len() as u64;
            outbound.room().await;
            check_right_to_back_up(call, true).await?;
            outbound
                .send(pb::SnapshotResponse {
                    remaining_bytes,
                    blob,
                    version: API_VERSION.into(),
                    ..Default::default()
                })
                .await?;
        }
    }
}

pub(super) async fn move_leader(
    call: &FullCall<'_>,
    request: pb::MoveLeaderRequest,
) -> Result<Answer, Status> {
    call.require_root(false).await?;
    call.node().move_leader(NodeId(request.target_id)).await?;
    Ok(pb::MoveLeaderResponse {
        header: call.current_header(),
    }
    .into())
}

/// A cluster never goes back to an earlier format.
pub(super) async fn downgrade(
    call: &Call,
    request: pb::DowngradeRequest,
) -> Result<Answer, Status> {
    call.require_root(true).await?;
    Err(match request.action() {
        DowngradeAction::Validate | DowngradeAction::Enable => {
            errors::INVALID_DOWNGRADE_TARGET_VERSION
        }
        DowngradeAction::Cancel => errors::NO_INFLIGHT_DOWNGRADE,
    })
}
