//! Range reads: filter, sort, then limit, at the present revision or an old one.
//!
//! A read that touches few keys is answered at once. Any other takes a snapshot of the tree and
//! is finished later, so that no read holds up apply for longer than [`Budget`] allows.

mod listing;
mod rewind;

use std::{cmp::Ordering, iter, ops::RangeInclusive};

use bytes::Bytes;
use smallvec::SmallVec;
use tidewater_wire::{
    KeyRange, Revision, Status,
    pb::{
        self,
        range_request::{SortOrder, SortTarget},
    },
};

pub use self::listing::{ListPage, Listing, UnreadPage};
use self::rewind::Rewind;
use crate::{
    Body, Past, Record,
    body::{KVS, RecordField},
    list_cache::Allowance,
    tree::{Span, Tree},
};

/// What a visit to history is reckoned at, in keys.
const HISTORY_COST: usize = 4096;

/// What one request may still spend while it holds the state.
pub(crate) struct Budget {
    /// Keys to look at. A look at the revisions in one node of the tree counts as one.
    keys: usize,
    /// Bytes to copy into the reply. Records past this are held by reference.
    pub bytes: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            keys: 1024,
            bytes: 64 << 10,
        }
    }
}

pub(crate) enum Read {
    Done(Body),
    Deferred(Box<DeferredRange>),
}

/// A read that is too slow to do under the lock.
pub(crate) struct DeferredRange {
    query: Query,
    keys: Tree,
    /// The revision that `keys` shows.
    current: Revision,
    wanted: Revision,
}

struct Query {
    range: KeyRange,
    limit: usize,
    target: SortTarget,
    descending: bool,
    created: RangeInclusive<Revision>,
    modified: RangeInclusive<Revision>,
    keys_only: bool,
    count_only: bool,
}

const ANY_REVISION: RangeInclusive<Revision> = Revision(i64::MIN)..=Revision::MAX;

/// Reads from `keys`, which show revision `current`. The caller has checked the request's revision.
pub(crate) fn read(
    keys: &Tree,
    current: Revision,
    request: &pb::RangeRequest,
    budget: &mut Budget,
) -> Read {
    let query = Query::from(request);
    let wanted = match request.revision {
        ..=0 => current,
        revision => Revision(revision),
    };
    if wanted == current
        && let Some(body) = query.read_live(keys, budget)
    {
        return Read::Done(body);
    }
    let deferred = DeferredRange {
        query,
        keys: keys.clone(),
        current,
        wanted,
    };
    Read::Deferred(Box::new(deferred))
}

/// As [`read`], but a plain list of the present comes from `cache` if it can.
pub(crate) fn read_through(
    cache: &mut Allowance,
    keys: &Tree,
    current: Revision,
    request: &pb::RangeRequest,
    budget: &mut Budget,
) -> Read {
    if request.revision <= 0
        && !request.range_end.is_empty()
        && let query = Query::from(request)
        && query.is_plain_list()
    {
        let span = keys.span(&query.range);
        if span.len() <= query.limit
            && let Some(body) = cache.list(keys, &query.range, span)
        {
            return Read::Done(body);
        }
    }
    read(keys, current, request, budget)
}

/// The most keys that `request` looks at, once `added` more have joined `keys`.
pub(crate) fn cost(keys: &Tree, added: usize, request: &pb::RangeRequest) -> usize {
    let history = if request.revision > 0 {
        HISTORY_COST
    } else {
        0
    };
    if request.range_end.is_empty() || request.count_only {
        return history;
    }
    let query = Query::from(request);
    history + query.narrow(0..keys.count(&query.range) + added).len()
}

impl DeferredRange {
    pub fn finish(self, past: &dyn Past) -> Result<Body, Status> {
        let Self { query, keys, .. } = &self;
        let budget = &mut Budget {
            keys: usize::MAX,
            ..Budget::default()
        };
        if self.wanted == self.current {
            if let Some(body) = query.read_live(keys, budget) {
                return Ok(body);
            }
            let span = keys.span(&query.range);
            return query.load_and_select(keys.records(span.clone()), span.len(), budget, past);
        }
        let rewind = Rewind {
            keys,
            current: self.current,
            wanted: self.wanted,
            past,
        };
        rewind.read(query, budget)
    }
}

