//! `fleet`: how many instances are back, which services are empty, and which elections lack a leader.

use std::{
    net::SocketAddr,
    pin::pin,
    process::ExitCode,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use clap::builder::NonEmptyStringValueParser;
use serde_json::json;
use tidewater_client::Error;
use tidewater_fleet::{Config, ElectionState, Observer, Report, Site};
use tidewater_resolver::web;
use tokio::time::timeout;

use super::{
    daemon::{ListenTls, log_to_stderr},
    moment::format_time,
};
use crate::{
    connect::{ConnectArgs, parse_duration},
    exit,
    interrupt::Interrupts,
    output::{self, Format, escape, table},
};

/// The most rows in a table without `--all`, and the most names in a line.
const MAX_ROWS: usize = 20;
const MAX_NAMES: usize = 5;

#[derive(clap::Args)]
#[command(mut_arg("listen_cert", |flag| flag.requires("http")))]
pub struct FleetArgs {
    /// Keep running, and print a line whenever the counts change
    #[arg(long)]
    watch: bool,
    /// Keep running, and serve a page that plots the recovery, JSON and metrics [default: 127.0.0.1:8681]
    #[arg(long, num_args = 0..=1, default_missing_value = "127.0.0.1:8681", value_name = "ADDR")]
    http: Option<SocketAddr>,
    /// Expect back whatever was there within this time
    #[arg(long, default_value = "1h", value_parser = parse_duration, value_name = "TIME")]
    since: Duration,
    /// Report the election with this name, and those under it. May be repeated
    #[arg(long, default_values = ["/elections/", "/election/"], value_parser = NonEmptyStringValueParser::new(), value_name = "NAME")]
    election: Vec<String>,
    /// List every service, and every election that lacks a live leader
    #[arg(long, conflicts_with_all = ["watch", "http"])]
    all: bool,
    #[command(flatten)]
    tls: ListenTls,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: FleetArgs) -> anyhow::Result<ExitCode> {
    let FleetArgs {
        connect, format, ..
    } = args;
    let config = Config {
        window: args.since,
        elections: args.election,
        timeout: connect.timeout(),
    };
    let client = connect.client()?;
    let connect_to_node = Box::new(move |endpoints| connect.client_at(endpoints));
    let mut observer = Observer::new(client, connect_to_node, config);
    if !args.watch && args.http.is_none() {
        let report = observer.next().await?;
        warn_of_unanswered(&report);
        format.print(|| describe(&report, args.all), || json!(report))?;
        return Ok(if report.is_whole() {
            ExitCode::SUCCESS
        } else {
            exit::NOT_THERE.into()
        });
    }

    let mut interrupts = Interrupts::catch()?;
    let site = Arc::new(Site::default());
    if let Some(address) = args.http {
        output::detach()?;
        log_to_stderr("tidewater_resolver")?;
        let tls = args.tls.files();
        let address = web::serve(address, tls.as_ref(), Arc::clone(&site))?;
        let url = format!(
            "{}://{address}/",
            if tls.is_some() { "https" } else { "http" }
        );
        format.print(
            || format!("The fleet's page is at {url}"),
            || json!({ "url": url }),
        )?;
    }
    let monitor = Monitor {
        site,
        format: args.watch.then_some(format),
        current: None,
        has_reported: false,
        has_warned: false,
    };
    tokio::select! {
        Err(error) = monitor.run(observer) => Err(error),
        _ = interrupts.next() => Ok(ExitCode::SUCCESS),
    }
}

/// Passes each report to the page and, with `--watch`, prints what has changed.
struct Monitor {
    site: Arc<Site>,
    format: Option<Format>,
    /// The last report, until it is late or the next one fails.
    current: Option<Report>,
    has_reported: bool,
    /// Whether the present outage has been warned of.
    has_warned: bool,
}

impl Monitor {
    async fn run(mut self, mut observer: Observer) -> anyhow::Result<()> {
        loop {
            let mut next = pin!(observer.next());
            let limit = self
                .current
                .as_ref()
                .map_or(Duration::MAX, Report::stale_after);
            let outcome = match timeout(limit, &mut next).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    self.show_unknown()?;
                    next.await
                }
            };
            match outcome {
                Ok(report) => self.show(report)?,
                Err(error) => self.handle_failure(error)?,
            }
        }
    }

    fn show(&mut self, report: Report) -> anyhow::Result<()> {
        self.site.publish(report.clone());
        let former = self.current.as_ref();
        if former.is_none_or(|former| former.unanswered.len() != report.unanswered.len()) {
            warn_of_unanswered(&report);
        }
        if let Some(format) = self.format {
            let is_news = match format.json {
                true => former != Some(&report),
                false => former.map(summary) != Some(summary(&report)),
            };
            if is_news {
                let mut object = json!(report);
                object["time"] = now().into();
                format.print(|| format!("{}\t{}", now(), one_line(&report)), || object)?;
            }
        }
        (self.current, self.has_reported, self.has_warned) = (Some(report), true, false);
        Ok(())
    }

    fn show_unknown(&mut self) -> anyhow::Result<()> {
        if let (Some(_), Some(format)) = (self.current.take(), self.format) {
            format.print(
                || format!("{}\tunknown: waiting for the store", now()),
                || json!({ "time": now(), "stale": true }),
            )?;
        }
        Ok(())
    }

    /// Only a rejection before the first report is fatal: it shows a wrong login or permission.
    fn handle_failure(&mut self, error: anyhow::Error) -> anyhow::Result<()> {
        if !self.has_reported && matches!(error.downcast_ref(), Some(Error::Rejected(_))) {
            return Err(error);
        }
        let message = format!("{error:#}");
        self.site.publish_error(message.clone());
        if !std::mem::replace(&mut self.has_warned, true) {
            eprintln!("warning: still trying: {}", escape(message.as_bytes()));
        }
        self.show_unknown()
    }
}

