"""A worker of the four partitions of `job`, over the JSON gateway."""

import rig


class Worker:
    def __init__(self, node):
        self.node, lease = node, node.grant(600)
        key = f"job/{int(lease):x}-1+partitions=4"
        self.claim = {"key": rig.b64(key), "token": node.put(key, lease=lease), "lease": lease}

    def ask(self):
        return self.node.must("sharing/assign", {"claim": self.claim}).get("partitions", [])
