//! Reads a database. The crates that do so map the file and trust it; here every offset is checked, and a
//! walk cannot loop.

use std::{fs::File, os::unix::fs::FileExt};

use bytes::{Buf, Bytes};

use super::{BRANCH, HEADER_BYTES, IS_BUCKET, LEAF, MAGIC, VERSION, fnv1a};
use crate::{Error, error::damaged};

const META_CHECKED_BYTES: usize = 56;
const PAGE_SIZES: std::ops::RangeInclusive<u64> = 512..=1 << 20;

pub(crate) struct Database<'a> {
    file: &'a File,
    page_size: u64,
    pages: u64,
    root: u64,
}

/// A bucket's keys and values, in key order.
pub(crate) struct Entries<'a> {
    database: &'a Database<'a>,
    /// The pages from the root down to the current leaf.
    path: Vec<Page>,
    /// A sound tree has each page once, so reading more than the file holds means a loop.
    pages_left: u64,
}

pub(crate) struct Entry {
    pub key: Bytes,
    pub value: Bytes,
    is_bucket: bool,
}

struct Page {
    bytes: Bytes,
    is_leaf: bool,
    count: usize,
    next: usize,
}

struct Meta {
    page_size: u64,
    root: u64,
    transaction: u64,
}

pub(crate) fn is_database(start: &[u8]) -> bool {
    start
        .get(HEADER_BYTES..)
        .is_some_and(|meta| meta.starts_with(&MAGIC))
}

impl<'a> Database<'a> {
    /// Reads the first `len` bytes of `file`.
    pub fn open(file: &'a File, len: u64) -> Result<Self, Error> {
        let first = Meta::read(file, 0).ok_or_else(|| damaged("its first page is not valid"))?;
        let meta = match Meta::read(file, first.page_size) {
            Some(second) if second.transaction > first.transaction => second,
            _ => first,
        };
        Ok(Self {
            file,
            page_size: meta.page_size,
            pages: len / meta.page_size,
            root: meta.root,
        })
    }

    /// `None` if there is no such bucket.
    pub fn bucket(&self, name: &str) -> Result<Option<Entries<'_>>, Error> {
        let mut buckets = self.walk();
        buckets.descend(self.root)?;
        for entry in buckets {
            let Entry {
                key,
                value,
                is_bucket,
            } = entry?;
            if is_bucket && key == name {
                let mut entries = self.walk();
                match slice(&value, 0, HEADER_BYTES)?.get_u64_le() {
                    0 => entries.path.push(Page::new(value.slice(HEADER_BYTES..))?),
                    root => entries.descend(root)?,
                }
                return Ok(Some(entries));
            }
        }
        Ok(None)
    }

    fn walk(&self) -> Entries<'_> {
        Entries {
            database: self,
            path: Vec::new(),
            pages_left: self.pages,
        }
    }

    fn read_pages(&self, first: u64, count: u64) -> Result<Bytes, Error> {
        if first.saturating_add(count) > self.pages {
            return Err(damaged(format!("page {first} runs past its end")));
        }
        let mut bytes = vec![0; (count * self.page_size) as usize];
        self.file
            .read_exact_at(&mut bytes, first * self.page_size)?;
        Ok(bytes.into())
    }
}

impl Meta {
    fn read(file: &File, offset: u64) -> Option<Self> {
        let mut bytes = [0; META_CHECKED_BYTES + 8];
        file.read_exact_at(&mut bytes, offset + HEADER_BYTES as u64)
            .ok()?;
        let at = |offset: usize| &bytes[offset..];
        let meta = Self {
            page_size: at(8).get_u32_le().into(),
            root: at(16).get_u64_le(),
            transaction: at(48).get_u64_le(),
        };
        let is_valid = bytes.starts_with(&MAGIC)
            && at(4).get_u32_le() == VERSION
            && PAGE_SIZES.contains(&meta.page_size)
            && at(META_CHECKED_BYTES).get_u64_le() == fnv1a(&bytes[..META_CHECKED_BYTES]);
        is_valid.then_some(meta)
    }
}

impl Entries<'_> {
    /// How much of the file this walk has read.
    pub fn bytes_read(&self) -> u64 {
        (self.database.pages - self.pages_left) * self.database.page_size
    }

    fn descend(&mut self, id: u64) -> Result<(), Error> {
        let mut bytes = self.database.read_pages(id, 1)?;
        let span = 1 + u64::from((&bytes[12..]).get_u32_le());
        let left = self.pages_left.checked_sub(span);
        self.pages_left = left.ok_or_else(|| damaged("its pages form a loop or overlap"))?;
        if span > 1 {
            bytes = self.database.read_pages(id, span)?;
        }
        self.path.push(Page::new(bytes)?);
        Ok(())
    }

    fn try_next(&mut self) -> Result<Option<Entry>, Error> {
        while let Some(page) = self.path.last_mut() {
            if page.next == page.count {
                self.path.pop();
                continue;
            }
            page.next += 1;
            let offset = page.next * HEADER_BYTES;
            let mut element = slice(&page.bytes, offset, HEADER_BYTES)?;
            if !page.is_leaf {
                self.descend((&element[8..]).get_u64_le())?;
                continue;
            }
            let [flags, key_offset, key_len, value_len] = [(); 4].map(|()| element.get_u32_le());
            let key_start = offset + key_offset as usize;
            return Ok(Some(Entry {
                key: slice(&page.bytes, key_start, key_len as usize)?,
                value: slice(
                    &page.bytes,
                    key_start + key_len as usize,
                    value_len as usize,
                )?,
                is_bucket: flags & IS_BUCKET != 0,
            }));
        }
        Ok(None)
    }
}

impl Iterator for Entries<'_> {
    type Item = Result<Entry, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        self.try_next().transpose()
    }
}

impl Page {
    fn new(bytes: Bytes) -> Result<Self, Error> {
        let mut header = slice(&bytes, 8, 4)?;
        let (kind, count) = (header.get_u16_le(), header.get_u16_le());
        if kind != BRANCH && kind != LEAF {
            return Err(damaged("a page of its tree is neither a branch nor a leaf"));
        }
        Ok(Self {
            bytes,
            is_leaf: kind == LEAF,
            count: count.into(),
            next: 0,
        })
    }
}

fn slice(bytes: &Bytes, start: usize, len: usize) -> Result<Bytes, Error> {
    if start + len > bytes.len() {
        return Err(damaged("an entry runs past its page"));
    }
    Ok(bytes.slice(start..start + len))
}
