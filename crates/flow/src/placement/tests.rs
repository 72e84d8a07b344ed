use super::{permits::Applicant, *};

const STEP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Tuning::DEFAULT.patience;

/// Nodes that hear of each other every half second, and clients that know the first `known` of them.
struct Cluster {
    now: Instant,
    steps: u32,
    nodes: Vec<Reading>,
    listed: Vec<Reading>,
    placers: Vec<Placer>,
    /// `None` if a client knows only the node that it is on.
    known: Option<usize>,
    moved: usize,
}

impl Cluster {
    fn new(nodes: impl IntoIterator<Item = Reading>) -> Self {
        let (nodes, now) = (Vec::from_iter(nodes), Instant::now());
        Self {
            now,
            steps: 0,
            listed: vec![Reading::default(); nodes.len()],
            placers: nodes.iter().map(|_| Placer::new(now)).collect(),
            known: Some(nodes.len()),
            nodes,
            moved: 0,
        }
    }

    fn with_sessions(sessions: &[u32]) -> Self {
        Self::new(sessions.iter().map(|&sessions| Reading {
            sessions,
            ..Reading::default()
        }))
    }

    fn with_lines(lines_and_paces: &[(u32, u32)]) -> Self {
        Self::new(lines_and_paces.iter().map(|&(waiting, pace)| Reading {
            waiting,
            pace,
            ..Reading::default()
        }))
    }

    fn destination(&mut self, from: usize) -> usize {
        self.moved += 1;
        self.known.map_or(from, |known| self.moved % known)
    }

    /// So many clients come to each node in a second. Returns how many moved.
    fn run(&mut self, seconds: u32, arrivals: u32) -> usize {
        self.run_steps(seconds * 10, arrivals)
    }

    fn run_steps(&mut self, steps: u32, arrivals: u32) -> usize {
        let before = self.moved;
        for _ in 0..steps {
            (self.now, self.steps) = (self.now + STEP, self.steps + 1);
            if self.steps.is_multiple_of(5) {
                self.listed.clone_from(&self.nodes);
            }
            (0..self.nodes.len()).for_each(|node| self.step(node, arrivals));
        }
        self.moved - before
    }

    fn step(&mut self, node: usize, arrivals: u32) {
        let neighbour = |&reading| Neighbour {
            reading,
            is_stopped: false,
        };
        let mut others = Vec::from_iter(self.listed.iter().map(neighbour));
        let own = others.remove(node);
        let it = &mut self.nodes[node];
        it.waiting = (it.waiting + arrivals / 10).saturating_sub(it.pace / 10);
        self.placers[node].step(self.now, *it, &Outlook { own, others }, false);
        while self.nodes[node].waiting > 0 && self.placers[node].shortens_line() {
            let to = self.destination(node);
            self.nodes[node].waiting -= 1;
            self.nodes[to].waiting += 1;
        }
        while self.placers[node].evens_out() {
            let to = self.destination(node);
            self.nodes[node].sessions -= 1;
            self.nodes[to].sessions += 1;
        }
    }

    fn longest_wait(&self) -> f64 {
        let wait = |it: &Reading| f64::from(it.waiting) / f64::from(it.pace);
        self.nodes.iter().map(wait).fold(0.0, f64::max)
    }
}

#[test]
fn a_slow_node_keeps_a_short_line_while_the_others_have_room() {
    let mut cluster = Cluster::with_lines(&[(0, 100), (0, 400), (0, 400)]);
    cluster.run(3, 200);
    for _ in 0..30 {
        cluster.run(1, 200);
        assert!(cluster.longest_wait() < 0.6, "{:?}", cluster.nodes);
    }
}

#[test]
fn lines_of_a_burst_end_together_whatever_the_paces() {
    let mut cluster = Cluster::with_lines(&[(4000, 100), (4000, 500), (4000, 600)]);
    cluster.nodes.iter_mut().for_each(|it| it.sessions = 4000);
    cluster.run(11, 0);
    assert_eq!(cluster.longest_wait(), 0.0, "{:?}", cluster.nodes);
}

#[test]
fn nobody_moves_where_every_wait_is_as_long() {
    let mut cluster = Cluster::with_lines(&[(3000, 100), (9900, 300), (14_000, 500)]);
    assert_eq!(cluster.run(10, 0), 0);
}

