//! The messages of a takeover, and the file in which a survivor records its part.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use prost::Message;
use tidewater_consensus::Membership;
use tidewater_state::{Inheritance, RevisionClock};
use tidewater_storage::{Disk, StorageError, read_small_file, write_small_file};
use tidewater_wire::{Ancestry, ClusterId, Generation, Revision};

use crate::{
    Fatal,
    machine::{
        Disks,
        protocol::calls::{Call, Question, ask},
    },
};

const FILE: &str = "takeover";
/// No peer knows this node's phase, so only a second copy can make up for damage. It is written first,
/// and so is never behind.
const SPARE_FILE: &str = "takeover-spare";

/// One survivor, and how far its log went when it was inspected.
#[derive(Clone, PartialEq, Message)]
pub struct Survivor {
    /// Its member id, which it keeps in the successor.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(uint64, tag = "4")]
    pub last_term: u64,
    #[prost(uint64, tag = "5")]
    pub last_index: u64,
    /// The last applied entry, which is known to be committed.
    #[prost(uint64, tag = "6")]
    pub applied_term: u64,
    #[prost(uint64, tag = "7")]
    pub applied_index: u64,
    /// The revision after that entry.
    #[prost(int64, tag = "8")]
    pub revision: i64,
    /// How many revisions an earlier `--min-revision` has put the cluster ahead of the revision clock.
    #[prost(int64, tag = "9")]
    pub revision_lead: i64,
    /// Also among the grants that it has logged, and not applied.
    #[prost(int64, tag = "10")]
    pub longest_ttl_seconds: i64,
    /// Whether it has the checkpoint that its log follows.
    #[prost(bool, tag = "11")]
    pub can_found: bool,
    #[prost(bool, tag = "12")]
    pub has_all_history: bool,
    /// The Raft ids under which its folders have run in the old cluster.
    #[prost(fixed64, repeated, tag = "13")]
    pub incarnations: Vec<u64>,
    /// What is left of the old cluster's own hold.
    #[prost(uint64, tag = "15")]
    pub grants_held_millis: u64,
}

impl Survivor {
    fn inheritance(&self) -> Inheritance {
        Inheritance {
            reached: Revision(self.revision),
            lead: self.revision_lead,
            longest_ttl_seconds: self.longest_ttl_seconds,
            grants_held: Duration::from_millis(self.grants_held_millis),
        }
    }
}

/// What the `survivors` know together.
pub(super) fn inheritance<'a>(survivors: impl IntoIterator<Item = &'a Survivor>) -> Inheritance {
    (survivors.into_iter().map(Survivor::inheritance))
        .fold(Inheritance::default(), Inheritance::merge)
}

/// Everything that a takeover decides.
#[derive(Clone, PartialEq, Message)]
pub struct Plan {
    /// The successor's cluster id, which also identifies the plan.
    #[prost(fixed64, tag = "1")]
    pub cluster: u64,
    #[prost(fixed64, tag = "2")]
    pub predecessor: u64,
    /// See [`Generation`].
    #[prost(fixed64, tag = "3")]
    pub origin: u64,
    #[prost(uint64, tag = "4")]
    pub epoch_micros: u64,
    /// The id of the survivor with the best log.
    #[prost(fixed64, tag = "5")]
    pub founder: u64,
    /// The successor's members, the founder included.
    #[prost(message, repeated, tag = "6")]
    pub survivors: Vec<Survivor>,
    /// The revision to which the successor jumps.
    #[prost(int64, tag = "7")]
    pub first_revision: i64,
    #[prost(uint64, tag = "8")]
    pub hold_grants_millis: u64,
    /// The peer URLs of the members that this takeover, or an earlier one, left behind.
    #[prost(string, repeated, tag = "9")]
    pub lost_urls: Vec<String>,
    /// Whether it is known from the start to be a rehearsal, so that the lost members are not called.
    #[prost(bool, tag = "10")]
    pub is_rehearsal: bool,
    /// Whether the operator has said that it is no rehearsal, so that no evidence may overrule that.
    #[prost(bool, tag = "11")]
    pub is_declared_real: bool,
    /// The clusters from which real takeovers had led to the predecessor. The successor inherits their archive.
    #[prost(fixed64, repeated, tag = "12")]
    pub earlier_predecessors: Vec<u64>,
    /// Whether the founder has history to [borrow](super::lending) when all have pledged.
    #[prost(bool, tag = "13")]
    pub lends_once_pledged: bool,
}

impl Plan {
    /// What the lost members are told: the plan, without what they do not need. They look for the
    /// founder's original only if it is listed. A rehearsal tells them nothing.
    pub(super) fn notice(&self) -> Option<Self> {
        let mut notice = self.clone();
        (notice.survivors).retain(|it| it.id == self.founder && !self.is_declared_real);
        (!self.is_rehearsal).then_some(notice)
    }

