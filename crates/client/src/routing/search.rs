//! When to dial, knock and hang up, while a client looks for a node. It does no I/O.
//!
//! One question is asked of a dial that has not been greeted: is its node alive? If so, the client
//! waits there in silence, however full the node is. If not, it dials one other. At most two exist.
//!
//! ```text
//! dial a frozen node    knock    dial the next, which is full    knock, answered    look elsewhere
//!        0               0.1                 0.2                       0.4               2.4 s
//! ```
//!
//! A look elsewhere is hung up unless it is greeted at once. So the client keeps its place in line,
//! and still does not sleep on beside a node that has room.

use std::time::Duration;

use tokio::time::Instant;

use crate::routing::patience::{LONGEST_SILENCE, Patience};

/// Between dials while every port is closed. Those cost a node no handshake.
const CLOSED_PORT_PAUSE: Duration = Duration::from_millis(160);
/// A client that has been in a node's line for this long looks elsewhere, and again whenever that
/// time has doubled.
const FIRST_LOOK: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Search {
    /// The older first.
    dials: Vec<Dial>,
    count: u64,
    last_dial: Option<Instant>,
    /// The next dial comes no sooner than this after the last.
    pause: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DialId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    /// Connect to the next node, and hang up the dial that this replaces.
    Dial {
        id: DialId,
        replaced: Option<DialId>,
    },
    Knock(DialId),
    HangUp(DialId),
}

#[derive(Clone, Copy)]
struct Dial {
    id: DialId,
    stage: Stage,
    since: Instant,
    round_trip: Duration,
    /// How many looks elsewhere have found no room.
    looks: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Connecting,
    /// A kernel accepts connections for a frozen process too.
    Accepted,
    /// With how long the answer may take.
    Knocked(Duration),
    Alive,
    /// The node says that it does not serve, and will say when it does.
    Unfit,
}

#[derive(Clone, Copy)]
enum Step {
    Knock(usize),
    /// Hang up a dial that has become needless.
    Drop(usize),
    /// Hang up the younger, which has found no room.
    EndLook,
    Dial,
    /// It does not go by knocks. Behind a balancer one reaches another node than the dial did, and a
    /// node that is cut off answers it and never greets.
    HastyDial,
}

impl Search {
    /// When [`Self::poll`] next has an order, unless something happens first.
    pub fn due(&self, now: Instant, patience: &Patience) -> Option<Instant> {
        self.next_step(now, patience).map(|(at, _)| at)
    }

    /// Call it until there is none.
    pub fn poll(&mut self, now: Instant, patience: &mut Patience) -> Option<Order> {
        let (_, step) = self.next_step(now, patience).filter(|(at, _)| *at <= now)?;
        Some(match step {
            Step::Knock(place) => {
                let dial = &mut self.dials[place];
                (dial.stage, dial.since) = (Stage::Knocked(patience.short(dial.round_trip)), now);
                patience.spend();
                Order::Knock(dial.id)
            }
            Step::Drop(place) => Order::HangUp(self.dials.remove(place).id),
            Step::EndLook => {
                self.dials[0].looks += 1;
                patience.spend();
                Order::HangUp(self.dials.remove(1).id)
            }
            Step::Dial | Step::HastyDial => {
                if matches!(step, Step::HastyDial) {
                    patience.spend_haste();
                }
                if self
                    .dials
                    .last()
                    .is_some_and(|it| it.stage == Stage::Connecting)
                {
                    patience.spend();
                }
                let replaced = self
                    .replaceable(now)
                    .map(|place| self.dials.remove(place).id);
                self.count += 1;
                (self.last_dial, self.pause) = (Some(now), Duration::ZERO);
                let id = DialId(self.count);
                self.dials.push(Dial {
                    id,
                    stage: Stage::Connecting,
                    since: now,
                    round_trip: Duration::ZERO,
                    looks: 0,
                });
                Order::Dial { id, replaced }
            }
        })
    }

