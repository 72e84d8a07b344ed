"""The command of `watch` stops the daemon of its last run, waits for that, and starts another.

The second run should end. Control: it does not wait.
"""

from rig import CONTROL, DIR, TIDEWATER, cluster, spawn, until, verdict

WAIT = "true" if CONTROL else "while kill -0 $(cat pid); do sleep 0.1; done"
RESTART = (
    f"if [ -f pid ]; then kill $(cat pid); {WAIT}; fi; setsid sleep 20 & echo $! >pid; echo >>runs"
)
[node] = cluster(1)
runs = DIR / "runs"
first = node.put("config")
spawn(
    [
        TIDEWATER,
        "watch",
        "config",
        f"--rev={first}",
        "--endpoints",
        node.url,
        "--",
        "sh",
        "-c",
        RESTART,
    ],
    "watch.log",
)
assert until(runs.exists)
node.put("config")
has_ended = until(lambda: len(runs.read_text()) == 2, 15)
verdict(not has_ended, f"the second run {'ended' if has_ended else 'hangs'}")