    /// The encoded notice of a restore, which has no founder.
    pub(crate) fn notice_of_restore(
        cluster: ClusterId,
        ancestry: Ancestry,
        lost_urls: Vec<String>,
    ) -> Bytes {
        let notice = Self {
            cluster: cluster.0,
            predecessor: ancestry.predecessor.0,
            origin: ancestry.generation.origin.0,
            epoch_micros: ancestry.generation.epoch_micros,
            lost_urls,
            ..Self::default()
        };
        notice.encode_to_vec().into()
    }

    /// The [notice](Self::notice) that a cluster was founded with.
    pub(crate) fn notice_in(membership: &Membership) -> Option<Self> {
        Self::decode(membership.notice.clone())
            .ok()
            .filter(|it| it.cluster != 0)
    }

    pub fn successor(&self) -> ClusterId {
        ClusterId(self.cluster)
    }

    pub(super) fn generation(&self) -> Generation {
        Generation {
            epoch_micros: self.epoch_micros,
            origin: ClusterId(self.origin),
        }
    }

    /// When the takeover began, since 1970.
    pub(super) fn epoch(&self) -> Duration {
        Duration::from_micros(self.epoch_micros)
    }

    /// What a plan that replaces this one must allow for, since its successor may have served out of sight.
    pub(super) fn bequest(&self) -> Inheritance {
        let clock = RevisionClock::after(inheritance(&self.survivors).reached);
        Inheritance {
            lead: self.first_revision - clock.revision_at(self.epoch()).0,
            grants_held: self.hold(),
            ..Inheritance::default()
        }
    }

    /// How long the successor grants nothing.
    pub fn hold(&self) -> Duration {
        Duration::from_millis(self.hold_grants_millis)
    }

    pub(super) fn peer_urls(&self) -> impl Iterator<Item = &String> {
        self.survivors.iter().flat_map(|it| &it.peer_urls)
    }
}

/// How far a survivor has come. The work that follows each phase can be repeated after a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub(super) enum Phase {
    /// It has left the old cluster, and its files are unchanged.
    Pledged = 0,
    /// The founder has been told to found the successor.
    Committed = 1,
    /// The founder has the successor's checkpoint in the staging folder.
    Staged = 2,
    /// The founder has removed the old cluster's files that these replace.
    Cleared = 3,
    /// Another survivor has seen the successor lead, and is setting its old files aside.
    Joining = 4,
    Done = 5,
    /// The founder has found the old cluster back before the successor served, and never starts again.
    Cancelled = 6,
    /// The founder's folders are the successor's, and it has yet to [open](super::opening).
    Converted = 7,
    /// A [stranded](super::stranded) survivor is setting the successor's files aside.
    Leaving = 8,
    /// It is putting its old files back, and is then pledged again.
    Returning = 9,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Record {
    #[prost(message, required, tag = "1")]
    pub plan: Plan,
    #[prost(enumeration = "Phase", tag = "2")]
    pub phase: i32,
    /// This survivor when it first pledged itself.
    #[prost(message, required, tag = "3")]
    pub own: Survivor,
    /// Its encoded description at that time.
    #[prost(bytes, tag = "4")]
    pub description: Vec<u8>,
    /// Where the founder's history segments ended when the plan was committed.
    #[prost(int64, tag = "5")]
    pub sealed_revision: i64,
    /// Where builds before format 6 saved what is now `Identity::is_found_to_be_rehearsal`.
    #[prost(bool, tag = "6")]
    pub is_rehearsal: bool,
    /// Whether the founder saw life in the old cluster after its last [`Action::Commit`].
    #[prost(bool, tag = "7")]
    pub is_suspended: bool,
}

impl Record {
    pub fn load(data: &Arc<dyn Disk>) -> Result<Option<Self>, Fatal> {
        match Self::read(data, FILE) {
            Err(damage @ Fatal::Storage(StorageError::Damaged { .. })) => {
                (Self::read(data, SPARE_FILE).ok().flatten().map(Some)).ok_or(damage)
            }
            loaded => loaded,
        }
    }

    fn read(data: &Arc<dyn Disk>, file: &str) -> Result<Option<Self>, Fatal> {
        let decode = |bytes: &[u8]| Self::decode(bytes).map_err(|it| Fatal::unreadable(file, it));
        read_small_file(data, file)?
            .as_deref()
            .map(decode)
            .transpose()
    }

    /// Puts both copies on the device, and mends a damaged one if there is room. The folder may have
    /// just been copied, or the last process killed before it synced a name.
    pub fn make_durable(&self, data: &Arc<dyn Disk>) -> Result<(), StorageError> {
        for file in [SPARE_FILE, FILE] {
            let outcome = match Self::read(data, file) {
                Ok(Some(found)) if found == *self => data.open(file)?.sync(),
                _ => write_small_file(data, file, &self.encode_to_vec()),
            };
            match outcome {
                Ok(()) | Err(StorageError::Full(_)) => {}
                failure => return failure,
            }
        }
        data.sync_folder()
    }

