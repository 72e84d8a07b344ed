//! `profile`: describes the running fleet in a few numbers, for `drill --like`. It writes nothing.

mod census;
mod keys;

use std::{io::Write, process::ExitCode, time::Duration};

use anyhow::ensure;
use tidewater_drill::profile::{ClientKind, Instance, Profile, Stored, Writes};

use self::{
    census::Census,
    keys::{Leased, Puts, Tally, Watched},
};
use super::nodes;
use crate::{
    connect::{ConnectArgs, parse_duration},
    output::Stream,
};

#[derive(clap::Args)]
pub struct ProfileArgs {
    /// How long to count the writes, from 1s to 10m
    #[arg(long, default_value = "30s", value_parser = parse_interval, value_name = "TIME")]
    interval: Duration,
    #[command(flatten)]
    connect: ConnectArgs,
}

fn parse_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = parse_duration(text)?;
    let allowed = Duration::from_secs(1)..=Duration::from_secs(600);
    ensure!(allowed.contains(&interval), "expected 1s to 10m");
    Ok(interval)
}

pub async fn run(args: ProfileArgs) -> anyhow::Result<ExitCode> {
    let client = args.connect.client()?;
    let nodes = nodes::list(&client, &args.connect).await?;
    // What can be refused comes before the wait.
    Census::take(&client, &nodes).await?;
    let puts = Puts::count(&client, args.interval).await?;
    let census = Census::once_settled(&client, &nodes).await?;
    let (leased, watched, all) = tokio::try_join!(
        Leased::sample(&client, &census),
        Watched::sample(&client, &census, &puts),
        keys::all(&client),
    )?;
    for warning in &census.warnings {
        eprintln!("warning: {warning}");
    }
    let profile = describe(&census, &leased, &watched, all, &puts);
    Stream::Out.write_all(profile.to_string().as_bytes())?;
    if let Err(error) = profile.check() {
        eprintln!("warning: the drill can play this fleet only once it is edited: {error}");
    }
    Ok(ExitCode::SUCCESS)
}

fn describe(
    census: &Census,
    leased: &Leased,
    watched: &Watched,
    all: Tally,
    puts: &Puts,
) -> Profile {
    let whole = |number: f64| number.round() as u32;
    let (instances, client) = (census.sessions.len() as f64, census.client());
    let services = match watched.services.watches > 0.0 {
        true => instances * watched.services.watches / watched.services.listed.count,
        false => leased.elections,
    };
    let data = all.without(leased.all).without(watched.config_keys);
    let writes = puts.all().without(watched.config_puts);
    Profile {
        instances: whole(instances),
        services: whole(services.clamp(1.0, instances)),
        candidates: whole(leased.candidates.min(instances)),
        key_bytes: whole(leased.key_lengths.mean()).max(1),
        each_instance: Instance {
            client,
            endpoints: match client {
                ClientKind::EtcdGo => {
                    (census.rotating_connections / instances).round().max(1.0) as u8
                }
                _ => 1,
            },
            ttl: leased.ttl,
            keys: whole(leased.own.count / instances),
            bytes: whole(leased.own.mean()),
            service_watches: whole(watched.services.watches / instances),
            config_watches: whole(watched.config.watches / instances),
            events_per_second: watched.events / puts.seconds / instances,
        },
        config: Stored {
            keys: whole(watched.config_keys.count),
            bytes: whole(watched.config.listed.bytes / watched.config.watches.max(1.0)),
        },
        data: Stored {
            keys: whole(data.count),
            bytes: whole(data.mean()),
        },
        writes: Writes {
            per_second: writes.count / puts.seconds,
            bytes: whole(writes.mean()),
        },
    }
}
