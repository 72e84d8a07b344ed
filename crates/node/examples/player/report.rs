//! Turns a run's outcome into its figures, and prints them for people and as a line of JSON.

use std::{collections::BTreeMap, time::Duration};

use serde::Serialize;

use crate::{
    checks::Failures,
    options::Options,
    run::{Figures, Outcome},
    usage::load_average,
    voter::RELAY_THREAD,
    worker::WORKER_THREAD,
};

/// A thread that uses this part of a core for a second is taken to be full.
const FULL_THREAD: f64 = 0.9;
/// A start waits for the player once before each of its five writes.
const WAITS_PER_START: f64 = 5.0;
/// Ticks may be this many seconds late on an idle machine.
const USUAL_TICK_DELAY_S: f64 = 0.005;

/// A time is `None`, or `null` in JSON, if what it measures never happened.
#[derive(Serialize)]
pub struct Summary<'a> {
    pub ok: bool,
    pub ready_p99_s: Option<f64>,
    pub late_s: Option<f64>,
    pub ready_p50_s: Option<f64>,
    pub put_p99_s: Option<f64>,
    pub renewal_p99_s: Option<f64>,
    pub replay_s: Option<f64>,
    pub instances: u64,
    pub seed: u64,
    pub ready: usize,
    pub writes_checked: usize,
    pub leases_probed: u64,
    pub puts_unacknowledged: u64,
    pub rounds_failed: u64,
    pub failures: &'a Failures,
    pub unexpected_answers: &'a BTreeMap<String, u64>,
    pub player_was_bottleneck: bool,
    pub bottleneck_reason: Option<&'static str>,
    pub player_delay_p99_s: Option<f64>,
    pub load_average: Option<f64>,
    pub player: &'a Figures,
    pub voters: &'a [Figures],
}

pub fn summarize<'a>(
    options: &Options,
    outcome: &'a Outcome,
    failures: &'a Failures,
) -> Summary<'a> {
    let Outcome {
        evidence,
        blip_at,
        voters,
        player,
    } = outcome;
    let record = &evidence.record;
    let times_to_ready: Vec<Duration> = evidence
        .new_sessions()
        .map(|session| {
            session
                .ready_at
                .map_or(Duration::MAX, |at| at - *blip_at - session.arrival)
        })
        .collect();
    let ready_p99_s = percentile(&times_to_ready, 99);
    let player_delay_p99_s = percentile(&record.tick_delays, 99);
    let relays = voters
        .iter()
        .map(|voter| voter.usage.peak_cores(RELAY_THREAD));
    let busiest_thread = relays.fold(player.usage.peak_cores(WORKER_THREAD), f64::max);
    let bottleneck_reason = bottleneck(
        busiest_thread,
        player_delay_p99_s.unwrap_or(0.0),
        ready_p99_s,
    );
    let legal_end_s = blip_at.as_secs_f64() + options.ttl as f64;
    Summary {
        ok: failures.is_empty(),
        ready_p99_s,
        late_s: evidence
            .all_ended_at
            .map(|at| at.as_secs_f64() - legal_end_s),
        ready_p50_s: percentile(&times_to_ready, 50),
        put_p99_s: percentile(&record.put_latencies, 99),
        renewal_p99_s: percentile(&record.renewal_latencies, 99),
        replay_s: voters
            .iter()
            .filter_map(|voter| voter.replay_s)
            .reduce(f64::max),
        instances: options.instances,
        seed: options.seed,
        ready: times_to_ready
            .iter()
            .filter(|&&time| time != Duration::MAX)
            .count(),
        writes_checked: record.writes.len(),
        leases_probed: evidence.leases_probed,
        puts_unacknowledged: record.puts_unacknowledged,
        rounds_failed: record.rounds_failed,
        failures,
        unexpected_answers: &record.errors,
        player_was_bottleneck: bottleneck_reason.is_some(),
        bottleneck_reason,
        player_delay_p99_s,
        load_average: load_average(),
        player,
        voters,
    }
}

/// Why the player may have set the figures, if it may have.
pub fn bottleneck(
    busiest_thread: f64,
    delay_p99_s: f64,
    ready_p99_s: Option<f64>,
) -> Option<&'static str> {
    let explains_a_quarter = WAITS_PER_START * delay_p99_s > ready_p99_s.unwrap_or(0.0) / 4.0;
    if busiest_thread >= FULL_THREAD {
        Some("one of its worker or relay threads was full; raise --threads")
    } else if delay_p99_s > USUAL_TICK_DELAY_S && explains_a_quarter {
        Some("its own delays could explain over a quarter of the ready p99; give it idle cores")
    } else {
        None
    }
}

/// In seconds, by nearest rank. `Duration::MAX` stands for never.
fn percentile(times: &[Duration], percent: usize) -> Option<f64> {
    let rank = (times.len() * percent).div_ceil(100).checked_sub(1)?;
    let time = *times.to_vec().select_nth_unstable(rank).1;
    (time != Duration::MAX).then_some(time.as_secs_f64())
}

pub fn print(summary: &Summary) {
    for (number, voter) in summary.voters.iter().enumerate() {
        let role = if voter.led_at_blip {
            " (leader at the blip)"
        } else {
            ""
        };
        print_process(&format!("voter {number}{role}"), voter);
    }
    print_process("player", summary.player);
    println!(
        "{} of {} instances got ready",
        summary.ready, summary.instances
    );
    for (name, seconds) in [
        ("ready p50", summary.ready_p50_s),
        ("ready p99", summary.ready_p99_s),
        ("last dead lease late", summary.late_s),
        ("background put p99", summary.put_p99_s),
        ("renewal p99", summary.renewal_p99_s),
        ("replay", summary.replay_s),
    ] {
        if let Some(seconds) = seconds {
            println!("{name:<22}{seconds:8.3} s");
        }
    }
    if let Some(reason) = summary.bottleneck_reason {
        println!("THE PLAYER WAS A BOTTLENECK: {reason}");
    }
    match summary.ok {
        true => println!("every check passed"),
        false => println!("CHECKS FAILED: {:?}", summary.failures),
    }
    println!(
        "{}",
        serde_json::to_string(summary).expect("every key is a string")
    );
}

fn print_process(name: &str, figures: &Figures) {
    let memory_mib = figures.usage.peak_memory_bytes >> 20;
    println!(
        "{name}: cores {:?}, peak memory {memory_mib} MiB",
        figures.cores
    );
    for (thread, usage) in figures
        .usage
        .threads
        .iter()
        .filter(|(_, usage)| usage.cpu_s >= 0.05)
    {
        println!(
            "  {thread:<16} ran {:6.1} s, waited {:6.1} s for a core, peak {:.2} cores",
            usage.cpu_s, usage.waited_s, usage.peak_cores
        );
    }
}

/// The last line of a run that could not be finished.
pub fn of_error(error: &anyhow::Error) -> serde_json::Value {
    serde_json::json!({"ok": false, "ready_p99_s": null, "late_s": null, "error": format!("{error:#}")})
}
