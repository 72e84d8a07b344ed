"""SIGHUP to `register -- COMMAND` goes to every process under the command, and kills its workers.

The server reloads on SIGHUP, and serves each request in a child process, as gunicorn does.
In the control the signal is sent to the server itself.
"""

import os
import signal
import sys
import time

import kit
import rig

SERVER = """
import http.server, os, signal, socketserver, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        signal.signal(signal.SIGHUP, signal.SIG_DFL)
        time.sleep(3 * (self.path == "/pay"))
        self.send_response(200)
        self.end_headers()
signal.signal(signal.SIGHUP, lambda *_: print("reloaded", flush=True))
open("server.pid", "w").write(str(os.getpid()))
socketserver.ForkingTCPServer(("127.0.0.1", 8001), Handler).serve_forever()
"""
nodes = rig.cluster(1)
register = kit.register(
    nodes, "api", "127.0.0.1:8001", "--check-http=/", "--", sys.executable, "-c", SERVER
)
replies = []
calls = [
    rig.background(lambda: replies.append(kit.fetch("http://127.0.0.1:8001/pay", 20)))
    for _ in range(4)
]
time.sleep(1.5)
os.kill(int((rig.DIR / "server.pid").read_text()) if rig.CONTROL else register.pid, signal.SIGHUP)
for call in calls:
    call.join()

assert rig.until(lambda: "reloaded" in register.log(), 5), "the server got no SIGHUP"
dropped = [it for it in replies if it[0] != 200]
print(*dropped[:1])
rig.verdict(dropped, f"a reload dropped {len(dropped)} of {len(replies)} requests in flight")
