"""tryLock(100, MILLISECONDS) while the application is cut off. The control has no cut."""

import jvm
import rig
from relay import Relay

(node,) = rig.cluster(1)
relay = Relay(node)
app = jvm.Program("SpringApp", f"--tidewater.endpoints={relay.endpoint}")
app.expect("started")
app.tell("try")
assert app.expect("done").endswith("true")
relay.is_cut = not rig.CONTROL
app.tell("try")
took, outcome = app.expect("done").split(" ", 1)
rig.verdict(int(took) > 3000, f"tryLock(100 ms) took {took} ms, and gave {outcome}")
