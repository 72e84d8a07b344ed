//! What a node does on the network to learn who it is, and whether its cluster has been superseded.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use parking_lot::Mutex;
use tidewater_wire::Url;

use super::shared::Shared;
use crate::{
    Fatal, NodeConfig, StartError,
    machine::{self, Description, Enrolled, Enrolment, Heard, Step, takeover::WaitingCopy},
    peer::{CONNECT_TIMEOUT, Caller, Credentials, Listener, Lobby, SLOWEST_REDIAL},
};

/// How long a node that must join keeps asking before it gives up.
const JOIN_PATIENCE: Duration = Duration::from_secs(20);
const FIRST_RETRY: Duration = Duration::from_millis(25);
/// How long a node listens before it founds a cluster alone. No other founder's answer shows that its
/// network is up, which may be seconds after the machine is.
const LONE_FOUNDER_LISTENS: Duration = Duration::from_secs(5);
/// How often a node that is waiting says what for, once it has listened.
const REMINDER: Duration = Duration::from_secs(10);
/// How often a running node looks whether its dials have found a node of another cluster.
const STRANGERS_INTERVAL: Duration = Duration::from_millis(100);

/// Asks the peers, and answers them, until this node knows who it is.
pub fn discover(
    mut enrolment: Enrolment,
    copy: &Arc<WaitingCopy>,
    config: &NodeConfig,
    credentials: Credentials,
) -> Result<Enrolled, StartError> {
    let time = || UNIX_EPOCH.elapsed().unwrap_or_default();
    enrolment.check_epoch(time())?;
    if let Step::Ready(enrolled) = enrolment.step(&Heard::default(), rand::random())? {
        return Ok(*enrolled);
    }
    let contacts = parse_urls(&enrolment.contacts())?;
    let own = enrolment.description();
    let lineage = match own.is_founded() {
        true => own.identity.membership.lineage,
        false => 0,
    };
    let shown = Arc::new(Mutex::new(own));
    let listeners = listen(config, &credentials)?;
    let lobby = Lobby::open(listeners, credentials.clone(), lineage, {
        let (shown, copy) = (shown.clone(), copy.clone());
        move |request| {
            let description = shown.lock().clone();
            copy.answer(&description, request)
        }
    })?;
    let (caller, started) = (Caller::new(credentials.clone()), Instant::now());
    let listening = listening_time(&enrolment, config);
    lobby.listen_for(listening);
    let mut next_reminder = listening + SLOWEST_REDIAL * 2;
    loop {
        // The flags may name only members that have since been replaced, or none at all. If this
        // is a wiped member, its peers are dialling it, and it must not found a second cluster.
        let diallers = lobby.diallers().into_iter().map(|dialler| dialler.url);
        let unnamed = diallers.filter(|url| !contacts.contains(url));
        let asked: Vec<_> = contacts.iter().cloned().chain(unnamed).collect();
        let mut answers = describe_all(&caller, &asked);
        let has_listened = lobby.has_listened();
        let needed: Vec<_> = (lobby.diallers().into_iter())
            .filter(|it| enrolment.must_hear(&it.url.to_string(), it.cluster, it.members))
            .map(|dialler| dialler.url)
            .collect();
        let mute = failure(&needed, &asked, &answers).map(|(url, error)| StartError::NoCluster {
            urls: url.to_string(),
            reason: format!("{url} dials this node but does not answer: {error}"),
        });
        let trouble =
            failure(&contacts, &asked, &answers).map(|(url, error)| format!("{url}: {error}"));
        let called_back = answers.split_off(contacts.len());
        let heard = Heard {
            complete: has_listened
                && mute.is_none()
                && needed.iter().all(|url| asked.contains(url)),
            contacts: answers.into_iter().flatten().collect(),
            diallers: called_back.into_iter().flatten().collect(),
        };
        if let Some(enrolment) = enrolment.reopened(rand::random())? {
            drop(lobby);
            return discover(enrolment, copy, config, credentials);
        }
        enrolment.check_epoch(time())?;
        let step = enrolment.step(&heard, rand::random())?;
        copy.check_unpledged(matches!(step, Step::Ready(_)))?;
        *shown.lock() = enrolment.description();
        let waited = started.elapsed();
        let reason = match (step, mute) {
            (Step::Ready(enrolled), _) => return Ok(*enrolled),
            (Step::Unanswered(mut error), None) if waited > JOIN_PATIENCE => {
                if let (StartError::NoCluster { reason, .. }, Some(trouble)) = (&mut error, trouble)
                {
                    *reason = format!("{reason} ({trouble})");
                }
                return Err(error);
            }
            (Step::Unanswered(_), Some(error)) if waited > JOIN_PATIENCE => return Err(error),
            (Step::Waiting(_), Some(error)) if contacts.is_empty() && waited > JOIN_PATIENCE => {
                return Err(error);
            }
            (Step::Waiting(reason), None) => reason,
            (Step::Waiting(reason), Some(error)) => format!("{reason}; {error}"),
            (Step::Unanswered(error), _) => error.to_string(),
        };
        if waited >= next_reminder {
            next_reminder = waited + REMINDER;
            tracing::warn!(error = trouble, "{reason}");
        }
        std::thread::sleep((waited / 32).clamp(FIRST_RETRY, SLOWEST_REDIAL));
    }
}

