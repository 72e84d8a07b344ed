# Two readers could limit a node's writes for as long as they liked

> Area: overload. Status: current. Result: Only root's watches slow other clients, and each for at most 8 s on end.

**How it showed.** A user with rights on one prefix opened two connections with 1,000 watches of one key each, and read 5 MB a second. Two puts of 100 KB to that key left each owed 200 MB. Puts of 10 KB to other keys fell from 1,811 a second to 230, and stayed there.

**Cause.** [The rule](../../watches-slow-writers.md) took it that a reader of 2 MiB a second catches up once the node writes less. But watches multiply a write, and writers may use other nodes. It also asked nobody who the reader was.

**Fix.** A stream counts against the node only if its caller is root, or authentication is off: such a caller can stop all writes anyway. It stops counting when it has been late for 8 s, until it is on time again. Its own connection's writes wait as before.

| Option | Verdict |
|---|---|
| The time limit alone | A tenant catches up and falls behind again |
| Slow only writes to the watched keys | Not built. Every write would be matched against watches before it is proposed, and a tenant would still slow a shared prefix |

**What is left.** Without authentication, two such readers can limit a node again and again.

**Tests:** `TestTenantsWatchesSlowNobodyElse`, `TestWritersAreNotSlowedForLongByReadersThatStayBehind`.
