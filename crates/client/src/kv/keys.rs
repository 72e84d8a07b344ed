//! Reading and writing keys.

use std::time::{Duration, Instant};

use prost::Message;
use tidewater_wire::{
    Code, Method, Status,
    pb::{self, request_op::Request, response_op::Response},
};

use crate::{
    KeyRange, KeyValue, LeaseId, Revision,
    client::calls::{Client, revision_of},
    error::{Error, Result},
    kv::{batches::Batches, serializable::Source},
    txn::{Operation, Txn, delete_request, owned, put_request, range_request},
};

/// Even keys of the largest size fit in one reply.
const FIRST_PAGE_KEYS: usize = 500;
/// Later pages aim at this size. Each costs the server a count of what is left, so fewer is faster.
const PAGE_BYTES: usize = 32 << 20;
/// A slow page may only have waited at a busy node, which many small ones would burden more.
const LEAST_PAGE_BYTES: usize = 1 << 20;

const MISCOUNTED: Status = Status::constant(Code::Internal, "a transaction's reply lacks a read");

/// The keys of a range, as they were at one revision.
#[derive(Clone, Debug)]
pub struct Listing {
    /// In key order.
    pub entries: Vec<KeyValue>,
    /// Watch from the next revision to miss nothing.
    pub revision: Revision,
}

/// Reads a range page by page, all at one revision.
#[derive(Debug)]
pub struct Scan {
    client: Client,
    /// For the next page. `None` after the last.
    request: Option<pb::RangeRequest>,
    /// Set if the scan is serializable.
    source: Option<Source>,
    cluster: u64,
}

impl Client {
    /// Reads one key. It is linearizable, like every read that does not say otherwise.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<KeyValue>> {
        Ok(self.list(KeyRange::Key(owned(key))).await?.entries.pop())
    }

    /// Reads a whole range into memory.
    pub async fn list(&self, range: KeyRange) -> Result<Listing> {
        self.scan(range, None).finish(Vec::new()).await
    }

    /// Reads several ranges at one revision, in one call unless they are many or large.
    pub(crate) async fn list_together(&self, reads: Vec<pb::RangeRequest>) -> Result<Vec<Listing>> {
        if let [read] = &reads[..] {
            return Ok(vec![self.scan_from(read.clone()).finish(Vec::new()).await?]);
        }
        let operations = reads.iter().cloned().map(Request::RequestRange);
        let mut batches = Batches::new(self, operations.map(Operation));
        let began = Instant::now();
        let (revision, mut pages) = batches.next().await?.unwrap_or_default();
        batches.read_at(revision);
        pages.extend(batches.finish().await?.into_iter().map(|(_, page)| page));
        let (mut listings, took) = (Vec::new(), began.elapsed());
        for (place, read) in reads.into_iter().enumerate() {
            let Some(Response::ResponseRange(page)) = pages.get_mut(place) else {
                return Err(Error::Rejected(MISCOUNTED));
            };
            let mut scan = self.scan_from(pb::RangeRequest {
                revision: revision.0,
                ..read
            });
            scan.pass(page, took);
            let entries = scan.finish(std::mem::take(&mut page.kvs)).await?.entries;
            listings.push(Listing { entries, revision });
        }
        Ok(listings)
    }

    /// Reads a range of any size, as it is now or as it was `at` a revision.
    pub fn scan(&self, range: KeyRange, at: Option<Revision>) -> Scan {
        self.scan_from(first_page(range, at))
    }

    fn scan_from(&self, first_page: pb::RangeRequest) -> Scan {
        Scan {
            client: self.clone(),
            request: Some(first_page),
            source: None,
            cluster: 0,
        }
    }

    /// As [`Client::scan`], but needs no majority, and so may miss the latest writes. It takes a
    /// node that is current if one answers, and otherwise the [least stale](Scan::staleness).
    pub async fn scan_serializable(&self, range: KeyRange, at: Option<Revision>) -> Result<Scan> {
        let request = pb::RangeRequest {
            serializable: true,
            ..first_page(range, at)
        };
        Ok(Scan {
            client: self.clone(),
            source: Some(Source::choose(self, &request).await?),
            request: Some(request),
            cluster: 0,
        })
    }

    /// Sets a key, and returns the revision of the change.
    pub async fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<Revision> {
        self.put_leased(key, value, LeaseId(0)).await
    }

    pub(crate) async fn put_leased(
        &self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
        lease: LeaseId,
    ) -> Result<Revision> {
        let request = put_request(key, value, lease);
        self.strays.finish_deletions(self, &[&request]).await?;
        let stray = self.strays.note(&request);
        let reply: Result<pb::PutResponse> = self.write(Method::Put, &request).await;
        if let Some(stray) = stray {
            stray.end(matches!(reply, Ok(_) | Err(Error::OutcomeUnknown(_))));
        }
        Ok(revision_of(reply?.header))
    }

    /// Deletes keys. The reply says how many there were.
    pub async fn delete(&self, range: KeyRange) -> Result<pb::DeleteRangeResponse> {
        self.write(Method::DeleteRange, &delete_request(range))
            .await
    }

    /// Runs a transaction. The reply's `succeeded` says whether its conditions held.
    pub async fn txn(&self, txn: Txn) -> Result<pb::TxnResponse> {
        if txn.only_reads() {
            return self.read(Method::Txn, &txn.0).await;
        }
        let puts = txn.creations(None);
        self.strays.finish_deletions(self, &puts).await?;
        let note = |put| self.strays.note(put);
        let strays: Vec<_> = puts.into_iter().filter_map(note).collect();
        let reply = self.write(Method::Txn, &txn.0).await;
        for stray in strays {
            let may_be_applied = match &reply {
                Ok(reply) => txn.creations(Some(reply)).iter().any(|put| stray.is(put)),
                Err(error) => matches!(error, Error::OutcomeUnknown(_)),
            };
            stray.end(may_be_applied);
        }
        reply
    }
}

