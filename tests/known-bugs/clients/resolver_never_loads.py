"""The brief's 40,000 instances are registered. A resolver and `render --watch` start on links of 4 Mbit/s.

`control` gives them `--timeout 60s`, on the same links.
"""

import json

from kit import *

links = [Far(0.07, bytes_a_second=500e3) for _ in "ab"]
nodes = rig.cluster(3, OPEN)
for n in range(0, 40000, 1000):
    names = [
        (f"service-{i % 800}/host-{i}", f"10.1.{i // 250}.{i % 250}") for i in range(n, n + 1000)
    ]
    fill(nodes[0], [(f"/services/{name}", f"{address}:8080") for name, address in names])
    fill(
        nodes[0],
        [
            (
                f"/instances/{name}",
                json.dumps(
                    {
                        "address": address,
                        "port": 8080,
                        "site": "east",
                        "weight": 1,
                        "tags": ["v2"],
                        "state": "up",
                    }
                ),
            )
            for name, address in names
        ],
    )
(rig.DIR / "t").write_text('{{ services() | length }} {{ service("service-7") | length }}')
flags = ["--timeout=60s"] * rig.CONTROL
resolver = command("resolver", nodes, "resolver", *flags, far=links[0])
render = command("render", nodes, "render", "t:file", "--watch", *flags, far=links[1])
answer = lambda: (
    rig.run(
        *links[0].enter,
        "dig",
        "-p8653",
        "@127.0.0.1",
        "service-7.service.tidewater.internal",
        check=False,
    )
    .stdout.partition("status: ")[2]
    .partition(",")[0]
)
both = rig.until(
    lambda: time.sleep(1) or answer() == "NOERROR" and (rig.DIR / "file").exists(), 120
)
print(resolver.text(), render.text())
rig.verdict(
    not both,
    f"after {(ms() - resolver.began) // 1000} s DNS gives {answer()}, and the rendered file {'exists' if (rig.DIR / 'file').exists() else 'does not exist'}",
)
