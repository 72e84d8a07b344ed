//! `init`, `import` and `restore`, which each make one member's data folder.

use std::{
    path::PathBuf,
    process::ExitCode,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use clap::Arg;
use tidewater_client::Revision;
use tidewater_migrate::{Founded, ImportOptions, Progress, RestoreOptions};
use tidewater_node::{Node, NodeConfig};
use tidewater_server::config::{Config, ServeArgs};
use tidewater_wire::{ClusterId, lengthening::lengthened};

use super::{
    archive::RebuildArgs,
    backup::{contents_json, contents_text, header_text},
};
use crate::{connect::parse_duration, output::Format, progress};

/// The flags of `serve` that matter here. The rest are accepted too, but not listed, so that one
/// command line or configuration file does for both.
const SHOWN: [&str; 7] = [
    "name",
    "data-dir",
    "wal-dir",
    "initial-cluster",
    "initial-cluster-token",
    "initial-advertise-peer-urls",
    "config-file",
];

const RESTORE_SOURCE: &str = "A backup file, or the folder or s3://BUCKET/PREFIX of a continuous \
                              backup. The same on every member";

const END_UNREADABLE: &str = "cannot tell which locks were held at the archive's end, so set \
                              --hold-grants to the longest TTL under which your clients hold locks";

pub(super) const REPEAT_THE_FLOOR: &str = "warning: give this --min-revision again whenever you \
                                           restore or import a file from before now, or tokens fall";

const PURPOSE_NEEDED: &str = "a restore cannot tell whether the backup's cluster is still wanted. Add \
                              --no-rehearsal to replace that cluster and stop its nodes, or \
                              --rehearsal to leave them alone";

#[derive(clap::Args)]
struct FoundArgs {
    #[command(flatten)]
    member: Member,
    /// The same file on every member
    file: PathBuf,
    /// When the work began, as `date +%s` prints it. The same on every member; revisions continue
    /// from it. A cluster of one does not need it
    #[arg(long, value_name = "SECONDS")]
    epoch: Option<u64>,
    /// Keep new revisions and tokens above this one, whatever the clock says. The same on every member
    #[arg(long, value_name = "REVISION")]
    min_revision: Option<i64>,
    /// The longest TTL of any lock. Nothing is granted for that long, and after a restore for as long as a
    /// strained node may have made it [default: the longest that the file knows of, at least 60s]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    hold_grants: Option<Duration>,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
#[command(mut_args = hide_unless_shown)]
struct Member {
    #[command(flatten)]
    flags: ServeArgs,
}

#[derive(clap::Args)]
pub struct InitArgs {
    #[command(flatten)]
    member: Member,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct ImportArgs {
    #[command(flatten)]
    found: FoundArgs,
    /// Keep etcd's sessions, locks and tokens. Safe only if no client wrote after the snapshot
    #[arg(long, conflicts_with = "hold_grants")]
    keep_sessions: bool,
    /// Make a cluster that follows the running etcd with this id, as `tidewater move begin` prints it
    #[arg(
        long,
        value_name = "ID",
        value_parser = |text: &str| u64::from_str_radix(text, 16).map(ClusterId),
        conflicts_with_all = ["hold_grants", "keep_sessions", "min_revision"]
    )]
    follow: Option<ClusterId>,
}

#[derive(clap::Args)]
#[command(mut_arg("file", |file| file.help(RESTORE_SOURCE)))]
pub struct RestoreArgs {
    #[command(flatten)]
    found: FoundArgs,
    /// Let old clients go on renewing their leases. Unsafe if any of them takes locks
    #[arg(long)]
    keep_lease_ids: bool,
    /// Restore a backup that is dated in the future. Safe only if this machine's clock is right
    #[arg(long)]
    ignore_backup_date: bool,
    /// Never stop the old cluster's nodes. This or --no-rehearsal is required. The same on every member
    #[arg(long)]
    rehearsal: bool,
    /// Stop the old cluster's nodes as soon as they can be reached. The same on every member
    #[arg(long, conflicts_with = "rehearsal")]
    no_rehearsal: bool,
    /// The original cluster cannot start again. Needed where the restore could not stop it
    #[arg(long, conflicts_with = "rehearsal")]
    original_stopped: bool,
    #[command(flatten)]
    archive: RebuildArgs,
}

fn hide_unless_shown(arg: Arg) -> Arg {
    let hidden = !SHOWN.contains(&arg.get_id().as_str());
    arg.hide(hidden)
}

impl Member {
    fn config(&self) -> anyhow::Result<NodeConfig> {
        let (config, notices) = Config::load_node(&self.flags)?;
        for notice in notices {
            eprintln!("warning: {notice}");
        }
        Ok(config)
    }
}

pub fn init(args: &InitArgs) -> anyhow::Result<ExitCode> {
    let config = args.member.config()?;
    Node::init(&config)?;
    let folder = config.data_dir.display().to_string();
    args.format.confirm(
        || format!("{folder} is ready for `tidewater serve` to found a new cluster"),
        || serde_json::json!({ "data_dir": folder }),
    );
    Ok(ExitCode::SUCCESS)
}

pub async fn import(args: ImportArgs) -> anyhow::Result<ExitCode> {
    let file = args.found.file.clone();
    let options = ImportOptions {
        epoch: args.found.epoch,
        min_revision: args.found.min_revision.map(Revision),
        hold_grants: args.found.hold_grants,
        keep_sessions: args.keep_sessions,
        follow: args.follow,
    };
    let job = move |config: &_, progress: Progress| {
        tidewater_migrate::import(&file, config, options, SystemTime::now(), progress)
    };
    args.found.found("import", job).await
}

pub async fn restore(args: RestoreArgs) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(args.rehearsal || args.no_rehearsal, PURPOSE_NEEDED);
    let file = args.found.file.clone();
    let options = RestoreOptions {
        epoch: args.found.epoch,
        min_revision: args.found.min_revision.map(Revision),
        hold_grants: args.found.hold_grants.map(lengthened),
        keep_lease_ids: args.keep_lease_ids,
        ignore_backup_date: args.ignore_backup_date,
        is_rehearsal: args.rehearsal,
        is_original_stopped: args.original_stopped,
    };
    // This comes first, so that only one state is in memory at a time.
    let at_end = match options.hold_grants {
        None => args.archive.inheritance_at_end(&file).await,
        Some(_) => Ok(None),
    };
    let rebuilt = args.archive.rebuild(&file, options.epoch).await;
    let rebuilt = rebuilt.with_context(|| format!("cannot restore {}", file.display()))?;
    let rebuilt = rebuilt.map(|rebuilt| rebuilt.contents);
    if let Some(backup) = &rebuilt {
        if let Some(at_end) = at_end.context(END_UNREADABLE)? {
            // The end may move between the members' restores, so only the operator can make them agree.
            let (needed, own) = (
                at_end.default_hold()?,
                backup.state.inheritance().default_hold()?,
            );
            anyhow::ensure!(
                needed <= own,
                "locks that were taken after that time may still be held: restore every member with --hold-grants {}s",
                needed.as_secs_f64().ceil()
            );
        }
        let (source, revision) = (header_text(backup.header), backup.state.revision());
        eprintln!("restoring {source}, revision {revision}");
    }
    let job = move |config: &_, progress: Progress| {
        let now = SystemTime::now();
        match rebuilt {
            Some(backup) => {
                tidewater_migrate::restore_contents(backup, config, options, now, progress)
            }
            None => tidewater_migrate::restore(&file, config, options, now, progress),
        }
    };
    args.found.found("restore", job).await
}