#[test]
fn a_node_that_has_restarted_fills_up_slowly_and_then_nobody_moves() {
    for sessions in [&[6000, 6000, 0][..], &[10_000, 10_000, 10_000, 10_000, 0]] {
        let (mut cluster, all) = (
            Cluster::with_sessions(sessions),
            sessions.iter().sum::<u32>(),
        );
        for _ in 0..180 {
            assert!(cluster.run(1, 0) <= all as usize / 95);
        }
        let share = all / sessions.len() as u32;
        assert!(cluster.nodes.iter().all(|it| it.sessions < share * 6 / 5));
        assert_eq!(cluster.run(600, 0), 0);
    }
}

#[test]
fn small_or_brief_differences_move_nobody() {
    assert_eq!(Cluster::with_sessions(&[4400, 4000, 3600]).run(600, 0), 0);
    assert_eq!(Cluster::with_sessions(&[20, 0, 0]).run(600, 0), 0);
    let mut cluster = Cluster::with_sessions(&[400, 200, 200]);
    assert_eq!(cluster.run(4, 0), 0);
    cluster.nodes = Cluster::with_sessions(&[1100, 900, 900]).nodes;
    assert_eq!(cluster.run(60, 0), 0);
}

#[test]
fn sessions_with_nowhere_to_go_are_tried_once_and_again_when_a_node_comes() {
    let mut cluster = Cluster::with_sessions(&[3000, 0, 0]);
    cluster.known = None;
    assert_eq!(cluster.run(600, 0), 300);
    cluster.nodes.push(Reading::default());
    cluster.listed.push(Reading::default());
    cluster.placers.push(Placer::new(cluster.now));
    assert_eq!(cluster.run(600, 0), 300);
}

#[test]
fn a_node_that_no_client_knows_causes_no_lasting_churn() {
    let mut cluster = Cluster::with_sessions(&[3000, 3000, 0]);
    cluster.known = Some(2);
    assert!(cluster.run(60, 0) < 1000);
    assert_eq!(cluster.run(600, 0), 0);
}

#[test]
fn sessions_are_not_evened_out_among_strained_nodes() {
    let mut cluster = Cluster::with_sessions(&[9000, 1000, 1000]);
    cluster.nodes[1].fitness = Fitness::Strained;
    assert_eq!(cluster.run(60, 0), 0);
}

fn with_delays(millis: &[u64]) -> Cluster {
    Cluster::new(millis.iter().map(|&millis| Reading {
        sessions: 8000,
        delay: Duration::from_millis(millis),
        ..Reading::default()
    }))
}

#[test]
fn only_a_node_that_is_slower_than_most_defers_and_sends_knockers_on() {
    for (delays, expected_ms) in [
        (&[15, 0, 0][..], 0),
        (&[30, 0, 0], 900),
        (&[500, 30, 30, 30, 500], 1800),
        (&[500, 450, 450, 0, 450], 0),
        (&[500], 0),
    ] {
        let mut cluster = with_delays(delays);
        let neighbour = |&reading| Neighbour {
            reading,
            is_stopped: false,
        };
        let mut others = Vec::from_iter(cluster.nodes.iter().map(neighbour));
        let (own, placer) = (others.remove(0), &mut cluster.placers[0]);
        placer.step(cluster.now, own.reading, &Outlook { own, others }, false);
        assert_eq!(placer.deference().as_millis(), expected_ms, "{delays:?}");
        assert_eq!(
            placer.passes_on_knock(Plan::open(cluster.now)),
            expected_ms > 0
        );
    }
}

#[test]
fn a_delay_that_the_others_have_yet_to_report_defers_nobody() {
    let mut cluster = with_delays(&[500; 3]);
    cluster.step(0, 0);
    assert_eq!(cluster.placers[0].deference(), Duration::ZERO);
}

impl Cluster {
    /// Each session adds so many microseconds to its node's delay. Returns how many moved.
    fn run_with_costs(&mut self, seconds: u32, costs: impl Fn(usize) -> u64) -> usize {
        let each_second = (0..seconds).map(|_| {
            for (index, node) in self.nodes.iter_mut().enumerate() {
                node.delay = node.lag + Duration::from_micros(costs(index)) * node.sessions;
            }
            self.run(1, 0)
        });
        each_second.sum()
    }
}

