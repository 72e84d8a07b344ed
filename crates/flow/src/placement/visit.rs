//! What one connection's client is asked, and when it has shown that it has nowhere to go.
//!
//! A client is asked to move by refusing its calls for [`Tuning::patience`], or by ending its streams.
//! One with a choice goes on elsewhere. One that is still here afterwards is served.

use std::time::{Duration, Instant};

use super::{FEW, Placer, REST, SHORT_WAIT};
use crate::Tuning;

/// A client that dials anew after each refusal can never show that it has stayed. So one hasty
/// newcomer in this many is not asked. Of five nodes, that is 0.4% of a fleet.
const UNASKED_ONE_IN: u32 = 50;

/// Whether a node wants clients at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stance {
    #[default]
    Open,
    /// It could answer, but badly. It has the leader's permit, or a majority is too late to give one.
    Stopped,
    /// It is starting or catching up, and so greets nobody and refuses every call.
    Behind,
    /// It has no leader, and no election explains that. It can answer only serializable reads.
    CutOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    pub stance: Stance,
    pub since: Instant,
    /// The node is not open, and knows of another that is better off. Otherwise all may be alike, and
    /// clients that are up are left alone.
    pub others_serve: bool,
    /// Calls that are under way would take very long.
    pub is_out_of_reach: bool,
    /// It has stopped because it loses packets, so it resets the connections on which they are stuck.
    pub is_lossy: bool,
}

/// How a client came to make its first call.
#[derive(Clone, Copy, Debug)]
pub enum Newcomer {
    /// It called as soon as a late greeting came, so no other node has greeted it.
    WithoutChoice,
    /// It waited for its greeting or checked health first. If it leaves, it stays away for a second.
    Careful,
    /// It called at once. If it leaves and finds no other node, it is back within milliseconds.
    Hasty { random: u32 },
}

#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub newcomer: Newcomer,
    /// Its call has stood in line for a [`SHORT_WAIT`], and it would take a refusal to another node's.
    pub may_change_lines: bool,
    /// It gives its calls to all its nodes in turn, so a call that comes later does not show that it has stayed.
    pub rotates: bool,
}

/// What a connection from before the plan is doing.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    pub is_starting: bool,
    pub has_watches: bool,
    pub has_session: bool,
    pub awaits_renewal: bool,
}

/// What had better go on at another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Endings {
    pub calls: bool,
    pub renewals: bool,
    pub watches: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Visit {
    /// The [`Plan::since`] of which the other fields speak.
    under: Option<Instant>,
    asked: Option<Instant>,
    last_refused: Option<Instant>,
    /// It has shown that it must stay on this stopped node.
    is_settled: bool,
    /// Refusals that have left without the usual hold. etcd's Go client gives a call up after 100,
    /// which must take it seconds if every node refuses.
    prompt_refusals: u32,
    is_swept: bool,
    ended: Endings,
}

impl Plan {
    pub fn open(since: Instant) -> Self {
        Self {
            stance: Stance::Open,
            since,
            others_serve: false,
            is_out_of_reach: false,
            is_lossy: false,
        }
    }

    /// How long a new connection waits for its greeting, outside the line. Only that keeps a stock client
    /// off a node. If the whole cluster may be down, clients and tools must soon be told so.
    pub fn greeting_delay(self) -> Option<Duration> {
        match self.stance {
            Stance::Open | Stance::Behind => None,
            Stance::CutOff if !self.others_serve => Some(SHORT_WAIT),
            Stance::Stopped | Stance::CutOff => Some(Tuning::DEFAULT.longest_greeting),
        }
    }
}

impl Placer {
    fn exempts(&mut self, caller: Caller, now: Instant) -> bool {
        match caller.newcomer {
            Newcomer::WithoutChoice => true,
            _ if caller.rotates => false,
            Newcomer::Careful if now >= self.next_exemption => {
                self.next_exemption = now + 2 * Tuning::DEFAULT.patience;
                true
            }
            Newcomer::Careful => false,
            Newcomer::Hasty { random } => random.is_multiple_of(UNASKED_ONE_IN),
        }
    }
}

