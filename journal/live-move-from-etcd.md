# Moving in from a running etcd

> Area: backup. Status: current. Result: A client command copies etcd's changes into a read-only cluster, and etcd's own CORRUPT alarm freezes it for the cut-over.

## The problem

The move by snapshot paused writes for 10 s at 105 MiB, and lost 40 sessions of 40. A prototype kept a snapshot file current
from a watch. But importing and starting alone took 5.5 to 7.4 s at that size, so the follower must be a cluster that already runs.

## Where the follower runs

| Option | Outcome |
|---|---|
| In the leader, as `serve --follow-etcd` | Not built. A node would need etcd's credentials and a client, and the follower would have to move with the leadership |
| A client that repeats etcd's writes as transactions | Not built. It needs writes to be allowed, and a transaction is limited to 128 operations. It cannot put a key on a lease that has ended |
| **A client, and one new kind of log command** | The state checks each step at its place in the log. So the command keeps nothing, may be killed, and may run twice. `cut-over` runs a copy of its own |

The snapshot goes in by `import`, which already makes exact history at the disk's speed. Through the log it would be
written twice, and the cluster would need a stage in which its history is incomplete. With `--follow` the import skips no
revision. That is safe because only a cut-over opens the cluster, and it has seen etcd frozen at the same revision.

A change must follow from its key's last: the next version, and the same creation revision. Revisions must have no gap.
So the follower needs no progress notices, and a lost event shows at that key's next change, in the count of keys at the
seal, or in the comparison of all keys.

## Freezing etcd

The trial that asked for this concluded that etcd has no freeze.

| Option | Outcome |
|---|---|
| The `NOSPACE` alarm | Deletions, revocations and expiry go on |
| Withdraw write permissions | Root keeps them, renewals need them, and expiry goes on |
| Close etcd's port | Cannot be checked from outside. Leases expire meanwhile, and a move that is interrupted there loses every session |
| Add members until it has no quorum | Not tried. It could not be undone without that quorum |
| **The `CORRUPT` alarm** | etcd's `applierV3Corrupt` refuses puts, deletions, transactions, compaction, grants and revocations. Expiry is a revocation. Reads, watches and renewals do not pass through it. It is replicated and saved, and any id may raise it |

The cost is in what clients are told. A write gets `DataLoss`, which etcd's Go client does not repeat, and `/readyz` fails. The
alarm does not stop changes to users, so the seal compares the auth revision, and the guide asks for none after that.

## Who may renew

A frozen etcd still answers renewals. If Tidewater then ended that lease, the lock would have two holders. So the cluster opens
only after etcd has stopped. Only the operator can stop it, hence `--switch`. The command then checks each member's URL
with a call that only etcd answers with `Unimplemented`. [An open port that gives no answer](bugs/backup/cut-over-races.md) counts as etcd too.

The same holds the other way. A following cluster that answered a renewal would promise a lease that etcd may end. "The lease
is gone" would end the session of a client that merely lists both stores. So it refuses. But clients arrive during the
switch, before the cluster opens. Hence the *sealed* stage, in which both sides renew and neither ends a lease.
`abandon` leaves that stage first, and waits for the longest TTL that Tidewater renewed, before etcd may end leases again.

## What makes no revision

| | How it is copied |
|---|---|
| Leases | The list is polled each second, and each new TTL is read once. An event on an unknown lease makes one with the shortest TTL, which is read again at each poll. A lease is removed only once its keys have gone |
| Users and roles | The API has no password hashes. A new auth revision has the follower download a snapshot. etcd 3.4 does not give that revision, so it cannot be followed |
| Compaction | By bisecting with reads. A watch would name the point, but replays all history if there is none |
| A deletion of more keys than a request holds | It is sent as ranges, or as a lease. The follower finds them by counting the cluster's keys. Staging it over several entries would have needed more state |

## Tidewater's own watches

[An earlier attempt](bugs/backup/watches-end-at-an-import.md) guessed that an import was of the watched etcd. Here the import is
told etcd's cluster id, and becomes a later generation of it, as after a takeover. The Rust and Go libraries needed no
change. A position file is accepted if it names the first cluster of the line.

That holds after a takeover or a restore too. It is safe for the reason that a running watch is: the cluster answers "compacted"
for every revision that it did not keep. Real runs showed that for a lost revision, and a resumed watch for a kept one.

The cluster cannot have etcd's own id, which is how members that were given different files refuse each other. Python ended its
session at any reply from another cluster. It now renews first, and keeps the lease if that cluster does, as the other libraries do.

## Comparing the contents

The first comparison read both sides with the library's scan, at one revision. **At 2 GB it cost 3,660 sessions of 10,000, on etcd.**
For each page etcd counts all that is left of the range, which took half a second, and its writes wait meanwhile.

| Change, each on top of the last | Time | Sessions lost |
|---|---|---|
| Pages of 32 MiB, with a range that has no end | 119 s | 3,660 |
| Pages of 2 MiB, whose end the cluster names, each at the cluster's revision of the moment | 98 s | 756 |
| After each page, rest for as long as etcd took | 170 s, with the other checks | 0 |

Each is one run, with every process on three busy cores, so the last row shows no margin. etcd's `HashKV` was not tried. It covers
history in etcd's own encoding, and would name no key. The seal still has etcd count its keys once, which is about half a second of the pause
at two million. Nothing else would show a deletion that a watch lost after the comparison.

## Figures

`go -C tests/go test ./move -v -run LargeMove -keys 2000000 -members 1` measures the pause. It used etcd 3.7.5, mutual TLS, users, values
of 1 KiB, and 10,000 sessions of 8 s on 500 stock clients. The switch was SIGKILL and a change of the balancer's target. Both
stores, the balancer and the clients shared three cores of a heavily overloaded machine, with data in memory. Each row is one run.

| Keys | Members on each side | From the fence to the opening | Longest gap between a client's writes | Sessions lost |
|---|---|---|---|---|
| 20,000 | 3 | 0.21 s | 0.65 s | 0 |
| 2,000,000 | 1 | 1.30 s | 1.56 s | 0 |

In the larger run the snapshot took 28 s, and the import and start 14 s. **Before the fence, one gap was 2.5 s,** during the
checks. Whether they or the machine caused it is not known. Two runs with three members at that size ended before their cut-over,
with the first comparison in one and perhaps lost sessions in the other. That size needs more cores.
On 32 quiet cores, once, 2,000,000 keys with three members on each side took 0.98 s from the fence to the opening. The longest gap was 1.0 s, or 0.84 s before the fence, and no session was lost.

`tests/kubernetes/run move 50 1000 2` moved Kubernetes 1.34 while it started pods, with its API servers running. No store took writes for
0.32 s. Two writes to the API failed, and the slowest took 2.4 s. No acknowledged write, pod or event of a watch was lost.

**A stock client with a password can lose its watches in etcd's own failover.** It logs in again for each new stream, and takes "leader changed"
as final. That failed the fleet's test in three runs of five, before the cut-over. Those clients now avoid the member of etcd's that is killed.

**One run lost its sessions after the way back, to a stall of etcd.** The sessions had already outlived their TTL on etcd. Its log then has
logins that took 23.6 s, and each lease's expiry proposed more than once at the end of that time. The data was on an overloaded disk.
The gate keeps it in memory.

The tests in `tests/go/move` also pass against etcd 3.5.37.
