//! `assign`.

use std::{ffi::OsString, process::ExitCode, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use serde_json::json;
use tidewater_client::{
    AssignOptions, Assignment, Client, Error, Fence, Partition, Session,
    wire::sharingpb::MAX_PARTITIONS,
};
use tokio::time::{sleep, timeout};

use super::{Ttl, bytes, daemon::log_to_stderr, revoke, when_available};
use crate::{
    connect::{ConnectArgs, parse_duration},
    exit,
    interrupt::{Interrupt, Interrupts},
    job::{
        Outcome, Strangers,
        held::{HeldJob, RENEWALS_PER_TTL, head_start, longest_head_start},
        make_room_for_many_jobs,
    },
    output::{Format, with_bytes},
};

const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct AssignArgs {
    /// Workers and partitions have their keys under NAME/
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: String,
    /// How many partitions the workers divide. All must give the same number
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_PARTITIONS)))]
    partitions: u32,
    /// Run this for each partition while it is ours, with $TIDEWATER_PARTITION, $TIDEWATER_TOKEN and
    /// $TIDEWATER_FENCE set. Without a command, print the partitions as they come and go
    #[arg(last = true)]
    command: Vec<OsString>,
    /// While no partition has an owner, give other workers this long to arrive
    #[arg(long, default_value = "2s", value_parser = parse_duration, value_name = "TIME")]
    gather: Duration,
    /// How long a command may take to end after SIGTERM, when its partition should move
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME")]
    grace: Duration,
    /// What observers of NAME/NUMBER see while that partition is ours, such as an address
    #[arg(long)]
    value: Option<OsString>,
    #[command(flatten)]
    ttl: Ttl,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Why the worker leaves. `None` where it goes on.
type End = Option<anyhow::Result<ExitCode>>;

pub async fn run(args: AssignArgs) -> anyhow::Result<ExitCode> {
    let stopping = head_start(args.partitions);
    anyhow::ensure!(
        args.command.is_empty() || stopping <= longest_head_start(args.ttl.ttl),
        "stopping {} commands can take {stopping:.1?} on this machine's cores: give a --ttl of ten times that, or more cores",
        args.partitions
    );
    // A worker that is refused keeps asking, and only this log says why its share has no owner.
    log_to_stderr("tidewater_client::recipes")?;
    make_room_for_many_jobs();
    let client = args
        .connect
        .client()?
        .with_renewals_per_ttl(2 * RENEWALS_PER_TTL);
    let mut interrupts = Interrupts::catch()?;
    loop {
        let mut session = None;
        let end = tokio::select! {
            joined = args.join(&client, &mut session) => match joined {
                Ok(assignment) => args.work(assignment, &mut interrupts).await,
                Err(error) => end_after(error),
            },
            _ = interrupts.next() => Some(Ok(ExitCode::SUCCESS)),
        };
        if let Some(session) = session {
            revoke::close(&session, &args.connect).await;
        }
        match end {
            Some(end) => return end,
            None => eprintln!("warning: the session was lost; joining again"),
        }
    }
}

fn end_after(error: Error) -> End {
    (error != Error::SessionLost).then(|| Err(error.into()))
}

/// Outlasts a limit or a lack of space, as it does an outage.
async fn when_admitted<T, Opening: Future<Output = Result<T, Error>>>(
    open: impl Fn() -> Opening,
) -> Result<T, Error> {
    loop {
        match when_available(None, &open).await {
            Err(error) if error.is_passing() => eprintln!("warning: cannot join yet: {error}"),
            outcome => return outcome,
        }
        sleep(PAUSE_AFTER_REFUSAL).await;
    }
}

impl AssignArgs {
    async fn join(
        &self,
        client: &Client,
        session: &mut Option<Session>,
    ) -> Result<Assignment, Error> {
        let opened = when_admitted(async || client.session(self.ttl.ttl).await);
        let session = &*session.insert(opened.await?);
        let options = AssignOptions {
            partitions: self.partitions,
            gather: self.gather,
            value: self.value.as_ref().map(bytes).unwrap_or_default(),
        };
        when_admitted(|| session.assign(&self.name, options.clone())).await
    }

    /// Returns once every partition's command has ended.
    async fn work(&self, mut assignment: Assignment, interrupts: &mut Interrupts) -> End {
        let strangers = Strangers::find();
        let mut owned = FuturesUnordered::new();
        let mut end = loop {
            tokio::select! {
                biased;
                _ = interrupts.next() => break Some(Ok(ExitCode::SUCCESS)),
                Some(end) = owned.next() => if let Some(end) = Result::transpose(end) {
                    break Some(end);
                },
                partition = assignment.next() => match partition {
                    Ok(partition) => {
                        let head_start = head_start(owned.len() as u32);
                        owned.push(self.own(partition, &strangers, head_start));
                    }
                    Err(error) => break end_after(error),
                },
            }
        };
        drop(assignment);
        while let Some(later) = owned.next().await {
            end = end.or(later.transpose());
        }
        end
    }

    /// Releases the partition by returning. An exit code is that of a command which ended by itself.
    async fn own(
        &self,
        partition: Partition,
        strangers: &Strangers,
        head_start: Duration,
    ) -> anyhow::Result<Option<ExitCode>> {
        self.announce("assigned", &partition)?;
        let mut code = None;
        match self.command.is_empty() {
            true => partition.recalled().await,
            false => {
                code = self
                    .run_job(&partition, strangers.clone(), head_start)
                    .await?
            }
        }
        self.announce("released", &partition)?;
        Ok(code)
    }

    async fn run_job(
        &self,
        partition: &Partition,
        strangers: Strangers,
        head_start: Duration,
    ) -> anyhow::Result<Option<ExitCode>> {
        let mut variables = self.connect.variables()?;
        variables.push(("TIDEWATER_PARTITION", partition.number().to_string().into()));
        let Some(mut job) =
            HeldJob::start(&self.command, variables, partition, strangers, head_start).await?
        else {
            return Ok(None);
        };
        let outcome = tokio::select! {
            biased;
            () = partition.recalled() => self.wind_down(&mut job, partition).await,
            outcome = job.outcome() => outcome,
        };
        job.finish_among_others().await?;
        Ok(match outcome? {
            Outcome::Stopped => None,
            Outcome::Exited(code) => Some(code.into()),
            Outcome::Signalled(number) => Some(exit::signalled(number)),
            Outcome::CannotRun(why) => Some(exit::cannot_run(&self.command[0], &why)),
        })
    }

    /// The grace holds only while the partition does.
    async fn wind_down(
        &self,
        job: &mut HeldJob<'_>,
        partition: &Partition,
    ) -> anyhow::Result<Outcome> {
        if partition.is_held() {
            job.forward(Interrupt::TERMINATE).await;
            if let Ok(outcome) = timeout(self.grace, job.outcome()).await {
                return outcome.map(|_| Outcome::Stopped);
            }
        }
        job.stop().await;
        Ok(Outcome::Stopped)
    }

    /// Standard output belongs to the commands, unless JSON was asked for.
    fn announce(&self, event: &str, partition: &Partition) -> std::io::Result<()> {
        if !self.command.is_empty() && !self.format.json {
            return Ok(());
        }
        let (number, Fence { key, token }) = (partition.number(), partition.fence());
        self.format.print(
            || format!("{event}\t{number}\t{token}"),
            || {
                with_bytes(
                    json!({ "type": event, "partition": number, "token": token.0 }),
                    "key",
                    key,
                )
            },
        )
    }
}
