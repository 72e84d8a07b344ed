# A leader stays on a slow uplink with a short queue (open)

**Found by** a script that shapes the leader's link between real nodes (0.4/core6-5). 0.4.0 has it too.

**How it shows.** The uplink falls to 1 or 10 Mbit/s, with a queue of 20 to 200 ms. Puts fall from over 100 a second to under 15, the followers stop serving, and live sessions can expire. With a queue of 2 s the lead moves within 5 s.

**Cause.** Probes have a connection of their own, and a short queue keeps them prompt. Entries keep trickling, so no follower is blocked and nothing stands still.

**Tried, and failed.** A follower also counted as blocked if commits took a second, it lacked entries, the disks seemed four times faster than that, and the leader sent far less than 100 Mbit/s.

- At 1 Mbit/s the lead moved after 3.3 s. At 10 Mbit/s it still stayed.
- Seven stories failed, in which all links or all disks are slow and no election may follow.

The leader sees the same whether its own link is slow or every link is, since followers send each other only probes. Telling those apart would take bulk traffic between followers, just when links may be full.

**Test.** `tests/known-bugs/load/leader_on_a_slow_uplink.py` is expected to fail.
