//! The check on each answer.
//!
//! Every answer names a revision, and revisions are the order of the linearization. So a history
//! is linearizable if each answer agrees with the oracle at its revision, and that revision is no
//! older than any that a client had been told of when the request was sent.

use bytes::Bytes;
use prost::Message;
use tidewater_node::Applied;
use tidewater_state::{Caller, Record};
use tidewater_wire::{KeyRange, Revision, errors, pb};

use super::{DATA, Intent, LOCK, Read, ReadKind, Request, Session};
use crate::dice::SECOND;
use crate::world::World;

impl World {
    pub fn refuse(&mut self, request: Request) {
        tracing::debug!("refused a write");
        self.count("client: write refused");
        self.oracle.note_refused(request.payload());
    }

    pub fn answer_write(&mut self, machine: usize, request: Request, mut applied: Applied) {
        let is_near_quota = self.oracle.was_near_quota(&request.payload());
        let Request {
            refused,
            intent,
            round,
            seen,
            ..
        } = request;
        refused.add_replies(&mut applied.replies);
        let lacks_room =
            matches!(applied.replies.first(), Some(Err(it)) if it.is(&errors::NO_SPACE));
        let is_read_only =
            matches!(applied.replies.first(), Some(Err(it)) if *it == errors::READ_ONLY);
        let (at, sent_at, now) = (applied.revision, round.proposed, self.now);
        self.process(machine).slack.end_round(round, now);
        tracing::debug!(%at, ?sent_at, "answered a write");
        self.count("client: write answered");
        self.machines[machine].wrote_at = sent_at.max(self.machines[machine].wrote_at);
        let succeeded = applied
            .replies
            .iter()
            .all(|reply| reply.as_ref().is_ok_and(|reply| reply.succeeded()));
        if !matches!(intent, Intent::Renew(_)) {
            assert!(
                at >= seen,
                "P4: a write was ordered at {at}, before {seen}, which preceded it"
            );
            self.oracle.note_seen(at);
        }
        match intent {
            Intent::Probe => self.clients.probe = Some(!lacks_room),
            Intent::Put(..) | Intent::Grant(..) | Intent::Fenced(_)
                if lacks_room || is_read_only =>
            {
                if is_read_only {
                    self.count("client: write refused in read-only mode");
                } else {
                    self.count("client: write refused at the quota");
                    assert!(is_near_quota, "a write was refused well below the quota");
                }
                if let Intent::Put(put, _) = intent {
                    let stored = self.record_at(&put.key, at);
                    assert!(
                        stored.is_none_or(|record| record.value() != put.value),
                        "P3: a put that was refused is in history"
                    );
                }
            }
            Intent::Put(put, expected) => {
                let before = if succeeded { at.previous() } else { at };
                let should_succeed =
                    expected.is_none_or(|expected| self.last_change(&put.key, before) == expected);
                assert_eq!(
                    succeeded, should_succeed,
                    "P4: a comparison came out wrong at {at}"
                );
                let stored = self
                    .record_at(&put.key, at)
                    .filter(|record| record.mod_revision() == at);
                let is_stored =
                    at > seen && stored.is_some_and(|record| record.value() == put.value);
                assert_eq!(
                    is_stored, succeeded,
                    "P1: the put answered at {at} is not in history"
                );
            }
            Intent::Grant(..) if !succeeded && self.oracle.predecessor.is_some() => {
                self.count("takeover: a session was held back");
            }
            Intent::Grant(session, lease) => {
                self.acknowledge(machine, session, lease, super::TTL, round);
                self.clients.sessions[session] = Session {
                    lease: Some(lease),
                    ..Session::default()
                };
            }
            Intent::Renew(renewal) => self.end_renewal(machine, *renewal, &applied),
            Intent::Fenced(token) if succeeded => {
                self.count("client: fenced write accepted");
                let holder = self.holder_at(at).map(|record| record.create_revision());
                assert_eq!(
                    holder,
                    Some(token),
                    "P6: a write by a former holder was accepted at {at}"
                );
                let (last_at, last_token) = self.clients.last_fenced;
                assert!(
                    at < last_at || token >= last_token,
                    "P6: token {token} followed {last_token}"
                );
                self.clients.last_fenced = self.clients.last_fenced.max((at, token));
            }
            Intent::Fenced(token) if token < self.oracle.first_state.revision() => {
                self.count("takeover: an old token was turned away");
            }
            Intent::Fenced(_) => self.count("client: fenced write turned away"),
            Intent::LockCall(step) => {
                if let Some(Ok(reply)) = applied.replies.into_iter().next() {
                    self.answer_lock_call(machine, step, reply);
                }
            }
            Intent::Other => {}
        }
    }

