//! The gateway's paths, and its translation between JSON and protobuf.

use std::sync::LazyLock;

use bytes::{BufMut, Bytes};
use prost::Message;
use prost_reflect::{DescriptorPool, DeserializeOptions, DynamicMessage, MethodDescriptor};
use tidewater_wire::{Code, DESCRIPTOR_SET, Method, Status};

use super::{
    spelling,
    text::{Draft, Text},
    translation::{Input, MALFORMED, Translation},
};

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
        "sharing/turn" => Method::Turn,
        "sharing/assign" => Method::Assign,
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
    let kind = METHODS[method as usize].input();
    let request = spelling::normalize(kind.clone(), json)
        .and_then(|json| {
            let mut parser = serde_json::Deserializer::from_slice(&json);
            DynamicMessage::deserialize_with_options(kind, &mut parser, &options)
        })
        .map_err(|error| {
            Status::new(Code::InvalidArgument, format!("bad JSON request: {error}"))
        })?;
    Ok(request.encode_to_vec().into())
}

/// Appends `method`'s encoded response to `out` as JSON. Zero values are left out, as in etcd.
pub fn response_to_json(method: Method, message: Bytes, out: &mut Vec<u8>) -> Result<(), Status> {
    let mut translation = translation(method, message.len());
    let (mut input, mut draft) = (Input::default(), Draft::default());
    input.push(message);
    while !translation.is_done() {
        if !translation.step(&mut input, &mut draft)? {
            return Err(MALFORMED);
        }
    }
    out.put(Text::from(draft));
    Ok(())
}

/// For a response of `len` bytes.
pub(super) fn translation(method: Method, len: usize) -> Translation {
    Translation::new(METHODS[method as usize].output(), len)
}

#[cfg(test)]
mod tests {
    use tidewater_wire::{
        mvccpb::{Event, KeyValue},
        pb::{self, response_op::Response},
    };

    use super::*;
    use crate::web::json_writer::write_whole;

    #[test]
    fn a_long_reply_reads_the_same_as_if_it_were_translated_whole() {
        let header = Some(pb::ResponseHeader {
            revision: 7,
            ..Default::default()
        });
        let key = |value_len| KeyValue {
            key: "key".into(),
            value: vec![b'v'; value_len].into(),
            version: 1,
            ..Default::default()
        };
        let list = pb::RangeResponse {
            header,
            kvs: [vec![key(1); 10_000], vec![key(50_000)]].concat(),
            more: true,
            count: 9,
        };
        let responses = [
            Response::ResponseRange(list),
            Response::ResponsePut(pb::PutResponse::default()),
        ];
        let reply = pb::TxnResponse {
            header,
            succeeded: true,
            responses: responses
                .map(|response| pb::ResponseOp {
                    response: Some(response),
                })
                .into(),
        };
        assert_same_either_way(Method::Txn, &reply);

        let full = KeyValue {
            create_revision: 2,
            mod_revision: 3,
            lease: i64::MIN,
            ..key(2)
        };
        let events = [(0, key(0), None), (1, KeyValue::default(), Some(full))];
        let events = events.map(|(r#type, kv, prev_kv)| Event {
            r#type,
            kv: Some(kv),
            prev_kv,
        });
        let reply = pb::WatchResponse {
            header,
            watch_id: 4,
            events: vec![events; 100].concat(),
            ..Default::default()
        };
        assert_same_either_way(Method::Watch, &reply);

        let reply = pb::LeaseTimeToLiveResponse {
            ttl: -1,
            keys: [vec!["key".into(); 1000], vec![vec![b'k'; 9001].into()]].concat(),
            ..Default::default()
        };
        assert_same_either_way(Method::LeaseTimeToLive, &reply);
    }

    fn assert_same_either_way(method: Method, reply: &impl Message) {
        let encoded = Bytes::from(reply.encode_to_vec());
        let mut whole = Vec::new();
        write_whole(
            &METHODS[method as usize].output(),
            encoded.clone(),
            &mut whole,
        )
        .unwrap();
        for size in [1, 7, 10_000, encoded.len()] {
            let mut translation = translation(method, encoded.len());
            let (mut input, mut draft, mut parts) =
                (Input::default(), Draft::default(), encoded.chunks(size));
            while !translation.is_done() {
                if !translation.step(&mut input, &mut draft).unwrap() {
                    input.push(encoded.slice_ref(parts.next().unwrap()));
                }
            }
            let mut in_parts = Vec::new();
            in_parts.put(Text::from(draft));
            assert!(in_parts == whole, "in parts of {size}");
        }
    }
}
