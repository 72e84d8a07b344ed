//! Writes a new database in one pass, from entries that come in order.
//!
//! ```text
//! meta | meta | empty free list | a bucket's leaves, then its branches | the next bucket... | the root
//! ```
//!
//! Memory holds one leaf, and the first key of each earlier one: 2 MB for each GB of etcd's keys.

use std::{
    io::{self, Seek, Write},
    mem,
};

use bytes::BufMut;

use super::{BRANCH, HEADER_BYTES, IS_BUCKET, LEAF, MAGIC, VERSION, fnv1a};

pub(crate) const MAX_KEY_BYTES: usize = 32 << 10;
pub(crate) const MAX_VALUE_BYTES: usize = (1 << 31) - 2;

const PAGE_BYTES: usize = 4096;
/// A leaf runs over several pages, as bbolt's own do for a large value. With one page each, values of
/// 2 KiB would leave half of the file empty, and that counts against etcd's quota.
const LEAF_BYTES: usize = 8 * PAGE_BYTES;
/// So many of etcd's revisions fill a page.
const BRANCH_CHILDREN: usize = 120;
const META: u16 = 4;
const FREE_LIST: u16 = 16;
const FREE_LIST_PAGE: u64 = 2;

pub(crate) struct Writer<W> {
    output: W,
    pages: u64,
    /// The leaf that is being filled.
    node: Node,
    /// The earlier leaves of the same bucket.
    leaves: Vec<Child>,
    buckets: Vec<(&'static str, u64)>,
}

#[derive(Default)]
struct Node {
    /// Each one's flags or child page, and the lengths of its key and value.
    elements: Vec<(u64, u32, u32)>,
    data: Vec<u8>,
}

struct Child {
    first_key: Vec<u8>,
    page: u64,
}

impl<W: Write + Seek> Writer<W> {
    pub fn new(mut output: W) -> io::Result<Self> {
        output.write_all(&[0; 2 * PAGE_BYTES])?;
        let mut writer = Self {
            output,
            pages: FREE_LIST_PAGE,
            node: Node::default(),
            leaves: Vec::new(),
            buckets: Vec::new(),
        };
        writer.write_node(FREE_LIST)?;
        Ok(writer)
    }

    pub fn bytes_written(&self) -> u64 {
        self.pages * PAGE_BYTES as u64
    }

    /// Adds to the bucket that [`Writer::end_bucket`] will name. Its keys must rise.
    pub fn put(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.put_element(0, key, value)
    }

    pub fn end_bucket(&mut self, name: &'static str) -> io::Result<()> {
        let root = self.end_tree()?;
        self.buckets.push((name, root));
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.buckets.sort_unstable();
        for (name, root) in mem::take(&mut self.buckets) {
            let bucket = [root, 0].map(u64::to_le_bytes);
            self.put_element(IS_BUCKET, name.as_bytes(), bucket.as_flattened())?;
        }
        let root = self.end_tree()?;
        self.output.rewind()?;
        for id in 0..2 {
            let mut page = header(id, META, 0, 1);
            page.put_slice(&MAGIC);
            for number in [VERSION, PAGE_BYTES as u32, 0] {
                page.put_u32_le(number);
            }
            for number in [root, 0, FREE_LIST_PAGE, self.pages, id] {
                page.put_u64_le(number);
            }
            page.put_u64_le(fnv1a(&page[HEADER_BYTES..]));
            page.resize(PAGE_BYTES, 0);
            self.output.write_all(&page)?;
        }
        self.output.flush()?;
        Ok(self.output)
    }

    fn put_element(&mut self, flags: u32, key: &[u8], value: &[u8]) -> io::Result<()> {
        assert!((1..=MAX_KEY_BYTES).contains(&key.len()) && value.len() <= MAX_VALUE_BYTES);
        let is_full = self.node.len() + HEADER_BYTES + key.len() + value.len() > LEAF_BYTES;
        if is_full && !self.node.elements.is_empty() {
            self.end_leaf()?;
        }
        self.node.push(flags.into(), key, value);
        Ok(())
    }

    fn end_leaf(&mut self) -> io::Result<()> {
        let leaf = self.write_node(LEAF)?;
        self.leaves.push(leaf);
        Ok(())
    }

    /// Returns the root's page.
    fn end_tree(&mut self) -> io::Result<u64> {
        self.end_leaf()?;
        let mut level = mem::take(&mut self.leaves);
        while level.len() > 1 {
            // In equal shares, since bbolt panics when it rebalances under a branch with one child.
            let (children, branches) = (level.len(), level.len().div_ceil(BRANCH_CHILDREN));
            let write = |number: usize| {
                let share = children * number / branches..children * (number + 1) / branches;
                for child in &level[share] {
                    self.node.push(child.page, &child.first_key, &[]);
                }
                self.write_node(BRANCH)
            };
            level = (0..branches).map(write).collect::<io::Result<_>>()?;
        }
        Ok(level[0].page)
    }

