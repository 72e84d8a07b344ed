use bytes::Bytes;
use tidewater_consensus::{DecodeError, FORMAT, Message};

use crate::cluster::*;

#[test]
fn another_version_is_refused_by_name() {
    assert!(matches!(
        Message::decode(Bytes::from_static(&[FORMAT + 1, 0])),
        Err(DecodeError::Version(version)) if version == FORMAT + 1
    ));
    assert!(Message::decode(Bytes::new()).is_err());
}

#[test]
fn deeply_nested_unknown_fields_are_refused() {
    let start_group = (15 << 3) | 3;
    assert!(Message::decode([vec![1; 9], vec![start_group; 100_000]].concat().into()).is_err());
}

#[test]
fn no_truncation_or_changed_byte_of_real_traffic_upsets_the_decoder() {
    let mut cluster = Cluster::stopped(3);
    [1, 2, 3, REPLICA]
        .into_iter()
        .for_each(|id| cluster.start(id));
    cluster.propose(REPLICA, "a");
    let mut refused = 0;
    while cluster.payloads(REPLICA).is_empty() {
        cluster.run(MS);
        for (.., bytes) in &cluster.in_flight {
            for at in 0..bytes.len() {
                assert!(Message::decode(bytes.slice(..at)).is_err());
                for bit in 0..8 {
                    let mut changed = bytes.to_vec();
                    changed[at] ^= 1 << bit;
                    refused += usize::from(Message::decode(changed.into()).is_err());
                }
            }
        }
    }
    assert!(refused > 0);
}
