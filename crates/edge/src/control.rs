//! An edge's control links, which never wait behind its feed.
//!
//! It keeps one to each possible source, and sends a [`Beat`] on it once a heartbeat. The echoes time
//! its network as a node's pings do: a queue that all of them share is its own. On the link to its
//! present source, a beat also carries its report, and the echo the topology and its write credit.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use prost::Message;
use tidewater_flow::delay::Baseline;
use tidewater_host::uptime;
use tidewater_node::{
    EdgeAdvice, EdgeLane, EdgeLink, EdgeReport, Edition, LinkReader, LinkWriter, Node, Role,
};
use tidewater_server::backend::SourceFront;
use tokio::time::{sleep, timeout};

use crate::{invalid, micros, prospects::Prospect, shared::Shared};

/// A link that brings nothing for this long is dropped. It is as long as a peer is given.
const SILENCE: Duration = Duration::from_secs(3);

#[derive(Message)]
struct Beat {
    /// By the edge's clock.
    #[prost(uint64, tag = "1")]
    stamp: u64,
    #[prost(message, optional, tag = "2")]
    report: Option<EdgeReport>,
}

#[derive(Message)]
struct Echo {
    #[prost(uint64, tag = "1")]
    stamp: u64,
    #[prost(message, optional, tag = "2")]
    advice: Option<EdgeAdvice>,
    #[prost(message, required, tag = "3")]
    prospect: Prospect,
}

/// The edge's end of them all.
pub async fn keep_links(shared: Arc<Shared>) {
    let (shared, count) = (&*shared, shared.config.sources.len());
    let heartbeat = shared.config.node.heartbeat;
    let keep = async |place: usize| {
        // In turn, so that a queue shows within a heartbeat.
        sleep(heartbeat * place as u32 / count as u32).await;
        // Whether that source may still expect reports.
        let mut is_counted = false;
        loop {
            let Err(error) = run_link(shared, place, &mut is_counted).await;
            tracing::debug!(address = %shared.config.sources[place], %error, "has no control link");
            shared.vitals.prospects.lock().lose(place);
            sleep(heartbeat).await;
        }
    };
    join_all((0..count).map(keep)).await;
}

async fn run_link(shared: &Shared, place: usize, is_counted: &mut bool) -> io::Result<Infallible> {
    let (node, url) = (&shared.config.node, &shared.config.sources[place]);
    let link = EdgeLink::dial(node, url, EdgeLane::Control).await?;
    let ((mut reader, mut writer), opened) = (link.open()?, Instant::now());
    tokio::select! {
        failure = send_beats(shared, place, is_counted, opened, &mut writer) => failure,
        failure = take_echoes(shared, place, opened, &mut reader) => failure,
    }
}

async fn send_beats(
    shared: &Shared,
    place: usize,
    is_counted: &mut bool,
    opened: Instant,
    writer: &mut LinkWriter,
) -> io::Result<Infallible> {
    let (vitals, mut source) = (&shared.vitals, shared.vitals.source.subscribe());
    loop {
        let present = *source.borrow_and_update();
        shared.examine();
        // An edge that has no source at all is still best counted where it was.
        let was_counted = *is_counted;
        *is_counted = present.map_or(was_counted, |it| it == place);
        let report = match *is_counted {
            true => Some(vitals.monitor.lock().report()),
            false => was_counted.then(|| vitals.monitor.lock().farewell()),
        };
        let stamp = micros(opened.elapsed());
        writer.write(&Beat { stamp, report }).await?;
        let has_moved = |now: &Option<usize>| now.is_some_and(|it| (it == place) != *is_counted);
        let _ = timeout(shared.config.node.heartbeat, source.wait_for(has_moved)).await;
    }
}

async fn take_echoes(
    shared: &Shared,
    place: usize,
    opened: Instant,
    reader: &mut LinkReader,
) -> io::Result<Infallible> {
    let (vitals, mut path) = (&shared.vitals, Baseline::new(opened));
    loop {
        let echo: Echo = receive(reader).await?;
        let now = Instant::now();
        let trip = (now - opened).saturating_sub(Duration::from_micros(echo.stamp));
        vitals.queueing.observe(path.wait_in(trip, now), now);
        (vitals.prospects.lock()).hear(place, echo.prospect, uptime());
        if let Some(advice) = echo.advice {
            vitals.monitor.lock().take_advice(advice);
        }
    }
}

/// A source's end of one.
pub async fn answer(node: &Node, front: &SourceFront, link: EdgeLink) -> io::Result<Infallible> {
    let ((mut reader, mut writer), mut told) = (link.open()?, Edition::default());
    loop {
        let Beat { stamp, report } = receive(&mut reader).await?;
        let advice = match report {
            Some(report) => Some((node.hear_edge(report, told).await).map_err(io::Error::other)?),
            None => None,
        };
        told = advice.as_ref().and_then(|it| it.edition()).unwrap_or(told);
        let echo = Echo {
            stamp,
            advice,
            prospect: prospect(node, front),
        };
        timeout(SILENCE, writer.write(&echo)).await??;
    }
}

pub fn prospect(node: &Node, front: &SourceFront) -> Prospect {
    let health = *node.health().borrow();
    Prospect {
        is_serving: health.serving && !*front.stopping.borrow(),
        is_leader: health.role == Role::Leader,
        edges: front.edges.load(Relaxed),
        site: node.site().into(),
        lag: micros(node.round_trip() + node.apply_lag()),
    }
}

async fn receive<M: Message + Default>(reader: &mut LinkReader) -> io::Result<M> {
    loop {
        if let Some(message) = timeout(SILENCE, reader.read()).await?? {
            reader.check_trust()?;
            return M::decode(message).map_err(invalid);
        }
    }
}
