//! `discover`: prints a service's listings or, on request, its instance records.

use std::{collections::BTreeMap, process::ExitCode};

use bytes::Bytes;
use serde_json::{Value, json};
use tidewater_client::{
    Client, Error,
    discovery::{BadRecord, Catalog, Record, State},
};

use super::{
    Wait,
    staleness::{StaleAfter, Staleness},
    when_available,
};
use crate::{
    connect::ConnectArgs,
    output::{Format, escape, with_bytes},
};

#[derive(clap::Args)]
pub struct DiscoverArgs {
    service: String,
    /// Keep running, and print each instance that comes (up) or goes (down)
    #[arg(long)]
    watch: bool,
    /// Print whole records, and include instances that are starting, failing or drained
    #[arg(long)]
    all: bool,
    /// Only instances in this site
    #[arg(long)]
    site: Option<String>,
    /// Only instances with this tag; repeat it to require several
    #[arg(long = "tag", value_name = "TAG")]
    tags: Vec<String>,
    #[command(flatten)]
    limit: StaleAfter,
    #[command(flatten)]
    wait: Wait,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// What is printed of one instance.
#[derive(PartialEq)]
struct Row {
    state: State,
    value: Bytes,
    record: Option<Record>,
    reason: String,
}

/// The rows by instance id.
type Rows = BTreeMap<Bytes, Row>;

pub async fn run(args: DiscoverArgs) -> anyhow::Result<ExitCode> {
    let client = args
        .connect
        .client()?
        .with_stale_after(args.limit.stale_after);
    if args.all || args.site.is_some() || !args.tags.is_empty() {
        args.print_records(&client).await?;
    } else {
        args.print_listings(&client).await?;
    }
    Ok(ExitCode::SUCCESS)
}

impl DiscoverArgs {
    async fn first_read<T, Reading: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> Reading,
    ) -> Result<T, Error> {
        if self.watch || self.wait.wait.is_some() {
            when_available(self.wait.give_up(&self.connect), read).await
        } else {
            read().await
        }
    }

    async fn print_listings(&self, client: &Client) -> anyhow::Result<()> {
        if !self.watch {
            let read = async || client.raw_instances(&self.service).await;
            let rows = listing_rows(self.first_read(read).await?);
            return Ok(self.print_changes(&mut Rows::new(), rows)?);
        }
        let mut service = self
            .first_read(async || client.discover(&self.service).await)
            .await?;
        let (mut shown, mut staleness) = (Rows::new(), Staleness::default());
        loop {
            self.print_changes(&mut shown, listing_rows(service.raw_instances()))?;
            staleness.report(service.is_stale(), service.age(), self.format)?;
            service.updated().await?;
        }
    }

    async fn print_records(&self, client: &Client) -> anyhow::Result<()> {
        let service = Some(self.service.as_str());
        let catalog = self
            .first_read(async || client.catalog(service).await)
            .await?;
        let (mut shown, mut reported) = (Rows::new(), Vec::new());
        self.print_changes(&mut shown, self.record_rows(catalog, &mut reported))?;
        if !self.watch {
            return Ok(());
        }
        let (mut view, mut staleness) =
            (client.follow_catalog(service).await?, Staleness::default());
        loop {
            self.print_changes(&mut shown, self.record_rows(view.catalog(), &mut reported))?;
            staleness.report(view.is_stale(), view.age(), self.format)?;
            view.settled().await?;
        }
    }

    /// Warns of the bad records that have not been `reported` yet.
    fn record_rows(&self, catalog: Catalog, reported: &mut Vec<BadRecord>) -> Rows {
        for bad in &catalog.bad_records {
            if reported
                .binary_search_by_key(&&bad.key, |known| &known.key)
                .is_err()
            {
                let problem = escape(bad.error.to_string().as_bytes());
                eprintln!("warning: skipping {}: {problem}", escape(&bad.key));
            }
        }
        *reported = catalog.bad_records;
        reported.sort_by(|a, b| a.key.cmp(&b.key));
        let mut rows = Rows::new();
        for ((_, id), record) in catalog.instances {
            if (self.all || record.state == State::Up)
                && self.site.as_ref().is_none_or(|site| *site == record.site)
                && self.tags.iter().all(|tag| record.tags.contains(tag))
            {
                let (state, value, reason) = (
                    record.state,
                    record.endpoint().into(),
                    record.reason.clone(),
                );
                rows.insert(
                    id,
                    Row {
                        state,
                        value,
                        reason,
                        record: Some(record),
                    },
                );
            }
        }
        if self.site.is_none() && self.tags.is_empty() {
            for ((_, id), reason) in catalog.absent_drains {
                let reason = String::from_utf8_lossy(&reason).into();
                rows.insert(
                    id,
                    Row {
                        state: State::Drained,
                        value: Bytes::new(),
                        record: None,
                        reason,
                    },
                );
            }
        }
        rows
    }

    fn print_changes(&self, shown: &mut Rows, now: Rows) -> std::io::Result<()> {
        let gone = shown.iter().filter(|(id, _)| !now.contains_key(*id));
        let changed = now.iter().filter(|&(id, row)| shown.get(id) != Some(row));
        let gone = gone.map(|(id, row)| ("down", id, row));
        let mut printer = self.format.printer();
        for (state, id, row) in gone.chain(changed.map(|(id, row)| (row.state.as_str(), id, row))) {
            printer.record(|| self.line(state, id, row), || row.json(state, id))?;
        }
        *shown = now;
        printer.flush()
    }

    fn line(&self, state: &str, id: &[u8], row: &Row) -> String {
        let mut cells = vec![escape(id), escape(&row.value)];
        if self.watch || self.all {
            cells.insert(0, state.into());
        }
        if self.all {
            let details = row.record.as_ref().map(|record| {
                [
                    record.site.clone(),
                    record.weight.to_string(),
                    record.tags.join(","),
                ]
            });
            let details = details.unwrap_or_default();
            cells.extend(
                details
                    .iter()
                    .chain([&row.reason])
                    .map(|cell| escape(cell.as_bytes())),
            );
            for cell in cells.iter_mut().filter(|cell| cell.is_empty()) {
                cell.push('-');
            }
        }
        cells.join("\t")
    }
}

impl Row {
    fn json(&self, state: &str, id: &[u8]) -> Value {
        let mut object = self
            .record
            .as_ref()
            .map_or(json!({}), |record| json!(record));
        object["state"] = state.into();
        if !self.reason.is_empty() {
            object["reason"] = self.reason.clone().into();
        }
        with_bytes(with_bytes(object, "id", id), "value", &self.value)
    }
}

fn listing_rows(instances: impl IntoIterator<Item = (Bytes, Bytes)>) -> Rows {
    let row = |value| Row {
        state: State::Up,
        value,
        record: None,
        reason: String::new(),
    };
    instances
        .into_iter()
        .map(|(id, value)| (id, row(value)))
        .collect()
}
