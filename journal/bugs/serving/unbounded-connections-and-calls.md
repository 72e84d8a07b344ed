# Connections and waiting calls that nothing bounded

> Area: serving. Status: current. Result: Waiting calls count against the connection's share.

**Finds:** the rest of K34, and X20, from the documents; two more from [the runs at ten times the load](../../ten-times-the-finds.md).

| How it showed | Cause | Fix |
|---|---|---|
| Each connection could have 32,768 calls that wait for admission, for their request or for room to reply, at 3 KiB each | They counted only once work began | `Intake::wait` counts all but the first 32, with the requests that they may have, and refuses past the share |
| 30,000 unread replies of 1 MB on one connection counted as 447 MiB | Each was within the little that is always allowed | That holds for 32 such replies. Each further one needs room, and counts its call too |
| 24,576 Observe calls took 220 MiB, and counted as 37. Streams of renewals did not count | A lasting call was reckoned at 1.6 KiB. It takes 4 to 9 | Beyond a connection's first 64, each counts as 6.4 KiB. Streams of renewals are among them, but 32 are never refused |
| A node of 1 GiB allowed 600 MiB of watches, and as many connections as it had descriptors | Neither limit knew the node's memory | Watches get at most a quarter of it. Connections get three eighths, at 32 KiB each, which is what a store at its default quota leaves at rest |
| The default quota left room for 11,000 clients only from 9 GiB, and the Kubernetes manifest has 8 | The reserve was at most an eighth | It is full from 6.4 GiB |

**Cost.** More is refused, with the usual leave to try again: a connection that has about 2,400 replies of 1 MB unread, or about 9,000 calls waiting.
A node of 2 GiB takes 24,576 connections, and one of 6 GiB 73,728. Between 6 and 9 GiB the default quota is up to 181 MiB below that of 76c9deb.

**Left.** A node of 6 GiB keeps the smaller reserve, or the default quota would refuse a store of 2,000,000 values of 1 KiB that it holds today. By the
figures in docs/storage.md, and not by a run, it takes 11,000 clients beside that store, and lacks about 350 MiB only if nearly every value is also replaced during one checkpoint or backup.
What each connection may always have, such as 256 watches and 32 calls, is bounded only by the limit on connections.

**Tests.** `TestCallsThatWaitForTheirRequestCountAndAreRefusedPastTheShare`, `TestUnreadRepliesOfAnySizeAreRefusedPastTheShare`,
`lasting_calls_count_at_their_size_against_the_room_of_a_small_node`, `memory_limits_connections_where_descriptors_would_allow_more`, and those in
`crates/server/src/config/memory.rs`.