pub(crate) fn first_page(range: KeyRange, at: Option<Revision>) -> pb::RangeRequest {
    pb::RangeRequest {
        revision: at.unwrap_or_default().0,
        limit: FIRST_PAGE_KEYS as i64,
        ..range_request(range)
    }
}

/// As much as would come in a quarter of the time-out, at the pace of the last page.
fn next_page_bytes(last: usize, took: Duration, timeout: Duration) -> usize {
    let in_time = last as f64 * (timeout / 4).div_duration_f64(took);
    (in_time as usize).clamp(LEAST_PAGE_BYTES, PAGE_BYTES)
}

async fn read_page(
    client: &Client,
    source: Option<&Source>,
    request: &pb::RangeRequest,
) -> Result<pb::RangeResponse> {
    match source {
        Some(source) => Ok(client.once(source.read(request)).await?.0),
        None => client.read(Method::Range, request).await,
    }
}

impl Scan {
    /// If the scan is served by a node that is cut off: the age of the oldest write it may lack.
    pub fn staleness(&self) -> Option<Duration> {
        self.source.as_ref()?.staleness
    }

    /// The id of the cluster that the first page came from, or 0 before that.
    pub fn cluster(&self) -> u64 {
        self.cluster
    }

    /// Adds the pages that are left to `entries`.
    async fn finish(mut self, entries: Vec<KeyValue>) -> Result<Listing> {
        let mut listing = Listing {
            entries,
            revision: Revision::default(),
        };
        while let Some(mut page) = self.next_page().await? {
            listing.entries.append(&mut page.entries);
            listing.revision = page.revision;
        }
        Ok(listing)
    }

    /// The next keys, or `None` after the last. There is always a first page, even if empty.
    pub async fn next_page(&mut self) -> Result<Option<Listing>> {
        let Some(request) = &mut self.request else {
            return Ok(None);
        };
        let (client, source) = (&self.client, self.source.as_ref());
        let began = Instant::now();
        let reply = match read_page(client, source, request).await {
            // The limit was worked out from earlier keys, and these are far larger.
            Err(Error::Rejected(status))
                if status.code == Code::ResourceExhausted
                    && request.limit > FIRST_PAGE_KEYS as i64 =>
            {
                request.limit = FIRST_PAGE_KEYS as i64;
                read_page(client, source, request).await?
            }
            reply => reply?,
        };
        if request.revision <= 0 {
            request.revision = revision_of(reply.header).0;
        }
        let revision = Revision(request.revision);
        if self.cluster == 0 {
            self.cluster = reply.header.unwrap_or_default().cluster_id;
        }
        self.pass(&reply, began.elapsed());
        Ok(Some(Listing {
            entries: reply.kvs,
            revision,
        }))
    }

    fn pass(&mut self, page: &pb::RangeResponse, took: Duration) {
        match (&mut self.request, page.kvs.last()) {
            (Some(request), Some(last)) if page.more => {
                request.key = [&last.key[..], &[0]].concat().into();
                let bytes_per_key = page.encoded_len() / page.kvs.len();
                let bytes = next_page_bytes(page.encoded_len(), took, self.client.timeout);
                request.limit = bytes.div_ceil(bytes_per_key) as i64;
            }
            _ => self.request = None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_fits_the_time_out_on_a_narrow_link_and_is_whole_on_a_wide_one() {
        let after = |took| next_page_bytes(1 << 20, took, Duration::from_secs(10));
        assert_eq!(after(Duration::from_millis(1250)), 2 << 20);
        assert_eq!(after(Duration::from_secs(9)), LEAST_PAGE_BYTES);
        assert_eq!(after(Duration::from_millis(10)), PAGE_BYTES);
        assert_eq!(after(Duration::ZERO), PAGE_BYTES);
    }
}
