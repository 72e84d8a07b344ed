//! A survivor's side of a takeover: its answers while it runs, and its steps once it has pledged.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use tidewater_consensus::{FORMAT, MemberChange};
use tidewater_wire::{ClusterId, LogIndex, NodeId};

use super::{
    conversion, folders, lending,
    opening::OldCluster,
    record::{Action, Phase, Plan, Record, Report, Survivor},
    sighting::Sighting,
    stranded,
};
use crate::{
    Fatal, NodeConfig, StartError,
    machine::{
        Description, Disks, Identity, Request, Response, Stage, Store, Tuning,
        protocol::calls::Question,
    },
};

/// What a node must do after it has answered a takeover's call.
pub enum Duty {
    Stop(Fatal),
    /// Nobody awaits the outcome. The coordinator asks again until it sees the change.
    Propose(MemberChange),
}

impl Store {
    /// Answers a call that belongs to a takeover, and returns `None` for any other. `describe` gives the
    /// answers that come from some URLs.
    pub fn answer_takeover(
        &self,
        request: &Request,
        config: &NodeConfig,
        describe: impl Fn(&[String]) -> Vec<Description>,
    ) -> Option<(Response, Option<Duty>)> {
        let Some(Question::Takeover(call)) = &request.question else {
            return None;
        };
        let (mut survivor, description) = (self.as_survivor(config), self.description());
        if matches!(call.action, None | Some(Action::Pledge(_)))
            && let Err(error) = self.allow_for_logged_leases(&mut survivor)
        {
            return Some((Err(error.to_string()).into(), None));
        }
        let is_rehearsal = matches!(
            &call.action,
            Some(Action::Supersede(plan)) if self.still_has_founder(plan, describe)
        );
        let stranded = match (survivor.last_index, survivor.applied_index) {
            (0, 0) => stranded::record_of_stranded(&self.disks).ok().flatten(),
            _ => None,
        };
        let is_stranded = stranded.is_some();
        let outcome = match call.action.clone() {
            None => Ok(None),
            Some(Action::Pledge(it)) => {
                // This lock makes two coordinators take turns.
                let _identity = self.saved_identity.lock();
                pledge(&self.disks, it.plan, &survivor, &description)
                    .map(|successor| Some(Duty::Stop(Fatal::PledgedToTakeover(successor))))
            }
            Some(Action::Commit(_)) => Err("it has yet to leave the old cluster".into()),
            Some(Action::Supersede(_)) if is_rehearsal => Ok(None),
            Some(Action::Supersede(plan)) => self
                .yield_to_takeover(&plan, config)
                .map(|it| Some(Duty::Stop(it))),
            Some(Action::LeaveOut(id)) => Ok(self.leave_out(NodeId(id)).map(Duty::Propose)),
            Some(Action::TurnBack(plan)) => stranded::turn_back(&self.disks, stranded, plan)
                .map(|successor| Some(Duty::Stop(Fatal::PledgedToTakeover(successor)))),
        };
        let report = || {
            let report = Report {
                is_rehearsal,
                is_stranded,
                ..Report::of(&self.disks, survivor, &description)?
            };
            Ok(report.encode_to_vec().into())
        };
        Some(match outcome {
            Ok(duty) => (report().into(), duty),
            Err(reason) => (Err(reason).into(), None),
        })
    }

    fn leave_out(&self, id: NodeId) -> Option<MemberChange> {
        let members = self.membership();
        let checked = Some(members.version);
        (members.least_voters > 0 && members.voter_of(id).is_none())
            .then_some(MemberChange::Remove { id, checked })
    }

    pub(super) fn allow_for_logged_leases(&self, own: &mut Survivor) -> Result<(), Fatal> {
        let ttl = conversion::longest_ttl_after(&self.log, LogIndex(own.applied_index))?;
        own.longest_ttl_seconds = own.longest_ttl_seconds.max(ttl);
        Ok(())
    }

