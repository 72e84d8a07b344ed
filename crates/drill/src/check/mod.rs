//! Judges what clients saw against the record. Nothing here does I/O or reads a clock.

mod faults;
mod record;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use serde::Serialize;

use crate::clock::Moment;
use crate::evidence::{Chain, InstanceEvidence, Session, View, Win, Write};
use crate::keys::Topic;
pub use faults::{NodeLife, Sightings};
use record::Candidacy;
pub use record::Record;

const DEAD_SESSIONS: &str = "dead sessions expired";
const FINAL_VIEWS: &str = "final views are complete";
const NO_ELECTION: &str = "load caused no election";

/// The outcome of one check.
#[derive(Clone, Debug, Serialize)]
pub struct Check {
    pub name: &'static str,
    /// What was counted, in the plural.
    pub unit: &'static str,
    pub examined: u64,
    pub failed: u64,
    /// Those of the failures that slowness could explain. The others are wrong answers.
    pub late: u64,
    pub examples: Vec<String>,
}

impl Check {
    const MAX_EXAMPLES: usize = 3;

    pub fn new(name: &'static str, unit: &'static str) -> Self {
        Self {
            name,
            unit,
            examined: 0,
            failed: 0,
            late: 0,
            examples: Vec::new(),
        }
    }

    /// Counts one item, and what was wrong with it, if anything.
    pub fn judge(&mut self, problem: Option<String>) {
        self.examined += 1;
        self.failed += u64::from(problem.is_some());
        if self.examples.len() < Self::MAX_EXAMPLES {
            self.examples.extend(problem);
        }
    }

    pub fn judging(mut self, problems: impl IntoIterator<Item = Option<String>>) -> Self {
        problems.into_iter().for_each(|problem| self.judge(problem));
        self
    }

    /// Marks the failures so far as ones that slowness could explain.
    pub fn of_speed(self) -> Self {
        Self {
            late: self.failed,
            ..self
        }
    }

    /// For failures that only slow nodes explain. What starves the drill starves no other machine.
    pub fn of_node_speed(self, shares_machine: bool) -> Self {
        if shares_machine {
            self.of_speed()
        } else {
            self
        }
    }

    /// Whether it found what even a cluster that is loaded past its limit must never do.
    pub fn found_a_lie(&self) -> bool {
        self.failed > self.late && ![DEAD_SESSIONS, FINAL_VIEWS, NO_ELECTION].contains(&self.name)
    }

    pub fn passed(&self) -> bool {
        self.failed == 0
    }
}

/// Everything known about a run with a fleet.
pub struct Case<'a> {
    pub record: &'a Record,
    pub instances: &'a [InstanceEvidence],
    /// The coordinator's own acknowledged puts.
    pub writes: &'a [Write],
    /// Watches that the coordinator held to the end.
    pub views: &'a [View],
    /// The revision that every live watch had to reach.
    pub final_revision: i64,
    /// The services below this number hold elections.
    pub elections: u32,
    /// How far two processes' clocks may differ.
    pub clock_error: Duration,
    /// Whether the nodes run on the drill's machine.
    pub shares_machine: bool,
}

