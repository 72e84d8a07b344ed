# Kubernetes' loads beside etcd

> Area: performance. Status: current. Result: It holds 98,000 node leases a second for 4 s, ten times etcd, and real API servers at 5,000 nodes lose no acknowledged write. Watch lag, disk writes and renewals miss their targets.

## Method

`tests/kubernetes/run`, beside etcd 3.7.5. It checks every answer, and none was wrong. Figures are single runs. *Busy* runs had six cores of a machine that was also compiling, and no link-time optimization, so trust their ratios only. *Quiet* runs are `tests/kubernetes/targets` on 32 idle cores, with a release build of `ce0f9ba8`. A rate is *held* if 97% of it is written with no error, and writes and watches have a p99 under 1 s.

## The targets

| Row | Target | Tidewater | etcd | Met |
|---|---|---|---|---|
| Watch lag, p99, for 15 s at twice the rate held, with the members on two cores. Quiet | 1 s | 1.25 s and 2 errors, at 22,300 writes a second with a p99 of 3.4 s | 0.82 s, at 5,400 with 1.3 s | No |
| Ten API servers fill their caches at 100 MB/s each, during 1,000 pod writes a second. Busy | 10 GB | 3 GB: all in 31 s, with a write p99 of 0.18 s | All in 36 s; 9.4 s, and 1,726 writes timed out | At 3 GB |
| The same with 10 GB, on 8 cores of a machine with other loads | 10 GB | All in 101 s, with a write p99 of 20 ms, in 12 GB of memory | Not run | Yes |
| Disk writes for each byte of pods | 2.5 | 4.6 | 2.6 | No |
| Node leases a second, held for 4 s, with three members on 24 cores. Quiet | 100,000 | 98,388 of 100,000 offered, with a write p99 of 73 ms | 9,804 of 10,000; 215 ms | Only by the 97% rule; 101,614 at most |
| Ready after a power cut, one member; all listed. Busy | 32 GB in 3 s | 3 GB: 1.1 s; 16 s | 12.7 s; 34 s | At 3 GB |
| etcd's benchmark of renewals, a second, with 10, 100 and 1,000 clients. Quiet | Twice etcd | 5,499; 38,156; 93,044 | 12,108; 46,177; 56,721 | No |

## Real API servers

`run controlplane 5000 10000 2`, busy: Kubernetes 1.34.3 on kubeadm's manifests, with kwok's nodes and mutual TLS. The API servers and controllers took three of the four cores in use, so neither store reached 10,000 pods.

| | Tidewater | etcd |
|---|---|---|
| Pods running after 150 s | 4,333 | 4,533 |
| API write, p50 and p99 | 42 and 323 ms | 51 and 376 ms |
| Consistent list | 19 and 92 ms | 34 and 105 ms |
| Three members' cores; MiB each | 0.82; 292 | 1.15; 253 |
| Leader killed, twice: the slowest write; failed writes | 2.1 and 0.12 s; none | 7.0 and 7.0 s; 3 |
| Power cut: store ready; pods listed | 1.0 s; 4.2 s | 16.7 s; 20.2 s |
| The same, with two of three back | [Waits](bare-majority.md) | 9.9 s; 13.2 s |

A second run of Tidewater had three API servers, and 6,026 pods after 150 s. Its slowest writes were 0.41 and 0.57 s, and one failed at each kill, when the API server's connections to that member broke. After the power cut it was ready in 1.1 s, and pods were listed in 6.1 s. One election came 8 ms after the kill was seen. In the other the starved process took 0.6 s to close its sockets, which may also explain the 2.1 s above.

After the power cut, the pods were no fewer than before, the probe's last acknowledged write was there, and no API server logged `no leader`. The power cut kills every program and drops restart notes and the page cache. Unsynced writes survive it.

## What stands in the way

**Watch lag.** It is bounded, but near the target: three busy runs had a p99 of 0.67, 0.69 and 1.66 s. The figure starts when a write is sent, so it includes the write's own wait in the node. In the worst run the node's gauge of lag peaked at 1.04 s, and it had limited its writers to 7 MB/s. Its two cores were full, so the limit does act, but only once readers are 200 ms late and the writes already admitted still have to be delivered. That account is inferred, and a tighter rule was not tried. The quiet run did not print what its 2 errors were.

**Node leases.** The driver is the limit. At 120,000 offered it used 7.7 of its 8 cores, and the three members 7.4 of their 24.

**Size.** Loading 3 GB took 9.3 GB of disk and 3.6 GB of memory, so the busy machine had no room for 10 or 32 GB. A start reads only the keys: 2 GB was ready in 0.96 s, and 3 GB in 1.08 s. On a larger machine there is still no figure for 32 GB. A run with 24 GB was stopped after 330 s. One with 20 GB loaded in 178 s, in 23 GB of memory and 29 GB of disk, and its power cut then ended with `required revision has been compacted`. Probably the check's list outlasted the scenario's compaction every 10 s, but that was not confirmed.

**Disk writes.** One member had a file system of its own on a loop device, and 30,000 pods were overwritten at 10 MB/s for 60 s. The device took 46 MB/s, and 26 under etcd. Of that, 11.9 were passed to `write` for the log and 30.0 for history and checkpoints. The other 4 are the file system's, and partial blocks. So four copies remain, and no merge: the log's, a run's, and the value and the previous value in history. Tuning can remove none. A value would skip its run only if checkpoints were further apart than its overwrites, which here is 300 MB of replay. The rest takes [two changes of format](fewer-merges.md#what-stands-in-the-way). Under the real control plane, whose writes are small, the stores were nearly level: 574 and 525 MiB a member.

**Renewals.** Each of the benchmark's clients waits for one renewal before it sends the next, so the rate is the clients over the latency. etcd answers from its leader's memory, in 0.8 ms at the median with 10 clients. Tidewater [commits each round](renewals.md), in 1.7 ms, and twice etcd would need 0.4 ms. Rounds are shared, so the ratio rises with the clients, from 0.45 to 1.6. On six busy cores it was 0.73 to 2.2. Answering a repeat from the margin of the last renewal would save the commit, but would rest the lease's promise on one node's clock, so it was not built. Kubernetes renews no leases of this kind.

**Watches that slow nobody** (watch-lag-1). Under kubeadm each API server uses only its own member, and one of them carries the controllers' writes. `kubeload -stacked` plays that. At 34,500 offered writes a second, Tidewater took 15,000 with a watch p99 of 0.69 and 0.34 s in two spans of 15 s. etcd took 3,200, with 0.79 and 0.70 s. The writer watches what it writes, so it is slowed when equal readers fall behind. An API server that is slower than the writer's is still not waited for. That needs a rate for the whole cluster, which would let two readers of any node slow all of them, and so make watch-lag-2 worse. Both stay open.

## Other stores' load shapes

| Shape | Result |
|---|---|
| 500 watches with logins, members 20 ms apart | Open in 0.23 s |
| Puts of 100 KB, members 150 ms apart | 17.6 MB/s, in 4.4 round trips each |
| 600,000 keys deleted and compacted | Memory falls from 899 to 349 MiB in 25 s |
| 500 clients that never pause, on a shared core | Fails: about 100 wait over 15 s. [A fix was taken back](bugs/overload/busy-clients-kept-others-out.md) |
