//! Every decoder against damaged copies of valid input. `FUZZ_ROUNDS=N` runs N times as many.

use std::{panic::catch_unwind, thread};

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tidewater_fuzz::{TARGETS, Target};

/// Each target gets about this much input in a round, within `INPUTS`.
const ROUND_BYTES: usize = 4 << 20;
const INPUTS: (usize, usize) = (100, 5000);

/// Lengths and numbers at which arithmetic tends to overflow, as varints and as fixed widths.
const EXTREMES: [&[u8]; 6] = [
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f],
    &[0xff; 8],
    &[0xff, 0xff, 0xff, 0x7f],
    &[0; 8],
    &[0x80, 0],
];

/// The same in text: numbers, durations and escapes.
const TEXT_EXTREMES: [&str; 8] = [
    "18446744073709551615",
    "9223372036854775807",
    "18446744073709551615s1000000000ns",
    "18446744073709551615s999999999ns1ns",
    "-9223372036854775808",
    "1e400",
    "1e-2147483648",
    "\\ud800",
];

/// Each run of letters and digits in a sample of text, replaced by each of [`TEXT_EXTREMES`].
fn with_extreme_words(sample: &[u8]) -> Vec<Vec<u8>> {
    let (mut inputs, mut end) = (Vec::new(), 0);
    for word in sample.chunk_by(|a, b| a.is_ascii_alphanumeric() == b.is_ascii_alphanumeric()) {
        end += word.len();
        if sample.is_ascii() && word[0].is_ascii_alphanumeric() {
            let (before, after) = (&sample[..end - word.len()], &sample[end..]);
            inputs.extend(TEXT_EXTREMES.map(|it| [before, it.as_bytes(), after].concat()));
        }
    }
    inputs
}

fn mutate(input: &mut Vec<u8>, random: &mut SmallRng) {
    let start = random.random_range(0..=input.len());
    let end = input.len().min(start + random.random_range(1..40));
    let extreme = EXTREMES.choose(random).unwrap().to_vec();
    let (replaced, replacement) = match (random.random_range(0..10), input.get(start)) {
        (0..3, Some(byte)) => (
            start..start + 1,
            vec![byte ^ 1 << random.random_range(0..8)],
        ),
        (3..5, Some(_)) => (start..start + 1, vec![random.random()]),
        (5, Some(_)) => (start..start + 1, extreme),
        (6, _) => (start..input.len().min(start + extreme.len()), extreme),
        (7, _) => (start..end, Vec::new()),
        (8, _) => (start..start, input[start..end].to_vec()),
        _ => (start..input.len(), Vec::new()),
    };
    input.splice(replaced, replacement);
}

fn exercise(target: &Target, rounds: usize) {
    let samples = (target.samples)();
    assert!(
        samples.iter().all(|sample| (target.run)(sample)),
        "a sample is refused"
    );
    for input in samples.iter().flat_map(|sample| with_extreme_words(sample)) {
        let outcome = catch_unwind(|| (target.run)(&input));
        assert!(outcome.is_ok(), "{}", input.escape_ascii());
    }
    let inputs = rounds * (ROUND_BYTES / samples[0].len()).clamp(INPUTS.0, INPUTS.1);
    let mut refused = 0;
    for seed in 0..inputs {
        let random = &mut SmallRng::seed_from_u64(seed as u64);
        let mut input = samples.choose(random).unwrap().clone();
        for _ in 0..random.random_range(1..4) {
            mutate(&mut input, random);
        }
        let Ok(accepted) = catch_unwind(|| (target.run)(&input)) else {
            panic!("seed {seed} made {}", input.escape_ascii());
        };
        refused += usize::from(!accepted);
    }
    assert!(refused > 0, "no damage was noticed");
}

#[test]
fn no_damaged_input_breaks_a_decoder() {
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(1, |rounds| rounds.parse().unwrap());
    thread::scope(|scope| {
        for target in TARGETS {
            let named = thread::Builder::new().name(target.name.into());
            named
                .spawn_scoped(scope, move || exercise(target, rounds))
                .unwrap();
        }
    });
}
