//! The work behind a session: renewing its lease, and cleaning up after it.
//!
//! The cluster promises that a lease lasts a full TTL from when an acknowledged renewal was
//! *sent*. A session counts from that moment on the local clock:
//!
//! ```text
//! renewal sent        next renewal       in doubt   may expire
//!      |-------------------|----------------|----------|
//!      0                  1/4              4/5        TTL
//! ```
//!
//! Each answer names its own TTL, which a node under strain lengthens. Renewals then space out with
//! it, while the time in doubt stays a fifth of the granted TTL.
//!
//! Doubt is not loss. Leases do not age while the cluster has no leader, so a session keeps
//! trying, and is lost only when the cluster says so. For the same reason a session that is closed
//! keeps trying to revoke: otherwise its locks would outlast an outage by a whole TTL.

use std::{
    convert::Infallible,
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::{Code, Method, Status, errors, pb};
use tokio::{
    runtime::Handle,
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    KeyRange, LeaseId, Revision,
    client::calls::{Attempts, Client, revision_of},
    clock::Moment,
    error::{Error, Result},
    routing::{
        link::{Advice, LinkId},
        patience::longest_pause,
        retry::Backoff,
        route::Route,
    },
    session::{
        renewal_stream::{Answer, RenewalStream},
        roll::{Ownership, Roll},
        state::SessionState,
    },
    strays::Strays,
    txn::delete_request,
};

/// How often a waiter reads the queue while a limit refuses its watch.
const PAUSE_WITHOUT_A_WATCH: Duration = Duration::from_secs(1);
/// A node that leaves a renewal unanswered for this share of the TTL should be left.
const LATE_DIVISOR: u32 = 3;
/// A lengthened lease is renewed no more often than this in its TTL, which relieves the node.
const RENEWALS_PER_LONGER_TTL: u32 = 3;
/// Doubt begins with this share of the TTL left, so that the holder has time to stop.
const WARNING_DIVISOR: u32 = 5;
/// No answer is believed for more than this many granted TTLs.
const MOST_TTLS: u32 = 3;
/// More leases than a cluster grants while one of them lives.
const SIBLINGS_WITHIN: u64 = 1 << 40;

const STILL_HELD: Status = Status::constant(
    Code::Unavailable,
    "a grant has not been dropped, so its lease is left to expire",
);

/// A session's lease, which does not keep the session open.
#[derive(Clone, Debug)]
pub(crate) struct Lease {
    pub client: Client,
    pub id: LeaseId,
    pub ttl: Duration,
    /// The cluster's revision when it was granted.
    pub granted_at: Revision,
    cluster: Arc<AtomicU64>,
    pub roll: Arc<Roll>,
    /// Where it is renewed, for clean-ups that begin on other threads.
    pub runtime: Handle,
    standing: watch::Sender<Standing>,
    pub strays: Arc<Strays>,
    /// Each grant that the program has been handed holds a receiver.
    grants: watch::Sender<()>,
}

/// An acknowledged renewal.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Renewal {
    pub sent: Moment,
    /// What its answer said.
    ttl: Duration,
    /// From `sent` until the lease may expire. An earlier answer may have promised more than `ttl`.
    lasts: Duration,
    link: LinkId,
    /// Renewals share this number if they came over one connection, with no doubt in between.
    pub run: u64,
}

#[derive(Clone, Debug)]
pub(crate) enum Standing {
    Renewed(Renewal),
    /// Its grants are gone, but their holders may still be at work. It is revoked once they are dropped.
    Closing,
    /// An error means that the cluster would not revoke the lease, which is left to expire.
    Ended(Result<()>),
}

impl Renewal {
    pub fn of_grant(granted: &pb::LeaseGrantResponse, attempts: &Attempts) -> Self {
        let ttl = Duration::from_secs(granted.ttl.unsigned_abs());
        Self {
            sent: attempts.last_sent,
            ttl,
            lasts: ttl,
            link: attempts.last_link,
            run: 0,
        }
    }
}

