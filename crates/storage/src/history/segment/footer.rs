//! What a segment's footer says of its leaves: enough to choose how to read, with no I/O.

use std::ops::Range;

use tidewater_wire::KeyRange;

use crate::{codec::Decoder, files::Extent, history::key_index::partition_point};

/// Reading one item by itself costs about as much as scanning past this many, or past so many bytes.
const SCAN_RATIO: u64 = 24;
const SCAN_BYTES: u64 = 8 << 10;

pub(super) struct Footer {
    pub changes: Range<u64>,
    pub marks: Extent,
    /// Whether the index says which changes create or delete their key.
    pub tells_growth: bool,
    /// Each leaf's first and last key, back to back.
    keys: Vec<u8>,
    /// Where each leaf starts, and then where the last one ends.
    edges: Vec<Edge>,
}

#[derive(Clone, Copy)]
struct Edge {
    offset: u64,
    changes_before: u64,
    created_before: u64,
    deleted_before: u64,
    first_key: usize,
    /// Where the previous leaf's last key starts. It ends at `first_key`.
    previous_key: usize,
}

impl Footer {
    pub fn decode(mut footer: Decoder) -> Option<Self> {
        let tells_growth = footer.0.starts_with(&[0]);
        footer.0 = &footer.0[tells_growth.into()..];
        let changes = footer.varint()?..footer.varint()?;
        let (offset, len) = (footer.varint()?, footer.varint()?);
        let mut keys = Vec::with_capacity(footer.0.len());
        let mut edge = Edge {
            offset: changes.end,
            changes_before: 0,
            created_before: 0,
            deleted_before: 0,
            first_key: 0,
            previous_key: 0,
        };
        let mut edges = vec![edge];
        while !footer.is_empty() {
            edge.offset = edge.offset.checked_add(footer.varint()?)?;
            edge.changes_before = edge.changes_before.checked_add(footer.varint()?)?;
            if tells_growth {
                edge.created_before = edge.created_before.checked_add(footer.varint()?)?;
                edge.deleted_before = edge.deleted_before.checked_add(footer.varint()?)?;
            }
            keys.extend_from_slice(footer.sized()?);
            edge.previous_key = keys.len();
            keys.extend_from_slice(footer.sized()?);
            edge.first_key = keys.len();
            edges.push(edge);
        }
        edges.shrink_to_fit();
        Some(Self {
            changes,
            marks: Extent { offset, len },
            tells_growth,
            keys,
            edges,
        })
    }

    pub fn heap_bytes(&self) -> usize {
        self.keys.capacity() + size_of_val(&self.edges[..])
    }

    pub fn leaf_count(&self) -> usize {
        self.edges.len() - 1
    }

    fn first_key(&self, leaf: usize) -> &[u8] {
        &self.keys[self.edges[leaf].first_key..self.edges[leaf + 1].previous_key]
    }

    fn last_key(&self, leaf: usize) -> &[u8] {
        let end = &self.edges[leaf + 1];
        &self.keys[end.previous_key..end.first_key]
    }

    /// The leaves that can hold a key in `range`.
    pub fn leaves(&self, range: &KeyRange) -> Range<usize> {
        let start = partition_point(0..self.leaf_count(), |n| self.last_key(n) < range.start());
        let reaches = |n| self.first_key(n) < range.start() || range.contains(self.first_key(n));
        start..partition_point(start..self.leaf_count(), reaches)
    }

    /// Those of its `leaves` that hold no other key. A busy key has such a leaf.
    pub fn inner(&self, range: &KeyRange, leaves: &Range<usize>) -> Range<usize> {
        if leaves.is_empty() {
            return leaves.clone();
        }
        let start = leaves.start + usize::from(!range.contains(self.first_key(leaves.start)));
        let end = leaves.end - usize::from(!range.contains(self.last_key(leaves.end - 1)));
        start..end.max(start)
    }

    /// Whether `range`, with these leaves, has so many of the changes that a scan beats the index.
    pub fn is_dense(&self, range: &KeyRange, leaves: &Range<usize>) -> bool {
        let matches = self.changes_in(&self.inner(range, leaves));
        let all = self.changes_in(&(0..self.leaf_count()));
        let bytes = self.changes.end.saturating_sub(self.changes.start);
        matches == all || (matches > all / SCAN_RATIO && matches > bytes / SCAN_BYTES)
    }

    /// How many changes in these leaves create a key, and how many delete one.
    pub fn turnover(&self, leaves: &Range<usize>) -> (u64, u64) {
        let (start, end) = (&self.edges[leaves.start], &self.edges[leaves.end]);
        (
            end.created_before - start.created_before,
            end.deleted_before - start.deleted_before,
        )
    }

    fn changes_in(&self, leaves: &Range<usize>) -> u64 {
        self.edges[leaves.end].changes_before - self.edges[leaves.start].changes_before
    }

    pub fn leaf(&self, number: usize) -> Extent {
        let offset = self.edges[number].offset;
        let len = self.edges[number + 1].offset - offset;
        Extent { offset, len }
    }
}
