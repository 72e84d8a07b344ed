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
/// One new connection in this many is served without a refusal. Of five nodes, that is 0.4% of a fleet.
const SERVED_ONE_IN: u32 = 50;
/// So is the first in this many times [`Tuning::patience`], which suits a few clients that dial slowly.
const SERVED_ONE_EVERY: u32 = 5;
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

/// One shard's state.
#[derive(Debug)]
pub struct Shedder {
    patience: Duration,
    /// The trouble, and when it began.
    trouble: Option<(Trouble, Instant)>,
    /// When a connection may next be served without a refusal.
    next_exemption: Option<Instant>,
    /// The connections that have been refused since the last one was served so.
    refused: u32,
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
            refused: 0,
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

    /// Whether to refuse a call on a connection that is not admitted. A client that `has_no_choice`
    /// has shown so by waiting for a late greeting.
    pub fn refuses(&mut self, told: &mut Told, has_no_choice: bool, now: Instant) -> bool {
        if self.renew(told) != Some(Trouble::Late) {
            return false;
        }
        let until = told.refused_until.get_or_insert_with(|| {
            if has_no_choice {
                now
            } else if self.refused + 1 == SERVED_ONE_IN
                || self.next_exemption.is_none_or(|next| now >= next)
            {
                self.next_exemption = Some(now + self.patience * SERVED_ONE_EVERY);
                self.refused = 0;
                now
            } else {
                self.refused += 1;
                now + self.patience
            }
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
        if told.prompt_refusals == 0 {
            let spent = self.departures_until.map_or(now, |until| until.max(now));
            if spent >= now + self.patience {
                return false;
            }
            self.departures_until = Some(spent + DEPARTURE_SPACING);
        }
        told.prompt_refusals += 1;
        true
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
        for second in 0..3 {
            let now = now + PATIENCE * second;
            let served = (0..999).filter(|_| !shedder.refuses(&mut Told::default(), false, now));
            assert_eq!(served.count(), 20, "of those that dial anew");
            assert_eq!(shedder.refuses(&mut stays, false, now), second == 0);
            assert!(!shedder.refuses(&mut Told::default(), true, now));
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
