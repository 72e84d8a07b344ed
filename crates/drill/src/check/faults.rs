//! Whether a fault that was to be made from outside really happened. A cluster that nobody touched
//! passes every other check, and would seem to have come through a power cut.

use std::ops::Range;
use std::time::Duration;

use super::Election;
use crate::clock::Moment;
use crate::workload::{Fault, Workload};

/// A node is asked for its status ten times a second.
const SILENCE: Duration = Duration::from_millis(500);
/// `longer-path` adds 25 ms to each round trip between nodes.
const LONGER_BY: Duration = Duration::from_millis(12);
/// A commit of `slow-commits` takes twice this.
const SLOW_COMMIT: Duration = Duration::from_millis(65);

/// What the coordinator saw of one endpoint.
#[derive(Clone, Default)]
pub struct NodeLife {
    /// When it answered, in order.
    pub answers: Vec<Moment>,
    pub last_led: Option<Moment>,
    /// Whether its process had another start time after the workload than before, if both are known.
    pub restarted: Option<bool>,
}

pub struct Sightings<'a> {
    pub nodes: &'a [NodeLife],
    pub elections: &'a [Election],
    /// From due to acknowledged.
    pub puts: &'a [Range<Moment>],
    /// From the earliest time for the fault until the end of the workload.
    pub during: Range<Moment>,
}

