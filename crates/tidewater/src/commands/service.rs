//! `register` and `discover`.

use std::{collections::BTreeMap, ffi::OsString, process::ExitCode};

use bytes::Bytes;
use serde_json::json;
use tidewater_client::{Registration, RegistrationState};

use super::{
    Ttl, Wait, bytes,
    staleness::{StaleAfter, Staleness},
    when_available,
};
use crate::{
    connect::ConnectArgs,
    interrupt::Interrupts,
    output::{Format, escape, with_bytes},
};

#[derive(clap::Args)]
pub struct RegisterArgs {
    service: String,
    /// What to announce, usually an address
    value: OsString,
    /// The instance's name within the service [default: VALUE]
    #[arg(long)]
    id: Option<String>,
    #[command(flatten)]
    ttl: Ttl,
    #[command(flatten)]
    wait: Wait,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(clap::Args)]
pub struct DiscoverArgs {
    service: String,
    /// Keep running, and print each instance that comes (up) or goes (down)
    #[arg(long)]
    watch: bool,
    #[command(flatten)]
    limit: StaleAfter,
    #[command(flatten)]
    wait: Wait,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn register(args: RegisterArgs) -> anyhow::Result<ExitCode> {
    let id = args.id.unwrap_or_else(|| args.value.display().to_string());
    let client = args.connect.client()?;
    let (value, ttl) = (bytes(&args.value), args.ttl.ttl);
    let open = async || {
        client
            .register(&args.service, &id, value.clone(), ttl)
            .await
    };
    let registration = when_available(args.wait.give_up(&args.connect), open).await?;
    let mut interrupts = Interrupts::catch()?;
    let outcome = tokio::select! {
        failure = report_states(&registration, args.format) => failure,
        _ = interrupts.next() => Ok(ExitCode::SUCCESS),
    };
    registration.deregister().await?;
    outcome
}

async fn report_states(registration: &Registration, format: Format) -> anyhow::Result<ExitCode> {
    let (key, mut state) = (registration.key(), registration.state());
    loop {
        let word = match state {
            RegistrationState::Listed => "registered",
            RegistrationState::InDoubt => "in-doubt",
            RegistrationState::Unlisted => "lost",
            RegistrationState::Replaced => "replaced",
        };
        let lease = registration.session()?.id().to_string();
        format.print(
            || format!("{word}\t{}", escape(key)),
            || with_bytes(json!({ "state": word, "lease": lease }), "key", key),
        )?;
        state = registration.changed_from(state).await?;
    }
}

pub async fn discover(args: DiscoverArgs) -> anyhow::Result<ExitCode> {
    let client = args
        .connect
        .client()?
        .with_stale_after(args.limit.stale_after);
    let open = async || client.discover(&args.service).await;
    let mut service = if args.watch || args.wait.wait.is_some() {
        when_available(args.wait.give_up(&args.connect), open).await?
    } else {
        open().await?
    };
    let mut printer = args.format.printer();
    let mut staleness = Staleness::default();
    let mut known = BTreeMap::<Bytes, Bytes>::new();
    loop {
        let now: BTreeMap<_, _> = service.raw_instances().collect();
        let down = known.iter().filter(|(id, _)| !now.contains_key(*id));
        let up = now
            .iter()
            .filter(|&(id, value)| known.get(id) != Some(value));
        for (state, (id, value)) in down
            .map(|one| ("down", one))
            .chain(up.map(|one| ("up", one)))
        {
            let line = format!("{}\t{}", escape(id), escape(value));
            printer.record(
                || {
                    if args.watch {
                        format!("{state}\t{line}")
                    } else {
                        line
                    }
                },
                || {
                    with_bytes(
                        with_bytes(json!({ "state": state }), "id", id),
                        "value",
                        value,
                    )
                },
            )?;
        }
        printer.flush()?;
        if !args.watch {
            return Ok(ExitCode::SUCCESS);
        }
        known = now;
        staleness.report(service.is_stale(), service.age(), args.format)?;
        service.updated().await?;
    }
}
