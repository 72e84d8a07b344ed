//! Keeps web pages away from the store. A browser will POST to `localhost` for any page that asks.

use std::net::IpAddr;

use http::{
    HeaderMap, HeaderValue,
    header::{
        ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
        HOST, ORIGIN, SEC_WEBSOCKET_KEY, VARY,
    },
    uri::Authority,
};

use crate::config::GatewayConfig;

/// The headers to add to the response, or why the request is refused.
pub fn check(
    config: &GatewayConfig,
    request: &HeaderMap,
    is_tls: bool,
) -> Result<HeaderMap, &'static str> {
    let lists = |allowed: &[String], name: &[u8]| {
        allowed
            .iter()
            .any(|entry| entry == "*" || entry.as_bytes().eq_ignore_ascii_case(name))
    };
    if !is_tls && !config.allowed_hosts.is_empty() {
        let authority = request
            .get(HOST)
            .and_then(|host| Authority::try_from(host.as_bytes()).ok());
        if !lists(
            &config.allowed_hosts,
            authority.as_ref().map_or("", Authority::host).as_bytes(),
        ) {
            return Err("this Host is not listed in --host-whitelist\n");
        }
    }
    match request.get(ORIGIN) {
        None => Ok(HeaderMap::new()),
        Some(origin) if lists(&config.allowed_origins, origin.as_bytes()) => {
            Ok(HeaderMap::from_iter([
                (ACCESS_CONTROL_ALLOW_ORIGIN, origin.clone()),
                (
                    ACCESS_CONTROL_ALLOW_METHODS,
                    HeaderValue::from_static("GET, POST"),
                ),
                (
                    ACCESS_CONTROL_ALLOW_HEADERS,
                    HeaderValue::from_static("authorization, content-type"),
                ),
                (VARY, ORIGIN.into()),
            ]))
        }
        Some(origin) if is_own_websocket(request, origin, is_tls) => Ok(HeaderMap::new()),
        Some(_) => Err("this Origin is not listed in --cors\n"),
    }
}

/// Some WebSocket libraries give the server itself as their origin. A page can do that too, by
/// pointing its own name at the node, but not with an address or past TLS.
fn is_own_websocket(request: &HeaderMap, origin: &HeaderValue, is_tls: bool) -> bool {
    let scheme: &[u8] = if is_tls { b"https://" } else { b"http://" };
    let is_fixed = |authority: Authority| {
        let host = authority.host().trim_matches(['[', ']']);
        is_tls || host == "localhost" || host.parse::<IpAddr>().is_ok()
    };
    let host = request.get(HOST).map(HeaderValue::as_bytes);
    request.contains_key(SEC_WEBSOCKET_KEY)
        && host.is_some_and(|host| {
            origin.as_bytes().strip_prefix(scheme) == Some(host)
                && Authority::try_from(host).is_ok_and(is_fixed)
        })
}
