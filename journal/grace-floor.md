# The floor of leadership lag after a fault

> Area: leases. Status: superseded. Result: Explains why leaderships pass on 1.5 to 3.6 s late after a fault.

## The problem

After a fault at the peak of a blip, leaderships pass on 1.5 to 3.6 s late, and the targets are 0.7 to 2 s. Beside a stuttering leader an abandoned lease of 8 s lasts 13 s,
and the target is 11. [Deferred grace](deferred-grace.md) met most of these, but [cost live holders their leases](bugs/leases/deferred-grace.md). Is there a design that does not?

None was found then. [A later one](grace-for-the-living.md) goes by each holder's habit.

## The floor

Take an abandoned lease, and a fault. Now suppose that its holder is alive, sends its renewal within the TTL, and sends it to the node that has just failed. Until that holder reaches
another node, the survivors receive exactly the same messages in both cases. So they must end both leases at the same moment. **Each second by which a dead lease ends sooner is taken from a live holder's time to move.**

P7 does not need that time: a lease lasts its TTL without any grace. But 0.3.0 gives it and documents it, and a holder that renews late, as etcd's C++ client does, depends on it.
So there are two floors. The first keeps only P7. The second also keeps every session that 0.3.0 keeps.

| Fault | Slack and tick | Election | Floor for P7 alone | Grace | Floor that loses no session | Measured lag | Target |
|---|---|---|---|---|---|---|---|
| The leader is killed | 0.2 s | 0.04 s | 0.24 s | 1.26 s | 1.5 s | 1.5 s | 0.7 s |
| The leader is silent | 0.2 s | 0.35 s | 0.55 s | 1.65 s | 2.2 s | 2.2 s; 2.6 s with the dial options | 1 s; 2 s |
| One follower is silent | 0.2 s | None | 0.2 s | 1 s | 1.2 s | 1.6 s with the dial options | 2 s, met |
| Two followers are silent | 0.2 s | None | 0.2 s | 3 s | 3.2 s | 3.2 s; 3.6 s with the dial options | 1 s; 2 s |

The measured lags are [the earlier runs](figures-of-format-4.md) with 10,000 real clients. The servers are at the second floor in every row.
The dial options add 0.4 s, which is how long they take to leave a silent node. That this is the cause was inferred, not traced, and removing it would meet no further target.

The drill's `failover-pause` is the second row. In its `bad-link` the old leader goes on lagging with its clients, and [the clock loses 4.7 s](bugs/leases/deferred-grace.md#what-it-costs). That is the case below.

### A stuttering leader

It is replaced in time, but goes on as a follower. Any of its pauses may be its death, and holders that know no other node stay on it, so each pause earns grace. That spends the budget of 3 s, and then
its refill of a quarter. A lease of 8 s that meets the whole budget lasts 8.2 + 3 + 2 = 13.2 s, and a later one 10.2 s. On five real nodes it lasted:

| The lease is granted | Life |
|---|---|
| 3 s after the first pause, on a cluster that has only just started | 12.3, 13.0 and 13.1 s |
| 3 s after it, on one that has run for 12 to 22 s | 10.6 to 11.8 s, in six runs |
| During the first pause, counted from the request. The election and a longer slack add to it | 14.2 to 15.7 s, in the same six |

## The options

| Option | Verdict |
|---|---|
| Deny grace to a lease whose holder's connection closed before the fault | Not built. See below |
| The same, but only once its usual renewal is overdue too | Not built. That also describes a live holder that is backing off after a reset, which has the least time left. A first renewal has no usual time |
| Give grace only to leases last renewed through the failed node | Not built. Any holder may dial that node next. And with 50 candidates on five nodes, all but one service in 70,000 has a dead one there |
| End the grace once every lease has been renewed elsewhere | Not built. Dead leases never are, so it ends early only when nobody waits |
| A grace short enough for the targets | Built and rejected. See below |
| A lagging node holds the clock only if it has clients | Built and rejected. See below |
| Revoke the lease | This is the only sure evidence, and it works today. But a holder that has lost power cannot send it |

Both experiments are in [patches/less-grace.patch](patches/less-grace.patch), which applies to the commit "Give grace to holders that connect only to renew".

### A closed connection is no evidence

A lease does not belong to a connection. A script that renews with `curl` closes one after each call. A proxy that restarts resets all of its clients' at once, exactly as the benchmark's blip does.
A process may take a lease, hand it to another and exit. In each case the nodes see what a death shows them, and the holder is alive. All the holders in the next table had closed their connections
7 s before the fault, and the slower ones kept their leases only through the grace. So the rule fails by example, and there was nothing to simulate.

It would also gain little outside the benchmark, since a machine that loses power closes nothing. The question did find [a bug of the opposite kind](bugs/leases/holders-without-a-connection.md),
whose test now requires grace for such holders.

### A shorter grace

The patch stops the clock for 0.4 s, or 0.75 s for several nodes, and adds nothing for an early election. Holders renewed a lease of 8 s after 7 s, at a node that had just failed.
They gave each failed node 1, 1.5, 2 or 3 s before they tried the next. These are single runs on five real nodes.

| Fault | An abandoned lease lasts: now; patched | Longest wait that kept its lease: now; patched |
|---|---|---|
| The leader is killed | 9.5 s; 8.6 s | 2 s; 1.5 s |
| The leader is silent | 10.2 s; 9.0 s | 3 s; 1.5 s |
| One follower is silent | 9.3 s; 8.6 s | 2 s; 1.5 s |
| Two followers are silent | 11.2 s; 9.0 s | 2 s; none |

So leases end about as soon as the targets ask, and a live holder loses in every row. It did not help beside a stuttering leader, whose pauses spend the budget anyway.

### No hold for a node without clients

The stuttering leader of the benchmark has no clients, yet its lag holds the clock. With that hold removed, the two later rows of its table fell to 8.3 s and 10.7 to 11.0 s, which would meet the target.

But one open connection brought back 10.7 s and 14.4 s, so no cluster with a fleet would gain. And of nine holders that first came to that node 0.3 s before their TTL ended, one lost its lease, where none does now.

## Runs that showed nothing

Eight blips of 300 real clients, with and without the shorter grace, shared two cores at a load average of 200. All failed their checks, with ready p99 from 0.9 to 38 s, and three lost sessions,
two of them without the patch. They say nothing about lag, and the full-sized runs were not repeated.

At that load two stuttering runs, one with each experiment and an open connection, took 2 s longer than any other: 12.5 s and 17.4 s. A later election would explain it, but their logs were not kept.
