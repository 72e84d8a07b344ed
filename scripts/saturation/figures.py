"""What is worked out from a run. A time that never came is infinite."""

import bisect
import itertools
import math
import os

from machine_sampler import withheld_share

from .sampler import Sample
from .trial import Outcome

Figures = dict[str, float]

MEANINGS = {
    "goodput": "instances made ready a second, until 99% of those that got ready",
    "early_pace": "the same in the first 15 s",
    "unready": "instances that were not ready at the end",
    "half_ready_s": "until half were ready",
    "all_ready_s": "until all were",
    "ready_p50_s": "from when an instance was due",
    "ready_p99_s": "",
    "put_p50_ms": "of the Go fleet's background writes",
    "lost": "live sessions: deleted by the cluster or given up by their clients, whichever is more",
    "clock_late_s": "the most that the lease clock lost in 10 s, grace included",
    "dead_late_s": "how long after its TTL the dead fleet's last lease ended",
    "doubts": "times that a session of the module was in doubt",
    "doubts_after": "those after the shortage had ended",
    "dials": "connections opened for each instance",
    "most_open": "connections at the nodes at one time, for each instance",
    "longest_line": "connections and handshakes that waited at one node",
    "line_after": "the most that waited at all nodes, after the shortage had ended",
    "full_pace_s": "from its end until starts kept 4/5 of the ramp's pace, or all had settled",
    "settled_s": "from its end until nobody waited or dialled again, but for 1% of the fleet",
    "refusals": "calls refused for each instance",
    "packets": "to and from each instance",
    "writes": "socket writes to each instance",
    "dropped_%": "of the packets on the nodes' links",
    "elections": "",
    "wrong_answers": "",
    "steal_%": "of the CPU, withheld by this machine's host",
    "wire_late_ms": "how much longer than it should the wire held a packet, on average",
    "generator_lag_s": "how late instances began, at p99",
    "cores_full_s": "seconds in which the fleet, the nodes, the wire and steal filled the cores",
}

EARLY_S = 15
FULL_PACE_SHARE = 0.8
PACE_WINDOW_S = 2
# A run that is calm only at its very end has not been seen to settle.
CALM_FOR_S = 3
NOTABLE_WIRE_DELAY_MS = 3
FULL_SHARE = 0.85


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * share))] if values else math.inf


def ready_times(outcome: Outcome) -> list[float]:
    times = (start.ready for start in outcome.testimony.starts)
    return sorted(at for at in times if at is not None and at <= outcome.case.seconds)


def increase(samples: list[Sample], prefix: str) -> list[float]:
    """Returns by how much each node's series with that prefix rose in the run."""

    def total(metrics: dict[str, float]) -> float:
        return sum(value for series, value in metrics.items() if series.startswith(prefix))

    nodes = zip(samples[0].nodes, samples[-1].nodes, strict=True)
    return [total(last.metrics) - total(first.metrics) for first, last in nodes]


def start_figures(outcome: Outcome) -> Figures:
    case, ready = outcome.case, ready_times(outcome)
    waits = [
        it.ready - it.due if it.ready is not None and it.ready <= case.seconds else math.inf
        for it in outcome.testimony.starts
    ]
    never = [math.inf] * (case.instances - len(ready))
    return {
        "goodput": len(ready) / quantile(ready, 0.99),
        "early_pace": bisect.bisect(ready, EARLY_S) / EARLY_S,
        "unready": len(never),
        "half_ready_s": quantile(ready + never, 0.5),
        "all_ready_s": quantile(ready + never, 1),
        "ready_p50_s": quantile(waits, 0.5),
        "ready_p99_s": quantile(waits, 0.99),
    }


