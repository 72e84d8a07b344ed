//! An edge, as its front end sees it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use arc_swap::Guard;
use parking_lot::RwLockReadGuard;
use prost::Message;
use tidewater_feed::{
    changes,
    proto::{self, answer::Outcome, question::Ask},
};
use tidewater_flow::{credit::Grant, renewals::LeaseTerm};
use tidewater_host::uptime;
use tidewater_node::{Applied, ChangeListener, Health, Topology, written_weight};
use tidewater_server::backend::{
    Backend, Delays, Following, Patience, Pending, Read, Report, Whole,
};
use tidewater_state::{Auth, Body, Caller, Op, Proposal, Record, Reply, State};
use tidewater_storage::{History, Page, Query};
use tidewater_wire::{
    ClusterId, Generation, KeyRange, LeaseId, NodeId, Revision, Status, errors, pb,
};
use tokio::sync::watch;

use crate::{choice, reads, shared::Shared};

/// For an answer of the wrong kind. It leaves open what happened.
const UNEXPECTED: Status = errors::TIMED_OUT;

pub struct Edge(pub Arc<Shared>);

impl Edge {
    fn cluster(&self) -> &proto::Cluster {
        self.0.cluster.get().expect("it has been fed")
    }

    fn standing(&self) -> proto::Standing {
        *self.0.standing.lock()
    }

    fn ask_done(&self, ask: Ask) -> Pending<'static, ()> {
        let answer = self.0.ask(ask, uptime());
        Box::pin(async {
            matches!(answer.await?, Outcome::Done(_))
                .then_some(())
                .ok_or(UNEXPECTED)
        })
    }
}

impl Backend for Edge {
    fn id(&self) -> NodeId {
        self.0.id
    }

    fn cluster_id(&self) -> ClusterId {
        ClusterId(self.cluster().id)
    }

    fn generation(&self) -> Generation {
        choice::generation(self.cluster())
    }

    fn header(&self, revision: Revision) -> pb::ResponseHeader {
        pb::ResponseHeader {
            cluster_id: self.cluster().id,
            member_id: self.0.id.0,
            revision: revision.0,
            raft_term: self.0.term.load(Relaxed),
        }
    }

    fn health(&self) -> watch::Receiver<Health> {
        self.0.health.subscribe()
    }

    fn staleness(&self) -> Option<Duration> {
        let is_cut_off = self.0.health.borrow().cut_off;
        is_cut_off.then(|| self.0.staleness())
    }

    fn excess_staleness(&self) -> Option<Duration> {
        let current_for = self.0.config.node.timing().health.current_for;
        Some(self.0.staleness()).filter(|&age| age > current_for)
    }

    fn delays(&self) -> Delays {
        let standing = self.standing();
        Delays {
            round_trip: Duration::from_micros(self.0.round_trip.load(Relaxed)),
            sync: Duration::from_micros(standing.sync_delay),
            apply: Duration::from_micros(standing.apply_lag) + self.0.vitals.backlog(),
        }
    }

    fn network_queue(&self) -> Duration {
        self.0.vitals.network_queue()
    }

    fn topology(&self) -> Topology {
        self.0.vitals.monitor.lock().topology().clone()
    }

    fn report(&self, report: Report) {
        let mut monitor = self.0.vitals.monitor.lock();
        match report {
            Report::Load {
                lag, has_clients, ..
            } => monitor.report_front_end(lag, has_clients),
            Report::Clients(reading) => monitor.report_clients(reading),
        }
    }

    fn auth(&self) -> Guard<Arc<Auth>> {
        self.0.mirror.auth()
    }

