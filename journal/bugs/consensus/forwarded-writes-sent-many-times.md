# A follower flooded a slow link with copies of its own writes

> Area: consensus. Status: current. Result: The timer stays, since relays and a full intake drop batches in silence, but it sends only a small check.

**Found** by the members tester's script (members-17).

**How it showed.** On links of 10 Mbit/s a follower sent 62 MB for 8 puts of 1 MB, and then every write through it timed out.

**Cause.** A batch was sent again after three heartbeats without progress, though the first copy was still in the same connection. The copies made later batches overdue in turn.

**Fix.** The timer stays, since relays and a full intake drop batches in silence, but it sends only a small check. That follows the batches through the same queues, and the leader sends it back only if it lacks them. A back-off alone would either still send copies or leave a dropped batch for seconds.

**Cost.** A lost batch is sent again one round trip later. Older releases drop checks, so until the cluster is at format 3 batches are repeated as before.

**Tests.** `stories/batches.rs`: `a_batch_crosses_a_slow_link_once` and `a_batch_that_a_relay_loses_is_sent_again`.
