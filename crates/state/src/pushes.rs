//! Pushes: edits under one prefix that are made in one revision, with a record of who changed what.
//!
//! The record is an ordinary key, so it outlives compaction and reaches backups and exports. The state
//! writes it, from the caller and the values that it finds. So a pusher needs no right to it, and
//! cannot choose what it says.

use bytes::Bytes;
use prost::Message;
use tidewater_wire::{
    Code, KeyRange, Revision, Status,
    operatorpb::{Edit, PushChange, PushLogRequest, PushLogResponse, PushRecord, PushRequest},
    pb::{self, request_op::Request},
    pushes::{MOST_BYTES, MOST_EDITS, RECORDS, check_heading, size_of_edit},
};

use crate::{
    Caller, Past, Record, Reply, State, Terms,
    deletions::Deletions,
    requests::require,
    txn::Plan,
    write::{Output, Writer},
};

/// A page of the log ends after reading so much.
const PAGE_BYTES: usize = 2 * MOST_BYTES;
/// Records are outside their pushers' prefixes and so outside tenants' limits. Together they may take
/// this part of the quota.
const PART_OF_QUOTA: u64 = 8;

const fn invalid(message: &'static str) -> Status {
    Status::constant(Code::InvalidArgument, message)
}

const TOO_LARGE: Status = invalid(
    "tidewater: a push may change at most 10,000 keys, which may take 4 MiB with their old values, and 4 MiB with their new ones",
);
const BAD_EDITS: Status = invalid(
    "tidewater: a push needs edits, in key order, each of a different key under its prefix",
);
const RECORDS_FULL: Status = Status::constant(
    Code::FailedPrecondition,
    "tidewater: the records of pushes would take over an eighth of the quota: delete old ones under tidewater/pushes/, or push less",
);

#[derive(Clone, PartialEq, Message)]
pub struct Push {
    #[prost(message, required, tag = "1")]
    pub request: PushRequest,
    /// Seconds since 1970.
    #[prost(uint64, tag = "2")]
    pub time: u64,
}

impl Push {
    pub fn range(&self) -> KeyRange {
        KeyRange::prefix(self.request.prefix.clone())
    }

    /// The edits, without their condition and their record.
    pub fn txn(&self) -> pb::TxnRequest {
        pb::TxnRequest {
            success: self.request.edits.iter().map(operation).collect(),
            ..Default::default()
        }
    }

    fn new_bytes(&self) -> usize {
        let size = |edit: &Edit| size_of_edit(&edit.key, edit.value.as_ref());
        self.request.edits.iter().map(size).sum()
    }

    fn old_bytes(&self, state: &State) -> usize {
        let size = |edit: &Edit| edit.key.len() + state.get(&edit.key).map_or(0, Record::value_len);
        self.request.edits.iter().map(size).sum()
    }

    /// About the size of its record, which copies both values of each key.
    pub(crate) fn copied_bytes(&self, state: &State) -> usize {
        self.new_bytes() + self.old_bytes(state).min(MOST_BYTES)
    }

    pub(crate) fn validate(&self) -> Result<(), Status> {
        let PushRequest { prefix, edits, .. } = &self.request;
        require(
            edits.len() <= MOST_EDITS && self.new_bytes() <= MOST_BYTES,
            TOO_LARGE,
        )?;
        check_heading(prefix, &self.request.message)?;
        let are_sound = edits.is_sorted_by(|one, next| one.key < next.key)
            && edits.iter().all(|edit| edit.key.starts_with(prefix));
        require(are_sound && !edits.is_empty(), BAD_EDITS)
    }
}

fn operation(edit: &Edit) -> pb::RequestOp {
    let key = edit.key.clone();
    let request = match edit.value.clone() {
        Some(value) => Request::RequestPut(pb::PutRequest {
            key,
            value,
            ..Default::default()
        }),
        None => Request::RequestDeleteRange(pb::DeleteRangeRequest {
            key,
            ..Default::default()
        }),
    };
    pb::RequestOp {
        request: Some(request),
    }
}

/// Records sort by revision.
fn key_start(revision: i64) -> String {
    format!("{RECORDS}{revision:019}")
}

fn key_end(id: u64) -> String {
    format!("-{id:016x}")
}

impl State {
    fn push_records(&self) -> impl Iterator<Item = &Record> {
        self.records(&KeyRange::prefix(RECORDS.into()))
    }

    /// The revision at which this push was made, if it has been.
    pub fn revision_of_push(&self, id: u64, base_revision: i64) -> Option<Revision> {
        let (_, end) = KeyRange::prefix(RECORDS.into()).into_wire();
        let (later, key_end) = (
            KeyRange::new(key_start(base_revision).into(), end),
            key_end(id),
        );
        let record = (self.records(&later)).find(|it| it.key().ends_with(key_end.as_bytes()));
        record.map(Record::create_revision)
    }