impl Case<'_> {
    pub fn checks(&self) -> Vec<Check> {
        let mut checks = vec![
            self.readiness().of_speed(),
            self.leaderships().of_speed(),
            self.live_sessions().of_speed(),
            self.early_expiry(),
            self.dead_sessions().of_node_speed(self.shares_machine),
            self.single_holders(),
            self.lists(),
            self.fresh_reads(),
            self.watches(),
            self.final_views(),
            self.acknowledged_writes(),
            self.record.coherence.clone(),
        ];
        checks.extend(Some(self.states()).filter(|check| check.examined > 0));
        checks
    }

    fn sessions(&self) -> impl Iterator<Item = (&InstanceEvidence, &Session)> {
        self.instances.iter().flat_map(|instance| {
            instance
                .sessions
                .iter()
                .map(move |session| (instance, session))
        })
    }

    fn fleet_views(&self) -> impl Iterator<Item = &View> {
        self.instances
            .iter()
            .flat_map(|instance| instance.views.iter().flatten().chain(&instance.ended_views))
    }

    /// When the session's lease was first known to be gone.
    fn end_of(&self, session: &Session) -> Option<Moment> {
        self.record
            .expiry(session.lease)
            .map(|sighting| sighting.at)
            .into_iter()
            .chain(session.told_gone)
            .min()
    }

    fn readiness(&self) -> Check {
        let judge = |instance: &InstanceEvidence| {
            instance
                .ready_at()
                .is_none()
                .then(|| format!("{} never got ready", instance.name()))
        };
        Check::new("every instance got ready", "instances")
            .judging(self.instances.iter().map(judge))
    }

    fn leaderships(&self) -> Check {
        let mut led = vec![false; self.elections as usize];
        for (instance, session) in self.sessions().filter(|(_, it)| it.win.is_some()) {
            led[instance.service as usize] |= !instance.killed && session.is_held();
        }
        let judge = |(service, led): (usize, bool)| {
            (!led).then(|| format!("service {service} ended with no live leader"))
        };
        Check::new("every service has a live leader", "services")
            .judging(led.into_iter().enumerate().map(judge))
    }

    fn live_sessions(&self) -> Check {
        Check::new("no live session was lost", "sessions").judging(self.sessions().map(
            |(instance, session)| {
                let end = (self.end_of(session).into_iter().chain(session.gave_up))
                    .min()
                    .filter(|&end| end <= instance.alive_until)?;
                Some(format!(
                    "{} lost lease {:x}, {:.1?} after it was due to start",
                    instance.name(),
                    session.lease,
                    end - instance.due
                ))
            },
        ))
    }

    fn early_expiry(&self) -> Check {
        Check::new("no lease expired early", "sessions").judging(self.sessions().map(
            |(instance, session)| {
                if self.dropped_from_line(instance, session) {
                    return Some(format!(
                        "the candidate's key of {} went before its lease",
                        instance.name()
                    ));
                }
                let early = session.safe_until - self.end_of(session)?;
                (early > self.clock_error).then(|| {
                    format!(
                        "lease {:x} of {} ended {early:.1?} early",
                        session.lease,
                        instance.name()
                    )
                })
            },
        ))
    }

    /// A candidate's key may go before its lease only if it had not won and its call was cut off.
    /// Each such call accounts for one withdrawal, which may come late but not before the call.
    fn dropped_from_line(&self, instance: &InstanceEvidence, session: &Session) -> bool {
        let line = self.record.line(instance.service).iter();
        let mut own = line.filter(|candidacy| candidacy.lease == session.lease);
        let mut cut_calls = session.cut_campaigns.iter();
        own.any(|candidacy| {
            self.record.withdrawal(candidacy).is_some_and(|left| {
                let left_by = left.at + self.clock_error;
                let dead = instance.killed && left_by >= instance.alive_until;
                let excused = dead || cut_calls.next().is_some_and(|&sent| sent <= left_by);
                candidacy.was_won_by(session) || !excused
            })
        })
    }

    fn dead_sessions(&self) -> Check {
        let dead = self.sessions().filter(|(instance, _)| instance.killed);
        Check::new(DEAD_SESSIONS, "sessions").judging(dead.map(|(instance, session)| {
            let lingers = self.record.lease(session.lease)?.expired.is_none();
            lingers.then(|| format!("the keys of {} outlived the run", instance.name()))
        }))
    }

    fn single_holders(&self) -> Check {
        let sessions: HashMap<_, _> = self
            .sessions()
            .map(|(_, session)| (session.lease, session))
            .collect();
        let wins = self
            .sessions()
            .filter_map(|(instance, session)| Some((instance, session.lease, session.win?)));
        Check::new("one leader at a time", "wins").judging(wins.map(|(instance, lease, win)| {
            let problem = self.flaw_in_win(instance.service, lease, win, &sessions)?;
            Some(format!(
                "{} won service {} with token {}, but {problem}",
                instance.name(),
                instance.service,
                win.token
            ))
        }))
    }

    fn flaw_in_win(
        &self,
        service: u32,
        lease: i64,
        win: Win,
        sessions: &HashMap<i64, &Session>,
    ) -> Option<String> {
        let candidates = self.record.line(service);
        let own = |candidate: &Candidacy| (candidate.lease, candidate.token) == (lease, win.token);
        let Some(place) = candidates.iter().position(own) else {
            return Some("its key was not created at that revision".into());
        };
        let rival = candidates[..place].iter().find(|rival| {
            let gone_by_revision = rival
                .left
                .is_some_and(|left| win.revision.is_none_or(|told| left.revision <= told));
            let may_still_act = sessions.get(&rival.lease).is_some_and(|session| {
                // A waiter whose call was cut off cannot think that it leads. A winner can.
                let gave_up = self.record.withdrawal(rival).is_some() && !rival.was_won_by(session);
                !gave_up && win.at + self.clock_error < session.safe_until
            });
            !gone_by_revision || may_still_act
        });
        rival.map(|rival| {
            format!(
                "the older candidate with lease {:x} still stood",
                rival.lease
            )
        })
    }

    fn lists(&self) -> Check {
        Check::new("lists match the history", "lists").judging(self.fleet_views().map(|view| {
            let wrong =
                self.record.point(view.topic, view.listed_at).list_digest != view.list_digest;
            wrong.then(|| {
                format!(
                    "the list of {:?} at revision {} is wrong",
                    view.topic, view.listed_at
                )
            })
        }))
    }

    fn fresh_reads(&self) -> Check {
        Check::new("no read was stale", "instances").judging(self.instances.iter().map(
            |instance| {
                let stale = instance.stale_reads.first()?;
                Some(format!(
                    "{} read at revision {} after {} was acknowledged",
                    instance.name(),
                    stale.read_at,
                    stale.acknowledged
                ))
            },
        ))
    }

    fn watches(&self) -> Check {
        Check::new("watches are in order, without gaps", "watches").judging(self.fleet_views().chain(self.views).map(|view| {
            let &View { topic, listed_at, through, events, .. } = view;
            let owed = self.record.point(topic, through).events.since(self.record.point(topic, listed_at).events);
            (events != owed).then(|| {
                let (got, owed) = (events.len, owed.len);
                format!("a watch of {topic:?} after revision {listed_at} through {through} got {got} events that are not the {owed} owed")
            })
        }))
    }

    /// Views that may skip states have no events to count. Instead, every state that they showed is judged.
    fn states(&self) -> Check {
        let judge = |instance: &InstanceEvidence| {
            if let Some(error) = &instance.bad_update {
                return Some(format!("{}: {error}", instance.name()));
            }
            let (views, mut reached) = (instance.views.iter().flatten(), 0);
            let is_wrong = |&&(revision, digest): &&(i64, u32)| {
                let point = |view: &View| self.record.point(view.topic, revision).list_digest;
                std::mem::replace(&mut reached, revision) > revision
                    || views.clone().map(point).fold(0, u32::wrapping_add) != digest
            };
            let (revision, _) = instance.states.iter().find(is_wrong)?;
            let name = instance.name();
            Some(format!(
                "the views of {name} went back, or were wrong, at revision {revision}"
            ))
        };
        let attached =
            (self.instances.iter()).filter(|it| !it.states.is_empty() || it.bad_update.is_some());
        Check::new("views were right after every response", "instances")
            .judging(attached.map(judge))
    }

    /// A view that has no watch open is merely late. One that has may have been denied an event.
    fn final_views(&self) -> Check {
        let views = |is_watching: bool| {
            let live = (self.instances.iter())
                .filter(move |it| !it.killed && it.is_watching == is_watching);
            live.flat_map(|instance| instance.views.iter().flatten())
        };
        let judge = |view: &View| self.missing_tail(view.topic, view.through);
        Check::new(FINAL_VIEWS, "views")
            .judging(views(false).map(judge))
            .of_speed()
            .judging(views(true).chain(self.views).map(judge))
    }

    fn missing_tail(&self, topic: Topic, through: i64) -> Option<String> {
        let last = self.record.point(topic, self.final_revision).revision;
        (through < last)
            .then(|| format!("a view of {topic:?} stopped at revision {through}, short of {last}"))
    }

    fn acknowledged_writes(&self) -> Check {
        let writes = self
            .instances
            .iter()
            .flat_map(|instance| &instance.writes)
            .chain(self.writes);
        Check::new("acknowledged writes are in the history", "writes").judging(writes.map(
            |write| {
                (!self.record.writes.contains(write)).then(|| {
                    format!(
                        "the put acknowledged at revision {} is missing",
                        write.revision
                    )
                })
            },
        ))
    }
}

