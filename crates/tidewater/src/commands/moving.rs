//! `move`: taking a running etcd's place.

use std::{
    cell::{Cell, RefCell},
    mem::{Discriminant, discriminant},
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use tidewater_client::{transport::Endpoint, wire::operatorpb::MoveStage};
use tidewater_migrate::{
    Error,
    live::{Allowance, Etcd, Move, News, Standing},
};

use crate::{
    connect::{ConnectArgs, parse_duration},
    interrupt::Interrupts,
    output::{Format, escape},
    progress::ProgressBar,
};

/// How often `follow` says how far it has come.
const REPORT_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(mut_args = |flag: clap::Arg| flag.global(true))]
pub struct MoveArgs {
    #[command(subcommand)]
    action: Action,
    /// The client URL of each of etcd's members, separated by commas. The login is the same as for Tidewater
    #[arg(
        long,
        env = "TIDEWATER_ETCD",
        value_delimiter = ',',
        value_name = "URLS"
    )]
    etcd: Vec<Endpoint>,
    /// The authorities that etcd's certificates come from [default: --cacert]
    #[arg(long, value_name = "FILE")]
    etcd_cacert: Option<PathBuf>,
    /// The certificate to present to etcd [default: --cert]
    #[arg(long, value_name = "FILE", requires = "etcd_key")]
    etcd_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "etcd_cert")]
    etcd_key: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check etcd, save its snapshot, and print how to import it
    Begin {
        file: PathBuf,
        /// Replace the file if it exists
        #[arg(long)]
        overwrite: bool,
    },
    /// Copy etcd's changes to the cluster, until the cut-over
    Follow,
    /// Show the lag, compare the contents, and predict the pause. Exits with 1 if a cut-over would be refused
    Status(Limits),
    /// Stop etcd's writes, copy the last of them, switch, and let the cluster take writes
    CutOver {
        /// A shell command that stops every etcd member for good, and sends clients to Tidewater. It must be
        /// safe to repeat
        #[arg(long, value_name = "COMMAND")]
        switch: String,
        #[command(flatten)]
        limits: Limits,
    },
    /// Let etcd take writes again after a cut-over that was interrupted
    Abandon,
}

#[derive(clap::Args)]
struct Limits {
    /// How long the switch takes, until clients have reached Tidewater
    #[arg(long, default_value = "2s", value_parser = parse_duration, value_name = "TIME")]
    switch_time: Duration,
    /// Accept the loss of sessions with this TTL or less
    #[arg(long, default_value = "0s", value_parser = parse_duration, value_name = "TIME")]
    expendable_ttl: Duration,
}

impl Limits {
    fn allowance(&self) -> Allowance {
        Allowance {
            switch_time: self.switch_time,
            expendable_ttl: self.expendable_ttl,
        }
    }
}

