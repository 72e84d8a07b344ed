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
