//! The read-only page, the JSON behind it, and the metrics. No request reaches the store.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard},
    time::Instant,
};

use http::StatusCode;
use serde::Serialize;
use tidewater_resolver::web::{Handler, Reply};

use crate::{ElectionCounts, InstanceCounts, Report, metrics};

/// An hour of reports, at one a second.
const MAX_SAMPLES: usize = 3600;

pub struct Site {
    started: Instant,
    /// Tells a page that was left open that this is another process, with other samples.
    run: String,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    latest: Option<(Instant, Report)>,
    /// Why the last attempt at a report failed, if it did.
    error: Option<String>,
    samples: VecDeque<Sample>,
}

/// One point of the plots.
#[derive(Serialize)]
struct Sample {
    /// Since the process started. A wall clock may jump after a power cut.
    uptime_ms: u64,
    /// Whether the fleet's state was unknown for a time before this sample.
    follows_gap: bool,
    instances: InstanceCounts,
    elections: ElectionCounts,
}

#[derive(Serialize)]
struct Body<'a> {
    run: &'a str,
    uptime_ms: u64,
    stale: bool,
    age_seconds: Option<u64>,
    error: Option<&'a str>,
    report: Option<&'a Report>,
    samples: Vec<&'a Sample>,
}

impl Default for Site {
    fn default() -> Self {
        let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            started: Instant::now(),
            run: format!("{:x}", unix_time.as_nanos()),
            state: Mutex::default(),
        }
    }
}

impl Site {
    pub fn publish(&self, report: Report) {
        let mut state = self.state();
        let sample = Sample {
            uptime_ms: self.uptime_ms(),
            follows_gap: state.current().is_none(),
            instances: report.instances,
            elections: report.elections,
        };
        if state.samples.len() == MAX_SAMPLES {
            state.samples.pop_front();
        }
        state.samples.push_back(sample);
        (state.latest, state.error) = (Some((Instant::now(), report)), None);
    }

    pub fn publish_error(&self, error: String) {
        self.state().error = Some(error);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn uptime_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    fn json(&self, query: &str) -> Reply {
        let from_ms = match query.strip_prefix("samples_from=").map(str::parse) {
            Some(Ok(from_ms)) => from_ms,
            None if query.is_empty() => u64::MAX,
            _ => {
                let message = "the only parameter is samples_from, an uptime in milliseconds";
                return Reply::error(StatusCode::BAD_REQUEST, message);
            }
        };
        let state = self.state();
        let (latest, stale) = (state.latest.as_ref(), state.current().is_none());
        let samples = state.samples.iter();
        let body = Body {
            run: &self.run,
            uptime_ms: self.uptime_ms(),
            stale,
            age_seconds: latest.map(|(made, _)| made.elapsed().as_secs()),
            error: state.error.as_deref(),
            report: latest.map(|(_, report)| report),
            samples: samples.filter(|it| it.uptime_ms >= from_ms).collect(),
        };
        Reply::json(StatusCode::OK, &body)
    }
}

impl State {
    fn current(&self) -> Option<&Report> {
        let (made, report) = self.latest.as_ref()?;
        (self.error.is_none() && made.elapsed() < report.stale_after()).then_some(report)
    }
}

impl Handler for Site {
    async fn get(&self, path: &str, query: &str) -> Reply {
        let file = |content_type, text: &str| Reply::text(content_type, text.into());
        match path {
            "/" => file("text/html; charset=utf-8", include_str!("page/index.html")),
            "/page.css" => file("text/css", include_str!("page/page.css")),
            "/page.js" => file("text/javascript", include_str!("page/page.js")),
            "/plot.js" => file("text/javascript", include_str!("page/plot.js")),
            "/icon.svg" => file("image/svg+xml", include_str!("page/icon.svg")),
            "/v1/fleet" => self.json(query),
            "/metrics" => metrics::reply(self.state().current()),
            _ => Reply::error(
                StatusCode::NOT_FOUND,
                "the paths are /, /v1/fleet and /metrics",
            ),
        }
    }
}
