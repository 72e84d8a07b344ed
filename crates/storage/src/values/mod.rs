//! The values that a node has yet to load.
//!
//! A node starts from its checkpoint's index, with a *stub* for each record. Every stub is listed
//! here under the block of the [`run`] that has its value, until the loader has put the whole
//! record in its place. Whoever needs a value sooner reads that one block, on their own thread.
//! The state, its snapshots, leases and history all share a stub, so one read serves them all.
//!
//! A block that leaves a stub cold is *damaged*. Its stubs wait for a peer's copy, or for a failed
//! read to succeed.

mod lenders;
pub(crate) mod run;
pub(crate) mod shrinker;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use tidewater_state::Record;
use tidewater_wire::Revision;

use self::{
    lenders::Lenders,
    run::{Run, RunName, block_of},
};
use crate::{
    Checkpoints,
    error::{Result, StorageError},
};

/// The loader reads this much at a time: 2 ms of an ordinary disk, which the log may wait behind.
const LOAD_BYTES: u64 = 256 << 10;
/// The stubs of a run that cannot be opened are asked of peers this many at a time.
const ORPHANS_PER_BLOCK: usize = 256;

/// Any thread may call any method.
#[derive(Default)]
pub struct Values {
    loading: ArcSwapOption<Loading>,
    lenders: Lenders,
}

/// The stubs of one checkpoint.
pub struct Loading {
    /// The checkpoint's. Every stub was live then.
    pub revision: Revision,
    /// Oldest first.
    runs: Vec<Source>,
    /// What the loader has yet to visit, last first. `None` until it begins.
    itinerary: Mutex<Option<Vec<Place>>>,
    damaged: Mutex<Vec<Place>>,
    /// The first that was found.
    damage: Mutex<Option<String>>,
    has_failed_to_read: AtomicBool,
}

struct Source {
    name: RunName,
    /// `None` if it is missing, or its footer is damaged.
    file: Option<Run>,
    first_keys: Vec<Vec<u8>>,
    blocks: Vec<Block>,
}

#[derive(Default)]
struct Block {
    /// In key order. Never held across a read.
    stubs: Mutex<Vec<Record>>,
    is_damaged: AtomicBool,
}

/// A run and a block in it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Place(usize, usize);

/// How an attempt to fill a stub ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fill {
    Done,
    /// It is damaged here, and peers are being asked.
    Later,
    /// No run has it: a snapshot has replaced its state, or compaction or damage has taken it.
    Never,
}

impl Values {
    /// Says where the runs are, so that history can borrow from them. Call it once.
    pub fn lend_from(&self, folder: &Checkpoints) {
        self.lenders.folder.get_or_init(|| folder.disk.clone());
    }

    /// See [`Lenders::fill_first`].
    pub(crate) fn fill_first_from_runs(&self, stubs: &[Record]) -> Result<bool> {
        self.lenders.fill_first(stubs)
    }

    /// Tries the disk again for a damaged block's stubs. Returns whether a read still fails.
    pub fn read_again(&self, stubs: &[Record]) -> Result<bool> {
        let mut has_failed = false;
        let mut cold = (0..stubs.len()).filter(|&at| stubs[at].is_cold());
        // Each try of a bad sector can take seconds.
        while !has_failed && let Some(at) = cold.next() {
            has_failed = self.lenders.fill_first(&stubs[at..])?;
        }
        Ok(has_failed)
    }

    /// An open descriptor would keep a removed run's blocks allocated.
    pub(crate) fn close_lenders(&self) {
        self.lenders.close();
    }

    /// Takes the stubs of a state that has just been loaded, in place of any earlier ones.
    pub fn begin(&self, loading: Option<Loading>) {
        // A run may have shrunk since it was opened.
        self.lenders.close();
        self.loading.store(loading.map(Arc::new));
    }

    /// Until this is `None`, the live state may hold stubs.
    pub fn loading(&self) -> Option<Arc<Loading>> {
        self.loading.load_full()
    }

    pub fn is_loading(&self) -> bool {
        self.loading.load().is_some()
    }

    /// Says that `loading` has no stub left.
    pub fn end(&self, loading: &Arc<Loading>) {
        self.loading.compare_and_swap(loading, None);
    }

    /// Reads the block that has this record's value, unless it is loaded.
    pub fn fill(&self, record: &Record) -> Result<Fill> {
        if !record.is_cold() {
            return Ok(Fill::Done);
        }
        let is_listed = match self.loading() {
            Some(loading) => loading.fill(record)?,
            None => false,
        };
        if !is_listed && record.is_cold() {
            self.lenders.fill_first(std::slice::from_ref(record))?;
        }
        Ok(match (record.is_cold(), is_listed) {
            (false, _) => Fill::Done,
            (true, true) => Fill::Later,
            (true, false) => Fill::Never,
        })
    }

