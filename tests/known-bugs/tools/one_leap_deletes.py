"""Scheduled runs share a machine with one of three voters, and reach only that one. The machine's clock leaps 12 h, once.

A second within --keep must stay. The archive has full backups closer together than --full-interval, or,
with the argument `outage`, an earlier pause between runs. Needs `faketime`. Control: no leap.
"""

import sys
import time
from types import SimpleNamespace

from archives import endpoints, give_own_clock, saved_until, set_clock, verify
from rig import CONTROL, TIDEWATER, planned, run, spawn, verdict

OUTAGE = "outage" in sys.argv
nodes, tool = planned(3), SimpleNamespace(program=[TIDEWATER])
for process in (nodes[0], tool):
    give_own_clock(process)
for node in nodes:
    urls = [f"--listen-peer-urls={node.peer_url}", f"--listen-client-urls={node.url}"]
    spawn(
        [*node.program, *node.identity(), *urls, f"--advertise-client-urls={nodes[0].url}"],
        f"{node.name}.log",
    )
[node.ready() for node in nodes]


def back_up(full_interval="2s"):
    nodes[0].put("key")
    flags = ["--keep=58s" if OUTAGE else "--keep=6h", f"--full-interval={full_interval}"]
    return run(
        *tool.program, "backup", "--to=archive", endpoints(nodes[:1]), *flags, check=False
    ).returncode


assert back_up() == 0
second = saved_until(nodes)
for pause in [2, 2, 2, 28] if OUTAGE else [2, 2, 2]:
    time.sleep(pause)
    assert back_up() == 0
assert "error" not in verify("archive", second)
set_clock("+0" if CONTROL else "+12h")
time.sleep(2)
code = back_up("2s" if OUTAGE else "24h")
age, error = time.time() - second, verify("archive", second).get("error")
assert age < 58 or not OUTAGE
verdict(
    bool(error),
    f"the run exited with {code}; a second from {age:.0f} s ago gives: {error or 'its state'}",
)
