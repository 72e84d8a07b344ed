//! Standing for election, in the client or through the server.

use bytes::Bytes;
use tidewater_wire::pb::compare::{CompareTarget, TargetUnion};
use tidewater_wire::pb::range_request::{SortOrder, SortTarget};
use tidewater_wire::pb::request_op::Request;
use tidewater_wire::{Code, KeyRange, Method, Status, electionpb, errors, pb};

use super::channel::Channel;
use super::instance::Instance;
use crate::evidence::{Stage, Win};
use crate::fleet::Campaign;
use crate::keys::Topic;
use crate::requests::{self, revision_of};

const NO_CANDIDATE: Status =
    Status::constant(Code::DataLoss, "a candidate's key both exists and does not");

/// Where a candidate stood at a revision.
pub(super) struct Place {
    pub token: i64,
    revision: i64,
    pub predecessor: Option<Bytes>,
}

impl Place {
    pub fn new(token: i64, revision: i64, ahead: pb::RangeResponse) -> Self {
        // A copy, since a slice would hold on to the connection's read buffer for the whole wait.
        let predecessor = ahead
            .kvs
            .first()
            .map(|older| Bytes::copy_from_slice(&older.key));
        Self {
            token,
            revision,
            predecessor,
        }
    }
}

impl Instance {
    /// The prefix of the candidates' keys.
    pub fn election(&self) -> Bytes {
        self.world
            .fleet
            .keys
            .start_of(Topic::Election(self.role.service))
    }

    pub fn is_candidate(&self) -> bool {
        self.role.service < self.world.fleet.shape.elections
    }

    /// The put of this candidate's key.
    pub fn claim(&self, lease: i64) -> pb::PutRequest {
        let key = [&self.election(), format!("{lease:x}").as_bytes()].concat();
        requests::put(key.into(), format!("{:016x}", self.role.id).into(), lease)
    }

    /// Returns once the instance leads, or at once if it is no candidate. Repeating it keeps the instance's place in line.
    pub async fn campaign(
        &self,
        channel: &Channel,
        wait_for_deletion: impl AsyncFn(Bytes, i64) -> Result<(), Status>,
        lease: i64,
        known: Option<Place>,
    ) -> Result<(), Status> {
        if !self.is_candidate() {
            self.reach(Stage::Entered);
            return Ok(());
        }
        if self.session().is_some_and(|session| session.win.is_some()) {
            return Ok(());
        }
        let prefix = self.election();
        let (token, revision) = match self.world.fleet.shape.campaign {
            Campaign::Recipe => {
                let place = match known {
                    Some(place) => place,
                    None => {
                        let token = self.enter(channel, self.claim(lease)).await?;
                        self.reach(Stage::Entered);
                        look(channel, &prefix, token).await?
                    }
                };
                let first = wait_for_turn(channel, wait_for_deletion, &prefix, place).await?;
                (first.token, Some(first.revision))
            }
            Campaign::Call => {
                // The call is silent until it wins. The coordinator moves this stage to when the
                // auditor saw the candidate's key.
                self.reach(Stage::Entered);
                let request = electionpb::CampaignRequest {
                    name: prefix.slice(..prefix.len() - 1),
                    lease,
                    value: self.claim(lease).value,
                };
                (self.call_campaign(channel, &request).await?, None)
            }
        };
        if let Some(mut session) = self.session() {
            session.win = Some(Win {
                at: self.world.clock.now(),
                token,
                revision,
            });
            self.count(|progress| progress.leaders += 1);
        }
        Ok(())
    }

    /// Returns the token.
    async fn call_campaign(
        &self,
        channel: &Channel,
        request: &electionpb::CampaignRequest,
    ) -> Result<i64, Status> {
        self.open_campaign.set(Some(self.world.clock.now()));
        let reply: Result<electionpb::CampaignResponse, _> =
            channel.call(Method::Campaign, request).await;
        // A refused call put no key. One that is told that its key has gone must not excuse that.
        let was_cut_off = reply.as_ref().is_err_and(|status| {
            !status.is(&errors::REFUSED) && !status.is(&errors::SESSION_EXPIRED)
        });
        if !was_cut_off {
            self.open_campaign.set(None);
        }
        Ok(reply?.leader.unwrap_or_default().rev)
    }

    /// Puts the candidate's key unless it is there, and returns the revision that created it.
    async fn enter(&self, channel: &Channel, put: pb::PutRequest) -> Result<i64, Status> {
        let transaction = unless_entered(None, put.clone());
        let reply: pb::TxnResponse = channel.call(Method::Txn, &transaction).await?;
        if reply.succeeded {
            let revision = revision_of(reply.header);
            self.acknowledge(&put, revision);
            return Ok(revision);
        }
        let existing = requests::reads_of(reply).flat_map(|read| read.kvs).next();
        Ok(existing.ok_or(NO_CANDIDATE)?.create_revision)
    }
}

/// Does `first` and puts the candidate's key, or reads that key if it is there.
pub(super) fn unless_entered(first: Option<Request>, claim: pb::PutRequest) -> pb::TxnRequest {
    let key = claim.key.clone();
    pb::TxnRequest {
        compare: vec![requests::equals(
            key.clone(),
            CompareTarget::Create,
            TargetUnion::CreateRevision(0),
        )],
        success: requests::operations(first.into_iter().chain([Request::RequestPut(claim)])),
        failure: requests::operations([Request::RequestRange(requests::get(KeyRange::Key(key)))]),
    }
}

pub(super) fn youngest(prefix: Bytes) -> pb::RangeRequest {
    pb::RangeRequest {
        sort_target: SortTarget::Create.into(),
        sort_order: SortOrder::Descend.into(),
        limit: 1,
        ..requests::get(KeyRange::prefix(prefix))
    }
}

pub(super) async fn look(channel: &Channel, prefix: &Bytes, token: i64) -> Result<Place, Status> {
    let predecessor = pb::RangeRequest {
        max_create_revision: token - 1,
        ..youngest(prefix.clone())
    };
    let reply: pb::RangeResponse = channel.call(Method::Range, &predecessor).await?;
    Ok(Place::new(token, revision_of(reply.header), reply))
}

/// Waits for each older candidate in turn, youngest first.
async fn wait_for_turn(
    channel: &Channel,
    wait_for_deletion: impl AsyncFn(Bytes, i64) -> Result<(), Status>,
    prefix: &Bytes,
    mut place: Place,
) -> Result<Place, Status> {
    while let Some(key) = place.predecessor {
        wait_for_deletion(key, place.revision).await?;
        place = look(channel, prefix, place.token).await?;
    }
    Ok(place)
}
