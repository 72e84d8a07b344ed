//! Reading a cluster that is in read-only mode: a backup for its state, and a watch for its history.
//!
//! Together they give every version that etcd needs, each once:
//!
//! | A version that was made | Comes as |
//! |---|---|
//! | Before the compaction point, and is live | A record of the backup |
//! | Before it, and was replaced after it | An event's previous value |
//! | At the compaction point or later | An event |

use std::{
    io::{self, Read},
    pin::pin,
    time::Duration,
};

use bytes::{Buf, Bytes};
use futures_util::{Stream, StreamExt, stream::try_unfold};
use prost::Message;
use tidewater_client::{
    Changes, Client, Error as ClientError, Watch, WatchOptions, transport::Receiver,
};
use tidewater_node::BackupError;
use tidewater_state::State;
use tidewater_wire::{
    Code, KeyRange, Method, Revision, Status, errors,
    mvccpb::{Event, KeyValue, event::EventType},
    operatorpb::{ReadOnlyGetRequest, ReadOnlyResponse},
    pb,
};
use tokio::{runtime::Handle, sync::mpsc, time::timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Export, Exported, Target, snapshot::Snapshot};
use crate::{
    Error,
    progress::{Meter, Progress, Stage},
};

/// An export that breaks off is begun again, on whichever node then answers.
const ATTEMPTS: usize = 3;
/// A quiet watch is asked how far it has come, since the last revisions may have no change.
const ASK_FOR_PROGRESS_AFTER: Duration = Duration::from_millis(100);
/// Each has about 1 MiB, or one whole revision.
const REPLIES_AHEAD: usize = 8;
const SILENT: Status = Status::constant(Code::Unavailable, "the node stopped sending");

type Arrivals<T> = mpsc::Receiver<Result<T, ClientError>>;

struct Cluster<'a> {
    client: &'a Client,
    runtime: Handle,
    /// How long a node may send nothing.
    patience: Duration,
    progress: Progress<'a>,
}

/// A backup as it arrives. Each failure is an [`Error`] inside an [`io::Error`].
struct Download<'a> {
    progress: Progress<'a>,
    pieces: Arrivals<pb::SnapshotResponse>,
    piece: Bytes,
    received: u64,
}

/// The live versions from the compaction point on, less those that history has shown so far. A sum of
/// their hashes, which a lost or repeated event would keep from ending at zero.
#[derive(Default)]
struct Unexplained(u64);

/// Blocks, so call it from `spawn_blocking`. It gives up on a node that sends nothing for `patience`.
pub fn export_cluster(
    client: &Client,
    patience: Duration,
    target: Target,
    progress: Progress,
) -> Result<Exported, Error> {
    let cluster = Cluster {
        client,
        runtime: Handle::current(),
        patience,
        progress,
    };
    let switches = cluster.require_read_only()?;
    let mut attempts = 1..ATTEMPTS;
    let (export, state, unexplained) = loop {
        match cluster.read(target) {
            Err(Error::Cluster(ClientError::Unavailable(_))) if attempts.next().is_some() => {}
            outcome => break outcome?,
        }
    };
    if state.read_only_switches() == switches && unexplained.0 != 0 {
        return Err(Error::Unsafe(
            "the cluster's history does not lead to its keys: export from another node".into(),
        ));
    }
    let written = export.finish_keeping_sessions(&state, state.compact_revision(), progress)?;
    if cluster.require_read_only()? != switches || state.read_only_switches() != switches {
        return Err(Error::Unsafe(
            "`tidewater read-only` was run meanwhile, so perhaps the cluster took writes during \
             the export: run it again"
                .into(),
        ));
    }
    written.place()
}

