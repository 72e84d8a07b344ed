# Takeover

> Area: backup. Status: current. Result: One command makes a new cluster from the survivors, with their history.

**Problem.** Following the guide for a lost majority took ten commands on three machines, and dropped all history. A successor made of replicas was never found by the old site ([sites-1](bugs/backup/lost-site-returns.md)).

Only the chosen options below were built. The others were weighed on paper.

## Who founds

| Option | Outcome |
|---|---|
| Automate `backup --from-data-dir` and `restore` | Every value is read, sent and written before anyone serves, and a backup has no history |
| Every survivor fetches the best log's tail, and converts its own folder | All vote at once. But it needs a second path for a survivor that is too far behind, and equal results everywhere |
| **The best survivor converts in place, and the others join empty** | Chosen. Only the index is written, and joining is the ordinary path. The price is one voter until a snapshot has been copied |

The floor is two loads of the index and one write of it, so the time follows the number of keys.

## Who may run it

A request through the data folder, as `vouch` makes, reaches one machine. That node would then ask the others over the peer port, so a peer's credentials would be enough anyway. The command therefore calls the peer port itself.

## Two operators, and interruptions

The command keeps no state. A survivor durably holds one pledge, and pledges are taken in the order of member ids, so the first survivor picks between two plans and the loser adopts the winner's. Ballots would let a run replace a plan unasked, but nobody can know whether a silent founder has founded. That takes the operator's word, `--abandon`.

A pledged node leaves consensus by running its program again. Its threads hold the folder locks, and some wait on dead peers, so a restart inside the process could hang.

## The log's tail

The first design applied the whole log and then jumped, as salvage and import do. That reuses revisions. A deposed leader's tail may make revisions 100 to 110, while the lost majority gave those to other writes. A watcher that saw the real 105 would resume without a word.

Dropping the tail loses writes that were acknowledged just before the end. Applying it after the jump changes the outcome of transactions that compare revisions. So it is applied at its own revisions, and its changes are then moved past the jump. In 57 of 600 simulated runs, committed writes were saved in this way.

A state remembers the skipped revisions of one jump. So a second takeover compacts through the first one's.

## The old site

A restore does not call the old members, since it may be a rehearsal. A takeover is the operator's statement that they are gone, so its survivors do, and stop even a cluster that serves.

A site that returns is not held up for that call. With only replicas as survivors it can serve until the call arrives. Closing that needs members to remember their replicas' URLs.

## The hold

The survivors usually lag by milliseconds, so their longest known TTL would nearly always do. But the link may have failed long before the site did, and a longer lease may have been granted since. The default stays at 60 s or more, and the first leader comes no sooner than after a restore.

## Figures

One voter and two replicas on loopback, four cores of a busy machine, a release build without link-time optimization, a warm page cache. 2,000,000 keys of 1 KiB, with the last 200,000 puts in history. The voter was killed 3 s before the command, while a leader held a lease of 10 s. Afterwards every value was checked on both nodes, and 90,000 old events were read.

| Seconds from the command's start | `--hold-grants 10s` | Default |
|---|---|---|
| The founder acknowledges a put | 1.54 | 1.56 |
| The other survivor does, and votes | 8.47 | 8.46 |
| The old leader's lock is granted again | 21.6 | 71.7 |

**Tests.** `tests/go/faults/takeover_test.go`, the runbook's test, and the simulator's scenario `takeover`.

## What a test on real processes found

| Case | Cause | Outcome |
|---|---|---|
| A replica that the voters had barred took over from a healthy cluster, and both accepted writes | A rejected handshake counted as a member that is gone | The command refuses |
| A running `d0e4c37` member with the best log was left out, and a write was lost | Only members that answer the takeover's own call counted as unlisted | The command refuses |
| `--ignore-successor` on a founder that had committed founded anyway | The flag was read only while the node was pledged | The node refuses to start |
| Without the flag, that founder stopped the majority that had returned | It founded at any later start | After a restart it first asks the old members, and cancels for good if they can lead |
| A rehearsal on copies stopped production | The old members believed any call | See below |
| A majority of `d0e4c37` served beside its successor | It does not know the call | Before format 4 the command needs the operator's word that they are stopped |
| A survivor whose binary had been replaced did not restart | Its path was read after the replacement | The path is read at the start |

The first fix was checked by hand. The others have tests.

## Telling a rehearsal from a takeover

[Later rules](bugs/backup/takeover-stops-the-wrong-cluster.md) replaced the copied replica's note and the interrupted founder's check.

A real founder leaves the old cluster for good, so an old member now asks the founder's address before it stops. The member id alone would not do: a cut-off site may
refill that seat from an empty disk, and must still stop. So the answer must come from an incarnation that the founder knew.

I expected that to cover copies made with `cp`. But such a copy of a member never starts in isolation, and members do not know their replicas' addresses. So a copied replica
notes that it is one until it first has a leader, and a takeover that it founds calls nobody. A block-level clone of a replica shows neither sign.

An interrupted founder could instead have been refused by the old members. It would then have served as a second cluster at an address that clients use, so it stops itself.
