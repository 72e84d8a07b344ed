# Journal

Each entry records one design decision or one bug: the problem, the options that were tried, their measurements, and what failed.
An entry describes the code at the time that it was written. The [manual](../README.md#documentation) describes it today.

## Twenty decisions that explain the system

All are current. Where a later entry has refined one, its first lines say so.

| Decision | Result |
|---|---|
| **The goal** | |
| [What existing stores do, and what we do differently](prior-art.md) | Connections, lists and watches are the load of a restart, so that work stays off the leader |
| **Serving a fleet** | |
| [Edges: a mirror of what clients use](edges.md) | A node without a disk keeps only what its clients follow, over one ordered link to a voter |
| [One stream for an instance](attach.md) | `Attach` joins in one round trip, and sends views as differences between states |
| [HTTP/2 framing of our own](http2.md) | Replies go straight into the socket's write, and an idle connection has no buffers |
| **Overload** | |
| [One window for a handshake and its start](one-window.md) | A new client waits in one queue, before its handshake, and nobody is told to come back |
| [One rule for placing clients](placement.md) | Clients move only to nodes with room, and every move comes from one budget |
| [Write credit](write-credit.md) | One credit, returned at apply, replaces six limits on writes |
| [One budget for a client's probes, dials and moves](client-budget.md) | Each step doubles one backoff, so clients leave a dead node quickly and do not feed an overload |
| **Leases** | |
| [Renewals: in the leader's memory, or in the log](renewals.md) | Renewals and the lease clock are in the log, so an election restarts no TTL |
| [Leases that lengthen under strain](lengthened-leases.md) | A node that loses packets answers a renewal with three times the TTL |
| [The client: what it believes, and saying when it does not know](client-beliefs.md) | Grants and views say when they are in doubt or stale |
| **Consensus and recovery** | |
| [Pacing rounds, and driving raft-rs](rounds.md) | An idle node sends at once, and a busy one gathers its rounds |
| [Replacing a leader before the election timeout](quick-failover.md) | A majority that suspects its leader replaces it at once |
| [Who a node is](identity.md) | A Raft id names a log, so a member with a new disk is a new voter |
| [A bare majority never passes the survey by time](bare-majority.md) | After a reboot, a bare majority waits for another voter or for the operator |
| **Storage** | |
| [The log: one frame per sync](log.md) | Each sync writes one checksummed frame, so a torn tail is told from damage |
| [Keys first, values later](cold-start.md) | A node serves from an index of its keys, and loads the values afterwards |
| [History: key-indexed segments, not an LSM](history.md) | History is immutable segments indexed by key, so compaction is an unlink |
| **Moving in, and testing** | |
| [Moving in from a running etcd](live-move-from-etcd.md) | A client command copies etcd's changes into a read-only cluster, and etcd's own alarm freezes it for the cut-over |
| [The simulator](simulator.md) | The simulator drives the shipping state machines by hand, on one thread |

## Every entry

| Area | Decisions and measurements | Bugs |
|---|---|---|
| Goals and full-size measurements | [performance](index/performance.md) | |
| Consensus and failover | [consensus](index/consensus.md) | [bugs/consensus](bugs/consensus/README.md) |
| Replicas and sites | [replicas](index/replicas.md) | [bugs/replicas](bugs/replicas/README.md) |
| Leases and locks | [leases](index/leases.md) | [bugs/leases](bugs/leases/README.md) |
| Storage and starting | [storage](index/storage.md) | [bugs/storage](bugs/storage/README.md) |
| History and watches | [watches](index/watches.md) | [bugs/watches](bugs/watches/README.md) |
| Identity, old disks and repair | [recovery](index/recovery.md) | [bugs/recovery](bugs/recovery/README.md) |
| Backup, restore, import and takeover | [backup](index/backup.md) | [bugs/backup](bugs/backup/README.md) |
| Overload and memory | [overload](index/overload.md) | [bugs/overload](bugs/overload/README.md) |
| Serving clients | [serving](index/serving.md) | [bugs/serving](bugs/serving/README.md) |
| Security | [security](index/security.md) | [bugs/security](bugs/security/README.md) |
| Client libraries | [clients](index/clients.md) | [bugs/clients](bugs/clients/README.md) |
| Service discovery | [discovery](index/discovery.md) | [bugs/discovery](bugs/discovery/README.md) |
| Commands, deployment and releases | [operations](index/operations.md) | [bugs/operations](bugs/operations/README.md) |
| Testing | [testing](index/testing.md) | [bugs/testing](bugs/testing/README.md) |

[patches/](patches) keeps the code of designs that lost, and of experiments. Entries name releases by commit: `76b6cf1` is 0.1.0,
`76c9deb` is 0.2.0, `d0e4c37` is 0.3.0, `bc9ab468` is 0.4.0 and `25792395` is 0.5.0.

## Add an entry

Write a decision as `journal/NAME.md`, and a bug as `journal/bugs/AREA/NAME.md`. Begin it like this, and run `scripts/index-journal.py`:

```markdown
# The title

> Area: overload. Status: current. Result: What was decided or found, in one line.
```

| Status | Meaning |
|---|---|
| `current` | No later entry has replaced it |
| `superseded` | A later design or measurement has. Name that in the result |
| `rejected` | The design lost. Its code goes in `patches/` |

The script writes one index for each area. If two changes conflict in an index, run it again.