impl Lease {
    /// Takes over a lease that the last of `attempts` was granted.
    pub fn start(client: Client, granted: &pb::LeaseGrantResponse, attempts: &Attempts) -> Self {
        let grant = Renewal::of_grant(granted, attempts);
        let lease = Self {
            strays: client.strays.open(LeaseId(granted.id)),
            client,
            id: LeaseId(granted.id),
            ttl: grant.ttl,
            granted_at: revision_of(granted.header),
            cluster: Arc::new(granted.header.unwrap_or_default().cluster_id.into()),
            standing: watch::Sender::new(Standing::Renewed(grant)),
            roll: Arc::default(),
            runtime: Handle::current(),
            grants: watch::Sender::default(),
        };
        (lease.client.router.dialler.cluster).store(lease.cluster(), Ordering::Relaxed);
        tokio::spawn(lease.clone().maintain());
        lease
    }

    /// The latest renewal, or `None` once the session is lost or closed.
    pub fn renewal(&self) -> Option<Renewal> {
        match *self.standing.borrow() {
            Standing::Renewed(renewal) => Some(renewal),
            Standing::Closing | Standing::Ended(_) => None,
        }
    }

    /// The id of the cluster that last renewed it. A restore, a takeover or an import changes the
    /// id, and only some of them keep the lease.
    pub fn cluster(&self) -> u64 {
        self.cluster.load(Ordering::Relaxed)
    }

    /// Whether the cluster that granted this lease granted `other` too. It numbers its leases in
    /// order, while those that it inherits get ids at random.
    pub fn is_sibling_of(&self, other: LeaseId) -> bool {
        self.id.0.abs_diff(other.0) < SIBLINGS_WITHIN
    }

    pub fn changes(&self) -> watch::Receiver<Standing> {
        self.standing.subscribe()
    }

    pub fn warning(&self) -> Duration {
        self.ttl / WARNING_DIVISOR
    }

    fn time_to_doubt(&self, renewal: Renewal) -> Duration {
        renewal.lasts.saturating_sub(self.warning())
    }

    /// How soon the session falls into doubt, unless it has already.
    fn time_left(&self) -> Option<Duration> {
        self.time_left_after(self.renewal()?)
    }

    pub fn time_left_after(&self, renewal: Renewal) -> Option<Duration> {
        self.time_to_doubt(renewal)
            .checked_sub(renewal.sent.elapsed())
    }

    pub fn expiry_after(&self, renewal: Renewal) -> Instant {
        renewal.sent.instant_after(renewal.lasts)
    }

    pub fn state_after(&self, renewal: Option<Renewal>) -> SessionState {
        match renewal {
            Some(renewal) if renewal.sent.elapsed() < self.time_to_doubt(renewal) => {
                SessionState::Alive
            }
            Some(_) => SessionState::InDoubt,
            None => SessionState::Lost,
        }
    }

    /// Waits until the state that follows from `latest` is not `known`. It moves with `changes`.
    pub async fn state_change<T>(
        &self,
        known: SessionState,
        mut changes: watch::Receiver<T>,
        latest: impl Fn() -> Option<Renewal>,
    ) -> SessionState {
        loop {
            let renewal = latest();
            match (self.state_after(renewal), renewal) {
                (state, _) if state != known => return state,
                (SessionState::Alive, Some(renewal)) => tokio::select! {
                    () = renewal.sent.sleep_for(self.time_to_doubt(renewal)) => {}
                    _ = changes.changed() => {}
                },
                _ => _ = changes.changed().await,
            }
        }
    }

    pub async fn changed_from(&self, known: SessionState) -> SessionState {
        self.state_change(known, self.changes(), || self.renewal())
            .await
    }

    pub async fn over(&self) {
        let is_over = |standing: &Standing| !matches!(standing, Standing::Renewed(_));
        let _ = self.changes().wait_for(is_over).await;
    }

    /// Waits until somebody else's key, which was there at revision `seen`, is deleted or changes
    /// its lease, or until a watch cannot show whether it did.
    pub async fn perhaps_ended(&self, theirs: &Ownership, seen: Revision) -> Result<()> {
        let (client, enrolled) = (
            self.client.patient(),
            self.roll.enrol(theirs.clone(), Moment::now()),
        );
        tokio::select! {
            () = enrolled.missed() => Ok(()),
            outcome = theirs.seen_to_end(&client, seen) => match outcome {
                Err(error) if error.needs_listing() => Ok(()),
                // The waiter keeps its place, and looks again.
                Err(Error::Rejected(cause)) if cause.is_over_a_limit() => {
                    tracing::warn!(cause = %cause.message, "cannot watch the key ahead");
                    tokio::time::sleep(PAUSE_WITHOUT_A_WATCH).await;
                    Ok(())
                }
                outcome => outcome,
            },
        }
    }