    /// One dial at a time is left to a node for the whole patience. So a late session that hurries past
    /// nodes which are only starved still hears from one, and then waits there.
    fn replaceable(&self, now: Instant) -> Option<usize> {
        let [older, _] = &self.dials[..] else {
            return None;
        };
        let has_answered = matches!(older.stage, Stage::Alive | Stage::Unfit);
        Some(usize::from(
            has_answered || now < older.since + LONGEST_SILENCE,
        ))
    }

    fn next_step(&self, now: Instant, patience: &Patience) -> Option<(Instant, Step)> {
        let wait_for_life = |dial: &Dial| patience.hurried_short(dial.round_trip);
        let short = |dial: &Dial| dial.since + wait_for_life(dial);
        let mut steps = Vec::new();
        if let [older, younger] = &self.dials[..] {
            match (older.stage, younger.stage) {
                (Stage::Connecting | Stage::Knocked(_) | Stage::Unfit, Stage::Alive) => {
                    steps.push((now, Step::Drop(0)))
                }
                // The older was only slow to show life.
                (Stage::Accepted | Stage::Alive, _)
                    if Some(older.since) > self.last_dial && !patience.is_late() =>
                {
                    steps.push((now, Step::Drop(1)));
                }
                (Stage::Alive, _) if !patience.is_late() => {
                    steps.push((short(younger), Step::EndLook));
                }
                // A late session gives a full node time to greet, since its own may never do so.
                (Stage::Alive, stage) if stage != Stage::Unfit => {
                    let dialled = self.last_dial.unwrap_or(now);
                    steps.push((dialled + patience.hurried_long(FIRST_LOOK), Step::EndLook));
                }
                _ => {}
            }
        }
        let is_looking = !steps.is_empty();
        let accepted = (self.dials.iter().enumerate())
            .filter(|(_, it)| it.stage == Stage::Accepted && !is_looking);
        steps.extend(accepted.map(|(place, dial)| (short(dial), Step::Knock(place))));
        let next_dial = match self.dials.last() {
            None => Some(now),
            Some(_) if is_looking => None,
            Some(newest) => match newest.stage {
                Stage::Connecting => Some(patience.pace()),
                Stage::Accepted => None,
                Stage::Unfit => Some(Duration::ZERO),
                Stage::Knocked(grace) => Some(grace.min(wait_for_life(newest))),
                Stage::Alive => Some(patience.hurried_long(FIRST_LOOK) * 2u32.pow(newest.looks)),
            }
            .map(|wait| newest.since + wait),
        };
        let earliest = self.last_dial.map_or(now, |last| last + self.pause);
        steps.extend(next_dial.map(|at| (at.max(earliest), Step::Dial)));
        let stride = (self.dials.last()).and_then(|newest| patience.stride(newest.round_trip));
        let hasty = self
            .last_dial
            .zip(stride)
            .map(|(last, stride)| last + stride);
        steps.extend(hasty.map(|at| (at.max(earliest), Step::HastyDial)));
        steps.into_iter().min_by_key(|(at, _)| (*at).max(now))
    }

    pub fn since_last_dial(&self, now: Instant) -> Duration {
        self.last_dial.map_or(Duration::MAX, |last| now - last)
    }

    pub fn handle_accepted(&mut self, id: DialId, now: Instant, round_trip: Duration) {
        if let Some(dial) = self.dials.iter_mut().find(|dial| dial.id == id) {
            (dial.stage, dial.since, dial.round_trip) = (Stage::Accepted, now, round_trip);
        }
    }

    /// The node has answered a knock, or sent anything.
    pub fn handle_alive(&mut self, id: DialId, now: Instant) {
        let is_news =
            |dial: &&mut Dial| dial.id == id && !matches!(dial.stage, Stage::Alive | Stage::Unfit);
        if let Some(dial) = self.dials.iter_mut().find(is_news) {
            (dial.stage, dial.since) = (Stage::Alive, now);
        }
    }

