//! What an edge knows of its possible sources, and what each would cost it.
//!
//! A cost is in *shares*: the edges that each serving follower would feed if all were alike.
//!
//! | A source | Costs |
//! |---|---|
//! | Feeds edges | Their number |
//! | Leads | One share more, so it feeds edges only when followers are behind |
//! | Is behind, or silent | One share at 150 ms beyond what the best have lately lagged, and four at twice that |
//! | Is in another site | More than all the edges together |
//!
//! The present source is judged by its lag now, and the others by their worst of late.
//!
//! A move stalls the edge's writes and loads its new source, which may then lag in turn. So few leave a
//! follower at a time, and each then takes a [`Rest`]. Only a source that is far behind other followers
//! is left at once.

use std::time::Duration;

use prost::Message;

/// Any busy node lags by this much.
const TOLERATED: Duration = Duration::from_millis(50);
const LAG_OF_A_SHARE: Duration = Duration::from_millis(150);
/// A lag is averaged over the first, and its worst fades over the second.
const AVERAGED_OVER: Duration = Duration::from_millis(400);
const REMEMBERED_FOR: Duration = Duration::from_secs(25);
/// A longer lag is remembered as this, so that a source that has recovered has edges within half a minute.
const WORST_REMEMBERED: Duration = Duration::from_millis(500);
/// An edge is sure to move for a gain of so many shares. For less it leaves that to chance, or all that see
/// the same figures would move together.
const SURE_GAIN: f64 = 2.0;
/// A source this far behind is left even if waiters then lose their places.
pub const INTOLERABLE_LAG: Duration = Duration::from_millis(500);
/// The part of a follower's edges that leave it in a second, or one edge if that is more.
const MOST_LEAVING: f64 = 0.1;
const LOOKS_PER_SECOND: f64 = 4.0;
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(20);

/// How long an edge stays where it has chosen to go. It doubles if the edge soon moves again.
#[derive(Clone, Copy, Default)]
pub struct Rest {
    until: Duration,
    span: Duration,
}

impl Rest {
    #[must_use]
    pub fn after_move(self, now: Duration) -> Self {
        let last = self.span * u32::from(now < self.until + LONGEST_REST);
        let span = (2 * last).clamp(FIRST_REST, LONGEST_REST);
        let until = now + span;
        Self { until, span }
    }

    pub fn is_over(self, now: Duration) -> bool {
        now >= self.until
    }
}

/// What a possible source says of itself.
#[derive(Clone, Message)]
pub struct Prospect {
    #[prost(bool, tag = "1")]
    pub is_serving: bool,
    #[prost(bool, tag = "2")]
    pub is_leader: bool,
    #[prost(uint32, tag = "3")]
    pub edges: u32,
    #[prost(string, tag = "4")]
    pub site: String,
    /// How long its reads take to be confirmed and applied, in microseconds.
    #[prost(uint64, tag = "5")]
    pub lag: u64,
}

/// By their places among the configured sources.
pub struct Prospects {
    known: Vec<Known>,
    site: String,
    heartbeat: Duration,
    /// The caller's clock, and one that leaves out the times in which no source was heard.
    callers_now: Duration,
    now: Duration,
}

#[derive(Clone, Default)]
struct Known {
    prospect: Prospect,
    /// By each of those clocks.
    callers_heard_at: Duration,
    heard_at: Duration,
    lag: Duration,
    worst: Duration,
    /// Since its link was opened. Until then its lag is that of its start, and says nothing.
    has_served: bool,
}

impl Prospects {
    /// For an edge in `site`, which hears from each source once a `heartbeat`.
    pub fn new(sources: usize, site: String, heartbeat: Duration) -> Self {
        Self {
            known: vec![Known::default(); sources],
            site,
            heartbeat,
            callers_now: Duration::ZERO,
            now: Duration::ZERO,
        }
    }

