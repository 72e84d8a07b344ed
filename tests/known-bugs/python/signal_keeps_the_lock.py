"""A blocking Python worker takes a lock with `with` for each job. It catches each Ctrl-C, and goes on with another name.

`control` has the handler set a flag, and the block raise the same exception.
"""

import random
import select
import signal
import subprocess
import sys
import time

import common
import rig

WORKER = """
import itertools, signal, sys, time, traceback, tidewater
url, name, control = sys.argv[1:]
def interrupt(*_):
    seen.append(1)
    if control != "True":
        raise KeyboardInterrupt
signal.signal(signal.SIGINT, interrupt)
session = tidewater.Client(url).join(ttl=3)
for n in range(200):
    seen = []
    try:
        print(flush=True)
        while True:
            with session.lock(f"/jobs/{name}.{n}") as grant:
                grant.put("/done", "x")
                if seen:
                    raise KeyboardInterrupt
    except (KeyboardInterrupt, RuntimeError) as error:
        places = [f"{it.filename.split('/')[-1]}:{it.name}" for it in traceback.extract_tb(error.__traceback__)]
        print(f"{name}.{n}", *places[1:-1], file=sys.stderr, flush=True)
print("x", end="", flush=True)
time.sleep(1000)
"""
rig.ENV["PYTHONPATH"] = common.PACKAGE
node, log, sent = rig.cluster(1)[0], (rig.DIR / "log").open("a"), 0
for name in "abcdefghij":
    worker = subprocess.Popen(
        [sys.executable, "-c", WORKER, node.url, name, str(rig.CONTROL)],
        stdout=subprocess.PIPE,
        stderr=log,
        env=rig.ENV,
        bufsize=0,
    )
    rig.children.append(worker)
    # A worker that hangs has met 0.4/clients5-4, and its session expires.
    while select.select([worker.stdout], [], [], 5)[0] and worker.stdout.read(1) == b"\n":
        time.sleep(random.uniform(0.005, 0.015))
        worker.send_signal(signal.SIGINT)
        sent += 1
time.sleep(15)
kept = {
    rig.base64.b64decode(it["key"]).decode().split("/")[2]
    for it in node.must("kv/range", rig.prefix("/jobs/")).get("kvs", [])
}
print(
    *[it for it in (rig.DIR / "log").read_text().splitlines() if it.split(" ")[0] in kept][:12],
    sep="\n",
)
rig.verdict(
    kept, f"{len(kept)} of {sent} interrupts left a lock taken five TTLs after its block had ended"
)
