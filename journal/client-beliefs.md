# The client: what it believes, and saying when it does not know

> Area: clients. Status: current. Result: Grants and views say when they are in doubt or stale.

## The problem

Applications built on the client found the store right and the client wrong. The faults had three roots.

1. **Work lived inside the caller's future.** A busy `select!` dropped `Grant::ended()` before its first answer, for ever. A 400 ms timeout killed dialling and probing before either could get past a silent node.
2. **Silence was taken for good news.** A view behind a cut, a registration whose key had gone and a watch on a wiped cluster all looked like a quiet day.
3. **Cleaning up had the wrong lifetime.** A revoke gave up after 10 s, so leaders returned a TTL after the store. A cancelled claim was watched for the session's life: 20,483 tasks and 16,383 watches after a 40 s outage.

Twelve tests were written against the old API and all twelve failed on the old client. The options below were reasoned and counted, not benchmarked.

## Anything with a round trip is a task

Storing the futures in the `Watch` or `Grant` would also survive cancellation. But a stored future that nobody polls can sit on the lock that every other call needs, and it makes its owner `!Sync`. So dialling, probing, resuming and following a key are spawned, and the public waits only read state.

Views still advance only when awaited, because `entries()` lends a plain reference. A view that nobody awaits ages and says so, which is true.

## How old is a view?

| Option | Why not |
|---|---|
| Stale when the stream breaks | A silent node takes 13 s to notice, and one that has fallen behind never breaks |
| Periodic progress notices | Every 10 minutes by default, and they give the node's revision, not the cluster's |
| One read for the whole client | Halves the messages at best, since each stream still needs its progress request. It also needs a key that the user may read |
| **A linearizable read, then progress up to it** | Chosen. It needs no clock but the client's, and works on etcd |

It costs up to two small exchanges for each view every 3.3 s. 40,000 instances with one view each make 12,000 reads a second; with twenty each, 240,000, which is too many. That is why the limit is 10 s and can be raised. Views that shared one stream could share one confirmation, and that is the next step if fleets use many. The drill speaks the bare transport, so its figures do not include this.

## Is it the same cluster?

The first plan was to compare the cluster id and check that the revision had not fallen. That misses the reported case. A cluster founded again from the same flags can have the same id, and a small one passes its old revision before the client's next retry. Listing again at every reconnection is always right, but makes each failover a storm of lists. So a watch reads back one fact at its own revision, the last change that it saw, and a view adds its count of keys. That is one read for each watch at each reconnection, whose cost on a large range was not measured. Two histories that agree on all of it pass as one.

## Coming back from doubt

A session that is renewed again does not show that the lock's key survived the gap: an operator or a restore may have removed it, and the watch that would say so is still reconnecting. Reading the key after every renewal would settle it, but reads queue under overload while renewals go first, so load would put every holder in doubt. Instead, renewals over one connection with no doubt between them form a run. Within a run the watch is trusted, and a new run counts only after one read.

## Claims that may turn up late

No condition can stop a delayed "create if absent" ([client.md](client.md)), so something must look for it. Most cancelled claims need nothing: one that was never sent is forgotten, and one in flight is heard out and deleted. For those whose connection broke, a watch for each name would still have left 256. One `LeaseTimeToLive` call lists all of a session's keys, so one poll, at most 4 s apart, covers any number. The price is that a ghost can block a lock for those 4 s.

## A plain key in a queue

Skipping it would have made this client disagree with the Lock call and etcd's recipes about who holds the lock. A warning would be lost in a cron job. So the waiter fails and names the key, and the fenced write that usually causes it is refused.

## A restored registration

A registration takes its key again only if the key is free, or two processes with one id would fight. That was wrong after a restore: the instance found its own key under a lease that nobody renews, called itself replaced, and dropped out when that lease ended. A new session now also takes a key that holds its own value.

## Does the fault test see anything?

It passed at its first run, which proved nothing, so two bugs were planted by hand. With views that never turn stale, both halves failed on a `discover --watch` that missed an instance for over 4 s. With a holder that trusts its lease for twice the TTL, both failed on an overlap. Unchanged, each run shows one overlapping step, by the library holder that was paused, and that holder's next write is fenced.

## Through proxies, with many views

That test has one path for each client, and two views. `tests/compat/run witnesses` adds the shipped proxy files, 16 views and 16 watches for each program, and the outcome of every write. It compares them with the store's whole history, so no rule needs a margin of time. Three bugs were planted in the Go module: writes that are repeated, views that never turn stale, and a grant that is trusted for three TTLs. Without a proxy, it found the last two in two runs of two, and the first in one.
