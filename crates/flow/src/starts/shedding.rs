//! How a node that cannot answer promptly sends new clients to other nodes, and shuts nobody out.
//!
//! A node cannot see whether a client knows another node. So it refuses a connection's first calls, and
//! a client with a choice makes them elsewhere. One that is still there after [`Tuning::patience`] has
//! none, and is served. A client that dials anew after each refusal cannot show that, so now and
//! then a connection is served without a refusal.
//!
//! Every node may be in the same state. So a shard tells only so many clients a second to leave at
//! once, which bounds the handshakes of a fleet that goes from node to node.

use std::time::{Duration, Instant};

use crate::Tuning;

/// The refusals that a connection gets without the usual hold. etcd's Go client gives a call up after
/// 100 refusals, which must take it seconds if every node refuses.
const PROMPT_REFUSALS: u8 = 8;
/// One hasty newcomer in this many is served without a refusal. Of five nodes, that is 0.4% of a fleet.
const HASTY_SERVED_ONE_IN: u32 = 50;
/// So is the first careful newcomer in this many times [`Tuning::patience`].
const CAREFUL_SERVED_EVERY: u32 = 2;
/// The mean gap between the connections that one shard tells to leave at once. Their handshakes then
/// take about a quarter of another shard.
const DEPARTURE_SPACING: Duration = Duration::from_millis(2);

/// Why a node sends clients elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// It has a leader, and answers very late.
    Late,
    /// It has no leader, and no election explains that. It can answer only serializable reads.
    CutOff,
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

/// One shard's state.
#[derive(Debug)]
pub struct Shedder {
    patience: Duration,
    /// The trouble, and when it began.
    trouble: Option<(Trouble, Instant)>,
    /// When a connection may next be served without a refusal.
    next_exemption: Option<Instant>,
    /// A token bucket, as the time up to which departures have been spent.
    departures_until: Option<Instant>,
}

/// What one connection has been told.
#[derive(Clone, Copy, Debug, Default)]
pub struct Told {
    /// When the trouble began of which the other fields speak.
    about: Option<Instant>,
    refused_until: Option<Instant>,
    prompt_refusals: u8,
}

impl Shedder {
    pub(crate) fn new(tuning: &Tuning) -> Self {
        Self {
            patience: tuning.patience,
            trouble: None,
            next_exemption: None,
            departures_until: None,
        }
    }

    pub fn trouble(&self) -> Option<Trouble> {
        self.trouble.map(|(trouble, _)| trouble)
    }

    pub fn set_trouble(&mut self, trouble: Option<Trouble>, now: Instant) {
        if trouble != self.trouble() {
            self.trouble = trouble.map(|trouble| (trouble, now));
        }
    }

    /// Whether to refuse a call on a connection that is not admitted.
    pub fn refuses(&mut self, told: &mut Told, caller: Newcomer, now: Instant) -> bool {
        if self.renew(told) != Some(Trouble::Late) {
            return false;
        }
        let until = told.refused_until.get_or_insert_with(|| match caller {
            Newcomer::WithoutChoice => now,
            Newcomer::Careful if self.next_exemption.is_none_or(|next| now >= next) => {
                self.next_exemption = Some(now + self.patience * CAREFUL_SERVED_EVERY);
                now
            }
            Newcomer::Hasty { random } if random.is_multiple_of(HASTY_SERVED_ONE_IN) => now,
            _ => now + self.patience,
        });
        now < *until
    }

    /// Begins to refuse a connection whose admission has just been withdrawn.
    pub fn dismiss(&self, told: &mut Told, now: Instant) {
        self.renew(told);
        told.refused_until = Some(now + self.patience);
    }

    /// Whether a refusal should leave without a hold, and tell its client to try another node now.
    pub fn hurries(&mut self, told: &mut Told, now: Instant) -> bool {
        if self.renew(told).is_none() || told.prompt_refusals == PROMPT_REFUSALS {
            return false;
        }
        if told.prompt_refusals == 0 && !self.allows_departure(now) {
            return false;
        }
        told.prompt_refusals += 1;
        true
    }

    /// Whether one more client may be told to leave at once. It is counted if so.
    pub fn allows_departure(&mut self, now: Instant) -> bool {
        let spent = self.departures_until.map_or(now, |until| until.max(now));
        let is_allowed = spent < now + self.patience;
        if is_allowed {
            self.departures_until = Some(spent + DEPARTURE_SPACING);
        }
        is_allowed
    }

    /// Forgets what the connection was told in an earlier trouble.
    fn renew(&self, told: &mut Told) -> Option<Trouble> {
        let (trouble, since) = self.trouble?;
        if told.about.replace(since) != Some(since) {
            (told.refused_until, told.prompt_refusals) = (None, 0);
        }
        Some(trouble)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Tuning::DEFAULT.patience;

    fn in_trouble(trouble: Trouble) -> (Shedder, Instant) {
        let (mut shedder, now) = (Shedder::new(&Tuning::DEFAULT), Instant::now());
        shedder.set_trouble(Some(trouble), now);
        (shedder, now)
    }

    #[test]
    fn a_late_node_refuses_new_clients_but_serves_each_kind_that_has_no_choice() {
        let (mut shedder, now) = in_trouble(Trouble::Late);
        let mut stays = Told::default();
        for second in [0, 2, 4] {
            let now = now + PATIENCE * second;
            let mut served = |kind: fn(u32) -> Newcomer| {
                let is_served = |&n: &u32| !shedder.refuses(&mut Told::default(), kind(n), now);
                (0..1000).filter(is_served).count()
            };
            assert_eq!(served(|random| Newcomer::Hasty { random }), 20);
            assert_eq!(served(|_| Newcomer::Careful), 1);
            assert_eq!(served(|_| Newcomer::WithoutChoice), 1000);
            assert_eq!(
                shedder.refuses(&mut stays, Newcomer::Careful, now),
                second == 0
            );
        }
    }

    #[test]
    fn a_fleet_is_hurried_away_only_so_fast_and_each_client_only_so_often() {
        let (mut shedder, now) = in_trouble(Trouble::CutOff);
        let mut told = Told::default();
        let prompt = (0..100).filter(|_| shedder.hurries(&mut told, now));
        assert_eq!(prompt.count(), usize::from(PROMPT_REFUSALS));
        for second in 1..4 {
            let now = now + PATIENCE * second;
            let left = (0..10_000).filter(|_| shedder.hurries(&mut Told::default(), now));
            assert_eq!(left.count(), 500);
        }
        let later = now + PATIENCE * 10;
        shedder.set_trouble(None, later);
        assert!(!shedder.hurries(&mut told, later));
        shedder.set_trouble(Some(Trouble::CutOff), later);
        assert!(shedder.hurries(&mut told, later));
    }
}
