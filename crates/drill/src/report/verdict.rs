//! What a run shows of the cluster.

use serde::Serialize;

use crate::check::Check;

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Passed,
    /// Every answer was right, but the run was no fair test.
    Inconclusive,
    Failed,
}

/// Why a run may have been no fair test.
#[derive(Clone, Default, Serialize)]
pub struct Doubts {
    /// What was not seen of a fault that was to be made from outside.
    pub missing_fault: Option<String>,
    /// What left the drill short of CPU.
    pub starvation: Option<String>,
}

impl Verdict {
    /// Starvation excuses only lateness. A run that passes in spite of it has passed.
    pub fn of(checks: &[Check], doubts: &Doubts) -> Self {
        let is_late = checks.iter().any(|check| check.late > 0);
        let is_wrong = checks.iter().any(|check| check.failed > check.late);
        if is_wrong || is_late && doubts.starvation.is_none() {
            Self::Failed
        } else if is_late || doubts.missing_fault.is_some() {
            Self::Inconclusive
        } else {
            Self::Passed
        }
    }

    /// 2 is for a mistake on the command line.
    pub fn exit_code(self) -> u8 {
        match self {
            Self::Passed => 0,
            Self::Failed => 1,
            Self::Inconclusive => 3,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_starvation_excuses_lateness_and_nothing_a_wrong_answer() {
        use Verdict::{Failed, Inconclusive, Passed};
        let right = || Check::new("right", "items").judging([None]);
        let wrong = || Check::new("wrong", "items").judging([Some(String::new())]);
        let late = || wrong().of_speed();
        let doubts = |missing: bool, starved: bool| Doubts {
            missing_fault: missing.then(String::new),
            starvation: starved.then(String::new),
        };
        let all = [(false, false), (false, true), (true, false), (true, true)];
        let verdicts = |checks: &[Check]| all.map(|(a, b)| Verdict::of(checks, &doubts(a, b)));
        assert_eq!(
            verdicts(&[right()]),
            [Passed, Passed, Inconclusive, Inconclusive]
        );
        assert_eq!(
            verdicts(&[late()]),
            [Failed, Inconclusive, Failed, Inconclusive]
        );
        assert_eq!(verdicts(&[late(), wrong()]), [Failed; 4]);
    }
}
