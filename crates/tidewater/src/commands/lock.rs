//! `lock` and `elect`.

use std::{
    ffi::{OsStr, OsString},
    os::unix::ffi::OsStrExt,
    process::{Command, ExitCode},
    time::Duration,
};

use anyhow::Context;
use serde_json::json;
use tidewater_client::{Fence, Grant, Session, SessionState};
use tokio::time::{Instant, timeout};

use super::{Ttl, bytes};
use crate::{
    connect::{ConnectArgs, parse_duration},
    exit,
    interrupt::Interrupts,
    job::Job,
    output::{Format, entry_json, escape, with_bytes},
};

/// How long a command gets between SIGTERM and SIGKILL, if the lease lasts that long.
const LONGEST_GRACE: Duration = Duration::from_secs(1);
/// It is killed this long before the lease can expire.
const KILL_MARGIN: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct LockArgs {
    /// Contenders put their keys under NAME/
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
    /// Give up if the lock is not free in this time; 0 tries once
    #[arg(long, value_parser = parse_duration, value_name = "TIME")]
    wait: Option<Duration>,
    /// Run this while holding it, with $TIDEWATER_TOKEN and $TIDEWATER_FENCE set.
    /// Without a command, hold it until interrupted
    #[arg(last = true)]
    command: Vec<OsString>,
    #[command(flatten)]
    ttl: Ttl,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Args)]
#[command(mut_arg("name", |name| name.index(1)), mut_arg("command", |command| command.index(3)))]
pub struct ElectArgs {
    /// What observers see while this candidate leads
    #[arg(index = 2, required_unless_present = "observe")]
    value: Option<OsString>,
    /// Print each leader instead of taking part
    #[arg(long, conflicts_with_all = ["value", "command", "wait"])]
    observe: bool,
    #[command(flatten)]
    lock: LockArgs,
}

pub async fn lock(args: LockArgs) -> anyhow::Result<ExitCode> {
    args.contend(OsString::new()).await
}

pub async fn elect(args: ElectArgs) -> anyhow::Result<ExitCode> {
    match args.value {
        Some(value) => args.lock.contend(value).await,
        None => args.lock.observe().await,
    }
}

impl LockArgs {
    async fn contend(&self, value: OsString) -> anyhow::Result<ExitCode> {
        let session = self.connect.client()?.session(self.ttl.ttl).await?;
        let mut interrupts = Interrupts::catch()?;
        let outcome = async {
            let grant = tokio::select! {
                grant = self.acquire(&session, value) => grant?,
                signal = interrupts.next() => return Ok(exit::signalled(signal as i32)),
            };
            match grant {
                Some(grant) => self.hold(&grant, &mut interrupts).await,
                None => {
                    eprintln!("{} is held by someone else", escape(self.name.as_bytes()));
                    Ok(exit::NOT_THERE.into())
                }
            }
        };
        let outcome = outcome.await;
        // A session in doubt has just shown that the cluster is out of reach.
        if session.state() == SessionState::Alive
            && let Err(error) = session.close().await
        {
            eprintln!("warning: the session is left to expire: {error}");
        }
        outcome
    }

    async fn acquire(&self, session: &Session, value: OsString) -> anyhow::Result<Option<Grant>> {
        let campaign = session.campaign(&self.name, bytes(&value));
        Ok(match self.wait {
            None => Some(campaign.await?),
            Some(Duration::ZERO) => session.try_campaign(&self.name, bytes(&value)).await?,
            Some(limit) => timeout(limit, campaign).await.ok().transpose()?,
        })
    }

    async fn hold(&self, grant: &Grant, interrupts: &mut Interrupts) -> anyhow::Result<ExitCode> {
        let Fence { key, token } = grant.fence();
        // Standard output belongs to the command, unless JSON was asked for.
        if self.command.is_empty() || self.format.json {
            let lease = grant.session().id().to_string();
            self.format.print(
                || format!("holding {} with token {token}", escape(key)),
                || with_bytes(json!({ "token": token.0, "lease": lease }), "key", key),
            )?;
        }
        let mut ended = std::pin::pin!(grant.ended());
        let Some((program, arguments)) = self.command.split_first() else {
            return Ok(tokio::select! {
                () = ended => self.report_loss(grant),
                _ = interrupts.next() => ExitCode::SUCCESS,
            });
        };
        let mut fence = OsString::from(format!("{token}:"));
        fence.push(OsStr::from_bytes(key));
        let mut command = Command::new(program);
        command
            .args(arguments)
            .env("TIDEWATER_TOKEN", token.to_string())
            .env("TIDEWATER_FENCE", fence);
        let mut job =
            Job::start(command).with_context(|| format!("cannot run {}", program.display()))?;
        loop {
            tokio::select! {
                // If both happened while we were paused, the command may have run unprotected.
                biased;
                () = &mut ended => {
                    job.stop(grace(grant.session())).await;
                    return Ok(self.report_loss(grant));
                }
                code = job.finished() => return Ok(code?),
                signal = interrupts.next() => job.signal(signal),
            }
        }
    }

    fn report_loss(&self, grant: &Grant) -> ExitCode {
        let cause = match grant.session().state() {
            SessionState::InDoubt => "its session could not be renewed in time",
            SessionState::Alive | SessionState::Lost => "its session or its key is gone",
        };
        eprintln!("error: lost {}: {cause}", escape(self.name.as_bytes()));
        exit::NO_LONGER_HELD.into()
    }

    async fn observe(&self) -> anyhow::Result<ExitCode> {
        let mut leaders = self.connect.client()?.observe(&self.name).await?;
        loop {
            let leader = leaders.current();
            let token = leader.map(|leader| leader.create_revision);
            self.format.print(
                || match leader {
                    Some(l) => format!("{}\t{}", l.create_revision, escape(&l.value)),
                    None => "no leader".into(),
                },
                || json!({ "token": token, "leader": leader.map(entry_json) }),
            )?;
            leaders.changed().await?;
        }
    }
}

fn grace(session: &Session) -> Duration {
    session.valid_until().map_or(LONGEST_GRACE, |expiry| {
        let left = expiry.saturating_duration_since(Instant::now() + KILL_MARGIN);
        left.min(LONGEST_GRACE)
    })
}
