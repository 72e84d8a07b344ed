//! Keeps a service's last list when most of its instances vanish at once.
//!
//! After a power cut, or when the fleet loses the store, leases expire although the instances are
//! alive or about to be. Passing that on would empty every load balancer, or send all traffic to
//! the first instance that returns.
//!
//! An instance *vanishes* when its lease expires while it is up, or it restarts. While more have
//! vanished lately than are up, the vanished ones stay in the list. Those that another instance has
//! replaced, by the rule in `succession`, do not count.
//!
//! For example, all ten instances expire, and all ten are held. Three return: three are live and
//! seven held. When five have returned, the hold ends and the list has those five.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_client::discovery::{Record, State};

use crate::{
    list::{Instance, List},
    succession::{self, Fate, Identity, Lifetime, Moment, Timing},
};

/// Instances that vanish within this time of each other count as vanishing at once. Their leases
/// may have different TTLs. For the same reason, an instance may come this long before the one that
/// it replaces vanishes.
pub const WINDOW: Duration = Duration::from_secs(60);
/// The store does not say what TTL an expired lease had.
const ASSUMED_TTL_SECONDS: u64 = 10;
/// The present, on a scale of seconds that reaches back past any instant.
const PRESENT_SECONDS: u64 = 1 << 32;

/// The present and the recently departed instances of one service.
#[derive(Default)]
pub struct ServiceState {
    registered: BTreeMap<Arc<str>, Registered>,
    /// By id, each time that it stopped being up, oldest first.
    departed: BTreeMap<Arc<str>, Vec<Departure>>,
    /// Counts the calls of [`Self::set`], which orders those of one instant.
    changes: i64,
    held_until: Option<Instant>,
}

struct Registered {
    record: Arc<Record>,
    /// When it entered its state, unless that was before the first listing.
    since: Option<Stamp>,
}

struct Departure {
    was: Registered,
    at: Stamp,
    has_vanished: bool,
    /// Only a saved list tells of it, and that has allowed for every earlier arrival.
    is_saved: bool,
    /// It vanished, and nothing has been heard of its id or its address since.
    may_be_held: bool,
    /// When it became part of the running hold.
    held_since: Option<Instant>,
}

type Stamp = (Instant, i64);

/// What the store says of one instance.
pub struct Sighting {
    pub record: Option<Arc<Record>>,
    /// Whether it is drained, or has just deregistered.
    pub is_withdrawn: bool,
    /// Whether it may have been so for long, as in a first listing.
    pub is_old: bool,
}

#[derive(Clone, Copy)]
pub struct Times {
    pub now: Instant,
    /// Every change before this is known. Holds end by this time and not by `now`, so that none
    /// ends while the store is out of reach and cannot say who has returned.
    pub confirmed: Instant,
    /// When a hold that begins now starts to count, if that is later: missed changes are replayed at
    /// their dates, but their instances may have been cut off too, and need time to return.
    pub learnt: Option<Instant>,
}

impl ServiceState {
    /// Notes what the store now says of one instance. Call [`Self::settle`] after a batch.
    pub fn set(&mut self, id: Arc<str>, sighting: Sighting, now: Instant) {
        self.changes += 1;
        let at = (now, self.changes);
        let state = sighting.record.as_ref().map(|record| record.state);
        let may_be_held = !sighting.is_withdrawn && matches!(state, None | Some(State::Starting));
        if let Some(last) = self.departed.get_mut(&id).and_then(|all| all.last_mut()) {
            last.may_be_held &= may_be_held;
        }
        let mut since = (!sighting.is_old).then_some(at);
        match self.registered.remove(&id) {
            Some(was) if Some(was.record.state) == state => since = was.since,
            Some(was) if was.record.state == State::Up => {
                let departure = Departure {
                    was,
                    at,
                    has_vanished: may_be_held,
                    is_saved: false,
                    may_be_held,
                    held_since: None,
                };
                self.departed
                    .entry(Arc::clone(&id))
                    .or_default()
                    .push(departure);
            }
            _ => {}
        }
        if let Some(record) = sighting.record {
            self.registered.insert(id, Registered { record, since });
        }
    }

