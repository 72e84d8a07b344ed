//! Making entries: one for all the batches that wait, each stamped with the lease clock's advance.

use std::time::Duration;

use prost::Message as _;

use crate::clock::Hold;
use crate::flow::{Cue, FULL_ROUND_BYTES};
use crate::health::{LeaseHold, Report};
use crate::log::weight;
use crate::proto::{Batch, Content, EntryBody};
use crate::voter::beat::FULL_BEAT_BYTES;
use crate::{Core, Event, Membership};

/// How often an idle leader moves the lease clock, which is how late an expiry can be.
const TICK: Duration = Duration::from_millis(50);
/// The first format whose nodes all keep to the beat.
const PACED_FORMAT: u8 = 7;
/// For how many trips a patient batch waits for another.
const PATIENT_TRIPS: u32 = 2;

impl Core {
    /// The wall clock, since 1970. A leader copies it into its entries, and decides nothing by it.
    pub fn set_date(&mut self, date: Duration) {
        self.dates.now = date;
    }

    /// Call when that clock has stepped. A leader logs it at once, for whoever reads its dates later.
    pub fn note_step_of_date(&mut self) {
        if self.role.is_leader() {
            self.dates.note_step(self.term(), &self.members.current);
        }
    }

    /// Call while most voters' clocks are known. A clock that is disputed at the start of a term
    /// may have stepped before it. A later dispute comes of a follower's step, or is logged anyway.
    pub fn note_comparison_of_date(&mut self, is_disputed: bool) {
        if self.role.is_leader() {
            (self.dates).note_comparison(self.term(), &self.members.current, is_disputed);
        }
    }

    /// The second, since 1970, in which this machine booted by that clock.
    pub fn set_boot_date(&mut self, seconds: i64) {
        self.dates.boot_s = Some(seconds);
    }

    /// Begins a poll.
    pub(super) fn time_trip(&mut self) {
        let (now, committed, crowd) = (self.cx.now, self.committed(), self.cx.config.limits.crowd);
        let leading = self.lead();
        leading.fresh_entry = None;
        leading.trips.note_commit(committed, crowd, now);
    }

    /// Older followers would wait for the beat, and save little by it.
    pub(super) fn beat(&mut self) -> Duration {
        if self.members.current.format < PACED_FORMAT {
            return Duration::ZERO;
        }
        let (now, crowd) = (self.cx.now, self.cx.config.limits.crowd);
        let network = self.round_trip();
        self.lead().trips.beat(crowd, network, now)
    }

    /// When the batches that wait may have their entry.
    fn next_entry_at(&mut self) -> Duration {
        let (now, committed, beat) = (self.cx.now, self.committed(), self.beat());
        let unfinished = committed < self.last_index();
        let (apply_lag, is_paced) = (self.apply_lag(), self.loads.is_expiry_paced());
        let leading = self.lead();
        let (pacer, intake) = (&leading.pacer, &leading.intake);
        let by_rounds = match beat.is_zero() || intake.bytes() >= FULL_BEAT_BYTES {
            true => pacer.next_round(unfinished && !pacer.allows_a_pair(now)),
            // An entry that leaves as another commits carries that news at no cost.
            false => pacer.next_beat(Cue {
                beat,
                has_company: committed > leading.commit_at_last_entry,
            }),
        };
        let patience = leading.trips.usual() * PATIENT_TRIPS;
        let by_patience = intake.patient_since().map(|since| since + patience);
        let by_apply = pacer.next_round_for_apply(apply_lag, is_paced);
        // A patient batch waits for just such a write.
        self.cx.gathering.writes = now < by_rounds && by_patience.is_none();
        by_rounds.max(by_apply).max(by_patience.unwrap_or_default())
    }