    /// Stops renewing, and has the lease revoked once every grant has been dropped.
    pub fn close(&self) {
        self.advance(|_| Standing::Closing);
    }

    /// Waits for the end that [`Self::close`] began, within the client's timeout.
    pub async fn closed_in_time(&self) -> Result<()> {
        match self.client.in_time(self.ended()).await {
            Err(Error::Unavailable(_)) if !self.grants.is_closed() => {
                Err(Error::OutcomeUnknown(STILL_HELD))
            }
            outcome => outcome.map_err(Error::still_going),
        }
    }

    /// Waits for that end through any outage, but only a TTL for a grant, which may be the caller's.
    pub async fn closed(&self) -> Result<()> {
        match timeout(self.ttl, self.ended()).await {
            Ok(outcome) => outcome,
            Err(_) if self.grants.is_closed() => self.ended().await,
            Err(_) => Err(Error::OutcomeUnknown(STILL_HELD)),
        }
    }

    /// Waits until the keys need not be deleted one by one, because the lease is gone or being revoked.
    pub async fn takes_its_keys(&self) {
        self.over().await;
        tokio::select! {
            () = self.grants.closed() => {}
            _ = self.ended() => {}
        }
    }

    pub fn has_grants(&self) -> bool {
        !self.grants.is_closed()
    }

    /// Counts a grant until the result is dropped.
    pub fn count_grant(&self) -> watch::Receiver<()> {
        self.grants.subscribe()
    }

    async fn ended(&self) -> Result<()> {
        let mut changes = self.changes();
        loop {
            if let Standing::Ended(outcome) = &*changes.borrow_and_update() {
                return outcome.clone();
            }
            let _ = changes.changed().await;
        }
    }

    /// A late acknowledgement must not bring a closed session back.
    fn advance(&self, next: impl FnOnce(Renewal) -> Standing) {
        self.standing.send_modify(|standing| {
            if let Standing::Renewed(last) = *standing {
                *standing = next(last);
            }
        });
    }

    async fn maintain(self) {
        let outcome = tokio::select! {
            () = self.over() => None,
            () = self.renew_until_gone() => {
                tracing::warn!(lease = %self.id, "the session is lost");
                Some(Ok(()))
            }
            never = self.hurry_while_late() => match never {},
            never = self.log_doubts() => match never {},
            never = self.strays.keep_sweeping(&self.client) => match never {},
            never = self.roll.keep_calling(&self.client, self.ttl) => match never {},
        };
        self.client.strays.close(self.id);
        let outcome = match outcome {
            Some(outcome) => outcome,
            None => {
                self.grants.closed().await;
                self.revoke().await
            }
        };
        self.standing.send_replace(Standing::Ended(outcome));
    }

    async fn log_doubts(&self) -> Infallible {
        while self.changed_from(SessionState::Alive).await == SessionState::InDoubt {
            tracing::warn!(lease = %self.id, "the session is in doubt");
            if self.changed_from(SessionState::InDoubt).await == SessionState::Alive {
                tracing::info!(lease = %self.id, "the session is alive again");
            }
        }
        pending().await
    }

    async fn hurry_while_late(&self) -> Infallible {
        let (dialler, mut changes) = (&self.client.router.dialler, self.changes());
        while let Some(last) = self.renewal() {
            let hurry = async {
                self.until_late(last).await;
                let _hurried = dialler.hurry(last.ttl);
                pending().await
            };
            tokio::select! {
                () = hurry => {}
                _ = changes.changed() => {}
            }
        }
        pending().await
    }

    async fn until_late(&self, last: Renewal) {
        last.sent.sleep_for(last.ttl / 2).await;
    }

    /// Completes when a late session should try again, whatever its pause or the node's hint.
    async fn out_of_time(&self) {
        let Some(last) = self.renewal() else {
            return pending().await;
        };
        self.until_late(last).await;
        sleep(longest_pause(last.ttl).mul_f64(rand::random_range(0.5..1.0))).await;
    }

