//! How a claim shares its name. The key's name says it, since that never changes and is always in memory.

use std::{fmt, mem::discriminant};

use tidewater_wire::sharingpb::MAX_PARTITIONS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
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
        let (id, kind) = split_at_first(text, b'+').filter(|(id, _)| !id.contains(&b'/'))?;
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

pub(super) fn split_at_first(text: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let at = text.iter().position(|&byte| byte == separator)?;
    Some((&text[..at], &text[at + 1..]))
}

/// Takes no sign and no leading zero, so that each number has one spelling.
pub(super) fn parse_number(digits: &[u8]) -> Option<u32> {
    match digits {
        [b'0'] | [b'1'..=b'9', ..] => str::from_utf8(digits).ok()?.parse().ok(),
        _ => None,
    }
}
