//! `overload`: finds the most puts a second that the cluster serves, then offers three times that.
//!
//! Clients that hold few puts each can be slowed by delay alone. So a surge follows, in which they
//! hold more than the cluster can serve in time, and answer each refusal with another put at once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tidewater_wire::{Method, frame};
use tokio::task::JoinSet;

use super::Run;
use crate::access::Link;
use crate::check::Check;
use crate::clock::{Clock, Moment};
use crate::evidence::Failures;
use crate::keys;
use crate::report::{Figure, Findings, RECOVERY, Unit};
use crate::requests;

const FACTOR: f64 = 3.0;
const PEAK_TEST: Duration = Duration::from_secs(4);
/// The peak is the best of closed loops with this many puts outstanding on each connection.
const PEAK_DEPTHS: [usize; 3] = [1, 8, 64];
/// Bounds the drill's memory. A put that falls due beyond it is never sent, and the report shows it.
const MAX_OUTSTANDING: usize = 256;
/// An answer that takes longer helps nobody: it is etcdctl's time limit.
const USEFUL_WITHIN: Duration = Duration::from_secs(5);
const RECOVERY_WATCH: Duration = Duration::from_secs(5);
const SURGE: Duration = Duration::from_secs(8);
/// In the surge, the clients keep as many puts outstanding as the peak serves in this long.
const SURGE_BACKLOG: Duration = Duration::from_secs(3);
const MAX_SURGE_DEPTH: usize = 16_384;
const SURGE_RECOVERY: &str = "normal latency after the surge";
const KEYS_PER_CLIENT: u32 = 16;

#[derive(Clone, Copy)]
enum Pace {
    Closed { depth: usize },
    Open { interval: Duration },
}

struct Client {
    link: Link,
    /// Framed once, so that offering a put costs less than serving it.
    puts: Vec<Bytes>,
}

#[derive(Default)]
struct Tally {
    sent: u64,
    useful: u64,
    refused: u64,
    unhinted: u64,
    failures: Failures,
}

pub async fn run(run: &Run<'_>) -> anyhow::Result<Findings> {
    let (duration, count) = (run.fleet.shape.duration, run.args.fleet.clients);
    let clients = try_join_all((0..count).map(|number| Client::connect(run, number))).await?;
    let (peak_test, mut peak) = (PEAK_TEST.min(duration), 1.0f64);
    for depth in PEAK_DEPTHS {
        let tally = offer(run, &clients, Pace::Closed { depth }, peak_test).await;
        peak = peak.max(tally.useful as f64 / peak_test.as_secs_f64());
    }
    run.status.announce(format!(
        "the peak is {peak:.0} puts a second; offering {FACTOR} times that"
    ));
    let interval = Duration::from_secs_f64(f64::from(count) / (FACTOR * peak));
    let mut flood = Phase::play(run, &clients, Pace::Open { interval }, duration).await;

    let depth = (peak * SURGE_BACKLOG.as_secs_f64() / f64::from(count)) as usize;
    let depth = depth.clamp(1, MAX_SURGE_DEPTH);
    run.status
        .announce(format!("a surge of {depth} puts on each connection"));
    let surge = Phase::play(run, &clients, Pace::Closed { depth }, SURGE.min(duration)).await;

    let mut hints = Check::new("refusals carry a hint", "refusals");
    hints.examined = flood.tally.refused + surge.tally.refused;
    hints.failed = flood.tally.unhinted + surge.tally.unhinted;
    let of_peak = |name: &str, phase: &Phase, puts: fn(&Tally) -> u64| {
        let rate = puts(&phase.tally) as f64 / phase.duration.as_secs_f64();
        let name = format!("{name}, of the peak");
        Figure::new(name, 100.0 * rate / peak, Unit::Percent)
    };
    let figures = vec![
        of_peak("sent", &flood, |tally| tally.sent),
        of_peak("refused", &flood, |tally| tally.refused),
        of_peak("surge: refused", &surge, |tally| tally.refused),
        of_peak("surge: useful", &surge, |tally| tally.useful),
        Figure::new("peak puts", peak, Unit::PerSecond).headline(),
        of_peak("useful", &flood, |tally| tally.useful).at_least(90.0),
    ];
    flood.tally.failures.merge(surge.tally.failures);
    Ok(Findings {
        figures,
        checks: vec![hints],
        failures: flood.tally.failures,
        overloads_ended: vec![(RECOVERY, flood.ended), (SURGE_RECOVERY, surge.ended)],
        ..Findings::default()
    })
}

