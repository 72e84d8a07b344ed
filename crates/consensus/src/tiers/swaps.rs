//! Moves the replicas that hold messages up to the last tier, where they delay only their own clients.
//!
//! Each changes places with a prompter replica that feeds nobody. The tree keeps its shape, so every
//! replica still has a place when all are slow, and the least slow are then the relays.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidewater_wire::NodeId;

use super::MAX_TIERS;
use crate::Listing;

/// A replica with a shorter delay than this, in milliseconds, is as good a relay as any.
const HARMLESS_DELAY_MS: u32 = 30;
/// Its replacement's delay must be this many times shorter, or equals would keep changing places.
const LEAST_GAIN: u32 = 2;
/// What is added to a relay's delay if a replica has left it, and has kept up since.
const SHUNNED_DELAY_MS: u32 = 500;
/// A swap moves up to four replicas, and one topology has at most this many swaps.
const MAX_SWAPS: usize = 4;

struct Placed {
    id: u64,
    delay_ms: u32,
    tier: usize,
    site: String,
    /// It is fit, and feeds nobody.
    is_spare: bool,
}

pub(super) fn demote_slow_relays(topology: &mut [Listing]) {
    let mut placed = placed_replicas(topology);
    placed.sort_by_key(|replica| Reverse(replica.delay_ms));
    let mut spares = Vec::from_iter(placed.iter().rev().filter(|replica| replica.is_spare));
    let mut promoted = BTreeSet::new();
    for slow in (placed.iter()).take_while(|replica| replica.delay_ms >= HARMLESS_DELAY_MS) {
        let is_better = |spare: &&Placed| {
            spare.delay_ms < slow.delay_ms / LEAST_GAIN
                && spare.tier > slow.tier
                && spare.site == slow.site
        };
        if promoted.len() < MAX_SWAPS
            && !promoted.contains(&slow.id)
            && let Some(at) = spares.iter().position(is_better)
        {
            let spare = spares.remove(at);
            promoted.insert(spare.id);
            swap_places(topology, slow.id, spare.id);
        }
    }
}

fn placed_replicas(topology: &[Listing]) -> Vec<Placed> {
    let sources = BTreeSet::from_iter(
        (topology.iter()).filter_map(|listing| listing.assigned_source.or(listing.source)),
    );
    // A replica whose own link is at fault blames every source in turn.
    let witnesses = (topology.iter()).filter(|listing| listing.is_serving && !listing.is_strained);
    let shunned = BTreeSet::from_iter(witnesses.filter_map(|listing| listing.shunned_relay));
    let describe = |listing: &Listing| {
        let upstream = std::iter::successors(listing.assigned_source, |&id| place_of(topology, id));
        let penalty = SHUNNED_DELAY_MS * u32::from(shunned.contains(&listing.id));
        Placed {
            id: listing.id,
            delay_ms: listing.transit_delay_ms.saturating_add(penalty),
            tier: upstream.take(MAX_TIERS).count(),
            site: listing.site().into(),
            is_spare: listing.is_fit() && !sources.contains(&listing.id),
        }
    };
    let placed = (topology.iter()).filter(|listing| listing.assigned_source.is_some());
    placed.map(describe).collect()
}

fn place_of(topology: &[Listing], id: u64) -> Option<u64> {
    Listing::find(topology, NodeId(id))?.assigned_source
}

/// Each takes the other's source, and the replicas that the other fed.
fn swap_places(topology: &mut [Listing], a: u64, b: u64) {
    let counterpart = |id| match id {
        _ if id == a => b,
        _ if id == b => a,
        _ => id,
    };
    let new_place = |it: &Listing| place_of(topology, counterpart(it.id)).map(counterpart);
    let places = Vec::from_iter(topology.iter().map(new_place));
    for (listing, place) in topology.iter_mut().zip(places) {
        listing.assigned_source = place;
    }
}