impl Query {
    /// `None` if that would take more keys than the budget has, or sort values that are not loaded.
    fn read_live(&self, keys: &Tree, budget: &mut Budget) -> Option<Body> {
        if let KeyRange::Key(key) = &self.range {
            let found = keys.get(key);
            return Some(self.select(found.into_iter(), found.iter().len(), budget));
        }
        let keys = keys.around(&self.range);
        let span = keys.span(&self.range);
        let count = span.len();
        if self.count_only {
            return Some(self.encode(&[], false, count, budget));
        }
        if self.target == SortTarget::Create && self.limit == 1 && self.modified == ANY_REVISION {
            let matches = keys.try_summarize(span.clone(), &self.created, &mut budget.keys)?;
            let created = if self.descending {
                matches.newest
            } else {
                matches.oldest
            };
            let first = match matches.count {
                0 => None,
                _ => Some(keys.try_created_at(span, created, &mut budget.keys)?),
            };
            return Some(self.encode(first.as_slice(), matches.count > 1, count, budget));
        }
        let span = self.narrow(span);
        budget.keys = budget.keys.checked_sub(span.len())?;
        let records = keys.records(span);
        if self.target == SortTarget::Value && records.clone().any(Record::is_cold) {
            return None;
        }
        Some(self.select(records, count, budget))
    }

    /// As [`Query::select`], with the values loaded first if it sorts by them.
    fn load_and_select<'a>(
        &self,
        records: impl Iterator<Item = &'a Record>,
        count: usize,
        budget: &mut Budget,
        past: &dyn Past,
    ) -> Result<Body, Status> {
        if self.target != SortTarget::Value || self.count_only {
            return Ok(self.select(records, count, budget));
        }
        let records: Vec<_> = records.collect();
        let cold = records.iter().copied().filter(|record| record.is_cold());
        past.load(&Vec::from_iter(cold.cloned()))?;
        Ok(self.select(records.into_iter(), count, budget))
    }

    /// The part of `span` that can affect the answer: a plain page needs one key past its limit.
    fn narrow(&self, span: Span) -> Span {
        if self.target != SortTarget::Key || self.filters() {
            return span;
        }
        let len = span.len().min(self.limit.saturating_add(1));
        if self.descending {
            span.end - len..span.end
        } else {
            span.start..span.start + len
        }
    }

    /// Whether it asks for whole records in key order, and picks none out.
    fn is_plain_list(&self) -> bool {
        let reshapes = self.keys_only || self.count_only || self.filters();
        self.is_in_order() && !reshapes && !matches!(self.range, KeyRange::Key(_))
    }

    fn is_in_order(&self) -> bool {
        self.target == SortTarget::Key && !self.descending
    }

    fn filters(&self) -> bool {
        self.created != ANY_REVISION || self.modified != ANY_REVISION
    }

    fn passes(&self, record: &Record) -> bool {
        self.created.contains(&record.create_revision())
            && self.modified.contains(&record.mod_revision())
    }

    /// Filters, sorts and limits `records`, which come in key order.
    fn select<'a>(
        &self,
        records: impl Iterator<Item = &'a Record>,
        count: usize,
        budget: &mut Budget,
    ) -> Body {
        let in_order = self.is_in_order();
        let needed = match (self.count_only, in_order) {
            (true, _) => 0,
            (false, true) => self.limit.saturating_add(1),
            (false, false) => usize::MAX,
        };
        let mut chosen = SmallVec::<[_; 4]>::with_capacity(needed.min(count));
        // Each look at a record is a cache miss.
        let filters = self.filters();
        chosen.extend((records.filter(|record| !filters || self.passes(record))).take(needed));
        let more = chosen.len() > self.limit;
        if !in_order && chosen.len() > 1 {
            chosen = self.sort(&chosen, self.limit).into();
        }
        chosen.truncate(self.limit);
        self.encode(&chosen, more, count, budget)
    }

    /// The first `limit` of `records` in the order asked for. Ties stay in key order, in both
    /// directions. It sorts ranks that lie side by side: following two pointers in each comparison
    /// takes several times as long.
    fn sort<'a>(&self, records: &[&'a Record], limit: usize) -> Vec<&'a Record> {
        let shared = match self.target {
            SortTarget::Value => shared_value_bytes(records),
            _ => 0,
        };
        let rank = |(place, record): (usize, &&Record)| {
            let rank = match self.target {
                SortTarget::Key => place as u64,
                SortTarget::Version => record.version() as u64,
                SortTarget::Create => record.create_revision().0 as u64,
                SortTarget::Mod => record.mod_revision().0 as u64,
                SortTarget::Value => leading_bytes(&record.value()[shared..]),
            };
            (rank, place)
        };
        let order = |a: &(u64, usize), b: &(u64, usize)| {
            let (low, high) = if self.descending { (b, a) } else { (a, b) };
            let by_whole_value = || match self.target {
                SortTarget::Value => records[low.1].value().cmp(records[high.1].value()),
                _ => Ordering::Equal,
            };
            let by_rank = low.0.cmp(&high.0);
            by_rank.then_with(by_whole_value).then(a.1.cmp(&b.1))
        };
        let mut ranked: Vec<_> = records.iter().enumerate().map(rank).collect();
        if ranked.len() > limit {
            ranked.select_nth_unstable_by(limit, order);
            ranked.truncate(limit);
        }
        ranked.sort_unstable_by(order);
        ranked.iter().map(|&(_, place)| records[place]).collect()
    }

    fn encode(&self, records: &[&Record], more: bool, count: usize, budget: &mut Budget) -> Body {
        let mut body = Body::default();
        let field = RecordField {
            number: KVS,
            keys_only: self.keys_only,
        };
        body.push_records(field, records.iter().copied(), &mut budget.bytes);
        body.push_message_fields(&pb::RangeResponse {
            more,
            count: count as i64,
            ..Default::default()
        });
        body
    }
}

