"""An instance calls `deregister()` while the store is being restored from a backup.

The call returns without an error, and the instance is still listed. In the control the store restarts.
"""

import time

import common
import rig

SERVICE = """
import sys, tidewater

with tidewater.Client(sys.argv[1]) as client:
    session = client.join(ttl=10, keys={"/services/pay/a": "10.0.0.7:80"})
    print("joined")
    input()
    try:
        session.deregister(timeout=30)
        print("result: deregistered,", session.registration().name)
    except tidewater.TidewaterError as error:
        print("result:", repr(error))
    input()
"""
[node] = rig.cluster(1)
service = common.Program(SERVICE, node.url).must_say("joined")
node.tool("backup", "store.backup")
node.stop()
service.tell()
node.start().ready() if rig.CONTROL else node.refound(
    "restore", "store.backup", f"--epoch={int(time.time())}"
)
service.must_say("result", 40)
stays = service.lines("result: deregistered") and not rig.until(
    lambda: not node.has("/services/pay/a"), 40
)
rig.verdict(stays, f"{service.lines()[-1]}; listed 40 s after a success: {bool(stays)}")
