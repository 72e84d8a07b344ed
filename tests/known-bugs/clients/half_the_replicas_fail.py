"""Eight of sixteen replicas fail together, and instances lose their sessions beside the other eight. Each half has a turn.

Arguments: a language, and `dark` (their machines answer nothing) or `cut` (they cannot reach the others).
`control` fails only two.
"""

from kit import *

language, fault = sys.argv[1:3]
rig.ENV["NO_WRITES"] = "1"
voters = rig.cluster(3, OPEN)
nodes = replicas(range(4, 20), voters)
churn(voters, 0.3)
subjects = [subject(language, nodes, f"i{n}") for n in range(40 if language == "java" else 90)]
assert rig.until(lambda: all(it.lines("B") for it in subjects), 120)
time.sleep(22)
began = ms()
for half, rest in [(nodes[:8], nodes[8:]), (nodes[8:], nodes[:8])]:
    failed = half[:2] if rig.CONTROL else half
    if fault == "dark":
        firewall(*[f"ip daddr {it.host} tcp dport {rig.CLIENT_PORT} drop" for it in failed])
    else:
        cut_off(failed)
    time.sleep(25)
    assert all(it.commits(2) for it in rest)
    firewall(), cut_off([])
    time.sleep(22)
stopped = [it for it in subjects if it.lines("B", began) or not it.lines("L", ms() - 2000)]
lost = [
    it
    for it in stopped
    if "delete" in voters[0].tool("history", f"/e/{it.name}/", "--prefix", "--json").stdout
]
rig.verdict(
    lost,
    f"of {len(subjects)} leaders in {language}, {len(stopped)} stopped work and {len(lost)} lost their sessions",
)