#[test]
fn a_starved_node_soon_carries_what_it_can_serve_in_time_and_then_nobody_moves() {
    let mut cluster = with_delays(&[0; 5]);
    let costs = |node| if node == 0 { 25 } else { 1 };
    cluster.run_with_costs(25, costs);
    assert!(cluster.nodes[0].sessions < 5500, "{:?}", cluster.nodes);
    cluster.run_with_costs(60, costs);
    assert!(
        (3500..=4000).contains(&cluster.nodes[0].sessions),
        "{:?}",
        cluster.nodes
    );
    assert_eq!(cluster.run_with_costs(600, costs), 0);
}

#[test]
fn sixty_unequal_nodes_that_serve_in_time_move_no_session_however_their_sources_lag() {
    let mut cluster = with_delays(&[0; 60]);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.lag = Duration::from_millis([0, 10, 120, 1000, 1500][index % 5]);
    }
    assert_eq!(cluster.run_with_costs(60, |node| 1 + node as u64 / 6), 0);
}

#[test]
fn slow_nodes_leave_newcomers_to_the_others_only_until_those_are_overfull() {
    let mut cluster = with_delays(&[[1000, 0, 1000, 0, 0]; 12].concat());
    cluster
        .nodes
        .iter_mut()
        .for_each(|it| (it.sessions, it.lag) = (0, it.delay));
    for _ in 0..300 {
        cluster.run_steps(1, 0);
        for _ in 0..1333 {
            let mut node = cluster.destination(0);
            while !cluster.placers[node].deference().is_zero() {
                node = cluster.destination(0);
            }
            cluster.nodes[node].sessions += 1;
        }
    }
    let most = cluster.nodes.iter().map(|it| it.sessions).max();
    assert!((9000..9500).contains(&most.unwrap()), "{most:?}");
}

#[test]
fn stopped_nodes_share_the_room_of_those_that_are_not_sick() {
    let rate = |others: &[(Fitness, bool)], is_out_of_touch| {
        let neighbour = |&(fitness, is_stopped)| Neighbour {
            reading: Reading {
                sessions: 4000,
                fitness,
                ..Reading::default()
            },
            is_stopped,
        };
        let outlook = Outlook {
            own: neighbour(&(Fitness::Sick, true)),
            others: others.iter().map(neighbour).collect(),
        };
        let (now, own) = (Instant::now(), outlook.own.reading);
        let mut placer = Placer::new(now);
        placer.step(now + REST, own, &outlook, is_out_of_touch);
        (0..10_000).filter(|_| placer.allows_move()).count()
    };
    let (well, stopped) = ((Fitness::Well, false), (Fitness::Sick, true));
    assert_eq!(rate(&[well; 7], false), 7 * 328);
    assert_eq!(rate(&[well, well, well, stopped], false), 3 * 328 / 2);
    assert_eq!(rate(&[(Fitness::Sick, false); 7], false), 0);
    assert_eq!(rate(&[], true), 328);
}

/// Every mix of five nodes that are well, strained, sick, stopped or absent.
#[test]
fn only_a_minority_is_ever_out_and_only_for_the_sake_of_a_well_majority() {
    let node = |fitness, is_stopped| {
        Some(Applicant {
            fitness,
            is_serving: true,
            is_stopped,
        })
    };
    let kinds = [
        node(Fitness::Well, false),
        node(Fitness::Well, true),
        node(Fitness::Strained, false),
        node(Fitness::Sick, false),
        node(Fitness::Sick, true),
        None,
    ];
    for mix in 0..kinds.len().pow(5) {
        let kind_of = |place| kinds[mix / kinds.len().pow(place) % kinds.len()];
        let before = Vec::from_iter((0..5).filter_map(kind_of));
        let (mut after, absent) = (before.clone(), 5 - before.len());
        permits::review(&mut after, absent);
        let stopped = after.iter().filter(|it| it.is_stopped).count();
        let well = after
            .iter()
            .filter(|it| it.fitness == Fitness::Well)
            .count();
        assert!(stopped == 0 || stopped + absent <= 2, "{before:?}");
        for (was, is) in before.iter().zip(&after) {
            match (is.fitness, well >= 3) {
                (Fitness::Sick, true) => assert!(is.is_stopped, "{before:?}"),
                (Fitness::Sick, false) => assert!(was.is_stopped || !is.is_stopped, "{before:?}"),
                _ => assert!(!is.is_stopped, "{before:?}"),
            }
        }
    }
}

