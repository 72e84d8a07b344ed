//! What is recorded of each call's request.
//!
//! Fields are picked one by one, so no value, password, hash or token can come along.

use bytes::Bytes;
use prost::{DecodeError, Message};
use tidewater_state::{Auth, Caller};
use tidewater_wire::{
    KeyRange, LeaseId, Method, NodeId, Url,
    attach::AttachRequest,
    electionpb, lockpb, operatorpb,
    pb::{self, request_op::Request},
    sharingpb,
};

use super::writes::requests;
use crate::{
    audit::{Kind, Line},
    call::Call,
};

/// `None` for a call that is recorded only if it is denied. Writes are another matter: see `writes`.
#[rustfmt::skip]
pub(super) const fn kind_of(method: Method) -> Option<Kind> {
    use Method::*;
    match method {
        Authenticate | LeaseRevoke => Some(Kind::Sessions),
        Snapshot | ReadLog => Some(Kind::Backups),
        AuthEnable | AuthDisable | RotateSecret
        | UserAdd | UserDelete | UserChangePassword | UserGrantRole | UserRevokeRole
        | RoleAdd | RoleDelete | RoleGrantPermission | RoleRevokePermission
        | MemberAdd | MemberRemove | MemberUpdate | MemberPromote
        | MoveLeader | Compact | Kick | Alarm
        | LimitSet | LimitRemove | ReadOnlySet | MoveStep => Some(Kind::Admin),
        Range | RangeStream | Put | DeleteRange | Txn | Watch
        | LeaseGrant | LeaseKeepAlive | LeaseTimeToLive | LeaseLeases
        | Lock | Unlock | Campaign | Proclaim | Leader | Observe | Resign | Turn | Assign | Attach
        | MemberList | Status | Defragment | Hash | HashKV | Downgrade
        | AuthStatus | UserGet | UserList | RoleGet | RoleList
        | Clients | LeaseHolders | Sessions | Habits | Locks
        | HealthCheck | HealthWatch
        | Space | FindTime | DateRevisions | LimitList | ReadOnlyGet | Push | PushLog
        | MoveGet | MoveCopy => None,
    }
}

pub(super) fn describe(call: &Call, request: Bytes, line: &mut Line) -> Result<(), DecodeError> {
    match call.method {
        Method::Range | Method::RangeStream => {
            let range = pb::RangeRequest::decode(request)?;
            line.range(&range.key, &range.range_end)
        }
        Method::Put => line.bytes("key", &pb::PutRequest::decode(request)?.key),
        Method::DeleteRange => {
            let delete = pb::DeleteRangeRequest::decode(request)?;
            line.range(&delete.key, &delete.range_end)
        }
        Method::Txn => forbidden_part(call, &Message::decode(request)?, line),
        Method::Attach => match AttachRequest::decode(request.clone())?.open {
            Some(open) => {
                let txn = open.join.and_then(|join| join.txn);
                forbidden_part(call, &txn.unwrap_or_default(), line)
            }
            // A renewal that is denied is noted in the same form on either call.
            None => lease(line, pb::LeaseKeepAliveRequest::decode(request)?.id),
        },
        Method::Compact => {
            line.number("revision", pb::CompactionRequest::decode(request)?.revision)
        }
        Method::LeaseRevoke => lease(line, pb::LeaseRevokeRequest::decode(request)?.id),
        Method::LeaseKeepAlive => lease(line, pb::LeaseKeepAliveRequest::decode(request)?.id),
        Method::LeaseTimeToLive => lease(line, pb::LeaseTimeToLiveRequest::decode(request)?.id),
        Method::Lock => line.bytes("key", &lockpb::LockRequest::decode(request)?.name),
        Method::Unlock => line.bytes("key", &lockpb::UnlockRequest::decode(request)?.key),
        Method::Campaign => line.bytes("key", &electionpb::CampaignRequest::decode(request)?.name),
        Method::Leader | Method::Observe => {
            line.bytes("key", &electionpb::LeaderRequest::decode(request)?.name)
        }
        Method::Proclaim => leader(line, electionpb::ProclaimRequest::decode(request)?.leader),
        Method::Resign => leader(line, electionpb::ResignRequest::decode(request)?.leader),
        Method::Turn => claim(line, sharingpb::TurnRequest::decode(request)?.claim),
        Method::Assign => claim(line, sharingpb::AssignRequest::decode(request)?.claim),
        _ => return describe_access(call.method, request, line),
    };
    Ok(())
}

fn forbidden_part<'a>(call: &Call, txn: &pb::TxnRequest, line: &'a mut Line) -> &'a mut Line {
    let caller = call.identify().unwrap_or_default();
    match first_forbidden(txn, &caller, &call.backend().auth()).map(KeyRange::into_wire) {
        Some((key, range_end)) => line.range(&key, &range_end),
        None => line,
    }
}

