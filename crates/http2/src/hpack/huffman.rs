//! Decodes HPACK's Huffman code (RFC 7541, section 5.2 and appendix B).
//!
//! The code is canonical: each code is the one before it plus one, shifted left when the length grows.
//! So the symbols in order of length define it, and the lookup table is computed at compile time.

use super::error::Invalid;

/// A length in bits, and symbols whose codes are that long. The one code that is missing, 30 ones,
/// is the end-of-string symbol, which no string may contain.
#[rustfmt::skip]
const SYMBOLS: &[(u32, &[u8])] = &[
    (5, b"012aceiost"),
    (6, b" %-./3456789=A_bdfghlmnpru"),
    (7, b":BCDEFGHIJKLMNOPQRSTUVWYjkqvwxyz"),
    (8, b"&*,;XZ"),
    (10, b"!\"()?"),
    (11, b"'+|"),
    (12, b"#>"),
    (13, b"\x00$@[]~"),
    (14, b"^}"),
    (15, b"<`{"),
    (19, b"\\\xc3\xd0"),
    (20, b"\x80\x82\x83\xa2\xb8\xc2\xe0\xe2"),
    (21, b"\x99\xa1\xa7\xac\xb0\xb1\xb3\xd1\xd8\xd9\xe3\xe5\xe6"),
    (22, b"\x81\x84\x85\x86\x88\x92\x9a\x9c\xa0\xa3\xa4\xa9\xaa\xad\xb2\xb5\xb9\xba\xbb\xbd"),
    (22, b"\xbe\xc4\xc6\xe4\xe8\xe9"),
    (23, b"\x01\x87\x89\x8a\x8b\x8c\x8d\x8f\x93\x95\x96\x97\x98\x9b\x9d\x9e\xa5\xa6\xa8\xae"),
    (23, b"\xaf\xb4\xb6\xb7\xbc\xbf\xc5\xe7\xef"),
    (24, b"\x09\x8e\x90\x91\x94\x9f\xab\xce\xd7\xe1\xec\xed"),
    (25, b"\xc7\xcf\xea\xeb"),
    (26, b"\xc0\xc1\xc8\xc9\xca\xcd\xd2\xd5\xda\xdb\xee\xf0\xf2\xf3\xff"),
    (27, b"\xcb\xcc\xd3\xd4\xd6\xdd\xde\xdf\xf1\xf4\xf5\xf6\xf7\xf8\xfa\xfb\xfc\xfd\xfe"),
    (28, b"\x02\x03\x04\x05\x06\x07\x08\x0b\x0c\x0e\x0f\x10\x11\x12\x13\x14\x15\x17\x18\x19"),
    (28, b"\x1a\x1b\x1c\x1d\x1e\x1f\x7f\xdc\xf9"),
    (30, b"\x0a\x0d\x16"),
];
const SHORTEST_CODE_BITS: usize = 5;
const LONGEST_CODE_BITS: u32 = 30;

/// Two letters or digits nearly always fit in this many bits. The table then takes 32 KiB.
const LOOKUP_BITS: u32 = 13;
static LOOKUP: [Step; 1 << LOOKUP_BITS] = lookup_table();

/// The whole codes, two at most, that start some [`LOOKUP_BITS`] bits.
#[derive(Clone, Copy)]
struct Step {
    symbols: [u8; 2],
    count: u8,
    /// The length of those codes. `u8::MAX` if the first code is too long for the table.
    bits: u8,
}

/// How long a buffer [`decode`] needs. It may write one byte past the text.
pub(super) fn room_for(encoded: &[u8]) -> usize {
    encoded.len() * 8 / SHORTEST_CODE_BITS + 1
}

pub(super) fn decode<'a>(mut encoded: &[u8], out: &'a mut [u8]) -> Result<&'a [u8], Invalid> {
    // The top `unread` bits of `window` are input, and the rest are zeros.
    let (mut window, mut unread, mut len) = (0_u64, 0_u32, 0);
    loop {
        if unread < LONGEST_CODE_BITS {
            if let Some((word, rest)) = encoded.split_first_chunk() {
                window |= u64::from(u32::from_be_bytes(*word)) << (32 - unread);
                (unread, encoded) = (unread + 32, rest);
            } else {
                for &byte in std::mem::take(&mut encoded) {
                    window |= u64::from(byte) << (56 - unread);
                    unread += 8;
                }
            }
        }
        let step = LOOKUP[(window >> (64 - LOOKUP_BITS)) as usize];
        let used = if u32::from(step.bits) <= unread {
            out[len..len + 2].copy_from_slice(&step.symbols);
            len += usize::from(step.count);
            step.bits.into()
        } else if unread < 8 && window.leading_ones() == unread {
            // Only the last byte's padding is left.
            return Ok(&out[..len]);
        } else {
            let whole = first_code(window).filter(|&(_, bits)| bits <= unread);
            let (symbol, bits) = whole.ok_or(Invalid)?;
            out[len] = symbol;
            len += 1;
            bits
        };
        window <<= used;
        unread -= used;
    }
}

/// The symbol whose code is at the top of `window`, and that code's length in bits.
const fn first_code(window: u64) -> Option<(u8, u32)> {
    let (mut row, mut past_earlier_rows) = (0, window);
    while row < SYMBOLS.len() {
        let (bits, symbols) = SYMBOLS[row];
        let place = past_earlier_rows >> (64 - bits);
        if place < symbols.len() as u64 {
            return Some((symbols[place as usize], bits));
        }
        past_earlier_rows -= (symbols.len() as u64) << (64 - bits);
        row += 1;
    }
    None
}

const fn lookup_table() -> [Step; 1 << LOOKUP_BITS] {
    let too_long = Step {
        symbols: [0; 2],
        count: 0,
        bits: u8::MAX,
    };
    let (mut table, mut index) = ([too_long; 1 << LOOKUP_BITS], 0);
    while index < table.len() {
        let (step, mut used) = (&mut table[index], 0);
        while step.count < 2
            && let Some((symbol, bits)) = first_code((index as u64) << (64 - LOOKUP_BITS) << used)
            && used + bits <= LOOKUP_BITS
        {
            used += bits;
            step.symbols[step.count as usize] = symbol;
            step.count += 1;
            step.bits = used as u8;
        }
        index += 1;
    }
    table
}
