"""Prints a run, and sets the runs of each case beside its targets."""

import bisect
import math
from dataclasses import asdict

from .cases import Case, Trouble
from .figures import MEANINGS, Figures, is_rig_the_limit, quantile, ready_times
from .trial import Outcome

ROW_EVERY_S = 5
ERRORS_SHOWN = 4
ALWAYS_SUMMED_UP = ("goodput", "ready_p50_s", "ready_p99_s", "lost", "dials", "settled_s")

# Each run's figures, by the case's name and then the build's.
Results = dict[str, dict[str, list[Figures]]]


def show(value: float) -> str:
    if math.isinf(value):
        return "never"
    return f"{value:.0f}" if value >= 100 or value == int(value) else f"{value:.3g}"


def limits_of(case: Case) -> dict[str, float]:
    # Load alone must cause no election, but a leader in trouble may be replaced.
    of_voters = (it for it in case.troubles if it.of_voters or not case.replicas)
    may_elect = any(case.voters - 1 in it.nodes for it in of_voters)
    return dict(case.targets) | {"wrong_answers": 0} | ({} if may_elect else {"elections": 0})


def judge(is_met: bool, target: str) -> str:
    return f"target {target}: {'met' if is_met else 'MISSED'}"


def describe(trouble: Trouble) -> str:
    return " ".join(f"{name}={value}" for name, value in asdict(trouble).items() if value)


def print_run(outcome: Outcome, figures: Figures) -> None:
    case, samples, ready = outcome.case, outcome.samples, ready_times(outcome)
    print(
        f"  {case.instances} of {case.client} on {case.serving_nodes()} nodes",
        *map(describe, case.troubles),
        sep="; ",
    )
    print("     s  ready   lost   dials  fleet's cores | each node's line/connections")
    for second in range(ROW_EVERY_S, case.seconds + 1, ROW_EVERY_S):
        now, before = samples[second], samples[second - ROW_EVERY_S]
        cores = (now.fleet_ran_s - before.fleet_ran_s) / ROW_EVERY_S
        nodes = " ".join(f"{node.line:5}/{node.connections:<5}" for node in now.nodes)
        counts = f"{bisect.bisect(ready, second):6} {now.lost:6} {now.dials - samples[0].dials:7}"
        print(f"  {second:4} {counts} {cores:14.1f} |{nodes}".rstrip())
    used = zip(samples[0].nodes, samples[-1].nodes, strict=True)
    print("  Nodes' cores:", *(f"{(b.ran_s - a.ran_s) / case.seconds:.2f}" for a, b in used))
    testimony, limits = outcome.testimony, limits_of(case)
    for message, count in testimony.errors.most_common(ERRORS_SHOWN):
        print(f"  {count} times: {message[:150]!r}")
    for message, count in testimony.wrong_answers.items():
        print(f"  WRONG, {count} times: {message!r}")
    for name, value in figures.items():
        note = MEANINGS[name]
        if name in limits:
            note = judge(value <= limits[name], f"at most {show(limits[name])}")
        print(f"  {name:20}{show(value):>7}  {note}".rstrip())
    was = "MAY HAVE BEEN" if is_rig_the_limit(figures, case.seconds) else "was not"
    print(f"  The generator or the wire {was} the bottleneck.\n", flush=True)


def print_summary(cases: dict[str, Case], results: Results) -> bool:
    """Returns whether every run of the last build met every target."""
    all_met = True
    for name, builds in results.items():
        case = cases[name]
        limits, is_met = limits_of(case), True
        for build, runs in builds.items():
            is_met = True
            doubtful = sum(is_rig_the_limit(run, case.seconds) for run in runs)
            print(f"{name}, {build}" + f" (the rig may have limited {doubtful})" * (doubtful > 0))
            for figure in runs[0]:
                values, verdict = [run[figure] for run in runs], ""
                if figure in limits:
                    met = max(values) <= limits[figure]
                    verdict, is_met = judge(met, f"at most {show(limits[figure])}"), is_met and met
                    if met and figure not in dict(case.targets):
                        continue
                elif figure == "goodput" and (least := least_goodput(case, build, results)):
                    met = min(values) >= least
                    verdict, is_met = judge(met, f"at least {show(least)}"), is_met and met
                if verdict or figure in ALWAYS_SUMMED_UP:
                    print(f"  {figure:14}{'; '.join(map(show, values)):>24}  {verdict}".rstrip())
        all_met &= is_met
    return all_met


def least_goodput(case: Case, build: str, results: Results) -> float | None:
    if case.goodput_target is None:
        return None
    share, others = case.goodput_target
    runs = (results[name][build] for name in others if build in results.get(name, {}))
    medians = [quantile([run["goodput"] for run in it], 0.5) for it in runs]
    return share * max(medians) if medians else None
