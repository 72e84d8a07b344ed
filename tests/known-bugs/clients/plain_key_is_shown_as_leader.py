"""A key without a lease comes to the head of an election. Java's and Python's views give it as the leader.

`control` leaves that key out.
"""

from kit import *

node = rig.cluster(3, OPEN)[0]
leader = command("leader", [node], "elect", "/e", "10.0.0.7:80")
assert rig.until(lambda: "holding" in leader.text())
if not rig.CONTROL:
    node.put("/e/previous", "10.0.0.6:80")
leader.process.terminate(), leader.process.wait()
python = f"import tidewater\nwith tidewater.Client('{node.url}') as c: it = c.follow(['/e/'])['/e/'].snapshot().leader; print(it.value if it else 'no leader')"
observer = command("observer", [node], "elect", "/e", "--observe")
said = {
    "elect --observe": rig.until(observer.text).strip(),
    "Python": rig.run(sys.executable, "-c", python).stdout.strip(),
    "Java": rig.run(*java("Observer"), node.url).stdout.splitlines()[-1],
}
rig.verdict(set(said.values()) != {"no leader"}, f"nobody leads, and the answers are {said}")
