//! The node's room for watches and lasting calls, counted in watches of about 400 bytes.
//!
//! It is shared as the budget is: a connection may have half as much as is still free, and a little
//! in any case. That little is not counted, so a fleet of any size takes nothing from a proxy.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

const WATCH_BYTES: u64 = 400;
const MOST_BYTES: u64 = 600 << 20;
const LEAST_WATCHES: usize = 256;
/// A lasting call takes 4 to 9 KiB.
const WATCHES_PER_CALL: usize = 16;
/// A connection's first calls count for less, so that they too are within its little.
const FIRST_CALLS: usize = 64;

#[derive(Debug, Default)]
pub struct Stock {
    room: AtomicUsize,
    taken: AtomicUsize,
}

impl Stock {
    pub fn within(bytes: u64) -> Self {
        let stock = Self::default();
        stock.resize(bytes);
        stock
    }

    /// Connections keep what they have, even if it no longer fits.
    pub fn resize(&self, bytes: u64) {
        let watches = bytes.min(MOST_BYTES) / WATCH_BYTES;
        self.room.store(watches as usize, Relaxed);
    }
}

/// One connection's part of a [`Stock`].
#[derive(Debug)]
pub struct Holding {
    stock: Arc<Stock>,
    counted: Cell<usize>,
}

impl Holding {
    pub fn new(stock: &Arc<Stock>) -> Self {
        let (stock, counted) = (Arc::clone(stock), Cell::new(0));
        Self { stock, counted }
    }

    /// Takes note of what the connection has now, and says whether it may have more.
    pub fn recount(&self, watches: usize, calls: usize) -> bool {
        let first = calls.min(FIRST_CALLS);
        let calls = first * (LEAST_WATCHES / FIRST_CALLS) + (calls - first) * WATCHES_PER_CALL;
        let now = (watches + calls).saturating_sub(LEAST_WATCHES);
        let (before, taken) = (self.counted.replace(now), &self.stock.taken);
        if now != before {
            taken.fetch_add(now.wrapping_sub(before), Relaxed);
        }
        let room = self.stock.room.load(Relaxed);
        now == 0 || now < room.saturating_sub(taken.load(Relaxed)) / 2
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        self.recount(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_size_applies_to_open_connections() {
        let stock = Arc::new(Stock::within(1 << 20));
        let holding = Holding::new(&stock);
        assert!(!holding.recount(10_000, 1));
        stock.resize(1 << 30);
        assert!(holding.recount(10_000, 1));
    }

    #[test]
    fn greedy_connections_stay_within_the_stock_and_leave_room_for_modest_ones() {
        const MOST: usize = 131_072;
        let stock = Arc::new(Stock::within(u64::MAX));
        let grab = |holding: &Holding| (0..MOST).take_while(|&n| holding.recount(n, 1)).count();
        let greedy: Vec<_> = (0..100).map(|_| Holding::new(&stock)).collect();
        let got: Vec<_> = greedy.iter().map(grab).collect();
        assert_eq!(got[0], MOST);
        assert!(got.iter().sum::<usize>() <= stock.room.load(Relaxed) + got.len() * LEAST_WATCHES);
        assert!(Holding::new(&stock).recount(20, 20));
        drop(greedy);
        assert!(Holding::new(&stock).recount(MOST, 24_576));
    }

    #[test]
    fn lasting_calls_count_at_their_size_against_the_room_of_a_small_node() {
        const ROOM_BYTES: usize = 256 << 20;
        let stock = Arc::new(Stock::within(ROOM_BYTES as u64));
        let greedy = [(); 20].map(|()| Holding::new(&stock));
        let grab = |holding: &Holding| (0..).take_while(|&n| holding.recount(0, n)).count();
        let calls: usize = greedy.iter().map(grab).sum();
        assert!((ROOM_BYTES / 2..ROOM_BYTES).contains(&(calls * (6 << 10))));
    }
}
