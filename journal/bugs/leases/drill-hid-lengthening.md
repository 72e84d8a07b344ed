# The drill's leadership lag hid a needless lengthening

> Area: leases. Status: current. Result: Leadership lag counts from the end of the granted TTL.

**Found by** reading the drill. It counted from the end of the TTL that a dead instance had been told. A node that tripled every lease would have kept services without a leader for 16 s more, and shown no lag.

**Fix.** A session keeps the time of its last renewal, and the lag counts from one granted TTL after that. The checks of safety still use the TTL that was told.

**Test.** `lag_counts_from_the_later_of_the_last_ttl_and_the_first_live_candidate`, whose sessions are now lengthened.
