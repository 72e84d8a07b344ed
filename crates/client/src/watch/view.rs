//! A local copy of a range, which knows how old it is.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;

use crate::{
    KeyRange, KeyValue, Revision,
    client::calls::Client,
    error::Result,
    watch::{
        board::Reader,
        mirror::{Entries, Mirror, Update, apply},
    },
};

/// The keys of a range as they were at one revision, brought forward by [`View::changed`] or
/// [`View::updated`].
///
/// It lists the range and then watches it. If it falls behind compaction, it fetches the keys and
/// the values that have changed. If it finds that the cluster has been replaced, it lists it again.
pub struct View {
    range: KeyRange,
    entries: Entries,
    source: Source,
    stale_after: Duration,
    /// What [`Self::is_stale`] was when [`Self::updated`] last returned.
    reported_stale: bool,
    logged_stale: bool,
}

/// The keys that one step of a view changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangedKeys {
    /// These keys were put or deleted. There may be none, and a key may be repeated.
    Only(Vec<Bytes>),
    /// Any key may have changed, as when the range was listed again.
    Any,
}

impl ChangedKeys {
    fn any_if(changed: bool) -> Self {
        if changed {
            Self::Any
        } else {
            Self::Only(Vec::new())
        }
    }
}

enum Source {
    Own(Box<Mirror>),
    /// One of an instance's views, which a task keeps current.
    Shared(Reader),
}

impl Client {
    /// Reads a range, and keeps following it.
    pub async fn view(&self, range: KeyRange) -> Result<View> {
        let ranges = std::slice::from_ref(&range);
        let (mirror, mut copies) = Mirror::start(self, ranges, || {}).await?;
        let source = Source::Own(Box::new(mirror));
        Ok(View::new(self, range, copies.remove(0), source))
    }
}

impl View {
    fn new(client: &Client, range: KeyRange, entries: Entries, source: Source) -> Self {
        Self {
            range,
            entries,
            source,
            stale_after: client.stale_after,
            reported_stale: false,
            logged_stale: false,
        }
    }

    pub(crate) fn shared(
        client: &Client,
        range: KeyRange,
        entries: Entries,
        reader: Reader,
    ) -> Self {
        let mut view = Self::new(client, range, entries, Source::Shared(reader));
        view.reported_stale = view.is_stale();
        view
    }

    /// The keys, in order.
    pub fn entries(&self) -> &BTreeMap<Bytes, KeyValue> {
        &self.entries
    }

    /// The revision that [`Self::entries`] shows.
    pub fn revision(&self) -> Revision {
        match &self.source {
            Source::Own(mirror) => mirror.revision(0),
            Source::Shared(reader) => reader.mark.revision,
        }
    }

    /// [`Self::entries`] shows every change that was committed more than this long ago.
    /// It grows while the cluster is out of reach, and while nobody waits on the view.
    pub fn age(&self) -> Duration {
        match &self.source {
            Source::Own(mirror) => mirror.confirmed().elapsed(),
            Source::Shared(reader) => reader.mark.currency.age(),
        }
    }

    /// Whether [`Self::age`] has passed the limit: 10 s, or [`Client::with_stale_after`]. A view that
    /// was loaded from a file is stale at any age.
    pub fn is_stale(&self) -> bool {
        let is_from_file = matches!(&self.source,
            Source::Shared(reader) if reader.mark.currency.is_from_file());
        is_from_file || self.age() >= self.stale_after
    }

    /// Waits until the keys have changed, through any outage. Cancelling the wait loses nothing.
    pub async fn changed(&mut self) -> Result<()> {
        while !self.step().await? {}
        Ok(())
    }

    /// Waits as [`Self::changed`] does, but also returns when the view turns stale or fresh.
    pub async fn updated(&mut self) -> Result<()> {
        let mut changed = false;
        while !self.has_turned() && !changed {
            changed = self.step().await?;
        }
        Ok(())
    }

    /// Whether the view has turned stale or fresh since this was last asked.
    pub(crate) fn has_turned(&mut self) -> bool {
        let is_stale = self.is_stale();
        std::mem::replace(&mut self.reported_stale, is_stale) != is_stale
    }

    /// Waits for one thing to happen, and says whether it changed the keys.
    pub(crate) async fn step(&mut self) -> Result<bool> {
        Ok(self.advance().await? != ChangedKeys::Only(Vec::new()))
    }

    /// Waits for one thing to happen, such as a change or a confirmation of [`Self::age`], and says
    /// which keys it changed. This keeps an index of a large range current without reading every
    /// key again. A view from [`Client::join`] names no keys. Cancelling the wait loses nothing.
    pub async fn advance(&mut self) -> Result<ChangedKeys> {
        let confirmed = match &self.source {
            Source::Own(mirror) => mirror.confirmed(),
            Source::Shared(reader) => reader.mark.currency.since,
        };
        let (limit, may_turn_stale) = (self.stale_after, !self.logged_stale);
        let changed = tokio::select! {
            changed = self.work() => changed,
            () = confirmed.sleep_for(limit), if may_turn_stale => Ok(ChangedKeys::Only(Vec::new())),
        };
        self.log_staleness();
        changed
    }

    async fn work(&mut self) -> Result<ChangedKeys> {
        let Self {
            entries, source, ..
        } = self;
        let update = match source {
            Source::Own(mirror) => mirror.step(|| vec![entries.clone()]).await?,
            Source::Shared(reader) => return reader.step(entries).await.map(ChangedKeys::any_if),
        };
        Ok(match update {
            Update::Nothing => ChangedKeys::Only(Vec::new()),
            Update::Apply(_, events) => {
                let keys = events.iter().filter_map(|event| apply(entries, event));
                ChangedKeys::Only(keys.collect())
            }
            Update::Replace(mut copies) => {
                ChangedKeys::any_if(std::mem::replace(entries, copies.remove(0)) != *entries)
            }
        })
    }

    fn log_staleness(&mut self) {
        let is_stale = self.is_stale();
        match (
            std::mem::replace(&mut self.logged_stale, is_stale),
            is_stale,
        ) {
            (false, true) => {
                tracing::warn!(range = ?self.range, age = ?self.age(), "the view is stale");
            }
            (true, false) => tracing::info!(range = ?self.range, "the view is fresh again"),
            _ => {}
        }
    }
}
