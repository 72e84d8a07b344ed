//! Keeps a change of members from leaving a revision on no node.
//!
//! Consensus knows only the log, and a member that caught up by snapshot fetches its history
//! afterwards. So the node that takes the call first asks the members what they hold.

use std::time::Duration;

use tidewater_storage::Gap;
use tidewater_wire::{NodeId, Revision, Status, errors};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use super::Shared;
use crate::machine::{Holdings, Peers};

/// Time for a member that is nearly there. `etcdctl` waits 5 s in all.
const PATIENCE: Duration = Duration::from_secs(2);
const ASK_INTERVAL: Duration = Duration::from_millis(50);

impl Shared {
    /// Refuses a removal unless the members that stay hold every retained revision between them.
    /// Returns the version of the membership for which that holds.
    pub async fn check_history_survives(&self, leaving: NodeId) -> Result<u64, Status> {
        let mut membership = self.store.membership();
        let found = membership.has_member(leaving);
        membership.members.retain(|_, member| member.id != leaving);
        let staying: Vec<_> = membership.members.into_keys().collect();
        // Consensus has its own answers for those.
        if !found || staying.is_empty() {
            return Ok(membership.version);
        }
        let Some(gap) = self.held_by_none(staying).await else {
            return Ok(membership.version);
        };
        let message = describe_lack(gap, self.store.state().revision());
        Err(Status::new(errors::LEARNER_NOT_READY.code, message))
    }

    /// Refuses a promotion until the learner holds every retained revision.
    pub async fn check_history_arrived(&self, id: NodeId) -> Result<(), Status> {
        let membership = self.store.membership();
        let learner = (membership.incarnations(id)).find(|(_, member)| !member.is_entitled());
        match learner {
            Some((id, _)) if self.held_by_none(vec![id]).await.is_some() => {
                Err(errors::LEARNER_NOT_READY)
            }
            _ => Ok(()),
        }
    }

    /// The newest revisions so far that are retained, and that none of `members` turns out to hold.
    async fn held_by_none(&self, members: Vec<NodeId>) -> Option<Gap> {
        let (history, deadline) = (&self.store.history, Instant::now() + PATIENCE);
        let (through, mut held) = (history.head(), Vec::new());
        let missing = |held: &[Gap]| {
            let after = history.retained().after;
            Gap { after, through }.without(held).pop()
        };
        if members.contains(&self.store.id) {
            held = history.held();
        }
        missing(&held)?;

        let (answer, mut answers) = mpsc::channel(members.len());
        for member in members {
            let (store, peers, answer) = (self.store.clone(), self.peers.clone(), answer.clone());
            tokio::task::spawn_blocking(move || {
                let ask = || match member == store.id {
                    true => Ok(Holdings::of(&store)),
                    false => Holdings::ask(&store, &mut *peers.open(member)?),
                };
                while answer.blocking_send(ask().unwrap_or_default().held).is_ok() {
                    std::thread::sleep(ASK_INTERVAL);
                }
            });
        }
        while let Ok(Some(more)) = timeout_at(deadline, answers.recv()).await {
            held.extend(more);
            missing(&held)?;
        }
        missing(&held)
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
