//! The quick start, with the requests of the client libraries' `join`: the grant beside one read of
//! all topics, and then one write of the keys and the candidacy beside all watch creations.

use tidewater_wire::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidewater_wire::pb::request_op::Request;
use tidewater_wire::{Code, Method, Status, pb};

use super::campaign::{Place, unless_entered, youngest};
use super::channel::Channel;
use super::instance::Instance;
use super::watches::Streams;
use crate::evidence::Stage;
use crate::requests::{self, revision_of};
use crate::scan;

pub(super) const MISCOUNTED: Status =
    Status::constant(Code::DataLoss, "a transaction's results do not match it");

impl Instance {
    /// Lists, at one revision, the topics that have no view.
    pub async fn list_together(&self, channel: &Channel) -> Result<(), Status> {
        let slots: Vec<_> = (0..self.role.topics.len())
            .filter(|&slot| self.evidence.borrow().views[slot].is_none())
            .collect();
        if slots.is_empty() {
            return Ok(());
        }
        let read = |&slot: &usize| Request::RequestRange(self.list_request(slot));
        let transaction = requests::batch(slots.iter().map(read));
        let acknowledged = self.world.acknowledged.get();
        let reply = channel.call_raw(Method::Txn, &transaction).await?;
        let (read_at, lists) = scan::lists(&reply)?;
        if lists.len() != slots.len() {
            return Err(MISCOUNTED);
        }
        for (slot, list) in slots.into_iter().zip(lists) {
            self.note_list(slot, list, Some(read_at), acknowledged)?;
        }
        Ok(())
    }

    /// Registers, enters the election and watches. Returns its place, if this showed it.
    pub async fn announce(
        &self,
        channel: &Channel,
        streams: &Streams,
        lease: i64,
    ) -> Result<Option<Place>, Status> {
        let (place, ()) = tokio::try_join!(
            self.write_together(channel, lease),
            self.open_watches(channel, streams)
        )?;
        self.reach(Stage::Entered);
        Ok(place)
    }

    async fn write_together(&self, channel: &Channel, lease: i64) -> Result<Option<Place>, Status> {
        let puts: Vec<_> = self.keys_to_put(lease).collect();
        if puts.is_empty() {
            return Ok(None);
        }
        let claim = self.claim(lease);
        let enter = self.is_candidate().then(|| self.entry(claim.clone()));
        let writes = puts.iter().cloned().map(Request::RequestPut);
        let transaction = requests::batch(writes.chain(enter.map(Request::RequestTxn)));
        let reply: pb::TxnResponse = channel.call(Method::Txn, &transaction).await?;
        let revision = revision_of(reply.header);
        puts.iter().for_each(|put| self.acknowledge(put, revision));
        self.keys_put.update(|count| count + puts.len());
        self.reach(Stage::Registered);

        match self.is_candidate() {
            true => self.entered(&claim, revision, requests::nested(reply)),
            false => Ok(None),
        }
    }

    /// Puts `claim` unless it is there, and reads who is ahead.
    pub fn entry(&self, claim: pb::PutRequest) -> pb::TxnRequest {
        let last = youngest(self.election());
        let all_are_leased = pb::Compare {
            result: CompareResult::NotEqual.into(),
            range_end: last.range_end.clone(),
            ..requests::equals(
                last.key.clone(),
                CompareTarget::Lease,
                TargetUnion::Lease(0),
            )
        };
        let look = pb::TxnRequest {
            compare: vec![all_are_leased],
            success: requests::operations([Request::RequestRange(last.clone())]),
            failure: requests::operations([Request::RequestRange(pb::RangeRequest {
                limit: 0,
                ..last
            })]),
        };
        unless_entered(Some(Request::RequestTxn(look)), claim)
    }

    /// Reads the result of [`Instance::entry`].
    pub fn entered(
        &self,
        claim: &pb::PutRequest,
        revision: i64,
        result: Option<pb::TxnResponse>,
    ) -> Result<Option<Place>, Status> {
        let entered = result.ok_or(MISCOUNTED)?;
        if !entered.succeeded {
            return Ok(None);
        }
        self.acknowledge(claim, revision);
        let look = requests::nested(entered).and_then(|look| requests::reads_of(look).next());
        let ahead = look.ok_or(MISCOUNTED)?;
        Ok(Some(Place::new(revision, revision, ahead)))
    }
}
