//! Counts calls under the names and labels of Go's gRPC middleware, which etcd's alerts use.
//!
//! Each shard counts in memory of its own, and a scrape adds them up.

use std::{fmt, time::Duration};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet},
    metrics::MetricType,
};
use tidewater_wire::{Code, Method, MethodKind};

use crate::gauge::Gauge;

/// Each bucket's bound is twice the last: 0.25 ms to 8 s, and then the rest.
const FIRST_BOUND_MICROS: u64 = 250;
const BOUNDED_BUCKETS: usize = 16;

/// One shard's counts.
#[derive(Debug)]
pub(crate) struct Calls(Box<[Counts]>);

#[derive(Debug, Default)]
#[repr(align(128))]
struct Counts {
    started: Gauge,
    micros: Gauge,
    handled: [Gauge; Code::ALL.len()],
    buckets: [Gauge; BOUNDED_BUCKETS + 1],
}

impl Default for Calls {
    fn default() -> Self {
        Self(Method::ALL.iter().map(|_| Counts::default()).collect())
    }
}

impl Calls {
    pub fn started(&self, method: Method) {
        self.0[method as usize].started.add(1);
    }

    pub fn handled(&self, method: Method, code: Code, elapsed: Duration) {
        let counts = &self.0[method as usize];
        let micros = elapsed.as_micros() as u64;
        counts.handled[code as usize].add(1);
        counts.micros.add(micros);
        counts.buckets[bucket(micros)].add(1);
    }

    /// Adds another shard's counts to these.
    pub fn include(&self, other: &Self) {
        for (ours, theirs) in self.0.iter().zip(&other.0) {
            for (ours, theirs) in ours.figures().zip(theirs.figures()) {
                ours.add(theirs.get());
            }
        }
    }
}

impl Counts {
    fn figures(&self) -> impl Iterator<Item = &Gauge> {
        [&self.started, &self.micros]
            .into_iter()
            .chain(&self.handled)
            .chain(&self.buckets)
    }
}

impl Collector for Calls {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let all = || Method::ALL.iter().copied().zip(&self.0);

        let mut family = encoder.encode_descriptor(
            "grpc_server_started",
            "Calls started.",
            None,
            MetricType::Counter,
        )?;
        for (method, counts) in all() {
            family
                .encode_family(&labels(method))?
                .encode_counter::<NoLabelSet, _, u64>(&counts.started.get(), None)?;
        }

        let mut family = encoder.encode_descriptor(
            "grpc_server_handled",
            "Calls ended.",
            None,
            MetricType::Counter,
        )?;
        for (method, counts) in all() {
            let seen = Code::ALL
                .into_iter()
                .zip(&counts.handled)
                .filter(|(code, count)| *code == Code::Ok || count.get() > 0);
            for (code, count) in seen {
                let code = code_name(code);
                let labels = [&[("grpc_code", &code[..])], &labels(method)[..]].concat();
                family
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(&count.get(), None)?;
            }
        }

        let mut family = encoder.encode_descriptor(
            "grpc_server_handling_seconds",
            "Time to answer a unary call, other than Lock, Campaign, Turn and Assign.",
            None,
            MetricType::Histogram,
        )?;
        for (method, counts) in all().filter(|(method, counts)| {
            // Waiting in line is no slowness, and would set off etcd's alert for that.
            let waits = method.waits_in_line();
            method.kind() == MethodKind::Unary && !waits && counts.started.get() > 0
        }) {
            let bounds = (0..BOUNDED_BUCKETS)
                .map(|doublings| (FIRST_BOUND_MICROS << doublings) as f64 / 1e6)
                .chain([f64::MAX]);
            let buckets: Vec<_> = bounds.zip(counts.buckets.iter().map(Gauge::get)).collect();
            let count = buckets.iter().map(|(_, count)| count).sum();
            family
                .encode_family(&labels(method))?
                .encode_histogram::<NoLabelSet>(
                    counts.micros.get() as f64 / 1e6,
                    count,
                    &buckets,
                    None,
                )?;
        }
        Ok(())
    }
}

/// The first bucket whose bound is at least `micros`.
fn bucket(micros: u64) -> usize {
    let doublings = micros
        .div_ceil(FIRST_BOUND_MICROS)
        .next_power_of_two()
        .ilog2();
    BOUNDED_BUCKETS.min(doublings as usize)
}

fn labels(method: Method) -> [(&'static str, &'static str); 3] {
    let kind = match method.kind() {
        MethodKind::Unary => "unary",
        MethodKind::ServerStream => "server_stream",
        MethodKind::Bidi => "bidi_stream",
    };
    [
        ("grpc_method", method.name()),
        ("grpc_service", method.service()),
        ("grpc_type", kind),
    ]
}

/// As Go spells it.
fn code_name(code: Code) -> String {
    match code {
        Code::Ok => "OK".into(),
        Code::Cancelled => "Canceled".into(),
        other => format!("{other:?}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_belongs_to_its_own_bucket() {
        let micros = [0, 250, 251, 500, 501, 8_192_000, 8_192_001, u64::MAX];
        assert_eq!(micros.map(bucket), [0, 0, 1, 1, 2, 15, 16, 16]);
    }
}
