"""An application warms up in an ApplicationRunner. The control warms up before SpringApplication.run."""

import jvm
import rig

(node,) = rig.cluster(1)
app = jvm.Program(
    "SpringApp",
    f"--tidewater.endpoints={node.url}",
    "--tidewater.service=api",
    "--tidewater.id=a",
    "--tidewater.address=127.0.0.1:8080",
    "--warm-up-first" if rig.CONTROL else "--warm-up",
)
app.expect("warming")
early = rig.until(lambda: node.has("/services/api/a"), 5)
app.tell()
app.expect("started")
assert rig.until(lambda: node.has("/services/api/a"), 10), "it never registered"
rig.verdict(
    early,
    "the application was listed "
    + ("while its start was still in a runner" if early else "only after its warm-up"),
)