    fn write_node(&mut self, kind: u16) -> io::Result<Child> {
        let (len, Node { elements, data }) = (self.node.len(), &mut self.node);
        let span = len.div_ceil(PAGE_BYTES);
        let mut start = header(self.pages, kind, elements.len(), span);
        let mut key_offset = (elements.len() * HEADER_BYTES) as u32;
        for &(flags_or_page, key_len, value_len) in &*elements {
            if kind == LEAF {
                let fields = [flags_or_page as u32, key_offset, key_len, value_len];
                start.put_slice(fields.map(u32::to_le_bytes).as_flattened());
            } else {
                start.put_slice([key_offset, key_len].map(u32::to_le_bytes).as_flattened());
                start.put_u64_le(flags_or_page);
            }
            key_offset = key_offset + key_len + value_len - HEADER_BYTES as u32;
        }
        let first_key_len = elements.first().map_or(0, |(_, len, _)| *len as usize);
        let child = Child {
            first_key: data[..first_key_len].to_vec(),
            page: self.pages,
        };
        data.resize(span * PAGE_BYTES - start.len(), 0);
        self.output.write_all(&start)?;
        self.output.write_all(data)?;
        self.pages += span as u64;
        elements.clear();
        data.clear();
        Ok(child)
    }
}

impl Node {
    fn len(&self) -> usize {
        (1 + self.elements.len()) * HEADER_BYTES + self.data.len()
    }

    fn push(&mut self, flags_or_page: u64, key: &[u8], value: &[u8]) {
        (self.elements).push((flags_or_page, key.len() as u32, value.len() as u32));
        self.data.extend_from_slice(key);
        self.data.extend_from_slice(value);
    }
}

fn header(id: u64, kind: u16, count: usize, span: usize) -> Vec<u8> {
    let mut header = Vec::with_capacity((1 + count) * HEADER_BYTES);
    header.put_u64_le(id);
    header.put_u16_le(kind);
    header.put_u16_le(u16::try_from(count).expect("a leaf ends long before"));
    header.put_u32_le(span as u32 - 1);
    header
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, io::BufWriter};

    use proptest::prelude::*;

    use super::*;
    use crate::bolt::Database;

    type Bucket = BTreeMap<Vec<u8>, Vec<u8>>;

    fn assert_reads_back(buckets: &[Bucket]) {
        let names = ["lease", "key", "meta", "alarm"];
        let file = tempfile::tempfile().unwrap();
        let mut writer = Writer::new(BufWriter::new(&file)).unwrap();
        for (name, bucket) in names.into_iter().zip(buckets) {
            for (key, value) in bucket {
                writer.put(key, value).unwrap();
            }
            writer.end_bucket(name).unwrap();
        }
        writer.finish().unwrap();
        let database = Database::open(&file, file.metadata().unwrap().len()).unwrap();
        for (number, name) in names.into_iter().enumerate() {
            let read = database.bucket(name).unwrap().map(|entries| {
                let entries = entries.map(Result::unwrap);
                Vec::from_iter(entries.map(|it| (it.key.to_vec(), it.value.to_vec())))
            });
            let written = buckets.get(number).cloned().map(Vec::from_iter);
            assert!(read == written, "bucket {name} differs");
        }
    }

    #[test]
    fn trees_of_every_height_read_back() {
        for leaves in [
            BRANCH_CHILDREN,
            BRANCH_CHILDREN + 1,
            2 * BRANCH_CHILDREN + 1,
        ] {
            let entry = |number: usize| (number.to_be_bytes().into(), vec![7; LEAF_BYTES / 2]);
            assert_reads_back(&[(0..leaves).map(entry).collect()]);
        }
        let tiny = |number: u32| (number.to_be_bytes().into(), Vec::new());
        assert_reads_back(&[(0..70_000).map(tiny).collect()]);
    }

    fn bytes(lens: impl Strategy<Value = usize>) -> impl Strategy<Value = Vec<u8>> {
        let fill = |(len, seed): (usize, u64)| seed.to_le_bytes().repeat(len / 8 + 1)[..len].into();
        (lens, any::<u64>()).prop_map(fill)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn whatever_is_written_reads_back(
            buckets in prop::collection::vec(prop::collection::btree_map(
                bytes(prop_oneof![20 => 1..40usize, 1 => Just(MAX_KEY_BYTES)]),
                bytes(prop_oneof![0..100usize, 4000..4100usize, 32_700..32_800usize, 0..100_000usize]),
                0..200,
            ), 0..=4),
        ) {
            assert_reads_back(&buckets);
        }
    }
}
