"""A rebooted voter needs the log of a follower on 0.4.0 that cannot be elected, whose link drops large packets.

The three connected voters should commit. Control: that link is sound.
"""

import os

import rig

leader, holder, rebooted, *others = nodes = rig.planned(5, proxied=True)
holder.program = [os.environ["TIDEWATER_LAST_RELEASE_BIN"], "serve"]
rig.boot(nodes)
leader.lead()
rebooted.stop()
assert holder.commits()
rig.cut([leader, holder], others)
assert not holder.call("kv/put", {"key": rig.b64("k"), "value": rig.b64("x" * 9000)}, timeout=3)
leader.stop()
if not rig.CONTROL:
    rig.narrow.append(holder.host)
rebooted.reboot()
rebooted.start()
commits = others[0].commits(15)
rig.verdict(not commits, "the majority commits" if commits else "the majority waits")
