//! A long list, read a page at a time at one revision.
//!
//! Between pages it holds only its place. Each page undoes what has changed since, so writes cost a
//! slow reader's node no memory.

use std::ops::ControlFlow;

use bytes::Bytes;
use tidewater_wire::{Revision, Status, pb};

use super::{
    KVS, Query,
    rewind::{MAX_BATCH_KEYS, Rewind},
};
use crate::{Body, Caller, Past, State, body::RecordField, prefetch::ahead, tree::Tree};

/// What is left of a list in key order, with no filters.
#[derive(Clone, Debug)]
pub struct Listing {
    /// Its revision is never the present's zero.
    rest: pb::RangeRequest,
    /// Of the whole list, from the first page on.
    count: Option<usize>,
}

/// A snapshot of the keys, from which to read one page on a thread that may block.
pub struct UnreadPage {
    listing: Listing,
    keys: Tree,
    current: Revision,
}

/// The fields of a `RangeResponse`. Only the last has `count` and `more`.
pub struct ListPage {
    pub body: Body,
    pub rest: Option<Listing>,
}

impl State {
    /// Checks `request` as [`State::range`] does. History must keep the changes after its revision.
    pub fn listing(&self, caller: &Caller, request: &pb::RangeRequest) -> Result<Listing, Status> {
        let count_only = pb::RangeRequest {
            count_only: true,
            ..request.clone()
        };
        self.range(caller, &count_only)?;
        let mut rest = request.clone();
        if rest.revision <= 0 {
            rest.revision = self.revision.0;
        }
        Ok(Listing { rest, count: None })
    }

    /// A compaction is no reason to fail here: history says whether it still has the changes.
    pub fn next_page(&self, caller: &Caller, listing: &Listing) -> Result<UnreadPage, Status> {
        (self.auth()).may_read(caller, &Query::from(&listing.rest).range)?;
        Ok(UnreadPage {
            listing: listing.clone(),
            keys: self.keys.tree.clone(),
            current: self.revision,
        })
    }
}

impl Listing {
    pub fn revision(&self) -> Revision {
        Revision(self.rest.revision)
    }
}

impl UnreadPage {
    /// The page ends with the record that reaches `bytes`. Load [`Body::cold`] before it is sent.
    pub fn read(self, bytes: usize, past: &dyn Past) -> Result<ListPage, Status> {
        let Listing { mut rest, count } = self.listing;
        let (query, keys) = (Query::from(&rest), &self.keys);
        let rewind = Rewind {
            keys,
            current: self.current,
            wanted: Revision(rest.revision),
            past,
        };
        let count = count.map_or_else(|| rewind.count(&query.range), Ok)?;
        let field = RecordField {
            number: KVS,
            keys_only: query.keys_only,
        };
        let (mut chosen, mut len, mut next) = (Vec::new(), 0, None);
        if !query.count_only {
            // The live values are the best guess at how many old ones fill a page.
            let lens = keys.records(keys.span(&query.range));
            let sums = lens.take(MAX_BATCH_KEYS).scan(0, |sum, record| {
                *sum += field.len(record);
                Some(*sum)
            });
            let expected = sums.take_while(|&sum| sum < bytes).count().min(query.limit);
            rewind.walk(&query.range, expected + 2, |records| {
                for (record, _) in ahead(records, |(record, _)| record.prefetch()) {
                    if len >= bytes || chosen.len() == query.limit {
                        next = Some(Bytes::copy_from_slice(record.key()));
                        return Ok(ControlFlow::Break(()));
                    }
                    len += field.len(record);
                    chosen.push(record.clone());
                }
                Ok(ControlFlow::Continue(()))
            })?;
        }
        let mut body = Body::default();
        // Keys alone are copied, so that they keep no values alive.
        let mut copy_budget = if query.keys_only { usize::MAX } else { 0 };
        body.push_records(field, chosen.iter(), &mut copy_budget);
        let more = next.is_some();
        let Some(key) = next.filter(|_| chosen.len() < query.limit) else {
            body.push_message_fields(&pb::RangeResponse {
                more,
                count: count as i64,
                ..Default::default()
            });
            return Ok(ListPage { body, rest: None });
        };
        rest.key = key;
        if rest.limit > 0 {
            rest.limit -= chosen.len() as i64;
        }
        let count = Some(count);
        let rest = Some(Listing { rest, count });
        Ok(ListPage { body, rest })
    }
}
