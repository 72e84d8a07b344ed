//! The backup file: one state, without its history.
//!
//! ```text
//! magic | version u32 | cluster u64 | seconds since 1970 u64 | term u64 | log index u64
//! first cluster of its line u64 | epoch of its restore in microseconds u64
//! (length u32 | a chunk of the state)... | 0 u32
//! zeros up to a multiple of 512 bytes | SHA-256 of everything before
//! ```
//!
//! Numbers are little-endian. The ending is that of an etcd snapshot, which `etcdctl snapshot
//! save` insists on. History is left out because a restore has to compact all of it anyway.
//! Version 1 has no term and no log index. Only version 3 has the second line, and it is written
//! only for a restored cluster, so that a build of format 3 reads the backups of any that it can run.

use std::{
    collections::BTreeSet,
    io::{self, BufReader, Read},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use aws_lc_rs::digest::{Context, SHA256, SHA256_OUTPUT_LEN};
use bytes::Bytes;
use tidewater_consensus::Position;
use tidewater_state::{CheckpointError, Chunk, State};
use tidewater_storage::RealDisk;
use tidewater_wire::{ClusterId, Generation, LogIndex, Term};

use crate::{
    NodeConfig, StartError,
    data_dir::refuse_unfinished,
    machine::{Disks, Image, salvage_what_is_intact, takeover::Plan},
};

/// How every backup starts.
pub const BACKUP_MAGIC: &[u8; 16] = b"Tidewater backup";
const VERSION: u32 = 3;
const VERSION_WITHOUT_GENERATION: u32 = 2;
const BLOCK_BYTES: u64 = 512;

/// A backup's bytes, encoded as they are asked for, about 1 MiB at a time.
pub struct Backup {
    header: Vec<u8>,
    state: State,
    chunks: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    /// `None` once the checksum has been handed out.
    tally: Option<Tally>,
}

/// Where a backup comes from.
#[derive(Clone, Copy, Debug)]
pub struct BackupHeader {
    pub cluster: ClusterId,
    pub generation: Generation,
    pub taken_at: SystemTime,
    /// The last log entry that it holds, unless it is of version 1. Of two backups of one cluster,
    /// the greater is the better. Revisions cannot tell, since a deposed leader's may count writes
    /// that never committed.
    pub position: Option<Position>,
}

/// A backup that has been read.
#[derive(Clone)]
pub struct BackupContents {
    pub header: BackupHeader,
    pub state: State,
}

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("the backup is damaged: {0}")]
    Damaged(String),
    #[error(
        "the backup has format version {0}, and this build reads up to {VERSION}: \
         use a newer Tidewater"
    )]
    NewerFormat(u32),
    #[error(transparent)]
    Io(io::Error),
}

/// The bytes so far.
struct Tally {
    hash: Context,
    len: u64,
}

struct Reader<R> {
    input: BufReader<R>,
    tally: Tally,
}

impl Backup {
    /// All that a stopped node's folders hold, and warnings for the operator. It may lack some of what
    /// they once held only with `accept_loss`. See [`salvage`](crate::machine::salvage).
    pub fn of_stopped_node(
        config: &NodeConfig,
        accept_loss: bool,
    ) -> Result<(Self, Vec<String>), StartError> {
        refuse_unfinished(&config.data_dir)?;
        let data = RealDisk::read_only(&config.data_dir)?;
        let disks = match config.separate_wal_dir().map(RealDisk::read_only) {
            Some(log) => Disks { data, log: log? },
            None => Disks::new(data)?,
        };
        let mut found = salvage_what_is_intact(disks)?;
        if !accept_loss {
            found = found.unless_lossy()?;
        }
        let lacks = |loss| format!("this backup lacks writes that the node once held: {loss}");
        let warnings = [found.loss.map(lacks), found.doubt.map(String::from)];
        let backup = Self::new(found.image, SystemTime::now());
        Ok((backup, warnings.into_iter().flatten().collect()))
    }

    pub fn new(Image { point, mut state }: Image, taken_at: SystemTime) -> Self {
        let seats = point.membership.members.values();
        let mut urls = BTreeSet::from_iter(seats.flat_map(|it| it.peer_urls.clone()));
        urls.extend(
            Plan::notice_in(&point.membership)
                .into_iter()
                .flat_map(|it| it.lost_urls),
        );
        state.set_peer_urls(urls.into_iter().collect());
        let first = Generation::of(point.cluster, None);
        let header = BackupHeader {
            cluster: point.cluster,
            generation: point.membership.ancestry.map_or(first, |it| it.generation),
            taken_at,
            position: Some(point.position),
        };
        Self::of(BackupContents { header, state })
    }

    pub fn of(BackupContents { header, mut state }: BackupContents) -> Self {
        // Or whoever has held a backup could sign tokens for the running cluster.
        state.forget_token_secret();
        let seconds = header
            .taken_at
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        let Position { term, index } = header.position.unwrap_or_default();
        let numbers = [header.cluster.0, seconds, term.0, index.0].map(u64::to_le_bytes);
        let is_restored = header.generation != Generation::of(header.cluster, None);
        let (version, generation) = match is_restored.then_some(header.generation) {
            Some(it) => (
                VERSION,
                [it.origin.0, it.epoch_micros]
                    .map(u64::to_le_bytes)
                    .concat(),
            ),
            None => (VERSION_WITHOUT_GENERATION, Vec::new()),
        };
        Self {
            header: [
                &BACKUP_MAGIC[..],
                &version.to_le_bytes(),
                numbers.as_flattened(),
                &generation,
            ]
            .concat(),
            chunks: Box::new(state.clone().into_chunks()),
            state,
            tally: Some(Tally::new()),
        }
    }

