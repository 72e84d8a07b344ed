"""A cluster grows from one node to three. Its founder goes back to when it was alone, and starts
while it is cut off.

It must not serve without the others' write. Control: its peers reach it.
"""

from rig import CONTROL, TIDEWATER, cut, planned, run, verdict

nodes = n1, n2, n3 = planned(3, proxied=True)
n1.members, n2.members = nodes[:1], nodes[:2]
run(TIDEWATER, "init", *n1.identity())
image = n1.start().ready().image()
n1.add_member(n2)
n1.add_member(n3)
n2.put("key")
n1.reboot()
assert n2.commits()
n1.roll_back(image)
if not CONTROL:
    cut([n1], [n2, n3])
is_wrong = n1.start().serves(20) and not n1.has("key")
verdict(
    is_wrong,
    f"the founder {'served a store without the write' if is_wrong else 'gave no wrong answer'}",
)
