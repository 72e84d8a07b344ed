"""A replica is paused for over ten minutes.

`kick` should name the replica and exit with 1. Control: it is paused for 5 s.
"""

import signal
import time

from rig import CONTROL, NET, Node, cluster, until, verdict

[member] = cluster(1)
replica = Node(2)
replica.source = member
replica.start().ready()
assert until(lambda: replica.name in member.tool("top", check=False).stdout)
replica.process.send_signal(signal.SIGSTOP)
time.sleep(5 if CONTROL else 610)
kick = member.tool("kick", f"{NET}.200", "--timeout=3s", check=False)
is_named = replica.name in kick.stdout + kick.stderr
verdict(
    not is_named,
    f"kick exited with {kick.returncode}, and {'named' if is_named else 'missed'} the replica",
)
