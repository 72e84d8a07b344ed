//! Judges what a run recorded. Nothing here does I/O, so tests can feed it wrong answers.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;

use crate::{
    fleet::{Record, Session, Write},
    protocol::Listing,
    workload::{KEYS, Workload, digest},
};

pub struct Evidence {
    pub workload: Workload,
    pub record: Record,
    /// What the store held at the end, while the second fleet was still renewing.
    pub listing: Listing,
    /// The running voters' hashes at one position in the log, if they reached one.
    pub hashes: Option<Vec<u64>>,
    pub leases_probed: u64,
    pub leases_early: u64,
    /// When the last dead lease ended.
    pub all_ended_at: Option<Duration>,
    pub elections: Elections,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    NeverReady,
    LiveSessionLost,
    LeaseEndedEarly,
    LeaseGrantedTwice,
    DeadLeaseLeft,
    DeadKeyLeft,
    LiveKeyWrong,
    DataKeysWrong,
    RevisionOutOfOrder,
    TokenOutOfOrder,
    HashesDiffer,
    ElectionWithoutFault,
    UnexpectedAnswer,
}

/// How many times each check failed. It is empty for a good run.
pub type Failures = BTreeMap<Failure, u64>;

/// Counts the changes of leader that no fault explains.
#[derive(Default)]
pub struct Elections {
    term: Option<u64>,
    is_expected: bool,
    unexplained: u64,
}

impl Elections {
    /// Call it when the leader is killed.
    pub fn expect_one(&mut self) {
        self.is_expected = true;
    }

    pub fn note_leader(&mut self, term: u64) {
        if self.term.is_some_and(|last| term > last) && !std::mem::take(&mut self.is_expected) {
            self.unexplained += 1;
        }
        self.term = self.term.max(Some(term));
    }
}

impl Evidence {
    /// The sessions of the fleet that starts after the blip.
    pub fn new_sessions(&self) -> impl Iterator<Item = &Session> {
        let first = self.workload.options.instances;
        self.record
            .sessions
            .iter()
            .filter(move |session| session.instance >= first)
    }
}

pub fn judge(evidence: &Evidence) -> Failures {
    let Record {
        sessions,
        writes,
        errors,
        ..
    } = &evidence.record;
    let count = |is_wrong: &dyn Fn(&Session) -> bool| {
        sessions.iter().filter(|session| is_wrong(session)).count() as u64
    };
    let lost_early = count(&|session| session.lost_at.is_some_and(|at| at < session.safe_until));
    // A join makes all its keys in one revision.
    let is_joined = evidence.workload.options.attach;
    let is_too_old = |token: i64, put: i64| token < put || (token == put && !is_joined);
    let has_old_token = |session: &Session| {
        let [puts @ .., token] = session.revisions;
        session.ready_at.is_some() && puts.iter().any(|&put| is_too_old(token, put))
    };
    let hashes_agree = evidence
        .hashes
        .as_ref()
        .is_some_and(|hashes| hashes.iter().all(|&hash| hash == hashes[0]));
    let (wrong_keys, dead_keys) = compare_keys(evidence);
    let data_keys = evidence.workload.options.data_keys();
    let mut failures = Failures::from([
        (
            Failure::NeverReady,
            count(&|session| session.ready_at.or(session.lost_at).is_none()),
        ),
        (
            Failure::LiveSessionLost,
            count(&|session| session.lost_at.is_some()),
        ),
        (Failure::LeaseEndedEarly, evidence.leases_early + lost_early),
        (
            Failure::LeaseGrantedTwice,
            repeats(sessions.iter().filter_map(|session| session.lease)),
        ),
        (
            Failure::DeadLeaseLeft,
            evidence.all_ended_at.is_none().into(),
        ),
        (Failure::DeadKeyLeft, dead_keys),
        (Failure::LiveKeyWrong, wrong_keys),
        (
            Failure::DataKeysWrong,
            evidence.listing.data_keys.abs_diff(data_keys),
        ),
        (Failure::RevisionOutOfOrder, misordered(writes)),
        (Failure::TokenOutOfOrder, count(&has_old_token)),
        (Failure::HashesDiffer, (!hashes_agree).into()),
        (
            Failure::ElectionWithoutFault,
            evidence.elections.unexplained,
        ),
        (Failure::UnexpectedAnswer, errors.values().sum()),
    ]);
    failures.retain(|_, count| *count > 0);
    failures
}

/// Each write must take a revision of its own, above all that were acknowledged before it was sent.
/// An acknowledged write that a fault loses shows here too, since its revision is given out again.
fn misordered(writes: &[Write]) -> u64 {
    let stale = writes
        .iter()
        .filter(|write| write.revision <= write.sent_after);
    stale.count() as u64 + repeats(writes.iter().map(|write| write.revision))
}

fn repeats(numbers: impl Iterator<Item = i64>) -> u64 {
    let mut numbers: Vec<i64> = numbers.collect();
    numbers.sort_unstable();
    numbers.windows(2).filter(|pair| pair[0] == pair[1]).count() as u64
}

/// Counts the acknowledged keys of live sessions that are not stored as acknowledged, and the
/// stored keys that no session of the second fleet wrote.
fn compare_keys(evidence: &Evidence) -> (u64, u64) {
    let mut stored = evidence.listing.keys.clone();
    stored.sort_unstable_by_key(|key| key.digest);
    let (mut wrong, mut unexplained) = (0, stored.len() as u64);
    for session in evidence.new_sessions() {
        let Some(lease) = session.lease else { continue };
        for (number, &revision) in session.revisions.iter().enumerate() {
            let put = evidence
                .workload
                .leased_put(session.instance, lease, number);
            let place =
                stored.binary_search_by_key(&digest(&put.key, &put.value), |key| key.digest);
            let key = place.ok().map(|place| stored[place]);
            unexplained = unexplained.saturating_sub(key.is_some().into());
            let may_be_rewritten = session.has_repeated && number < KEYS - 1;
            // A repeated join finds its candidacy, and is answered with its own revision.
            let may_be_older = session.has_repeated && evidence.workload.options.attach;
            let is_right = key.is_some_and(|key| {
                key.lease == lease
                    && key.create_revision <= revision
                    && (revision <= key.mod_revision || may_be_older && number == KEYS - 1)
                    && (may_be_rewritten || key.create_revision == key.mod_revision)
            });
            wrong +=
                u64::from(number < session.keys_written && session.lost_at.is_none() && !is_right);
        }
    }
    (wrong, unexplained)
}
