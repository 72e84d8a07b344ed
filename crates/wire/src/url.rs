//! The URLs that nodes listen on and advertise.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    str::FromStr,
};

/// `http://host:port` or `https://host:port`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Url {
    pub tls: bool,
    /// A name or an address; an IPv6 address keeps its brackets.
    pub host: String,
    pub port: u16,
}

impl Url {
    /// The host as resolvers and certificates name it.
    pub fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    /// The address to bind. `None` if the host is a name other than `localhost`.
    pub fn socket_addr(&self) -> Option<SocketAddr> {
        let ip: IpAddr = match self.bare_host() {
            "localhost" => Ipv4Addr::LOCALHOST.into(),
            host => host.parse().ok()?,
        };
        Some(SocketAddr::new(ip, self.port))
    }

    pub fn is_loopback(&self) -> bool {
        self.socket_addr()
            .is_some_and(|address| address.ip().is_loopback())
    }

    /// Whether the host means "every interface", which nobody can dial.
    pub fn is_wildcard(&self) -> bool {
        self.socket_addr()
            .is_some_and(|address| address.ip().is_unspecified())
    }
}

impl FromStr for Url {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let uri: http::Uri = text.parse().ok()?;
            let tls = match uri.scheme_str()? {
                "http" => false,
                "https" => true,
                _ => return None,
            };
            let bare = uri.path() == "/" && !text.contains(['?', '#', '@']);
            let host = uri
                .host()
                .filter(|host| bare && !host.is_empty())?
                .to_owned();
            Some(Self {
                tls,
                host,
                port: uri.port_u16()?,
            })
        };
        parse().ok_or_else(|| {
            format!("{text:?} is not of the form http://host:port or https://host:port")
        })
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scheme = if self.tls { "https" } else { "http" };
        write!(f, "{scheme}://{}:{}", self.host, self.port)
    }
}
