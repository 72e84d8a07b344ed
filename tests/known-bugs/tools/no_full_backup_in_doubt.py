"""Scheduled runs with --full-interval=10s, while the leader's clock is 4 s ahead for 40 s.

A full backup must still come every --full-interval, as it does with --follow. Needs `faketime`. Control: the clock is right.
"""

import time

from archives import endpoints, give_own_clock, set_clock
from rig import CONTROL, DIR, TIDEWATER, boot, planned, run, verdict

nodes = planned(3)
give_own_clock(nodes[0])
boot(nodes)[0].lead()
command = [TIDEWATER, "backup", "--to=archive", endpoints(nodes), "--full-interval=10s"]
run(*command)
set_clock("+0" if CONTROL else "+4")
began = time.time()
while time.time() < began + 40:
    time.sleep(2)
    nodes[1].put("key")
    run(*command, check=False)
count = len(list(DIR.glob("archive/full/*.backup"))) - 1
verdict(count < 2, f"{count} full backups in {time.time() - began:.0f} s")
