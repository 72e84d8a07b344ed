//! Making many edits at once, with each thread in subtrees of its own.
//!
//! 1. Each edit is given its *route*: the children that lead to its key through the top of the tree.
//! 2. The edits are sorted by route, and the tree is cut until no *part* has too many of them. Edits that
//!    came without a route get only as much of one as that takes.
//! 3. Jobs edit the parts. A part's root is neither split nor merged, since its parent is shared.
//! 4. One thread mends the top of the tree: its summaries, and roots that are full or sparse.
//!
//! Edits of one key have one route, and keep their order. So the records in the tree do not depend on
//! how it was cut, or on the order of the jobs. Only the tree's shape does.

use triomphe::Arc;

use super::{BATCH_KEYS, FULL, Node, Tree, batch, route, tidy};
use crate::{Record, parallel::Job};

/// A subtree with at most this share of all records is not cut further.
const FINEST_SHARE: usize = 256;

/// One more than the position of the child at each level from the root down, and then zeros.
type Route = [u8; 4];

/// A change to one key.
pub(crate) trait Edit: Send {
    fn key(&self) -> &[u8];
    /// Asks for the memory that the edit itself will read.
    fn prefetch(&self);
    fn make(&mut self, part: Part<'_>);
}

pub(crate) struct Routed<E> {
    route: Route,
    /// Edits with one route are made in this order.
    pub order: u32,
    pub edit: E,
}

impl<E> Routed<E> {
    /// Leaves its route to [`Tree::edit_in_parts`]. All the edits of a batch must, or none.
    pub fn later(order: u32, edit: E) -> Self {
        Self {
            route: Route::default(),
            order,
            edit,
        }
    }

    fn rank(&self) -> u64 {
        u64::from(u32::from_be_bytes(self.route)) << 32 | u64::from(self.order)
    }
}

/// The subtree that holds an edit's key.
pub(crate) struct Part<'a> {
    tree: &'a mut Tree,
    /// Where the key was found a few edits ago.
    path: batch::Path,
}

/// A subtree, and the edits that fall in it.
type Share<'a, E> = (&'a mut Tree, &'a mut [Routed<E>]);

impl Part<'_> {
    /// As [`Tree::upsert`], unless the part's root is full. Then it returns `None`, as it does for
    /// each later upsert in this part, and the caller must make those in the whole tree afterwards.
    pub fn upsert(
        self,
        key: &[u8],
        make: impl FnOnce(Option<&Record>) -> Record,
    ) -> Option<Option<Record>> {
        (self.tree.root.width() < FULL).then(|| self.tree.upsert_below(key, make).1)
    }

    /// Removes the key of `record`.
    pub fn remove(self, record: &Record) -> Option<Record> {
        self.tree.remove_found(self.path, record)
    }
}

impl Tree {
    /// The result holds until the tree next changes.
    #[inline]
    pub fn route<E: Edit>(&self, order: u32, edit: E) -> Routed<E> {
        let (mut tree, mut steps) = (self, Route::default());
        for step in &mut steps {
            match &*tree.root {
                Node::Branch(children, heads) if tree.len() > self.len() / FINEST_SHARE => {
                    let at = route(children, heads, edit.key());
                    (tree, *step) = (&children[at].tree, at as u8 + 1);
                }
                _ => break,
            }
        }
        Routed {
            route: steps,
            order,
            edit,
        }
    }

