"""Crowds of etcd's Go clients, and nodes with cores and memory of their own."""

import contextlib
import json
import os
import resource

import rig

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
CORES = sorted(os.sched_getaffinity(0))
NODE_CORES = CORES[: max(1, min(4, len(CORES) // 2))]
os.sched_setaffinity(0, set(CORES) - set(NODE_CORES) or CORES)


class Crowd:
    """One process of `crowd`. Its options are the flags in crowd/main.go."""

    def __init__(self, role, nodes, **options):
        self.log = f"{role}-{len(rig.children)}.log"
        flags = [f"-{name}={value}" for name, value in options.items()]
        endpoints = ",".join(node.url for node in nodes)
        self.process = rig.spawn(["crowd", role, f"-endpoints={endpoints}", *flags], self.log)

    def counts(self):
        lines = (rig.DIR / self.log).read_text().split("\n")[:-1]
        return next((json.loads(it) for it in reversed(lines) if it.startswith("{")), {})

    def done(self):
        return self.process.poll() is not None

    def wait(self):
        self.process.wait()
        return self.counts()


def confine(node, cores=None, memory=None):
    """Call it before the node starts. A node takes two thirds of `ulimit -d` for its memory."""
    node.program = ["taskset", "-c", ",".join(map(str, cores or NODE_CORES)), *node.program]
    if memory:
        node.program = ["prlimit", "--core=0", f"--data={memory * 3 // 2}", *node.program]
    return node


def metrics(node):
    with contextlib.suppress(Exception), contextlib.closing(node.connect(3)) as link:
        link.request("GET", "/metrics")
        lines = link.getresponse().read().decode().splitlines()
        return {it.rpartition(" ")[0]: float(it.split()[-1]) for it in lines if it[0] != "#"}
    return {}
