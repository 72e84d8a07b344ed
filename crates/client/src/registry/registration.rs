//! Keeping an instance listed, and knowing when it is not.

use std::{
    future::pending,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use tidewater_wire::{Method, pb};
use tokio::sync::watch;

use crate::{
    KeyRange, KeyValue, LeaseId, Revision,
    client::calls::{Attempts, Client, Repeat, revision_of},
    error::{Error, Result},
    kv::batches::Batches,
    registry::{
        keys::prefix_of,
        restored::{Owned, delete_restored, rule_out_restore},
    },
    routing::retry::Rejections,
    session::{
        fence::Fence,
        handle::{Session, Sessions},
        lease::{Lease, Renewal},
        roll::Ownership,
        state::SessionState,
        tenure::Tenure,
    },
    strays::{Strays, Trail},
    task::Task,
    txn::{Condition, Operation, Txn, entries_in, entries_read},
};

/// Keeps an instance listed: it registers again if its session is lost or its key is removed.
/// Dropping it removes the instance in the background.
#[derive(Debug)]
#[must_use = "dropping a registration ends it"]
pub struct Registration {
    key: Bytes,
    value: Bytes,
    sessions: Arc<Sessions>,
    /// The latest session that it was registered under, or why the cluster rejects it.
    session: watch::Receiver<Result<Session>>,
    entry: watch::Receiver<Result<Entry>>,
    trail: Arc<Mutex<Trail>>,
    task: Task<()>,
}

/// Whether those who discover the service see this instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegistrationState {
    /// They do.
    Listed,
    /// The cluster is out of reach, so the instance may soon be dropped, or have been.
    InDoubt,
    /// Its key or its session is gone, and it is registering again. Or it is drained.
    Unlisted,
    /// Another process has registered the same id. This one returns when that one leaves.
    Replaced,
}

/// Who has the instance's key.
#[derive(Clone, Debug)]
pub(crate) enum Entry {
    Ours(Tenure),
    /// As of this revision.
    Theirs(Ownership, Revision),
    /// Nobody may have the key while this drain exists, as it did at this revision.
    Drained(Ownership, Revision),
}

pub(crate) struct Announcer {
    pub client: Client,
    pub sessions: Arc<Sessions>,
    pub key: Bytes,
    pub value: Bytes,
    /// The key is not put while this other key exists.
    pub drain: Option<Bytes>,
    /// The key is not put again while another process has this other key.
    pub record: Option<Bytes>,
    pub trail: Arc<Mutex<Trail>>,
    /// At most so many unanswered joins of this instance may yet put the key under a lease of their own.
    pub ghosts: AtomicU32,
}

impl Client {
    /// Lists an instance of `service`, replacing any with the same `id`.
    /// If the process dies, the instance disappears after `ttl`.
    pub async fn register(
        &self,
        service: &str,
        id: &str,
        value: impl AsRef<[u8]>,
        ttl: Duration,
    ) -> Result<Registration> {
        let key = Bytes::from(prefix_of(service)? + id);
        let first = self.session(ttl).await?;
        let announcer = Announcer {
            client: self.clone(),
            sessions: Sessions::new(self, ttl, Some(first.clone())),
            key,
            value: Bytes::copy_from_slice(value.as_ref()),
            drain: None,
            record: None,
            trail: Arc::default(),
            ghosts: AtomicU32::new(0),
        };
        let before = first.lease().renewal().ok_or(Error::SessionLost)?;
        let put = announcer.put(&first, first.lease().granted_at, Txn::new());
        let mut batches = Batches::new(self, [Operation::txn(put)]);
        let replies = batches.finish().await;
        let (seen, reply) = replies
            .map_err(|error| batches.attempts.doubt(error).in_session())?
            .remove(0);
        let entry = announcer.entry(&first, before, seen, entries_in(reply));
        let listed = announcer
            .prevail(self, &first, entry, &batches.attempts)
            .await?;
        Ok(Registration::keep(announcer, first, listed))
    }
}

impl Announcer {
    /// Puts the key if the conditions of `txn` hold. Safe to repeat: it fails once the lease has
    /// ended, and the outcome is read from the key.
    ///
    /// It replaces only what was there by revision `known`. Otherwise an attempt that lands late would
    /// undo a replacement of this instance.
    pub fn put(&self, session: &Session, known: Revision, txn: Txn) -> Txn {
        let pair = (&self.key, &self.value);
        put_unless_newer(pair, self.drain.as_ref(), session.id(), known, txn)
    }

