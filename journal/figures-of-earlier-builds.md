# Figures of earlier builds

> Area: performance. Status: superseded. Result: The published figures before 0.4.0.

These were the published figures before 0.4.0 was measured. [Performance](../docs/performance.md) has the current ones.
The short leadership lags of `23c336a` and `7f491ca` came from deferred grace, which [was removed](bugs/leases/deferred-grace.md).

The fleet is [the drill's](../docs/drill.md#the-fleet): 40,000 instances and 2,000,000 keys of 1 KiB, on five nodes with fsync on
and default settings. A figure is from a single run unless it has a range. No run lost a session or failed a check unless
its row says so. 0.1.0 is `76b6cf1`.

Apart from the sections that name a later build, nearly all of these figures are from builds before `76c9deb`.

## The blip on format 4

On the [one machine](#on-one-machine) below, without LTO, with the next section's command for `blip` alone. Three runs each, alternately. [Every run](full-size-runs-of-format-4.md) passed every check.

| Figure | Target | `d0e4c37` | `68b8e21` | |
|---|---|---|---|---|
| Steal, % | | 15.9, 0.2, 0.2 | 0.4, 1.2, 3.0 | |
| Ready p50, ms | | 47, 24, 26 | 23, 24, 27 | |
| Ready p99, ms | 20 | 1,638, 328, 643 | 101, 469, 169 | **missed** |
| Cores | 6 | 11.0, 10.0, 10.0 | 10.2, 10.2, 10.8 | **missed** |
| Put p99, ms | 15 | 111, 133, 152 | 27, 150, 72 | **missed** |
| Event delivery p99, ms | 250 | 676, 208, 199 | 196, 218, 213 | met |

The ranges overlap in every row, so **these runs show no gain.** Both builds had a few slow seconds, which put their p99 well above the earlier runs below. The cause was not traced.

## The cost of format 3

On the [one machine](#on-one-machine) below, both built without LTO, and run alternately four times each. Every run passed every check.

```sh
tidewater drill blip failover --instances 40000 --give-up 30 --warm-up 12 --seed 7 --server "BUILD serve"
```

| Workload | Figure | `76c9deb` | `94c511e` |
|---|---|---|---|
| `blip` | Steal, % | 12.9, 1.6, 0.4, 0.2 | 9.6, 0.2, 0.2, 1.1 |
| | Ready p99, ms | 125, 113, 82, 96 | 89, 110, 86, 55 |
| | Put p99, ms | 23, 23, 18, 27 | 20, 20, 19, 12 |
| | Cores | 11.8, 10.9, 10.4, 9.8 | 11.3, 10.5, 10.3, 11.1 |
| `failover` | Steal, % | 3.2, 0.5, 0.1, 0.1 | 0.3, 0.1, 0.1, 0.2 |
| | Ready p99, ms | 406, 438, 373, 391 | 412, 401, 401, 395 |
| | Put p99, ms | 47, 37, 26, 33 | 51, 37, 39, 38 |
| | Event delivery p99, ms | 414, 393, 276, 272 | 455, 305, 330, 350 |
| | Writes resume, s | 0.30 | 0.30 to 0.31 |

The ranges overlap in every row. In the two quiet pairs of `failover`, events were 20 to 29% later. These runs have no logins, TLS or client libraries.
[Earlier runs](cost-of-the-fixes.md) found single calls and lock hand-overs about an eighth slower.

## On one machine

A virtual machine with 32 AMD EPYC vCPUs and one virtual disk, which ran nothing else. Each node has 3 cores, and the drill
has the rest and talks to them over loopback.

```sh
cargo build --release -p tidewater && sync
target/release/tidewater drill blip --instances 40000 --give-up 30   # or any workload
target/release/tidewater drill blip --instances 40000 --give-up 30 --server "/path/to/0.1.0/tidewater serve"
```

Every binary is such a release build unless marked. In each comparison the newer build's drill drove every server, with `--warm-up 12` unless the journal says otherwise.
**The machine shared its host.** *Steal* is the CPU that other tenants took, and over 1% counts as disturbed. [The journal](one-machine.md#the-final-build) has every run.

Alternately, five runs of `blip` and three of `burst`. Median and range:

| Workload | Figure | Target | `29d4149` | | 0.1.0 |
|---|---|---|---|---|---|
| `blip` | Ready p99 | 15 ms; 25 at worst | 48 ms (36–77) | **missed** | 142 ms (70–963) |
| | Cores, all nodes | 70% of 0.1.0's | 10.2 (9.3–10.9), or 96% | **missed** | 10.6 (10.3–12.0) |
| | Leadership lag | 0.5 s | 0.20 s | met | 0.20 s (0.20–0.23) |
| | Put p99 | 15 ms | 11 ms (7.8–14.9) | met | 34 ms (12–100) |
| | Event delivery p99 | 250 ms | 184 ms (181–238) | met | 201 ms (192–301) |
| | Global key | 300 ms | 241 ms (230–267) | met | 258 ms (233–690) |
| `burst` | All ready | 4 s | 7.5 s (7.2–7.6) | **missed** | 12.3 s (12.0–14.3) |
| | Leadership lag | | 0.20 s | | 0.43 s (0.40–1.02) |
| | Renewal p99 | | 63 ms (55–66) | | 537 ms (463–680) |
| | Put p99 | | 49 ms (43–49) | | 175 ms (160–256) |
| | Event delivery p99 | | 2.3 s (2.2–2.4) | | 8.0 s (7.0–8.7) |

**Three of the five pairs of `blip` were disturbed,** with 1 to 13% of steal, and so was one `burst` of each build. In the other two pairs the ready p99 was 36 and 38 ms against 70 and 71,
on 88% of the cores. On a quieter host the gap is smaller: there `63e81c5` had a median of 34 ms against 42.

Single runs. "Twice `blip`'s" is twice the 48 ms above. None is within twice `blip`'s target.

| Workload | Figure | Target | Measured | | Steal | Build |
|---|---|---|---|---|---|---|
| `steady --duration 30` | Put p99; global key | 8; 100 ms | 9.0; 123 ms | **missed** | 0.2% | `29d4149` |
| | Largest node | 3.5 GiB | 3.05 GiB | met | | |
| `blip-secure` | Ready p99 | Twice `blip`'s | 54 ms | met | 0.5% | `29d4149` |
| `blip` at 80,000, with 1,000,000 keys | Ready p99; global key | 50; 500 ms | 205; 786 ms | **missed** | 2.5% | `29d4149` |
| | Leadership lag; delivery p99 | 0.5; 1.2 s | 0.23; 0.66 s | met | | |
| `power-cut --go-client 2` | Serving; ready p99 | 1.5; 5 s | 1.1; 1.3 s | met | 1.6% | `29d4149` |
| | All ready; leaders back | 32; 12 s | 30.0; 9.2 s | met | | |
| `blip-silent` | Ready p99 | Twice `blip`'s | 58 ms | met | 0.3% | `a36f66d` |
| `blip --start quick` | Ready p99 | 10 ms | 19 ms | **missed** | 0.6% | `a36f66d` |
| `burst --start quick` | All ready | 2.5 s | 7.2 s | **missed** | 2.6% | `a36f66d` |
| `renewal-storm` | Renewal p99 | 250 ms | 166 ms | met | 0.3% | `a36f66d` |
| `two-down` | All ready | 31 s | 30.1 s | met | 0.3% | `a36f66d` |
| `overload --duration 30` | Useful throughput | 90% of peak | 65% of 192,000 puts/s | **missed** | 0.8% | `a36f66d` |
| | Normal latency after the overload | 2 s | 1.9 s | met | | |
| | And after the surge | 2 s | 3.0 s | **missed** | | |
| `slow-watchers --duration 30` | Ready p99; a node's growth | Twice `blip`'s; 512 MiB | 41 ms; 69 MiB | met | 0.7% | `1121c85` |
| `slow-commits` | All ready | 33 s | 31.8 s | met | 0.2% | `1121c85` |
| `catch-up --cold-cache` | All caught up | 20 s | 20.2 s | **just missed** | 0.1% | `c7ad885`, no link-time optimization |
| | Put p99 | 25 ms | 14 ms | met | | |

**`overload` varies widely:** three runs of `7208c6f`, without link-time optimization, served 74,000 to 146,000 puts a second. In the one that was sampled, [write credit](../docs/overload.md#write-credit) held writes to the pace of checkpoints and sealing, with cores to spare.
In the table's run other clients' puts had a p99 of 4.2 s. The drill said that it may have been the bottleneck in every `burst`, and in `overload` and `renewal-storm`.

With passwords, `--audit-writes` on the config keys, [limits](../docs/capacity.md#tenants) on the fleet's user and two prefixes, and `tidewater top` running throughout, a `blip` of `29d4149` had a ready p99 of 63 ms
and a median of 27 ms, on 10.3 cores. With none of them it had 109 and 24 ms, on 9.5 cores. That is one pair, with 2.2% and 1.1% of steal, so it cannot show that they cost nothing.

**Not run** at full size on this design: a warm `catch-up`, any other workload with `--go-client`, and 0.1.0 beside the single runs.
[Starting cold](../docs/internals/node.md#starting-cold) has the time to serve for other shapes of data.

### Beside etcd and the baseline

etcd 3.7.5 ran with `--server "etcd --quota-backend-bytes 8589934592"`. `raw --duration 1.5` ran three times on each, alternately. It does not report steal.

| A second | `1121c85` | 0.1.0 | etcd | Times etcd; the target is 5 |
|---|---|---|---|---|
| 1,000 clients: puts, in thousands | 159 (124–161) | 132 (123–136) | 36 (35–36) | 4.4, **missed** |
| Linearizable gets, in thousands | 400 (245–405) | 309 (308–347) | 81 (79–87) | 4.97, **missed** |
| Transactions, in thousands | 139 (121–145) | 127 (124–131) | 30 (29–32) | 4.7, **missed** |
| Lock hand-overs | 747 (635–767) | 575 (571–654) | 117 (111–143) | 6.4, met |
| One client: puts | 906 (845–998) | 899 (771–941) | 693 (677–718) | No slower, as in the other three: met |

One later run of `a36f66d`, with no etcd beside it, was inside each of those ranges of `1121c85`.

| `blip`, one run each | Server | Ready p99 | Leadership lag | Cores | Steal |
|---|---|---|---|---|---|
| 4,000 instances, the most that etcd carried | `1121c85` | 20 ms | 0.20 s | 3.4 | 0.1% |
| | etcd | 1,171 ms | 5.1 s | 7.5 | 0.1% |
| 40,000, at another time than the `blip` above | The baseline, `cf7f7e2` | 2,703 ms | 0.27 s | 11.8 | 4.8% |

### What limits the misses

The floors are estimates, from a toy server that makes the same socket writes. The causes come from the drill's steps and from [one shard's profile](deliveries.md#what-is-left), not from traces of these runs.

| Miss | Bottleneck | Distance |
|---|---|---|
| `blip`: CPU | About 97 socket writes for each instance. Half of a shard is the kernel | 1.5 times the floor of 6 cores |
| `blip`: ready p99 | 27 round trips, five of them commits of 2.2 ms. The slowest second is the first, as the old connections are reset | The median, 18 ms when undisturbed, is already over the target. At 4,000 instances it is 14 ms |
| `burst` | CPU: the nodes use 13 to 14 of their 15 cores, and instances wait to be admitted | 4 times the floor of 2 s. The drill itself needs 3 to 4 s |
| `blip` at 80,000 | CPU: 13 of 15 cores on average, so events are held longer | 4 times the target |
| `overload` | Write credit, in the one run that was sampled. In the table's run the flooders got only 70% of the peak sent, and under 1% was refused | 25 points under the target |
| `raw` | [A put's latency, and CPU for gets](raw.md#what-limits-it-now) | Up to 12% short of the target |

The misses of the quick start and of `steady`'s latency were not traced.

## The shards' cost

One run each on that machine, without LTO and with at most 100,000 data keys. The later build has batched reads of renewals, prefetched deliveries and cached long lists.
The journal has [every run](shard-cost.md), and how that build differs from what ships.

| Workload | Figure | Target | `8699721` | Later | |
|---|---|---|---|---|---|
| `blip` | Ready p99; cores | 20 ms; 6 | 34 ms; 9.9 | 31 and 36 ms; 9.4 and 9.6, in two runs | **missed** |
| `steady` | Cores | 2.6 | 5.2 | 4.9 | **missed** |
| `scripts/bench-fault.py none` | Ready p99 | 60 ms | 334 ms, with the generator's garbage collections | 114 ms, without them | **missed** |
| One service of 5,000 that watches itself, with values of 500 B, on three nodes of one core | Cores | A third | 2.5 | 2.4 | **missed** |
| | Put p99; ready p99 | 200 ms; none | 11; 171 ms | 8; 79 ms | met |

## A fault at the peak

[`scripts/bench-fault.py`](../docs/internals/testing.md#a-fault-at-the-peak): 10,000 real Go clients and five nodes of 2 cores, on one machine with 32 AMD EPYC cores, built without LTO.
No session was lost. Steal was under 5% in the runs of `23c336a` and `d0e4c37`.

etcd's client, unchanged. Three runs of each build, alternately:

| Fault | Figure | `d0e4c37` | `23c336a` | Target |
|---|---|---|---|---|
| None | Ready p99, ms | 98, 58, 79 | 58, 72, 62 | 60, **met once** |
| The leader is killed | Ready p99, ms | 458, 330, 378 | 196, 116, 98 | Within 50 ms of no fault, **met twice**. The miss had 4% of steal |
| | Leadership lag, s | 1.54, 1.51, 1.50 | 0.29, 0.26, 0.23 | 0.7, met |

Silent nodes. Each cell has the ready p99, the slowest start and the leadership lag, in seconds, from one run. [The freeze guard](figures-published-with-0.5.0.md#the-freeze-guard) has etcd's client unchanged.

| Client | Silent | `--silence freeze-all` | `--silence drop` | Target |
|---|---|---|---|---|
| The Go module | The leader | 0.24; 0.39; 0.52 † | 0.28; 0.41; 0.54 † | 0.5; any; 1, met |
| | Two followers | 0.22; 0.35; 0.18 † | 0.22; 0.39; 0.20 † | |
| etcd's, with the [dial options](../docs/clients.md#dial-options-for-etcds-go-client) | The leader | 0.41; 1.6; 1.0 † | 0.41; 1.5; 1.0 | 1; 2; 2, met |
| | One follower | Not run | 0.07; 1.2; 0.58 | |
| | Two followers | 0.21; 1.2; 0.60 † | 0.18; 1.3; 0.68 | |

A † marks a run of `7f491ca`. The others, and these single runs, are of `23c336a`. The drill's have 40,000 instances, nodes of 3 cores and 100,000 keys.

| Fault | Client | Ready p99 | Leadership lag | Target |
|---|---|---|---|---|
| A power cut of 2 s, which only the lag includes | etcd's | 0.18 s | 2.3 s | |
| The same, and one machine stays dark | etcd's | 0.41 s | 2.6 s | Within 1 s of that, met |
| `bad-link` | The drill's | 0.26 s | 1.9 s | 1.5 s; 2 s, met |
| `failover-pause` | The drill's | 2.6 s | 2.2 s | A lag of 1 s, **missed**. Writes resume after 0.33 s, but this client takes seconds to leave the frozen node |

## On separate machines

Five voters of 4 cores, with mutual TLS, and twenty machines of [real Go clients](../docs/internals/testing.md#real-go-clients). At 40,000 each knows two nodes, since a node
has 20,000 descriptors. **The test network is a tunnel that takes about 1.3 of a loaded voter's cores,** a round trip takes 2 ms, and the hosts withheld
up to half a core more, so the voters had little CPU to spare. Machines differ in speed. A ‡ marks a figure of 0.1.0 from another set of them.
[The journal](go-fleet.md#a-second-sitting-on-separate-machines) has every run.

40,000 Go clients, three runs of each build, alternately:

| Workload | Figure | Target | `e20683b` | | 0.1.0 |
|---|---|---|---|---|---|
| `blip` | Ready p99 | 2 s | 1.3, 1.9, 2.1 s | met twice | 21 to 37 s |
| | Calls that timed out | 0 | 0 | met | 22,319 to 79,528 |
| | All ready | | 30.7 to 31.3 s | | 43 to 56 s |
| `power-cut` | All five serve | 1.5 s | 1.7, 1.8, 2.3 s | **missed** | 30 to 35 s |
| | Ready p99 | 5 s | 2.2, 2.4, 2.9 s | met | 49 to 53 s |
| | All ready | 32 s | 30.7 to 31.5 s | met | 57 to 63 s |
| | Leaders back | 12 s | 9.9 to 10.8 s | met | 54 to 58 s |
| | Calls that timed out | | 0 | | 165,476 to 202,377 |

In `power-cut` the voters lose their unsynced writes and their caches, and start 3 s later on disks of 125 MiB/s. Three of the five served within 1.5 s in every run.
0.1.0 had not started all of its first fleet when the power went.

Single runs, at `63e81c5` unless the row names another build:

| Client | Workload | Figure | Target | Measured | | 0.1.0 |
|---|---|---|---|---|---|---|
| etcd's Go client | `blip`, 18,000 with five endpoints | Ready p99 | 2 s | 0.45 s | met | 2.3 s |
| | The same, with the leader killed | Ready p99 | 3 s | 0.84 s | met | 20 s; two never ready |
| | `power-cut` with one machine dark | Serving | 4.5 s | 4.48 s | met | 30 s |
| | | Ready p99 | 5 s | 10.0 s | **missed** | 62 s |
| | `late-store` | All ready, after the first node serves | 25 s | 19.5 s | met | 41 s‡ |
| | `slow-node`: a tenth of its CPU | Ready p99 | 1.5 times the 0.26 s of a first fleet with it off | 0.39 s | **just missed** | 2.3 s |
| | `slow-node`: fetching a snapshot | Ready p99 | The same | 0.36 s | met | |
| | `bad-link`: 2,000 clients, 35% loss, at `75ea3aa`† | The leader gives way | 5 s | 2.4 s | met | Never; 83 sessions given up‡ |
| The Go module | `power-cut` | Ready p99; leaders back | 5; 12 s | 1.0; 9.3 s | met | |
| | | All five serve | 1.5 s | 2.5 s | **missed** | |
| | `late-store` | All ready, after the first node serves | 25 s | 12.9 s | met | |
| | `failover-pause` | Ready p99 | | 1.8 s | | |
| | | Leadership lag | 3 s | 3.7 s | **missed** | |
| The drill's | `blip`, at `e20683b` | Ready p99 | Half of 0.1.0's | 1.54 s | **missed** | 2.28 s |
| | The same with the quick start | Ready p99 | A tenth of that 2.28 s | 0.28 s | **missed** | |
| | `power-cut` | Ready p99; leaders back | 5; 12 s | 2.9; 10.6 s | met | 42; 30 s, and puts went unanswered |
| | | Serving | 1.5 s | 1.75 s | **missed** | 23 s |
| | `burst` | All ready | | 25.1 s | | 38.8 s |

In the Go module's `late-store`, 3,679 reports came of a session in doubt, though none was lost.

**Three of these voters start the fleet slowly, and with little margin.** With two cut off 6 s into the drill's blip, `75ea3aa` passed every check in five runs, four of them†.
All were ready after 43 to 59 s, with a p99 of 15 to 31 s and a leadership lag of 9 to 14 s. 0.1.0 had 1,654 instances not ready after 60 s in its one run, though it lost no session.
`e20683b` and `63e81c5`, which are slower to take a line of handshakes, **lost 7 to 44 sessions** in three runs of three: [the journal](two-cut-off.md#sessions-lost-again) has the cause.
One more `blip` of the Go fleet, at `75ea3aa`, had a ready p99 of 1.4 s. A † marks a build without link-time optimization.

## With replicas

The drill's fleet on separate machines, without TLS, with 4,000 instances for each [replica](../docs/capacity.md) of 6 cores. A round trip takes 2 to 3 ms, and the
tunnel takes about 1.3 cores of each replica. Each size is a single run on other machines. [The journal](tenfold.md) has every run.
The targets are a ready p99 of 250 ms and a lag of 1 s, or 2 s and 4 s with the leader and a fifth of the replicas killed. **No size met them.**

| Instances | Data | Fault | Ready p99 | Leadership lag | Checks | Build |
|---|---|---|---|---|---|---|
| 40,000 | 0.2 GB | | 367 ms | 0.25 s | Passed | `29d4149` |
| 100,000 | 0.2 GB | | 705 ms | 0.38 s | Passed | `533461a`† |
| The same machines | 0.2 GB | | 1,729 ms | 1.6 s | Passed | 0.1.0† |
| 200,000 | 0.2 GB | Leader and a fifth | 2.5 s | 6.4 s | Passed | `29d4149` |
| 400,000: `tenfold` | 2 GB | | 20 s | 39 s | **Failed:** 4% of the background puts were not acknowledged | `c33563b` |
| 400,000 | 2 GB | Leader and a fifth | 66 s | No leaders after 65 s | **Failed:** 13% never got ready, and views were incomplete | `c33563b` |

None lost a session or gave a wrong answer. At 400,000 the limit is [the apply thread](../docs/capacity.md#what-limits-it), which is nearly full even on a voter
with no fleet. Waiting for a core, which is the test network's share, is a sixth of its time on a replica. On yet other machines, 0.1.0
[passed every check of `tenfold`](separate-machines.md) without a fault, with 17 s and 29 s.

## Measured only on 0.1.0

These have not been repeated since write credit and the checkpoint's format changed.

Moving 2,000,000 keys of 1 KiB ([commands](import-and-restore.md)):

| | Took |
|---|---|
| Import, from a file in memory | 10.0 s |
| Verify; restore | 2.0 s; 4.9 s |
| `tidewater backup`, under the fleet | 7.4 s |
| Rebuilding a wiped node, under the fleet, until it serves | 11.0 s |

[Every call beside etcd](figures-published-with-0.5.0.md#every-call-beside-etcd), [the comparison with ZooKeeper](../docs/performance.md#beside-etcd-and-zookeeper) and [frozen nodes](figures-published-with-0.5.0.md#the-freeze-guard) have pages of their own.
