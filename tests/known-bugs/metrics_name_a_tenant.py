"""A cluster asks for a login, and a user has a limit. A stranger should not learn that user's name.

Control: the user has no limit.
"""

from rig import CONTROL, cluster, until, verdict

[node] = cluster(1)
node.enable_auth(payroll="pay/")
if not CONTROL:
    node.tool("limit", "set", "--for-user=payroll", "--writes=100", "--user=root:pw")


def metrics():
    link = node.connect()
    link.request("GET", "/metrics")
    return link.getresponse().read().decode()


is_named = until(lambda: "payroll" in metrics(), 10)
verdict(is_named, f"the metrics {'name' if is_named else 'do not name'} the user, without a login")
