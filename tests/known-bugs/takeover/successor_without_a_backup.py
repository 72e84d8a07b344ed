"""A replica takes over. The old site returns out of its reach, and goes on writing the archive.

The successor's writes should be saved there. Control: the old site stays down.
"""

import signal

import rig
import sites


def follow(node):
    flags = ["--to=archive", "--follow", "--interval=2s", f"--endpoints={node.url}"]
    rig.spawn([rig.TIDEWATER, "backup", *flags], f"{node.name}-uploader.log")


def is_saved(revision):
    done = rig.run(rig.TIDEWATER, "backup", "verify", "archive", "--json", check=False)
    return done.returncode == 0 and rig.json.loads(done.stdout)["revision"] >= revision


[voter] = rig.cluster(1)
survivor = sites.replica(4, voter).start().ready()
voter.tool("backup", "--to=archive")
voter.stop()
sites.takeover([survivor])
assert survivor.commits()
if not rig.CONTROL:
    # Its successor calls another port in vain.
    voter.listens_at = f"http://{voter.host}:{rig.PROXIED_PORT}"
    survivor.process.send_signal(signal.SIGSTOP)
    old = voter.start().ready().put("old")
    follow(voter)
    assert rig.until(lambda: is_saved(old))
    survivor.process.send_signal(signal.SIGCONT)
    assert survivor.commits()
new = survivor.put("new")
follow(survivor)
is_lost = not rig.until(lambda: is_saved(new), 20)
rig.verdict(is_lost, f"the archive lacks the successor's write: {is_lost}")
