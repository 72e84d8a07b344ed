//! Cuts a request body into its JSON objects. A streaming call sends any number, one after
//! another, and a chunk may end anywhere.

use bytes::{Buf, Bytes, BytesMut};
use tidewater_wire::{Code, Status, errors};

const NOT_AN_OBJECT: Status = Status::constant(
    Code::InvalidArgument,
    "bad JSON request: expected an object",
);

/// Finds where each object ends, looking at each byte once. Parsing comes afterwards.
#[derive(Default)]
pub struct Objects {
    max_len: usize,
    buffer: BytesMut,
    scanned: usize,
    depth: usize,
    in_string: bool,
    escaped: bool,
}

impl Objects {
    pub fn new(max_len: usize) -> Self {
        Self {
            max_len,
            ..Self::default()
        }
    }

    pub fn push(&mut self, chunk: &[u8]) {
        self.buffer.extend_from_slice(chunk);
    }

    pub fn next_object(&mut self) -> Result<Option<Bytes>, Status> {
        while let Some(&byte) = self.buffer.get(self.scanned) {
            // Between objects: white space, or the byte-order mark of a file saved on Windows.
            if self.depth == 0
                && (byte.is_ascii_whitespace() || "\u{feff}".as_bytes().contains(&byte))
            {
                self.buffer.advance(1);
                continue;
            }
            self.scanned += 1;
            if self.scanned > self.max_len {
                return Err(errors::REQUEST_TOO_LARGE);
            }
            match byte {
                _ if self.escaped => self.escaped = false,
                b'\\' if self.in_string => self.escaped = true,
                b'"' if self.depth > 0 => self.in_string = !self.in_string,
                _ if self.in_string => {}
                b'{' => self.depth += 1,
                _ if self.depth == 0 => return Err(NOT_AN_OBJECT),
                b'}' => self.depth -= 1,
                _ => {}
            }
            if self.depth == 0 {
                // The object takes the buffer with it, so that an idle stream does not keep a long one.
                let object = self.buffer.split_to(std::mem::take(&mut self.scanned));
                if self.buffer.len() < object.len() {
                    self.buffer = BytesMut::from(&self.buffer[..]);
                }
                return Ok(Some(object.freeze()));
            }
        }
        Ok(None)
    }

    /// The bytes so far of an unfinished object.
    pub fn len(&self) -> usize {
        self.buffer.len()
    }

    /// False in the middle of an object.
    pub fn is_empty(&self) -> bool {
        self.buffer.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_come_out_whole_however_the_body_is_cut() {
        let expected = [r#"{"a":{"b":"}\"{\\"}}"#, "{}", r#"{"c":[{}]}"#];
        let body = format!(
            "\u{feff}{}\r\n {}{}\n",
            expected[0], expected[1], expected[2]
        );
        for size in 1..=body.len() {
            let mut objects = Objects::new(100);
            let mut seen = Vec::new();
            for chunk in body.as_bytes().chunks(size) {
                objects.push(chunk);
                seen.extend(std::iter::from_fn(|| objects.next_object().unwrap()));
            }
            assert_eq!(seen, expected);
            assert!(objects.is_empty());
        }
    }

    #[test]
    fn anything_else_is_refused_before_it_ends() {
        for (body, error) in [
            ("[", NOT_AN_OBJECT),
            ("\"", NOT_AN_OBJECT),
            ("}", NOT_AN_OBJECT),
            ("{{{{{", errors::REQUEST_TOO_LARGE),
        ] {
            let mut objects = Objects::new(4);
            objects.push(body.as_bytes());
            assert_eq!(objects.next_object(), Err(error));
        }
    }
}
