# Four ways in which a successor did not stop the old site

> Area: backup. Status: current. Result: A successor's call passes between releases and formats.

**Found by** a tester's scripts on real processes. Each ended with both clusters granting one lock.

| Find | Trigger | Cause | Fix |
|---|---|---|---|
| `0.4/tools5-2` | The old cluster and the restore ran different releases | The end in format 6 refused the other's question, what it is | A running node's question to a stranger skips the check of the cluster's format |
| `0.4/tools5-5` | The cluster had yet to move to format 6 | Members publish their peer URLs only from then on | A backup takes them from the membership |
| `0.4/tools5-3` | 0.4.0 took over, and the survivors' disks were replaced after the upgrade | Only their own `takeover` files named the lost site | At format 6 a survivor proposes that notice as a change of the membership |
| `0.4/tools5-6` | A backup was made from a folder with a damaged `identity` | The made-up identity had no ancestry, so the restore began another line | It takes the checkpoint's. A takeover's first checkpoint now has one too |

An empty node of an older release is still refused, since it would go on to join.

**The rest of `0.4/M4`.** A backup that 0.4.0 made names no peer URL, so no restore of it can call anybody. It used to succeed in silence. It is now refused until the operator adds `--original-stopped`, unless the new cluster has a founder's address, where the old members find it. A founder is known by its id, which follows from its URLs. Comparing hosts was dropped, since another port there stops nothing.

**Cost.** A trial that still runs 0.4.0 is now seen by a cluster in format 6 too, so `0.4/raft3-2` no longer ends with the upgrade. A backup of 0.4.0 needs one more flag if none of its founders is left.

**Left.** A founder keeps its id when it moves, so a restore at its former address is not refused (`0.4/fix9-2`, found by a tester's script). Asking for the flag with every such backup [has mended that](restore-at-a-former-address.md).

A member of 0.4.0 that has a leader goes on beside a successor that only it has found. That is its own rule, and such a backup gives the successor nobody to call.

**Tests.** `successor_releases_test.go` and `TestBackupOfAFolderWithADamagedIdentityKnowsItsClustersOrigin`. Each case fails without the fix. The scripts of tools5-4 and 6 were given `--no-rehearsal` where they had no flag.
