//! Records, proposals and the chunks of a checkpoint.

use std::time::Duration;

use prost::Message;
use tidewater_state::{
    AuthOp, Caller, Change, Chunk, Credentials, IndexEncoder, Join, Op, Past, Proposal, Push,
    QuietSpan, QuietSpanList, Record, State, Undone, WatchedId, Withdraw, Withdrawal,
};
use tidewater_wire::{
    KeyRange, LeaseId, Revision, Status, authpb, errors, mvccpb,
    operatorpb::{Edit, PushRequest},
    pb::{self, request_op::Request},
};

use crate::Target;

pub const RECORD: Target = Target {
    name: "record",
    samples: || {
        sample_state()
            .1
            .iter()
            .map(|change| change.record.wire().to_vec())
            .collect()
    },
    run: |input| {
        let Ok(record) = Record::from_wire(input) else {
            return false;
        };
        let kv = mvccpb::KeyValue::decode(input).expect("a record is protobuf");
        assert_eq!((record.key(), record.value()), (&kv.key[..], &kv.value[..]));
        assert_eq!(kv.encode_to_vec(), input);
        true
    },
};

/// Applies the commands without the front end's checks, so the state must stand up alone.
pub const PROPOSAL: Target = Target {
    name: "proposal",
    samples: || vec![sample_proposal().encode().to_vec()],
    run: |input| {
        let Ok(proposal) = Proposal::decode(input) else {
            return false;
        };
        assert_eq!(Proposal::decode(proposal.encode()).as_ref(), Ok(&proposal));
        let (mut state, mut changes) = apply(proposal);
        let mut copy =
            load(&state.clone().into_chunks().collect::<Vec<_>>(), &[]).expect("it loads");
        for state in [&mut state, &mut copy] {
            state.advance_clock(Duration::MAX);
            while state.expire_next(&mut changes) {}
        }
        assert_eq!(state.hash(), copy.hash());
        true
    },
};

/// The chunks of an index, or of a base and a delta of format 1.
#[derive(Message)]
struct Saved {
    #[prost(bytes = "vec", repeated, tag = "1")]
    base: Vec<Vec<u8>>,
    #[prost(bytes = "vec", repeated, tag = "2")]
    delta: Vec<Vec<u8>>,
}

pub const CHUNKS: Target = Target {
    name: "chunks",
    samples: || {
        let (state, _) = sample_state();
        let mut encoder = IndexEncoder::default();
        let keys: Vec<_> = state
            .records_from(0)
            .filter_map(|it| encoder.push(it))
            .collect();
        let index = state.preface_chunks().chain(keys).chain(encoder.finish());
        let whole: Vec<_> = state.clone().into_chunks().collect();
        // A chunk of changes is one of records, but for its first byte.
        let mut delta = whole.clone();
        delta.last_mut().expect("there are records")[0] = 4;
        [
            (index.collect(), Vec::new()),
            (whole.clone(), Vec::new()),
            (whole, delta),
        ]
        .map(|(base, delta)| Saved { base, delta }.encode_to_vec())
        .into()
    },
    run: |input| Saved::decode(input).is_ok_and(|saved| load(&saved.base, &saved.delta).is_some()),
};

fn load(base: &[Vec<u8>], delta: &[Vec<u8>]) -> Option<State> {
    let decode = |chunks: &[Vec<u8>]| {
        let decoded = chunks.iter().map(|chunk| Chunk::decode(chunk).ok());
        decoded.collect::<Option<Vec<_>>>()
    };
    let state = State::from_index(decode(base)?).ok()?;
    match delta {
        [] => Some(state),
        delta => state.with_delta(decode(delta)?).ok(),
    }
}

struct Forgotten;

impl Past for Forgotten {
    fn undo(&self, _: &KeyRange, _: Revision, _: Revision, _: usize) -> Result<Undone, Status> {
        Err(errors::COMPACTED)
    }

    fn growth(&self, _: &KeyRange, _: Revision, _: Revision) -> Result<i64, Status> {
        Err(errors::COMPACTED)
    }
}

fn apply(proposal: Proposal) -> (State, Vec<Change>) {
    let (mut state, mut changes, terms) = (State::default(), Vec::new(), proposal.terms());
    for command in proposal.commands {
        tidewater_state::validate(&command.op, &Default::default()).ok();
        let is_txn = matches!(
            command.op,
            Op::Txn(_) | Op::LeasedTxn(_) | Op::Join(_) | Op::Push(_)
        );
        let before = state.hash();
        match state
            .apply(command, terms, true, &mut changes)
            .map(|reply| reply.finish(&Forgotten))
        {
            Ok(Ok(body)) if is_txn => assert_eq!(body.len(), body.into_bytes().len()),
            Ok(_) => {}
            Err(_) => assert_eq!(state.hash(), before, "a refusal changed the state"),
        }
    }
    for id in proposal.renewals {
        state.renew(id, terms);
    }
    (state, changes)
}

