# Resuming a compacted view

> Area: clients. Status: current. Result: One transaction reads the changed entries and the bare keys of the rest.

**Problem.** A view whose position had been compacted listed its whole range again. When a slow network healed, such lists were half of all bytes, just when links were fullest.

| Option | Cost for a service of 50, whose list is 13.5 KB | Verdict |
|---|---|---|
| Keep more history | None while it lasts | It only moves the limit |
| Read the entries after the view's revision. Trust the merged view if it has the range's count, and otherwise read the keys | 0.8 KB for three new keys. 2.9 KB and a round trip more after any deletion | Wrong after a restore of etcd |
| Read those entries and the bare keys of all others, in one transaction | At most the sum of those two, in one round trip | Chosen |

**The wrong guess** was that the count proves the view exact, given the same cluster id. That holds only within one history. etcd derives its id from its flags, so it survives a restore, and the recommended restore raises the revision and marks it compacted precisely so that watchers list again. A value that was rolled back has an older revision, so the first read misses it, and the count agrees. The view would keep the lost value for good. With the keys' revisions it finds the difference, and lists everything.

A service nearly always has a deletion, so the count would seldom have saved the second read there. A large, quiet range of tiny values gains least, since its keys are most of its list.

**Two traps.**

- A watch on another cluster can be confirmed before it is cancelled as compacted. The id to compare with is that of the cluster which the copy was *listed* from, not the last one that a watch saw.
- The copy need not be current, since each kept key is checked. The Rust client divides the range at the copy's newest revision, so the resolver can hand over a copy that lags behind its watches.

**Measured** by the scenario `compacted view fetches what changed`, with 1,200 values of 2,000 B: the Rust client fetched 35 KB for a list of 2.4 MB, from Tidewater and from etcd. `value that etcd has rolled back` and `compacted cluster with the same keys` cover other histories.

**Left.** A rebuilt etcd with the same id, and the same keys at the same revisions, passes for the old one. Before, a compaction happened to reveal it.