/// Compares one key, as a node finally holds it, with the record.
pub fn stored_key(key: &[u8], recorded: Option<u32>, stored: Option<u32>) -> Option<String> {
    let problem = match (recorded, stored) {
        _ if recorded == stored => return None,
        (Some(_), None) => "is missing",
        (None, _) => "is still there after its deletion",
        (Some(_), Some(_)) => "is not what was last written",
    };
    Some(format!("{} {problem}", key.escape_ascii()))
}

/// What a client saw of old history.
pub struct Resumption {
    pub from: i64,
    /// The revision of its last event, or the one before `from`.
    pub through: i64,
    pub events: Chain,
    /// The oldest retained revision, if it was told that its own was gone.
    pub compacted: Option<i64>,
    pub current: bool,
}

impl Resumption {
    /// Judges it against the puts that it was `owed`, on a cluster compacted at `compacted_at`.
    pub fn flaw(&self, owed: &[Write], compacted_at: i64) -> Option<String> {
        let mut expected = Chain::default();
        let due = owed
            .iter()
            .take_while(|write| self.current || write.revision <= self.through);
        due.for_each(|write| expected.push(write.digest));
        let problem = match self.compacted {
            _ if self.events != expected => format!(
                "got {} events that are not the {} owed",
                self.events.len, expected.len
            ),
            None if !self.current => format!("stopped at revision {}", self.through),
            Some(oldest) if oldest != compacted_at || self.through + 1 >= oldest => {
                format!(
                    "was told after {} that history starts at {oldest}, with {compacted_at} retained",
                    self.through
                )
            }
            _ => return None,
        };
        Some(format!("a watch from revision {} {problem}", self.from))
    }
}

/// A new leader, and when it was first seen.
#[derive(Clone, Copy, Debug)]
pub struct Election {
    pub term: u64,
    pub at: Moment,
}

/// Each of the `excused` times excuses its first election. Any other was caused by load alone.
pub fn elections(
    seen: &[Election],
    excused: impl IntoIterator<Item = Range<Moment>>,
    origin: Moment,
) -> Check {
    let mut excused: Vec<_> = excused.into_iter().collect();
    Check::new(NO_ELECTION, "elections").judging(seen.iter().map(|election| {
        let unexcused = excused
            .extract_if(.., |window| window.contains(&election.at))
            .next()
            .is_none();
        unexcused.then(|| {
            format!(
                "term {} began at {:+.1} s",
                election.term,
                election.at.seconds_after(origin)
            )
        })
    }))
}