/// Runs for as long as the node does, and fails if it must stop for a successor.
pub fn watch_for_successor(shared: &Shared) -> Result<(), Fatal> {
    let caller = Caller::new(Credentials {
        cluster: Default::default(),
        lineage: 0,
        ..shared.peers.credentials.clone()
    });
    let describe = |urls: &[String]| {
        let urls: Vec<Url> = urls.iter().filter_map(|url| url.parse().ok()).collect();
        describe_all(&caller, &urls).into_iter().flatten().collect()
    };
    while shared.pause(STRANGERS_INTERVAL) {
        shared.store.look_for_successor(shared.now(), describe)?;
    }
    Ok(())
}

/// How long members get to dial this node. On a network, an attempt made before it was up has to
/// time out first.
fn listening_time(enrolment: &Enrolment, config: &NodeConfig) -> Duration {
    let redials = SLOWEST_REDIAL * 2;
    match config.is_on_loopback() {
        true => redials,
        false if enrolment.founds_alone() => LONE_FOUNDER_LISTENS,
        false => CONNECT_TIMEOUT + redials,
    }
}

/// The first of the `wanted` URLs that was asked in vain.
fn failure<'a>(
    wanted: &[Url],
    asked: &'a [Url],
    answers: &'a [io::Result<Description>],
) -> Option<(&'a Url, &'a io::Error)> {
    let mut asked = (asked.iter().zip(answers)).filter(|(url, _)| wanted.contains(url));
    asked.find_map(|(url, answer)| Some((url, answer.as_ref().err()?)))
}

fn describe_all(caller: &Caller, urls: &[Url]) -> Vec<io::Result<Description>> {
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

#[cfg(test)]
mod tests {
    use tidewater_storage::MemDisk;

    use super::*;
    use crate::machine::{Disks, Tuning};

    #[test]
    fn a_founder_listens_longer_behind_a_network_and_longest_alone() {
        let millis = |advertised: &str, others: &[&str]| {
            let members = [advertised].into_iter().chain(others.iter().copied());
            let config = NodeConfig {
                name: advertised.into(),
                advertise_peer_urls: vec![advertised.into()],
                initial_cluster: members.map(|url| (url.into(), vec![url.into()])).collect(),
                cluster_state_new: true,
                ..NodeConfig::default()
            };
            let disks = Disks::new(MemDisk::new().disk()).unwrap();
            let enrolment = Enrolment::open(disks, &config, &Tuning::default(), 1).unwrap();
            listening_time(&enrolment, &config).as_millis()
        };
        assert_eq!(millis("http://localhost:2380", &[]), 500);
        assert_eq!(millis("http://a:2380", &["http://b:2380"]), 1500);
        assert_eq!(millis("http://a:2380", &[]), 5000);
        assert_eq!(millis("http://127.0.0.1:2381", &[]), 5000, "a proxy");
    }
}
