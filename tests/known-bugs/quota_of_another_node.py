"""A replica has a quota of 4 MiB, and 16 MiB are put through a member with a larger one.

The replica should not hold more than its quota. Control: they are put through the replica.
"""

from rig import CONTROL, Node, b64, cluster, prefix, verdict

[member] = cluster(1)
replica = Node(2, flags=[f"--quota-backend-bytes={4 << 20}"])
replica.source = member
replica.start().ready()
for number in range(16):
    (replica if CONTROL else member).call(
        "kv/put", {"key": b64(f"k/{number}"), "value": b64(bytes(1 << 20))}
    )
held = int(replica.must("kv/range", {**prefix("k/"), "count_only": True})["count"])
verdict(held > 4, f"a replica with a quota of 4 MiB holds {held}")
