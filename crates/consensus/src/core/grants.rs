//! The leader's grant of write credit, and how it reaches every node.
//!
//! Load reports count the nodes on their way up, and carry each voter's sealing rate. The grant goes
//! down with appends, heartbeats and feeds. It is only advice, so one that is late does no harm.

use tidewater_flow::credit::Grant;
use tidewater_flow::sealing::{Sealing, Unsealed};

use super::Core;
use crate::proto;

#[derive(Default)]
pub struct Grants {
    pub sealing: Sealing,
    /// `None` under a leader or a source of format 1.
    pub latest: Option<proto::Grant>,
}

impl Core {
    /// Call it before each poll. It looks at the history only now and then.
    pub fn observe_sealing(&mut self, unsealed: impl FnOnce() -> Unsealed) {
        self.grants.sealing.observe(self.now, unsealed);
    }

    /// The same for the log that no checkpoint covers.
    pub fn observe_log(&mut self, uncovered: impl FnOnce() -> Unsealed) {
        self.grants.sealing.observe_log(self.now, uncovered);
    }

    /// What this node may write. Its own sealing limits it even where the leader does not heed that.
    pub fn grant(&self) -> Grant {
        let Grants { sealing, latest } = &self.grants;
        let voters = || self.members.current.voters().count() as u32;
        let granted_rate = latest.and_then(|grant| grant.rate);
        Grant {
            nodes: latest.map_or_else(voters, |grant| grant.nodes),
            rate: granted_rate.into_iter().chain(sealing.rate()).min(),
        }
    }
}