    /// Its knock has been reset, as by a node that knows of room elsewhere.
    pub fn handle_rebuff(&mut self, id: DialId) {
        let is_knocked =
            |dial: &&mut Dial| dial.id == id && matches!(dial.stage, Stage::Knocked(_));
        if let Some(dial) = self.dials.iter_mut().find(is_knocked) {
            dial.stage = Stage::Knocked(Duration::ZERO);
        }
    }

    pub fn handle_unfit(&mut self, id: DialId, patience: &mut Patience) {
        if let Some(dial) = self.dials.iter_mut().find(|dial| dial.id == id) {
            dial.stage = Stage::Unfit;
            self.pay_for_handshake(patience);
        }
    }

    /// A fleet must not keep shaking hands with nodes that cannot serve it, so this pause has no pace's cap.
    fn pay_for_handshake(&mut self, patience: &mut Patience) {
        self.pause = patience.hurried_long(patience.short(Duration::ZERO));
        patience.spend();
    }

    pub fn handle_closed_port(&mut self, id: DialId, has_tried_all: bool, patience: &Patience) {
        self.forget(id);
        if has_tried_all {
            self.pause = patience.hurried(patience.spread(CLOSED_PORT_PAUSE));
        }
    }

    /// The dial has ended in any other way.
    pub fn handle_failure(&mut self, id: DialId, patience: &mut Patience) {
        match (self.dials.iter()).any(|dial| dial.id == id && dial.stage == Stage::Alive) {
            true => self.pay_for_handshake(patience),
            false => self.handle_loss(patience),
        }
        self.forget(id);
    }

    /// A connection that had been greeted has ended.
    pub fn handle_loss(&mut self, patience: &mut Patience) {
        self.pause = patience.pace();
        patience.spend();
    }

    /// One dial has been greeted, or none is wanted any more. The caller hangs up.
    pub fn end(&mut self, patience: &mut Patience) {
        self.dials.clear();
        patience.end_search();
    }

