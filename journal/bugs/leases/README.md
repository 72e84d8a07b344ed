# Leases and locks: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A JSON Lock call whose client had hung up took the lock](abandoned-json-lock.md) | While a lasting call is open and hyper is not reading, the socket itself looks for a hang-up (`Socket::report_hang_ups`) | current |
| [A dead waiter blocked its name for good](abandoned-waiters.md) | The leader withdraws a key that has headed its queue unclaimed for 4 s | current |
| [A resumed node applied an abandoned write (late-1)](abandoned-write-applied.md) | Batches expire by a clock that counts pauses, and the leader drops late ones | current |
| [A dead waiter blocked a shared name](dead-waiter-on-a-shared-name.md) | If a shared claim heads the line, the leader withdraws such a key once its node has been silent for the grace, unless a live Lock call waits ahead of it | current |
| [Deferred grace cost live holders their leases](deferred-grace.md) | Deferred grace was removed | current |
| [The drill's leadership lag hid a needless lengthening](drill-hid-lengthening.md) | Leadership lag counts from the end of the granted TTL | current |
| [Holders that connect only to renew got no grace](holders-without-a-connection.md) | A grant or a renewal counts as a client for its TTL | current |
| [A silent node without clients gave no grace](idle-node-gave-no-grace.md) | Any node that falls silent stops the clock for a second | current |
| [A worker that did not ask left its share without an owner](idle-worker-kept-its-share.md) | A node notes which workers leave partitions free | current |
| [Jobs ran beside their successors, because they were found by listing `/proc`](jobs-were-found-by-listing-proc.md) | A supervisor follows `/proc/PID/task/*/children` down from itself, and kills as it goes | current |
| [etcd's Go `Campaign` told a lapsed candidate that it had won (X10)](lapsed-candidate.md) | The read by which a lapsed candidate would win fails | current |
| [A lapsed candidate still won with an empty or a very long value](lapsed-candidates-that-still-won.md) | A revision that is too long to read counts as a candidate's, unless the prefix is plainly no queue | current |
| [A lock or a lease was granted after the lease had ended](late-grants.md) | A node confirms that it is current before it grants | current |
| [A replica that had moved still counted at its former source](late-load-reports.md) | A replica stops counting at its former source once it has moved | current |
| [A holder that renews late lost its lease to a short lag](late-renewer-behind-a-short-lag.md) | Any lag of 0.5 s holds the clock while a lease is about to end whose holder is not known to be punctual | current |
| [An Unlock that landed late ended the next tenure](late-unlock.md) | Each tenure has a key of its own | current |
| [An ended lease came back](lease-came-back.md) | From format 3 on, such a grant carries what its node knew when it took the call: that the id had a lease, or how many chosen ids had been granted | current |
| [A live worker is passed over at once (open)](live-worker-passed-over.md) | Open: no fix was tried | current |
| [A lock was granted while its name's partitions had owners](lock-beside-partitions.md) | While a lock, a reader or a permit waits for the whole name, no partition is dealt | current |
| [What is left of the bugs in locks](lock-remainders.md) | A waiter on a silent node loses its place, since the alternative blocks the name | current |
| [The guard against a waiter from a lost history had two holes (core-61, core-64)](lost-waiter-guard.md) | A range is also a queue if its oldest key since the jump has a lease | current |
| [Observe skipped a leader](observer-skipped-a-leader.md) | The observer compares the key too | current |
| [One client machine with a bad link tripled everybody's leases](one-lossy-host-lengthened-all.md) | Lost packets count as strain only if they are those of several hosts, or no other host renews on the shard | current |
| [Waiters of other recipes won after their keys had gone](other-recipes-waiters-won.md) | The guard covers the reads of `RWMutex` and of npm's client too | current |
| [An overtaken load report delayed an expiry](overtaken-load-report.md) | A report is dropped if a newer one from the same process is at hand | current |
| [Partitions were recalled in a full store, and not given back under a limit](partitions-in-a-full-store.md) | An owner keeps its surplus while nobody could take it | current |
| [A refused worker was never passed over, or came back at once](refused-worker-was-not-passed-over.md) | A node keeps its timers for lagging workers across calls | current |
| [Sessions of 8 s were lost when every sync began to take 1.5 s](renewal-waited-for-four-syncs.md) | A round whose slack has run out is repeated at once if this node's own sync has taken a second | current |
| [One Lock or Campaign call undid another with the same lease](repeated-lock-calls.md) | A call replaces only the value that it has seen | current |
| [A pause or a cut lengthened a node's leases by up to 5 s (partly open, with a proof)](slack-after-an-outage.md) | A round of renewals that is still out looks every 100 ms for a pause of its process, or for the lack of a leader | current |
| [One command that was slow to die made `assign` kill all the others](slow-command-killed-the-others.md) | The worker asks the kernel whether the supervisor has died or is stopped | current |
| [Two waiters that read nothing cost those behind them their places](two-slow-waiters-passed-for-a-dead-node.md) | Each node lists which of its processes is running | current |
| [Very many waiting read locks ended a client's other grants](waiters-crowded-out-renewals.md) | In all four, at most 64 of a client's waiters keep a call open | current |
| [A stop or a removal left waiters' keys in line, and a late withdrawal gave two holders](withdrawals-at-a-stop.md) | A stopping node withdraws its waiters' keys, or saves them for its next start | current |
