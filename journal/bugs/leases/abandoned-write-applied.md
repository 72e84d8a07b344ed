# A resumed node applied an abandoned write (late-1)

> Area: leases. Status: current. Result: Batches expire by a clock that counts pauses, and the leader drops late ones.

**Found by** [the recorder](../../final-check-format-4.md): an earlier password worked again after a node had been paused for 36 s.

**Cause.** A write could wait without limit in three places.

| Where | Why it did not time out | Fix | Test |
|---|---|---|---|
| Among its node's pending batches | Consensus counts only the time for which the node is awake | Batches expire by a clock that counts pauses | `a_batch_that_waited_out_a_pause_of_its_origin_does_not_follow_a_later_write` |
| Between that node and the leader: a send buffer, a relay or the network | The leader took any batch of its term | A batch names a deadline by the leader's clock | `the_leader_drops_a_batch_that_arrives_after_its_origin_has_given_up` |
| In a socket, the listen queue or a handler, as while bcrypt runs | The 7 s began at the proposal | After a pause of 3 s, a shard refuses the writes that it had read, or reads until its sockets are drained | `a_write_that_waited_out_a_pause_of_its_node_is_refused` |

A suspended machine's own clock may stand still. Its node sees the leader's clock leap ahead, and adds the leap to its own.

**Other options.** None was built.

| Option | Why not |
|---|---|
| Make changes of access conditional on the revision of the rules | It mends only passwords, and concurrent changes would fail each other |
| A deadline by the wall clock | A node with a wrong date could not write |
| A deadline by the lease clock, checked in apply | That clock stands in an idle cluster, and is held during faults. It would also need a new format |
| Refuse every call that is 7 s old | Clients that wait to be admitted in a restart storm are still there |
| Close all connections after a pause | A starved node would send its whole fleet through new handshakes |

**A wrong first try.** Deadlines were counted from the core's last poll. The first new write after a pause then expired at once, which
`a_pause_of_every_node_causes_no_election` showed. A proposal now comes with the time.

**Cost.** About 9 bytes in each append, heartbeat and feed, and 6 in each forwarded run. The log is unchanged, and 0.3.0 ignores the fields. After a
pause or stall of 3 s, a client that was still waiting gets a refusal that it may repeat.

**Numbers.** The script that showed the bug depends on chance: an old password came back in 1 run of 6 before, and in none of 6 after. The tests above replace it.

**What is left.** Each of these is an unknown outcome under P3.

- A request is delayed before it reaches its node's kernel.
- A client gives up in under 7 s on a write that was already proposed, or in under 3 s on any write.
- A machine's clock stood still, and its node first reads the request after it has drained its other sockets.
- The leader, the origin or a relay runs 0.3.0.