    /// Replies as a transaction does, whose condition is that the push's base still holds.
    pub(crate) fn push(
        &mut self,
        caller: &Caller,
        push: &Push,
        terms: Terms,
        out: Output,
    ) -> Result<Reply, Status> {
        self.auth.authorize_push(caller, push)?;
        self.effort.keys +=
            self.count(&push.range()) + self.count(&KeyRange::prefix(RECORDS.into()));
        if !self.is_base_of(push) {
            let nothing = Plan {
                succeeded: false,
                steps: Vec::new(),
            };
            return Ok(Writer::new(self, out).txn(&nothing));
        }
        let mut txn = push.txn();
        txn.success
            .push(operation(&self.record_of(caller, push, terms)?));
        let plan = self.plan(&Caller::Server, &txn, &mut 0)?;
        let (puts, deletions) = (plan.puts(), Deletions::of(plan.deleted_ranges()));
        self.admit_puts(caller, &puts, &deletions, terms, &out)?;
        self.effort.kept_bytes += push.copied_bytes(self);
        Ok(Writer::new(self, out).txn(&plan))
    }

    fn is_base_of(&self, push: &Push) -> bool {
        let request = &push.request;
        let is_leased = |record: &Record| record.lease().0 != 0;
        let unchanged = (self.records(&push.range()).filter(|it| !is_leased(it)))
            .try_fold(0, |keys, it| {
                (it.mod_revision().0 <= request.base_revision).then_some(keys + 1)
            });
        unchanged == Some(request.base_keys)
            && !(request.edits.iter()).any(|edit| self.get(&edit.key).is_some_and(is_leased))
            && (self.revision_of_push(request.id, request.base_revision)).is_none()
    }

    fn record_of(&self, caller: &Caller, push: &Push, terms: Terms) -> Result<Edit, Status> {
        let (request, revision) = (&push.request, self.revision.next().0);
        let old = request.edits.iter().map(|edit| self.get(&edit.key));
        require(push.old_bytes(self) <= MOST_BYTES, TOO_LARGE)?;
        let change = |(edit, old): (&Edit, Option<&Record>)| PushChange {
            key: edit.key.clone(),
            before: old.map(|it| Bytes::copy_from_slice(it.value())),
            after: edit.value.clone(),
        };
        let record = PushRecord {
            revision,
            time: push.time,
            user: match caller {
                Caller::Token { user, .. } | Caller::Certificate { user } => user.to_string(),
                Caller::Anonymous | Caller::Server => String::new(),
            },
            message: request.message.clone(),
            prefix: request.prefix.clone(),
            changes: request.edits.iter().zip(old).map(change).collect(),
        };
        let kept: usize = self.push_records().map(Record::value_len).sum();
        let bytes = (kept + record.encoded_len()) as u64;
        require(
            terms.quota_bytes == 0 || bytes <= terms.quota_bytes / PART_OF_QUOTA,
            RECORDS_FULL,
        )?;
        Ok(Edit {
            key: (key_start(revision) + &key_end(request.id)).into(),
            value: Some(record.encode_to_vec().into()),
        })
    }

    /// One page, without its header. It may block on the disk.
    pub fn push_log(
        &self,
        caller: &Caller,
        request: &PushLogRequest,
        past: &dyn Past,
    ) -> Result<PushLogResponse, Status> {
        (self.auth).may_read(caller, &KeyRange::prefix(request.prefix.clone()))?;
        let is_wanted =
            |it: &&Record| request.through == 0 || it.create_revision().0 <= request.through;
        let mut records: Vec<_> = self.push_records().filter(is_wanted).collect();
        records.sort_by_key(|record| record.create_revision());
        let (mut page, mut read_bytes) = (PushLogResponse::default(), 0);
        for &record in records.iter().rev() {
            let has_enough = request.limit > 0 && page.pushes.len() >= request.limit as usize;
            if has_enough || read_bytes >= PAGE_BYTES {
                page.next = record.create_revision().0;
                break;
            }
            read_bytes += record.value_len();
            if record.is_cold() {
                past.load(std::slice::from_ref(record))?;
            }
            page.pushes.extend(part_of_push(record, request));
        }
        Ok(page)
    }
}

/// `None` if the push changed nothing under the prefix, or the key is not as the state wrote it.
fn part_of_push(record: &Record, request: &PushLogRequest) -> Option<PushRecord> {
    let mut push = PushRecord::decode(record.value()).ok()?;
    (push.changes).retain(|change| change.key.starts_with(&request.prefix));
    if !request.with_values {
        let values = (push.changes.iter_mut()).flat_map(|it| [&mut it.before, &mut it.after]);
        values.flatten().for_each(|value| *value = Bytes::new());
    }
    let is_genuine = push.revision == record.mod_revision().0 && record.version() == 1;
    (is_genuine && !push.changes.is_empty()).then_some(push)
}
