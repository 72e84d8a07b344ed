# Watches on long keys stopped an edge for good

> Area: replicas. Status: current. Result: An edge follows a slightly wider range whose bounds have at most 512 bytes each.

**Found** by opening and closing 150 watches on keys of 1 MB.

**How it showed.** An edge with a budget of 8 MiB grew by 470 MiB, and its source by 300. When the link next broke, no source took the edge again.

**Cause.** A range is followed for 30 s after its last watch, outside every limit on watches. The hello names all ranges, and passed the 256 MiB of a frame. Ranges are dropped only over a link.

**Fix.** Long bounds are cut, outwards.

**Test.** `feed/src/wants.rs`: `a_watch_on_long_keys_is_covered_by_a_range_with_short_ones`.
