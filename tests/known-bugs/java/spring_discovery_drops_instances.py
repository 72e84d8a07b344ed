"""Instances that the other tools list: a host with an underscore, and etcd's form of a listing. The control has neither."""

import jvm
import rig

(node,) = rig.cluster(1)
host = "shop-api-1" if rig.CONTROL else "shop_api_1"
rig.spawn(
    [
        rig.TIDEWATER,
        "register",
        "api",
        f"{host}:8080",
        "--id",
        "a",
        "--site",
        "east",
        "--endpoints",
        node.url,
    ],
    "register.log",
)
assert rig.until(lambda: node.has("/services/api/a")), (rig.DIR / "register.log").read_text()
node.put("/services/api/b", "127.0.0.2:8080" if rig.CONTROL else '{"Addr": "127.0.0.2:8080"}')
print(node.tool("discover", "api", "--all").stdout, end="")
app = jvm.Program("SpringApp", f"--tidewater.endpoints={node.url}")
app.expect("started")
app.tell("discover")
found = app.expect("done").split(" ", 1)[1]
rig.verdict(
    f"{host}:8080" not in found, f"{host}:8080 is registered and up, and getInstances gave {found}"
)