    pub fn answer_read(&mut self, machine: usize, read: Read) {
        let store = self.process(machine).store.clone();
        let at = store.state().revision();
        tracing::debug!(%at, "answered a read");
        self.count("client: read answered");
        assert!(
            at >= read.seen,
            "P4: a read at {at} missed revision {}, which preceded it",
            read.seen
        );
        self.oracle.note_seen(at);
        match read.kind {
            ReadKind::List(revision) => {
                let range = KeyRange::prefix(DATA.into());
                let (key, range_end) = range.clone().into_wire();
                let request = pb::RangeRequest {
                    key,
                    range_end,
                    revision: revision.0,
                    ..Default::default()
                };
                let reply = store.state().range(&Caller::Anonymous, &request);
                let revision = if revision == Revision(0) {
                    at
                } else {
                    revision
                };
                match reply.and_then(|reply| reply.finish(&*store.history)) {
                    Ok(body) => {
                        let listed = body
                            .decode::<pb::RangeResponse>()
                            .expect("the state encoded it")
                            .kvs;
                        let expected = self.oracle.records_at(&range, revision).map(Record::wire);
                        let agrees = listed.iter().map(Message::encode_to_vec).eq(expected);
                        assert!(
                            agrees,
                            "P4: a list at revision {revision} differs from history"
                        );
                    }
                    Err(status) if status.is(&errors::COMPACTED) => {
                        assert!(
                            revision < self.oracle.compacted(),
                            "P5: revision {revision} is not compacted"
                        );
                    }
                    Err(status) => {
                        let history = &store.history;
                        let is_excused =
                            || self.machines[machine].damaged || !history.gaps().is_empty();
                        // A read can meet a value of a lost run before history has marked the gap.
                        while !is_excused()
                            && !history.values().is_loading()
                            && history.repay().unwrap_or(false)
                        {}
                        let excused = is_excused();
                        assert!(excused, "a list at revision {revision} failed: {status}");
                        self.count("client: old revision not yet fetched");
                    }
                }
            }
            ReadKind::Holder(session) => {
                let holder = store.state().oldest(LOCK.as_bytes()).cloned();
                assert_eq!(holder, self.holder_at(at), "P6: the wrong holder at {at}");
                let session = &mut self.clients.sessions[session];
                if let Some(holder) = holder.filter(|holder| Some(holder.lease()) == session.lease)
                {
                    session.token = Some(holder.create_revision());
                    self.check_against_the_old_holders(holder.create_revision());
                }
            }
        }
    }

    pub fn check_load_did_no_harm(&mut self) {
        self.count("run: load without faults");
        assert_eq!(
            self.oracle.elections(),
            1,
            "P8: load alone caused an election"
        );
        assert_eq!(
            self.clients.lost_sessions, 0,
            "P8: load alone cost a live session"
        );
        assert!(
            self.machines
                .iter()
                .all(|machine| machine.wrote_at > SECOND),
            "P8: a node took no writes"
        );
    }

    pub(super) fn record_at(&self, key: &Bytes, revision: Revision) -> Option<Record> {
        self.oracle
            .records_at(&KeyRange::new(key.clone(), Bytes::new()), revision)
            .next()
            .cloned()
    }

    pub(super) fn last_change(&self, key: &Bytes, revision: Revision) -> Revision {
        self.record_at(key, revision)
            .map_or(Revision(0), |record| record.mod_revision())
    }

    fn holder_at(&self, revision: Revision) -> Option<Record> {
        let queue = KeyRange::prefix(LOCK.into());
        self.oracle
            .records_at(&queue, revision)
            .min_by_key(|record| record.create_revision())
            .cloned()
    }
}
