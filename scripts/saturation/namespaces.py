"""Runs a script again with its own network, mounts, process ids and control group."""

import os
import resource
import signal
import subprocess
import sys
import uuid

from .limits import Group

# Names the control group, once the script runs in its own namespaces.
GROUP_VARIABLE = "SATURATION_GROUP"
WEIGHT = 64


def run_in_own_namespaces() -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    environment = {k: v for k, v in os.environ.items() if not k.startswith(("ETCD", "TIDEWATER_"))}
    unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    group = Group(f"saturation-{uuid.uuid4().hex}")
    try:
        group.set_weight(WEIGHT)
        command = [*unshare, sys.executable, *sys.argv]
        return subprocess.call(command, env=environment | {GROUP_VARIABLE: group.name})
    finally:
        group.remove()
