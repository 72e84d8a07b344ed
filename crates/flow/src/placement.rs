//! Whether a client stays on this node or moves to another.
//!
//! Each node publishes a [`Reading`], and compares itself with its [`Neighbour`]s. Every move comes out
//! of one budget, which the neighbours' room refills. So where there is no room, nobody moves.
//!
//! | The node | Moves |
//! |---|---|
//! | Has a longer wait than the others, at its own pace | The clients in line that make it longer |
//! | Answers later than most | Newcomers: it [defers](Placer::deference) to the others |
//! | Has long had more sessions than the others, or than it can serve in time | A few a second, while that helps |
//! | Is [stopped](Stance::Stopped) or [cut off](Stance::CutOff) | Everyone whom it can |
//!
//! A node cannot see whether a client knows another. So it only asks, and serves whoever stays. A
//! [`Visit`] has the rules for one connection, and [`permits`] those by which a sick node may stop.

mod meter;
pub mod permits;
mod visit;

use std::time::{Duration, Instant};

pub use self::{
    meter::{Counts, Meter},
    visit::{Caller, Endings, Newcomer, Plan, Stance, Standing, Visit},
};
use crate::Tuning;

/// A wait of this much is not worth a move.
pub const SHORT_WAIT: Duration = Duration::from_millis(250);
/// By how much a node must exceed its share before anyone moves. Sessions then move until half is left.
const MARGIN: f64 = 0.2;
/// So few clients may be chance.
const FEW: u32 = 16;
/// Figures that have differed for this long are not merely of different moments.
const SETTLED: Duration = Duration::from_secs(5);
/// How long a client that has stayed is left alone, and a node that has stopped stays so at first.
const REST: Duration = Duration::from_secs(20);
/// In a second, a node with room takes this part of the sessions that it has, and so many more. Each
/// brings its watches to resume, which costs about half as much as a start.
const INTAKE: f64 = 0.05;
const LEAST_INTAKE: f64 = 128.0;

/// How well a node serves the clients that it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    #[default]
    Well,
    /// It has no strength to spare.
    Strained,
    /// It asks to stop.
    Sick,
}

/// What a node says of its clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reading {
    pub sessions: u32,
    pub waiting: u32,
    /// Starts a second. That is all that it can do only while some are waiting.
    pub pace: u32,
    /// What its queues have lately added to a call.
    pub delay: Duration,
    /// The part of that which is apply's, and which fewer clients would not cure. Other nodes are not told.
    pub lag: Duration,
    pub fitness: Fitness,
}

/// A serving node that this one's clients could use as well.
#[derive(Clone, Copy, Debug, Default)]
pub struct Neighbour {
    pub reading: Reading,
    pub is_stopped: bool,
}

/// What a node has last been told of itself and the others. It is about a second old.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    pub own: Neighbour,
    pub others: Vec<Neighbour>,
}

/// One node's budget of moves.
#[derive(Debug)]
pub struct Placer {
    stepped: Instant,
    moves: f64,
    /// How many of those may be clients in line, and how many sessions that only even the nodes out.
    from_line: u32,
    from_sessions: f64,
    evening: Option<Evening>,
    deference: Duration,
    /// When a careful newcomer may next be served without being asked to leave.
    next_exemption: Instant,
    /// Every client that has been asked to move.
    pub moved: u64,
}

/// A time in which the node has had more than its share of the sessions.
#[derive(Clone, Copy, Debug)]
struct Evening {
    since: Instant,
    is_overloaded: bool,
    first_lack: f64,
    fewest_others: usize,
    moved: u32,
}

impl Reading {
    fn intake(&self) -> f64 {
        LEAST_INTAKE + INTAKE * f64::from(self.sessions)
    }
}

impl Outlook {
    fn open_others(&self) -> impl Iterator<Item = &Reading> + Clone {
        (self.others.iter().filter(|it| !it.is_stopped)).map(|it| &it.reading)
    }

    fn open(&self) -> impl Iterator<Item = &Reading> + Clone {
        self.open_others().chain([&self.own.reading])
    }