    /// Takes the key, once, from whoever put it while this instance was starting. That one came
    /// first, unless an earlier attempt of the start was applied.
    pub async fn prevail(
        &self,
        client: &Client,
        session: &Session,
        first: Entry,
        attempts: &Attempts,
    ) -> Result<Entry> {
        if attempts.any_unanswered {
            self.note_unanswered(session);
        }
        match first {
            Entry::Theirs(_, seen) if !attempts.any_unanswered => {
                self.announce(client, session, seen, Txn::new()).await
            }
            first => Ok(first),
        }
    }

    async fn announce(
        &self,
        client: &Client,
        session: &Session,
        known: Revision,
        txn: Txn,
    ) -> Result<Entry> {
        let before = session.lease().renewal().ok_or(Error::SessionLost)?;
        let (put, mut attempts) = (self.put(session, known, txn).0, Attempts::new());
        // The call may be dropped in flight.
        let earlier = self.note_unanswered(session);
        let reply = client.call(Method::Txn, &put, Repeat::Freely, pending(), &mut attempts);
        let entry = reply.await.map(|reply: pb::TxnResponse| {
            self.entry(
                session,
                before,
                revision_of(reply.header),
                entries_read(reply),
            )
        });
        if !attempts.any_unanswered {
            self.trail.lock().unwrap().unanswered = earlier;
        }
        entry.map_err(|error| attempts.doubt(error).in_session())
    }

    /// Returns what was noted before.
    fn note_unanswered(&self, session: &Session) -> Option<(LeaseId, Bytes)> {
        let put = (session.id(), self.value.clone());
        self.trail.lock().unwrap().unanswered.replace(put)
    }

    /// The outcome of a [`Self::put`] that was sent after the renewal `before`.
    pub fn entry(
        &self,
        session: &Session,
        before: Renewal,
        seen: Revision,
        found: Vec<KeyValue>,
    ) -> Entry {
        self.trail.lock().unwrap().seen = seen;
        let Some(ours) = found.iter().find(|entry| entry.lease == session.id().0) else {
            if let Some(drain) = found
                .iter()
                .find(|entry| self.drain.as_ref() == Some(&entry.key))
            {
                return Entry::Drained(Ownership::of(drain), seen);
            }
            let theirs = KeyValue {
                key: self.key.clone(),
                ..found.into_iter().next().unwrap_or_default()
            };
            return Entry::Theirs(Ownership::of(&theirs), seen);
        };
        let fence = Fence {
            key: self.key.clone(),
            token: Revision(ours.create_revision),
        };
        Entry::Ours(Tenure::begin(session.lease(), fence, before, seen))
    }

    /// Takes the key only if it is free, or two processes with one id would fight without end.
    ///
    /// A new session also takes the key from the `former` lease. A restore leaves it under yet
    /// another, which nobody renews, so then it goes by the value, unless the key has been put since.
    async fn announce_again(
        &self,
        client: &Client,
        session: &Session,
        former: &Lease,
        was_replaced: bool,
    ) -> Result<Entry> {
        let lease = session.lease();
        let announce = |condition| {
            self.announce(
                client,
                session,
                lease.granted_at,
                Txn::new().when(condition),
            )
        };
        while self.ghosts.load(Relaxed) > 0
            && let Some(entry) = client.get(&self.key).await?
            && entry.value == self.value
            && ![lease.id.0, former.id.0].contains(&entry.lease)
        {
            // Only so often, or two processes with one id would fight without end.
            self.ghosts.fetch_sub(1, Relaxed);
            let seen = Revision(entry.mod_revision);
            match self.announce(client, session, seen, Txn::new()).await? {
                // Another attempt may have landed meanwhile, and no later change need follow.
                Entry::Theirs(..) => {}
                entry => return Ok(entry),
            }
        }
        let is_restored = lease.cluster() != former.cluster() && !was_replaced;
        let is_inherited =
            |entry: &KeyValue| is_restored && !lease.is_sibling_of(LeaseId(entry.lease));
        if lease.id != former.id {
            let mut is_own = Condition::leased_to(&self.key, former.id);
            if is_restored
                && let Some(entry) = client.get(&self.key).await?
                && entry.value == self.value
                && is_inherited(&entry)
            {
                is_own = Condition::modified_at(&self.key, Revision(entry.mod_revision));
            }
            if let ours @ Entry::Ours(_) = announce(is_own).await? {
                return Ok(ours);
            }
        }
        if let Some(record) = self.record.clone() {
            let reply = client
                .txn(Txn::new().then(Operation::get(KeyRange::Key(record))))
                .await?;
            let seen = revision_of(reply.header);
            if let Some(record) = entries_read(reply).first()
                && ![lease.id.0, former.id.0].contains(&record.lease)
                && !is_inherited(record)
            {
                // A session that is lost could not wait for that one to leave.
                lease.renewal().ok_or(Error::SessionLost)?;
                return Ok(Entry::Theirs(Ownership::of(record), seen));
            }
        }
        announce(Condition::absent(&self.key)).await
    }

