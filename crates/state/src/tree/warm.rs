//! Bringing into the cache what writes to some keys are about to read.
//!
//! One search is a chain of a dozen cache misses, each waiting for the last. The chains of
//! different keys are independent, so here they advance in step: a tight loop asks for the next
//! link of each, and the processor fetches those together. Nothing is changed or returned, so a
//! mistake here can cost only time.

use std::{hint::black_box, ops::Range};

use super::{Node, Tree, fingerprint};

/// A search that has come as far as `node`.
struct Search<'a> {
    key: &'a [u8],
    node: &'a Node,
    /// The entries or children that are still to be compared with the key.
    open: Range<usize>,
}

impl Tree {
    pub fn warm(&self, keys: &[&[u8]]) {
        let start = |key| Search {
            key,
            node: &self.root,
            open: 0..0,
        };
        let mut searches: Vec<_> = keys.iter().copied().map(start).collect();
        while !searches.is_empty() {
            searches.iter().for_each(|search| touch(search.node.width()));
            searches.iter().for_each(|search| search.node.touch_index());
            searches.iter_mut().for_each(Search::open);
            bisect(&mut searches);
            searches.retain_mut(Search::descend);
        }
    }
}

fn bisect(searches: &mut [Search]) {
    let mut open: Vec<_> = searches.iter_mut().collect();
    let mut keys = Vec::with_capacity(open.len());
    loop {
        open.retain(|search| !search.open.is_empty());
        if open.is_empty() {
            return;
        }
        keys.clear();
        keys.extend(open.iter().map(|search| search.node.key(search.middle())));
        keys.iter().for_each(|key| touch((key.first().copied(), key.last().copied())));
        for (search, key) in open.iter_mut().zip(&keys) {
            let (middle, Range { start, end }) = (search.middle(), search.open.clone());
            let (above, below) = (middle + 1..end, start..middle);
            search.open = std::hint::select_unpredictable(*key <= search.key, above, below);
        }
    }
}

impl Search<'_> {
    fn open(&mut self) {
        self.open = match self.node {
            Node::Leaf(entries) => {
                let wanted = fingerprint(self.key);
                let found = entries.iter().position(|entry| entry.fingerprint == wanted);
                found.map_or(0..entries.len(), |at| at..at + 1)
            }
            Node::Branch(_, heads) => {
                let undecided = heads.undecided(self.key);
                undecided.start + 1..undecided.end + 1
            }
        };
    }

    fn middle(&self) -> usize {
        self.open.start.midpoint(self.open.end)
    }

    /// False at a leaf.
    fn descend(&mut self) -> bool {
        let Node::Branch(children, _) = self.node else {
            return false;
        };
        self.node = &children[self.open.start - 1].tree.root;
        true
    }
}

impl Node {
    fn key(&self, at: usize) -> &[u8] {
        match self {
            Self::Leaf(entries) => entries[at].record.key(),
            Self::Branch(children, _) => &children[at].floor,
        }
    }

    fn touch_index(&self) {
        match self {
            Self::Leaf(entries) => entries.iter().step_by(2).for_each(|entry| touch(entry.fingerprint)),
            Self::Branch(_, heads) => heads.touch(),
        }
    }
}

/// A load that the compiler keeps, and that no later instruction waits for.
pub(super) fn touch<T: Copy>(value: T) {
    black_box(value);
}
