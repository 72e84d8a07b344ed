"""A current 0.1.0 replica that this build has started once, with no voter up, is not saved.

Control: it is not started.
"""

import os
import time

from rig import CONTROL, TIDEWATER, Node, run, verdict

voter, replica = Node(1), Node(2)
voter.program = replica.program = [os.environ["TIDEWATER_RELEASE_BINS"].split(":")[0], "serve"]
replica.source = voter
voter.start().ready()
replica.start().ready()
for number in range(20):
    voter.put(f"key/{number}")
assert replica.has("key/19")
time.sleep(2)
voter.stop()
replica.stop()
if not CONTROL:
    replica.program = [TIDEWATER, "serve"]
    replica.start()
    time.sleep(3)
    replica.stop()
done = run(TIDEWATER, "backup", "saved", "--from-data-dir", replica.data, check=False)
said = (done.stderr if done.returncode else done.stdout).strip().splitlines()[-1]
verdict(done.returncode != 0, f"the replica holds every write, and the backup says: {said}")