impl FoundArgs {
    async fn found(
        &self,
        verb: &str,
        job: impl FnOnce(&NodeConfig, Progress) -> Result<Founded, tidewater_migrate::Error>
        + Send
        + 'static,
    ) -> anyhow::Result<ExitCode> {
        let config = self.member.config()?;
        let folder = config.data_dir.display().to_string();
        let founded = progress::run(move |progress| job(&config, progress))
            .await
            .with_context(|| format!("cannot {verb} {}", self.file.display()))?;
        if self.min_revision.is_some() {
            eprintln!("{REPEAT_THE_FLOOR}");
        }
        let Founded {
            cluster,
            contents,
            oldest_revision,
            grants_held,
        } = founded;
        let text = || {
            let mut text = format!(
                "{folder} is ready for `tidewater serve`, in cluster {cluster}\n\
                 {}\nhistory starts at revision {oldest_revision}",
                contents_text(contents)
            );
            if !grants_held.is_zero() {
                let hold = humantime::format_duration(grants_held);
                text += &format!("\nno lease or lock will be granted for the first {hold}");
            }
            text
        };
        let json = || {
            let mut object = contents_json(contents);
            object["cluster"] = cluster.to_string().into();
            object["oldest_revision"] = oldest_revision.0.into();
            object["grants_held_seconds"] = grants_held.as_secs().into();
            object
        };
        self.format.confirm(text, json);
        Ok(ExitCode::SUCCESS)
    }
}
