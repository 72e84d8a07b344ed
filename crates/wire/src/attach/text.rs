//! Bytes as their difference from a base: literals, and copies from the base.
//!
//! The records of one service mostly have the same fields in the same order, so a match is looked for
//! only near the place where the last one ended. That needs no index of the base.

use prost::encoding::encode_varint;

use super::{BadUpdate, MAX_VIEW_BYTES, take_number};

/// A shorter match costs more than it saves.
const LEAST_MATCH: usize = 4;
/// How much longer or shorter than the base's a field may be, and the text after it still match.
const DRIFT: usize = 8;
/// After so many bytes without a match the text is taken to be unlike the base.
const LONGEST_MISS: usize = 64;

pub(super) fn put(text: &[u8], base: &[u8], out: &mut Vec<u8>) {
    let (mut written, mut at, mut copied_to) = (0, 0, 0);
    while at - written < LONGEST_MISS
        && !base.is_empty()
        && let Some(start) = text[at..].first_chunk::<LEAST_MATCH>()
    {
        let expected = copied_to + at - written;
        let Some(from) = find_near(start, base, expected) else {
            at += 1;
            continue;
        };
        let pairs = text[at..].iter().zip(&base[from..]);
        let len = pairs.take_while(|(ours, theirs)| ours == theirs).count();
        put_literals(&text[written..at], out);
        encode_varint(2 * len as u64 + u64::from(from != expected), out);
        if from != expected {
            encode_varint(from as u64, out);
        }
        at += len;
        (written, copied_to) = (at, from + len);
    }
    put_literals(&text[written..], out);
    out.push(0);
}

fn find_near(wanted: &[u8; LEAST_MATCH], base: &[u8], expected: usize) -> Option<usize> {
    if base.get(expected..).and_then(<[u8]>::first_chunk) == Some(wanted) {
        return Some(expected);
    }
    let first = expected.saturating_sub(DRIFT);
    let near = base.get(first..base.len().min(expected + DRIFT + LEAST_MATCH))?;
    let offset = near.windows(LEAST_MATCH).position(|it| it == wanted)?;
    Some(first + offset)
}

fn put_literals(literals: &[u8], out: &mut Vec<u8>) {
    encode_varint(literals.len() as u64, out);
    out.extend_from_slice(literals);
}

/// Appends the text at the start of `input` to `out`.
pub(super) fn take(input: &mut &[u8], base: &[u8], out: &mut Vec<u8>) -> Result<(), BadUpdate> {
    let take_length = |input: &mut &[u8]| match take_number(input)? {
        number if number <= 4 * MAX_VIEW_BYTES as u64 => Ok(number as usize),
        _ => Err(BadUpdate::Malformed),
    };
    let (start, mut copied_to) = (out.len(), 0);
    loop {
        let count = take_length(input)?;
        out.extend_from_slice(input.split_off(..count).ok_or(BadUpdate::Malformed)?);
        let copy = take_length(input)?;
        if copy > 0 {
            let from = match copy % 2 {
                0 => copied_to + count,
                _ => take_length(input)?,
            };
            copied_to = from + copy / 2;
            out.extend_from_slice(base.get(from..copied_to).ok_or(BadUpdate::Malformed)?);
        }
        if out.len() - start > MAX_VIEW_BYTES {
            return Err(BadUpdate::Malformed);
        }
        if copy == 0 {
            return Ok(());
        }
    }
}
