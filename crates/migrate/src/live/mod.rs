//! Moving in from a running etcd. All of it is a client of both sides, and keeps nothing of its own.
//!
//! | Stage | etcd | Tidewater |
//! |---|---|---|
//! | Following | Serves | Copies. Refuses writes and renewals |
//! | | [Fenced](fence): answers reads and renewals, and ends no lease | Copies the rest |
//! | Sealed | Fenced, and then stopped | Has the same. Answers reads and renewals, and ends no lease |
//! | Open | Stopped, and fenced if it returns | Serves |
//!
//! So at most one side changes a key or ends a lease, and a session lasts wherever the move is interrupted.

mod comparison;
mod cut_over;
mod fence;
mod follower;
mod leases;
mod packing;
mod presence;
mod snapshot;

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use tidewater_client::{Client, Error as ClientError, transport::Endpoint};
use tidewater_wire::{
    ClusterId, Code, Method, Revision, errors,
    operatorpb::{
        MoveGetRequest, MoveResponse, MoveStage, MoveStepRequest, move_step_request::Step,
    },
    pb,
};

pub use comparison::Comparison;
pub use cut_over::{Allowance, CutOver, Forecast, Standing};

use crate::Error;

/// etcd 3.4 does not say when its users change.
const VERSIONS: [&str; 3] = ["3.5.", "3.6.", "3.7."];

/// The etcd that is being left.
pub struct Etcd {
    pub client: Client,
    /// The same without a login.
    pub anonymous: Client,
    /// One for each member.
    pub endpoints: Vec<Endpoint>,
}

/// A cluster, and the etcd that it follows.
pub struct Move<'a> {
    pub cluster: Client,
    pub etcd: Etcd,
    /// How long either side may send nothing.
    pub patience: Duration,
    pub tell: &'a dyn Fn(News),
}

/// What an operator may want to hear of while a step goes on.
#[derive(Debug)]
pub enum News {
    Copied {
        revision: Revision,
        behind: i64,
    },
    Downloading {
        bytes: u64,
        total: u64,
    },
    Comparing {
        keys: u64,
        total: u64,
    },
    /// Something failed that may pass, and is tried again.
    Retrying(Error),
    Step(String),
}

/// Where the cluster stood at one moment.
struct Position(MoveResponse);

impl Position {
    fn stage(&self) -> MoveStage {
        self.0.state.unwrap_or_default().stage()
    }

    fn revision(&self) -> Revision {
        Revision(self.0.header.unwrap_or_default().revision)
    }

    fn etcd_cluster(&self) -> u64 {
        self.0.state.unwrap_or_default().etcd_cluster
    }

    fn rules_revision(&self) -> u64 {
        self.0.state.unwrap_or_default().rules_revision
    }
}

fn refusal(reason: impl Into<String>) -> Error {
    Error::Unsafe(reason.into())
}

fn fallen_behind() -> Error {
    refusal(format!(
        "etcd has compacted changes that the cluster lacks. {BEGIN_AGAIN}, and have etcd keep its \
         history for longer"
    ))
}

/// Names etcd as the side that failed.
fn of_etcd(error: ClientError) -> Error {
    match error.is(&errors::PERMISSION_DENIED) || error.is(&errors::USER_EMPTY) {
        true => Error::WrongKind("etcd: permission denied: a move takes the root role"),
        false => Error::Etcd(error),
    }
}

impl Etcd {
    async fn read<Reply: prost::Message + Default>(
        &self,
        method: Method,
        request: &impl prost::Message,
    ) -> Result<Reply, Error> {
        self.client.read(method, request).await.map_err(of_etcd)
    }

    /// A linearizable read of nothing.
    async fn header(&self) -> Result<pb::ResponseHeader, Error> {
        let reply: pb::RangeResponse = self.read(Method::Range, &count_of(&[0], &[], 0)).await?;
        Ok(reply.header.unwrap_or_default())
    }

    /// Checks the version, the rights and the endpoints. Returns the cluster's id.
    pub async fn check(&self) -> Result<ClusterId, Error> {
        let own: pb::StatusResponse = self.read(Method::Status, &pb::StatusRequest {}).await?;
        check_version(&own)?;
        let _: pb::AuthUserListResponse = self.read(Method::UserList, &()).await?;
        Ok(ClusterId(own.header.unwrap_or_default().cluster_id))
    }

