//! `history`: a watch of the past that ends, with each revision's time and cause looked up.

use std::{process::ExitCode, time::Duration};

use anyhow::{bail, ensure};
use serde_json::Value;
use tidewater_client::{
    Client, Error, Event, EventType, Revision, Watch, WatchOptions,
    wire::{
        Code, Method,
        operatorpb::{Cause, Date, DateRevisionsRequest, DateRevisionsResponse},
    },
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Keys,
    moment::{Moment, format_time},
    parse_revision,
    watch::{event_json, event_line, revision_of},
};
use crate::{
    connect::ConnectArgs,
    output::{Format, Printer},
};

const REVISIONS_PER_CALL: usize = 4096;
/// A request for progress is lost with its stream, and a node that lags may answer with no news.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct HistoryArgs {
    #[command(flatten)]
    keys: Keys,
    /// Start at this age or time, such as 1h or 2027-01-07T09:30:00Z [default: all that is retained]
    #[arg(long, value_name = "WHEN")]
    since: Option<Moment>,
    /// Start with the changes of this revision
    #[arg(long, value_parser = parse_revision, conflicts_with = "since")]
    rev: Option<Revision>,
    /// End at this age or time [default: now]
    #[arg(long, value_name = "WHEN")]
    until: Option<Moment>,
    /// Also print each key's previous value
    #[arg(long)]
    prev: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: HistoryArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let (first, last) = args.span(&client).await?;
    let mut watch = args.watch(&client, first).await?;
    let (mut printer, mut is_empty) = (args.format.printer(), true);
    while watch.through() < last {
        let mut events = args.next_events(&client, &mut watch).await?;
        events.retain(|event| revision_of(event) <= last);
        is_empty &= events.is_empty();
        print(&client, &events, args.prev, &mut printer).await?;
    }
    if is_empty {
        eprintln!("no changes");
    }
    Ok(ExitCode::SUCCESS)
}

impl HistoryArgs {
    /// The first revision to show, and the last.
    async fn span(&self, client: &Client) -> anyhow::Result<(Revision, Revision)> {
        let start = self.since.unwrap_or(Moment::NOW).start(client).await?;
        let first = match (self.since, self.rev) {
            (Some(_), _) => start.first_retained_change()?,
            (None, Some(revision)) => revision,
            (None, None) => start.oldest(),
        };
        let (oldest, head) = (start.oldest(), start.head());
        if first < oldest {
            let oldest = Some(oldest);
            bail!(Error::Compacted { oldest });
        }
        ensure!(
            first <= head.next(),
            "revision {first} is in the future: the cluster is at {head}"
        );
        let Some(until) = self.until else {
            return Ok((first, head));
        };
        let end = until.end(client).await?;
        let last = end.last()?;
        ensure!(first <= last.next(), "--until is before the start");
        end.warn_of_doubt();
        Ok((first, last))
    }

    async fn watch(&self, client: &Client, from: Revision) -> Result<Watch, Error> {
        let options = WatchOptions {
            from: Some(from),
            previous_values: self.prev,
        };
        client.watch_unlimited(self.keys.range(), options).await
    }

    /// There are none if the node only says how far it has looked.
    async fn next_events(&self, client: &Client, watch: &mut Watch) -> anyhow::Result<Vec<Event>> {
        let started = Instant::now();
        while started.elapsed() < self.connect.timeout() {
            watch.ask_for_progress();
            match timeout(ASK_AGAIN_AFTER, watch.next()).await {
                // A limit has ended the watch at the head of a node that lags.
                Ok(Err(Error::Rejected(status))) if status.code == Code::ResourceExhausted => {
                    sleep(ASK_AGAIN_AFTER).await;
                    *watch = self.watch(client, watch.through().next()).await?;
                }
                Ok(changes) => return Ok(changes?.events),
                Err(_) => {}
            }
        }
        let through = watch.through();
        bail!("no node sent the changes after revision {through} in time: try a longer --timeout")
    }
}

async fn print(
    client: &Client,
    events: &[Event],
    with_previous: bool,
    printer: &mut Printer,
) -> anyhow::Result<()> {
    let same_revision = |a: &Event, b: &Event| revision_of(a) == revision_of(b);
    let revisions: Vec<_> = events.chunk_by(same_revision).collect();
    for some in revisions.chunks(REVISIONS_PER_CALL) {
        let numbers = some.iter().map(|events| revision_of(&events[0]).0);
        let request = DateRevisionsRequest {
            revisions: numbers.collect(),
        };
        let reply: DateRevisionsResponse = client.read(Method::DateRevisions, &request).await?;
        ensure!(reply.dates.len() == some.len(), "the reply lacks dates");
        for (events, date) in some.iter().zip(reply.dates) {
            for event in *events {
                printer.record(|| text(event, date, with_previous), || json(event, date))?;
            }
        }
    }
    Ok(printer.flush()?)
}

fn cause(date: Date) -> Option<&'static str> {
    match date.cause() {
        Cause::Unknown => None,
        Cause::Deleted => Some("deleted"),
        Cause::Revoked => Some("revoked"),
        Cause::Expired => Some("expired"),
    }
}

fn text(event: &Event, date: Date, with_previous: bool) -> String {
    let time = format_time(date.time).unwrap_or_else(|| "unknown time".into());
    let deletion = cause(date).unwrap_or("gone, cause unknown");
    format!("{time}\t{}", event_line(event, deletion, with_previous))
}

fn json(event: &Event, date: Date) -> Value {
    let mut object = event_json(event);
    object["time"] = format_time(date.time).into();
    if event.r#type() == EventType::Delete {
        object["cause"] = cause(date).unwrap_or("unknown").into();
    }
    object
}
