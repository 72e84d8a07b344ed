//! When each instance finished each step of its start, as CSV.

use std::fmt::{self, Display, Formatter};

use super::Report;
use crate::clock::Moment;
use crate::evidence::{InstanceEvidence, Stage};

pub struct InstanceStart {
    endpoint: usize,
    due: Moment,
    stages: [Option<Moment>; Stage::COUNT],
}

impl From<&InstanceEvidence> for InstanceStart {
    fn from(instance: &InstanceEvidence) -> Self {
        Self {
            endpoint: instance.endpoint,
            due: instance.due,
            stages: instance.stages,
        }
    }
}

/// Times are microseconds since the Unix epoch. A step that was not finished has none.
pub struct Starts<'a>(pub &'a [Report]);

impl Display for Starts<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "workload,endpoint,due,started,connected,granted,registered,listed,watching,entered"
        )?;
        for report in self.0 {
            for start in &report.starts {
                let workload = report.fleet.workload;
                write!(f, "{workload},{},{}", start.endpoint, start.due.0)?;
                for stage in start.stages {
                    let micros = stage.map(|at| at.0.to_string());
                    write!(f, ",{}", micros.unwrap_or_default())?;
                }
                writeln!(f)?;
            }
        }
        Ok(())
    }
}