    /// A source that is silent while others answer lags too. When all are, it is the edge's own doing.
    pub fn hear(&mut self, place: usize, prospect: Prospect, callers_now: Duration) {
        let since =
            callers_now.saturating_sub(std::mem::replace(&mut self.callers_now, callers_now));
        self.now += since.min(self.heartbeat);
        for it in self.known.iter_mut().filter(|it| it.prospect.is_serving) {
            it.lag = (it.lag).max(self.now.saturating_sub(it.heard_at + self.heartbeat));
            it.worst = it.worst.max(it.lag);
        }
        let known = &mut self.known[place];
        let passed = self.now - std::mem::replace(&mut known.heard_at, self.now);
        let kept = |memory| (-passed.div_duration_f64(memory)).exp();
        known.has_served |= prospect.is_serving;
        let lag = Duration::from_micros(prospect.lag) * u32::from(known.has_served);
        let old = kept(AVERAGED_OVER);
        known.lag = known.lag.mul_f64(old) + lag.mul_f64(1.0 - old);
        let remembered = known.worst.min(WORST_REMEMBERED);
        known.worst = known.lag.max(remembered.mul_f64(kept(REMEMBERED_FOR)));
        (known.prospect, known.callers_heard_at) = (prospect, callers_now);
    }

    pub fn lose(&mut self, place: usize) {
        let known = &mut self.known[place];
        (known.prospect, known.has_served) = (Prospect::default(), false);
    }

    /// How long ago any source that serves was heard.
    pub fn unheard_for(&self, callers_now: Duration) -> Option<Duration> {
        let serving = self.known.iter().filter(|it| it.prospect.is_serving);
        (serving.map(|it| callers_now.saturating_sub(it.callers_heard_at))).min()
    }

    /// A source's lag now, and its worst of late.
    pub fn lags(&self, place: usize) -> (Duration, Duration) {
        (self.known[place].lag, self.known[place].worst)
    }

    /// For an edge without a source. `chance`, from 0 to 1, spreads those that choose together.
    pub fn cost_of_joining(&self, place: usize, chance: f64) -> f64 {
        self.cost(place, 1, self.lags(place).1) + chance
    }

    /// Where an edge that is fed from `present` should now go, if anywhere. Ask four times a second.
    pub fn better_than(
        &self,
        present: usize,
        is_rested: bool,
        mut chance: impl FnMut() -> f64,
    ) -> Option<usize> {
        let source = &self.known[present];
        let is_far_behind = source.lag >= INTOLERABLE_LAG + 2 * self.tolerated();
        let trickle = MOST_LEAVING.max(f64::from(source.prospect.edges.max(1)).recip());
        let (least, most) = match is_rested {
            _ if is_far_behind => (0.0, 1.0),
            false => return None,
            true if source.prospect.is_leader => (trickle / LOOKS_PER_SECOND, 1.0),
            true => (0.0, trickle / LOOKS_PER_SECOND),
        };
        let (place, gain) = (0..self.known.len())
            .filter(|&it| it != present && self.known[it].prospect.is_serving)
            .map(|it| (it, self.gain(present, it)))
            .filter(|&(_, gain)| gain > 0.0)
            .map(|(it, gain)| (it, gain, gain * chance()))
            .max_by(|a, b| a.2.total_cmp(&b.2))
            .map(|(it, gain, _)| (it, gain))?;
        (chance() < (gain / SURE_GAIN).clamp(least, most)).then_some(place)
    }

    /// What a move would save, beyond half an edge.
    pub fn gain(&self, present: usize, other: usize) -> f64 {
        let staying = self.cost(present, 0, self.lags(present).0);
        staying - self.cost_of_joining(other, 0.0) - 0.5 / self.share()
    }

