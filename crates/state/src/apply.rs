//! Everything that changes the state. A command that fails has changed nothing.

use std::{sync::Arc, time::Duration};

use tidewater_wire::{
    Code, LeaseId, Revision, Status, errors,
    pb::{self, AlarmType, alarm_request::AlarmAction, request_op::Request},
};

use crate::{
    AuthOp, Body, Caller, Cause, Change, Command, Effort, GRANT_LAPSED, MAX_TTL, Op, Reply, Rules,
    State, Sweep, Terms,
    deletions::Deletions,
    requests::{requests, require},
    tree::Tree,
    validate::{alarm_of, has_condition},
    write::{Output, Writer},
};

/// The longest wait that a refusal during a restore's hold suggests.
const MAX_HOLD_HINT: Duration = Duration::from_secs(1);
/// A change of the access rules may go through every user and limit. Each takes as long as so many keys.
const KEYS_PER_RULE: usize = 16;
/// No client sees this error: the transaction is decided again without the queue.
const NOT_QUEUED: Status = Status::constant(Code::Internal, "only a first branch can be queued");

impl State {
    /// What commands have taken since the last call, those that failed included.
    pub fn take_effort(&mut self) -> Effort {
        std::mem::take(&mut self.effort)
    }

    /// [`State::pass_time`] without grace.
    pub fn advance_clock(&mut self, elapsed: Duration) {
        self.pass_time(elapsed, Duration::ZERO);
    }

    /// Moves the lease clock by `advance`. `grace` has passed too, but counts only against leases whose
    /// holders had lapsed. Both are rounded down to milliseconds. No time passes in read-only mode.
    pub fn pass_time(&mut self, advance: Duration, grace: Duration) {
        let millis = |time: Duration| u64::try_from(time.as_millis()).unwrap_or(u64::MAX);
        if !self.is_read_only() {
            self.leases.pass_time(millis(advance), millis(grace));
        }
    }

    /// Whether nothing needs the lease clock to be exact in the next minute. Login tokens never do:
    /// they are dated with room for its steps.
    pub fn is_clock_quiet(&self) -> bool {
        let within = Duration::from_secs(60);
        // The estimate finds a crowd quickly, but may miss a few leases among many stale deadlines.
        self.grants_held().is_zero()
            && self.time_until_ended(1, within).is_none()
            && self.leases.ending_within(within).next().is_none()
    }

    /// How far the lease clock must move to end `items` leases and keys together, unless they are
    /// renewed. `None` if that is further than `within`.
    ///
    /// Where over 128 deadlines were set within 32 ms of each other, it is estimated from a sample.
    /// So it may pace the clock, but no command may depend on it.
    pub fn time_until_ended(&self, items: usize, within: Duration) -> Option<Duration> {
        let keys_of = |id| self.keys.leased.of(id).map_or(0, Tree::len);
        self.leases.time_until_ended(items, within, keys_of)
    }

    /// For each lease that ends unless it is renewed before the clock has moved by `within`: how far
    /// the clock must move, and the lease's TTL. The soonest comes first. Each takes about 0.2 µs.
    pub fn leases_ending_within(
        &self,
        within: Duration,
    ) -> impl Iterator<Item = (Duration, Duration)> {
        let ttl_of = |id| Duration::from_secs(self.lease_ttl(id).unwrap_or(0).cast_unsigned());
        (self.leases.ending_within(within)).map(move |(time, id)| (time, ttl_of(id)))
    }

    /// Returns the TTL to tell the holder, or 0 if the lease is gone. Front ends check
    /// [`State::may_renew`] first. A cluster that follows an etcd gives [`crate::NOT_RENEWED`].
    pub fn renew(&mut self, id: LeaseId, terms: Terms) -> i64 {
        if self.move_stage() == tidewater_wire::operatorpb::MoveStage::Following {
            return crate::NOT_RENEWED;
        }
        // An export that was taken in this mode must know the longest TTL that any holder is told.
        let lengthens = terms.lengthens && !self.is_read_only();
        (self.leases.renew(id, Terms { lengthens, ..terms })).unwrap_or(0)
    }

    /// Applies one command, and appends what it did to keys to `changes`. Without `want_reply`
    /// the reply is empty, and the effect and any error are the same.
    pub fn apply(
        &mut self,
        command: Command,
        terms: Terms,
        want_reply: bool,
        changes: &mut Vec<Change>,
    ) -> Result<Reply, Status> {
        let mut sweep = None;
        let reply = self.apply_or_sweep(command, terms, want_reply, changes, &mut sweep);
        changes.extend(sweep.iter().flat_map(Sweep::changes));
        reply
    }