    /// Fills as many as it can, and returns whether that is all.
    pub fn fill_all<'a>(&self, records: impl IntoIterator<Item = &'a Record>) -> Result<bool> {
        let mut are_all_filled = true;
        for record in records {
            are_all_filled &= self.fill(record)? == Fill::Done;
        }
        Ok(are_all_filled)
    }
}

impl Loading {
    /// Opens each run, given its stubs in key order. `None` if there are no stubs.
    pub fn open(
        folder: &Checkpoints,
        revision: Revision,
        runs: impl IntoIterator<Item = (RunName, Vec<Record>)>,
    ) -> Result<Option<Self>> {
        let mut loading = Self {
            revision,
            runs: Vec::new(),
            itinerary: Mutex::default(),
            damaged: Mutex::default(),
            damage: Mutex::default(),
            has_failed_to_read: false.into(),
        };
        for (name, stubs) in runs.into_iter().filter(|(_, stubs)| !stubs.is_empty()) {
            let mut file = match folder.open_run(name) {
                Ok(file) => Some(file).filter(|file| !file.first_keys.is_empty()),
                Err(damage @ StorageError::Damaged { .. }) => {
                    *loading.has_failed_to_read.get_mut() |= damage.may_pass();
                    loading.note_damage(damage);
                    None
                }
                Err(error) => return Err(error),
            };
            let first_keys = match &mut file {
                Some(file) => std::mem::take(&mut file.first_keys),
                None => (stubs.iter().step_by(ORPHANS_PER_BLOCK))
                    .map(|stub| stub.key().to_vec())
                    .collect(),
            };
            loading.runs.push(Source {
                name,
                file,
                blocks: divide(stubs, &first_keys),
                first_keys,
            });
        }
        Ok((!loading.runs.is_empty()).then_some(loading))
    }

    /// The files that it reads, which must stay.
    pub fn runs(&self) -> impl Iterator<Item = RunName> {
        self.runs.iter().map(|run| run.name)
    }

    /// What was first found damaged, if anything.
    pub fn damage(&self) -> Option<String> {
        self.damage.lock().clone()
    }

    /// Whether any damage may be only a read that failed.
    pub fn has_failed_to_read(&self) -> bool {
        self.has_failed_to_read.load(Relaxed)
    }

    pub fn awaits_repair(&self) -> bool {
        !self.damaged.lock().is_empty()
    }

    /// Loads the next few blocks, and hands over their stubs for the state to settle. `None` once
    /// every block has been tried. Only one thread may call it.
    pub fn load_next(&self) -> Result<Option<Vec<Record>>> {
        let mut itinerary = self.itinerary.lock();
        let itinerary = itinerary.get_or_insert_with(|| self.plan());
        let Some(&Place(run, first)) = itinerary.last() else {
            return Ok(None);
        };
        let (mut count, mut bytes) = (0, 0);
        while bytes < LOAD_BYTES
            && itinerary.iter().rev().nth(count) == Some(&Place(run, first + count))
        {
            let file = self.runs[run].file.as_ref();
            bytes += file.map_or(LOAD_BYTES, |file| file.block_bytes(first + count));
            count += 1;
        }
        self.read(Place(run, first), count)?;
        itinerary.truncate(itinerary.len() - count);
        let blocks = self.runs[run].blocks[first..first + count].iter();
        Ok(Some(
            blocks
                .flat_map(|block| block.take(|stub| !stub.is_cold()))
                .collect(),
        ))
    }

    /// Loads every block, and fails if any is damaged.
    pub fn load_all(&self, mut settle: impl FnMut(&[Record])) -> Result<()> {
        while let Some(stubs) = self.load_next()? {
            settle(&stubs);
        }
        let damage = |reason| Err(StorageError::damaged("the checkpoint", reason));
        self.damage().map_or(Ok(()), damage)
    }

    /// The stubs that one damaged block still lists. Blocks take turns.
    pub fn next_damaged(&self) -> Option<Vec<Record>> {
        let mut damaged = self.damaged.lock();
        while let Some(place) = damaged.pop() {
            let stubs = self.block(place).stubs.lock().clone();
            if !stubs.is_empty() {
                damaged.insert(0, place);
                return Some(stubs);
            }
        }
        None
    }

    /// The stubs of up to this many damaged blocks, in key order.
    pub fn next_damaged_batch(&self, blocks: usize) -> Option<Vec<Record>> {
        /// A batch takes no further block once it has this many bytes of keys, which a request must name.
        const KEY_BYTES: usize = 1 << 20;
        let (mut batch, mut key_bytes) = (Vec::new(), 0);
        let blocks = blocks.min(self.damaged_blocks());
        for stubs in std::iter::from_fn(|| self.next_damaged()).take(blocks) {
            key_bytes += stubs.iter().map(|stub| stub.key().len()).sum::<usize>();
            batch.extend(stubs);
            if key_bytes >= KEY_BYTES {
                break;
            }
        }
        batch.sort_by(|a, b| a.key().cmp(b.key()));
        // A block may have been emptied meanwhile, so that another's turn came twice.
        batch.dedup_by(|a, b| a.key() == b.key());
        (!batch.is_empty()).then_some(batch)
    }

