//! The tree against a `BTreeMap`, with enough keys for three levels.

use std::collections::BTreeMap;

use proptest::prelude::*;
use tidewater_wire::LeaseId;

use super::*;

type Model = BTreeMap<Vec<u8>, Record>;

const KEYS: u16 = 4000;

fn key(number: u16) -> Vec<u8> {
    format!("{:04}", number % KEYS).into_bytes()
}

fn record(number: u16, created: i64) -> Record {
    let created = Revision(created);
    Record::new(&key(number), b"v", created, created, 1, LeaseId(0))
}

/// Checks widths, summaries and floors below `tree`, and returns its depth.
fn check_shape(tree: &Tree) -> usize {
    assert_eq!(tree.summary, tree.root.summary());
    assert!(tree.root.width() < FULL);
    let Node::Branch(children, heads) = &*tree.root else {
        return 1;
    };
    assert_eq!(**heads, Heads::new(children));
    for pair in children.windows(2) {
        let floor = &pair[1].floor[..];
        assert!(pair[0].tree.iter().all(|record| record.key() < floor));
        assert!(pair[1].tree.iter().all(|record| record.key() >= floor));
    }
    let depths: Vec<_> = children
        .iter()
        .map(|child| check_shape(&child.tree))
        .collect();
    assert!(depths.iter().all(|depth| *depth == depths[0]));
    depths[0] + 1
}

