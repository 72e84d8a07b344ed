//! What a node does on the network before it knows who it is.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_wire::Url;

use crate::{
    NodeConfig, StartError,
    machine::{self, Description, Enrolled, Enrolment, Heard, Step},
    peer::{Caller, Credentials, Listener, Lobby, SLOWEST_REDIAL},
};

/// How long a node that must join keeps asking before it gives up.
const JOIN_PATIENCE: Duration = Duration::from_secs(20);
const FIRST_RETRY: Duration = Duration::from_millis(25);
/// How often a node that is waiting says what for, after the first second.
const REMINDER: Duration = Duration::from_secs(10);

/// Asks the peers, and answers them, until this node knows who it is.
pub fn discover(
    mut enrolment: Enrolment,
    config: &NodeConfig,
    credentials: Credentials,
) -> Result<Enrolled, StartError> {
    if let Step::Ready(enrolled) = enrolment.step(&Heard::default(), rand::random())? {
        return Ok(*enrolled);
    }
    let contacts = parse_urls(&enrolment.contacts())?;
    let shown = Arc::new(Mutex::new(enrolment.description()));
    let lobby = Lobby::open(listen(config, &credentials)?, credentials.clone(), {
        let shown = shown.clone();
        move |request| shown.lock().answer(request)
    })?;
    let (caller, started) = (Caller::new(credentials), Instant::now());
    let mut next_reminder = Duration::from_secs(1);
    loop {
        // The flags may name only members that have since been replaced, or none at all. If this
        // is a wiped member, its peers are dialling it, and it must not found a second cluster.
        let has_listened = lobby.has_listened();
        let mut diallers = lobby.diallers();
        diallers.retain(|url| !contacts.contains(url));
        let mut answers = describe_all(&caller, &[&contacts[..], &diallers].concat());
        let called_back = answers.split_off(contacts.len());
        let mute = failure(&diallers, &called_back).map(|(url, error)| StartError::NoCluster {
            urls: url.to_string(),
            reason: format!("{url} dials this node but does not answer: {error}"),
        });
        let trouble = failure(&contacts, &answers).map(|(url, error)| format!("{url}: {error}"));
        let heard = Heard {
            complete: has_listened && mute.is_none(),
            contacts: answers.into_iter().flatten().collect(),
            diallers: called_back.into_iter().flatten().collect(),
        };
        let step = enrolment.step(&heard, rand::random())?;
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

fn failure<'a>(
    urls: &'a [Url],
    answers: &'a [io::Result<Description>],
) -> Option<(&'a Url, &'a io::Error)> {
    let mut asked = urls.iter().zip(answers);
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
