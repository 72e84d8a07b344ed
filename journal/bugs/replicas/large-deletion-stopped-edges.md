# Deleting a large prefix stopped the edges that watched it

> Area: replicas. Status: current. Result: The limits on an update now hold for history in memory, as they did for history on disk.

**Found** by deleting 300 values of 1 MB under a prefix that one client watched.

**How it showed.** The edge lost each link at once, was cut off, and ended all its clients' streams.

**Cause.** A change travels with the record that it replaced. The feeder copied 1,024 changes, or a whole revision, from memory without looking at their size. The frame was too long, and every new link began with the same one.

**Fix.** It stops at the first revision that fills the step. A revision of over 64 MiB makes the edge start afresh, and its watches fetch what they need.

**Test.** `sim/src/feeds/source.rs`: `an_update_is_bounded_however_much_is_in_memory`.
