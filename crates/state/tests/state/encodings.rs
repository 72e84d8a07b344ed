//! What is encoded decodes to the same.

use std::time::Duration;

use proptest::prelude::*;
use prost::Message;
use tidewater_state::{
    AuthOp, Caller, Command, Limits, MAX_TXN_DEPTH, MalformedProposal, Op, Proposal, Record,
    validate,
};
use tidewater_wire::{LeaseId, Revision, mvccpb::KeyValue, pb::request_op::Request};

use crate::store::{put, txn};

fn number() -> impl Strategy<Value = i64> {
    prop_oneof![Just(0), 0..300i64, any::<i64>()]
}

proptest! {
    #[test]
    fn a_record_is_the_protobuf_encoding(
        key in prop::collection::vec(any::<u8>(), 0..200),
        value in prop::collection::vec(any::<u8>(), 0..3000),
        [create_revision, mod_revision, version, lease] in [number(), number(), number(), number()],
    ) {
        let record = Record::new(&key, &value, Revision(create_revision), Revision(mod_revision), version, LeaseId(lease));
        let kv = KeyValue { key: key.into(), value: value.into(), create_revision, mod_revision, version, lease };
        prop_assert_eq!(record.wire(), kv.encode_to_vec());
        let copy = Record::from_wire(record.wire()).unwrap();
        prop_assert_eq!((copy.key(), copy.value(), copy.lease().0), (&kv.key[..], &kv.value[..], lease));
    }
}

#[test]
fn proposals_side_by_side_decode_as_one() {
    let deepest = (1..MAX_TXN_DEPTH).fold(
        txn([Request::RequestPut(put("a", "b", 0))], []),
        |inner, _| txn([Request::RequestTxn(inner)], []),
    );
    validate(&Op::Txn(deepest.clone()), &Limits::default()).unwrap();
    let commands: Vec<_> = [
        (
            Caller::Token {
                user: "ann".into(),
                auth_revision: 4,
            },
            Op::Txn(deepest),
        ),
        (Caller::Server, Op::auth(AuthOp::Disable(()))),
        (Caller::Anonymous, Op::LeaseGrant(Default::default())),
        (
            Caller::Certificate { user: "".into() },
            Op::PublishMember(Default::default()),
        ),
    ]
    .map(|(caller, op)| Command { caller, op })
    .into();
    let part = |lease, slack_ms, commands: &[Command]| Proposal {
        renewals: vec![LeaseId(lease)],
        slack: Duration::from_millis(slack_ms),
        lengthens: slack_ms > 0,
        quota_bytes: 9,
        reserve_bytes: 3,
        rules: tidewater_state::Rules::Format3,
        commands: commands.to_vec(),
    };
    let joined = [
        part(-1, 400, &commands[..2]).encode(),
        part(2, 150, &commands[2..]).encode(),
    ]
    .concat();
    let expected = Proposal {
        renewals: vec![LeaseId(-1), LeaseId(2)],
        ..part(0, 400, &commands)
    };
    assert_eq!(Proposal::decode(&joined[..]), Ok(expected));
}

#[test]
fn a_command_from_a_newer_version_is_an_error() {
    assert_eq!(
        Proposal::decode(&[0xfa, 0x01, 0][..]),
        Err(MalformedProposal::UnknownField(31))
    );
}

#[test]
fn a_proposal_names_no_rules_until_the_cluster_is_in_format_3() {
    let encoded = |format| {
        let proposal = Proposal {
            rules: tidewater_state::Rules::of_format(format),
            ..Proposal::default()
        };
        proposal.encode()
    };
    // The slack and the quota, which are all that format 1 knows.
    let original = [0x58, 0, 0x60, 0];
    assert_eq!(encoded(1), original[..]);
    assert_eq!(encoded(2), original[..]);
    assert_eq!(encoded(3), [&original[..], &[0x90, 1, 1]].concat());
    assert_eq!(encoded(4), [&original[..], &[0xa0, 1, 1]].concat());
    assert_eq!(encoded(5), [&original[..], &[0xb8, 1, 1]].concat());
    assert_eq!(encoded(6), [&original[..], &[0xc0, 1, 1]].concat());
    assert_eq!(encoded(7), [&original[..], &[0xc8, 1, 1]].concat());
}

#[test]
fn joined_proposals_follow_the_newest_of_their_rules() {
    use tidewater_state::Rules::{Format3, Format4};
    for order in [[Format3, Format4], [Format4, Format3]] {
        let parts = order.map(|rules| {
            let proposal = Proposal {
                rules,
                ..Proposal::default()
            };
            proposal.encode()
        });
        let joined = Proposal::decode(&parts.concat()[..]).unwrap();
        assert_eq!(joined.rules, Format4);
    }
}
