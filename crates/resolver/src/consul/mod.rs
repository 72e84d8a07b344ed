//! The reads of Consul's HTTP API: catalog, health, agent and KV.

mod catalog;
mod index;
mod kv;
mod request;
mod sharing;
mod view;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use hyper::StatusCode;
use serde_json::json;
use tokio::time::timeout_at;

use self::{
    index::Verdict,
    request::{Query, Request},
    sharing::{Groups, Membership},
    view::View,
};
use crate::{
    directory::Directory,
    metrics::COUNTERS,
    web::{Handler, Reply},
};

/// However short its wait, a query has this long for the store to be read. It outlasts an election.
const PATIENCE: Duration = Duration::from_secs(7);

pub struct Consul {
    directory: Arc<Directory>,
    datacenter: String,
    groups: Groups,
}

impl Handler for Consul {
    const FLAG: &str = "--consul-http";
    const HAS_TITLE_CASE: bool = true;

    async fn get(&self, path: &str, query: &str) -> Reply {
        let reply = match self.read_request(path, query) {
            Ok(query) => self.wait_and_answer(&query).await,
            Err(reply) => reply,
        };
        COUNTERS.count_consul(reply.status);
        reply
    }
}

/// Why a query is not answered yet.
struct Pending {
    /// Whether a new age or revision of the same data may end the wait.
    needs_confirmation: bool,
    /// Whether it has no answer to give when its wait is over.
    is_unanswerable: bool,
}

impl Consul {
    pub fn new(directory: Arc<Directory>, datacenter: &str) -> Self {
        Self {
            directory,
            datacenter: datacenter.into(),
            groups: Groups::default(),
        }
    }

    /// The error is the reply to a request that needs nothing from the store.
    fn read_request(&self, path: &str, query: &str) -> Result<Query, Reply> {
        let body = match Request::parse(path, query, &self.datacenter)? {
            Request::Query(query) => return Ok(query),
            Request::Datacenters => json!([self.datacenter]),
            Request::Agent => json!({
                "Config": { "Datacenter": self.datacenter, "NodeName": "tidewater", "Server": false },
                "Meta": {},
            }),
        };
        Err(Reply::json(StatusCode::OK, &body))
    }

    /// What a request gets when it can wait no longer.
    pub fn answer_at_once(&self, path: &str, query: &str) -> Reply {
        let query = match self.read_request(path, query) {
            Ok(query) => query,
            Err(reply) => return reply,
        };
        let outcome = self.try_answer(&query, Instant::now(), Duration::MAX, None);
        outcome.unwrap_or_else(|_| unreachable!("every wait is over"))
    }

    async fn wait_and_answer(&self, query: &Query) -> Reply {
        let began = Instant::now();
        let mut changes = self.directory.subscribe();
        let mut confirmations = self.directory.subscribe_to_confirmations();
        let mut group = None;
        loop {
            changes.mark_unchanged();
            confirmations.mark_unchanged();
            let pending = match self.try_answer(query, began, began.elapsed(), group.as_ref()) {
                Ok(reply) => return reply,
                Err(pending) => pending,
            };
            // A group's members wait for one signal, so that none sleeps on and keeps their answer.
            let signal = if pending.needs_confirmation {
                group = None;
                confirmations.changed()
            } else {
                self.groups.join(&query.resource, &mut group);
                changes.changed()
            };
            let limit = match pending.is_unanswerable {
                true => query.wait.max(PATIENCE),
                false => query.wait,
            };
            let _ = timeout_at((began + limit).into(), signal).await;
        }
    }

    fn try_answer(
        &self,
        query: &Query,
        began: Instant,
        waited: Duration,
        group: Option<&Membership>,
    ) -> Result<Reply, Pending> {
        let fail_in_time = |reply: Reply| match waited < query.wait.max(PATIENCE) {
            true => Err(Pending {
                needs_confirmation: true,
                is_unanswerable: true,
            }),
            false => Ok(reply),
        };
        let now = Instant::now();
        let view = match View::of(&self.directory, &query.resource, now) {
            Ok(view) => view,
            Err(reply) if reply.status == StatusCode::FORBIDDEN => return Ok(reply),
            Err(reply) => return fail_in_time(reply),
        };
        let standing = view.standing(began, query.index);
        match standing.judge(query.index, query.is_consistent) {
            Verdict::Unconfirmed => {
                view.demand_confirmation(&self.directory, began);
                let message = "the resolver cannot reach the store, and its copy may be older than the query allows";
                fail_in_time(Reply::error(StatusCode::SERVICE_UNAVAILABLE, message))
            }
            Verdict::Unchanged(_) if waited < query.wait => {
                if standing.is_uneven() {
                    view.demand_confirmation(&self.directory, now);
                }
                Err(Pending {
                    needs_confirmation: standing.is_uneven(),
                    is_unanswerable: false,
                })
            }
            Verdict::Unchanged(index) => Ok(view.reply(&self.datacenter, index)),
            Verdict::News(index) => {
                let build = || view.reply(&self.datacenter, index);
                Ok(group.map_or_else(build, |it| it.share(query.index, index, build)))
            }
        }
    }
}
