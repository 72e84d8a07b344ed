"""A worker that may have 200 threads is given 512 partitions, and then a second joins. The control allows 2,000."""

import time

import jvm
import rig

(node,) = rig.cluster(1)
limited = [
    "setpriv",
    "--reuid=61873",
    "--regid=61873",
    "--clear-groups",
    "prlimit",
    f"--nproc={2000 if rig.CONTROL else 200}",
]
first = jvm.Program("Member", node.url, "a", 5, under=limited)
first.expect("joined")
first.tell("assign 512")
time.sleep(8)
second = jvm.Program("Member", node.url, "b", 5)
second.expect("joined")
second.tell("assign 512")
time.sleep(30)
counts = []
for app in (first, second):
    app.tell("count")
    counts.append(int(app.expect("working").split()[0]))
ended = [it[8:].strip() for it in first.output if it.startswith("> ended")]
rig.verdict(
    sum(counts) != 512,
    f"30 s after a healthy worker joined, the two work on {counts} of 512 partitions; the first's "
    + (ended[0] if ended else "assign has neither returned nor thrown"),
)
