# An edge's count of reads could overflow in its source's consensus thread

> Area: replicas. Status: current. Result: The source caps the count. Only builds with overflow checks stopped.

**Found** by sending a voter well-encoded feed messages with absurd numbers and ranges. No real edge sends such a count.

**Cause.** A confirmation says how many reads wait for it, and consensus adds those up to judge when a round is full. A release build wrapped around, which could only delay a round.

**Test.** `no_message_of_an_edge_stops_its_source` in `crates/tidewater/tests/processes/edge_feed.rs`.
