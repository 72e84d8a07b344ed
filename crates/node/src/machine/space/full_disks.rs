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
//! They stop before an outgrown voter's next checkpoint loses its room, or no deletion could free it.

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
    /// The sender's own [`Elsewhere::allows_sessions`].
    pub allows_sessions: bool,
}

impl FullDiskNotice {
    pub fn encode(self, out: &mut impl bytes::BufMut) {
        out.put_slice(&NOTICE_PREFIX);
        out.put_u8(self.is_outgrown.into());
        if self.allows_sessions {
            out.put_u8(1);
        }
    }

    /// `None` if the message is of another kind.
    pub fn decode(message: &[u8]) -> Option<Self> {
        let (&is_outgrown, rest) = message.strip_prefix(&NOTICE_PREFIX)?.split_first()?;
        Some(Self {
            is_outgrown: is_outgrown != 0,
            allows_sessions: rest.first() == Some(&1),
        })
    }
}

/// What a node's own disks have left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Room {
    Enough,
    /// Puts are refused, and the log and the next checkpoint have some to spare.
    Little,
    Spent,
}

/// What the other voters' disks mean for this node's writes.
#[derive(Clone, Copy)]
pub struct Elsewhere {
    pub forbids_puts: bool,
    /// Whether sessions may go on although a disk is full.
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

    pub fn elsewhere(
        &mut self,
        now: Duration,
        (own, own_room): (NodeId, Room),
        voters: &[NodeId],
    ) -> Elsewhere {
        self.notices.retain(|_, (_, until)| now < *until);
        let has_room = |id: &&NodeId| self.linked.contains(id) && !self.notices.contains_key(id);
        let others = (voters.iter().filter(|id| **id != own))
            .filter(has_room)
            .count();
        let (votes, majority) = (voters.contains(&own), voters.len() / 2 + 1);
        let with_own = others + usize::from(votes);
        let roomy = if own_room == Room::Enough {
            with_own
        } else {
            others
        };
        let notices = || voters.iter().filter_map(|id| Some(self.notices.get(id)?.0));
        let all_keep_up =
            own_room != Room::Spent && notices().all(|it| it.allows_sessions || !it.is_outgrown);
        // A replica does not hear from every voter.
        let is_told = !votes && notices().map(|it| it.allows_sessions).min() == Some(true);
        Elsewhere {
            forbids_puts: notices().any(|it| it.is_outgrown || with_own < majority),
            allows_sessions: is_told || (roomy >= majority && all_keep_up),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn notice(is_outgrown: bool, allows_sessions: bool) -> FullDiskNotice {
        let mut bytes = Vec::new();
        FullDiskNotice {
            is_outgrown,
            allows_sessions,
        }
        .encode(&mut bytes);
        FullDiskNotice::decode(&bytes).unwrap()
    }

    #[test]
    fn sessions_leave_a_voter_its_last_room() {
        for count in 3..=5 {
            let (now, voters) = (Duration::ZERO, Vec::from_iter((1..=count).map(NodeId)));
            let [mut full, mut other] = [(); 2].map(|()| FullDisks::default());
            full.linked.extend(&voters[1..]);
            other.linked.extend(&voters);
            for (room, expected) in [(Room::Little, true), (Room::Spent, false)] {
                let own = full.elsewhere(now, (voters[0], room), &voters);
                other.handle_notice(now, voters[0], notice(true, own.allows_sessions));
                let others = other.elsewhere(now, (voters[1], Room::Enough), &voters);
                assert_eq!([own.allows_sessions, others.allows_sessions], [expected; 2]);
            }
        }
    }

    #[test]
    fn a_replica_takes_sessions_on_the_word_of_its_full_source() {
        let (now, voters) = (Duration::ZERO, [1, 2, 3].map(NodeId));
        let mut disks = FullDisks::default();
        disks.linked.insert(voters[0]);
        for has_room in [true, false] {
            disks.handle_notice(now, voters[0], notice(true, has_room));
            let elsewhere = disks.elsewhere(now, (NodeId(4), Room::Enough), &voters);
            assert!(elsewhere.forbids_puts);
            assert_eq!(elsewhere.allows_sessions, has_room);
        }
    }

    #[test]
    fn one_full_voter_stops_puts_only_if_the_store_has_outgrown_it() {
        let (now, voters) = (Duration::ZERO, [1, 2, 3].map(NodeId));
        let mut disks = FullDisks::default();
        disks.linked.extend(&voters[1..]);
        for is_outgrown in [true, false] {
            disks.handle_notice(now, voters[1], notice(is_outgrown, true));
            let elsewhere = disks.elsewhere(now, (voters[0], Room::Enough), &voters);
            assert_eq!(elsewhere.forbids_puts, is_outgrown);
            assert!(elsewhere.allows_sessions);
            assert!(
                !disks
                    .elsewhere(now, (voters[0], Room::Little), &voters)
                    .allows_sessions
            );
        }
        disks.handle_notice(now, voters[2], notice(false, true));
        let elsewhere = disks.elsewhere(now, (voters[0], Room::Enough), &voters);
        assert!(elsewhere.forbids_puts && !elsewhere.allows_sessions);
    }
}
