//! The task that follows one scope in the store, and publishes its snapshots.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_client::{
    ChangedKeys, Client, ConnectionState, Error, Result, Revision,
    mirror::{self, Mirror, Update},
    wire::{Code, Method, errors, pb},
};
use tokio::time::{sleep, timeout_at};

use crate::{
    directory::{Directory, Snapshot, Unanswerable},
    history::{Backlog, range_of},
    keys::{self, KeyCopy},
    leaders,
    list::{BadRecords, Entries, Lists},
    scope::{Kind, Scope},
    services::{LATE_AFTER, Listing, ServiceLists},
};

/// Changes are gathered for this long, so that a storm builds each list at most 50 times a second.
const BATCH_TIME: Duration = Duration::from_millis(20);
const RETRY_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// Each try with a wrong password costs a node a password hash.
const RETRY_AFTER_REJECTION: Duration = Duration::from_secs(3);
/// The pause before a prefix that was too large is measured again doubles up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// Follows the scope at `index` in the directory, through any outage or refusal.
pub async fn follow(client: Client, directory: Arc<Directory>, index: usize, hold: Duration) {
    let (scope, saved) = directory
        .sections()
        .nth(index)
        .expect("the index is a scope's");
    let now = Instant::now();
    let (lists, revision) = (Arc::unwrap_or_clone(saved).ok())
        .filter(|saved| directory.freshness(saved, now).is_ok())
        .map(|saved| (saved.lists, saved.revision))
        .unwrap_or_default();
    let mut follower = Follower {
        client: &client,
        directory: &directory,
        index,
        scope,
        backlog: Backlog::default(),
        services: ServiceLists::new(&lists, revision, hold, now),
        candidates: Entries::new(),
        keys: KeyCopy::default(),
        lists,
        bad_records: BadRecords::new(),
        confirmed: now,
        has_logged_failure: false,
    };
    let wanted = scope.prefixes();
    let mut allowed = wanted.clone();
    loop {
        let may_list = allowed.first() == wanted.first();
        if !may_list {
            follower.refuse(Unanswerable::Denied);
        }
        let permitted = tokio::select! {
            Err(error) = follower.follow(&allowed), if may_list => {
                follower.handle_failure(&error, &allowed).await
            }
            () = user_is_deleted(&client), if may_list => Vec::new(),
            permitted = other_permissions(&client, &wanted, &allowed), if allowed != wanted => permitted,
        };
        for prefix in allowed.iter().filter(|it| !permitted.contains(it)) {
            follower.has_logged_failure = true;
            tracing::warn!(
                ?prefix,
                "the store denies the login or the permission; showing nothing of this prefix; let the user read it, or choose names with --service, --election and --consul-kv"
            );
        }
        allowed = permitted;
    }
}

struct Follower<'a> {
    client: &'a Client,
    directory: &'a Directory,
    index: usize,
    scope: &'a Scope,
    backlog: Backlog,
    services: ServiceLists,
    /// The keys of a scope of elections.
    candidates: Entries,
    keys: KeyCopy,
    lists: Lists,
    bad_records: BadRecords,
    /// Every change before this has been published.
    confirmed: Instant,
    has_logged_failure: bool,
}