    pub(super) fn as_survivor(&self, config: &NodeConfig) -> Survivor {
        let (identity, image) = (self.identity(), self.capture());
        let (applied, state, last) = (image.point.position, image.state, self.log.last());
        // A snapshot is in place before the log is reset, so the log may not follow from the state.
        let follows = self.log.term(applied.index) == Some(applied.term);
        let can_found = self.log.base().index <= applied.index;
        let (last_term, last_index) = match follows || !can_found {
            true => (last.term, last.index),
            false => (applied.term, applied.index),
        };
        let seat = identity.membership.incarnations(identity.id).next();
        let seat = seat.filter(|_| identity.is_at_home(config));
        let inheritance = state.inheritance();
        Survivor {
            id: identity.id.0,
            name: config.name.clone(),
            peer_urls: (seat.map_or(&config.advertise_peer_urls, |it| &it.1.peer_urls)).clone(),
            last_term: last_term.0,
            last_index: last_index.0,
            applied_term: applied.term.0,
            applied_index: applied.index.0,
            revision: state.revision().0,
            revision_lead: inheritance.lead,
            longest_ttl_seconds: inheritance.longest_ttl_seconds,
            grants_held_millis: inheritance.grants_held.as_millis() as u64,
            can_found: can_found && last_index.0 > 0,
            has_all_history: self.history.gaps().is_empty(),
            incarnations: (identity.membership.incarnations(identity.id))
                .map(|(incarnation, _)| incarnation.0)
                .chain([self.id.0])
                .collect(),
        }
    }
}

impl Report {
    /// Of a node that is still in the old cluster.
    pub(super) fn of(
        disks: &Disks,
        survivor: Survivor,
        description: &Description,
    ) -> Result<Self, String> {
        Ok(Self {
            record: Record::load(&disks.data).map_err(|it| it.to_string())?,
            description: description.encode(),
            survivor,
            newest_format: FORMAT.into(),
            ..Self::default()
        })
    }
}

/// Records that the node leaves the old cluster, and returns the successor. One call may run at a time.
pub(super) fn pledge(
    disks: &Disks,
    plan: Plan,
    own: &Survivor,
    description: &Description,
) -> Result<ClusterId, String> {
    if plan.predecessor != description.identity.cluster.0
        || plan.survivors.iter().all(|it| it.id != own.id)
    {
        return Err("the plan is for other nodes".into());
    }
    if description.stage == Stage::Led {
        return Err("it still has a leader".into());
    }
    let earlier = Record::load(&disks.data).map_err(|it| it.to_string())?;
    if let Some(earlier) = earlier.filter(|it| it.phase() != Phase::Done) {
        return Err(pledged_to(&earlier));
    }
    let record = Record {
        plan,
        phase: Phase::Pledged.into(),
        own: own.clone(),
        description: description.encode(),
        ..Record::default()
    };
    (record.save(&disks.data)).map_err(|it| it.to_string())?;
    Ok(record.plan.successor())
}

fn pledged_to(record: &Record) -> String {
    format!("it takes part in takeover {}", record.plan.successor())
}

/// A node that has left the old cluster, and whose folders are not yet the successor's.
pub struct PledgedNode {
    disks: Disks,
    /// As it is on disk.
    record: Mutex<Record>,
    /// Whether a coordinator has told this very process to found the successor.
    is_told_to_found: AtomicBool,
    /// The plan for which it has opened its folders to lend history, and the store if they could be read.
    lent: Mutex<Option<(ClusterId, Option<Arc<Store>>)>>,
}

impl PledgedNode {
    /// Returns `None` if the node has no part in an unfinished takeover. Call it before anything else
    /// reads the folders, which the caller has locked.
    pub fn open(disks: &Disks, config: &NodeConfig) -> Result<Option<Self>, Fatal> {
        let record = Record::load(&disks.data)?;
        let committed = record.as_ref().filter(|it| it.phase() != Phase::Pledged);
        if let Some(successor) = committed.map(|it| it.plan.successor())
            && config.ignore_successor == Some(successor)
        {
            return Err(Fatal::TakeoverIsCommitted(successor));
        }
        (record.iter()).try_for_each(|it| it.make_durable(&disks.data))?;
        let Some(record) = record.filter(|it| it.phase() != Phase::Done) else {
            return Ok(None);
        };
        let is_withdrawn = config.ignore_successor == Some(record.plan.successor());
        if is_withdrawn && record.phase() == Phase::Pledged {
            Record::remove(&disks.data)?;
            return Ok(None);
        }
        Ok(Some(Self {
            disks: disks.clone(),
            is_told_to_found: false.into(),
            record: record.into(),
            lent: Mutex::default(),
        }))
    }

