//! Starts and stops the resolver's parts.

use std::{
    net::SocketAddr,
    path::{self, PathBuf},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, ensure};
use serde::Serialize;
use tidewater_client::Client;
use tokio::{
    sync::watch,
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};

use crate::{
    Domain, Owner, Scope, TlsFiles,
    consul::Consul,
    directory::Directory,
    dns::{self, Zone},
    listen,
    metrics::COUNTERS,
    state_file::StateFile,
    web, xds,
};

/// The least time between two saves.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Lists that do not change are saved this often, so that the file's age stays close to the truth.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
pub const MAX_HOLD: Duration = Duration::from_hours(24 * 365);
const MAX_TTL: Duration = Duration::from_hours(24);

/// The settings. `tidewater resolver --help` describes each.
#[derive(Clone, Debug)]
pub struct Config {
    pub listen: Addresses,
    pub tls: Option<TlsFiles>,
    pub scopes: Vec<Scope>,
    pub domain: Domain,
    pub consul_datacenter: String,
    pub ttl: Duration,
    pub max_udp_bytes: u16,
    pub hold: Duration,
    pub max_age: Duration,
    pub state_file: PathBuf,
    pub owner: Owner,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Addresses {
    pub dns: SocketAddr,
    pub dns_tls: Option<SocketAddr>,
    pub http: SocketAddr,
    pub xds: Option<SocketAddr>,
    pub consul_http: Option<SocketAddr>,
}

/// A running resolver. Its listeners stay open until the process ends.
pub struct Resolver {
    /// The addresses that were bound, with the ports that the system chose.
    pub addresses: Addresses,
    saver: Arc<Saver>,
    /// Signals whether the store has been heard from since the file was loaded.
    changes: watch::Receiver<()>,
    tasks: JoinSet<()>,
}

impl Resolver {
    /// Loads the state file and starts answering, without waiting for the store.
    pub fn start(client: &Client, config: &Config) -> anyhow::Result<Self> {
        ensure!(config.hold <= MAX_HOLD, "--hold must be at most 365 days");
        ensure!(config.ttl <= MAX_TTL, "--ttl must be at most a day");
        let directory = Arc::new(Directory::new(&config.scopes, config.max_age)?);
        let file = StateFile {
            path: path::absolute(&config.state_file)?,
            owner: config.owner.clone(),
        };
        file.load(&directory, Instant::now(), unix_time())
            .with_context(|| format!("cannot use {}", file.path.display()))?;
        let addresses = start_listeners(config, &directory)?;

        let changes = directory.subscribe();
        let mut tasks = JoinSet::new();
        for index in 0..directory.sections().count() {
            tasks.spawn(crate::follow::follow(
                client.clone(),
                Arc::clone(&directory),
                index,
                config.hold,
            ));
        }
        let saver = Arc::new(Saver {
            file: Mutex::new(file),
            directory,
        });
        tasks.spawn(Arc::clone(&saver).keep_saving(changes.clone()));
        Ok(Self {
            addresses,
            saver,
            changes,
            tasks,
        })
    }

    /// Stops following the store, and saves the lists a last time.
    pub async fn stop(mut self) -> anyhow::Result<()> {
        self.tasks.shutdown().await;
        if self.changes.has_changed()? {
            self.saver.save().await?;
        }
        Ok(())
    }
}

/// Starts a thread that runs whatever is spawned on the returned runtime.
fn start_runtime(thread_name: &str) -> std::io::Result<tokio::runtime::Handle> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new()
        .name(thread_name.into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}

/// TCP clients are served on a thread of their own, so that a large answer delays no change.
fn start_listeners(config: &Config, directory: &Arc<Directory>) -> anyhow::Result<Addresses> {
    let runtime = start_runtime("resolver-tcp")?;
    let _entered = runtime.enter();

    let tls = config.tls.as_ref();
    let mut addresses = config.listen;
    let cannot_listen = |flag, address| format!("cannot listen on {address} ({flag})");

    let zone = Arc::new(Zone {
        directory: Arc::clone(directory),
        domain: config.domain.clone(),
        ttl_seconds: config.ttl.as_secs() as u32,
    });
    let (udp, tcp) =
        dns::bind(addresses.dns).with_context(|| cannot_listen("--dns", addresses.dns))?;
    addresses.dns = udp.local_addr()?;
    dns::serve_udp(&udp, &zone, config.max_udp_bytes)?;
    let serve_dns = move |stream| dns::serve_stream(stream, zone);
    tokio::spawn(listen::accept(tcp, None, serve_dns.clone()));

    if let Some(address) = addresses.dns_tls {
        // Some clients of DNS over TLS hang up unless the server confirms the protocol.
        let tls = tls
            .context("DNS over TLS needs a certificate")?
            .follow(&["dot"])?;
        let listener =
            listen::bind(address).with_context(|| cannot_listen("--dns-tls", address))?;
        addresses.dns_tls = Some(listener.local_addr()?);
        tokio::spawn(listen::accept(listener, Some(tls), serve_dns));
    }

    addresses.http = web::serve(addresses.http, tls, Arc::clone(directory))?;
    if let Some(address) = addresses.xds {
        addresses.xds = Some(start_xds(address, tls, Arc::clone(directory))?);
    }
    if let Some(address) = addresses.consul_http {
        // Every change wakes every blocking query, which DNS and HTTP must not wait for.
        let runtime = start_runtime("resolver-consul")?;
        let _entered = runtime.enter();
        let consul = Consul::new(Arc::clone(directory), &config.consul_datacenter);
        addresses.consul_http = Some(web::serve(address, tls, Arc::new(consul))?);
    }
    Ok(addresses)
}

/// Every change wakes every xDS stream, so they have a thread that DNS and HTTP do not wait for.
fn start_xds(
    address: SocketAddr,
    tls: Option<&TlsFiles>,
    directory: Arc<Directory>,
) -> anyhow::Result<SocketAddr> {
    let runtime = start_runtime("resolver-xds")?;
    let _entered = runtime.enter();
    let tls = tls.map(|files| files.follow(&["h2"])).transpose()?;
    let listener =
        listen::bind(address).with_context(|| format!("cannot listen on {address} (--xds)"))?;
    let address = listener.local_addr()?;
    tokio::spawn(listen::accept(listener, tls, move |stream| {
        xds::serve_connection(stream, directory)
    }));
    Ok(address)
}

struct Saver {
    /// The lock keeps a slow save from replacing a later one.
    file: Mutex<StateFile>,
    directory: Arc<Directory>,
}

impl Saver {
    async fn save(self: Arc<Self>) -> anyhow::Result<()> {
        spawn_blocking(move || {
            let file = self.file.lock().expect("no save panics");
            file.save(&self.directory, Instant::now(), unix_time())
                .with_context(|| format!("cannot save {}", file.path.display()))
        })
        .await?
    }

    async fn keep_saving(self: Arc<Self>, mut changes: watch::Receiver<()>) {
        // Until the store has answered, the file that is there is the best that is known.
        let _ = changes.changed().await;
        let mut is_failing = false;
        loop {
            let outcome = Arc::clone(&self).save().await;
            match &outcome {
                Err(error) if !is_failing => {
                    tracing::error!("{error:#}; still answering, and still trying")
                }
                Ok(()) if is_failing => tracing::info!("the state file is being saved again"),
                _ => {}
            }
            is_failing = outcome.is_err();
            if is_failing {
                COUNTERS.save_failures.increment();
            }
            sleep(SAVE_INTERVAL).await;
            let _ = timeout(REFRESH_INTERVAL, changes.changed()).await;
        }
    }
}

fn unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