pub async fn run(args: MoveArgs) -> anyhow::Result<ExitCode> {
    ensure!(!args.etcd.is_empty(), "give etcd's client URLs with --etcd");
    let (narrator, format) = (Narrator::default(), args.format);
    let identity = args.etcd_cert.zip(args.etcd_key);
    let to_etcd = args
        .connect
        .elsewhere(args.etcd, args.etcd_cacert, identity);
    let moving = Move {
        cluster: args.connect.client()?,
        etcd: Etcd {
            client: to_etcd.client()?,
            anonymous: to_etcd.without_login().client()?,
            endpoints: to_etcd.endpoints(),
        },
        patience: args.connect.timeout(),
        tell: &|news| narrator.tell(news),
    };
    match args.action {
        Action::Begin { file, overwrite } => {
            let begun = begin(&moving, &file, overwrite).await;
            narrator.bar.take();
            let (cluster, epoch) = begun.context("cannot begin the move")?;
            let file = file.display().to_string();
            format.confirm(
                || {
                    format!(
                        "saved {file}. Copy it to each Tidewater member, and run this with the flags of its `serve`:\n  \
                         tidewater import FILE --follow {cluster} --epoch {epoch}"
                    )
                },
                || json!({ "file": file, "etcd_cluster": cluster, "epoch": epoch }),
            );
        }
        Action::Follow => {
            moving.follow().await.context("cannot follow etcd")?;
            format.confirm(
                || DONE.into(),
                || json!({ "stage": stage_name(MoveStage::Open) }),
            );
        }
        Action::Status(limits) => {
            let standing = moving.status(limits.allowance()).await;
            narrator.bar.take();
            let standing = standing?;
            format.print(|| status_text(&standing), || status_json(&standing))?;
            if standing.obstacle().is_some() {
                return Ok(ExitCode::FAILURE);
            }
        }
        Action::CutOver { switch, limits } => {
            // The cut-over hears them only until the cluster is sealed. The switch is not to be cut short.
            let mut interrupts = Interrupts::catch()?;
            let cancel = async { _ = interrupts.next().await };
            let switch = async || run_switch(&switch).await;
            let done = moving.cut_over(limits.allowance(), switch, cancel).await;
            narrator.bar.take();
            let done = done.context("no cut-over")?;
            let paused = done.pause.map(|it| format!(". Writes paused for {it:.2?}"));
            format.confirm(
                || format!("{DONE}{}", paused.unwrap_or_default()),
                || {
                    json!({
                        "stage": stage_name(MoveStage::Open),
                        "revision": done.revision.0,
                        "pause_seconds": done.pause.map(|it| it.as_secs_f64()),
                    })
                },
            );
        }
        Action::Abandon => {
            moving.abandon().await.context("cannot abandon the move")?;
            format.confirm(
                || "etcd takes writes. The cluster can follow it again, or be deleted".into(),
                || json!({ "stage": stage_name(MoveStage::Following) }),
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

const DONE: &str = "the cluster has taken etcd's place";

/// Returns etcd's id, and the epoch for the import.
async fn begin(moving: &Move<'_>, file: &Path, overwrite: bool) -> anyhow::Result<(String, u64)> {
    let cluster = moving.etcd.check().await?;
    let mut interrupts = Interrupts::catch()?;
    tokio::select! {
        saved = moving.etcd.save(file, overwrite, moving.patience, moving.tell) => saved,
        _ = interrupts.next() => Err(Error::Cancelled),
    }?;
    Ok((
        cluster.to_string(),
        SystemTime::UNIX_EPOCH.elapsed()?.as_secs(),
    ))
}

async fn run_switch(command: &str) -> Result<(), Error> {
    let mut shell = tokio::process::Command::new("/bin/sh");
    // Standard output is for the result.
    let status = shell
        .args(["-c", command])
        .stdout(std::io::stderr())
        .status()
        .await?;
    match status.success() {
        true => Ok(()),
        false => Err(Error::Unsafe(format!(
            "the --switch command failed ({status})"
        ))),
    }
}

/// Shows the news on standard error.
#[derive(Default)]
struct Narrator {
    bar: RefCell<Option<(Discriminant<News>, ProgressBar)>>,
    reported: Cell<Option<Instant>>,
}

impl Narrator {
    fn tell(&self, news: News) {
        let mut shown = self.bar.borrow_mut();
        let kind = discriminant(&news);
        shown.take_if(|(known, _)| *known != kind);
        let mut advance = |bar: &dyn Fn() -> ProgressBar, done| {
            shown.get_or_insert_with(|| (kind, bar())).1.set(done);
        };
        match news {
            News::Downloading { bytes, total } => {
                advance(&|| ProgressBar::of_bytes("saving", total), bytes)
            }
            News::Comparing { keys, total } => {
                advance(&|| ProgressBar::of_keys("comparing", total), keys)
            }
            News::Copied { revision, behind } => {
                if (self.reported.get()).is_none_or(|at| at.elapsed() >= REPORT_EVERY) {
                    self.reported.set(Some(Instant::now()));
                    eprintln!("at revision {revision}, {behind} behind etcd");
                }
            }
            News::Retrying(error) => {
                self.reported.set(None);
                eprintln!("trying again: {error}");
            }
            News::Step(step) => eprintln!("{step}"),
        }
    }
}

fn stage_name(stage: MoveStage) -> String {
    stage.as_str_name().to_lowercase()
}

fn status_text(standing: &Standing) -> String {
    let revision = standing.revision;
    let mut lines = vec![match (standing.stage, standing.etcd_revision) {
        (MoveStage::Open, _) => DONE.into(),
        (_, Some(theirs)) => {
            format!(
                "following, at revision {revision}: {} behind etcd",
                theirs.0 - revision.0
            )
        }
        (_, None) => format!(
            "sealed at revision {revision}: neither side takes writes. Run `tidewater move cut-over` \
             again, or `tidewater move abandon`"
        ),
    }];
    if standing.is_fenced {
        lines.push(
            "etcd refuses writes, since a cut-over has begun: repeat it, or abandon it".into(),
        );
    }
    if let Some(same) = (standing.comparison.as_ref()).filter(|it| it.first_difference.is_none()) {
        lines.push(format!("all {} keys are equal", same.keys));
    }
    if let Some(forecast) = standing.forecast {
        let sessions = match forecast.shortest_ttl.zip(forecast.longest_pause()) {
            Some((ttl, longest)) => {
                format!("the shortest TTL is {ttl:?}, which allows {longest:.1?}")
            }
            None => "no session limits that".into(),
        };
        let (pause, leases) = (forecast.pause, forecast.leases);
        lines.push(format!(
            "writes would pause for {pause:.1?}. Of {leases} leases, {sessions}"
        ));
    }
    match standing.obstacle() {
        Some(obstacle) => lines.push(format!("not ready: {obstacle}")),
        None if standing.stage == MoveStage::Following => lines.push("ready to cut over".into()),
        None => {}
    }
    lines.join("\n")
}

fn status_json(standing: &Standing) -> Value {
    let (comparison, forecast) = (standing.comparison.as_ref(), standing.forecast);
    json!({
        "stage": stage_name(standing.stage),
        "revision": standing.revision.0,
        "etcd_revision": standing.etcd_revision.map(|it| it.0),
        "etcd_fenced": standing.etcd_revision.map(|_| standing.is_fenced),
        "equal_keys": comparison.map(|it| it.keys),
        "first_difference": comparison.and_then(|it| it.first_difference.as_deref()).map(escape),
        "leases": forecast.map(|it| it.leases),
        "shortest_ttl_seconds": forecast.and_then(|it| it.shortest_ttl).map(|it| it.as_secs()),
        "pause_seconds": forecast.map(|it| it.pause.as_secs_f64()),
        "obstacle": standing.obstacle(),
    })
}
