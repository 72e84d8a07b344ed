//! `watch`.

use std::{ffi::OsString, io::Seek, path::PathBuf, process::ExitCode};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tidewater_client::{Client, Event, EventType, KeyRange, Revision, WatchOptions};

use super::{
    Keys, Wait,
    moment::Moment,
    parse_revision,
    position::{PositionFile, Saved},
    when_available,
};
use crate::{
    connect::ConnectArgs,
    exit,
    interrupt::Interrupts,
    job::{Job, Outcome},
    output::{Format, entry_json, entry_text, escape, with_bytes},
};

#[derive(clap::Args)]
pub struct WatchArgs {
    #[command(flatten)]
    keys: Keys,
    /// Start with the changes of this revision. A saved position comes first
    #[arg(long, value_parser = parse_revision)]
    rev: Option<Revision>,
    /// Start at this age or time, such as 1h or 2027-01-07T09:30:00Z. A saved position comes first
    #[arg(long, value_name = "WHEN", conflicts_with = "rev")]
    since: Option<Moment>,
    /// Also print each key's previous value
    #[arg(long)]
    prev: bool,
    /// Save the position in this file after printing, or after the command succeeds, and resume from it
    #[arg(long, value_name = "FILE")]
    position_file: Option<PathBuf>,
    /// Run this for each revision, with its changes on standard input and $TIDEWATER_REVISION set
    #[arg(last = true)]
    command: Vec<OsString>,
    #[command(flatten)]
    wait: Wait,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: WatchArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let saved = args.resume_point(&client).await?;
    let options = WatchOptions {
        from: args.first_revision(&client, saved.as_ref()).await?,
        previous_values: args.prev,
    };
    let open = async || client.watch(args.keys.range(), options).await;
    let mut watch = when_available(args.wait.give_up(&args.connect), open).await?;
    saved.map_or(Ok(()), |saved| {
        saved.check_cluster(&client, watch.cluster())
    })?;
    // With a position to keep, stop only between batches, so that none is printed twice.
    let stops_gently = args.position_file.is_some() || !args.command.is_empty();
    let mut interrupts = stops_gently.then(Interrupts::catch).transpose()?;
    let mut printer = args.format.printer();
    loop {
        args.save_position(watch.through(), watch.cluster())?;
        let changes = tokio::select! {
            biased;
            Some(_) = async { Some(interrupts.as_mut()?.next().await) } => {
                return Ok(ExitCode::SUCCESS);
            }
            changes = watch.next() => changes?,
        };
        let Some(interrupts) = interrupts.as_mut().filter(|_| !args.command.is_empty()) else {
            for event in &changes.events {
                printer.record(|| event_text(event, args.prev), || event_json(event))?;
            }
            printer.flush()?;
            continue;
        };
        for events in changes
            .events
            .chunk_by(|a, b| revision_of(a) == revision_of(b))
        {
            if let Some(code) = args.handle(events, interrupts).await? {
                return Ok(code);
            }
            args.save_position(revision_of(&events[0]), watch.cluster())?;
        }
    }
}

impl WatchArgs {
    /// Runs the command for one revision. Unless that was a success, returns our own exit code.
    async fn handle(
        &self,
        events: &[Event],
        interrupts: &mut Interrupts,
    ) -> anyhow::Result<Option<ExitCode>> {
        // In a file, so that the command never sees half of a revision and takes it for the whole.
        let mut input = tempfile::tempfile().context("cannot make a temporary file")?;
        let mut printer = self.format.printer_to(&input);
        for event in events {
            printer.record(|| event_text(event, self.prev), || event_json(event))?;
        }
        printer.flush()?;
        drop(printer);
        input.rewind()?;

        let revision = revision_of(&events[0]);
        let mut variables = self.connect.variables()?;
        variables.push(("TIDEWATER_REVISION", revision.to_string().into()));
        let job = Job::start_step(&self.command, variables, input).await;
        let mut job = job.context("cannot start the command's supervisor")?;
        let mut is_interrupted = false;
        let outcome = loop {
            tokio::select! {
                biased;
                interrupt = interrupts.next() => {
                    is_interrupted = true;
                    job.forward(interrupt).await;
                }
                outcome = job.outcome() => break outcome,
            }
        };
        if !is_interrupted && matches!(outcome, Some(Outcome::Exited(0))) {
            job.detach()?;
            return Ok(None);
        }
        // The revision will be run again, and nothing of this run may take effect after that.
        job.finish().await;
        let (code, cause) = match outcome {
            // A command that was asked to stop may exit with 0 and not have done its work.
            _ if is_interrupted => return Ok(Some(ExitCode::SUCCESS)),
            Some(Outcome::Exited(code)) => (code.into(), format!("exit status: {code}")),
            Some(Outcome::Signalled(number)) => {
                (exit::signalled(number), format!("signal: {number}"))
            }
            Some(Outcome::CannotRun(why)) => {
                return Ok(Some(exit::cannot_run(&self.command[0], &why)));
            }
            Some(Outcome::Stopped) | None => {
                (ExitCode::FAILURE, "its supervisor was killed".into())
            }
        };
        eprintln!("error: the command failed at revision {revision}: {cause}");
        Ok(Some(code))
    }

