//! Who a node is: what its folders say, and what it must learn from its peers before it starts.
//!
//! | The folders hold | The node |
//! |---|---|
//! | An identity and a log | [Resumes](resuming): at once, unless they may be out of date |
//! | Anything else that a cluster has used | Asks its peers, and never founds |
//! | Nothing, or a restore or an import | Joins its cluster if that has a leader, or takes part in [`founding`] if it [may](init) |
//! | Parts of two clusters or two members, or the mark of a divergence | Stops, changing nothing |
//! | A cluster that has a [`successor`], or a restore beside a live cluster | Stops, and keeps its data |

mod claims;
mod founding;
pub(crate) mod init;
mod outrun;
mod resuming;
mod successor;

use tidewater_storage::{DamagedLog, HardState, Log, LogOptions, StorageError};
use tidewater_wire::{ClusterId, NodeId};

use crate::{
    Fatal, NodeConfig, StartError,
    machine::{
        checkpoint::files::CheckpointStore,
        disk::{
            folders::{CHECKPOINT_FOLDER, Disks, HISTORY_FOLDER},
            identity::Identity,
            log_identity::{self, LogIdentity, LogOwner},
            log_reach::is_note_copied,
        },
        protocol::description::{Description, Stage},
        takeover::has_record,
        tuning::Tuning,
    },
};

const NOT_INITIALISED: &str = "this node is empty, and has found no cluster that has it \
    as a member. If it is one, mount its data folder, let its peers reach it, or add one of them to \
    --initial-cluster. To found a new cluster instead, stop it and run `tidewater init` once, with the \
    same flags";

/// A node that is finding its place. Until it has, it must answer peers with its description.
pub struct Enrolment {
    disks: Disks,
    config: NodeConfig,
    log_options: LogOptions,
    goal: Goal,
    /// As saved, or else as the flags give it.
    identity: Identity,
    /// The default if the log has none.
    stamp: LogIdentity,
    copied: bool,
    /// The data folder is a copy. The log keeps its incarnation, but peers cannot count on it.
    is_note_copied: bool,
    /// The log is [`outrun`], so the node must ask its peers before it uses it.
    is_outrun: bool,
    /// The log is outrun because it was rolled back in place.
    is_rolled_back: bool,
    /// The data folder is empty, though a cluster has used the log.
    is_bare: bool,
    /// See [`Description::is_blank`].
    is_blank: bool,
    /// The folders are unused, and the node would found a cluster if it had been told to.
    needs_init: bool,
    /// See [`Description::run`].
    run: u64,
    /// See [`Description::founders_seen`].
    founders_seen: Option<u64>,
    /// The cluster that this empty founder has found itself to be a member of, and waits for.
    awaited_cluster: Option<ClusterId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Goal {
    Resume,
    Found {
        flags: u64,
        has_data: bool,
    },
    /// `trace` names the cluster that has used these folders, if anything in them still does.
    Join {
        trace: Option<LogOwner>,
    },
}

/// What a round of asking has brought.
#[derive(Default)]
pub struct Heard {
    /// From the [`contacts`](Enrolment::contacts).
    pub contacts: Vec<Description>,
    /// From other nodes that have dialled this one as a member.
    pub diallers: Vec<Description>,
    /// Running members have had time to dial this node, and all that did have been heard.
    pub complete: bool,
}

pub enum Step {
    Ready(Box<Enrolled>),
    /// Ask again, for as long as it takes. It says what for.
    Waiting(String),
    /// Ask again for a while, and then give up with this.
    Unanswered(StartError),
}

/// What [`recover`](crate::machine::recover) needs to know.
#[derive(Clone)]
pub struct Enrolled {
    pub(crate) identity: Identity,
    /// The data folder had it.
    pub(crate) is_saved: bool,
    pub(crate) stamp: LogIdentity,
    pub(crate) tenure: Tenure,
    /// The log is [`outrun`], and `tenure` already allows for that.
    pub(crate) allows_outrun: bool,
    /// For use if the log cannot keep its incarnation.
    pub(crate) spare: NodeId,
}

/// What becomes of the log's incarnation, if the log is intact.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Tenure {
    Kept,
    KeptByCopy,
    Ended,
    /// The folders are only being read.
    Unexamined,
}

