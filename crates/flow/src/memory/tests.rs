use std::{
    cell::RefCell,
    iter,
    rc::{Rc, Weak},
    sync::Arc,
    time::Instant,
};

use super::*;

const MIB: usize = 1 << 20;
const TUNING: Tuning = Tuning::DEFAULT;

fn clients(count: usize) -> Vec<Rc<Account>> {
    let budget = Arc::new(Budget::new(TUNING));
    let purses = [(); 4].map(|()| Purse::new(Arc::clone(&budget)));
    purses
        .iter()
        .cycle()
        .take(count)
        .map(Account::new)
        .collect()
}

/// The clients take `bytes` in turn, until none gets any more.
fn grab(clients: &[Rc<Account>], purpose: Use, bytes: usize) -> Vec<Held> {
    let round = || -> Vec<_> {
        let tries = clients.iter().map(|it| it.try_hold(purpose, bytes));
        tries.flatten().collect()
    };
    let rounds = iter::repeat_with(round).take_while(|held| !held.is_empty());
    rounds.flatten().collect()
}

#[test]
fn greedy_clients_get_equal_shares_and_leave_as_much_for_a_newcomer() {
    for greedy in [1, 10, 100] {
        let clients = clients(greedy + 1);
        let _held = grab(&clients[1..], Use::Replies, 64 << 10);
        let (first, last) = (&clients[1], &clients[greedy]);
        let share = first.held(Use::Replies);
        assert!(share - last.held(Use::Replies) <= 64 << 10);
        assert!(clients[0].is_within_share(Use::Replies, share * 9 / 10));
    }
}

#[test]
fn a_client_that_is_far_behind_passes_a_flood_and_all_stay_within_the_budget() {
    let read = |clients: &[Rc<Account>], unread| {
        let round = || -> Vec<_> {
            let open = clients.iter().filter(|it| it.has_room_to_read(unread));
            open.map(|it| it.hold(Use::Calls, 10 * TUNING.call_bytes))
                .collect()
        };
        let rounds = iter::repeat_with(round).take_while(|held| !held.is_empty());
        rounds.flatten().collect::<Vec<_>>()
    };
    let all = clients(201);
    let (busy, flood) = all.split_at(1);
    let _flooded = read(flood, 32 << 10);
    let _passed = read(busy, 256 << 10);
    assert!(busy[0].held(Use::Calls) > 10 * flood[0].held(Use::Calls));
    let _all_behind = read(&all, 4 * MIB);
    let held: usize = all.iter().map(|it| it.held(Use::Calls)).sum();
    assert!(held <= TUNING.own_bytes() + TUNING.common_bytes());
}

#[test]
fn every_use_gets_its_part_and_together_they_stay_within_the_budget() {
    let clients = clients(5000);
    let held = Use::ALL.map(|purpose| grab(&clients, purpose, MIB));
    assert!(held.iter().all(|held| held.len() >= 16));
    let used = || Use::ALL.map(|purpose| clients[0].budget().used(purpose));
    assert!(used().iter().sum::<usize>() <= TUNING.total_bytes + USES * MIB);
    assert!(
        clients[4999]
            .try_hold(Use::Calls, TUNING.call_bytes)
            .is_some()
    );
    drop(held);
    assert_eq!(used(), [0; USES]);
}

#[test]
fn what_could_never_fit_goes_alone() {
    let clients = clients(2);
    let vast = |client: usize| clients[client].try_hold(Use::Uploads, TUNING.total_bytes);
    let first = vast(0);
    assert!(first.is_some() && vast(1).is_none());
    drop(first);
    assert!(vast(1).is_some());
}

#[test]
fn shared_bytes_count_for_each_client_and_once_for_the_node() {
    let (clients, event) = (clients(6000), vec![0; MIB]);
    let hold = |client: &Rc<Account>| client.hold_shared(Use::Events, &event);
    let mut held: Vec<_> = clients.iter().map(hold).collect();
    let used = || clients[0].budget().used(Use::Events);
    assert_eq!((used(), clients[17].held(Use::Events)), (MIB, MIB));
    held.truncate(1);
    assert_eq!(used(), MIB);
    held.clear();
    assert_eq!(used(), 0);
}

#[test]
fn a_client_that_takes_nothing_is_cut_off_soon_in_a_crowd_and_at_last_anyway() {
    let (clients, start) = (clients(500), Instant::now());
    let (stalled, reading) = (&clients[0], &clients[1]);
    let _unread = stalled.hold(Use::Events, MIB);
    let mut read = reading.hold(Use::Events, MIB);
    assert!(!stalled.has_overstayed(start) && !reading.has_overstayed(start));
    let soon = start + TUNING.crowded_patience;
    assert!(!stalled.has_overstayed(soon));

    let flood = grab(&clients[2..], Use::Calls, MIB);
    assert!(
        !stalled.has_overstayed(soon),
        "the shortage is not its doing"
    );
    drop(flood);

    let crowd = grab(&clients[2..], Use::Events, MIB);
    read.resize(MIB / 2);
    assert!(stalled.has_overstayed(soon) && !reading.has_overstayed(soon));
    drop(crowd);
    assert!(stalled.has_overstayed(start + TUNING.patience));
}

