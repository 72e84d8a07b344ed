//! The operator's side of a takeover. Each step reads the survivors' state, and does what is missing.

use std::{collections::BTreeSet, io, time::Duration};

use tidewater_consensus::FORMAT;
use tidewater_state::{Beginning, Unsettled};
use tidewater_wire::{ClusterId, NodeId, Revision};

use super::{
    record::{Action, Phase, Plan, Pledge, Record, Survivor, inheritance, send},
    sighting::Sighting,
};
use crate::machine::{Call, Description, Identity, Stage, describe};

/// Every survivor becomes a voter, and more voters than this only slow the cluster down.
const MAX_SURVIVORS: usize = 9;
/// How long the finding that the old majority is gone holds, before the members are asked again.
const CHECK_LIFE: Duration = Duration::from_secs(5);
/// How long a successor whose voters answer may be without a leader before it is not just electing one.
const ELECTION_LIMIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct TakeoverOptions {
    /// One peer URL of each survivor.
    pub survivors: Vec<String>,
    /// How long the successor grants nothing. See [`tidewater_state::Inheritance::settle`].
    pub hold_grants: Option<Duration>,
    /// New revisions are above this one, whatever the clock says.
    pub min_revision: Option<Revision>,
    /// An unfinished takeover to give up, on the operator's word that its founder is gone for good.
    pub abandon: Option<ClusterId>,
    /// The operator's word that the lost members cannot start again. Before format 4 nothing else stops
    /// them. It makes the takeover a real one, unless it is or follows a rehearsal.
    pub lost_members_stopped: bool,
    /// The operator's word on whether the old cluster is to be left alone. A new plan needs it, unless
    /// it follows a rehearsal or has `lost_members_stopped`.
    pub is_rehearsal: Option<bool>,
}

#[derive(Debug)]
pub enum TakeoverProgress {
    /// Step again. It says what for.
    Waiting(String),
    /// The successor has a leader, and some survivors have yet to vote in it. Step again.
    Joining(String),
    /// Every listed survivor votes in the successor.
    Done(Plan),
}

