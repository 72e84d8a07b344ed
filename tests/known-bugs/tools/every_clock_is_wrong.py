"""A sole voter and its uploader share a clock that is 5 s behind all the time.

`restore --at` 2 s before a deletion should have the key, or refuse. Needs `faketime`.
Control: the clock is right.
"""

import glob
import time

import rig

[library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
rig.ENV |= {
    "LD_PRELOAD": library,
    "FAKETIME": "+0" if rig.CONTROL else "-5",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "NO_FAKE_STAT": "1",
}
[node] = rig.cluster(1)
node.put("key")
node.tool("backup", "--to=archive")
time.sleep(4)
node.must("kv/deleterange", {"key": rig.b64("key")})
second = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 2))
time.sleep(5)
node.tool("backup", "--to=archive")
done = rig.run(
    rig.TIDEWATER, "backup", "verify", "archive", f"--at={second}", "--json", check=False
)
assert done.returncode == 0 or "in doubt" in done.stderr, done.stderr
lacks = done.returncode == 0 and '"keys":0' in done.stdout.replace(" ", "")
rig.verdict(lacks, f"verify exits with {done.returncode}; the state lacks the key: {lacks}")