    /// Only then can the endpoints show that etcd has stopped.
    async fn check_every_member_is_named(&self, cluster: u64) -> Result<(), Error> {
        let ask = |endpoint| (self.client).ask::<pb::StatusResponse>(endpoint, Method::Status, &());
        let (mut members, mut silent) = (BTreeSet::new(), 0);
        for status in join_all(self.endpoints.iter().map(ask)).await {
            let Ok(status) = status else {
                silent += 1;
                continue;
            };
            check_version(&status)?;
            let header = status.header.unwrap_or_default();
            if header.cluster_id != cluster {
                return Err(refusal("the URLs of --etcd lead to several clusters"));
            }
            members.insert(header.member_id);
        }
        let list: pb::MemberListResponse = self.read(Method::MemberList, &()).await?;
        let (all, answering) = (list.members.len(), members.len());
        match answering + silent >= all && 2 * answering > all {
            true => Ok(()),
            false => Err(refusal(format!(
                "etcd has {all} members, and --etcd reaches {answering}: give each member's own \
                 URL, so that the move can see it stop"
            ))),
        }
    }
}

fn check_version(status: &pb::StatusResponse) -> Result<(), Error> {
    if status.node.is_some() {
        return Err(refusal("--etcd leads to a Tidewater node, and not to etcd"));
    }
    match VERSIONS.iter().any(|it| status.version.starts_with(it)) {
        true => Ok(()),
        false => Err(refusal(format!(
            "this is etcd {}, and only 3.5 to 3.7 can be followed: upgrade it, or stop it and use \
             `tidewater import`",
            status.version.escape_debug()
        ))),
    }
}

fn count_of(key: &[u8], range_end: &[u8], revision: i64) -> pb::RangeRequest {
    pb::RangeRequest {
        key: key.to_vec().into(),
        range_end: range_end.to_vec().into(),
        revision,
        count_only: true,
        ..Default::default()
    }
}

impl Move<'_> {
    async fn position(&self) -> Result<Position, Error> {
        self.ask_position(false).await
    }

    async fn ask_position(&self, with_leases: bool) -> Result<Position, Error> {
        let request = MoveGetRequest { with_leases };
        match self
            .cluster
            .read(Method::MoveGet, &request)
            .await
            .map(Position)
        {
            Ok(at) if at.stage() == MoveStage::NotMoving => Err(Error::WrongKind(
                "this cluster follows no etcd: start with `tidewater move begin`",
            )),
            Err(ClientError::Rejected(status)) if status.code == Code::Unimplemented => {
                Err(Error::WrongKind(
                    "--endpoints must lead to Tidewater 0.6 or later, and --etcd to etcd",
                ))
            }
            Err(error) if error.is(&errors::PERMISSION_DENIED) => Err(Error::WrongKind(
                "permission denied: a move takes the root role",
            )),
            outcome => Ok(outcome?),
        }
    }

    /// Takes a step from where the cluster stood `at`.
    async fn step(&self, at: &Position, step: Step) -> Result<Position, Error> {
        let method = match step {
            Step::Changes(_) | Step::Leases(_) | Step::Compact(_) => Method::MoveCopy,
            Step::Rules(_) | Step::Seal(_) | Step::Enter(_) => Method::MoveStep,
        };
        let request = MoveStepRequest {
            etcd_cluster: at.etcd_cluster(),
            switches: at.0.switches,
            step: Some(step),
        };
        Ok(Position(
            self.cluster.write_repeatably(method, &request).await?,
        ))
    }

    /// Checks that the cluster, as it stood `at`, follows this etcd. Returns etcd's revision.
    async fn check_pair(&self, at: &Position) -> Result<Revision, Error> {
        let (found, wanted) = (self.etcd.check().await?, ClusterId(at.etcd_cluster()));
        if found != wanted {
            return Err(refusal(format!(
                "the cluster follows the etcd with the id {wanted}, and --etcd leads to {found}"
            )));
        }
        match Revision(self.etcd.header().await?.revision) {
            revision if revision < at.revision() => Err(refusal(format!(
                "etcd is at revision {revision}, and the cluster at {}: etcd was restored, or the \
                 snapshot was not its own. {BEGIN_AGAIN}",
                at.revision()
            ))),
            revision => Ok(revision),
        }
    }
}

const BEGIN_AGAIN: &str = "Delete the cluster's data, and start again with `tidewater move begin`";
