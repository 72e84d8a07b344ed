//! The wall clock, which a leader copies into its entries for whoever reads them later.

use std::time::Duration;

use tidewater_wire::Term;

use crate::Membership;
use crate::proto::EntryBody;

/// Earlier formats log the date, and nothing about it.
const FIRST_FORMAT: u8 = 6;

#[derive(Default)]
pub struct Dates {
    /// Since 1970.
    pub now: Duration,
    /// The second, since 1970, in which this machine booted.
    pub boot_s: Option<i64>,
    /// The term in which this node led while the clock stepped, until an entry says so.
    stepped_in: Option<Term>,
    /// Of the last term in which this node led, and compared the clock with most voters'.
    dispute: Option<Dispute>,
}

struct Dispute {
    term: Term,
    /// Whether the date has been disputed at each comparison in that term, and whether the log says so.
    stands: bool,
    is_logged: bool,
}

impl Dates {
    pub fn note_step(&mut self, led: Term, members: &Membership) {
        if members.format >= FIRST_FORMAT {
            self.stepped_in = Some(led);
        }
    }

    pub fn note_comparison(&mut self, led: Term, members: &Membership, is_disputed: bool) {
        if members.format < FIRST_FORMAT {
            return;
        }
        match self.dispute.as_mut().filter(|it| it.term == led) {
            Some(dispute) => dispute.stands &= is_disputed,
            None => {
                self.dispute = Some(Dispute {
                    term: led,
                    stands: is_disputed,
                    is_logged: false,
                });
            }
        }
    }

    /// See [`Committed::sole_clock`](crate::Committed::sole_clock).
    pub fn sole_clock(&self, members: &Membership) -> Option<i64> {
        (self.boot_s).filter(|_| members.format >= FIRST_FORMAT && members.voters().count() == 1)
    }

    /// Whether the leader of `term` should log an entry at once.
    pub fn has_news(&self, term: Term) -> bool {
        self.stepped_in == Some(term) || self.dispute.as_ref().is_some_and(|it| it.is_news(term))
    }

    pub fn stamp(&mut self, entry: &mut EntryBody, term: Term, members: &Membership) {
        entry.date_s = self.now.as_secs();
        entry.date_has_stepped = self.stepped_in.take() == Some(term);
        if entry.date_has_stepped {
            entry.sole_clock = self.sole_clock(members);
        }
        if let Some(dispute) = self.dispute.as_mut().filter(|it| it.is_news(term)) {
            dispute.is_logged = dispute.stands;
            entry.date_is_disputed = Some(dispute.stands);
        }
    }
}

impl Dispute {
    fn is_news(&self, term: Term) -> bool {
        self.term == term && self.stands != self.is_logged
    }
}
