//! The replicas that have lately left the roster.
//!
//! The roster drops a replica within seconds of its falling silent. One that is only paused or cut
//! off still has its clients, and an operator who looks for those must be told of it.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_node::Listing;
use tokio::time::sleep;

use crate::server::Server;

/// A listing lasts for longer than this, so none is missed.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// Each replica by its member id, with when it was last listed.
#[derive(Default)]
pub(crate) struct SeenReplicas(Mutex<HashMap<u64, (Listing, Instant)>>);

pub(super) async fn keep_looking(server: Arc<Server>) {
    loop {
        (server.seen_replicas).note(&server.node.roster(), Instant::now());
        sleep(LOOK_EVERY).await;
    }
}

impl SeenReplicas {
    fn note(&self, roster: &[Listing], now: Instant) {
        let mut seen = self.0.lock();
        seen.retain(|_, (_, at)| now - *at < REMEMBERED_FOR);
        for replica in roster.iter().filter(|listing| listing.is_replica) {
            seen.insert(replica.profile.member, (replica.clone(), now));
        }
    }

    pub fn missing_from(&self, roster: &[Listing]) -> Vec<Listing> {
        let is_listed = |id: u64| roster.iter().any(|listing| listing.profile.member == id);
        let seen = self.0.lock();
        let missing = seen.iter().filter(|(id, _)| !is_listed(**id));
        missing.map(|(_, (replica, _))| replica.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_missed_for_a_while() {
        let (seen, began) = (SeenReplicas::default(), Instant::now());
        let roster = [Listing {
            is_replica: true,
            ..Listing::default()
        }];
        seen.note(&roster, began);
        assert!(seen.missing_from(&roster).is_empty());
        seen.note(&[], began + REMEMBERED_FOR / 2);
        assert_eq!(seen.missing_from(&[]), roster);
        seen.note(&[], began + REMEMBERED_FOR);
        assert!(seen.missing_from(&[]).is_empty());
    }
}