    pub fn load_existing(data: &Arc<dyn Disk>) -> Result<Self, Fatal> {
        Self::load(data)?.ok_or_else(|| StorageError::NotFound(FILE.into()).into())
    }

    pub fn save(&self, data: &Arc<dyn Disk>) -> Result<(), StorageError> {
        write_small_file(data, SPARE_FILE, &self.encode_to_vec())?;
        write_small_file(data, FILE, &self.encode_to_vec())
    }

    /// Saves the record with its next phase.
    pub fn advance(&mut self, phase: Phase, data: &Arc<dyn Disk>) -> Result<(), StorageError> {
        self.set_phase(phase);
        self.save(data)?;
        tracing::info!(cluster = %self.plan.successor(), ?phase, "taking over");
        Ok(())
    }

    pub fn remove(data: &Arc<dyn Disk>) -> Result<(), StorageError> {
        match data.remove(SPARE_FILE) {
            Ok(()) | Err(StorageError::NotFound(_)) => data.remove(FILE)?,
            failure => return failure,
        }
        data.sync_folder()
    }

    pub fn is_founder(&self) -> bool {
        self.plan.founder == self.own.id
    }
}

/// Whether the node has, or has had, a part in a takeover.
pub(crate) fn has_record(disks: &Disks) -> Result<bool, StorageError> {
    let files = disks.data.list()?;
    Ok(files.iter().any(|it| it == FILE || it == SPARE_FILE))
}

/// A node's answer to every [`TakeoverCall`] that it accepts. Tag 6 is retired.
#[derive(Clone, Message)]
pub(super) struct Report {
    #[prost(message, required, tag = "1")]
    pub survivor: Survivor,
    #[prost(bytes, tag = "2")]
    pub description: Vec<u8>,
    /// Of the last takeover in which it had a part.
    #[prost(message, optional, tag = "3")]
    pub record: Option<Record>,
    /// In answer to [`Action::Supersede`]: the plan's founder still runs in the old cluster.
    #[prost(bool, tag = "4")]
    pub is_rehearsal: bool,
    /// Whether this process of the founder has had its [`Action::Commit`], and is at work on it.
    #[prost(bool, tag = "5")]
    pub is_converting: bool,
    /// The newest format that its build knows. Zero before format 6.
    #[prost(uint32, tag = "7")]
    pub newest_format: u32,
    /// See [`stranded`](super::stranded).
    #[prost(bool, tag = "8")]
    pub is_stranded: bool,
    // 0.5.0 uses tags 9 and 10.
}

#[derive(Clone, Message)]
pub(crate) struct TakeoverCall {
    /// `None` only asks for the report.
    #[prost(oneof = "Action", tags = "1, 2, 3, 4, 5")]
    pub(super) action: Option<Action>,
}

impl TakeoverCall {
    pub(crate) fn announces_a_successor(&self) -> bool {
        matches!(self.action, Some(Action::Supersede(_)))
    }
}

#[derive(Clone, prost::Oneof)]
pub(super) enum Action {
    #[prost(message, tag = "1")]
    Pledge(Pledge),
    /// Tells the founder to found the cluster with this id. It holds only for the process that gets it.
    #[prost(fixed64, tag = "2")]
    Commit(u64),
    /// Tells a lost member that this plan's successor runs.
    #[prost(message, tag = "3")]
    Supersede(Plan),
    /// Tells a member of a successor that has yet to serve not to wait for the survivor with this id.
    #[prost(fixed64, tag = "4")]
    LeaveOut(u64),
    /// Tells a stranded survivor to leave the successor with this id.
    #[prost(fixed64, tag = "5")]
    TurnBack(u64),
    // 0.5.0 uses tag 6.
}

#[derive(Clone, Message)]
pub(super) struct Pledge {
    #[prost(message, required, tag = "1")]
    pub plan: Plan,
    /// An earlier plan that the operator has abandoned.
    #[prost(fixed64, optional, tag = "2")]
    pub replaces: Option<u64>,
}

pub(super) fn send(call: &mut dyn Call, action: Option<Action>) -> io::Result<Report> {
    let answer = ask(call, Question::Takeover(Box::new(TakeoverCall { action })))?;
    Report::decode(answer).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use tidewater_storage::MemDisk;

    use super::*;

    #[test]
    fn either_copy_of_the_record_mends_the_other() {
        let memory = MemDisk::new();
        let (disk, mut record) = (memory.disk(), Record::default());
        record.advance(Phase::Done, &disk).unwrap();
        for file in [FILE, SPARE_FILE, FILE] {
            memory.damage(file, 0, 1);
            let found = Record::load(&disk).unwrap().unwrap();
            assert_eq!(found, record);
            found.make_durable(&disk).unwrap();
        }
        memory.damage(FILE, 0, 1);
        memory.damage(SPARE_FILE, 0, 1);
        assert!(Record::load(&disk).is_err());
    }
}
