//! What the resolver reads: DNS queries, HTTP and xDS requests, and its state file.

use tidewater_resolver::decoders;

use crate::Target;

pub const DNS_QUERY: Target = Target {
    name: "dns_query",
    samples: decoders::dns_samples,
    run: decoders::answer_dns,
};

/// The path and query string of an HTTP request.
pub const REQUEST: Target = Target {
    name: "resolver_request",
    samples: || {
        [
            "/v1/services/%61pi?version=1f&wait=1m30s&tag=v+2&site=east",
            "/v1/prometheus?service=api&service=db",
            "/v1/status",
        ]
        .map(Vec::from)
        .into()
    },
    run: |input| decoders::answer_http(&String::from_utf8_lossy(input)),
};

pub const CONSUL_REQUEST: Target = Target {
    name: "consul_request",
    samples: || {
        [
            "/v1/health/service/%61pi?index=65536&wait=60000ms&passing=1&stale=&tag=v+2",
            "/v1/catalog/services?dc=dc1&node-meta=site:east&cached",
            "/v1/health/state/any",
        ]
        .map(Vec::from)
        .into()
    },
    run: |input| decoders::answer_consul(&String::from_utf8_lossy(input)),
};

pub const STATE_FILE: Target = Target {
    name: "resolver_state",
    samples: || vec![decoders::state_sample()],
    run: decoders::load_state,
};

pub const XDS_REQUEST: Target = Target {
    name: "xds_request",
    samples: decoders::xds_samples,
    run: decoders::answer_xds,
};
