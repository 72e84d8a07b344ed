"""A `register` sleeps through a restore, and is stopped once a newer one has its id and address.

The newer one's listing should stay. In the control the store is only restarted.
"""

import signal

import kit
import rig

[node] = nodes = rig.cluster(1)
register = lambda: kit.register(nodes, "api", "10.0.0.1:80", "--id=a", "--ttl=600")
created = lambda: [
    it["create_revision"] for it in node.must("kv/range", rig.prefix("/services/")).get("kvs", [])
]
older = register()
node.tool("backup", "backup")
older.send_signal(signal.SIGSTOP)
if rig.CONTROL:
    node.stop().start().ready()
else:
    node.refound("restore", "backup", "--hold-grants=1s")
register()
before = created()
older.terminate()
older.send_signal(signal.SIGCONT)
older.wait()
rig.verdict(created() != before, f"the newer one's listing was deleted: {created() != before}")