#[derive(Debug, thiserror::Error)]
pub enum TakeoverRefusal {
    #[error("--survivors must name 1 to {MAX_SURVIVORS} nodes, each of them once")]
    SurvivorList,
    #[error(
        "{answering} of the {voters} voters of cluster {cluster} answer, so it has not lost its \
         majority. `tidewater status` says what it waits for"
    )]
    MajorityAnswers {
        cluster: ClusterId,
        answering: usize,
        voters: usize,
    },
    #[error("{0} has survived too, and may have a better log: add it to --survivors, or stop it")]
    Unlisted(String),
    #[error(
        "{0} is running, but one end rejects the other ({1}), so its cluster may be serving: \
         correct the peer certificates, or stop it"
    )]
    Rejected(String, String),
    #[error("cluster {1} has already replaced this one, and runs at {0}")]
    Superseded(String, ClusterId),
    #[error("{0} and {1} belong to different clusters")]
    DifferentClusters(String, String),
    #[error(
        "the replica at {0} advertises the peer URL {1}, by which the others would dial it: name \
         it so in --survivors, or restart it with the right --initial-advertise-peer-urls"
    )]
    OtherUrl(String, String),
    #[error(
        "takeover {0} has begun with the survivors {1}: run it again with those. If its founder is \
         gone for good, or was never told to found, add --abandon {0}"
    )]
    OtherTakeover(ClusterId, String),
    #[error("takeover {0} has founded its cluster, so it cannot be abandoned: run it again")]
    AlreadyFounded(ClusterId),
    #[error(
        "no listed node has copied the data of takeover {0} from its founder {1}: list that one too. \
         If it is gone for good, add --abandon {0}"
    )]
    Stranded(ClusterId, String),
    #[error(
        "no survivor has both a log and its checkpoint. If a data folder has a folder superseded-ID, \
         save that with `tidewater backup --from-data-dir`. Then restore the newest backup"
    )]
    NoData,
    #[error(transparent)]
    Unsettled(#[from] Unsettled),
    #[error("{0} runs another release than this command: run one release on all the survivors")]
    OtherRelease(String),
    #[error(
        "takeover {0} has begun with a lower {1}, and has founded nothing: run this again with the \
         same survivors, and --abandon {0}"
    )]
    PledgedToLess(ClusterId, &'static str),
    #[error(
        "takeover {0} has been committed with a hold of {1:?}, which cannot be changed. Run this again \
         without --hold-grants, but only once the old cluster has been down for your clients' \
         longest TTL, as strain may have lengthened it. If the new cluster serves already, its locks may have two holders until then"
    )]
    CommittedToShorterHold(ClusterId, Duration),
    #[error(
        "takeover {0} has been committed with revisions from {1}, which cannot be changed. Keep \
         clients away, and run this again without --min-revision. Then back the new cluster up, and \
         restore that with --min-revision"
    )]
    CommittedToLowerRevision(ClusterId, Revision),
    #[error(
        "the cluster has yet to move to format 4, so its lost members may run a release that a \
         takeover cannot stop. Make sure that they are stopped and cannot start, and add \
         --lost-members-stopped"
    )]
    OlderRelease,
    #[error(
        "nothing shows whether these nodes are clones. Add --no-rehearsal to stop the old cluster's \
         nodes as soon as they can be reached, or --rehearsal to leave them alone"
    )]
    PurposeNeeded,
    #[error("takeover {0} has begun as {1}, and cannot be changed: run it again without that flag")]
    OtherPurpose(ClusterId, &'static str),
    #[error(
        "{1} has followed the old cluster since takeover {0} began, which would lose those writes: \
         stop that takeover's founder, move its folders away, and run this without it and with \
         --abandon {0}"
    )]
    Outdated(ClusterId, String),
    #[error(
        "{1} has followed the old cluster since takeover {0} began, which would lose those writes. \
         That takeover has founded nothing: run this again with the same survivors, and --abandon {0}"
    )]
    OutdatedPledge(ClusterId, String),
    #[error(
        "the takeover is suspended: its founder {0} reaches nodes of the old cluster that may be \
         serving. Run it again only once that cluster has stopped"
    )]
    Suspended(String),
}

/// Calls each URL, all at once, and returns the connections in the same order.
type Dial<'a> = &'a dyn Fn(&[String]) -> Vec<io::Result<Box<dyn Call>>>;

pub struct Coordinator {
    options: TakeoverOptions,
    /// The plan that this run has pledged survivors to, or has found them pledged to.
    adopted: Option<ClusterId>,
    /// When the old majority was last found to be gone.
    checked_at: Option<Duration>,
    /// Since when every step has found a majority of the successor's voters without a leader.
    leaderless_since: Option<Duration>,
}

/// A survivor that has answered in this step.
struct Contact {
    url: String,
    call: Box<dyn Call>,
    survivor: Survivor,
    description: Description,
    record: Option<Record>,
    is_converting: bool,
    newest_format: u32,
    is_stranded: bool,
}

impl Contact {
    fn inspect(url: &str, call: io::Result<Box<dyn Call>>) -> io::Result<Self> {
        let mut call = call?;
        let report = send(&mut *call, None)?;
        Ok(Self {
            url: url.into(),
            call,
            survivor: report.survivor,
            description: Description::decode(&report.description).map_err(io::Error::other)?,
            record: report.record,
            is_converting: report.is_converting,
            newest_format: report.newest_format,
            is_stranded: report.is_stranded,
        })
    }

    fn identity(&self) -> &Identity {
        &self.description.identity
    }

    fn phase_in(&self, plan: ClusterId) -> Option<Phase> {
        let record = self.record.as_ref()?;
        (record.plan.successor() == plan).then(|| record.phase())
    }

