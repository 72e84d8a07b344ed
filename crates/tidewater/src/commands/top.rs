//! `top`: the busiest clients of the whole cluster, and the prefixes that take its space.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    io,
    process::ExitCode,
    time::Duration,
};

use serde_json::{Value, json};
use tidewater_client::wire::{
    Method,
    operatorpb::{Client, ClientsRequest, ClientsResponse, Part, SpaceRequest, SpaceResponse},
};

use super::{
    bytes,
    clients::{Whom, lease_holders, seconds_text, users_text},
    nodes::{self, Answers},
};
use crate::{
    connect::{ConnectArgs, parse_duration},
    output::{Format, escape, table, with_bytes},
};

#[derive(clap::Args)]
pub struct TopArgs {
    #[command(flatten)]
    whom: Whom,
    /// What puts a client first
    #[arg(long, value_enum, default_value_t = Sort::Calls)]
    sort: Sort,
    /// A row for each connection, not for each user and IP address
    #[arg(long)]
    connections: bool,
    /// How long to measure the rates, from 100ms to 1m
    #[arg(long, default_value = "1s", value_parser = parse_interval, value_name = "TIME")]
    interval: Duration,
    /// Show the space under this prefix
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: OsString,
    /// The most clients to show, and the most prefixes
    #[arg(long, default_value_t = 20, value_name = "COUNT")]
    limit: u32,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Sort {
    Calls,
    Writes,
    Failures,
    In,
    Out,
    Watches,
    Lag,
    Leases,
    Connections,
}

/// One client on all nodes.
#[derive(Default)]
struct Row<'a> {
    sum: Client,
    leases: u64,
    nodes: BTreeSet<&'a str>,
}

fn parse_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = parse_duration(text)?;
    let allowed = Duration::from_millis(100)..=Duration::from_secs(60);
    anyhow::ensure!(allowed.contains(&interval), "expected 100ms to 1m");
    Ok(interval)
}

pub async fn run(args: TopArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let nodes = nodes::list(&client, &args.connect).await?;
    let request = ClientsRequest {
        filter: args.whom.filter(),
        by_connection: args.connections,
        period_ms: args.interval.as_millis() as u32,
    };
    let patient = client.with_timeout(args.connect.timeout().saturating_add(args.interval));
    let answers = nodes::ask(&patient, &nodes, Method::Clients, &request).await?;
    print_clients(&answers, &args)?;
    let code = answers.report_silent(args.format)?;

    let request = SpaceRequest {
        prefix: bytes(&args.prefix),
        limit: args.limit,
    };
    // Any node that has just answered will do.
    for (node, _) in &answers.replies {
        let one = std::slice::from_ref(*node);
        let space = nodes::ask(&client, one, Method::Space, &request).await?;
        if let Some((_, space)) = space.replies.into_iter().next() {
            print_space(space, args.format)?;
            return Ok(code);
        }
    }
    anyhow::bail!("no node said what takes the space")
}

impl nodes::Signed for SpaceResponse {
    fn header(&self) -> Option<tidewater_client::wire::pb::ResponseHeader> {
        self.header
    }
}

fn rows<'a>(answers: &'a Answers<ClientsResponse>) -> Vec<Row<'a>> {
    let mut rows = BTreeMap::<_, Row>::new();
    let mut add = |node: &'a nodes::Node, client: &'a Client, figures, leases| {
        let row = rows.entry((&client.users, &client.address)).or_default();
        row.sum.absorb(figures);
        row.leases += leases;
        row.nodes.insert(&node.name);
    };
    for (node, reply) in &answers.replies {
        // The others are there only for a lease, which may have moved.
        let is_active = |client: &&Client| {
            client.connections > 0 || client.traffic.unwrap_or_default() != Default::default()
        };
        for client in reply.clients.iter().filter(is_active) {
            add(node, client, client.clone(), 0);
        }
    }
    for (node, client, _) in lease_holders(answers).into_values() {
        add(node, client, Client::default(), 1);
    }
    let named = rows.into_iter().map(|((users, address), mut row)| {
        (row.sum.users, row.sum.address) = (users.clone(), address.clone());
        row
    });
    named.collect()
}

fn print_clients(answers: &Answers<ClientsResponse>, args: &TopArgs) -> io::Result<()> {
    for (node, _) in answers.replies.iter().filter(|(_, reply)| reply.is_partial) {
        let name = escape(node.name.as_bytes());
        eprintln!("warning: {name} has too many clients or leases to list; name a user or address");
    }
    let mut rows = rows(answers);
    rows.sort_by_key(|row| Reverse(row.figure(args.sort)));
    let hidden = rows.len().saturating_sub(args.limit as usize);
    rows.truncate(args.limit as usize);
    let mut printer = args.format.printer();
    if args.format.json {
        for row in &rows {
            printer.record(String::new, || row.json(args.interval))?;
        }
    } else {
        let mut cells = vec![Row::HEADINGS.map(String::from).to_vec()];
        cells.extend(rows.iter().map(|row| row.cells(args.interval)));
        printer.record(|| table(&cells), Value::default)?;
    }
    if hidden > 0 {
        printer.record(
            || format!("and {hidden} more; see --limit"),
            || json!({ "type": "more", "clients": hidden }),
        )?;
    }
    printer.flush()
}

