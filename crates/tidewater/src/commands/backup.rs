//! `backup` and `backup verify`.

use std::{
    fs::File,
    io::{self, IsTerminal, Write},
    os::{fd::AsFd, unix::fs::FileTypeExt},
    path::{Path, PathBuf},
    process::ExitCode,
    time::SystemTime,
};

use anyhow::{Context, ensure};
use serde_json::json;
use tidewater_client::wire::{Method, pb};
use tidewater_migrate::{Contents, NewFile, StreamCheck, Verified};
use tidewater_node::{Backup, BackupHeader, NodeConfig};
use tokio::time::timeout;

use super::archive::{RebuildArgs, UploadArgs};
use crate::{
    connect::ConnectArgs,
    exit,
    interrupt::Interrupts,
    output::Format,
    progress::{self, ProgressBar},
};

/// Syncing as it goes keeps one huge flush from stalling a node that shares the disk.
const SYNC_BYTES: u64 = 8 << 20;

/// Takes a backup's next piece.
type Append<'a> = dyn FnMut(&[u8]) -> io::Result<()> + 'a;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct BackupArgs {
    #[command(subcommand)]
    action: Option<Action>,
    /// Where to save it, or - for standard output. A file appears only once it is complete and checked
    #[arg(required_unless_present = "to")]
    file: Option<PathBuf>,
    /// Replace FILE if it exists
    #[arg(long)]
    overwrite: bool,
    /// Read a stopped node's data folder instead, when the cluster has lost its majority
    #[arg(long, value_name = "DIR")]
    from_data_dir: Option<PathBuf>,
    /// That node's log folder, if it has a separate one
    #[arg(long, value_name = "DIR", requires = "from_data_dir")]
    wal_dir: Option<PathBuf>,
    /// If that folder has lost writes, or may never have caught up, save what it has
    #[arg(long, requires = "from_data_dir")]
    accept_loss: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    upload: UploadArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check that a backup can be restored, and say what it holds
    Verify {
        /// A backup file, or the folder or s3://BUCKET/PREFIX of a continuous backup
        file: PathBuf,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        archive: RebuildArgs,
    },
}

pub async fn run(args: BackupArgs) -> anyhow::Result<ExitCode> {
    if let Some(Action::Verify {
        file,
        format,
        archive,
    }) = args.action
    {
        return verify(file, format, &archive).await;
    }
    if let Some(to) = &args.upload.to {
        let outcome = args.upload.upload(to, &args.connect, &args.format).await;
        return outcome.with_context(|| format!("cannot back up to {}", to.display()));
    }
    let path = args.file.as_deref().expect("clap requires it");
    let failure = || format!("cannot back up to {}", path.display());
    if let Some(output) = open_stream(path).with_context(failure)? {
        let bytes = args.send(output).await.with_context(failure)?;
        eprintln!("sent {}", progress::size(bytes));
        return Ok(ExitCode::SUCCESS);
    }
    let mut interrupts = Interrupts::catch()?;
    let saved = tokio::select! {
        saved = args.save(path) => saved,
        interrupt = interrupts.next() => return Ok(exit::signalled(interrupt.signal() as i32)),
    };
    let (bytes, header) = saved.with_context(failure)?;
    let saved = format!("saved {} ({})", path.display(), progress::size(bytes));
    let object = json!({ "file": path.display().to_string(), "bytes": bytes });
    match header {
        Some(header) => args.format.confirm(
            || format!("{saved}: {}", header_text(header)),
            || with_header(object.clone(), header),
        ),
        // From etcd.
        None => args.format.confirm(|| saved.clone(), || object.clone()),
    }
    Ok(ExitCode::SUCCESS)
}

/// Opens standard output, a pipe or a character device, if `path` names one.
fn open_stream(path: &Path) -> io::Result<Option<File>> {
    if path == Path::new("-") {
        return Ok(Some(io::stdout().as_fd().try_clone_to_owned()?.into()));
    }
    let kind = path.metadata().map(|metadata| metadata.file_type());
    let is_stream = kind.is_ok_and(|kind| kind.is_fifo() || kind.is_char_device());
    (is_stream.then(|| File::options().write(true).open(path))).transpose()
}

impl BackupArgs {
    /// Writes the backup as it comes, with no copy on disk. Returns its length in bytes.
    async fn send(&self, mut output: File) -> anyhow::Result<u64> {
        ensure!(!output.is_terminal(), "it is a terminal");
        let (mut check, mut bytes) = (StreamCheck::default(), 0);
        self.read(&mut |piece| {
            check.update(piece);
            bytes += piece.len() as u64;
            output.write_all(piece)
        })
        .await?;
        check.finish()?;
        Ok(bytes)
    }

