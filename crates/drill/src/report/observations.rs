//! Turns what a fleet's run measured into figures, and holds them against the targets.

use std::ops::Range;
use std::time::Duration;

use super::meters::mean;
use super::starvation::SATURATED_CORE;
use super::targets::{
    ALL_READY, DELIVERY_P99, GLOBAL_KEY, GROWTH, LEADERS_BACK, LEADERSHIP_LAG, PUT_P99,
    READY_AFTER_SERVING, READY_P99, RENEWAL_P99, RESIDENT, SERVING, TIMED_OUT, WRITES_RESUME,
    targets,
};
use super::{Figure, Findings, Meters, PutLog, Report, SECOND, Second, StageTimes, Unit};
use crate::check::Check;
use crate::clock::Moment;
use crate::evidence::{InstanceEvidence, Measures, Stage};
use crate::fleet::{Fleet, Generation, Shape};
use crate::generator::CALL_TIMED_OUT;
use crate::latency::{Latencies, Series};
use crate::workload::{Fault, Workload};

/// A generator this late, or a saturated one, may have delayed what it measured.
const NOTABLE_LAG_MS: f64 = 10.0;
/// Past either of these, the machine was not the cluster's alone.
const NOTABLE_STEAL_PERCENT: f64 = 1.0;
const NOTABLE_WRITES_MIB: f64 = 256.0;

pub struct Observations<'a> {
    pub fleet: &'a Fleet,
    /// The blip, or the start of measuring.
    pub origin: Moment,
    pub end: Moment,
    pub fault_at: Option<Moment>,
    pub instances: Vec<InstanceEvidence>,
    pub measures: Measures,
    /// Each generator's cores, by the second.
    pub generator_cpu: Vec<Vec<f64>>,
    pub clock_error: Duration,
    pub puts: PutLog,
    pub meters: Meters,
    pub leader: Option<usize>,
    pub cold_cache: bool,
}

