//! A log output that nobody waits for.
//!
//! A pipe whose reader has hung, or a file on a stuck disk, blocks whoever writes to it. So only
//! the outlet's own thread does. Lines that its queue has no room for are dropped and counted.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::{Condvar, Mutex};

/// Several thousand lines, which is far more than any burst.
const QUEUE_BYTES: usize = 1 << 20;

static DROPPED: AtomicU64 = AtomicU64::new(0);

/// Lines that some output did not get.
pub(crate) fn dropped_lines() -> u64 {
    DROPPED.load(Relaxed)
}

#[derive(Default)]
pub struct Outlet {
    queue: Mutex<Queue>,
    changed: Condvar,
}

#[derive(Default)]
struct Queue {
    lines: Vec<Vec<u8>>,
    /// Of `lines`, and of those that the thread has taken and not yet written.
    bytes: usize,
    /// Since the output was last told.
    dropped: u64,
}

impl Outlet {
    pub fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let outlet = Arc::new(Self::default());
        let shared = Arc::clone(&outlet);
        let thread = std::thread::Builder::new().name("logging".into());
        thread.spawn(move || shared.run(output))?;
        Ok(outlet)
    }

    /// Waits until every line has been written, but not past `deadline`.
    pub fn drain(&self, deadline: Instant) {
        let unwritten = |queue: &mut Queue| queue.bytes > 0;
        self.changed
            .wait_while_until(&mut self.queue.lock(), unwritten, deadline);
    }

    fn run(&self, mut output: impl Write) {
        loop {
            let mut queue = self.queue.lock();
            self.changed
                .wait_while(&mut queue, |queue| queue.lines.is_empty());
            let lines = std::mem::take(&mut queue.lines);
            drop(queue);
            // One write each, so that lines stay whole in a pipe that others write to as well.
            let failed = lines.iter().filter(|line| output.write_all(line).is_err());
            DROPPED.fetch_add(failed.count() as u64, Relaxed);

            let mut queue = self.queue.lock();
            queue.bytes -= lines.iter().map(Vec::len).sum::<usize>();
            let dropped = std::mem::take(&mut queue.dropped);
            drop(queue);
            self.changed.notify_all();
            if dropped > 0 {
                tracing::warn!(
                    lines = dropped,
                    "log lines were dropped: an output was not being read"
                );
            }
        }
    }
}

/// Each write is one whole line.
impl Write for &Outlet {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.queue.lock();
        if queue.bytes < QUEUE_BYTES {
            queue.bytes += line.len();
            queue.lines.push(line.to_vec());
            self.changed.notify_all();
        } else {
            queue.dropped += 1;
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Read, time::Duration};

    use super::*;

    #[test]
    fn every_line_is_written_whole_or_counted() {
        const LINE: [u8; 1000] = [b'.'; 1000];
        const LINES: u64 = 3000;
        let (mut reader, writer) = io::pipe().unwrap();
        let outlet = Outlet::start(writer).unwrap();
        for _ in 0..LINES {
            (&*outlet).write_all(&LINE).unwrap();
        }
        outlet.drain(Instant::now() + Duration::from_millis(10));
        assert!((1..LINES).contains(&dropped_lines()));

        let mut kept = vec![0; (LINES - dropped_lines()) as usize * LINE.len()];
        reader.read_exact(&mut kept).unwrap();
        outlet.drain(Instant::now() + Duration::from_secs(60));
        (&*outlet).write_all(b"next").unwrap();
        let mut next = [0; 4];
        reader.read_exact(&mut next).unwrap();
        assert_eq!(&next, b"next");
    }
}
