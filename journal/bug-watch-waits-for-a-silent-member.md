# A watch waits for history that only a silent member may hold

**Found** by reading (K23), and shown by the leases tester's script. **Not fixed.**

**How it shows.** Two of three voters have lost their history files, and the third is down. A watch from before that gets Unavailable every 2 s, which etcd's Go client retries unseen, until the third returns, is removed, or the operator compacts.

**Why it stays.** The revisions are retained and may be whole on the third. A watch can be told three things. Its events are out of reach. "Compacted" would be false, and committing a compaction to make it true would destroy the only copy. Cancelling it for another reason ends a watch that could have resumed, and etcd's Go client drops the reason and closes it as if all were well. So it gets Unavailable, as P5 promises. Writes and the Lock call go on meanwhile.

**What was done.** The warning that history is missing, every 30 s, now also says why the last fetch failed. A repair of values that keeps failing warns likewise. Both said so only at `debug`.
