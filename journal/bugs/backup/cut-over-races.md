# A cut-over could open beside a running etcd, lose its writes, or undo another's seal

> Area: backup. Status: current. Result: An open port counts as a running etcd, etcd is watched during the switch, and a cut-over that fails leaves any seal alone.

The tests are in `tests/go/move/live_races_test.go`.

## Silence passed for a stop

**How it showed.** With one member paused and a switch that missed it, the cluster opened. So it did beside a healthy etcd, when
the cut-over was repeated without `--etcd-cacert`. A frozen etcd renews leases, so a lock could then have had two holders.

**Cause.** Only the answer `Unimplemented` counted as running. A repeat also did not check that `--etcd` names every member.

| Option | Outcome |
|---|---|
| Only a refused connection counts as stopped | Not built. A machine that was switched off, or a deleted pod, would keep writes paused for good |
| **A connection that stays open counts as running, unless Tidewater answers** | A proxy that closes each connection counts as stopped. So does a machine that is cut off, for which the switch must vouch |

A silent machine also lengthened the pause by the command's whole timeout. A look now takes 1.5 s.

## Writes during a slow switch

A frozen etcd fails its health checks, so someone may well run `etcdctl alarm disarm` while a switch hangs. The switch then killed
etcd, and the cluster opened without the writes that etcd had acknowledged.

The cut-over now watches etcd during the switch, and unseals the cluster at the first event. So no repeat opens it before it has followed
etcd again. This misses a write in etcd's last instant, and one that is made and stopped while no cut-over runs.

## One cut-over undid another's seal

A cut-over that failed after its fence abandoned the move from any stage. If a second had sealed meanwhile, its switch killed etcd
while the cluster refused renewals, so every session would have ended. The first also said that etcd took writes again.

It now gives up only from the stage of following, which the state checks at that entry. If the cluster is sealed, it goes on to
the switch, unless it was interrupted.
