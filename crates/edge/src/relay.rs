//! The calls that an edge passes on whole, and its own answer to Status.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use futures_util::stream::BoxStream;
use tidewater_host::uptime;
use tidewater_node::FORMAT;
use tidewater_server::backend::{Backend, Pending, Relay, RelayedGrant};
use tidewater_state::Caller;
use tidewater_wire::{Code, Method, Status, errors, pb};
use tokio::time::sleep;

use crate::{
    BEAT,
    backend::Edge,
    call::{Call, call},
};

/// A waiting candidate whose source has failed tries this long to join again.
const RESUME_WITHIN: Duration = Duration::from_secs(7);

impl Relay for Edge {
    fn status(&self) -> pb::StatusResponse {
        let (shared, health) = (&self.0, *self.0.health.borrow());
        let ((keys, bytes), revision) = (shared.mirror.size(), self.history().head());
        let applied = shared.standing.lock().applied;
        let state = self.state();
        let alarms = state.alarms().iter().map(|it| {
            format!(
                "memberID:{} alarm:{}",
                it.member_id,
                it.alarm().as_str_name()
            )
        });
        let problems = [
            (!health.has_leader).then(|| errors::NO_LEADER.message.into_owned()),
            (!health.serving)
                .then(|| "tidewater: this edge has no source that confirms its reads".into()),
        ];
        pb::StatusResponse {
            header: Some(self.header(revision)),
            // `etcdctl endpoint status` divides by the size.
            db_size: bytes.max(1) as i64,
            db_size_in_use: bytes.max(1) as i64,
            db_size_quota: shared.key_bytes() as i64,
            leader: health.leader.unwrap_or_default().0,
            raft_term: shared.term.load(Relaxed),
            raft_index: applied,
            raft_applied_index: applied,
            errors: problems.into_iter().flatten().chain(alarms).collect(),
            downgrade_info: Some(pb::DowngradeInfo::default()),
            node: Some(pb::NodeStatus {
                name: shared.config.node.name.clone(),
                site: shared.config.node.site.clone(),
                is_replica: true,
                is_edge: true,
                source: shared.source.lock().clone(),
                keys,
                oldest_revision: self.history().oldest().0,
                grants_held_seconds: state.grants_held().as_secs_f64().ceil() as u64,
                read_only: state.is_read_only(),
                version: env!("CARGO_PKG_VERSION").into(),
                format: FORMAT.into(),
                ..Default::default()
            }),
            ..Default::default()
        }
    }

    /// One that waits takes whatever permits there are meanwhile.
    fn lacks_room(&self) -> bool {
        self.0.reply_room.available_permits() == 0
    }

    fn relay(
        &self,
        method: Method,
        caller: Caller,
        request: Bytes,
    ) -> BoxStream<'static, Result<Bytes, Status>> {
        call(&self.0, method, &caller, request)
    }

    fn contend(
        &self,
        method: Method,
        caller: Caller,
        request: Bytes,
        may_resume: bool,
    ) -> Pending<'_, RelayedGrant> {
        Box::pin(async move {
            let (mut token, mut give_up_at) = (0, Duration::ZERO);
            loop {
                let mut call = Call::start(&self.0, method, &caller, request.clone(), token);
                let status = match call.next().await {
                    Ok(Some(reply)) => return Ok(call.into_grant(reply)),
                    Ok(None) => errors::TIMED_OUT,
                    Err(status) => status,
                };
                if let Some(joined) = call.token.filter(|_| may_resume) {
                    (token, give_up_at) = (joined, uptime() + RESUME_WITHIN);
                }
                drop(call);
                if token == 0 || status.code != Code::Unavailable {
                    return Err(status);
                }
                if uptime() >= give_up_at {
                    return Err(errors::TIMED_OUT);
                }
                sleep(BEAT).await;
            }
        })
    }
}
