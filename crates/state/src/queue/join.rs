//! How a Lock or Campaign call joins its line, and learns where it stands.
//!
//! A Campaign's key is `<name>/<lease in hex>`, as in etcd. A Lock's key is that and `.<token>`.
//! Unlock names nothing but the key, so one that is delayed could otherwise end the lease's next
//! tenure. A call whose lease has either key in the line already takes that key and its place.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tidewater_wire::{
    Code, KeyRange, LeaseId, Revision, Status, errors,
    pb::{self, compare::TargetUnion, request_op::Request, response_op::Response},
};

use super::{CallId, KeyOwner, Withdrawal, has, is_key_of};
use crate::{Caller, Op, Past, Record, Reply, Rules, State, queues::parse_lease};

const TIED: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: this lease's key was created together with another's under that name, so they would share a fencing token; delete the key and call again",
);

/// The command that puts a call's key, and records the call as its owner.
#[derive(Clone, PartialEq, Message)]
pub struct Join {
    /// The name of the lock or election, and a slash.
    #[prost(bytes = "bytes", tag = "1")]
    pub prefix: Bytes,
    #[prost(sfixed64, tag = "2")]
    pub lease: i64,
    #[prost(bytes = "bytes", tag = "3")]
    pub value: Bytes,
    /// The key's mod revision as the call has seen it, or 0. A key with another keeps its value, so
    /// that a command which lands after its call has ended cannot undo a later write.
    #[prost(int64, tag = "4")]
    pub seen: i64,
    /// A further condition on creating the key. The command fails with "key not found" without it.
    #[prost(message, optional, tag = "5")]
    pub condition: Option<pb::Compare>,
    /// Whether a new key's name ends in its token.
    #[prost(bool, tag = "6")]
    pub names_token: bool,
    #[prost(message, required, tag = "7")]
    pub call: CallId,
    /// The call makes a [claim](super::KeyClaim) before its grant, if it has to wait. A node of format 4
    /// would ignore this, and compute another state.
    #[prost(bool, tag = "8")]
    pub will_claim: bool,
}

/// The version of its key that a [`Join`] wrote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub prefix: Bytes,
    pub key: Bytes,
    pub lease: LeaseId,
    pub token: Revision,
    pub modified: Revision,
}

/// Where a [`Place`] stands in its line at `revision`.
pub struct Position {
    pub revision: Revision,
    /// The key just ahead. Without one, the place holds the name once it is claimed.
    pub predecessor: Option<Record>,
    /// See [`Place::claim`].
    pub is_unclaimed: bool,
    pub lease_left: Option<Duration>,
}

impl Join {
    /// The command in the newest form that every node knows, if all know `rules`.
    pub fn op(&self, rules: Rules) -> Op {
        if rules < Rules::Format4 {
            return Op::Txn(self.txn(self.lease_key()));
        }
        Op::Join(Box::new(Self {
            will_claim: rules >= Rules::Format5,
            ..self.clone()
        }))
    }

    /// `<name>/<lease in hex>`, which every key of the call starts with.
    pub fn lease_key(&self) -> Bytes {
        let lease = LeaseId(self.lease).to_string();
        [&self.prefix, lease.as_bytes()].concat().into()
    }

    /// The ranges that hold whichever key the command comes to write.
    pub(crate) fn possible_keys(&self) -> [KeyRange; 2] {
        let lease_key = self.lease_key();
        let tenures = tenure_keys(&lease_key);
        [KeyRange::Key(lease_key), tenures]
    }

