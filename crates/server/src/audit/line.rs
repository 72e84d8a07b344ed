//! One record, as a line of JSON.
//!
//! It is all printable ASCII, so no name can start a record of its own, drive a terminal, or turn
//! the text around it back to front. Long names are cut, so no record is longer than 32 KiB.

use std::{fmt::Display, io::Write, time::SystemTime};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::Value;

use super::{Kind, Outcome};

const MAX_TEXT_BYTES: usize = 1024;
/// Most records fit.
const USUAL_BYTES: usize = 320;

pub(crate) struct Line {
    json: Vec<u8>,
    is_cut: bool,
}

impl Line {
    /// The time comes first, so that `sort` merges files.
    pub(super) fn new(kind: Kind, node: &str) -> Self {
        let mut json = Vec::with_capacity(USUAL_BYTES);
        let time = humantime::format_rfc3339_micros(SystemTime::now().max(SystemTime::UNIX_EPOCH));
        let _ = write!(json, "{{\"time\":\"{time}\"");
        let mut line = Self {
            json,
            is_cut: false,
        };
        line.text("audit", kind.name()).text("node", node);
        line
    }

    pub fn text(&mut self, name: &str, text: &str) -> &mut Self {
        self.is_cut |= text.len() > MAX_TEXT_BYTES;
        let text = &text[..text.floor_char_boundary(MAX_TEXT_BYTES)];
        self.open(name).push(b'"');
        for character in text.chars() {
            match character {
                '"' | '\\' => self.json.extend([b'\\', character as u8]),
                ' '..='~' => self.json.push(character as u8),
                _ => {
                    for unit in character.encode_utf16(&mut [0; 2]) {
                        let _ = write!(self.json, "\\u{unit:04x}");
                    }
                }
            }
        }
        self.json.push(b'"');
        self
    }

    /// What is not UTF-8 goes under `NAME_base64`.
    pub fn bytes(&mut self, name: &str, bytes: &[u8]) -> &mut Self {
        if let Ok(text) = str::from_utf8(bytes) {
            return self.text(name, text);
        }
        self.is_cut |= bytes.len() > MAX_TEXT_BYTES;
        let encoded = BASE64_STANDARD.encode(&bytes[..bytes.len().min(MAX_TEXT_BYTES)]);
        self.formatted(&format!("{name}_base64"), encoded)
    }

    pub fn range(&mut self, key: &[u8], range_end: &[u8]) -> &mut Self {
        self.bytes("key", key);
        match range_end {
            [] => self,
            _ => self.bytes("range_end", range_end),
        }
    }

    /// For ids and addresses, whose text needs no escapes.
    pub fn formatted(&mut self, name: &str, value: impl Display) -> &mut Self {
        let _ = write!(self.open(name), "\"{value}\"");
        self
    }

    pub fn number(&mut self, name: &str, number: impl Into<serde_json::Number>) -> &mut Self {
        self.literal(name, Value::Number(number.into()))
    }

    pub fn flag(&mut self, name: &str, holds: bool) -> &mut Self {
        self.literal(name, holds.into())
    }

    pub(super) fn user(&mut self, user: Option<&str>) -> &mut Self {
        match user {
            Some(user) => self.text("user", user),
            None => self.literal("user", Value::Null),
        }
    }

    pub(super) fn outcome(&mut self, outcome: Outcome) {
        let (name, reason) = match outcome {
            Outcome::Ok => ("ok", ""),
            Outcome::Started => ("started", ""),
            Outcome::Denied(reason) => ("denied", reason),
            Outcome::Failed(reason) => ("failed", reason),
            Outcome::Unknown(reason) => ("unknown", reason),
        };
        self.text("outcome", name);
        if !reason.is_empty() {
            self.text("error", reason);
        }
    }

    pub(super) fn finish(mut self) -> Vec<u8> {
        if self.is_cut {
            self.flag("cut", true);
        }
        self.json.extend_from_slice(b"}\n");
        self.json
    }

    fn literal(&mut self, name: &str, value: Value) -> &mut Self {
        let _ = serde_json::to_writer(self.open(name), &value);
        self
    }

    fn open(&mut self, name: &str) -> &mut Vec<u8> {
        self.json.extend_from_slice(b",\"");
        self.json.extend_from_slice(name.as_bytes());
        self.json.extend_from_slice(b"\":");
        &mut self.json
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(key: &[u8]) -> Value {
        let mut line = Line::new(Kind::Writes, "node");
        line.bytes("key", key);
        let json = line.finish();
        let printable = |byte: &u8| (b' '..=b'~').contains(byte);
        assert!(json[..json.len() - 1].iter().all(printable));
        serde_json::from_slice(&json).unwrap()
    }

    #[test]
    fn every_character_comes_back_from_printable_ascii() {
        let all: Vec<char> = (char::MIN..=char::MAX).collect();
        for text in all.chunks(MAX_TEXT_BYTES / 4).map(String::from_iter) {
            assert_eq!(parsed(text.as_bytes())["key"], text);
        }
        assert_eq!(parsed(b"\xff\n")["key_base64"], "/wo=");
    }

    #[test]
    fn a_long_name_is_cut_between_characters() {
        let record = parsed("€".repeat(1000).as_bytes());
        assert_eq!(record["key"], "€".repeat(MAX_TEXT_BYTES / 3));
        assert_eq!(record["cut"], true);
    }
}
