"""One voter of three still runs 0.3.0, and an uploader is given every endpoint.

It should go on to a node that can serve it. Control: it is given only the upgraded ones.
"""

import os

import rig

RUNS = 30
nodes = rig.planned(3)
for node in nodes:
    node.program = [os.environ["TIDEWATER_RELEASE_BIN"], "serve"]
old, *upgraded = rig.boot(nodes)
assert old.commits()
for node in upgraded:
    node.program = [rig.TIDEWATER, "serve"]
    node.stop().start().ready()
assert upgraded[0].commits()
endpoints = ",".join(it.url for it in (upgraded if rig.CONTROL else nodes))
for count in range(1, RUNS + 1):
    done = rig.run(rig.TIDEWATER, "backup", "--to=archive", "--endpoints", endpoints, check=False)
    if done.returncode:
        assert "too old" in done.stderr, done.stderr
        rig.verdict(True, f"run {count} ended with `too old`")
rig.verdict(False, f"{RUNS} runs succeeded")
