//! `locks`: every lock and election, with who holds it and who waits.

use std::{ffi::OsString, process::ExitCode};

use serde_json::{Value, json};
use tidewater_client::{
    LeaseId,
    wire::{
        Method,
        operatorpb::{
            Client, Contender, LeaseHoldersRequest, LeaseUse, LocksRequest, LocksResponse,
        },
    },
};

use super::{
    bytes,
    clients::{UNKNOWN, lease_holders, seconds_text, users_text},
    nodes::{self, Node},
};
use crate::{
    connect::ConnectArgs,
    output::{Format, escape, table, with_bytes},
};

#[derive(clap::Args)]
pub struct LocksArgs {
    /// Only names that start with this
    #[arg(default_value = "", hide_default_value = true)]
    prefix: OsString,
    /// The most locks to show, up to 10000
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=10_000), value_name = "COUNT")]
    limit: u32,
    /// The most waiters to show for each, up to 1000
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(..=1000), value_name = "COUNT")]
    waiters: u32,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Who last used a contender's lease, if any node that answered knows.
type Holder<'a> = Option<(&'a Node, &'a Client, &'a LeaseUse)>;

const HEADINGS: [&str; 9] = [
    "NAME", "STATE", "USER", "ADDRESS", "AGE", "RENEWED", "TOKEN", "LEASE", "VALUE",
];

pub async fn run(args: LocksArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let request = LocksRequest {
        prefix: bytes(&args.prefix),
        limit: args.limit,
        waiters: args.waiters,
    };
    let locks: LocksResponse = client.read(Method::Locks, &request).await?;
    let contenders = locks.queues.iter().flat_map(|queue| &queue.contenders);
    let leases = contenders.map(|contender| contender.lease).collect();
    let nodes = nodes::list(&client, &args.connect).await?;
    let request = LeaseHoldersRequest { leases };
    let answers = nodes::ask(&client, &nodes, Method::LeaseHolders, &request).await?;
    let holders = lease_holders(&answers);
    let holder = |contender: &Contender| holders.get(&contender.lease).copied();

    let mut printer = args.format.printer();
    let mut rows = vec![HEADINGS.map(String::from).to_vec()];
    for queue in &locks.queues {
        let others = queue.other_holders as usize;
        if args.format.json {
            let mut all = queue.contenders.iter().map(|one| object(one, holder(one)));
            let object = json!({
                "type": "lock",
                "holder": all.next(),
                "other_holders": all.by_ref().take(others).collect::<Vec<_>>(),
                "holding": others + 1,
                "waiters": all.collect::<Vec<_>>(),
                "waiting": queue.waiting,
            });
            printer.record(String::new, || with_bytes(object, "name", &queue.name))?;
            continue;
        }
        for (place, contender) in queue.contenders.iter().enumerate() {
            let state = if place <= others { "holds" } else { "waits" };
            let first = vec![escape(&queue.name), state.into()];
            rows.push([first, cells(contender, holder(contender))].concat());
        }
        let hidden =
            (queue.waiting + queue.other_holders + 1).saturating_sub(queue.contenders.len() as u64);
        if hidden > 0 {
            rows.push(vec![escape(&queue.name), format!("and {hidden} more")]);
        }
    }
    if !args.format.json {
        printer.record(|| table(&rows), Value::default)?;
    }
    if locks.has_more {
        printer.record(
            || "and more locks; give a prefix, or see --limit".into(),
            || json!({ "type": "more" }),
        )?;
    }
    printer.flush()?;
    Ok(answers.report_silent(args.format)?)
}

fn cells(contender: &Contender, holder: Holder) -> Vec<String> {
    let [user, address, renewed] = match holder {
        Some((_, client, used)) => [
            users_text(&client.users),
            escape(client.address.as_bytes()) + if used.is_connected { "" } else { " (gone)" },
            seconds_text(Some(used.idle_ms / 1000)) + " ago",
        ],
        None => [UNKNOWN; 3].map(String::from),
    };
    let is_cut = contender.value_size > contender.value.len() as u64;
    vec![
        user,
        address,
        seconds_text(contender.age_seconds),
        renewed,
        contender.token.to_string(),
        match contender.lease {
            0 => format!("none (key {})", escape(&contender.key)),
            lease => format!("{} (TTL {}s)", LeaseId(lease), contender.ttl),
        },
        escape(&contender.value) + if is_cut { "..." } else { "" },
    ]
}

fn object(contender: &Contender, holder: Holder) -> Value {
    let is_leased = contender.lease != 0;
    let object = json!({
        "users": holder.map(|(_, client, _)| &client.users),
        "address": holder.map(|(_, client, _)| &client.address),
        "node": holder.map(|(node, ..)| &node.name),
        "connected": holder.map(|(.., used)| used.is_connected),
        "renewed_seconds_ago": holder.map(|(.., used)| used.idle_ms / 1000),
        "age_seconds": contender.age_seconds,
        "token": contender.token,
        "lease": is_leased.then(|| LeaseId(contender.lease).to_string()),
        "ttl_seconds": is_leased.then_some(contender.ttl),
        "value_size": contender.value_size,
    });
    with_bytes(
        with_bytes(object, "key", &contender.key),
        "value",
        &contender.value,
    )
}
