"""Cases drawn from a seed, in each of which a shortage comes and goes.

The cluster can carry the fleet before and after. So a run that is not calm at its end has been kept
overloaded by its own answer to the shortage.
"""

import random
from dataclasses import replace

from .cases import CASES, GO_CLIENTS, Case, Client, Trouble

RAMP_S = 20
# How long after its shortage a run must have settled: the time to start the whole fleet anew.
SETTLE_WITHIN_S = 20
WATCH_FOR_S = 25


def draw(seed: int) -> Case:
    rng = random.Random(seed)
    client: Client = rng.choice(["drill", *GO_CLIENTS])
    base = rng.choice(
        [CASES[it] for it in (f"weak-three:{client}", f"silent-two:{client}") if it in CASES]
    )
    nodes = range(base.serving_nodes())
    ends_s = rng.randint(20, 35)

    def trouble() -> Trouble:
        some = tuple(sorted(rng.sample(nodes, rng.randint(1, len(nodes)))))
        during = Trouble(some, rng.randint(2, ends_s - 8), ends_s)
        # Without a majority there is nothing to overload, so only a minority goes silent.
        minority = some[: (len(nodes) - 1) // 2]
        return rng.choice(
            [
                replace(during, link=round(base.link * rng.uniform(0.1, 0.4))),
                replace(during, cores=round((base.cores or 0.1) * rng.uniform(0.3, 0.7), 3)),
                replace(during, loss=round(rng.uniform(0.05, 0.4), 2)),
                replace(during, nodes=minority, loss=1),
            ]
        )

    # The named cases start their fleets about as fast as the cluster can.
    most = base.instances * RAMP_S // base.ramp_s
    return replace(
        base,
        instances=round(most * rng.uniform(0.5, 0.8)),
        ramp_s=RAMP_S,
        seconds=ends_s + WATCH_FOR_S,
        after_blip=False,
        seed=seed,
        troubles=tuple(trouble() for _ in range(rng.randint(1, 2))),
        targets=(("settled_s", SETTLE_WITHIN_S),),
    )
