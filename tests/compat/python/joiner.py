"""Starts an instance for each line that it reads. scripts/bench-join.py describes the lines."""

import asyncio
import sys
import time

from tidewater import aio


async def join(line: str) -> aio.Session:
    began = time.monotonic_ns()
    keys, value, follow, election = line.rstrip("\n").split("\t")
    session = await aio.Client(sys.argv[1]).join(
        ttl=8,
        keys=dict.fromkeys(keys.split(), value),
        follow=follow.split(),
        elections={election: ""},
    )
    print(time.monotonic_ns() - began, flush=True)
    return session


async def main() -> None:
    print("started", flush=True)
    sessions = []
    async with asyncio.TaskGroup() as joins:
        while line := await asyncio.to_thread(sys.stdin.readline):
            sessions.append(joins.create_task(join(line)))


asyncio.run(main())
