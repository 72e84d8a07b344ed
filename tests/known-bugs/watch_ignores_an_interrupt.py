"""SIGINT should end `watch`, though its command has a background child. Control: no child."""

import signal

from rig import CONTROL, DIR, TIDEWATER, cluster, spawn, until, verdict

JOB = ("" if CONTROL else "sleep 20 & ") + "touch began; exec sleep 20"
signal.signal(signal.SIGINT, signal.default_int_handler)  # Or `watch` may inherit "ignore".
[node] = cluster(1)
first = node.put("config")
watch = spawn(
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
        JOB,
    ],
    "watch.log",
)
assert until((DIR / "began").exists)
watch.send_signal(signal.SIGINT)
has_ended = until(lambda: watch.poll() is not None, 15)
verdict(not has_ended, f"watch {'ended' if has_ended else 'still runs 15 s after SIGINT'}")
