//! Reads the path and query string of a request.

use std::time::Duration;

use hyper::StatusCode;
use percent_encoding::percent_decode_str;

use crate::{list::Filter, scope::Kind, web::Reply};

const DEFAULT_WAIT: Duration = Duration::from_secs(60);
const MAX_WAIT: Duration = Duration::from_mins(10);

pub struct Request {
    pub resource: Resource,
    pub filter: Filter,
    /// The version of the list that the client already has.
    pub version: Option<u64>,
    /// How long to wait for the list to be loaded, and to differ from `version`.
    pub wait: Duration,
}

pub enum Resource {
    List(Kind, String),
    ServiceNames,
    /// The targets of these services, or of all if there are none.
    Prometheus(Vec<String>),
    Status,
}

impl Request {
    /// An unknown parameter is refused, since a mistyped filter would send traffic everywhere.
    pub fn parse(path: &str, query: &str) -> Result<Self, Reply> {
        let bad = |message: &str| Reply::error(StatusCode::BAD_REQUEST, message);
        let mut resource = resource_at(path).ok_or_else(|| {
            let paths =
                "/v1/services, /v1/services/NAME, /v1/leaders/NAME, /v1/prometheus, /v1/status and /metrics";
            Reply::error(StatusCode::NOT_FOUND, &format!("the paths are {paths}"))
        })?;
        let (mut filter, mut version, mut wait) = (Filter::default(), None, None);
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            match (&*name, &mut resource) {
                ("service", Resource::Prometheus(services)) => services.push(value.into()),
                ("tag", Resource::List(..) | Resource::Prometheus(_)) => {
                    filter.tags.push(value.into())
                }
                ("site", Resource::List(..) | Resource::Prometheus(_)) => {
                    if filter.site.replace(value.into()).is_some() {
                        return Err(bad("site may be given only once"));
                    }
                }
                ("version", Resource::List(..)) => {
                    let parsed = u64::from_str_radix(&value, 16);
                    version =
                        Some(parsed.map_err(|_| bad("version must be that of an earlier answer"))?);
                }
                ("wait", Resource::List(..)) => {
                    let parsed = parse_wait(&value);
                    wait = Some(
                        parsed.ok_or_else(|| bad("wait must be a time such as 30s, up to 10m"))?,
                    );
                }
                _ => return Err(bad(&format!("this path has no parameter {name:?}"))),
            }
        }
        let wait = wait.or(version.map(|_| DEFAULT_WAIT)).unwrap_or_default();
        Ok(Self {
            resource,
            filter,
            version,
            wait,
        })
    }
}

fn resource_at(path: &str) -> Option<Resource> {
    let list = |kind, name: &str| {
        let name = percent_decode_str(name).decode_utf8().ok()?;
        (!name.is_empty() && !name.contains('/')).then(|| Resource::List(kind, name.into()))
    };
    let path = path.strip_prefix("/v1/")?;
    match path.split_once('/').unwrap_or((path, "")) {
        ("services", "") => Some(Resource::ServiceNames),
        ("services", name) => list(Kind::Service, name),
        ("leaders", name) => list(Kind::Leader, name),
        ("prometheus", "") => Some(Resource::Prometheus(Vec::new())),
        ("status", "") => Some(Resource::Status),
        _ => None,
    }
}

fn parse_wait(text: &str) -> Option<Duration> {
    let seconds = text.parse().ok().map(Duration::from_secs);
    seconds
        .or_else(|| tidewater_host::parse_duration(text).ok())
        .filter(|wait| *wait <= MAX_WAIT)
}