    async fn save(&self, path: &Path) -> anyhow::Result<(u64, Option<BackupHeader>)> {
        let mut part = Part {
            file: NewFile::create(path, self.overwrite)?,
            bytes: 0,
            bar: ProgressBar::unbounded("saving"),
        };
        self.read(&mut |piece| part.append(piece)).await?;
        let Part { file, bytes, bar } = part;
        drop(bar);
        let written = file.part.path().to_owned();
        let header =
            progress::run(move |progress| tidewater_migrate::check_download(&written, progress))
                .await?;
        file.place()?;
        Ok((bytes, header))
    }

    async fn read(&self, append: &mut Append<'_>) -> anyhow::Result<()> {
        match &self.from_data_dir {
            Some(data_dir) => self.salvage(data_dir, append),
            None => self.download(append).await,
        }
    }

    async fn download(&self, append: &mut Append<'_>) -> anyhow::Result<()> {
        let client = self.connect.client()?;
        let mut replies = client
            .replies(Method::Snapshot, &pb::SnapshotRequest {})
            .await?;
        loop {
            let next = timeout(self.connect.timeout(), replies.next()).await;
            match next.context("the node stopped sending")?? {
                Some(pb::SnapshotResponse { blob, .. }) => append(&blob)?,
                None => return Ok(()),
            }
        }
    }

    fn salvage(&self, data_dir: &Path, append: &mut Append<'_>) -> anyhow::Result<()> {
        let config = NodeConfig {
            data_dir: data_dir.to_owned(),
            wal_dir: self.wal_dir.clone(),
            ..NodeConfig::default()
        };
        let (mut backup, warnings) = Backup::of_stopped_node(&config, self.accept_loss)?;
        for warning in warnings {
            eprintln!("warning: {warning}");
        }
        Ok(backup.try_for_each(|piece| append(&piece))?)
    }
}

/// A backup on its way to disk. Dropping it deletes it.
struct Part {
    file: NewFile,
    bytes: u64,
    bar: ProgressBar,
}

impl Part {
    fn append(&mut self, piece: &[u8]) -> io::Result<()> {
        self.file.part.write_all(piece)?;
        self.bytes += piece.len() as u64;
        if self.bytes % SYNC_BYTES < piece.len() as u64 {
            self.file.part.as_file().sync_data()?;
        }
        self.bar.set(self.bytes);
        Ok(())
    }
}

async fn verify(file: PathBuf, format: Format, archive: &RebuildArgs) -> anyhow::Result<ExitCode> {
    let name = file.display().to_string();
    let failure = || format!("cannot verify {name}");
    let rebuilt = archive.rebuild(&file, None).await.with_context(failure)?;
    anyhow::ensure!(
        rebuilt.as_ref().is_none_or(|it| it.damage.is_none()),
        "{name} holds a damaged full backup, though that time can still be restored"
    );
    let Verified { header, contents } = progress::run(move |progress| match rebuilt {
        Some(rebuilt) => tidewater_migrate::verify_contents(&rebuilt.contents, SystemTime::now()),
        None => tidewater_migrate::verify(&file, SystemTime::now(), progress),
    })
    .await
    .with_context(failure)?;
    format.print(
        || {
            format!(
                "{name} is sound: {}\n{}",
                header_text(header),
                contents_text(contents)
            )
        },
        || with_header(contents_json(contents), header),
    )?;
    Ok(ExitCode::SUCCESS)
}

pub(super) fn header_text(header: BackupHeader) -> String {
    let taken_at = humantime::format_rfc3339_seconds(header.taken_at);
    let mut text = format!("cluster {} at {taken_at}", header.cluster);
    if let Some(position) = header.position {
        text += &format!(", term {}, index {}", position.term, position.index);
    }
    text
}

fn with_header(mut object: serde_json::Value, header: BackupHeader) -> serde_json::Value {
    object["cluster"] = header.cluster.to_string().into();
    object["taken_at"] = humantime::format_rfc3339_seconds(header.taken_at)
        .to_string()
        .into();
    object["term"] = header.position.map(|position| position.term.0).into();
    object["index"] = header.position.map(|position| position.index.0).into();
    object
}

pub(super) fn contents_text(contents: Contents) -> String {
    format!(
        "revision {}, {} keys ({}), {} leases, authentication {}",
        contents.revision,
        contents.keys,
        progress::size(contents.bytes),
        contents.leases,
        if contents.auth_enabled { "on" } else { "off" },
    )
}

pub(super) fn contents_json(contents: Contents) -> serde_json::Value {
    json!({
        "revision": contents.revision.0,
        "keys": contents.keys,
        "bytes": contents.bytes,
        "leases": contents.leases,
        "auth_enabled": contents.auth_enabled,
    })
}
