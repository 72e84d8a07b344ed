"""The password's source fails for 2 s as tokens end, and the leader resigns meanwhile. The control's source does not fail.

With the argument `rotate`, the password is changed 2 s before the instance has the new one."""

import sys
import time

import jvm
import rig

(node,) = rig.cluster(1)
node.enable_auth()
password, secret = "pw", rig.DIR / "password"
secret.write_text(password)


def token():
    return node.must("auth/authenticate", {"name": "root", "password": password})["token"]


lease = node.grant(600, token())
node.put("/election/first", "first", token(), lease=lease)
app = jvm.Program("Member", node.url, "a", 30, secret)
app.expect("joined")
app.tell("lead")
app.tell("assign 8")
time.sleep(4)
if "rotate" in sys.argv:
    if rig.CONTROL:
        secret.write_text("new")
    node.must("auth/user/changepw", {"name": "root", "password": "new"}, token())
    password = "new"
else:
    if not rig.CONTROL:
        secret.unlink()
    node.stop().start().ready()
node.must("lease/revoke", {"ID": lease}, token())
time.sleep(2.5)
secret.write_text(password)
time.sleep(10)
app.tell("count")
state = app.expect("working")
ended = [it[8:].strip() for it in app.output if it.startswith("> ended")]
leads = any(it.startswith("> leading") for it in app.output)
rig.verdict(
    ended or not leads,
    f"10 s later, partitions and registration are {state}, and it leads: {leads}; {ended}",
)
