//! A voter or a full replica, which has everything and passes nothing on.

use std::{sync::Arc, time::Duration};

use arc_swap::Guard;
use parking_lot::RwLockReadGuard;
use tidewater_flow::{credit::Grant, renewals::LeaseTerm};
use tidewater_node::{Applied, ChangeListener, Health, Node, Topology};
use tidewater_state::{Auth, Body, Caller, Op, Proposal, Record, Rules, State};
use tidewater_storage::{History, Page, Query};
use tidewater_wire::{ClusterId, Generation, KeyRange, LeaseId, NodeId, Revision, Status, pb};
use tokio::sync::watch;

use super::{Backend, Delays, Following, Patience, Pending, Read, Report, Whole};

impl Backend for Node {
    fn id(&self) -> NodeId {
        self.id()
    }

    fn cluster_id(&self) -> ClusterId {
        self.cluster_id()
    }

    fn generation(&self) -> Generation {
        Generation::of(self.cluster_id(), self.ancestry())
    }

    fn header(&self, revision: Revision) -> pb::ResponseHeader {
        pb::ResponseHeader {
            cluster_id: self.cluster_id().0,
            member_id: self.id().0,
            revision: revision.0,
            // Clients such as Patroni refuse a lower term than they have seen.
            raft_term: self.led_term().0,
        }
    }

    fn health(&self) -> watch::Receiver<Health> {
        self.health()
    }

    fn staleness(&self) -> Option<Duration> {
        self.staleness()
    }

    fn excess_staleness(&self) -> Option<Duration> {
        self.excess_staleness()
    }

    fn delays(&self) -> Delays {
        Delays {
            round_trip: self.round_trip(),
            sync: self.sync_delay(),
            apply: self.apply_lag(),
        }
    }

    fn network_queue(&self) -> Duration {
        self.network_queue()
    }

    fn topology(&self) -> Topology {
        self.topology()
    }

    fn report(&self, report: Report) {
        match report {
            Report::Load {
                lag,
                has_clients,
                is_crowded,
                sent_bytes,
            } => {
                self.report_sent(sent_bytes);
                self.report_front_end(lag, has_clients);
                self.report_crowd(is_crowded);
            }
            Report::Clients(reading) => self.report_clients(reading),
        }
    }

    fn auth(&self) -> Guard<Arc<Auth>> {
        self.auth()
    }

    fn try_state(&self) -> Option<RwLockReadGuard<'_, State>> {
        self.try_state()
    }

    fn state(&self) -> RwLockReadGuard<'_, State> {
        self.state()
    }

    fn confirm(&self, reads: usize) -> Pending<'static, ()> {
        Box::pin(self.confirm_for(reads))
    }

    fn read_elsewhere<'a>(
        &'a self,
        _: Read<'a>,
        _: &dyn Fn() -> Result<Caller, Status>,
    ) -> Option<Pending<'a, Option<(Revision, Body)>>> {
        None
    }

    fn load(&self, records: Vec<Record>) -> Pending<'_, ()> {
        Box::pin(self.load(records))
    }

    fn history(&self) -> &Arc<History> {
        self.history()
    }

    fn add_change_listener(&self, listener: Arc<dyn ChangeListener>) {
        self.add_change_listener(listener);
    }

    fn follow(&self, _: &KeyRange) -> Option<Pending<'_, Following>> {
        None
    }

    fn history_elsewhere(&self, _: &Query) -> Option<Pending<'_, Page>> {
        None
    }

    fn half_retention(&self) -> Option<Revision> {
        self.half_retention()
    }

    fn write_clock(&self) -> Duration {
        self.write_clock()
    }

    fn credit(&self) -> Grant {
        self.grant()
    }

    fn propose(&self, proposal: Proposal, patience: Option<Patience>) -> Pending<'static, Applied> {
        match patience {
            Some(it) => Box::pin(self.write_patiently(proposal, it.since, it.overdue)),
            None => Box::pin(self.write(proposal)),
        }
    }

    fn may_renew<'a>(&'a self, caller: &'a Caller, lease: LeaseId) -> Pending<'a, ()> {
        Box::pin(read(self, move |state| state.may_renew(caller, lease)))
    }

    fn lease_terms<'a>(&'a self, leases: &'a [LeaseId]) -> Pending<'a, Vec<Option<LeaseTerm>>> {
        Box::pin(read(self, |state| {
            let term = |&lease| {
                let (ttl, deadline) = state.lease_ttl(lease).zip(state.lease_deadline(lease))?;
                Some(LeaseTerm { ttl, deadline })
            };
            Ok(leases.iter().map(term).collect())
        }))
    }

    fn chosen_grant(&self, request: pb::LeaseGrantRequest) -> Pending<'_, Op> {
        Box::pin(read(self, move |state| {
            Ok(match self.rules() < Rules::Format3 {
                true => Op::LeaseGrant(request),
                false => state.chosen_grant(request),
            })
        }))
    }

    fn whole(&self) -> Whole<'_> {
        Whole::Here(self)
    }
}

fn read<T>(node: &Node, read: impl FnOnce(&State) -> T) -> impl Future<Output = T> {
    <dyn Backend>::read(node, read)
}
