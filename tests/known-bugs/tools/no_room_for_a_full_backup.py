"""`--follow --keep=12s --full-interval=2s`. Another file leaves the volume room for segments, but not for a full backup.

Old full backups soon pass --keep. They must be deleted, so that new ones fit. Control: no other file.
"""

import shutil
import time

from archives import fill, saved_until, uploader
from rig import CONTROL, DIR, cluster, run, until, verdict

nodes, volume = cluster(3), DIR / "volume"
volume.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", volume)
fill(nodes[0], 2)
uploader(volume / "archive", nodes, "--follow", "--interval=1s", "--full-interval=2s", "--keep=12s")
assert until(lambda: saved_until(nodes))


def ages():
    return sorted(
        int(time.time()) - int(path.stem.split("-")[1])
        for path in volume.glob("archive/full/*.backup")
    )


assert until(lambda: len(ages()) >= 5)
if not CONTROL:
    (volume / "other").write_bytes(bytes(shutil.disk_usage(volume).free - (1 << 20)))
for _ in range(45):
    nodes[0].put("key")
    time.sleep(1)
log, left = (DIR / "uploader.log").read_text(), ages()
print(log.splitlines()[-1])
verdict(
    left[0] > 30,
    f"with --keep=12s the full backups are {left} s old; {log.count('cannot save a full')} attempts failed",
)
