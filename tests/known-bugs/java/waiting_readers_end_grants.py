"""Nodes allow 100 streams on a connection. A client holds a lock, and waits for read locks on 1,000 names that another holds.

The control waits for plain locks on those names."""

import time

import jvm
import rig

nodes = rig.cluster(3, "--max-concurrent-streams=100")
endpoints, names = ",".join(it.url for it in nodes), 1000
jvm.Program("Holders", endpoints, 1, names, 30).expect("holding")
app = jvm.Program("Holders", endpoints, 1, 1, 8, options=["-Dunder=/own/"])
app.expect("holding")
app.tell(f"{'waiters' if rig.CONTROL else 'readers'} {names}")
time.sleep(35)
app.tell("look 1")
state = app.expect("ended").split()
rig.verdict(
    state[0] != "0",
    f"with no fault, the client's own grant {'is held' if state[0] == '0' else 'has ended'}; session lost: {state[-1]}",
)
