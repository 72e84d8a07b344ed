//! Why a node does not start, or stops.

use std::io;

use tidewater_storage::StorageError;
use tidewater_wire::{ClusterId, NodeId};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0}")]
    Config(String),
    #[error("cannot listen for peers on {url}: {error}")]
    Listen { url: String, error: io::Error },
    #[error("no peer at {urls} described a cluster to join: {reason}")]
    NoCluster { urls: String, reason: String },
    #[error(
        "cluster {cluster} has no member with the peer URLs {urls}: \
         run `etcdctl member add` first, or correct --initial-advertise-peer-urls"
    )]
    NotAMember { cluster: ClusterId, urls: String },
    #[error("{0} already holds data, which is never overwritten")]
    NotEmpty(String),
    #[error("{0} holds an unfinished restore or import: run that command again")]
    Unfinished(String),
    #[error("cannot start a thread: {0}")]
    Thread(#[from] io::Error),
    #[error(transparent)]
    Fatal(#[from] Fatal),
}

impl From<StorageError> for StartError {
    fn from(error: StorageError) -> Self {
        Self::Fatal(error.into())
    }
}

/// A reason to stop at once, because going on could give a wrong answer.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// A [`LogRepair`](crate::machine::LogRepair) can deal with it.
    #[error("{0}")]
    DamagedLog(StorageError),
    /// A [`Startup`](crate::machine::Startup) deals with it by asking the node's peers.
    #[error("the log ends before the data folder's record of it")]
    RolledBackLog,
    #[error(
        "{0}. This node is the only voter, so no peer can repair it: use `tidewater restore`, \
         with a backup or with what `tidewater backup --from-data-dir` can still save. If the \
         cluster has had other voters, start them first, and this node again"
    )]
    NoPeerToRepair(String),
    #[error("cannot read {what}: {reason}. A newer Tidewater may have written it")]
    Unreadable { what: String, reason: String },
    #[error(
        "this node's data has diverged from the cluster's, and may hold writes that the cluster has \
         lost. Save them with `tidewater backup --from-data-dir`, check this machine's memory and \
         disk, and start it with empty folders"
    )]
    Diverged,
    #[error(
        "another process has replaced this one as member {0}. Started again, it serves nothing \
         unless that one falls silent and the member's peer URL leads here"
    )]
    Replaced(NodeId),
    #[error(
        "the log belongs to another {0} than the data folder or the peers do, so check --wal-dir \
         and what is mounted there. To fetch everything from the peers, move both folders away"
    )]
    ForeignLog(&'static str),
    #[error("cannot update the restart note in --runtime-dir: {0}")]
    RestartNote(io::Error),
    #[error("member {0} has been removed from the cluster; its data folder can be deleted")]
    Removed(NodeId),
    #[error(
        "the data folder is from another cluster: most members have different data. To fetch \
         theirs, move it away, and any --wal-dir too"
    )]
    Foreign,
    #[error(
        "this node's cluster has been superseded by cluster {0}, which a takeover or a restore made \
         from it. Its data is kept, and may hold writes that the new cluster lacks: save them with \
         `tidewater backup --from-data-dir`. To join the new cluster, run `tidewater member add` \
         there, and start this node with empty folders. If the new cluster is a mistake, stop its \
         nodes, and start this one with --ignore-successor {0}"
    )]
    Superseded(ClusterId),
    #[error(
        "this replica's cluster has no leader, and has been superseded by cluster {0}, which was \
         restored from it and was found at a member's address. To follow that cluster, name its \
         members in --replica-of, and start this replica with empty folders"
    )]
    ReplicaSuperseded(ClusterId),
    #[error(
        "this folder was restored or imported on a member of cluster {0}, which was still running, \
         so it would serve other data beside that one. To rejoin that cluster, start with empty \
         folders. To replace it, stop all of its nodes, empty the folders, and restore or import again"
    )]
    RestoredBeside(ClusterId),
    #[error("this node is leaving its cluster, and restarts to take part in takeover {0}")]
    PledgedToTakeover(ClusterId),
    #[error(
        "--ignore-successor cannot take this node back: its folders already belong to cluster {0}. \
         To rejoin the old cluster, move its folders away"
    )]
    TakeoverIsCommitted(ClusterId),
    #[error(
        "takeover {0} is cancelled: the old cluster came back before the new one had served. \
         To rejoin the old cluster, move this node's folders away, and start the other \
         survivors once with --ignore-successor {0}"
    )]
    TakeoverIsCancelled(ClusterId),
    #[error(
        "takeover {0} is suspended, since the old cluster may be back. This node restarts, and waits \
         for `tidewater takeover`"
    )]
    TakeoverIsSuspended(ClusterId),
}

impl Fatal {
    pub(crate) fn unreadable(what: impl Into<String>, reason: impl ToString) -> Self {
        Self::Unreadable {
            what: what.into(),
            reason: reason.to_string(),
        }
    }
}
