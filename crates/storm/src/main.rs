//! Prints every scenario's outcome, for each variant whose name holds the first argument. A second
//! argument chooses among the scenarios in the same way, and a third plays each with so many seeds.

use rayon::prelude::*;
use tidewater_storm::{scenarios, variants};

fn main() {
    let wanted = std::env::args().nth(1).unwrap_or("shipping".into());
    let load = std::env::args().nth(2).unwrap_or_default();
    let seeds = (std::env::args().nth(3)).map_or(1, |it| it.parse().expect("a count of seeds"));
    let variants: Vec<_> = [variants::shipping(), variants::entrance()]
        .into_iter()
        .chain(variants::ablations())
        .chain(variants::perturbations())
        .filter(|variant| variant.name.contains(&wanted))
        .collect();
    assert!(!variants.is_empty(), "no variant's name holds {wanted:?}");
    let lines = variants.par_iter().flat_map(|variant| {
        let chosen = scenarios::ALL
            .par_iter()
            .filter(|it| it.name.contains(&load));
        let runs = chosen.flat_map(|it| (1..=seeds).into_par_iter().map(|seed| (*it, seed)));
        runs.map(|(mut scenario, seed): (_, u64)| {
            scenario.setting.seed = seed;
            let (verdict, outcome) = match scenario.judge(variant.policy) {
                Ok(outcome) => ("ok", outcome),
                Err(outcome) => ("FAILS", *outcome),
            };
            format!(
                "{} | {} | {verdict} | {outcome}\n",
                variant.name, scenario.name
            )
        })
    });
    print!("{}", lines.collect::<String>());
}