#[test]
fn a_permit_outlasts_the_others_strain_but_not_their_sickness() {
    let stays_stopped = |others| {
        let mut nodes = [Fitness::Sick, others, others].map(|fitness| Applicant {
            fitness,
            is_serving: true,
            is_stopped: false,
        });
        nodes[0].is_stopped = true;
        permits::review(&mut nodes, 0);
        nodes[0].is_stopped
    };
    assert!(stays_stopped(Fitness::Strained) && !stays_stopped(Fitness::Sick));
}

#[test]
fn a_node_that_loses_its_packets_and_its_leader_stops_until_it_is_refused() {
    let (mut permit, now) = (permits::Permit::default(), Instant::now());
    let stops = |permit: &mut permits::Permit, fitness, seconds| {
        permit.presume(fitness, now + PATIENCE * seconds);
        permit.sickness().is_some()
    };
    assert!(!stops(&mut permit, Fitness::Well, 4));
    assert!(stops(&mut permit, Fitness::Strained, 4));
    permit.hear(permits::Word::Open, Fitness::Sick, now + PATIENCE * 5);
    assert!(stops(&mut permit, Fitness::Sick, 5));
    permit.hear(permits::Word::Needed, Fitness::Sick, now + PATIENCE * 6);
    assert!(!stops(&mut permit, Fitness::Sick, 20));
}

/// A meter whose clients renew at 100 a second.
struct Measured(Meter, Instant);

impl Measured {
    /// For how many of the steps the node is sick, if `lossy` of ten clients lose half of their packets.
    fn sick_steps(&mut self, steps: u32, lossy: u32, is_permitted: bool) -> u32 {
        let (mut sick_steps, mut counts) = (0, Counts::default());
        for _ in 0..steps {
            self.1 += STEP;
            for client in (0..10).filter(|_| !counts.is_stopped) {
                self.0.note_packets(10, if client < lossy { 5 } else { 0 });
            }
            let is_sick = self.0.read(self.1, counts).fitness == Fitness::Sick;
            counts.is_stopped = is_sick && is_permitted;
            sick_steps += u32::from(is_sick);
        }
        sick_steps
    }
}

#[test]
fn a_node_is_sick_from_its_own_losses_and_not_from_one_clients() {
    let mut node = Measured(Meter::new(Instant::now()), Instant::now());
    node.0.note_packets(100_000, 100_000);
    assert_eq!(node.sick_steps(100, 1, true), 0);
    assert!(node.sick_steps(10, 10, false) > 0);
    assert!(
        node.sick_steps(100, 0, false) < 15,
        "without a permit it does not rest"
    );
}

#[test]
fn losses_to_a_large_fleet_make_a_node_sick_only_if_they_outlast_a_round_of_renewals() {
    let (mut meter, mut now) = (Meter::new(Instant::now()), Instant::now());
    let mut is_ever_sick = |steps: u32, resent: u32| {
        let sick_steps = (0..steps).filter(|_| {
            now += STEP;
            (0..10).for_each(|_| meter.note_packets(3, resent));
            let counts = Counts {
                sessions: 8000,
                ..Counts::default()
            };
            meter.read(now, counts).fitness == Fitness::Sick
        });
        sick_steps.count() > 0
    };
    for _ in 0..10 {
        assert!(!is_ever_sick(27, 1) && !is_ever_sick(23, 0));
    }
    assert!(is_ever_sick(50, 1));
}

#[test]
fn a_node_that_relapses_is_tried_ever_more_rarely() {
    let mut node = Measured(Meter::new(Instant::now()), Instant::now());
    let well_steps = 6000 - node.sick_steps(6000, 10, true);
    assert!((20..40).contains(&well_steps), "{well_steps}");
}

fn plan(stance: Stance, others_serve: bool) -> (Plan, Placer, Instant) {
    let now = Instant::now();
    let plan = Plan {
        stance,
        others_serve,
        ..Plan::open(now)
    };
    (plan, Placer::new(now), now)
}

