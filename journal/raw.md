# A thousand clients that each wait for their answer

> Area: serving. Status: current. Result: With one call on each connection, throughput is set by latency.

## The problem

The target is five times etcd's throughput. With one call outstanding on each connection, throughput is 1,000 divided by the latency. At the start the shards used 1.0 to 1.3 of a node's 3 cores and the drill 5 to 7 of its 11, yet a get took 3.6 ms, against 0.3 ms alone. No function took over 4% of the profile apart from waking threads. So the calls were waiting, not working.

## What was tried

Thousands a second, from runs of 1 or 2 s that vary by a tenth. Rows without a commit were switches in a scratch build.

| Option | Puts | Gets | Transactions | Hand-overs |
|---|---|---|---|---|
| At the start, two runs | 175–185 | 260–268 | 168–201 | 0.75–0.87 |
| Rounds 500 µs apart, not 1 ms | 192 | 353 | 186 | 0.77 |
| 200 µs apart | 207 | 441 | 212 | 0.91 |
| Eight rounds out of each lane, not two of reads and four of writes | 139 | 358 | 175 | 0.78 |
| Both, at 400 µs | 161 | 482 | 207 | 0.80 |
| One round of reads out | 141 | 221 | 177 | 0.80 |
| Kept (`fd0ea07`), three runs | 208–225 | 485–539 | 193–249 | 1.00–1.17 |
| That, with a runtime for each of the drill's cores (`66b2618`) | 191 | 563 | 219 | 0.91 |
| That, with 8 or 16 rounds of writes out | 170–174 | 500–506 | 204–211 | 0.98–1.06 |

A read waited three times: for a place in its shard's lane, for the follower's pace, and for the leader's. A short gap for everyone would cost the blip CPU ([rounds.md](rounds.md)), so only a round that is full starts sooner: 32 reads or 8 KiB on one node.

A hand-over was a synced write and then a read confirmation. A node that has just applied a write of its own, proposed within 50 ms, has shown that it is current, and now skips the confirmation. The grant is still true at a revision within the call.

I guessed that the drill's shared runtime was a limit. A runtime for each core changed nothing beyond the noise, and was removed.

The lone client always used the first node, so its figures depended on who led. It now spends equal time on each.

## Beside etcd

etcd 3.7.5, alternately, two runs each of `raw --duration 2 --cores-per-node 3` at `38e37da`, with the drill on 11 cores.

| A second | Tidewater, 1 client | etcd | Tidewater, 1,000 clients | etcd | Ratio of the means |
|---|---|---|---|---|---|
| Puts | 1,092; 1,284 | 1,148; 993 | 209,006; 191,668 | 52,824; 51,395 | 3.8 |
| Gets | 3,140; 3,578 | 1,904; 1,826 | 392,449; 474,118 | 113,304; 118,806 | 3.7 |
| Transactions | 1,126; 1,279 | 1,036; 1,052 | 208,375; 214,484 | 44,755; 46,577 | 4.6 |
| Hand-overs | 590; 632 | 509; 482 | 1,102; 994 | 268; 268 | 3.9 |

The target is missed. etcd is about half as fast again on this machine as on the earlier one, and in another run here it reached 63,000 puts and 157,000 gets.

## What limits it now

- **Gets:** CPU at both ends, half of it the kernel's. At 563,000 a second the drill used 9.1 of its 11 cores and a node 2.2 of 3.
- **Puts and transactions:** latency. A put takes 4.2 ms, in which it passes a sync of 0.6 ms, may wait for the one before, and is applied and answered in a batch of some 140. Nodes use 1.8 cores. With 8 outstanding on each connection the cluster serves over 320,000.
- **Hand-overs:** the last holder's next Lock and the new holder's Unlock are two entries, and the second waits for the first to commit. Sending it at once would mean more entries at every moderate load; I did not build that.
