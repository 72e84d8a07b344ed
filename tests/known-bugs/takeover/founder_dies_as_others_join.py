"""Three replicas take over. The founder dies once the others have set their files aside."""

import time

import rig
import sites

(voter,) = rig.cluster(1)
for number in range(20):
    voter.put(f"key{number}", "x" * 200_000)
survivors = rig.boot([sites.replica(it, voter) for it in (2, 3, 4)])
time.sleep(1)
voter.stop()
command = rig.spawn(sites.command(survivors, "--no-rehearsal"), "command")
joining = lambda: [it for it in survivors if list(it.data.glob("superseded-*"))]
assert rig.until(lambda: len(joining()) == 2)
(founder,) = set(survivors) - set(joining())
survivors.remove((joining()[0] if rig.CONTROL else founder).stop())
time.sleep(3)
command.kill()
plan, complaint = sites.try_takeover(survivors, "--no-rehearsal", "--timeout=15s")
aside = next(joining()[0].data.glob("superseded-*"))
print(rig.run(rig.TIDEWATER, "backup", "saved", "--from-data-dir", aside, check=False).stdout)
rig.verdict(not plan, complaint.splitlines()[-1] if complaint else "the other two take over")
