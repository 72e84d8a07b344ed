//! Fails the read by which a candidate of etcd's `Election` would win after its key has gone.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_state::State;
use tidewater_storage::{HistoryError, Long, Page, Query};
use tidewater_wire::{KeyRange, Revision, Status, errors};

use crate::{call::Call, resources::read_workers::Length};

/// Fails unless history shows that `token`, which has no live key, made no candidate under `prefix`.
pub(super) async fn require_no_candidate(
    call: &Call,
    prefix: &Bytes,
    token: Revision,
) -> Result<(), Status> {
    let doubt = match changes_at(call, prefix, token).await? {
        Ok(page) if page.through >= token => {
            let has_candidate =
                |state: &State| (page.changes.iter()).any(|it| state.creates_candidate(it, prefix));
            return match call.backend().read(has_candidate).await {
                true => Err(errors::SESSION_EXPIRED),
                false => Ok(()),
            };
        }
        Ok(_) => errors::SESSION_EXPIRED,
        // Candidates often wait for longer than history is kept, so a lost revision must not pass.
        Err(error) => error.into(),
    };
    match call
        .backend()
        .read(|state| state.may_be_queue(prefix))
        .await
    {
        true => Err(doubt),
        false => Ok(()),
    }
}

/// The changes under `prefix` at `revision`. The page stops short of it if they are too many or too
/// long to read cheaply.
async fn changes_at(
    call: &Call,
    prefix: &Bytes,
    revision: Revision,
) -> Result<Result<Page, HistoryError>, Status> {
    let query = Query {
        range: KeyRange::prefix(prefix.clone()),
        after: revision.previous(),
        through: revision,
        max_bytes: usize::MAX,
        want_prev: false,
    };
    let history = Arc::clone(call.backend().history());
    let oldest = history.oldest();
    if revision < oldest {
        return Ok(Err(HistoryError::Compacted { oldest }));
    }
    if let Some(page) = history.read_recent(&query) {
        return Ok(Ok(page));
    }
    let _turn = call.connection.heavy_reads.acquire().await;
    let read = move || history.read_until(&query, Long::USUAL);
    call.server().workers.run(Length::Short, read).await
}
