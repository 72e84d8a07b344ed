"""`render --watch` runs 80 ms from the store, with a template that names 60 services. Their instances vanish, as in a
blip. How long does a change of a plain key then take to reach the file? The control lets them live. Needs /dev/net/tun."""

import time

import far
import rig

SERVICES = 60
nodes = rig.planned(1)
far.Link(nodes, 0.08)
node = rig.found(nodes)[0]
lease, is_alive = node.grant(3), True


def renew():
    while is_alive:
        node.renews(lease), time.sleep(0.5)


rig.background(renew)
for n in range(SERVICES):
    node.put(f"/services/s{n}/a", "10.0.0.1:80", lease=lease)
node.put("/mode", "first")
(rig.DIR / "t.j2").write_text(
    '{{ key("/mode") }}\n{% for n in range('
    + str(SERVICES)
    + ') %}{{ service("s" ~ n) | length }}{% endfor %}\n'
)
out = rig.DIR / "out"
rig.spawn(
    [*far.UNDER, rig.TIDEWATER, "render", "t.j2:out", "--watch", "--endpoints", node.url],
    "render.log",
)


def shows(word):
    began = time.monotonic()
    node.put("/mode", word)
    assert rig.until(lambda: out.exists() and word in out.read_text(), 200)
    return round(time.monotonic() - began)


shows("first"), time.sleep(20)
before = shows("second")
is_alive = rig.CONTROL
time.sleep(6)
first, second = shows("third"), shows("fourth")
print(out.read_text())
rig.verdict(
    second > 2 * before + 5,
    f"a change took {before} s to reach the file, and during the hold {first} s and {second} s",
)
