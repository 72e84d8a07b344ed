"""`tidewater watch` has seen only kept revisions, and ends at a takeover with "does not have the history".

`control` starts the lost members again, in place of the takeover.
"""

import rig
import sites

nodes = rig.cluster(3)
survivor = nodes[2]
seen = survivor.put("config", "before")
watch = rig.spawn(
    [rig.TIDEWATER, "watch", "config", f"--rev={seen}", "--endpoints", survivor.url], "watch.out"
)
printed = (rig.DIR / "watch.out").read_text
assert rig.until(lambda: "before" in printed())
nodes[0].stop(), nodes[1].stop()
if rig.CONTROL:
    rig.boot(nodes[:2])
else:
    assert sites.takeover([survivor])["kept_revision"] >= seen
assert survivor.commits()
survivor.put("config", "after")
assert survivor.outcome_of_watch("config", seen + 1).get("events"), "the server lacks the history"
rig.until(lambda: "after" in printed() or watch.poll() is not None)
rig.verdict(
    "after" not in printed(),
    f"the watch's exit code is {watch.poll()}, and its last line {printed().splitlines()[-1]!r}",
)
