# A client with many sessions stopped its holders (pace-1, pace-3)

> Area: clients. Status: current. Result: One scan of the sessions serves for 50 ms.

**Found by** a test of `0c87205` on real processes. Its third find, pace-2, is in [bugs/clients/instance-deleted-its-own-key.md](instance-deleted-its-own-key.md).

## A paused follower behind nginx (pace-1)

**How it showed.** Behind the shipped nginx file, one paused follower stopped 26 of one Rust client's 200 holders, and 12 of a Go client's. Each new stream has a third's chance of the paused node.

| Cause | Fix |
|---|---|
| One late renewal made the client leave the connection, so every session drew again, and another was soon late | A proxy that has answered a later renewal is kept, until the late session is in doubt. If there is no room for a repeat, the oldest stream that has been overtaken is closed |
| On a new connection no renewal counts until the key has been read, and that read was repeated only after 1, 1.5, 2.25 s | It is repeated beside the earlier ones, sooner as doubt nears, as a renewal is |
| The roll call had the same pace. Five or six unlucky attempts in a row stopped a holder, even a client's only one | When the roll call is so late that renewals stop counting, the holder reads its key in that way too |
| nginx closes a connection after 1,000 calls. 200 Rust sessions made that many to resume, so they lost a connection every 2 s | The shipped file sets `keepalive_requests` |

The last two showed only once the first two were fixed. In 48 s with a paused follower, the roll call alone stopped 7 of 600 Rust holders and 4 of 1,000 in Go. Now none stop.

The sessions that a Rust client lost with nginx's default of 128 streams are not this bug: 35 of 100 are lost with no fault. Each session and each grant needs a stream, as docs/client.md says, and the later sessions get none.

**Cost.** Behind a proxy, a holder whose reads go unanswered sends about ten more before it falls into doubt. There is none on a direct connection. An nginx that is in use needs the new line.

**Tests.**

| Of | Go | Rust |
|---|---|---|
| Staying, and making room | `TestARenewalThatIsOvertakenKeepsItsProxyAndMakesRoomForItsRepeat` | `a_proxy_is_left_for_a_late_renewal_only_if_it_answers_no_others`, `a_renewal_that_is_overtaken_makes_room_for_its_repeat` |
| Reads | `TestAReadThatAHolderDependsOnIsRepeatedBesideALateOne` | `a_holders_read_on_a_new_connection_is_repeated_beside_a_late_one`, `a_holder_repeats_reads_of_its_key_when_the_roll_call_is_overdue` |

The line in the nginx file has no test of its own.

## An outage of 3 s (pace-3)

**How it showed.** It stopped every holder of a Go client with 1,500 sessions, and of a Rust one with 6,000.

**Cause.** Each failed call scanned all sessions for the time until doubt, with a system call for each. That was quadratic, and renewals waited behind it.

**Fix.** One scan serves for 50 ms. None of those holders stop now, and the client uses under half the CPU.

**Cost.** The pace of retries follows a change in that time up to 50 ms late. A session's own state does not depend on it.

**Tests.** `TestFailedCallsShareOneLookAtTheSessions` and `failed_calls_share_one_look_at_the_sessions`.

## The repeated reads filled a thin link (libs-4)

**Found by** a test of `4d8f9f3` on real processes. Behind nginx, on a link of 25 kB/s, one reset cost a Rust client 53 to 60 of its 200 sessions, where it had lost none. All 200 holders of a Go client stopped.

**Cause.** Every holder repeated its read, though the first was only waiting behind the client's own traffic. Renewals then waited behind the repeats.

**Fix.** A link carries at most eight repeats of reads that no renewal has overtaken. In one run each, the Rust client then lost no session, and pace-1 stayed fixed in both.

**The rest.** 67 of the Go client's holders still stopped for a while. Renewals and watches were repeated too, after 1 s, though they only waited in the same queue.
A late request now waits on while the connection shows a queue: eight answers within its patience and still coming, a backlog of 0.9 s, and none answered that was sent clearly later.

| One reset, with a TTL of 10 s, behind a proxy on 25 kB/s | Holders that stopped before | After |
|---|---|---|
| Go, 300 and 400 sessions | 300, 394 | 0, 0 |
| Rust, 200 and 300 sessions | 200, 300 | 0, 0 |

400 Rust sessions are too many for that link, even if nothing is repeated.

Without the condition on the backlog, a client that was short of CPU put its repeats off. With a third of its streams silent, up to 10 of 200 Rust holders then stopped in 5 of 103 runs. With it, one holder did in 2 of 64 runs, and before the change in 2 of 116.

**Tests.** `only_a_few_reads_are_repeated_until_a_renewal_overtakes_them`, `TestOnlyAFewReadsAreRepeatedUntilARenewalOvertakesThem`, `a_request_is_in_a_queue_only_while_earlier_ones_are_being_answered` and its namesake in Go. They test the rule; the runs above are not in CI.

## Rust's `leave` takes two round trips (libs-3)

**Found by** the same test. Since `b2557f2` it reads its keys before it deletes them, within the same 2 s. With round trips of 1.2 s, 47 of 50 drains began while still listed, and none had before.
The keys still go in the background. [The fix](leaving-and-late-puts.md) takes the revision from the registration.

## Rust's sweep loses to constant updates (libs-6)

**Found by** the same test. If an outage outlasts `leave`'s 2 s, only the sweep is left, and it names the revision that it read. An instance that updates its own key in every round trip then stays listed
until its session ends. Before `b2557f2` the sweep deleted whatever it found, which lost confirmed puts (pace-2) and was worse. It [now goes on](leaving-and-late-puts.md) by the create revision, as Go does.
