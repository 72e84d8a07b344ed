"""`watch --position-file` and the program that handles its lines crash, with a change in hand.

The next run should give that change again. Control: that program is the command of `watch`.
"""

import subprocess

from rig import CONTROL, DIR, ENV, TIDEWATER, children, cluster, spawn, until, verdict

[node] = cluster(1)
position, in_hand, again = DIR / "position", DIR / "in-hand", DIR / "again"
node.tool("get", "app/", "--prefix", "--position-file", position)
listed = position.read_text()
node.put("app/first")
watch = [TIDEWATER, "watch", "app/", "--prefix", "--position-file", position]
watch += ["--endpoints", node.url]
handler = ["sh", "-c", f"read -r line; touch {in_hand}; exec sleep 60"]
if CONTROL:
    crashing = [spawn([*watch, "--", *handler], "watch.log")]
else:
    writer = subprocess.Popen(watch, stdout=subprocess.PIPE, env=ENV)
    crashing = [writer, subprocess.Popen(handler, stdin=writer.stdout)]
    children.extend(crashing)
assert until(in_hand.exists)
until(lambda: position.read_text() != listed, 5)
for process in crashing:
    process.kill()
    process.wait()
node.put("app/second")
spawn(watch, again.name)
assert until(lambda: "app/second" in again.read_text()), again.read_text()
is_skipped = "app/first" not in again.read_text()
verdict(is_skipped, f"a change that was never handled is {'skipped' if is_skipped else 'repeated'}")
