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
    /// The same in a power cut, after which the other holders of its last writes boot late.
    LateBoots,
    /// A second process runs for one member.
    Twins,
    /// Most members start on bare mount points.
    LateVolumes,
    /// Any number of members are wiped or killed.
    Wipes,
    /// A member starts on the folders of another cluster.
    ForeignVolumes,
    /// The restore that founded the cluster is repeated on a member.
    RepeatedRestores,
    /// Most members lose their checkpoints.
    LostCheckpoints,
    /// The values of checkpoints are damaged.
    DamagedValues,
    /// Every log is damaged, each in a different entry.
    DamagedLogs,
    /// The power fails in the middle of disk work.
    PowerFailures,
    /// Members restart while the leader is away.
    LeaderlessRestarts,
    /// Disks stall, fill up and fail to sync.
    FailingDisks,
    /// Each node has a different small quota, and disks fill up.
    LittleSpace,
    /// Members are removed, promoted and moved while others are away or lack history.
    MemberChanges,
    /// Links lose their large packets.
    NarrowLinks,
    /// Many replicas find sources, while nodes are killed.
    ManyReplicas,
    /// No faults strike, and then the cluster abandons writes that one node still holds.
    AbandonedHistory,
    /// Most members return after a restored cluster has taken the others' addresses.
    LostSite,
    /// A backup is restored on one member while the cluster serves.
    Rehearsal,
    /// Most voters are lost under load, and operators take over while the survivors crash.
    Takeover,
    /// Uploaders of a continuous backup die and pause beside a faulty bucket. A takeover may follow.
    Uploaders,
    /// Rebooted voters hear of entries that only an unelectable follower holds.
    StrandedFollowers,
    /// Voters die, fall silent, stutter, are cut off one way or move away, and writes must soon go on.
    GrayFailures,
    /// The same faults overlap, while ports refuse connections for no reason.
    Suspicions,
    /// Crowds of sessions start and expire, so that apply shares the key tree among jobs.
    Crowds,
    /// Sessions share a read-write lock, a semaphore and partitions, through nodes that lag.
    Sharing,
    /// Voters and replicas are in sites, of which one should lead and keeps being cut off.
    Sites,
    /// In the end, a waiter never takes its turn, beside crowds and a fault that does not heal.
    DeadWaiters,
    /// Read-only mode comes and goes, while leaders change and nodes restart or start afresh.
    ReadOnly,
}

/// What a scenario fixes.
pub(crate) struct Steering {
    pub layout: Layout,
    pub faults: &'static [Fault],
    /// Whether any number of members may lose data.
    pub reckless: bool,
    /// How many series of faults run side by side. Each strikes about once a second.
    pub series: usize,
}

impl Scenario {
    /// `None` for [`Scenario::Random`].
    pub(crate) fn steering(self) -> Option<Steering> {
        let (founders, series, faults): (_, _, &[Fault]) = match self {
            Self::Random => return None,
            Self::DeposedLeaders => (3, 1, &[Depose, Isolate]),
            Self::Rollbacks => (3, 1, &[RollBackAWitness]),
            Self::LateBoots => (5, 1, &[LateBoots]),
            Self::Twins => (3, 1, &[Twin]),
            Self::LateVolumes => (3, 1, &[AllVolumesLate]),
            Self::Wipes => (3, 3, &[Wipe, Kill]),
            Self::ForeignVolumes => (3, 3, &[ForeignVolume]),
            Self::RepeatedRestores => (3, 1, &[RestoreAgain]),
            Self::LostCheckpoints => (2, 3, &[AllCheckpointsLost, Isolate]),
            Self::DamagedValues => (5, 2, &[LoseValues]),
            Self::DamagedLogs => (3, 2, &[AllLogsRot]),
            Self::PowerFailures => (3, 2, &[Ambush, Ambush, Blackout]),
            Self::LeaderlessRestarts => (5, 2, &[Depose, PowerLoss]),
            Self::FailingDisks => (3, 2, &[StallDisk, FullDisk, FailSync]),
            Self::LittleSpace => (3, 1, &[FullDisk, Kill, Isolate, ChangeMembership]),
            Self::MemberChanges => (3, 3, &[ChangeMembership, ChangeMembership, Isolate, Wipe]),
            Self::Crowds => (3, 1, &[Kill, Isolate, PowerLoss, Wipe]),
            Self::Sharing => (3, 1, &[Kill, Isolate, Depose, Stutter, PowerLoss]),
            Self::ReadOnly => (3, 1, &[Kill, Isolate, Depose, Blackout, Wipe]),
            Self::NarrowLinks => (3, 1, &[Narrow]),
            Self::ManyReplicas | Self::DeadWaiters => (3, 1, &[Kill]),
            Self::LostSite | Self::Rehearsal => (5, 1, &[Kill]),
            Self::Takeover => (5, 1, &[Kill, Isolate, PowerLoss, Depose]),
            Self::Uploaders => (5, 1, &[Kill, Isolate, PowerLoss]),
            Self::GrayFailures => (5, 0, &[]),
            Self::Suspicions => (
                5,
                2,
                &[Stutter, LongerPath, OneWay, SilenceTwo, FalseReset, Kill],
            ),
            Self::Sites => (
                5,
                2,
                &[
                    Kill, Wipe, Isolate, Depose, Stutter, LongerPath, OneWay, StallDisk, PowerLoss,
                ],
            ),
            Self::AbandonedHistory => (3, 0, &[]),
            Self::StrandedFollowers => (5, 1, &[StrandAFollower, StrandAFollower, RollBack, Chaos]),
        };
        Some(Steering {
            layout: Layout {
                founders,
                restored: founders * usize::from(self == Self::RepeatedRestores),
                separate_logs: matches!(self, Self::ForeignVolumes | Self::LateVolumes),
            },
            faults,
            reckless: matches!(
                self,
                Self::LateVolumes | Self::Wipes | Self::LostCheckpoints | Self::DamagedLogs
            ),
            series,
        })
    }
}