    async fn renew_until_gone(&self) {
        let mut backoff = Backoff::default();
        loop {
            tokio::select! {
                () = backoff.pause() => {}
                () = self.out_of_time() => {}
            }
            let (route, failure) = match self.client.router.route().await {
                Ok(route) => match route.unless_left(self.renew_on(&route, &mut backoff)).await {
                    Ok(()) if self.renewal().is_none() => return pending().await,
                    Ok(()) => return,
                    Err(status) => (Some(route), status),
                },
                Err(status) => (None, status),
            };
            // Even a final error, such as a changed password, does not show that the lease is
            // gone. The session falls into doubt, and recovers if the cause is put right.
            let _ = backoff.failed(self.client.caller(), route.as_ref(), &failure);
        }
    }

    /// Renews on one stream, until it breaks, the lease is gone or the session is closed.
    async fn renew_on(
        &self,
        route: &Arc<Route>,
        backoff: &mut Backoff,
    ) -> std::result::Result<(), Status> {
        let mut stream = match (self.client.attachment.as_ref()).and_then(|it| it.stream(route)) {
            Some(stream) => RenewalStream::Attached(stream),
            None => RenewalStream::open(route)?,
        };
        while let Some(last) = self.renewal() {
            let interval = match last.ttl > self.ttl {
                // Only a renewal shows a node that an Attach stream's client is no newcomer.
                _ if last.link != route.id() && matches!(stream, RenewalStream::Attached(_)) => {
                    Duration::ZERO
                }
                true => last.ttl / RENEWALS_PER_LONGER_TTL,
                false => last.ttl / self.client.renewals_per_ttl,
            };
            tokio::select! {
                () = last.sent.sleep_for(interval) => {}
                cause = stream.ended() => return Err(cause),
            }
            self.client.router.beat.strike(route.connection());
            let answer = self.renew_once(route, stream).await?;
            if answer.ttl.is_zero() {
                break;
            }
            self.cluster.store(answer.cluster, Ordering::Relaxed);
            (self.client.router.dialler.cluster).store(answer.cluster, Ordering::Relaxed);
            let (sent, link) = (answer.sent, route.id());
            let ttl = answer.ttl.min(self.ttl * MOST_TTLS);
            stream = answer.stream;
            if let (RenewalStream::Attached(_), Some(attachment)) =
                (&stream, &self.client.attachment)
            {
                attachment.note_renewal(link);
            }
            self.advance(|last| {
                let had_gap =
                    link != last.link || self.state_after(Some(last)) != SessionState::Alive;
                let run = last.run + u64::from(had_gap);
                let lasts = ttl.max(last.lasts.saturating_sub(sent.since(last.sent)));
                Standing::Renewed(Renewal {
                    sent,
                    ttl,
                    lasts,
                    link,
                    run,
                })
            });
            *backoff = Backoff::default();
        }
        Ok(())
    }

    async fn renew_once(
        &self,
        route: &Route,
        stream: RenewalStream,
    ) -> std::result::Result<Answer, Status> {
        let mut answer = pin!(route.probing(stream.renew(route, self.id, || self.time_left())));
        let ttl = self.renewal().map_or(self.ttl, |last| last.ttl);
        let mut has_advised = false;
        loop {
            let began = Instant::now();
            if let Ok(answer) = timeout(ttl / LATE_DIVISOR, &mut answer).await {
                return answer.inspect(|answer| {
                    let sent = answer.sent.instant_after(Duration::ZERO);
                    route.note_renewal(sent);
                    route.note_answer(sent);
                    if has_advised {
                        route.withdraw_advice();
                    }
                });
            }
            if self.should_leave(route, began) {
                route.advise(Advice::Reconnect, &errors::TIMED_OUT);
                has_advised = true;
            }
        }
    }

    /// For a renewal that has been late `since` then. A node can be alive and still unable to renew. But
    /// leaving a proxy would take the other sessions off the nodes that answer them.
    fn should_leave(&self, route: &Route, since: Instant) -> bool {
        self.time_left().is_none() || !route.has_overtaken(since)
    }

