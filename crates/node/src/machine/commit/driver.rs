//! Drives the consensus core, and decides when its callers are answered.
//!
//! ```text
//! write, read --> Driver --Effect::Apply--> ApplyNotifier --> answers
//!                   ^  \                      /  |
//!                   |   +---> ApplyWait <----+   |
//!                   +--------- progress ---------+
//! ```
//!
//! The [`Driver`] belongs to the consensus thread and the [`ApplyNotifier`](crate::machine::ApplyNotifier)
//! to the apply thread. `W` stands for the caller of a write, and `R` of a read: a channel in the
//! runtime, and the request itself in the simulator.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_consensus::{
    self as consensus, ApplyTime, Committed, Core, Fate, MemberChange, Membership, Message,
    Occupant, Output, Position, Role, Seq, Urgency, Write,
};
use tidewater_flow::sealing::Unsealed;
use tidewater_state::{Concern, Outlook};
use tidewater_wire::{LogIndex, NodeId, Revision, Status, errors};

use super::{
    admission::WriteAdmission, limit_exchange::LimitExchange, log::Trimmer, waiters::Waiters,
};
use crate::{
    Fatal,
    machine::{checkpoint::image::Point, space::full_disks::FullDiskNotice, store::Store},
};

const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// With this many entries unapplied, the core may be holding more back.
const APPLY_BEHIND_ENTRIES: u64 = 8;
/// Lets a removed node answer the call that removed it, and hand over if it led.
const REMOVAL_GRACE: Duration = Duration::from_secs(1);

pub struct Driver<W, R> {
    /// Syncs and reports go straight to it. Only the driver polls it.
    pub core: Core,
    store: Arc<Store>,
    apply_wait: Arc<ApplyWait<W, R>>,
    trimmer: Trimmer,
    limits: LimitExchange,
    outputs: Vec<Output>,
    effects: Vec<Effect<W, R>>,
    /// As last reported to the core.
    applied: Option<(LogIndex, bool)>,
    /// The core's status says that it answers clients, and the last [`Effect::Status`] did not.
    is_status_withheld: bool,
    next_sweep: Duration,
    removed_at: Option<Duration>,
    /// Whether the core's last status named a leader.
    has_leader: bool,
    /// The calls that wait while this cluster may have been superseded, and when each came.
    held: Vec<(ClientCall<W, R>, Duration)>,
}

enum ClientCall<W, R> {
    Write(Bytes, Outlook, W, Option<W>),
    Read(usize, R),
}

/// What the driver asks of the threads and sockets, in order.
pub enum Effect<W, R> {
    Send(NodeId, Message),
    /// Send it on the control lane.
    SendFullDisk(NodeId, FullDiskNotice),
    Write(Write),
    Trim(LogIndex),
    /// Entries from and through these, up to so many bytes.
    Fetch(LogIndex, LogIndex, usize),
    Apply(Vec<Committed>),
    /// From this peer, and at least this new.
    FetchSnapshot(NodeId, LogIndex),
    Peers(Membership),
    Status(consensus::Status),
    /// The state may now be read for this caller, or it has waited too long.
    AnswerRead(R, Result<(), Status>),
    FailWrite(W, Status),
    /// The key ahead of the waiter with this token is being released.
    Hail(Revision),
}

/// What the consensus and apply threads share.
pub struct ApplyWait<W, R> {
    pub(crate) waiters: Mutex<Waiters<W, R>>,
    pub(crate) progress: Mutex<ApplyProgress>,
}

/// How far apply has come. The consensus thread reads it whenever it is awake anyway, which saves
/// a wake-up in every round.
pub(crate) struct ApplyProgress {
    pub applied: LogIndex,
    pub needs_ticks: bool,
    /// Consensus is holding something back until more is applied, and wants to be woken.
    pub awaited: bool,
    /// Since consensus last took it.
    pub time: Option<ApplyTime>,
}

