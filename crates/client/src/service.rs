//! Service registration and discovery. An instance is the leased key `/services/<service>/<id>`.

use std::time::Duration;

use bytes::Bytes;
use tidewater_wire::{Method, pb};
use tokio::{sync::watch, task::JoinHandle};

use crate::{Client, Condition, Error, KeyRange, Operation, Result, Revision, Session, Txn, View};

const ROOT: &str = "/services/";

/// Keeps an instance listed. If its session is lost, it registers again under a new one.
/// Dropping it removes the instance in the background.
#[derive(Debug)]
#[must_use = "dropping a registration ends it"]
pub struct Registration {
    key: Bytes,
    /// The latest session, or why there will be no other.
    session: watch::Receiver<Result<Session>>,
    task: JoinHandle<()>,
}

/// A live view of a service's instances.
pub struct Service {
    view: View,
    prefix_len: usize,
}

/// One registered instance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instance {
    /// Its name within the service.
    pub id: String,
    /// What it announced, usually its address.
    pub value: Bytes,
}

impl Client {
    /// Lists an instance of `service`, replacing any with the same `id`.
    /// If the process dies, the instance disappears after `ttl`.
    pub async fn register(
        &self,
        service: &str,
        id: &str,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<Registration> {
        let key = Bytes::from(prefix_of(service)? + id);
        let value = value.into();
        let first = self.announce(&key, &value, ttl).await?;
        let (sessions, session) = watch::channel(Ok(first.clone()));
        let task = tokio::spawn({
            let (client, key) = (self.clone(), key.clone());
            async move {
                let mut latest = Ok(first);
                while let Ok(session) = &latest {
                    session.lost().await;
                    latest = client.announce_again(&key, &value, ttl).await;
                    sessions.send_modify(|shown| *shown = latest.clone());
                }
            }
        });
        Ok(Registration { key, session, task })
    }

    async fn announce(&self, key: &Bytes, value: &Bytes, ttl: Duration) -> Result<Session> {
        let session = self.session(ttl).await?;
        // Safe to repeat: the condition applies it once, and it fails once the lease has ended.
        let put = Txn::new()
            .when(Condition::leased_to(key.clone(), session.id()))
            .otherwise(Operation::put_leased(
                key.clone(),
                value.clone(),
                session.id(),
            ));
        let reply: Result<pb::TxnResponse> = self.read(Method::Txn, &put.0).await;
        reply.map_err(Error::in_session)?;
        Ok(session)
    }

    /// Gives up only if the cluster rejects the instance.
    async fn announce_again(&self, key: &Bytes, value: &Bytes, ttl: Duration) -> Result<Session> {
        loop {
            match self.announce(key, value, ttl).await {
                Err(Error::Unavailable(_) | Error::SessionLost) => {}
                outcome => return outcome,
            }
        }
    }

    /// Reads a service's instances, and keeps following them.
    pub async fn discover(&self, service: &str) -> Result<Service> {
        let prefix = prefix_of(service)?;
        Ok(Service {
            prefix_len: prefix.len(),
            view: self.view(KeyRange::prefix(prefix.into())).await?,
        })
    }
}

impl Registration {
    /// The instance's key.
    pub fn key(&self) -> &Bytes {
        &self.key
    }

    /// The session that the instance is, or was last, listed under.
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
        let _ = (&mut self.task).await;
        self.session()?.close().await
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Service {
    /// The instances as of [`Self::revision`], ordered by id.
    pub fn instances(&self) -> Vec<Instance> {
        let entries = self.view.entries().values();
        entries
            .map(|entry| Instance {
                id: String::from_utf8_lossy(&entry.key[self.prefix_len..]).into_owned(),
                value: entry.value.clone(),
            })
            .collect()
    }

    /// The revision that the view has reached.
    pub fn revision(&self) -> Revision {
        self.view.revision()
    }

    /// Waits until an instance comes, goes or changes, as [`View::changed`] does.
    pub async fn changed(&mut self) -> Result<()> {
        self.view.changed().await
    }
}

fn prefix_of(service: &str) -> Result<String> {
    // The instances of `a/b` would also show up as instances of `a`.
    if service.is_empty() || service.contains('/') {
        return Err(Error::Invalid(format!(
            "{service:?} is not a service name: it must not be empty or contain '/'"
        )));
    }
    Ok(format!("{ROOT}{service}/"))
}