    fn position_file(&self) -> Option<PositionFile<'_>> {
        let (path, keys) = (self.position_file.as_deref()?, &self.keys);
        Some(PositionFile { path, keys })
    }

    async fn first_revision(
        &self,
        client: &Client,
        saved: Option<&Saved>,
    ) -> anyhow::Result<Option<Revision>> {
        let revision = saved.map(|saved| saved.through.next()).or(self.rev);
        let Some(since) = self.since.filter(|_| revision.is_none()) else {
            return Ok(revision);
        };
        let find = async || since.start(client).await;
        let found = when_available(self.wait.give_up(&self.connect), find).await?;
        found.first_change().map(Some)
    }

    async fn resume_point(&self, client: &Client) -> anyhow::Result<Option<Saved>> {
        let Some(file) = self.position_file() else {
            return Ok(None);
        };
        let unusable = || format!("cannot resume from {}", file.path.display());
        let Some(saved) = file.load().with_context(unusable)? else {
            return Ok(None);
        };
        let look = async || {
            let mut scan = client.scan(KeyRange::Key(self.keys.range().into_wire().0), None);
            let page = scan
                .next_page()
                .await?
                .expect("there is always a first page");
            Ok((page.revision, scan.cluster()))
        };
        let (now, cluster) = when_available(self.wait.give_up(&self.connect), look).await?;
        saved
            .check_cluster(client, cluster)
            .with_context(unusable)?;
        // A watch from the future would wait in silence, skipping everything until then.
        let through = saved.through;
        ensure!(
            through <= now || self.rev == Some(through.next()),
            "{}: it is at revision {through}, but this cluster is only at {now}",
            unusable()
        );
        Ok(Some(saved))
    }

    fn save_position(&self, through: Revision, cluster: u64) -> anyhow::Result<()> {
        self.position_file()
            .map_or(Ok(()), |file| file.save(through, cluster))
    }
}

pub(super) fn revision_of(event: &Event) -> Revision {
    Revision(event.kv.as_ref().map_or(0, |entry| entry.mod_revision))
}

fn event_text(event: &Event, with_previous: bool) -> String {
    event_line(event, "delete", with_previous)
}

/// `deletion` is the word for one.
pub(super) fn event_line(event: &Event, deletion: &str, with_previous: bool) -> String {
    let entry = event.kv.clone().unwrap_or_default();
    let mut line = match event.r#type() {
        EventType::Put => format!("{}\tput\t{}", entry.mod_revision, entry_text(&entry)),
        EventType::Delete => format!("{}\t{deletion}\t{}", entry.mod_revision, escape(&entry.key)),
    };
    if let Some(previous) = &event.prev_kv {
        line = format!("{line}\t{}", escape(&previous.value));
    } else if with_previous && (event.r#type() == EventType::Delete || entry.version > 1) {
        // It was compacted. Without a mark this would pass for a creation, and no value is escaped so.
        line += "\t\\?";
    }
    line
}

pub(super) fn event_json(event: &Event) -> Value {
    let entry = event.kv.clone().unwrap_or_default();
    let (kind, mut object) = match event.r#type() {
        EventType::Put => ("put", entry_json(&entry)),
        EventType::Delete => {
            let object = json!({ "mod_revision": entry.mod_revision });
            ("delete", with_bytes(object, "key", &entry.key))
        }
    };
    object["type"] = kind.into();
    if let Some(previous) = &event.prev_kv {
        object["previous"] = entry_json(previous);
    }
    object
}
