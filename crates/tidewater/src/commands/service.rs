//! `register` and `discover`.

use std::{collections::BTreeMap, ffi::OsString, io, process::ExitCode};

use bytes::Bytes;
use serde_json::json;
use tidewater_client::{Registration, Session, SessionState};

use super::{Ttl, Wait, bytes, when_available};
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
    let mut registration = when_available(args.wait.give_up(&args.connect), open).await?;
    let mut interrupts = Interrupts::catch()?;
    let outcome = tokio::select! {
        failure = report_states(&mut registration, args.format) => failure,
        _ = interrupts.next() => Ok(ExitCode::SUCCESS),
    };
    registration.deregister().await?;
    outcome
}

async fn report_states(
    registration: &mut Registration,
    format: Format,
) -> anyhow::Result<ExitCode> {
    let mut session = registration.session()?;
    loop {
        let state = session.state();
        print_state(registration.key(), &session, state, format)?;
        if state == SessionState::Lost {
            session = registration.renewed().await?;
        } else {
            session.changed_from(state).await;
        }
    }
}

fn print_state(
    key: &[u8],
    session: &Session,
    state: SessionState,
    format: Format,
) -> io::Result<()> {
    let state = match state {
        SessionState::Alive => "registered",
        SessionState::InDoubt => "in-doubt",
        SessionState::Lost => "lost",
    };
    let lease = session.id().to_string();
    format.print(
        || format!("{state}\t{}", escape(key)),
        || with_bytes(json!({ "state": state, "lease": lease }), "key", key),
    )
}

pub async fn discover(args: DiscoverArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let open = async || client.discover(&args.service).await;
    let mut service = if args.watch || args.wait.wait.is_some() {
        when_available(args.wait.give_up(&args.connect), open).await?
    } else {
        open().await?
    };
    let mut printer = args.format.printer();
    let mut known = BTreeMap::<String, Bytes>::new();
    loop {
        let instances = service.instances().into_iter();
        let now: BTreeMap<_, _> = instances.map(|one| (one.id, one.value)).collect();
        let down = known.iter().filter(|(id, _)| !now.contains_key(*id));
        let up = now
            .iter()
            .filter(|&(id, value)| known.get(id) != Some(value));
        for (state, (id, value)) in down
            .map(|one| ("down", one))
            .chain(up.map(|one| ("up", one)))
        {
            let line = format!("{}\t{}", escape(id.as_bytes()), escape(value));
            printer.record(
                || {
                    if args.watch {
                        format!("{state}\t{line}")
                    } else {
                        line
                    }
                },
                || with_bytes(json!({ "state": state, "id": id }), "value", value),
            )?;
        }
        printer.flush()?;
        if !args.watch {
            return Ok(ExitCode::SUCCESS);
        }
        known = now;
        service.changed().await?;
    }
}
