"""A voter of the last release has a checkpoint ahead of its log, as after a stalled log disk.

It and one other come back with this build, and should commit. Control: they keep the release.
"""

import os
import shutil
import signal

from rig import CONTROL, DIR, TIDEWATER, boot, planned, until, verdict

sound, down, late = nodes = planned(3, "--snapshot-count=20")
for node in nodes:
    node.program = [os.environ["TIDEWATER_RELEASE_BINS"].split(":")[-1], "serve"]
boot(nodes)
sound.lead()
late.put("early")
late.stop(signal.SIGTERM)
synced = shutil.copytree(late.data / "log", DIR / "synced")
late.start().ready()
for number in range(100):
    late.put(f"key/{number}")
assert until(lambda: any(int(it.stem) > 50 for it in late.data.glob("checkpoints/*.checkpoint")))
for node in nodes:
    node.stop()
# Only the log goes back, in place.
for path in (late.data / "log").iterdir():
    if not (synced / path.name).exists():
        path.unlink()
shutil.copytree(synced, late.data / "log", dirs_exist_ok=True)
for node in (sound, late):
    node.program = node.program if CONTROL else [TIDEWATER, "serve"]
    node.start()
commits = sound.commits(25)
verdict(not commits, f"a majority is up, and commits{'' if commits else ' nothing for 25 s'}")