impl Sightings<'_> {
    /// Says what is missing of the fault that the workload is named for.
    pub fn missing_fault(&self, workload: Workload) -> Option<String> {
        let has_led = |&node: &usize| self.nodes[node].last_led >= Some(self.during.start);
        let others = || (0..self.nodes.len()).filter(|node| !has_led(node));
        let spare = (self.nodes.len().saturating_sub(1) / 2).clamp(1, 2);
        let too_few = |count: usize, state: &str| {
            (count < spare).then(|| format!("{count} of the nodes were {state}, not {spare}"))
        };
        match workload.fault() {
            Some(Fault::KillAll) => self.missing_blackout().or(self.missing_election()),
            Some(Fault::KillLeader | Fault::PauseLeader) => {
                let has_failed = |node: usize| {
                    self.nodes[node].restarted == Some(true) || self.was_silent_alone(node)
                };
                let unharmed = (!(0..self.nodes.len()).filter(has_led).any(has_failed))
                    .then(|| "no leader among the endpoints stopped".into());
                self.missing_election().or(unharmed)
            }
            Some(Fault::DelayLeader | Fault::StutterLeader | Fault::CutTrafficToLeader) => {
                self.missing_election()
            }
            Some(Fault::PauseFollowers) => {
                let silent = others().filter(|&node| self.was_silent_alone(node));
                too_few(silent.count(), "silent")
            }
            Some(Fault::LengthenPaths) => {
                let before = self.quick_put(Moment(0)..self.during.start);
                let after = self.quick_put(self.during.clone());
                (after < before + LONGER_BY)
                    .then(|| format!("a quick put took {before:.0?} before and {after:.0?} after"))
            }
            None if workload == Workload::SlowCommits => {
                let took = self.quick_put(self.during.clone());
                (took < SLOW_COMMIT).then(|| format!("a quick put took only {took:.0?}"))
            }
            None if workload == Workload::TwoDown => {
                let down = others().filter(|&node| self.answers(node, &self.during) == 0);
                too_few(down.count(), "down throughout")
            }
            None => None,
        }
    }

    fn missing_election(&self) -> Option<String> {
        let is_during = |election: &Election| self.during.contains(&election.at);
        (!self.elections.iter().any(is_during)).then(|| "no new term began".into())
    }

    /// A machine may stay dark. Nodes that restart one after another have had no blackout.
    fn missing_blackout(&self) -> Option<String> {
        let longest_silence = |node| {
            (self.silences(node).into_iter()).max_by_key(|silence| silence.end - silence.start)
        };
        let mut together = self.during.clone();
        for (node, life) in self.nodes.iter().enumerate() {
            let silence = longest_silence(node).expect("the whole time is divided");
            let stayed_dark =
                silence.end == self.during.end && silence.end - silence.start > SILENCE;
            match life.restarted {
                Some(false) => return Some(format!("endpoint {} did not restart", node + 1)),
                None if !stayed_dark => {
                    return Some(format!(
                        "endpoint {} gave no process_start_time_seconds in /metrics",
                        node + 1
                    ));
                }
                _ => together = together.start.max(silence.start)..together.end.min(silence.end),
            }
        }
        together
            .is_empty()
            .then(|| "the nodes were never all down at once".into())
    }

    /// If all seem silent together, it may be the drill that stood still.
    fn was_silent_alone(&self, node: usize) -> bool {
        self.silences(node).iter().any(|silence| {
            silence.end - silence.start >= SILENCE
                && (0..self.nodes.len()).any(|other| self.answers(other, silence) >= 3)
        })
    }

    /// The times between one answer and the next.
    fn silences(&self, node: usize) -> Vec<Range<Moment>> {
        let answers = self.nodes[node].answers.iter().copied();
        let mut edges = vec![self.during.start];
        edges.extend(answers.filter(|at| self.during.contains(at)));
        edges.push(self.during.end);
        edges.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    fn answers(&self, node: usize, within: &Range<Moment>) -> usize {
        let answers = self.nodes[node].answers.iter();
        answers.filter(|at| within.contains(at)).count()
    }

    /// The time that a quarter of the puts beat. Load slows the others, but a path slows all.
    fn quick_put(&self, due: Range<Moment>) -> Duration {
        let puts = self.puts.iter().filter(|put| due.contains(&put.start));
        let mut took: Vec<_> = puts.map(|put| put.end - put.start).collect();
        took.sort_unstable();
        took.get(took.len() / 4).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(tenths: u64) -> Moment {
        Moment(tenths * 100_000)
    }

    /// A node that answers for 10 s, except in those tenths of a second.
    fn node(silent: Range<u64>, restarted: Option<bool>) -> NodeLife {
        let answers = (0..100).filter(|tenth| !silent.contains(tenth));
        NodeLife {
            answers: answers.map(at).collect(),
            last_led: None,
            restarted,
        }
    }

    fn well() -> NodeLife {
        node(0..0, Some(false))
    }

    /// The first node leads, and the fault is due after 2 s. From then on a put takes `put_ms`.
    fn missing(workload: Workload, nodes: &[NodeLife], elected: bool, put_ms: u64) -> String {
        let election = [Election {
            term: 2,
            at: at(50),
        }];
        let put = |tenth| {
            let took = Duration::from_millis(if tenth < 20 { 40 } else { put_ms });
            at(tenth)..at(tenth) + took
        };
        let mut nodes = nodes.to_vec();
        nodes[0].last_led = Some(at(29));
        let sightings = Sightings {
            nodes: &nodes,
            elections: &election[..usize::from(elected)],
            puts: &Vec::from_iter((0..100).map(put)),
            during: at(20)..at(100),
        };
        sightings.missing_fault(workload).unwrap_or_default()
    }

    #[test]
    fn a_blackout_restarts_all_nodes_at_once_and_may_leave_one_dark() {
        let blackout = |nodes: &[NodeLife]| missing(Workload::PowerCut, nodes, true, 40);
        let back = |silent| node(silent, Some(true));
        assert_eq!(blackout(&[back(30..50), back(31..48)]), "");
        assert_eq!(blackout(&[back(30..50), node(30..100, None)]), "");
        assert!(blackout(&[back(30..50), node(30..50, Some(false))]).contains("2 did not restart"));
        assert!(blackout(&[back(30..50), node(30..50, None)]).contains("gave no"));
        assert!(blackout(&[back(30..40), back(50..60)]).contains("never all down"));
    }

    #[test]
    fn a_failover_needs_a_new_term_and_a_leader_that_stopped() {
        let failover =
            |nodes: &[NodeLife], elected| missing(Workload::Failover, nodes, elected, 40);
        let stopped = || node(30..60, Some(false));
        assert_eq!(failover(&[stopped(), well(), well()], true), "");
        assert_eq!(
            failover(&[node(0..0, Some(true)), well(), well()], true),
            ""
        );
        assert!(failover(&[stopped(), well(), well()], false).contains("no new term"));
        assert!(failover(&[well(), stopped(), well()], true).contains("no leader"));
        assert!(failover(&[stopped(), stopped(), stopped()], true).contains("no leader"));
    }

    #[test]
    fn two_of_five_must_be_silent_or_down() {
        let five = |second: Range<u64>| {
            [
                well(),
                well(),
                well(),
                node(0..100, None),
                node(second, None),
            ]
        };
        assert_eq!(missing(Workload::TwoSilent, &five(30..60), false, 40), "");
        assert_ne!(missing(Workload::TwoSilent, &five(0..0), false, 40), "");
        assert_eq!(missing(Workload::TwoDown, &five(0..100), false, 40), "");
        assert_ne!(missing(Workload::TwoDown, &five(30..60), false, 40), "");
    }

    #[test]
    fn a_slower_path_shows_in_the_quick_puts() {
        for (workload, with, without) in [
            (Workload::LongerPath, 65, 45),
            (Workload::SlowCommits, 130, 40),
        ] {
            assert_eq!(missing(workload, &[well()], false, with), "");
            assert_ne!(missing(workload, &[well()], false, without), "");
        }
    }
}
