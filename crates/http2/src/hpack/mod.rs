//! An HPACK decoder (RFC 7541) for whole header blocks.
//!
//! It keeps only the dynamic table between blocks. One byte of a block can stand for 4 KiB of headers,
//! so fields are handed over one at a time, and the caller stops when it has had enough.

mod error;
mod field;
mod huffman;
mod table;

pub(crate) use self::field::Field;
use self::{error::Invalid, field::Name, table::Table};

/// An integer may have this many bytes after its first. They hold 28 bits, far more than any limit.
const MAX_INTEGER_TAIL: u32 = 4;
/// Huffman strings that need no more bytes than this, as a login token does, are decoded on the stack.
const SHORT_STRING_BYTES: usize = 256;

pub(crate) struct Decoder {
    table: Table,
}

impl Decoder {
    pub fn new() -> Self {
        Self {
            table: Table::new(),
        }
    }

    /// Takes the dynamic table size updates, which may come only at the start of a block.
    pub fn start_block(&mut self, block: &mut &[u8]) -> Result<(), Invalid> {
        while let [0x20..0x40, ..] = block {
            self.table.set_capacity(integer(block, 5)?)?;
        }
        Ok(())
    }

    /// Takes one field from the start of `block`.
    pub fn next_field(&mut self, block: &mut &[u8]) -> Result<Field, Invalid> {
        match block.first() {
            Some(0x80..) => self.table.get(integer(block, 7)?).cloned(),
            Some(0x40..0x80) => {
                let field = self.literal(block, 6)?;
                self.table.insert(field.clone());
                Ok(field)
            }
            // "Without indexing" and "never indexed" differ only for proxies.
            Some(..0x20) => self.literal(block, 4),
            Some(0x20..0x40) | None => Err(Invalid),
        }
    }

    fn literal(&self, block: &mut &[u8], prefix_bits: u32) -> Result<Field, Invalid> {
        let name = match integer(block, prefix_bits)? {
            0 => string(block, Name::parse)?,
            index => self.table.get(index)?.name(),
        };
        string(block, |value| name.with_value(value))
    }
}

/// Takes an integer that starts in the low `prefix_bits` of the first byte (section 5.1).
fn integer(block: &mut &[u8], prefix_bits: u32) -> Result<usize, Invalid> {
    let mut next = || {
        block
            .split_off_first()
            .map(|&byte| usize::from(byte))
            .ok_or(Invalid)
    };
    let full_prefix = (1 << prefix_bits) - 1;
    let mut value = next()? & full_prefix;
    if value < full_prefix {
        return Ok(value);
    }
    for place in 0..MAX_INTEGER_TAIL {
        let byte = next()?;
        value += (byte & 0x7f) << (7 * place);
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(Invalid)
}

/// Takes a string literal (section 5.2), and returns what `parse` makes of its text.
fn string<T>(
    block: &mut &[u8],
    parse: impl FnOnce(&[u8]) -> Result<T, Invalid>,
) -> Result<T, Invalid> {
    let is_huffman = matches!(block, [0x80..=0xff, ..]);
    let len = integer(block, 7)?;
    let bytes = block.split_off(..len).ok_or(Invalid)?;
    if !is_huffman {
        return parse(bytes);
    }
    let buffer: &mut [u8] = match huffman::room_for(bytes) {
        ..=SHORT_STRING_BYTES => &mut [0; SHORT_STRING_BYTES],
        room => &mut vec![0; room],
    };
    parse(huffman::decode(bytes, buffer)?)
}
