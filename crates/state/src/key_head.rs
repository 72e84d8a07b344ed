//! A quick first comparison of keys.

/// The first 16 bytes of a key as a number, which settles most comparisons without `memcmp`.
/// Padding with zeros can make unequal keys tie, but never reverses their order.
#[inline]
pub(crate) fn head(key: &[u8]) -> u128 {
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..key.len()].copy_from_slice(key);
        padded
    }))
}
