//! Picks one edge's changes out of its source's history.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use tidewater_state::{
    Change, Record,
    coverage::{Coverage, Level},
};
use tidewater_storage::{History, Long, Query};
use tidewater_wire::{KeyRange, Revision, planted::Bug};
use xxhash_rust::xxh3::xxh3_64;

use crate::{FeederTuning, Walks, changes::Encoder, walks::Stretch};

/// Changes that are matched between two looks at the size of the update.
const SLICE: usize = 1024;

pub(crate) struct Sieve {
    tuning: FeederTuning,
    walks: Arc<Walks>,
    coverage: Coverage,
    /// Its single keys, by their hashes.
    hashes: HashMap<u64, Vec<Bytes>>,
}

/// Encoded changes.
#[derive(Default)]
pub(crate) struct Picked {
    pub in_ranges: Vec<u8>,
    pub to_keys: Vec<u8>,
}

impl Picked {
    fn bytes(&self) -> usize {
        self.in_ranges.len() + self.to_keys.len()
    }
}

impl Sieve {
    pub fn new(tuning: FeederTuning, walks: Arc<Walks>) -> Self {
        Self {
            tuning,
            walks,
            coverage: Coverage::default(),
            hashes: HashMap::default(),
        }
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn set(&mut self, range: &KeyRange, level: Level) {
        if let KeyRange::Key(key) = range {
            let keys = self.hashes.entry(xxh3_64(key)).or_default();
            keys.retain(|it| it != key);
            if level > Level::Nothing {
                keys.reserve_exact(1);
                keys.push(Bytes::copy_from_slice(key));
            } else if keys.is_empty() {
                self.hashes.remove(&xxh3_64(key));
            }
        }
        self.coverage.set(range, level, Revision(0));
    }

    /// One step's changes after `sent`, and the revision reached. `None` if they cannot be had.
    pub fn read(
        &self,
        mut sent: Revision,
        through: Revision,
        history: &History,
    ) -> Option<(Picked, Revision)> {
        let (mut picked, most) = (Picked::default(), self.tuning.step_bytes);
        if self.coverage.is_empty() {
            return Some((picked, through.max(sent)));
        }
        let ranges = self.coverage.without_keys();
        let (mut known, mut stop) = (Vec::new().into_iter(), sent);
        while sent < through && picked.bytes() < most {
            if known.as_slice().is_empty() {
                let found;
                (found, stop) = self.walks.follow(&ranges, (sent, through), most);
                known = found.into_iter();
            }
            let stretch = known.next().or_else(|| {
                let walk = |changes: &[&Change], reached: Revision| {
                    self.walk(changes, sent, reached.min(stop))
                };
                let stretch = Arc::new(history.feed(sent, SLICE, walk).flatten()?);
                self.walks.share(&ranges, &stretch);
                Some(stretch)
            });
            match stretch.filter(|it| self.pick_keys(it, history, &mut picked.to_keys)) {
                Some(stretch) => {
                    picked.in_ranges.extend_from_slice(&stretch.changes);
                    sent = stretch.through;
                }
                // One page in a step, so that the edge hears from its source meanwhile.
                None => return self.read_page(sent, through, history, picked),
            }
        }
        Some((picked, sent))
    }

    /// Takes whole revisions up to `through`, until they would fill a step. `None` if one is too long, or
    /// needs a value that is not loaded.
    fn walk(&self, changes: &[&Change], after: Revision, mut through: Revision) -> Option<Stretch> {
        let (mut encoded, mut others) = (Vec::new(), Vec::new());
        let mut encoder = Encoder::new(&mut encoded);
        let revision = |change: &Change| change.record.mod_revision();
        for changes in changes.chunk_by(|a, b| revision(a) == revision(b)) {
            let (at, most) = (
                revision(changes[0]),
                encoder.bytes() + self.tuning.longest_revision_bytes,
            );
            if at > through {
                break;
            }
            for change in changes {
                match self.coverage.level_in_ranges(change.record.key()) {
                    Level::Nothing => others.push((xxh3_64(change.record.key()), at)),
                    level if copy(change, level, &mut encoder) && encoder.bytes() <= most => {}
                    _ => return None,
                }
            }
            if encoder.bytes() >= self.tuning.step_bytes {
                through = at;
            }
        }
        encoded.shrink_to_fit();
        others.shrink_to_fit();
        Some(Stretch {
            after,
            through,
            changes: encoded,
            others,
        })
    }

    /// Appends the stretch's changes to single keys. If they are too long, or cannot be read, it
    /// appends none and returns false.
    fn pick_keys(&self, stretch: &Stretch, history: &History, out: &mut Vec<u8>) -> bool {
        if self.hashes.is_empty() || Bug::MissedKey.is_planted() {
            return true;
        }
        let hits = (stretch.others.iter()).filter(|(hash, _)| self.hashes.contains_key(hash));
        let (mut hits, before) = (
            Vec::from_iter(hits.map(|&(hash, at)| (at, hash))),
            out.len(),
        );
        hits.sort_unstable();
        hits.dedup();
        let most = before + self.tuning.step_bytes;
        let mut pick = |changes: &[&Change]| {
            let mut encoder = Encoder::new(out);
            (changes.iter()).all(|it| self.copy_key(it, &mut encoder) && encoder.bytes() <= most)
        };
        let is_whole = hits.chunk_by(|a, b| a.0 == b.0).all(|hits| {
            let at = hits[0].0;
            let in_memory = history.feed(at.previous(), 1, |changes, _| pick(changes));
            // A stretch outlives history's memory. The disk is then asked for these keys alone.
            in_memory.unwrap_or_else(|| {
                (hits.iter().flat_map(|(_, hash)| &self.hashes[hash])).all(|key| {
                    let page = history.read(&Query {
                        range: KeyRange::Key(key.clone()),
                        after: at.previous(),
                        through: at,
                        max_bytes: usize::MAX,
                        want_prev: self.coverage.level_alone(key) == Level::Changes,
                    });
                    page.is_ok_and(|it| it.through == at && pick(&Vec::from_iter(&it.changes)))
                })
            })
        });
        if !is_whole {
            out.truncate(before);
        }
        is_whole
    }

    /// It may read the disk.
    fn read_page(
        &self,
        sent: Revision,
        through: Revision,
        history: &History,
        mut picked: Picked,
    ) -> Option<(Picked, Revision)> {
        if through.0 - sent.0 > self.tuning.most_behind {
            return None;
        }
        let query = Query {
            range: self.coverage.hull()?,
            after: sent,
            through,
            max_bytes: 4 * self.tuning.step_bytes,
            want_prev: true,
        };
        let long = Long {
            changes: usize::MAX,
            memory_bytes: self.tuning.longest_revision_bytes,
        };
        let page = history.read_until(&query, long).ok()?;
        let mut in_ranges = Encoder::new(&mut picked.in_ranges);
        let mut to_keys = Encoder::new(&mut picked.to_keys);
        let is_whole = page.changes.iter().all(|change| {
            let level = self.coverage.level_in_ranges(change.record.key());
            copy(change, level, &mut in_ranges) && self.copy_key(change, &mut to_keys)
        });
        (is_whole && page.through > sent).then_some((picked, page.through))
    }

    /// As [`copy`], if only a single key covers the change.
    fn copy_key<'a>(&self, change: &'a Change, encoder: &mut Encoder<'a>) -> bool {
        let key = change.record.key();
        !self.hashes.contains_key(&xxh3_64(key))
            || self.coverage.level_in_ranges(key) > Level::Nothing
            || copy(change, self.coverage.level_alone(key), encoder)
    }
}

/// False if it needs a value that is not loaded.
fn copy<'a>(change: &'a Change, level: Level, encoder: &mut Encoder<'a>) -> bool {
    let prev = match level {
        Level::Nothing => return true,
        Level::Changes => change.prev.as_ref(),
        Level::Keys => None,
    };
    let is_loaded = !prev.is_some_and(Record::is_cold);
    if is_loaded {
        encoder.push(&change.record, prev);
    }
    is_loaded
}