    /// The leader usually lags least, so the second best sets the standard.
    fn tolerated(&self) -> Duration {
        let serving = self.known.iter().filter(|it| it.prospect.is_serving);
        let mut worsts = Vec::from_iter(serving.map(|it| it.worst));
        worsts.sort_unstable();
        TOLERATED
            + worsts
                .get(usize::from(worsts.len() > 2))
                .copied()
                .unwrap_or_default()
    }

    fn share(&self) -> f64 {
        let edges: u64 = self
            .known
            .iter()
            .map(|it| u64::from(it.prospect.edges))
            .sum();
        let is_follower = |it: &&Known| it.prospect.is_serving && !it.prospect.is_leader;
        let followers = self.known.iter().filter(is_follower).count().max(1);
        edges.max(1).div_ceil(followers as u64) as f64
    }

    fn cost(&self, place: usize, newcomers: u32, lag: Duration) -> f64 {
        let it = &self.known[place].prospect;
        let is_far = !self.site.is_empty() && self.site != it.site;
        (f64::from(it.edges) + f64::from(newcomers)) / self.share()
            + f64::from(u8::from(it.is_leader))
            + (lag.saturating_sub(self.tolerated()))
                .div_duration_f64(LAG_OF_A_SHARE)
                .powi(2)
            + f64::from(u8::from(is_far)) * (self.known.len() + 1) as f64
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    use super::*;

    const BEAT: Duration = Duration::from_millis(100);

    /// Edges under five voters, of which the last leads. All hear the same figures, a beat late.
    struct Fleet {
        prospects: Prospects,
        places: Vec<usize>,
        rests: Vec<Rest>,
        now: Duration,
        rng: Xoshiro256PlusPlus,
    }

    impl Fleet {
        fn on(places: impl Iterator<Item = usize>) -> Self {
            let places = Vec::from_iter(places);
            Self {
                prospects: Prospects::new(5, String::new(), BEAT),
                rests: vec![Rest::default(); places.len()],
                places,
                now: Duration::ZERO,
                rng: SeedableRng::seed_from_u64(1),
            }
        }

        fn counts(&self) -> [u32; 5] {
            std::array::from_fn(|it| self.places.iter().filter(|&&at| at == it).count() as u32)
        }

        /// `lag_ms` takes a voter and its edges. Returns the number of moves.
        fn run(&mut self, seconds: usize, lag_ms: impl Fn(usize, u32) -> u32) -> usize {
            let mut moves = 0;
            for beat in 0..10 * seconds {
                self.now += BEAT;
                for (place, edges) in self.counts().into_iter().enumerate() {
                    let prospect = Prospect {
                        is_serving: true,
                        is_leader: place == 4,
                        edges,
                        site: String::new(),
                        lag: u64::from(lag_ms(place, edges) + self.rng.random_range(0..40)) * 1000,
                    };
                    (self.prospects).hear(place, prospect, self.now);
                }
                let edges = self.places.iter_mut().zip(&mut self.rests);
                for (place, rest) in edges.skip(beat % 2).step_by(2) {
                    let (is_rested, chance) = (rest.is_over(self.now), || self.rng.random());
                    if let Some(better) = self.prospects.better_than(*place, is_rested, chance) {
                        (*place, *rest) = (better, rest.after_move(self.now));
                        moves += 1;
                    }
                }
            }
            moves
        }
    }

    #[test]
    fn edges_spread_over_the_followers_and_then_stay() {
        for share in [1, 15, 37] {
            let mut fleet = Fleet::on((0..4 * share).map(|_| 4));
            fleet.run(20, |_, _| 0);
            assert_eq!(fleet.counts(), [share, share, share, share, 0]);
            assert_eq!(fleet.run(60, |_, _| 0), 0);
        }
    }

    #[test]
    fn followers_that_are_behind_lose_their_edges_and_the_leader_takes_a_few() {
        let mut fleet = Fleet::on((0..60).map(|it| it % 4));
        let lag_ms = |place, _| if place < 2 { 1000 } else { 0 };
        fleet.run(1, lag_ms);
        assert_eq!(fleet.counts()[..2], [0, 0]);
        fleet.run(20, lag_ms);
        assert_eq!(fleet.counts(), [0, 0, 25, 25, 10]);
        fleet.run(90, |_, _| 0);
        assert_eq!(fleet.counts(), [15, 15, 15, 15, 0]);
    }

    #[test]
    fn a_follower_that_lags_only_under_its_edges_does_not_make_them_flap() {
        let mut fleet = Fleet::on((0..60).map(|it| it % 4));
        let moves = fleet.run(60, |place, edges| u32::from(place == 0 && edges > 5) * 1000);
        assert!(moves < 60, "{moves}");
    }

    #[test]
    fn stalls_that_all_followers_have_in_turn_move_few() {
        let mut fleet = Fleet::on((0..60).map(|it| it % 4));
        let mut moves = 0;
        for turn in 0..60 {
            moves += fleet.run(1, |place, _| u32::from(place == turn % 4) * 400);
            moves *= usize::from(turn >= 12);
        }
        assert!(moves < 24, "{moves}");
    }

    #[test]
    fn a_source_is_remembered_for_its_silence_but_not_for_the_edges_own_pause() {
        let mut fleet = Fleet::on(0..4);
        fleet.run(1, |_, _| 0);
        fleet.now += 50 * BEAT;
        fleet.run(1, |_, _| 0);
        assert!((0..5).all(|it| fleet.prospects.lags(it).1 <= BEAT));

        let prospect = fleet.prospects.known[1].prospect.clone();
        for _ in 0..7 {
            fleet.now += BEAT;
            fleet.prospects.hear(1, prospect.clone(), fleet.now);
        }
        fleet.run(1, |_, _| 0);
        assert!(fleet.prospects.lags(0).1 >= 4 * BEAT);
    }

    #[test]
    fn a_restarted_follower_is_not_remembered_for_its_start() {
        let mut fleet = Fleet::on((0..60).map(|it| 1 + it % 3));
        let starting = Prospect {
            lag: 2_000_000,
            ..Prospect::default()
        };
        for _ in 0..10 {
            fleet.now += BEAT;
            for place in 1..5 {
                let prospect = fleet.prospects.known[place].prospect.clone();
                fleet.prospects.hear(place, prospect, fleet.now);
            }
            fleet.prospects.hear(0, starting.clone(), fleet.now);
        }
        fleet.run(10, |_, _| 0);
        assert_eq!(fleet.counts(), [15, 15, 15, 15, 0]);
    }

    /// Tenths of a second that three followers lagged, by the second, while 400,000 instances started.
    /// The fourth had died, and stands here as a copy of the first.
    #[test]
    fn followers_that_all_lag_by_turns_trade_few_edges() {
        let first = [1, 1, 2, 7, 10, 12, 0, 2, 0, 3, 4, 5, 6, 1, 1, 5, 4, 4, 2, 2];
        let second = [0, 1, 5, 7, 8, 10, 2, 1, 4, 5, 7, 6, 3, 3, 5, 6, 5, 3, 5, 5];
        let third = [0, 1, 2, 4, 8, 10, 1, 1, 2, 1, 2, 0, 2, 1, 1, 1, 0, 0, 0, 0];
        let (mut fleet, mut moves) = (Fleet::on((0..60).map(|it| it % 4)), 0);
        for at in 0..20 {
            let tenths = [first[at], second[at], third[at], first[at], 0];
            let moved = fleet.run(1, |place, _| 100 * tenths[place]);
            assert!(moved <= 10, "{moved} in second {at}");
            moves += moved;
        }
        assert!(moves < 60, "{moves}");
    }

    #[test]
    fn nobody_moves_when_all_are_behind() {
        let mut fleet = Fleet::on((0..60).map(|it| it % 4));
        assert_eq!(fleet.run(30, |_, _| 1000), 0);
    }
}
