"""A `render` that starts takes the wrong instances from the history.

peak:    a deployment moved a service from three hosts to two others, and then their leases expire.
         The file loses its two servers, and gets the three retired ones. In the control there are three new ones.
drained: the only instance is drained, stopped and undrained. It comes back into the file.
         In the control the drain stays.
"""

import sys

import kit
import rig

nodes = rig.cluster(1)
(rig.DIR / "t").write_text('{% for it in service("api") %}{{ it.id }} {% endfor %}')


def render():
    kit.tool(nodes, "render", "t:out")
    return (rig.DIR / "out").read_text().split()


def start(name, count):
    return {
        f"{name}{it}": kit.register(
            nodes, "api", f"{name}{it}.corp:80", f"--id={name}{it}", "--drainable", "--ttl=3"
        )
        for it in range(count)
    }


old = start("old", 3 if sys.argv[1] == "peak" else 1)
assert render() == list(old)
if sys.argv[1] == "peak":
    new = {}
    for number, process in enumerate(old.values()):
        kit.stop(process)
        if number > 0 or rig.CONTROL:
            new |= start(f"new{number}-", 1)
    before = render()
    assert set(new) <= set(before), before
    for process in new.values():
        process.kill()
    assert rig.until(lambda: not kit.listed(nodes, "api"))
    after = render()
    rig.verdict(
        not set(new) <= set(after),
        f"when {list(new)} vanished, the file went from {before} to {after}",
    )

kit.tool(nodes, "drain", "api", "old0")
assert render() == []
kit.stop(old["old0"])
if not rig.CONTROL:
    kit.tool(nodes, "drain", "api", "old0", "--undo")
after = render()
rig.verdict(after, f"after the instance was drained and stopped, the file went from [] to {after}")