    fn is_suspended(&self) -> bool {
        self.record.as_ref().is_some_and(|it| it.is_suspended)
    }

    fn is_pledged(&self) -> bool {
        (self.record.as_ref()).is_some_and(|it| it.phase() != Phase::Done)
    }

    /// Whether this node shows that `plan` goes on without a coordinator.
    fn is_carrying_out(&self, plan: &Plan) -> bool {
        let successor = plan.successor();
        self.identity().cluster == successor
            || (self.phase_in(successor))
                .is_some_and(|it| it == Phase::Joining || self.is_converting)
    }

    fn is_led_in(&self, cluster: ClusterId) -> bool {
        self.identity().cluster == cluster && self.description.stage == Stage::Led
    }

    fn is_voter(&self) -> bool {
        (self.identity().membership).is_voter(self.description.incarnation)
    }
}

impl Coordinator {
    pub fn new(options: TakeoverOptions) -> Result<Self, TakeoverRefusal> {
        if !(1..=MAX_SURVIVORS).contains(&options.survivors.len()) {
            return Err(TakeoverRefusal::SurvivorList);
        }
        Ok(Self {
            options,
            adopted: None,
            checked_at: None,
            leaderless_since: None,
        })
    }

    /// `now` counts from 1970, and `entropy` is a new random number.
    pub fn step(
        &mut self,
        dial: Dial,
        now: Duration,
        entropy: u64,
    ) -> Result<TakeoverProgress, TakeoverRefusal> {
        let leaderless_since = self.leaderless_since.take().unwrap_or(now);
        let urls = &self.options.survivors;
        let (mut contacts, mut silence) = (Vec::new(), None);
        for (url, call) in urls.iter().zip(dial(urls)) {
            match Contact::inspect(url, call) {
                Ok(contact) => contacts.push(contact),
                Err(error) => silence = Some(format!("{url}: {error}")),
            }
        }
        if let Some(reason) = silence {
            return Ok(self.wait(&contacts, reason));
        }
        // Every coordinator takes pledges in this order, so the first survivor picks among them.
        contacts.sort_by_key(|it| it.survivor.id);
        if !contacts.is_sorted_by(|a, b| a.survivor.id < b.survivor.id) {
            return Err(TakeoverRefusal::SurvivorList);
        }

        // An older build would ignore part of the plan, or could not join the successor.
        if let Some(other) = (contacts.iter()).find(|it| it.newest_format != u32::from(FORMAT)) {
            return Err(TakeoverRefusal::OtherRelease(other.url.clone()));
        }

        let is_leaving =
            |it: &&Contact| (it.record.as_ref()).is_some_and(|it| it.phase() == Phase::Leaving);
        if let Some(late) = contacts.iter().find(is_leaving) {
            return Ok(self.wait(&contacts, format!("{}: it has yet to restart", late.url)));
        }
        // Such survivors are still clones of production's nodes.
        let mut plans = contacts.iter().flat_map(|it| &it.record).map(|it| &it.plan);
        if self.options.is_rehearsal == Some(false)
            && let Some(plan) =
                plans.find(|it| it.is_rehearsal && Some(it.successor()) == self.options.abandon)
        {
            return Err(TakeoverRefusal::OtherPurpose(
                plan.successor(),
                "a rehearsal",
            ));
        }
        if let Some(plan) = plan_of_the_stranded(&contacts) {
            return self.turn_back(dial, &mut contacts, &plan);
        }
        if let Some(late) = (contacts.iter()).find(|it| it.description.stage == Stage::Searching) {
            return Ok(self.wait(&contacts, format!("{}: it has not started yet", late.url)));
        }

        let begun = self.find_begun(&contacts)?;
        if let Some(plan) = &begun {
            self.check_plan_meets_flags(&contacts, plan)?;
        }
        if let Some(plan) = begun
            .clone()
            .filter(|plan| contacts.iter().any(|it| it.is_carrying_out(plan)))
        {
            self.adopted = Some(plan.successor());
            let is_waiting = |it: &Contact| !it.is_pledged() && !it.is_led_in(plan.successor());
            if contacts.iter().all(is_waiting) && is_as_founded(&contacts, &plan) {
                self.leaderless_since = Some(leaderless_since);
                if now >= leaderless_since + ELECTION_LIMIT {
                    return Err(TakeoverRefusal::MajorityAnswers {
                        cluster: plan.successor(),
                        answering: contacts.iter().filter(|it| it.is_voter()).count(),
                        voters: common_cluster(&contacts)?.membership.voters().count(),
                    });
                }
            }
            let votes = |it: &Contact| it.is_led_in(plan.successor()) && it.is_voter();
            return Ok(match contacts.iter().find(|it| !votes(it)) {
                Some(late) => self.wait(&contacts, format!("{}: it has yet to vote", late.url)),
                None if (contacts.iter()).any(|it| it.identity().membership.least_voters > 0) => {
                    TakeoverProgress::Joining(leave_out_the_silent(dial, &mut contacts[0]))
                }
                None => TakeoverProgress::Done(plan),
            });
        }

        // Telling the founder again and again would open it at the old cluster's first silence.
        if self.adopted.is_some()
            && let Some(founder) = contacts.iter().find(|it| it.is_suspended())
        {
            return Err(TakeoverRefusal::Suspended(founder.url.clone()));
        }

        let old = common_cluster(&contacts)?;
        if begun.is_none() || self.checked_at.is_none_or(|at| now >= at + CHECK_LIFE) {
            check_majority_is_gone(dial, &contacts, &old)?;
            self.checked_at = Some(now);
        }
        if let Some(led) = contacts.iter().find(|it| it.is_led_in(old.cluster)) {
            return Ok(self.wait(&contacts, format!("{}: it still has a leader", led.url)));
        }
        let plan = begun.map_or_else(|| self.draw_plan(&contacts, &old, now, entropy), Ok)?;
        check_plan_is_current(&contacts, &plan)?;
        self.adopted = Some(plan.successor());
        let outcome = self.pledge_and_commit(&mut contacts, &plan);
        let reason = outcome.err().unwrap_or("the founder is starting".into());
        Ok(TakeoverProgress::Waiting(reason))
    }

