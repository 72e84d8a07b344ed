//! A term as leader: what the leader knows of its followers, and its work in each poll.
//!
//! In each poll, `entries` logs the batches that wait and `replication` sends them on. `signals`
//! compares the leader with its followers, and `give_way` moves the leadership if its health calls for that.

mod entries;
mod give_way;
mod preferred_site;
mod replication;
mod roll_call;
mod signals;
mod standstill;
mod succession;

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_wire::{LogIndex, NodeId, Term};

pub use self::give_way::Cooldowns;
use self::give_way::Transfer;
use self::preferred_site::Readiness;
use self::roll_call::RollCall;
use super::Core;
use super::role::RoleState;
use crate::Event;
use crate::batches::Intake;
use crate::clock::LeaseClock;
use crate::flow::{Pacer, Window};
use crate::health::{Condition, Report, WAIT_UNIT};
use crate::proto::{Grant, Headway};
use crate::raft::{Progress, State};
use crate::voter::audience::Audience;
use crate::voter::beat::Trips;
use crate::voter::reads::Riders;
use crate::voter::spares::Spares;

/// What a leader knows for one term.
pub struct Leading {
    term: Term,
    elected_at: Duration,
    /// The incarnations that were members by then.
    inherited: Vec<NodeId>,
    pub intake: Intake,
    /// The follower that last forwarded batches, and so is the likeliest to wait for a commit.
    pub last_forwarder: Option<NodeId>,
    pub lease_clock: LeaseClock,
    pacer: Pacer,
    pub trips: Trips,
    spares: Spares,
    pub audience: Audience,
    pub riders: Riders,
    /// The last entry that this poll has made.
    pub fresh_entry: Option<LogIndex>,
    /// The commit index as the last entry was made.
    commit_at_last_entry: LogIndex,
    followers: BTreeMap<NodeId, Follower>,
    uncommitted: Window,
    /// The commit index, and when it last moved or had nothing to wait for.
    last_commit: LogIndex,
    last_commit_at: Duration,
    pub recent_commits: signals::RecentCommits,
    /// How long the newest committed entry took, if the others committed it before this disk did.
    commit_time: Duration,
    next_heartbeat: Duration,
    transfer: Option<Transfer>,
    /// For the change of membership that is next in line.
    roll_call: Option<RollCall>,
}

/// What a leader knows about one other member.
#[derive(Default)]
pub struct Follower {
    heard_at: Option<Duration>,
    in_flight: Window,
    /// Its next reply to a heartbeat should be followed by an append, in case one was lost.
    check_due: bool,
    /// What it has acknowledged, and since when, while more than that is committed.
    pub stands_at: Option<(LogIndex, Duration)>,
    /// Since when it has acknowledged more than is committed.
    ahead_since: Option<Duration>,
    /// The voters that its last probe said it does not hear.
    unheard: Option<Vec<u64>>,
    /// Its batches have lately not got through. Each new connection carries a few bytes.
    writes_blocked_until: Duration,
    pub readiness: Readiness,
    /// Its last probe said that it has lately stopped leading because of its links.
    pub has_given_way: bool,
    /// The rest are as it last reported.
    pub headway: Option<Headway>,
    pub applied: LogIndex,
    pub format: u8,
    pub reported: Report,
    pub sealing_rate: Option<u64>,
}

impl Core {
    /// The earliest entry that a peer in touch has yet to get. Trimming it forces a snapshot.
    pub fn needed_by_peers(&self) -> Option<LogIndex> {
        let in_touch =
            (self.members.current.members.keys()).filter(|id| self.checkup().hears_follower(**id));
        let followers = in_touch.filter_map(|id| self.raft.progress(*id).map(Progress::needs));
        followers.chain(self.feeds.needs()).min()
    }

