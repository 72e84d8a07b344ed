//! `export`, the way back to etcd.

use std::{path::PathBuf, process::ExitCode, time::SystemTime};

use anyhow::Context;
use serde_json::json;
use tidewater_client::Revision;
use tidewater_migrate::{ExportOptions, Exported, Target, export_backup, export_cluster};

use crate::{connect::ConnectArgs, output::Format, progress};

/// etcd's defaults for `--quota-backend-bytes` and `--max-request-bytes`.
const ETCD_QUOTA_BYTES: u64 = 2 << 30;
const ETCD_REQUEST_BYTES: usize = 1536 << 10;

#[derive(clap::Args)]
pub struct ExportArgs {
    /// Where to save it, for `etcdutl snapshot restore`. It appears only once it is complete
    #[arg(long, value_name = "FILE")]
    etcd: PathBuf,
    /// Replace FILE if it exists
    #[arg(long)]
    overwrite: bool,
    /// The quota that etcd will run with. A store that exceeds it is refused
    #[arg(long, value_name = "BYTES", default_value_t = ETCD_QUOTA_BYTES)]
    quota_backend_bytes: u64,
    /// Read a backup file instead of a cluster in read-only mode. It has no history, and its sessions end
    #[arg(long, value_name = "BACKUP")]
    from: Option<PathBuf>,
    /// Keep the backup's sessions, locks and tokens. Safe only if its cluster has been read-only ever since
    #[arg(long, requires = "from")]
    keep_sessions: bool,
    /// Keep etcd's revisions and tokens above this one, whatever the clock says
    #[arg(
        long,
        value_name = "REVISION",
        requires = "from",
        conflicts_with = "keep_sessions"
    )]
    min_revision: Option<i64>,
    /// Export a backup that is dated in the future. Safe only if this machine's clock is right
    #[arg(long, requires = "from", conflicts_with = "keep_sessions")]
    ignore_backup_date: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: ExportArgs) -> anyhow::Result<ExitCode> {
    let (name, format) = (args.etcd.display().to_string(), args.format);
    let failure = match &args.from {
        Some(backup) => format!("cannot export {} to {name}", backup.display()),
        None => format!("cannot export to {name}"),
    };
    let exported = args.export().await.context(failure)?;
    format.confirm(|| text(&name, &exported), || object(&name, &exported));
    for note in notes(&exported) {
        eprintln!("{note}");
    }
    Ok(ExitCode::SUCCESS)
}

impl ExportArgs {
    async fn export(self) -> anyhow::Result<Exported> {
        let Some(backup) = self.from.clone() else {
            let (client, patience) = (self.connect.client()?, self.connect.timeout());
            return progress::run(move |progress| {
                export_cluster(&client, patience, self.target(), progress)
            })
            .await;
        };
        let options = ExportOptions {
            keep_sessions: self.keep_sessions,
            min_revision: self.min_revision.map(Revision),
            ignore_backup_date: self.ignore_backup_date,
        };
        progress::run(move |progress| {
            export_backup(&backup, self.target(), options, SystemTime::now(), progress)
        })
        .await
    }

    fn target(&self) -> Target<'_> {
        Target {
            path: &self.etcd,
            overwrite: self.overwrite,
            quota_bytes: self.quota_backend_bytes,
        }
    }
}

fn text(name: &str, exported: &Exported) -> String {
    format!(
        "saved {name} ({}): revisions {} to {}, {} keys, {} leases, authentication {}",
        progress::size(exported.bytes),
        exported.oldest_revision,
        exported.revision,
        exported.keys,
        exported.leases,
        if exported.auth_enabled { "on" } else { "off" },
    )
}

fn object(name: &str, exported: &Exported) -> serde_json::Value {
    json!({
        "file": name,
        "bytes": exported.bytes,
        "revision": exported.revision.0,
        "oldest_revision": exported.oldest_revision.0,
        "keys": exported.keys,
        "leases": exported.leases,
        "auth_enabled": exported.auth_enabled,
        "sessions_kept": exported.wait.is_none(),
        "wait_seconds": exported.wait.unwrap_or_default().as_secs(),
        "waiting_calls_dropped": exported.waiting_calls,
        "limits_dropped": exported.limits,
    })
}

fn notes(exported: &Exported) -> impl Iterator<Item = String> {
    let (limits, calls, most_bytes) =
        (exported.limits, exported.waiting_calls, exported.most_bytes);
    let next_step = match exported.wait {
        None => "Stop every Tidewater node and replica before you start etcd, or a lock can have two holders.".into(),
        Some(wait) => format!(
            "warning: this lacks every write since the backup, and its sessions have ended. Stop every \
             Tidewater node and replica, then wait {} s before you start etcd, or a lock can have two holders.",
            wait.as_secs()
        ),
    };
    let notes = [
        Some("etcd cannot carry the dates of revisions, logins, alarms, or who owns each lease.".into()),
        (limits > 0).then(|| format!("warning: etcd has no limits for tenants, so {limits} are left out.")),
        (calls > 0).then(|| format!("warning: {calls} waiting Lock or Campaign calls lose their places, and must call again.")),
        (most_bytes > ETCD_REQUEST_BYTES).then(|| format!(
            "warning: a value takes {most_bytes} bytes. To write it again, etcd needs a larger --max-request-bytes."
        )),
        Some(next_step),
    ];
    notes.into_iter().flatten()
}
