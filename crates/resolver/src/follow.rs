//! The task that follows one scope in the store, and publishes its snapshots.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::{BoxFuture, select_all};
use tidewater_client::{
    ChangedKeys, Client, Error, KeyRange, View,
    wire::{Code, errors},
};
use tokio::time::{sleep, sleep_until};

use crate::{
    directory::{Directory, Section, Snapshot, Unanswerable},
    leaders,
    list::{BadRecords, Entries, Lists},
    scope::{Kind, Scope},
    services::ServiceLists,
};

/// Changes are gathered for this long, so that a storm builds each list at most 50 times a second,
/// and a listing and a record that were written together usually show together.
const BATCH_TIME: Duration = Duration::from_millis(20);
const RETRY_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// Each try with a wrong password costs a node a password hash.
const RETRY_AFTER_REJECTION: Duration = Duration::from_secs(3);

static NO_ENTRIES: Entries = Entries::new();

/// Follows the scope at `index` in the directory, through any outage or refusal.
pub async fn follow(client: Client, directory: Arc<Directory>, index: usize, hold: Duration) {
    let (scope, saved) = directory
        .sections()
        .nth(index)
        .expect("the index is a scope's");
    let lists = Arc::unwrap_or_clone(saved)
        .map(|saved| saved.lists)
        .unwrap_or_default();
    let mut follower = Follower {
        scope,
        sources: scope
            .prefixes()
            .into_iter()
            .map(|prefix| Source::new(&client, prefix))
            .collect(),
        changed: ChangedKeys::Any,
        services: ServiceLists::new(&lists, hold, Instant::now()),
        lists,
        bad_records: BadRecords::new(),
    };
    loop {
        follower.step().await;
        let batch_end = tokio::time::Instant::now() + BATCH_TIME;
        loop {
            tokio::select! {
                biased;
                () = sleep_until(batch_end) => break,
                () = follower.step() => {}
            }
        }
        if let Some(section) = follower.section() {
            directory.publish(index, section);
        }
    }
}

struct Follower<'a> {
    scope: &'a Scope,
    /// One for each of [`Scope::prefixes`].
    sources: Vec<Source>,
    /// What has changed since `lists` was brought up to date.
    changed: ChangedKeys,
    services: ServiceLists,
    lists: Lists,
    bad_records: BadRecords,
}

impl Follower<'_> {
    async fn step(&mut self) {
        let steps = self
            .sources
            .iter_mut()
            .map(|source| Box::pin(source.step()));
        match (select_all(steps).await.0, &mut self.changed) {
            (ChangedKeys::Only(more), ChangedKeys::Only(keys)) => keys.extend(more),
            _ => self.changed = ChangedKeys::Any,
        }
    }

    /// What to publish, or `None` until every source has been read or denied.
    fn section(&mut self) -> Option<Section> {
        if self.sources[0].is_denied {
            self.services.clear();
            self.lists.clear();
            self.bad_records.clear();
            self.changed = ChangedKeys::Any;
            return Some(Err(Unanswerable::Denied));
        }
        if self
            .sources
            .iter()
            .any(|source| source.view.is_none() && !source.is_denied)
        {
            return None;
        }
        let now = Instant::now();
        let age = self
            .sources
            .iter()
            .flat_map(|source| &source.view)
            .map(View::age)
            .max()?;
        let changed = std::mem::replace(&mut self.changed, ChangedKeys::Only(Vec::new()));
        match self.scope.kind() {
            Kind::Service => {
                let views = [0, 1, 2].map(|index| self.sources[index].entries());
                self.services.update(views, changed, now, age);
                self.lists = self.services.lists().clone();
                self.bad_records = self.services.bad_records.clone();
            }
            Kind::Leader => leaders::update(
                self.scope,
                self.sources[0].entries(),
                changed,
                &mut self.lists,
                &mut self.bad_records,
            ),
        }
        Some(Ok(Snapshot {
            lists: self.lists.clone(),
            bad_records: self.bad_records.clone(),
            taken: now,
            age_when_taken: age,
            is_from_file: false,
        }))
    }
}

/// A view of one prefix, which is opened again whenever it fails.
struct Source {
    client: Client,
    prefix: String,
    /// A view that has failed is kept, and grows old, until another is open.
    view: Option<View>,
    opening: Option<BoxFuture<'static, Result<View, Error>>>,
    is_denied: bool,
    has_logged_failure: bool,
}

impl Source {
    fn new(client: &Client, prefix: String) -> Self {
        let mut source = Self {
            client: client.clone(),
            prefix,
            view: None,
            opening: None,
            is_denied: false,
            has_logged_failure: false,
        };
        source.open_after(Duration::ZERO);
        source
    }

    fn entries(&self) -> &Entries {
        self.view.as_ref().map_or(&NO_ENTRIES, View::entries)
    }

    fn open_after(&mut self, pause: Duration) {
        let (client, range) = (
            self.client.clone(),
            KeyRange::prefix(self.prefix.clone().into()),
        );
        self.opening = Some(Box::pin(async move {
            sleep(pause).await;
            client.view(range).await
        }));
    }

    /// Waits for one thing to happen. Cancelling the wait loses nothing.
    async fn step(&mut self) -> ChangedKeys {
        let outcome = match (&mut self.opening, &mut self.view) {
            (Some(opening), _) => opening.await.map(|view| self.handle_opened(view)),
            (None, Some(view)) => view.advance().await,
            (None, None) => unreachable!("a source without a view is opening one"),
        };
        outcome.unwrap_or_else(|error| self.handle_failure(&error))
    }

    fn handle_opened(&mut self, view: View) -> ChangedKeys {
        if std::mem::take(&mut self.has_logged_failure) {
            tracing::info!(prefix = ?self.prefix, "reading the store again");
        }
        (self.view, self.opening, self.is_denied) = (Some(view), None, false);
        ChangedKeys::Any
    }

    fn handle_failure(&mut self, error: &Error) -> ChangedKeys {
        self.open_after(match error {
            Error::Rejected(_) => RETRY_AFTER_REJECTION,
            _ => RETRY_AFTER_FAILURE,
        });
        let is_first_failure = !std::mem::replace(&mut self.has_logged_failure, true);
        if is_denial(error) && !self.is_denied {
            tracing::warn!(
                prefix = ?self.prefix, %error,
                "showing nothing of this prefix; let the user read it, or choose names with --service and --election"
            );
            (self.view, self.is_denied) = (None, true);
            return ChangedKeys::Any;
        }
        if is_first_failure {
            tracing::warn!(prefix = ?self.prefix, %error, "cannot read the store; still trying");
        }
        ChangedKeys::Only(Vec::new())
    }
}

/// Whether the store has said that this user may not read the keys, or is no user.
fn is_denial(error: &Error) -> bool {
    matches!(error, Error::Rejected(status) if status.code == Code::PermissionDenied)
        || error.is(&errors::AUTH_FAILED)
        || error.is(&errors::USER_EMPTY)
}
