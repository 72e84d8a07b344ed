//! Histograms that can be sent to the coordinator and merged.

use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::clock::Moment;

/// Durations, kept to within 1%. A quantile is never understated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", from = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits is a valid precision"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.record_micros(latency.as_micros() as u64, 1);
    }

    fn record_micros(&mut self, micros: u64, count: u64) {
        self.0
            .record_n(micros.min(u32::MAX.into()), count)
            .expect("the histogram grows as needed");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        (self.count() > 0).then(|| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }

    pub fn p99_ms(&self) -> Option<f64> {
        self.quantile_ms(0.99)
    }
}

impl FromIterator<Duration> for Latencies {
    fn from_iter<I: IntoIterator<Item = Duration>>(latencies: I) -> Self {
        let mut all = Self::default();
        latencies
            .into_iter()
            .for_each(|latency| all.record(latency));
        all
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut all = Self::default();
        buckets
            .into_iter()
            .for_each(|(micros, count)| all.record_micros(micros, count));
        all
    }
}

/// Latencies by the second, from an origin on. Until it has one, nothing is recorded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Series {
    origin: Option<Moment>,
    seconds: Vec<Latencies>,
}

impl Series {
    pub fn starting_at(origin: Moment) -> Self {
        Self {
            origin: Some(origin),
            seconds: Vec::new(),
        }
    }

    /// Files the work under the second in which it was `due`.
    pub fn record(&mut self, due: Moment, done: Moment) {
        // A store that garbles a value could hand us any time at all; the digests will tell.
        const FURTHEST_AHEAD: Duration = Duration::from_secs(1);
        if let Some(origin) = self
            .origin
            .filter(|&origin| origin <= due && due <= done + FURTHEST_AHEAD)
        {
            self.second_mut((due - origin).as_secs() as usize)
                .record(done - due);
        }
    }

    fn second_mut(&mut self, second: usize) -> &mut Latencies {
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, Latencies::default);
        }
        &mut self.seconds[second]
    }

    pub fn merge(&mut self, other: &Self) {
        for (second, latencies) in other.seconds.iter().enumerate() {
            self.second_mut(second).merge(latencies);
        }
    }

    pub fn second(&self, second: usize) -> Option<&Latencies> {
        self.seconds.get(second)
    }

    pub fn total(&self) -> Latencies {
        self.total_outside(0..0)
    }

    pub fn total_outside(&self, excluded: Range<usize>) -> Latencies {
        self.total_of(|second| !excluded.contains(second))
    }

    pub fn total_within(&self, included: Range<usize>) -> Latencies {
        self.total_of(|second| included.contains(second))
    }

    fn total_of(&self, counts: impl Fn(&usize) -> bool) -> Latencies {
        let mut total = Latencies::default();
        let included = self
            .seconds
            .iter()
            .enumerate()
            .filter(|(second, _)| counts(second));
        included.for_each(|(_, latencies)| total.merge(latencies));
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_survives_the_trip_to_the_coordinator() {
        let mut series = Series::starting_at(Moment(1_000_000));
        series.record(Moment(0), Moment(9_000_000));
        series.record(Moment(1_000_000), Moment(1_000_100));
        series.record(Moment(3_500_000), Moment(3_550_000));
        let mut merged = Series::default();
        merged.merge(&postcard::from_bytes(&postcard::to_stdvec(&series).unwrap()).unwrap());
        assert_eq!(merged.total().count(), 2);
        assert!((50.0..50.5).contains(&merged.total().p99_ms().unwrap()));
        assert_eq!(merged.total_outside(2..3).p99_ms(), Some(0.1));
        assert_eq!(merged.total_within(0..2).p99_ms(), Some(0.1));
    }
}
