# Python and Java dialled an address that a sound name had left

> Area: clients. Status: current. Result: A new connection waits for a look-up if the last is over 5 s old.

**Found by** a test of the fix for 0.4/fix15-1, with a real name server (0.4/fix19-4). Each client read or wrote in another cluster that had the old address. TLS or a login keeps it out.

| Case | Cause | Fix |
|---|---|---|
| A Python client's node moves between two calls. 0.4.0 did not have this | Only a failed call began a look-up, and a closed idle connection is replaced without one | A call that needs a new connection waits up to 1 s for a look-up, if the last is over 5 s old |
| Another endpoint's name gets no answer | Python used no answer until it had all | Each answer is used as it comes, and a call waits only for its own node's name |
| Java, with the JVM's default settings | The JVM answers from its cache for 30 s, whatever the record's TTL | **Open,** under 0.4/fix15-1. No fix was tried. The cache is the whole program's, and `-Dsun.net.inetaddr.ttl=0` turns it off |

**Tests.** `test_a_new_connection_follows_its_name_though_another_name_is_silent` covers Python. `name_server_is_down.py cached` shows Java's case.

The scenario `address that its name has left` passed if any of three tries failed its read. It now tries again only if the client waited its second, and requires that the client reaches the other cluster once the name leads there.

**Cost.** While a name server is silent, Python's calls that need a new connection wait up to 1 s in every 5 s. An address that a name left under 5 s ago can still be dialled.

## What a check of this fix found

**Watches stayed on a node that its name had dropped (`0.4/fix21-1`).** Calls moved at the new look-up, so nothing suspected that node when it went silent, and a waiter got a free lock after 22 s. A dropped node now counts as left, which ends its watches, and they resume elsewhere. The test is `test_a_node_that_its_name_has_dropped_is_left`.

With the name server silent, an idle client's call with a limit under 1 s times out (`0.4/fix21-5`), as in 0.4.0. That is the price of the look-up.
