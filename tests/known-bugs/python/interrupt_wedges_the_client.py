"""A blocking Python holder reads in a loop, and is sent Ctrl-C, which it catches, until its client hangs.

Each signal is sent only once the last has been caught and a later read has been answered. `control` ignores the signal.
"""

import random
import select
import signal
import subprocess
import sys
import time

import common
import rig

SERVICE = """
import faulthandler, signal, sys, tidewater
faulthandler.register(signal.SIGUSR1)
def interrupt(*_):
    seen.append(1)
    if sys.argv[2] != "True":
        raise KeyboardInterrupt
signal.signal(signal.SIGINT, interrupt)
client = tidewater.Client(sys.argv[1])
grant = client.join(ttl=3).acquire("/job")
while True:
    try:
        seen = []
        client.get("/config", timeout=1)
        print(flush=True)
        while not seen:
            client.get("/config", timeout=1)
    except (KeyboardInterrupt, RuntimeError):  # An interrupt in threading.Event.wait can become the latter.
        pass
"""
rig.ENV["PYTHONPATH"] = common.PACKAGE
node = rig.cluster(1)[0]
service = subprocess.Popen(
    [sys.executable, "-c", SERVICE, node.url, str(rig.CONTROL)],
    stdout=subprocess.PIPE,
    stderr=(rig.DIR / "err").open("w"),
    env=rig.ENV,
    bufsize=0,
)
rig.children.append(service)
sent = 0
while sent < 20000 and select.select([service.stdout], [], [], 20)[0]:
    assert service.stdout.read(1), (rig.DIR / "err").read_text()
    time.sleep(random.uniform(0.001, 0.003))
    service.send_signal(signal.SIGINT)
    sent += 1
holds = bool(node.must("kv/range", rig.prefix("/job/")).get("kvs"))
if not holds:
    service.send_signal(signal.SIGUSR1), time.sleep(0.5)
    print(*(rig.DIR / "err").read_text().splitlines()[-30:], sep="\n")
rig.verdict(
    not holds,
    f"after {sent} signals, "
    + (
        "the lock is held"
        if holds
        else "a read with a time-out of 1 s has hung for 20 s, and the session has expired"
    ),
)
