//! Which source an edge takes. Without one it dials all at once, so that dark ones cost no time.

use std::{collections::HashMap, io, time::Duration};

use anyhow::anyhow;
use futures_util::{StreamExt, stream::FuturesUnordered};
use prost::Message;
use tidewater_feed::proto::{Cluster, Offer};
use tidewater_host::uptime;
use tidewater_node::{EdgeLane, EdgeLink, LinkReader, LinkWriter};
use tidewater_wire::{ClusterId, Generation, Url};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    invalid,
    prospects::{Prospect, Rest},
    shared::Shared,
};

/// After the first good offer, others are awaited for this long.
const LATER_OFFERS: Duration = Duration::from_millis(25);
/// Or for this long, if it is from the source that was just left.
const OTHER_SOURCES: Duration = Duration::from_millis(250);
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL: Duration = Duration::from_millis(100);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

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
    let prospects = shared.vitals.prospects.lock();
    let ranked = offers.into_iter().map(|it| {
        let cost = prospects.cost_of_joining(it.place, rand::random());
        ((left == Some(&it.url), cost), it)
    });
    let best = ranked.reduce(|best, it| if it.0 < best.0 { it } else { best });
    Ok(best.expect("it waits for an offer").1)
}

/// A source that would cost this edge less than the `present` one does.
pub async fn better_than(shared: &Shared, present: usize, rest: Rest) -> Option<Source> {
    let prospects = &shared.vitals.prospects;
    let place = (prospects.lock()).better_than(present, rest.is_over(uptime()), rand::random)?;
    let source = timeout(OTHER_SOURCES, dial(shared, place))
        .await
        .ok()?
        .ok()?;
    // Its offer shows whether other edges have just gone there.
    let gains = prospects.lock().gain(present, place) > 0.0;
    (gains && matches!(judge(shared, &source.offer), Ok(None))).then_some(source)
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
    let prospect = Prospect::decode(&offer.prospect[..]).map_err(invalid)?;
    (shared.vitals.prospects.lock()).hear(place, prospect, uptime());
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