impl Follower<'_> {
    /// After an error, the last snapshot stays, and grows old.
    async fn follow(&mut self, prefixes: &[String]) -> Result<Infallible> {
        let (prefix, mut pause) = (&prefixes[0], RETRY_AFTER_REJECTION);
        loop {
            if self.scope.kind() != Kind::Keys || keys::fit(self.client, range_of(prefix)).await? {
                self.follow_until_too_large(prefixes).await?;
                pause = RETRY_AFTER_REJECTION;
            }
            self.refuse(Unanswerable::TooLarge);
            self.has_logged_failure = true;
            tracing::warn!(?prefix, "{}", Unanswerable::TooLarge.message());
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    /// Publishes only revisions that every prefix has reached.
    async fn follow_until_too_large(&mut self, prefixes: &[String]) -> Result<()> {
        let ranges: Vec<_> = prefixes.iter().map(|prefix| range_of(prefix)).collect();
        let client = self.client.sharing_watches();
        let (mut mirror, copies) = Mirror::start(&client, &ranges, || {}).await?;
        if std::mem::take(&mut self.has_logged_failure) {
            tracing::info!(?prefixes, "reading the store again");
        }
        let mut first = Update::Replace(copies);
        loop {
            let batch_end = tokio::time::Instant::now() + BATCH_TIME;
            self.take(first, &mirror, prefixes).await;
            self.level(&mut mirror);
            while tokio::time::Instant::now() < batch_end
                && let Ok(update) =
                    timeout_at(batch_end, mirror.step(|| self.copies(prefixes))).await
            {
                self.take(update?, &mirror, prefixes).await;
            }
            if self.keys.is_too_large() {
                return Ok(());
            }
            let reached = (0..ranges.len()).map(|place| mirror.revision(place)).min();
            let reached = reached.expect("a prefix is followed");
            // An outage is waited out, since giving up would mean listing everything again.
            while let Err(error) = (self.services)
                .apply_backlog(self.client, &mut self.backlog, reached, self.confirmed)
                .await
            {
                match error {
                    Error::Unavailable(_) => sleep(RETRY_AFTER_FAILURE).await,
                    _ => return Err(error),
                }
            }
            self.level(&mut mirror);
            self.publish(reached, &mirror);
            first = self.next_update(&mut mirror, prefixes).await?;
        }
    }

    /// Meanwhile begins the confirmations that queries demand. One serves every query before it, and
    /// a batch lies between any two, so queries cannot load the store.
    async fn next_update(&self, mirror: &mut Mirror, prefixes: &[String]) -> Result<Update> {
        let mut demands = self.directory.demands(self.index);
        loop {
            if *demands.borrow_and_update() > self.confirmed {
                mirror.confirm_now()?;
            }
            tokio::select! {
                biased;
                update = mirror.step(|| self.copies(prefixes)) => return update,
                _ = demands.changed() => {}
            }
        }
    }

    fn copies(&self, prefixes: &[String]) -> Vec<Entries> {
        let entries = match self.scope.kind() {
            Kind::Service => self.services.entries().iter(),
            Kind::Leader => self.candidates.iter(),
            Kind::Keys => return vec![self.keys.entries.clone().into_iter().collect()],
        };
        let under = |prefix: &String| {
            let own = entries
                .clone()
                .filter(|(key, _)| key.starts_with(prefix.as_bytes()));
            own.map(|(key, entry)| (key.clone(), entry.clone()))
                .collect()
        };
        prefixes.iter().map(under).collect()
    }

    /// A quiet watch does not say by itself that it has passed the events that wait.
    fn level(&self, mirror: &mut Mirror) {
        if !self.backlog.0.is_empty() {
            mirror.ask_to_level();
        }
    }

    async fn take(&mut self, update: Update, mirror: &Mirror, prefixes: &[String]) {
        if self.confirmed.elapsed() > LATE_AFTER {
            self.services.restart_holds(Instant::now());
        }
        match (update, self.scope.kind()) {
            (Update::Nothing, _) => {}
            (Update::Apply(_, events), Kind::Service) => self.backlog.0.extend(events),
            (Update::Replace(copies), Kind::Service) => {
                let listing = Listing {
                    prefixes: prefixes.into(),
                    entries: copies.into_iter().flatten().collect(),
                    cluster: mirror.cluster(),
                    revision: mirror.revision(0),
                };
                self.backlog.0.clear();
                self.services.catch_up(self.client, listing).await;
            }
            (Update::Apply(_, events), Kind::Leader) => {
                let keys = (events.iter()).filter_map(|it| mirror::apply(&mut self.candidates, it));
                let changed = ChangedKeys::Only(keys.collect());
                self.update_leaders(changed);
            }
            (Update::Replace(mut copies), Kind::Leader) => {
                self.candidates = copies.remove(0);
                self.update_leaders(ChangedKeys::Any);
            }
            (Update::Apply(_, events), Kind::Keys) => self.keys.apply(&events),
            (Update::Replace(mut copies), Kind::Keys) => {
                self.keys = KeyCopy::listed(copies.remove(0), mirror.revision(0));
            }
        }
    }

    fn update_leaders(&mut self, changed: ChangedKeys) {
        let (lists, bad_records) = (&mut self.lists, &mut self.bad_records);
        leaders::update(self.scope, &self.candidates, changed, lists, bad_records);
    }

    fn publish(&mut self, revision: Revision, mirror: &Mirror) {
        // In this order, so that a pause between the two makes the snapshot seem older.
        let (now, age) = (Instant::now(), mirror.age());
        self.confirmed = now - age;
        let mut changes = self.keys.changes;
        if self.scope.kind() == Kind::Service {
            self.services.settle(now, age);
            self.lists = self.services.lists().clone();
            changes = self.services.changes();
            self.bad_records = self.services.bad_records.clone();
        }
        let snapshot = Snapshot {
            lists: self.lists.clone(),
            keys: self.keys.entries.clone(),
            changes,
            bad_records: self.bad_records.clone(),
            revision,
            taken: now,
            age_when_taken: age,
            saved: None,
        };
        self.directory.publish(self.index, Ok(snapshot));
    }

    fn refuse(&mut self, reason: Unanswerable) {
        self.services.clear();
        self.keys = KeyCopy::default();
        self.directory.publish(self.index, Err(reason));
    }

    /// Returns the prefixes to follow next: at once if they have changed, and otherwise after a pause.
    async fn handle_failure(&mut self, error: &Error, allowed: &[String]) -> Vec<String> {
        if is_denial(error)
            && let Ok(permitted) = readable(self.client, &self.scope.prefixes()).await
            && permitted != allowed
        {
            return permitted;
        }
        if !std::mem::replace(&mut self.has_logged_failure, true) {
            tracing::warn!(prefixes = ?allowed, %error, "cannot read the store; still trying");
        }
        let pause = match error {
            Error::Rejected(_) => RETRY_AFTER_REJECTION,
            _ => RETRY_AFTER_FAILURE,
        };
        sleep(pause).await;
        allowed.into()
    }
}

/// An open view outlasts a failed login, so that a change of password stops no traffic.
async fn user_is_deleted(client: &Client) {
    let mut state = client.connection_state();
    while !matches!(&state, ConnectionState::Disconnected(cause) if cause.is(&errors::USER_NOT_FOUND))
    {
        state = client.connection_changed_from(&state).await;
    }
}

/// Waits until the user may read other prefixes than those `allowed`, and returns them.
async fn other_permissions(client: &Client, wanted: &[String], allowed: &[String]) -> Vec<String> {
    loop {
        sleep(RETRY_AFTER_REJECTION).await;
        // A failed login says nothing of permissions, and may be a change of password.
        if let Ok(permitted) = readable(client, wanted).await
            && permitted != allowed
            && matches!(client.connection_state(), ConnectionState::Connected(_))
        {
            return permitted;
        }
    }
}

/// The prefixes that the user may read. Without the first, the others are of no use.
async fn readable(client: &Client, prefixes: &[String]) -> Result<Vec<String>> {
    let mut readable = Vec::new();
    for prefix in prefixes {
        let (key, range_end) = range_of(prefix).into_wire();
        let request = pb::RangeRequest {
            key,
            range_end,
            count_only: true,
            ..Default::default()
        };
        match client.read(Method::Range, &request).await {
            Ok(pb::RangeResponse { .. }) => readable.push(prefix.clone()),
            Err(error) if !is_denial(&error) => return Err(error),
            Err(_) if readable.is_empty() => break,
            Err(_) => {}
        }
    }
    Ok(readable)
}

/// Whether the store has said that this user may not read the keys, or is no user.
fn is_denial(error: &Error) -> bool {
    matches!(error, Error::Rejected(status) if status.code == Code::PermissionDenied)
        || error.is(&errors::AUTH_FAILED)
        || error.is(&errors::USER_EMPTY)
}
