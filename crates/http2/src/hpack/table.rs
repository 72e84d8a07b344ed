//! The fields that a block can name by index: the static table, then the connection's dynamic table.

use std::{collections::VecDeque, rc::Rc};

use super::{
    error::Invalid,
    field::{Field, Name},
};

/// HTTP/2's default for SETTINGS_HEADER_TABLE_SIZE, in bytes. This server announces no other.
const MAX_CAPACITY: usize = 4096;

/// RFC 7541, appendix A. The first index is 1.
#[rustfmt::skip]
const STATIC_TEXT: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"),
    (":path", "/index.html"), (":scheme", "http"), (":scheme", "https"), (":status", "200"),
    (":status", "204"), (":status", "206"), (":status", "304"), (":status", "400"),
    (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""),
    ("accept", ""), ("access-control-allow-origin", ""), ("age", ""), ("allow", ""),
    ("authorization", ""), ("cache-control", ""), ("content-disposition", ""),
    ("content-encoding", ""), ("content-language", ""), ("content-length", ""),
    ("content-location", ""), ("content-range", ""), ("content-type", ""), ("cookie", ""),
    ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""),
    ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""),
    ("via", ""), ("www-authenticate", ""),
];

thread_local! {
    static STATIC_FIELDS: Rc<[Field; STATIC_TEXT.len()]> = Rc::new(STATIC_TEXT.map(parse_static));
}

fn parse_static((name, value): (&str, &str)) -> Field {
    let field = Name::parse(name.as_bytes()).and_then(|name| name.with_value(value.as_bytes()));
    field.expect("the static table's fields are valid")
}

pub(super) struct Table {
    fixed: Rc<[Field; STATIC_TEXT.len()]>,
    /// Newest first.
    dynamic: VecDeque<Field>,
    /// The sum of the dynamic fields' sizes, in bytes. It never exceeds `capacity`.
    size: usize,
    capacity: usize,
}

impl Table {
    pub fn new() -> Self {
        Self {
            fixed: STATIC_FIELDS.with(Rc::clone),
            dynamic: VecDeque::new(),
            size: 0,
            capacity: MAX_CAPACITY,
        }
    }

    pub fn get(&self, index: usize) -> Result<&Field, Invalid> {
        let at = index.checked_sub(1).ok_or(Invalid)?;
        let dynamic = || self.dynamic.get(at - self.fixed.len());
        self.fixed.get(at).or_else(dynamic).ok_or(Invalid)
    }

    /// A field that is larger than the capacity empties the table.
    pub fn insert(&mut self, field: Field) {
        self.size += field.size();
        self.dynamic.push_front(field);
        self.evict();
    }

    pub fn set_capacity(&mut self, capacity: usize) -> Result<(), Invalid> {
        if capacity > MAX_CAPACITY {
            return Err(Invalid);
        }
        self.capacity = capacity;
        self.evict();
        Ok(())
    }

    fn evict(&mut self) {
        while self.size > self.capacity {
            self.size -= self.dynamic.pop_back().expect("the size is theirs").size();
        }
    }
}