    /// The store from which this node [lends](lending) history. Its bar on certificates must be in
    /// force before any of that is sent.
    pub fn lent_store(&self) -> Option<Arc<Store>> {
        self.lent.lock().clone()?.1
    }

    /// Has a store open just while the founder may want to borrow from it.
    fn keep_lending(&self, tuning: &Tuning, record: &Record) {
        let plan = record.plan.successor();
        let lends = record.plan.lends_once_pledged
            && record.phase() == Phase::Pledged
            && !record.is_founder();
        (self.lent.lock()).take_if(|(lent_for, _)| !lends || *lent_for != plan);
        if lends && self.lent.lock().is_none() {
            let store = lending::open_to_lend(&self.disks, tuning, record)
                .inspect_err(|error| tracing::warn!(%error, "cannot lend history to the founder"));
            *self.lent.lock() = Some((plan, store.ok()));
        }
    }

    pub fn answer(&self, request: Request) -> Response {
        if let Some(Question::Takeover(call)) = request.question {
            return self.act(call.action).into();
        }
        let between_clusters = Description {
            stage: Stage::Searching,
            has_data: true,
            ..Description::default()
        };
        between_clusters.answer(request)
    }

    fn act(&self, action: Option<Action>) -> Result<Bytes, String> {
        let mut saved = self.record.lock();
        let mut record = saved.clone();
        // The saved description is of the old cluster, which a finished survivor is no longer in.
        match record.phase() {
            Phase::Done => return Err("it is starting in the new cluster".into()),
            Phase::Leaving | Phase::Returning => {
                return Err("it is returning to its old files".into());
            }
            _ => {}
        }
        let is_commit = matches!(action, Some(Action::Commit(_)));
        let (own_plan, is_open) = (record.plan.cluster, record.phase() == Phase::Pledged);
        match action {
            None => {}
            Some(Action::Pledge(pledge)) if pledge.plan.cluster == own_plan => {}
            Some(Action::Pledge(pledge)) if is_open && pledge.replaces == Some(own_plan) => {
                record.plan = pledge.plan;
            }
            Some(Action::Commit(plan)) if plan == own_plan && !is_open => {}
            Some(Action::Commit(plan)) if plan == own_plan && record.is_founder() => {
                let sealed = conversion::sealed_revision(&self.disks);
                record.sealed_revision = sealed.map_err(|it| it.to_string())?.0;
                record.set_phase(Phase::Committed);
            }
            Some(_) => return Err(pledged_to(&record)),
        }
        record.is_suspended &= !is_commit;
        if record != *saved {
            (record.save(&self.disks.data)).map_err(|it| it.to_string())?;
            *saved = record.clone();
        }
        self.is_told_to_found.fetch_or(is_commit, SeqCst);
        let report = Report {
            is_converting: self.is_told_to_found.load(SeqCst),
            survivor: record.own.clone(),
            description: record.description.clone(),
            record: Some(record),
            newest_format: FORMAT.into(),
            ..Report::default()
        };
        Ok(report.encode_to_vec().into())
    }

