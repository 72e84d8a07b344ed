//! Taking very many scattered records out in one pass.
//!
//! Both trees are in key order, so they are walked side by side. A leaf is searched for once, however
//! many of its records go. Subtrees have nothing in common, so a vast subset is shared among
//! threads, which changes no result.

use std::{iter::Peekable, slice::IterMut, thread};

use parking_lot::Mutex;
use triomphe::Arc;

use super::{Entry, Node, Span, Tree, route, tidy};
use crate::{Record, keys::Totals};

/// A thread is started for each this many keys, which are some milliseconds' work.
const KEYS_PER_THREAD: usize = if cfg!(test) { 500 } else { 1 << 17 };

/// Where removed records go, in key order.
struct Removed<'a> {
    slots: IterMut<'a, Option<Record>>,
    totals: Totals,
}

impl Tree {
    /// Takes out the keys of the records in `subset`. Returns their records in key order, and
    /// the totals of those.
    ///
    /// # Panics
    /// If one is absent.
    pub fn remove_subset(&mut self, subset: &Tree) -> (Vec<Record>, Totals) {
        let mut slots = vec![None; subset.len()];
        let totals = self.remove_part(subset, 0..subset.len(), &mut slots);
        self.lower_root();
        let removed = slots
            .into_iter()
            .map(|slot| slot.expect("the key is present"));
        (removed.collect(), totals)
    }

    /// Moves the keys in that `part` of `subset` into `slots`.
    fn remove_part(
        &mut self,
        subset: &Tree,
        mut part: Span,
        mut slots: &mut [Option<Record>],
    ) -> Totals {
        let (helpers, node) = (part.len() / KEYS_PER_THREAD, Arc::make_mut(&mut self.root));
        let (1.., Node::Branch(children, heads)) = (helpers, &mut *node) else {
            let mut removed = Removed {
                slots: slots.iter_mut(),
                totals: Totals::default(),
            };
            self.remove_before(
                None,
                &mut subset.walk_entries(part).peekable(),
                &mut removed,
            );
            return removed.totals;
        };
        let mut jobs = Vec::new();
        for (at, child) in children.iter_mut().enumerate().rev() {
            let start = match at {
                0 => part.start,
                _ => subset.position(&child.floor).0.max(part.start),
            };
            let own = slots
                .split_off_mut(start - part.start..)
                .expect("it is within the part");
            jobs.extend((!own.is_empty()).then_some((&mut child.tree, start..part.end, own)));
            part.end = start;
        }
        let totals = share(jobs, helpers, |(tree, part, slots)| {
            tree.remove_part(subset, part, slots)
        });
        tidy(children, heads);
        self.summary = node.summary();
        totals
    }

    /// Removes those of `wanted` that are lower than `end`, where the next subtree starts.
    fn remove_before<'a>(
        &mut self,
        end: Option<&[u8]>,
        wanted: &mut Peekable<impl Iterator<Item = &'a Entry>>,
        removed: &mut Removed,
    ) {
        let node = Arc::make_mut(&mut self.root);
        match node {
            Node::Leaf(entries) => {
                let gone = entries.extract_if(.., |entry| {
                    wanted.next_if(|next| next.has_key_of(entry)).is_some()
                });
                for (entry, slot) in gone.zip(&mut removed.slots) {
                    removed.totals.add(&entry.record);
                    *slot = Some(entry.record);
                }
            }
            Node::Branch(children, heads) => {
                while let Some(key) = wanted.peek().map(|next| next.record.key())
                    && end.is_none_or(|end| key < end)
                {
                    let (at, before) = (route(children, heads, key), removed.slots.len());
                    let (through, later) = children.split_at_mut(at + 1);
                    if let [next, after, ..] = later {
                        next.tree.root.prefetch();
                        after.tree.prefetch();
                    }
                    let end = later.first().map(|next| &next.floor[..]).or(end);
                    through[at].tree.remove_before(end, wanted, removed);
                    assert!(removed.slots.len() < before, "the key is present");
                }
                tidy(children, heads);
            }
        }
        self.summary = node.summary();
    }
}

/// Does the jobs on this thread and on up to `helpers` more, and sums their totals.
fn share<T: Send>(jobs: Vec<T>, helpers: usize, work: impl Fn(T) -> Totals + Sync) -> Totals {
    let helpers = helpers.min(jobs.len() - 1);
    let (jobs, totals) = (Mutex::new(jobs), Mutex::new(Totals::default()));
    let work_all = || {
        for done in std::iter::from_fn(|| jobs.lock().pop()).map(&work) {
            totals.lock().merge(done);
        }
    };
    thread::scope(|scope| {
        for _ in 0..helpers {
            // If none can be started, this thread does it all.
            let _ = thread::Builder::new().spawn_scoped(scope, work_all);
        }
        work_all();
    });
    totals.into_inner()
}

impl Entry {
    fn has_key_of(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
            && (self.record.is_same(&other.record) || self.record.key() == other.record.key())
    }
}
