//! Which prefixes take the space.
//!
//! Under `/`, the keys `/jobs/1` and `/jobs/2/log` are the part `/jobs/`, and `/flag` is in no part.
//! A part's keys are neighbours, so one pass finds the largest without a table of them all.

use std::{cmp::Reverse, collections::BinaryHeap};

use bytes::Bytes;
use tidewater_wire::{KeyRange, operatorpb::Part};

use crate::{State, costs::cost};

/// A key whose next slash is further on is in no part. This bounds the reply.
const MAX_SEGMENT_BYTES: usize = 256;

impl State {
    /// The `limit` largest parts of `prefix`, and its total. Looks at each key, so ask a snapshot.
    pub fn space(&self, prefix: &Bytes, limit: usize) -> (Vec<Part>, Part) {
        let mut records = self.records(&KeyRange::prefix(prefix.clone())).peekable();
        let mut largest = BinaryHeap::new();
        let mut total = Part {
            prefix: prefix.clone(),
            ..Part::default()
        };
        while let Some(first) = records.next() {
            let (mut keys, mut bytes) = (1, cost(first.key(), first.value_len()));
            if let Some(part) = part_of(first.key(), prefix.len()) {
                while let Some(next) = records.next_if(|next| next.key().starts_with(part)) {
                    keys += 1;
                    bytes += cost(next.key(), next.value_len());
                }
                largest.push((Reverse(bytes), part, keys));
                if largest.len() > limit {
                    largest.pop();
                }
            }
            total.keys += keys;
            total.bytes += bytes;
        }
        let parts = largest.into_sorted_vec().into_iter();
        let parts = parts.map(|(Reverse(bytes), part, keys)| Part {
            prefix: Bytes::copy_from_slice(&part[prefix.len()..]),
            keys,
            bytes,
        });
        (parts.collect(), total)
    }
}

/// `key` through the slash that ends its first segment after `start`.
fn part_of(key: &[u8], start: usize) -> Option<&[u8]> {
    let mut segment = key[start..].iter().take(MAX_SEGMENT_BYTES).skip(1);
    let slash = segment.position(|&byte| byte == b'/')?;
    Some(&key[..start + slash + 2])
}