    fn wait(&self, contacts: &[Contact], reason: String) -> TakeoverProgress {
        match (self.adopted).is_some_and(|plan| contacts.iter().any(|it| it.is_led_in(plan))) {
            true => TakeoverProgress::Joining(reason),
            false => TakeoverProgress::Waiting(reason),
        }
    }

    /// Has the stranded survivors return to their pledges, if the operator abandons their `plan`.
    fn turn_back(
        &self,
        dial: Dial,
        contacts: &mut [Contact],
        plan: &Plan,
    ) -> Result<TakeoverProgress, TakeoverRefusal> {
        let id = plan.successor();
        if self.options.abandon != Some(id) {
            let founder = plan.survivors.iter().filter(|it| it.id == plan.founder);
            let urls = Vec::from_iter(founder.flat_map(|it| it.peer_urls.clone()));
            return Err(TakeoverRefusal::Stranded(id, urls.join(",")));
        }
        let is_listed = |id| contacts.iter().any(|it| it.survivor.id == id);
        let others = plan.survivors.iter().filter(|it| !is_listed(it.id));
        let urls = Vec::from_iter(others.flat_map(|it| it.peer_urls.clone()));
        for (url, call) in urls.iter().zip(dial(&urls)) {
            match call.and_then(|mut it| describe(&mut *it)).into() {
                // It has no log to lose, and no vote with which the abandoned successor could serve.
                Sighting::Answered(peer) if peer.is_blank => {}
                Sighting::Answered(_) => return Err(TakeoverRefusal::Unlisted(url.clone())),
                Sighting::Rejected(why) => return Err(TakeoverRefusal::Rejected(url.clone(), why)),
                Sighting::Silent => {}
            }
        }
        let mut reason = "the survivors are returning to their old files".into();
        for contact in contacts.iter_mut().filter(|it| it.is_stranded) {
            if let Err(error) = send(&mut *contact.call, Some(Action::TurnBack(id.0))) {
                reason = format!("{}: {error}", contact.url);
            }
        }
        Ok(TakeoverProgress::Waiting(reason))
    }

