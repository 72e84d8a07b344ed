//! Refuses puts on every node before they can fill the log of a full one.
//!
//! A node refuses its own clients' puts when its disk is full, but its log still takes everyone
//! else's. Once that has no room, the deletion that would free the disk cannot reach it. So a full
//! node tells its peers, and what they do depends on the cause:
//!
//! | A voter's disk is full of | The others refuse puts |
//! |---|---|
//! | The store | Yes, as at the quota. Their own disks are likely to be next |
//! | Something else | Only if they are no majority without it |
//!
//! Instances must still start. So while a majority has room, every node takes sessions, as at the quota.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tidewater_wire::NodeId;

/// The start of a full-disk notice. Consensus's messages start with their format instead.
const NOTICE_PREFIX: [u8; 9] = [0xff, 0, 0, 0, 0, 0, 0, 0, 0];
const NOTICE_INTERVAL: Duration = Duration::from_millis(100);
/// Several heartbeats, since the consensus thread may sleep that long.
const NOTICE_LASTS: Duration = Duration::from_secs(1);

/// Says that the sender's disk is full.
#[derive(Clone, Copy)]
pub struct FullDiskNotice {
    pub is_outgrown: bool,
}

impl FullDiskNotice {
    pub fn encode(self, out: &mut impl bytes::BufMut) {
        out.put_slice(&NOTICE_PREFIX);
        out.put_u8(self.is_outgrown.into());
    }

    /// `None` if the message is of another kind.
    pub fn decode(message: &[u8]) -> Option<Self> {
        let is_outgrown = *message.strip_prefix(&NOTICE_PREFIX)?.first()? != 0;
        Some(Self { is_outgrown })
    }
}

/// What the other voters' disks mean for this node's writes.
#[derive(Clone, Copy)]
pub struct Elsewhere {
    pub forbids_puts: bool,
    /// Whether the voters with room are a majority.
    pub allows_sessions: bool,
}

#[derive(Default)]
pub struct FullDisks {
    /// The peers with a link to this node.
    pub linked: BTreeSet<NodeId>,
    /// Each full peer's last notice, and until when it holds.
    notices: BTreeMap<NodeId, (FullDiskNotice, Duration)>,
    next_notice: Duration,
}

impl FullDisks {
    /// Call while this node's disk is full. Returns whether it is time to tell the peers again.
    pub fn is_notice_due(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_notice;
        if is_due {
            self.next_notice = now + NOTICE_INTERVAL;
        }
        is_due
    }

    pub fn handle_notice(&mut self, now: Duration, peer: NodeId, notice: FullDiskNotice) {
        self.notices.insert(peer, (notice, now + NOTICE_LASTS));
    }

    /// `is_full` is about this node's `own` disk.
    pub fn elsewhere(
        &mut self,
        now: Duration,
        (own, is_full): (NodeId, bool),
        voters: &[NodeId],
    ) -> Elsewhere {
        self.notices.retain(|_, (_, until)| now < *until);
        let has_room = |id: &&NodeId| self.linked.contains(id) && !self.notices.contains_key(id);
        let others = (voters.iter().filter(|id| **id != own))
            .filter(has_room)
            .count();
        let with_own = others + usize::from(voters.contains(&own));
        let mut notices = voters.iter().filter_map(|id| self.notices.get(id));
        Elsewhere {
            forbids_puts: notices
                .any(|(notice, _)| notice.is_outgrown || with_own <= voters.len() / 2),
            allows_sessions: (if is_full { others } else { with_own }) > voters.len() / 2,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_full_voter_stops_puts_only_if_the_store_has_outgrown_it() {
        let (now, voters) = (Duration::ZERO, [1, 2, 3].map(NodeId));
        let mut disks = FullDisks::default();
        disks.linked.extend(&voters[1..]);
        for is_outgrown in [true, false] {
            disks.handle_notice(now, voters[1], FullDiskNotice { is_outgrown });
            let elsewhere = disks.elsewhere(now, (voters[0], false), &voters);
            assert_eq!(elsewhere.forbids_puts, is_outgrown);
            assert!(elsewhere.allows_sessions);
            assert!(
                !disks
                    .elsewhere(now, (voters[0], true), &voters)
                    .allows_sessions
            );
        }
        disks.handle_notice(now, voters[2], FullDiskNotice { is_outgrown: false });
        let elsewhere = disks.elsewhere(now, (voters[0], false), &voters);
        assert!(elsewhere.forbids_puts && !elsewhere.allows_sessions);
    }
}
