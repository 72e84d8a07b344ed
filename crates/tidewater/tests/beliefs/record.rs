//! What each process believed and when, and what that must never show.

use std::{collections::BTreeMap, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Sessions last this long, and views are stale at this age.
pub const TTL: Duration = Duration::from_secs(3);
/// A command's lines carry no time, so they are stamped when they are read.
const READING_DELAY: Duration = Duration::from_secs(1);

/// Since boot, so that all processes agree on it.
pub type Time = Duration;

pub fn now() -> Time {
    clock_gettime(ClockId::Monotonic).try_into().unwrap()
}

/// The leader's token under [`LEADER`], and each instance's value under its id.
pub type Facts = BTreeMap<String, String>;
pub const LEADER: &str = "(leader)";

/// Which facts a view speaks for.
#[derive(Clone, Debug, Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Leader,
    Instances,
    /// A registration's word that it is listed.
    Instance(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Belief {
    /// A step of the holder's work, which nothing fences.
    Acted {
        token: i64,
        began: Time,
        ended: Time,
    },
    /// `revision` is `None` if the fence refused the write.
    Wrote {
        token: i64,
        sent: Time,
        revision: Option<i64>,
    },
    /// `facts` is `None` if the view said that it was stale, or the registration that it was unsure.
    Showed {
        scope: Scope,
        at: Time,
        facts: Option<Facts>,
    },
}

/// A linearizable read, made on a path that no test cuts.
#[derive(Clone, Debug)]
pub struct Truth {
    pub sent: Time,
    pub answered: Time,
    pub facts: Facts,
}

#[derive(Default)]
pub struct Record {
    /// With the name of the process, in the order in which each process reported them.
    pub beliefs: Vec<(String, Belief)>,
    pub truths: Vec<Truth>,
    /// Who was paused along with its work, and when it was resumed.
    pub resumed: Vec<(String, Time)>,
}

impl Scope {
    pub fn select(&self, facts: &Facts) -> Facts {
        let mut selected = facts.clone();
        selected.retain(|key, _| match self {
            Self::Leader => key == LEADER,
            Self::Instances => key != LEADER,
            Self::Instance(id) => key == id,
        });
        selected
    }
}

impl Record {
    /// Returns a summary, and panics if a promise was broken.
    pub fn check(&self) -> String {
        let (grants, overlaps) = self.check_holders();
        let refused = self.check_fences();
        let (fresh, stale) = self.check_views();
        assert!(overlaps <= self.resumed.len());
        assert!(refused > 0 && stale > 0, "the faults had no effect");
        format!(
            "{grants} grants, {overlaps} overlapping steps by paused holders, {refused} writes \
             fenced, {fresh} fresh and {stale} stale showings"
        )
    }

    fn first_acts(&self) -> BTreeMap<i64, Time> {
        let mut first = BTreeMap::new();
        for (_, belief) in &self.beliefs {
            if let Belief::Acted { token, began, .. } = *belief {
                first.entry(token).or_insert(began);
            }
        }
        first
    }

    fn check_holders(&self) -> (usize, usize) {
        let (first_acts, mut overlaps) = (self.first_acts(), 0);
        for (who, belief) in &self.beliefs {
            if let Belief::Acted {
                token,
                began,
                ended,
            } = *belief
                && let Some(successor) = succeeded(&first_acts, token).filter(|&at| at < ended)
            {
                let was_paused =
                    |(paused, at): &(String, Time)| paused == who && (began..ended).contains(at);
                assert!(
                    self.resumed.iter().any(was_paused),
                    "{who} worked under token {token} for {:?} after its successor began",
                    ended - successor
                );
                overlaps += 1;
            }
        }
        (first_acts.len(), overlaps)
    }

    fn check_fences(&self) -> usize {
        let (first_acts, mut applied, mut refused) = (self.first_acts(), BTreeMap::new(), 0);
        for (who, belief) in &self.beliefs {
            match *belief {
                Belief::Wrote { revision: None, .. } => refused += 1,
                Belief::Wrote {
                    token,
                    sent,
                    revision: Some(revision),
                } => {
                    let is_late = succeeded(&first_acts, token).is_some_and(|at| at < sent);
                    assert!(
                        !is_late,
                        "{who} wrote under {token} after its successor began"
                    );
                    assert_eq!(
                        applied.insert(revision, token),
                        None,
                        "a revision was reused"
                    );
                }
                _ => {}
            }
        }
        assert!(applied.values().is_sorted(), "tokens fell: {applied:?}");
        refused
    }

    /// A fact is wrong once a read that began after the view first showed it says otherwise, and
    /// no later read agrees. From then on the view has [`TTL`] to change it or say that it is stale.
    fn check_views(&self) -> (usize, usize) {
        let keys = self.truths.iter().flat_map(|truth| truth.facts.clone());
        let every_key: Facts = keys.collect();
        let mut shown_since: BTreeMap<_, (Option<&String>, Time)> = BTreeMap::new();
        let (mut fresh, mut stale) = (0, 0);
        for (who, belief) in &self.beliefs {
            let Belief::Showed { scope, at, facts } = belief else {
                continue;
            };
            let Some(facts) = facts else {
                stale += 1;
                continue;
            };
            fresh += 1;
            let until_now = &self.truths[..self.truths.partition_point(|truth| truth.sent < *at)];
            for key in scope
                .select(&every_key)
                .into_keys()
                .chain(facts.keys().cloned())
            {
                let value = facts.get(&key);
                let shown = shown_since.entry((who, scope, key.clone()));
                let shown = shown.or_insert((value, *at));
                if shown.0 != value {
                    *shown = (value, *at);
                }
                let contradicts =
                    |truth: &&Truth| truth.sent > shown.1 && truth.facts.get(&key) != value;
                if let Some(first) = until_now.iter().rev().take_while(contradicts).last() {
                    let wrong_for = at.saturating_sub(first.answered);
                    assert!(
                        wrong_for <= TTL + READING_DELAY,
                        "{who} showed {key} as {value:?} without a warning, {wrong_for:?} after {first:?}"
                    );
                }
            }
        }
        (fresh, stale)
    }
}

/// When a holder with a higher token first acted.
fn succeeded(first_acts: &BTreeMap<i64, Time>, token: i64) -> Option<Time> {
    first_acts.range(token + 1..).map(|(_, &at)| at).min()
}
