//! `takeover`: founds a successor from the survivors of a cluster that has lost its majority.

use std::{
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::Context;
use clap::Arg;
use serde_json::{Value, json};
use tidewater_client::Revision;
use tidewater_node::{
    machine::takeover::{Plan, TakeoverOptions, TakeoverProgress},
    take_over,
};
use tidewater_server::config::{ServeArgs, Url};
use tidewater_wire::ClusterId;
use tidewater_wire::lengthening::lengthened;

use crate::{connect::parse_duration, output::Format};

/// The flags of `serve` that matter here. The rest are accepted too, so that a survivor's command line
/// or configuration file can be used as it is.
const SHOWN: [&str; 4] = [
    "peer-cert-file",
    "peer-key-file",
    "peer-trusted-ca-file",
    "config-file",
];
/// How often the command says what it waits for.
const REMINDER: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "Make sure that the other site is down, and not only cut off: two sites that cannot \
    talk would both serve. The command calls the peer port, so run it on a survivor's machine, with \
    that node's peer certificate. It is safe to run again."
)]
pub struct TakeoverArgs {
    #[command(flatten)]
    peer: PeerFlags,
    /// A peer URL of every surviving member, and of each replica that is to become a voter
    #[arg(long, required = true, value_delimiter = ',', value_name = "URLS")]
    survivors: Vec<Url>,
    /// The longest TTL of any lock. Nothing is granted for as long as a strained node may have made it
    /// [default: the longest that the survivors know of, at least 60s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    hold_grants: Option<Duration>,
    /// Keep new revisions and tokens above this one, whatever the clock says
    #[arg(long, value_name = "REVISION", value_parser = clap::value_parser!(i64).range(0..=1 << 62))]
    min_revision: Option<i64>,
    /// Give up this unfinished takeover, whose founder is gone for good
    #[arg(long, value_name = "CLUSTER", value_parser = parse_cluster)]
    abandon: Option<ClusterId>,
    /// State that the lost members are stopped and cannot start. A cluster before format 4 needs it
    #[arg(long)]
    lost_members_stopped: bool,
    /// Never stop the old cluster's nodes: the survivors run on copies. This or --no-rehearsal is required
    #[arg(long)]
    rehearsal: bool,
    /// Stop the old cluster's nodes as soon as they can be reached
    #[arg(long, conflicts_with = "rehearsal")]
    no_rehearsal: bool,
    /// How long to wait for the new cluster to serve, and then for all survivors to vote in it
    #[arg(long, default_value = "2m", value_parser = parse_duration, value_name = "TIME")]
    timeout: Duration,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
#[command(mut_args = |arg: Arg| { let hidden = !SHOWN.contains(&arg.get_id().as_str()); arg.hide(hidden) })]
struct PeerFlags {
    #[command(flatten)]
    flags: ServeArgs,
}

fn parse_cluster(text: &str) -> Result<ClusterId, std::num::ParseIntError> {
    u64::from_str_radix(text, 16).map(ClusterId)
}

pub fn run(args: &TakeoverArgs) -> anyhow::Result<ExitCode> {
    let tls = tidewater_server::peer_tls_for(&args.peer.flags, &args.survivors)?;
    let options = TakeoverOptions {
        survivors: args.survivors.iter().map(Url::to_string).collect(),
        hold_grants: args.hold_grants.map(lengthened),
        min_revision: args.min_revision.map(Revision),
        abandon: args.abandon,
        lost_members_stopped: args.lost_members_stopped,
        is_rehearsal: (args.rehearsal || args.no_rehearsal).then_some(args.rehearsal),
    };
    let (mut reminded_at, mut is_founded) = (Instant::now(), false);
    let plan = take_over(options, tls, args.timeout, |progress| match progress {
        TakeoverProgress::Joining(_) if !is_founded => {
            is_founded = true;
            eprintln!(
                "the new cluster is founded, and serves once most survivors have copied its data"
            );
        }
        TakeoverProgress::Waiting(reason) | TakeoverProgress::Joining(reason)
            if reminded_at.elapsed() >= REMINDER =>
        {
            reminded_at = Instant::now();
            eprintln!("waiting: {reason}");
        }
        _ => {}
    })
    .context("cannot take over")?;
    if args.min_revision.is_some() {
        eprintln!("{}", super::found::REPEAT_THE_FLOOR);
    }
    args.format.confirm(|| text(&plan), || json(&plan));
    Ok(ExitCode::SUCCESS)
}

/// The newest revision that a survivor knew to be committed.
fn kept_revision(plan: &Plan) -> i64 {
    (plan.survivors.iter().map(|it| it.revision)).fold(0, i64::max)
}

fn text(plan: &Plan) -> String {
    let (new, old) = (plan.successor(), ClusterId(plan.predecessor));
    let mut lines = vec![format!("cluster {new} has taken over from cluster {old}")];
    for survivor in &plan.survivors {
        let fate = match survivor.id == plan.founder {
            true => "was taken".into(),
            false => format!("is kept in its folder superseded-{old}"),
        };
        lines.push(format!(
            "  {:?} at {} votes; its log (term {}, index {}) {fate}",
            survivor.name,
            survivor.peer_urls.join(","),
            survivor.last_term,
            survivor.last_index
        ));
    }
    let hold = humantime::format_duration(plan.hold());
    lines.extend([
        format!(
            "writes after revision {} may be lost: only {} can have them",
            kept_revision(plan),
            plan.lost_urls.join(", ")
        ),
        format!("new revisions and tokens are above {}", plan.first_revision),
        format!("every session has ended, and no lease or lock is granted for the first {hold}"),
    ]);
    if plan.is_rehearsal {
        lines.push("this was a rehearsal: it will not stop the old cluster".into());
    }
    lines.join("\n")
}

fn json(plan: &Plan) -> Value {
    let survivors = plan.survivors.iter().map(|survivor| {
        json!({
            "name": survivor.name,
            "peer_urls": survivor.peer_urls,
            "term": survivor.last_term,
            "index": survivor.last_index,
            "founder": survivor.id == plan.founder,
        })
    });
    json!({
        "cluster": plan.successor().to_string(),
        "predecessor": ClusterId(plan.predecessor).to_string(),
        "survivors": Vec::from_iter(survivors),
        "lost_peer_urls": plan.lost_urls,
        "rehearsal": plan.is_rehearsal,
        "kept_revision": kept_revision(plan),
        "first_revision": plan.first_revision,
        "grants_held_seconds": plan.hold_grants_millis / 1000,
    })
}
