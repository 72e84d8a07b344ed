//! What commands print: lines for people, or one JSON object a line for programs.
//!
//! Keys and values are bytes that someone else chose. In text they are escaped, so that they can
//! neither forge a line nor drive the terminal. In JSON, bytes that are not UTF-8 go in base64
//! under another name (`value_base64` for `value`), so that nothing is lost or ambiguous.

mod detached;

use std::io::{self, BufWriter, Stdout, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tidewater_client::{KeyValue, LeaseId};

pub use self::detached::{Stream, detach, drain};

#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Print one JSON object a line
    #[arg(long, help_heading = "Output")]
    pub json: bool,
}

/// Buffers many records. Nothing is certain to be out until [`Printer::flush`].
pub struct Printer<W: Write = Stdout> {
    format: Format,
    out: BufWriter<W>,
}

impl Format {
    pub fn printer(self) -> Printer {
        self.printer_to(io::stdout())
    }

    pub fn printer_to<W: Write>(self, out: W) -> Printer<W> {
        Printer {
            format: self,
            out: BufWriter::with_capacity(1 << 16, out),
        }
    }

    /// Prints one record at once.
    pub fn print(
        self,
        text: impl FnOnce() -> String,
        json: impl FnOnce() -> Value,
    ) -> io::Result<()> {
        let mut printer = self.printer_to(Stream::Out);
        printer.record(text, json)?;
        printer.flush()
    }

    /// Prints the record of a change that has been made. If that fails, the command must not, or its
    /// exit code would deny the change.
    pub fn confirm(self, text: impl FnOnce() -> String, json: impl FnOnce() -> Value) {
        if let Err(error) = self.print(text, json) {
            eprintln!("warning: it is done, but the result cannot be printed: {error}");
        }
    }
}

impl<W: Write> Printer<W> {
    pub fn record(
        &mut self,
        text: impl FnOnce() -> String,
        json: impl FnOnce() -> Value,
    ) -> io::Result<()> {
        if self.format.json {
            serde_json::to_writer(&mut self.out, &json())?;
            writeln!(self.out)
        } else {
            writeln!(self.out, "{}", text())
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

pub fn escape(bytes: &[u8]) -> String {
    // Without an early exit this is vectorized, and most text needs nothing more.
    let is_plain = |plain, byte: &u8| plain & matches!(byte, b' '..=b'[' | b']'..=b'~');
    if bytes.iter().fold(true, is_plain) {
        return String::from_utf8_lossy(bytes).into_owned();
    }
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            if character.is_control() || is_hidden(character) || character == '\\' {
                text.extend(character.escape_default());
            } else {
                text.push(character);
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

/// Those that reorder or break a line, or take no room in it. The two joiners, which some scripts need, are not.
fn is_hidden(character: char) -> bool {
    matches!(
        character,
        '\u{ad}' | '\u{61c}' | '\u{180e}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}'
            | '\u{2060}'..='\u{206f}' | '\u{feff}' | '\u{fff9}'..='\u{fffb}' | '\u{e0000}'..='\u{e007f}'
    )
}

/// Adds a field of bytes to a JSON object.
pub fn with_bytes(mut object: Value, name: &str, bytes: &[u8]) -> Value {
    match str::from_utf8(bytes) {
        Ok(text) => object[name] = text.into(),
        Err(_) => object[format!("{name}_base64")] = BASE64_STANDARD.encode(bytes).into(),
    }
    object
}

pub fn entry_text(entry: &KeyValue) -> String {
    format!("{}\t{}", escape(&entry.key), escape(&entry.value))
}

pub fn entry_json(entry: &KeyValue) -> Value {
    let mut object = json!({
        "create_revision": entry.create_revision,
        "mod_revision": entry.mod_revision,
        "version": entry.version,
    });
    if entry.lease != 0 {
        // In hex, as etcdctl takes it. As a number it would be too large for many JSON readers.
        object["lease"] = LeaseId(entry.lease).to_string().into();
    }
    with_bytes(with_bytes(object, "key", &entry.key), "value", &entry.value)
}

/// Rows of cells, in aligned columns.
pub fn table(rows: &[Vec<String>]) -> String {
    let width = |column: usize| {
        // A row's last cell may run on, as an error message does.
        let padded = rows.iter().filter(|row| column + 1 < row.len());
        padded.map(|row| row[column].chars().count()).max()
    };
    let widths: Vec<usize> = (0..).map_while(width).chain([0]).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths);
        let cells: Vec<_> = cells
            .map(|(cell, &width)| format!("{cell:width$}"))
            .collect();
        cells.join("  ").trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_cannot_forge_a_line_or_reach_the_terminal() {
        assert_eq!(
            escape(b"a\tb\n\x1b[2J\\n\xffcaf\xc3\xa9"),
            r"a\tb\n\u{1b}[2J\\n\xffcafé"
        );
    }

    #[test]
    fn text_cannot_be_reordered_or_hidden() {
        assert_eq!(
            escape("a\u{202e}b\u{2066}\u{200b}\u{2028} שלום हिंदी".as_bytes()),
            r"a\u{202e}b\u{2066}\u{200b}\u{2028} שלום हिंदी"
        );
    }

    #[test]
    fn json_keeps_bytes_that_are_not_text() {
        assert_eq!(with_bytes(json!({}), "v", b"hi"), json!({"v": "hi"}));
        assert_eq!(
            with_bytes(json!({}), "v", b"\xff"),
            json!({"v_base64": "/w=="})
        );
    }
}
