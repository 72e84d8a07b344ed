//! How a limit for a tenant is named, in errors, logs and listings.

use std::fmt;

use crate::{
    Code, Status,
    operatorpb::{Limit, Resource, limit::Tenant},
};

const EXCEEDED: &str = "tidewater: over the limit of ";

impl Resource {
    pub const ALL: [Self; 4] = [Self::Bytes, Self::Writes, Self::Leases, Self::Watches];

    pub fn name(self) -> &'static str {
        match self {
            Self::None => "nothing",
            Self::Bytes => "bytes",
            Self::Writes => "writes",
            Self::Leases => "leases",
            Self::Watches => "watches",
        }
    }
}

impl Limit {
    /// `user` or `prefix`, and which.
    pub fn tenant_name(&self) -> (&'static str, &[u8]) {
        match &self.tenant {
            Some(Tenant::User(user)) => ("user", user.as_bytes()),
            Some(Tenant::Prefix(prefix)) => ("prefix", prefix),
            None => ("user", &[]),
        }
    }

    /// What it limits, such as `leases for user "batch"`.
    pub fn subject(&self) -> String {
        let (resource, (kind, name)) = (self.resource().name(), self.tenant_name());
        format!("{resource} for {kind} \"{}\"", name.escape_ascii())
    }

    /// The answer to a request that would pass it, and so was not applied.
    pub fn exceeded(&self) -> Status {
        Status::new(Code::ResourceExhausted, format!("{EXCEEDED}{self}"))
    }
}

impl Status {
    /// Whether this is what [`Limit::exceeded`] makes.
    pub fn is_over_a_limit(&self) -> bool {
        self.code == Code::ResourceExhausted && self.message.starts_with(EXCEEDED)
    }
}

/// Such as `100 leases for user "batch"`.
impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.max, self.subject())
    }
}
