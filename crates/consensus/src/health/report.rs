//! The symptoms of one node at one moment, and the decisions that the table draws from them.

use super::table::{Condition, GiveWay, Lead, LeaseHold, Replacement, Row, Serve, Symptom, TABLE};
use crate::Shedding;

/// A set of symptoms. A healthy node's is empty, so its decisions read no row of the table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report(u32);

impl Report {
    #[must_use]
    pub fn with(self, symptom: Symptom, is_present: bool) -> Self {
        Self(self.0 | u32::from(is_present) << symptom as u32)
    }

    pub fn has(self, symptom: Symptom) -> bool {
        self.0 & 1 << symptom as u32 != 0
    }

    fn rows(mut self) -> impl Iterator<Item = &'static Row> {
        std::iter::from_fn(move || {
            let lowest = (self.0 != 0).then(|| self.0.trailing_zeros())?;
            self.0 ^= 1 << lowest;
            Some(&TABLE[lowest as usize])
        })
    }

    /// The least that any symptom lets the node serve.
    pub fn serves(self) -> Serve {
        let allowed = self.rows().map(|row| row.serve);
        allowed.min().unwrap_or(Serve::Everything)
    }

    pub fn sheds_sessions(self) -> bool {
        self.rows().any(|row| row.serve == Serve::ShedSessions)
    }

    /// The most clients that any symptom has the node send elsewhere.
    pub fn shedding(self) -> Shedding {
        let each = self.rows().map(|row| match row.serve {
            Serve::ShedClients => Shedding::Clients,
            Serve::ShedStarts => Shedding::Starts,
            _ => Shedding::Nobody,
        });
        each.max().unwrap_or_default()
    }

    /// Whether the node could stand for election, and then do the job.
    pub fn is_fit_to_lead(self) -> bool {
        self.rows().all(|row| matches!(row.lead, Lead::Fit))
    }

    pub fn reasons_to_give_way(self) -> impl Iterator<Item = GiveWay> {
        self.rows().filter_map(|row| match row.lead {
            Lead::Unfit(give_way) => Some(give_way),
            _ => None,
        })
    }

    pub fn reasons_to_replace(self) -> impl Iterator<Item = Replacement> {
        self.rows().filter_map(|row| match row.lead {
            Lead::Replace(replacement) => Some(replacement),
            _ => None,
        })
    }

    /// The least that any symptom lets the member count for in a change of membership.
    pub fn condition(self) -> Condition {
        let conditions = self.rows().map(|row| row.membership);
        conditions.min().unwrap_or(Condition::Current)
    }

    pub fn needs(self, hold: LeaseHold) -> bool {
        self.rows().any(|row| row.lease_clock == hold)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Event;

    fn report(symptoms: &[Symptom]) -> Report {
        (symptoms.iter()).fold(Report::default(), |report, symptom| {
            report.with(*symptom, true)
        })
    }

    #[test]
    fn a_node_without_symptoms_does_everything() {
        let healthy = Report::default().with(Symptom::Silent, false);
        assert_eq!(
            (healthy.serves(), healthy.condition()),
            (Serve::Everything, Condition::Current)
        );
        assert!(healthy.is_fit_to_lead() && !healthy.needs(LeaseHold::Stop));
    }

    #[test]
    fn the_worst_symptom_decides_each_question() {
        let sick = report(&[
            Symptom::Behind,
            Symptom::ApplyStuck,
            Symptom::LinksLate,
            Symptom::NotCurrent,
        ]);
        assert_eq!(
            (sick.serves(), sick.condition()),
            (Serve::StaleReads, Condition::Unreliable)
        );
        assert!(sick.sheds_sessions() && !sick.is_fit_to_lead());
    }

    #[test]
    fn reasons_to_give_way_come_in_the_order_of_the_table() {
        let reasons = report(&[Symptom::ApplyStuck, Symptom::LogOutrun]).reasons_to_give_way();
        assert!(
            reasons
                .map(|reason| reason.event)
                .eq([Event::DiskStalled, Event::ApplyStalled])
        );
    }

    #[test]
    fn what_load_alone_can_cause_moves_no_leader() {
        use Symptom::*;
        let loaded = report(&[
            NotCurrent,
            LongStall,
            Lagging,
            FarBehind,
            CommitStalled,
            NoVoterServes,
        ]);
        assert_eq!(loaded.reasons_to_give_way().next(), None);
    }
}
