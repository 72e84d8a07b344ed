"""One xDS request, within the documented limits, stops every other xDS client's updates and takes a gigabyte.

A service has 5,000 instances with two tags. One stream asks for it under 10,000 names, such as
`api/tag=a/tag=b/tag=a`. Another follows a small service, which then changes. In the control the names are
as many and as long, but of a service that does not exist.
"""

import json
import threading
import time

import grpc
import rig
from common import field, memory_mib

INSTANCES, NAMES, ALLOWED_MIB, ALLOWED_SECONDS = 5000, 10000, 512, 5
(node,) = rig.cluster(1)
for first in range(0, INSTANCES, 50):
    puts = {}
    for number in range(first, first + 50):
        address = f"10.0.{number // 250}.{number % 250 + 1}"
        puts[f"/services/api/{number}"] = f"{address}:80"
        puts[f"/instances/api/{number}"] = json.dumps(
            {"address": address, "port": 80, "tags": ["a", "b"]}
        )
    node.must(
        "kv/txn",
        {
            "success": [
                {"request_put": {"key": rig.b64(k), "value": rig.b64(v)}} for k, v in puts.items()
            ]
        },
    )
flags = [
    f"--dns={node.host}:8653",
    f"--http={node.host}:8680",
    f"--xds={node.host}:8690",
    f"--endpoints={node.url}",
]
resolver = rig.spawn([rig.TIDEWATER, "resolver", *flags], "resolver.log")
time.sleep(2)

service = "ipa" if rig.CONTROL else "api"
names = (
    service + "".join("/tag=" + "ab"[int(bit)] for bit in f"{number:b}") for number in range(NAMES)
)
request = b"".join(field(3, name) for name in names)
done = threading.Event()


def ask(request):
    def requests():
        yield request
        done.wait(120)

    options = [
        ("grpc.enable_http_proxy", 0),
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.http2.bdp_probe", 0),
    ]
    channel = grpc.insecure_channel(f"{node.host}:8690", options)
    return channel.stream_stream(
        "/envoy.service.endpoint.v3.EndpointDiscoveryService/StreamEndpoints"
    )(requests(), 120)


bystander = ask(field(3, "small"))
next(bystander)
before, large = memory_mib(resolver), ask(request)
time.sleep(0.5)
node.put("/services/small/a", "10.9.9.9:80")
changed = time.monotonic()
assert b"10.9.9.9" in next(bystander)
late, peak = time.monotonic() - changed, memory_mib(resolver)
done.set()
rig.verdict(
    late > ALLOWED_SECONDS or peak - before > ALLOWED_MIB,
    f"one request of {len(request)} bytes took the resolver from {before} to {peak} MiB, "
    f"and another client's change came after {late:.1f} s",
)
