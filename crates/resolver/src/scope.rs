//! The parts of the store that a resolver follows.

use serde::{Deserialize, Serialize};
use tidewater_client::discovery::{DRAINS, LISTINGS, RECORDS};

/// A set of names that are loaded, or denied to the user, together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    AllServices,
    Service(String),
    /// One election. Consumers ask for it by the part of its name after the last slash.
    Election(String),
    /// Every election directly under this prefix, which ends in a slash.
    ElectionsUnder(String),
    /// The keys under this prefix, which ends in a slash.
    Keys(String),
}

/// What a consumer's name refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Service,
    Leader,
    /// A prefix of keys, as Consul names it: without a slash at its start.
    Keys,
}

impl Scope {
    pub fn service(name: &str) -> Result<Self, &'static str> {
        if name.is_empty() || name.contains('/') {
            return Err("a service's name must not be empty or contain '/'");
        }
        Ok(Self::Service(name.into()))
    }

    /// One election or, if `name` ends in a slash, every election directly under it.
    pub fn election(name: &str) -> Result<Self, &'static str> {
        match name {
            "" => Err("an election's name must not be empty"),
            _ if name.ends_with('/') => Ok(Self::ElectionsUnder(name.into())),
            _ => Ok(Self::Election(name.into())),
        }
    }

    pub fn keys(prefix: &str) -> Result<Self, &'static str> {
        if !prefix.ends_with('/') || prefix == "/" || prefix.starts_with("//") {
            return Err(
                "give a prefix that has a name and ends in '/', such as /config/ or traefik/",
            );
        }
        Ok(Self::Keys(prefix.into()))
    }

    pub(crate) fn kind(&self) -> Kind {
        match self {
            Self::AllServices | Self::Service(_) => Kind::Service,
            Self::Election(_) | Self::ElectionsUnder(_) => Kind::Leader,
            Self::Keys(_) => Kind::Keys,
        }
    }

    /// The name that consumers ask for, if the scope has only one.
    pub(crate) fn only_name(&self) -> Option<&str> {
        match self {
            Self::Service(name) | Self::Election(name) => name.rsplit('/').next(),
            Self::Keys(prefix) => Some(prefix.trim_start_matches('/')),
            Self::AllServices | Self::ElectionsUnder(_) => None,
        }
    }

    /// The key prefixes to follow. The user must be able to read the first; the others add detail.
    pub(crate) fn prefixes(&self) -> Vec<String> {
        let roots = [LISTINGS, RECORDS, DRAINS];
        match self {
            Self::AllServices => roots.map(String::from).into(),
            Self::Service(name) => roots.map(|root| format!("{root}{name}/")).into(),
            Self::Election(name) => vec![format!("{name}/")],
            Self::ElectionsUnder(prefix) | Self::Keys(prefix) => vec![prefix.clone()],
        }
    }
}
