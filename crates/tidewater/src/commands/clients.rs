//! What `top`, `kick` and `locks` share: naming clients, and telling whose a lease is.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use clap::builder::NonEmptyStringValueParser;
use tidewater_client::wire::{
    operatorpb::{Client, ClientFilter, ClientsResponse, LeaseUse},
    pb::ResponseHeader,
};

use super::nodes::{Answers, Node, Signed};
use crate::output::escape;

pub const UNKNOWN: &str = "unknown";

#[derive(clap::Args)]
pub struct Whom {
    /// Only connections on which this user has called
    #[arg(value_name = "USER", value_parser = NonEmptyStringValueParser::new())]
    client_user: Option<String>,
    /// Only connections from this address
    #[arg(long, value_name = "IP[:PORT]", value_parser = parse_address)]
    address: Option<String>,
}

impl Whom {
    pub fn filter(&self) -> Option<ClientFilter> {
        Some(ClientFilter {
            user: self.client_user.clone().unwrap_or_default(),
            address: self.address.clone().unwrap_or_default(),
        })
    }
}

fn parse_address(text: &str) -> Result<String, &'static str> {
    let is_address = text.parse::<IpAddr>().is_ok() || text.parse::<SocketAddr>().is_ok();
    (is_address.then(|| text.into()))
        .ok_or("expected an address such as 10.0.0.7 or 10.0.0.7:51234")
}

impl Signed for ClientsResponse {
    fn header(&self) -> Option<ResponseHeader> {
        self.header
    }
}

/// The latest use of each lease. A client may be granted one on one node and renew it on another.
pub fn lease_holders<'a>(
    answers: &'a Answers<ClientsResponse>,
) -> HashMap<i64, (&'a Node, &'a Client, &'a LeaseUse)> {
    let mut holders = HashMap::new();
    for (node, reply) in &answers.replies {
        for client in &reply.clients {
            for used in &client.leases {
                let latest = holders.entry(used.id).or_insert((*node, client, used));
                if used.idle_ms < latest.2.idle_ms {
                    *latest = (node, client, used);
                }
            }
        }
    }
    holders
}

pub fn users_text(users: &[String]) -> String {
    match users {
        [] => "-".into(),
        _ => escape(users.join(",").as_bytes()),
    }
}

pub fn seconds_text(seconds: Option<u64>) -> String {
    let text = |seconds| humantime::format_duration(Duration::from_secs(seconds)).to_string();
    seconds.map_or(UNKNOWN.into(), |seconds| text(seconds).replace(' ', ""))
}
