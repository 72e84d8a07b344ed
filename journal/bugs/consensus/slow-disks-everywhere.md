# Slow syncs on every voter split the vote, and kept dead leases for a minute (K30)

> Area: consensus. Status: current. Result: The leader tells every node how long its last sync took, up to 2 s.

**Found by** the fault test's `all-disks-slow` and its measurements of late expiry (K30).

**How it showed.** With syncs of 1.2 s, an abandoned 8 s lease lasted 47 s, and with 1.5 s over 70. A failover sometimes took two elections, and 23 to 40 s.

**Causes.**

- The lease clock stopped once nothing had committed for 0.5 s, and ran at a quarter once writes waited 2 s. On such disks both hold all the time, although a renewal is logged as it arrives and its slack allows for the commit.
- A voter stands only when its log is synced. All had been sent the same last entries, so they became free together, long after their turns. Two then won the pre-vote, and split the vote.

**Fix.** The leader tells every node how long its last sync took, up to 2 s. The clock waits that much longer for a commit, and a node does not count two such syncs as lag. In its first round, a voter that is still polling yields to another that polls with a better log, or an equal one and a lower id.

Five voters and a replica on one busy machine, with 48 sessions and a little other load:

| Every sync takes | An abandoned 8 s lease lasted | Now |
|---|---|---|
| 0.7 s | 13.5 s | 9.9 s |
| 1.2 s | 45 to 49 s | 11 s |
| 1.5 to 1.8 s | over 70 s | 12 to 14 s |

**What is left.**

- A failover waits for the syncs under way, the pre-vote, two rounds of votes, the first entry and the client's write: about eight syncs, so 10 s at 1.2 s. Each records a promise that the next step needs.
- When syncs *suddenly* take 1.5 s or more, a stock client with an 8 s TTL can give its session up, before this fix as after. The renewal in flight asked for too little slack, so it must be made again, and four syncs take longer than the 5.3 s that the client has left. Acknowledging the first would break P7. `tests/known-bugs/renewal_as_syncs_turn_slow.py` shows it.
- A starved leader still paces a mass expiry by its own apply (seed 70121 of the fault test). Ending leases faster than it can apply that would queue renewals behind the expiry, and cost live sessions.

**Cost.** If slow disks then hang, the clock runs for up to 2 s more before it stops. Nodes behind a source or leader of an older release count lag as before.

**Tests.** `disks_that_are_slow_but_steady_hold_it_only_within_the_budget`, `it_still_stops_when_slow_disks_hang` and `voters_whose_slow_syncs_end_together_do_not_split_the_vote`.
