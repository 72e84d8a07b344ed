//! Prints the outcome of each scenario with replicas: as shipped, and with each feedback loop put back.
//!
//! `cargo run -p tidewater-storm --example replicas -- [PART_OF_A_NAME] [SEEDS]`

use rayon::prelude::*;
use tidewater_storm::{
    Policy,
    replicas::{Relief, Setting, play, scenarios},
};

type Change = fn(&mut Setting);

const VARIANTS: [(&str, Change); 8] = [
    ("shipping", |_| {}),
    ("logging every repeat", |it| it.looks_up_repeats = false),
    ("with equal shares", |it| it.shares_by_demand = false),
    ("with both", |it| {
        (it.looks_up_repeats, it.shares_by_demand) = (false, false)
    }),
    ("resuming at once", |it| it.relief.resumes_late = false),
    ("refusing sessions slowly", |it| {
        it.relief.hurries_sessions = false
    }),
    ("staying in line", |it| it.relief.leaves_long_lines = false),
    ("with all three", |it| it.relief = Relief::NONE),
];

fn main() -> Result<(), String> {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    let seeds = std::env::args().nth(2).map_or(Ok(1), |text| text.parse());
    let seeds: u64 = seeds.map_err(|_| "the second argument is a count of seeds")?;
    let mut runs = Vec::new();
    for scenario in scenarios::ALL
        .iter()
        .filter(|scenario| scenario.name.contains(&wanted))
    {
        for variant in VARIANTS {
            runs.extend((1..=seeds).map(|seed| (scenario, variant, seed)));
        }
    }
    if runs.is_empty() {
        return Err(format!("no seeds, or no scenario's name holds '{wanted}'"));
    }
    let lines = runs
        .into_par_iter()
        .map(|(scenario, (variant, change), seed)| {
            let mut setting = Setting {
                seed,
                ..scenario.setting
            };
            change(&mut setting);
            let outcome = play(setting, Policy::SHIPPING);
            let verdict = if scenario.is_met_by(&outcome) {
                "ok"
            } else {
                "FAILS"
            };
            format!("{} | {variant} | {verdict} | {outcome}\n", scenario.name)
        });
    print!("{}", lines.collect::<String>());
    Ok(())
}