    /// The plan that this run must finish, if the survivors have one.
    fn find_begun(&self, contacts: &[Contact]) -> Result<Option<Plan>, TakeoverRefusal> {
        let abandoned = self.options.abandon;
        if let Some(plan) = abandoned.filter(|plan| is_committed(contacts, *plan)) {
            return Err(TakeoverRefusal::AlreadyFounded(plan));
        }
        let records = contacts.iter().filter_map(|it| it.record.as_ref());
        let mut plans = records.filter_map(|record| {
            let plan = Some(record.plan.successor());
            let is_current = record.phase() != Phase::Done
                || plan == self.adopted
                || is_as_founded(contacts, &record.plan);
            (is_current && plan != abandoned).then_some(&record.plan)
        });
        let Some(plan) = plans.next() else {
            return Ok(None);
        };
        if self.options.is_rehearsal == Some(!plan.is_rehearsal) {
            let purpose = match plan.is_rehearsal {
                true => "a rehearsal",
                false => "a real one",
            };
            return Err(TakeoverRefusal::OtherPurpose(plan.successor(), purpose));
        }
        let is_planned = |it: &Contact| plan.survivors.iter().any(|s| s.id == it.survivor.id);
        let fits = contacts.iter().all(is_planned)
            && (is_committed(contacts, plan.successor())
                || contacts.iter().any(|it| it.survivor.id == plan.founder));
        match (plans.find(|it| it.cluster != plan.cluster)).or((!fits).then_some(plan)) {
            None => Ok(Some(plan.clone())),
            Some(other) => Err(TakeoverRefusal::OtherTakeover(
                other.successor(),
                Vec::from_iter(other.peer_urls().cloned()).join(","),
            )),
        }
    }

    /// A plan never changes, so one that promises less than this run asks for must not pass for it.
    fn check_plan_meets_flags(
        &self,
        contacts: &[Contact],
        plan: &Plan,
    ) -> Result<(), TakeoverRefusal> {
        let (id, first) = (plan.successor(), Revision(plan.first_revision));
        let is_short = self.options.hold_grants > Some(plan.hold());
        let is_low = self.options.min_revision > Some(first);
        Err(match (is_short, is_low, is_committed(contacts, id)) {
            (false, false, _) => return Ok(()),
            (true, _, false) => TakeoverRefusal::PledgedToLess(id, "--hold-grants"),
            (_, true, false) => TakeoverRefusal::PledgedToLess(id, "--min-revision"),
            (true, _, true) => TakeoverRefusal::CommittedToShorterHold(id, plan.hold()),
            (_, true, true) => TakeoverRefusal::CommittedToLowerRevision(id, first),
        })
    }

