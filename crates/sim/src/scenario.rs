//! Scenarios steer a run towards something that a random run seldom reaches.
//!
//! Any change to the code changes what each seed does, so a test must not count on one seed in
//! hundreds. A scenario fixes the cluster's layout and the kinds of fault, and leaves victims and
//! timing to the seed. Its goal is then reached by a good share of any seeds.

use crate::nemesis::Fault::{self, *};
use crate::world::Layout;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// The seed picks the layout and the faults.
    #[default]
    Random,
    /// Leaders are paused, and wake after they have been replaced.
    DeposedLeaders,
    /// A follower that helped to commit is silently rolled back.
    Rollbacks,
    /// A second process runs for one member.
    Twins,
    /// Most members start on bare mount points.
    LateVolumes,
    /// A member starts on the folders of another cluster.
    ForeignVolumes,
    /// Most members lose their checkpoints.
    LostCheckpoints,
    /// Checkpoints and their values are damaged.
    DamagedCheckpoints,
    /// Every log is damaged, each in a different entry.
    DamagedLogs,
    /// The power fails in the middle of disk work.
    PowerFailures,
    /// Disks stall, fill up and fail to sync.
    FailingDisks,
    /// The cluster abandons writes that one node still holds.
    AbandonedHistory,
}

/// What a scenario fixes.
pub(crate) struct Steering {
    pub layout: Layout,
    pub faults: &'static [Fault],
    /// Whether any number of members may lose data.
    pub reckless: bool,
}

impl Scenario {
    /// `None` for [`Scenario::Random`].
    pub(crate) fn steering(self) -> Option<Steering> {
        let (founders, faults): (_, &[Fault]) = match self {
            Self::Random => return None,
            Self::DeposedLeaders => (3, &[Depose, Isolate]),
            Self::Rollbacks => (3, &[RollBackAWitness]),
            Self::Twins => (3, &[Twin]),
            Self::LateVolumes => (3, &[AllVolumesLate, Isolate]),
            Self::ForeignVolumes => (3, &[ForeignVolume]),
            Self::LostCheckpoints => (3, &[AllCheckpointsLost]),
            Self::DamagedCheckpoints => (5, &[LoseCheckpoints, LoseValues]),
            Self::DamagedLogs => (5, &[AllLogsRot]),
            Self::PowerFailures => (3, &[Ambush, Ambush, Blackout]),
            Self::FailingDisks => (3, &[StallDisk, FullDisk, FailSync]),
            Self::AbandonedHistory => (3, &[]),
        };
        Some(Steering {
            layout: Layout {
                founders,
                restored: 0,
                separate_logs: self == Self::ForeignVolumes,
            },
            faults,
            reckless: matches!(self, Self::LateVolumes | Self::LostCheckpoints),
        })
    }
}
