//! An instance's lease, renewed as etcd's Go client does it: at once, then every third of the TTL,
//! and again every 500 ms while an answer is overdue. The quick start leaves out the first of those.
//! The TTL is that of the last answer, which a node under strain may lengthen.

use std::cell::RefMut;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Fuse, FusedFuture, FutureExt};
use tidewater_wire::{Code, Method, Status, errors, frame, pb};
use tokio::time::sleep;

use super::channel::{CALL_LIMIT, Channel};
use super::instance::Instance;
use crate::clock::Moment;
use crate::evidence::Session;
use crate::requests::{self, STREAM_ENDED};
use crate::workload::Workload;

/// A renewal whose answer is this late is sent again.
const OVERDUE: Duration = Duration::from_millis(500);
const STORM_INTERVAL: Duration = Duration::from_millis(500);
/// How long etcd's Go client waits before it reopens a stream of renewals.
const REOPEN_PAUSE: Duration = Duration::from_millis(500);
pub(super) const UNANSWERED: Status = Status::constant(
    Code::Unavailable,
    "a renewal went unanswered for a third of the TTL",
);
pub(super) const GAVE_UP: Status =
    Status::constant(Code::Unavailable, "a client gave its session up");
const UNASKED: Status =
    Status::constant(Code::DataLoss, "a renewal was answered that was never sent");

impl Instance {
    /// The present session, unless it is known to be gone.
    pub fn session(&self) -> Option<RefMut<'_, Session>> {
        RefMut::filter_map(self.evidence.borrow_mut(), |evidence| {
            evidence
                .sessions
                .last_mut()
                .filter(|session| session.is_held())
        })
        .ok()
    }

    pub async fn ensure_session(&self, channel: &Channel) -> Result<i64, Status> {
        if let Some(session) = self.session() {
            return Ok(session.lease);
        }
        let (sent, ttl) = (self.world.clock.now(), self.world.fleet.shape.ttl);
        let grant: pb::LeaseGrantResponse = channel
            .call(Method::LeaseGrant, &requests::grant(ttl))
            .await?;
        self.begin_session(grant.id, sent);
        Ok(grant.id)
    }

    pub fn begin_session(&self, lease: i64, sent: Moment) {
        let session = Session {
            lease,
            renewed: sent,
            safe_until: sent + self.world.fleet.shape.ttl,
            told_gone: None,
            gave_up: None,
            win: None,
            cut_campaigns: Vec::new(),
        };
        self.evidence.borrow_mut().sessions.push(session);
        self.keys_put.set(0);
        self.route.refill();
        self.gives_up_at.set(self.world.clock.now() + CALL_LIMIT);
    }

    pub fn lose_session(&self, cause: &Status) {
        let Some(mut session) = self.session() else {
            return;
        };
        if cause.is(&GAVE_UP) {
            session.gave_up = Some(self.world.clock.now());
        } else {
            session.told_gone = Some(self.world.clock.now());
        }
        self.count(|progress| {
            progress.sessions_lost += 1;
            progress.leaders -= u32::from(session.win.is_some());
        });
    }

    pub async fn wait_for_first_renewal(&self) {
        let ttl = self.world.fleet.shape.ttl;
        let granted = self.session().map(|session| session.renewed);
        if let Some(granted) = granted {
            self.world
                .clock
                .sleep_until(self.next_renewal(granted, ttl))
                .await;
        }
    }

    /// Renews until the lease is gone, or the node has failed while there is time to try another.
    pub async fn keep_alive(&self, channel: &Channel, lease: i64) -> Result<Infallible, Status> {
        loop {
            let Err(failure) = self.renew_on_one_stream(channel, lease).await;
            channel.wait_to_reopen(failure, REOPEN_PAUSE).await?;
            self.check_patience(self.world.clock.now())?;
        }
    }

    async fn renew_on_one_stream(
        &self,
        channel: &Channel,
        lease: i64,
    ) -> Result<Infallible, Status> {
        let (clock, shape) = (&self.world.clock, &self.world.fleet.shape);
        let (mut requests, mut replies) = channel
            .stream(Method::LeaseKeepAlive, true, shape.start.headers())
            .await?;
        let renewal = frame::encode(&pb::LeaseKeepAliveRequest { id: lease });
        // When each unanswered renewal was due.
        let mut unanswered = VecDeque::new();
        let mut vigil = pin!(Fuse::terminated());
        let mut due = clock.now();
        let mut timer = pin!(sleep(Duration::ZERO));
        requests.send_raw(renewal.clone());
        unanswered.push_back(due);
        due = due + OVERDUE;
        loop {
            if vigil.is_terminated() && !unanswered.is_empty() {
                vigil.set(self.watch_over_renewal(channel).fuse());
            }
            timer.as_mut().reset(clock.instant(due));
            tokio::select! {
                biased;
                reply = replies.next::<pb::LeaseKeepAliveResponse>() => {
                    let ttl = match reply?.ok_or(STREAM_ENDED)?.ttl {
                        ..=0 => return Err(errors::LEASE_NOT_FOUND),
                        seconds => Duration::from_secs(seconds.unsigned_abs()),
                    };
                    let sent = unanswered.pop_front().ok_or(UNASKED)?;
                    self.renewed(sent, ttl);
                    vigil.set(Fuse::terminated());
                    if unanswered.is_empty() {
                        due = self.next_renewal(sent, ttl);
                    }
                }
                () = &mut timer => {
                    if channel.is_rotation() && !unanswered.is_empty() {
                        self.check_patience(due)?;
                    }
                    requests.send_raw(renewal.clone());
                    unanswered.push_back(due);
                    due = due + OVERDUE;
                }
                failure = &mut vigil => return failure,
            }
        }
    }

    /// etcd's Go client stays on its stream, and gives the session up by its own clock.
    fn check_patience(&self, now: Moment) -> Result<(), Status> {
        match now >= self.gives_up_at.get() {
            true => Err(GAVE_UP),
            false => Ok(()),
        }
    }

    pub fn renewed(&self, sent: Moment, ttl: Duration) {
        self.gives_up_at.set(self.world.clock.now() + ttl);
        self.served.set(true);
        self.route.refill();
        self.world
            .measures
            .borrow_mut()
            .renewal
            .record(sent, self.world.clock.now());
        if let Some(mut session) = self.session() {
            session.renewed = session.renewed.max(sent);
            session.safe_until = session.safe_until.max(sent + ttl);
        }
    }

    pub fn next_renewal(&self, last: Moment, ttl: Duration) -> Moment {
        let shape = &self.world.fleet.shape;
        let usual = last + ttl / 3;
        match self.world.origin.get() {
            Some(&origin) if shape.workload == Workload::RenewalStorm => {
                let beats = if last < origin {
                    0
                } else {
                    (last - origin).div_duration_f64(STORM_INTERVAL) as u32 + 1
                };
                usual.min(origin + STORM_INTERVAL * beats)
            }
            _ => usual,
        }
    }
}