impl Enrolled {
    /// For reading a stopped node's folders, whose stamp is left as it is.
    pub fn as_found(identity: Identity) -> Self {
        Self {
            spare: identity.id,
            identity,
            is_saved: true,
            stamp: LogIdentity::default(),
            tenure: Tenure::Unexamined,
            allows_outrun: false,
        }
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Whether a build of format 1 may have written the log last. Only the identity file keeps
    /// such a build out, and a checkpoint can learn of the upgrade first.
    pub(crate) fn may_be_format_1(&self) -> bool {
        !self.identity.membership.is_past_format_1()
    }
}

impl Enrolment {
    /// The caller has locked the folders. `entropy`, here and below, is a new random number.
    pub fn open(
        disks: Disks,
        config: &NodeConfig,
        tuning: &Tuning,
        entropy: u64,
    ) -> Result<Self, StartError> {
        let (saved, identity_damaged) = match Identity::load(&disks.data) {
            Err(Fatal::Storage(damage @ StorageError::Damaged { .. })) => {
                tracing::warn!(%damage, "working out this node's identity again");
                (None, true)
            }
            loaded => (loaded?, false),
        };
        let (stamp, usage, logged) = read_stamp(&disks, tuning)?;
        let names = stamp.names;
        if let Some(saved) = &saved {
            if !(saved.is_founded() && saved.may_have_taken_over_urls(config)) {
                saved.check_owner(config)?;
            }
            if saved.diverged {
                return Err(Fatal::Diverged.into());
            }
            if names.is_foreign_to(saved) || (usage == Usage::Used && !saved.is_founded()) {
                return Err(Fatal::ForeignLog("cluster").into());
            }
            // A replica draws a new id whenever it starts without its data folder.
            let is_a_members = !saved.replica || saved.membership.has_member(names.member);
            if names.is_enrolled() && names.member != saved.id && is_a_members {
                return Err(Fatal::ForeignLog("member").into());
            }
        }
        let is_empty = saved.is_none() && !identity_damaged && !holds_data(&disks)?;
        let mut needs_init = false;
        let (goal, identity) = match saved {
            Some(saved) if saved.is_founded() => (Goal::Resume, saved),
            Some(restored) => {
                founding::check_restored(&restored, config)?;
                (founding::goal(&restored, true), restored)
            }
            None => {
                let used = usage != Usage::Unused || !is_empty;
                let trace = find_trace(&disks, &stamp, logged)?;
                let join = Goal::Join { trace };
                let is_marked = init::is_marked(&disks)?;
                match config.must_join() && !(is_marked && config.replica_of.is_empty()) {
                    true => (join, Identity::default()),
                    false => {
                        let identity = Identity::founder(config, 0)?;
                        let found = founding::goal(&identity, false);
                        needs_init = !used
                            && !is_marked
                            && !config.cluster_state_new
                            && config.is_founder_on_a_network();
                        (if used || needs_init { join } else { found }, identity)
                    }
                }
            }
        };
        let copied = names != LogOwner::default() && stamp.is_copied(&disks.log)?;
        let copy_of = copied.then_some(names.incarnation);
        let mut enrolment = Self {
            copied,
            is_note_copied: goal == Goal::Resume
                && !identity.replica
                && is_note_copied(&disks.data, names.incarnation)?,
            is_outrun: goal == Goal::Resume
                && outrun::is_outrun(&disks, &identity, copy_of, tuning)?,
            is_rolled_back: false,
            is_bare: is_empty && usage == Usage::Used,
            is_blank: is_empty && usage == Usage::Unused && !has_record(&disks)?,
            needs_init,
            run: entropy.max(1),
            founders_seen: None,
            awaited_cluster: None,
            config: config.clone(),
            log_options: tuning.log,
            disks,
            goal,
            identity,
            stamp,
        };
        if let Goal::Found { .. } = goal {
            enrolment.name_log(entropy)?;
        }
        Ok(enrolment)
    }

