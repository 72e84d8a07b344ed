//! What arrives from clients and peers.

use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Committed, Entry, Membership, Message, SurveyState};
use tidewater_node::{
    NodeConfig,
    decoders::{of_message, read_message},
    machine::{Description, Identity, Point, Request},
};
use tidewater_wire::{
    Revision, Status, errors,
    frame::{self, Deframer},
    pb,
};

use crate::Target;

const MAX_MESSAGE_BYTES: usize = 1000;

/// However the stream is cut, the same messages must come out.
pub const GRPC_FRAMES: Target = Target {
    name: "grpc_frames",
    samples: || {
        let frames = [0, 1, 300].map(|id| frame::encode(&pb::LeaseKeepAliveRequest { id }));
        vec![frames.concat()]
    },
    run: |input| {
        let split = |chunk_len| {
            let (mut deframer, mut messages) = (Deframer::new(MAX_MESSAGE_BYTES), Vec::new());
            for chunk in input.chunks(chunk_len) {
                deframer.push(Bytes::copy_from_slice(chunk));
                while let Some(message) = deframer.next_message().ok()? {
                    messages.push(message);
                }
            }
            deframer.is_empty().then_some(messages)
        };
        let whole = split(usize::MAX);
        assert!(whole == split(1) && whole == split(7));
        whole.is_some()
    },
};

/// Each line is the value of one trailer.
pub const GRPC_TRAILERS: Target = Target {
    name: "grpc_trailers",
    samples: || vec![b"11\ncompacted%20%c3%af\n250\n7".to_vec()],
    run: |input| {
        let mut trailers = Status {
            retry_after: Some(Duration::ZERO),
            ..errors::compacted(Revision(0))
        }
        .to_trailers();
        for (value, line) in trailers
            .values_mut()
            .zip(input.split(|byte| *byte == b'\n'))
        {
            let Ok(line) = line.try_into() else {
                return false;
            };
            *value = line;
        }
        let status = Status::from_trailers(&trailers).expect("there is a status");
        assert_eq!(Status::from_trailers(&status.to_trailers()), Some(status));
        true
    },
};

pub const PEER_FRAME: Target = Target {
    name: "peer_frame",
    samples: || {
        let asks_for_a_snapshot = pb::LeaseGrantRequest { ttl: 0, id: 7 };
        vec![of_message(&asks_for_a_snapshot).to_vec()]
    },
    run: |mut input| read_message::<Request>(&mut input, MAX_MESSAGE_BYTES).is_ok(),
};

pub const CONSENSUS_MESSAGE: Target = Target {
    name: "consensus_message",
    samples: || {
        let entry = [&[0x08, 2][..], &field(2, &entry_body())].concat();
        let append = [&[0x08, 3, 0x10, 2, 0x20, 9][..], &field(5, &entry)].concat();
        let commit = vec![0x08, 2, 0x10, 9];
        let (version, lineage) = (vec![1], 7_u64.to_le_bytes().to_vec());
        [
            (1, append),
            (2, commit),
            (8, identity().membership.encode()),
        ]
        .map(|(kind, body)| [&version[..], &lineage, &field(kind, &body)].concat())
        .into()
    },
    run: |input| {
        let Ok(message) = Message::decode(Bytes::copy_from_slice(input)) else {
            return false;
        };
        let mut again = Vec::new();
        message.encode(&mut again);
        assert_eq!(again.len(), message.encoded_len());
        assert_eq!(Message::decode(again.into()).ok(), Some(message));
        true
    },
};

/// A log entry, a membership, a node's identity or a checkpoint's position.
pub const CONSENSUS_RECORDS: Target = Target {
    name: "consensus_records",
    samples: || {
        let identity = identity();
        let point = Point {
            membership: identity.membership.clone(),
            ..Point::default()
        };
        let mut survey_state = Vec::new();
        SurveyState::default().encode(&mut survey_state);
        vec![
            survey_state,
            entry_body(),
            identity.membership.encode(),
            identity.encode(),
            point.encode(),
        ]
    },
    run: |input| {
        let entry = Entry {
            index: Default::default(),
            term: Default::default(),
            data: Bytes::copy_from_slice(input),
        };
        Committed::decode(&entry).is_ok()
            | Membership::decode(input).is_ok()
            | Description::decode(input).is_ok()
            | Point::decode(input).is_ok()
            | SurveyState::decode(input).is_some()
    },
};

fn identity() -> Identity {
    Identity::founder(&NodeConfig::default(), 0).expect("the defaults are valid")
}

/// A clock advance and two batches: a payload and a membership.
fn entry_body() -> Vec<u8> {
    let batches = [
        field(3, b"payload"),
        field(5, &identity().membership.encode()),
    ];
    [vec![0x08, 50], field(2, &batches[0]), field(2, &batches[1])].concat()
}

fn field(number: u32, contents: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    prost::encoding::bytes::encode(number, &contents.to_vec(), &mut out);
    out
}