    fn try_state(&self) -> Option<RwLockReadGuard<'_, State>> {
        self.0.mirror.state.try_read()
    }

    fn state(&self) -> RwLockReadGuard<'_, State> {
        self.0.mirror.state.read()
    }

    fn confirm(&self, reads: usize) -> Pending<'static, ()> {
        self.ask_done(Ask::Confirm(reads as u64))
    }

    fn read_elsewhere<'a>(
        &'a self,
        read: Read<'a>,
        caller: &dyn Fn() -> Result<Caller, Status>,
    ) -> Option<Pending<'a, Option<(Revision, Body)>>> {
        reads::read_elsewhere(&self.0, read, caller)
    }

    /// Its values are all in memory.
    fn load(&self, _: Vec<Record>) -> Pending<'_, ()> {
        Box::pin(async { Ok(()) })
    }

    fn history(&self) -> &Arc<History> {
        &self.0.mirror.history
    }

    fn add_change_listener(&self, listener: Arc<dyn ChangeListener>) {
        self.0.listeners.add(listener);
    }

    fn follow(&self, range: &KeyRange) -> Option<Pending<'_, Following>> {
        let range = Some(range.clone()).filter(|range| !range.is_empty())?;
        Some(Box::pin(reads::follow(&self.0, range)))
    }

    fn history_elsewhere(&self, query: &Query) -> Option<Pending<'_, Page>> {
        if self.history().has_in_memory(query) {
            return None;
        }
        let answer = self.0.ask(Ask::Page(query.into()), uptime());
        Some(Box::pin(async {
            let Outcome::Page(page) = answer.await? else {
                return Err(UNEXPECTED);
            };
            Ok(Page {
                changes: changes::decode(&page.changes).map_err(|_| UNEXPECTED)?,
                through: Revision(page.through),
            })
        }))
    }

    fn half_retention(&self) -> Option<Revision> {
        self.standing().half_retention.map(Revision)
    }

    fn write_clock(&self) -> Duration {
        uptime()
    }

    fn credit(&self) -> Grant {
        self.0.vitals.monitor.lock().grant()
    }

    /// It gives no reply after a time-out. Only the calls that it relays need one.
    fn propose(&self, proposal: Proposal, patience: Option<Patience>) -> Pending<'static, Applied> {
        let encoded = proposal.encode();
        (self.0.vitals.monitor.lock()).report_written(written_weight(&proposal, &encoded));
        let round = (!proposal.renewals.is_empty()).then(|| self.0.begin_renewals());
        let ask = Ask::Propose(proto::Propose {
            proposal: encoded,
            is_repeatable: proposal.commands.is_empty(),
        });
        let answer = self.0.ask(ask, patience.map_or_else(uptime, |it| it.since));
        Box::pin(async {
            let _round = round;
            let Outcome::Applied(applied) = answer.await? else {
                return Err(UNEXPECTED);
            };
            let reply = |reply: proto::Reply| match reply.failure {
                Some(failure) => Err(failure.into()),
                None => Ok(Reply::finished(
                    Revision(reply.revision),
                    Body::copy_of(&reply.body),
                    !reply.has_failed_comparison,
                )),
            };
            Ok(Applied {
                ttls: applied.ttls,
                replies: applied.replies.into_iter().map(reply).collect(),
                revision: Revision(applied.revision),
                lease_clock: Duration::from_micros(applied.lease_clock),
            })
        })
    }

    fn may_renew<'a>(&'a self, caller: &'a Caller, lease: LeaseId) -> Pending<'a, ()> {
        self.ask_done(Ask::MayRenew(proto::MayRenew {
            caller: Some(caller.into()),
            lease: lease.0,
        }))
    }

    fn lease_terms<'a>(&'a self, leases: &'a [LeaseId]) -> Pending<'a, Vec<Option<LeaseTerm>>> {
        let ids = leases.iter().map(|lease| lease.0).collect();
        let answer = self.0.ask(Ask::LeaseTerms(proto::Leases { ids }), uptime());
        Box::pin(async {
            let Outcome::LeaseTerms(terms) = answer.await? else {
                return Err(UNEXPECTED);
            };
            let deadlines = terms.deadlines.into_iter().map(Duration::from_micros);
            let term = |(ttl, deadline)| (ttl > 0).then_some(LeaseTerm { ttl, deadline });
            Ok(terms.ttls.into_iter().zip(deadlines).map(term).collect())
        })
    }

    fn chosen_grant(&self, request: pb::LeaseGrantRequest) -> Pending<'_, Op> {
        let answer = (self.0).ask(Ask::ChosenGrant(request.encode_to_vec().into()), uptime());
        Box::pin(async {
            let Outcome::Proposal(encoded) = answer.await? else {
                return Err(UNEXPECTED);
            };
            let command = Proposal::decode(encoded)
                .ok()
                .and_then(|mut it| it.commands.pop());
            command.map(|command| command.op).ok_or(UNEXPECTED)
        })
    }

    fn whole(&self) -> Whole<'_> {
        Whole::Elsewhere(self)
    }
}
