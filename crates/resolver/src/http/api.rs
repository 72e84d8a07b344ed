//! Builds the answer to a request from the directory.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use hyper::StatusCode;
use serde::Serialize;
use serde_json::json;

use super::request::{Request, Resource};
use crate::{
    directory::{Directory, Found, Selection},
    list::{Filter, Instance},
    scope::Kind,
    web::Reply,
};

const MAX_BAD_RECORDS_SHOWN: usize = 100;

pub fn respond(directory: &Directory, request: &Request, now: Instant) -> Reply {
    let reply = match &request.resource {
        Resource::List(kind, name) => directory
            .find(*kind, name, now)
            .map(|found| list(name, &found, &request.filter, now)),
        Resource::ServiceNames => Selection::all(directory, now).map(|all| all.counts()),
        Resource::Prometheus(names) if names.is_empty() => {
            Selection::all(directory, now).map(|all| all.targets(&request.filter))
        }
        Resource::Prometheus(names) => {
            Selection::named(directory, names, now).map(|named| named.targets(&request.filter))
        }
        Resource::Status => Ok(status(directory, now)),
    };
    reply.unwrap_or_else(Reply::from)
}

/// Whether the answer would tell a waiting client nothing new.
pub fn should_wait(directory: &Directory, request: &Request, now: Instant) -> bool {
    let Resource::List(kind, name) = &request.resource else {
        return false;
    };
    match directory.find(*kind, name, now) {
        Ok(found) => request.version == Some(found.list.version()),
        Err(reason) => !reason.is_refusal(),
    }
}

fn list(name: &str, found: &Found, filter: &Filter, now: Instant) -> Reply {
    #[derive(Serialize)]
    struct Body<'a> {
        name: &'a str,
        version: String,
        age_seconds: f64,
        stale: bool,
        held_for_seconds: Option<f64>,
        instances: Vec<Shown<'a>>,
    }
    #[derive(Serialize)]
    struct Shown<'a> {
        id: &'a str,
        address: &'a str,
        port: Option<u16>,
        site: &'a str,
        weight: u16,
        tags: &'a [String],
        held: bool,
    }

    let admitted = found
        .list
        .serving()
        .filter(|instance| filter.admits(&instance.record));
    let instances = admitted.map(|Instance { id, record, held }| Shown {
        id,
        address: &record.address,
        port: record.port,
        site: &record.site,
        weight: record.weight,
        tags: &record.tags,
        held: *held,
    });
    let body = Body {
        name,
        version: format!("{:016x}", found.list.version()),
        age_seconds: seconds(found.freshness.age),
        stale: found.freshness.is_stale,
        held_for_seconds: found.list.held_for(now).map(seconds),
        instances: instances.collect(),
    };
    Reply::dated(&body, found.freshness)
}

impl Selection {
    fn counts(&self) -> Reply {
        let counts: BTreeMap<_, _> = self
            .lists
            .iter()
            .map(|(name, list)| (name, list.serving().count()))
            .collect();
        Reply::dated(&json!({ "services": counts }), self.freshness)
    }

    /// Includes the instances that get no traffic, since their metrics say why they fail.
    fn targets(&self, filter: &Filter) -> Reply {
        #[derive(Serialize)]
        struct Group<'a> {
            targets: [String; 1],
            labels: Labels<'a>,
        }
        #[derive(Serialize)]
        struct Labels<'a> {
            __meta_tidewater_service: &'a str,
            __meta_tidewater_id: &'a str,
            __meta_tidewater_site: &'a str,
            __meta_tidewater_tags: String,
            __meta_tidewater_state: &'a str,
        }

        let mut groups = Vec::new();
        for (service, list) in &self.lists {
            let admitted = list
                .instances
                .iter()
                .filter(|instance| filter.admits(&instance.record));
            groups.extend(admitted.map(|Instance { id, record, held }| Group {
                targets: [match record.port {
                    // Prometheus puts the target in a URL as it is.
                    None if record.address.contains(':') => format!("[{}]", record.address),
                    _ => record.endpoint(),
                }],
                labels: Labels {
                    __meta_tidewater_service: service,
                    __meta_tidewater_id: id,
                    __meta_tidewater_site: &record.site,
                    __meta_tidewater_tags: format!(",{},", record.tags.join(",")),
                    __meta_tidewater_state: if *held { "held" } else { record.state.as_str() },
                },
            }));
        }
        Reply::dated(&groups, self.freshness)
    }
}

/// The resolver is ready when some scope can be answered for, and every other is denied. Keys are
/// not saved, so waiting for them would keep the saved lists from their clients in an outage.
fn status(directory: &Directory, now: Instant) -> Reply {
    let (mut scopes, mut has_answers, mut lacks_data) = (Vec::new(), false, false);
    for (scope, section) in directory.sections() {
        let snapshot = Result::as_ref(&section).map_err(|reason| *reason);
        match snapshot.and_then(|snapshot| Ok((snapshot, directory.freshness(snapshot, now)?))) {
            Ok((snapshot, freshness)) => {
                has_answers = true;
                let held = snapshot.lists.iter().filter(|(_, list)| list.is_held());
                let bad_records = snapshot.bad_records.iter().take(MAX_BAD_RECORDS_SHOWN);
                let bad_records = bad_records.map(|(key, reason)| json!({ "key": key.escape_ascii().to_string(), "error": reason }));
                scopes.push(json!({
                    "prefix": scope.prefixes()[0],
                    "names": snapshot.lists.len(),
                    "age_seconds": seconds(freshness.age),
                    "stale": freshness.is_stale,
                    "from_file": snapshot.saved.is_some(),
                    "held": held.map(|(name, _)| name).collect::<Vec<_>>(),
                    "bad_record_count": snapshot.bad_records.len(),
                    "bad_records": bad_records.collect::<Vec<_>>(),
                }));
            }
            Err(reason) => {
                lacks_data |= !reason.is_refusal() && scope.kind() != Kind::Keys;
                scopes.push(json!({ "prefix": scope.prefixes()[0], "error": reason.message() }));
            }
        }
    }
    let is_ready = has_answers && !lacks_data;
    let status = if is_ready {
        StatusCode::OK
    } else {
        StatusCode::SERVICE_UNAVAILABLE
    };
    Reply::json(status, &json!({ "ready": is_ready, "following": scopes }))
}

fn seconds(duration: Duration) -> f64 {
    duration.as_millis() as f64 / 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::decoders::directory_with;

    #[test]
    fn an_ipv6_target_has_brackets_with_or_without_a_port() {
        let now = Instant::now();
        let directory = directory_with("api", ["::1", "[::2]:80", "10.0.0.1"], now);
        let request = Request::parse("/v1/prometheus", "").ok().unwrap();
        let body = respond(&directory, &request, now).body;
        let groups: Vec<serde_json::Value> = serde_json::from_slice(&body).unwrap();
        let targets: Vec<_> = groups.iter().map(|group| &group["targets"][0]).collect();
        assert_eq!(targets, ["[::1]", "[::2]:80", "10.0.0.1"]);
    }
}