impl Visit {
    /// Whether to refuse a call. Ask again every [`SHORT_WAIT`] while it waits for admission.
    pub fn refuses(
        &mut self,
        placer: &mut Placer,
        plan: Plan,
        caller: Caller,
        now: Instant,
    ) -> bool {
        let patience = Tuning::DEFAULT.patience;
        self.follow(plan);
        if plan.stance == Stance::Stopped
            && !self.is_settled
            && !self.was_asked_within(patience, now)
        {
            let has_insisted =
                (self.last_refused).is_some_and(|at| !caller.rotates || now < at + 2 * patience);
            self.is_settled = has_insisted || placer.exempts(caller, now);
            if !self.is_settled && placer.allows_move() {
                self.ask(now);
            }
        }
        if caller.may_change_lines && !self.was_asked_within(REST, now) && placer.shortens_line() {
            self.ask(now);
        }
        let refuses = self.was_asked_within(patience, now);
        self.last_refused = refuses.then_some(now).or(self.last_refused);
        refuses
    }

    /// Whether a refusal should leave without a hold, and tell its client to try another node now.
    pub fn hurries(&mut self, placer: &mut Placer, plan: Plan, now: Instant) -> bool {
        self.follow(plan);
        let is_useless = plan.stance != Stance::Open;
        if is_useless && self.prompt_refusals == 0 && self.asked.is_none() {
            self.prompt_refusals = placer.allows_move().into();
            return self.prompt_refusals > 0;
        }
        let hurries = (is_useless || self.was_asked_within(Tuning::DEFAULT.patience, now))
            && self.prompt_refusals < FEW;
        self.prompt_refusals += u32::from(hurries);
        hurries
    }

    /// Whether a stream of renewals should end, now that it has been answered and its client has a whole
    /// TTL in which to move.
    pub fn ends_session(&mut self, placer: &mut Placer, plan: Plan) -> bool {
        self.follow(plan);
        plan.stance == Stance::Stopped
            && plan.others_serve
            && (self.ended.watches || placer.allows_move())
    }

    /// Whether [`Visit::sweep`] has yet to be called under this plan.
    pub fn is_unswept(&self, plan: Plan) -> bool {
        !self.is_swept || self.under != Some(plan.since)
    }

    /// Call it again and again while the node is stopped or cut off. It ends each kind of call once at most.
    pub fn sweep(
        &mut self,
        placer: &mut Placer,
        plan: Plan,
        client: Standing,
        now: Instant,
    ) -> Endings {
        self.follow(plan);
        let is_first = !std::mem::replace(&mut self.is_swept, true);
        let is_cut_off = plan.stance == Stance::CutOff;
        if client.is_starting {
            self.ask(now);
        }
        // A node that can still answer ends a stream of renewals only just after it has.
        let holds_session = is_cut_off && client.has_session && !self.ended.renewals;
        let holds_watches = client.has_watches && !self.ended.watches;
        let is_stuck = holds_session && client.awaits_renewal;
        let moves = is_stuck
            || client.is_starting
            || (plan.others_serve && (holds_session || holds_watches) && placer.allows_move());
        let endings = Endings {
            calls: is_first && (is_cut_off || (client.is_starting && plan.is_out_of_reach)),
            renewals: holds_session && (is_stuck || (moves && plan.others_serve)),
            watches: moves && !self.ended.watches,
        };
        self.ended.renewals |= endings.renewals;
        self.ended.watches |= endings.watches;
        endings
    }

    fn ask(&mut self, now: Instant) {
        (self.asked, self.prompt_refusals) = (Some(now), 0);
    }

    fn was_asked_within(&self, span: Duration, now: Instant) -> bool {
        self.asked.is_some_and(|at| now < at + span)
    }

    /// Forgets what the client was told under an earlier plan.
    fn follow(&mut self, plan: Plan) {
        if self.under != Some(plan.since) {
            *self = Self {
                under: Some(plan.since),
                ..Self::default()
            };
        }
    }
}