    async fn revoke(&self) -> Result<()> {
        let (client, request) = (
            self.client.patient(),
            pb::LeaseRevokeRequest { id: self.id.0 },
        );
        let reply: Result<pb::LeaseRevokeResponse> =
            client.write_repeatably(Method::LeaseRevoke, &request).await;
        match reply.map_err(Error::in_session) {
            Err(error) if error != Error::SessionLost => {
                tracing::warn!(lease = %self.id, %error, "the lease is left to expire");
                Err(error)
            }
            _ => Ok(()),
        }
    }
}

/// Repeating this is safe, because no later claim uses the same key.
pub(crate) async fn delete_claim(client: &Client, key: Bytes) -> Result<()> {
    let request = delete_request(KeyRange::Key(key));
    let _: pb::DeleteRangeResponse = client
        .write_repeatably(Method::DeleteRange, &request)
        .await?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewater_wire::frame;
    use tokio::{
        net::{TcpListener, TcpStream},
        time::sleep,
    };

    use super::*;
    use crate::client::calls::Config;

    /// It is never renewed in the background, nor in doubt, since both go by the machine's own clock.
    const TTL: Duration = Duration::from_secs(3600);

    /// A proxy with room for one stream, which leaves the first `silent` renewals unanswered.
    async fn serve(socket: TcpStream, mut silent: usize) -> Option<()> {
        let mut server = h2::server::Builder::new();
        let handshake = server.max_concurrent_streams(1).handshake(socket);
        let (mut connection, mut unanswered) = (handshake.await.ok()?, Vec::new());
        loop {
            let (request, mut respond) = connection.accept().await?.ok()?;
            if request.uri().path() == Method::LeaseKeepAlive.path() && silent > 0 {
                silent -= 1;
                unanswered.push((request, respond));
                continue;
            }
            let head = http::Response::builder().header("server", "proxy");
            if let Ok(mut body) = respond.send_response(head.body(()).ok()?, false) {
                let _ = body.send_data(frame::encode(&()), false);
                let _ = body.send_trailers(Status::OK.to_trailers());
            }
        }
    }

    /// The route is not the one that the lease's background work uses.
    async fn lease_behind_proxy(silent: usize) -> (Lease, Arc<Route>) {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut config = Config::new([proxy.local_addr().unwrap().to_string()]).unwrap();
        config.transport.keepalive = None;
        tokio::spawn(async move {
            while let Ok((socket, _)) = proxy.accept().await {
                tokio::spawn(serve(socket, silent));
            }
        });
        let [client, other] = [config.clone(), config].map(|config| Client::new(config).unwrap());
        let route = other.patient().route().await.unwrap();
        let granted = pb::LeaseGrantResponse {
            ttl: TTL.as_secs() as i64,
            ..Default::default()
        };
        (Lease::start(client, &granted, &Attempts::new()), route)
    }

    async fn renew_others(route: &Route, every: Duration) -> Infallible {
        loop {
            sleep(every).await;
            route.note_renewal(Instant::now());
        }
    }

    #[tokio::test]
    async fn a_proxy_is_left_for_a_late_renewal_only_if_it_answers_no_others() {
        let (lease, route) = lease_behind_proxy(usize::MAX).await;
        let sent = Instant::now();
        assert!(lease.should_leave(&route, sent));
        route.note_renewal(sent + Duration::from_millis(1));
        assert!(!lease.should_leave(&route, sent));
    }

    #[tokio::test]
    async fn only_a_few_reads_are_repeated_until_a_renewal_overtakes_them() {
        let (_lease, route) = lease_behind_proxy(0).await;
        let sent = Instant::now();
        let mut repeats = Vec::from_iter((0..100).map_while(|_| route.admit_repeat(sent)));
        assert_eq!(repeats.len(), crate::routing::link::MOST_BLIND_REPEATS);
        repeats.pop();
        repeats.push(route.admit_repeat(sent).unwrap());
        route.note_renewal(sent + Duration::from_millis(1));
        assert!(route.admit_repeat(sent).is_some());
    }

    #[tokio::test]
    async fn a_renewal_that_is_overtaken_makes_room_for_its_repeat() {
        let (lease, route) = lease_behind_proxy(1).await;
        let renewal = lease.renew_once(&route, RenewalStream::open(&route).unwrap());
        tokio::select! {
            outcome = timeout(Duration::from_secs(60), renewal) => assert!(outcome.unwrap().is_ok()),
            never = renew_others(&route, Duration::from_millis(100)) => match never {},
        }
    }
}