    /// Returns only when there are no more sessions, because the instance has left.
    async fn keep(
        &self,
        mut session: Session,
        mut entry: Entry,
        sessions: &watch::Sender<Result<Session>>,
        entries: &watch::Sender<Result<Entry>>,
    ) {
        let mut refused_watches = Rejections::default();
        loop {
            match &entry {
                Entry::Ours(tenure) => tenure.gone().await,
                Entry::Theirs(theirs, seen) | Entry::Drained(theirs, seen) => {
                    if let Entry::Drained(..) = entry {
                        tracing::info!(key = ?self.key, "the instance is drained");
                    } else {
                        tracing::warn!(key = ?self.key, "another process has registered this id");
                    }
                    tokio::select! {
                        ended = session.lease().perhaps_ended(theirs, *seen) => {
                            if let Err(error) = ended {
                                tracing::warn!(key = ?self.key, %error, "cannot follow the key");
                                refused_watches.pause().await;
                            }
                        }
                        () = session.lost() => {}
                    }
                }
            }
            let (former, mut rejections) = (session.lease().clone(), Rejections::default());
            let was_replaced = matches!(entry, Entry::Theirs(..));
            entry = loop {
                let error = match self
                    .announce_in_any(&mut session, &former, was_replaced)
                    .await
                {
                    Ok(entry) => break entry,
                    Err(Error::SessionLost) => return,
                    Err(error) => error,
                };
                tracing::error!(key = ?self.key, %error, "cannot register again");
                if !error.is_passing() {
                    show_failure(error, sessions, entries);
                }
                rejections.pause().await;
            };
            if let Entry::Ours(_) = entry {
                tracing::info!(key = ?self.key, "registered again");
            }
            if session.id() != former.id || sessions.borrow().is_err() {
                sessions.send_modify(|shown| *shown = Ok(session.clone()));
            }
            entries.send_modify(|shown| *shown = Ok(entry.clone()));
        }
    }

    /// Announces again under `session`, or under its successor if it is lost.
    async fn announce_in_any(
        &self,
        session: &mut Session,
        former: &Lease,
        was_replaced: bool,
    ) -> Result<Entry> {
        let client = self.client.patient();
        loop {
            let attempt = async {
                let entry = self
                    .announce_again(&client, session, former, was_replaced)
                    .await?;
                if matches!(entry, Entry::Theirs(..)) && !was_replaced {
                    rule_out_restore(&client, &self.key, session.lease()).await?;
                }
                Ok(entry)
            };
            match attempt.await {
                Err(Error::SessionLost) => *session = self.sessions.after(session).await?,
                outcome => return outcome,
            }
        }
    }
}

/// As [`Announcer::put`], for a lease that may be still to come.
pub(crate) fn put_unless_newer(
    (key, value): (&Bytes, &Bytes),
    drain: Option<&Bytes>,
    lease: LeaseId,
    known: Revision,
    txn: Txn,
) -> Txn {
    let get = Operation::get(KeyRange::Key(key.clone()));
    let txn = match drain {
        Some(drain) => txn
            .when(Condition::absent(drain))
            .otherwise(Operation::get(KeyRange::Key(drain.clone()))),
        None => txn,
    };
    txn.when(Condition::not_put_since(key, known))
        .then(Operation::put_leased(key, value, lease))
        .then(get.clone())
        .otherwise(get)
}

fn show_failure(
    error: Error,
    sessions: &watch::Sender<Result<Session>>,
    entries: &watch::Sender<Result<Entry>>,
) {
    sessions.send_modify(|session| *session = Err(error.clone()));
    entries.send_modify(|entry| *entry = Err(error));
}

