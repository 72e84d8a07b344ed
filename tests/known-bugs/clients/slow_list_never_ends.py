"""A leader on a link of 2 Mbit/s follows /config/, and 8 MB are loaded there. That is 33 s of the link's time.

The argument is a language. A Go instance on a link of its own shows that the link is enough. `control` loads 1 MB.
"""

from kit import *

rig.ENV["NO_WRITES"] = "1"
links = [Far(0.07, bytes_a_second=250e3) for _ in "ab"]
nodes = rig.cluster(3, OPEN)
ours, go = subject(sys.argv[1], nodes, "ours", far=links[0]), subject("go", nodes, far=links[1])
assert rig.until(lambda: ours.lines("B") and go.lines("B"))
count, began = 1000 if rig.CONTROL else 8000, ms()
fill(nodes[0], [(f"/config/k{n}", "x" * 1000) for n in range(count)])
churn(nodes)
has_all = lambda it: it.lines("S")[-1][5] >= count
assert rig.until(lambda: has_all(go), 60)
took = (ms() - began) // 1000
rig.until(lambda: time.sleep(1) or has_all(ours), 150 - took)
seconds, worked = (ms() - began) // 1000, len({at // 1000 for at, _ in ours.lines("L", began)})
rig.verdict(
    not has_all(ours),
    f"Go's view took {took} s; after {seconds} s {sys.argv[1]}'s has {ours.lines('S')[-1][5]} of {count} keys, "
    f"and its leader did no work in {max(seconds - worked, 0)} of those seconds",
)
