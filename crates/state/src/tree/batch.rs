//! Searching for many keys at once.
//!
//! One search is a chain of a dozen cache misses, each waiting for the last. The chains of
//! different keys are independent, so here they advance in step: a tight loop asks for the next
//! link of each, and the processor fetches those together, at a tenth of the cost or less.

use std::ops::Range;

use super::{Entry, Node, Span, Tree, fingerprint, halve, overlapping};
use crate::{
    Record,
    prefetch::{ahead, prefetch},
};

/// What this many searches read stays in the core's own cache.
pub(crate) const BATCH_KEYS: usize = 64;

/// The child or entry to take at each level. Any change to the tree may make it wrong.
pub(super) type Path = [u8; 8];

/// A search that has come as far as `node`.
struct Search<'a> {
    key: &'a [u8],
    node: &'a Node,
    /// The floors or entries that are still to be compared with the key.
    open: Range<usize>,
    path: Path,
}

impl Tree {
    /// Brings into the cache what writes to these keys will read.
    pub fn warm(&self, keys: &[&[u8]]) {
        search_all(keys.iter().map(|key| (self, *key)), true);
    }

    /// Brings into the cache what [`Tree::get`] will read for these keys.
    pub fn warm_for_reads(&self, keys: &[&[u8]]) {
        search_all(keys.iter().map(|key| (self, *key)), false);
    }

    /// Brings into the cache the roots of these trees, and the records of those that are one leaf.
    pub fn warm_small<'a>(trees: impl Iterator<Item = &'a Tree> + Clone) {
        trees.clone().for_each(Tree::prefetch);
        trees.clone().for_each(|tree| tree.root.prefetch());
        for tree in trees {
            if let Node::Leaf(entries) = &*tree.root {
                entries.iter().for_each(|entry| entry.record.prefetch());
            }
        }
    }

    /// Takes out the keys of the records in `subsets`, and returns their records in that order.
    ///
    /// # Panics
    /// If one is absent.
    pub fn remove_all<'a>(
        &mut self,
        subsets: impl Iterator<Item = &'a Tree> + Clone,
    ) -> Vec<Record> {
        subsets.clone().for_each(|tree| tree.root.prefetch());
        let mut records = Vec::with_capacity(subsets.clone().map(Tree::len).sum());
        records.extend(subsets.flat_map(Tree::iter).inspect(|it| it.prefetch()));
        let mut removed = Vec::with_capacity(records.len());
        for batch in records.chunks(BATCH_KEYS) {
            let paths = find_paths(batch.iter().map(|record| (&*self, record.key())));
            for (record, path) in batch.iter().zip(paths) {
                removed.push(self.remove_found(path, record).expect("the key is present"));
                self.lower_root();
            }
        }
        removed
    }

    /// The records from `position` on, for a reader of very many.
    pub fn walk(&self, position: usize) -> impl Iterator<Item = &Record> {
        self.walk_span(position..self.len())
    }

    /// As [`Tree::records`], for a reader who looks into each.
    pub fn walk_span(&self, span: Span) -> impl Iterator<Item = &Record> {
        self.walk_entries(span).map(|entry| &entry.record)
    }

    pub(super) fn walk_entries(&self, span: Span) -> impl Iterator<Item = &Entry> {
        ahead(self.entries_by_twig(span), |entry| entry.record.prefetch())
    }

    /// Asks for all the leaves of a branch together.
    pub(super) fn entries_by_twig(&self, mut span: Span) -> impl Iterator<Item = &Entry> {
        let twigs = std::iter::from_fn(move || {
            let (twig, start) = (!span.is_empty()).then(|| self.twig_at(span.start))?;
            let count = span.len().min(twig.len() - start);
            span.start += count;
            if let Node::Branch(children, _) = &*twig.root {
                let leaves = || overlapping(children, start..start + count);
                leaves().for_each(|(leaf, _)| leaf.prefetch());
                leaves().for_each(|(leaf, _)| leaf.root.prefetch());
            }
            Some(twig.entries(start..start + count))
        });
        twigs.flatten()
    }

    /// The lowest branch that holds `position`, if there is any, and the position within that.
    fn twig_at(&self, position: usize) -> (&Self, usize) {
        if let Node::Branch(children, _) = &*self.root
            && let Some((child, span)) = overlapping(children, position..position + 1).next()
            && let Node::Branch(..) = *child.root
        {
            return child.twig_at(span.start);
        }
        (self, position)
    }

    /// Removes the key of `record`, without a search if `path` still leads to it. The root stays.
    pub(super) fn remove_found(&mut self, path: Path, record: &Record) -> Option<Record> {
        let mut steps = path.into_iter().map(usize::from);
        let removed = self.remove_below(&mut |node| {
            steps.next().filter(|at| match node {
                Node::Leaf(entries) => {
                    (entries.get(*at)).is_some_and(|at| at.record.is_same(record))
                }
                Node::Branch(children, _) => *at < children.len(),
            })
        });
        removed.or_else(|| self.remove_key_below(record.key()))
    }
}

