//! A withdrawal that lands late.

use tidewater_state::{Op, Rules, Withdrawal, has};
use tidewater_wire::pb::{self, compare::TargetUnion, request_op::Request};

use crate::store::{Store, put, range, txn};

#[test]
fn it_spares_a_key_that_a_mutex_has_taken_over() {
    let is_kept = [Rules::Original, Rules::Format3].map(|rules| {
        let mut store = Store::default();
        store.terms.rules = rules;
        store.grant(0x12, 60).unwrap();
        let key = put("lock/12", "", 0x12);
        let withdrawal = Withdrawal {
            prefix: "lock/".into(),
            key: key.key.clone(),
            modified: store.apply(Op::Put(key.clone())).unwrap().revision.0,
        };
        let late = withdrawal.op(&store.state).unwrap();
        let owner = || Request::RequestRange(range("lock/", "lock0"));
        let lock = Op::Txn(pb::TxnRequest {
            compare: vec![has(key.key.clone(), TargetUnion::CreateRevision(0))],
            ..txn([Request::RequestPut(key), owner()], [owner()])
        });
        let first = store.apply(lock.clone()).unwrap();
        assert!(!first.succeeded());
        assert_eq!(store.apply(lock).unwrap().revision, first.revision);
        store.apply(late).unwrap();
        store.state.get(b"lock/12").is_some()
    });
    assert_eq!(is_kept, [false, true]);
}
