"""A blocking Python service gets one SIGTERM, whose handler closes the client. It is run 200 times.

The argument is what its main loop does: `view` reads a snapshot in each 20 us of work, and `get` reads a key.
`control` has the handler set a flag, and the main thread close.
"""

import random
import signal
import subprocess
import sys
import time

import common
import rig

SERVICE = """
import faulthandler, signal, sys, time, tidewater
url, name, step, control = sys.argv[1:]
faulthandler.register(signal.SIGUSR1)
client, stop = tidewater.Client(url), []
session = client.join(ttl=3, keys={"/services/s/" + name: "10.0.0.1:80"}, follow=["/services/s/"] * (step == "view"))
def leave(*_):
    session.deregister()
    client.close()
    sys.exit(0)
signal.signal(signal.SIGTERM, (lambda *_: stop.append(1)) if control == "True" else leave)
print("joined", flush=True)
while not stop:
    if step == "get":
        client.get("/config")
        continue
    session.views["/services/s/"].snapshot()
    until = time.perf_counter() + 20e-6
    while time.perf_counter() < until:
        pass
leave()
"""
rig.ENV["PYTHONPATH"] = common.PACKAGE
node, hung, RUNS = rig.cluster(1)[0], [], 200
for n in range(RUNS):
    service = rig.spawn(
        [sys.executable, "-c", SERVICE, node.url, f"i{n}", sys.argv[1], str(rig.CONTROL)], f"i{n}"
    )
    assert rig.until(lambda n=n: "joined" in (rig.DIR / f"i{n}").read_text())
    time.sleep(random.uniform(0.02, 0.1))
    service.terminate()
    try:
        service.wait(1.5)
    except subprocess.TimeoutExpired:
        hung.append((n, service))
time.sleep(30 * bool(hung))
hung = [(n, it) for n, it in hung if it.poll() is None]
for n, service in hung[:1]:
    service.send_signal(signal.SIGUSR1), time.sleep(0.5)
    print(
        *[it for it in (rig.DIR / f"i{n}").read_text().splitlines() if "asyncio" not in it],
        sep="\n",
    )
rig.verdict(hung, f"{len(hung)} of {RUNS} services are still there over 30 s after SIGTERM")
