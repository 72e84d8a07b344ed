"""SIGTERM to `register -- COMMAND` ends a worker that its server would have waited for.

In the control the signal goes to the server itself.
"""

import os
import signal

import kit
import rig

SERVER = """
echo $$ > server.pid
trap 'touch stopping; wait; exit' TERM
sh -c 'touch working; until test -e stopping; do sleep 0.1; done; sleep 1; touch finished' &
while true; do sleep 0.1; done
"""
register = kit.register(rig.cluster(1), "api", "a:1", "--", "sh", "-c", SERVER)
assert rig.until((rig.DIR / "working").exists), register.log()
server = int((rig.DIR / "server.pid").read_text())
os.kill(server if rig.CONTROL else register.pid, signal.SIGTERM)
register.wait(60)
finished = (rig.DIR / "finished").exists()
rig.verdict(not finished, "the worker finished" if finished else "the worker was cut short")
