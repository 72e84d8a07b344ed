//! Which source an edge takes. It dials all at once, so that dark ones cost no time.

use std::{collections::HashMap, io, time::Duration};

use anyhow::anyhow;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use prost::Message;
use tidewater_feed::proto::{Cluster, Offer};
use tidewater_node::{EdgeLink, LinkReader, LinkWriter};
use tidewater_wire::{ClusterId, Generation, Url};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{invalid, shared::Shared};

/// After the first good offer, others are awaited for this long.
const LATER_OFFERS: Duration = Duration::from_millis(25);
/// Or for this long, if it is from the source that was just left.
const OTHER_SOURCES: Duration = Duration::from_millis(250);
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(100);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

pub struct Source {
    pub url: Url,
    pub offer: Offer,
    pub reader: LinkReader,
    pub writer: LinkWriter,
}

/// Resolves with a source that serves. It fails if the edge's cluster has been superseded.
pub async fn choose(shared: &Shared, left: Option<&Url>) -> anyhow::Result<Source> {
    let (mut offers, mut complained) = (Vec::new(), HashMap::new());
    let dial = async |url: Url, pause| {
        sleep(pause).await;
        let dialled = dial(shared, &url).await;
        (url, dialled)
    };
    let sources = shared.config.sources.iter().cloned();
    let mut dials = FuturesUnordered::from_iter(sources.map(|url| dial(url, Duration::ZERO)));
    let mut decide_at: Option<Instant> = None;
    loop {
        let (url, dialled) = tokio::select! {
            next = dials.next() => match next {
                Some(next) => next,
                None => break,
            },
            () = sleep_until(decide_at.unwrap_or_else(Instant::now)), if decide_at.is_some() => break,
        };
        let problem = match dialled {
            Ok(source) => match judge(shared, &source.offer)? {
                None => {
                    let wait = if left == Some(&url) {
                        OTHER_SOURCES
                    } else {
                        LATER_OFFERS
                    };
                    let at = Instant::now() + wait;
                    decide_at = Some(decide_at.map_or(at, |earlier| earlier.min(at)));
                    offers.push(source);
                    continue;
                }
                Some(problem) => problem.to_owned(),
            },
            Err(error) => error.to_string(),
        };
        let last: Option<&Instant> = complained.get(&url.to_string());
        if last.is_none_or(|at| at.elapsed() >= COMPLAINT_INTERVAL) {
            tracing::warn!(address = %url, error = problem, "cannot be fed from there");
            complained.insert(url.to_string(), Instant::now());
        }
        dials.push(dial(url, REDIAL));
    }
    // Chance spreads the edges that start together, and so all see the same counts.
    let rank = |it: &Source| {
        let load = it.offer.edges.saturating_add(rand::random_range(0..2));
        (
            left == Some(&it.url),
            it.offer.is_leader,
            load,
            rand::random::<u32>(),
        )
    };
    Ok(offers
        .into_iter()
        .min_by_key(rank)
        .expect("it waits for an offer"))
}

/// A follower in place of the leader, or one with at least two edges fewer. It dials only if the topology
/// suggests that there is one.
pub async fn better_than(shared: &Shared, present: &Url) -> Option<Source> {
    let (standing, topology) = (*shared.standing.lock(), shared.topology.lock().clone());
    let members = topology.iter().filter(|it| !it.is_replica && it.is_fit());
    let followers = members.count().saturating_sub(1);
    let fed = topology.iter().filter(|it| it.is_replica).count();
    if followers == 0 || (!standing.is_leader && standing.edges as usize <= fed.div_ceil(followers))
    {
        return None;
    }
    let others = shared.config.sources.iter().filter(|url| *url != present);
    let dials = others.map(|url| timeout(OTHER_SOURCES, dial(shared, url)));
    let offers = join_all(dials).await.into_iter().flatten().flatten();
    let best = offers
        .filter(|it| !it.offer.is_leader && matches!(judge(shared, &it.offer), Ok(None)))
        .min_by_key(|it| (it.offer.edges, rand::random::<u32>()))?;
    let standing = *shared.standing.lock();
    (standing.is_leader || best.offer.edges.saturating_add(2) <= standing.edges).then_some(best)
}

async fn dial(shared: &Shared, url: &Url) -> io::Result<Source> {
    let (mut reader, writer) = crate::open(EdgeLink::dial(&shared.config.node, url).await?)?;
    let offer = async {
        loop {
            if let Some(message) = reader.read().await? {
                return Offer::decode(message).map_err(invalid);
            }
        }
    };
    let offer = timeout(OFFER_TIMEOUT, offer).await??;
    Ok(Source {
        url: url.clone(),
        offer,
        reader,
        writer,
    })
}

/// What is wrong with the offer, if anything.
fn judge(shared: &Shared, offer: &Offer) -> anyhow::Result<Option<&'static str>> {
    let offered = offer.cluster.unwrap_or_default();
    match shared.cluster.get() {
        Some(own) if offer.is_serving && generation(&offered).supersedes(generation(own)) => Err(
            anyhow!("the cluster has been restored or taken over: start this edge again"),
        ),
        Some(own) if *own != offered => Ok(Some(
            "it belongs to another cluster than the one that this edge has served; to serve that, start the edge again",
        )),
        _ => Ok((!offer.is_serving).then_some("it is not serving")),
    }
}

pub fn generation(cluster: &Cluster) -> Generation {
    Generation {
        epoch_micros: cluster.epoch_micros,
        origin: ClusterId(cluster.origin),
    }
}
