# Testing: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Deferred clients were not counted as waiting](deferred-clients-were-not-counted.md) | `tidewater_connections_waiting` now includes those that a slow node defers, which ends a race in five tests of a full link | current |
| [The differential test failed on new seeds, and its seeds did not repeat](differential-mismatches.md) | No answer was wrong. Two differences from etcd were intended, and an edge chose another of two errors | current |
| [The drill deleted other people's keys](drill-deleted-keys.md) | The drill deletes only its own keys | current |
| [The drill's Go-like client raised false alarms in partitions](drill-false-alarm.md) | The Go-like client now reopens its renewal stream and each watch stream separately | current |
| [The drill's client kept a cluster overloaded](drill-fed-the-overload.md) | Three faults in the drill's client turned one move into an endless series | current |
| [The drill counted a put that it never sent as unacknowledged](drill-lost-its-last-put.md) | a put that falls due as the run ends is dropped | current |
| [The drill passed a store whose views could not be read](drill-passed-an-unreadable-view.md) | An update that cannot be applied fails the check of views | current |
| [The drill passed without its fault, and failed for its own hunger](drill-verdicts.md) | The drill looks for the fault, and has a third verdict that excuses only lateness | current |
| [Bugs found by the black-box fault test](early-fault-test.md) | A table of early bugs, with their tests | current |
| [What an independent review found](early-review.md) | Early bugs in the server, watches, the state, locks and restores | current |
| [The test of slowed writers let its first reader go stale](first-reader-went-stale.md) | It creates both readers' watches in turn | current |
| [The test of admission on a full link had two bounds that chance could cross](full-link-bounds.md) | It judges the order only of clients that came after the first burst, and its line is 240 | current |
| [Two tests of a lagging watcher failed on a busy machine](lagging-watcher-tests.md) | The tests write first, and then start and pause the watcher | current |
| [A fault test found no leader in a cluster that had one](leader-that-greets-late.md) | The search for the leader now waits for a late greeting, and reports what each node said | current |
| [A node of `dev`, the drill or a test could find its port taken](port-taken.md) | Ports come from outside the kernel's own range | current |
| [The tests' proxy could not keep up with a dozen nodes that dialled together](proxy-searched-for-each-connection.md) | One search for a socket's owner serves all the connections that wait | current |
| [The simulator demanded an answer to a write that had been refused (seeds-3)](refused-probe.md) | No write was slow. The scenario of gray failures now has queues of the real size, and the same bounds | current |
| [The simulator held a reprieved lease to the bound for a calm cluster](reprieve-passed-for-slow-nodes.md) | The check ends any reprieve first, and keeps its bound | current |
| [The test of a storm failed by chance (K44)](storm-test-clock.md) | The workload is the same, and the clock is now the count of the storm's answers | current |
| [Three scenarios went on before the client had made its next call](tests-that-raced-with-a-client.md) | Two now wait for their conditions, and one had found a bug. Random delays before calls find such races far sooner than repeats do | current |