    /// Takes up a saved list. The time of its hold starts again.
    pub fn from_saved(list: &List, hold: Duration, now: Instant) -> Self {
        let mut state = Self::default();
        // Before any history that is read, so that whoever came since may replace a held instance.
        state.add_saved(list, now - hold - WINDOW * 2, now);
        state
    }

    /// Adds what this state lacks of a list that was saved at `saved`, and holds its held instances
    /// from `now`. Only later arrivals replace those that are added, as the list allows for the rest.
    pub fn add_saved(&mut self, list: &List, saved: Instant, now: Instant) {
        self.changes += 1;
        let at = (saved, self.changes);
        for Instance { id, record, held } in list.instances.iter().cloned() {
            let was = Registered {
                record,
                since: None,
            };
            if !held {
                self.registered.entry(id).or_insert(was);
                continue;
            }
            let unknown = Departure {
                was,
                at,
                has_vanished: true,
                is_saved: true,
                may_be_held: true,
                held_since: None,
            };
            let all = self.departed.entry(id).or_insert_with(|| vec![unknown]);
            let last = all
                .last_mut()
                .expect("an id is forgotten with its last departure");
            (last.may_be_held, last.held_since) = (true, Some(now));
        }
    }

    /// Has a running hold count none of its time before `returned`.
    pub fn restart_hold(&mut self, returned: Instant) {
        for (_, gone) in each(&mut self.departed) {
            gone.held_since = gone.held_since.map(|since| since.max(returned));
        }
    }

    /// Starts, continues or ends the hold, and returns the list to answer with.
    pub fn settle(&mut self, hold: Duration, times: Times) -> List {
        self.forget_old(hold, times.confirmed);
        let replaced = self.find_replaced(times.now);
        let mut vanished = Vec::new();
        for ((id, gone), is_replaced) in each(&mut self.departed).zip(replaced) {
            if gone.may_be_held {
                let since = *gone
                    .held_since
                    .get_or_insert(times.learnt.unwrap_or(times.now));
                if !is_replaced {
                    vanished.push((since, instance(id, &gone.was.record, true)));
                }
            }
        }
        // The hold ends when so many have timed out that the rest are no longer the majority.
        vanished.sort_by_key(|(since, _)| *since);
        let deciding = vanished.iter().rev().nth(self.up().count());
        self.held_until = deciding.map(|(since, _)| *since + hold);
        if self.held_until.is_none() {
            vanished.clear();
            each(&mut self.departed).for_each(|(_, gone)| gone.held_since = None);
        }
        self.list(vanished.into_iter().map(|(_, held)| held).collect())
    }

    /// When [`Self::settle`] is due although nothing has changed.
    pub fn review_at(&self, hold: Duration) -> Option<Instant> {
        let departures = self.departed.values().flatten();
        if self.held_until.is_none() {
            return departures.map(|gone| gone.at.0 + WINDOW * 2).max();
        }
        let held = departures.filter(|gone| gone.may_be_held);
        Some(held.filter_map(|gone| gone.held_since).min()? + hold)
    }

    /// A departure explains a return, which would otherwise pass for a new instance. So it is kept
    /// for as long as that return could be taken to replace one that may be held.
    fn forget_old(&mut self, hold: Duration, confirmed: Instant) {
        let mut oldest = confirmed - WINDOW;
        for (_, gone) in each(&mut self.departed) {
            let end = gone.held_since.map_or(gone.at.0 + WINDOW, |it| it + hold);
            gone.may_be_held &= !hold.is_zero() && end > confirmed;
            if gone.may_be_held {
                oldest = oldest.min(gone.at.0);
            }
        }
        self.departed.retain(|_, all| {
            all.retain(|gone| gone.at.0 + WINDOW > oldest);
            !all.is_empty()
        });
    }