    fn draw_plan(
        &self,
        contacts: &[Contact],
        old: &Identity,
        now: Duration,
        entropy: u64,
    ) -> Result<Plan, TakeoverRefusal> {
        for Contact { url, survivor, .. } in contacts.iter().filter(|it| it.identity().replica) {
            if !survivor.peer_urls.contains(url) {
                let advertised = survivor.peer_urls.join(",");
                return Err(TakeoverRefusal::OtherUrl(url.clone(), advertised));
            }
        }
        if old.membership.format < 4 && !self.options.lost_members_stopped {
            return Err(TakeoverRefusal::OlderRelease);
        }
        let survivors = Vec::from_iter(contacts.iter().map(|it| it.survivor.clone()));
        let founder = best_of(&survivors).ok_or(TakeoverRefusal::NoData)?;
        let abandoned = (contacts.iter().filter(|it| it.is_pledged())).flat_map(|it| &it.record);
        let inherited = abandoned.fold(inheritance(&survivors), |all, it| {
            all.merge(it.plan.bequest())
        });
        let Beginning { jump, hold } =
            inherited.settle(now, self.options.min_revision, self.options.hold_grants)?;

        let earlier_plans = Vec::from_iter(contacts.iter().flat_map(|it| &it.record));
        // The successor must also supersede the cluster of an abandoned takeover.
        let generation = (earlier_plans.iter().map(|it| it.plan.generation()))
            .fold(old.generation(), |a, b| if b.supersedes(a) { b } else { a })
            .successor(now.as_micros() as u64);
        let follows_rehearsal = contacts.iter().any(|it| it.identity().is_rehearsal())
            || (earlier_plans.iter()).any(|it| it.is_rehearsal || it.plan.is_rehearsal);
        // A rehearsal's lost URLs are production's.
        let notice = Plan::notice_in(&old.membership);
        let earlier_urls = (earlier_plans.iter().map(|it| &it.plan).chain(&notice))
            .filter(|_| !follows_rehearsal)
            .flat_map(|it| it.peer_urls().chain(&it.lost_urls));
        // A wrong guess would either stop production, or let the old site serve beside its successor.
        let is_rehearsal = match self.options.is_rehearsal {
            Some(word) => word,
            None if follows_rehearsal => true,
            None if self.options.lost_members_stopped => false,
            None => return Err(TakeoverRefusal::PurposeNeeded),
        };
        let earlier_predecessors = (notice.iter())
            .filter(|it| it.founder != 0 && !follows_rehearsal)
            .flat_map(|it| {
                it.earlier_predecessors
                    .iter()
                    .copied()
                    .chain([it.predecessor])
            });
        let cluster = match !is_rehearsal && old.generation().comes_from_a_rehearsal(old.cluster) {
            true => generation.heir_of_a_rehearsal(entropy),
            false => ClusterId(entropy.max(1)),
        };
        let generation = match is_rehearsal {
            true => generation.rehearsed_by(cluster),
            false => generation,
        };
        Ok(Plan {
            cluster: cluster.0,
            predecessor: old.cluster.0,
            origin: generation.origin.0,
            epoch_micros: generation.epoch_micros,
            founder: founder.id,
            first_revision: jump.0,
            hold_grants_millis: u64::try_from(hold.as_millis()).unwrap_or(u64::MAX),
            is_rehearsal,
            is_declared_real: self.options.is_rehearsal == Some(false),
            lost_urls: unlisted(contacts, old, earlier_urls),
            earlier_predecessors: earlier_predecessors.collect(),
            lends_once_pledged: !founder.has_all_history,
            survivors,
        })
    }

    /// The error says who did not go along, and the next step finds out why.
    fn pledge_and_commit(&self, contacts: &mut [Contact], plan: &Plan) -> Result<(), String> {
        let tell = |contact: &mut Contact, action| match send(&mut *contact.call, Some(action)) {
            Ok(_) => Ok(()),
            Err(error) => Err(format!("{}: {error}", contact.url)),
        };
        for contact in (contacts.iter_mut()).filter(|it| it.phase_in(plan.successor()).is_none()) {
            let pledge = Pledge {
                plan: plan.clone(),
                replaces: self.options.abandon.map(|it| it.0),
            };
            tell(contact, Action::Pledge(pledge))?;
        }
        (contacts
            .iter_mut()
            .filter(|it| it.survivor.id == plan.founder))
        .try_for_each(|founder| tell(founder, Action::Commit(plan.cluster)))
    }
}