fn claim(budget: &Arc<Budget>, bytes: usize) -> Option<Claim> {
    let mut claim = Claim::new(budget, Use::Replies);
    claim.try_resize(bytes, 0).then_some(claim)
}

#[test]
fn a_vast_claim_costs_others_no_room_and_only_two_lie_outside_the_budget() {
    let budget = Arc::new(Budget::new(TUNING));
    let fill = || Vec::from_iter(iter::from_fn(|| claim(&budget, 10 * MIB)));
    let without = fill().len();
    let first = claim(&budget, 1000 * MIB).unwrap();
    let second = claim(&budget, 1000 * MIB).unwrap();
    assert!(claim(&budget, 100 * MIB).is_none());
    let ordinary = fill();
    assert_eq!(ordinary.len(), without - 2, "they had the seats before");
    assert_eq!(budget.used_in_all(), (2000 + 10 * ordinary.len()) * MIB);
    assert!(budget.used(Use::Replies) < TUNING.total_bytes);
    assert!(claim(&budget, MIB).is_some());
    drop((first, second, ordinary));
    assert_eq!(budget.used_in_all(), 0);
}

#[test]
fn a_slow_reader_of_a_vast_reply_stays_and_a_stopped_one_makes_way() {
    let (clients, start) = (clients(4), Instant::now());
    let [slow, stopped, paused, other] = &clients[..] else {
        unreachable!()
    };
    let _owed = [slow, stopped].map(|it| it.owe(Use::Replies, 1000 * MIB));
    let _modest = paused.hold(Use::Replies, MIB);
    let overstayers = |second| {
        slow.note_taken(Use::Replies, 8 << 10);
        [slow, stopped, paused].map(|it| it.has_overstayed(start + Duration::from_secs(second)))
    };
    assert!((0..20).all(|second| overstayers(second) == [false; 3]));
    let _waiting = other.wait(Use::Replies);
    assert!((20..40).all(|second| overstayers(second) == [false, true, false]));
}

#[test]
fn uploads_that_keep_arriving_finish_while_others_wait_and_stopped_ones_are_refused() {
    let (client, start) = (clients(1).remove(0), Instant::now());
    let _others = client.wait(Use::Uploads);
    let finishing = |bytes_a_second: usize| {
        let mut uploads: Vec<_> = (0..35).map(|_| Arrival::new(MIB, start)).collect();
        for second in 1..(MIB / bytes_a_second.max(1000)) {
            let (received, now) = (
                second * bytes_a_second,
                start + Duration::from_secs(second as u64),
            );
            uploads.retain_mut(|it| !it.has_overstayed(client.budget(), received, now));
        }
        uploads.len()
    };
    assert_eq!([100_000, 2000, 0].map(finishing), [35, 16, 0]);
}

const REVISION_BYTES: usize = 500_000;

/// A watch's side of a [`Line`].
struct Reader {
    pace: Pace,
    answer: RefCell<Option<Option<Claim>>>,
}

impl Claimant for Weak<Reader> {
    fn pace(&self) -> Option<Pace> {
        Some(self.upgrade()?.pace)
    }

    fn answer(self, claim: Option<Claim>) {
        self.upgrade().unwrap().answer.replace(Some(claim));
    }
}

impl Reader {
    fn join(line: &mut Line<Weak<Self>>, pace: Pace, bytes: usize, now: Instant) -> Rc<Self> {
        let answer = RefCell::default();
        let reader = Rc::new(Self { pace, answer });
        line.join(Rc::downgrade(&reader), bytes, now);
        reader
    }

    /// `None` while it waits.
    fn has_room(&self) -> Option<bool> {
        self.answer.borrow().as_ref().map(Option::is_some)
    }
}

fn crowd(line: &mut Line<Weak<Reader>>, pace: Pace, now: Instant) -> Vec<Rc<Reader>> {
    let readers = [(); 900].map(|()| Reader::join(line, pace, REVISION_BYTES, now));
    line.serve(now);
    assert_eq!(readers[899].has_room(), None);
    readers.into()
}

