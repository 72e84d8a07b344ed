//! `lock` and `elect`.

use std::{ffi::OsString, future::pending, process::ExitCode, time::Duration};

use serde_json::json;
use tidewater_client::{Client, Error, Fence, Grant, Session, SessionState, Share};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Ttl, Wait, bytes, revoke,
    staleness::{StaleAfter, Staleness},
    when_available,
};
use crate::{
    connect::{ConnectArgs, parse_duration},
    exit,
    interrupt::{Interrupt, Interrupts},
    job::{
        Outcome, Strangers,
        held::{HeldJob, RENEWALS_PER_TTL},
    },
    output::{Format, entry_json, escape, with_bytes},
};

/// How often a waiter whose time is up looks again.
const POLL: Duration = Duration::from_millis(50);
/// When `--wait` has run out, the cluster gets this long to say who holds the lock.
const LAST_LOOK: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct LockArgs {
    /// Contenders put their keys under NAME/
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
    /// Give up if the lock, or the cluster, cannot be had in this time; 0 tries once
    #[arg(short, long, value_parser = parse_duration, value_name = "TIME")]
    wait: Option<Duration>,
    /// Run this while holding it, with $TIDEWATER_TOKEN and $TIDEWATER_FENCE set.
    /// Without a command, hold it until interrupted
    #[arg(last = true)]
    command: Vec<OsString>,
    /// Exit with this if someone else holds it
    #[arg(short = 'E', long, default_value_t = exit::NOT_THERE, value_name = "CODE")]
    conflict_exit_code: u8,
    /// Exit with this if it is lost
    #[arg(long, default_value_t = exit::NO_LONGER_HELD, value_name = "CODE")]
    lost_exit_code: u8,
    /// Exit with this if the cluster is out of reach, or refuses
    #[arg(long, value_name = "CODE")]
    error_exit_code: Option<u8>,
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
    #[arg(long, conflicts_with_all = ["value", "command"])]
    observe: bool,
    #[command(flatten)]
    limit: StaleAfter,
    #[command(flatten)]
    lock: LockArgs,
}

#[derive(clap::Args)]
pub struct ShareArgs {
    /// Hold it together with other readers. A lock without this flag is the writer
    #[arg(short, long, conflicts_with = "limit")]
    shared: bool,
    /// Hold it as one of at most N. All must give the same number
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    #[command(flatten)]
    lock: LockArgs,
}

/// What is asked for under the name.
enum Want {
    /// The name alone, with this value.
    Exclusive(OsString),
    Shared(Share),
}

pub async fn lock(args: ShareArgs) -> anyhow::Result<ExitCode> {
    let share = args
        .limit
        .map(Share::Limit)
        .or(args.shared.then_some(Share::Read));
    let want = share.map_or(Want::Exclusive(OsString::new()), Want::Shared);
    args.lock.contend(want).await
}

pub async fn elect(args: ElectArgs) -> anyhow::Result<ExitCode> {
    match args.value {
        Some(value) => args.lock.contend(Want::Exclusive(value)).await,
        None => args.lock.observe(args.limit.stale_after).await,
    }
}

/// How this process ends, once it has given up the lock.
enum End {
    Code(ExitCode),
    By(Interrupt),
}

impl LockArgs {
    async fn contend(&self, want: Want) -> anyhow::Result<ExitCode> {
        let mut session = None;
        let end = self.acquire_and_hold(&mut session, &want).await;
        if let Some(session) = session {
            revoke::close(&session, &self.connect).await;
        }
        Ok(match end {
            Ok(End::Code(code)) => code,
            Ok(End::By(interrupt)) => interrupt.resume(),
            Err(error) => {
                let usual = exit::report(&error);
                self.error_exit_code.map_or(usual, ExitCode::from)
            }
        })
    }

    async fn acquire_and_hold(
        &self,
        session: &mut Option<Session>,
        want: &Want,
    ) -> anyhow::Result<End> {
        let client = self
            .connect
            .client()?
            .with_renewals_per_ttl(RENEWALS_PER_TTL);
        let mut interrupts = Interrupts::catch()?;
        let grant = tokio::select! {
            grant = self.acquire(&client, session, want) => grant?,
            interrupt = interrupts.next() => return Ok(End::By(interrupt)),
        };
        let Some(grant) = grant else {
            eprintln!("{} is held by someone else", escape(self.name.as_bytes()));
            return Ok(End::Code(self.conflict_exit_code.into()));
        };
        let Fence { key, token } = grant.fence();
        // Standard output belongs to the command, unless JSON was asked for.
        if self.command.is_empty() || self.format.json {
            let lease = grant.session().id().to_string();
            self.format.print(
                || format!("holding {} with token {token}", escape(key)),
                || with_bytes(json!({ "token": token.0, "lease": lease }), "key", key),
            )?;
        }
        if !self.command.is_empty() {
            return self.run_job(&grant, &mut interrupts).await;
        }
        Ok(End::Code(tokio::select! {
            () = grant.ended() => self.report_loss(&grant),
            _ = interrupts.next() => ExitCode::SUCCESS,
        }))
    }

