"""A state file that the resolver should ignore stops its start.

owner:   root ran the resolver once, and now its own account does. In the control that account ran it both times.
damaged: one bit of the file's first line is flipped. In the control the bit is further on.
Needs root.
"""

import shutil
import sys

import kit
import rig

nodes = rig.cluster(1)
kit.register(nodes, "api", "10.0.0.7:8080")
rig.DIR.chmod(0o755)
program = shutil.copy(rig.TIDEWATER, rig.DIR / "tidewater")
(folder := rig.DIR / "state").mkdir()
shutil.chown(folder, 65534, 65534)
AS_SERVICE = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def answers(account):
    process = rig.spawn(
        [
            *account,
            program,
            "resolver",
            "--endpoints",
            kit.urls(nodes),
            "--state-file",
            folder / "lists",
        ],
        "log",
    )
    has_list = lambda: "10.0.0.7" in kit.fetch("http://127.0.0.1:8680/v1/services/api")[1]
    rig.until(lambda: has_list() or process.poll() is not None, 15)
    outcome = has_list()
    kit.stop(process)
    return outcome


assert answers([] if sys.argv[1] == "owner" and not rig.CONTROL else AS_SERVICE)
if sys.argv[1] == "damaged":
    content = bytearray((folder / "lists").read_bytes())
    content[40 if rig.CONTROL else 4] ^= 1
    (folder / "lists").write_bytes(content)
has_started = answers(AS_SERVICE)
last_line = (rig.DIR / "log").read_text().splitlines()[-1].replace(str(rig.DIR), "")
rig.verdict(
    not has_started,
    "the resolver answers" if has_started else f"the resolver does not start: {last_line}",
)
