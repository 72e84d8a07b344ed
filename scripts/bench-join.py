#!/usr/bin/env python3
"""Times the Python package's `join` in a blip, with the instances of `gofleet play -module`.

It plays a fleet in one process, kills that, and plays another. It writes under /services/ and
other plain names, so use a cluster that is there for the test, after `gofleet load`.
"""

import argparse
import asyncio
import gc
import itertools
import multiprocessing
import os
import random
import statistics
import time

from tidewater import aio

# These match tests/go/cmd/gofleet. Times are in seconds.
INSTANCES_PER_SERVICE, CONFIG_KEYS, SERVICES_WATCHED, CONFIGS_WATCHED = 50, 10_000, 8, 11
SKEW, TTL, KILL_AFTER, OUTAGE = 0.99, 8, 4, 0.5


def zipf_weights(ranks: int) -> list[float]:
    return list(itertools.accumulate((rank + 1) ** -SKEW for rank in range(ranks)))


async def play(endpoints: str, instances: int, ramp: float) -> None:
    services = [f"/services/{n}/" for n in range(max(1, instances // INSTANCES_PER_SERVICE))]
    configs = [f"/config/{n}" for n in range(CONFIG_KEYS)]
    service_weights, config_weights = zipf_weights(len(services)), zipf_weights(len(configs))
    draw, began = random.Random(1), time.monotonic()

    async def start(number: int) -> float:
        """Returns the milliseconds from when the instance was due until it had joined."""
        due, name = began + 0.5 + ramp * number / instances, f"{os.getpid()}-{number}"
        service = number % len(services)
        keys = [services[service] + name, f"/hosts/{number}/{name}", f"/status/{name}"]
        follow = ["/global"]
        follow += draw.choices(services, cum_weights=service_weights, k=SERVICES_WATCHED)
        follow += draw.choices(configs, cum_weights=config_weights, k=CONFIGS_WATCHED)
        await asyncio.sleep(due - time.monotonic())
        await aio.Client(endpoints).join(
            ttl=TTL,
            keys=dict.fromkeys(keys, "l" * 200),
            follow=follow,
            elections={f"/election/{service}": name},
        )
        return (time.monotonic() - due) * 1000

    # A collection would stop the whole fleet, where each real instance has a process of its own.
    gc.disable()
    times = await asyncio.gather(*map(start, range(instances)))
    ready = statistics.quantiles(times, n=100, method="inclusive")
    cpu = time.process_time() / (time.monotonic() - began)
    print(
        f"Ready p50 {ready[49]:.1f} ms, p99 {ready[98]:.1f} ms, on {cpu:.0%} of a core", flush=True
    )
    await asyncio.sleep(KILL_AFTER)
    os._exit(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", required=True)
    parser.add_argument("--instances", type=int, default=100)
    parser.add_argument("--ramp", type=float, default=10, help="seconds over which a fleet starts")
    args = parser.parse_args()
    if args.instances < 2:
        parser.error("--instances must be at least 2")
    for _ in range(2):
        fleet = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(play(args.endpoints, args.instances, args.ramp))
        )
        fleet.start()
        fleet.join()
        if fleet.exitcode:
            raise SystemExit("the fleet failed")
        time.sleep(OUTAGE)


if __name__ == "__main__":
    main()
