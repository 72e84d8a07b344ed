//! Keeps a service's last list when most of its instances vanish at once.
//!
//! After a power cut, or when the fleet loses the store, leases expire although the instances are
//! alive or about to be. Passing that on would empty every load balancer, or send all traffic to
//! the first instance that returns.
//!
//! An instance *vanishes* when it stops being up without being failing or drained. While more have
//! vanished lately than are up, the vanished ones stay in the list. Each instance that comes up
//! takes the place of a vanished one, so a rolling deployment under new ids holds nothing.
//!
//! For example, all ten instances expire, and all ten are held. Three return: three are live and
//! seven held. When five have returned, the hold ends and the list has those five.
//!
//! The store does not say why a key was deleted, so a clean stop counts as vanishing too.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_client::discovery::{Record, State};

use crate::list::{Instance, List};

/// Instances that vanish within this time of each other count as vanishing at once. Their leases
/// may have different TTLs.
const WINDOW: Duration = Duration::from_secs(60);

/// The present and the recently vanished instances of one service.
#[derive(Default)]
pub struct ServiceState {
    registered: BTreeMap<Arc<str>, Arc<Record>>,
    /// Never more than the most instances that were up at one time.
    vanished: BTreeMap<Arc<str>, Vanished>,
    /// The instances that have come up under other ids since [`Self::settle`] last ran.
    newcomers: usize,
    held_until: Option<Instant>,
}

struct Vanished {
    record: Arc<Record>,
    since: Instant,
}

#[derive(Clone, Copy)]
pub struct Times {
    pub now: Instant,
    /// Every change before this is known. Holds end by this time and not by `now`, so that none
    /// ends while the store is out of reach and cannot say who has returned.
    pub confirmed: Instant,
}

impl ServiceState {
    /// Notes what the store now says of one instance. Call [`Self::settle`] after a batch.
    pub fn set(
        &mut self,
        id: Arc<str>,
        record: Option<Arc<Record>>,
        is_drained: bool,
        now: Instant,
    ) {
        let state = record.as_ref().map(|record| record.state);
        let previous = match record {
            Some(record) => self.registered.insert(Arc::clone(&id), record),
            None => self.registered.remove(&id),
        };
        let was_up = previous.filter(|record| record.state == State::Up);
        if state == Some(State::Up) {
            let has_returned = self.vanished.remove(&id).is_some();
            self.newcomers += usize::from(was_up.is_none() && !has_returned);
        } else if is_drained || matches!(state, Some(State::Failing | State::Drained)) {
            self.vanished.remove(&id);
        } else if let Some(record) = was_up {
            self.vanished.insert(id, Vanished { record, since: now });
        }
    }

    /// Starts, continues or ends the hold, and returns the list to answer with.
    pub fn settle(&mut self, hold: Duration, times: Times) -> List {
        let was_holding = self.held_until.is_some();
        let memory = if was_holding { hold } else { WINDOW };
        self.vanished
            .retain(|_, gone| !hold.is_zero() && gone.since + memory > times.confirmed);
        self.forget_replaced();

        let up = self
            .registered
            .values()
            .filter(|record| record.state == State::Up)
            .count();
        self.held_until = None;
        if self.vanished.len() > up {
            if !was_holding {
                self.vanished
                    .values_mut()
                    .for_each(|gone| gone.since = times.now);
            }
            // The hold ends when so many have timed out that the rest are no longer the majority.
            let mut starts: Vec<_> = self.vanished.values().map(|gone| gone.since).collect();
            let deciding = starts.len() - up - 1;
            self.held_until = Some(*starts.select_nth_unstable(deciding).1 + hold);
        } else if was_holding {
            self.vanished.clear();
        }
        self.list()
    }

    /// Drops each vanished instance whose address is up, failing or drained under another id, and
    /// then the oldest one for each newcomer that is left over.
    fn forget_replaced(&mut self) {
        let keep = self
            .vanished
            .len()
            .saturating_sub(std::mem::take(&mut self.newcomers));
        if keep == 0 {
            self.vanished.clear();
            return;
        }
        let started = self
            .registered
            .values()
            .filter(|record| record.state != State::Starting);
        let in_use: HashSet<_> = started
            .map(|record| (&record.address, record.port))
            .collect();
        self.vanished
            .retain(|_, gone| !in_use.contains(&(&gone.record.address, gone.record.port)));
        if self.vanished.len() > keep {
            let mut by_time: Vec<_> = std::mem::take(&mut self.vanished).into_iter().collect();
            by_time.sort_by_key(|(_, gone)| gone.since);
            self.vanished = by_time.into_iter().rev().take(keep).collect();
        }
    }

    fn list(&self) -> List {
        let instance = |id: &Arc<str>, record: &Arc<Record>, held| Instance {
            id: Arc::clone(id),
            record: Arc::clone(record),
            held,
        };
        let mut instances = Vec::with_capacity(self.registered.len());
        if self.held_until.is_some() {
            instances.extend(
                self.vanished
                    .iter()
                    .map(|(id, gone)| instance(id, &gone.record, true)),
            );
        }
        instances.extend(
            self.registered
                .iter()
                .map(|(id, record)| instance(id, record, false)),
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
                self.service
                    .set(id.to_string().into(), record, false, self.times.now);
            }
            let list = self.service.settle(self.hold, self.times);
            let held = list.serving().filter(|instance| instance.held).count();
            assert_eq!(list.held_until.is_some(), held > 0);
            (list.serving().count() - held, held)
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
        story.service.set("8".into(), None, true, story.times.now);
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
            story.service.set(
                "new".into(),
                Some(record.into()),
                state == State::Drained,
                story.times.now,
            );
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
    fn a_hold_of_zero_holds_nothing() {
        let mut story = Story::with_ten_up();
        story.hold = Duration::ZERO;
        story.times.now += Duration::from_secs(1);
        assert_eq!(story.set(0..10, None), (0, 0));
    }
}