/// A report has escaped the backslashes in its names, but not the control characters.
fn shown(name: &str) -> String {
    let parts: Vec<_> = name.split('\\').map(|it| escape(it.as_bytes())).collect();
    parts.join("\\")
}

fn now() -> String {
    format_time(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()).unwrap_or_default()
}

fn warn_of_unanswered(report: &Report) {
    for unanswered in &report.unanswered {
        let (node, reason) = (&unanswered.node, &unanswered.reason);
        let warning = format!("{node} did not answer, so its clients count as silent: {reason}");
        eprintln!("warning: {}", escape(warning.as_bytes()));
    }
}

/// The counts of instances, services and elections, each with its heading.
fn summary(report: &Report) -> [[String; 2]; 3] {
    let (instances, elections) = (report.instances, report.elections);
    let empty = report.services.iter().filter(|it| it.instances.back == 0);
    let mut names: Vec<_> = empty.map(|it| shown(&it.name)).collect();
    let mut services = format!("{} of {} empty", names.len(), report.services.len());
    if names.len() > MAX_NAMES {
        names.splice(MAX_NAMES.., ["...".into()]);
    }
    if !names.is_empty() {
        services += &format!(": {}", names.join(", "));
    }
    [
        [
            "instances".into(),
            counts_text(instances.expected, &instances.by_state()),
        ],
        ["services".into(), services],
        [
            "elections".into(),
            counts_text(elections.expected, &elections.by_state()),
        ],
    ]
}

/// The first state is the good one, as in `7 of 10 back; 2 silent; 1 lost`.
fn counts_text(expected: u64, states: &[(&str, u64)]) -> String {
    let (good, count) = states[0];
    let mut text = format!("{count} of {expected} {good}");
    for (state, count) in states[1..].iter().filter(|(_, count)| *count > 0) {
        text += &format!("; {count} {state}");
    }
    text
}

fn one_line(report: &Report) -> String {
    summary(report).map(|part| part.join(" ")).join("\t")
}

fn describe(report: &Report, shows_all: bool) -> String {
    let mut services: Vec<_> = report.services.iter().collect();
    if !shows_all {
        services.retain(|it| it.instances.back < it.instances.expected);
        services.sort_by_key(|it| it.instances.rank());
    }
    let services = services.into_iter().map(|service| {
        let mut row = vec![shown(&service.name), service.instances.expected.to_string()];
        row.extend(
            service
                .instances
                .by_state()
                .map(|(_, count)| count.to_string()),
        );
        row
    });
    let elections = report.leaderless.iter().map(|election| {
        let cause = match election.state {
            ElectionState::Led => "led",
            ElectionState::Silent => "silent: its leader is not heard from",
            ElectionState::Vacant => "vacant: it has no candidate",
            ElectionState::Blocked => {
                "blocked: a key without a lease, or a nested election, is first"
            }
        };
        vec![shown(&election.name), cause.into()]
    });
    let limit = if shows_all { usize::MAX } else { MAX_ROWS };
    table(&summary(report).map(Vec::from))
        + &details(
            "SERVICE EXPECTED BACK UNLISTED SILENT LOST STOPPED",
            services.collect(),
            limit,
        )
        + &details("ELECTION STATE", elections.collect(), limit)
}

/// A table after an empty line, or nothing if there are no rows.
fn details(headings: &str, mut rows: Vec<Vec<String>>, limit: usize) -> String {
    if rows.is_empty() {
        return String::new();
    }
    if rows.len() > limit {
        let hidden = rows.split_off(limit).len();
        rows.push(vec![format!("and {hidden} more; see --all")]);
    }
    rows.insert(0, headings.split(' ').map(String::from).collect());
    format!("\n\n{}", table(&rows))
}
