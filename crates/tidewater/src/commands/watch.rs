//! `watch`.

use std::{
    ffi::OsString,
    io::Seek,
    os::unix::process::ExitStatusExt,
    path::PathBuf,
    process::{Command, ExitCode},
};

use anyhow::{Context, ensure};
use nix::{sys::signal::kill, unistd::Pid};
use serde_json::{Value, json};
use tidewater_client::{Client, Event, EventType, KeyRange, Revision, WatchOptions};
use tidewater_cluster::die_with_parent;

use super::{Keys, Wait, moment::Moment, parse_revision, position::PositionFile, when_available};
use crate::{
    connect::ConnectArgs,
    exit,
    interrupt::Interrupts,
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
    let options = WatchOptions {
        from: args.first_revision(&client).await?,
        previous_values: args.prev,
    };
    let open = async || client.watch(args.keys.range(), options).await;
    let mut watch = when_available(args.wait.give_up(&args.connect), open).await?;
    // With a position to keep, stop only between batches, so that none is printed twice.
    let stops_gently = args.position_file.is_some() || !args.command.is_empty();
    let mut interrupts = stops_gently.then(Interrupts::catch).transpose()?;
    let mut printer = args.format.printer();
    loop {
        args.save_position(watch.through())?;
        let changes = tokio::select! {
            biased;
            Some(_) = async { Some(interrupts.as_mut()?.next().await) } => {
                return Ok(ExitCode::SUCCESS);
            }
            changes = watch.next() => changes?,
        };
        let Some(interrupts) = interrupts.as_mut().filter(|_| !args.command.is_empty()) else {
            for event in &changes.events {
                printer.record(|| event_text(event), || event_json(event))?;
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
            args.save_position(revision_of(&events[0]))?;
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
            printer.record(|| event_text(event), || event_json(event))?;
        }
        printer.flush()?;
        drop(printer);
        input.rewind()?;

        let mut command = Command::new(&self.command[0]);
        command
            .args(&self.command[1..])
            .envs(self.connect.variables()?)
            .env("TIDEWATER_REVISION", revision_of(&events[0]).to_string())
            .stdin(input);
        die_with_parent(&mut command);
        let mut child = match tokio::process::Command::from(command).spawn() {
            Ok(child) => child,
            Err(error) => return Ok(Some(exit::cannot_run(&self.command[0], &error.into()))),
        };
        let mut is_interrupted = false;
        let status = loop {
            tokio::select! {
                biased;
                interrupt = interrupts.next() => {
                    is_interrupted = true;
                    if let Some(id) = child.id().filter(|_| !interrupt.from_terminal) {
                        kill(Pid::from_raw(id.cast_signed()), interrupt.signal())?;
                    }
                }
                status = child.wait() => break status?,
            }
        };
        // A command that was asked to stop may exit with 0 and not have done its work.
        if is_interrupted {
            return Ok(Some(ExitCode::SUCCESS));
        }
        if status.success() {
            return Ok(None);
        }
        let revision = revision_of(&events[0]);
        eprintln!("error: the command failed at revision {revision}: {status}");
        Ok(Some(match status.signal() {
            Some(number) => exit::signalled(number),
            None => ExitCode::from(status.code().unwrap_or(1) as u8),
        }))
    }

    fn position_file(&self) -> Option<PositionFile<'_>> {
        let (path, keys) = (self.position_file.as_deref()?, &self.keys);
        Some(PositionFile { path, keys })
    }

    async fn first_revision(&self, client: &Client) -> anyhow::Result<Option<Revision>> {
        let revision = self.resume_point(client).await?.or(self.rev);
        let Some(since) = self.since.filter(|_| revision.is_none()) else {
            return Ok(revision);
        };
        let find = async || since.start(client).await;
        let found = when_available(self.wait.give_up(&self.connect), find).await?;
        found.first_change().map(Some)
    }

    async fn resume_point(&self, client: &Client) -> anyhow::Result<Option<Revision>> {
        let Some(file) = self.position_file() else {
            return Ok(None);
        };
        let unusable = || format!("cannot resume from {}", file.path.display());
        let Some(through) = file.load().with_context(unusable)? else {
            return Ok(None);
        };
        // A watch from the future would wait in silence, skipping everything until then.
        let first_key = async || {
            client
                .list(KeyRange::Key(self.keys.range().into_wire().0))
                .await
        };
        let now = when_available(self.wait.give_up(&self.connect), first_key)
            .await?
            .revision;
        ensure!(
            through <= now || self.rev == Some(through.next()),
            "{}: it is at revision {through}, but this cluster is only at {now}",
            unusable()
        );
        Ok(Some(through.next()))
    }

    fn save_position(&self, through: Revision) -> anyhow::Result<()> {
        self.position_file()
            .map_or(Ok(()), |file| file.save(through))
    }
}

pub(super) fn revision_of(event: &Event) -> Revision {
    Revision(event.kv.as_ref().map_or(0, |entry| entry.mod_revision))
}

fn event_text(event: &Event) -> String {
    event_line(event, "delete")
}

/// `deletion` is the word for one.
pub(super) fn event_line(event: &Event, deletion: &str) -> String {
    let entry = event.kv.clone().unwrap_or_default();
    let mut line = match event.r#type() {
        EventType::Put => format!("{}\tput\t{}", entry.mod_revision, entry_text(&entry)),
        EventType::Delete => format!("{}\t{deletion}\t{}", entry.mod_revision, escape(&entry.key)),
    };
    if let Some(previous) = &event.prev_kv {
        line = format!("{line}\t{}", escape(&previous.value));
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
