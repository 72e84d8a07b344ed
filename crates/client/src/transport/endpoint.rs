//! A node's client address.

use std::{fmt, str::FromStr};

use http::uri::{Authority, Scheme};

const DEFAULT_PORT: u16 = 2379;

/// `host:port`, `http://host:port` or `https://host:port`. The port defaults to 2379.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Endpoint {
    authority: Authority,
    port: u16,
    tls: bool,
}

/// Text that is not an [`Endpoint`].
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an endpoint: expected host:port, http://host:port or https://host:port")]
pub struct InvalidEndpoint(String);

impl Endpoint {
    /// The name or address, without the brackets of an IPv6 literal.
    pub fn host(&self) -> &str {
        self.authority.host().trim_matches(['[', ']'])
    }

    /// The TCP port.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// Whether the scheme is `https`.
    pub fn is_tls(&self) -> bool {
        self.tls
    }

    /// The same address with the scheme `https`.
    pub fn with_tls(self) -> Self {
        Self { tls: true, ..self }
    }

    pub(super) fn scheme(&self) -> Scheme {
        if self.tls {
            Scheme::HTTPS
        } else {
            Scheme::HTTP
        }
    }

    pub(super) fn authority(&self) -> &Authority {
        &self.authority
    }
}

impl FromStr for Endpoint {
    type Err = InvalidEndpoint;

    fn from_str(text: &str) -> Result<Self, InvalidEndpoint> {
        let invalid = || InvalidEndpoint(text.to_owned());
        let (tls, address) = match text.trim().split_once("://") {
            None => (false, text.trim()),
            Some(("http", address)) => (false, address),
            Some(("https", address)) => (true, address),
            Some(_) => return Err(invalid()),
        };
        let address = address.trim_end_matches('/');
        let authority: Authority = address.parse().map_err(|_| invalid())?;
        if authority.host().is_empty() || address.contains('@') {
            return Err(invalid());
        }
        let port = match authority.port_u16() {
            Some(port) => port,
            None if authority.host() == address => DEFAULT_PORT,
            None => return Err(invalid()),
        };
        Ok(Self {
            authority,
            port,
            tls,
        })
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let host = self.authority.host();
        write!(f, "{}://{host}:{}", self.scheme(), self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_spellings_are_understood() {
        for (text, shown, host) in [
            ("127.0.0.1:1", "http://127.0.0.1:1", "127.0.0.1"),
            (" https://a.test/ ", "https://a.test:2379", "a.test"),
            ("http://[::1]:7", "http://[::1]:7", "::1"),
        ] {
            let endpoint: Endpoint = text.parse().unwrap();
            assert_eq!((&*endpoint.to_string(), endpoint.host()), (shown, host));
        }
    }

    #[test]
    fn anything_else_is_refused() {
        for text in ["", ":1", "a:99999", "a:b", "unix://a", "a/b", "u:p@a:1"] {
            assert!(text.parse::<Endpoint>().is_err(), "{text}");
        }
    }
}