    pub(super) fn follow_role(&mut self) {
        let leads = (self.raft.state() == State::Leader).then(|| self.term());
        if leads == self.role.leading().map(|leading| leading.term) {
            return;
        }
        if let Some(deposed) = self.role.take_leading() {
            tracing::info!(term = %deposed.term, "no longer the leader");
            deposed
                .followers
                .into_keys()
                .for_each(|id| self.loads.forget(id));
            self.take_turn_after(self.cx.now + self.cx.config.heartbeat, self.cx.config.id);
        }
        if let Some(term) = leads {
            assert!(
                matches!(self.role, RoleState::Follower),
                "only a follower stands for election"
            );
            tracing::info!(%term, "elected leader");
            self.cx.count(Event::Elected);
            let mut lease_clock = LeaseClock::new(self.cx.now, &self.cx.timing.lease_clock);
            // A leader that has not served since it started takes over after an outage rather than a
            // failover. The clock has stood for all of that, so clients get no further grace.
            if self.reads.current_at.is_some() {
                lease_clock.note_failover(self.cx.now, self.election.wait_skipped);
            }
            self.election.hear_leader(&self.cx);
            self.cooldowns.note_elected();
            let inherited = self.raft.log().position(LogIndex(self.last_index().0 - 1));
            self.last_led = inherited.map(|inherited| (term, inherited));
            self.role = RoleState::Leader(Box::new(Leading {
                term,
                elected_at: self.cx.now,
                inherited: self.other_members(),
                intake: Intake::default(),
                last_forwarder: None,
                lease_clock,
                pacer: Pacer::default(),
                trips: Trips::default(),
                spares: Spares::default(),
                audience: Audience::default(),
                riders: Riders::default(),
                fresh_entry: None,
                commit_at_last_entry: self.committed(),
                followers: BTreeMap::new(),
                uncommitted: Window::default(),
                last_commit: self.committed(),
                last_commit_at: self.cx.now,
                recent_commits: signals::RecentCommits::default(),
                commit_time: Duration::ZERO,
                next_heartbeat: self.cx.now + self.cx.config.heartbeat,
                transfer: None,
                roll_call: None,
            }));
        }
    }

    fn lead(&mut self) -> &mut Leading {
        self.role.leading_mut().expect("this node leads")
    }

    fn follower(&mut self, id: NodeId) -> &mut Follower {
        self.lead().followers.entry(id).or_default()
    }

    /// `None` unless this node leads and `id` is a member.
    pub(super) fn follower_if_leading(&mut self, id: NodeId) -> Option<&mut Follower> {
        (self.role.is_leader() && self.members.current.members.contains_key(&id))
            .then(|| self.follower(id))
    }

    pub(super) fn acknowledged_by(&self, id: NodeId) -> LogIndex {
        self.raft.matched(id)
    }

    pub(super) fn poll_leader(&mut self) {
        if !self.role.is_leader() {
            return;
        }
        if self.has_lost_majority() {
            tracing::warn!("stepping down: a majority has been silent for an election timeout");
            self.cx.count(Event::MajorityLost);
            return self.become_follower(self.term());
        }
        self.note_commit();
        self.time_trip();
        self.note_standstills();
        self.note_followers_ahead();
        self.renew_grant();
        let health = self.checkup().leader_health();
        self.give_way_if_unfit(health);
        if !self.role.is_leader() {
            return;
        }
        self.poll_transfer();
        self.choose_spares();
        self.append_entries(health);
        self.replicate();
        self.call_on_spares();
        self.announce_commit_where_owed();
        let next_heartbeat = self.lead().next_heartbeat;
        if self.cx.is_due(next_heartbeat) {
            self.lead().next_heartbeat = self.cx.now + self.cx.config.heartbeat;
            self.lead()
                .followers
                .values_mut()
                .for_each(|follower| follower.check_due = true);
            self.raft.send_heartbeats();
            self.send_raft_messages();
        }
    }

    /// A learner or a replica that falls behind holds up nobody else.
    fn renew_grant(&mut self) {
        let (clock, beat) = (self.read_leader_clock(), self.beat());
        let followers = self
            .role
            .leading()
            .into_iter()
            .flat_map(|leading| &leading.followers);
        let asked = followers.filter_map(|(&id, follower)| {
            (follower.sealing_rate)
                .filter(|_| self.members.current.is_voter(id) && self.checkup().hears_follower(id))
        });
        self.grants.latest = Some(Grant {
            nodes: self.loads.nodes(),
            writers: self.writers(),
            sync_time: self.durability.sync_time.div_duration_f64(WAIT_UNIT) as u32,
            rate: asked.chain(self.grants.sealing.asked_rate()).min(),
            term: self.term().0,
            clock_ms: clock.as_millis() as u64,
            apply_lag_ms: Some(self.apply_lag().as_millis() as u32),
            beat_us: beat.as_micros() as u32,
        });
    }

    fn has_lost_majority(&mut self) -> bool {
        let elected_at = self.lead().elected_at;
        let members = &self.members.current;
        let up = members
            .voters()
            .filter(|id| self.checkup().condition(*id) != Condition::Down)
            .count();
        up < members.majority()
            && self.cx.now >= elected_at + self.cx.timing.health.follower_timeout
    }
}