    /// `None` only if the cluster has said that someone else holds it.
    async fn acquire(
        &self,
        client: &Client,
        session: &mut Option<Session>,
        want: &Want,
    ) -> anyhow::Result<Option<Grant>> {
        let ttl = self.ttl.ttl;
        if self.wait == Some(Duration::ZERO) {
            let session = session.insert(client.session(ttl).await?);
            return Ok(match want {
                Want::Exclusive(value) => session.try_campaign(&self.name, bytes(value)).await?,
                Want::Shared(share) => {
                    session
                        .try_lock_shared(&self.name, *share, Duration::ZERO)
                        .await?
                }
            });
        }
        let started = Instant::now();
        let time_is_up = self.wait.and_then(|wait| started.checked_add(wait));
        let give_up = time_is_up.and_then(|up| {
            let least = started.checked_add(self.connect.timeout())?;
            Some(up.checked_add(LAST_LOOK)?.max(least))
        });
        loop {
            let opened = when_available(give_up, async || client.session(ttl).await);
            let session = session.insert(opened.await?);
            let outcome = match want {
                Want::Exclusive(value) => tokio::select! {
                    grant = session.campaign(&self.name, bytes(value)) => grant.map(Some),
                    seen = self.held_by_another(client, session, time_is_up, give_up) => {
                        seen.map(|()| None)
                    }
                },
                Want::Shared(share) => {
                    let left = time_is_up.map_or(Duration::MAX, |up| up - Instant::now());
                    session.try_lock_shared(&self.name, *share, left).await
                }
            };
            // A waiter has nothing to lose with its session but its place.
            if !matches!(outcome, Err(Error::SessionLost)) {
                return Ok(outcome?);
            }
        }
    }

    /// From `time_is_up`, looks for another holder. Fails at `give_up`.
    async fn held_by_another(
        &self,
        client: &Client,
        ours: &Session,
        time_is_up: Option<Instant>,
        give_up: Option<Instant>,
    ) -> Result<(), Error> {
        let Some(time_is_up) = time_is_up else {
            return pending().await;
        };
        sleep_until(time_is_up).await;
        loop {
            let left = give_up.map(|at| at.saturating_duration_since(Instant::now()));
            let client = client.with_timeout(left.unwrap_or(Duration::MAX));
            let contenders = client.contenders(&self.name).await?;
            if contenders
                .first()
                .is_some_and(|holder| holder.lease != ours.id().0)
            {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    async fn run_job(&self, grant: &Grant, interrupts: &mut Interrupts) -> anyhow::Result<End> {
        let started = HeldJob::start(
            &self.command,
            self.connect.variables()?,
            grant,
            Strangers::find(),
            Duration::ZERO,
        );
        let Some(mut job) = started.await? else {
            return Ok(End::Code(self.report_loss(grant)));
        };
        let mut interrupted: Option<Interrupt> = None;
        let outcome = loop {
            tokio::select! {
                biased;
                interrupt = interrupts.next() => {
                    interrupted = Some(interrupt);
                    job.forward(interrupt).await;
                }
                outcome = job.outcome() => break outcome,
            }
        };
        job.finish().await;
        Ok(match (outcome?, interrupted) {
            (_, Some(by)) if by.from_terminal => End::By(by),
            (Outcome::Signalled(number), Some(by)) if by.signal() as i32 == number => End::By(by),
            (Outcome::Signalled(number), _) => End::Code(exit::signalled(number)),
            (Outcome::Exited(code), _) => End::Code(code.into()),
            (Outcome::Stopped, _) => End::Code(self.report_loss(grant)),
            (Outcome::CannotRun(why), _) => End::Code(exit::cannot_run(&self.command[0], &why)),
        })
    }

    fn report_loss(&self, grant: &Grant) -> ExitCode {
        let cause = match grant.session().state() {
            SessionState::InDoubt => "its session could not be renewed in time",
            SessionState::Alive | SessionState::Lost => "its session or its key is gone",
        };
        eprintln!("error: lost {}: {cause}", escape(self.name.as_bytes()));
        self.lost_exit_code.into()
    }

    async fn observe(&self, stale_after: Duration) -> anyhow::Result<ExitCode> {
        let client = self.connect.client()?.with_stale_after(stale_after);
        let give_up = Wait { wait: self.wait }.give_up(&self.connect);
        let mut leaders =
            when_available(give_up, async || client.observe(&self.name).await).await?;
        let (mut printed, mut staleness) = (None, Staleness::default());
        loop {
            let leader = leaders.current();
            if printed.replace(leader.cloned()) != Some(leader.cloned()) {
                let token = leader.map(|leader| leader.create_revision);
                self.format.print(
                    || match leader {
                        Some(l) => format!("{}\t{}", l.create_revision, escape(&l.value)),
                        None => "no leader".into(),
                    },
                    || json!({ "token": token, "leader": leader.map(entry_json) }),
                )?;
            }
            staleness.report(leaders.is_stale(), leaders.age(), self.format)?;
            leaders.updated().await?;
        }
    }
}
