//! What a node does on the network before it knows who it is.

use std::{
    io,
    time::{Duration, Instant},
};

use tidewater_wire::Url;

use crate::{
    NodeConfig, StartError,
    machine::{self, Identity},
    peer::{Caller, Credentials, Listener},
};

/// How long a node that must join keeps asking before it gives up.
const JOIN_PATIENCE: Duration = Duration::from_secs(20);
const JOIN_RETRY: Duration = Duration::from_millis(250);

/// Asks the peers, all at once, who this empty node is.
pub fn discover(config: &NodeConfig, credentials: Credentials) -> Result<Identity, StartError> {
    let mut urls = parse_urls(&config.contact_urls())?;
    if urls.is_empty() {
        // The first node of a cluster that has grown still has flags that name only itself. If it
        // has been wiped, its peers are calling, and it must not found a second cluster.
        for listener in listen(config, &credentials)? {
            urls.extend(listener.await_member(&credentials)?);
        }
    }
    let (caller, started) = (Caller::new(credentials), Instant::now());
    loop {
        let answers = describe_all(&caller, &urls);
        let reason = answers
            .iter()
            .find_map(|answer| answer.as_ref().err())
            .map(ToString::to_string);
        match Identity::choose(
            config,
            answers.into_iter().flatten().collect(),
            rand::random(),
        ) {
            Err(StartError::NoCluster {
                urls,
                reason: general,
            }) => {
                let reason = reason.unwrap_or(general);
                if urls.is_empty() || started.elapsed() > JOIN_PATIENCE {
                    return Err(StartError::NoCluster { urls, reason });
                }
                std::thread::sleep(JOIN_RETRY);
            }
            chosen => return chosen,
        }
    }
}

fn describe_all(caller: &Caller, urls: &[Url]) -> Vec<io::Result<Identity>> {
    std::thread::scope(|scope| {
        let ask = |url| scope.spawn(move || machine::describe(&mut *caller.open_url(url, None)?));
        let asking: Vec<_> = urls.iter().map(ask).collect();
        asking
            .into_iter()
            .map(|thread| thread.join().expect("asking does not panic"))
            .collect()
    })
}

pub fn listen(config: &NodeConfig, credentials: &Credentials) -> Result<Vec<Listener>, StartError> {
    let bind = |url: &Url| {
        Listener::bind(url, credentials).map_err(|error| StartError::Listen {
            url: url.to_string(),
            error,
        })
    };
    parse_urls(&config.listen_peer_urls)?
        .iter()
        .map(bind)
        .collect()
}

pub fn parse_urls(urls: &[String]) -> Result<Vec<Url>, StartError> {
    let parsed = urls.iter().map(|url| url.parse::<Url>());
    parsed.collect::<Result<_, _>>().map_err(StartError::Config)
}
