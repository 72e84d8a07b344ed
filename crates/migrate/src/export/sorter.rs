//! Puts versions in the order of their revisions, in bounded memory.
//!
//! Tidewater holds keys in key order, and etcd files them by revision. Versions gather in a *run*, which
//! another thread sorts and appends to a nameless file while the next fills. The runs are then merged.
//! That takes two runs of memory, and then [`READ_BYTES`] for each: 8 MiB for 2 GB.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Read, Write},
    mem,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
};

use bytes::{Buf, BufMut};
use tidewater_wire::Revision;

pub(super) const RUN_BYTES: usize = 32 << 20;
const READ_BYTES: usize = 128 << 10;
/// A version's revision, its length, and whether it is a deletion.
const PREFIX_BYTES: usize = 8 + 4 + 1;

/// One version of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Version<'a> {
    pub revision: Revision,
    pub is_deletion: bool,
    /// An encoded `mvccpb.KeyValue`.
    pub wire: &'a [u8],
}

pub(super) struct Sorter {
    file: Arc<File>,
    run_bytes: usize,
    filling: Run,
    /// Gives its run back, empty.
    spilling: Option<JoinHandle<io::Result<Run>>>,
    /// Where each run is in the file, or will be.
    runs: Vec<Range<u64>>,
    bytes: u64,
}

#[derive(Default)]
struct Run {
    data: Vec<u8>,
    places: Vec<(Revision, Range<usize>)>,
}

struct Section<'a>(&'a File, Range<u64>);

impl Sorter {
    pub fn new(folder: &Path, run_bytes: usize) -> io::Result<Self> {
        Ok(Self {
            file: Arc::new(tempfile::tempfile_in(folder)?),
            run_bytes,
            filling: Run::default(),
            spilling: None,
            runs: Vec::new(),
            bytes: 0,
        })
    }

    /// Less than the versions so far take in a snapshot.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push(&mut self, version: Version) -> io::Result<()> {
        let Run { data, places } = &mut self.filling;
        let start = data.len();
        data.put_i64_le(version.revision.0);
        data.put_u32_le(u32::try_from(version.wire.len()).map_err(io::Error::other)?);
        data.put_u8(version.is_deletion.into());
        data.extend_from_slice(version.wire);
        places.push((version.revision, start..data.len()));
        self.bytes += (data.len() - start) as u64;
        match data.len() + size_of_val(&places[..]) < self.run_bytes {
            true => Ok(()),
            false => self.spill(),
        }
    }

    /// Those of one revision come in the order in which they were pushed.
    pub fn drain<E: From<io::Error>>(
        mut self,
        mut visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        self.spill()?;
        self.filling = Run::default();
        self.await_spill()?;
        let reader = |run| BufReader::with_capacity(READ_BYTES, Section(&self.file, run));
        let mut readers: Vec<_> = self.runs.iter().cloned().map(reader).collect();
        let mut heads = BinaryHeap::new();
        for (run, reader) in readers.iter_mut().enumerate() {
            heads.extend(next_revision(reader)?.map(|revision| Reverse((revision, run))));
        }
        let mut wire = Vec::new();
        while let Some(mut head) = heads.peek_mut() {
            let Reverse((revision, run)) = *head;
            let mut prefix = [0; PREFIX_BYTES - 8];
            readers[run].read_exact(&mut prefix)?;
            wire.resize((&prefix[..]).get_u32_le() as usize, 0);
            readers[run].read_exact(&mut wire)?;
            visit(Version {
                revision,
                is_deletion: prefix[4] != 0,
                wire: &wire,
            })?;
            match next_revision(&mut readers[run])? {
                Some(next) => head.0.0 = next,
                None => drop(PeekMut::pop(head)),
            }
        }
        Ok(())
    }

    fn spill(&mut self) -> io::Result<()> {
        let empty = self.await_spill()?;
        let (mut run, file) = (mem::replace(&mut self.filling, empty), self.file.clone());
        (self.runs).push(self.bytes - run.data.len() as u64..self.bytes);
        self.spilling = Some(thread::spawn(move || {
            run.places.sort_by_key(|(revision, _)| *revision);
            let mut output = BufWriter::with_capacity(1 << 20, &*file);
            for (_, place) in run.places.drain(..) {
                output.write_all(&run.data[place])?;
            }
            run.data.clear();
            output.flush().map(|()| run)
        }));
        Ok(())
    }

    fn await_spill(&mut self) -> io::Result<Run> {
        let join = |thread: JoinHandle<_>| thread.join().expect("spilling does not panic");
        self.spilling.take().map_or(Ok(Run::default()), join)
    }
}

fn next_revision(reader: &mut impl BufRead) -> io::Result<Option<Revision>> {
    if reader.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut revision = [0; 8];
    reader.read_exact(&mut revision)?;
    Ok(Some(Revision(i64::from_le_bytes(revision))))
}

impl Read for Section<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(file, rest) = self;
        let len = (rest.end - rest.start).min(buffer.len() as u64) as usize;
        file.read_exact_at(&mut buffer[..len], rest.start)?;
        rest.start += len as u64;
        Ok(len)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_sorts_stably_however_many_runs_there_are(
            mut all in prop::collection::vec((0..20i64, any::<bool>(), any::<Vec<u8>>()), 0..100),
            run_bytes in 1..5000usize,
        ) {
            let mut sorter = Sorter::new(&std::env::temp_dir(), run_bytes)?;
            for &(revision, is_deletion, ref wire) in &all {
                sorter.push(Version { revision: Revision(revision), is_deletion, wire })?;
            }
            let mut sorted = Vec::new();
            sorter.drain(|it| {
                sorted.push((it.revision.0, it.is_deletion, it.wire.to_vec()));
                io::Result::Ok(())
            })?;
            all.sort_by_key(|(revision, ..)| *revision);
            prop_assert_eq!(sorted, all);
        }
    }
}