impl<W, R> ApplyWait<W, R> {
    /// Until it is told otherwise, it takes the state to have leases.
    pub fn new(applied: LogIndex) -> Self {
        Self {
            waiters: Mutex::new(Waiters::new(applied)),
            progress: Mutex::new(ApplyProgress {
                applied,
                needs_ticks: true,
                awaited: false,
                time: None,
            }),
        }
    }

    pub fn note_loaded(&self, needs_ticks: bool) {
        self.progress.lock().needs_ticks = needs_ticks;
    }

    pub fn pending_writes(&self) -> usize {
        self.waiters.lock().pending_writes()
    }

    /// For a node that has stopped.
    pub fn drop_callers(&self) {
        *self.waiters.lock() = Waiters::new(LogIndex::default());
    }
}

impl<W, R> Driver<W, R> {
    pub fn new(
        core: Core,
        store: Arc<Store>,
        apply_wait: Arc<ApplyWait<W, R>>,
        admission: Arc<WriteAdmission>,
    ) -> Self {
        Self {
            limits: LimitExchange::new(admission, &store.membership()),
            core,
            store,
            apply_wait,
            trimmer: Trimmer::default(),
            outputs: Vec::new(),
            effects: Vec::new(),
            applied: None,
            is_status_withheld: false,
            next_sweep: Duration::ZERO,
            removed_at: None,
            has_leader: false,
            held: Vec::new(),
        }
    }

    /// Drops the message, as the network might, while this cluster may have been superseded.
    pub fn handle_message(&mut self, from: NodeId, message: Message, now: Duration) {
        if self.has_leader || !self.store.view.strangers().hold_elections(now) {
            self.core.handle_message(from, message, now);
        }
    }

    /// The URL of `dialled` leads to another node. Call it at each attempt, a few times a second.
    pub fn handle_occupant(&mut self, dialled: NodeId, occupant: Occupant, now: Duration) {
        let view = &self.store.view;
        if view.with_membership(|it| it.is_foreign(occupant.lineage)) && !self.store.is_replica() {
            view.strangers().note(dialled, occupant.lineage, now);
        }
        self.core.handle_occupant(dialled, occupant);
    }

    /// Takes what a peer has sent: a consensus message, or a notice that its disk is full.
    pub fn handle_bytes(
        &mut self,
        peer: NodeId,
        bytes: Bytes,
        now: Duration,
    ) -> Result<(), String> {
        if let Some(notice) = FullDiskNotice::decode(&bytes) {
            self.limits.full_disks.handle_notice(now, peer, notice);
            return Ok(());
        }
        let message = Message::decode(bytes).map_err(|error| error.to_string())?;
        self.handle_message(peer, message, now);
        Ok(())
    }

    /// Says whether a peer has a connection to this node. Only such a peer counts as having room.
    pub fn set_linked(&mut self, peer: NodeId, is_linked: bool) {
        match is_linked {
            true => self.limits.full_disks.linked.insert(peer),
            false => self.limits.full_disks.linked.remove(&peer),
        };
    }

    /// `late` gets the outcome instead, if the write is applied after `caller` has timed out.
    pub fn write(
        &mut self,
        payload: Bytes,
        outlook: Outlook,
        caller: W,
        late: Option<W>,
        now: Duration,
    ) {
        self.held
            .push((ClientCall::Write(payload, outlook, caller, late), now));
        self.release_calls(now);
    }

    /// Passes the clients' calls to the core, unless they must wait. Their time limits run meanwhile.
    fn release_calls(&mut self, now: Duration) {
        if self.store.view.strangers().hold_clients(now) {
            return;
        }
        let mut held = std::mem::take(&mut self.held);
        for (call, came_at) in held.drain(..) {
            match call {
                ClientCall::Write(payload, outlook, caller, late) => {
                    let urgency = self.hail_successors(outlook);
                    let seq = self.core.propose_as(payload, urgency, came_at).ok();
                    self.track(seq, caller, late, came_at);
                }
                ClientCall::Read(reads, caller) => {
                    let ticket = self.core.read_for(reads);
                    self.apply_wait
                        .waiters
                        .lock()
                        .add_read(ticket, caller, came_at);
                }
            }
        }
        self.held = held;
    }

