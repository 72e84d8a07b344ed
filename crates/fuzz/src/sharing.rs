//! The names of claims and partitions, which any client can choose.

use bytes::Bytes;
use tidewater_state::{Caller, Claim, Command, Limits, Op, State, Terms, Worker};
use tidewater_wire::{pb, sharingpb};

use crate::Target;

/// Each key is asked about as a claim, and each question looks at all keys.
const MOST_KEYS: usize = 32;

pub const CLAIMS: Target = Target {
    name: "claims",
    samples: || {
        [
            "job/1-0+limit=2",
            "job/1-0+shared job/1-1 job/1-2+limit=1 job/1-3+limit=2",
            "job/1-0+partitions=4 job/0/1-0+of=4.a job/9/1-0+of=4.b job/1/1 job/1-1+partitions=4",
        ]
        .map(Vec::from)
        .into()
    },
    run: |input| {
        let (mut state, mut claims) = (State::new(0), Vec::new());
        apply(
            &mut state,
            Op::LeaseGrant(pb::LeaseGrantRequest { id: 1, ttl: 60 }),
        );
        let keys = input
            .split(|&byte| byte == b' ')
            .filter(|key| !key.is_empty());
        for key in keys.take(MOST_KEYS).map(Bytes::copy_from_slice) {
            apply(
                &mut state,
                Op::Put(pb::PutRequest {
                    key: key.clone(),
                    lease: 1,
                    ..Default::default()
                }),
            );
            let (token, lease) = (state.revision().0, 1);
            claims.extend(Claim::try_from(sharingpb::Claim { key, token, lease }));
        }
        for claim in &claims {
            drop(claim.turn(&state, &Caller::Anonymous));
            if let Ok(worker) = Worker::new(claim.clone(), Bytes::new())
                && let Ok(assignment) =
                    worker.assignment(&state, &Caller::Anonymous, Default::default())
            {
                let before = state.key_count();
                apply(
                    &mut state,
                    worker.take(&assignment.due, 0, &Limits::default()),
                );
                assert_eq!(state.key_count() == before, assignment.due.is_empty());
            }
        }
        !claims.is_empty()
    },
};

fn apply(state: &mut State, op: Op) {
    let command = Command {
        caller: Caller::Anonymous,
        op,
    };
    let reply = state.apply(command, Terms::default(), true, &mut Vec::new());
    reply.expect("the write is valid");
}
