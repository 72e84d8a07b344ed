//! `watch`, and the file in which it keeps its position.

use std::{
    fs, io,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewater_client::{Client, Event, EventType, KeyRange, Revision, WatchOptions};

use super::{Keys, bytes, parse_revision};
use crate::{
    connect::ConnectArgs,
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
    /// Also print each key's previous value
    #[arg(long)]
    prev: bool,
    /// Save the position in this file after printing, and resume from it
    #[arg(long, value_name = "FILE")]
    position_file: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Every change to these keys, up to and including `through`, has been printed.
#[derive(Serialize, Deserialize)]
struct Position {
    key: String,
    prefix: bool,
    through: i64,
}

pub async fn run(args: WatchArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let options = WatchOptions {
        from: args.resume_point(&client).await?.or(args.rev),
        previous_values: args.prev,
    };
    let mut watch = client.watch(args.keys.range(), options).await?;
    // With a position to keep, stop only between batches, so that none is printed twice.
    let mut interrupts = args
        .position_file
        .as_ref()
        .map(|_| Interrupts::catch())
        .transpose()?;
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
        for event in &changes.events {
            printer.record(|| event_text(event), || event_json(event))?;
        }
        printer.flush()?;
    }
}

impl WatchArgs {
    fn position(&self, through: Revision) -> Position {
        Position {
            key: escape(&bytes(&self.keys.key)),
            prefix: self.keys.prefix,
            through: through.0,
        }
    }

    async fn resume_point(&self, client: &Client) -> anyhow::Result<Option<Revision>> {
        let Some(path) = &self.position_file else {
            return Ok(None);
        };
        let unusable = || format!("cannot resume from {}", path.display());
        let Some(saved) = Position::load(path).with_context(unusable)? else {
            return Ok(None);
        };
        let through = Revision(saved.through);
        let ours = self.position(through);
        ensure!(
            (&saved.key, saved.prefix) == (&ours.key, ours.prefix),
            "{}: it belongs to a watch on other keys",
            unusable()
        );
        // A watch from the future would wait in silence, skipping everything until then.
        let first_key = KeyRange::Key(self.keys.range().into_wire().0);
        let now = client.list(first_key).await?.revision;
        ensure!(
            through <= now || self.rev == Some(through.next()),
            "{}: it is at revision {through}, but this cluster is only at {now}",
            unusable()
        );
        Ok(Some(through.next()))
    }

    fn save_position(&self, through: Revision) -> anyhow::Result<()> {
        let Some(path) = &self.position_file else {
            return Ok(());
        };
        let saved = self.position(through).save(path);
        saved.with_context(|| format!("cannot save the position in {}", path.display()))
    }
}

impl Position {
    fn load(path: &Path) -> anyhow::Result<Option<Self>> {
        let text = match fs::read_to_string(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let position = serde_json::from_str(text.trim_start_matches('\u{feff}'));
        position.context("it is not a position file")
    }

    /// A crash leaves the old position or the new one, never half of either.
    fn save(&self, path: &Path) -> anyhow::Result<()> {
        let folder = path.parent().unwrap_or(path);
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        io::Write::write_all(
            &mut file,
            format!("{}\n", serde_json::to_string(self)?).as_bytes(),
        )?;
        file.as_file().sync_data()?;
        file.persist(path)?;
        Ok(())
    }
}

fn event_text(event: &Event) -> String {
    let entry = event.kv.clone().unwrap_or_default();
    let mut line = match event.r#type() {
        EventType::Put => format!("{}\tput\t{}", entry.mod_revision, entry_text(&entry)),
        EventType::Delete => format!("{}\tdelete\t{}", entry.mod_revision, escape(&entry.key)),
    };
    if let Some(previous) = &event.prev_kv {
        line = format!("{line}\t{}", escape(&previous.value));
    }
    line
}

fn event_json(event: &Event) -> Value {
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
