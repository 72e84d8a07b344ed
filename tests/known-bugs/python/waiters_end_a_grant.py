"""An asyncio client with the usual 1,024 descriptors holds a lock, and waits for read locks on 1,200 names.

`control` has it wait for plain locks on the same names.
"""

import sys
import time

import common
import rig

CLIENT = """
import asyncio, resource, sys, tidewater
url, role = sys.argv[1:]
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
async def main():
    session = await tidewater.aio.Client(url).join(ttl=10)
    if role == "writer":
        grants = await asyncio.gather(*(session.acquire(f"/n/{n}") for n in range(1200)))
        print("holding", flush=True)
        await asyncio.sleep(1000)
    grant = await session.acquire("/job")
    waits = [asyncio.create_task(session.acquire(f"/n/{n}", shared=role == "False")) for n in range(1200)]
    await grant.wait_ended()
    print("the grant has ended", flush=True)
    await asyncio.sleep(1000)
asyncio.run(main())
"""
rig.ENV["PYTHONPATH"] = common.PACKAGE
node = rig.cluster(1)[0]
said = lambda name, text: text in (rig.DIR / name).read_text()
rig.spawn([sys.executable, "-c", CLIENT, node.url, "writer"], "writer")
assert rig.until(lambda: said("writer", "holding"))
began = time.time()
rig.spawn([sys.executable, "-c", CLIENT, node.url, str(rig.CONTROL)], "reader")
has_ended = rig.until(lambda: time.sleep(0.5) or said("reader", "the grant has ended"), 45)
rig.verdict(
    has_ended,
    f"after {time.time() - began:.0f} s the grant has ended: {has_ended}; out of descriptors: {said('reader', 'Too many open files')}",
)
