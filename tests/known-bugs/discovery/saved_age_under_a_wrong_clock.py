"""A resolver starts without the store, from a list of 3 s ago, with its clock an hour behind.

It should not give an age below 3 s. Needs `faketime`. Control: the clock is right.
"""

import glob
import time

import kit
import rig

[node] = nodes = rig.cluster(1)
node.put("/services/api/1", "10.0.0.1:80")
first = kit.Resolver(nodes)
file = rig.DIR / "tidewater-resolver.state"
assert rig.until(lambda: file.exists() and b"10.0.0.1" in file.read_bytes())
first.process.kill()
first.process.wait()
stopped = time.monotonic()
node.stop()
time.sleep(3)

[library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
faked = ["env", f"LD_PRELOAD={library}", "FAKETIME=-1h", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
second = kit.Resolver(nodes, under=[] if rig.CONTROL else faked)
least = time.monotonic() - stopped
age = second.list_of("api")["age_seconds"]
rig.verdict(age < least - 1, f"a list of at least {least:.1f} s has the age {age} s")
