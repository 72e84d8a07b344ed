"""Eight sessions keep trying for a semaphore's one permit, and release it at once. The control tries for a plain lock."""

import rig
from common import Program

nodes = rig.cluster(3)
program = Program(
    """
    import asyncio, sys, time
    from tidewater import aio
    kind = {} if sys.argv[2] == "True" else {"limit": 1}
    tries = []
    async def contend(end):
        async with aio.Client([sys.argv[1]]) as client:
            session = await client.join(ttl=20)
            while (began := time.monotonic()) < end:
                grant = await session.try_acquire("/job", **kind)
                if grant:
                    await grant.release()
                tries.append((began, time.monotonic(), bool(grant)))
    async def main():
        end = time.monotonic() + 5
        await asyncio.gather(*(contend(end) for _ in range(8)))
    asyncio.run(main())
    # A holder counts from the start of its try to the return of its release.
    holds = [it for it in tries if it[2]]
    wrong = sum(not won and not any(a < ended and began < b for a, b, _ in holds) for began, ended, won in tries)
    print("done", len(tries), len(holds), wrong)
""",
    nodes[0].url,
    rig.CONTROL,
)
program.must_say("done", 40)
tries, holds, wrong = map(int, program.lines("done")[0].split()[1:])
rig.verdict(
    wrong > 0,
    f"of {tries} tries, {holds} won, and {wrong} were refused though nobody held it at any time during the call",
)