/// One stretch of overload.
struct Phase {
    tally: Tally,
    duration: Duration,
    ended: Moment,
}

impl Phase {
    /// Returns once there has been time to see the cluster recover.
    async fn play(run: &Run<'_>, clients: &[Arc<Client>], pace: Pace, duration: Duration) -> Self {
        let ended = run.clock.now() + duration;
        let tally = offer(run, clients, pace, duration).await;
        tokio::time::sleep(RECOVERY_WATCH.min(duration)).await;
        Self {
            tally,
            duration,
            ended,
        }
    }
}

async fn offer(run: &Run<'_>, clients: &[Arc<Client>], pace: Pace, duration: Duration) -> Tally {
    let (clock, end) = (run.clock, run.clock.now() + duration);
    let tasks: JoinSet<_> = clients
        .iter()
        .map(|client| client.clone().offer(clock, pace, end))
        .collect();
    let mut total = Tally::default();
    for tally in tasks.join_all().await {
        total.sent += tally.sent;
        total.useful += tally.useful;
        total.refused += tally.refused;
        total.unhinted += tally.unhinted;
        total.failures.merge(tally.failures);
    }
    total
}

impl Client {
    async fn connect(run: &Run<'_>, number: u32) -> anyhow::Result<Arc<Self>> {
        let link = run.pool.dialer.connect(number as usize).await?;
        link.log_in().await?;
        let put = |key| {
            let key = run
                .fleet
                .keys
                .unaudited(format_args!("overload/{number}/{key}"));
            frame::encode(&requests::put(
                key,
                keys::value(run.clock.now(), run.fleet.shape.put_bytes),
                0,
            ))
        };
        Ok(Arc::new(Self {
            link,
            puts: (0..KEYS_PER_CLIENT).map(put).collect(),
        }))
    }

    /// Sends until `end`, heeding no refusal, and then waits a while for what is outstanding.
    async fn offer(self: Arc<Self>, clock: Clock, pace: Pace, end: Moment) -> Tally {
        let (mut tally, mut outstanding, link) =
            (Tally::default(), FuturesUnordered::new(), &self.link);
        let send = |outstanding: &mut FuturesUnordered<_>, tally: &mut Tally, due: Moment| {
            let put = self.puts[tally.sent as usize % self.puts.len()].clone();
            tally.sent += 1;
            outstanding.push(async move { (due, link.attempt(Method::Put, put).await) });
        };
        let (start, mut offered) = (clock.now(), 0);
        let phase = rand::random::<f64>();
        loop {
            let now = clock.now();
            let mut wake = end + USEFUL_WITHIN;
            match pace {
                _ if now >= wake || link.is_closed() || (now >= end && outstanding.is_empty()) => {
                    return tally;
                }
                _ if now >= end => {}
                Pace::Closed { depth } => {
                    (outstanding.len()..depth).for_each(|_| send(&mut outstanding, &mut tally, now))
                }
                Pace::Open { interval } => loop {
                    wake = start + interval.mul_f64(f64::from(offered) + phase);
                    if wake > now {
                        break;
                    }
                    offered += 1;
                    if outstanding.len() < MAX_OUTSTANDING {
                        send(&mut outstanding, &mut tally, wake);
                    }
                },
            }
            tokio::select! {
                biased;
                Some((due, outcome)) = outstanding.next() => match outcome {
                    Ok(_) => tally.useful += u64::from(clock.now() <= end.min(due + USEFUL_WITHIN)),
                    Err(refusal) if link.was_turned_away(&refusal) => {
                        tally.refused += 1;
                        tally.unhinted += u64::from(refusal.retry_after.is_none());
                    }
                    Err(failure) => tally.failures.note(&failure),
                },
                () = clock.sleep_until(wake) => {}
            }
        }
    }
}
