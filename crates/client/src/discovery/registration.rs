//! Keeping the record and the listing of an instance whose health changes.
//!
//! A task compares the stored keys with what they should be, whenever the health, the keys or the
//! session change, and writes only the difference. Each write is one transaction that requires the
//! keys to be as they were read, so a write that lands late cannot undo a drain or a newer write.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use tidewater_wire::Method;
use tokio::{sync::watch, time::sleep};

use crate::{
    KeyRange, KeyValue, LeaseId,
    client::calls::Client,
    discovery::{catalog::CatalogView, stored::Stored},
    error::{Error, Result},
    registry::{
        keys::InstanceKeys,
        record::{Record, State},
        registration::RegistrationState,
        restored::{Owned, delete_restored, rule_out_restore},
    },
    routing::retry::Rejections,
    session::{
        handle::{Session, Sessions},
        state::SessionState,
    },
    task::Task,
    txn::{Operation, Txn},
};

/// A view confirms itself three times within its staleness limit, so this costs one read per TTL.
const STALE_AFTER_TTLS: u32 = 3;

/// Keeps an instance's record, and lists the instance while it is healthy and not drained.
/// Dropping it removes the instance in the background.
#[derive(Debug)]
#[must_use = "dropping a registration ends it"]
pub struct RecordRegistration {
    client: Client,
    sessions: Arc<Sessions>,
    wanted: watch::Sender<Record>,
    /// `None` until the first attempt to register has ended.
    outcome: watch::Receiver<Option<Result<Published>>>,
    owned: watch::Receiver<Vec<Owned>>,
    task: Task<Infallible>,
}

/// What the store has of a [`RecordRegistration`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordStatus {
    /// The state of the record's key. The instance gets traffic only if [`Self::record`] is also up.
    pub registration: RegistrationState,
    /// The record, with its state and reason.
    pub record: Record,
    /// The lease of the latest session.
    pub lease: LeaseId,
}

#[derive(Clone, Debug)]
struct Published {
    session: Session,
    record: Record,
    is_replaced: bool,
}

struct Reconciler {
    client: Client,
    keys: InstanceKeys,
    sessions: Arc<Sessions>,
    wanted: watch::Receiver<Record>,
    outcome: watch::Sender<Option<Result<Published>>>,
    /// The lease under which the keys were last as they should be, if they ever were.
    settled_under: Option<LeaseId>,
    /// Both keys, if the record was then the instance's own.
    owned: watch::Sender<Vec<Owned>>,
}

impl Client {
    /// Starts to register an instance of `service`, replacing any with the same `id`. The work goes
    /// on in the background, through any outage: see [`RecordRegistration::status`].
    /// If the process dies, the instance disappears after `ttl`.
    pub fn register_record(
        &self,
        service: &str,
        id: &str,
        record: Record,
        ttl: Duration,
    ) -> Result<RecordRegistration> {
        record.check()?;
        let (wanted, outcome) = (watch::Sender::new(record), watch::Sender::new(None));
        let reconciler = Reconciler {
            client: self
                .patient()
                .with_stale_after(ttl.saturating_mul(STALE_AFTER_TTLS)),
            keys: InstanceKeys::checked(service, id)?,
            sessions: Sessions::new(self, ttl, None),
            wanted: wanted.subscribe(),
            outcome,
            settled_under: None,
            owned: watch::Sender::default(),
        };
        Ok(RecordRegistration {
            client: self.clone(),
            sessions: reconciler.sessions.clone(),
            wanted,
            outcome: reconciler.outcome.subscribe(),
            owned: reconciler.owned.subscribe(),
            task: Task::spawn(reconciler.run()),
        })
    }
}

impl RecordRegistration {
    /// Sets the instance's health, which is written in the background if it has changed.
    pub fn set_state(&self, state: State, reason: &str) {
        self.wanted.send_if_modified(|record| {
            let before = record.clone();
            record.set_state(state, reason);
            *record != before
        });
    }

    /// The status now. Before the instance has first registered, this waits for the client's timeout.
    /// It fails while the cluster rejects the instance, which keeps trying either way.
    pub async fn status(&self) -> Result<RecordStatus> {
        self.client.in_time(self.status_other_than(None)).await
    }

