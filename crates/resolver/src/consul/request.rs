//! Reads the path and query string of a request to Consul's API.

use std::time::Duration;

use hyper::StatusCode;
use percent_encoding::percent_decode_str;

use crate::web::Reply;

const DEFAULT_WAIT: Duration = Duration::from_mins(5);
const MAX_WAIT: Duration = Duration::from_mins(10);
const PATHS: &str = "of Consul's API, Tidewater serves only /v1/ followed by catalog/services, \
    catalog/service/NAME, catalog/datacenters, health/service/NAME, health/checks/NAME, \
    health/state/STATE, agent/self or kv/KEY";

pub enum Request {
    Agent,
    Datacenters,
    Query(Query),
}

pub struct Query {
    pub resource: Resource,
    /// The index of the answer that the client has, or zero.
    pub index: u64,
    /// How long to wait for news.
    pub wait: Duration,
    pub is_consistent: bool,
}

/// Everything that an answer's body depends on.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Resource {
    Services(Services),
    Keys(Keys),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Services {
    /// One service, or all.
    pub name: Option<String>,
    pub form: ServiceForm,
    pub site: Option<String>,
    pub tags: Vec<String>,
    /// Only the instances whose check has this status.
    pub status: Option<&'static str>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum ServiceForm {
    Names,
    Catalog,
    Health,
    Checks,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Keys {
    /// A key or a prefix.
    pub path: String,
    pub is_prefix: bool,
    pub is_raw: bool,
    pub only_names: bool,
    pub separator: String,
}

impl Request {
    /// Consul ignores a parameter that it does not know. One that is unknown here is refused, since
    /// it may be a filter in Consul.
    pub fn parse(path: &str, query: &str, datacenter: &str) -> Result<Self, Reply> {
        let bad = |message: &str| Reply::error(StatusCode::BAD_REQUEST, message);
        let path = percent_decode_str(path).decode_utf8();
        let path = path.map_err(|_| bad("the path is not UTF-8"))?;
        // Some clients would take 404 for an empty answer.
        let mut request =
            Self::at(&path).ok_or_else(|| Reply::error(StatusCode::NOT_IMPLEMENTED, PATHS))?;
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            match (&*name, &*value, &mut request) {
                ("dc", other, _) if !other.is_empty() && other != datacenter => {
                    return Err(bad(&format!("the only datacenter is {datacenter:?}")));
                }
                ("dc" | "stale" | "cached" | "pretty" | "token", ..)
                | ("ns" | "partition", "" | "default", _)
                | ("filter" | "near" | "peer", "", _) => {}
                (name, value, Self::Query(query)) => {
                    query.take(name, value).map_err(|it| bad(&it))?
                }
                (name, ..) => return Err(bad(&unsupported(name))),
            }
        }
        if let Self::Query(query) = &mut request {
            if query.index == 0 {
                query.wait = Duration::ZERO;
            }
            if matches!(&query.resource, Resource::Keys(keys) if keys.path.is_empty() && !keys.is_prefix)
            {
                return Err(bad("the key's name is missing"));
            }
        }
        Ok(request)
    }

    fn at(path: &str) -> Option<Self> {
        let services = |name: Option<&str>, form, status| {
            let is_valid = name.is_none_or(|it| !it.is_empty() && !it.contains('/'));
            is_valid.then(|| {
                Resource::Services(Services {
                    name: name.map(String::from),
                    form,
                    site: None,
                    tags: Vec::new(),
                    status,
                })
            })
        };
        let (area, rest) = path.strip_prefix("/v1/")?.split_once('/')?;
        let resource = match (area, rest.split_once('/')) {
            ("kv", _) => Resource::Keys(Keys {
                path: rest.into(),
                ..Keys::default()
            }),
            ("agent", _) if rest == "self" => return Some(Self::Agent),
            ("catalog", _) if rest == "datacenters" => return Some(Self::Datacenters),
            ("catalog", _) if rest == "services" => services(None, ServiceForm::Names, None)?,
            ("catalog", Some(("service", name))) => {
                services(Some(name), ServiceForm::Catalog, None)?
            }
            ("health", Some(("service", name))) => services(Some(name), ServiceForm::Health, None)?,
            ("health", Some(("checks", name))) => services(Some(name), ServiceForm::Checks, None)?,
            ("health", Some(("state", "any"))) => services(None, ServiceForm::Checks, None)?,
            ("health", Some(("state", state))) => {
                let known = ["passing", "warning", "critical"];
                let status = known.into_iter().find(|it| *it == state)?;
                services(None, ServiceForm::Checks, Some(status))?
            }
            _ => return None,
        };
        Some(Self::Query(Query {
            resource,
            index: 0,
            wait: DEFAULT_WAIT,
            is_consistent: false,
        }))
    }
}

impl Query {
    fn take(&mut self, name: &str, value: &str) -> Result<(), String> {
        match (name, &mut self.resource) {
            ("index" | "wait", _) if value.is_empty() => {}
            ("index", _) => {
                self.index =
                    (value.parse()).map_err(|_| "index must be that of an earlier answer")?;
            }
            ("wait", _) => {
                let wait = tidewater_host::parse_duration(value);
                self.wait = match wait.map_err(|_| "wait must be a time such as 30s")? {
                    Duration::ZERO => DEFAULT_WAIT,
                    wait => wait.min(MAX_WAIT),
                };
            }
            ("consistent", _) => self.is_consistent = true,
            (_, Resource::Services(services)) => services.take(name, value)?,
            ("recurse", Resource::Keys(keys)) => keys.is_prefix = true,
            ("keys", Resource::Keys(keys)) => (keys.is_prefix, keys.only_names) = (true, true),
            ("raw", Resource::Keys(keys)) => keys.is_raw = true,
            ("separator", Resource::Keys(keys)) => keys.separator = value.into(),
            _ => return Err(unsupported(name)),
        }
        Ok(())
    }
}

impl Services {
    fn take(&mut self, name: &str, value: &str) -> Result<(), String> {
        match (name, self.form) {
            ("tag", ServiceForm::Catalog | ServiceForm::Health) => self.tags.push(value.into()),
            ("passing", ServiceForm::Health) => {
                self.status = match &*value.to_ascii_lowercase() {
                    "" | "1" | "t" | "true" => Some("passing"),
                    "0" | "f" | "false" => None,
                    _ => return Err("passing must be true or false".into()),
                };
            }
            ("node-meta", _) => match (value.strip_prefix("site:"), &self.site) {
                (Some(site), None) if !site.is_empty() => self.site = Some(site.into()),
                _ => return Err("node-meta must be site:NAME, and be given once".into()),
            },
            _ => return Err(unsupported(name)),
        }
        Ok(())
    }
}

fn unsupported(name: &str) -> String {
    format!("Tidewater does not support the parameter {name:?} on this path")
}