    /// As [`State::apply`], but if the command deletes a range or ends a large lease, its whole
    /// revision goes in `sweep` instead of `changes`. It must be empty before.
    pub fn apply_or_sweep(
        &mut self,
        command: Command,
        terms: Terms,
        want_reply: bool,
        changes: &mut Vec<Change>,
        sweep: &mut Option<Sweep>,
    ) -> Result<Reply, Status> {
        let before = changes.len();
        let out = Output {
            want_reply,
            changes,
            sweep,
            queue: None,
        };
        let reply = self.carry_out(command, terms, out);
        self.keys.account_for(&changes[before..], sweep.as_ref());
        reply
    }

    #[inline]
    fn carry_out(&mut self, command: Command, terms: Terms, out: Output) -> Result<Reply, Status> {
        let Command { caller, op } = command;
        self.check_writable(&op)?;
        if !matches!(op, Op::Auth(_)) && !op.suits_read_only() {
            require(!self.alarmed(AlarmType::Corrupt), errors::CORRUPT)?;
        }
        let mut body = Body::default();
        match op {
            Op::Put(put) => return self.put(&caller, &put, terms, out),
            Op::DeleteRange(delete) => {
                self.authorize_delete(&caller, &delete)?;
                return Ok(Writer::new(self, out).delete(&delete));
            }
            Op::Txn(txn) => {
                let reply = self.transact(&caller, &txn, terms, out)?;
                self.note_takeovers(&txn, reply.succeeded(), terms.rules);
                return Ok(reply);
            }
            Op::LeasedTxn(leased) => return self.grant_and_transact(&caller, *leased, terms, out),
            Op::Push(push) => return self.push(&caller, &push, terms, out),
            Op::Join(join) => {
                let (key, call) = join.choose_key(self);
                let txn = join.txn(key.clone());
                let reply = self.transact(&caller, &txn, terms, out)?;
                self.set_owner(&join, &key, call);
                return Ok(reply);
            }
            Op::Claim(claim) => {
                self.auth.require_root(&caller)?;
                self.apply_claim(&claim);
            }
            Op::Withdraw(command) => {
                self.auth.require_root(&caller)?;
                if let Some(delete) = self.begin_withdrawal(&command) {
                    return Ok(Writer::new(self, out).delete(&delete));
                }
            }
            Op::NoteQuiet(list) => {
                self.auth.require_root(&caller)?;
                self.note_quiet(&list);
            }
            Op::Compact(request) => self.compact(&caller, Revision(request.revision))?,
            Op::LeaseGrant(request) => {
                self.check_grant(&caller, &request)?;
                body = Body::of(&self.grant(&caller, &request, terms)?);
            }
            Op::ChosenGrant(grant) => {
                self.check_grant(&caller, &grant.request)?;
                require(!self.chosen.has_lapsed(&grant), GRANT_LAPSED)?;
                body = Body::of(&self.grant(&caller, &grant.request, terms)?);
                self.chosen.note(LeaseId(grant.request.id));
            }
            Op::LeaseRevoke(request) => {
                let id = LeaseId(request.id);
                self.may_renew(&caller, id)?;
                self.may_end(&caller, id, terms.rules)?;
                let keys = (self.keys.leased.remove_lease(id)).ok_or(errors::LEASE_NOT_FOUND)?;
                self.leases.remove(id);
                self.delete_leased(vec![keys], Cause::Revoked, out.changes, out.sweep);
            }
            Op::Alarm(request) => body = Body::of(&self.alarm(&caller, &request)?),
            Op::Auth(change) => {
                let op = change.op.ok_or(errors::INVALID_AUTH_MANAGEMENT)?;
                let users = match op {
                    AuthOp::RotateSecret(_) | AuthOp::RoleDelete(_) => self.auth.users().count(),
                    _ => 0,
                };
                let deleted = match &op {
                    AuthOp::UserDelete(user) if terms.rules >= Rules::Format3 => {
                        let roles = self.auth.roles_of_user(&user.name).unwrap_or_default();
                        Some((user.name.clone(), roles.to_vec()))
                    }
                    _ => None,
                };
                self.auth.apply(&caller, op, terms.rules)?;
                if let Some((user, roles)) = deleted {
                    self.effort.keys += self.leases.owners.forget_user(&user);
                    self.effort.keys +=
                        self.leases.grantees.forget_user(&user, &roles, terms.rules);
                }
                self.effort.keys += KEYS_PER_RULE * (users + self.auth.limits().all().len());
                self.count_usage();
            }
            Op::PublishMember(member) => self.set_member(member),
            Op::ShowCertificate(shown) => self.certificates.note(shown),
            Op::SwitchReadOnly(request) => {
                self.auth.require_root(&caller)?;
                require(!self.is_moving(), crate::moving::MOVING)?;
                self.apply_read_only_switch(request);
            }
            Op::Move(request) => {
                self.auth.require_root(&caller)?;
                self.take_move_step(*request, terms, out.changes)?;
            }
        }
        Ok(Reply::ready(self.revision, body))
    }