    /// Waits until the status is no longer `known`, and returns it.
    /// It fails while the cluster rejects the instance, unless that is for a limit or for space.
    pub async fn changed_from(&self, known: &RecordStatus) -> Result<RecordStatus> {
        self.status_other_than(Some(known)).await
    }

    async fn status_other_than(&self, known: Option<&RecordStatus>) -> Result<RecordStatus> {
        let mut outcomes = self.outcome.clone();
        let counts = |outcome: &Result<_>| {
            known.is_none() || !outcome.as_ref().is_err_and(Error::is_passing)
        };
        loop {
            let published = (outcomes
                .wait_for(|outcome| outcome.as_ref().is_some_and(counts))
                .await
                .ok())
            .and_then(|outcome| outcome.clone())
            .unwrap_or(Err(Error::SessionLost))?;
            let session_state = published.session.state();
            let status = RecordStatus {
                registration: match published.is_replaced {
                    true => RegistrationState::Replaced,
                    false => session_state.into(),
                },
                record: published.record,
                lease: published.session.id(),
            };
            if Some(&status) != known {
                return Ok(status);
            }
            tokio::select! {
                _ = published.session.changed_from(session_state), if session_state != SessionState::Lost => {}
                _ = outcomes.changed() => {}
            }
        }
    }

    /// Removes the instance, and waits until that is done. A drain stays.
    pub async fn deregister(mut self) -> Result<()> {
        self.task.abort();
        // The channel closes with the task, which until then could open another session.
        while self.outcome.changed().await.is_ok() {}
        if let Some(session) = self.sessions.latest() {
            session.close().await?;
        }
        let owned = self.owned.borrow().clone();
        delete_restored(&self.client, owned).await
    }
}

impl Reconciler {
    async fn run(mut self) -> Infallible {
        let mut rejections = Rejections::default();
        loop {
            let Err(error) = self.run_session().await else {
                rejections = Rejections::default();
                continue;
            };
            tracing::error!(key = ?self.keys.record, %error, "cannot register");
            self.outcome.send_replace(Some(Err(error)));
            rejections.pause().await;
        }
    }

    /// Returns `Ok` when the session is lost.
    async fn run_session(&mut self) -> Result<()> {
        let prompt = self.client.with_prompt_watches();
        let view = CatalogView::open(&prompt, self.keys.ranges());
        let opening = async { tokio::try_join!(self.sessions.live(), view) };
        let (session, view) = tokio::select! {
            opened = opening => opened?,
            Err(error) = self.unlist_once_failing() => return Err(error),
        };
        let error = tokio::select! {
            Err(error) = self.follow(&session, view) => error,
            () = session.lost() => Error::SessionLost,
        };
        // A listing must not outlive the ability to withdraw it. Ending the session removes it even
        // if the store is full or the user has lost its permissions.
        session.lease().close();
        match error {
            Error::SessionLost => Ok(()),
            error => Err(error),
        }
    }

    /// After a restore the instance is still listed, though it may get no session for a long time.
    async fn unlist_once_failing(&self) -> Result<()> {
        let _ = self
            .wanted
            .clone()
            .wait_for(|record| record.state != State::Up)
            .await;
        let mut listing = self.owned.borrow().clone();
        listing.retain(|owned| owned.key == self.keys.listing);
        delete_restored(&self.client, listing).await
    }

    async fn follow(&mut self, session: &Session, mut view: CatalogView) -> Result<Infallible> {
        let mut wanted = self.wanted.clone();
        let mut stored = self.shown_by(&view);
        loop {
            let record = wanted.borrow_and_update().clone();
            let published = tokio::select! {
                published = self.publish(session, &record, &mut stored) => published?,
                // A write that is waiting out an outage must not announce an outdated state.
                Ok(()) = wanted.changed() => continue,
            };
            if published.is_replaced && !self.owned.borrow().is_empty() {
                rule_out_restore(&self.client, &self.keys.record, session.lease()).await?;
            }
            self.note_settled(session, &stored, &record);
            self.outcome.send_replace(Some(Ok(published)));
            tokio::select! {
                Ok(()) = wanted.changed() => continue,
                updated = view.settled() => updated?,
                // The view reports no change if a key was put and deleted before it saw either.
                () = sleep(session.ttl()) => {}
            }
            // The view may be behind this task's own write, so only a read can settle a difference.
            // One that is stale, as when it can get no watch, may hide one.
            if view.is_stale() || self.shown_by(&view) != stored {
                stored = Stored::read(&self.client, &self.keys).await?;
            }
        }
    }

