//! Services' lists, which keep their instances when most vanish at once, by the resolver's rule.
//!
//! That rule compares a list with the one before it. After a power cut this process has seen no
//! earlier list, and would replace a good file with an empty one. So it first replays the store's
//! recent history through the rule.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tidewater_client::{
    Client, Result, Revision,
    discovery::{DRAINS, LISTINGS, RECORDS},
};
use tidewater_resolver::{Entries, Listing, Lists, ServiceLists};

use crate::{contact::Contact, snapshot::Snapshot};

/// The lists that are carried from one rendering to the next.
pub struct Services {
    hold: Duration,
    /// Whether there is an earlier file to protect, so that a first list needs the history.
    looks_back: bool,
    /// By what follows `/services/` in the prefix: `NAME/`, or nothing for every service.
    tracked: BTreeMap<String, Tracked>,
    /// Kept while any list is held.
    contact: Option<Contact>,
}

struct Tracked {
    lists: ServiceLists,
    /// Whether the present rendering has brought the lists up to date.
    is_current: bool,
    has_to_look_back: bool,
}

impl Services {
    pub fn new(hold: Duration, looks_back: bool) -> Self {
        Self {
            hold,
            looks_back: looks_back && !hold.is_zero(),
            tracked: BTreeMap::new(),
            contact: None,
        }
    }

    pub fn begin_rendering(&mut self) {
        self.tracked
            .values_mut()
            .for_each(|it| it.is_current = false);
    }

    /// Forgets the lists that the rendering did not use, and returns when the first instance's hold ends.
    pub fn end_rendering(&mut self, client: &Client) -> Option<Instant> {
        self.tracked.retain(|_, tracked| tracked.is_current);
        let first = (self.tracked.iter())
            .filter_map(|(suffix, it)| Some((it.lists.next_release()?, suffix)))
            .min();
        let keep = |suffix| Contact::keep(client.clone(), format!("{LISTINGS}{suffix}"));
        self.contact = first.map(|(_, suffix)| self.contact.take().unwrap_or_else(|| keep(suffix)));
        first.map(|(end, _)| end)
    }

    /// Lists that include that of `service`, or those of every service.
    pub async fn lists(&mut self, snapshot: &mut Snapshot, service: Option<&str>) -> Result<Lists> {
        let has_all = self.tracked.get("").is_some_and(|all| all.is_current);
        let suffix = service
            .filter(|_| !has_all)
            .map_or_else(String::new, |name| format!("{name}/"));
        let prefixes = [LISTINGS, RECORDS, DRAINS].map(|root| format!("{root}{suffix}"));
        let tracked = self.tracked.entry(suffix).or_insert_with(|| Tracked {
            lists: ServiceLists::new(&Lists::new(), Revision(0), self.hold, Instant::now()),
            is_current: false,
            has_to_look_back: self.looks_back,
        });
        if !tracked.is_current {
            tracked
                .update(snapshot, prefixes.into(), self.contact.as_ref())
                .await?;
        }
        Ok(tracked.lists.lists().clone())
    }
}

impl Tracked {
    async fn update(
        &mut self,
        snapshot: &mut Snapshot,
        prefixes: Vec<String>,
        contact: Option<&Contact>,
    ) -> Result<()> {
        let views = snapshot.prefixes(&prefixes).await?;
        let read = Instant::now();
        if let Some(returned) = contact.and_then(|contact| contact.returned(read)) {
            self.lists.restart_holds(returned);
        }
        let listing = Listing {
            prefixes,
            entries: views.iter().flat_map(|view| Entries::clone(view)).collect(),
            cluster: snapshot.cluster,
            revision: snapshot.revision.expect("a read sets it"),
        };
        if self.has_to_look_back {
            // There is no earlier list to fall back on, so a failure here must leave the file alone.
            self.lists.read_history(&snapshot.client, &listing).await?;
        }
        self.lists.catch_up(&snapshot.client, listing).await;
        self.lists.settle(Instant::now(), read.elapsed());
        (self.is_current, self.has_to_look_back) = (true, false);
        Ok(())
    }
}