    /// The wait in seconds that every node would have if the lines were even. A node without a line is
    /// taken to be as quick as any.
    fn even_wait(&self) -> f64 {
        let best = self.open().map(|it| it.pace).max().unwrap_or(0);
        let pace = |it: &Reading| if it.waiting > 0 { it.pace } else { best };
        let waiting: f64 = self.open().map(|it| f64::from(it.waiting)).sum();
        let paces = self.open().map(|it| f64::from(pace(it).max(FEW)));
        waiting / paces.sum::<f64>()
    }

    /// A node is slow if its delay is a margin beyond the median of the others'. So they cannot all be.
    /// Nor is any once the quick ones are overfull, since their trouble would come all at once.
    fn bearable_delay(&self) -> Duration {
        let mut others = Vec::from_iter(self.open_others());
        others.sort_unstable_by_key(|it| it.delay);
        let quick = &others[..others.len().div_ceil(2)];
        let (mean, of_quick) = (
            mean_sessions(self.open()),
            mean_sessions(quick.iter().copied()),
        );
        match quick.last() {
            Some(it) if !permits::is_overfull(of_quick as u32, mean as u32) => {
                it.delay.mul_f64(1.0 + MARGIN) + Tuning::DEFAULT.crowded
            }
            _ => Duration::MAX,
        }
    }

    /// Those among which sessions are evened out. A slow node is sent none, however few it has.
    fn sharers(&self, bearable: Duration) -> impl Iterator<Item = &Reading> + Clone {
        (self.open_others().filter(move |it| it.delay <= bearable)).chain([&self.own.reading])
    }
}

fn mean_sessions<'a>(nodes: impl Iterator<Item = &'a Reading> + Clone) -> f64 {
    let count = nodes.clone().count().max(1);
    nodes.map(|it| f64::from(it.sessions)).sum::<f64>() / count as f64
}

/// The line that a node with this reading gets through in `seconds`.
fn line_for(reading: &Reading, seconds: f64) -> u32 {
    (f64::from(reading.pace.max(FEW)) * seconds) as u32
}

impl Placer {
    pub fn new(now: Instant) -> Self {
        Self {
            stepped: now,
            moves: LEAST_INTAKE,
            from_line: 0,
            from_sessions: 0.0,
            evening: None,
            deference: Duration::ZERO,
            next_exemption: now,
            moved: 0,
        }
    }

    /// Call it several times a second, with the node's present reading. A node that `is_out_of_touch`
    /// cannot answer promptly, and what it knows of the others is old.
    pub fn step(&mut self, now: Instant, own: Reading, outlook: &Outlook, is_out_of_touch: bool) {
        let passed = (now - std::mem::replace(&mut self.stepped, now)).as_secs_f64();
        let even_wait = outlook.even_wait();
        let longest_wait = even_wait * (1.0 + MARGIN) + SHORT_WAIT.as_secs_f64();
        let bearable = outlook.bearable_delay();
        let has_room = |it: &&Reading| {
            it.fitness < Fitness::Sick
                && it.delay <= bearable
                && it.waiting <= line_for(it, longest_wait)
        };
        let room: f64 = (outlook.open_others().filter(has_room).map(Reading::intake)).sum();
        let givers = (outlook.others.iter()).filter(|it| it.is_stopped || !has_room(&&it.reading));
        let rate = (room / (1 + givers.count()) as f64).max(match is_out_of_touch {
            true => own.intake(),
            false => 0.0,
        });
        self.moves = (self.moves + rate * passed).min(rate);

        // When a storm begins, each node sees its own line before it hears of the others'.
        let listed = &outlook.own.reading;
        self.from_line = match listed.waiting > line_for(listed, even_wait) {
            true => own.waiting.saturating_sub(line_for(&own, longest_wait)),
            false => 0,
        };

        // The same holds for a delay that rises everywhere.
        let excess = own.delay.min(listed.delay).div_duration_f64(bearable) - 1.0;
        self.deference = (Tuning::DEFAULT.longest_greeting).mul_f64(excess.clamp(0.0, 1.0));
        if self.deference.as_secs_f64() > even_wait {
            self.from_line = own.waiting.max(self.moves as u32);
        }

        // A running client's move costs its lists. So it stays where its calls are answered in time.
        let in_time = bearable.max(Tuning::DEFAULT.quiet);
        let overload =
            (own.delay.saturating_sub(own.lag).min(listed.delay)).div_duration_f64(in_time) - 1.0;
        let has_no_line =
            |it: &Reading| it.waiting < line_for(it, SHORT_WAIT.as_secs_f64()).max(FEW);
        let is_calm = |it: &&Reading| has_no_line(it) && it.fitness == Fitness::Well;
        let may_even_out = !is_out_of_touch
            && !outlook.own.is_stopped
            && (overload > 0.0 || has_no_line(&own))
            && outlook.open_others().filter(is_calm).count() * 2 > outlook.open_others().count();
        let urgency = match own.fitness {
            Fitness::Well => overload.clamp(MARGIN, 1.0),
            _ => 1.0,
        };
        let rate = (INTAKE * urgency * f64::from(own.sessions))
            .round()
            .max(1.0);
        let has_too_many = self.has_too_many(now, outlook, bearable, overload > 0.0);
        self.from_sessions = match has_too_many && may_even_out {
            true => (self.from_sessions + rate * passed).min(rate),
            false => 0.0,
        };
    }

