//! Reading every key of both sides at one revision.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_client::{Client, Error as ClientError, KeyValue, Scan};
use tidewater_wire::{KeyRange, Method, Revision, pb};

use super::{BEGIN_AGAIN, Move, News, count_of, of_etcd, refusal};
use crate::Error;

/// What both sides held at one revision: keys, values, revisions, versions and leases.
#[derive(Clone, Debug)]
pub struct Comparison {
    pub revision: Revision,
    /// How many are equal, before any that differs.
    pub keys: u64,
    pub first_difference: Option<Bytes>,
}

struct Side {
    scan: Scan,
    page: VecDeque<KeyValue>,
}

impl Side {
    fn new(client: &Client, revision: Revision) -> Self {
        Self {
            scan: client.scan(KeyRange::prefix(Bytes::new()), Some(revision)),
            page: VecDeque::new(),
        }
    }

    /// Leaves the page empty only at the end.
    async fn fill(&mut self) -> Result<(), ClientError> {
        while self.page.is_empty()
            && let Some(page) = self.scan.next_page().await?
        {
            self.page = page.entries.into();
        }
        Ok(())
    }
}

impl Move<'_> {
    pub(super) async fn compare(&self, revision: Revision) -> Result<Comparison, Error> {
        let compacted = || {
            refusal(format!(
                "etcd has compacted revision {revision}, at which the two were being compared. If \
                 `tidewater move follow` keeps up, try again. Otherwise: {BEGIN_AGAIN}"
            ))
        };
        match self.compare_pages(revision).await {
            Err(Error::Cluster(error) | Error::Etcd(error)) if error.needs_listing() => {
                Err(compacted())
            }
            outcome => outcome,
        }
    }

    async fn compare_pages(&self, revision: Revision) -> Result<Comparison, Error> {
        let all: pb::RangeResponse =
            (self.cluster.read(Method::Range, &count_of(&[0], &[0], 0))).await?;
        let mut ours = Side::new(&self.cluster, revision);
        let mut theirs = Side::new(&self.etcd.client, revision);
        let mut keys = 0;
        let first_difference = loop {
            if ours.page.is_empty() || theirs.page.is_empty() {
                let total = all.count.unsigned_abs().max(keys);
                (self.tell)(News::Comparing { keys, total });
                let (our_fill, their_fill) = tokio::join!(ours.fill(), theirs.fill());
                our_fill?;
                their_fill.map_err(of_etcd)?;
            }
            match (ours.page.pop_front(), theirs.page.pop_front()) {
                (Some(a), Some(b)) if a == b => keys += 1,
                (Some(a), Some(b)) if a.key > b.key => break Some(b.key),
                (a, b) => break a.or(b).map(|kv| kv.key),
            }
        };
        Ok(Comparison {
            revision,
            keys,
            first_difference,
        })
    }
}
