"""A node with 100 MB of values restarts on a disk whose reads are slow, and serves.

Within 3 s it should begin to send a backup, or refuse. Control: it has loaded its values by then.
"""

import signal
import time

import rig
import slow_disk

[node] = rig.cluster(1, "--snapshot-count=100")
for batch in range(100):
    values = [
        {"key": rig.b64(f"{batch}/{it}"), "value": rig.b64("v" * 10_000)} for it in range(100)
    ]
    node.must("kv/txn", {"success": [{"request_put": it} for it in values]})
node.stop(signal.SIGTERM)
slow_disk.mount()
slow_disk.delay(reads=200_000)
assert node.start().serves(90), node.log()


def seconds_until_a_backup_begins():
    began = time.monotonic()
    node.send("maintenance/snapshot", {}, timeout=200).getresponse().read(1)
    return time.monotonic() - began


if rig.CONTROL:
    seconds_until_a_backup_begins()
waited = seconds_until_a_backup_begins()
rig.verdict(waited > 3, f"the backup began after {waited:.1f} s")
