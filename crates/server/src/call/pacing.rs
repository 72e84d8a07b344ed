//! Holding a write back for its tenant's limits.

use std::time::Duration;

use futures_util::{FutureExt, future::LocalBoxFuture};
use tidewater_flow::rate::LONGEST_WAIT;
use tidewater_state::{Caller, Op};
use tidewater_wire::Status;

use super::Call;
use crate::front::connection::request_body::SHORT_REQUEST;

impl Call {
    /// What `op` must wait for before it is proposed, if anything. Check its caller's rights first,
    /// so that a stranger cannot use up a prefix's rate.
    ///
    /// The wait is on a timer of its own, outside the shard's queue and the node's write credit.
    pub(super) fn pace(
        &self,
        caller: &Caller,
        op: &Op,
    ) -> Result<Option<LocalBoxFuture<'_, ()>>, Status> {
        if self.backend().auth().limits().is_empty() {
            return Ok(None);
        }
        // An upload that waited would keep its grant of memory from other clients.
        let patience = match op.encoded_len() > SHORT_REQUEST {
            true => Duration::ZERO,
            false => LONGEST_WAIT,
        };
        let wait = (self.server().tenants).pace(self.backend(), caller, op, patience)?;
        let turn = async move {
            // Nor may a client that is held back keep its place among those that are starting.
            let is_counted = !self.method.waits_in_line();
            let _quiet = is_counted.then(|| self.connection.start.discount_unary_call());
            tokio::time::sleep(wait).await;
        };
        Ok((!wait.is_zero()).then(|| turn.boxed_local()))
    }

    /// Counts a write that apply refused, if that was for a limit.
    pub fn note_refusal(&self, status: &Status) {
        if status.is_over_a_limit() {
            self.server().tenants.note_refusal(self.backend(), status);
        }
    }
}