impl Observations<'_> {
    pub fn report(self, mut checks: Vec<Check>, mut findings: Findings) -> Report {
        let mut puts = Series::starting_at(self.origin);
        self.puts
            .times
            .iter()
            .for_each(|time| puts.record(time.start, time.end));
        let nodes = self.meters.nodes.iter().enumerate();
        let nodes: Vec<_> = nodes
            .map(|(node, meter)| meter.summary(self.leader == Some(node)))
            .collect();
        let timeline = self.timeline(&puts);

        let mut figures = self.drill_figures(&timeline, &mut findings.notes);
        if !nodes.is_empty() {
            figures.extend(self.host_figures(&mut findings.notes));
            let largest =
                |of: fn(&super::NodeUsage) -> f64| nodes.iter().map(of).fold(0.0, f64::max);
            figures.extend([
                Figure::new(
                    "CPU, all nodes",
                    nodes.iter().map(|node| node.mean_cores).sum::<f64>(),
                    Unit::Cores,
                ),
                Figure::new(
                    RESIDENT,
                    largest(|node| node.peak_resident_mib),
                    Unit::Mebibytes,
                ),
                Figure::new(
                    GROWTH,
                    largest(|node| node.resident_growth_mib),
                    Unit::Mebibytes,
                ),
            ]);
        }
        figures.extend(self.service_figures(&puts));
        if let Some(upkeep) = &findings.upkeep {
            figures.extend(self.upkeep_figures(upkeep, &puts));
        }
        for &(name, ended) in &findings.overloads_ended {
            figures.push(Figure::new(
                name,
                self.puts
                    .recovery(ended, self.end)
                    .map(|took| took.as_secs_f64()),
                Unit::Seconds,
            ));
        }
        if self.fleet.shape.workload.has_blip() {
            figures.extend(self.blip_figures());
        }
        let Shape {
            elections,
            global_rate,
            config_rate,
            ..
        } = self.fleet.shape;
        figures.retain(|figure| match figure.name.as_str() {
            LEADERSHIP_LAG | LEADERS_BACK => elections > 0,
            GLOBAL_KEY => global_rate > 0.0,
            DELIVERY_P99 => figure.value.is_some() || global_rate + config_rate > 0.0,
            _ => true,
        });
        let targets = targets(self.fleet.shape.workload, self.cold_cache);
        let aim = |figure: Figure| match targets.iter().find(|(name, _)| *name == figure.name) {
            Some(&(_, limit)) => figure.at_most(limit),
            None => figure,
        };
        figures.append(&mut findings.figures);
        findings.figures = figures.into_iter().map(aim).collect();

        let mut answered = Check::new("background puts were acknowledged", "puts");
        (answered.examined, answered.failed) = (
            self.puts.times.len() as u64 + self.puts.failed,
            self.puts.failed,
        );
        checks.push(answered.of_speed());
        findings.checks.splice(..0, checks);
        let stages = self.stages();
        let starts = self.measured().map(Into::into).collect();
        findings.failures.merge(self.measures.failures);
        Report {
            stages,
            nodes,
            timeline,
            starts,
            measured: self.origin..self.end,
            ..Report::new(self.fleet, findings)
        }
    }

    /// The fleet that is running at the end.
    fn measured(&self) -> impl Iterator<Item = &InstanceEvidence> {
        let generation = if self.fleet.shape.workload.has_blip() {
            Generation::Second
        } else {
            Generation::First
        };
        self.instances.iter().filter(move |instance| {
            instance.generation == generation && instance.stages[Stage::Started as usize].is_some()
        })
    }

    /// An instance that never got ready counts as late by the rest of the run.
    fn ready_at(&self, instance: &InstanceEvidence) -> Moment {
        instance.ready_at().unwrap_or(instance.alive_until)
    }

    /// When each service first had a leader from the measured fleet.
    fn first_wins(&self) -> Vec<Option<Moment>> {
        let mut first = vec![None; self.fleet.shape.services as usize];
        for instance in self.measured() {
            let first = &mut first[instance.service as usize];
            *first = instance
                .sessions
                .iter()
                .filter_map(|session| Some(session.win?.at))
                .chain(*first)
                .min();
        }
        first.truncate(self.fleet.shape.elections as usize);
        first
    }

    /// For each service, when its dead candidates' TTLs had run out and a live one was due. Those are the
    /// granted TTLs, so a node that lengthens them adds to the lag.
    fn legal_moments(&self) -> Vec<Moment> {
        let mut legal = vec![None; self.fleet.shape.services as usize];
        for instance in self.measured() {
            let legal = &mut legal[instance.service as usize];
            *legal = Some(legal.unwrap_or(instance.due).min(instance.due));
        }
        for instance in self.instances.iter().filter(|instance| instance.killed) {
            let legal = &mut legal[instance.service as usize];
            *legal = instance
                .sessions
                .last()
                .map(|session| session.renewed + self.fleet.shape.ttl)
                .max(*legal);
        }
        legal
            .into_iter()
            .take(self.fleet.shape.elections as usize)
            .map(|legal| legal.unwrap_or(self.origin))
            .collect()
    }

    fn blip_figures(&self) -> Vec<Figure> {
        let restart = self.origin + self.fleet.shape.outage;
        let ready: Latencies = self
            .measured()
            .map(|instance| self.ready_at(instance) - instance.due)
            .collect();
        let all_ready = self
            .measured()
            .map(InstanceEvidence::ready_at)
            .collect::<Option<Vec<_>>>()
            .and_then(|all| all.into_iter().max());
        let (legal, wins) = (
            self.legal_moments(),
            self.first_wins().into_iter().collect::<Option<Vec<_>>>(),
        );
        let all_legal = legal.iter().copied().fold(self.origin, Moment::max);
        let all_led = wins.iter().flatten().max();
        let worst = wins
            .iter()
            .flatten()
            .zip(&legal)
            .map(|(&won, &legal)| won - legal)
            .max();
        let mut figures = Vec::new();
        if self.fleet.shape.workload.fault() == Some(Fault::KillAll) {
            let back = all_led.map(|at| at.seconds_after(restart));
            figures.push(Figure::new(LEADERS_BACK, back, Unit::Seconds));
        }
        if self.fleet.shape.workload == Workload::LateStore {
            let outage = self.puts.longest_silence(self.origin, self.end);
            let after = all_ready
                .zip(outage)
                .map(|(at, outage)| at.seconds_after(outage.end));
            figures.push(Figure::new(READY_AFTER_SERVING, after, Unit::Seconds).headline());
        }
        if self.fleet.shape.go_endpoints.is_some() {
            let count = self.measures.failures.0.get(&*CALL_TIMED_OUT.message);
            figures.push(Figure::new(
                TIMED_OUT,
                *count.unwrap_or(&0) as f64,
                Unit::Count,
            ));
        }
        figures.extend([
            Figure::new("ready p50", ready.quantile_ms(0.5), Unit::Milliseconds),
            Figure::new("ready p90", ready.quantile_ms(0.9), Unit::Milliseconds),
            Figure::new("ready max", ready.quantile_ms(1.0), Unit::Milliseconds),
            Figure::new(
                "all leaderships legal at",
                all_legal.seconds_after(self.origin),
                Unit::Seconds,
            ),
            Figure::new(
                "leadership lag, worst service",
                worst.map(|lag| lag.as_secs_f64()),
                Unit::Seconds,
            ),
            Figure::new(
                ALL_READY,
                all_ready.map(|at| at.seconds_after(restart)),
                Unit::Seconds,
            )
            .headline(),
            Figure::new(
                LEADERSHIP_LAG,
                all_led.map(|at| at.seconds_after(all_legal)),
                Unit::Seconds,
            )
            .headline(),
            Figure::new(READY_P99, ready.p99_ms(), Unit::Milliseconds).headline(),
        ]);
        figures
    }

    fn host_figures(&self, notes: &mut Vec<String>) -> [Figure; 2] {
        let Meters { host, nodes, .. } = &self.meters;
        let steal = mean(
            &host
                .iter()
                .map(|second| second.steal_percent)
                .collect::<Vec<_>>(),
        );
        let by_all: f64 = host.iter().map(|second| second.disk_written_mib).sum();
        let by_others = (by_all - nodes.iter().map(|node| node.written_mib).sum::<f64>()).max(0.0);
        if steal > NOTABLE_STEAL_PERCENT || by_others > NOTABLE_WRITES_MIB.max(by_all / 2.0) {
            notes.push(format!(
                "The run was disturbed: the host took {steal:.1}% of the CPU, and {by_others:.0} MiB went to the disks that the nodes did not write."
            ));
        }
        [
            Figure::new("steal", steal, Unit::Percent),
            Figure::new("other disk writes", by_others, Unit::Mebibytes),
        ]
    }

    fn service_figures(&self, puts: &Series) -> Vec<Figure> {
        let (shape, measures) = (&self.fleet.shape, &self.measures);
        let (puts, delivery) = (puts.total(), measures.delivery.total());
        let global = measures
            .global_key
            .range(self.origin..)
            .map(|(&written, &seen)| seen - written)
            .max();
        let silence = self
            .puts
            .longest_silence(self.fault_at.unwrap_or(self.origin), self.end);
        // Renewals that were sent from just before a leader failed until a new one served.
        let election =
            silence
                .clone()
                .filter(|_| self.fault_at.is_some())
                .map_or(0..0, |silence| {
                    (silence.start - SECOND / 4 - self.origin).as_secs() as usize
                        ..(silence.end - self.origin).as_secs() as usize + 1
                });
        let mut figures = vec![
            Figure::new("put events delivered", delivery.count() as f64, Unit::Count),
            Figure::new(
                "lists",
                measures.list_bytes as f64 / f64::from(1 << 20),
                Unit::Mebibytes,
            ),
            Figure::new(
                RENEWAL_P99,
                measures.renewal.total_outside(election).p99_ms(),
                Unit::Milliseconds,
            ),
            Figure::new("put p50", puts.quantile_ms(0.5), Unit::Milliseconds),
            Figure::new(PUT_P99, puts.p99_ms(), Unit::Milliseconds),
            Figure::new(DELIVERY_P99, delivery.p99_ms(), Unit::Milliseconds),
            Figure::new(
                GLOBAL_KEY,
                global.map(|took| took.as_secs_f64() * 1e3),
                Unit::Milliseconds,
            ),
        ];
        // After a silent blip, the dead fleet's connections are open too.
        if shape.workload != Workload::BlipSilent {
            let each = |name, count: u64| {
                Figure::new(name, count as f64 / f64::from(shape.instances), Unit::Count)
            };
            figures.extend([
                each("writes to an instance", measures.traffic.data_packets_in),
                each("packets to and from an instance", measures.traffic.packets),
                each("bytes to an instance", measures.traffic.bytes_in),
            ]);
        }
        figures.push(match (shape.workload.fault(), self.fault_at) {
            (Some(Fault::KillAll), _) => Figure::new(
                SERVING,
                silence.map(|silence| silence.end.seconds_after(self.origin + shape.outage)),
                Unit::Seconds,
            ),
            (_, fault_at) => {
                let name = if fault_at.is_some() {
                    WRITES_RESUME
                } else {
                    "longest pause in writes"
                };
                Figure::new(
                    name,
                    silence.map(|silence| (silence.end - silence.start).as_secs_f64()),
                    Unit::Seconds,
                )
            }
        });
        figures
    }

    /// Sets the seconds that a backup or the restarts touched beside the others.
    fn upkeep_figures(&self, upkeep: &Range<Moment>, puts: &Series) -> Vec<Figure> {
        let second = |at: Moment| (at - self.origin).as_secs() as usize;
        let touched = second(upkeep.start)..second(upkeep.end) + 1;
        let compare = |(name, series): (&str, &Series)| {
            let (alone, meanwhile) = (
                series.total_outside(touched.clone()),
                series.total_within(touched.clone()),
            );
            [
                Figure::new(
                    format!("{name}, left alone"),
                    alone.p99_ms(),
                    Unit::Milliseconds,
                ),
                Figure::new(
                    format!("{name}, meanwhile"),
                    meanwhile.p99_ms(),
                    Unit::Milliseconds,
                ),
            ]
        };
        [
            (RENEWAL_P99, &self.measures.renewal),
            (DELIVERY_P99, &self.measures.delivery),
            (PUT_P99, puts),
        ]
        .into_iter()
        .flat_map(compare)
        .map(Figure::headline)
        .collect()
    }

    fn drill_figures(&self, timeline: &[Second], notes: &mut Vec<String>) -> Vec<Figure> {
        let busiest = self
            .generator_cpu
            .iter()
            .flatten()
            .copied()
            .reduce(f64::max)
            // If the workload never began, it is the first fleet's start that needs explaining.
            .unwrap_or(self.measures.pace.busiest);
        let lag = (self.measures.lag.total().p99_ms())
            .or(self.measures.pace.lag.p99_ms())
            .unwrap_or(0.0)
            .max(self.puts.lag.p99_ms().unwrap_or(0.0));
        if busiest >= SATURATED_CORE || lag >= NOTABLE_LAG_MS {
            notes.push(format!(
                "The generator may have been the bottleneck: its busiest second used {:.0}% of a core, and its timers were {lag:.0} ms late at p99. Such delay is counted against the cluster.",
                100.0 * busiest
            ));
        }
        let cores: Vec<_> = timeline
            .iter()
            .take(self.meters.coordinator.cores.len())
            .map(|second| second.drill_cores)
            .collect();
        vec![
            Figure::new("CPU, the drill", mean(&cores), Unit::Cores),
            Figure::new("busiest generator", 100.0 * busiest, Unit::Percent),
            Figure::new("generator lag p99", lag, Unit::Milliseconds),
            Figure::new(
                "clock error, at most",
                self.clock_error.as_secs_f64() * 1e3,
                Unit::Milliseconds,
            ),
        ]
    }

    fn stages(&self) -> Vec<StageTimes> {
        let sequence = Stage::sequence(self.fleet.shape.start);
        let stage = |(stage, name): (usize, &'static str)| {
            let took = |instance: &InstanceEvidence| {
                let began = stage.checked_sub(1).map_or(Some(instance.due), |previous| {
                    instance.stages[sequence[previous].0 as usize]
                });
                Some(instance.stages[sequence[stage].0 as usize]? - began?)
            };
            let times: Latencies = self.measured().filter_map(took).collect();
            StageTimes {
                name,
                p50_ms: times.quantile_ms(0.5),
                p90_ms: times.quantile_ms(0.9),
                p99_ms: times.p99_ms(),
                max_ms: times.quantile_ms(1.0),
            }
        };
        sequence
            .iter()
            .map(|&(_, name)| name)
            .enumerate()
            .map(stage)
            .collect()
    }

    fn timeline(&self, puts: &Series) -> Vec<Second> {
        let mut ready = Series::starting_at(self.origin);
        self.measured()
            .for_each(|instance| ready.record(instance.due, self.ready_at(instance)));
        let wins = self.first_wins();
        let second = |second: usize| {
            let end = self.origin + SECOND * (second as u32 + 1);
            let p99 = |series: &Series| series.second(second)?.p99_ms();
            let cores = |cores: &Vec<f64>| cores.get(second).copied().unwrap_or(0.0);
            let host = self.meters.host.get(second).copied().unwrap_or_default();
            Second {
                second,
                steal_percent: host.steal_percent,
                disk_written_mib: host.disk_written_mib,
                due: self
                    .measured()
                    .filter(|instance| instance.due < end)
                    .count(),
                ready: self
                    .measured()
                    .filter_map(InstanceEvidence::ready_at)
                    .filter(|&at| at < end)
                    .count(),
                leaderships: wins.iter().flatten().filter(|&&at| at < end).count(),
                events: self
                    .measures
                    .delivery
                    .second(second)
                    .map_or(0, Latencies::count),
                ready_p99_ms: p99(&ready),
                put_p99_ms: p99(puts),
                delivery_p99_ms: p99(&self.measures.delivery),
                renewal_p99_ms: p99(&self.measures.renewal),
                generator_lag_p99_ms: p99(&self.measures.lag),
                node_cores: self
                    .meters
                    .nodes
                    .iter()
                    .map(|node| cores(&node.cores))
                    .collect(),
                drill_cores: self
                    .generator_cpu
                    .iter()
                    .chain([&self.meters.coordinator.cores])
                    .map(cores)
                    .sum(),
            }
        };
        (0..=(self.end - self.origin).as_secs() as usize)
            .map(second)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::evidence::{Session, Win};

    fn at_ms(ms: u64) -> Moment {
        Moment(ms * 1000)
    }

    fn instance(
        generation: Generation,
        service: u32,
        due_ms: u64,
        safe_ms: u64,
        won_ms: u64,
    ) -> InstanceEvidence {
        let mut instance = InstanceEvidence::new(generation, 0, service, at_ms(due_ms));
        instance.killed = generation == Generation::First;
        instance.stages.fill(Some(at_ms(due_ms + 10)));
        let win = Some(Win {
            at: at_ms(won_ms),
            token: 1,
            revision: None,
        });
        instance.sessions.push(Session {
            lease: 1,
            // The TTL is 5 s, and its last renewal was lengthened.
            renewed: at_ms(safe_ms.saturating_sub(5000)),
            safe_until: at_ms(safe_ms + 10_000),
            told_gone: None,
            gave_up: None,
            win,
            cut_campaigns: Vec::new(),
        });
        instance
    }

    #[test]
    fn lag_counts_from_the_later_of_the_last_ttl_and_the_first_live_candidate() {
        let puts = PutLog {
            times: [1000, 6000, 7250, 8000]
                .map(|ms| at_ms(ms - 5)..at_ms(ms))
                .into(),
            ..PutLog::default()
        };
        let observations = Observations {
            cold_cache: false,
            fleet: &crate::fleet::tests::fleet("failover --instances 2 --services 2 --ttl 5"),
            origin: at_ms(0),
            end: at_ms(8500),
            fault_at: Some(at_ms(6001)),
            instances: vec![
                instance(Generation::First, 0, 0, 6000, 0),
                instance(Generation::First, 1, 0, 7000, 0),
                instance(Generation::Second, 0, 1000, 0, 7500),
                instance(Generation::Second, 1, 8000, 0, 8250),
            ],
            measures: Measures::default(),
            generator_cpu: vec![vec![0.95]],
            clock_error: Duration::ZERO,
            puts,
            meters: Meters::default(),
            leader: None,
        };
        let report = observations.report(Vec::new(), Findings::default());
        let value = |name| {
            report
                .figures
                .iter()
                .find(|figure| figure.name == name)
                .unwrap()
                .value
        };
        assert_eq!(value(LEADERSHIP_LAG), Some(0.25));
        assert_eq!(value("leadership lag, worst service"), Some(1.5));
        assert_eq!(value(ALL_READY), Some(8.01));
        assert_eq!(value(WRITES_RESUME), Some(1.25));
        assert!(report.notes[0].contains("bottleneck"));
    }
}