    /// Says of each departure whether it has been replaced. One whose address is up, failing or
    /// drained under another id counts as that instance, and is never held.
    fn find_replaced(&mut self, now: Instant) -> Vec<bool> {
        if !each(&mut self.departed).any(|(_, gone)| gone.may_be_held) {
            return Vec::new();
        }
        let moment = |(at, revision): Stamp| Moment {
            seconds: PRESENT_SECONDS - now.duration_since(at).as_secs(),
            revision,
            standstill: 0,
        };
        let lifetime = |id: &str, instance: &Registered, fate| Lifetime {
            identity: Identity::of(id.as_bytes()),
            arrived: instance.since.map(moment).unwrap_or_default(),
            fate,
            ttl: None,
            renewed: None,
        };
        let users: HashMap<_, _> = (self.registered.iter())
            .filter(|(_, it)| it.record.state != State::Starting)
            .map(|(id, it)| ((&it.record.address, it.record.port), id))
            .collect();
        let mut lifetimes = Vec::new();
        for (id, gone) in each(&mut self.departed) {
            let user = users.get(&(&gone.was.record.address, gone.was.record.port));
            gone.may_be_held &= user.is_none();
            let fate = match gone.has_vanished {
                true => Fate::Lost(moment(gone.at)),
                false => Fate::Stopped(moment(gone.at)),
            };
            lifetimes.push(Lifetime {
                renewed: gone.is_saved.then_some(PRESENT_SECONDS + 1),
                ..lifetime(user.unwrap_or(&id), &gone.was, fate)
            });
        }
        lifetimes.extend(self.up().map(|(id, it)| lifetime(id, it, Fate::Back)));
        let timing = Timing {
            now: PRESENT_SECONDS,
            standstill: 0,
            ttl: ASSUMED_TTL_SECONDS,
            expiry_delay: WINDOW.as_secs() - ASSUMED_TTL_SECONDS,
        };
        succession::replaced(&lifetimes, timing)
    }

    fn up(&self) -> impl Iterator<Item = (&Arc<str>, &Registered)> {
        (self.registered.iter()).filter(|(_, it)| it.record.state == State::Up)
    }

    fn list(&self, held: Vec<Instance>) -> List {
        let mut instances = held;
        instances.extend(
            self.registered
                .iter()
                .map(|(id, it)| instance(id, &it.record, false)),
        );
        // The sort is stable, so an instance that is both held and starting again stays held.
        instances.sort_by(|a, b| a.id.cmp(&b.id));
        instances.dedup_by(|a, b| a.id == b.id);
        List::new(instances, self.held_until)
    }

    pub fn ids(&self) -> impl Iterator<Item = &Arc<str>> {
        self.registered.keys()
    }
}

fn each(
    departed: &mut BTreeMap<Arc<str>, Vec<Departure>>,
) -> impl Iterator<Item = (&Arc<str>, &mut Departure)> {
    (departed.iter_mut()).flat_map(|(id, all)| all.iter_mut().map(move |gone| (id, gone)))
}