    /// Shares the edits out among about `job_count` jobs, which `run` must finish.
    pub fn edit_in_parts<E: Edit>(
        &mut self,
        edits: &mut [Routed<E>],
        job_count: usize,
        run: impl FnOnce(Vec<Job<'_>>),
    ) {
        edits.sort_unstable_by_key(Routed::rank);
        let (total, mut parts) = (edits.len(), Vec::new());
        let finest = self.len() / FINEST_SHARE;
        self.cut(0, edits, (total.div_ceil(job_count), finest), &mut parts);

        let (mut jobs, mut shares, mut given) = (Vec::<Job>::new(), Vec::new(), 0);
        for part in parts {
            given += part.1.len();
            shares.push(part);
            if given * job_count >= total * (jobs.len() + 1) {
                let shares = std::mem::take(&mut shares);
                jobs.push(Box::new(move || make_edits(shares)));
            }
        }
        assert!(shares.is_empty(), "the last part ends a job");
        run(jobs);

        self.mend(0, edits, total.div_ceil(job_count));
        self.raise_root();
        self.lower_root();
    }

    fn cut<'a, E: Edit>(
        &'a mut self,
        level: usize,
        edits: &'a mut [Routed<E>],
        (max_edits, finest): (usize, usize),
        parts: &mut Vec<Share<'a, E>>,
    ) {
        if edits.len() > max_edits
            && edits[0].route.get(level) == Some(&0)
            && self.len() > finest
            && let Node::Branch(children, heads) = &*self.root
        {
            for it in edits.iter_mut() {
                it.route[level] = route(children, heads, it.edit.key()) as u8 + 1;
            }
            edits.sort_unstable_by_key(Routed::rank);
        }
        if is_part(level, edits, max_edits) {
            return parts.push((self, edits));
        }
        let Node::Branch(children, _) = Arc::make_mut(&mut self.root) else {
            unreachable!("routes lead through branches");
        };
        let (mut children, mut passed) = (children.iter_mut(), 0);
        for edits in edits.chunk_by_mut(|a, b| a.route[level] == b.route[level]) {
            let step = usize::from(edits[0].route[level]);
            let child = children.nth(step - passed - 1).expect("the route holds");
            child.tree.cut(level + 1, edits, (max_edits, finest), parts);
            passed = step;
        }
    }

    /// Visits the same branches as [`Tree::cut`] did.
    fn mend<E>(&mut self, level: usize, edits: &[Routed<E>], max_edits: usize) {
        if is_part(level, edits, max_edits) {
            return;
        }
        let node = Arc::make_mut(&mut self.root);
        let Node::Branch(children, heads) = node else {
            unreachable!("routes lead through branches");
        };
        let mut is_untidy = false;
        // From the right, so that a split moves no child that is still to be visited.
        for edits in edits
            .chunk_by(|a, b| a.route[level] == b.route[level])
            .rev()
        {
            let at = usize::from(edits[0].route[level]) - 1;
            children[at].tree.mend(level + 1, edits, max_edits);
            is_untidy |= children[at].is_sparse();
            if let Some(right) = children[at].tree.split_if_full() {
                children.insert(at + 1, right);
                is_untidy = true;
            }
        }
        if is_untidy {
            tidy(children, heads);
        }
        self.summary = node.summary();
    }
}

/// Whether the subtree at `level` that has these edits is left whole.
fn is_part<E>(level: usize, edits: &[Routed<E>], max_edits: usize) -> bool {
    edits.len() <= max_edits || edits[0].route.get(level).is_none_or(|step| *step == 0)
}

fn make_edits<E: Edit>(shares: Vec<Share<'_, E>>) {
    let (mut trees, edits): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
    let mut edits: Vec<(usize, &mut E)> = (edits.into_iter().enumerate())
        .flat_map(|(part, edits)| edits.iter_mut().map(move |it| (part, &mut it.edit)))
        .collect();
    let batch_len = edits.len().div_ceil(edits.len().div_ceil(BATCH_KEYS));
    for batch in edits.chunks_mut(batch_len) {
        batch.iter().for_each(|(_, edit)| edit.prefetch());
        let paths = batch::find_paths(
            batch
                .iter()
                .map(|(part, edit)| (&*trees[*part], edit.key())),
        );
        for ((part, edit), path) in batch.iter_mut().zip(paths) {
            edit.make(Part {
                tree: trees[*part],
                path,
            });
        }
    }
}
