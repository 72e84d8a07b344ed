# A lost site came back as a second cluster (sites-1)

> Area: backup. Status: current. Result: A cluster's line and epoch say which is the successor.

**Found by** following the guide for a lost majority with three voters in one site and two in another, and then starting the three again. They elected a leader. With the same five endpoints, about half of 20 tries got a lock that was held, and half of the acknowledged puts went to the old cluster.

**Cause.** Nothing recorded that one cluster had replaced another. The guide said to stop every old node, which nobody can do in a dark site.

A backup that was restored on a cluster's sole founder had the same cause, seen from the other side: it served the past beside the other members.

## The record

| Option | Why not, or why |
|---|---|
| The predecessor's id | It misses the successor's successor, and two restores of one backup |
| A list of ancestors | It needs a bound, and still misses two restores of one backup |
| **The first cluster of the line, and the restore's epoch** | 16 bytes order every pair, in the same order as their tokens |

It is part of the membership, so it reaches joining nodes, checkpoints and `backup --from-data-dir` with no more code. Only a restored cluster writes backups of version 3, so an upgraded cluster's backups still open in `d0e4c37`.

## Who yields

A rehearsal on a member's machine leaves exactly the record that a real recovery does. So the record cannot say which cluster is wanted, and the rule is that the one that runs goes on.

These were thought through, and not built:

| Option | Fault |
|---|---|
| Any old node that meets a successor stops | One mistaken restore stops production |
| A starting node stops, and saves nothing | The old site serves as soon as it restarts while the link or the successor is down |
| A serving node only warns | The mistake stays armed, and stops production at its next power cut |
| The successor dials the old members | A rehearsal anywhere on the network would reach production |
| Stop if the cluster was down at the restore's epoch | It needs wall clocks, and a durable record of outages. It would help where the link comes up late, and may be worth building |

So each verdict is saved: "superseded", "outlived", and, in a restored folder, "its cluster was alive". Without the last, the mistaken node wins by booting first after a power cut.

## No slower start

Asking every member before the start would have added a timeout for each dark machine to every power cut. Instead, the node's ordinary dials find a node of another lineage, while the survey waits its three heartbeats for stragglers. Only then does the driver drop consensus messages, until the stranger has described itself. Dropping is safe, since a network may do it.

The price: a successor is sure to be noticed in time only if its handshake ends within those three heartbeats.

## Clients

A client that checks each node as it connects is blind behind a proxy that balances calls. So the client repeats the newest generation that it has seen, and the node refuses. That is some 20 lines in each language, and needs no parsing. A cluster that was never restored sends no header. A restored one's is one byte after a connection's first reply.

The first client tests waited in vain for "superseded" in the error. With two endpoints, the error names the last failure, which is usually the refused connection to the successor. The log has both.

## What a test of this fix found

All five showed on real processes.

| Trigger | What happened | Fix |
|---|---|---|
| The successor was still asking its peers, as on a moved folder. One or two voters always do so | It hung up on dials, so the old site elected a leader and ignored it for good | It now refuses a member of another lineage by name, as a running node does |
| The old site's checkpoints took 12 s to load | The hold on elections ran out before anyone had asked the stranger | The 10 s count from the first question |
| A rehearsal ran at one URL of an empty node's flags | A replica joined it, and served the past linearizably. A wiped member exited as "not a member" | A member prefers a cluster that lists it. If two would take the node, it waits |
| An old replica was left running | It answered serializable reads without end | It polls the members' URLs once it has been leaderless for 10 s |
| A replica lost every source at once | It went on describing its cluster as led, which spoilt a restored folder | A replica says so only while it serves |

Letting an empty replica follow most of its sources would avoid the wait. But after a real split most of them are the old site's.

## Left

- A replica that loses every source at once answers nothing, but does not exit, and `etcd_server_has_leader` stays 1.
- A site that can elect a leader alone, and starts while it cannot reach the successor, serves. It goes on when the link returns, with an error in its log.
- A successor that took over no member's address is not found.
- A client forgets at its restart, and stock clients know nothing of this.
- Old nodes of `d0e4c37` neither stop nor refuse.

**Tests.** `tests/go/faults/successor_test.go`, a `successor` test for each client, and the simulator's scenarios `lost-site` and `rehearsal`.
