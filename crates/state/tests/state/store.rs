//! A state with its history, and short ways to write requests.

use std::{collections::BTreeMap, time::Duration};

use bytes::{Bytes, BytesMut};
use prost::Message;
use tidewater_state::{Caller, Change, Chunk, Command, Op, Past, Reply, State, Terms, Undone};
use tidewater_wire::{
    KeyRange, Revision, Status,
    pb::{self, request_op::Request},
};

#[derive(Clone, Default)]
pub struct Store {
    pub state: State,
    pub history: Vec<Change>,
    pub terms: Terms,
}

impl Store {
    pub fn apply_as(&mut self, caller: &Caller, op: Op) -> Result<Reply, Status> {
        let command = Command {
            caller: caller.clone(),
            op,
        };
        let before = (self.state.hash(), self.history.len());
        let result = self
            .state
            .apply(command, self.terms, true, &mut self.history);
        if result.is_err() {
            assert_eq!(
                (self.state.hash(), self.history.len()),
                before,
                "a refusal changed the state"
            );
        }
        result
    }

    pub fn apply(&mut self, op: Op) -> Result<Reply, Status> {
        self.apply_as(&Caller::Server, op)
    }

    pub fn grant(&mut self, id: i64, ttl: i64) -> Result<pb::LeaseGrantResponse, Status> {
        let reply = self.apply(Op::LeaseGrant(pb::LeaseGrantRequest { id, ttl }))?;
        Ok(self.decode(reply))
    }

    /// Moves the clock, and returns how many leases that ended.
    pub fn pass(&mut self, millis: u64) -> usize {
        self.state.advance_clock(Duration::from_millis(millis));
        std::iter::from_fn(|| self.state.expire_next(&mut self.history).then_some(())).count()
    }

    /// Takes the body in awkward slices, as a client with a small window would.
    pub fn decode<M: Message + Default>(&self, reply: Reply) -> M {
        let mut body = reply.finish(self).unwrap();
        let whole = body.clone().into_bytes();
        let mut sliced = BytesMut::new();
        while !body.is_empty() {
            let before = sliced.len();
            let max = 1 + before * 2 % 9973;
            body.write_next(&mut sliced, max);
            assert!(sliced.len() - before <= max);
            assert_eq!(sliced.len() + body.len(), whole.len());
        }
        assert_eq!(sliced, whole);
        M::decode(whole).unwrap()
    }
}

impl Past for Store {
    fn undo(
        &self,
        range: &KeyRange,
        after: Revision,
        through: Revision,
        max_keys: usize,
    ) -> Result<Undone, Status> {
        let mut undone = BTreeMap::new();
        for Change { record, prev } in self.history.iter().rev() {
            if (after.next()..=through).contains(&record.mod_revision())
                && range.contains(record.key())
            {
                undone.insert(Bytes::copy_from_slice(record.key()), prev.clone());
            }
        }
        Ok(Undone {
            more: undone.len() > max_keys,
            keys: undone.into_iter().take(max_keys).collect(),
        })
    }

    fn growth(&self, range: &KeyRange, after: Revision, through: Revision) -> Result<i64, Status> {
        let matches = |change: &&Change| {
            (after.next()..=through).contains(&change.record.mod_revision())
                && range.contains(change.record.key())
        };
        let changes = self.history.iter().filter(matches);
        Ok(changes.map(|change| i64::from(change.growth())).sum())
    }
}

pub fn reload(state: &State) -> State {
    let chunks = state.clone().into_chunks();
    State::from_chunks(chunks.map(|chunk| Chunk::decode(&chunk).unwrap())).unwrap()
}

pub fn put(key: &str, value: &str, lease: i64) -> pb::PutRequest {
    pb::PutRequest {
        key: key.to_owned().into(),
        value: value.to_owned().into(),
        lease,
        ..Default::default()
    }
}

pub fn delete(key: &'static str, range_end: &'static str) -> pb::DeleteRangeRequest {
    pb::DeleteRangeRequest {
        key: key.into(),
        range_end: range_end.into(),
        prev_kv: false,
    }
}

pub fn range(key: &'static str, range_end: &'static str) -> pb::RangeRequest {
    pb::RangeRequest {
        key: key.into(),
        range_end: range_end.into(),
        ..Default::default()
    }
}

pub fn txn(
    success: impl IntoIterator<Item = Request>,
    failure: impl IntoIterator<Item = Request>,
) -> pb::TxnRequest {
    let op = |request| pb::RequestOp {
        request: Some(request),
    };
    pb::TxnRequest {
        compare: Vec::new(),
        success: success.into_iter().map(op).collect(),
        failure: failure.into_iter().map(op).collect(),
    }
}
