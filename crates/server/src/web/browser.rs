//! Keeps web pages away from the store. A browser will POST to `localhost` for any page that asks.

use http::{
    HeaderMap, HeaderValue,
    header::{
        ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
        HOST, ORIGIN, VARY,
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
        Some(_) => Err("this Origin is not listed in --cors\n"),
    }
}
