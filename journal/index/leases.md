# Leases and locks: decisions

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [A waiter claims its key before its grant (K24, locks-1)](../claims.md) | A waiter commits a claim before it answers, so the log orders grants and withdrawals | current |
| [Grace only for the leases that need it](../deferred-grace.md) | Built, and removed because it cost live holders their leases | rejected |
| [The end of a large lease, and what else expiry could save](../expiry.md) | A large lease's keys are removed on all cores, and its events made in the background | current |
| [The floor of leadership lag after a fault](../grace-floor.md) | Explains why leaderships pass on 1.5 to 3.6 s late after a fault | superseded |
| [No grace for holders that had lapsed](../grace-for-the-living.md) | After a fault, leaderships pass on 0.2 to 0.5 s late with the Go module, and no holder that keeps its habit loses any grace | current |
| [A lock changes hands in one commit](../hails.md) | The releasing node hails the next waiter, whose claim shares the release's entry: 1.1 to 1.2 entries for a hand-over, from 2.7 | current |
| [One idle lease](../idle-lease.md) | An idle leader logs the lease clock once a second, not every 50 ms | current |
| [A lock's job](../jobs.md) | A lock covers every process that its command starts | current |
| [One record of which call owns a lock's key (core-1, check-2, K24, core-11)](../key-owners.md) | The state records which call put each lock key | current |
| [Which lags hold the lease clock](../lags-that-hold-the-clock.md) | A lag holds the clock only from a quarter of the shortest TTL, and a change of source holds it not at all | current |
| [Leases that seemed to expire past the bound had the most slack](../late-expiries-were-slack.md) | Six leases that seemed late had asked for the most slack | current |
| [The lease clock under load](../lease-clock-under-load.md) | The lease clock slows while nodes lag, so that load alone ends no session | current |
| [Leases that lengthen under strain](../lengthened-leases.md) | With every link weak, Tidewater's clients keep their sessions, and etcd's loses 2 to 6 in a hundred | current |
| [The round of renewals, written once](../renewal-round.md) | `flow::renewals` has the round without I/O, and a renewal needs no channel or future of its own | current |
| [Renewals: in the leader's memory, or in the log](../renewals.md) | Renewals and the lease clock are in the log, so an election restarts no TTL | current |
| [Ending the collapse at 400,000 (K26)](../repeated-renewals.md) | A repeated renewal is looked up, and not logged again | current |
| [Semaphores, read-write locks and partitions](../sharing.md) | The server decides who holds, and each grant is one leased key | current |
| [Taking a candidate out of the line](../withdrawals.md) | A Lock or Campaign call that ends takes its key out of the queue | current |
