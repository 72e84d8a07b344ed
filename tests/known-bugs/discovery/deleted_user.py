"""A resolver whose user has been deleted keeps giving out its lists, and keeps them in its file.

In the control the user only loses its role.
"""

import kit
import rig

[node] = nodes = rig.cluster(1)
node.enable_auth(resolver="/")
(rig.DIR / "password").write_text("pw")
ROOT = ["--user=root", "--password-file=password"]
resolver = kit.Resolver(nodes, "--user=resolver", "--password-file=password").fresh()
kit.register(nodes, "api", "10.0.0.7:8080", *ROOT)


def sources():
    found = {
        "HTTP": resolver.addresses("api"),
        "DNS": resolver.dig("api.service"),
        "the file": resolver.file.exists() and b"10.0.0.7" in resolver.file.read_bytes(),
    }
    return [name for name, has_it in found.items() if has_it]


assert rig.until(lambda: len(sources()) == 3)
kit.tool(
    nodes, "user", *(["revoke-role", "resolver"] if rig.CONTROL else ["delete"]), "resolver", *ROOT
)
rig.until(lambda: not sources(), 45)
rig.verdict(
    sources(),
    f"after the store denied the resolver, and up to 45 s of waiting, the list is in {sources()}",
)
