//! Decides whether a listen URL on `0.0.0.0` serves IPv6 too, as it does in etcd.
//!
//! With `--allow-unauthenticated` it does not. An IPv4 firewall may then be the node's only guard,
//! so the operator has to ask for IPv6 by writing `[::]`.

use std::net::{Ipv4Addr, Ipv6Addr};

use super::{ConfigError, Url, settings::Settings, without_repeats};

/// Returns `urls` with `[::]` in place of each `0.0.0.0` that is to serve both families.
pub fn widen(settings: &Settings, urls: &[Url]) -> Result<Vec<Url>, ConfigError> {
    let is_guarded = !settings.is_on("allow-unauthenticated")?;
    let widen = |url: &Url| {
        let ipv4 = Some((Ipv4Addr::UNSPECIFIED, url.port).into());
        let ipv6 = Some((Ipv6Addr::UNSPECIFIED, url.port).into());
        // Both wildcards cannot be bound to one port.
        let lists_both = urls.iter().any(|other| other.socket_addr() == ipv6);
        let mut url = url.clone();
        if url.socket_addr() == ipv4 && (is_guarded || lists_both) {
            url.host = "[::]".into();
        }
        url
    };
    Ok(without_repeats(urls.iter().map(widen).collect()))
}
