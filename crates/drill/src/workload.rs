//! The workloads, and what sets each apart.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Every connection drops, and a fleet with new ids starts over 30 s
    Blip,
    /// A blip in which the dead hosts send no reset and answer nothing
    BlipSilent,
    /// A blip with mutual TLS
    BlipSecure,
    /// A blip with a password login for every connection and stream
    BlipPassword,
    /// A blip in which all start within 1 s
    Burst,
    /// A blip with the leader, and a fifth of any replicas or edges, killed at its peak
    Failover,
    /// A blip with the leader paused at its peak
    FailoverPause,
    /// A blip on a bare majority of the voters
    TwoDown,
    /// A blip in which the nodes go down with the fleet
    Blackout,
    /// A blackout with mutual TLS, cold caches and ordinary disks
    PowerCut,
    /// A blackout after which the whole fleet is waiting before the nodes start
    LateStore,
    /// A blip in which one follower has a tenth of its CPU
    SlowNode,
    /// A blip at whose peak everything that the leader sends its peers becomes 850 ms late
    BadLink,
    /// A blip from whose peak on the leader runs for 100 ms in every 900
    StutteringLeader,
    /// A blip at whose start every round trip between nodes grows from 40 ms to 65
    LongerPath,
    /// A blip from whose peak on the leader hears no peer, though they still hear it
    OneWayCut,
    /// A blip at whose peak two followers of five voters, or one of three, are paused
    TwoSilent,
    /// A blip in which a commit takes 130 ms
    SlowCommits,
    /// A blip in which a tenth of the fleet and 50 watchers of all data stop reading for a minute
    SlowWatchers,
    /// A blip of 400,000 instances
    Tenfold,
    /// The fleet runs, through compactions
    Steady,
    /// Under a running fleet, a backup is saved from the leader
    Backup,
    /// Under a running fleet, every node in turn gets SIGTERM and starts again
    RollingRestart,
    /// Under a running fleet, a follower loses its disk, and clients then resume old watches on it
    Rebuild,
    /// All renew in the same instant every 500 ms, and the leader is killed
    RenewalStorm,
    /// Under a running fleet, clients resume watches from hours back while history is compacted
    CatchUp,
    /// Under a running fleet, three times the puts that the cluster can serve
    Overload,
    /// Puts, gets, transactions and lock hand-overs with 1 and 1,000 clients
    Raw,
}

/// What happens to the cluster during a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    KillLeader,
    PauseLeader,
    DelayLeader,
    StutterLeader,
    CutTrafficToLeader,
    PauseFollowers,
    LengthenPaths,
    KillAll,
}

impl Fault {
    /// Whether the cluster may elect another leader because of it.
    pub fn excuses_election(self) -> bool {
        !matches!(self, Self::PauseFollowers | Self::LengthenPaths)
    }

    /// Whether the leader keeps running, but so badly that it should be replaced.
    pub fn impairs_leader(self) -> bool {
        matches!(
            self,
            Self::DelayLeader | Self::StutterLeader | Self::CutTrafficToLeader
        )
    }

    /// Whether the other voters must be a majority without those that it hits.
    pub fn hits_minority(self) -> bool {
        !matches!(self, Self::KillAll | Self::LengthenPaths)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Security {
    Plain,
    MutualTls,
    Password,
}

impl Workload {
    /// Whether the fleet dies and a new one starts.
    pub fn has_blip(self) -> bool {
        !matches!(
            self,
            Self::Steady
                | Self::Backup
                | Self::RollingRestart
                | Self::Rebuild
                | Self::RenewalStorm
                | Self::CatchUp
                | Self::Overload
                | Self::Raw
        )
    }

    pub fn fault(self) -> Option<Fault> {
        match self {
            Self::Failover | Self::RenewalStorm => Some(Fault::KillLeader),
            Self::FailoverPause => Some(Fault::PauseLeader),
            Self::BadLink => Some(Fault::DelayLeader),
            Self::StutteringLeader => Some(Fault::StutterLeader),
            Self::LongerPath => Some(Fault::LengthenPaths),
            Self::OneWayCut => Some(Fault::CutTrafficToLeader),
            Self::TwoSilent => Some(Fault::PauseFollowers),
            Self::Blackout | Self::PowerCut | Self::LateStore => Some(Fault::KillAll),
            _ => None,
        }
    }

    pub fn security(self) -> Security {
        match self {
            Self::BlipSecure | Self::PowerCut | Self::LateStore => Security::MutualTls,
            Self::BlipPassword => Security::Password,
            _ => Security::Plain,
        }
    }

    /// Whether the nodes reach each other through a relay.
    pub fn delays_peers(self) -> bool {
        matches!(
            self,
            Self::BadLink | Self::SlowCommits | Self::LongerPath | Self::OneWayCut
        )
    }

    /// How long the nodes stay off, if they lose power.
    pub fn default_outage(self) -> Option<Duration> {
        Some(Duration::from_secs(match self {
            Self::Blackout => 1,
            Self::PowerCut => 2,
            Self::LateStore => 30,
            _ => return None,
        }))
    }

    /// How long the workload's defining condition lasts.
    pub fn default_duration(self) -> Duration {
        Duration::from_secs(match self {
            Self::Steady => 120,
            Self::RenewalStorm => 30,
            Self::CatchUp => 10,
            Self::Raw => 5,
            _ => 60,
        })
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            self.to_possible_value()
                .expect("no variant is skipped")
                .get_name(),
        )
    }
}
