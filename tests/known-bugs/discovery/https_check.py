"""An HTTPS health check fails although the answer is 200, and curl accepts it.

eof:   the body ends with the connection, with no TLS close_notify, as in Python's http.server.
reset: the body has a length, and the server resets the connection after it.
In the control the body has a length, and the server closes as usual.
"""

import http.server
import socket
import ssl
import struct
import sys
import time

import kit
import rig

how = "plain" if rig.CONTROL else sys.argv[1]
rig.run(
    *[
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-keyout",
        "key.pem",
        "-out",
        "cert.pem",
    ],
    *["-subj", "/CN=api", "-addext", "subjectAltName=IP:127.0.0.1", "-days", "2"],
)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if how == "reset":
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.wfile.write(
            b"HTTP/1.0 200 OK\r\n" + b"Content-Length: 2\r\n" * (how != "eof") + b"\r\nok"
        )


Handler.disable_nagle_algorithm = True
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(rig.DIR / "cert.pem", rig.DIR / "key.pem")
server = http.server.ThreadingHTTPServer(("127.0.0.1", 8443), Handler)
server.socket = context.wrap_socket(server.socket, server_side=True)
rig.background(server.serve_forever)
URL = "https://127.0.0.1:8443/healthz"
assert (
    rig.run("curl", "-sf", "--noproxy", "*", "--cacert", "cert.pem", URL, check=False).stdout
    == "ok"
)

nodes = rig.cluster(1)
register = kit.daemon(
    nodes,
    "register",
    "api",
    "127.0.0.1:8443",
    "--check-http",
    URL,
    "--check-ca=cert.pem",
    "--check-interval=20ms",
)
time.sleep(15)
lines = register.log().splitlines()
assert lines
unlisted = [line for line in lines if not line.startswith("registered")]
print(*unlisted[-1:])
rig.verdict(
    unlisted,
    f"every answer was 200; the instance was listed {len(lines) - len(unlisted)} times, and unlisted {len(unlisted)} times",
)
