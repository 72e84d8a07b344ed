# A node that was stopped just after it became ready (check-3, check-4)

> Area: recovery. Status: current. Result: The driver withholds `serving` and `cut_off` while the folders bear a mark.

**Found by** random operator steps on an idle cluster of real processes.

**How it showed.** Three folders were moved, the cluster committed, and all three were stopped at once. Two of them then did not serve, since their folders still passed for copies. A new replica that served the newest write and was stopped at once had its folder refused by `backup --from-data-dir`, as having lost writes.

**Cause.** A folder bears a mark while its log is new, a copy, or known to be rolled back. Only a timer of 500 ms lifted those marks, and the node reported ready before it fired. The third mark had the same bug, though no test had found it.

| Option | Why not |
|---|---|
| One more step at a clean stop | A kill or a power cut after "ready" leaves the same folders |
| Write the files on the consensus thread | A slow data disk would hold up heartbeats. Every founder bears the first mark |
| **Answer no client until the marks are lifted** | Chosen |

**Fix.** The driver withholds `serving` and `cut_off` while the folders bear a mark. Each change of status wakes the notary, which lifts the marks and wakes the driver. A clean stop takes a last step too.

On a full disk the node serves all the same, and the notary tries again twice a second. Deletions are the way out of a full disk, and they need a node that serves.

The notary's other facts were checked. A change of members is saved before the log's next sync. The end of a hold on the log is saved before the log is trimmed. The note of the log's reach was acted on as if it were current: see [fix-3](one-disk-goes-back.md).

**Cost.** Up to three small synced writes before the first answer of a node that is new, moved or repaired. An ordinary restart bears no mark, and waits for nothing.

**Tests.** `early_stop.rs` in `crates/node/tests/cluster` cuts the power at the moment of readiness, once for each mark. The simulator runs the notary as a thread of its own, and checks the marks of a copy and of an incomplete log whenever a node begins to answer.
