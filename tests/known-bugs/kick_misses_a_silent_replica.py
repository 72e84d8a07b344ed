"""A replica is paused, and then the member that `kick` asks restarts.

`kick` should name the replica and exit with 1. Control: the member does not restart.
"""

import signal

from rig import CONTROL, NET, Node, cluster, until, verdict

[member] = cluster(1)
replica = Node(2)
replica.source = member
replica.start().ready()
assert until(lambda: replica.name in member.tool("top", check=False).stdout)
replica.process.send_signal(signal.SIGSTOP)
if not CONTROL:
    member.stop().start().ready()
kick = member.tool("kick", f"{NET}.200", "--timeout=3s", check=False)
is_named = replica.name in kick.stdout + kick.stderr
verdict(
    not is_named,
    f"kick exited with {kick.returncode}, and {'named' if is_named else 'missed'} the replica",
)
