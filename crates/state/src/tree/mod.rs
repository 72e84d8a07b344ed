//! Records in key order: a copy-on-write B+tree whose branches summarize their subtrees.
//!
//! Cloning a tree copies one pointer. A write copies only those nodes on its path that a clone
//! still shares, so with no snapshot outstanding it changes the tree in place.
//!
//! Each child carries the count of its records and the span of their create revisions. Counts
//! turn a key range into a [`Span`] of positions in two descents, which answers `count` and
//! `limit` without a scan. Create revisions find a lock's holder and a waiter's predecessor with
//! no second index: a search enters only subtrees that hold records on both sides of the revision
//! it asks about. That is one path at either end of a queue, and anywhere in a queue whose keys
//! rise with time, as they do when the store picks the lease ids. In the middle of a shuffled
//! queue it reads every leaf's revisions, though never a record.
//!
//! A large tree's searches cost little but cache misses. [`heads`] spares some, and [`batch`]
//! overlaps the rest. [`parts`] shares a batch of edits among threads.

mod batch;
mod heads;
mod parts;
mod subset;

use std::{
    hint::select_unpredictable,
    ops::{Range, RangeInclusive},
};

use smallvec::SmallVec;
use tidewater_wire::{KeyRange, Revision};
use triomphe::Arc;
use xxhash_rust::xxh3::xxh3_64;

use self::heads::Heads;
pub(crate) use self::{
    batch::BATCH_KEYS,
    parts::{Edit, Part, Routed},
};
use crate::{Record, prefetch::prefetch_at};

/// A node that reaches this many entries or children splits.
const FULL: usize = 32;
/// A node that a removal leaves with fewer than this merges with a neighbour.
const SPARSE: usize = FULL / 4;

/// Records by key, each key once.
#[derive(Clone, Default)]
pub(crate) struct Tree {
    root: Arc<Node>,
    summary: Summary,
}

/// Positions in key order.
pub(crate) type Span = Range<usize>;

/// How many records a set has, and the bounds of their create revisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Summary {
    pub count: usize,
    pub oldest: Revision,
    pub newest: Revision,
}

/// A subtree and what its parent knows about it.
#[derive(Clone)]
pub(crate) struct Child {
    /// No key in the subtree is lower, and every key of the left neighbour is. Searches never
    /// read a first child's floor, so keys may be added below that one.
    floor: SmallVec<[u8; 32]>,
    tree: Tree,
}

enum Node {
    Leaf(Vec<Entry>),
    Branch(Vec<Child>, Box<Heads>),
}

#[derive(Clone)]
struct Entry {
    record: Record,
    /// Copied from the record, so that summing up a leaf does not miss the cache per record.
    created: Revision,
    /// A hash of the key. Bisecting a leaf misses the cache at each record that it compares;
    /// scanning these finds a present key at the cost of one.
    fingerprint: u32,
    /// Copied too: each of our libraries' campaigns asks this of every key in its election.
    is_leased: bool,
}

impl Tree {
    /// Packs records that are in key order into leaves for [`Tree::from_leaves`].
    pub fn pack(records: Vec<Record>) -> Vec<Child> {
        group(records.into_iter().map(Entry::from), Node::Leaf)
    }

    /// Builds the branches above leaves that are in key order.
    pub fn from_leaves(mut level: Vec<Child>) -> Self {
        while level.len() > 1 {
            level = group(level.into_iter(), Node::branch);
        }
        level.pop().map(|root| root.tree).unwrap_or_default()
    }

    pub fn len(&self) -> usize {
        self.summary.count
    }

