//! Decides which sessions are alive, from what the nodes have heard.
//!
//! A node remembers a grant or a renewal only in memory. After a power cut every session is
//! therefore silent until it renews, however long its lease still has to run.

use foldhash::HashMap;
use tidewater_client::wire::operatorpb::Session;

/// Clients renew every third or half of the TTL, and etcd's Go client up to 500 ms later.
const RENEWAL_MARGIN_MS: u64 = 500;

/// What the nodes know of each lease, by its id.
#[derive(Default)]
pub struct Liveness(HashMap<i64, Heard>);

#[derive(Clone, Copy)]
pub struct Heard {
    pub ttl_seconds: u64,
    /// The time since the last grant or renewal on any node.
    pub idle_ms: u64,
    is_alive: bool,
}

impl Liveness {
    pub fn add(&mut self, session: &Session) {
        let ttl_seconds = session.ttl.unsigned_abs();
        let is_overdue =
            session.idle_ms.saturating_sub(RENEWAL_MARGIN_MS) > ttl_seconds.saturating_mul(500);
        let heard = self.0.entry(session.lease).or_insert(Heard {
            ttl_seconds,
            idle_ms: session.idle_ms,
            is_alive: false,
        });
        heard.idle_ms = heard.idle_ms.min(session.idle_ms);
        heard.is_alive |= !is_overdue && !session.has_hung_up;
    }

    pub fn get(&self, lease: i64) -> Option<Heard> {
        self.0.get(&lease).copied()
    }

    pub fn is_alive(&self, lease: i64) -> bool {
        self.get(lease).is_some_and(|heard| heard.is_alive)
    }
}
