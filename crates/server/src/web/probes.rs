//! The pages that need no login: health checks, the version and the metrics.

use std::{sync::Arc, time::Duration};

use http::{Method, Response, StatusCode, Uri};
use serde_json::json;
use tidewater_node::{Node, Role};
use tidewater_wire::pb::AlarmType;

use super::{JSON, TEXT, page};
use crate::{
    API_VERSION, auth::NO_READS_WHILE_CUT_OFF, metrics, resources::read_workers::Length,
    server::Server,
};

/// Kubernetes gives a probe one second by default, and would rather have an answer.
const CONFIRM_TIMEOUT: Duration = Duration::from_millis(900);

const STARTING: &str = "this node is starting";
const NOT_CAUGHT_UP: &str = "this node has not caught up, and answers no reads";
const READY: &[&str] = &[
    "data_corruption",
    "serializable_read",
    "linearizable_read",
    "non_learner",
    "history",
    "takes_clients",
];

/// Where a request came in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Port {
    Client,
    /// One of `--listen-metrics-urls`, which tenants have no need to reach.
    Monitoring,
}

pub(super) async fn respond(
    server: &Arc<Server>,
    port: Port,
    method: &Method,
    uri: &Uri,
) -> Response<String> {
    if ![Method::GET, Method::HEAD].contains(method) {
        return page(
            StatusCode::METHOD_NOT_ALLOWED,
            TEXT,
            "Method Not Allowed\n".into(),
        );
    }
    let query = Query(uri.query().unwrap_or_default());
    let parts: Vec<_> = uri.path().split('/').skip(1).collect();
    match parts[..] {
        ["health"] => health(server, query).await,
        ["livez"] | ["livez", "serializable_read"] => alive(server, query),
        ["readyz"] => checklist(server, READY, query).await,
        ["readyz", check] if READY.contains(&check) => checklist(server, &[check], query).await,
        ["version"] => {
            let versions = json!({
                "etcdserver": API_VERSION,
                "etcdcluster": API_VERSION,
                "storage": API_VERSION,
                "tidewater": env!("CARGO_PKG_VERSION"),
            });
            page(StatusCode::OK, JSON, versions.to_string())
        }
        ["metrics"] => {
            let (shared, summary) = (Arc::clone(server), server.summary().await);
            let is_open = !server.backend.auth().enabled() && !server.config.auth.needs_certificate;
            let names_tenants = is_open || port == Port::Monitoring;
            match server
                .workers
                .run(Length::Metrics, move || {
                    metrics::render(&shared, &summary, names_tenants)
                })
                .await
            {
                Ok(text) => page(
                    StatusCode::OK,
                    "text/plain; version=0.0.4; charset=utf-8",
                    text,
                ),
                Err(status) => page(StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{status}\n")),
            }
        }
        _ => page(StatusCode::NOT_FOUND, TEXT, "404 page not found\n".into()),
    }
}

/// What is said before there is a node to ask.
pub(super) fn respond_while_starting(uri: &Uri) -> Response<String> {
    let (status, content_type, text) = match uri.path().split('/').nth(1) {
        Some("livez") => return page(StatusCode::OK, TEXT, "ok\n".into()),
        Some("health") => {
            // Restart probes that were written for etcd ask this way.
            let alive = Query(uri.query().unwrap_or_default()).has("serializable", "true");
            (
                verdict(alive),
                JSON,
                json!({ "health": alive.to_string(), "reason": STARTING }).to_string(),
            )
        }
        Some("v3") => (
            verdict(false),
            JSON,
            json!({ "code": 14, "message": STARTING }).to_string(),
        ),
        _ => (verdict(false), TEXT, format!("{STARTING}\n")),
    };
    page(status, content_type, text)
}

#[derive(Clone, Copy)]
struct Query<'a>(&'a str);

impl Query<'_> {
    fn has(self, name: &str, value: &str) -> bool {
        self.0
            .split('&')
            .any(|pair| pair.split_once('=') == Some((name, value)))
    }

    fn is_verbose(self) -> bool {
        self.0
            .split('&')
            .any(|pair| pair.split('=').next() == Some("verbose"))
    }
}

async fn health(server: &Server, query: Query<'_>) -> Response<String> {
    let mut alarms = raised(server)
        .await
        .into_iter()
        .map(|alarm| alarm.as_str_name());
    let reason = if let Some(alarm) = alarms.find(|alarm| !query.has("exclude", alarm)) {
        format!("ALARM {alarm}")
    } else if query.has("serializable", "true") {
        // Restart probes that were written for etcd ask this way, so it passes as `/livez` does.
        let reason = serializable_read(server)
            .unwrap_or_else(Some)
            .unwrap_or_default();
        let text = json!({ "health": "true", "reason": reason }).to_string();
        return page(StatusCode::OK, JSON, text);
    } else if server.backend.health().borrow().leader.is_none() {
        "RAFT NO LEADER".into()
    } else {
        confirm(server)
            .await
            .err()
            .map(|problem| format!("RANGE ERROR:{problem}"))
            .unwrap_or_default()
    };
    let healthy = reason.is_empty();
    page(
        verdict(healthy),
        JSON,
        json!({ "health": healthy.to_string(), "reason": reason }).to_string(),
    )
}

