//! The pieces that every format is made of: varints, checksummed blocks and the preamble.
//!
//! A *block* is some bytes followed by their XXH3. The hash is seeded with where the block
//! belongs, so that a good block in the wrong place is damage too. Every file opens with a
//! *preamble*, a block that names the kind of file and its version. Because the preamble has its
//! own checksum, a flipped bit is never taken for a newer format.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::{Result, StorageError};

pub(crate) const CHECKSUM_BYTES: usize = 8;
pub(crate) const PREAMBLE_BYTES: usize = 16 + CHECKSUM_BYTES;

pub(crate) fn checksum(bytes: &[u8], seed: u64) -> u64 {
    // A fuzzer cannot guess a checksum, and would never reach the parsers behind one.
    if cfg!(fuzzing) {
        return 0;
    }
    xxh3_64_with_seed(bytes, seed)
}

/// Turns `out[start..]` into a block.
pub(crate) fn close_block(out: &mut Vec<u8>, start: usize, seed: u64) {
    let sum = checksum(&out[start..], seed);
    out.extend_from_slice(&sum.to_le_bytes());
}

/// The contents of a block, unless it is damaged.
pub(crate) fn open_block(block: &[u8], seed: u64) -> Option<&[u8]> {
    let (contents, sum) = block.split_last_chunk::<CHECKSUM_BYTES>()?;
    (checksum(contents, seed) == u64::from_le_bytes(*sum)).then_some(contents)
}

/// A kind of file, and the version of it that this build writes.
#[derive(Clone, Copy)]
pub(crate) struct Format {
    pub magic: [u8; 12],
    pub version: u32,
}

impl Format {
    pub fn preamble(self) -> Vec<u8> {
        let mut out = [&self.magic[..], &self.version.to_le_bytes()].concat();
        close_block(&mut out, 0, 0);
        out
    }

    /// The version in a preamble that has been checked.
    pub fn version_in(preamble: &[u8]) -> Option<u32> {
        Some(u32::from_le_bytes(*preamble.get(12..)?.first_chunk()?))
    }

    /// Checks the preamble that `bytes` starts with, and returns the rest.
    pub fn check<'a>(self, file: &str, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let parse = || {
            let (block, rest) = bytes.split_at_checked(PREAMBLE_BYTES)?;
            let version = open_block(block, 0)?.strip_prefix(&self.magic)?;
            Some((u32::from_le_bytes(version.try_into().ok()?), rest))
        };
        match parse() {
            Some((found, _)) if found > self.version => Err(StorageError::NewerFormat {
                file: file.to_owned(),
                found,
                supported: self.version,
            }),
            Some((_, rest)) => Ok(rest),
            None => Err(StorageError::damaged(file, "its preamble is wrong")),
        }
    }
}

/// Appends the values that [`Decoder`] reads.
pub(crate) trait Encode {
    fn varint(&mut self, value: u64);
    /// A length, then the bytes.
    fn sized(&mut self, bytes: &[u8]);
}

impl Encode for Vec<u8> {
    fn varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    fn sized(&mut self, bytes: &[u8]) {
        self.varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

/// Reads values off the front of a slice. `None` means that the input is malformed.
#[derive(Clone, Copy)]
pub(crate) struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline]
    pub fn sized(&mut self) -> Option<&'a [u8]> {
        let len = usize::try_from(self.varint()?).ok()?;
        self.0.split_off(..len)
    }

    pub fn fixed(&mut self) -> Option<u64> {
        Some(u64::from_le_bytes(self.0.split_off(..8)?.try_into().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_refused_and_a_flipped_version_bit_is_damage() {
        let format = |version| Format {
            magic: *b"tidewater-ab",
            version,
        };
        assert!(format(1).check("f", &format(1).preamble()).is_ok());
        assert!(matches!(
            format(1).check("f", &format(2).preamble()),
            Err(StorageError::NewerFormat { found: 2, .. })
        ));
        let mut flipped = format(1).preamble();
        flipped[12] ^= 2;
        assert!(matches!(
            format(1).check("f", &flipped),
            Err(StorageError::Damaged { .. })
        ));
    }

    #[test]
    fn varints_round_trip_and_cut_ones_are_malformed() {
        for value in [0, 127, 128, 1 << 35, u64::MAX] {
            let mut out = Vec::new();
            out.varint(value);
            assert_eq!(Decoder(&out).varint(), Some(value));
            assert_eq!(Decoder(&out[..out.len() - 1]).varint(), None);
        }
    }
}
