"""Production is lost. Its backup is checked in a rehearsal on three spare hosts. The rehearsal's backup is then
restored with --no-rehearsal on production's surviving host and two of the spare ones. The old site returns.

The restore must be refused, or stop the old site. The control restores production's own backup.
"""

import time

import rig


def restore(file, nodes, flag):
    epoch = int(time.time()) + 1
    for node in nodes:
        node.members = nodes
        done = rig.run(
            rig.TIDEWATER,
            "restore",
            file,
            *node.identity(),
            f"--epoch={epoch}",
            flag,
            check=False,
        )
        if "is of a rehearsal" in done.stderr and done.returncode:
            rig.verdict(False, "refused: " + done.stderr.strip())
        assert done.returncode == 0, done.stderr
    print(flag, done.stdout, done.stderr)
    rig.boot(nodes)


def lose(nodes, file):
    nodes[0].put("key", "old")
    time.sleep(3)
    nodes[0].tool("backup", file)
    for node in nodes:
        node.stop()


def value(node):
    reply = node.call("kv/range", {"key": rig.b64("key")})
    return reply and rig.base64.b64decode(reply["kvs"][0]["value"]).decode()


old, spare = rig.cluster(3), [rig.Node(it) for it in (4, 5, 6)]
lose(old, "saved")
restore("saved", spare, "--rehearsal")
lose(spare, "checked")
lost, new = old[:2], [it.wipe() for it in (old[2], *spare[:2])]
restore("saved" if rig.CONTROL else "checked", new, "--no-rehearsal")
new[0].put("key", "new")
for node in lost:
    node.start()
rig.until(lambda: all(it.process.poll() is not None for it in lost), 20)
both = lost[0].commits(3) and new[0].commits(3)
rig.verdict(
    both,
    f"the old site reads {value(lost[0])!r}, and the new cluster {value(new[0])!r}",
)