fn caller(newcomer: Newcomer) -> Caller {
    Caller {
        newcomer,
        may_change_lines: true,
        rotates: false,
    }
}

#[test]
fn a_client_that_calls_every_node_in_turn_is_served_only_if_it_insists() {
    let (plan, mut placer, now) = plan(Stance::Stopped, true);
    let caller = Caller {
        rotates: true,
        ..caller(Newcomer::Careful)
    };
    let mut refusals = |gap: Duration| {
        let mut visit = Visit::default();
        (0..20)
            .filter(|&n| visit.refuses(&mut placer, plan, caller, now + gap * n))
            .count()
    };
    assert_eq!((refusals(STEP), refusals(3 * PATIENCE)), (10, 20));
}

#[test]
fn a_stopped_node_refuses_new_clients_but_serves_each_kind_that_has_no_choice() {
    let (plan, mut placer, now) = plan(Stance::Stopped, true);
    let mut stays = Visit::default();
    for second in [0, 2, 4] {
        let now = now + PATIENCE * second;
        placer.moves = 10_000.0;
        let mut served = |kind: fn(u32) -> Newcomer| {
            let is_served =
                |&n: &u32| !Visit::default().refuses(&mut placer, plan, caller(kind(n)), now);
            (0..1000).filter(is_served).count()
        };
        assert_eq!(served(|random| Newcomer::Hasty { random }), 20);
        assert_eq!(served(|_| Newcomer::Careful), 1);
        assert_eq!(served(|_| Newcomer::WithoutChoice), 1000);
        let is_refused = stays.refuses(&mut placer, plan, caller(Newcomer::Careful), now);
        assert_eq!(is_refused, second == 0);
    }
}

#[test]
fn a_client_that_stays_in_a_long_line_is_refused_once() {
    let (plan, mut placer, now) = plan(Stance::Open, false);
    let caller = caller(Newcomer::Careful);
    placer.from_line = 100;
    let mut visit = Visit::default();
    let refusals = (0..100).filter(|&n| visit.refuses(&mut placer, plan, caller, now + STEP * n));
    assert_eq!((refusals.count(), placer.moved), (10, 1));
}

#[test]
fn a_fleet_is_hurried_away_only_so_fast_and_each_client_only_so_often() {
    let (plan, mut placer, now) = plan(Stance::CutOff, false);
    let mut visit = Visit::default();
    let prompt = (0..100).filter(|_| visit.hurries(&mut placer, plan, now));
    assert_eq!(prompt.count(), FEW as usize);
    for second in 1..4 {
        let now = now + PATIENCE * second;
        placer.step(now, Reading::default(), &Outlook::default(), true);
        let left = (0..10_000).filter(|_| Visit::default().hurries(&mut placer, plan, now));
        assert_eq!(left.count(), LEAST_INTAKE as usize);
    }
    placer.moves = 1.0;
    let later = now + REST;
    assert!(!visit.hurries(&mut placer, Plan::open(later), later));
    let since = later + STEP;
    assert!(visit.hurries(&mut placer, Plan { since, ..plan }, since));
}

#[test]
fn a_running_client_is_left_alone_unless_another_node_serves_or_its_renewal_is_stuck() {
    let ended = |stance, others_serve, awaits_renewal| {
        let (plan, mut placer, now) = plan(stance, others_serve);
        let client = Standing {
            is_starting: false,
            has_watches: true,
            has_session: true,
            awaits_renewal,
        };
        let mut visit = Visit::default();
        let ends = visit.sweep(&mut placer, plan, client, now);
        assert_eq!(
            visit.sweep(&mut placer, plan, client, now),
            Endings::default()
        );
        (
            ends.renewals,
            ends.watches,
            visit.ends_session(&mut placer, plan),
        )
    };
    assert_eq!(ended(Stance::CutOff, false, false), (false, false, false));
    assert_eq!(ended(Stance::CutOff, false, true), (true, true, false));
    assert_eq!(ended(Stance::CutOff, true, false), (true, true, false));
    assert_eq!(ended(Stance::Stopped, false, true), (false, false, false));
    assert_eq!(ended(Stance::Stopped, true, true), (false, true, true));
}
