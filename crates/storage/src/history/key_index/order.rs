//! Sorting keys seven bytes at a time, as numbers.
//!
//! Keys have long prefixes in common, which every comparison of whole keys would read again.

const DIGIT_BYTES: usize = 7;

#[derive(Clone, Copy)]
pub(super) struct Ordered {
    pub number: usize,
    /// Whether its key is that of the one before.
    pub is_repeat: bool,
    digit: u64,
}

/// The numbers below `count` in the order of their keys, and in their own where those are equal.
pub(super) fn order<'a>(count: usize, key: impl Fn(usize) -> &'a [u8]) -> Vec<Ordered> {
    let unsorted = |number| Ordered {
        number,
        is_repeat: false,
        digit: 0,
    };
    let mut all: Vec<_> = (0..count).map(unsorted).collect();
    // Stretches whose keys agree in their first `depth` bytes.
    let mut tied = vec![(&mut all[..], 0)];
    while let Some((stretch, depth)) = tied.pop() {
        (stretch.iter_mut()).for_each(|it| it.digit = digit(&key(it.number)[depth..]));
        stretch.sort_unstable_by_key(|it| it.digit);
        for same in stretch.chunk_by_mut(|a, b| a.digit == b.digit) {
            if same.len() == 1 {
                continue;
            }
            if usize::from(same[0].digit as u8) > DIGIT_BYTES {
                tied.push((same, depth + DIGIT_BYTES));
            } else {
                same.sort_unstable_by_key(|it| it.number);
                same[1..].iter_mut().for_each(|it| it.is_repeat = true);
            }
        }
    }
    all
}

/// The first seven bytes, padded with zeros, and then how many there are, up to eight.
fn digit(rest: &[u8]) -> u64 {
    let bytes = rest.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 8];
        padded[..rest.len()].copy_from_slice(rest);
        padded
    });
    u64::from_be_bytes(bytes) & !0xff | rest.len().min(DIGIT_BYTES + 1) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_stable_sort_on_keys_that_end_in_zeros_or_extend_each_other() {
        let mut keys = Vec::new();
        for length in (0..24).rev().chain(0..24) {
            for (fill, last) in [(0, 0), (0, 1), (0xff, 0), (0xff, 0xff), (b'/', 8)] {
                keys.push([vec![fill; length], vec![last]].concat());
                keys.push(vec![fill; length]);
            }
        }
        let mut expected = Vec::from_iter(0..keys.len());
        expected.sort_by_key(|number| &keys[*number]);
        let ordered = order(keys.len(), |number| &keys[number]);
        assert!(ordered.iter().map(|it| it.number).eq(expected));
        for [a, b] in ordered.array_windows() {
            assert_eq!(b.is_repeat, keys[a.number] == keys[b.number]);
        }
    }
}
