"""An application with WebFlux calls a registered service by name. The control turns reactive discovery off."""

import http.server

import jvm
import rig


class Payments(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\nConnection: close\r\n\r\npaid")


(node,) = rig.cluster(1)
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Payments)
rig.background(server.serve_forever)
rig.spawn(
    [
        rig.TIDEWATER,
        "register",
        "payments",
        f"127.0.0.1:{server.server_port}",
        "--id",
        "a",
        "--endpoints",
        node.url,
    ],
    "register.log",
)
assert rig.until(lambda: node.has("/services/payments/a"))
app = jvm.Program(
    "SpringCaller",
    f"--tidewater.endpoints={node.url}",
    "--server.address=127.0.0.1",
    "--server.port=0",
    *["--spring.cloud.discovery.reactive.enabled=false"] * rig.CONTROL,
    application="webflux",
)
known, rest, web = app.expect("known"), app.expect("rest"), app.expect("web")
rig.verdict(
    (rest, web) != ("paid", "paid"),
    f"DiscoveryClient has {known} instance; RestTemplate got {rest!r}, and WebClient {web!r}",
)