    /// The key that the lease has in the line.
    pub fn existing<'a>(&self, state: &'a State) -> Option<&'a Record> {
        let lease_key = self.lease_key();
        (state.tenure_of(&lease_key)).or_else(|| state.get(&lease_key))
    }

    /// What the command does once `key` is chosen. It writes a key that is there in any case, since
    /// the new mod revision is what disarms an earlier call's withdrawal or Unlock.
    pub fn txn(&self, key: Bytes) -> pb::TxnRequest {
        let put = |value, ignore_value| {
            let put = pb::PutRequest {
                key: key.clone(),
                value,
                lease: self.lease,
                ignore_value,
                ..Default::default()
            };
            let read = pb::RangeRequest {
                key: key.clone(),
                keys_only: !ignore_value,
                ..Default::default()
            };
            let requests = [Request::RequestPut(put), Request::RequestRange(read)];
            Vec::from(requests.map(|request| pb::RequestOp {
                request: Some(request),
            }))
        };
        let is_as_seen = has(key.clone(), TargetUnion::ModRevision(self.seen));
        let condition = self.condition.clone();
        pb::TxnRequest {
            compare: [is_as_seen].into_iter().chain(condition).collect(),
            success: put(self.value.clone(), false),
            failure: put(Bytes::new(), true),
        }
    }

    /// Reads the command's reply: the place, and the key's value if it kept an earlier one.
    pub fn place(&self, reply: Reply, past: &dyn Past) -> Result<(Place, Option<Bytes>), Status> {
        let (modified, has_value) = (reply.revision, reply.succeeded());
        let mut response: pb::TxnResponse = reply.into_body(past)?.decode()?;
        let last = response.responses.pop().and_then(|last| last.response);
        let Some(Response::ResponseRange(mut read)) = last else {
            return Err(errors::TIMED_OUT);
        };
        let own = read.kvs.pop().ok_or(errors::TIMED_OUT)?;
        let place = Place {
            prefix: self.prefix.clone(),
            // A slice would keep the reply's value in memory for the whole wait.
            key: Bytes::copy_from_slice(&own.key),
            lease: LeaseId(self.lease),
            token: Revision(own.create_revision),
            modified,
        };
        Ok((place, (!has_value).then_some(own.value)))
    }

    /// The place that this command made, if it was applied and its call still owns the key. A node
    /// that received the command inside a snapshot has no reply to read it from.
    pub fn place_in(&self, state: &State) -> Option<Place> {
        let own = self.existing(state)?;
        (state.owning_call(own) == Some(self.call)).then(|| Place {
            prefix: self.prefix.clone(),
            key: Bytes::copy_from_slice(own.key()),
            lease: own.lease(),
            token: own.create_revision(),
            modified: own.mod_revision(),
        })
    }

    /// The key to write in the next revision, and the call that will own it. A key that no call
    /// owns stays its client's, who may be waiting on it.
    pub(crate) fn choose_key(&self, state: &State) -> (Bytes, Option<CallId>) {
        match self.existing(state) {
            Some(old) => (
                Bytes::copy_from_slice(old.key()),
                state.owning_call(old).and(Some(self.call)),
            ),
            None if self.names_token => (
                tenure_key(&self.lease_key(), state.revision.next()),
                Some(self.call),
            ),
            None => (self.lease_key(), Some(self.call)),
        }
    }
}

impl Place {
    /// The answer to a call whose key was withdrawn, and that cannot join again.
    pub const LOST: Status = Status::constant(
        Code::Aborted,
        "tidewater: this call lost its place in line, because another call with its lease gave up or its node seemed to be down; call again",
    );

    /// `None` if a node has withdrawn the key, so that a call which still waits must join again.
    pub fn position(&self, state: &State, caller: &Caller) -> Result<Option<Position>, Status> {
        let own = (state.get(&self.key)).filter(|own| own.create_revision() == self.token);
        let Some(own) = own else {
            let may_be_withdrawn = self.modified <= state.withdrawals_forgotten_at
                && state.lease_ttl(self.lease).is_some();
            return match state.was_withdrawn(self.token) {
                true => Ok(None),
                false if may_be_withdrawn => Err(Self::LOST),
                false => Err(errors::SESSION_EXPIRED),
            };
        };
        let auth = state.auth();
        auth.may_read(caller, &KeyRange::prefix(self.prefix.clone()))?;
        auth.may_write(caller, &KeyRange::Key(self.key.clone()))?;
        if self.token != self.modified && state.is_tied(&self.prefix, own) {
            return Err(TIED);
        }
        Ok(Some(Position {
            revision: state.revision(),
            predecessor: state.newest_before(&self.prefix, self.token).cloned(),
            is_unclaimed: state.is_unclaimed(own),
            lease_left: state.lease_left(own.lease()),
        }))
    }

    pub fn into_withdrawal(self) -> Withdrawal {
        Withdrawal {
            prefix: self.prefix,
            key: self.key,
            modified: self.modified.0,
        }
    }
}

impl State {
    /// The Lock call's key that is named `lease_key` and a token. Only the named lease's keys are
    /// searched, since a restore leaves keys with such names under other leases.
    pub(super) fn tenure_of(&self, lease_key: &[u8]) -> Option<&Record> {
        let digits = str::from_utf8(lease_key.rsplit(|&byte| byte == b'/').next()?).ok()?;
        let keys = self.keys.leased.of(parse_lease(digits)?)?;
        let span = keys.span(&tenure_keys(lease_key));
        let tenures = keys.summarize(span.clone(), &(Revision(0)..=Revision::MAX));
        keys.created_at(span, tenures.oldest).filter(|found| {
            found.key() == tenure_key(lease_key, found.create_revision())
                && is_key_of(lease_key, found.lease())
        })
    }

    /// Call it after a [`Join`] has written `key`.
    pub(crate) fn set_owner(&mut self, join: &Join, key: &[u8], call: Option<CallId>) {
        if let Some(written) = self.get(key).filter(|written| written.lease().0 != 0) {
            let ahead = self.newest_before(&join.prefix, written.create_revision());
            let owner = KeyOwner {
                is_unclaimed: join.will_claim && call.is_some() && ahead.is_some(),
                ..KeyOwner::new(written, call)
            };
            self.keys.owners.insert(owner);
        }
    }
}

fn tenure_key(lease_key: &[u8], token: Revision) -> Bytes {
    [lease_key, format!(".{token}").as_bytes()].concat().into()
}

/// The range that holds the key of every tenure of one lease.
fn tenure_keys(lease_key: &[u8]) -> KeyRange {
    KeyRange::prefix([lease_key, b"."].concat().into())
}
