"""`backup --to` runs on a schedule. Between two runs the leader's clock is 20 s behind, and a key is deleted.

`restore --at` 15 s before the deletion must have the key, or refuse. Needs `faketime`. Control: the clock stays right.
"""

import time

from archives import endpoints, give_own_clock, set_clock, stamp
from rig import CONTROL, TIDEWATER, Node, b64, boot, planned, run, verdict

nodes, new = planned(3), Node(9)
give_own_clock(nodes[0])
boot(nodes)[0].lead()
nodes[1].put("key")
run(TIDEWATER, "backup", "--to=archive", endpoints(nodes))
set_clock("+0" if CONTROL else "-20")
time.sleep(25)
second = int(time.time()) - 15
nodes[1].must("kv/deleterange", {"key": b64("key")})
set_clock("+0")
time.sleep(2)
run(TIDEWATER, "backup", "--to=archive", endpoints(nodes))

done = run(
    TIDEWATER,
    "restore",
    "archive",
    "--rehearsal",
    f"--at={stamp(second)}",
    *new.identity(),
    check=False,
)
print(done.stderr.strip())
if done.returncode:
    verdict(False, "the restore was refused")
has_key = new.start().ready().has("key")
verdict(
    not has_key,
    f"restore --at 15 s before the deletion exited with 0, and {'has' if has_key else 'lacks'} the key",
)