    /// Whether sessions should move to even the nodes out. Clients that know no other node come back, so
    /// beyond a first trial, only what the emptier nodes gain pays for more moves.
    fn has_too_many(
        &mut self,
        now: Instant,
        outlook: &Outlook,
        bearable: Duration,
        is_overloaded: bool,
    ) -> bool {
        let (sharers, sessions) = (
            outlook.sharers(bearable),
            f64::from(outlook.own.reading.sessions),
        );
        let mean = mean_sessions(sharers.clone());
        let all = (mean * sharers.clone().count() as f64).max(1.0);
        // The part of all sessions that is in the wrong place. It stays as it is while a fleet grows or
        // shrinks, or moves between nodes that have too many.
        let lacks = sharers.map(|it| (mean - f64::from(it.sessions)).max(0.0));
        let (share, lack) = match is_overloaded {
            true => (0.0, sessions / all),
            false => (mean, lacks.sum::<f64>() / all),
        };
        let exceeds = |margin: f64| sessions > share * (1.0 + margin) + f64::from(FEW);
        let others = outlook.open_others().count();
        let goes_on = |it: &Evening| {
            exceeds(if it.moved > 0 { MARGIN / 2.0 } else { MARGIN })
                && it.is_overloaded == is_overloaded
                && others <= it.fewest_others
                && lack <= it.first_lack * (1.0 + MARGIN)
        };
        let fresh = exceeds(MARGIN).then_some(Evening {
            since: now,
            is_overloaded,
            first_lack: lack,
            fewest_others: others,
            moved: 0,
        });
        self.evening = self.evening.filter(goes_on).or(fresh);
        self.evening.as_mut().is_some_and(|it| {
            it.fewest_others = others;
            let gain = (it.first_lack - lack).max(0.0) * all;
            let earned = sessions * MARGIN / 2.0 + gain / MARGIN;
            now >= it.since + SETTLED && f64::from(it.moved) < earned
        })
    }

    /// How long a newcomer should wait before it joins the line. gRPC's libraries have dialled other nodes
    /// too, and start on those meanwhile. Tidewater's knock, and are sent on. Any other is only late.
    pub fn deference(&self) -> Duration {
        self.deference
    }

    /// Whether one more client may be asked to move. It is counted if so, here and below.
    pub fn allows_move(&mut self) -> bool {
        let allows = self.moves >= 1.0;
        self.moves -= f64::from(u8::from(allows));
        self.moved += u64::from(allows);
        allows
    }

    /// Whether a client that stands in line would start sooner on another node.
    pub fn shortens_line(&mut self) -> bool {
        let does = self.from_line > 0 && self.allows_move();
        self.from_line -= u32::from(does);
        does
    }

    /// Whether a running session should move, only to even the nodes out.
    pub fn evens_out(&mut self) -> bool {
        let does = self.from_sessions >= 1.0 && self.allows_move();
        if let Some(evening) = self.evening.as_mut().filter(|_| does) {
            evening.moved += 1;
            self.from_sessions -= 1.0;
        }
        does
    }

    /// Whether a client that waits for its greeting, and asks if the node is alive, should try another.
    pub fn passes_on_knock(&mut self, plan: Plan) -> bool {
        match plan.others_serve {
            true => self.allows_move(),
            false => self.shortens_line(),
        }
    }
}

#[cfg(test)]
mod tests;
