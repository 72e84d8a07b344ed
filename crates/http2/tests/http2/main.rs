mod differential;
mod echo;
mod floods;
mod hpack;
mod wire;

use rand::{SeedableRng, rngs::StdRng};

/// `HTTP2_FUZZ_FACTOR=100` runs a hundred times as many.
fn seeds(usual: u64) -> impl Iterator<Item = (u64, StdRng)> {
    let factor = std::env::var("HTTP2_FUZZ_FACTOR").map_or(1, |it| it.parse().unwrap());
    (0..usual * factor).map(|seed| (seed, StdRng::seed_from_u64(seed)))
}