    /// Asks for the root, and its count of clones.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_at(self.root.heap_ptr(), size_of::<(usize, Node)>());
    }

    pub fn get(&self, key: &[u8]) -> Option<&Record> {
        match &*self.root {
            Node::Leaf(entries) => find(entries, key).map(|at| &entries[at].record),
            Node::Branch(children, heads) => children[route(children, heads, key)].tree.get(key),
        }
    }

    /// The lowest subtree that is sure to have all of `range`. Positions in it are quicker to find.
    pub fn around(&self, range: &KeyRange) -> &Self {
        let Node::Branch(children, heads) = &*self.root else {
            return self;
        };
        let at = route(children, heads, range.start());
        let is_within = children.get(at + 1).is_none_or(|next| match range {
            KeyRange::Key(_) => true,
            KeyRange::Between(_, end) => end[..] <= next.floor[..],
            KeyRange::From(_) => false,
        });
        match is_within {
            true => children[at].tree.around(range),
            false => self,
        }
    }

    pub fn count(&self, range: &KeyRange) -> usize {
        self.around(range).span(range).len()
    }

    /// How many records from the start of `span` on have a lease. It reads none of them.
    pub fn leased_run(&self, span: Span) -> usize {
        let entries = self.entries_by_twig(span);
        entries.take_while(|entry| entry.is_leased).count()
    }

    /// The positions of the keys in `range`.
    pub fn span(&self, range: &KeyRange) -> Span {
        let (start, found) = self.position(range.start());
        match range {
            KeyRange::Key(_) => start..start + usize::from(found),
            KeyRange::Between(_, end) => start..self.position(end).0.max(start),
            KeyRange::From(_) => start..self.len(),
        }
    }

    /// The number of records whose keys are at most `key`.
    pub fn position_after(&self, key: &[u8]) -> usize {
        let (position, found) = self.position(key);
        position + usize::from(found)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Record> + Clone {
        self.records(0..self.len())
    }

    pub fn records(&self, span: Span) -> impl Iterator<Item = &Record> + Clone {
        self.entries(span).map(|entry| &entry.record)
    }

    fn entries(&self, mut span: Span) -> impl Iterator<Item = &Entry> + Clone {
        let leaves = std::iter::from_fn(move || {
            let entries = (!span.is_empty()).then(|| self.leaf_from(span.start))?;
            let wanted = entries.len().min(span.len());
            span.start += wanted;
            Some(&entries[..wanted])
        });
        leaves.flatten()
    }

    /// Stores what `make` returns for the present record of `key`, and returns the replaced one.
    pub fn upsert(
        &mut self,
        key: &[u8],
        make: impl FnOnce(Option<&Record>) -> Record,
    ) -> Option<Record> {
        let (_, replaced) = self.upsert_below(key, make);
        self.raise_root();
        replaced
    }

    fn raise_root(&mut self) {
        if let Some(right) = self.split_if_full() {
            let left = Child {
                floor: SmallVec::new(),
                tree: std::mem::take(self),
            };
            *self = Self::from(Node::branch(vec![left, right]));
        }
    }

    pub fn insert(&mut self, record: Record) -> Option<Record> {
        self.upsert(record.key(), |_| record.clone())
    }

    /// Puts `new` where `old` is, if that is here. They must have the same key and numbers.
    pub fn replace(&mut self, old: &Record, new: &Record) -> bool {
        match Arc::make_mut(&mut self.root) {
            Node::Leaf(entries) => {
                let found = entries.iter_mut().find(|entry| entry.record.is_same(old));
                found.map(|entry| entry.record = new.clone()).is_some()
            }
            Node::Branch(children, heads) => {
                let at = route(children, heads, old.key());
                children[at].tree.replace(old, new)
            }
        }
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<Record> {
        let removed = self.remove_key_below(key);
        self.lower_root();
        removed
    }

    fn remove_key_below(&mut self, key: &[u8]) -> Option<Record> {
        self.remove_below(&mut |node| match node {
            Node::Leaf(entries) => find(entries, key),
            Node::Branch(children, heads) => Some(route(children, heads, key)),
        })
    }

    /// Takes the records in `span` out, in key order, without comparing a key.
    pub fn remove_span(&mut self, span: Span) -> Vec<Record> {
        let mut removed = Vec::with_capacity(span.len());
        if !span.is_empty() {
            self.remove_span_below(span, &mut removed);
            self.lower_root();
        }
        removed
    }

    fn lower_root(&mut self) {
        if self.len() == 0 && matches!(*self.root, Node::Branch(..)) {
            *self = Self::default();
        }
        while let Node::Branch(children, _) = &*self.root
            && let [only] = &children[..]
        {
            *self = only.tree.clone();
        }
    }

    /// Sums up the records in `span` that were created within `window`.
    pub fn summarize(&self, span: Span, window: &RangeInclusive<Revision>) -> Summary {
        let summary = self.try_summarize(span, window, &mut { usize::MAX });
        summary.expect("no tree has so many nodes")
    }

    /// The same, or `None` if that would enter more nodes than there are `visits` left.
    pub fn try_summarize(
        &self,
        span: Span,
        window: &RangeInclusive<Revision>,
        visits: &mut usize,
    ) -> Option<Summary> {
        let Summary { oldest, newest, .. } = self.summary;
        if newest < *window.start() || oldest > *window.end() {
            return Some(Summary::default());
        }
        if span.len() == self.len() && window.contains(&oldest) && window.contains(&newest) {
            return Some(self.summary);
        }
        *visits = visits.checked_sub(1)?;
        match &*self.root {
            Node::Leaf(entries) => entries[span]
                .iter()
                .filter(|entry| window.contains(&entry.created))
                .map(|entry| Some(entry.summary()))
                .sum(),
            Node::Branch(children, _) => overlapping(children, span)
                .map(|(tree, span)| tree.try_summarize(span, window, visits))
                .sum(),
        }
    }

    /// The first record in `span` that was created at `revision`.
    pub fn created_at(&self, span: Span, revision: Revision) -> Option<&Record> {
        self.try_created_at(span, revision, &mut { usize::MAX })
    }

    /// The same, but also `None` if that would enter more nodes than there are `visits` left.
    pub fn try_created_at(
        &self,
        span: Span,
        revision: Revision,
        visits: &mut usize,
    ) -> Option<&Record> {
        if revision < self.summary.oldest || revision > self.summary.newest {
            return None;
        }
        *visits = visits.checked_sub(1)?;
        match &*self.root {
            Node::Leaf(entries) => entries[span]
                .iter()
                .find(|entry| entry.created == revision)
                .map(|entry| &entry.record),
            Node::Branch(children, _) => overlapping(children, span)
                .find_map(|(tree, span)| tree.try_created_at(span, revision, visits)),
        }
    }

    /// How many keys are lower than `key`, and whether it is present.
    fn position(&self, key: &[u8]) -> (usize, bool) {
        match &*self.root {
            Node::Leaf(entries) => match search(entries, key) {
                Ok(at) => (at, true),
                Err(at) => (at, false),
            },
            Node::Branch(children, heads) => {
                let at = route(children, heads, key);
                let before: usize = children[..at].iter().map(|child| child.tree.len()).sum();
                let (within, found) = children[at].tree.position(key);
                (before + within, found)
            }
        }
    }

    /// The entries from `position` to the end of its leaf.
    fn leaf_from(&self, position: usize) -> &[Entry] {
        match &*self.root {
            Node::Leaf(entries) => &entries[position..],
            Node::Branch(children, _) => {
                let (tree, span) = overlapping(children, position..position + 1)
                    .next()
                    .expect("the position is within the tree");
                tree.leaf_from(span.start)
            }
        }
    }

    /// Also returns the create revision of the new record.
    fn upsert_below(
        &mut self,
        key: &[u8],
        make: impl FnOnce(Option<&Record>) -> Record,
    ) -> (Revision, Option<Record>) {
        let node = Arc::make_mut(&mut self.root);
        let (created, replaced) = match node {
            Node::Leaf(entries) => match search(entries, key) {
                Ok(at) => {
                    let entry = Entry::from(make(Some(&entries[at].record)));
                    let old = std::mem::replace(&mut entries[at], entry);
                    (entries[at].created, Some(old.record))
                }
                Err(at) => {
                    entries.insert(at, make(None).into());
                    (entries[at].created, None)
                }
            },
            Node::Branch(children, heads) => {
                let at = route(children, heads, key);
                let outcome = children[at].tree.upsert_below(key, make);
                if let Some(right) = children[at].tree.split_if_full() {
                    children.insert(at + 1, right);
                    **heads = Heads::new(children);
                }
                outcome
            }
        };
        match &replaced {
            None => self.summary = [self.summary, Summary::of_one(created)].into_iter().sum(),
            Some(old) if old.create_revision() != created => self.summary = node.summary(),
            Some(_) => {}
        }
        (created, replaced)
    }

    /// Removes the entry that `choose` leads to, by naming a position in each node.
    fn remove_below(&mut self, choose: &mut impl FnMut(&Node) -> Option<usize>) -> Option<Record> {
        let at = choose(&self.root)?;
        let node = Arc::make_mut(&mut self.root);
        let removed = match node {
            Node::Leaf(entries) => entries.remove(at).record,
            Node::Branch(children, heads) => {
                let removed = children[at].tree.remove_below(choose)?;
                if children[at].is_sparse() && children.len() > 1 {
                    merge(children, at.saturating_sub(1));
                    **heads = Heads::new(children);
                }
                removed
            }
        };
        if [self.summary.oldest, self.summary.newest].contains(&removed.create_revision()) {
            self.summary = node.summary();
        } else {
            self.summary.count -= 1;
        }
        Some(removed)
    }

    fn remove_span_below(&mut self, span: Span, removed: &mut Vec<Record>) {
        let node = Arc::make_mut(&mut self.root);
        match node {
            Node::Leaf(entries) => removed.extend(entries.drain(span).map(|entry| entry.record)),
            Node::Branch(children, heads) => {
                let mut next = 0;
                for Child { tree, .. } in children.iter_mut() {
                    let part = part_of(&span, &mut next, tree);
                    if !part.is_empty() {
                        tree.remove_span_below(part, removed);
                    }
                }
                tidy(children, heads);
            }
        }
        self.summary = node.summary();
    }

    fn split_if_full(&mut self) -> Option<Child> {
        let width = self.root.width();
        if width < FULL {
            return None;
        }
        let node = Arc::make_mut(&mut self.root);
        let right = match node {
            Node::Leaf(entries) => {
                let right = entries.split_off(width / 2);
                // When keys come in order, this half never grows again.
                entries.shrink_to_fit();
                Node::Leaf(right)
            }
            Node::Branch(children, heads) => {
                let right = children.split_off(width / 2);
                **heads = Heads::new(children);
                Node::branch(right)
            }
        };
        self.summary = node.summary();
        Some(right.into())
    }
}

fn fingerprint(key: &[u8]) -> u32 {
    xxh3_64(key) as u32
}

fn find(entries: &[Entry], key: &[u8]) -> Option<usize> {
    let fingerprint = fingerprint(key);
    entries
        .iter()
        .position(|entry| entry.fingerprint == fingerprint && entry.record.key() == key)
}

/// Where `key` is, or else where it belongs.
fn search(entries: &[Entry], key: &[u8]) -> Result<usize, usize> {
    find(entries, key).ok_or_else(|| bisect(0..entries.len(), |at| entries[at].record.key() < key))
}

fn route(children: &[Child], heads: &Heads, key: &[u8]) -> usize {
    bisect(heads.undecided(key), |at| &children[at].floor[..] <= key) - 1
}

/// The first position for which `is_before` is false.
fn bisect(mut open: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    while !open.is_empty() {
        halve(&mut open, &is_before);
    }
    open.start
}

/// One step of a bisection. A [`batch`] takes the same ones, so it warms the right records.
fn halve(open: &mut Range<usize>, is_before: impl Fn(usize) -> bool) {
    let middle = open.start.midpoint(open.end);
    *open = select_unpredictable(is_before(middle), middle + 1..open.end, open.start..middle);
}

/// The children that `span` touches, each with its own part of the span.
fn overlapping(children: &[Child], span: Span) -> impl Iterator<Item = (&Tree, Span)> {
    let mut next = 0;
    children
        .iter()
        .map_while(move |Child { tree, .. }| {
            (next < span.end).then(|| (tree, part_of(&span, &mut next, tree)))
        })
        .filter(|(_, part)| !part.is_empty())
}

/// The part of `span` within `child`, which starts at position `next`. Moves `next` past it.
fn part_of(span: &Span, next: &mut usize, child: &Tree) -> Span {
    let first = *next;
    *next += child.len();
    span.start.saturating_sub(first)..span.end.min(*next).saturating_sub(first)
}

/// Mends a branch whose children have lost any number of records.
fn tidy(children: &mut Vec<Child>, heads: &mut Heads) {
    children.retain(|child| child.tree.len() > 0);
    while children.len() > 1
        && let Some(at) = children.iter().position(Child::is_sparse)
    {
        merge(children, at.saturating_sub(1));
    }
    *heads = Heads::new(children);
}

/// Joins the children at `left` and `left + 1`, and halves the result if it is too wide.
fn merge(children: &mut Vec<Child>, left: usize) {
    let right = children.remove(left + 1);
    let joined = &mut children[left].tree;
    joined.summary = [joined.summary, right.tree.summary].into_iter().sum();
    match (
        Arc::make_mut(&mut joined.root),
        Arc::unwrap_or_clone(right.tree.root),
    ) {
        (Node::Leaf(entries), Node::Leaf(more)) => entries.extend(more),
        (Node::Branch(children, heads), Node::Branch(mut more, _)) => {
            // This child stops being a first one, so its floor starts to count.
            more[0].floor = right.floor;
            children.extend(more);
            **heads = Heads::new(children);
        }
        _ => unreachable!("every leaf is at the same depth"),
    }
    if let Some(half) = joined.split_if_full() {
        children.insert(left + 1, half);
    }
}

/// Makes nodes of even width, none of them full, out of `items`.
fn group<T>(mut items: impl ExactSizeIterator<Item = T>, node: fn(Vec<T>) -> Node) -> Vec<Child> {
    (1..=items.len().div_ceil(FULL - 1))
        .rev()
        .map(|nodes_left| {
            let width = items.len().div_ceil(nodes_left);
            let mut members = Vec::with_capacity(FULL);
            members.extend(items.by_ref().take(width));
            node(members).into()
        })
        .collect()
}

impl Node {
    fn branch(children: Vec<Child>) -> Self {
        let heads = Box::new(Heads::new(&children));
        Self::Branch(children, heads)
    }

    fn width(&self) -> usize {
        match self {
            Self::Leaf(entries) => entries.len(),
            Self::Branch(children, _) => children.len(),
        }
    }

    fn summary(&self) -> Summary {
        match self {
            Self::Leaf(entries) => entries.iter().map(Entry::summary).sum(),
            Self::Branch(children, _) => children.iter().map(|child| child.tree.summary).sum(),
        }
    }
}

/// Raising a count waits for its cache line before the next is asked for, so all are asked for first.
impl Clone for Node {
    fn clone(&self) -> Self {
        match self {
            Self::Leaf(entries) => {
                (entries.iter()).for_each(|entry| entry.record.prefetch_count());
                // A leaf is copied in order to be changed, so it keeps its room to grow.
                let mut copy = Vec::with_capacity(entries.capacity().min(FULL));
                copy.extend_from_slice(entries);
                Self::Leaf(copy)
            }
            Self::Branch(children, heads) => {
                children.iter().for_each(|child| child.tree.prefetch());
                Self::Branch(children.clone(), heads.clone())
            }
        }
    }
}

impl Default for Node {
    fn default() -> Self {
        Self::Leaf(Vec::new())
    }
}

impl From<Node> for Tree {
    fn from(node: Node) -> Self {
        Self {
            summary: node.summary(),
            root: Arc::new(node),
        }
    }
}

impl From<Node> for Child {
    fn from(node: Node) -> Self {
        let floor = match &node {
            Node::Leaf(entries) => SmallVec::from_slice(entries[0].record.key()),
            Node::Branch(children, _) => children[0].floor.clone(),
        };
        Self {
            floor,
            tree: node.into(),
        }
    }
}

impl Child {
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.tree.iter()
    }

    fn is_sparse(&self) -> bool {
        self.tree.root.width() < SPARSE
    }
}

impl Entry {
    fn summary(&self) -> Summary {
        Summary::of_one(self.created)
    }
}

impl Summary {
    fn of_one(created: Revision) -> Self {
        Self {
            count: 1,
            oldest: created,
            newest: created,
        }
    }
}

impl From<Record> for Entry {
    fn from(record: Record) -> Self {
        Self {
            created: record.create_revision(),
            fingerprint: fingerprint(record.key()),
            is_leased: record.lease().0 != 0,
            record,
        }
    }
}

impl Default for Summary {
    fn default() -> Self {
        Self {
            count: 0,
            oldest: Revision::MAX,
            newest: Revision(i64::MIN),
        }
    }
}

impl std::iter::Sum for Summary {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |all, part| Self {
            count: all.count + part.count,
            oldest: all.oldest.min(part.oldest),
            newest: all.newest.max(part.newest),
        })
    }
}

#[cfg(test)]
mod tests;
