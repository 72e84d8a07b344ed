"""Two of five voters take over. The founder lacks history that the other has, which should be kept.

`lender`, `founder`: that one waits to start on a copy of its folder.
`abandon`: both are pledged to an earlier takeover, whose founder has died.
Control: none of these.
"""

import re
import shutil
import signal
import sys
import time

import rig
import sites

*lost, lender, founder = rig.cluster(5, "--snapshot-count=100")
lost[0].lead()
founder.stop(signal.SIGTERM)
for number in range(600):
    lost[0].put(f"k/{number}")
time.sleep(4)
founder.start().ready()
assert "snapshot" in founder.log(), "the log was not trimmed, so it can give the history again"
assert lender.outcome_of_watch("k/0", 2).get("events")
lender.stop(signal.SIGTERM)
lost[0].put("best log")
assert rig.until(lambda: sites.value(founder, "best log") is not None)
founder.stop(signal.SIGTERM)
abandons = "abandon" in sys.argv and not rig.CONTROL
if abandons:
    first = sites.replica(6, lost[0]).start().ready()
    lost[0].put("better log")
    assert rig.until(lambda: sites.value(first, "better log") is not None)
    assert first.outcome_of_watch("k/0", 2, 30).get("events")
for voter in lost:
    voter.stop()
shutil.rmtree(founder.data / "history")
if not rig.CONTROL and not abandons:
    folder = (founder if "founder" in sys.argv else lender).data
    shutil.copytree(folder.rename(f"{folder}.original"), folder)
survivors, flags = [founder.start(), lender.start()], []
if abandons:
    # A file in the way stops the first founder, once all have pledged.
    (first.data / "checkpoints/takeover").touch()
    command = rig.spawn(sites.command([first, *survivors]), "command.log")
    assert rig.until(lambda: all((it.data / "takeover").exists() for it in survivors))
    first.process.wait(60)
    command.kill()
    flags = re.search(r"--abandon [0-9a-f]+", sites.try_takeover(survivors)[1])[0].split()
sites.takeover(survivors, *flags)
reply = founder.ready().outcome_of_watch("k/0", 2, 30)
assert reply, "the watch is silent"
compacted = reply.get("compact_revision")
rig.verdict(compacted, f"compacted at {compacted}" if compacted else "history is whole")
