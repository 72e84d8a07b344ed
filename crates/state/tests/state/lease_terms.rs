//! Leases that last longer than their TTL: those that a strained node lengthens, and those that get grace.

use std::time::Duration;

use tidewater_state::{Op, Rules, Terms};
use tidewater_wire::{LeaseId, operatorpb::ReadOnlySetRequest};

use crate::store::{Store, reload};

const LEASE: LeaseId = LeaseId(1);

/// Steps are applied to a state that has just been saved and loaded, which checks its hash too.
struct Holder(Store);

impl Holder {
    fn new(rules: Rules, ttl: i64) -> Self {
        let mut store = Store::default();
        store.terms.rules = rules;
        store.grant(LEASE.0, ttl).unwrap();
        Self(store)
    }

    /// Returns the TTL that it is told.
    fn renew(&mut self, after_ms: u64, lengthens: bool) -> i64 {
        self.wait(after_ms);
        let terms = Terms {
            lengthens,
            ..self.0.terms
        };
        self.0.state.renew(LEASE, terms)
    }

    fn wait(&mut self, millis: u64) {
        self.0.state = reload(&self.0.state);
        assert_eq!(self.0.pass(millis), 0, "the lease ended early");
    }

    fn give_grace(&mut self, millis: u64) {
        for _ in 0..millis / 50 {
            (self.0.state).pass_time(Duration::ZERO, Duration::from_millis(50));
            self.wait(0);
        }
    }

    /// Checks that the state knows when the lease ends, and that it does end then.
    fn life_left_ms(mut self) -> u64 {
        let left_ms = self.0.state.lease_left(LEASE).unwrap().as_millis() as u64;
        self.wait(left_ms);
        assert_eq!(self.0.pass(1), 1, "the lease ended late");
        left_ms
    }
}

#[test]
fn a_lease_is_lengthened_to_three_ttls_and_at_most_a_minute() {
    for (ttl, told) in [(2, 6), (8, 24), (30, 60), (60, 60), (3600, 3600)] {
        let mut holder = Holder::new(Rules::Format7, ttl);
        assert_eq!(holder.renew(1000, true), told);
        assert_eq!(holder.0.state.lease_ttl(LEASE), Some(ttl));
        let exported = holder.0.state.lengthened_ttl_left(LEASE);
        assert_eq!(exported.unwrap_or(ttl), told);
        assert_eq!(holder.life_left_ms(), told.unsigned_abs() * 1000);
    }
}

#[test]
fn a_shorter_renewal_takes_nothing_back_and_lengthening_does_not_add_up() {
    let mut holder = Holder::new(Rules::Format7, 8);
    let told = [true, true, false].map(|lengthens| holder.renew(1000, lengthens));
    assert_eq!(told, [24, 24, 8]);
    assert_eq!(holder.life_left_ms(), 23_000);
}

#[test]
fn nothing_is_lengthened_in_read_only_mode() {
    let mut holder = Holder::new(Rules::Format7, 8);
    let switch = Op::SwitchReadOnly(ReadOnlySetRequest {
        read_only: true,
        ..Default::default()
    });
    holder.0.apply(switch).unwrap();
    assert_eq!(holder.renew(0, true), 8);
}

/// How much of a second's grace a lease of 8 s gets, after these gaps between renewals and this silence.
fn grace_after(gaps_ms: &[u64], silent_ms: u64) -> u64 {
    let mut holder = Holder::new(Rules::Format7, 8);
    for &gap_ms in gaps_ms {
        holder.renew(gap_ms, false);
    }
    holder.wait(silent_ms);
    holder.give_grace(1000);
    holder.life_left_ms() + 1000 + silent_ms - 8000
}

#[test]
fn only_a_punctual_holder_that_had_fallen_silent_gets_no_grace() {
    assert_eq!(grace_after(&[2667], 5100), 0);
    assert_eq!(grace_after(&[7000, 2000, 500, 500], 6000), 0, "repeats");
    assert_eq!(
        grace_after(&[2667], 4900),
        1000,
        "it was only a little late"
    );
    assert_eq!(grace_after(&[], 7900), 1000, "a first renewal");
    assert_eq!(grace_after(&[5], 7900), 1000, "and one after the grant");
    assert_eq!(grace_after(&[2000, 7000], 7900), 1000, "a late renewer");
}

#[test]
fn a_holder_that_was_told_a_longer_ttl_may_take_its_time() {
    let mut holder = Holder::new(Rules::Format7, 8);
    holder.renew(2000, false);
    holder.renew(2000, true);
    holder.wait(23_000);
    holder.give_grace(3000);
    assert_eq!(holder.life_left_ms(), 1000);
}

