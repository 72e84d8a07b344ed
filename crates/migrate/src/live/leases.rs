//! Copying leases. Neither a grant nor the end of a lease without keys makes a revision.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_state::MIN_TTL;
use tidewater_wire::{
    LeaseId, Method,
    operatorpb::{MovedLease, MovedLeases, move_step_request::Step},
    pb,
};

use super::{Move, Position};
use crate::Error;

/// etcd gives one TTL for each call, and a follower asks its leader.
const CALLS_AT_ONCE: usize = 64;
const LEASES_PER_REQUEST: usize = 20_000;

/// TTLs in seconds.
pub(super) type Ttls = BTreeMap<LeaseId, i64>;

impl Move<'_> {
    /// Returns etcd's leases.
    pub(super) async fn copy_leases(&self) -> Result<Ttls, Error> {
        let (at, ours, theirs) = self.read_leases().await?;
        let new = theirs.iter().filter(|(id, ttl)| ours.get(id) != Some(ttl));
        let granted = Vec::from_iter(new.map(|(id, &ttl)| MovedLease { id: id.0, ttl }));
        let ended = ours.keys().filter(|id| !theirs.contains_key(id));
        let ended = Vec::from_iter(ended.map(|id| id.0));
        let (mut granted, mut ended) = (
            granted.chunks(LEASES_PER_REQUEST),
            ended.chunks(LEASES_PER_REQUEST),
        );
        loop {
            let step = MovedLeases {
                granted: granted.next().unwrap_or_default().to_vec(),
                ended: ended.next().unwrap_or_default().to_vec(),
            };
            if step == MovedLeases::default() {
                return Ok(theirs);
            }
            self.step(&at, Step::Leases(step)).await?;
        }
    }

    /// The cluster's leases, and then etcd's. In that order, a lease that only the cluster has is over.
    pub(super) async fn read_leases(&self) -> Result<(Position, Ttls, Ttls), Error> {
        let at = self.ask_position(true).await?;
        let ours = Ttls::from_iter(at.0.leases.iter().map(|it| (LeaseId(it.id), it.ttl)));
        // Each TTL is read once. The shortest may only stand in for one that had not been read yet.
        let known = |id| ours.get(&LeaseId(id)).copied().filter(|ttl| *ttl > MIN_TTL);
        let with_ttl = async |pb::LeaseStatus { id }| {
            let request = pb::LeaseTimeToLiveRequest { id, keys: false };
            let lease: pb::LeaseTimeToLiveResponse =
                self.etcd.read(Method::LeaseTimeToLive, &request).await?;
            Ok::<_, Error>((LeaseId(id), lease.granted_ttl))
        };
        let (old, new): (Vec<_>, Vec<_>) =
            (self.list_leases().await?.into_iter()).partition(|it| known(it.id).is_some());
        let reads = stream::iter(new)
            .map(with_ttl)
            .buffer_unordered(CALLS_AT_ONCE);
        let mut theirs: Ttls = reads.try_collect().await?;
        theirs.retain(|_, ttl| *ttl > 0);
        theirs.extend(
            old.iter()
                .filter_map(|it| Some((LeaseId(it.id), known(it.id)?))),
        );
        Ok((at, ours, theirs))
    }

    /// A member lists its leases without asking whether it is current, so it first serves a read that does.
    async fn list_leases(&self) -> Result<Vec<pb::LeaseStatus>, Error> {
        loop {
            let current = self.etcd.header().await?.member_id;
            let list: pb::LeaseLeasesResponse = self.etcd.read(Method::LeaseLeases, &()).await?;
            if list.header.unwrap_or_default().member_id == current {
                return Ok(list.leases);
            }
        }
    }
}
