//! A member's address or name.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    str::FromStr,
};

use tokio_rustls::rustls::pki_types::DnsName;

/// It prints as in a URL.
#[derive(Clone, PartialEq, Eq)]
pub enum Host {
    Address(IpAddr),
    Name(String),
}

impl Host {
    /// A node listens on addresses only.
    pub fn listen_address(&self) -> Self {
        match self {
            Self::Name(_) => Self::Address(Ipv4Addr::UNSPECIFIED.into()),
            address => address.clone(),
        }
    }

    /// The names in its certificates. On loopback, its connections come from the first address there.
    pub fn names(&self) -> Vec<String> {
        match self {
            Self::Name(name) => vec![name.clone()],
            Self::Address(IpAddr::V4(address)) if address.is_loopback() => {
                [*address, Ipv4Addr::LOCALHOST]
                    .map(|it| it.to_string())
                    .into()
            }
            Self::Address(address) => vec![address.to_string()],
        }
    }
}

impl FromStr for Host {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bracketed = text
            .strip_prefix('[')
            .and_then(|rest| rest.strip_suffix(']'));
        let address =
            bracketed.map_or_else(|| text.parse(), |it| it.parse::<Ipv6Addr>().map(IpAddr::V6));
        match address {
            Ok(address) if !address.is_unspecified() => Ok(Self::Address(address)),
            Err(_) if DnsName::try_from(text).is_ok() => Ok(Self::Name(text.to_ascii_lowercase())),
            _ => Err("expected one machine's IP address or name, without a scheme or a port"),
        }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(IpAddr::V6(address)) => write!(f, "[{address}]"),
            Self::Address(address) => address.fmt(f),
            Self::Name(name) => name.fmt(f),
        }
    }
}
