//! Keeping an instance listed, and knowing when it is not.

use std::time::Duration;

use bytes::Bytes;
use tidewater_wire::{Method, pb};
use tokio::sync::watch;

use crate::{
    Client, Condition, Error, Fence, KeyRange, Operation, Result, Revision, Session, SessionState,
    Txn, client::revision_of, service::prefix_of, task::Task, tenure::Tenure, txn::entries_read,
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
enum Entry {
    Ours(Tenure),
    /// As of this revision.
    Theirs(Revision),
}

struct Announcer {
    client: Client,
    key: Bytes,
    value: Bytes,
    ttl: Duration,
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
        let announcer = Announcer {
            client: self.clone(),
            key: Bytes::from(prefix_of(service)? + id),
            value: Bytes::copy_from_slice(value.as_ref()),
            ttl,
        };
        let first = self.session(ttl).await?;
        let listed = announcer.announce(self, &first, Txn::new()).await?;
        let (sessions, session) = watch::channel(Ok(first.clone()));
        let (entries, entry) = watch::channel(Ok(listed.clone()));
        Ok(Registration {
            key: announcer.key.clone(),
            session,
            entry,
            task: Task::spawn(async move {
                let Err(error) = announcer.keep(first, listed, &sessions, &entries).await;
                tracing::error!(key = ?announcer.key, %error, "cannot register again");
                sessions.send_modify(|session| *session = Err(error.clone()));
                entries.send_modify(|entry| *entry = Err(error));
            }),
        })
    }
}

impl Announcer {
    /// Puts the key if the conditions of `txn` hold. Safe to repeat: it fails once the lease has
    /// ended, and the outcome is read from the key.
    async fn announce(&self, client: &Client, session: &Session, txn: Txn) -> Result<Entry> {
        let before = session.lease().renewal().ok_or(Error::SessionLost)?;
        let get = Operation::get(self.range());
        let txn = txn
            .then(Operation::put_leased(&self.key, &self.value, session.id()))
            .then(get.clone())
            .otherwise(get);
        let reply: Result<pb::TxnResponse> = client.read(Method::Txn, &txn.0).await;
        let reply = reply.map_err(Error::in_session)?;
        let seen = revision_of(reply.header);
        let mut entries = entries_read(reply).into_iter();
        let Some(ours) = entries.find(|entry| entry.lease == session.id().0) else {
            return Ok(Entry::Theirs(seen));
        };
        let fence = Fence {
            key: self.key.clone(),
            token: Revision(ours.create_revision),
        };
        let tenure = Tenure::begin(session.lease(), fence, before, seen);
        Ok(Entry::Ours(tenure))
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
                        session = self.client.wait_for_session(self.ttl).await?;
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
    pub async fn deregister(mut self) -> Result<()> {
        self.task.abort();
        // The channel closes with the task, which until then could take another session.
        while self.session.changed().await.is_ok() {}
        self.session()?.close().await
    }
}