    /// The bytes of all pieces together. It looks at every key.
    pub fn size(&self) -> u64 {
        let chunks = self.state.chunk_sizes().chain([0]);
        let framed: usize = chunks.map(|size| size_of::<u32>() + size).sum();
        let body = (self.header.len() + framed) as u64;
        body.next_multiple_of(BLOCK_BYTES) + SHA256_OUTPUT_LEN as u64
    }
}

impl Iterator for Backup {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        let mut tally = self.tally.take()?;
        let chunk = self.chunks.next().unwrap_or_default();
        let len = u32::try_from(chunk.len()).expect("a chunk is far below 4 GiB");
        let header = if tally.len == 0 {
            &self.header[..]
        } else {
            &[]
        };
        let mut piece = [header, &len.to_le_bytes(), &chunk].concat();
        tally.add(&piece);
        if chunk.is_empty() {
            let padding = vec![0; tally.padding()];
            tally.add(&padding);
            piece.extend(padding);
            piece.extend(tally.hash.finish().as_ref());
        } else {
            self.tally = Some(tally);
        }
        Some(piece.into())
    }
}

/// Reads a whole backup, and checks both the file's checksum and the state's own hash.
pub fn read_backup(input: impl Read) -> Result<BackupContents, BackupError> {
    let mut backup = BackupChunks::open(input)?;
    let chunks: Vec<_> = backup.by_ref().collect::<Result<_, _>>()?;
    Ok(BackupContents {
        header: backup.header,
        state: State::from_chunks(chunks)?,
    })
}

/// A backup's chunks, read as they are asked for. The file's checksum is checked after the last.
pub struct BackupChunks<R> {
    pub header: BackupHeader,
    reader: Reader<R>,
}

impl<R: Read> BackupChunks<R> {
    pub fn open(input: R) -> Result<Self, BackupError> {
        let mut reader = Reader::new(input);
        let header = reader.header()?;
        Ok(Self { header, reader })
    }

    fn try_next(&mut self) -> Result<Option<Chunk>, BackupError> {
        let reader = &mut self.reader;
        if let len @ 1.. = u32::from_le_bytes(reader.array()?) {
            return Ok(Some(Chunk::decode(&reader.bytes(len as usize)?)?));
        }
        reader.bytes(reader.tally.padding())?;
        let checksum = reader.tally.hash.clone().finish();
        if reader.array::<SHA256_OUTPUT_LEN>()? != checksum.as_ref() {
            return Err(damaged("its contents do not match its checksum"));
        }
        if reader.input.read(&mut [0]).map_err(BackupError::Io)? > 0 {
            return Err(damaged("it goes on after its checksum"));
        }
        Ok(None)
    }
}

impl<R: Read> Iterator for BackupChunks<R> {
    type Item = Result<Chunk, BackupError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.try_next().transpose()
    }
}

impl BackupHeader {
    /// Reads the start of a backup, and checks nothing after it.
    pub fn read(input: impl Read) -> Result<Self, BackupError> {
        Reader::new(input).header()
    }
}

impl Tally {
    fn new() -> Self {
        Self {
            hash: Context::new(&SHA256),
            len: 0,
        }
    }

    fn add(&mut self, bytes: &[u8]) {
        self.hash.update(bytes);
        self.len += bytes.len() as u64;
    }

    fn padding(&self) -> usize {
        (self.len.next_multiple_of(BLOCK_BYTES) - self.len) as usize
    }
}

impl<R: Read> Reader<R> {
    fn new(input: R) -> Self {
        Self {
            input: BufReader::new(input),
            tally: Tally::new(),
        }
    }

    fn header(&mut self) -> Result<BackupHeader, BackupError> {
        if self.array()? != *BACKUP_MAGIC {
            return Err(damaged("it does not start as a backup does"));
        }
        let version = u32::from_le_bytes(self.array()?);
        if version > VERSION {
            return Err(BackupError::NewerFormat(version));
        }
        let mut number = || self.array().map(u64::from_le_bytes);
        let (cluster, since_1970) = (ClusterId(number()?), Duration::from_secs(number()?));
        let position = match version {
            ..=1 => None,
            _ => Some(Position {
                term: Term(number()?),
                index: LogIndex(number()?),
            }),
        };
        let generation = match version {
            ..=VERSION_WITHOUT_GENERATION => Generation::of(cluster, None),
            _ => Generation {
                origin: ClusterId(number()?),
                epoch_micros: number()?,
            },
        };
        Ok(BackupHeader {
            cluster,
            generation,
            taken_at: UNIX_EPOCH.checked_add(since_1970).unwrap_or(UNIX_EPOCH),
            position,
        })
    }

    /// Memory grows with what the file has, not with what a damaged length claims.
    fn bytes(&mut self, len: usize) -> Result<Vec<u8>, BackupError> {
        let mut bytes = Vec::with_capacity(len.min(2 << 20));
        let mut part = (&mut self.input).take(len as u64);
        if part.read_to_end(&mut bytes).map_err(BackupError::Io)? < len {
            return Err(damaged("it ends too soon"));
        }
        self.tally.add(&bytes);
        Ok(bytes)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], BackupError> {
        Ok(self.bytes(N)?.try_into().expect("that many were read"))
    }
}

impl From<CheckpointError> for BackupError {
    fn from(error: CheckpointError) -> Self {
        match error {
            CheckpointError::UnknownVersion(version) => Self::NewerFormat(version),
            _ => damaged(error),
        }
    }
}

fn damaged(reason: impl ToString) -> BackupError {
    BackupError::Damaged(reason.to_string())
}