fn instance(id: &Arc<str>, record: &Arc<Record>, held: bool) -> Instance {
    Instance {
        id: Arc::clone(id),
        record: Arc::clone(record),
        held,
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const UP: Option<State> = Some(State::Up);

    struct Story {
        service: ServiceState,
        times: Times,
        hold: Duration,
    }

    impl Story {
        fn with_ten_up() -> Self {
            let now = Instant::now();
            let mut story = Self {
                service: ServiceState::default(),
                times: Times {
                    now,
                    confirmed: now,
                    learnt: None,
                },
                hold: Duration::from_secs(300),
            };
            assert_eq!(story.set(0..10, UP), (10, 0));
            story
        }

        /// Returns how many of the serving instances are live, and how many are held.
        fn set(&mut self, ids: Range<u8>, state: Option<State>) -> (usize, usize) {
            for id in ids {
                let record = Record::at(&format!("10.0.0.{id}:80")).unwrap();
                let record = state.map(|state| Arc::new(Record { state, ..record }));
                self.sight(&id.to_string(), record, false);
            }
            let list = self.service.settle(self.hold, self.times);
            let held = list.serving().filter(|instance| instance.held).count();
            assert_eq!(list.held_until.is_some(), held > 0);
            (list.serving().count() - held, held)
        }

        fn sight(&mut self, id: &str, record: Option<Arc<Record>>, is_withdrawn: bool) {
            let sighting = Sighting {
                record,
                is_withdrawn,
                is_old: false,
            };
            self.service.set(id.into(), sighting, self.times.now);
        }

        fn wait(&mut self, seconds: u64) -> (usize, usize) {
            self.times.now += Duration::from_secs(seconds);
            self.times.confirmed = self.times.now;
            self.set(0..0, None)
        }
    }

    #[test]
    fn a_list_is_held_from_when_most_have_vanished_until_half_are_back() {
        let mut story = Story::with_ten_up();
        assert_eq!(story.set(0..5, None), (5, 0));
        story.wait(20);
        assert_eq!(story.set(5..6, None), (4, 6));
        assert_eq!(story.set(6..10, None), (0, 10));
        assert_eq!(story.set(0..10, Some(State::Starting)), (0, 10));
        assert_eq!(story.set(0..3, UP), (3, 7));
        assert_eq!(story.set(20..21, UP), (4, 6));
        assert_eq!(story.set(21..22, UP), (5, 0));
    }

    #[test]
    fn a_hold_ends_on_time_but_not_while_the_store_is_out_of_reach() {
        let mut story = Story::with_ten_up();
        story.set(0..6, None);
        assert_eq!(story.wait(299), (4, 6));
        story.set(6..10, None);
        let first_end = story.times.now + Duration::from_secs(1);
        assert_eq!(story.service.review_at(story.hold), Some(first_end));
        assert_eq!(story.wait(1), (0, 4));
        story.times.now += Duration::from_secs(3600);
        assert_eq!(story.set(0..0, None), (0, 4));
        assert_eq!(story.wait(0), (0, 0));
    }

    #[test]
    fn failing_and_drained_instances_are_never_held() {
        let mut story = Story::with_ten_up();
        assert_eq!(story.set(0..7, Some(State::Failing)), (3, 0));
        assert_eq!(story.set(0..10, None), (0, 3));
        assert_eq!(story.set(7..8, Some(State::Failing)), (0, 2));
        story.sight("8", None, true);
        assert_eq!(story.wait(0), (0, 1));
    }

    #[test]
    fn an_address_that_is_failing_or_drained_under_another_id_is_not_held() {
        for (state, held) in [
            (State::Failing, 9),
            (State::Drained, 9),
            (State::Starting, 10),
        ] {
            let mut story = Story::with_ten_up();
            story.set(0..10, None);
            let record = Record {
                state,
                ..Record::at("10.0.0.3:80").unwrap()
            };
            story.sight("new", Some(record.into()), state == State::Drained);
            assert_eq!(story.wait(0), (0, held));
        }
    }

    #[test]
    fn a_rolling_deployment_and_a_slow_decline_hold_nothing() {
        let mut story = Story::with_ten_up();
        for id in 0..40 {
            assert_eq!(story.set(id..id + 1, None), (9, 0));
            assert_eq!(story.set(id + 10..id + 11, UP), (10, 0));
        }
        for id in 40..49 {
            story.wait(61);
            assert_eq!(story.set(id..id + 1, None).1, 0);
        }
    }

    #[test]
    fn an_instance_that_flaps_replaces_only_one() {
        let mut story = Story::with_ten_up();
        story.set(0..10, None);
        for _ in 0..12 {
            assert_eq!(story.set(20..21, UP), (1, 9));
            story.wait(10);
            assert_eq!(story.set(20..21, Some(State::Failing)), (0, 9));
            story.wait(10);
        }
    }

    #[test]
    fn a_return_while_leases_still_expire_makes_a_hold_forget_nobody() {
        let mut story = Story::with_ten_up();
        assert_eq!(story.set(0..6, None), (4, 6));
        assert_eq!(story.set(0..1, UP), (5, 0));
        assert_eq!(story.set(6..10, None), (1, 9));
    }

    #[test]
    fn instances_that_return_before_the_old_leases_expire_replace_them() {
        for (back, held) in [(9, 0), (3, 7)] {
            let mut story = Story::with_ten_up();
            story.wait(100);
            story.set(20..20 + back, UP);
            story.wait(25);
            assert_eq!(story.set(0..10, None), (back.into(), held));
        }
    }

    #[test]
    fn instances_that_restart_cleanly_replace_none_that_crash() {
        let mut story = Story::with_ten_up();
        story.wait(100);
        for id in 0..4 {
            story.sight(&id.to_string(), None, true);
            story.wait(1);
            story.set(id..id + 1, UP);
        }
        assert_eq!(story.set(4..10, None), (4, 6));
    }

    #[test]
    fn a_hold_of_zero_holds_nothing() {
        let mut story = Story::with_ten_up();
        story.hold = Duration::ZERO;
        story.times.now += Duration::from_secs(1);
        assert_eq!(story.set(0..10, None), (0, 0));
    }
}
