# Replicas that stayed behind stopped holding the lease clock

> Area: replicas. Status: current. Result: After those 20 s, a node that had clients counts as 2 s behind while it still applies entries and clients still connect to it.

**Found by** the model test of `scale-1`, traced second by second. This entry also has the attempts at `0.4/J15` and `0.4/M13`.

**How it showed.** The log grew by 13 MB/s, and the starved tiers could carry about 10. After 20 s over half of the 100 replicas were out, and after 55 s the lease clock ran almost at full speed. Only a third of the replicas served, so some moved clients dialled in vain for a whole TTL.

On real processes, four replicas of one voter were kept over 3 s behind for about 40 s. Twenty sessions of 8 s that knew only those kept trying, and all had expired after 28 s.

**Cause.** A node that is 2 s behind asks for a quarter of the clock's speed, for as long as that lasts. One that was 3 s behind asked for a stop for 20 s, and then for nothing. That limit is meant for hung nodes, but it also dropped those that were only outrun.

**Fix.** After those 20 s, a node that had clients counts as 2 s behind while it still applies entries and clients still connect to it. The twenty real sessions all survived.

**Cost.** While most nodes with clients stay outrun, dead holders' leases last four times as long, even if the live clients have all found other nodes and only stay connected.

**A mistake.** At first it was enough to have had a client once. A test of the fix showed that four idle replicas on thin links then slowed the clock for good, against P7's bound. The model's figures below are of that first form.

The model now tells a node of refused dials once it has been out for 20 s. Telling it of earlier ones, as a real node would know, changed the first seconds of every run, and `without_relief_starved_relays_keep_a_fleet_from_starting` then failed: its fleet started, late and with 12 or 17 sessions lost. That test rests on its seed. Even with the old rules, two seeds of four get every instance ready.

**Tests:** `replicas_that_are_outrun_then_count_as_far_behind_while_their_clients_keep_coming`. The model test now fails outright if it loses a session.

## What did not make the fleet start

400,000 instances behind starved replicas, seed 1, stopped after 95 s:

| Rule | Never ready | Sessions lost | The dead fleet's expiry |
|---|---|---|---|
| Before | 109,909 | 637 | 44 s late |
| **Outrun nodes ask for a quarter** | 115,594 | 0 | 36 s late |
| Nodes that are out stop the clock without limit | 122,145 | 0 | Unfinished |
| Replicas keep their streams however far behind they are | 231,026 | 0 | 64 s late |
| No node admits a new instance while over a quarter of the replicas are 1 s behind | 134,252 | 4 | 28 s late |
| The same at a tenth, and other writes are then cut to a tenth too | 57,514 | 0 | 27 s late |

Given 200 s, the old rules finish after 193 s, with 1,306 sessions lost. The new one then loses 2, 1 and 0 with three seeds, and finishes with only one of them. The background puts and the renewals alone take about 9.5 MB/s of what the tiers carry, so no rule of admission has much to share out. The model still has no compaction and no lost packets, so **none of this shows that the real run is mended.**

## Between a quarter and a half (0.4/J15)

The brake at a quarter is the attempt at this. It more than doubled the relays left and the renewals that timed out, and started fewer instances. Holding the clock for free for a minority would break P7's bound.

## Replicas that are all behind (0.4/M13)

Keeping the streams is worse than the bug: twice as many instances never started, and 1,978,600 renewals timed out, against about 70,000. Their clients moved anyway, and the replicas spent their links on them and not on catching up.

Nor can it be fixed within the promises. If writes to the voters outrun every replica for long enough, each falls 3 s behind unless the writes are slowed. Slowing them breaks "a replica never limits the rate at which other nodes may write". Keeping the streams breaks P5's "a node that has been unable to confirm for 3 s that it is up to date ends its streams". The fix above removes only the sessions that this cost, for about the first 40 s.
