//! The state as a series of chunks that decode independently.
//!
//! | First byte | Chunk | Then |
//! |---|---|---|
//! | 1 | head, first and once | protobuf: revisions, clock, members, access rules, the state's hash |
//! | 2 | leases | protobuf: id, TTL and deadline of each |
//! | 3 | records, in key order | each one's length as a varint, then its encoding |
//! | 4 | changes, only in a delta of format 1 | the same, with tombstones |
//! | 5 | keys, in order, only in an index | see [`index`] |
//! | 6 | owners, only if there are any | protobuf: the Lock or Campaign call that owns each key |
//!
//! Decoding a chunk does all the work per record, down to packing the tree's leaves, so loading
//! scales with cores. Checksums are the file's business. The hash in the head catches what they
//! cannot: a chunk left out or repeated, or memory that went bad before it was written.

mod assembly;
mod index;
mod partial;

use std::sync::Arc;

use prost::{
    Message,
    encoding::{decode_varint, encode_varint, encoded_len_varint},
};
use tidewater_wire::{LeaseId, Revision, authpb, operatorpb::Limit, pb};

pub use self::{assembly::Assembly, index::IndexEncoder, partial::RulesMark};
use crate::{
    Record, State,
    auth::{AuthSettings, User},
    chosen, chronicle,
    keys::Totals,
    lease::Grace,
    queue::KeyOwner,
    repeats::{Repeat, Repeats},
    tenants::Grantee,
    tree::{Child, Tree},
};

/// Builds before format 3 read only version 1, those of format 3 only up to 2, and those before
/// format 7 only up to 3. A state is saved in the oldest version that can hold it.
const FORMAT_VERSION: u32 = 4;
/// A chunk of records ends with the one that passes this size.
const CHUNK_BYTES: usize = 1 << 20;
const LEASES_PER_CHUNK: usize = 32 << 10;
const OWNERS_PER_CHUNK: usize = 16 << 10;

const HEAD: u8 = 1;
const LEASES: u8 = 2;
const RECORDS: u8 = 3;
const CHANGES: u8 = 4;
const KEYS: u8 = 5;
const OWNERS: u8 = 6;

/// One decoded chunk, for [`State::from_chunks`].
pub struct Chunk(Decoded);

