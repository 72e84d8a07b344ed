"""The real restore is of a backup that was taken from a trial restore. The old site then returns."""

import time

import rig
import sites

flags = "--rehearsal" in rig.run(rig.TIDEWATER, "restore", "--help").stdout
nodes = rig.cluster(3)
lost, kept = nodes[:2], nodes[2]
kept.put("key", "old")
time.sleep(2)
kept.tool("backup", "saved")
for node in nodes:
    node.stop()
trial = rig.Node(4)
rig.run(
    rig.TIDEWATER,
    "restore",
    "saved",
    *trial.identity(),
    *["--rehearsal"] * (flags and not rig.CONTROL),
)
trial.start().ready().tool("backup", "checked")
trial.stop()
kept.members = [kept]
done = rig.run(
    rig.TIDEWATER, "restore", "checked", *kept.wipe().identity(), *["--no-rehearsal"] * flags
)
print(done.stdout, done.stderr)
kept.start().ready().put("key", "new")
for node in lost:
    node.start()
time.sleep(15)
both = lost[0].commits(5) and kept.commits(5)
rig.verdict(
    both,
    f"the old site reads {sites.value(lost[0], 'key')!r}, and the new cluster {sites.value(kept, 'key')!r}",
)