    fn note_settled(&mut self, session: &Session, stored: &Stored, record: &Record) {
        let own = |key: &Bytes, value| Owned {
            key: key.clone(),
            value,
            cluster: session.lease().cluster(),
            lease: session.id(),
        };
        let entry = stored
            .record
            .iter()
            .filter(|entry| entry.lease == session.id().0);
        // A backup may have the listing of an instance that has since failed.
        let listing = || own(&self.keys.listing, record.endpoint().into());
        let owned = entry.flat_map(|entry| [listing(), own(&entry.key, entry.value.clone())]);
        self.owned.send_replace(owned.collect());
        self.settled_under = Some(session.id());
    }

    fn shown_by(&self, view: &CatalogView) -> Stored {
        let entries = view
            .views
            .iter()
            .flat_map(|view| view.entries().values().cloned());
        Stored::among(&entries.collect::<Vec<_>>(), &self.keys)
    }

    /// Writes until the keys are as they should be, and keeps `stored` current.
    async fn publish(
        &self,
        session: &Session,
        wanted: &Record,
        stored: &mut Stored,
    ) -> Result<Published> {
        let lease = session.id();
        loop {
            let mut record = wanted.clone();
            if let Some(drain) = &stored.drain {
                record.set_state(State::Drained, &String::from_utf8_lossy(&drain.value));
            }
            let is_replaced = (stored.listing.iter().chain(&stored.record))
                .any(|entry| entry.lease != lease.0 && !self.may_take(session, entry, wanted));
            let listing = (!is_replaced && record.state == State::Up).then(|| record.endpoint());
            let json = (!is_replaced).then(|| record.to_json());
            let mut writes = Vec::new();
            for (key, entry, value) in [
                (&self.keys.record, &stored.record, json),
                (&self.keys.listing, &stored.listing, listing),
            ] {
                match (entry, value) {
                    (Some(entry), Some(value))
                        if entry.lease == lease.0 && entry.value == value => {}
                    (_, Some(value)) => writes.push(Operation::put_leased(key, value, lease)),
                    (Some(entry), None) if entry.lease == lease.0 || !is_replaced => {
                        writes.push(Operation::delete(KeyRange::Key(key.clone())));
                    }
                    (_, None) => {}
                }
            }
            if writes.is_empty() {
                return Ok(Published {
                    session: session.clone(),
                    record,
                    is_replaced,
                });
            }
            let operations = writes.into_iter().chain(self.keys.reads());
            let txn = operations.fold(stored.if_unchanged(&self.keys), Txn::then);
            let txn = self.keys.reads().fold(txn, Txn::otherwise);
            let reply = self.client.write_repeatably(Method::Txn, &txn.0).await;
            *stored = Stored::in_reply(reply.map_err(Error::in_session)?, &self.keys);
        }
    }

    /// A process that starts replaces any instance with its id. Later it takes only what it had
    /// itself, or two processes with one id would overwrite each other without end.
    fn may_take(&self, session: &Session, theirs: &KeyValue, wanted: &Record) -> bool {
        // A restore leaves the keys under a lease that nobody renews.
        let is_restored = self
            .owned
            .borrow()
            .iter()
            .any(|owned| owned.cluster != session.lease().cluster());
        self.settled_under
            .is_none_or(|former| former.0 == theirs.lease)
            || is_restored
                && self.settled_under != Some(session.id())
                && !session.lease().is_sibling_of(LeaseId(theirs.lease))
                && Record::parse(&theirs.value)
                    .is_ok_and(|theirs| theirs.endpoint() == wanted.endpoint())
    }
}