impl Entry {
    fn state(&self) -> RegistrationState {
        match self {
            Self::Ours(tenure) => tenure.state().into(),
            Self::Theirs(..) => RegistrationState::Replaced,
            Self::Drained(..) => RegistrationState::Unlisted,
        }
    }
}

impl From<SessionState> for RegistrationState {
    fn from(state: SessionState) -> Self {
        match state {
            SessionState::Alive => Self::Listed,
            SessionState::InDoubt => Self::InDoubt,
            SessionState::Lost => Self::Unlisted,
        }
    }
}

impl Registration {
    pub(crate) fn keep(announcer: Announcer, first: Session, listed: Entry) -> Self {
        let (sessions, session) = watch::channel(Ok(first.clone()));
        let (entries, entry) = watch::channel(Ok(listed.clone()));
        Self {
            key: announcer.key.clone(),
            value: announcer.value.clone(),
            sessions: announcer.sessions.clone(),
            session,
            entry,
            trail: announcer.trail.clone(),
            task: Task::spawn(async move {
                announcer.keep(first, listed, &sessions, &entries).await;
                show_failure(Error::SessionLost, &sessions, &entries);
            }),
        }
    }

    /// Stops following the key, and waits until nothing will put it again.
    pub(crate) async fn stop(&self) {
        self.task.abort();
        // The channel closes with the task, which until then could take another session.
        let mut session = self.session.clone();
        while session.changed().await.is_ok() {}
        if let Ok(Entry::Ours(tenure)) = &*self.entry.borrow() {
            tenure.stop();
        }
    }

    /// Has the key swept away. Returns it, with a revision by which it had been created.
    pub(crate) fn abandon(&self, strays: &Strays) -> (Bytes, Revision) {
        strays.add_registered(self.key.clone(), self.trail.clone());
        (self.key.clone(), self.trail.lock().unwrap().seen)
    }

    pub(crate) fn last_owned(&self) -> Option<Owned> {
        let session = self.session().ok()?;
        matches!(*self.entry.borrow(), Ok(Entry::Ours(_))).then(|| Owned {
            key: self.key.clone(),
            value: self.value.clone(),
            cluster: session.lease().cluster(),
            lease: session.id(),
        })
    }

    /// The instance's key.
    pub fn key(&self) -> &Bytes {
        &self.key
    }

    /// The state now.
    pub fn state(&self) -> RegistrationState {
        let entry = self.entry.borrow();
        entry
            .as_ref()
            .map_or(RegistrationState::Unlisted, Entry::state)
    }

    /// Waits until the state is no longer `known`, and returns it.
    /// It fails while the cluster rejects the instance, unless that is for a limit or for space.
    /// The instance keeps trying either way.
    pub async fn changed_from(&self, known: RegistrationState) -> Result<RegistrationState> {
        let mut entries = self.entry.clone();
        loop {
            let entry = entries.borrow_and_update().clone()?;
            match &entry {
                Entry::Ours(tenure) => match tenure.state() {
                    state if known != state.into() => return Ok(state.into()),
                    state => tokio::select! {
                        _ = tenure.changed_from(state) => {}
                        _ = entries.changed() => {}
                    },
                },
                _ if known != entry.state() => return Ok(entry.state()),
                _ => _ = entries.changed().await,
            }
        }
    }

    /// The session that the instance is, or was last, registered under.
    pub fn session(&self) -> Result<Session> {
        self.session.borrow().clone()
    }

    /// Waits until the instance has registered again after losing its session.
    pub async fn renewed(&mut self) -> Result<Session> {
        // The channel closes only after an error, which `session` then returns.
        let _ = self.session.changed().await;
        self.session()
    }

    /// Removes the instance, and waits until that is done. Its session ends once no grant holds it.
    pub async fn deregister(self) -> Result<()> {
        self.stop().await;
        let Some(session) = self.sessions.latest() else {
            return Ok(());
        };
        let lease = session.lease();
        // The revocation waits for those, and the listing must not.
        if lease.has_grants() {
            let key = self.abandon(&lease.strays);
            let deleted = lease.strays.delete_now(&lease.client, vec![key]).await;
            lease.close();
            deleted?;
        } else {
            session.close().await?;
        }
        delete_restored(&lease.client, Vec::from_iter(self.last_owned())).await
    }
}

impl Drop for Registration {
    /// The program may have kept the session, which then outlives this.
    fn drop(&mut self) {
        if let Some(session) = self.sessions.latest() {
            self.abandon(&session.lease().strays);
        }
    }
}
