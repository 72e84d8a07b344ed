# Client libraries: bugs

Written by `scripts/index-journal.py`.

| Entry | Result | Status |
|---|---|---|
| [Clients with no budget left lost sessions to two frozen nodes](a-fault-after-the-budget-was-spent.md) | A late search got quick dials, which hasty ones have since replaced. The dial options move streams to a node that has answered | current |
| [A join that landed late stood in an election](a-late-join-stood-in-an-election.md) | The Go module deletes an unanswered join's candidacies whenever they turn up, for two minutes | current |
| [Java and Python wrote into a cluster that had taken over an old address](a-stranger-at-an-old-address.md) | Each new connection to a name checks the cluster's id | current |
| [A search on advice waited at a replica that was cut off](advice-waited-at-a-cut-off-replica.md) | A late Go session looks once past a node that does not greet. More holders still doubt than with 0.5.0 | current |
| [Hundreds of busy partitions starved a blocking Python client](busy-partitions-starved-python.md) | A partition's `is_held()`, which work calls before each step, asks the client's thread for a sign of life five times a second | current |
| [Clients dialled the wrong nodes while their time ran out (clients-62, clients-66)](clients-dialled-the-wrong-nodes.md) | A node that was left for not serving is tried after the others | current |
| [Go and Python clients lost sessions, or were stuck, beside healthy nodes](clients-stuck-beside-healthy-nodes.md) | Left nodes and failed dials count, so clients turn to other endpoints | current |
| [Clients took the descriptors that the node needed (files-1)](clients-took-every-descriptor.md) | The node keeps at least 384, also while it starts, and refuses to start under a limit below 512 | current |
| [A client with many sessions stopped its holders (pace-1, pace-3)](clients-with-many-sessions.md) | One scan of the sessions serves for 50 ms | current |
| [The C++ client gave up its watch behind a proxy that renames it](cpp-client-behind-a-proxy.md) | The client is recognised by how it asks for a watch | current |
| [Rust's `deregister` left an instance listed while its session held a lock](deregister-waited-for-a-lock.md) | If the session has grants, the key is deleted first, and the session is revoked when they have been dropped | current |
| [A new program with etcd's client 3.6 or 3.7 and the dial options did not build](dial-options-did-not-build.md) | The options no longer require the module that conflicted | current |
| [Java and Python gave up data that was still arriving](downloads-began-again.md) | Only silence ends an attempt | current |
| [On a thin uplink, Go ended a long write to a healthy node](go-ended-a-long-upload.md) | A write of over 64 KiB gets, on top of that, the time that it takes at 16 kB/s | current |
| [In the Go module, renewals vouched for a key whose watch was silent](go-silent-watch-vouched-for.md) | As in the Rust client: - Each session reads all the keys that it holds or waits behind once in a TTL (`go/roll.go`) | current |
| [A Go instance was stuck for good, or lost its session beside healthy nodes](go-stuck-or-lost.md) | The registrar keeps trying after a refusal | current |
| [The Go module's views skipped changes, or its watches stalled](go-views-skip-or-stall.md) | Progress requests and notices are counted | current |
| [The Go module repeated writes, or claimed more than it knew](go-wrong-answers.md) | Each call is committed to its first attempt | current |
| [A grant said that it was held after a suspend or a fork](grants-after-suspend-or-fork.md) | The client's clock adds the greatest lead that `/proc/uptime` has shown over `nanoTime`, and reads it whenever a grant or a session is judged | current |
| [One ordinary fault stopped holders, or cost their sessions, beside healthy nodes](holders-stopped-beside-healthy-nodes.md) | A client dials once more whenever half of its time until doubt has gone | current |
| [Holders that knew only a slow node lost their locks by leaving it](holders-went-round-one-slow-node.md) | A client that knows no other node opens only a new stream | current |
| [A Rust instance deleted its own key every 4 s](instance-deleted-its-own-key.md) | A join's write, and `Session::put`, take their keys off the session's list of strays | current |
| [A Java snapshot's age left out a suspend](java-age-left-out-a-suspend.md) | A snapshot reads the clock that counts a suspend | current |
| [Java and its Spring starter failed in documented use](java-and-spring-in-plain-use.md) | The starter has a reactive client, and parses more addresses | current |
| [Java's `join` returned before its key was put](java-joined-before-its-second-put.md) | `join` waits until it is known whose each key is, as in the other three libraries | current |
| [The Java recipe kept its first certificates, and gave up a late answer (core-62, clients-67, clients-68)](java-recipe-kept-its-certificates.md) | A connection stays open for a second after a timeout, for the late answer | current |
| [After a full heap, a Java instance stayed unlisted or stale for good](java-stuck-after-a-full-heap.md) | A failed step sets a flag, which takes no memory | current |
| [A Rust join that landed late stood in its elections](late-join-stood-in-rust.md) | The client watches the candidacies of an unanswered join for two minutes, and deletes any that turns up | current |
| [The leads that the tests of the libraries left](leads-about-the-libraries.md) | Each lead was followed up, with a fix and a test where it was a bug | current |
| [Learnt nodes slowed Java and Python behind a proxy](learnt-nodes-slowed-proxied-clients.md) | They dial a learnt node only once it has answered a knock, so a program of 0.5.0 behind a firewall is as quick as before | current |
| [After a restore, a leaver deleted its replacement's key](leaver-deleted-its-replacement.md) | A leaver deletes a key only under its own renamed lease, or while grants are paused | current |
| [Leaving deleted puts that it should have kept, and missed keys that it should have deleted](leaving-and-late-puts.md) | The clean-up takes only keys that the registration itself put | current |
| [Leaving let a lock go under its work, hung, or released nothing](leaving-under-a-lock.md) | Each library's lease counts the grants that it has handed out | current |
| [Libraries passed stale data for fresh, or misread an answer](libraries-answered-wrongly.md) | A view lists again if the cluster's id differs, among other fixes | current |
| [A Rust client gave up a long update of its views](long-update-given-up.md) | A confirmation is waited for as long as a response keeps arriving | current |
| [A mute watch kept Rust and Go views stale for 75 s](mute-watch-kept-views-stale.md) | A silence counts from the question | current |
| [With the dial options, thousands of watches hung for good](pipelined-watches-hung.md) | Sending on a stream of pipelined watches never blocks | current |
| [Java and Python lost sessions behind proxies that send no header](proxies-that-send-no-header.md) | Java knows such a proxy by its members' ids, and Python's loan pays for five extra renewals | current |
| [Python's `lead` and `assign` ended wrongly after a failure of their work](pythons-ends-of-work.md) | The assignment raises its work's failure | current |
| [A Java or Python holder worked on beside its successor](recipes-deposed-holder.md) | A grant that has ended never reads as held again | current |
| [The Java and Python recipes gave up on a healthy cluster](recipes-gave-up.md) | A call is repeated with a new login | current |
| [An old Java or Python instance removed a newer one's keys](recipes-newer-instance.md) | A key is put only if it was last written before the session's first lease on that cluster was granted | current |
| [A Java or Python view was stale, while `silence()` said that it was current](recipes-stale-view.md) | A view's age counts from a read that every range has reached | current |
| [A record that could get no watch never saw that its listing was gone](record-trusted-a-stale-view.md) | A record also reads its keys while its view is stale | current |
| [Python and Java dialled an address that a sound name had left](redial-without-a-look-up.md) | A new connection waits for a look-up if the last is over 5 s old | current |
| [One renewal was repeated for ever](renewal-repeated-for-ever.md) | When a repeat that asked for the most slack is still too late, the call fails as a round of 7 s does, with "request timed out". Cost. None where renewals could be answered | current |
| [Go and Java took a reset stream for a rejection](reset-counted-as-rejection.md) | A reset stream counts as a broken connection | current |
| [The Rust client lost sessions and jobs beside healthy nodes](rust-client-lost-beside-healthy-nodes.md) | A tenant's limit is marked as such, and a dead node is no reason to move | current |
| [Locks, registrations and views of the Rust client that were stuck for good](rust-client-stuck-for-good.md) | Background loops retry after a refusal | current |
| [The Rust client kept a connection that it had dialled and did not want](rust-kept-an-unwanted-connection.md) | A search that ends now drops the connections that its dials had reported and nobody had read | current |
| [A second late join kept a Rust instance's key](second-late-join.md) | The client looks again if its repair loses to another late attempt | current |
| [A signal hung a blocking Python client, or left its lock taken](signals-hung-python.md) | The caller's thread and the client's share no lock | current |
| [Renewals vouched for a key whose watch was silent](silent-watch-vouched-for.md) | A session reads its keys once in each TTL | current |
| [Spring's locks hung, or had two holders](spring-locks.md) | `Loop` caps every delay at a quarter of that | current |
| [Pollers were all refused a free lock, and the libraries judged queues differently](tries-refused-a-free-lock.md) | In all four libraries a try for a plain lock puts its key only if the queue is empty, in one transaction | current |
| [A view lacked changes after a moment of low memory, and said that it was current](view-skips-a-change-when-memory-is-short.md) | A delivery that throws puts the watch's revision back, so the changes come again | current |
| [Instances mistook whose key it was](whose-key-it-is.md) | Only a restore lets an instance take back a key with its value | current |
| [Work ended for good after a passing fault](work-ended-after-a-passing-fault.md) | A failed login is repeated once one has worked, among other fixes | current |
| [Python's `assign` returned cleanly after its work had failed](work-that-failed-unheard.md) | The first failure is raised, whatever ended the work | current |
| [A write was applied twice behind HAProxy](write-repeated-behind-haproxy.md) | The file uses `mode tcp`, which protects every client | current |
