//! One stream of watches in the shard's hub, with its reads from the disk.
//!
//! The Watch call, and the Lock and Election calls that wait for a change, all loop over
//! [`Subscription::ready`] and [`Subscription::fill`].

use std::rc::Rc;

use futures_util::future::LocalBoxFuture;
use tidewater_state::Caller;
use tidewater_watch::{Output, StreamId, WatchSpec};
use tidewater_wire::{Code, Revision, Status};

use super::{
    direct_delivery::{Outlet, RulesVersion, rules_version},
    history_reads::{self, Fetched, Pacer},
};
use crate::{
    backend::Following,
    call::{Outbound, audit_trail::note_denied_watch},
    front::{
        connection::Connection,
        scheduling::{
            Due,
            event_outbox::{Purpose, Reader},
        },
        shard::Shard,
    },
    resources::long_revisions::Failure,
};

/// Watches on one connection. At about 400 bytes each when every range differs, that is 50 MiB.
/// One on very long keys counts as several.
const MAX_WATCHES: usize = 131_072;
/// Watches ended between two passes over the shard's other work, when a stream closes.
const CLOSE_SLICE: usize = 2048;
/// History this near its head is in memory, unless the values are large.
const RECENT_REVISIONS: i64 = 10_000;

const NODE_IS_FULL: Status = Status::constant(
    Code::ResourceExhausted,
    "tidewater: this connection has its share of the watches that a node can hold",
);

pub(crate) struct Subscription {
    connection: Rc<Connection>,
    id: StreamId,
    caller: Result<Caller, Status>,
    /// The version of the access rules that the running watches were checked against.
    checked_rules: RulesVersion,
    /// Why a watch has been ended, if its caller may no longer have it.
    withdrawal: Option<Status>,
    due: Rc<Due>,
    more: bool,
    fetching: Option<LocalBoxFuture<'static, Result<Fetched, Failure>>>,
    /// Or the oldest start that compaction has left.
    fetched: Option<Result<Fetched, Revision>>,
    pacer: Pacer,
    /// This stream's part of its connection's count of watches.
    counted: usize,
}

impl Subscription {
    /// A caller who could not be identified gets each watch refused with the reason, as in etcd.
    pub fn open(
        connection: &Rc<Connection>,
        caller: Result<Caller, Status>,
        purpose: Purpose,
    ) -> Self {
        let due = Rc::default();
        let shard = &connection.shard;
        Self {
            connection: Rc::clone(connection),
            id: shard.hub.borrow_mut().open(Reader {
                due: Rc::clone(&due),
                outbox: Rc::clone(&connection.outbox),
                purpose,
            }),
            caller,
            checked_rules: rules_version(&shard.backend().auth()),
            withdrawal: None,
            due,
            more: false,
            fetching: None,
            fetched: None,
            pacer: Pacer::default(),
            counted: 0,
        }
    }

    /// Replaces a failure to identify the caller.
    pub fn identify(&mut self, caller: Caller) {
        self.caller = Ok(caller);
    }

    /// Answers a request for a watch whose caller cannot be identified. If it once could, its token
    /// has ended, and so must the stream: etcd's Go client logs in again only for a new one.
    pub fn refuse_stranger(&mut self, spec: &WatchSpec, status: Status, out: &mut Output) {
        self.refuse(spec, &status, out);
        if self.caller.is_ok() {
            self.withdrawal = Some(status);
        }
    }

    fn refuse(&mut self, spec: &WatchSpec, status: &Status, out: &mut Output) {
        note_denied_watch(
            &self.connection,
            self.caller.as_ref().ok(),
            &spec.range,
            status,
        );
        self.shard().hub.borrow().refuse(&reason(status), out);
    }

    pub fn output(&self) -> Output {
        self.shard().new_output()
    }

    /// From now on the shard may fill the stream by itself, after each [`Subscription::rest`].
    pub fn outlet(&self, outbound: &Rc<Outbound>) -> Rc<Outlet> {
        let outlet = Outlet::new(&self.connection, outbound, self.id);
        self.due.outlet.replace(Some(Rc::clone(&outlet) as _));
        outlet
    }

    /// Call it when all that was written has been sent.
    pub fn rest(&self, outlet: &Outlet) {
        outlet.open(self.checked_rules);
    }

    /// Returns the revision that the hub has reached, which is at least the one that the state
    /// showed before the call.
    pub fn catch_up(&self) -> Revision {
        let shard = self.shard();
        let wanted = shard.backend().history().head();
        while shard.follow() && shard.hub.borrow().head() < wanted {}
        shard.hub.borrow().head()
    }