    /// A waiter that cannot be hailed learns of its turn from the commit, so everyone must hear of that.
    fn hail_successors(&mut self, outlook: Outlook) -> Urgency {
        let mut urgency = match outlook.concern {
            Concern::Everyone => Urgency::Prompt,
            Concern::Proposer => Urgency::Routine,
            Concern::NextClaim => Urgency::Patient,
        };
        for (member, token) in outlook.successors {
            if !self.core.hail(member, token) {
                urgency = Urgency::Prompt;
            }
        }
        urgency
    }

    pub fn change_members(&mut self, change: MemberChange, caller: W, now: Duration) {
        let seq = self.core.propose_change(change).ok();
        self.track(seq, caller, None, now);
    }

    fn track(&mut self, seq: Option<Seq>, caller: W, late: Option<W>, now: Duration) {
        if let Err(caller) = self.apply_wait.waiters.lock().track(seq, caller, late, now) {
            self.effects
                .push(Effect::FailWrite(caller, errors::REFUSED));
        }
    }

    /// One caller may stand for many `reads`.
    pub fn read(&mut self, reads: usize, caller: R, now: Duration) {
        self.held.push((ClientCall::Read(reads, caller), now));
        self.release_calls(now);
    }

    /// A peer's checkpoint is durable. Returns what to install, unless it is no longer wanted.
    pub fn offer_snapshot(&mut self, point: Point) -> Option<Position> {
        let position = point.position;
        let is_wanted = (self.core).handle_snapshot(position, point.membership, point.term_nonces);
        self.store.apply.allow_skip_to(position);
        is_wanted.then_some(position)
    }

    /// The status that the front end acts on.
    pub fn status(&self) -> consensus::Status {
        self.for_clients(self.core.status())
    }

    /// When [`Driver::round`] is next due, if no input comes first.
    pub fn next_deadline(&self) -> Duration {
        self.core.next_deadline().min(self.next_sweep)
    }

    /// Replaces `effects`, which must be empty. Act on them even if the node must then stop.
    pub fn round(&mut self, now: Duration, effects: &mut Vec<Effect<W, R>>) -> Result<(), Fatal> {
        self.release_calls(now);
        let send = |peer, notice| self.effects.push(Effect::SendFullDisk(peer, notice));
        (self.limits).before_poll(&self.store, &mut self.core, now, send);
        self.take_progress(now);
        let history = &self.store.history;
        self.core.observe_sealing(|| {
            let backlog = history.backlog();
            Unsealed {
                bytes: backlog.unsealed,
                is_due: backlog.is_due(),
                room: backlog.is_behind().then(|| backlog.room()),
            }
        });
        self.core.observe_log(|| self.store.uncovered_log());
        let mut outputs = std::mem::take(&mut self.outputs);
        self.core.poll(now, &mut outputs);
        outputs.drain(..).for_each(|output| self.route(output, now));
        self.outputs = outputs;
        if self.is_status_withheld && self.store.may_answer_clients() {
            self.route(Output::Status(self.core.status()), now);
        }
        self.limits.after_poll(&self.store, &self.core, now);
        if now >= self.next_sweep {
            self.sweep(now);
        }
        std::mem::swap(effects, &mut self.effects);
        self.check_standing(now)
    }

    fn take_progress(&mut self, now: Duration) {
        let (applied, needs_ticks, time) = {
            let mut progress = self.apply_wait.progress.lock();
            let behind = self.core.committed().0.saturating_sub(progress.applied.0);
            progress.awaited = !self.core.status().serving || behind > APPLY_BEHIND_ENTRIES;
            (progress.applied, progress.needs_ticks, progress.time.take())
        };
        if let Some(time) = time {
            self.core.report_apply(time, now);
        }
        // A takeover's hold on grants must not run out while the old cluster may still renew leases.
        // Nor must inherited leases while their owners cannot be served, for lack of founders.
        let view = &self.store.view;
        let awaits_founders =
            !view.has_been_current() && view.with_membership(|it| it.least_voters > 0);
        let needs_ticks = needs_ticks && !view.is_unopened() && !awaits_founders;
        if self.applied.replace((applied, needs_ticks)) != Some((applied, needs_ticks)) {
            self.core.handle_applied(applied, needs_ticks);
        }
    }