    /// This and [`State::transact`] also decide puts for a queue, on keys that lack the queued ones. A
    /// check that reads the keyspace must be matched in `parallel::independence`.
    #[inline]
    pub(crate) fn put(
        &mut self,
        caller: &Caller,
        put: &pb::PutRequest,
        terms: Terms,
        out: Output,
    ) -> Result<Reply, Status> {
        let bytes_before = self.live_bytes();
        self.authorize_put(caller, put)?;
        self.check_put(put)?;
        self.admit_puts(caller, &[put], &Deletions::default(), terms, &out)?;
        self.move_charges(&[put], terms)?;
        self.note_empty_candidates(&[put], None);
        let reply = Writer::new(self, out).put(put);
        self.note_use_of_leases(caller, &[put], bytes_before, terms);
        Ok(reply)
    }

    pub(crate) fn transact(
        &mut self,
        caller: &Caller,
        txn: &pb::TxnRequest,
        terms: Terms,
        out: Output,
    ) -> Result<Reply, Status> {
        let bytes_before = self.live_bytes();
        let mut compared = 0;
        let plan = self.plan(caller, txn, &mut compared);
        self.effort.keys += compared;
        let plan = plan?;
        require(plan.succeeded || out.queue.is_none(), NOT_QUEUED)?;
        let deletions = match terms.rules {
            Rules::Original => Deletions::default(),
            _ => Deletions::of(plan.deleted_ranges()),
        };
        let puts = plan.puts();
        let admitted = self.admit_puts(caller, &puts, &deletions, terms, &out);
        self.effort.keys += deletions.looked_at.get();
        admitted?;
        self.check_no_lock_is_inherited(txn, plan.succeeded)?;
        self.move_charges(&puts, terms)?;
        if *caller == Caller::Server && plan.succeeded && !self.begin_format_3_withdrawal(txn) {
            return Ok(Reply::ready(self.revision, Body::default()));
        }
        if has_condition(txn) {
            self.note_lock_ttls(&puts);
        }
        self.note_empty_candidates(&puts, Some(txn));
        let may_take_over = !plan.succeeded && terms.rules == Rules::Format3;
        let takeover = may_take_over.then(|| self.format_3_takeover(txn)).flatten();
        let mut writer = Writer::new(self, out);
        if let Some(put) = takeover {
            writer.put(put);
        }
        let reply = writer.txn(&plan);
        self.note_use_of_leases(caller, &puts, bytes_before, terms);
        Ok(reply)
    }

    pub(crate) fn compact(&mut self, caller: &Caller, revision: Revision) -> Result<(), Status> {
        self.auth.require_root(caller)?;
        require(
            revision > self.compacted,
            errors::compacted(self.oldest_readable()),
        )?;
        require(revision <= self.revision, errors::FUTURE_REVISION)?;
        self.compacted = revision;
        self.chronicle.compact(revision);
        self.quiet_spans.compact(revision);
        Ok(())
    }

    pub(crate) fn check_grant(
        &self,
        caller: &Caller,
        request: &pb::LeaseGrantRequest,
    ) -> Result<(), Status> {
        self.auth.require_user(caller)?;
        require(request.ttl <= MAX_TTL, errors::LEASE_TTL_TOO_LARGE)?;
        require(
            self.lease_ttl(LeaseId(request.id)).is_none(),
            errors::LEASE_EXISTS,
        )
    }