    /// Has the backend follow the range, if it does not already and the caller may read it. Give the
    /// result to [`Subscription::create`].
    pub async fn follow(&self, spec: &WatchSpec) -> Result<Option<Following>, Status> {
        let backend = self.shard().backend();
        let Some(following) = backend.follow(&spec.range) else {
            return Ok(None);
        };
        let credentials = &self.connection.credentials;
        let may_read = |caller| {
            credentials
                .may_read(caller, &spec.range, &backend.auth())
                .is_ok()
        };
        match self.caller.as_ref().is_ok_and(may_read) {
            true => following.await.map(Some),
            false => Ok(None),
        }
    }

    /// Answers a request for a watch. Call [`Subscription::catch_up`] first, or "from now" may
    /// mean a little earlier.
    pub fn create(&mut self, spec: &WatchSpec, following: Option<Following>, out: &mut Output) {
        if let Err(status) = self.start(spec, true, following, out) {
            self.refuse(spec, &status, out);
        }
    }

    /// As [`Subscription::create`], but a watch that the caller may not have is an error. It is
    /// for a candidate's or an observer's own use, and does not count against a tenant's limit.
    pub fn try_create(&mut self, spec: &WatchSpec, out: &mut Output) -> Result<(), Status> {
        self.start(spec, false, None, out)
    }

    fn start(
        &mut self,
        spec: &WatchSpec,
        is_limited: bool,
        following: Option<Following>,
        out: &mut Output,
    ) -> Result<(), Status> {
        let caller = self.caller.as_ref().map_err(Status::clone)?;
        let backend = self.shard().backend();
        let auth = backend.auth();
        (self.connection.credentials).may_read(caller, &spec.range, &auth)?;
        // The right was granted after the range would have been followed.
        if following.is_none() && backend.follow(&spec.range).is_some() {
            return Err(tidewater_wire::errors::PERMISSION_DENIED);
        }
        let is_exempt = spec.is_unlimited && auth.require_root(caller).is_ok();
        let permit = match is_limited && !is_exempt && !auth.limits().is_empty() {
            true => (self.shard().server.tenants).admit_watch(backend, caller, &spec.range),
            false => Ok(None),
        };
        // A tenant may still read its past, by one watch on a stream, which the limit then ends.
        let (permit, refusal) = match permit {
            Err(refusal) if spec.is_unlimited && self.watch_count() == 0 => (None, Some(refusal)),
            permit => (permit?, None),
        };
        let mut oldest = backend.history().oldest();
        if let Some(start) = spec.start
            && let Some(&(_, resumed)) = (self.shard().skipped().iter())
                .find(|(after, through)| after.next() < start && start < *through)
        {
            // The client has seen changes that etcd made after its snapshot.
            oldest = oldest.max(resumed);
        }
        if self.connection.watches.get() >= MAX_WATCHES {
            let message = format!("tidewater: a connection may have at most {MAX_WATCHES} watches");
            return Err(Status::new(Code::ResourceExhausted, message));
        }
        if is_limited && !self.connection.may_keep_more() {
            return Err(NODE_IS_FULL);
        }
        let resumed = spec.past_quiet_span(oldest, || backend.state().quiet_spans().clone());
        let spec = resumed.as_ref().unwrap_or(spec);
        let mut hub = self.shard().hub.borrow_mut();
        let head = hub.head();
        let guard =
            (permit.is_some() || following.is_some()).then(|| Box::new((permit, following)) as _);
        hub.create_guarded(self.id, spec, oldest, guard, out);
        if let Some(refusal) = refusal {
            hub.end_at_head(self.id, reason(&refusal));
        }
        hub.skip_unchanged(self.id, |key| {
            // To wait for apply is cheaper than the disk, but not than the newest history.
            let is_old = spec
                .start
                .is_some_and(|start| head.0 - start.0 > RECENT_REVISIONS);
            let state = backend
                .try_state()
                .or_else(|| is_old.then(|| backend.state()))?;
            Some((state.get(key)?.mod_revision(), state.revision()))
        });
        drop(hub);
        self.shard().check_for_changes();
        self.recount();
        Ok(())
    }

    pub fn cancel(&mut self, watch: i64, out: &mut Output) {
        self.shard().follow();
        self.shard()
            .hub
            .borrow_mut()
            .cancel(self.id, watch, "", out);
    }

    pub fn watch_count(&self) -> usize {
        self.shard().hub.borrow().watch_count(self.id)
    }

    pub fn request_progress(&mut self) {
        self.catch_up();
        self.shard().hub.borrow_mut().request_progress(self.id);
    }

    pub fn notify_idle(&mut self, out: &mut Output) {
        self.shard().follow();
        self.end_forbidden_watches(out);
        self.shard().hub.borrow_mut().notify_idle(self.id, out);
    }

