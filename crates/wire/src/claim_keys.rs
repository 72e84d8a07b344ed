//! How the keys under a shared name are named. All functions take what follows `NAME/`.
//!
//! A key's name says how it shares, since unlike a value it never changes and is always in memory.

use std::{fmt, mem::discriminant};

use crate::sharingpb::MAX_PARTITIONS;

/// How a claim shares its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A reader: any number hold together.
    Shared,
    /// A semaphore with this many permits.
    Limit(u32),
    /// One of the workers that divide this many partitions.
    Partitions(u32),
}

impl Kind {
    /// Reads `ID+KIND`.
    pub fn split(text: &[u8]) -> Option<(&[u8], Self)> {
        let (id, kind) = split_id(text)?;
        let kind = match split_at_first(kind, b'=') {
            None if kind == b"shared" => Self::Shared,
            None => return None,
            Some((word, digits)) => match (word, parse_number(digits)?) {
                (b"limit", limit @ 1..) => Self::Limit(limit),
                (b"partitions", count @ 1..=MAX_PARTITIONS) => Self::Partitions(count),
                _ => return None,
            },
        };
        Some((id, kind))
    }

    /// Whether the two differ in nothing but their numbers.
    pub fn is_like(self, other: Self) -> bool {
        discriminant(&self) == discriminant(&other)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Shared => write!(f, "shared"),
            Self::Limit(limit) => write!(f, "limit={limit}"),
            Self::Partitions(count) => write!(f, "partitions={count}"),
        }
    }
}

/// Reads `NUMBER/REST`, which is any key of a partition's lock.
pub fn split_partition(text: &[u8]) -> Option<(u32, &[u8])> {
    let (digits, rest) = split_at_first(text, b'/')?;
    Some((parse_number(digits)?, rest))
}

/// What follows `NUMBER/` and the worker's ID in the key of a partition's owner.
pub fn owner_suffix(count: u32, nonce: u64) -> String {
    format!("+of={count}.{nonce:x}")
}

/// Reads the worker's ID and its count of partitions from `NUMBER/ID+of=COUNT.NONCE`.
pub fn partition_owner(text: &[u8]) -> Option<(&[u8], u32)> {
    let (id, suffix) = split_id(split_partition(text)?.1)?;
    let (count, _nonce) = split_at_first(suffix.strip_prefix(b"of=")?, b'.')?;
    Some((id, parse_number(count)?))
}

/// How many keys of a queue, given oldest first, hold it beside the first. It is for display: only the
/// Turn call grants.
pub fn count_other_holders<'a>(queue: impl IntoIterator<Item = &'a [u8]>) -> usize {
    let mut kinds = queue
        .into_iter()
        .map(|key| Kind::split(key).map(|(_, kind)| kind));
    let first = kinds.next().flatten();
    let room = match first {
        None => 0,
        Some(Kind::Limit(limit)) => limit as usize - 1,
        Some(Kind::Shared | Kind::Partitions(_)) => usize::MAX,
    };
    kinds.take_while(|kind| *kind == first).take(room).count()
}

/// Reads `ID+REST`. An ID has no slash: a key with one there belongs to a nested name.
fn split_id(text: &[u8]) -> Option<(&[u8], &[u8])> {
    split_at_first(text, b'+').filter(|(id, _)| !id.contains(&b'/'))
}

fn split_at_first(text: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let at = text.iter().position(|&byte| byte == separator)?;
    Some((&text[..at], &text[at + 1..]))
}

/// Takes no sign and no leading zero, so that each number has one spelling.
fn parse_number(digits: &[u8]) -> Option<u32> {
    match digits {
        [b'0'] | [b'1'..=b'9', ..] => str::from_utf8(digits).ok()?.parse().ok(),
        _ => None,
    }
}
