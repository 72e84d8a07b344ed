//! The gateway's paths, and its translation between JSON and protobuf.

use std::sync::LazyLock;

use bytes::Bytes;
use prost::Message;
use prost_reflect::{
    DescriptorPool, DeserializeOptions, DynamicMessage, MethodDescriptor, SerializeOptions,
};
use tidewater_wire::{Code, DESCRIPTOR_SET, Method, Status};

/// In the order of [`Method::ALL`].
static METHODS: LazyLock<Vec<MethodDescriptor>> = LazyLock::new(|| {
    let pool = DescriptorPool::decode(DESCRIPTOR_SET).expect("the build made this descriptor set");
    let describe = |method: &Method| {
        pool.get_service_by_name(method.service())?
            .methods()
            .find(|described| described.name() == method.name())
    };
    Method::ALL
        .iter()
        .map(|method| describe(method).expect("every method is in a .proto file"))
        .collect()
});

/// The call at a path such as `/v3/kv/put`.
pub fn method_at(path: &str) -> Option<Method> {
    let path = path
        .strip_prefix("/v3/")
        .or_else(|| path.strip_prefix("/v3beta/"))?;
    Some(match path {
        "kv/range" => Method::Range,
        "kv/put" => Method::Put,
        "kv/deleterange" => Method::DeleteRange,
        "kv/txn" => Method::Txn,
        "kv/compaction" => Method::Compact,
        "watch" => Method::Watch,
        "lease/grant" => Method::LeaseGrant,
        "lease/revoke" | "kv/lease/revoke" => Method::LeaseRevoke,
        "lease/keepalive" => Method::LeaseKeepAlive,
        "lease/timetolive" | "kv/lease/timetolive" => Method::LeaseTimeToLive,
        "lease/leases" | "kv/lease/leases" => Method::LeaseLeases,
        "lock/lock" => Method::Lock,
        "lock/unlock" => Method::Unlock,
        "election/campaign" => Method::Campaign,
        "election/proclaim" => Method::Proclaim,
        "election/leader" => Method::Leader,
        "election/observe" => Method::Observe,
        "election/resign" => Method::Resign,
        "cluster/member/add" => Method::MemberAdd,
        "cluster/member/remove" => Method::MemberRemove,
        "cluster/member/update" => Method::MemberUpdate,
        "cluster/member/list" => Method::MemberList,
        "cluster/member/promote" => Method::MemberPromote,
        "maintenance/alarm" => Method::Alarm,
        "maintenance/status" => Method::Status,
        "maintenance/defragment" => Method::Defragment,
        "maintenance/hash" => Method::Hash,
        "maintenance/hashkv" => Method::HashKV,
        "maintenance/snapshot" => Method::Snapshot,
        "maintenance/transfer-leadership" => Method::MoveLeader,
        "maintenance/downgrade" => Method::Downgrade,
        "auth/enable" => Method::AuthEnable,
        "auth/disable" => Method::AuthDisable,
        "auth/status" => Method::AuthStatus,
        "auth/authenticate" => Method::Authenticate,
        "auth/user/add" => Method::UserAdd,
        "auth/user/get" => Method::UserGet,
        "auth/user/list" => Method::UserList,
        "auth/user/delete" => Method::UserDelete,
        "auth/user/changepw" => Method::UserChangePassword,
        "auth/user/grant" => Method::UserGrantRole,
        "auth/user/revoke" => Method::UserRevokeRole,
        "auth/role/add" => Method::RoleAdd,
        "auth/role/get" => Method::RoleGet,
        "auth/role/list" => Method::RoleList,
        "auth/role/delete" => Method::RoleDelete,
        "auth/role/grant" => Method::RoleGrantPermission,
        "auth/role/revoke" => Method::RoleRevokePermission,
        _ => return None,
    })
}

/// Reads one JSON object as `method`'s request, and encodes it.
pub fn request_from_json(method: Method, json: &[u8]) -> Result<Bytes, Status> {
    let options = DeserializeOptions::new().deny_unknown_fields(false);
    let mut parser = serde_json::Deserializer::from_slice(json);
    let request = DynamicMessage::deserialize_with_options(
        METHODS[method as usize].input(),
        &mut parser,
        &options,
    )
    .map_err(|error| Status::new(Code::InvalidArgument, format!("bad JSON request: {error}")))?;
    Ok(request.encode_to_vec().into())
}

/// Appends `method`'s encoded response to `out` as JSON. Zero values are left out, as in etcd.
pub fn response_to_json(method: Method, message: Bytes, out: &mut Vec<u8>) -> Result<(), Status> {
    let mut response = DynamicMessage::new(METHODS[method as usize].output());
    response.merge(message)?;
    let options = SerializeOptions::new().use_proto_field_name(true);
    response
        .serialize_with_options(&mut serde_json::Serializer::new(out), &options)
        .map_err(|error| Status::new(Code::Internal, error.to_string()))
}
