//! How far an archive's dates may have leapt, even if every clock leapt alike.
//!
//! Each node tells for how long its wall clock has kept pace with its monotonic one. So much of the
//! wait since the last date has surely passed. The rest may be a leap, or a time when it was down.

use anyhow::Result;
use prost::Message;
use tidewater_wire::operatorpb::ReadLogResponse;

use crate::{Archive, Link, timeline::runs_backwards};

#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct Leaps {
    /// The last agreed time, since 1970, or 0 if there has been none.
    #[prost(uint64, tag = "1")]
    dated_seconds: u64,
    /// A running total of the time that no node saw pass, less the steps back.
    #[prost(sint64, tag = "2")]
    pub total_seconds: i64,
}

impl Leaps {
    /// As of a later reply.
    pub fn after(self, log: &ReadLogResponse) -> Self {
        let (then, now) = (self.dated_seconds, log.began_seconds);
        let seen = log.steady_seconds.unwrap_or(u64::MAX);
        let total = self.total_seconds;
        Self {
            dated_seconds: now,
            total_seconds: match then {
                0 => total,
                _ if runs_backwards(then, now) => total.saturating_sub_unsigned(then - now),
                _ => total.saturating_add_unsigned(now.saturating_sub(then).saturating_sub(seen)),
            },
        }
    }
}

impl Archive {
    /// As of the `last` link. If that is damaged or 0.4.0's, the count begins at the newest full
    /// backup that has a date.
    pub(crate) async fn leaps(&self, last: Option<Link>) -> Result<Leaps> {
        let mut leaps = last.unwrap_or_default().leaps;
        if leaps.dated_seconds == 0 {
            let all = self.full_backups().await?;
            let dated = all.iter().rev().find_map(|full| full.date());
            leaps.dated_seconds = dated.unwrap_or(0);
        }
        Ok(leaps)
    }
}
