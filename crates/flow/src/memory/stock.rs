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

/// About 600 MiB.
const NODE_WATCHES: usize = 3 << 19;
const LEAST_WATCHES: usize = 256;
const WATCHES_PER_CALL: usize = 4;

#[derive(Debug, Default)]
pub struct Stock {
    taken: AtomicUsize,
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
        let now = (watches + WATCHES_PER_CALL * calls).saturating_sub(LEAST_WATCHES);
        let (before, taken) = (self.counted.replace(now), &self.stock.taken);
        if now != before {
            taken.fetch_add(now.wrapping_sub(before), Relaxed);
        }
        now == 0 || now < NODE_WATCHES.saturating_sub(taken.load(Relaxed)) / 2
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
    fn greedy_connections_stay_within_the_stock_and_leave_room_for_modest_ones() {
        const MOST: usize = 131_072;
        let stock = Arc::default();
        let grab = |holding: &Holding| (0..MOST).take_while(|&n| holding.recount(n, 1)).count();
        let greedy: Vec<_> = (0..100).map(|_| Holding::new(&stock)).collect();
        let got: Vec<_> = greedy.iter().map(grab).collect();
        assert_eq!(got[0], MOST);
        assert!(got.iter().sum::<usize>() <= NODE_WATCHES + got.len() * LEAST_WATCHES);
        assert!(Holding::new(&stock).recount(20, 20));
        drop(greedy);
        assert!(Holding::new(&stock).recount(MOST, 24_576));
    }
}
