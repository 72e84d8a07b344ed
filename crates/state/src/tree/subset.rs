//! Taking very many scattered records out in one pass.
//!
//! Both trees are in key order, so they are walked side by side. A leaf is searched for once, however
//! many of its records go, and those are recognised by their addresses without being read.

use std::iter::Peekable;

use triomphe::Arc;

use super::{Entry, Node, Tree, route, tidy};
use crate::Record;

impl Tree {
    /// Takes out the keys of the records in `subset`, and returns their records in key order.
    ///
    /// # Panics
    /// If one is absent.
    pub fn remove_subset(&mut self, subset: &Tree) -> Vec<Record> {
        let mut removed = Vec::with_capacity(subset.len());
        let mut wanted = subset.entries(0..subset.len()).peekable();
        self.remove_before(None, &mut wanted, &mut removed);
        assert_eq!(removed.len(), subset.len(), "every key is present");
        self.lower_root();
        removed
    }

    /// Removes those of `wanted` that are lower than `end`, where the next subtree starts.
    fn remove_before<'a>(
        &mut self,
        end: Option<&[u8]>,
        wanted: &mut Peekable<impl Iterator<Item = &'a Entry>>,
        removed: &mut Vec<Record>,
    ) {
        let node = Arc::make_mut(&mut self.root);
        match node {
            Node::Leaf(entries) => {
                let gone = entries.extract_if(.., |entry| {
                    wanted.next_if(|next| next.has_key_of(entry)).is_some()
                });
                removed.extend(gone.map(|entry| entry.record));
            }
            Node::Branch(children, heads) => {
                while let Some(key) = wanted.peek().map(|next| next.record.key())
                    && end.is_none_or(|end| key < end)
                {
                    let (at, before) = (route(children, heads, key), removed.len());
                    let (through, later) = children.split_at_mut(at + 1);
                    let end = later.first().map(|next| &next.floor[..]).or(end);
                    through[at].tree.remove_before(end, wanted, removed);
                    assert!(removed.len() > before, "the key is present");
                }
                tidy(children, heads);
            }
        }
        self.summary = node.summary();
    }
}

impl Entry {
    fn has_key_of(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
            && (self.record.is_same(&other.record) || self.record.key() == other.record.key())
    }
}
