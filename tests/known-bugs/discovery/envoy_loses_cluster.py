"""The resolver's user loses the right to read one of its --service names. Envoy loses that list.

In the control the resolver follows every service, and its user loses the same right.
"""

import time

import kit
import rig

[node] = nodes = rig.cluster(1)
node.enable_auth(resolver="/")
(rig.DIR / "password").write_text("pw")
ROOT = ["--user=root", "--password-file=password"]
kit.tool(nodes, "role", "grant-permission", "resolver", "read", "/services/web/", "--prefix", *ROOT)
names = [] if rig.CONTROL else ["--service=api", "--service=web"]
resolver = kit.Resolver(nodes, "--user=resolver", "--password-file=password", *names).fresh()
kit.register(nodes, "api", kit.backend(8001), *ROOT)
kit.envoy(resolver)
assert rig.until(lambda: kit.fetch("http://127.0.0.1:10000/")[0] == 200)

kit.tool(nodes, "role", "revoke-permission", "resolver", "/", "--prefix", *ROOT)
assert rig.until(lambda: kit.fetch(resolver.url("/v1/services/api"))[0] == 403)
time.sleep(5)
failed = sum(kit.fetch("http://127.0.0.1:10000/")[0] != 200 for _ in range(10))
rig.verdict(
    failed,
    f"{failed} of 10 requests through Envoy failed once the resolver might not read the list",
)