def recovery_figures(outcome: Outcome, ended: int) -> Figures:
    case, samples, ready = outcome.case, outcome.samples, ready_times(outcome)
    pace, slack = case.instances / case.ramp_s, case.instances / 100

    def behind(second: int) -> float:
        return min(case.instances, pace * second) - bisect.bisect(ready, second)

    def is_calm(second: int) -> bool:
        # While the ramp lasts, a second's arrivals may be under way.
        arriving = pace * (second <= case.ramp_s + 1)
        waiting = sum(node.line for node in samples[second].nodes)
        dials = (samples[second].dials - samples[second - 1].dials) / case.endpoints_each
        return max(behind(second), waiting, dials) <= slack + arriving

    def is_at_full_pace(second: int) -> bool:
        started = bisect.bisect(ready, second + PACE_WINDOW_S) - bisect.bisect(ready, second)
        return started >= FULL_PACE_SHARE * pace * PACE_WINDOW_S

    def keeps_full_pace(first: int) -> bool:
        later = range(first, case.seconds - PACE_WINDOW_S + 1)
        with_work = (at for at in later if behind(at) >= pace * PACE_WINDOW_S)
        return is_at_full_pace(first) and all(map(is_at_full_pace, with_work))

    after = range(ended, case.seconds + 1)
    calm = list(itertools.takewhile(is_calm, reversed(after)))
    settled = calm[-1] if len(calm) >= CALM_FOR_S else math.inf
    figures = {
        "line_after": max(sum(node.line for node in samples[at].nodes) for at in after),
        "full_pace_s": min(settled, next(filter(keeps_full_pace, after), math.inf)) - ended,
        "settled_s": settled - ended,
    }
    if case.client == "module":
        figures["doubts_after"] = sum(
            ended <= at <= case.seconds for at in outcome.testimony.doubts
        )
    return figures


def traffic_figures(outcome: Outcome) -> Figures:
    samples, instances = outcome.samples, outcome.case.instances
    first, last = samples[0], samples[-1]
    links = [(a.traffic, b.traffic) for a, b in zip(first.nodes, last.nodes, strict=True)]
    dropped = sum(after.drops - before.drops for before, after in links)
    passed = sum(after.packets - before.packets for before, after in links)
    # The first sample still has the connections of a fleet that has just died.
    most_open = max(sum(node.connections for node in it.nodes) for it in samples[1:])
    return {
        "dials": (last.dials - first.dials) / instances,
        "most_open": most_open / instances,
        "longest_line": max(node.line for it in samples for node in it.nodes),
        "refusals": sum(increase(samples, "tidewater_refusals_total")) / instances,
        "packets": (last.fleet_packets - first.fleet_packets) / instances,
        "writes": (last.fleet_writes - first.fleet_writes) / instances,
        "dropped_%": 100 * dropped / max(1, dropped + passed),
        "elections": max(increase(samples, "etcd_server_leader_changes_seen_total")),
    }


def were_cores_full(before: Sample, after: Sample) -> bool:
    def used(it: Sample) -> float:
        return it.fleet_ran_s + it.wire_ran_s + sum(n.ran_s for n in it.nodes) + it.cpu["steal_s"]

    return used(after) - used(before) >= FULL_SHARE * len(os.sched_getaffinity(0))


def rig_figures(outcome: Outcome) -> Figures:
    samples = outcome.samples
    first, last = samples[0], samples[-1]
    lags = [(it.began or outcome.case.seconds) - it.due for it in outcome.testimony.starts]
    packets = max(1, last.wire_packets - first.wire_packets)
    return {
        "steal_%": 100 * withheld_share(first.cpu, last.cpu),
        "wire_late_ms": 1000 * (last.wire_late_s - first.wire_late_s) / packets,
        "generator_lag_s": quantile(lags, 0.99),
        "cores_full_s": sum(itertools.starmap(were_cores_full, itertools.pairwise(samples))),
    }


def work_out(outcome: Outcome) -> Figures:
    case, testimony = outcome.case, outcome.testimony
    figures = start_figures(outcome) | traffic_figures(outcome) | rig_figures(outcome)
    figures["lost"] = max(outcome.sessions_deleted, testimony.sessions_given_up)
    figures["clock_late_s"] = max(it.clock_late_s for it in outcome.samples)
    if outcome.dead_late_s is not None:
        figures["dead_late_s"] = outcome.dead_late_s
    figures["wrong_answers"] = testimony.wrong_answers.total()
    if testimony.put_seconds:
        figures["put_p50_ms"] = 1000 * quantile(testimony.put_seconds, 0.5)
    if case.client == "module":
        figures["doubts"] = sum(at <= case.seconds for at in testimony.doubts)
    ended = case.shortage_ends_s()
    if ended is not None and ended < case.seconds:
        figures |= recovery_figures(outcome, ended)
    return {name: figures[name] for name in MEANINGS if name in figures}


def is_rig_the_limit(figures: Figures, seconds: int) -> bool:
    """Whether the generator or the wire may have set the figures, and not the cluster."""
    return (
        figures["cores_full_s"] > seconds / 5
        or figures["generator_lag_s"] > min(figures["ready_p99_s"], seconds) / 4
        or figures["wire_late_ms"] > NOTABLE_WIRE_DELAY_MS
    )