    pub fn damaged_blocks(&self) -> usize {
        let mut damaged = self.damaged.lock();
        damaged.retain(|&place| !self.block(place).stubs.lock().is_empty());
        damaged.len()
    }

    /// Stops listing a stub of a damaged block, because a peer has filled it or none ever will.
    pub fn forget(&self, stub: &Record) {
        if let Some(place) = self.locate(stub) {
            self.block(place).take(|listed| listed.key() == stub.key());
        }
    }

    /// Leased keys come first: a restarting fleet lists them, and their expiry reports them.
    fn plan(&self) -> Vec<Place> {
        let mut places = Vec::new();
        for (number, run) in self.runs.iter().enumerate() {
            for (at, block) in run.blocks.iter().enumerate().rev() {
                let stubs = block.stubs.lock();
                let is_leased = stubs.iter().any(|stub| stub.lease().0 != 0);
                places.extend((!stubs.is_empty()).then_some((is_leased, Place(number, at))));
            }
        }
        places.sort_by_key(|(is_leased, _)| *is_leased);
        places.into_iter().map(|(_, place)| place).collect()
    }

    /// Returns whether the stub is listed here.
    fn fill(&self, stub: &Record) -> Result<bool> {
        let Some(place) = self.locate(stub) else {
            return Ok(false);
        };
        let listed = {
            let stubs = self.block(place).stubs.lock();
            let at = stubs.binary_search_by(|listed| listed.key().cmp(stub.key()));
            at.ok().map(|at| stubs[at].clone())
        };
        // A stub of an earlier checkpoint is filled too, if this one has the same version.
        let Some(listed) = listed.filter(|listed| listed == stub) else {
            return Ok(false);
        };
        self.read(place, 1)?;
        if !listed.is_cold() {
            Record::fill_all(std::slice::from_ref(stub), [listed.wire()]);
        }
        Ok(true)
    }

    fn read(&self, Place(run, first): Place, count: usize) -> Result<()> {
        let source = &self.runs[run];
        let blocks = &source.blocks[first..first + count];
        let stubs: Vec<_> = blocks.iter().map(Block::stubs_to_read).collect();
        if let Some(file) = &source.file
            && stubs.iter().flatten().any(Record::is_cold)
        {
            (self.has_failed_to_read).fetch_or(file.fill(first, &stubs)?, Relaxed);
        }
        for ((block, stubs), number) in blocks.iter().zip(&stubs).zip(first..) {
            if stubs.iter().any(Record::is_cold) && !block.is_damaged.swap(true, Relaxed) {
                let path = source.file.as_ref().map_or("a run of values", Run::path);
                self.note_damage(StorageError::damaged(
                    path,
                    format!("block {number} is wrong"),
                ));
                self.damaged.lock().push(Place(run, number));
            }
        }
        Ok(())
    }

    fn note_damage(&self, damage: StorageError) {
        self.damage.lock().get_or_insert_with(|| damage.to_string());
    }

    fn locate(&self, stub: &Record) -> Option<Place> {
        let run = self.runs.iter().position(|run| run.name.holds(stub))?;
        Some(Place(run, block_of(&self.runs[run].first_keys, stub.key())))
    }

    fn block(&self, Place(run, number): Place) -> &Block {
        &self.runs[run].blocks[number]
    }
}

impl Block {
    fn stubs_to_read(&self) -> Vec<Record> {
        match self.is_damaged.load(Relaxed) {
            true => Vec::new(),
            false => self.stubs.lock().clone(),
        }
    }

    fn take(&self, is_done: impl Fn(&Record) -> bool) -> Vec<Record> {
        let mut stubs = self.stubs.lock();
        let taken = stubs.extract_if(.., |stub| is_done(stub)).collect();
        stubs.shrink_to_fit();
        taken
    }
}

/// Gives each block the stubs from its first key to the next block's.
fn divide(stubs: Vec<Record>, first_keys: &[Vec<u8>]) -> Vec<Block> {
    let mut rest = stubs.into_iter();
    let ends = first_keys[1..].iter().map(Some).chain([None]);
    let block = |end: Option<&Vec<u8>>| {
        let is_inside = |stub: &Record| end.is_none_or(|end| stub.key() < &end[..]);
        // A block ends near where it starts, and each look at a stub misses the cache.
        let (left, mut reach) = (rest.as_slice(), 64);
        while left.get(reach).is_some_and(is_inside) {
            reach *= 2;
        }
        let count = left[..reach.min(left.len())].partition_point(is_inside);
        Block {
            stubs: Mutex::new(rest.by_ref().take(count).collect()),
            ..Block::default()
        }
    };
    ends.map(block).collect()
}