    /// Waits until [`Subscription::fill`] may have something to write. Safe to cancel.
    pub async fn ready(&mut self) -> Result<(), Status> {
        let due = async {
            match self.more {
                true => self.connection.shard.long_sends.next_turn().await,
                false => self.due.notify.notified().await,
            }
        };
        let Some(fetching) = &mut self.fetching else {
            due.await;
            return Ok(());
        };
        tokio::select! {
            biased;
            fetched = fetching => {
                self.fetching = None;
                self.fetched = Some(match fetched {
                    Ok(fetched) => Ok(fetched),
                    Err(Failure::Compacted(oldest)) => Err(oldest),
                    Err(Failure::Other(status)) => return Err(status),
                });
            }
            () = due => {}
        }
        Ok(())
    }

    /// Writes the next part of what the stream is owed.
    pub fn fill(&mut self, out: &mut Output) {
        self.end_forbidden_watches(out);
        let shard = &self.connection.shard;
        let mut hub = shard.hub.borrow_mut();
        match self.fetched.take() {
            Some(Ok(Fetched::Page(page, claim))) => {
                hub.fetched(self.id, Ok(page), out);
                self.pacer.keep(claim, out);
            }
            Some(Ok(Fetched::Long(shared, _booking))) => {
                hub.fetched_long(self.id, shared.events(), out);
                self.pacer.keep(shared, out);
            }
            Some(Err(oldest)) => hub.fetched(self.id, Err(oldest), out),
            None => {}
        }
        self.more = hub.fill(self.id, shard.backend().history(), out);
        if let Some(fetch) = hub.next_fetch(self.id) {
            self.fetching = Some(Box::pin(history_reads::read(
                Rc::clone(&self.connection),
                fetch,
                self.pacer.clone(),
            )));
        }
        drop(hub);
        self.recount();
    }

    /// Whether the last [`Subscription::fill`] left nothing owed.
    pub fn is_current(&self) -> bool {
        !self.more && self.fetching.is_none()
    }

    /// Fails once a watch has been ended for lack of a right. etcd's Go client drops the reason
    /// for a cancellation, and ends the watch as if all were well. If the whole stream fails, it
    /// logs in and asks for each watch again, and reports those that are refused.
    pub fn require_no_withdrawal(&self) -> Result<(), Status> {
        let Some(status) = &self.withdrawal else {
            return Ok(());
        };
        let message = format!("tidewater: access has changed: {}", status.message);
        Err(Status::new(Code::Unavailable, message))
    }

    /// Comes before every write, so that no event follows the loss of a permission.
    fn end_forbidden_watches(&mut self, out: &mut Output) {
        let shard = &self.connection.shard;
        let auth = shard.backend().auth();
        let rules = rules_version(&auth);
        let unchanged = std::mem::replace(&mut self.checked_rules, rules) == rules;
        let (false, Ok(caller)) = (unchanged, &self.caller) else {
            return;
        };
        let mut hub = shard.hub.borrow_mut();
        let credentials = &self.connection.credentials;
        let check = |(id, range)| {
            let status = credentials.may_read(caller, range, &auth).err()?;
            note_denied_watch(&self.connection, Some(caller), range, &status);
            Some((id, status))
        };
        let forbidden: Vec<(i64, Status)> = hub.ranges(self.id).filter_map(check).collect();
        for (id, status) in forbidden {
            hub.cancel(self.id, id, &reason(&status), out);
            self.withdrawal = Some(status);
        }
    }

    fn recount(&mut self) {
        let count = self.shard().hub.borrow().weight(self.id);
        let before = std::mem::replace(&mut self.counted, count);
        self.connection
            .watches
            .update(|total| total - before + count);
        self.connection
            .outbox
            .watches
            .set(self.connection.watches.get());
    }

    fn shard(&self) -> &Shard {
        &self.connection.shard
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.due.outlet.take();
        let (connection, id, counted) = (Rc::clone(&self.connection), self.id, self.counted);
        let close = move |connection: &Connection| {
            connection.shard.hub.borrow_mut().close(id);
            connection.watches.update(|total| total - counted);
        };
        if counted <= CLOSE_SLICE {
            return close(&connection);
        }
        tokio::task::spawn_local(async move {
            while connection.shard.hub.borrow_mut().shed(id, CLOSE_SLICE) {
                tokio::task::yield_now().await;
            }
            close(&connection);
        });
    }
}

/// etcd's clients compare a cancellation's reason with an error as Go prints it.
fn reason(status: &Status) -> String {
    format!(
        "rpc error: code = {:?} desc = {}",
        status.code, status.message
    )
}
