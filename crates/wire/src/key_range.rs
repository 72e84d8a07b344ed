//! etcd's `key` and `range_end` pair, decoded once.

use std::ops::Bound;

use bytes::Bytes;

/// A set of adjacent keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum KeyRange {
    /// Exactly this key.
    Key(Bytes),
    /// From the first key up to, but without, the second. Empty unless the second is larger.
    Between(Bytes, Bytes),
    /// This key and every later one.
    From(Bytes),
}

impl KeyRange {
    /// Reads a request's fields: an empty `range_end` means one key, and `\0` means no end.
    pub fn new(key: Bytes, range_end: Bytes) -> Self {
        match &range_end[..] {
            [] => Self::Key(key),
            [0] => Self::From(key),
            _ => Self::Between(key, range_end),
        }
    }

    /// Every key that starts with `prefix`.
    pub fn prefix(prefix: Bytes) -> Self {
        match prefix.iter().rposition(|&byte| byte < 0xff) {
            Some(last) => {
                let mut end = prefix[..=last].to_vec();
                end[last] += 1;
                Self::Between(prefix, end.into())
            }
            None if prefix.is_empty() => Self::From(Bytes::from_static(&[0])),
            None => Self::From(prefix),
        }
    }

    /// Whether this is what [`KeyRange::prefix`] makes of its start, and has an end.
    pub fn is_prefix(&self) -> bool {
        let Self::Between(start, end) = self else {
            return false;
        };
        let Some(last) = start.iter().rposition(|&byte| byte < 0xff) else {
            return false;
        };
        end.split_last() == Some((&(start[last] + 1), &start[..last]))
    }

    /// A copy to keep. A request's range may be a slice of a connection's read buffer, which it
    /// would keep alive.
    pub fn detached(&self) -> Self {
        let copy = |bytes: &Bytes| Bytes::copy_from_slice(bytes);
        match self {
            Self::Key(key) => Self::Key(copy(key)),
            Self::Between(start, end) => Self::Between(copy(start), copy(end)),
            Self::From(start) => Self::From(copy(start)),
        }
    }

    /// The `key` and `range_end` to put in a request.
    pub fn into_wire(self) -> (Bytes, Bytes) {
        match self {
            Self::Key(key) => (key, Bytes::new()),
            Self::Between(start, end) => (start, end),
            Self::From(start) => (start, Bytes::from_static(&[0])),
        }
    }

    pub fn start(&self) -> &[u8] {
        match self {
            Self::Key(start) | Self::Between(start, _) | Self::From(start) => start,
        }
    }

    pub fn end(&self) -> Bound<&[u8]> {
        match self {
            Self::Key(key) => Bound::Included(key),
            Self::Between(_, end) => Bound::Excluded(end),
            Self::From(_) => Bound::Unbounded,
        }
    }

    /// The length of its bounds.
    pub fn byte_len(&self) -> usize {
        match self {
            Self::Key(key) | Self::From(key) => key.len(),
            Self::Between(start, end) => start.len() + end.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Between(start, end) if start >= end)
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        match self {
            Self::Key(only) => only == key,
            Self::Between(start, end) => &start[..] <= key && key < &end[..],
            Self::From(start) => &start[..] <= key,
        }
    }
}
