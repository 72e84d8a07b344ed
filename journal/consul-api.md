# Consul's read API in the resolver

> Area: discovery. Status: current. Result: Traefik, Prometheus and consul-template run unchanged through a killed leader and a power cut, on an index that is made from the store's revision.

## The problem

Programs that call Consul's HTTP API had to be rewritten. The sources of the three that matter most show what they rely on:

| Program | Calls | Relies on |
|---|---|---|
| Prometheus | `agent/self`, `catalog/services`, `health/service` | It drops any answer whose index is the one that it gave |
| consul-template | The last two, and `kv` | The same, and it starts again when the index falls. It repeats a read whose `X-Consul-LastContact` is over 2 s |
| Traefik's catalog | The same two, and with `watch` also `health/state/any` | Nothing more |
| Traefik's KV | `kv` | It reads with `consistent`, and lists `traefik` without a final slash |

So data that changes must always get a new index, and an old answer must never get a higher one.

## The index

The options were judged by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| A counter in each resolver | It means nothing on another, or after a restart |
| A hash, as the resolver's own API has | It falls |
| The revision that the watch has reached | Resolvers differ by up to 3 s of other keys' writes, and the state file by 30 s |
| The last change's revision | The end of a hold changes a list without a revision. Prometheus would keep dead targets for good |
| That revision, with a counter for such changes | Two resolvers count differently |
| **The revision × 65,536, less the held instances in the answer** | Chosen. It needs no state, rises as a hold ends, and jumps at a restore |

A query has news if its data changed after its index's revision, or fewer instances are held than its index says. "Changed" is an upper bound: any touch of the service, the last listing, and for absent data the scope's last deletion. That needs no tombstones, and costs only a needless answer. Comparing contents instead would be wrong: one resolver can show a change that another's batch cancels out.

KV uses the same scale, because Consul lets a client block on `ModifyIndex`. A real Consul's index is then nearly always far lower, so a client that is moved here gets an answer at once. The cost is that after a restore the index is above 2⁵³, which a client that keeps it in a float rounds.

A first draft took a key's own revision for its last change. A restore takes a key back to an earlier revision, so a blocked client would have kept the lost value. The listing's revision is now a floor.

Left as they are:

- Two queries *without* an index can get falling indexes from different resolvers: one may lag, or have listed later. The next change evens that out.
- A permission that is granted or lost for one of several `--service` names has no revision. A client that is blocked on all services learns of it with the next change.
- An instance that one resolver still holds and another has dropped does not come back to a client that moves.

## `consistent`, and an index from the future

Both use the confirmation that every view makes about every 3 s. A query asks for it at once. One read serves all who asked before it, and a 20 ms batch lies between two, so the store gets at most 50 reads a second for each scope. If the confirmed copy is still behind a query's index, the index is another store's, and waiting would never end.

Reads without `consistent` do not ask the store, though Consul's do. Traefik reads its services one after another, so 800 would take 18 s, and it would get no answers in an outage.

## Keys

A scope of keys is followed like one of services, with the same handling of permissions. Keys are not saved, because values may be secrets, and the file is rewritten whole up to once a second. A list of a wider prefix is refused, and not filtered as Consul's ACLs would: a part of the answer would pass for all of it. [A prefix's size has a limit](bugs/discovery/consul-keys-and-headers.md).

## Beside Consul 1.7.3

51 requests went to both, with the same data. Apart from indexes, and fields that are left out (mesh, tagged addresses, check definitions), 35 answers were equal. Seven differed only in the order of tags, or `{}` for `null` metadata. Six were errors in both. `stale` with `consistent` is an error there, and consistent here. Consul ignores case in tags and service names. Tags now do too. Names do not, so that whoever registers `API` cannot take the traffic of `api`.

A further check had nine clients choose one of three resolvers at random for each blocking query, under writes, while resolvers were paused and killed and the leader was killed. In 3,000 answers over two runs no index fell, no content went back, and no `consistent` read missed a write. In a third run, one of 1,553 answers lacked an instance that the one before had. It was for `health/state/any`, no index fell, and every client ended with the right list. The likely cause, from the code and not from a trace: a resolver with two `--service` scopes gives the index of the slower one with the contents of both, so another resolver can have a higher index and less. That is left as it is.

Debian's Prometheus has no `consul_sd_configs`, so CI takes conda-forge's. The test of the three programs first expected an unchanged list through the power cut. But the two leases end one after the other, and one of two is no majority, so the list has one instance until the second ends. That is the hold's rule, and the test now demands that no list is ever empty.

## Times

`scripts/bench-resolver.py TIDEWATER CORE consul`, on an optimised build with assertions. The resolver had one core, which it shared with the store and the Python client, on a busy machine. Each figure is the median of three runs, with the worst in parentheses.

| | 200 instances | 40,000 instances |
|---|---|---|
| A key | 0.26 ms (0.27) | 0.17 ms (0.24) |
| A key, `consistent` | 23 ms (23) | 23 ms (23) |
| A service of 50, 22 kB | 0.41 ms (0.41) | 0.40 ms (0.42) |
| A service of 1,000, 469 kB | | 3.7 ms (4.1) |
| `catalog/services` | 0.23 ms (0.23) | 8.3 ms (9.1) |
| `health/state/any` | 0.49 ms (0.49) | 51 ms (58), 7.6 MB |
| From a write to one blocked query's answer | 27 ms (28) | 25 ms (31) |
| To the last of 4,000 on a service of 50 | 527 ms (666), of which the resolver's CPU 115 | 581 ms (638), CPU 147 |
| To the last of 1,000 on a service of 1,000 | | 1,011 ms (1,094), CPU 359 |
| CPU for another service's change, with 4,000 blocked | 12 ms (16) | 18 ms (20) |
| Peak memory | 141 MiB | 191 MiB |

The queries that one change wakes share one encoded answer, which counts once towards the limit of 64 MiB. Encoding 1,000 of 469 kB would take 3 s by the table's figure, and 470 MB.

Every change wakes every blocked query, at about 4 µs each. Changes are batched, and the listener has its own thread, so 4,000 queries in a storm fill that thread but delay no DNS answer. Waking by name would remove that cost, and was not built.
