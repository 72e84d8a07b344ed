//! A voter's end of an edge's feed, against an edge that has gone wrong.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_feed::proto::{self, question::Ask};
use tidewater_node::{EdgeLane, EdgeLink, NodeConfig};
use tidewater_state::{Caller, Op, Proposal};
use tidewater_wire::{LeaseId, pb};

use crate::support::*;

const KEYS: [&str; 6] = ["", "\0", "/a/", "/a/1", "/a0", "\u{7f}"];
const METHODS: [&str; 5] = [
    "/etcdserverpb.KV/Range",
    "/etcdserverpb.KV/RangeStream",
    "/etcdserverpb.Watch/Watch",
    "/v3lockpb.Lock/Lock",
    "",
];

/// Makes messages that are well encoded, and make no sense.
struct Nonsense(StdRng);

impl Nonsense {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.random_range(0..choices.len())]
    }

    fn number(&mut self) -> i64 {
        self.pick(&[i64::MIN, -1, 0, 1, 2, 5, 1 << 40, i64::MAX])
    }

    fn size(&mut self) -> u64 {
        self.number().cast_unsigned()
    }

    fn key(&mut self) -> Bytes {
        self.pick(&KEYS).into()
    }

    fn range(&mut self) -> Option<proto::Range> {
        self.0.random_ratio(9, 10).then(|| proto::Range {
            start: self.key(),
            end: self.0.random_ratio(2, 3).then(|| self.key()),
            is_key: self.0.random_ratio(1, 3),
        })
    }

    fn cover(&mut self) -> proto::Cover {
        proto::Cover {
            range: self.range(),
            level: self.0.random_range(-1..4),
            records: self.key(),
        }
    }

    fn hello(&mut self) -> proto::Up {
        let hello = proto::Hello {
            name: String::new(),
            revision: self.number(),
            covers: Vec::from_iter((0..3).map(|_| self.cover())),
        };
        proto::Up {
            hello: Some(hello),
            ..Default::default()
        }
    }

    fn proposal(&mut self) -> Bytes {
        let op = match self.0.random() {
            true => Op::Put(pb::PutRequest {
                key: self.key(),
                lease: self.pick(&[0, 0, 1, -1]),
                ..Default::default()
            }),
            false => Op::LeaseGrant(pb::LeaseGrantRequest {
                id: self.number(),
                ttl: self.number(),
            }),
        };
        let proposal = Proposal {
            renewals: vec![LeaseId(self.number()); self.0.random_range(0..2)],
            slack: Duration::from_millis(self.size()),
            lengthens: self.0.random(),
            ..Proposal::of(Caller::Anonymous, self.0.random_ratio(2, 3).then_some(op))
        };
        let encoded = proposal.encode();
        encoded.slice(..encoded.len().saturating_sub(self.pick(&[0, 0, 0, 1])))
    }

    fn ask(&mut self) -> Option<Ask> {
        Some(match self.0.random_range(0..10) {
            0 => Ask::Confirm(self.size()),
            1 => Ask::Propose(proto::Propose {
                proposal: self.proposal(),
                is_repeatable: self.0.random(),
            }),
            2 => Ask::Raise(proto::Raise {
                range: self.range(),
                level: self.0.random_range(-1..4),
                most_bytes: self.0.random_ratio(1, 2).then(|| self.size()),
            }),
            3 => Ask::Lower(self.cover()),
            4 => Ask::MayRenew(proto::MayRenew {
                caller: None,
                lease: self.number(),
            }),
            5 => Ask::LeaseTerms(proto::Leases {
                ids: vec![self.number(), self.number()],
            }),
            6 => {
                let (id, ttl) = (self.number(), self.number());
                Ask::ChosenGrant(pb::LeaseGrantRequest { id, ttl }.encode_to_vec().into())
            }
            7 => Ask::Page(proto::PageQuery {
                range: self.range(),
                after: self.number(),
                through: self.number(),
                max_bytes: self.size(),
                wants_prev: self.0.random(),
            }),
            8 => Ask::Call(proto::Call {
                method: self.pick(&METHODS).into(),
                caller: None,
                request: self.pick(&["", "\n\x01a", "\n\x01a\x10\x01", "\n"]).into(),
                resumes: self.number(),
            }),
            _ => return None,
        })
    }

    fn up(&mut self) -> proto::Up {
        let questions = (0..10).map(|_| proto::Question {
            id: self.size(),
            since: self.pick(&[0, u64::MAX, u64::MAX]),
            ask: self.ask(),
        });
        proto::Up {
            questions: questions.collect(),
            windows: vec![proto::Window {
                call: self.size(),
                bytes: self.size(),
            }],
            cancelled_calls: vec![self.size()],
            granted_calls: vec![self.size()],
            ..self.hello()
        }
    }
}

#[tokio::test]
async fn no_message_of_an_edge_stops_its_source() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.client();
    for key in &KEYS[1..] {
        client.put(*key, "v").await.unwrap();
    }
    let mut answers = 0;
    for seed in 0..60 {
        let mut nonsense = Nonsense(StdRng::seed_from_u64(seed));
        let url = cluster.peer_url(seed as usize % 3).parse().unwrap();
        let link = EdgeLink::dial(&NodeConfig::default(), &url, EdgeLane::Feed).await;
        let (mut reader, mut writer) = link.unwrap().open().unwrap();
        let mut next = async || loop {
            if let Some(message) = reader.read().await.ok()? {
                return Some(message);
            }
        };
        soon(next()).await.expect("an offer");
        // The source may hang up at any time.
        _ = writer.write(&nonsense.hello()).await;
        for _ in 0..3 {
            for _ in 0..5 {
                _ = writer.write(&nonsense.up()).await;
            }
            let down = soon(next())
                .await
                .map(|it| proto::Down::decode(it).unwrap());
            answers += down.map_or(0, |it| it.answers.len());
        }
        // This is no `Up` at all.
        _ = writer.write(&u64::MAX).await;
        while soon(next()).await.is_some() {}
    }
    assert!(answers > 1000, "only {answers} questions were answered");
    for node in cluster.nodes() {
        cluster.client_of(&[node]).put("k", "v").await.unwrap();
        // In a debug build only the thread ends.
        let log = std::fs::read_to_string(cluster.log_path(node)).unwrap();
        assert!(!log.contains("panic"), "{log}");
    }
    cluster.check_alive().unwrap();
}
