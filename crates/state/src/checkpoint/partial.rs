//! The state of an edge: some of the keys, no leases, and the rules that its front end needs.

use prost::Message;
use tidewater_wire::{Code, KeyRange, Revision, Status, pb};

use super::{CheckpointError, FORMAT_VERSION, Head, Malformed};
use crate::{
    Change, QuietSpans, Record, State,
    coverage::{Bearings, Coverage, Level},
    range::key_range,
    requests::both_branches,
};

/// The edge let go of the range while the read waited. Another try is passed on.
const NOT_HELD: Status = Status::constant(
    Code::Unavailable,
    "tidewater: this edge no longer holds that range; try again",
);

/// Differs between two states of a cluster if their [`State::encode_rules`] do.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RulesMark {
    /// All but the lives of tokens.
    pub rights: (Vec<u8>, u64, Vec<pb::AlarmMember>, u64),
    pub tokens: u64,
}

impl State {
    /// One with no keys, which refuses to read what it does not hold.
    pub fn partial() -> Self {
        Self {
            coverage: Some(Coverage::default()),
            ..Self::default()
        }
    }

    pub fn bearings(&self) -> Bearings {
        Bearings {
            revision: self.revision,
            compacted: self.compact_revision(),
            lease_clock: self.lease_clock(),
            rules: self.rules_mark(),
            quiet_spans: self.quiet_spans.clone(),
        }
    }

    fn rules_mark(&self) -> RulesMark {
        RulesMark {
            rights: (
                self.auth.settings.encode_to_vec(),
                self.auth.limits().digest(),
                self.alarms.to_vec(),
                self.read_only_switches,
            ),
            tokens: self.auth.digest(),
        }
    }

    /// Access rules, limits, alarms, read-only mode, and what an import or a restore has skipped.
    pub fn encode_rules(&self) -> Vec<u8> {
        let bare = Self {
            chosen: Default::default(),
            repeats: Default::default(),
            chronicle: Default::default(),
            quiet_spans: Default::default(),
            ..self.clone()
        };
        bare.head().encode_to_vec()
    }

    /// A state that has only what [`State::encode_rules`] wrote, for [`State::take_rules`].
    pub fn decode_rules(encoded: &[u8]) -> Result<Self, CheckpointError> {
        let head = Head::decode(encoded).map_err(|_| Malformed("unreadable rules"))?;
        match head.version {
            ..=FORMAT_VERSION => Ok(Self::from_head(head)),
            newer => Err(CheckpointError::UnknownVersion(newer)),
        }
    }

    pub fn take_rules(&mut self, rules: Self) {
        let old = std::mem::replace(self, rules);
        (self.keys, self.coverage, self.quiet_spans) = (old.keys, old.coverage, old.quiet_spans);
        (self.revision, self.compacted) = (old.revision, old.compacted);
        self.leases.clock_ms = old.leases.clock_ms;
    }

    pub fn take_quiet_spans(&mut self, spans: QuietSpans) {
        self.quiet_spans = spans;
    }

    pub fn take_position(&mut self, revision: Revision, compacted: Revision, clock_ms: u64) {
        self.revision = revision;
        self.compacted = self.compacted.max(compacted);
        self.leases.clock_ms = self.leases.clock_ms.max(clock_ms);
    }

    /// Brings into the cache what [`State::take_record`] will read for these keys.
    pub fn look_ahead_to_keys(&self, keys: &[&[u8]]) {
        self.keys.tree.warm(keys);
    }

    /// Stores a key's new version, or its deletion.
    pub fn take_record(&mut self, record: Record) -> Change {
        match record.is_tombstone() {
            true => Change {
                prev: self.keys.remove(record.key()),
                record,
            },
            false => self.keys.put(record.key(), |_| record.clone()),
        }
    }

    /// Removes the keys of `range`, and returns them so that they can be freed outside any lock.
    pub fn forget_keys(&mut self, range: &KeyRange) -> Vec<Record> {
        let span = self.keys.tree.span(range);
        if span.is_empty() {
            return Vec::new();
        }
        let removed = self.keys.tree.remove_span(span);
        removed.iter().for_each(|it| self.keys.totals.subtract(it));
        removed
    }

    pub fn take_coverage(&mut self, coverage: Coverage) {
        self.coverage = Some(coverage);
    }

    pub(crate) fn check_held(&self, key: &bytes::Bytes, end: &bytes::Bytes) -> Result<(), Status> {
        match self.coverage.is_none() || self.has_keys_of(&key_range(key, end)) {
            true => Ok(()),
            false => Err(NOT_HELD),
        }
    }

    /// False if this state is partial, and may lack a key of `range`.
    pub fn has_keys_of(&self, range: &KeyRange) -> bool {
        (self.coverage.as_ref()).is_none_or(|held| held.least(range) == Level::Keys)
    }

    pub(crate) fn check_txn_is_held(&self, txn: &pb::TxnRequest) -> Result<(), Status> {
        use pb::request_op::Request::{RequestRange, RequestTxn};
        if self.coverage.is_none() {
            return Ok(());
        }
        (txn.compare.iter()).try_for_each(|it| self.check_held(&it.key, &it.range_end))?;
        both_branches(txn).try_for_each(|request| match request {
            RequestRange(range) => self.check_held(&range.key, &range.range_end),
            RequestTxn(nested) => self.check_txn_is_held(nested),
            _ => Ok(()),
        })
    }
}
