"""An asyncio leader's work makes its fenced writes in a TaskGroup. Its key is deleted.

`lead` should stand again. In the control the work makes the same writes itself.
"""

import time

import common
import rig

SERVICE = """
import asyncio, sys, tidewater

async def write(grant):
    while grant.is_held():
        await grant.put("/settled", "1")

async def settle(grant):
    print("leading")
    if sys.argv[2] == "True":
        return await write(grant)
    async with asyncio.TaskGroup() as group:
        for _ in range(4):
            group.create_task(write(grant))

async def main():
    async with tidewater.aio.Client(sys.argv[1]) as client:
        await (await client.join(ttl=4)).lead("/election/pay", settle)

asyncio.run(main())
"""
nodes = rig.cluster(3)
service = common.Program(SERVICE, common.endpoints(nodes), rig.CONTROL).must_say("leading")
for count in range(1, 11):
    time.sleep(0.5)
    nodes[0].must("kv/deleterange", rig.prefix("/election/pay/"))
    assert rig.until(
        lambda count=count: len(service.lines()) > count or service.process.poll() is not None
    )
    if service.process.poll() is not None:
        rig.verdict(True, f"`lead` ended at deposal {count}: {service.errors(2)}")
rig.verdict(False, "it stood again after each of 10 deposals")
