//! Service discovery. An instance is the leased key `/services/<service>/<id>`.

use std::time::Duration;

use bytes::Bytes;

use crate::{
    KeyRange, Revision, client::calls::Client, error::Result, registry::keys::prefix_of,
    watch::view::View,
};

/// A live view of a service's instances.
pub struct Service {
    view: View,
    prefix_len: usize,
}

/// One registered instance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instance {
    /// Its name within the service. A byte that is not UTF-8 is written as in `\xff`.
    pub id: String,
    /// What it announced, usually its address.
    pub value: Bytes,
}

impl Client {
    /// Reads a service's instances once, as [`Service::raw_instances`] gives them. It takes no watch.
    pub async fn raw_instances(&self, service: &str) -> Result<Vec<(Bytes, Bytes)>> {
        let prefix = prefix_of(service)?;
        let listing = self.list(KeyRange::prefix(prefix.clone().into())).await?;
        let entries = listing.entries.into_iter();
        Ok(Vec::from_iter(entries.map(|entry| {
            (entry.key.slice(prefix.len()..), entry.value)
        })))
    }

    /// Reads a service's instances, and keeps following them.
    pub async fn discover(&self, service: &str) -> Result<Service> {
        let prefix = prefix_of(service)?;
        let view = self.view(KeyRange::prefix(prefix.clone().into())).await?;
        Ok(Service::new(view, &prefix))
    }
}

impl Service {
    pub(crate) fn new(view: View, prefix: &str) -> Self {
        Self {
            view,
            prefix_len: prefix.len(),
        }
    }

    /// The instances as of [`Self::revision`], ordered by id.
    pub fn instances(&self) -> Vec<Instance> {
        let instance = |(id, value): (Bytes, Bytes)| Instance {
            id: text_of(&id),
            value,
        };
        self.raw_instances().map(instance).collect()
    }

    /// The ids and values of [`Self::instances`], as they are stored.
    pub fn raw_instances(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        let entries = self.view.entries().values();
        entries.map(|entry| (entry.key.slice(self.prefix_len..), entry.value.clone()))
    }

    /// The revision that the view has reached.
    pub fn revision(&self) -> Revision {
        self.view.revision()
    }

    /// Waits until an instance comes, goes or changes, as [`View::changed`] does.
    pub async fn changed(&mut self) -> Result<()> {
        self.view.changed().await
    }

    /// Waits as [`Self::changed`] does, but also returns when the view turns stale or fresh.
    pub async fn updated(&mut self) -> Result<()> {
        self.view.updated().await
    }

    /// How old what it shows may be, as [`View::age`].
    pub fn age(&self) -> Duration {
        self.view.age()
    }

    /// Whether it may have missed changes for too long, as [`View::is_stale`].
    pub fn is_stale(&self) -> bool {
        self.view.is_stale()
    }
}

fn text_of(id: &[u8]) -> String {
    let mut text = String::with_capacity(id.len());
    for chunk in id.utf8_chunks() {
        text.push_str(chunk.valid());
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}
