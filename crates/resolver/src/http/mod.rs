//! The HTTP API: lists in JSON, and Prometheus's HTTP service discovery.

mod api;
mod request;

use std::time::Instant;

pub use api::respond;
pub use request::Request;
use tokio::time::timeout;

use crate::{
    directory::Directory,
    metrics::{self, COUNTERS},
    web::{Handler, Reply},
};

impl Handler for Directory {
    async fn get(&self, path: &str, query: &str) -> Reply {
        if path == "/metrics" {
            return metrics::reply(self, Instant::now());
        }
        let reply = match Request::parse(path, query) {
            Ok(request) => wait_and_respond(self, &request).await,
            Err(refusal) => refusal,
        };
        COUNTERS.count_http(reply.status);
        reply
    }
}

async fn wait_and_respond(directory: &Directory, request: &Request) -> Reply {
    if !request.wait.is_zero() {
        let mut changes = directory.subscribe();
        let news = changes.wait_for(|()| !api::should_wait(directory, request, Instant::now()));
        let _ = timeout(request.wait, news).await;
    }
    respond(directory, request, Instant::now())
}
