//! Freezing etcd with its `CORRUPT` alarm.
//!
//! While one is raised, etcd applies no put, deletion, transaction, compaction, grant or revocation, and
//! so ends no lease. It still answers reads, watches and renewals. The alarm goes through etcd's log, so it
//! begins at one entry on every member, and outlasts a restart.
//!
//! An alarm names a member. Ours name none, but a mark and the cluster's count of stages. So `abandon`
//! lifts neither a real alarm nor that of a later cut-over.

use tidewater_wire::{
    Method,
    pb::{self, AlarmType, alarm_request::AlarmAction},
};

use super::{Etcd, of_etcd, refusal};
use crate::Error;

/// "move", in the upper half of a member's id.
const MARK: u64 = 0x6d6f_7665;

impl Etcd {
    pub(super) async fn fence(&self, switches: u64) -> Result<(), Error> {
        self.alarm(AlarmAction::Activate, switches).await.map(drop)
    }

    /// Lifts the fences that were raised before the count of stages reached `switches`.
    pub(super) async fn lift_fences_before(&self, switches: u64) -> Result<(), Error> {
        for fence in self.alarms().await?.into_iter().flatten() {
            if fence < switches {
                self.alarm(AlarmAction::Deactivate, fence).await?;
            }
        }
        Ok(())
    }

    /// Fails if etcd has found itself corrupt.
    pub(super) async fn is_fenced(&self) -> Result<bool, Error> {
        match self.alarms().await? {
            alarms if alarms.contains(&None) => Err(refusal(
                "etcd has a CORRUPT alarm of its own, so its members may differ: repair it first",
            )),
            alarms => Ok(!alarms.is_empty()),
        }
    }

    /// For each `CORRUPT` alarm, its count if it is a fence.
    async fn alarms(&self) -> Result<Vec<Option<u64>>, Error> {
        let alarms = self.alarm(AlarmAction::Get, 0).await?.alarms.into_iter();
        let ids = alarms
            .filter(|it| it.alarm() == AlarmType::Corrupt)
            .map(|it| it.member_id);
        Ok(ids
            .map(|id| (id >> 32 == MARK).then_some(id ^ (MARK << 32)))
            .collect())
    }

    async fn alarm(&self, action: AlarmAction, switches: u64) -> Result<pb::AlarmResponse, Error> {
        let request = pb::AlarmRequest {
            action: action.into(),
            member_id: MARK << 32 | switches,
            alarm: AlarmType::Corrupt.into(),
        };
        let asking = self.client.write_repeatably(Method::Alarm, &request);
        asking.await.map_err(of_etcd)
    }
}
