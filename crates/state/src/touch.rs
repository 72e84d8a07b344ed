//! Prefetching without unsafe code.

/// Makes the compiler keep the load of `value`. No later instruction waits for it, so a short loop
/// of these has its cache misses in flight together.
#[inline]
pub(crate) fn touch<T: Copy>(value: T) {
    std::hint::black_box(value);
}