    fn route(&mut self, output: Output, now: Duration) {
        let effect = match output {
            Output::Send { to, message } => Effect::Send(to, message),
            Output::Hailed(token) => Effect::Hail(token),
            Output::Write(write) => Effect::Write(write),
            Output::Apply(entries) => Effect::Apply(entries),
            Output::Fetch {
                from,
                through,
                max_bytes,
            } => Effect::Fetch(from, through, max_bytes),
            Output::FetchSnapshot { from, at_least } => {
                self.store.apply.set_replayable(self.core.replayable());
                Effect::FetchSnapshot(from, at_least)
            }
            Output::ReadReady { through, index } => {
                let ready = self.apply_wait.waiters.lock().confirm(through, index);
                return self.answer_reads(ready, Ok(()));
            }
            Output::Abandoned { seq, fate } => {
                let Some(caller) = self.apply_wait.waiters.lock().take(seq) else {
                    return;
                };
                match fate {
                    Fate::NotApplied => Effect::FailWrite(caller, errors::REFUSED),
                    Fate::Unknown => Effect::FailWrite(caller, errors::TIMED_OUT),
                }
            }
            Output::Peers(membership) => {
                self.store.view.learn(&membership);
                self.limits.set_membership(&membership);
                Effect::Peers(membership)
            }
            Output::Status(status) => {
                if self.has_leader && !status.has_leader() {
                    self.store.view.strangers().note_lost_leader(now);
                }
                self.has_leader = status.has_leader();
                self.store.view.set_status(status);
                let announced = self.for_clients(status);
                self.is_status_withheld = announced != status;
                Effect::Status(announced)
            }
        };
        self.effects.push(effect);
    }

    /// A node answers no client while its folders still say that it is behind, or unopened.
    fn for_clients(&self, status: consensus::Status) -> consensus::Status {
        let may_answer = self.store.may_answer_clients();
        consensus::Status {
            serving: status.serving && may_answer,
            cut_off: status.cut_off && may_answer,
            ..status
        }
    }

    fn answer_reads(&mut self, callers: Vec<R>, result: Result<(), Status>) {
        let answer = |caller| Effect::AnswerRead(caller, result.clone());
        self.effects.extend(callers.into_iter().map(answer));
    }

    fn sweep(&mut self, now: Duration) {
        self.next_sweep = now + SWEEP_INTERVAL;
        let (writes, reads) = self.apply_wait.waiters.lock().expire(now);
        let time_out = |caller| Effect::FailWrite(caller, errors::TIMED_OUT);
        self.effects.extend(writes.into_iter().map(time_out));
        self.answer_reads(reads, Err(errors::TIMED_OUT));
        let through = self.trimmer.step(&self.store, &mut self.core, now);
        self.effects.extend(through.map(Effect::Trim));
    }

    fn check_standing(&mut self, now: Duration) -> Result<(), Fatal> {
        let role = self.core.status().role;
        if matches!(role, Role::Removed | Role::Replaced) {
            self.removed_at.get_or_insert(now);
        }
        let may_go = self.removed_at.is_some_and(|at| now > at + REMOVAL_GRACE);
        match role {
            Role::Foreign if self.store.is_misplaced_among_strangers() => Err(Fatal::Foreign),
            Role::Diverged => Err(self.store.mark_diverged()),
            Role::Replaced if may_go => Err(Fatal::Replaced(self.store.member)),
            _ if may_go => Err(Fatal::Removed(self.store.member)),
            _ => Ok(()),
        }
    }
}
