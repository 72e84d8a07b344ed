"""A takeover's founder dies as the other joins, and is started again on an empty disk.

`takeover --abandon` should go on without it. Control: the founder stays down.
"""

import re
import signal
import time

import rig
import sites

[voter] = rig.cluster(1)
for number in range(60):
    voter.put(f"ballast/{number}", "x" * 500_000)
survivors = [sites.replica(number, voter).start().ready() for number in (2, 3)]
voter.put("last")
assert all(it.has("last") for it in survivors)
voter.stop()
command = rig.spawn(sites.command(survivors), "command.log")
deadline = time.monotonic() + 90
while not (staged := [it for it in survivors if '"phase":"Staged"' in it.log()]):
    assert time.monotonic() < deadline
founder = staged[0]
[other] = set(survivors) - {founder}
# The founder runs in short turns, so that the other sees it lead and copies nothing.
while '"phase":"Joining"' not in other.log():
    assert time.monotonic() < deadline
    founder.process.send_signal(signal.SIGCONT)
    time.sleep(0.001)
    founder.process.send_signal(signal.SIGSTOP)
    time.sleep(0.11)
founder.stop()
command.kill()
if not rig.CONTROL:
    founder.wipe().start()
time.sleep(2)
advice = rig.run(*sites.command([other]), check=False).stderr
plan = re.search(r"--abandon ([0-9a-f]+)", advice)[1]
done = rig.run(*sites.command([other], "--abandon", plan), check=False)
rig.verdict(done.returncode, f"it exits with {done.returncode}: {done.stderr.strip()}")
