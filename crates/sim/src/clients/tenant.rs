//! A tenant that keeps running into its limits.
//!
//! Its use is not in a checkpoint, and is counted again by each node that loads one. A node that
//! counted otherwise would refuse other writes than the oracle, and so end with another hash.

use tidewater_state::{AuthOp, LimitList, Op};
use tidewater_wire::{
    operatorpb::{Limit, Resource, limit::Tenant},
    pb,
};

const PREFIX: &str = "/tenant/";
const KEYS: u64 = 5;

/// What the tenant or its operator does beside the request with this number.
pub fn step(request: u64) -> Op {
    let key = format!("{PREFIX}{}", request % KEYS).into();
    match request % 7 {
        0 | 1 => {
            let limits = vec![Limit {
                tenant: Some(Tenant::Prefix(PREFIX.into())),
                resource: Resource::Bytes.into(),
                max: request % 300,
            }];
            Op::auth(AuthOp::SetLimits(LimitList { limits }))
        }
        2 => Op::DeleteRange(pb::DeleteRangeRequest {
            key,
            ..Default::default()
        }),
        _ => Op::Put(pb::PutRequest {
            key,
            value: vec![0; (request % 64) as usize].into(),
            ..Default::default()
        }),
    }
}