    pub(crate) fn grant(
        &mut self,
        caller: &Caller,
        request: &pb::LeaseGrantRequest,
        terms: Terms,
    ) -> Result<pb::LeaseGrantResponse, Status> {
        self.check_hold()?;
        let owner = self.check_limits_for_lease(caller)?;
        self.check_room_for_lease(caller, request.ttl, terms)?;
        let id = match request.id {
            0 => self.leases.pick_id(),
            id => LeaseId(id),
        };
        if let Some(user) = owner {
            self.leases.owners.note(id, user);
        }
        let bytes_before = self.live_bytes();
        let ttl = self.leases.grant(id, request.ttl, terms.slack, terms.rules);
        self.keys.leased.add_lease(id);
        self.note_grantee(caller, (id, request.id != 0), bytes_before, terms);
        Ok(pb::LeaseGrantResponse {
            id: id.0,
            ttl,
            ..Default::default()
        })
    }

    pub(crate) fn admit_puts(
        &self,
        caller: &Caller,
        puts: &[&pb::PutRequest],
        deletions: &Deletions,
        terms: Terms,
        out: &Output,
    ) -> Result<(), Status> {
        require(
            puts.is_empty() || !self.alarmed(AlarmType::Nospace),
            errors::NO_SPACE,
        )?;
        if let Err(held) = self.check_hold() {
            // A leased key is how a lock is taken, and a restored lease could take one.
            let creates_leased =
                |put: &&pb::PutRequest| put.lease != 0 && self.get(&put.key).is_none();
            require(!puts.iter().any(creates_leased), held)?;
        }
        // Puts are offered to a queue only after the stricter `limits_leave_room`.
        if out.queue.is_none() {
            self.check_limits_for_puts(caller, puts, deletions, terms.rules)?;
        }
        self.check_room_for_puts(caller, puts, deletions, terms)
    }

    pub(crate) fn check_hold(&self) -> Result<(), Status> {
        match self.grants_held() {
            Duration::ZERO => Ok(()),
            left => Err(errors::refused(left.min(MAX_HOLD_HINT))),
        }
    }

    /// A lock's key is put if it is absent and read otherwise. So after a restore a client could
    /// find its old key, which is now under another lease, and take it for its own: beside a holder
    /// from after the backup, or until that lease ends. Only the reply changes, which keeps this
    /// safe beside nodes that do not check it.
    fn check_no_lock_is_inherited(
        &self,
        txn: &pb::TxnRequest,
        succeeded: bool,
    ) -> Result<(), Status> {
        let only_reads = || requests(&txn.failure).all(|it| matches!(it, Request::RequestRange(_)));
        if succeeded || self.grants_from_ms == 0 || !only_reads() {
            return Ok(());
        }
        for request in requests(&txn.success) {
            let put = match request {
                Request::RequestPut(put) if put.lease != 0 => put,
                _ => continue,
            };
            let lease = LeaseId(put.lease);
            let is_inherited = crate::queue::is_key_of(&put.key, lease)
                && (self.get(&put.key)).is_some_and(|old| ![0, lease.0].contains(&old.lease().0));
            if self.lease_ttl(lease).is_some() {
                require(!is_inherited, errors::refused(MAX_HOLD_HINT))?;
            } else {
                require(
                    !is_inherited && self.check_hold().is_ok(),
                    errors::LEASE_NOT_FOUND,
                )?;
            }
        }
        Ok(())
    }

    pub(crate) fn alarmed(&self, kind: AlarmType) -> bool {
        self.alarms.iter().any(|alarm| alarm.alarm() == kind)
    }

    fn alarm(
        &mut self,
        caller: &Caller,
        request: &pb::AlarmRequest,
    ) -> Result<pb::AlarmResponse, Status> {
        let (action, kind) = alarm_of(request)?;
        match action {
            AlarmAction::Get => self.auth.require_user(caller)?,
            _ => self.auth.require_root(caller)?,
        }
        let named = pb::AlarmMember {
            member_id: request.member_id,
            alarm: request.alarm,
        };
        let raised = self.alarms.iter().position(|alarm| *alarm == named);
        let alarms = match (action, raised) {
            (AlarmAction::Get, _) => {
                let asked =
                    |alarm: &&pb::AlarmMember| kind == AlarmType::None || alarm.alarm() == kind;
                self.alarms.iter().filter(asked).copied().collect()
            }
            (AlarmAction::Activate, Some(_)) => vec![named],
            (AlarmAction::Activate, None) if kind != AlarmType::None => {
                Arc::make_mut(&mut self.alarms).push(named);
                vec![named]
            }
            (AlarmAction::Deactivate, Some(at)) => vec![Arc::make_mut(&mut self.alarms).remove(at)],
            (_, None) => Vec::new(),
        };
        Ok(pb::AlarmResponse {
            header: None,
            alarms,
        })
    }
}