/// Searches for each key in its tree, and brings into the cache what a write to it will read.
pub(super) fn find_paths<'a>(keys: impl Iterator<Item = (&'a Tree, &'a [u8])>) -> Vec<Path> {
    search_all(keys, true)
        .iter()
        .map(|search| search.path)
        .collect()
}

/// With `places_absent`, the search for an absent key goes on to its place within the leaf.
fn search_all<'a>(
    keys: impl Iterator<Item = (&'a Tree, &'a [u8])>,
    places_absent: bool,
) -> Vec<Search<'a>> {
    let start = |(tree, key): (&'a Tree, _)| Search {
        key,
        node: &tree.root,
        open: 0..0,
        path: Path::default(),
    };
    let mut searches: Vec<_> = keys.map(start).collect();
    // The trees may differ in height, so some searches end before others.
    let mut going: Vec<_> = searches.iter_mut().collect();
    for level in 0..size_of::<Path>() {
        going.iter().for_each(|search| search.node.prefetch());
        going
            .iter_mut()
            .for_each(|search| search.open(places_absent));
        bisect(&mut going);
        going.retain_mut(|search| search.descend(level));
    }
    searches
}

fn bisect(searches: &mut [&mut Search]) {
    let is_open = |search: &&mut Search| !search.open.is_empty();
    let mut open: Vec<_> = searches
        .iter_mut()
        .map(|search| &mut **search)
        .filter(is_open)
        .collect();
    while !open.is_empty() {
        open.iter().for_each(|search| search.prefetch_middle());
        (open.iter()).for_each(|search| prefetch(search.node.key(search.middle())));
        for search in &mut open {
            halve(&mut search.open, |at| search.node.key(at) <= search.key);
        }
        open.retain(is_open);
    }
}

impl Search<'_> {
    /// Narrows the search as far as it can without reading a key.
    fn open(&mut self, places_absent: bool) {
        self.open = match self.node {
            Node::Leaf(entries) => {
                let wanted = fingerprint(self.key);
                let found = entries.iter().position(|entry| entry.fingerprint == wanted);
                let unsearched = if places_absent { entries.len() } else { 0 };
                found.map_or(0..unsearched, |at| {
                    entries[at].record.prefetch();
                    at + 1..at + 1
                })
            }
            Node::Branch(children, heads) => {
                let open = heads.undecided(self.key);
                prefetch(&children[open.start - 1].tree);
                open
            }
        };
    }

    fn middle(&self) -> usize {
        self.open.start.midpoint(self.open.end)
    }

    fn prefetch_middle(&self) {
        match self.node {
            Node::Leaf(entries) => entries[self.middle()].record.prefetch(),
            Node::Branch(children, _) => prefetch(&children[self.middle()]),
        }
    }

    /// Returns false at a leaf.
    fn descend(&mut self, level: usize) -> bool {
        let at = self.open.start.saturating_sub(1);
        self.path[level] = at as u8;
        let Node::Branch(children, _) = self.node else {
            return false;
        };
        children[at].tree.prefetch();
        self.node = &children[at].tree.root;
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

    /// Asks for what [`Search::open`] reads.
    pub(super) fn prefetch(&self) {
        match self {
            Self::Leaf(entries) => prefetch(&entries[..]),
            Self::Branch(_, heads) => prefetch(&**heads),
        }
    }
}
