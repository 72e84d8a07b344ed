//! The core: its state, its inputs, and the order of the work in one poll.
//!
//! The state is in parts, which cannot reach one another: those in [`voter`](crate::voter),
//! [`feed`](crate::feed), [`clock`](crate::clock) and [`health`](crate::health). Each file here lends
//! some of them what they need. Only these files step [`Raft`], and they call
//! [`settle`](Core::settle) afterwards to collect what it did.

mod checkup;
mod delivery;
mod divergence;
mod durability;
pub(crate) mod edges;
mod election;
mod gossip;
mod grants;
mod leader;
mod log_fetch;
mod members;
mod probes;
mod reads;
mod recovery;
mod replicas;
mod role;
mod runs;
mod suspicion;
mod transport;
mod upstream;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tidewater_wire::planted::Bug;
use tidewater_wire::{LogIndex, NodeId, Revision, Term};

use self::divergence::DivergenceCheck;
use self::leader::Cooldowns;
use self::recovery::Recovery;
use self::role::RoleState;
use self::runs::Settling;
use crate::clock::{Dates, Loads};
use crate::context::Context;
use crate::feed::feeds::Feeds;
use crate::feed::gossip::TopologyGossip;
use crate::health::{Monitors, Serve, Symptom};
use crate::log::Log;
use crate::proto::{Body, Load};
use crate::raft::{Raft, State};
use crate::voter::delivery::Delivery;
use crate::voter::durability::Durability;
use crate::voter::election::Election;
use crate::voter::grants::Grants;
use crate::voter::lender::Lender;
use crate::voter::members::Members;
use crate::voter::reads::Reads;
use crate::voter::sites::Sites;
use crate::voter::suspicion::Suspicions;
use crate::voter::upstream::Upstream;
use crate::{
    ApplyTime, Committed, Config, Event, LogDoubt, Message, Origin, Output, Position, Recovered,
    Role, RunId, Status, SurveyState, TermNonces,
};

/// One member or replica. Give it any number of inputs, then call [`poll`](Self::poll) once.
/// `now` is monotonic time since any fixed moment.
pub struct Core {
    cx: Context,
    dates: Dates,
    raft: Raft,
    members: Members,
    term_nonces: TermNonces,
    divergence: DivergenceCheck,
    durability: Durability,
    delivery: Delivery,
    election: Election,
    suspicions: Suspicions,
    monitors: Monitors,
    /// When this voter next probes its links to the others.
    next_probe: Duration,
    cooldowns: Cooldowns,
    sites: Sites,
    role: RoleState,
    /// The last term that this node has led since it started, and the last entry that may count as
    /// committed without its knowledge.
    last_led: Option<(Term, Position)>,
    survey_state: SurveyState,
    /// The last run in which this voter passed on the word of witnesses.
    witnessed_run: Option<RunId>,
    settling: Option<Settling>,
    upstream: Upstream,
    reads: Reads,
    loads: Loads,
    grants: Grants,
    lender: Lender,
    feeds: Feeds,
    gossip: TopologyGossip,
    status: Status,
}

impl Core {
    pub fn new(config: Config, recovered: Recovered, now: Duration) -> Self {
        let Recovered {
            mut state,
            applied,
            membership,
            base,
            terms,
            tail,
            mut term_nonces,
            copied,
            dropped_frame,
            mut survey_state,
            restart_note,
        } = recovered;
        let mut log = Log::resume(base, terms, tail, config.limits);
        // A log that only lacks its checkpoint still holds every promise that it has made.
        let lacks_checkpoint = base.index > applied.index && !Bug::ErasedLog.is_planted();
        let must_reset = !lacks_checkpoint && !log.holds(applied);
        if must_reset {
            log = Log::empty_after(applied, config.limits);
            term_nonces.forget_after(applied.index);
        }
        let last = log.last();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(config.boot);
        let mut durability = Durability::new(state, survey_state.clone());
        let doubt = match dropped_frame {
            true => LogDoubt::DroppedFrame,
            false => LogDoubt::None,
        };
        let note = restart_note.filter(|_| !copied);
        let meets_note = survey_state.resume(note, state.writes, doubt, rng.random());
        if !meets_note && !config.replica {
            durability.write_survey_state();
        }
        // Entries and checkpoints can reach the disk before the state that goes with them.
        if state.term < last.term {
            (state.term, state.vote) = (last.term, None);
        }
        let commit = (state.commit).clamp(applied.index.max(log.base().index), last.index);

        state.commit = commit;
        let raft = Raft::new(config.id, log, state);

        let origin = Origin {
            node: config.id,
            boot: config.boot,
        };
        let cx = Context::new(config, rng, now);
        let mut core = Self {
            dates: Dates::default(),
            raft,
            members: Members::saved_at(membership.version),
            term_nonces,
            divergence: DivergenceCheck::default(),
            durability,
            delivery: Delivery::new(applied.index, commit),
            election: Election::default(),
            suspicions: Suspicions::default(),
            monitors: Monitors::default(),
            next_probe: Duration::ZERO,
            cooldowns: Cooldowns::default(),
            sites: Sites::default(),
            last_led: None,
            role: match cx.config.replica {
                true => RoleState::Replica(Box::default()),
                false => RoleState::Recovering(Box::new(Recovery::new(copied, meets_note))),
            },
            survey_state,
            witnessed_run: None,
            settling: None,
            upstream: Upstream::new(origin, applied.term, cx.config.limits),
            reads: Reads::default(),
            loads: Loads::new(&cx.timing),
            grants: Grants::default(),
            lender: Lender::default(),
            feeds: Feeds::default(),
            gossip: TopologyGossip::default(),
            status: Status::default(),
            cx,
        };
        core.set_members(membership);
        for entry in core
            .raft
            .log()
            .suffix(commit.next())
            .cloned()
            .collect::<Vec<_>>()
        {
            let entry = Committed::decode(&entry).expect("entries are checked on arrival");
            core.members.note_logged(entry);
        }
        core.adopt_committed_changes();
        if must_reset {
            core.durability.reset_to(applied);
        }
        core.status = core.current_status();
        core
    }