    /// Call before the first step, if the data folder has seen the log longer than it is.
    pub(super) fn note_rollback(&mut self) {
        (self.is_outrun, self.is_rolled_back) = (true, true);
    }

    /// Begins again, if an identity that could not be read at first can be now.
    pub fn reopened(&self, entropy: u64) -> Result<Option<Self>, StartError> {
        let is_searching = matches!(self.goal, Goal::Join { .. });
        if !is_searching || !matches!(Identity::load(&self.disks.data), Ok(Some(_))) {
            return Ok(None);
        }
        let tuning = Tuning {
            log: self.log_options,
            ..Tuning::default()
        };
        Self::open(self.disks.clone(), &self.config, &tuning, entropy).map(Some)
    }

    /// The peer URLs to ask.
    pub fn contacts(&self) -> Vec<String> {
        match self.goal {
            Goal::Resume => self.witnesses(),
            Goal::Found { .. } => self.identity.urls_of_others(),
            Goal::Join { .. } => self.config.contact_urls(),
        }
    }

    /// Whether it would found a cluster with nobody to agree to it.
    pub fn founds_alone(&self) -> bool {
        matches!(self.goal, Goal::Found { .. }) && self.identity.is_alone()
    }

    /// Whether what is [`Heard`] is incomplete without an answer from the node at `url`, which has
    /// dialled this one as a member of `cluster`, and knows that `version` of its membership.
    pub fn must_hear(&self, url: &str, cluster: ClusterId, version: Option<u64>) -> bool {
        let known = self.identity.membership.version;
        match self.goal {
            Goal::Resume if self.identity.replica => false,
            Goal::Resume => cluster == self.identity.cluster && version.is_none_or(|it| it > known),
            _ => !self.contacts().iter().any(|contact| contact == url),
        }
    }

    pub fn description(&self) -> Description {
        let (stage, flags, has_data) = match self.goal {
            Goal::Resume => (Stage::Leaderless, 0, false),
            Goal::Found { flags, has_data } => (Stage::Founding, flags, has_data),
            Goal::Join { .. } => (Stage::Searching, 0, false),
        };
        let record = self
            .stamp
            .record
            .as_ref()
            .filter(|_| stage == Stage::Founding);
        Description {
            identity: record.unwrap_or(&self.identity).clone(),
            incarnation: self.incarnation(),
            stage,
            copied: self.copied || self.is_note_copied || self.is_rolled_back,
            has_whole_log: self.goal == Goal::Resume
                && !self.is_outrun
                && !self.identity.incomplete,
            flags,
            has_data,
            run: self.run,
            founders_seen: self.founders_seen,
            is_unopened: self.config.starts_unopened,
            is_blank: self.is_blank && self.goal != Goal::Resume,
        }
    }

    /// Call it first with nothing heard, which is enough for an ordinary restart.
    pub fn step(&mut self, heard: &Heard, entropy: u64) -> Result<Step, StartError> {
        self.follow_restored_founder(heard, entropy)?;
        match self.goal {
            Goal::Resume => self.resume(heard, entropy),
            Goal::Found { flags, has_data } => {
                let step = self.found(heard, flags, has_data, entropy)?;
                if let Step::Ready(_) = step {
                    init::use_up(&self.disks)?;
                }
                Ok(step)
            }
            Goal::Join { trace } => self.join(heard, trace, entropy),
        }
    }

    fn join(
        &self,
        heard: &Heard,
        trace: Option<LogOwner>,
        entropy: u64,
    ) -> Result<Step, StartError> {
        let names = self.stamp.names;
        let (foreign, own): (Vec<_>, Vec<_>) = (self.clusters(heard).into_iter())
            .partition(|peer| names.is_foreign_to(&peer.identity));
        if let Some(step) = self.join_best(heard, &own, trace, entropy)? {
            return Ok(step);
        }
        if foreign.iter().any(|peer| peer.stage == Stage::Led) {
            return Err(Fatal::ForeignLog("cluster").into());
        }
        let contacts = self.contacts();
        if self.config.must_join() {
            let unclaimed = heard.diallers.iter().find(|peer| peer.is_founded());
            let reason = unclaimed.map_or("none answered".into(), |peer| {
                format!(
                    "cluster {} dials this node, but the flags do not show that it is the right \
                     one; if it is, add one of its members to --initial-cluster",
                    peer.identity.cluster
                )
            });
            let urls = contacts.join(",");
            return Ok(Step::Unanswered(StartError::NoCluster { urls, reason }));
        }
        if self.needs_init {
            return Ok(match contacts.is_empty() {
                true => Step::Unanswered(StartError::Config(NOT_INITIALISED.into())),
                false => Step::Waiting(NOT_INITIALISED.into()),
            });
        }
        let loss = "the identity file is damaged or missing";
        if contacts.is_empty() && heard.complete {
            return Err(Fatal::NoPeerToRepair(loss.into()).into());
        }
        Ok(Step::Waiting(format!(
            "{loss}, so check that the data folder is mounted: waiting for a peer that knows this \
             node's cluster"
        )))
    }