/// For a successor that cannot serve until survivors vote which this run does not list. Has `member`
/// give up on one that is silent, and says what the successor waits for.
fn leave_out_the_silent(dial: Dial, member: &mut Contact) -> String {
    let members = member.identity().membership.clone();
    let awaited =
        Vec::from_iter((members.members.values()).filter(|it| members.voter_of(it.id).is_none()));
    let is_silent = |call: io::Result<Box<dyn Call>>| {
        matches!(
            call.and_then(|mut it| describe(&mut *it)).into(),
            Sighting::Silent
        )
    };
    let silent = (awaited.iter()).find(|seat| dial(&seat.peer_urls).into_iter().all(is_silent));
    let urls = Vec::from_iter(awaited.iter().flat_map(|seat| seat.peer_urls.clone()));
    match silent.map(|seat| send(&mut *member.call, Some(Action::LeaveOut(seat.id.0)))) {
        Some(Err(error)) => format!("{}: {error}", member.url),
        _ => format!("too few survivors vote; awaited: {}", urls.join(",")),
    }
}

/// The one to found the successor, by Raft's order. A deposed leader's log may be longer, and still lack
/// committed entries.
fn best_of<'a>(survivors: impl IntoIterator<Item = &'a Survivor>) -> Option<&'a Survivor> {
    (survivors.into_iter().filter(|it| it.can_found))
        .max_by_key(|it| (it.last_term, it.last_index, it.has_all_history))
}

/// The plan that has stranded a listed node, unless another has its successor's data.
fn plan_of_the_stranded(contacts: &[Contact]) -> Option<Plan> {
    let stranded = contacts.iter().find(|it| it.is_stranded)?;
    let plan = &stranded.record.as_ref()?.plan;
    let has_data = |it: &Contact| {
        it.survivor.id == plan.founder
            || (it.identity().cluster == plan.successor() && !it.is_stranded)
    };
    (!contacts.iter().any(has_data)).then(|| plan.clone())
}

fn is_committed(contacts: &[Contact], plan: ClusterId) -> bool {
    (contacts.iter().filter_map(|it| it.phase_in(plan))).any(|phase| phase != Phase::Pledged)
}

/// Fails if a survivor has applied an entry beyond every log that `plan` knows, or has learned of a lease
/// that outlasts its hold. The old majority has then been back in the meantime.
fn check_plan_is_current(contacts: &[Contact], plan: &Plan) -> Result<(), TakeoverRefusal> {
    let best = (plan
        .survivors
        .iter()
        .map(|it| (it.last_term, it.last_index)))
    .max();
    let allowed_ttl =
        (inheritance(&plan.survivors).longest_ttl_seconds).max(plan.hold().as_secs().cast_signed());
    let is_ahead = |Contact { survivor, .. }: &&Contact| {
        Some((survivor.applied_term, survivor.applied_index)) > best
            || survivor.longest_ttl_seconds > allowed_ttl
    };
    let id = plan.successor();
    match contacts.iter().find(is_ahead).map(|it| it.url.clone()) {
        Some(url) if is_committed(contacts, id) => Err(TakeoverRefusal::Outdated(id, url)),
        // The founder's folders are as they were, and may be the very ones that are ahead.
        Some(url) => Err(TakeoverRefusal::OutdatedPledge(id, url)),
        None => Ok(()),
    }
}

/// Whether the listed nodes are a majority of the cluster that `plan` founded, and that has gained no
/// member since. The command is then being repeated. Copies do not count, since they give no vote.
fn is_as_founded(contacts: &[Contact], plan: &Plan) -> bool {
    common_cluster(contacts).is_ok_and(|cluster| {
        let members = &cluster.membership;
        let is_planned = |id: &NodeId| plan.survivors.iter().any(|it| it.id == id.0);
        let votes = |Contact { description, .. }: &&Contact| {
            members.is_voter(description.incarnation) && !description.copied
        };
        cluster.cluster == plan.successor()
            && members.by_member().keys().all(is_planned)
            && contacts.iter().filter(votes).count() >= members.majority()
    })
}

