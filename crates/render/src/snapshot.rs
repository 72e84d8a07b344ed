//! The store at one revision, read on demand.

use std::sync::Arc;

use futures_util::future::join_all;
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

/// One range's keys, and where they came from.
struct Fetched {
    range: KeyRange,
    entries: Arc<Entries>,
    revision: Option<Revision>,
    cluster: u64,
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
        let fetched = self.fetch(KeyRange::Key(key.to_owned().into())).await;
        self.keep(key, fetched)
    }

    pub async fn prefix(&mut self, prefix: &str) -> Result<Arc<Entries>> {
        let fetched = self.fetch_prefix(prefix).await;
        self.keep(prefix, fetched)
    }

    /// Reads the prefixes side by side, once a first read has set the revision.
    pub async fn prefixes(&mut self, prefixes: &[String]) -> Result<Vec<Arc<Entries>>> {
        if let (None, Some(first)) = (self.revision, prefixes.first()) {
            self.prefix(first).await?;
        }
        let all = join_all(prefixes.iter().map(|prefix| self.fetch_prefix(prefix))).await;
        (prefixes.iter().zip(all))
            .map(|(prefix, fetched)| self.keep(prefix, fetched))
            .collect()
    }

    async fn fetch_prefix(&self, prefix: &str) -> Result<Fetched> {
        self.fetch(KeyRange::prefix(prefix.to_owned().into())).await
    }

    async fn fetch(&self, range: KeyRange) -> Result<Fetched> {
        let mut revision = self.revision;
        let (entries, cluster) = match self.read.iter().find(|(known, _)| *known == range) {
            Some((_, entries)) => (Arc::clone(entries), self.cluster),
            None => {
                let mut scan = self.client.scan(range.clone(), revision);
                let mut entries = Entries::new();
                while let Some(page) = scan.next_page().await? {
                    revision = Some(page.revision);
                    entries.extend(page.entries.into_iter().map(|it| (it.key.clone(), it)));
                }
                (Arc::new(entries), scan.cluster())
            }
        };
        Ok(Fetched {
            range,
            entries,
            revision,
            cluster,
        })
    }

    fn keep(&mut self, asked: &str, fetched: Result<Fetched>) -> Result<Arc<Entries>> {
        asked.clone_into(&mut self.last_asked);
        let Fetched {
            range,
            entries,
            revision,
            cluster,
        } = fetched?;
        if ![0, cluster].contains(&self.cluster) {
            return Err(Error::Replaced);
        }
        (self.revision, self.cluster) = (revision, cluster);
        if !self.ranges().any(|known| *known == range) {
            if self.read.len() == MAX_RANGES {
                return Err(Error::Invalid(format!(
                    "the templates read more than {MAX_RANGES} keys and prefixes; read many at once with keys() or services()"
                )));
            }
            self.read.push((range, Arc::clone(&entries)));
        }
        Ok(entries)
    }
}