    /// The founded peers whose cluster the flags point to.
    fn clusters<'a>(&self, heard: &'a Heard) -> Vec<&'a Description> {
        let (config, names) = (&self.config, self.stamp.names);
        let is_same = |peer: &Identity| names.is_enrolled() && !names.is_foreign_to(peer);
        let named = (heard.contacts.iter()).filter(|Description { identity: peer, .. }| {
            config.must_join()
                || is_same(peer)
                || peer.has_id_from(self.identity.cluster)
                || (peer.token == self.identity.token && peer.find(config).is_some())
        });
        let dialling = (heard.diallers.iter())
            .filter(|peer| is_same(&peer.identity) || peer.identity.may_claim(config));
        named
            .chain(dialling)
            .filter(|peer| peer.is_founded())
            .collect()
    }

    /// Only a leader shows that a cluster is alive. A node that took its ids from the remains of
    /// another could never join the right one. But its log may be needed to elect that leader, or its
    /// checkpoint to give it a state, so it does not wait in the cluster that its `trace` names.
    fn join_best(
        &self,
        heard: &Heard,
        peers: &[&Description],
        trace: Option<LogOwner>,
        entropy: u64,
    ) -> Result<Option<Step>, StartError> {
        let is_own = |peer: &Identity| trace.is_some_and(|names| !names.is_foreign_to(peer));
        // A cluster that does not list this member may be a rehearsal at one of its peers' URLs.
        let is_open = |peer: &Description| {
            let is_replica = !self.config.replica_of.is_empty();
            peer.stage == Stage::Led && (is_replica || peer.identity.find(&self.config).is_some())
        };
        let rank = |peer: &&&Description| {
            let Description {
                stage, identity, ..
            } = peer;
            (
                is_open(peer),
                is_own(identity),
                *stage == Stage::Led,
                identity.membership.version,
            )
        };
        let Some(best) = peers.iter().max_by_key(rank) else {
            return Ok(None);
        };
        if best.stage != Stage::Led && !is_own(&best.identity) {
            return Ok(Some(Step::Waiting(format!(
                "waiting for cluster {} to have a leader, which takes a majority without this node{}",
                best.identity.cluster,
                self.lost_disks(heard, &best.identity).unwrap_or_default()
            ))));
        }
        let rival = peers.iter().find(|peer| {
            let has_outlived_best =
                (peer.identity.ignored_successors).contains(&best.identity.cluster);
            peer.identity.is_foreign_to(&best.identity) && (is_open(peer) || has_outlived_best)
        });
        if let Some(rival) = rival.filter(|_| !is_own(&best.identity)) {
            return Ok(Some(Step::Waiting(format!(
                "the flags lead to two clusters, {} and {}: waiting until the nodes of one are \
                 stopped, or the flags name only the other's",
                best.identity.cluster, rival.identity.cluster
            ))));
        }
        let mut identity = best.identity.clone().join(&self.config, entropy)?;
        identity.provisional = self.is_bare && !identity.replica;
        let names = self.stamp.names;
        let is_another = names != LogOwner::default() && names.member != identity.id;
        let tenure = match self.copied || is_another {
            true => Tenure::Ended,
            false => Tenure::Kept,
        };
        Ok(Some(self.ready(identity, tenure, entropy)))
    }

    /// What to add if this empty node, and others like it, leave `cluster` without a majority.
    fn lost_disks(&self, heard: &Heard, cluster: &Identity) -> Option<String> {
        let (members, own) = (&cluster.membership, cluster.find(&self.config));
        let votes = |id: &NodeId| members.voter_of(*id).is_some();
        // An empty peer does not say which member it is, so it may be any of those without a vote.
        let others = members
            .by_member()
            .into_keys()
            .filter(|id| Some(*id) != own);
        let empty = heard.contacts.iter().filter(|peer| peer.is_empty()).count();
        let lost = empty.saturating_sub(others.filter(|id| !votes(id)).count());
        let diagnosis = cluster.lost_disks(lost + usize::from(own.iter().any(votes)))?;
        (self.config.replica_of.is_empty()).then(|| format!("; {diagnosis}"))
    }

    fn ready(&self, identity: Identity, tenure: Tenure, entropy: u64) -> Step {
        Step::Ready(Box::new(Enrolled {
            identity,
            is_saved: self.goal == Goal::Resume,
            stamp: self.stamp.clone(),
            tenure,
            allows_outrun: self.is_outrun,
            spare: NodeId(entropy.max(1)),
        }))
    }
}