impl Cluster<'_> {
    /// Returns the number of switches so far. Only root is answered.
    fn require_read_only(&self) -> Result<u64, Error> {
        let asking = (self.client).read(Method::ReadOnlyGet, &ReadOnlyGetRequest {});
        match self.runtime.block_on(asking) {
            Ok(ReadOnlyResponse {
                read_only: true,
                switches,
                ..
            }) => Ok(switches),
            Ok(_) => Err(Error::Unsafe(
                "the cluster takes writes, which the export would lack: run `tidewater read-only \
                 on` first. To rehearse, export a backup with --from"
                    .into(),
            )),
            Err(ClientError::Rejected(status)) if status.code == Code::Unimplemented => {
                Err(Error::WrongKind(
                    "this server has no read-only mode: it needs Tidewater 0.6 or later",
                ))
            }
            Err(ClientError::Rejected(status)) if status.is(&errors::PERMISSION_DENIED) => Err(
                Error::WrongKind("permission denied: it takes the root role"),
            ),
            Err(error) => Err(error.into()),
        }
    }

    /// The node sends the backup and the history from different threads, so both are taken at once.
    fn read(&self, target: Target) -> Result<(Export, State, Unexplained), Error> {
        let (mut export, mut unexplained) = (Export::begin(target)?, Unexplained::default());
        let asking = (self.client).replies(Method::Snapshot, &pb::SnapshotRequest {});
        let (replies, patience) = (self.runtime.block_on(asking)?, self.patience);
        let download = Download {
            progress: self.progress,
            pieces: self.read_ahead(try_unfold(replies, move |it| next_piece(it, patience))),
            piece: Bytes::new(),
            received: 0,
        };
        let mut history = None;
        let read = export.read(download, State::is_unclaimed, |snapshot, state, record| {
            let history = match &mut history {
                Some(history) => history,
                None => history.insert(self.open_history(state)?),
            };
            if let Ok(changes) = history.try_recv() {
                copy_changes(changes?, state, snapshot, &mut unexplained)?;
            }
            if record.mod_revision() < state.compact_revision() {
                return snapshot.put_record(record);
            }
            unexplained.add(record.key(), record.mod_revision());
            Ok(())
        });
        let (_, state) = read.map_err(|error| match error {
            Error::Backup(BackupError::Io(error)) => error.downcast().unwrap_or_else(Error::Io),
            error => error,
        })?;
        let mut history = history.map_or_else(|| self.open_history(&state), Ok)?;
        let total = changed_revisions(&state, state.oldest_start().max(Revision(1)).previous());
        while let Some(changes) = history.blocking_recv().transpose()? {
            let done = total.saturating_sub(changed_revisions(&state, changes.through));
            Meter::new(self.progress, Stage::History, total).advance(done as usize)?;
            copy_changes(changes, &state, &mut export.snapshot, &mut unexplained)?;
        }
        Ok((export, state, unexplained))
    }

    fn open_history(&self, state: &State) -> Result<Arrivals<Changes>, Error> {
        let options = WatchOptions {
            from: Some(state.oldest_start()),
            previous_values: true,
        };
        let opening = (self.client).watch_unlimited(KeyRange::From(Bytes::new()), options);
        let watch = self.runtime.block_on(opening)?;
        let (last, patience) = (state.revision(), self.patience);
        Ok(self.read_ahead(try_unfold(watch, move |it| {
            next_changes(it, last, patience)
        })))
    }

    /// The client's window holds about one reply, so the node would otherwise rest while this thread works.
    fn read_ahead<T: Send + 'static>(
        &self,
        replies: impl Stream<Item = Result<T, ClientError>> + Send + 'static,
    ) -> Arrivals<T> {
        let (sender, arrivals) = mpsc::channel(REPLIES_AHEAD);
        self.runtime.spawn(async move {
            let mut replies = pin!(replies);
            while let Some(reply) = replies.next().await
                && sender.send(reply).await.is_ok()
            {}
        });
        arrivals
    }
}

