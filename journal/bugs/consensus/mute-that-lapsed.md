# A follower whose large packets were lost kept coming back (progress-25, core-13, core-45)

> Area: consensus. Status: current. Result: The mute ends on proof: the lost write commits, or 16 KiB of padding reaches the upstream, or the node leads.

**Found by** the progress tester's script (progress-25), the core tester's (core-13) and the record tester's (core-45).

**How it showed.** For 3 s in each 13 the follower took writes again, which timed out. With an election timeout of 1.5 s or more it never left service, and its clients' sessions expired. With such timeouts a leader that got no large writes also kept the job.

**Cause.** The mute ended by time. A muted node takes no writes, so the complaints stopped though nothing had got through. And the wait before a complaint grew with the timeouts, past the 3.5 s after which a silent connection is dialled again and carries a few bytes.

**Fix.** The mute ends on proof: the lost write commits, or 16 KiB of padding reaches the upstream, or the node leads. The wait is 2 s whatever the timeouts. What the longer wait guarded against was a gap in *all* packets (progress-21), so a node whose writes wait now reports every 250 ms, and its upstream complains only if the reports have kept coming for those 2 s.

**Cost.** A node stays out for as long as the fault lasts, though its small writes would pass. Its bulk connection is dialled again every 3.5 s meanwhile. It needs format 3.

**Tests.** `stories/headway.rs`: `a_muted_node_stays_out_for_as_long_as_its_fault_lasts_whatever_its_timeouts`, `with_long_timeouts_a_leader_that_gets_no_large_writes_gives_way_too` and `with_long_timeouts_a_gap_that_small_messages_leave_first_mutes_nobody`.