/// Whether any cluster has used a log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Usage {
    Unused,
    /// What can be read shows no use, but the rest might.
    Unknown,
    Used,
}

/// Also gives the names that the log bears, which a damaged one may do without a stamp.
fn read_stamp(disks: &Disks, tuning: &Tuning) -> Result<(LogIdentity, Usage, LogOwner), Fatal> {
    let usage = |is_used, otherwise| if is_used { Usage::Used } else { otherwise };
    if let Some(stamp) = LogIdentity::load(&disks.log)? {
        let names = stamp.names;
        return Ok((stamp, usage(names.is_enrolled(), Usage::Unused), names));
    }
    let shows_use = |state: &HardState| {
        LogOwner::in_state(state).map_or(*state != HardState::default(), LogOwner::is_enrolled)
    };
    let log = match Log::open(disks.log.clone(), tuning.log) {
        Err(StorageError::Damaged { .. }) => {
            let remains = DamagedLog::open(disks.log.clone(), tuning.log)?;
            let usage = usage(shows_use(remains.hard_state()), Usage::Unknown);
            let names = LogOwner::in_state(remains.hard_state()).unwrap_or_default();
            return Ok((LogIdentity::default(), usage, names));
        }
        opened => opened?,
    };
    let names = LogOwner::in_frames(&log).unwrap_or_default();
    // With no birthmark to compare, it passes for a copy.
    let stamp = LogIdentity {
        names,
        ..LogIdentity::default()
    };
    // A stamp that is there is damaged, and may be all that is left of a cluster.
    let is_stamped = disks
        .log
        .list()?
        .iter()
        .any(|name| name == log_identity::FILE);
    let otherwise = match is_stamped && names == LogOwner::default() {
        true => Usage::Unknown,
        false => Usage::Unused,
    };
    Ok((stamp, usage(shows_use(log.hard_state()), otherwise), names))
}

/// The cluster of the log, or else of its founding record, or else of the checkpoint's footer.
fn find_trace(
    disks: &Disks,
    stamp: &LogIdentity,
    logged: LogOwner,
) -> Result<Option<LogOwner>, Fatal> {
    if logged.is_enrolled() {
        return Ok(Some(logged));
    }
    if let Some(record) = &stamp.record {
        return Ok(Some(LogOwner::of(record, logged.incarnation)));
    }
    let point = match CheckpointStore::open(&disks.data)?.point() {
        Err(Fatal::Storage(StorageError::Damaged { .. })) => None,
        point => point?,
    };
    Ok(point.map(|point| LogOwner {
        cluster: point.cluster,
        lineage: point.membership.lineage,
        ..logged
    }))
}

fn holds_data(disks: &Disks) -> Result<bool, StorageError> {
    let count = |name| Ok::<_, StorageError>(disks.data.folder(name)?.list()?.len());
    Ok(count(CHECKPOINT_FOLDER)? + count(HISTORY_FOLDER)? > 0)
}
