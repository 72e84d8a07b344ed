//! The sockets and waits of a [takeover](crate::machine::takeover).

use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    thread::ScopedJoinHandle,
    time::{Duration, Instant, UNIX_EPOCH},
};

use parking_lot::Mutex;
use tidewater_wire::Url;
use tokio::sync::oneshot;

use super::{
    background::unless_full,
    discovery::listen,
    shared::{Input, Shared},
};
use crate::{
    Fatal, NodeConfig, PeerTls, StartError,
    machine::{
        Backfiller, Call, Disks, Request, Response, Store, Tuning, describe,
        takeover::{
            Coordinator, Duty, Fence, Loan, Plan, PledgedNode, Sighting, TakeoverOptions,
            TakeoverProgress, TakeoverRefusal,
        },
    },
    peer::{Caller, Credentials, Lobby, new_runtime},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// To one lost member. It is more than begin while a dial times out.
const MAX_OPEN_CALLS: usize = 12;
/// To all lost members together, though each gets one. They come out of the reserve of open files.
const MAX_OPEN_CALLS_IN_ALL: usize = 96;
/// How often a member of a takeover before format 6 looks whether its notice has been shared.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the cluster stays down so that the founder can fetch history. Only old watches need that.
const BORROW_LIMIT: Duration = Duration::from_secs(30);
/// How often a pledged node that is waiting says so.
const REMINDER: Duration = Duration::from_secs(10);
/// How often a successor's member says that it cannot get through to a lost member that runs.
const REJECTION_REMINDER: Duration = Duration::from_mins(1);

#[derive(Debug, thiserror::Error)]
pub enum TakeoverError {
    #[error(transparent)]
    Refused(#[from] TakeoverRefusal),
    #[error("gave up waiting ({0}). It is safe to run the command again")]
    TimedOut(String),
}

/// Runs a takeover to its end, and reports each step to `progress`. It waits up to `timeout` for the
/// successor's leader, and as long again for the other survivors to vote.
pub fn take_over(
    options: TakeoverOptions,
    tls: Option<PeerTls>,
    timeout: Duration,
    mut progress: impl FnMut(&TakeoverProgress),
) -> Result<Plan, TakeoverError> {
    let caller = Caller::new(Credentials {
        tls,
        ..Credentials::default()
    });
    let mut coordinator = Coordinator::new(options)?;
    let (started, mut led_at) = (Instant::now(), None);
    loop {
        let step = coordinator.step(&|urls| dial_all(&caller, urls), now(), rand::random())?;
        progress(&step);
        let reason = match step {
            TakeoverProgress::Done(plan) => return Ok(plan),
            TakeoverProgress::Waiting(reason) => reason,
            TakeoverProgress::Joining(reason) => {
                led_at.get_or_insert_with(Instant::now);
                reason
            }
        };
        if led_at.unwrap_or(started).elapsed() >= timeout {
            return Err(TakeoverError::TimedOut(reason));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns once the node has no part in an unfinished takeover. It must not be called inside a tokio
/// runtime.
pub(super) fn finish_pledge(
    disks: &Disks,
    config: &NodeConfig,
    tuning: &Tuning,
    credentials: Credentials,
) -> Result<(), StartError> {
    let Some(node) = PledgedNode::open(disks, config)?.map(Arc::new) else {
        return Ok(());
    };
    let _lobby = Lobby::with_sessions(listen(config, &credentials)?, credentials.clone(), 0, {
        let (node, bar) = (node.clone(), credentials.bar.clone());
        move || {
            // A connection that is older than the store gets no loan, since the bar may have let its
            // request pass.
            let mut loan = node.lent_store().map(|store| {
                bar.set_members(&store.membership());
                bar.follow(&store.state());
                Loan::new(store)
            });
            let node = node.clone();
            Box::new(move |request| {
                let lent = loan.as_mut().and_then(|it| it.answer(&request));
                lent.unwrap_or_else(|| node.answer(request))
            })
        }
    })?;
    let caller = Caller::new(credentials);
    let probe = |urls: &[String]| probe_all(&caller, urls);
    let borrow = |store: &Store, lenders| borrow_from_the_pledged(store, &caller, lenders);
    let mut reminded_at = Instant::now();
    while let Some(reason) = node.step(tuning, probe, borrow, rand::random)? {
        if reminded_at.elapsed() >= REMINDER {
            reminded_at = Instant::now();
            tracing::warn!("{reason}");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Opens a founder, and then keeps calling the members that its takeover left behind. Each has a thread,
/// so that a dark machine does not delay the call to one that has returned.
pub(super) fn open_and_fence(shared: &Shared) -> Result<(), Fatal> {
    let caller = anonymous_caller(&shared.config, shared.config.peer_tls.clone());
    while shared.store.view.is_unopened() {
        if (shared.store).open_successor(|urls| probe_all(&caller, urls))? {
            shared.send(Input::Wake);
        } else if !shared.pause(POLL_INTERVAL) {
            return Ok(());
        }
    }
    let awaits_notice = || shared.store.may_get_a_notice() && shared.pause(NOTICE_INTERVAL);
    if Fence::load(&shared.store)?.is_none() {
        while awaits_notice() {}
    }
    let Some(fence) = Fence::load(&shared.store)? else {
        return Ok(());
    };
    let most_calls =
        (MAX_OPEN_CALLS_IN_ALL / fence.lost_urls().len().max(1)).clamp(1, MAX_OPEN_CALLS);
    let runtime = loop {
        match new_runtime() {
            Ok(runtime) => break runtime,
            Err(_) if shared.pause(POLL_INTERVAL) => {}
            Err(_) => return Ok(()),
        }
    };
    // A lost member must stop even if its certificate has been revoked since, or it never had one.
    let tls = shared.config.peer_tls.as_ref();
    let unverified = anonymous_caller(&shared.config, tls.map(PeerTls::unverified));
    let plain = anonymous_caller(&shared.config, None);
    let warned_at = Mutex::new(None);
    let call = |url: &String| {
        let Ok(url) = url.parse::<Url>() else {
            return;
        };
        let announce = |caller: &Caller, is_trusted| {
            let opened = caller.open_on(&runtime, &url, None);
            opened.map(|mut call| fence.announce(&shared.store, &mut *call, is_trusted))
        };
        let mut outcome = announce(&caller, true);
        if tls.is_some() && outcome.as_ref().is_err_and(is_turned_away) {
            if !fence.may_be_a_rehearsal() {
                outcome = announce(&unverified, false);
                if !url.tls && outcome.as_ref().is_err_and(is_turned_away) {
                    outcome = announce(&plain, false).or(outcome);
                }
            } else if !url.tls && plain.open_on(&runtime, &url, None).is_ok() {
                // It is told nothing, but its hanging up must not pass for silence.
                let kind = io::ErrorKind::PermissionDenied;
                outcome = Err(io::Error::new(kind, "it has no peer TLS"));
            }
        }
        if let Err(error) = outcome
            && let Sighting::Rejected(error) = Err(error).into()
            && let mut warned_at = warned_at.lock()
            && warned_at.is_none_or(|at: Instant| at.elapsed() >= REJECTION_REMINDER)
        {
            *warned_at = Some(Instant::now());
            tracing::warn!(
                %url,
                error,
                "something at a lost member's address rejects this node. If the old cluster is back \
                 there, both may be serving: stop it"
            );
        }
    };
    // A call to a dark machine takes a second to fail, which is time enough for it to return and serve.
    let keep_calling = |url: &String| {
        std::thread::scope(|scope| {
            let mut calls: Vec<ScopedJoinHandle<()>> = Vec::new();
            while fence.covers(&shared.store, url, now()) && shared.pause(POLL_INTERVAL) {
                calls.retain(|it| !it.is_finished());
                if calls.len() < most_calls {
                    calls.extend(std::thread::Builder::new().spawn_scoped(scope, || call(url)));
                }
            }
        });
    };
    std::thread::scope(|scope| {
        for url in fence.lost_urls() {
            scope.spawn(|| keep_calling(url));
        }
        while awaits_notice() {
            if let Some(change) = fence.sharing(&shared.store) {
                shared.send(Input::Change(change, oneshot::channel().0));
            }
        }
    });
    Ok(())
}

/// Answers a peer's call that belongs to a takeover, and does what the call demands.
pub(super) fn answer(shared: &Shared, request: &Request) -> Option<Response> {
    let describe = |urls: &[String]| {
        let caller = anonymous_caller(&shared.config, shared.config.peer_tls.clone());
        let sightings = probe_all(&caller, urls);
        sightings.into_iter().filter_map(Sighting::answer).collect()
    };
    let (response, duty) = (shared.store).answer_takeover(request, &shared.config, describe)?;
    match duty {
        Some(Duty::Stop(reason)) => shared.fail(reason),
        Some(Duty::Propose(change)) => shared.send(Input::Change(change, oneshot::channel().0)),
        None => {}
    }
    Some(response)
}

/// Returns whether the survivor at these `urls` may have more to lend.
fn borrow_history(
    store: &Store,
    caller: &Caller,
    urls: &[String],
    until: Instant,
) -> Result<bool, Fatal> {
    let Some(call) = urls.iter().find_map(|url| dial(caller, url).ok()) else {
        return Ok(true);
    };
    unless_full(Backfiller::borrow(store, call, || Instant::now() < until))
}

/// Keeps asking those that fail, since a lender must first restart and read its folders.
fn borrow_from_the_pledged(
    store: &Store,
    caller: &Caller,
    lenders: Vec<Vec<String>>,
) -> Result<(), Fatal> {
    let (until, mut lenders) = (Instant::now() + BORROW_LIMIT, VecDeque::from(lenders));
    while !store.history.gaps().is_empty()
        && Instant::now() < until
        && let Some(urls) = lenders.pop_front()
    {
        if borrow_history(store, caller, &urls, until)? {
            lenders.push_back(urls);
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}

/// Whether a dial failed after it had connected. A node without TLS just hangs up on one with it.
fn is_turned_away(error: &io::Error) -> bool {
    use io::ErrorKind::{ConnectionReset, InvalidData, UnexpectedEof};
    matches!(error.kind(), InvalidData | UnexpectedEof | ConnectionReset)
}

/// A caller that names no cluster, so that nodes of both the old and the new one answer it.
fn anonymous_caller(config: &NodeConfig, tls: Option<PeerTls>) -> Caller {
    Caller::new(Credentials {
        tls,
        same_user_only: config.same_user_peers,
        ..Credentials::default()
    })
}

fn probe_all(caller: &Caller, urls: &[String]) -> Vec<Sighting> {
    at_once(urls, |url| {
        dial(caller, url)
            .and_then(|mut call| describe(&mut *call))
            .into()
    })
}

fn dial(caller: &Caller, url: &str) -> io::Result<Box<dyn Call>> {
    caller.open_url(&url.parse::<Url>().map_err(io::Error::other)?, None)
}

fn dial_all(caller: &Caller, urls: &[String]) -> Vec<io::Result<Box<dyn Call>>> {
    at_once(urls, |url| dial(caller, url))
}

fn at_once<T: Send>(urls: &[String], ask: impl Fn(&str) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(urls.iter().map(|url| scope.spawn(|| ask(url))));
        let joined = threads.into_iter().map(|thread| thread.join());
        (joined.map(|call| call.expect("dialling does not panic"))).collect()
    })
}

fn now() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