impl Row<'_> {
    const HEADINGS: [&'static str; 12] = [
        "USER", "ADDRESS", "CONNS", "CALLS/S", "WRITES/S", "FAILED/S", "KB/S IN", "KB/S OUT",
        "WATCHES", "LAG", "LEASES", "NODES",
    ];

    fn figure(&self, sort: Sort) -> u64 {
        let (sum, traffic) = (&self.sum, self.sum.traffic.unwrap_or_default());
        match sort {
            Sort::Calls => traffic.calls,
            Sort::Writes => traffic.writes,
            Sort::Failures => traffic.failures,
            Sort::In => traffic.bytes_in,
            Sort::Out => traffic.bytes_out,
            Sort::Watches => sum.watches,
            Sort::Lag => (sum.oldest_owed_revision).map_or(0, |owed| owed.abs_diff(i64::MAX)),
            Sort::Leases => self.leases,
            Sort::Connections => sum.connections,
        }
    }

    fn rate(&self, of: Sort, interval: Duration) -> f64 {
        self.figure(of) as f64 / interval.as_secs_f64()
    }

    fn lag_seconds(&self) -> Option<u64> {
        match self.sum.lagging_watches {
            0 => Some(0),
            _ => self.sum.lag_seconds,
        }
    }

    fn cells(&self, interval: Duration) -> Vec<String> {
        let (sum, rate) = (&self.sum, |of| self.rate(of, interval));
        let nodes = Vec::from_iter(self.nodes.iter().copied());
        vec![
            users_text(&sum.users),
            escape(sum.address.as_bytes()),
            sum.connections.to_string(),
            format!("{:.0}", rate(Sort::Calls)),
            format!("{:.0}", rate(Sort::Writes)),
            format!("{:.0}", rate(Sort::Failures)),
            format!("{:.1}", rate(Sort::In) / 1000.0),
            format!("{:.1}", rate(Sort::Out) / 1000.0),
            match sum.lagging_watches {
                0 => sum.watches.to_string(),
                lagging => format!("{} ({lagging} behind)", sum.watches),
            },
            seconds_text(self.lag_seconds()),
            self.leases.to_string(),
            match nodes.len() {
                ..=3 => escape(nodes.join(",").as_bytes()),
                count => format!("{count} nodes"),
            },
        ]
    }

    fn json(&self, interval: Duration) -> Value {
        json!({
            "type": "client",
            "users": self.sum.users,
            "address": self.sum.address,
            "connections": self.sum.connections,
            "calls_per_second": self.rate(Sort::Calls, interval),
            "writes_per_second": self.rate(Sort::Writes, interval),
            "failures_per_second": self.rate(Sort::Failures, interval),
            "bytes_in_per_second": self.rate(Sort::In, interval),
            "bytes_out_per_second": self.rate(Sort::Out, interval),
            "watches": self.sum.watches,
            "lagging_watches": self.sum.lagging_watches,
            "oldest_owed_revision": self.sum.oldest_owed_revision,
            "lag_seconds": self.lag_seconds(),
            "leases": self.leases,
            "nodes": self.nodes,
        })
    }
}

fn print_space(space: SpaceResponse, format: Format) -> io::Result<()> {
    let total = space.total.unwrap_or_default();
    let whole = |part: Part| Part {
        prefix: [&total.prefix[..], &part.prefix].concat().into(),
        ..part
    };
    let parts = space.parts.into_iter().map(|part| ("prefix", whole(part)));
    let parts: Vec<_> = parts.chain([("total", total.clone())]).collect();
    if format.json {
        return parts.iter().try_for_each(|(kind, part)| {
            let object = json!({ "type": kind, "keys": part.keys, "bytes": part.bytes });
            format.print(String::new, || with_bytes(object, "prefix", &part.prefix))
        });
    }
    let mut rows = vec![["BYTES", "KEYS", "PREFIX"].map(String::from).to_vec()];
    rows.extend(parts.iter().map(|(kind, part)| {
        let name = match *kind {
            "total" => "(in all)".into(),
            _ => escape(&part.prefix),
        };
        vec![part.bytes.to_string(), part.keys.to_string(), name]
    }));
    format.print(|| format!("\n{}", table(&rows)), Value::default)
}
