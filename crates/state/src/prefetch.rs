//! Asking for memory before it is needed.
//!
//! A cache miss that waits for the last one costs ten to twenty times as much as one of many that
//! are in flight together. Nothing here changes a result.

use std::collections::VecDeque;

const LINE_BYTES: usize = 64;
/// About as many misses as a core can have in flight.
const AHEAD: usize = 16;

/// Asks for the `bytes` at `start`, which need not be valid.
#[inline]
pub fn prefetch_at<T>(start: *const T, bytes: usize) {
    let start = start.cast::<u8>();
    let ask = |offset| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    (0..bytes.div_ceil(LINE_BYTES)).for_each(|line| ask(line * LINE_BYTES));
    ask(bytes.saturating_sub(1));
}

#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
}

/// The same items, each of which `ask` has seen some turns before it comes.
pub fn ahead<T>(items: impl Iterator<Item = T>, ask: impl Fn(&T)) -> impl Iterator<Item = T> {
    let mut items = items.fuse().inspect(ask);
    let mut asked: VecDeque<_> = items.by_ref().take(AHEAD).collect();
    std::iter::from_fn(move || {
        let next = asked.pop_front()?;
        if let Some(later) = items.next() {
            asked.push_back(later);
        }
        Some(next)
    })
}