fn describe_access(method: Method, request: Bytes, line: &mut Line) -> Result<(), DecodeError> {
    const USER: &str = "target_user";
    match method {
        Method::UserAdd => line.text(USER, &pb::AuthUserAddRequest::decode(request)?.name),
        Method::UserGet => line.text(USER, &pb::AuthUserGetRequest::decode(request)?.name),
        Method::UserDelete => line.text(USER, &pb::AuthUserDeleteRequest::decode(request)?.name),
        Method::UserChangePassword => line.text(
            USER,
            &pb::AuthUserChangePasswordRequest::decode(request)?.name,
        ),
        Method::UserGrantRole => {
            let grant = pb::AuthUserGrantRoleRequest::decode(request)?;
            line.text(USER, &grant.user).text("role", &grant.role)
        }
        Method::UserRevokeRole => {
            let revoke = pb::AuthUserRevokeRoleRequest::decode(request)?;
            line.text(USER, &revoke.name).text("role", &revoke.role)
        }
        Method::RoleAdd => line.text("role", &pb::AuthRoleAddRequest::decode(request)?.name),
        Method::RoleGet => line.text("role", &pb::AuthRoleGetRequest::decode(request)?.role),
        Method::RoleDelete => line.text("role", &pb::AuthRoleDeleteRequest::decode(request)?.role),
        Method::RoleGrantPermission => {
            let grant = pb::AuthRoleGrantPermissionRequest::decode(request)?;
            let permission = grant.perm.unwrap_or_default();
            line.text("role", &grant.name)
                .text("permission", permission.perm_type().as_str_name())
                .range(&permission.key, &permission.range_end)
        }
        Method::RoleRevokePermission => {
            let revoke = pb::AuthRoleRevokePermissionRequest::decode(request)?;
            line.text("role", &revoke.role)
                .range(&revoke.key, &revoke.range_end)
        }
        _ => return describe_cluster(method, request, line),
    };
    Ok(())
}

fn describe_cluster(method: Method, request: Bytes, line: &mut Line) -> Result<(), DecodeError> {
    match method {
        Method::MemberAdd => {
            let add = pb::MemberAddRequest::decode(request)?;
            peer_urls(line, &add.peer_ur_ls).flag("learner", add.is_learner)
        }
        Method::MemberUpdate => {
            let update = pb::MemberUpdateRequest::decode(request)?;
            peer_urls(member(line, update.id), &update.peer_ur_ls)
        }
        Method::MemberRemove => member(line, pb::MemberRemoveRequest::decode(request)?.id),
        Method::MemberPromote => member(line, pb::MemberPromoteRequest::decode(request)?.id),
        Method::MoveLeader => member(line, pb::MoveLeaderRequest::decode(request)?.target_id),
        Method::Kick => {
            let filter = (operatorpb::KickRequest::decode(request)?.filter).unwrap_or_default();
            line.text("target_user", &filter.user)
                .text("target_address", &filter.address)
        }
        Method::Alarm => {
            let alarm = pb::AlarmRequest::decode(request)?;
            member(line, alarm.member_id)
                .text("op", alarm.action().as_str_name())
                .text("alarm", alarm.alarm().as_str_name())
        }
        Method::Push => line.bytes("prefix", &operatorpb::PushRequest::decode(request)?.prefix),
        Method::PushLog => line.bytes(
            "prefix",
            &operatorpb::PushLogRequest::decode(request)?.prefix,
        ),
        Method::MoveStep => {
            use operatorpb::{MoveStage, move_step_request::Step};
            let step = match operatorpb::MoveStepRequest::decode(request)?.step {
                Some(Step::Rules(_)) => "rules",
                Some(Step::Seal(_)) => "seal",
                Some(Step::Enter(stage)) if stage == MoveStage::Open as i32 => "open",
                Some(Step::Enter(_)) => "follow",
                _ => "copy",
            };
            line.text("step", step)
        }
        Method::ReadOnlySet => {
            let set = operatorpb::ReadOnlySetRequest::decode(request)?;
            line.text("mode", if set.read_only { "on" } else { "off" })
        }
        Method::LimitSet | Method::LimitRemove => {
            let limits = operatorpb::LimitChangeRequest::decode(request)?.limits;
            let text = |limit: &operatorpb::Limit| match method {
                Method::LimitSet => limit.to_string(),
                _ => limit.subject(),
            };
            let limits: Vec<_> = limits.iter().map(text).collect();
            line.text("limits", &limits.join(", "))
        }
        _ => line,
    };
    Ok(())
}

fn lease(line: &mut Line, id: i64) -> &mut Line {
    line.formatted("lease", LeaseId(id))
}

fn member(line: &mut Line, id: u64) -> &mut Line {
    line.formatted("member", NodeId(id))
}

fn leader(line: &mut Line, leader: Option<electionpb::LeaderKey>) -> &mut Line {
    line.bytes("key", &leader.unwrap_or_default().key)
}

fn claim(line: &mut Line, claim: Option<sharingpb::Claim>) -> &mut Line {
    line.bytes("key", &claim.unwrap_or_default().key)
}

/// Only scheme, host and port: a mistaken URL may hold a password.
fn peer_urls<'a>(line: &'a mut Line, given: &[String]) -> &'a mut Line {
    let urls = given.iter().filter_map(|text| text.parse::<Url>().ok());
    let urls: Vec<_> = urls.map(|url| url.to_string()).collect();
    line.text("peer_urls", &urls.join(","))
}

/// The range for which a transaction was denied. `None` if it was for a lease.
fn first_forbidden(txn: &pb::TxnRequest, caller: &Caller, auth: &Auth) -> Option<KeyRange> {
    let forbidden = |key: &Bytes, range_end: &Bytes, reads: bool, writes: bool| {
        let range = KeyRange::new(key.clone(), range_end.clone());
        let is_forbidden = (reads && auth.may_read(caller, &range).is_err())
            || (writes && auth.may_write(caller, &range).is_err());
        is_forbidden.then_some(range)
    };
    let in_branch = |request: &Request| match request {
        Request::RequestRange(it) => forbidden(&it.key, &it.range_end, true, false),
        Request::RequestPut(it) => forbidden(&it.key, &Bytes::new(), it.prev_kv, true),
        Request::RequestDeleteRange(it) => forbidden(&it.key, &it.range_end, it.prev_kv, true),
        Request::RequestTxn(nested) => first_forbidden(nested, caller, auth),
    };
    (txn.compare.iter())
        .find_map(|it| forbidden(&it.key, &it.range_end, true, false))
        .or_else(|| (requests(&txn.success).chain(requests(&txn.failure))).find_map(in_branch))
}