#[test]
fn a_holder_that_lapses_keeps_the_grace_of_an_earlier_fault() {
    let mut holder = Holder::new(Rules::Format7, 8);
    holder.renew(2000, false);
    holder.give_grace(3000);
    holder.wait(6000);
    holder.give_grace(1000);
    assert_eq!(holder.life_left_ms(), 1000);
}

#[test]
fn grace_before_a_renewal_does_not_count_after_it() {
    let mut holder = Holder::new(Rules::Format7, 8);
    holder.give_grace(3000);
    holder.renew(7900, false);
    assert_eq!(holder.life_left_ms(), 8000);
}

/// How long a lease of 8 s lasts beside others, of which one is renewed each second from the sixth on.
/// If `is_any_calm`, one more is renewed each second on a calm node.
fn life_beside(others: i64, were_punctual: bool, is_strained: bool, is_any_calm: bool) -> u64 {
    let mut store = Holder::new(Rules::Format7, 8).0;
    let others = Vec::from_iter((2..2 + others).map(LeaseId));
    for other in &others {
        store.grant(other.0, 8).unwrap();
    }
    store.pass(2000);
    for &lease in [LEASE].iter().chain(&others) {
        if were_punctual || lease == LEASE {
            store.state.renew(lease, store.terms);
        }
    }
    let calm = store.terms;
    store.grant(-1, 600).unwrap();
    store.terms.lengthens = is_strained;
    let mut others = others.into_iter();
    let is_over = |second: &u64| {
        store.state = reload(&store.state);
        store.pass(1);
        let is_over = store.state.lease_ttl(LEASE).is_none();
        if let Some(other) = (*second >= 5).then(|| others.next()).flatten() {
            store.pass(100);
            store.state.renew(other, store.terms);
            store.pass(899);
        } else {
            store.pass(999);
        }
        if is_any_calm {
            store.state.renew(LeaseId(-1), calm);
        }
        is_over
    };
    (0..).find(is_over).unwrap()
}

#[test]
fn while_lapsed_holders_get_through_under_strain_no_lease_ends_within_three_ttls() {
    assert_eq!(life_beside(1, true, true, true), 10);
    assert_eq!(life_beside(1, true, true, false), 24, "a jam");
    assert_eq!(life_beside(8, true, true, true), 18);
    assert_eq!(life_beside(40, true, true, true), 24);
    assert_eq!(life_beside(40, true, false, false), 8, "no strain");
    assert_eq!(life_beside(40, false, true, false), 8, "nobody had lapsed");
}

#[test]
fn below_format_7_a_lease_is_hashed_without_its_holders_habit() {
    let hash_after = |rules, gaps_ms: [u64; 2]| {
        let mut holder = Holder::new(rules, 8);
        assert_eq!(gaps_ms.map(|gap_ms| holder.renew(gap_ms, false)), [8, 8]);
        holder.0.state.hash()
    };
    for (rules, is_alike) in [(Rules::Format6, true), (Rules::Format7, false)] {
        let hashes = [[2000, 5000], [5000, 2000]].map(|gaps| hash_after(rules, gaps));
        assert_eq!(hashes[0] == hashes[1], is_alike);
    }
}

#[test]
fn a_late_renewal_is_awaited_near_the_end_unless_the_holder_has_been_punctual() {
    for (rules, gaps_ms, is_awaited) in [
        (Rules::Format7, &[][..], true),
        (Rules::Format7, &[7000], true),
        (Rules::Format7, &[2700, 7000], true),
        (Rules::Format7, &[2700], false),
        (Rules::Format7, &[7000, 2700], false),
        (Rules::Format6, &[2700], true),
    ] {
        let mut holder = Holder::new(rules, 8);
        for &gap_ms in gaps_ms {
            holder.renew(gap_ms, false);
            assert!(!holder.0.state.awaits_late_renewal(), "{gaps_ms:?}");
        }
        holder.wait(4900);
        assert!(!holder.0.state.awaits_late_renewal(), "{gaps_ms:?}");
        holder.wait(1300);
        let state = &holder.0.state;
        assert_eq!(state.awaits_late_renewal(), is_awaited, "{gaps_ms:?}");
        assert_eq!(holder.0.pass(3000), 1);
        assert!(!holder.0.state.awaits_late_renewal(), "{gaps_ms:?}");
    }
}
