//! Which source an edge takes. Without one it dials all at once, so that dark ones cost no time.

use std::{collections::HashMap, io, time::Duration};

use anyhow::anyhow;
use futures_util::{StreamExt, stream::FuturesUnordered};
use prost::Message;
use tidewater_feed::proto::{Cluster, Offer};
use tidewater_node::{EdgeLane, EdgeLink, LinkReader, LinkWriter};
use tidewater_wire::{ClusterId, Generation, Url};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{control::Prospect, invalid, shared::Shared};

/// After the first good offer, others are awaited for this long.
const LATER_OFFERS: Duration = Duration::from_millis(25);
/// Or for this long, if it is from the source that was just left.
const OTHER_SOURCES: Duration = Duration::from_millis(250);
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(100);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// A source whose reads take this long keeps its edges' renewals waiting.
const LAGGING: Duration = Duration::from_millis(250);

pub struct Source {
    /// Among the configured ones.
    pub place: usize,
    pub url: Url,
    pub offer: Offer,
    pub reader: LinkReader,
    pub writer: LinkWriter,
}

/// Resolves with a source that serves. It fails if the edge's cluster has been superseded.
pub async fn choose(shared: &Shared, left: Option<&Url>) -> anyhow::Result<Source> {
    let (mut offers, mut complained) = (Vec::new(), HashMap::new());
    let dial = async |place: usize, pause| {
        sleep(pause).await;
        (place, dial(shared, place).await)
    };
    let sources = &shared.config.sources;
    let mut dials =
        FuturesUnordered::from_iter((0..sources.len()).map(|it| dial(it, Duration::ZERO)));
    let mut decide_at: Option<Instant> = None;
    loop {
        let (place, dialled) = tokio::select! {
            next = dials.next() => match next {
                Some(next) => next,
                None => break,
            },
            () = sleep_until(decide_at.unwrap_or_else(Instant::now)), if decide_at.is_some() => break,
        };
        let url = &sources[place];
        let problem = match dialled {
            Ok(source) => match judge(shared, &source.offer)? {
                None => {
                    let wait = if left == Some(url) {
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
        let last: Option<&Instant> = complained.get(&place);
        if last.is_none_or(|at| at.elapsed() >= COMPLAINT_INTERVAL) {
            tracing::warn!(address = %url, error = problem, "cannot be fed from there");
            complained.insert(place, Instant::now());
        }
        dials.push(dial(place, REDIAL));
    }
    // Chance spreads the edges that start together, and so all see the same counts.
    let rank = |it: &Source| {
        let load = it.offer.edges.saturating_add(rand::random_range(0..2));
        (
            left == Some(&it.url),
            is_far(shared, &it.offer.site),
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

/// A source with a lesser drawback than the `present` one, or with the same and at least two edges fewer.
pub async fn better_than(shared: &Shared, present: usize) -> Option<Source> {
    let prospects = shared.vitals.prospects.lock().clone();
    let drawback = |it: &Prospect| {
        let lags = Duration::from_micros(it.lag) >= LAGGING;
        (lags, is_far(shared, &it.site), it.is_leader)
    };
    let (&place, best) = (prospects.iter())
        .filter(|(_, it)| it.is_serving)
        .min_by_key(|(_, it)| (drawback(it), it.edges, rand::random::<u32>()))?;
    let own = prospects.get(&present)?;
    let gains = |edges: u32| (drawback(best), edges.saturating_add(1)) < (drawback(own), own.edges);
    if !gains(best.edges) {
        return None;
    }
    // Other edges may have gone there since its last echo.
    let source = timeout(OTHER_SOURCES, dial(shared, place))
        .await
        .ok()?
        .ok()?;
    (gains(source.offer.edges) && matches!(judge(shared, &source.offer), Ok(None)))
        .then_some(source)
}

fn is_far(shared: &Shared, site: &str) -> bool {
    let own = &shared.config.node.site;
    !own.is_empty() && own != site
}

async fn dial(shared: &Shared, place: usize) -> io::Result<Source> {
    let url = &shared.config.sources[place];
    let link = EdgeLink::dial(&shared.config.node, url, EdgeLane::Feed).await?;
    let (mut reader, writer) = crate::open(link)?;
    let offer = async {
        loop {
            if let Some(message) = reader.read().await? {
                return Offer::decode(message).map_err(invalid);
            }
        }
    };
    let offer = timeout(OFFER_TIMEOUT, offer).await??;
    Ok(Source {
        place,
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
