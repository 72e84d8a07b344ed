# Watches that fall behind slow the writers

> Area: overload. Status: current. Result: Under Kubernetes' overload, the p99 of events falls from 9.6 s to 0.6 s.

## The problem

`tests/kubernetes/run overload` offers twice the writes that can be held. Watches fell behind by 8 s in 15, and consistent lists failed. Lag fed only a metric.

## The window

Go's client widens its window only after a round trip with the highest bandwidth so far, to twice the bytes that came in it. A node answered its probe after 32 KiB. One quick burst then set a record that a busy client never beat. Now the answer waits 100 ms while most bytes are those of watches or streamed lists. By itself, that took the window of a steady watch from 0.1–0.3 MB to 1.9–6.4 MB.

Waiting on all connections would hold a joiner's first lists to 64 KiB a round trip for 100 ms. So a long plain list can still set such a record before the watch begins.

## Who slows whom

`flow::credit::readers` adds no tuned number: it uses the share, the tolerated delay and the longest pause. The node's rate has since been [limited to root's streams, and in time](bugs/overload/two-readers-limited-a-node.md).

| Option | Why not |
|---|---|
| Any late watch | One stuck reader stops the cluster, and a fleet throttles its own start |
| Shrink the window | The least window still passes 32 MB/s at a trip of 1 ms, and writes that come singly all pass as modest. A rate paces the reserve too |
| Only the reader's own writes | Does nothing if others write. Kept, since a node may have just one API server's watch |
| Only the node's rate, from two readers | Misses that one reader. Kept beside the other |
| A rate for the whole cluster, from the leader | Needs a new peer message. Not built, so writers that use only other nodes are not slowed |

**Two wrong guesses,** both shown by fixed windows of 256 KiB on connections that do not write. At first a reader had kept up only if it was on time after it had proved fast, so a sudden flood passed for a catch-up. Now any delivery that leaves nothing owed counts. The lag still reached 9 s, since one slow second or one held delivery excused a reader until it was current, which it never was again. Now only a stall of 8 s does. The p99 there fell from 9.8 s to 1.2 s, which is what slowing the writers gains by itself.

## Result

Single runs, with three members and the driver on three shared cores. Rates varied twofold with the host's load.

| | Writes a second | Events, p50 and p99 | Failed lists |
|---|---|---|---|
| Before | 10,788 | 4.5 s, 9.6 s | 14 |
| After | 10,781 | 0.14 s, 0.55 s | 0 |
| After, but with those guesses, on a busier host | 6,817 | 0.22 s, 0.97 s | 0 |
| etcd 3.7, on that host | 3,976 | 0.36 s, 0.74 s | 0 |
