//! Reading and writing keys.

use prost::Message;
use tidewater_wire::{Code, Method, pb};

use crate::{
    Client, Error, KeyRange, KeyValue, LeaseId, Result, Revision, Txn,
    client::revision_of,
    txn::{delete_request, owned, put_request, range_request},
};

/// Even keys of the largest size fit in one reply.
const FIRST_PAGE_KEYS: usize = 500;
/// Later pages aim at this size. Each costs the server a count of what is left, so fewer is faster.
const PAGE_BYTES: usize = 32 << 20;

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
}

impl Client {
    /// Reads one key. Like every read here, it is linearizable.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<KeyValue>> {
        Ok(self.list(KeyRange::Key(owned(key))).await?.entries.pop())
    }

    /// Reads a whole range into memory.
    pub async fn list(&self, range: KeyRange) -> Result<Listing> {
        let mut scan = self.scan(range, None);
        let mut listing = Listing {
            entries: Vec::new(),
            revision: Revision::default(),
        };
        while let Some(mut page) = scan.next_page().await? {
            listing.entries.append(&mut page.entries);
            listing.revision = page.revision;
        }
        Ok(listing)
    }

    /// Reads a range of any size, as it is now or as it was `at` a revision.
    pub fn scan(&self, range: KeyRange, at: Option<Revision>) -> Scan {
        Scan {
            client: self.clone(),
            request: Some(pb::RangeRequest {
                revision: at.unwrap_or_default().0,
                limit: FIRST_PAGE_KEYS as i64,
                ..range_request(range)
            }),
        }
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
        let reply: pb::PutResponse = self.write(Method::Put, &request).await?;
        Ok(revision_of(reply.header))
    }

    /// Deletes keys. The reply says how many there were.
    pub async fn delete(&self, range: KeyRange) -> Result<pb::DeleteRangeResponse> {
        self.write(Method::DeleteRange, &delete_request(range))
            .await
    }

    /// Runs a transaction. The reply's `succeeded` says whether its conditions held.
    pub async fn txn(&self, txn: Txn) -> Result<pb::TxnResponse> {
        if txn.only_reads() {
            self.read(Method::Txn, &txn.0).await
        } else {
            self.write(Method::Txn, &txn.0).await
        }
    }
}

impl Scan {
    /// The next keys, or `None` after the last. There is always a first page, even if empty.
    pub async fn next_page(&mut self) -> Result<Option<Listing>> {
        let Some(request) = &mut self.request else {
            return Ok(None);
        };
        let reply: pb::RangeResponse = match self.client.read(Method::Range, request).await {
            // The limit was worked out from earlier keys, and these are far larger.
            Err(Error::Rejected(status))
                if status.code == Code::ResourceExhausted
                    && request.limit > FIRST_PAGE_KEYS as i64 =>
            {
                request.limit = FIRST_PAGE_KEYS as i64;
                self.client.read(Method::Range, request).await?
            }
            reply => reply?,
        };
        if request.revision <= 0 {
            request.revision = revision_of(reply.header).0;
        }
        let revision = Revision(request.revision);
        match reply.kvs.last() {
            Some(last) if reply.more => {
                request.key = [&last.key[..], &[0]].concat().into();
                let bytes_per_key = reply.encoded_len() / reply.kvs.len();
                request.limit = PAGE_BYTES.div_ceil(bytes_per_key) as i64;
            }
            _ => self.request = None,
        }
        Ok(Some(Listing {
            entries: reply.kvs,
            revision,
        }))
    }
}