enum Decoded {
    Head(Box<Head>),
    Leases(LeaseList),
    Owners(OwnerList),
    Records(Stretch),
    Changes(Vec<Record>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointError {
    #[error("checkpoint is malformed: {0}")]
    Malformed(&'static str),
    #[error("checkpoint has state format {0}, and this version reads up to {FORMAT_VERSION}")]
    UnknownVersion(u32),
    #[error("checkpoint does not match the hash of the state that it was taken from")]
    HashMismatch,
}

use CheckpointError::Malformed;

#[derive(Message)]
#[prost(skip_debug)]
struct Head {
    #[prost(uint32, tag = "1")]
    version: u32,
    #[prost(fixed64, tag = "2")]
    hash: u64,
    #[prost(int64, tag = "3")]
    revision: i64,
    #[prost(int64, tag = "4")]
    compacted: i64,
    #[prost(uint64, tag = "5")]
    clock_ms: u64,
    #[prost(int64, tag = "6")]
    last_picked_lease: i64,
    #[prost(uint64, tag = "7")]
    grants_from_ms: u64,
    #[prost(message, repeated, tag = "8")]
    members: Vec<pb::Member>,
    #[prost(message, repeated, tag = "9")]
    alarms: Vec<pb::AlarmMember>,
    #[prost(message, required, tag = "10")]
    auth: AuthSettings,
    #[prost(message, repeated, tag = "11")]
    users: Vec<User>,
    #[prost(message, repeated, tag = "12")]
    roles: Vec<authpb::Role>,
    #[prost(int64, tag = "13")]
    skipped_from: i64,
    #[prost(int64, tag = "14")]
    skipped_to: i64,
    #[prost(int64, tag = "15")]
    epoch: i64,
    #[prost(int64, tag = "16")]
    longest_lock_ttl: i64,
    #[prost(message, optional, tag = "17")]
    chosen: Option<chosen::Saved>,
    #[prost(message, repeated, tag = "30")]
    limits: Vec<Limit>,
    #[prost(message, required, tag = "20")]
    chronicle: chronicle::Saved,
    #[prost(message, repeated, tag = "70")]
    quiet_spans: Vec<crate::QuietSpan>,
    #[prost(int64, tag = "40")]
    epoch_micros: i64,
    #[prost(int64, tag = "41")]
    skipped_earlier_from: i64,
    #[prost(int64, tag = "42")]
    skipped_earlier_to: i64,
    #[prost(uint64, tag = "43")]
    inherited_ttl_ms: u64,
    #[prost(string, repeated, tag = "44")]
    peer_urls: Vec<String>,
    #[prost(message, repeated, tag = "50")]
    certificates: Vec<crate::ShownCertificate>,
    #[prost(int64, optional, tag = "51")]
    last_empty_candidate: Option<i64>,
    #[prost(uint64, tag = "60")]
    read_only_switches: u64,
    #[prost(message, optional, tag = "61")]
    moving: Option<tidewater_wire::operatorpb::MoveState>,
    #[prost(message, optional, tag = "65")]
    grace: Option<Grace>,
    #[prost(message, repeated, tag = "66")]
    repeats: Vec<Repeat>,
}

#[derive(Message)]
struct LeaseList {
    #[prost(message, repeated, tag = "1")]
    leases: Vec<SavedLease>,
}

#[derive(Message)]
struct SavedLease {
    #[prost(sfixed64, tag = "1")]
    id: i64,
    #[prost(int64, tag = "2")]
    ttl: i64,
    #[prost(uint64, tag = "3")]
    deadline_ms: u64,
    #[prost(string, optional, tag = "4")]
    owner: Option<String>,
    #[prost(message, optional, tag = "5")]
    grantee: Option<Grantee>,
    #[prost(uint64, tag = "6")]
    heard_ms: u64,
    #[prost(bool, tag = "7")]
    is_punctual: bool,
    #[prost(uint64, tag = "8")]
    settled_ms: u64,
}

#[derive(Message)]
struct OwnerList {
    #[prost(message, repeated, tag = "1")]
    owners: Vec<KeyOwner>,
}

/// Adjacent records.
struct Stretch {
    first: Record,
    last: Record,
    leaves: Vec<Child>,
    totals: Totals,
    leased: Vec<Record>,
    has_stubs: bool,
}

impl Stretch {
    /// `None` unless there are some, and all are live.
    fn new(records: Vec<Record>) -> Option<Self> {
        let (mut totals, mut leased, mut has_stubs) = (Totals::default(), Vec::new(), false);
        for record in &records {
            if record.is_tombstone() {
                return None;
            }
            totals.add(record);
            leased.extend((record.lease().0 != 0).then(|| record.clone()));
            has_stubs |= record.is_cold();
        }
        Some(Self {
            first: records.first()?.clone(),
            last: records.last()?.clone(),
            leaves: Tree::pack(records),
            totals,
            leased,
            has_stubs,
        })
    }
}

impl State {
    /// Encodes this snapshot lazily, about 1 MiB at a time. Every value must be loaded.
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u8>> + Send + 'static {
        let (preface, tree) = (self.preface_chunks(), self.keys.tree);
        let mut position = 0;
        preface.chain(std::iter::from_fn(move || {
            let rest = tree.records(position..tree.len());
            encode_records(rest.inspect(|_| position += 1))
        }))
    }

    /// The size of each of [`State::into_chunks`], without copying any record.
    pub fn chunk_sizes(&self) -> impl Iterator<Item = usize> {
        let mut records = self.keys.tree.iter();
        let preface = self.preface_chunks().map(|chunk| chunk.len());
        preface.chain(std::iter::from_fn(move || fill_chunk(&mut records, |_| ())))
    }

    /// The head, the leases and the owners, which come before the records or the keys.
    pub fn preface_chunks(&self) -> impl Iterator<Item = Vec<u8>> + Send + use<> {
        let (head, leases) = (tagged(HEAD, &self.head()), self.leases.clone());
        let mut next_lease = Some(LeaseId(i64::MIN));
        let lease_chunks = std::iter::from_fn(move || {
            let mut rest = leases.starting_at(next_lease?);
            let saved = rest
                .by_ref()
                .take(LEASES_PER_CHUNK)
                .map(|(id, lease)| SavedLease {
                    id: id.0,
                    ttl: lease.ttl,
                    deadline_ms: lease.deadline_ms,
                    heard_ms: lease.habit.heard_ms.map_or(0, u64::from),
                    is_punctual: lease.habit.is_punctual,
                    settled_ms: lease.habit.settled_ms,
                    owner: leases.owners.of(id).map(ToString::to_string),
                    grantee: leases.grantees.of(id).cloned(),
                });
            let list = LeaseList {
                leases: saved.collect(),
            };
            next_lease = rest.next().map(|(id, _)| id);
            Some(tagged(LEASES, &list))
        });
        let key_owners = self.keys.owners.clone();
        let mut next_token = (!key_owners.is_empty()).then_some(i64::MIN);
        let owner_chunks = std::iter::from_fn(move || {
            let mut rest = key_owners.starting_at(next_token?);
            let owners = rest.by_ref().take(OWNERS_PER_CHUNK).copied().collect();
            next_token = rest.next().map(|owner| owner.token);
            Some(tagged(OWNERS, &OwnerList { owners }))
        });
        [head].into_iter().chain(lease_chunks).chain(owner_chunks)
    }

    /// Puts a state back together from its chunks, in the order in which they were made.
    pub fn from_chunks(chunks: impl IntoIterator<Item = Chunk>) -> Result<Self, CheckpointError> {
        let chunks: Vec<_> = chunks.into_iter().collect();
        if chunks.iter().any(Chunk::has_stubs) {
            return Err(Malformed("it lacks its values"));
        }
        Self::from_index(chunks)
    }

    /// Applies a delta of format 1 to its base. Its head and leases replace the base's.
    pub fn with_delta(
        self,
        chunks: impl IntoIterator<Item = Chunk>,
    ) -> Result<Self, CheckpointError> {
        let (mut keys, mut preface) = (self.keys, Vec::new());
        for chunk in chunks {
            let Decoded::Changes(records) = chunk.0 else {
                preface.push(chunk);
                continue;
            };
            for record in records {
                match record.is_tombstone() {
                    true => drop(keys.remove(record.key())),
                    false => drop(keys.put(record.key(), |_| record.clone())),
                }
            }
        }
        let records = Stretch::new(keys.tree.iter().cloned().collect());
        preface.extend(records.map(|records| Chunk(Decoded::Records(records))));
        Self::from_chunks(preface)
    }

    /// As [`State::from_chunks`], but chunks of keys are taken too, and give stubs.
    pub fn from_index(chunks: impl IntoIterator<Item = Chunk>) -> Result<Self, CheckpointError> {
        let mut chunks = chunks.into_iter();
        let mut assembly = Assembly::begin(chunks.next())?;
        chunks.try_for_each(|chunk| assembly.add(chunk))?;
        assembly.finish()
    }

    fn head(&self) -> Head {
        Head {
            version: if self.read_only_switches > 0
                || !self.repeats.is_empty()
                || self.leases.needs_format_7()
            {
                4
            } else if !self.keys.owners.is_empty() {
                3
            } else if self.needs_format_3() {
                2
            } else {
                1
            },
            epoch: self.epoch.0,
            longest_lock_ttl: self.longest_lock_ttl,
            chosen: self.chosen.save(),
            repeats: self.repeats.save(),
            hash: self.hash(),
            revision: self.revision.0,
            compacted: self.compacted.0,
            skipped_from: self.skipped.start.0,
            skipped_to: self.skipped.end.0,
            skipped_earlier_from: self.skipped_earlier.start.0,
            skipped_earlier_to: self.skipped_earlier.end.0,
            epoch_micros: self.epoch_micros,
            clock_ms: self.leases.clock_ms,
            grace: Some(self.leases.grace).filter(|grace| *grace != Grace::default()),
            last_picked_lease: self.leases.last_picked.0,
            grants_from_ms: self.grants_from_ms,
            inherited_ttl_ms: self.inherited_ttl_ms,
            read_only_switches: self.read_only_switches,
            moving: Some(self.moving).filter(|it| *it != Default::default()),
            members: self.members.to_vec(),
            peer_urls: self.peer_urls.clone(),
            certificates: self.certificates.0.to_vec(),
            last_empty_candidate: Some(self.empty_candidates.last().0),
            alarms: self.alarms.to_vec(),
            chronicle: self.chronicle.save(),
            quiet_spans: self.quiet_spans.save(),
            auth: self.auth.settings.clone(),
            users: self.auth.users().cloned().collect(),
            roles: self.auth.roles().cloned().collect(),
            limits: self.auth.limits().all().to_vec(),
        }
    }

    fn from_head(head: Head) -> Self {
        let mut state = Self {
            revision: Revision(head.revision),
            compacted: Revision(head.compacted),
            skipped: Revision(head.skipped_from)..Revision(head.skipped_to),
            skipped_earlier: Revision(head.skipped_earlier_from)..Revision(head.skipped_earlier_to),
            epoch_micros: head.epoch_micros,
            withdrawals_forgotten_at: Revision(head.revision),
            empty_candidates: crate::queue::EmptyCandidates::unknown_through(Revision(
                head.last_empty_candidate.unwrap_or(head.revision),
            )),
            epoch: Revision(head.epoch),
            longest_lock_ttl: head.longest_lock_ttl,
            chosen: head.chosen.map(Into::into).unwrap_or_default(),
            repeats: Repeats::load(head.repeats),
            grants_from_ms: head.grants_from_ms,
            inherited_ttl_ms: head.inherited_ttl_ms,
            read_only_switches: head.read_only_switches,
            moving: head.moving.unwrap_or_default(),
            members: Arc::new(head.members),
            peer_urls: head.peer_urls,
            certificates: crate::Certificates(Arc::new(head.certificates)),
            alarms: Arc::new(head.alarms),
            chronicle: head.chronicle.into(),
            quiet_spans: crate::QuietSpans::load(&head.quiet_spans),
            ..Self::default()
        };
        state.leases.clock_ms = head.clock_ms;
        state.leases.grace = head.grace.unwrap_or_default();
        state.leases.last_picked = LeaseId(head.last_picked_lease);
        state.auth.settings = head.auth;
        head.users
            .into_iter()
            .for_each(|user| state.auth.put_user(user));
        head.roles
            .into_iter()
            .for_each(|role| state.auth.put_role(role));
        state.auth.put_limits(head.limits);
        state
    }
}

impl Chunk {
    /// The state's revision, if this is the head.
    pub fn revision(&self) -> Option<Revision> {
        match &self.0 {
            Decoded::Head(head) => Some(Revision(head.revision)),
            _ => None,
        }
    }

    /// Its live records, in key order.
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        let leaves = match &self.0 {
            Decoded::Records(stretch) => &stretch.leaves[..],
            _ => &[],
        };
        leaves.iter().flat_map(Child::records)
    }

    pub fn has_stubs(&self) -> bool {
        matches!(&self.0, Decoded::Records(stretch) if stretch.has_stubs)
    }

    pub fn decode(chunk: &[u8]) -> Result<Self, CheckpointError> {
        let decoded = match chunk {
            [HEAD, rest @ ..] => {
                let head = Head::decode(rest).map_err(|_| Malformed("unreadable head"))?;
                if !(1..=FORMAT_VERSION).contains(&head.version) {
                    return Err(CheckpointError::UnknownVersion(head.version));
                }
                Decoded::Head(Box::new(head))
            }
            [LEASES, rest @ ..] => Decoded::Leases(
                LeaseList::decode(rest).map_err(|_| Malformed("unreadable leases"))?,
            ),
            [OWNERS, rest @ ..] => Decoded::Owners(
                OwnerList::decode(rest).map_err(|_| Malformed("unreadable owners"))?,
            ),
            [RECORDS, rest @ ..] => Decoded::Records(
                (decode_records(rest).and_then(Stretch::new))
                    .ok_or(Malformed("unreadable records"))?,
            ),
            [KEYS, rest @ ..] => Decoded::Records(
                (index::decode(rest).and_then(Stretch::new)).ok_or(Malformed("unreadable keys"))?,
            ),
            [CHANGES, rest @ ..] => {
                Decoded::Changes(decode_records(rest).ok_or(Malformed("unreadable changes"))?)
            }
            _ => return Err(Malformed("unknown kind of chunk")),
        };
        Ok(Self(decoded))
    }
}

fn tagged(kind: u8, message: &impl Message) -> Vec<u8> {
    let mut chunk = vec![kind];
    message.encode(&mut chunk).expect("a vector grows");
    chunk
}

/// Takes records until the chunk is full. `None` if there are none.
fn encode_records<'a>(records: impl Iterator<Item = &'a Record>) -> Option<Vec<u8>> {
    let mut records = records.peekable();
    records.peek()?;
    let mut chunk = Vec::with_capacity(CHUNK_BYTES + CHUNK_BYTES / 8);
    chunk.push(RECORDS);
    fill_chunk(records, |wire| {
        encode_varint(wire.len() as u64, &mut chunk);
        chunk.extend_from_slice(wire);
    });
    Some(chunk)
}

/// Gives `add` one chunk's records, and returns that chunk's size. `None` if there are none.
fn fill_chunk<'a>(
    records: impl Iterator<Item = &'a Record>,
    mut add: impl FnMut(&[u8]),
) -> Option<usize> {
    const KIND_BYTES: usize = 1;
    let mut size = KIND_BYTES;
    for wire in records.map(Record::wire) {
        add(wire);
        size += encoded_len_varint(wire.len() as u64) + wire.len();
        if size >= CHUNK_BYTES {
            break;
        }
    }
    (size > KIND_BYTES).then_some(size)
}

fn decode_records(mut rest: &[u8]) -> Option<Vec<Record>> {
    let mut records: Vec<Record> = Vec::new();
    while !rest.is_empty() {
        let len = usize::try_from(decode_varint(&mut rest).ok()?).ok()?;
        records.push(Record::from_wire(rest.split_off(..len)?).ok()?);
    }
    records
        .is_sorted_by(|a, b| a.key() < b.key())
        .then_some(records)
}
