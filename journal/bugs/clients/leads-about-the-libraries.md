# The leads that the tests of the libraries left

> Area: clients. Status: current. Result: Each lead was followed up, with a fix and a test where it was a bug.

**Found by** trying each lead from the tests of the Java, Python, Go and Rust libraries of 0.4.0 on real processes. The machine was crowded.

## Those that showed, and are fixed

| Lead | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| A try straight after `lead` | Python refused a free lock in 6 of 500 rounds. With the deletion delayed, all four did | `lead` returned as the deletion of its key began. Python waited only if the work had returned | If the work ends while it leads, `lead` waits for the deletion, for a TTL at most. In asyncio, after an error, it waits 1 s and the session's next try waits for the rest | `try after resigning` |
| A name server's outage and a rolling restart | Rust, Go and `register` lost their sessions, whether the server failed or was silent. Java and Python kept theirs | Each dial needed a new answer | They dial the address that they were on if the look-up fails for a time, or takes over 1 s. A denial of the name makes them forget it | `only_the_address_in_use_outlasts_its_name_server`, and its namesake in Go |
| A plain Rust watch on a former cluster | A proxy sent the client's put to a new cluster, and its watch said nothing for a minute. Go's ended | Nothing compared the two | A connection is left when its replies name a second cluster, so its watches resume and find out | `watch on a former cluster` |
| An error of Python work that `stop=` has stopped | `assign` returned `None` after a failed save | The cancellation came before the error | The blocking `assign` raises the error, and asyncio's logs it. Java raises it or the interrupt, and Go says that it ignores the result | `test_assign_raises_a_failure_of_work_that_it_has_stopped` |
| Python's renewals wait behind another call's login | A proxy lost the login of a put with a limit of 15 s, and the session expired | One login at a time, with its caller's limit | A renewal waits for its own limit, and then logs in beside it | `test_a_renewal_does_not_wait_for_another_calls_lost_login` |
| `history --prev` at the compaction point | An update looked like a creation | The previous value is compacted | It and `watch` print `\?` in its place | `history.rs` |

**Cost.** In an outage `lead` returns up to a TTL later. Nodes recall no addresses.
Rust knows a passing failure by the text that glibc and musl give it, and elsewhere recalls only while the server is silent. In a flood of logins, each Python session may make one more.

**Regressions,** found by a test of these fixes (0.4/fix15-1, 0.4/fix15-5). At first Rust and Go recalled all of a name's addresses. One had long since passed to another cluster, and with a name server that took 1.3 s, clients registered and led there.
In asyncio, the error of stopping work swallowed the cancellation of `assign`, and a deadline during `lead`'s new wait hid the work's error. `test_recovery.py` has a test of each. A Rust `lead` that is dropped during that wait still loses its work's result.

**Java and Python dialled old addresses too,** even with a sound name server: they moved first, and looked the name up meanwhile. One Java client of four then registered in the other cluster. A move now waits up to 1 s for a look-up if the last is over 5 s old (`address that its name has left`).
After that second they still use any old address, which is open (0.4/fix15-1). Dialling only the address in use, as Rust and Go do, costs sessions instead (0.4/fix15-4). Checking the cluster's id at a recalled address should cure both, and was not tried.

Later tests found [more in Python's ends of work](pythons-ends-of-work.md) and [in the look-ups](redial-without-a-look-up.md).

**Left.** With a TTL of 3 s, a lost login still cost a Python session in 2 of 3 rounds. A `lead` that is cancelled still resigns in the background. A Rust client that only watches never meets the new cluster, so it follows the former for as long as the proxy keeps it there.

## Those that showed, and stay

None of these is a wrong answer of a library's.

| Lead | What happened |
|---|---|
| asyncio work that awaits `to_thread` | After SIGTERM its thread ran on for 2.0 s beside the next leader. Work that waits for its thread, as the manual says, did not. An attempt put a mark in the work's context, and held the lock until no copy of it was left. That ended the overlap. But any task that the work starts has a copy too, and with one such task `lead` never returned |
| Java's `lead` passes over `OUTCOME_UNKNOWN` | The work got the error, threw it on, and ran again. All four pass over the result of work whose grant has ended, and Java's page now says so |
| `getServices()` in an outage | It fails as `UNAVAILABLE` |
| gRPC closes an idle resolver | With the store down, the next call timed out. It worked with `grpc.WithIdleTimeout(0)`, which the page now gives |
| `watch --position-file` ignores SIGTERM while its reader does not read | It exits when the batch is written, with the right position |
| A second Python client under gevent | It fails with `Closed` |
| Python's `join` with 100 keys of 20 kB | It is rejected, and puts no key |
| Go with learnt nodes, whose two replicas are cut off | 3 of 16 sessions fell into doubt, and none was lost. With five more replicas that were cut off too, 9 were lost, and none of `register`'s. Go dials three learnt replicas before any member. Remote endpoints do not have this |
| 10,000 Java locks with as many waiting readers, and a blocking Python worker of 4,096 partitions | Side by side on four crowded cores, both lost grants with no fault |

## Those that did not show, or were settled before

| Lead | Verdict |
|---|---|
| Tries in Rust, Go and Python | [Fixed](tries-refused-a-free-lock.md). Among 32 pollers, `lock --wait 0` took a released lock in 0.12 s |
| Go's `Assign` after a changed password | It went on, with all its partitions |
| A proxy's resets pass for rejections | [Fixed](reset-counted-as-rejection.md) |
| A replica that a takeover leaves behind traps Go clients | The replica exited, and all of 378 later looks were right |
| Java under a tenant's limits | Of 60 puts, 42 failed as `OUT_OF_ROOM`, and none of those was applied |
| Java with a certificate that expires in use | It stopped leading at its next connection, and came back once the file was renewed |
| Java behind nginx with a silent node, and Python with renewed certificates or a restore | The [specification](../../../docs/clients.md) plays them |
| A suspend | Fixed for [grants](grants-after-suspend-or-fork.md) and [views](../serving/age-left-out-a-suspend.md) |

**Not tried.** Java's watches of claims that were in flight during a move, which cost only memory and reads. Python on replicas, across a takeover or among mixed versions. Go and Rust on replicas under the load with faults.
