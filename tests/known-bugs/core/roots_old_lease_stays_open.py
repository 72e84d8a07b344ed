"""Root takes a lease under 0.4.0. After the upgrade a tenant revokes it, which should be denied.

Control: root takes it under this build.
"""

import os
import signal

import rig

node = rig.Node(1)
first = rig.TIDEWATER if rig.CONTROL else os.environ["TIDEWATER_LAST_RELEASE_BIN"]
node.program = [first, "serve"]
node.start().ready().enable_auth(tenant="/tenant/")
lease = node.grant(600, node.login("root"))
node.program = [rig.TIDEWATER, "serve"]
node.stop(signal.SIGTERM).start().ready()


def is_closed(lease):
    is_revoked = node.call("lease/revoke", {"ID": lease}, node.login("tenant"))
    assert is_revoked or "permission denied" in node.error, node.error
    return not is_revoked


# New leases are closed once the format has risen.
assert rig.until(lambda: is_closed(node.grant(600, node.login("root"))))
is_open = not is_closed(lease)
rig.verdict(is_open, f"the tenant revoked root's lease: {is_open}")
