"""The disk that holds a machine's logs is full. The store and the services are sound.

register: one service's check fails for a moment. The machine's other services must stay listed.
resolver: it is restarted. It must answer again.
"""

import sys
import time

import rig
from agents import dig, listed, start

nodes = rig.cluster(3)
logs, definitions = rig.DIR / "logs", rig.DIR / "services.d"
logs.mkdir()
definitions.mkdir()
rig.run("mount", "-t", "tmpfs", "-o", "size=256k", "tmpfs", logs)
SERVICES = ["api", "db", "mail"]
for name in SERVICES:
    (definitions / f"{name}.toml").write_text(
        f'service = "{name}"\naddress = "127.0.0.7:80"\n'
        f'check-command = "test ! -e {name}.sick"\ncheck-interval = "200ms"\n'
    )
log = (logs / "agents.log").open("ab", buffering=0)
register = start(nodes, "register", "--from", definitions, output=log)
resolver = start(nodes, "resolver", output=log)
assert rig.until(lambda: all(dig(name) for name in SERVICES))
time.sleep(2)
if not rig.CONTROL:
    rig.run(
        "dd",
        "if=/dev/zero",
        f"of={log.name}",
        "bs=1",
        "count=300000",
        "oflag=append",
        "conv=notrunc",
        check=False,
    )

if "resolver" in sys.argv:
    resolver.terminate()
    resolver.wait(10)
    resolver = start(nodes, "resolver", output=log)
    answer = rig.until(lambda: dig("api"), 8)
    rig.verdict(
        not answer,
        f"after a restart the resolver's answer is {answer}, and its exit code is {resolver.poll()}",
    )

(rig.DIR / "mail.sick").touch()
assert rig.until(lambda: not listed(nodes[0], "mail"))
time.sleep(1)
(rig.DIR / "mail.sick").unlink()
log.truncate(0)
time.sleep(5)
gone = [name for name in SERVICES if not listed(nodes[0], name)]
rig.verdict(
    gone,
    f"the disk has room again and every check passes; unlisted: {gone}; register's exit code is {register.poll()}",
)
