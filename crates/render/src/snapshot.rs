//! The store at one revision, read on demand.

use std::sync::Arc;

use tidewater_client::{Client, Error, KeyRange, Result, Revision};
use tidewater_resolver::Entries;

/// Each range takes a read for every rendering, and a watch.
const MAX_RANGES: usize = 1000;

pub struct Snapshot {
    pub client: Client,
    /// The first read sets it, unless it was given.
    pub revision: Option<Revision>,
    /// The id of the cluster that was read, or zero before the first read.
    pub cluster: u64,
    /// The key or prefix that was asked for last, for error messages.
    pub last_asked: String,
    read: Vec<(KeyRange, Arc<Entries>)>,
}

impl Snapshot {
    pub fn new(client: &Client, revision: Option<Revision>) -> Self {
        Self {
            client: client.clone(),
            revision,
            cluster: 0,
            last_asked: String::new(),
            read: Vec::new(),
        }
    }

    pub fn ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.read.iter().map(|(range, _)| range)
    }

    pub async fn key(&mut self, key: &str) -> Result<Arc<Entries>> {
        key.clone_into(&mut self.last_asked);
        self.read(KeyRange::Key(key.to_owned().into())).await
    }

    pub async fn prefix(&mut self, prefix: &str) -> Result<Arc<Entries>> {
        prefix.clone_into(&mut self.last_asked);
        self.read(KeyRange::prefix(prefix.to_owned().into())).await
    }

    async fn read(&mut self, range: KeyRange) -> Result<Arc<Entries>> {
        if let Some((_, entries)) = self.read.iter().find(|(known, _)| *known == range) {
            return Ok(Arc::clone(entries));
        }
        if self.read.len() == MAX_RANGES {
            return Err(Error::Invalid(format!(
                "the templates read more than {MAX_RANGES} keys and prefixes; read many at once with keys() or services()"
            )));
        }
        let (mut scan, mut entries) = (
            self.client.scan(range.clone(), self.revision),
            Entries::new(),
        );
        while let Some(page) = scan.next_page().await? {
            self.revision = Some(page.revision);
            entries.extend(page.entries.into_iter().map(|it| (it.key.clone(), it)));
        }
        if ![0, scan.cluster()].contains(&self.cluster) {
            return Err(Error::Replaced);
        }
        self.cluster = scan.cluster();
        let entries = Arc::new(entries);
        self.read.push((range, Arc::clone(&entries)));
        Ok(entries)
    }
}
