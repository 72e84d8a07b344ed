//! Keeps a change of members from leaving a revision on no node.
//!
//! Consensus knows only the log, and a member that caught up by snapshot fetches its history
//! afterwards. So the node that takes the call first asks the members what they hold.

use tidewater_storage::Gap;
use tidewater_wire::{NodeId, Revision, Status, errors};

use crate::machine::{history::holdings::Holdings, protocol::calls::Peers, store::Store};

/// Checks that certain members hold every retained revision between them.
///
/// The caller asks each of the [`members`](Self::members), again and again, until the
/// [`verdict`](Self::verdict) is good or its patience ends.
pub struct HistoryCheck {
    /// The incarnations to ask. Empty if consensus has its own answer to this change.
    pub members: Vec<NodeId>,
    /// The version of the membership for which the verdict holds.
    pub version: u64,
    is_removal: bool,
    /// The newest revision when the check began. Later ones reach the members through the log.
    through: Revision,
    held: Vec<Gap>,
}

impl HistoryCheck {
    /// A removal needs the members that stay to hold the history.
    pub fn for_removal(store: &Store, leaving: NodeId) -> Self {
        let mut membership = store.membership();
        let is_member = membership.has_member(leaving);
        (membership.members).retain(|_, member| is_member && member.id != leaving);
        let staying = membership.members.into_keys().collect();
        Self {
            is_removal: true,
            ..Self::new(store, staying, membership.version)
        }
    }

    /// A promotion needs the learner to hold the history.
    pub fn for_promotion(store: &Store, learner: NodeId) -> Self {
        let membership = store.membership();
        let seat = (membership.incarnations(learner)).find(|(_, member)| !member.is_entitled());
        let members = Vec::from_iter(seat.map(|(id, _)| id));
        Self::new(store, members, membership.version)
    }

    fn new(store: &Store, members: Vec<NodeId>, version: u64) -> Self {
        Self {
            through: store.history.head(),
            held: match members.contains(&store.id) {
                true => Holdings::of(store).durable(),
                false => Vec::new(),
            },
            members,
            version,
            is_removal: false,
        }
    }

    /// Asks a member which history it holds durably. One that does not answer counts as holding none.
    pub fn ask(store: &Store, peers: &dyn Peers, member: NodeId) -> Vec<Gap> {
        let holdings = match member == store.id {
            true => Ok(Holdings::of(store)),
            false => (peers.open(member)).and_then(|mut call| Holdings::ask(store, &mut *call)),
        };
        holdings.unwrap_or_default().durable()
    }

    /// Takes what [`ask`](Self::ask) returned for one of the members.
    pub fn handle_answer(&mut self, held: Vec<Gap>) {
        self.held.extend(held);
    }

    /// Whether the change may be proposed, given the answers so far.
    pub fn verdict(&self, store: &Store) -> Result<(), Status> {
        match self.missing(store) {
            None => Ok(()),
            Some(gap) if self.is_removal => {
                let message = describe_lack(gap, store.state().revision());
                Err(Status::new(errors::LEARNER_NOT_READY.code, message))
            }
            Some(_) => Err(errors::LEARNER_NOT_READY),
        }
    }

    /// The newest retained revisions that none of the members is known to hold.
    pub fn missing(&self, store: &Store) -> Option<Gap> {
        let (after, through) = (store.history.retained().after, self.through);
        let newest = Gap { after, through }.without(&self.held).pop();
        newest.filter(|_| !self.members.is_empty())
    }
}

fn describe_lack(gap: Gap, head: Revision) -> String {
    let (first, last, next) = (gap.after.next(), gap.through, gap.through.next());
    let is_future = next > head;
    let put = if is_future { "making any put and " } else { "" };
    format!(
        "tidewater: no other member is known to have the history of revisions {first} to \
             {last}; wait until `tidewater status` shows one that does, or give that history up \
             by {put}compacting to revision {next}"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compaction_past_the_head_is_advised_only_after_a_put() {
        let (after, through) = (Revision(1), Revision(9));
        let advice = |head| describe_lack(Gap { after, through }, Revision(head));
        assert!(advice(9).ends_with("by making any put and compacting to revision 10"));
        assert!(advice(10).ends_with("by compacting to revision 10"));
    }
}