    /// Runs timers, starts the rounds that are due, and appends all pending work to `out`.
    pub fn poll(&mut self, now: Duration, out: &mut Vec<Output>) {
        self.observe(now);
        self.cx.begin_poll();
        self.poll_monitors();
        self.poll_recovery();
        self.lender.forget_lapsed(&self.cx);
        self.poll_election();
        self.poll_source();
        self.poll_delivery();
        self.poll_upstream();
        self.poll_leader();
        self.poll_settling();
        self.poll_probes();
        self.poll_farewell();
        self.poll_reads();
        self.poll_feeds();
        self.poll_gossip();
        self.poll_durability();
        self.members.note_synced(self.durability.synced_commit);
        let status = self.current_status();
        if status != self.status {
            self.status = status;
            self.cx.emit(Output::Status(status));
        }
        self.cx.end_poll(out);
    }

    /// When to poll again if no input comes first.
    pub fn next_deadline(&self) -> Duration {
        self.cx.next_deadline()
    }

    pub fn handle_message(&mut self, from: NodeId, message: Message, now: Duration) {
        self.observe(now);
        if from == self.cx.config.id || self.divergence.diverged {
            return;
        }
        if !self.admits(from, &message) {
            return;
        }
        if self.members.removed {
            return self
                .members
                .handle_after_removal(&self.cx, from, message.body);
        }
        match message.body {
            Body::Raft(message) => self.handle_raft(from, message),
            Body::Commit(position) => self.handle_commit(from, position.into()),
            Body::Forward(forward) => self.handle_forward(from, forward),
            Body::Missing(check) => self.handle_missing(check),
            Body::Passed(()) => self.handle_passed(from),
            Body::Hail(token) => self.cx.emit(Output::Hailed(Revision(token))),
            Body::Read(request) => self.handle_read(from, request),
            Body::ReadReply(reply) => self.handle_read_reply(reply),
            Body::TermCheck(check) => self.handle_term_check(from, check),
            Body::TermReply(reply) => self.handle_term_reply(from, reply),
            Body::Survey(survey) => self.handle_survey(from, survey),
            Body::Answer(answer) => {
                self.election
                    .note_voter_is_up(&self.cx, &self.members.current, from);
                self.handle_answer(from, answer);
            }
            Body::Runs(runs) => self.handle_runs(&runs),
            Body::LogRequest(request) => self.handle_log_request(from, request),
            Body::LogPiece(piece) => self.handle_log_piece(from, piece),
            Body::SliceRequest(place) => self.handle_slice_request(from, place),
            Body::LogSlice(slice) => self.handle_log_slice(from, slice),
            Body::Members(membership) => self.handle_members(from, membership.into()),
            Body::Trimmed(trimmed) => self.handle_trimmed(from, trimmed),
            Body::Pull(pull) => self.handle_pull(from, pull),
            Body::Feed(feed) => self.handle_feed(from, feed),
            Body::Probe(probe) => self.handle_probe(from, probe),
            Body::Echo(echo) => self.handle_echo(from, &echo),
            Body::Suspicion(suspicion) => self.handle_suspicion(from, suspicion),
            Body::Listings(passed) => self.gossip.hear(&self.cx, passed.listings),
            Body::Topology(topology) => self.handle_topology(from, topology),
            Body::Load(load) => self.handle_load(from, load),
        }
    }

