//! Runs a node's checks on a change of members, and holds their verdicts against the true cluster.

use tidewater_consensus::MemberChange;
use tidewater_node::machine::{HistoryCheck, Store, UrlCheck};
use tidewater_wire::{NodeId, Revision};

use crate::world::World;

impl World {
    /// Whether the node on this machine would propose the change.
    pub fn check_change(&mut self, machine: usize, change: &MemberChange) -> bool {
        let store = &self.process(machine).store.clone();
        let seats = store.membership().members.into_iter();
        let (check, holders, what): (_, Vec<_>, _) = match *change {
            MemberChange::Remove { id, .. } => (
                HistoryCheck::for_removal(store, id),
                seats
                    .filter(|(_, seat)| seat.id != id && store.membership().has_member(id))
                    .collect(),
                "removal",
            ),
            MemberChange::Promote { id } => (
                HistoryCheck::for_promotion(store, id),
                seats
                    .filter(|(_, seat)| seat.id == id && !seat.is_entitled())
                    .take(1)
                    .collect(),
                "promotion",
            ),
            MemberChange::Update { id, .. } => {
                self.try_a_wrong_url(machine, store, id);
                return true;
            }
            _ => return true,
        };
        let is_allowed = self.run_history_check(machine, store, check);
        let holders = Vec::from_iter(holders.into_iter().map(|(id, _)| id));
        let is_safe = holders.is_empty() || self.is_history_held(machine, store, &holders);
        assert_eq!(
            is_allowed, is_safe,
            "P5: the check on a {what} misjudged who holds the history"
        );
        if !is_allowed {
            self.count(&format!("operator: {what} refused for lack of history"));
        }
        is_allowed
    }

    fn run_history_check(&self, machine: usize, store: &Store, mut check: HistoryCheck) -> bool {
        for member in check.members.clone() {
            check.handle_answer(HistoryCheck::ask(store, &self.dialler(machine), member));
        }
        check.verdict(store).is_ok()
    }

    /// Whether each revision that `store` retains is on one of the `holders` that it can reach.
    fn is_history_held(&self, machine: usize, store: &Store, holders: &[NodeId]) -> bool {
        let mut held = Vec::new();
        for (index, other) in self.machines.iter().enumerate() {
            let is_connected = self
                .network
                .0
                .lock()
                .check_connected(machine, index)
                .is_ok();
            if let Some(process) = other.loaded()
                && holders.contains(&process.store.id)
                && (index == machine || is_connected)
            {
                held.extend(other.durable_history());
            }
        }
        let retained = store.history.retained().after.next().0..=store.history.head().0;
        retained
            .map(Revision)
            .all(|at| held.iter().any(|it| it.after < at && at <= it.through))
    }

    /// Asks whether `member` may move to a URL where nobody listens, and proposes nothing.
    fn try_a_wrong_url(&mut self, machine: usize, store: &Store, member: NodeId) {
        let membership = store.membership();
        let answers_at = |id, urls: &[String]| {
            self.describe(machine, &urls[0])
                .is_some_and(|it| it.incarnation == id)
        };
        let check = UrlCheck::new(&membership, member, &["http://nowhere:2380".into()]);
        let probes = check.probes.iter();
        let answers = Vec::from_iter(probes.map(|it| Some(answers_at(it.incarnation, &it.urls))));
        let verdict = check.verdict(&answers).expect("every probe has ended");

        let (dialled, silent): (Vec<_>, Vec<_>) = (membership.voters())
            .partition(|id| answers_at(*id, &membership.members[id].peer_urls));
        let loses_one = membership
            .voter_of(member)
            .is_some_and(|id| dialled.contains(&id));
        let is_harmful = loses_one && !silent.is_empty() && dialled.len() <= membership.majority();
        assert_eq!(
            verdict.is_err(),
            is_harmful,
            "the check on a new peer URL misjudged who can be dialled"
        );
        if is_harmful {
            self.count("operator: a wrong peer URL refused");
        }
    }
}