fn check_queries(tree: &Tree, model: &Model, (from, to): (u16, u16), through: Revision) {
    let range = KeyRange::new(key(from).into(), key(to).into());
    let expected: Vec<_> = model
        .values()
        .filter(|record| range.contains(record.key()))
        .collect();
    let span = tree.span(&range);
    assert_eq!(tree.records(span.clone()).collect::<Vec<_>>(), expected);
    assert_eq!(tree.get(&key(from)), model.get(&key(from)));

    let queue = expected
        .iter()
        .copied()
        .filter(|record| record.create_revision() <= through);
    let summary = tree.summarize(span.clone(), &(Revision(0)..=through));
    assert_eq!(summary.count, queue.clone().count());
    assert_eq!(
        tree.created_at(span.clone(), summary.oldest),
        queue.clone().min_by_key(|record| record.create_revision())
    );
    assert_eq!(
        tree.created_at(span, summary.newest),
        queue.min_by_key(|record| -record.create_revision().0)
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_tree_and_its_snapshots_match_a_sorted_map(
        loaded in 0..KEYS,
        rounds in prop::collection::vec(
            (any::<bool>(), 0..KEYS, 1..KEYS, prop::sample::select(&[1u32, 7, 1231, 3999][..]), 0..KEYS),
            1..12,
        ),
    ) {
        let records: Vec<_> = (0..loaded).map(|number| record(number, 1)).collect();
        let mut model: Model = records.iter().map(|record| (record.key().to_vec(), record.clone())).collect();
        let leaves = records.chunks(700).flat_map(|chunk| Tree::pack(chunk.to_vec()));
        let mut tree = Tree::from_leaves(leaves.collect());
        let mut snapshots = Vec::new();
        let mut revision = 1;
        for (insert, first, count, stride, other) in rounds {
            snapshots.push((tree.clone(), model.clone()));
            for step in 0..u32::from(count) {
                let number = ((u32::from(first) + step * stride) % u32::from(KEYS)) as u16;
                if insert {
                    revision += i64::from(step % 3 == 0);
                    let record = record(number, revision);
                    prop_assert_eq!(tree.insert(record.clone()), model.insert(key(number), record));
                } else {
                    prop_assert_eq!(tree.remove(&key(number)), model.remove(&key(number)));
                }
            }
            check_shape(&tree);
            if other % 2 == 0 {
                let range = KeyRange::new(key(other).into(), key(other + count / 2).into());
                let gone = model.extract_if(.., |key, _| range.contains(key));
                let gone: Vec<_> = gone.map(|(_, record)| record).collect();
                prop_assert_eq!(tree.remove_span(tree.span(&range)), gone);
                check_shape(&tree);
            }
            if other % 3 == 0 {
                // From one key in 64 to all of them, over some part of the tree.
                let chosen = |key: &[u8]| fingerprint(key) % 64 <= u32::from(count % 80);
                let gone = model.extract_if(key(first / 2).., |key, _| chosen(key));
                let gone: Vec<_> = gone.map(|(_, record)| record).collect();
                let subset = Tree::from_leaves(Tree::pack(gone.clone()));
                let (removed, totals) = tree.remove_subset(&subset);
                let digests = gone.iter().map(Record::digest);
                prop_assert_eq!(totals.digest, digests.fold(0, u64::wrapping_add));
                prop_assert_eq!(removed, gone);
                check_shape(&tree);
            }
            let through = Revision(revision - i64::from(other) % revision);
            check_queries(&tree, &model, (first, other), through);
            check_queries(&tree, &model, (0, KEYS - 1), through);
        }
        for (tree, model) in snapshots {
            prop_assert!(tree.iter().eq(model.values()));
            prop_assert!(tree.walk(loaded.into()).eq(model.values().skip(loaded.into())));
        }
    }
}

/// Keys that are prefixes of each other, end in zeros, reach the highest head, and tie for longer
/// than a head or an inline prefix.
fn awkward_key() -> impl Strategy<Value = Vec<u8>> {
    let pieces: &[&[u8]] = &[&[0], &[0; 8], &[1], b"/", &[0xff], &[0xff; 8], &[b'x'; 70]];
    prop::collection::vec(prop::sample::select(pieces), 1..8).prop_map(|pieces| pieces.concat())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn awkward_keys_are_found_and_leave_in_batches(
        keys in prop::collection::vec((awkward_key(), 0..60usize), 0..4000),
        probes in prop::collection::vec(awkward_key(), 200),
        subsets_at_once in 1..20usize,
    ) {
        let (mut tree, mut model) = (Tree::default(), Model::new());
        let mut subsets = vec![Tree::default(); 60];
        for ((key, subset), created) in keys.into_iter().zip((1..).map(Revision)) {
            let record = Record::new(&key, b"", created, created, 1, LeaseId(0));
            if model.insert(key, record.clone()).is_none() {
                subsets[subset].insert(record.clone());
            }
            // A repeated key leaves its subset with an older record, to which no path leads.
            tree.insert(record);
        }
        let (snapshot, all) = (tree.clone(), model.clone());
        for subsets in subsets.chunks(subsets_at_once) {
            tree.warm(&probes.iter().map(Vec::as_slice).collect::<Vec<_>>());
            for probe in &probes {
                let lower = model.range(..probe.clone()).count();
                prop_assert_eq!(tree.position(probe), (lower, model.contains_key(probe)));
            }
            let records = subsets.iter().flat_map(Tree::iter);
            let gone: Vec<_> = records.map(|record| model.remove(record.key()).unwrap()).collect();
            let removed = if subsets_at_once % 2 == 0 {
                tree.remove_all(subsets.iter())
            } else {
                subsets.iter().flat_map(|subset| tree.remove_subset(subset).0).collect()
            };
            prop_assert_eq!(removed, gone);
            check_shape(&tree);
            prop_assert!(tree.iter().eq(model.values()));
        }
        prop_assert!(snapshot.iter().eq(all.values()));
    }
}

#[test]
fn a_tree_that_loses_everything_at_once_takes_keys_again() {
    let mut tree = Tree::from_leaves(Tree::pack(
        (0..KEYS).map(|number| record(number, 1)).collect(),
    ));
    assert_eq!(tree.remove_span(0..tree.len()).len(), KEYS.into());
    tree.insert(record(7, 2));
    assert_eq!((check_shape(&tree), tree.len()), (1, 1));
}

#[test]
fn an_emptied_tree_shrinks_back_to_one_leaf() {
    let mut tree = Tree::default();
    for number in 0..KEYS {
        tree.insert(record(number, 1));
    }
    assert_eq!(check_shape(&tree), 3);
    for number in 0..KEYS {
        tree.remove(&key(number));
    }
    assert_eq!((check_shape(&tree), tree.len()), (1, 0));
}

/// Stores its record or removes that key, and notes what was there.
struct TestEdit {
    record: Record,
    removes: bool,
    replaced: Option<Option<Record>>,
}

impl Edit for TestEdit {
    fn key(&self) -> &[u8] {
        self.record.key()
    }

    fn prefetch(&self) {}

    fn make(&mut self, part: Part<'_>) {
        self.replaced = match self.removes {
            true => Some(part.remove(&self.record)),
            false => part.upsert(self.record.key(), |_| self.record.clone()),
        };
    }
}

#[test]
fn edits_in_parts_leave_a_sound_tree_in_whatever_order_the_jobs_run() {
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

    const SPACE: usize = 1 << 15;
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let (mut tree, mut model, mut heights) = (Tree::default(), Model::new(), Vec::new());
    for round in 1..=150 {
        let (snapshot, first) = (tree.clone(), random.random_range(0..SPACE));
        let before: Vec<_> = snapshot.iter().cloned().collect();
        let (removes, count) = match round % 30 {
            0 => (true, SPACE),
            _ => (random.random(), 1 << random.random_range(0..=15)),
        };
        // A stride of 0 repeats one key, and one of 1 fills or empties whole subtrees.
        let stride = [1, 1, 7, 12_345, removes.into()][random.random_range(0..5)];
        let edit = |step: usize| {
            let key = format!("{:05}", (first + step * stride) % SPACE);
            let created = Revision((round * SPACE + step) as i64);
            let record = Record::new(key.as_bytes(), b"", created, created, 1, LeaseId(0));
            let edit = TestEdit {
                record,
                removes,
                replaced: None,
            };
            match round % 2 {
                0 => tree.route(step as u32, edit),
                _ => Routed::later(step as u32, edit),
            }
        };
        let mut edits: Vec<_> = (0..count).map(edit).collect();
        tree.edit_in_parts(&mut edits, 1 << random.random_range(0..10), |mut jobs| {
            jobs.shuffle(&mut random);
            jobs.into_iter().for_each(|job| job());
        });
        heights.push(check_shape(&tree));

        edits.sort_by_key(|routed| routed.order);
        for TestEdit {
            record, replaced, ..
        } in edits.into_iter().map(|routed| routed.edit)
        {
            let replaced = replaced.unwrap_or_else(|| tree.insert(record.clone()));
            let expected = match removes {
                true => model.remove(record.key()),
                false => model.insert(record.key().to_vec(), record),
            };
            assert_eq!(replaced, expected);
        }
        assert!(tree.iter().eq(model.values()) && snapshot.iter().eq(&before));
    }
    assert!((1..=4).all(|height| heights.contains(&height)));
}