    fn handle_load(&mut self, from: NodeId, load: Load) {
        let format = load.format.try_into().unwrap_or(u8::MAX);
        self.members.note_format(format, self.cx.now);
        if let Some(follower) = self.follower_if_leading(from) {
            follower.format = format;
            follower.reported = load.symptoms();
            follower.sealing_rate = load.sealing_rate;
            (follower.headway, follower.applied) = (load.headway, LogIndex(load.applied));
        } else if !self.feeds.includes(from) {
            // It was held up from when its sender reported here, and would count it twice.
            return;
        }
        self.monitors.bulk_lane.note_report(self.cx.now, from);
        self.loads.report(self.cx.now, from, load);
    }

    /// A connection to `peer` was reset. Only a hint, which speeds up failover.
    pub fn handle_unreachable(&mut self, peer: NodeId) {
        match self.role.source_mut() {
            Some(source) => source.doubt(peer),
            None => self.doubt_leader(peer),
        }
    }

    /// The connections to `peer` have closed, and its port has refused a new one. Only a hint too: a
    /// proxy may be down while the node behind it is not.
    pub fn handle_refused(&mut self, peer: NodeId) {
        self.election.is_leader_gone |= self.leader() == Some(peer);
    }

    /// Reports lapse, so send one about every heartbeat.
    pub fn report_front_end(&mut self, lag: Duration, has_clients: bool) {
        (self.monitors.lag).note_front_end(self.cx.now, lag, &self.cx.timing.health);
        if has_clients {
            self.loads.note_clients(self.cx.now);
        }
    }

    /// Lets the leader end leases no faster than this node can follow. Report each entry once.
    pub fn report_apply(&mut self, time: ApplyTime, now: Duration) {
        self.observe(now);
        self.loads.report_apply(self.cx.now, time);
        self.grants.fleet_size = time.fleet_size;
        if let Some(leading) = self.role.leading_mut() {
            leading.lease_clock.note_applied(time);
        }
    }

    pub fn origin(&self) -> Origin {
        Origin {
            node: self.cx.config.id,
            boot: self.cx.config.boot,
        }
    }

    /// As of the last poll.
    pub fn status(&self) -> Status {
        self.status
    }

    pub fn committed(&self) -> LogIndex {
        self.raft.committed()
    }

    pub fn last_index(&self) -> LogIndex {
        self.raft.last_index()
    }

    /// How often each uncommon thing has happened since the start.
    pub fn events(&self) -> &BTreeMap<Event, u64> {
        self.cx.events()
    }

    fn observe(&mut self, callers_now: Duration) {
        let (interval, monitors) = (self.cx.advance(callers_now), &mut self.monitors);
        if let Some(lateness) = interval.lateness {
            (monitors.leader).note_own_lateness(interval.began, lateness, &self.cx.timing.election);
        }
        self.loads.note_pause(interval.pause);
    }

    /// Collects what Raft has just done: entries, a change of role, messages and reads.
    fn settle(&mut self) {
        if self.raft.state() == State::Leader && self.raft.log().last().term < self.term() {
            self.sign_first_entry();
        }
        self.store_new_entries();
        self.adopt_committed_changes();
        self.follow_role();
        self.send_raft_messages();
        self.collect_confirmed_reads();
    }

    fn term(&self) -> Term {
        self.raft.term()
    }

    fn leader(&self) -> Option<NodeId> {
        self.raft.leader()
    }

    fn current_status(&self) -> Status {
        let mut seats = self.members.current.incarnations(self.cx.config.member);
        let role = match self.raft.state() {
            _ if self.divergence.diverged => Role::Diverged,
            _ if self.is_among_strangers() => Role::Foreign,
            _ if self.cx.config.replica => Role::Replica,
            _ if self.members.may_leave() => {
                match self.members.current.has_member(self.cx.config.member) {
                    true => Role::Replaced,
                    false => Role::Removed,
                }
            }
            State::Leader => Role::Leader,
            State::Candidate | State::PreCandidate => Role::Candidate,
            State::Follower if seats.any(|(_, seat)| seat.is_entitled()) => Role::Follower,
            State::Follower => Role::Learner,
        };
        let health = self.checkup().own_health();
        // One that has a leader is behind instead, and its readers are better off on another node.
        let cut_off = health.serves() == Serve::StaleReads
            && self.reads.current_at.is_some()
            && self.leader().is_none()
            && !matches!(role, Role::Diverged | Role::Foreign);
        let recovering = self.role.is_recovering() || self.checkup().lacks_vote();
        Status {
            role,
            term: self.term(),
            leader: self.leader().and_then(|id| self.members.member_of(id)),
            serving: health.serves() > Serve::StaleReads,
            cut_off,
            recovering,
            stalled: health.has(Symptom::LongStall),
            out_of_touch: self.cx.config.replica
                && health.serves() <= Serve::StaleReads
                && self.cx.now >= self.reads.confirmed_at + self.cx.timing.replica.source_timeout,
            badly_linked: health.sheds_sessions(),
            shedding: health.shedding(),
        }
    }
}