/// How many bytes all the values start with. Values in one format may share many.
fn shared_value_bytes(records: &[&Record]) -> usize {
    let mut shared = records[0].value();
    for record in records {
        if !record.value().starts_with(shared) {
            let same = iter::zip(shared, record.value()).take_while(|(a, b)| a == b);
            shared = &shared[..same.count()];
        }
    }
    shared.len()
}

/// A number that orders byte strings as far as their first eight bytes do.
fn leading_bytes(bytes: &[u8]) -> u64 {
    let mut padded = [0; 8];
    let len = bytes.len().min(padded.len());
    padded[..len].copy_from_slice(&bytes[..len]);
    u64::from_be_bytes(padded)
}

impl From<&pb::RangeRequest> for Query {
    fn from(request: &pb::RangeRequest) -> Self {
        let window = |min: i64, max: i64| {
            let or = |bound, open| if bound == 0 { open } else { Revision(bound) };
            or(min, *ANY_REVISION.start())..=or(max, *ANY_REVISION.end())
        };
        Self {
            range: key_range(&request.key, &request.range_end),
            limit: match usize::try_from(request.limit) {
                Ok(limit @ 1..) => limit,
                _ => usize::MAX,
            },
            target: request.sort_target(),
            descending: request.sort_order() == SortOrder::Descend,
            created: window(request.min_create_revision, request.max_create_revision),
            modified: window(request.min_mod_revision, request.max_mod_revision),
            keys_only: request.keys_only,
            count_only: request.count_only,
        }
    }
}

pub(crate) fn key_range(key: &Bytes, range_end: &Bytes) -> KeyRange {
    KeyRange::new(key.clone(), range_end.clone())
}
