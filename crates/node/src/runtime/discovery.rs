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
/// How many of those that dial it an empty node calls back. Each takes a thread.
const MAX_CALLED_BACK: usize = 16;

/// Asks the peers, all at once, who this empty node is.
pub fn discover(config: &NodeConfig, credentials: Credentials) -> Result<Identity, StartError> {
    let named = parse_urls(&config.contact_urls())?;
    let (caller, started) = (Caller::new(credentials), Instant::now());
    // Members that have dialled this node, and have yet to say who they are.
    let mut unanswered = Vec::new();
    loop {
        let answers = describe_all(&caller, &named);
        let mut reason = answers
            .iter()
            .find_map(|answer| answer.as_ref().err())
            .map(ToString::to_string);
        let mut peers: Vec<_> = answers.into_iter().flatten().collect();
        match Identity::choose(config, peers.clone(), rand::random()) {
            Ok(identity) if identity.founder => {}
            Err(StartError::NoCluster { .. }) => {}
            settled => return settled,
        }

        // The flags may name only members that have since been replaced, or none at all. If this
        // is a wiped member, its peers are dialling it, and it must not found a second cluster.
        let mut dialling = std::mem::take(&mut unanswered);
        for url in await_members(config, &caller.credentials)? {
            if dialling.len() < MAX_CALLED_BACK && !dialling.contains(&url) {
                dialling.push(url);
            }
        }
        for (url, answer) in dialling.iter().zip(describe_all(&caller, &dialling)) {
            match answer {
                Ok(peer) if peer.may_claim(config) => peers.push(peer),
                Ok(peer) => {
                    reason = Some(format!(
                        "cluster {} dials this node, but the flags do not show that it is the \
                         right one; if it is, add one of its members to --initial-cluster",
                        peer.cluster
                    ));
                }
                // A fellow founder. The survey waits for those.
                Err(_) if named.contains(url) => {}
                Err(error) => {
                    reason = Some(format!(
                        "{url} dials this node but does not answer: {error}"
                    ));
                    unanswered.push(url.clone());
                }
            }
        }
        let (urls, general) = match Identity::choose(config, peers, rand::random()) {
            Ok(identity) if identity.founder && !unanswered.is_empty() => {
                (unanswered[0].to_string(), String::new())
            }
            Err(StartError::NoCluster { urls, reason }) => (urls, reason),
            chosen => return chosen,
        };
        let nobody_to_ask = named.is_empty() && dialling.is_empty();
        if nobody_to_ask || started.elapsed() > JOIN_PATIENCE {
            let reason = reason.unwrap_or(general);
            return Err(StartError::NoCluster { urls, reason });
        }
        std::thread::sleep(JOIN_RETRY);
    }
}

/// The URLs of the members that dial this node. None dials a replica.
fn await_members(config: &NodeConfig, credentials: &Credentials) -> Result<Vec<Url>, StartError> {
    let mut urls = Vec::new();
    if config.replica_of.is_empty() {
        for listener in listen(config, credentials)? {
            urls.extend(listener.await_members(credentials)?);
        }
    }
    Ok(urls)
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
