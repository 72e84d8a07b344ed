# One renewal was repeated for ever

> Area: clients. Status: current. Result: When a repeat that asked for the most slack is still too late, the call fails as a round of 7 s does, with "request timed out". Cost. None where renewals could be answered.

**Found** by the leases tester's script (leases-7).

**How it showed.** On a node whose writes took 5.5 s, a single renewal kept a lease of 8 s alive for as long as its stream stayed open, and was never answered.

**Cause.** An answer that is older than its slack is earned again. The slack stops at 5 s and a round fails only at 7 s, so between the two every try extended the lease and none could be acknowledged. A grant had the same loop.

**Fix.** When a repeat that asked for the most slack is still too late, the call fails as a round of 7 s does, with "request timed out".

**Cost.** None where renewals could be answered.

**Test.** `freshness.rs`: `a_round_that_outlasts_any_slack_is_repeated_once`.
