//! `register`: keeps instances registered until it is interrupted, or until its command ends.

mod definition;
mod folder;
mod keeper;

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io,
    os::fd::AsFd,
    path::{Path, PathBuf},
    pin::Pin,
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context as _, ensure};
use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{OptionFuture, join_all},
};
use nix::{
    libc::{SIGINT, SIGTERM},
    sys::signal::Signal,
};
use serde_json::json;
use tidewater_fleet::CRASHED;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::mpsc,
    time::{Sleep, sleep, timeout},
};

use self::{
    definition::{Definition, Instance},
    keeper::{Context, Keeper, Report},
};
use super::{Ttl, Wait};
use crate::{
    connect::{ConnectArgs, parse_duration},
    exit,
    interrupt::{Interrupt, Interrupts},
    job::{Job, Outcome},
    output::{self, Format, escape, with_bytes},
};

/// When this many reports wait to be taken, keepers skip states. They go on checking.
const REPORT_QUEUE: usize = 64;
/// An outage of the store delays the stopping of a command no longer than this.
const DEREGISTER_LIMIT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct RegisterArgs {
    #[command(flatten)]
    definition: Option<Definition>,
    /// Register the instance in each .toml file of a folder, and read them again on SIGHUP
    #[arg(long, value_name = "FOLDER", conflicts_with = "command")]
    from: Option<PathBuf>,
    /// Only validate the definitions, and print their records
    #[arg(long)]
    dry_run: bool,
    /// When interrupted, wait this long between deregistering and passing the signal to COMMAND
    #[arg(long, value_parser = parse_duration, value_name = "TIME", requires = "command")]
    stop_delay: Option<Duration>,
    #[command(flatten)]
    ttl: Ttl,
    #[command(flatten)]
    wait: Wait,
    /// The service itself, which is registered for as long as it runs
    #[arg(last = true)]
    command: Vec<OsString>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// The running keepers and their reports.
struct Registrar {
    context: Context,
    /// By the key of the instance's listing.
    keepers: BTreeMap<Bytes, Keeper>,
    reports: mpsc::Receiver<(Bytes, Report)>,
    format: Format,
    /// Why the resolver skips the instance. Each JSON report repeats it.
    warning: Option<String>,
    has_command: bool,
    has_registered: bool,
    /// How the command has crashed, if it has.
    crash: Option<String>,
}

pub async fn run(args: RegisterArgs) -> anyhow::Result<ExitCode> {
    let instances = match (&args.from, &args.definition) {
        (Some(path), _) => folder::read(path)?,
        (None, definition) => vec![
            definition
                .clone()
                .context("SERVICE and ADDRESS are required")?
                .validate()?,
        ],
    };
    ensure!(!instances.is_empty(), "the folder has no .toml file");
    // A folder's instances have records, so only the single instance of a command line can warn.
    let warning = instances[0].warning.clone();
    if let Some(warning) = &warning {
        eprintln!("warning: {warning}");
    }
    if args.dry_run {
        return print_definitions(&instances, args.format);
    }
    output::detach()?;
    let (sender, reports) = mpsc::channel(REPORT_QUEUE);
    let has_command = !args.command.is_empty();
    let mut registrar = Registrar {
        context: Context {
            client: args.connect.client()?,
            ttl: args.ttl.ttl,
            give_up: args.wait.give_up(&args.connect),
            is_first_rejection_fatal: true,
            // Ending would take down the running service, or the folder's other instances.
            is_later_rejection_fatal: !has_command && args.from.is_none(),
            reports: sender,
        },
        keepers: BTreeMap::new(),
        reports,
        format: args.format,
        warning,
        has_command,
        has_registered: false,
        crash: None,
    };
    let mut interrupts = Interrupts::catch()?;
    if !has_command {
        return registrar
            .run_alone(instances, args.from.as_deref(), &mut interrupts)
            .await;
    }
    let input = io::stdin().as_fd().try_clone_to_owned()?;
    let job = Job::start_step(&args.command, Vec::new(), input.into()).await;
    let mut job = job.context("cannot start the command's supervisor")?;
    registrar.keep_only(instances);
    let code = registrar.run_beside(&mut job, &args, &mut interrupts).await;
    job.finish().await;
    code
}

fn print_definitions(instances: &[Instance], format: Format) -> anyhow::Result<ExitCode> {
    for instance in instances {
        let (key, record) = (&instance.keys.listing, json!(instance.record));
        let mut object = with_bytes(json!({ "record": record }), "key", key);
        if let Some(warning) = &instance.warning {
            object["warning"] = warning.as_str().into();
        }
        format.print(|| format!("{}\t{record}", escape(key)), || object)?;
    }
    Ok(ExitCode::SUCCESS)
}

/// `None` if the command succeeded, or ended as one that was asked to stop.
fn crash_reason(outcome: &Outcome) -> Option<String> {
    let is_request = |number| [SIGINT, SIGTERM].contains(&number);
    match *outcome {
        Outcome::Exited(code) if code != 0 && !is_request(i32::from(code) - 128) => {
            Some(format!("{CRASHED}exit code {code}"))
        }
        Outcome::Signalled(number) if !is_request(number) => {
            Some(format!("{CRASHED}signal {number}"))
        }
        _ => None,
    }
}

impl Registrar {
    async fn run_alone(
        &mut self,
        instances: Vec<Instance>,
        from: Option<&Path>,
        interrupts: &mut Interrupts,
    ) -> anyhow::Result<ExitCode> {
        // `Interrupts` leaves SIGHUP ignored under `nohup`, but a reload must work there too.
        let mut hangups = from.map(|_| signal(SignalKind::hangup())).transpose()?;
        self.keep_only(instances);
        // An instance that a reload adds must not end the others.
        (self.context.give_up, self.context.is_first_rejection_fatal) = (None, false);
        let outcome = loop {
            let reload = async { hangups.as_mut()?.recv().await.and(from) };
            tokio::select! {
                error = self.print_reports() => break Err(error),
                Some(path) = reload => match folder::read(path) {
                    Ok(instances) => self.keep_only(instances),
                    Err(error) => eprintln!("warning: keeping the former definitions: {error:#}"),
                },
                interrupt = interrupts.next() => {
                    if from.is_none() || interrupt.signal() != Signal::SIGHUP {
                        break Ok(interrupt);
                    }
                }
            }
        };
        let deregistered = self.deregister().await;
        let interrupt = outcome?;
        deregistered?;
        Ok(if self.has_registered {
            ExitCode::SUCCESS
        } else {
            interrupt.resume()
        })
    }

    /// Deregisters before the job is told to stop, so that no traffic is sent to a stopping service.
    async fn run_beside(
        &mut self,
        job: &mut Job,
        args: &RegisterArgs,
        interrupts: &mut Interrupts,
    ) -> anyhow::Result<ExitCode> {
        let mut stopped_by: Option<Interrupt> = None;
        let mut delay: Option<Pin<Box<Sleep>>> = None;
        let outcome = loop {
            tokio::select! {
                outcome = job.outcome() => break outcome,
                Some(()) = OptionFuture::from(delay.as_mut()) => {
                    delay = None;
                    job.forward(stopped_by.expect("it began the delay")).await;
                }
                error = self.print_reports() => {
                    self.deregister_quickly().await;
                    job.stop().await;
                    return Err(error);
                }
                interrupt = interrupts.next() => {
                    // Many servers take SIGHUP as a request to reload, and keep running.
                    if interrupt.signal() == Signal::SIGHUP {
                        job.forward_to_first(interrupt).await;
                        continue;
                    }
                    if stopped_by.replace(interrupt).is_none() {
                        self.deregister_quickly().await;
                        delay = Some(Box::pin(sleep(args.stop_delay.unwrap_or_default())));
                        continue;
                    }
                    delay = None;
                    // A shell puts off its trap until the server in its foreground has ended.
                    job.forward(interrupt).await;
                }
            }
        };
        let is_ordered = stopped_by.is_some() || interrupts.next().now_or_never().is_some();
        self.crash = outcome
            .as_ref()
            .filter(|_| !is_ordered)
            .and_then(crash_reason);
        self.deregister_quickly().await;
        Ok(match (outcome, stopped_by) {
            (Some(Outcome::Exited(code)), _) => code.into(),
            (Some(Outcome::Signalled(number)), Some(by)) if by.signal() as i32 == number => {
                by.resume()
            }
            (Some(Outcome::Signalled(number)), _) => exit::signalled(number),
            (Some(Outcome::CannotRun(why)), _) => exit::cannot_run(&args.command[0], &why),
            (Some(Outcome::Stopped) | None, _) => {
                anyhow::bail!("the command's supervisor was killed")
            }
        })
    }

    /// Starts keepers for new and changed definitions, and drops those of removed ones.
    fn keep_only(&mut self, instances: Vec<Instance>) {
        let mut former = std::mem::take(&mut self.keepers);
        for instance in instances {
            let key = instance.keys.listing.clone();
            let keeper = match former.remove(&key) {
                Some(keeper) if keeper.definition == instance.definition => keeper,
                predecessor => Keeper::start(instance, self.context.clone(), predecessor),
            };
            self.keepers.insert(key, keeper);
        }
    }

    async fn deregister(&mut self) -> anyhow::Result<()> {
        let stops = std::mem::take(&mut self.keepers)
            .into_values()
            .map(|keeper| keeper.stop(self.crash.as_deref()));
        join_all(stops).await.into_iter().collect()
    }

    async fn deregister_quickly(&mut self) {
        if !matches!(
            timeout(DEREGISTER_LIMIT, self.deregister()).await,
            Ok(Ok(()))
        ) {
            eprintln!(
                "warning: cannot deregister, so the instance stays until its session expires"
            );
        }
    }

    /// Prints reports until one is fatal. Cancelling the wait loses nothing.
    async fn print_reports(&mut self) -> anyhow::Error {
        loop {
            let (key, report) = self
                .reports
                .recv()
                .await
                .expect("the context holds a sender");
            let (word, lease, reason) = match report {
                Report::State {
                    word,
                    lease,
                    reason,
                } => (word, lease, reason),
                Report::Rejected(error) => {
                    eprintln!(
                        "warning: cannot register {}, and still trying: {error}",
                        escape(&key)
                    );
                    continue;
                }
                Report::Fatal(error) => {
                    return anyhow::Error::from(error)
                        .context(format!("cannot register {}", escape(&key)));
                }
            };
            self.has_registered = true;
            let mut line = format!("{word}\t{}", escape(&key));
            let mut object = with_bytes(
                json!({ "state": word, "lease": lease.to_string() }),
                "key",
                &key,
            );
            if !reason.is_empty() {
                line = format!("{line}\t{}", escape(reason.as_bytes()));
                object["reason"] = reason.into();
            }
            if let Some(warning) = &self.warning {
                object["warning"] = warning.as_str().into();
            }
            if self.has_command {
                // Standard output belongs to the command.
                eprintln!(
                    "{}",
                    if self.format.json {
                        object.to_string()
                    } else {
                        line
                    }
                );
            } else {
                self.format.confirm(|| line, || object);
            }
        }
    }
}
