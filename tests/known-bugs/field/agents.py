"""What the scripts about `register`, `resolver` and `render` share."""

import json
import os
import subprocess
import urllib.request

import rig


def start(nodes, verb, *args, log=None, output=None, before=()):
    """Runs a command in the background. `output` is an open file for both of its outputs."""
    argv = [
        *before,
        rig.TIDEWATER,
        verb,
        "--endpoints",
        ",".join(it.url for it in nodes),
        *map(str, args),
    ]
    if output is None:
        return rig.spawn(argv, log or f"{verb}.log")
    rig.children.append(
        subprocess.Popen(
            argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output, cwd=rig.DIR, env=rig.ENV
        )
    )
    return rig.children[-1]


def stall(writer):
    """Fills a pipe, as other programs that share it would. A second open leaves `writer` blocking."""
    filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        for _ in range(1 << 21):
            os.write(filler, b"\n")
    except BlockingIOError:
        pass


def listed(node, service):
    """The addresses that the store lists as up."""
    return sorted(
        line.split("\t")[1]
        for line in node.tool("discover", service, check=False).stdout.splitlines()
    )


def resolve(service, port=8680):
    """The resolver's answer over HTTP, or None."""
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(opener.open(f"http://127.0.0.1:{port}/v1/services/{service}", timeout=2))
    except OSError:
        return None


def dig(service):
    name = f"{service}.service.tidewater.internal"
    done = rig.run(
        "dig", "@127.0.0.1", "-p", 8653, "+short", "+tries=1", "+time=1", name, check=False
    )
    return sorted(done.stdout.split()) if done.returncode == 0 else None
