//! Taking very many scattered records out in one pass.
//!
//! Both trees are in key order, so they are walked side by side. A leaf is searched for once, however
//! many of its records go, and those are recognised by their addresses without being read.

use std::iter::Peekable;

use triomphe::Arc;

use super::{Entry, Node, Tree, route, tidy};
use crate::Record;

impl Tree {
    /// Takes out the keys of the records in `subset`. Returns those of their records that no
    /// snapshot shares a leaf with, for the caller to drop when it has time.
    ///
    /// # Panics
    /// If one is absent.
    pub fn remove_subset(&mut self, subset: &Tree) -> Vec<Record> {
        let (mut released, before) = (Vec::with_capacity(subset.len()), self.len());
        let mut wanted = subset.entries(0..subset.len()).peekable();
        self.remove_before(None, &mut wanted, &mut released);
        assert_eq!(before - self.len(), subset.len(), "every key is present");
        self.lower_root();
        released
    }

    /// Removes those of `wanted` that are lower than `end`, where the next subtree starts.
    fn remove_before<'a>(
        &mut self,
        end: Option<&[u8]>,
        wanted: &mut Peekable<impl Iterator<Item = &'a Entry>>,
        released: &mut Vec<Record>,
    ) {
        let mut goes = |entry: &Entry| wanted.next_if(|next| next.has_key_of(entry)).is_some();
        if let Node::Leaf(entries) = &*self.root
            && !self.root.is_unique()
        {
            // Copying the whole leaf would read every record that goes, to raise its count.
            let kept = entries.iter().filter(|entry| !goes(entry));
            *self = Node::Leaf(kept.cloned().collect()).into();
            return;
        }
        let node = Arc::make_mut(&mut self.root);
        match node {
            Node::Leaf(entries) => {
                let gone = entries.extract_if(.., |entry| goes(entry));
                released.extend(gone.map(|entry| entry.record));
            }
            Node::Branch(children, heads) => {
                while let Some(key) = wanted.peek().map(|next| next.record.key())
                    && end.is_none_or(|end| key < end)
                {
                    let at = route(children, heads, key);
                    let (through, later) = children.split_at_mut(at + 1);
                    let end = later.first().map(|next| &next.floor[..]).or(end);
                    let child = &mut through[at].tree;
                    let before = child.len();
                    child.remove_before(end, wanted, released);
                    assert!(child.len() < before, "the key is present");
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