    pub(super) fn append_entries(&mut self, health: Report) {
        let (now, committed, limits) = (self.cx.now, self.committed(), self.cx.config.limits);
        let unfinished = committed < self.last_index();
        let mut own_change = self.next_own_change();
        let leading = self.lead();
        leading.uncommitted.release(committed);
        let stalled = health.needs(LeaseHold::Stop);
        if leading.intake.bytes() >= 2 * FULL_ROUND_BYTES {
            leading.pacer.hurry();
        }
        let start_at = if own_change.is_some() {
            now
        } else if leading.intake.front().is_some() {
            self.next_entry_at()
        } else if self.needs_entry_to_settle() || self.dates.has_news(self.term()) {
            now
        } else if self.delivery.needs_ticks && !stalled {
            self.next_tick(health)
        } else {
            return;
        };
        if !self.cx.is_due(start_at) {
            return;
        }
        while self.has_room() {
            let mut body = match own_change.take() {
                Some((event, next)) => self.entry_for(event, next),
                None => self.next_entry(),
            };
            let last = self.last_index();
            let calls_roll =
                (self.lead().roll_call.as_ref()).is_some_and(|call| call.entry > Some(last));
            // The next batch is a change of membership that must wait.
            if body.batches.is_empty() && self.lead().intake.front().is_some() && !calls_roll {
                return;
            }
            let hold = if stalled {
                Hold::STALLED
            } else {
                self.loads.hold(now, health)
            };
            if hold.slows() {
                self.cx.count(Event::LeaseClockHeld);
            }
            body.advance_ms = self.lead().lease_clock.stamp(now, hold);
            let format = self.members.current.format;
            body.grace_ms = self.lead().lease_clock.stamp_grace(format);
            (self.dates).stamp(&mut body, self.raft.term(), &self.members.current);
            let data = body.encode_to_vec();
            let (index, bytes) = (self.last_index().next(), weight(&data));
            self.raft.propose(data.into());
            self.store_new_entries();
            let leading = self.lead();
            leading.uncommitted.push(index, bytes);
            (leading.fresh_entry, leading.commit_at_last_entry) = (Some(index), committed);
            leading.trips.note_entry(index, now);
            let is_last = leading.intake.front().is_none();
            (leading.audience).note_entry(index, (&body.batches, bytes), is_last, now);
            if !body.batches.is_empty() {
                leading.pacer.start_round(now, body.batches.len());
                if !unfinished && body.batches.len() == 1 {
                    leading.pacer.invite_a_pair();
                }
            }
            if leading.intake.bytes() < limits.message {
                if leading.intake.front().is_some() {
                    let next_round = leading.pacer.next_round(true);
                    self.cx.wake_by(next_round);
                }
                return;
            }
        }
    }

    /// Each tick is a sync on every node, which one long lease is not worth.
    fn next_tick(&mut self, health: Report) -> Duration {
        let (now, is_applied) = (self.cx.now, self.delivery.applied() == self.last_index());
        let lease_clock = &self.lead().lease_clock;
        if is_applied && lease_clock.may_defer() && now >= lease_clock.stamped_at() + TICK {
            let hold = self.loads.hold(now, health);
            self.lead().lease_clock.measure(now, hold);
        }
        self.lead().lease_clock.stamped_at() + TICK
    }

    /// Whether the followers, the disk and the state machine are all keeping up.
    ///
    /// A write behind a change could commit with it, among the former voters. Of two new ones only one
    /// might then hold it, and a backup of the other would lack it.
    fn has_room(&mut self) -> bool {
        self.lead().transfer.is_none()
            && !self.members.awaits_a_pair()
            && self.lead().uncommitted.bytes() < self.cx.config.limits.queue
            && !self.disk_is_backed_up()
            && self.delivery.delivered() == self.committed()
    }

    fn entry_for(&mut self, event: Event, mut next: Membership) -> EntryBody {
        self.announce_own_change(event, &mut next);
        self.lead().roll_call = None;
        let batch = Batch {
            content: Some(Content::Membership((&next).into())),
            ..Batch::default()
        };
        EntryBody {
            batches: vec![batch],
            ..EntryBody::default()
        }
    }

    fn next_entry(&mut self) -> EntryBody {
        let (mut body, mut bytes) = (EntryBody::default(), 0);
        let may_change = self.may_change_members();
        while bytes < self.cx.config.limits.message
            && let Some(next) = self.lead().intake.front()
        {
            if let Some(Content::Change(change)) = &next.content {
                let change = change.clone().into();
                if may_change && let Some(verdict) = self.judge_after_roll_call(change) {
                    let mut batch = self.lead().intake.pop().expect("it is next");
                    batch.content = Some(self.record_verdict(verdict));
                    body.batches.push(batch);
                }
                break;
            }
            let batch = self.lead().intake.pop().expect("it is next");
            bytes += batch.encoded_len();
            body.batches.push(batch);
        }
        body
    }
}