async fn next_piece(
    mut replies: Receiver,
    patience: Duration,
) -> Result<Option<(pb::SnapshotResponse, Receiver)>, ClientError> {
    match timeout(patience, replies.next())
        .await
        .unwrap_or(Err(SILENT))
    {
        Ok(piece) => Ok(piece.map(|piece| (piece, replies))),
        Err(status) if status.code == Code::Unavailable => Err(ClientError::Unavailable(status)),
        Err(status) => Err(ClientError::Rejected(status)),
    }
}

async fn next_changes(
    mut watch: Watch,
    last: Revision,
    patience: Duration,
) -> Result<Option<(Changes, Watch)>, ClientError> {
    if watch.through() >= last {
        return Ok(None);
    }
    for _ in 0..=patience.as_millis() / ASK_FOR_PROGRESS_AFTER.as_millis() {
        match timeout(ASK_FOR_PROGRESS_AFTER, watch.next()).await {
            Ok(changes) => return Ok(Some((changes?, watch))),
            Err(_) => watch.ask_for_progress(),
        }
    }
    Err(ClientError::Unavailable(SILENT))
}

/// How many revisions after `after` were not skipped.
fn changed_revisions(state: &State, after: Revision) -> u64 {
    let since = |revision: Revision| (revision.0 - after.0).max(0).unsigned_abs();
    let skipped = state.skipped().into_iter();
    since(state.revision())
        - skipped
            .map(|(from, to)| since(to) - since(from))
            .sum::<u64>()
}

fn copy_changes(
    changes: Changes,
    state: &State,
    snapshot: &mut Snapshot,
    unexplained: &mut Unexplained,
) -> Result<(), Error> {
    (changes.events.into_iter()).try_for_each(|it| copy_event(it, state, snapshot, unexplained))
}

fn copy_event(
    event: Event,
    state: &State,
    snapshot: &mut Snapshot,
    unexplained: &mut Unexplained,
) -> Result<(), Error> {
    let is_deletion = event.r#type() == EventType::Delete;
    let kv = event.kv.unwrap_or_default();
    let revision = Revision(kv.mod_revision);
    if revision > state.revision() {
        return Ok(());
    }
    let put = |snapshot: &mut Snapshot, kv: &KeyValue| {
        snapshot.put(Revision(kv.mod_revision), &kv.encode_to_vec())
    };
    match &event.prev_kv {
        Some(prev) if prev.mod_revision < state.compact_revision().0 => put(snapshot, prev)?,
        Some(prev) => unexplained.add(&prev.key, Revision(prev.mod_revision)),
        None => {}
    }
    // An import or a takeover creates leased keys again without deleting them. etcd would give the next
    // put the old creation revision, and so a token that has ended.
    if is_deletion || (kv.version == 1 && event.prev_kv.is_some()) {
        snapshot.delete(revision, kv.key.clone())?;
    }
    if !is_deletion {
        unexplained.subtract(&kv.key, revision);
        put(snapshot, &kv)?;
    }
    Ok(())
}

impl Unexplained {
    fn add(&mut self, key: &[u8], revision: Revision) {
        self.0 = (self.0).wrapping_add(xxh3_64_with_seed(key, revision.0.cast_unsigned()));
    }

    fn subtract(&mut self, key: &[u8], revision: Revision) {
        self.0 = (self.0).wrapping_sub(xxh3_64_with_seed(key, revision.0.cast_unsigned()));
    }
}

impl Download<'_> {
    fn receive(&mut self) -> Result<(), Error> {
        let reply = self.pieces.blocking_recv().transpose()?.unwrap_or_default();
        self.received += reply.blob.len() as u64;
        self.piece = reply.blob;
        let total = self.received + reply.remaining_bytes;
        Meter::new(self.progress, Stage::Reading, total).advance(self.received as usize)
    }
}

impl Read for Download<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() {
            self.receive().map_err(io::Error::other)?;
        }
        let len = buffer.len().min(self.piece.len());
        self.piece.copy_to_slice(&mut buffer[..len]);
        Ok(len)
    }
}
