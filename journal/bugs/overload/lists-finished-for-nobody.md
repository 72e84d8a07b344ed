# Every list was finished just after its caller had given up

> Area: overload. Status: current. Result: One mechanism, `crates/flow/src/long_work.rs`, admits work to both.

**Found by** the load check of 0.4.0, as `0.4/load-1`, `0.4/load-2` and `0.4/load-5`.

**How it showed.** A fleet's lists were 50 s of work for the links, or for a worker. Each had 5 s, and was repeated. After 130 s,
158 of 1,875 and 537 of 2,150 instances were up, and none had come in the last minute. Without deadlines, the reads that waited ran a node of 1 GiB out of memory.

**Cause.** Admission judged a connection once, and nothing bounded its work afterwards. Replies shared the link equally, so all were late.
Workers took reads in order of arrival, so each began with no time left. And a read took its snapshot on arrival, which kept every value that was replaced while it waited.

**Fix.** One mechanism, `crates/flow/src/long_work.rs`, admits work to both. As much may be under way as has lately been finished. The rest waits for half of
its time at most and is then refused, and its connection keeps the place. A read takes its snapshot at its turn, and its rights are checked again then.
[The manual](../../../docs/overload.md#long-lists) has the rules. Both fleets are now up in about a minute, and the small node takes 348 MiB.

| Choice | Because |
|---|---|
| A reply keeps its place until it is acknowledged | The kernel takes 100 KB at once, so thousands of such replies would seem finished |
| It loses its place when it waits for its client, with no packet on its way | Slow readers would keep the places |
| After 250 ms it loses it too, unless there is a sign of congestion | Clients with slow paths of their own would be served two at a time |
| A repeat with little time left goes to the back | Go's client repeats a refusal within its deadline, and would reach the head as that ran out |
| A gRPC call with no deadline is never refused | Many libraries repeat nothing |

**What failed.** Adding the least allowance to what had been finished kept four replies of 10 MB under way on 25 MB/s. In the model, with deadlines of 2 s, 15 of 125
instances were up after 62 s. With the greater of the two, 80 are.

**A bug that it caused** (`0.4/load3-1`, found by the check of this change). 20 clients on a slow link of their own kept giving up on lists of 1.2 MB. That counted as congestion, and clients beside an idle node got 40 of 600 lists of 20 kB.
Now, while the link shows no queue, a reply under a quarter of the weight of the lightest that was given up does not wait behind them. Heavier ones [pass by their address](slow-path-starved-lists.md).
The test is `heavy_replies_that_are_given_up_hold_no_light_ones_back_unless_the_link_is_full`.

**Cost.** A long read is looked up twice. A reply of 16 KiB or more takes locks that all shards share, a timer, and a system call every 10 ms; throughput was not measured.
A call that might have been served in the second half of its time is refused. While the link looks full, two replies to clients with slow paths can hold others' long replies up for 5 s at a time.

**What is left.** [Some lists passed the gate](lists-that-passed-the-gate.md). One client that was short of CPU, with 1,000 lists of 2 MB at a time,
finished 399 in a minute on crowded cores, and 1,967 otherwise. Two replies are always let through, so a deadline must allow for twice a reply's time on the link, and as long again in line.

**Tests.** `crates/storm/tests/lists.rs` plays twenty fleets with and without the gate. On real processes, `TestListsThatWaitForAWorkerAreNotAllLate`,
`TestListThatWaitsForAWorkerHoldsNoSnapshot` and `TestFullLinkCarriesFewListsAtATimeAndRefusesThoseThatWouldBeLate` fail on 0.4.0. `TestFullLinkIsNotKeptForClientsThatStopReading` guards the fix.