/// A node that answers is alive. A restart would only make its recovery begin again.
fn alive(server: &Server, query: Query<'_>) -> Response<String> {
    let report = match serializable_read(server) {
        _ if !query.is_verbose() || query.has("exclude", "serializable_read") => String::new(),
        Ok(remark) => passed("serializable_read", remark),
        Err(problem) => format!("[+]serializable_read excluded: {problem}\n"),
    };
    page(StatusCode::OK, TEXT, report + "ok\n")
}

fn passed(check: &str, remark: Option<String>) -> String {
    let remark = remark.map(|text| format!(": {text}")).unwrap_or_default();
    format!("[+]{check} ok{remark}\n")
}

async fn checklist(server: &Server, checks: &[&str], query: Query<'_>) -> Response<String> {
    let (mut report, mut healthy) = (String::new(), true);
    for check in checks.iter().filter(|check| !query.has("exclude", check)) {
        let outcome = run(server, check, checks.len() == 1).await;
        healthy &= outcome.is_ok();
        report += &match outcome {
            Ok(remark) => passed(check, remark),
            Err(problem) => format!("[-]{check} failed: {problem}\n"),
        };
    }
    if healthy && !query.is_verbose() {
        report.clear();
    }
    page(
        verdict(healthy),
        TEXT,
        report + if healthy { "ok\n" } else { "" },
    )
}

/// A check that passes may have a remark.
async fn run(server: &Server, check: &str, is_alone: bool) -> Result<Option<String>, String> {
    match check {
        "serializable_read" => serializable_read(server),
        "linearizable_read" => confirm(server).await.map(|()| None),
        "history" => history(server, is_alone),
        "takes_clients" if server.placing.is_stopped() => {
            Err("this node or its network is much worse than the others".into())
        }
        "data_corruption" if raised(server).await.contains(&AlarmType::Corrupt) => {
            Err("alarm activated: CORRUPT".into())
        }
        "non_learner" if server.backend.health().borrow().role == Role::Learner => {
            Err("not supported for learner".into())
        }
        // An empty node has heard of no alarm, and has no vote.
        _ if server
            .backend
            .full_node()
            .is_some_and(|node| !node.has_caught_up()) =>
        {
            Err(NOT_CAUGHT_UP.into())
        }
        _ => Ok(None),
    }
}

/// By itself, this check allows the next disk to be replaced. Among the others it steers load
/// balancers, which must not lose a node over history that may never come.
fn history(server: &Server, is_alone: bool) -> Result<Option<String>, String> {
    const INCOMPLETE: &str = "this node does not have its vote and all of the history yet";
    let Some(node) = server.backend.full_node() else {
        return Ok(None);
    };
    // No member fetches history from a replica.
    if node.has_been_complete() || node.health().borrow().role == Role::Replica {
        Ok(None)
    } else if !node.has_caught_up() {
        Err(NOT_CAUGHT_UP.into())
    } else if node.awaits_history() {
        Err("this node is still fetching its history".into())
    } else if is_alone {
        Err(INCOMPLETE.into())
    } else {
        Ok(Some(INCOMPLETE.into()))
    }
}

fn serializable_read(server: &Server) -> Result<Option<String>, String> {
    let health = *server.backend.health().borrow();
    match server.backend.staleness() {
        _ if *server.stopping.borrow() => Err("this node is stopping".into()),
        Some(_) if server.backend.auth().enabled() => {
            Err(format!("this node {NO_READS_WHILE_CUT_OFF}"))
        }
        Some(age) => Ok(Some(format!(
            "this node is cut off, and up to {} s stale",
            age.as_secs() + 1
        ))),
        None if health.serving || health.cut_off => Ok(None),
        None => Err(NOT_CAUGHT_UP.into()),
    }
}

async fn confirm(server: &Server) -> Result<(), String> {
    if *server.stopping.borrow() {
        return Err("this node is stopping".into());
    }
    if let Some(wait) = server.backend.full_node().and_then(Node::survey_wait) {
        return Err(format!("this node {wait}"));
    }
    if !server.backend.health().borrow().serving {
        return Err("this node is catching up or cut off".into());
    }
    if server.backend.health().borrow().recovering {
        return Err("this node does not count towards a majority yet".into());
    }
    match tokio::time::timeout(CONFIRM_TIMEOUT, server.backend.confirm(1)).await {
        Ok(confirmed) => confirmed.map_err(|status| status.message.into_owned()),
        Err(_) => Err("no majority answered in time".into()),
    }
}

async fn raised(server: &Server) -> Vec<AlarmType> {
    let disk_full = (server.backend.full_node())
        .and_then(|node| node.status().disk_full.then_some(AlarmType::Nospace));
    let alarms = server.summary().await.alarms;
    alarms
        .iter()
        .map(|alarm| alarm.alarm())
        .chain(disk_full)
        .collect()
}

fn verdict(healthy: bool) -> StatusCode {
    if healthy {
        StatusCode::OK
    } else {
        StatusCode::SERVICE_UNAVAILABLE
    }
}
