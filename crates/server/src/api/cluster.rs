//! The Cluster service. The node refuses any change that would cost the quorum.

use rand::seq::IteratorRandom;
use tidewater_node::Listing;
use tidewater_wire::{NodeId, Status, errors, pb};

use crate::{
    call::{Answer, Call, FullCall},
    config::Url,
    resources::placing::FULL_DELAY,
};

pub(super) async fn list(
    call: &FullCall<'_>,
    request: pb::NodeListRequest,
) -> Result<Answer, Status> {
    call.read(!request.linearizable, |state, caller| {
        state.auth().require_user(caller)
    })
    .await?;
    let (header, mut members) = current(call);
    let topology = call.node().topology();
    if request.replicas {
        members.extend(replicas(&topology, request.most_replicas));
    }
    if request.vanished {
        let vanished = call.server().seen_replicas.missing_from(&topology);
        members.extend(replicas(&vanished, 0));
    }
    Ok(pb::MemberListResponse { header, members }.into())
}

fn replicas(topology: &[Listing], most: u32) -> impl Iterator<Item = pb::Member> {
    let all = topology.iter().filter(|listing| listing.is_replica);
    let has_room = |it: &&Listing| {
        it.is_fit() && !it.is_stopped() && u128::from(it.queue_delay_ms) < FULL_DELAY.as_millis()
    };
    let chosen = match (most as usize).min(topology.len()) {
        0 => all.collect(),
        most => all.filter(has_room).sample(&mut rand::rng(), most),
    };
    chosen.into_iter().map(
        |Listing {
             profile, is_edge, ..
         }| pb::Member {
            is_edge: *is_edge,
            id: profile.member,
            name: profile.name.clone(),
            client_ur_ls: profile.client_urls.clone(),
            ..pb::Member::default()
        },
    )
}

pub(super) async fn add(
    call: &FullCall<'_>,
    request: pb::MemberAddRequest,
) -> Result<Answer, Status> {
    admit_change(call).await?;
    let urls = peer_urls(call, &request.peer_ur_ls)?;
    let added = call.node().add_member(urls, request.is_learner);
    let id = call.proposing(added).await?;
    let (header, members) = current(call);
    let member = members.iter().find(|member| member.id == id.0).cloned();
    Ok(pb::MemberAddResponse {
        header,
        member,
        members,
    }
    .into())
}

pub(super) async fn remove(
    call: &FullCall<'_>,
    request: pb::MemberRemoveRequest,
) -> Result<Answer, Status> {
    admit_change(call).await?;
    call.proposing(call.node().remove_member(NodeId(request.id)))
        .await?;
    let (header, members) = current(call);
    Ok(pb::MemberRemoveResponse { header, members }.into())
}

pub(super) async fn update(
    call: &FullCall<'_>,
    request: pb::MemberUpdateRequest,
) -> Result<Answer, Status> {
    admit_change(call).await?;
    let urls = peer_urls(call, &request.peer_ur_ls)?;
    call.proposing(call.node().update_member(NodeId(request.id), urls))
        .await?;
    let (header, members) = current(call);
    Ok(pb::MemberUpdateResponse { header, members }.into())
}

pub(super) async fn promote(
    call: &FullCall<'_>,
    request: pb::MemberPromoteRequest,
) -> Result<Answer, Status> {
    admit_change(call).await?;
    call.proposing(call.node().promote_member(NodeId(request.id)))
        .await?;
    let (header, members) = current(call);
    Ok(pb::MemberPromoteResponse { header, members }.into())
}

async fn admit_change(call: &Call) -> Result<(), Status> {
    call.require_root(false).await?;
    call.require_timely().map(drop)
}

fn current(call: &FullCall<'_>) -> (Option<pb::ResponseHeader>, Vec<pb::Member>) {
    (call.current_header(), call.node().members())
}

/// A plain URL in a cluster that uses TLS would send the whole store in the clear, to anyone.
fn peer_urls(call: &Call, given: &[String]) -> Result<Vec<String>, Status> {
    let tls = call.server().config.peer_tls.is_some();
    let checked = |text: &String| {
        text.parse::<Url>()
            .ok()
            .filter(|url| url.tls == tls)
            .map(|url| url.to_string())
    };
    let urls: Option<Vec<_>> = given.iter().map(checked).collect();
    urls.filter(|urls| !urls.is_empty())
        .ok_or(errors::MEMBER_BAD_URLS)
}
