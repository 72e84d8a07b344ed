"""A running node's folder is copied. It takes one more write, and loses power within half a second.

The copy is written over its files, and it should not serve without that write. Control: it loses power
once it has replaced `log-reach`.
"""

import shutil
import signal

import rig

[node] = rig.cluster(1)
copy, note = rig.DIR / "copy", node.data / "log-reach"
assert rig.until(note.exists)


def has_same_note():
    return note.read_bytes() == (copy / note.name).read_bytes()


for attempt in range(50):
    shutil.rmtree(copy, ignore_errors=True)
    node.process.send_signal(signal.SIGSTOP)
    rig.run("cp", "-a", node.data, copy, check=False)
    node.process.send_signal(signal.SIGCONT)
    node.put(f"key-{attempt}")
    if rig.CONTROL:
        assert rig.until(lambda: not has_same_note())
    node.reboot()
    if rig.CONTROL or has_same_note():
        break
    node.start().ready()
else:
    raise AssertionError("the note was always replaced in time")
for path in node.data.rglob("*"):
    if path.is_file() and not (copy / path.relative_to(node.data)).exists():
        path.unlink()
rig.run("cp", "-aT", copy, node.data)
is_lost = node.start().serves(10) and not node.has(f"key-{attempt}")
rig.verdict(is_lost, "it serves without the write" if is_lost else "it does not serve the past")
