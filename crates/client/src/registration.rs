//! Keeping an instance listed, and knowing when it is not.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tidewater_wire::{Method, pb};
use tokio::sync::watch;

use crate::{
    Client, Condition, Error, Fence, KeyRange, KeyValue, Operation, Result, Revision, Session,
    SessionState, Txn, client::revision_of, lease::Renewal, service::prefix_of, session::Sessions,
    task::Task, tenure::Tenure, txn::entries_read,
};

/// Keeps an instance listed: it registers again if its session is lost or its key is removed.
/// Dropping it removes the instance in the background.
#[derive(Debug)]
#[must_use = "dropping a registration ends it"]
pub struct Registration {
    key: Bytes,
    /// The latest session, or why there will be no other.
    session: watch::Receiver<Result<Session>>,
    entry: watch::Receiver<Result<Entry>>,
    task: Task<()>,
}

/// Whether those who discover the service see this instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegistrationState {
    /// They do.
    Listed,
    /// The cluster is out of reach, so the instance may soon be dropped, or have been.
    InDoubt,
    /// Its key or its session is gone. It is registering again, unless the cluster has rejected it.
    Unlisted,
    /// Another process has registered the same id. This one returns when that one leaves.
    Replaced,
}

/// Who has the instance's key.
#[derive(Clone, Debug)]
pub(crate) enum Entry {
    Ours(Tenure),
    /// As of this revision.
    Theirs(Revision),
}

pub(crate) struct Announcer {
    pub client: Client,
    pub sessions: Arc<Sessions>,
    pub key: Bytes,
    pub value: Bytes,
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
        };
        let listed = announcer.announce(self, &first, Txn::new()).await?;
        Ok(Registration::keep(announcer, first, listed))
    }
}

impl Announcer {
    /// Puts the key if the conditions of `txn` hold. Safe to repeat: it fails once the lease has
    /// ended, and the outcome is read from the key.
    ///
    /// It replaces only what is older than the session. Otherwise an attempt that lands late would
    /// undo a replacement of this instance.
    pub fn put(&self, session: &Session, txn: Txn) -> Txn {
        let get = Operation::get(self.range());
        let granted_at = session.lease().granted_at;
        txn.when(Condition::not_put_since(&self.key, granted_at))
            .then(Operation::put_leased(&self.key, &self.value, session.id()))
            .then(get.clone())
            .otherwise(get)
    }

    async fn announce(&self, client: &Client, session: &Session, txn: Txn) -> Result<Entry> {
        let before = session.lease().renewal().ok_or(Error::SessionLost)?;
        let reply: Result<pb::TxnResponse> = client
            .write_repeatably(Method::Txn, &self.put(session, txn).0)
            .await;
        let reply = reply.map_err(Error::in_session)?;
        Ok(self.entry(
            session,
            before,
            revision_of(reply.header),
            entries_read(reply),
        ))
    }

    /// The outcome of a [`Self::put`] that was sent after the renewal `before`.
    pub fn entry(
        &self,
        session: &Session,
        before: Renewal,
        seen: Revision,
        found: Vec<KeyValue>,
    ) -> Entry {
        let Some(ours) = found.iter().find(|entry| entry.lease == session.id().0) else {
            return Entry::Theirs(seen);
        };
        let fence = Fence {
            key: self.key.clone(),
            token: Revision(ours.create_revision),
        };
        Entry::Ours(Tenure::begin(session.lease(), fence, before, seen))
    }

    /// Takes the key only if it is free, or two processes with one id would fight without end.
    ///
    /// A restore leaves the instance's own key under a lease that nobody renews. So a new session
    /// also takes a key that has its value, which changes nothing for those who discover it.
    async fn announce_again(
        &self,
        client: &Client,
        session: &Session,
        is_new: bool,
    ) -> Result<Entry> {
        if is_new {
            let if_same = Txn::new().when(Condition::holds(&self.key, &self.value));
            if let ours @ Entry::Ours(_) = self.announce(client, session, if_same).await? {
                return Ok(ours);
            }
        }
        let if_free = Txn::new().when(Condition::absent(&self.key));
        self.announce(client, session, if_free).await
    }

    /// Gives up only if the cluster rejects the instance.
    async fn keep(
        &self,
        mut session: Session,
        mut entry: Entry,
        sessions: &watch::Sender<Result<Session>>,
        entries: &watch::Sender<Result<Entry>>,
    ) -> Result<std::convert::Infallible> {
        let client = self.client.patient();
        loop {
            match &entry {
                Entry::Ours(tenure) => tenure.gone().await,
                Entry::Theirs(seen) => {
                    tracing::warn!(key = ?self.key, "another process has registered this id");
                    tokio::select! {
                        deleted = client.perhaps_deleted(self.key.clone(), *seen) => deleted?,
                        () = session.lost() => {}
                    }
                }
            }
            let former = session.id();
            entry = loop {
                match self
                    .announce_again(&client, &session, session.id() != former)
                    .await
                {
                    Err(Error::SessionLost) => {
                        session = self.sessions.after(&session).await?;
                    }
                    outcome => break outcome?,
                }
            };
            if let Entry::Ours(_) = entry {
                tracing::info!(key = ?self.key, "registered again");
            }
            if session.id() != former {
                sessions.send_modify(|shown| *shown = Ok(session.clone()));
            }
            entries.send_modify(|shown| *shown = Ok(entry.clone()));
        }
    }

    fn range(&self) -> KeyRange {
        KeyRange::Key(self.key.clone())
    }
}

impl Entry {
    fn state(&self) -> RegistrationState {
        match self {
            Self::Ours(tenure) => tenure.state().into(),
            Self::Theirs(_) => RegistrationState::Replaced,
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
            session,
            entry,
            task: Task::spawn(async move {
                let Err(error) = announcer.keep(first, listed, &sessions, &entries).await;
                // Sessions run out only when their instance has left.
                if error != Error::SessionLost {
                    tracing::error!(key = ?announcer.key, %error, "cannot register again");
                }
                sessions.send_modify(|session| *session = Err(error.clone()));
                entries.send_modify(|entry| *entry = Err(error));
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
    /// It fails if the cluster has rejected the instance, which is final.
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
                Entry::Theirs(_) if known != entry.state() => return Ok(entry.state()),
                Entry::Theirs(_) => _ = entries.changed().await,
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

    /// Removes the instance, and waits until that is done.
    pub async fn deregister(self) -> Result<()> {
        self.stop().await;
        self.session()?.close().await
    }
}