#[test]
fn slow_readers_leave_room_to_newcomers_and_both_to_prompt_ones() {
    let (budget, now) = (Arc::new(Budget::new(TUNING)), Instant::now());
    let mut line = Line::new(&budget);
    let crowds = [Pace::Slow, Pace::Unknown, Pace::Prompt].map(|it| crowd(&mut line, it, now));
    assert!(crowds.iter().all(|it| it[30].has_room() == Some(true)));
    assert!(budget.used(Use::Events) <= TUNING.own_bytes() + TUNING.common_bytes());
    assert!(budget.is_awaited(Use::Events));
    drop(crowds);
    line.serve(now);
    assert!(line.is_empty() && !budget.is_awaited(Use::Events));
    assert_eq!(budget.used_in_all(), 0);
}

#[test]
fn a_seat_is_left_for_a_prompt_reader_or_a_vast_revision_when_the_budget_is_overdrawn() {
    let (client, now) = (clients(1).remove(0), Instant::now());
    let _all = client.hold(Use::Events, TUNING.total_bytes);
    let mut line = Line::new(client.budget());
    let vast = Reader::join(&mut line, Pace::Slow, 1000 * MIB, now);
    assert_eq!(vast.has_room(), Some(true));
    let slow = crowd(&mut line, Pace::Slow, now);
    assert_eq!(slow[0].has_room(), Some(true));
    for (pace, bytes) in [(Pace::Prompt, REVISION_BYTES), (Pace::Slow, 1000 * MIB)] {
        let reader = Reader::join(&mut line, pace, bytes, now);
        line.serve(now);
        assert_eq!(reader.has_room(), Some(true));
    }
}

#[test]
fn equals_are_served_in_order_and_refused_only_once_their_line_stands_still() {
    let (budget, mut now) = (Arc::new(Budget::new(TUNING)), Instant::now());
    let mut line = Line::new(&budget);
    let mut readers = crowd(&mut line, Pace::Slow, now);
    let served = readers.partition_point(|it| it.has_room().is_some());
    for _ in 0..100 {
        now += Duration::from_secs(10);
        readers.remove(0);
        readers.push(Reader::join(&mut line, Pace::Slow, REVISION_BYTES, now));
        line.serve(now);
        assert!(
            readers[..served]
                .iter()
                .all(|it| it.has_room() == Some(true))
        );
        assert!(readers[served..].iter().all(|it| it.has_room().is_none()));
    }
    line.serve(now + Duration::from_secs(15));
    assert!(
        readers[served..]
            .iter()
            .all(|it| it.has_room() == Some(false))
    );
}

#[test]
fn one_claim_changes_the_pace_of_a_new_reader_and_of_no_settled_one() {
    let pace_after = |seconds: &[u64]| {
        let mut standing = Standing::default();
        for &held in seconds {
            standing.note_claim(REVISION_BYTES, Duration::from_secs(held));
        }
        standing.pace()
    };
    assert_eq!(pace_after(&[]), Pace::Unknown);
    assert_eq!(pace_after(&[0]), Pace::Prompt);
    assert_eq!(pace_after(&[0, 0, 0, 0, 2]), Pace::Prompt);
    assert_eq!(pace_after(&[0, 0, 0, 0, 0, 0, 2, 2]), Pace::Slow);
    assert_eq!(pace_after(&[2, 0]), Pace::Slow);
    assert_eq!(pace_after(&[2, 2, 2, 0, 0, 0]), Pace::Prompt);
}

/// A new watch holds its first claim for `held`, and asks for its next among slow readers.
/// In each turn those that have room read their revisions, and ask again.
fn turns_that_a_new_watch_waits(held: Duration) -> usize {
    let (budget, mut now) = (Arc::new(Budget::new(TUNING)), Instant::now());
    let mut line = Line::new(&budget);
    let mut slow = crowd(&mut line, Pace::Slow, now);
    let mut standing = Standing::default();
    standing.note_claim(REVISION_BYTES, held);
    let new = Reader::join(&mut line, standing.pace(), REVISION_BYTES, now);
    line.serve(now);
    let mut turns = 0;
    while new.has_room().is_none() {
        (turns, now) = (turns + 1, now + Duration::from_secs(5));
        for reader in slow.iter_mut().filter(|it| it.has_room().is_some()) {
            *reader = Reader::join(&mut line, Pace::Slow, REVISION_BYTES, now);
        }
        line.serve(now);
    }
    assert_eq!(new.has_room(), Some(true));
    turns
}

#[test]
fn a_new_watch_does_not_wait_behind_slow_readers() {
    assert_eq!(turns_that_a_new_watch_waits(Duration::ZERO), 0);
}

#[test]
#[should_panic = "the open bug core-67"]
fn a_new_watch_that_paused_once_does_not_wait_behind_slow_readers() {
    let turns = turns_that_a_new_watch_waits(Duration::from_secs(1));
    assert_eq!(turns, 0, "the open bug core-67");
}