    /// Goes as far as it can. Returns what the node waits for, or `None` once it may start.
    /// `probe` says what is at each of some URLs, and `entropy` draws a random number. `borrow` fills a
    /// store's gaps in history from some survivors, each given by its URLs.
    pub fn step(
        &self,
        tuning: &Tuning,
        probe: impl Fn(&[String]) -> Vec<Sighting>,
        borrow: impl Fn(&Store, Vec<Vec<String>>) -> Result<(), Fatal>,
        mut entropy: impl FnMut() -> u64,
    ) -> Result<Option<String>, StartError> {
        loop {
            let mut record = self.record.lock().clone();
            self.keep_lending(tuning, &record);
            let next = match record.phase() {
                Phase::Cancelled => {
                    return Err(Fatal::TakeoverIsCancelled(record.plan.successor()).into());
                }
                Phase::Committed | Phase::Staged | Phase::Cleared | Phase::Converted
                    if !self.is_told_to_found.load(SeqCst) =>
                {
                    if OldCluster::ask(&record, &probe)? != OldCluster::Serving {
                        return Ok(Some(format!(
                            "takeover {} was interrupted before its cluster served. If the old \
                             majority is still gone, run `tidewater takeover` again. Otherwise move \
                             this node's folders away",
                            record.plan.successor()
                        )));
                    }
                    Phase::Cancelled
                }
                Phase::Pledged if has_successor_a_leader(&record, &probe) => Phase::Joining,
                Phase::Pledged => {
                    return Ok(Some(format!(
                        "waiting for the takeover that founds cluster {0}. If it was interrupted, \
                         run `tidewater takeover` again. If that cluster was never founded and the \
                         old majority is back, start this node with --ignore-successor {0}",
                        record.plan.successor()
                    )));
                }
                Phase::Committed => {
                    let store = conversion::stage_successor(&self.disks, tuning, &record)?;
                    // Only now, so that history does not take the checkpoint's room.
                    borrow(&store, record.lenders())?;
                    Phase::Staged
                }
                Phase::Staged => {
                    folders::remove_replaced(&self.disks)?;
                    Phase::Cleared
                }
                Phase::Cleared => {
                    folders::install_staged(&self.disks, tuning, &record, &mut entropy)?;
                    Phase::Converted
                }
                Phase::Joining => {
                    folders::set_aside(&self.disks, record.plan.predecessor)?;
                    Phase::Done
                }
                Phase::Leaving => {
                    folders::set_aside(&self.disks, record.plan.cluster)?;
                    Phase::Returning
                }
                Phase::Returning => {
                    folders::put_back(&self.disks, record.plan.predecessor)?;
                    Phase::Pledged
                }
                Phase::Converted | Phase::Done => return Ok(None),
            };
            let mut saved = self.record.lock();
            // A coordinator may have replaced the pledge meanwhile.
            if *saved == record {
                record.advance(next, &self.disks.data)?;
                *saved = record;
            }
        }
    }
}

fn has_successor_a_leader(record: &Record, probe: impl Fn(&[String]) -> Vec<Sighting>) -> bool {
    let others = (record.plan.peer_urls()).filter(|url| !record.own.peer_urls.contains(url));
    let is_led = |peer: Description| {
        peer.stage == Stage::Led && peer.identity.cluster == record.plan.successor()
    };
    !record.is_founder()
        && probe(&Vec::from_iter(others.cloned()))
            .into_iter()
            .filter_map(Sighting::answer)
            .any(is_led)
}

/// Makes a survivor a member of the successor, though its flags still describe the old cluster.
pub fn config_after_takeover(disks: &Disks, config: NodeConfig) -> Result<NodeConfig, Fatal> {
    let Some(record) = Record::load(&disks.data)? else {
        return Ok(config);
    };
    let mut config = NodeConfig {
        replica_of: Vec::new(),
        initial_cluster: Vec::new(),
        cluster_state_existing: true,
        cluster_state_new: false,
        starts_unopened: record.phase() == Phase::Converted,
        ..config
    };
    if !matches!(Identity::load(&disks.data), Ok(Some(_))) {
        // Replicas often share a name, so the ids stand in for the names.
        let members = record.plan.survivors.into_iter();
        config.initial_cluster = (members.map(|it| (it.id.to_string(), it.peer_urls))).collect();
        // A chosen token would let the old cluster claim this node by dialling it.
        config.cluster_token = NodeConfig::default().cluster_token;
    }
    Ok(config)
}
