//! Sessions that go on through a takeover. Each tries its old lease and token on the successor, while it
//! also stays with the old site.

use tidewater_wire::Revision;

use super::{Clients, SESSIONS, Session};
use crate::world::{Event, World};

/// More requests than the old site makes, so that no lease id is asked for in both.
const OLD_REQUESTS: u64 = 1 << 32;

impl World {
    /// The successor's clients, which begin where the present ones are.
    pub fn carry_sessions_over(&mut self) -> Clients {
        (0..SESSIONS).for_each(|it| self.schedule(self.now, Event::RenewInSuccessor(it)));
        Clients {
            are_only_sessions: true,
            requests: OLD_REQUESTS,
            sessions: self.clients.sessions.map(|session| Session {
                renewing: false,
                ..session
            }),
            last_fenced: self.clients.last_fenced,
            ..Clients::default()
        }
    }

    /// For a session that has just been told that it holds the lock.
    pub(super) fn check_against_the_old_holders(&self, token: Revision) {
        let Some(old) = &self.oracle.predecessor else {
            return;
        };
        assert!(
            token > old.revision(),
            "P6: token {token} is the old cluster's"
        );
        assert!(
            self.now >= old.last_promise(),
            "P6: a successor granted a lock beside an old holder"
        );
    }

    pub fn demand_a_holder_in_the_successor(&mut self) {
        let first = self.oracle.first_state.revision();
        self.demand("P8: nobody got the successor's lock", |world| {
            world.clients.last_fenced.1 > first
        });
        self.clients.stop();
    }
}
