"""A backup is restored on a machine whose clock is a day fast, and later under the right clock.

Revisions should not fall. Needs `faketime`. Control: both clocks are right.
"""

from rig import CONTROL, TIDEWATER, cluster, run, verdict

[node] = cluster(1)
node.tool("backup", "backup")
node.stop().wipe()
run(
    "faketime",
    "-f",
    "+0d" if CONTROL else "+1d",
    TIDEWATER,
    "restore",
    "--no-rehearsal",
    "backup",
    "--hold-grants=1s",
    *node.identity(),
)
first = node.start().ready().put("key")
node.refound("restore", "backup", "--hold-grants=1s")
second = node.put("key")
verdict(second <= first, f"revision {first} was followed by {second}")
