"""Production is restored from a rehearsal's backup, with --rehearsal if the refusal advises that.
Later it loses two of three members, and its own backup is restored on the third. The two return.

Each restore uses the first that is accepted of --no-rehearsal, no flag and --rehearsal.
In the control the first trial had no flag.
"""

import time

import rig


def restore(file, nodes, choices):
    epoch = int(time.time()) + 1
    for flags in choices:
        for node in nodes:
            node.members = nodes
            done = rig.run(
                rig.TIDEWATER,
                "restore",
                file,
                *node.identity(),
                f"--epoch={epoch}",
                *flags,
                check=False,
            )
        print(file, flags, done.stderr.strip().splitlines()[-1] if done.returncode else "accepted")
        if done.returncode == 0:
            rig.boot(nodes)
            return flags
    raise AssertionError("no restore was accepted")


def lose(nodes, file):
    nodes[0].put("key", "old")
    time.sleep(3)
    nodes[0].tool("backup", file)
    for node in nodes:
        node.stop()


def value(node):
    reply = node.call("kv/range", {"key": rig.b64("key")})
    return reply and rig.base64.b64decode(reply["kvs"][0]["value"]).decode()


lose([rig.Node(5).start().ready()], "first")
trial, nodes = [rig.Node(4)], rig.planned(3)
restore("first", trial, [["--rehearsal"] * (not rig.CONTROL)])
lose(trial, "checked")
restore("checked", nodes, [["--no-rehearsal"], ["--rehearsal"]])
lose(nodes, "nightly")
lost, kept = nodes[:2], nodes[2].wipe()
flags = restore("nightly", [kept], [["--no-rehearsal"], [], ["--rehearsal"]])
kept.put("key", "new")
for node in lost:
    node.start()
rig.until(lambda: all(it.process.poll() is not None for it in lost), 15)
both = lost[0].commits(3) and kept.commits(3)
rig.verdict(
    both,
    f"restored with {flags}; the old site reads {value(lost[0])!r}, and the new cluster {value(kept)!r}",
)
