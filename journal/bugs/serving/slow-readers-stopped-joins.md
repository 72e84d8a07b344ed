# Slow readers on `Attach` kept everybody from joining

> Area: serving. Status: current. Result: Views wait half a second for room, and then begin with what there is.

**Found by** a trial with clients that each followed 3 MB and read 20 KB a second, which is enough not to be cut off.

Fifty of them fill the budget for events. Every `Open` then waited until the node had room for the longest response, 3 MB, however
little it asked for. So did a request that only confirmed views. A join waited *after* its commit, with its keys listed under a lease
that its client did not know and could not renew. Lists and watches were served meanwhile.

A request without views now waits for nothing but its own stream. Others wait half a second, which outlasts a passing peak. A response
may then take at least half of what is free, and always 64 KiB. A view that does not fit ends, and its client watches it.

**Test:** `attach::slow_readers_that_fill_the_budget_keep_nobody_from_joining`.
