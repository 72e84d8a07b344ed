# A small node with many cores aborted within its quota

> Area: storage. Status: current. Result: A node with under 4 GiB has one arena for each 256 MiB. The number is fixed before `main`, so `serve` first runs itself again with that option in its environment.

**Found by** a tester's script (0.4/apply-2). With eight cores and `ulimit -d` of 768 MiB, a node aborted while 60 MiB of keys were rewritten.

**Cause.** jemalloc makes four arenas for each core. Each keeps the most that its threads have ever mapped, and no other can use that.

| Tried | Most mapped |
|---|---|
| Two shards and not eight | Aborted |
| That, with no huge pages | Aborted |
| Two shards, and giving freed pages back twice a second | Aborted in 3 of 3, though resident memory fell from 551 to about 415 MiB |
| Three arenas | 563 to 726 MiB in 6 runs |
| **Two arenas** | 527 to 554 MiB in 3 runs |

**Fix.** A node with under 4 GiB has one arena for each 256 MiB. The number is fixed before `main`, so `serve` first runs itself again with
that option in its environment.

**Cost.** Such a node's threads share arenas, and so their locks. That was not measured.

**Test.** `a_small_node_has_arenas_by_its_memory_and_not_by_its_cores` checks the option only, since the abort takes eight cores and 20 s.
