"""Between two runs of `backup --to`, a sole voter runs for a while with its clock 20 s behind.

`restore --at` 15 s before a deletion of that time should have the key, or refuse. Needs `faketime`.
Control: the clock stays right.
"""

import glob
import time

import rig

[library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
[node] = rig.cluster(1)
node.put("key")
node.tool("backup", "--to=archive")
time.sleep(25)
program, offset = node.program, "+0" if rig.CONTROL else "-20"
faked = [f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
node.program = ["env", *faked, "NO_FAKE_STAT=1", *program]
node.stop().start().ready()
second = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 15))
node.must("kv/deleterange", {"key": rig.b64("key")})
node.program = program
node.stop().start().ready()
node.tool("backup", "--to=archive")
done = rig.run(
    rig.TIDEWATER, "backup", "verify", "archive", f"--at={second}", "--json", check=False
)
assert done.returncode == 0 or "in doubt" in done.stderr, done.stderr
lacks = done.returncode == 0 and '"keys":0' in done.stdout.replace(" ", "")
rig.verdict(lacks, f"verify exits with {done.returncode}; the state lacks the key: {lacks}")
