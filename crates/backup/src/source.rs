//! The calls that an uploader makes to a cluster.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{
    StreamExt,
    stream::{self, LocalBoxStream},
};
use tidewater_client::{Client, Result};
use tidewater_wire::{
    Method,
    operatorpb::{ReadLogRequest, ReadLogResponse},
    pb,
};

/// The bytes of a backup file, in order.
pub type Pieces = LocalBoxStream<'static, anyhow::Result<Bytes>>;

pub struct NodeIdentity {
    pub id: u64,
    pub is_leader: bool,
}

/// A client of some nodes, real or simulated.
pub trait Source {
    fn read_log(&self, request: ReadLogRequest) -> impl Future<Output = Result<ReadLogResponse>>;

    /// The same client, with another limit on each call.
    fn with_timeout(&self, timeout: Duration) -> Self;

    fn snapshot(&self) -> impl Future<Output = Result<Pieces>>;

    /// Which node answers.
    fn identify(&self) -> impl Future<Output = Result<NodeIdentity>>;

    fn count_voters(&self) -> impl Future<Output = Result<usize>>;
}

impl Source for Client {
    async fn read_log(&self, request: ReadLogRequest) -> Result<ReadLogResponse> {
        self.read(Method::ReadLog, &request).await
    }

    fn with_timeout(&self, timeout: Duration) -> Self {
        Client::with_timeout(self, timeout)
    }

    async fn snapshot(&self) -> Result<Pieces> {
        let replies = self
            .replies(Method::Snapshot, &pb::SnapshotRequest {})
            .await?;
        let pieces = stream::try_unfold(replies, async |mut replies| {
            let reply = replies.next::<pb::SnapshotResponse>().await?;
            Ok(reply.map(|reply| (reply.blob, replies)))
        });
        Ok(pieces.boxed_local())
    }

    async fn identify(&self) -> Result<NodeIdentity> {
        let status: pb::StatusResponse = self.read(Method::Status, &pb::StatusRequest {}).await?;
        let id = status.header.unwrap_or_default().member_id;
        let is_leader = id == status.leader;
        Ok(NodeIdentity { id, is_leader })
    }

    async fn count_voters(&self) -> Result<usize> {
        let request = pb::MemberListRequest::default();
        let list: pb::MemberListResponse = self.read(Method::MemberList, &request).await?;
        Ok(list.members.iter().filter(|it| !it.is_learner).count())
    }
}
