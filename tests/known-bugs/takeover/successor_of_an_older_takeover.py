"""A replica takes over on 0.4.0. It is upgraded and given peer TLS, and the lost voters return.

They should stop. Control: it stays without TLS.
"""

import os
import signal

import certificates
import rig
import sites

release = os.environ["TIDEWATER_OLD_BIN"]
voters = rig.planned(3)
survivor = sites.replica(4, voters[0])
for node in [*voters, survivor]:
    node.program = [release, "serve"]
rig.boot(voters)[0].put("key")
assert survivor.start().ready().has("key")
for voter in voters:
    voter.stop()
# That release asks for the flag only of a node that may be a copy, and its plan does not record it.
rig.run(release, "takeover", "--no-rehearsal", "--hold-grants=1s", "--survivors", survivor.peer_url)
assert survivor.commits()
survivor.stop(signal.SIGTERM)
for node in [*voters, survivor]:
    node.program = [rig.TIDEWATER, "serve"]
if not rig.CONTROL:
    certificates.authority("ca")
    certificates.issue("peer", survivor.host)
    survivor.peer_url = survivor.listens_at = survivor.peer_url.replace("http:", "https:")
    survivor.source = None
    survivor.flags = [
        "--peer-cert-file=peer.pem",
        "--peer-key-file=peer.key",
        "--peer-trusted-ca-file=ca.pem",
    ]
survivor.start().ready()
for voter in voters:
    voter.start()
if rig.until(lambda: all(it.process.poll() is not None for it in voters), 15):
    rig.verdict(False, "the lost voters have exited")
assert rig.until(lambda: "rejects this node" in survivor.log()), "the successor does not warn"
both = all(it.commits() and it.lock(it.grant(60)) for it in (voters[0], survivor))
rig.verdict(both, f"both clusters have granted one lock: {both}")