    fn forget(&mut self, id: DialId) {
        self.dials.retain(|dial| dial.id != id);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[derive(Clone, Copy, PartialEq)]
    enum Node {
        Closed,
        Dark,
        Frozen,
        Full,
        /// It answers a knock after 3 s.
        Starved,
        Leaderless,
        Free,
    }
    use Node::{Closed, Dark, Free, Frozen, Full, Leaderless, Starved};

    #[derive(Debug, Default)]
    struct Story {
        /// In milliseconds.
        dials: Vec<u128>,
        knocks: usize,
        /// The numbers of the dials that are open at the end.
        open: Vec<u64>,
    }

    fn play(nodes: &[Node], late_ttl: Option<Duration>) -> Story {
        let mut patience = Patience::new(0.0);
        patience.set_late(late_ttl);
        play_with(nodes, patience)
    }

    /// Dials the nodes in turn, for a minute or until one is free.
    fn play_with(nodes: &[Node], mut patience: Patience) -> Story {
        let (mut search, began, mut story) = (Search::default(), Instant::now(), Story::default());
        let node = |id: DialId| nodes[(id.0 as usize - 1) % nodes.len()];
        let (mut now, mut answers) = (began, VecDeque::new());
        while now - began < Duration::from_secs(60) {
            match search.poll(now, &mut patience) {
                None => {
                    now = search.due(now, &patience).unwrap();
                    if let Some((at, id)) = answers.pop_front_if(|(at, _)| *at <= now) {
                        now = at;
                        search.handle_alive(id, now);
                    }
                }
                Some(Order::Dial { id, .. }) => {
                    story.dials.push((now - began).as_millis());
                    let has_tried_all = story.dials.len() >= nodes.len();
                    match node(id) {
                        Closed => search.handle_closed_port(id, has_tried_all, &patience),
                        Dark => {}
                        Frozen | Full | Starved => search.handle_accepted(id, now, Duration::ZERO),
                        Leaderless => search.handle_unfit(id, &mut patience),
                        Free => break,
                    }
                }
                Some(Order::Knock(id)) => {
                    story.knocks += 1;
                    match node(id) {
                        Full => search.handle_alive(id, now),
                        Starved => answers.push_back((now + Duration::from_secs(3), id)),
                        _ => {}
                    }
                }
                Some(Order::HangUp(_)) => {}
            }
            assert!(search.dials.len() <= 2);
        }
        story.open = search.dials.iter().map(|dial| dial.id.0).collect();
        story
    }

    const LATE: Option<Duration> = Some(Duration::from_secs(8));

    #[test]
    fn two_silent_nodes_are_passed_within_a_second() {
        assert_eq!(play(&[Frozen, Frozen, Free], None).dials, [0, 200, 600]);
        assert_eq!(play(&[Dark, Dark, Free], None).dials, [0, 100, 300]);
        assert_eq!(play(&[Closed, Closed, Free], None).dials, [0, 0, 0]);
    }

    #[test]
    fn a_client_keeps_its_place_among_full_nodes_and_looks_elsewhere_ever_less() {
        for (hurry, hasty) in [(None, 0), (LATE, 8)] {
            let story = play(&[Full; 5], hurry);
            assert!(
                story.dials.len() <= 6 + hasty && story.knocks <= 6,
                "{story:?}"
            );
            assert_eq!(story.open, [1]);
        }
    }

    #[test]
    fn a_client_in_line_finds_room_elsewhere() {
        assert_eq!(play(&[Full, Free], None).dials, [0, 2100]);
    }

    #[test]
    fn a_late_session_keeps_dialling_one_silent_balancer() {
        let story = play(&[Full], LATE);
        assert_eq!(story.dials[..9], Vec::from_iter((0..=2000).step_by(250)));
    }

    #[test]
    fn a_client_waits_for_an_election_on_a_connection_and_dials_ever_less() {
        assert_eq!(play(&[Leaderless, Free], None).dials, [0, 100]);
        let story = play(&[Leaderless; 3], None);
        assert_eq!(story.dials[4..8], [1500, 3100, 6300, 9500]);
        assert!(!story.open.is_empty());
    }

    #[test]
    fn frozen_nodes_keep_a_late_session_from_closed_ports_only_briefly() {
        let longest_gap = |nodes: &[Node]| {
            let dials = play(nodes, LATE).dials;
            let first_node = Vec::from_iter(dials.iter().step_by(nodes.len()));
            first_node.windows(2).map(|at| at[1] - at[0]).max().unwrap()
        };
        assert!(longest_gap(&[Closed, Closed, Closed, Frozen, Frozen]) < 2500);
        assert!(longest_gap(&[Dark, Dark, Dark, Frozen, Frozen]) <= 3500);
    }

    #[test]
    fn a_late_session_soon_waits_at_nodes_that_are_only_starved() {
        for nodes in [
            &[Starved][..],
            &[Frozen, Starved, Starved, Starved, Starved],
        ] {
            let story = play(nodes, LATE);
            assert!(
                story.dials.iter().filter(|&&at| at > 15_000).count() <= 3,
                "{story:?}"
            );
        }
    }

    #[test]
    fn a_late_session_that_has_spent_its_loan_passes_one_frozen_node_quickly() {
        let mut patience = Patience::new(0.0);
        patience.set_late(LATE);
        (0..5).for_each(|_| patience.spend());
        assert_eq!(play_with(&[Frozen, Free], patience).dials, [0, 250]);
    }

    #[test]
    fn closed_ports_are_dialled_at_a_steady_pace() {
        assert_eq!(
            play(&[Closed; 3], None).dials[..6],
            [0, 0, 0, 160, 320, 480]
        );
    }
}