/// The identity with the newest membership, if all survivors are of one cluster.
fn common_cluster(contacts: &[Contact]) -> Result<Identity, TakeoverRefusal> {
    let newest = (contacts.iter())
        .max_by_key(|it| it.identity().membership.version)
        .expect("there is a survivor");
    match (contacts.iter()).find(|it| it.identity().is_foreign_to(newest.identity())) {
        None => Ok(newest.identity().clone()),
        Some(other) => Err(TakeoverRefusal::DifferentClusters(
            newest.url.clone(),
            other.url.clone(),
        )),
    }
}

/// The peer URLs of the members of `old`, and `more`, without those of the listed survivors.
fn unlisted<'a>(
    contacts: &[Contact],
    old: &'a Identity,
    more: impl Iterator<Item = &'a String>,
) -> Vec<String> {
    let is_listed = |url: &String| {
        contacts
            .iter()
            .any(|it| it.survivor.peer_urls.contains(url))
    };
    let members = (old.membership.members.values()).flat_map(|seat| &seat.peer_urls);
    let urls = BTreeSet::from_iter(members.chain(more).filter(|url| !is_listed(url)));
    urls.into_iter().cloned().collect()
}

/// Asks every node that is not listed, and fails unless the listed ones are all that is left.
fn check_majority_is_gone(
    dial: Dial,
    contacts: &[Contact],
    old: &Identity,
) -> Result<(), TakeoverRefusal> {
    let pledges = (contacts.iter().filter(|it| it.is_pledged())).flat_map(|it| &it.record);
    let planned = pledges.flat_map(|it| it.plan.peer_urls());
    let urls = unlisted(contacts, old, planned);
    // A copy gives no vote until it has caught up.
    let running = (contacts.iter()).filter(|it| !it.is_pledged() && !it.description.copied);
    let mut answering = BTreeSet::from_iter(running.map(|it| it.description.incarnation));
    let mut left_out = None;
    for (url, call) in urls.iter().zip(dial(&urls)) {
        let mut open = None;
        let peer = match call.and_then(|it| describe(&mut **open.insert(it))).into() {
            Sighting::Answered(peer) => peer,
            Sighting::Rejected(reason) => {
                return Err(TakeoverRefusal::Rejected(url.clone(), reason));
            }
            Sighting::Silent => continue,
        };
        if peer.is_founded() && peer.identity.generation().supersedes(old.generation()) {
            let successor = peer.identity.cluster;
            return Err(TakeoverRefusal::Superseded(url.clone(), successor));
        }
        let is_of_old_cluster = peer.is_founded() && !old.is_foreign_to(&peer.identity);
        if is_of_old_cluster {
            answering.insert(peer.incarnation);
        }
        let other = open.and_then(|call| Contact::inspect(url, Ok(call)).ok());
        // A node of an older release, or one that is starting, can only describe itself.
        let is_unlisted = is_of_old_cluster
            && contacts
                .iter()
                .all(|it| it.survivor.id != peer.identity.id.0);
        let is_left_out = other.map_or(is_unlisted, |other| {
            let has_old_files = other.is_stranded
                && (other.record.as_ref()).is_some_and(|it| it.plan.predecessor == old.cluster.0);
            (has_old_files || !old.is_foreign_to(other.identity()))
                && contacts
                    .iter()
                    .all(|it| it.survivor.id != other.survivor.id)
        });
        left_out = left_out.or(is_left_out.then(|| url.clone()));
    }
    answering.retain(|id| old.membership.is_voter(*id));
    if answering.len() >= old.membership.majority() {
        return Err(TakeoverRefusal::MajorityAnswers {
            cluster: old.cluster,
            answering: answering.len(),
            voters: old.membership.voters().count(),
        });
    }
    left_out.map_or(Ok(()), |url| Err(TakeoverRefusal::Unlisted(url)))
}