/// A state with something of everything, and the changes that made it.
pub fn sample_state() -> (State, Vec<Change>) {
    apply(sample_proposal())
}

pub fn sample_proposal() -> Proposal {
    let put = |key: &'static str, lease| pb::PutRequest {
        key: key.into(),
        value: "value".into(),
        lease,
        prev_kv: true,
        ..Default::default()
    };
    let delete = pb::DeleteRangeRequest {
        key: "c".into(),
        range_end: "d".into(),
        prev_kv: true,
    };
    let range = pb::RangeRequest {
        key: "a".into(),
        range_end: "z".into(),
        limit: 1,
        sort_target: 2,
        ..Default::default()
    };
    let branch = |requests: Vec<Request>| pb::TxnRequest {
        compare: vec![pb::Compare {
            key: "absent".into(),
            ..Default::default()
        }],
        success: requests
            .into_iter()
            .map(|request| pb::RequestOp {
                request: Some(request),
            })
            .collect(),
        failure: Vec::new(),
    };
    let nested = branch(vec![
        Request::RequestRange(range),
        Request::RequestDeleteRange(delete),
    ]);
    let root = || "root".to_owned();
    let join = |lease, names_token| {
        Op::Join(Box::new(Join {
            prefix: "l/".into(),
            lease,
            names_token,
            will_claim: true,
            ..Join::default()
        }))
    };
    let takeover = pb::TxnRequest {
        compare: vec![pb::Compare {
            key: "l/2".into(),
            ..Default::default()
        }],
        ..branch(vec![Request::RequestPut(put("l/2", 2))])
    };
    let withdraw = Withdraw {
        withdrawal: Withdrawal {
            prefix: "l/".into(),
            key: "l/1.2".into(),
            modified: 2,
        },
        may_be_granted: false,
    };
    let push = |id: u8, value: Option<&'static str>| {
        let request = PushRequest {
            prefix: "p/".into(),
            id: id.into(),
            message: "why".into(),
            base_revision: 99,
            base_keys: id.into(),
            edits: vec![Edit {
                key: "p/a".into(),
                value: value.map(Into::into),
            }],
        };
        Op::Push(Box::new(Push { request, time: 1 }))
    };
    let span = |id, from, to| QuietSpan::new(WatchedId(id), Revision(from), Revision(to));
    let ops = [
        Op::LeaseGrant(pb::LeaseGrantRequest { id: 1, ttl: 5 }),
        Op::LeaseGrant(pb::LeaseGrantRequest { id: 2, ttl: 5 }),
        join(1, true),
        Op::Withdraw(withdraw),
        join(1, true),
        join(1, false),
        join(2, false),
        Op::Txn(takeover),
        Op::Put(put("a", 0)),
        Op::Put(put("b", 1)),
        Op::Put(put("c", 2)),
        Op::Txn(branch(vec![
            Request::RequestPut(put("a", 1)),
            Request::RequestTxn(nested),
        ])),
        Op::Put(put("d", 0)),
        push(0, Some("value")),
        push(1, None),
        Op::NoteQuiet(QuietSpanList {
            spans: vec![span(1, 1, 3), span(1, 4, 6), span(2, 0, 5)],
        }),
        Op::Compact(pb::CompactionRequest {
            revision: 2,
            physical: true,
        }),
        Op::LeaseRevoke(pb::LeaseRevokeRequest { id: 2 }),
        Op::PublishMember(pb::Member {
            id: 1,
            name: "one".into(),
            ..Default::default()
        }),
        Op::auth(AuthOp::UserAdd(Credentials {
            name: root(),
            password_hash: "hash".into(),
            no_password: false,
        })),
        Op::auth(AuthOp::RoleAdd(pb::AuthRoleAddRequest { name: root() })),
        Op::auth(AuthOp::RoleGrantPermission(
            pb::AuthRoleGrantPermissionRequest {
                name: root(),
                perm: Some(authpb::Permission {
                    perm_type: 2,
                    key: "a".into(),
                    range_end: "b".into(),
                }),
            },
        )),
        Op::auth(AuthOp::UserGrantRole(pb::AuthUserGrantRoleRequest {
            user: root(),
            role: root(),
        })),
        Op::auth(AuthOp::Enable("secret".into())),
        Op::Alarm(pb::AlarmRequest {
            action: 1,
            member_id: 1,
            alarm: 1,
        }),
    ];
    let caller = Caller::Token {
        user: root().into(),
        auth_revision: 9,
    };
    Proposal {
        renewals: vec![LeaseId(1)],
        slack: Duration::from_millis(150),
        quota_bytes: 10_000,
        reserve_bytes: 600,
        rules: tidewater_state::Rules::Format7,
        ..Proposal::of(caller, ops)
    }
}
