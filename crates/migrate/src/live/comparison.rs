//! Reading every key of both sides, one short page at a time.
//!
//! etcd counts all that is left of a range for each page, and takes no write meanwhile. So the cluster
//! says where a page ends, and etcd is asked for no more. Each page is compared at the cluster's revision of
//! the moment, which spares it a look at history. Later changes reach both sides.

use bytes::Bytes;
use prost::Message;
use tidewater_client::Error as ClientError;
use tidewater_wire::{Code, Method, pb};
use tokio::time::{Instant, sleep};

use super::{Move, News, count_of, fallen_behind};
use crate::Error;

const PAGE_BYTES: usize = 2 << 20;
const FIRST_PAGE_KEYS: i64 = 16;
const MOST_PAGE_KEYS: i64 = 2000;
/// As a key, the first. As the end of a range, none.
const EDGE: Bytes = Bytes::from_static(&[0]);

/// What both sides hold: keys, values, revisions, versions and leases.
#[derive(Clone, Debug, Default)]
pub struct Comparison {
    /// How many are equal, before any that differs.
    pub keys: u64,
    pub first_difference: Option<Bytes>,
}

impl Move<'_> {
    pub(super) async fn compare(&self) -> Result<Comparison, Error> {
        let everything = count_of(&EDGE, &EDGE, 0);
        let all: pb::RangeResponse = self.cluster.read(Method::Range, &everything).await?;
        let (mut found, mut start, mut limit) = (Comparison::default(), EDGE, FIRST_PAGE_KEYS);
        loop {
            let (keys, total) = (found.keys, all.count.unsigned_abs());
            (self.tell)(News::Comparing { keys, total });
            let mut request = pb::RangeRequest {
                key: start.clone(),
                range_end: EDGE,
                limit,
                ..Default::default()
            };
            let ours: pb::RangeResponse = match self.cluster.read(Method::Range, &request).await {
                // These values are far larger than the last page's.
                Err(ClientError::Rejected(status))
                    if status.code == Code::ResourceExhausted && limit > FIRST_PAGE_KEYS =>
                {
                    limit = FIRST_PAGE_KEYS;
                    continue;
                }
                page => page?,
            };
            if let Some(last) = ours.kvs.last().filter(|_| ours.more) {
                request.range_end = [&last.key[..], &[0]].concat().into();
            }
            request.revision = ours.header.unwrap_or_default().revision;
            request.limit = ours.kvs.len() as i64 + 1;
            let asked = Instant::now();
            let theirs: pb::RangeResponse = match self.etcd.read(Method::Range, &request).await {
                Err(Error::Etcd(ClientError::Compacted { .. })) => return Err(fallen_behind()),
                page => page?,
            };
            // etcd has sessions to renew. The busier it is, the longer it is left alone.
            sleep(asked.elapsed()).await;
            let pairs = ours.kvs.iter().zip(&theirs.kvs);
            let equal = pairs.take_while(|(a, b)| a == b).count();
            let next = [&ours, &theirs].map(|page| page.kvs.get(equal));
            found.keys += equal as u64;
            found.first_difference = next.into_iter().flatten().map(|kv| kv.key.clone()).min();
            if found.first_difference.is_some() || !ours.more {
                return Ok(found);
            }
            let fitting = PAGE_BYTES * ours.kvs.len() / ours.encoded_len();
            (start, limit) = (request.range_end, (fitting as i64).clamp(1, MOST_PAGE_KEYS));
        }
    }
}
