//! The events that watchers are owed. They come at random, and faster while instances register.

use std::time::Duration;

use tidewater_flow::deliveries::Audience;

use super::WRITE;
use crate::{
    setting::SECOND,
    world::{Event, World},
};

/// On the prefixes of a connection with 20 watches, and more for each start that a shard's share of the
/// fleet makes in a second. A blip then gives it 18 a second.
const RANGE_RATE: f64 = 0.5;
const RANGE_RATE_PER_START: f64 = 0.054;
/// On its single keys.
const KEY_RATE: f64 = 2.5;
const GLOBAL_KEY_INTERVAL: Duration = Duration::from_secs(5);
const EVENT: Duration = Duration::from_micros(2);
const EVENT_BYTES: f64 = 240.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Topic {
    Range,
    Key,
    /// It comes by the clock.
    GlobalKey,
}

impl World {
    pub fn watch(&mut self, id: usize, watches: usize) {
        if std::mem::replace(&mut self.connections[id].watches, watches) == 0 {
            self.await_events(id);
        }
    }

    fn event_rate(&self, topic: Topic) -> f64 {
        let starts = self.recent_starts / self.setting.shards as f64;
        match topic {
            Topic::Range => RANGE_RATE + RANGE_RATE_PER_START * starts,
            Topic::Key | Topic::GlobalKey => KEY_RATE,
        }
    }

    /// Only the first of each kind is played. The others are counted when they are sent.
    fn await_events(&mut self, id: usize) {
        for topic in [Topic::Range, Topic::Key] {
            if !std::mem::replace(&mut self.connections[id].awaits[topic as usize], true) {
                let wait = self.between(0.0, 2.0) / self.event_rate(topic);
                self.at(self.now + SECOND.mul_f64(wait), Event::Owed(id, topic));
            }
        }
    }

    pub fn event_came(&mut self, id: usize, topic: Topic) {
        self.connections[id].awaits[topic as usize] = false;
        self.owe_event(id, topic);
    }

    /// Every watcher is owed it at once.
    pub fn change_global_key(&mut self) {
        (0..self.connections.len()).for_each(|id| self.owe_event(id, Topic::GlobalKey));
        self.at(self.now + GLOBAL_KEY_INTERVAL, Event::GlobalKey);
    }

    fn owe_event(&mut self, id: usize, topic: Topic) {
        let now = self.instant();
        let connection = &mut self.connections[id];
        if connection.is_closed || connection.watches == 0 {
            return;
        }
        let (shard, watches) = (connection.shard, connection.watches);
        let deliveries = &mut self.shards[shard].scheduler.deliveries;
        let audience = Audience {
            watches,
            renews: true,
            is_patient: false,
        };
        let wait = deliveries.wait_for(audience, topic == Topic::GlobalKey);
        let join = || (deliveries.join(id, wait, now), self.now);
        let &mut (ticket, _) = connection.owed.get_or_insert_with(join);
        deliveries.hurry(ticket, wait);
        if topic == Topic::GlobalKey {
            connection.owed_global_key.get_or_insert(self.now);
        }
        self.wake(shard);
    }

    pub(super) fn deliver(&mut self, id: usize) {
        self.compute(self.connections[id].shard, WRITE);
        let bytes = self.take_events(id);
        self.transmit(self.node_of(id), bytes, true);
    }

    /// The bytes of events that leave with a renewal's answer.
    pub(super) fn ride_along(&mut self, id: usize) -> f64 {
        let connection = &self.connections[id];
        let deliveries = &mut self.shards[connection.shard].scheduler.deliveries;
        let owed = (connection.owed).filter(|_| self.policy.events_ride_on_renewals);
        let rider = owed.and_then(|(ticket, _)| deliveries.ride(ticket));
        rider.map_or(0.0, |id| self.take_events(id))
    }

    /// Returns their bytes.
    fn take_events(&mut self, id: usize) -> f64 {
        let connection = &mut self.connections[id];
        let (_, since) = connection.owed.take().expect("it stood in line");
        let (shard, is_monitor) = (connection.shard, connection.watches == 1);
        let global_since = connection.owed_global_key.take();
        let rate = self.event_rate(Topic::Range) + self.event_rate(Topic::Key);
        let count = 1.0 + (self.now - since).as_secs_f64() * rate;
        let age = self.compute(shard, EVENT.mul_f64(count)) - since;
        self.note_event_age(age);
        if let Some(global_since) = global_since {
            let oldest = &mut self.outcome.oldest_global_key;
            *oldest = (since + age - global_since).max(*oldest);
        }
        self.monitor_events.extend(is_monitor.then_some(age));
        self.await_events(id);
        count * EVENT_BYTES
    }

    fn note_event_age(&mut self, age: Duration) {
        let outcome = &mut self.outcome;
        outcome.oldest_event = outcome.oldest_event.max(age);
        if self.now + SECOND >= self.ends && !self.setting.aftermath.is_zero() {
            outcome.oldest_event_at_end = outcome.oldest_event_at_end.max(age);
        }
    }

    /// What is still waiting when the run ends counts too, or starving it would look good.
    pub fn charge_the_unfinished(&mut self) {
        let owed = self.connections.iter().filter_map(|it| it.owed);
        if let Some(since) = owed.map(|(_, since)| since).min() {
            self.note_event_age(self.now - since);
        }
        for moved in self.instances.iter().filter_map(|it| it.moving_since) {
            self.outcome.longest_move = self.outcome.longest_move.max(self.now - moved);
        }
    }
}
