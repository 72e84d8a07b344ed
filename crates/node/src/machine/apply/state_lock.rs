//! The lock between apply and the state's readers.
//!
//! Handing a lock to a thread that sleeps costs two wake-ups, during which nobody works, and on a busy
//! host each can take a millisecond. So a reader first says that it waits, and spins. Apply looks for that
//! between commands, lets it in, and spins in turn. Either sleeps only if the other takes long.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use tidewater_state::State;

/// Several commands, or a few small reads.
const SPIN: Duration = Duration::from_micros(80);
/// Apply works this many times as long as it waited for readers, before it waits for more.
const APPLYS_SHARE: u32 = 8;

pub(crate) struct StateLock {
    state: RwLock<State>,
    spinning_readers: AtomicUsize,
}

impl StateLock {
    pub fn new(state: State) -> Self {
        Self {
            state: RwLock::new(state),
            spinning_readers: AtomicUsize::new(0),
        }
    }

    pub fn try_read(&self) -> Option<RwLockReadGuard<'_, State>> {
        self.state.try_read()
    }

    pub fn try_read_for(&self, patience: Duration) -> Option<RwLockReadGuard<'_, State>> {
        self.state.try_read_for(patience)
    }

    pub fn read(&self) -> RwLockReadGuard<'_, State> {
        self.try_read().unwrap_or_else(|| {
            self.spinning_readers.fetch_add(1, Relaxed);
            let state = spin_for(|| self.try_read());
            self.spinning_readers.fetch_sub(1, Relaxed);
            state.unwrap_or_else(|| self.state.read())
        })
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, State> {
        self.await_readers();
        self.state.write()
    }

    /// Whether [`StateLock::let_readers_in`] would find one at once.
    pub fn has_spinning_readers(&self) -> bool {
        self.spinning_readers.load(Relaxed) > 0
    }

    /// Those that sleep may miss this chance. Bumping the guard gives them theirs.
    ///
    /// Returns how long to work before the next time. Readers may come without a break, and one that has lost
    /// its core seems to spin until it gets it back.
    pub fn let_readers_in(&self, guard: &mut RwLockWriteGuard<'_, State>) -> Duration {
        let began = Instant::now();
        RwLockWriteGuard::unlocked(guard, || self.await_readers());
        began.elapsed() * APPLYS_SHARE
    }

    fn await_readers(&self) {
        spin_for(|| (!self.has_spinning_readers() && !self.state.is_locked()).then_some(()));
    }
}

/// It reads the clock only if the first try fails.
fn spin_for<T>(attempt: impl Fn() -> Option<T>) -> Option<T> {
    let mut began = None;
    loop {
        let found = attempt();
        if found.is_some() || began.get_or_insert_with(Instant::now).elapsed() > SPIN {
            return found;
        }
        (0..8).for_each(|_| std::hint::spin_loop());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_for_a_reader_that_has_lost_its_core_earns_apply_a_longer_turn() {
        let lock = StateLock::new(State::default());
        let mut guard = lock.write();
        lock.spinning_readers.fetch_add(1, Relaxed);
        assert!(lock.let_readers_in(&mut guard) > 4 * SPIN);
    }
}
