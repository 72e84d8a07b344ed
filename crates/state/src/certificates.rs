//! Which nodes have shown which peer certificates, so that a removed member's own can be barred.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_wire::NodeId;

use crate::{Op, State};

/// The oldest is forgotten after so many. That is half a year of five members that renew daily.
const KEPT: usize = 1024;
/// Stands for every replica. No member has this id.
const REPLICAS: NodeId = NodeId(0);
/// Stands for the members that a predecessor removed, whose ids a restore may give out again.
const REMOVED_EARLIER: NodeId = NodeId(u64::MAX);

/// The command by which a node records the certificate that it dials with, and that record.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ShownCertificate {
    #[prost(bytes = "vec", tag = "1")]
    digest: Vec<u8>,
    #[prost(fixed64, tag = "2")]
    member: u64,
    /// Whether it names a host of that member's peer URLs. One that is only for dialling need not.
    #[prost(bool, tag = "3")]
    names_its_host: bool,
}

/// All those records, oldest first.
#[derive(Clone, Default)]
pub struct Certificates(pub(crate) Arc<Vec<ShownCertificate>>);

impl State {
    pub fn certificates(&self) -> &Certificates {
        &self.certificates
    }

    /// The records that a successor inherits: those of certificates that only removed members have
    /// shown. With any other, a machine of this cluster may yet follow the successor.
    pub(crate) fn barred_certificates(&self) -> Certificates {
        let all = &self.certificates;
        let published = self.members().iter().map(|it| NodeId(it.id));
        let members = published.filter(|id| all.has_any_of(*id)).collect();
        let mut barred = Certificates::default();
        for shown in all.0.iter().filter(|it| all.bars(&it.digest, &members)) {
            barred.note(ShownCertificate {
                member: REMOVED_EARLIER.0,
                ..shown.clone()
            });
        }
        barred
    }
}

impl Certificates {
    /// What the node that shows this certificate has yet to propose. A replica records only one that it
    /// shares with one of the `members`.
    pub fn due(
        &self,
        digest: Vec<u8>,
        names_its_host: bool,
        node: NodeId,
        members: &BTreeSet<NodeId>,
    ) -> Option<Op> {
        let is_shared =
            |it: &ShownCertificate| it.digest == digest && members.contains(&NodeId(it.member));
        let member = match members.contains(&node) {
            true => node.0,
            false => self.0.iter().any(is_shared).then_some(REPLICAS.0)?,
        };
        let shown = ShownCertificate {
            digest,
            member,
            names_its_host: names_its_host && member != REPLICAS.0,
        };
        (!self.0.contains(&shown)).then_some(Op::ShowCertificate(shown))
    }

    /// Whether only former members have shown this certificate. None is barred while one of `members`
    /// has shown none, since that one may be about to join with it.
    pub fn bars(&self, digest: &[u8], members: &BTreeSet<NodeId>) -> bool {
        let shown = self.0.iter().filter(|it| it.digest == digest);
        let mut users = shown.map(|it| NodeId(it.member)).peekable();
        users.peek().is_some()
            && users.all(|id| id != REPLICAS && !members.contains(&id))
            && members.iter().all(|id| self.has_any_of(*id))
    }

    /// Whether this certificate named the host of each member that has shown it.
    pub fn is_tied_to_hosts(&self, digest: &[u8]) -> bool {
        (self.0.iter()).all(|it| it.digest != digest || it.names_its_host)
    }

    pub fn has_any_of(&self, member: NodeId) -> bool {
        self.0.iter().any(|it| it.member == member.0)
    }

    pub(crate) fn note(&mut self, shown: ShownCertificate) {
        if !self.0.contains(&shown) {
            let all = Arc::make_mut(&mut self.0);
            all.push(shown);
            all.drain(..all.len().saturating_sub(KEPT));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn show(all: &mut Certificates, digest: &str, node: u64, members: &[u64]) {
        let members = members.iter().copied().map(NodeId).collect();
        if let Some(Op::ShowCertificate(shown)) =
            all.due(digest.into(), true, NodeId(node), &members)
        {
            all.note(shown);
        }
    }

    fn barred(all: &Certificates, members: &[u64]) -> Vec<&'static str> {
        let members = members.iter().copied().map(NodeId).collect();
        let digests = ["old", "new", "own", "site", "unknown"].into_iter();
        Vec::from_iter(digests.filter(|it| all.bars(it.as_bytes(), &members)))
    }

    #[test]
    fn the_hash_is_that_of_a_release_which_skips_the_records() {
        let mut state = State::default();
        show(&mut state.certificates, "own", 1, &[1]);
        assert_eq!(state.certificates.0.len(), 1);
        assert_eq!(state.hash(), State::default().hash());
    }

    #[test]
    fn a_successor_inherits_the_bar_and_adds_nobody_to_it() {
        let mut old = State::default();
        for (digest, member) in [("old", 1), ("own", 2), ("site", 3), ("site", 9)] {
            show(&mut old.certificates, digest, member, &[1, 2, 3]);
        }
        // Members 2 and 3 were removed, and 4 has shown nothing.
        let member = |id| tidewater_wire::pb::Member {
            id,
            ..Default::default()
        };
        old.members = Arc::new(vec![member(1), member(4)]);

        let successor = crate::Builder::from(old).finish();
        for state in [successor.clone(), crate::Builder::from(successor).finish()] {
            let mut all = state.certificates;
            // A founder may have the removed member's id, and its machine or another.
            assert!(barred(&all, &[2]).is_empty());
            show(&mut all, "new", 2, &[2]);
            assert_eq!(barred(&all, &[2]), ["own"]);
            show(&mut all, "own", 5, &[2, 5]);
            assert!(barred(&all, &[2, 5]).is_empty());
        }
    }

    #[test]
    fn only_what_nobody_present_has_shown_is_barred() {
        let mut all = Certificates::default();
        for (digest, member) in [("old", 1), ("old", 2), ("new", 1), ("own", 2), ("site", 3)] {
            show(&mut all, digest, member, &[1, 2, 3]);
        }
        show(&mut all, "site", 9, &[1, 2, 3]);
        show(&mut all, "own", 9, &[1]);
        assert!(barred(&all, &[1, 2, 3]).is_empty());
        assert_eq!(barred(&all, &[1]), ["own"]);

        // A new member may be the same machine, until it has shown otherwise.
        assert!(barred(&all, &[1, 4]).is_empty());
        show(&mut all, "another", 4, &[1, 4]);
        assert_eq!(barred(&all, &[1, 4]), ["own"]);
        show(&mut all, "own", 5, &[1, 4, 5]);
        assert!(barred(&all, &[1, 4, 5]).is_empty());
    }
}
