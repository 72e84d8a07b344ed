"""One of three members restarts cleanly, and loads 2,000,000 keys. Python's puts to it fail as "may be applied".

Meanwhile new clients make one put each, and so does `tidewater put`. `control` leaves that member down.
"""

from kit import *

PUTS = """import sys, time, tidewater
for n in range(10**9):
    with tidewater.Client(sys.argv[1]) as client:
        try: print("W", n, client.put(f"/python/{n}", "x"), flush=True)
        except tidewater.TidewaterError as error: print("F", n, repr(error), flush=True)
    time.sleep(0.005)"""
nodes = rig.cluster(3, OPEN, "--max-txn-ops=20000")
nodes[1].lead()
for first in range(0, 2_000_000, 10000):
    nodes[1].must(
        "kv/txn",
        {
            "success": [
                {"request_put": {"key": rig.b64(f"/k/{n}")}} for n in range(first, first + 10000)
            ]
        },
    )
nodes[0].stop(15)
ours = Process("python", [sys.executable, "-c", PUTS, urls(nodes)])
theirs = Process(
    "put",
    [
        "sh",
        "-c",
        f"while :; do {rig.TIDEWATER} put /k x --endpoints {urls(nodes)} || echo F 0; done",
    ],
)
assert rig.until(lambda: ours.lines("W"))
if not rig.CONTROL:
    nodes[0].start().ready()
time.sleep(3)
failed = ours.lines("F")
applied = sum(nodes[1].has(f"/python/{it[0]}") for it in failed)
rig.verdict(
    failed,
    f"{len(failed)} Python puts failed, of which {applied} were applied; {len(theirs.lines('F'))} of {theirs.text().count('written')} commands failed; "
    + " ".join(map(str, failed[0][1:] if failed else [])),
)
