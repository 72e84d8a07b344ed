"""Two of five voters take over. The founder has lost its history, which the other should lend.

That one's log has every change, but does not say that the last is committed.
Control: it has logged one more entry, which says so.
"""

import shutil
import signal
import time

import rig
import sites

*lost, lender, founder = rig.cluster(5, "--snapshot-count=100")
lost[0].lead()
# The lender must now sync each entry before that can commit.
for voter in lost[1:]:
    voter.stop(signal.SIGTERM)
for number in range(20):
    lost[0].put(f"k/{number}")
if rig.CONTROL:
    lost[0].grant(60)
assert lender.has("k/19")
lender.stop()
for voter in lost[1:]:
    voter.start()
assert lost[1].serves() and lost[2].serves()
# These take no revision, and bring on a checkpoint.
for _ in range(600):
    lost[0].grant(60)
time.sleep(4)
founder.stop(signal.SIGTERM)
for voter in lost:
    voter.stop()
shutil.rmtree(founder.data / "history")
sites.takeover([founder.start(), lender.start()])
reply = founder.ready().outcome_of_watch("k/19", 2, 30)
assert reply, "the watch is silent"
compacted = reply.get("compact_revision")
rig.verdict(compacted, f"compacted at {compacted}" if compacted else "history is whole")
