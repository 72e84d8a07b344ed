"""A cluster that asks for a login is backed up. The file should not show a value to any reader.

Control: the key is deleted before the backup.
"""

import os

from rig import CONTROL, DIR, b64, cluster, verdict

[node] = cluster(1)
secret = os.urandom(64)
node.put("key", secret)
if CONTROL:
    node.must("kv/deleterange", {"key": b64("key")})
node.enable_auth()
node.tool("backup", "file", "--user=root:pw")
is_plain = secret in (DIR / "file").read_bytes()
verdict(is_plain, f"the value can{'' if is_plain else 'not'} be read in the file")
