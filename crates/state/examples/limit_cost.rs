//! What limits for tenants add to applying a put: `limit_cost LIMITS [KEYS]`.
//!
//! Count its instructions with `valgrind --tool=callgrind --toggle-collect='*overwrite*'`.

use std::time::Instant;

use tidewater_state::{AuthOp, Caller, Command, LimitList, Op, State, Terms};
use tidewater_wire::{
    operatorpb::{Limit, Resource, limit::Tenant},
    pb,
};

const TENANTS: usize = 100;

fn main() {
    let number = |at| Some(std::env::args().nth(at)?.parse().expect("a number"));
    let (limits, keys) = (number(1).unwrap_or(0), number(2).unwrap_or(100_000));
    let put = |key: usize| {
        Op::Put(pb::PutRequest {
            key: format!("/tenants/{:03}/{key:010}", key % TENANTS).into(),
            value: vec![7; 256].into(),
            ..Default::default()
        })
    };
    let mut state = State::default();
    (0..keys).for_each(|key| apply(&mut state, put(key)));
    if limits > 0 {
        let limit = |tenant| Limit {
            tenant: Some(Tenant::Prefix(format!("/tenants/{tenant:03}/").into())),
            resource: Resource::Bytes.into(),
            max: 1 << 40,
        };
        let (limits, started) = ((0..limits).map(limit).collect(), Instant::now());
        apply(
            &mut state,
            Op::auth(AuthOp::SetLimits(LimitList { limits })),
        );
        println!("counting {keys} keys took {:?}", started.elapsed());
    }
    overwrite(&mut state, (0..keys).map(put).collect());
}

#[inline(never)]
fn overwrite(state: &mut State, puts: Vec<Op>) {
    puts.into_iter().for_each(|op| apply(state, op));
}

fn apply(state: &mut State, op: Op) {
    let (caller, quota_bytes) = (Caller::Anonymous, 8 << 30);
    let terms = Terms {
        quota_bytes,
        ..Terms::default()
    };
    (state.apply(Command { caller, op }, terms, false, &mut Vec::new())).expect("it fits");
}
