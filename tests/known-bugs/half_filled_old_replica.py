"""fix-2: the folder of a 0.1.0 replica that never caught up is backed up with no word of a loss.

Control: the replica has caught up. `current`: the replica runs this build.
"""

import os
import sys
import time

from rig import CONTROL, TIDEWATER, Node, b64, run, until, verdict

KEYS = 200
program = TIDEWATER if "current" in sys.argv else os.environ["TIDEWATER_RELEASE_BINS"].split(":")[0]
voter, replica = Node(1), Node(2)
voter.program = replica.program = [program, "serve"]
replica.source = voter
voter.start().ready()
value = b64(os.urandom(500_000))
for number in range(KEYS):
    voter.must("kv/put", {"key": b64(f"key/{number:03}"), "value": value})


def has_begun() -> bool:
    return any(b"key/001" in it.read_bytes()[: 2 << 20] for it in replica.data.glob("log/*.log"))


replica.start()
if CONTROL:
    replica.ready()
    time.sleep(2)
assert CONTROL or until(has_begun)
replica.stop()
done = run(TIDEWATER, "backup", "saved", "--from-data-dir", replica.data, check=False)
if done.returncode:
    verdict(False, "refused: " + done.stderr.strip().splitlines()[-1])
said = run(TIDEWATER, "backup", "verify", "saved").stdout
print(done.stdout + said)
is_short = f" {KEYS} keys" not in said
assert CONTROL or is_short, "the replica was too quick"
verdict(is_short, f"exit 0 and no warning for {'a part' if is_short else 'all'} of {KEYS} keys")
