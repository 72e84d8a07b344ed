//! Confirms that a stream's new watches are judged by the current access rules.
//!
//! That takes a round trip between members, and etcd's Go client asks for a watch only when the last
//! has been created. So in a burst, a watch that this node's rules allow is created at once, and the
//! stream gets no event until they are confirmed. It ends then if the right has been withdrawn.

use std::time::{Duration, Instant};

use futures_util::future::LocalBoxFuture;
use tidewater_watch::WatchSpec;
use tidewater_wire::{Status, pb};

use super::NOT_CURRENT;
use crate::call::Call;

/// Watches that are asked for this soon after a confirmation continue its burst.
const BURST_GAP: Duration = Duration::from_millis(500);

pub(super) struct Rights<'a> {
    call: &'a Call,
    confirmed_at: Option<Instant>,
    confirming: Option<LocalBoxFuture<'a, Result<(), Status>>>,
    /// Whether watches have been created since that began.
    has_later_ones: bool,
}

impl<'a> Rights<'a> {
    pub fn new(call: &'a Call) -> Self {
        Self {
            call,
            confirmed_at: None,
            confirming: None,
            has_later_ones: false,
        }
    }

    /// If not, the stream must be sent no events and no progress.
    pub fn are_confirmed(&self) -> bool {
        self.confirming.is_none()
    }

    /// Returns when these requests may be answered by this node's rules.
    pub async fn check(
        &mut self,
        mut requests: impl Iterator<Item = &pb::WatchCreateRequest>,
    ) -> Result<(), Status> {
        let (call, auth) = (self.call, self.call.backend().auth());
        if !auth.enabled() {
            return Ok(());
        }
        let is_allowed = |request| {
            let (range, credentials) =
                (WatchSpec::from(request).range, &call.connection.credentials);
            (call.caller()).is_ok_and(|caller| credentials.may_read(&caller, &range, &auth).is_ok())
        };
        let is_burst =
            !self.are_confirmed() || self.confirmed_at.is_some_and(|at| at.elapsed() < BURST_GAP);
        let may_go_ahead = is_burst && requests.all(is_allowed);
        drop(auth);
        match (may_go_ahead, self.are_confirmed()) {
            (true, true) => self.confirming = Some(Box::pin(call.confirm_rules())),
            (true, false) => self.has_later_ones = true,
            (false, _) => return self.confirm_all().await,
        }
        Ok(())
    }

    /// Waits for the confirmation that is under way. Safe to cancel.
    pub async fn wait(&mut self) -> Result<(), Status> {
        match &mut self.confirming {
            Some(confirming) => confirming.await.map_err(|_| NOT_CURRENT),
            None => std::future::pending().await,
        }
    }

    /// Call it when [`Rights::wait`] has returned, and create no watch meanwhile. Otherwise a long burst
    /// would hold back every event.
    pub async fn settle(&mut self) -> Result<(), Status> {
        if self.has_later_ones {
            return self.confirm_all().await;
        }
        (self.confirming, self.confirmed_at) = (None, Some(Instant::now()));
        Ok(())
    }

    /// A watch that is refused is not asked for again, but a stream that fails is.
    async fn confirm_all(&mut self) -> Result<(), Status> {
        (self.confirming, self.has_later_ones) = (None, false);
        self.call.confirm_rules().await.map_err(|_| NOT_CURRENT)?;
        self.confirmed_at = Some(Instant::now());
        Ok(())
    }
}
