//! `render`: writes files from templates, once or whenever the keys that they read change.

use std::{
    io::{self, Write},
    os::unix::ffi::OsStrExt,
    process::ExitCode,
    time::Duration,
};

use anyhow::ensure;
use nix::sys::signal::Signal;
use serde_json::json;
use tidewater_client::Error;
use tidewater_render::{Changes, Installer, Renderer, Rendering, Settle, Target};
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};

use super::daemon::log_to_stderr;
use crate::{
    connect::{ConnectArgs, parse_duration},
    interrupt::Interrupts,
    output::{self, Format, escape, with_bytes},
};

/// After a failure the pause before the next try doubles, from the first of these to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct RenderArgs {
    /// A Jinja template, and the file to write. Without a file the text is printed
    #[arg(required = true, value_name = "TEMPLATE[:OUTPUT]")]
    targets: Vec<Target>,
    /// Keep running, and render again when a key that was read changes, or on SIGHUP
    #[arg(long)]
    watch: bool,
    /// Replace no file unless this shell command accepts each new one, whose path is "$1"
    #[arg(long, value_parser = parse_script, value_name = "SCRIPT")]
    check: Option<String>,
    /// Run this shell command once files have been replaced
    #[arg(long, value_parser = parse_script, value_name = "SCRIPT")]
    reload: Option<String>,
    /// A check or reload that takes longer is killed, and has failed
    #[arg(long, default_value = "30s", value_parser = parse_duration, value_name = "TIME")]
    command_timeout: Duration,
    /// After a change, wait until there has been none for this long
    #[arg(long, default_value = "1s", value_parser = parse_duration, value_name = "TIME", requires = "watch")]
    settle: Duration,
    /// Wait no longer than this for changes to settle
    #[arg(long, default_value = "10s", value_parser = parse_duration, value_name = "TIME", requires = "watch")]
    max_settle: Duration,
    /// Keep a service's last list for this long when most of its instances vanish. 0 never does
    #[arg(long, default_value = "5m", value_parser = parse_duration, value_name = "TIME")]
    hold: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

struct Job {
    renderer: Renderer,
    installer: Installer,
    format: Format,
}

/// An unset shell variable must not give a check that always passes.
fn parse_script(script: &str) -> Result<String, &'static str> {
    (!script.trim().is_empty())
        .then(|| script.into())
        .ok_or("the command is empty")
}

pub async fn run(args: RenderArgs) -> anyhow::Result<ExitCode> {
    ensure!(
        args.hold <= tidewater_resolver::MAX_HOLD,
        "--hold must be at most 365 days"
    );
    let needs_files = args.watch || args.check.is_some() || args.reload.is_some();
    ensure!(
        !needs_files || args.targets.iter().all(|target| target.output.is_some()),
        "--watch, --check and --reload need a file for each template, as TEMPLATE:OUTPUT"
    );
    if args.watch {
        output::detach()?;
    }
    log_to_stderr(if args.watch {
        "tidewater"
    } else {
        "tidewater_resolver"
    })?;
    let client = args.connect.client()?;
    let job = Job {
        renderer: Renderer::new(&client, args.targets, args.hold)?,
        installer: Installer {
            check: args.check,
            reload: args.reload,
            command_timeout: args.command_timeout,
        },
        format: args.format,
    };
    let work = async {
        if !args.watch {
            return job.render_and_install(true).await.map(drop);
        }
        let settle = Settle {
            quiet: args.settle,
            limit: args.max_settle.max(args.settle),
        };
        job.keep_rendering(Changes::new(&client, settle)).await
    };
    let mut interrupts = Interrupts::catch()?;
    let stop = async {
        loop {
            let interrupt = interrupts.next().await;
            if !args.watch || interrupt.signal() != Signal::SIGHUP {
                return interrupt;
            }
        }
    };
    // The work is dropped before the process ends, which deletes any file that was being checked.
    let interrupt = tokio::select! {
        outcome = work => return outcome.map(|()| ExitCode::SUCCESS),
        interrupt = stop => interrupt,
    };
    Ok(if args.watch {
        ExitCode::SUCCESS
    } else {
        interrupt.resume()
    })
}

impl Job {
    /// Every failure leaves the files as they are and is tried again, since a change in the store or
    /// on this machine may cure it. Only a login or permission that is wrong from the start is fatal.
    async fn keep_rendering(mut self, mut changes: Changes) -> anyhow::Result<()> {
        let mut hangups = signal(SignalKind::hangup())?;
        let (mut pause, mut last_warning, mut has_rendered) = (FIRST_PAUSE, None, false);
        loop {
            let rendering = match self
                .render_and_install(!has_rendered || last_warning.is_some())
                .await
            {
                Ok(rendering) => {
                    (pause, last_warning, has_rendered) = (FIRST_PAUSE, None, true);
                    Some(rendering)
                }
                Err(error)
                    if !has_rendered
                        && matches!(error.downcast_ref(), Some(Error::Rejected(_))) =>
                {
                    return Err(error);
                }
                Err(error) => {
                    let warning = escape(format!("{error:#}").as_bytes());
                    if last_warning.as_ref() != Some(&warning) {
                        eprintln!("warning: still trying: {warning}");
                    }
                    (pause, last_warning) = (LONGEST_PAUSE.min(pause * 2), Some(warning));
                    None
                }
            };
            let next_is_due = async {
                match &rendering {
                    Some(rendering) if changes.after(rendering).await.is_ok() => {}
                    _ => sleep(pause).await,
                }
            };
            tokio::select! {
                () = next_is_due => {}
                _ = hangups.recv() => if let Err(error) = self.renderer.reload_templates() {
                    eprintln!("warning: keeping the former templates: {error:#}");
                },
            }
        }
    }

    async fn render_and_install(&self, reports_unchanged: bool) -> anyhow::Result<Rendering> {
        let rendering = self.renderer.render().await?;
        let replaced = self.installer.replace(&rendering).await?;
        let revision = rendering.revision.map(|revision| revision.0);
        for rendered in &rendering.texts {
            match &rendered.output {
                None if self.format.json => self.format.print(
                    String::new,
                    || json!({ "text": rendered.text, "revision": revision }),
                )?,
                None => io::stdout().write_all(rendered.text.as_bytes())?,
                Some(output) => {
                    let event = match replaced.contains(&output.as_path()) {
                        true => "rendered",
                        false if reports_unchanged => "unchanged",
                        false => continue,
                    };
                    let file = output.as_os_str().as_bytes();
                    self.format.confirm(
                        || format!("{event}\t{}", escape(file)),
                        || {
                            with_bytes(
                                json!({ "event": event, "revision": revision }),
                                "file",
                                file,
                            )
                        },
                    );
                }
            }
        }
        if self.installer.reload_if_owed(&rendering).await? {
            self.format
                .confirm(|| "reloaded".into(), || json!({ "event": "reloaded" }));
        }
        Ok(rendering)
    }
}
