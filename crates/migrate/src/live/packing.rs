//! Putting etcd's events into requests, each with whole revisions.

use prost::Message;
use tidewater_client::Error as ClientError;
use tidewater_wire::{
    Code, Method,
    mvccpb::{Event, KeyValue, event::EventType},
    operatorpb::{MovedChange, MovedChanges, move_step_request::Step},
    pb,
};

use super::{Move, Position, count_of, refusal};
use crate::Error;

/// A request is about this large, unless one revision is larger.
const REQUEST_BYTES: usize = 512 << 10;
/// What a change takes of a node's memory, beyond its own bytes.
const CHANGE_BYTES: usize = 32;
/// So few deletions are listed, and not asked about.
const FEW_KEYS: usize = 32;

fn size(changes: &[KeyValue]) -> usize {
    let sizes = changes.iter().map(|kv| kv.encoded_len() + CHANGE_BYTES);
    sizes.sum()
}

fn plain(kv: &KeyValue) -> MovedChange {
    MovedChange {
        kv: Some(kv.clone()),
        ..Default::default()
    }
}

impl Move<'_> {
    pub(super) async fn send_changes(
        &self,
        at: &Position,
        events: Vec<Event>,
    ) -> Result<(), Error> {
        let as_change = |event: Event| {
            let is_put = event.r#type() == EventType::Put;
            let kv = event.kv.unwrap_or_default();
            let version = if is_put { kv.version } else { 0 };
            KeyValue { version, ..kv }
        };
        let changes = Vec::from_iter(events.into_iter().map(as_change));
        let (mut request, mut bytes) = (Vec::new(), 0);
        for revision in changes.chunk_by(|a, b| a.mod_revision == b.mod_revision) {
            let more = size(revision);
            if bytes + more > REQUEST_BYTES {
                self.send(at, std::mem::take(&mut request)).await?;
                bytes = 0;
            }
            match more > REQUEST_BYTES {
                true => request = self.shorten(revision).await?,
                false => request.extend(revision.iter().map(plain)),
            }
            bytes += more;
        }
        self.send(at, request).await
    }

    async fn send(&self, at: &Position, changes: Vec<MovedChange>) -> Result<(), Error> {
        let Some(first) = changes.first().and_then(|it| it.kv.as_ref()) else {
            return Ok(());
        };
        let (revision, changes) = (first.mod_revision, MovedChanges { changes });
        let bytes = changes.encoded_len();
        match self.step(at, Step::Changes(changes)).await {
            Err(Error::Cluster(ClientError::Rejected(status)))
                if bytes > REQUEST_BYTES && status.code != Code::FailedPrecondition =>
            {
                Err(refusal(format!(
                    "etcd's revision {revision} takes {bytes} bytes, so Tidewater's \
                     --max-request-bytes may be too low: {}",
                    status.message
                )))
            }
            outcome => outcome.map(drop),
        }
    }

    /// One short request can delete any number of keys, as a range or with their lease. This finds those
    /// again among the cluster's keys, which are at the revision before. If another follower has gone on
    /// meanwhile, the cluster passes over the result.
    async fn shorten(&self, revision: &[KeyValue]) -> Result<Vec<MovedChange>, Error> {
        if self.is_end_of_lease(revision).await? {
            let whole = MovedChange {
                whole_lease: true,
                ..plain(&revision[0])
            };
            return Ok(vec![whole]);
        }
        let in_a_row =
            |a: &KeyValue, b: &KeyValue| a.version == 0 && b.version == 0 && a.key < b.key;
        let (mut runs, mut short) = (
            Vec::from_iter(revision.chunk_by(in_a_row).rev()),
            Vec::new(),
        );
        while let Some(run) = runs.pop() {
            if run.len() <= FEW_KEYS {
                short.extend(run.iter().map(plain));
                continue;
            }
            let (first, last) = (&run[0], &run[run.len() - 1]);
            let request = count_of(&first.key, &[&last.key[..], &[0]].concat(), 0);
            let found: pb::RangeResponse = self.cluster.read(Method::Range, &request).await?;
            if found.header.unwrap_or_default().revision >= first.mod_revision {
                return Ok(Vec::new());
            }
            if found.count == run.len() as i64 {
                short.push(MovedChange {
                    last_key: last.key.clone(),
                    ..plain(first)
                });
            } else {
                let (left, right) = run.split_at(run.len() / 2);
                runs.extend([right, left]);
            }
        }
        Ok(short)
    }

    async fn is_end_of_lease(&self, revision: &[KeyValue]) -> Result<bool, Error> {
        if revision.iter().any(|kv| kv.version > 0) {
            return Ok(false);
        }
        let first = self.cluster.get(&revision[0].key).await?;
        let request = pb::LeaseTimeToLiveRequest {
            id: first.map_or(0, |kv| kv.lease),
            keys: true,
        };
        let lease: pb::LeaseTimeToLiveResponse =
            self.cluster.read(Method::LeaseTimeToLive, &request).await?;
        Ok(lease.keys.iter().eq(revision.iter().map(|kv| &kv.key)))
    }
}
