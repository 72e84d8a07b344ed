# The figures that were published with 0.5.0

> Area: performance. Status: current. Result: Every figure of that manual, with its build and method; most are from earlier builds.

## Method

The machine is a virtual one with 32 AMD EPYC vCPUs and one virtual disk, and it ran nothing else. The cluster has five voters with fsync on and default settings.
The load is open loop, and its generator checks the answers. No run lost a session or failed a check unless the text says so.

Only [the next section](#050-beside-040) was measured on 0.5.0. The others are from 0.4.0 or earlier. The two versions in a table ran alternately, three times each, as release builds unless a section says otherwise. **A cell gives the median run, and the worst run in parentheses.** A cell without parentheses is a single run.
The machine shared its host, and *steal* is the share of CPU time that other tenants took. The journal has [every run of 0.4.0 beside 0.3.0, with its commit and steal](figures-of-format-4.md),
and [the figures of earlier builds](figures-of-earlier-builds.md).

The commands on this page need these programs:

```sh
cargo build --release -p tidewater
go -C tests/go build -o "$PWD/target/" ./cmd/gofleet ./cmd/gauge ./cmd/etcd
sync
```

## 0.5.0 beside 0.4.0

[The drill](../docs/drill.md#workloads) plays 40,000 instances against a store of 100,000 keys. Neither build had link-time optimization, and steal was at most 1.1%.
The build of 0.5.0 was `16f04d25`, which lacks its last fixes. The journal has [every run](cost-of-format-6.md).

```sh
CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release -p tidewater
target/release/tidewater drill blip failover raw blackout --instances 40000 --data-keys 100000 \
  --clients 20 --give-up 20 --warm-up 10 --duration 1.5 --seed 7
```

| Workload | Figure | 0.5.0 | 0.4.0 |
|---|---|---|---|
| `blip` | Ready p99 | 33 ms (35) | 32 ms (36) |
| | Leadership lag | 0.21 s (0.22) | 0.22 s (0.23) |
| | Cores, all nodes | 9.9 (10.0) | 9.8 (10.0) |
| `failover`: the leader is killed | Ready p99 | 87 ms (90) | 91 ms (91) |
| | Leadership lag | 1.51 s (1.52) | 1.51 s (1.52) |
| | Event delivery p99 | 336 ms (342) | 293 ms (309) |
| `blackout`: every node is off for 1 s, and keeps its page cache | The nodes serve, after their start | **0.38 s (0.39)** | 0.23 s (0.25) |
| | Ready p99 | **220 ms (226)** | 110 ms (166) |
| | Every service has a leader, after the nodes' start | 8.3 s (8.4) | 8.4 s (8.4) |
| `raw`, each second | 20 clients: hand-overs of one lock | **429 (427)** | 607 (557) |
| | One client: locks | 390 (381) | 416 (413) |
| | One client: gets | 2,911 (2,898) | 3,093 (2,999) |

**0.5.0 hands over a contended lock 29% less often, and its ready p99 after a blackout is twice as long.** A hand-over by the Lock call takes a second commit, and a restarted member [holds its clients back](../docs/guarantees.md#how-long-a-start-takes) for 0.2 s.

The journal shows [where the time goes](where-the-time-goes.md) on 0.5.0 with the full store, beside the least that the machine needs.

## On one machine

[The drill](../docs/drill.md#the-fleet) plays 40,000 instances against a store that holds 2,000,000 keys of 1 KiB. Each node has 3 cores, and the drill has the rest.

```sh
target/release/tidewater drill blip burst steady --instances 40000 --give-up 30 --warm-up 12 --duration 15 --seed 7
```

| Workload | Figure | 0.4.0 | Target | 0.3.0 |
|---|---|---|---|---|
| `blip`: all start over 30 s | Ready p50 | 26 ms (26) | | 24 ms (27) |
| | Ready p99 | 88 ms (100) | 20 ms, **missed** | 50 ms (126) |
| | Leadership lag | 0.21 s (0.23) | 0.5 s, met | 0.20 s (0.20) |
| | Cores, all nodes | 9.8 (10.9) | 6, **missed** | 9.7 (10.1) |
| | Put p99 | 23 ms (27) | 15 ms, **missed** | 10 ms (27) |
| | Event delivery p99 | 200 ms (336) | 250 ms, **missed** in one run | 184 ms (185) |
| | Steal | 1.5% (4.7) | | 0.7% (0.9) |
| `burst`: all start within 1 s | All ready | 10.3 s (12.5) | 4 s, **missed** | 10.3 s (13.2) |
| | Steal | 7% (8) | | 9% (19) |
| `steady`: nothing restarts | Cores, all nodes | 5.1 (5.4) | 3.4, **missed** | 5.4 (7.0) |
| | Put p99 | 12 ms (20) | 8 ms, **missed** | 9 ms (22) |
| | Memory of the largest node | 3.2 GiB (3.2) | 3.5 GiB, met | 3.2 GiB (3.2) |
| | Steal | 1% (2) | | 2% (15) |

**These runs show no gain over 0.3.0.** In `blip` every median of 0.4.0 is worse. Its runs had more steal, and the two builds' ranges overlap in every row but event delivery.
`burst` and `steady` ran at another time, on a busier host. In `burst` the nodes used up to 14 of their 15 cores, and the drill reported that it may have been a bottleneck too.
On that host the project's unoptimized baseline, `cf7f7e2`, had a ready p99 of 2.8 s (3.8) in `blip`, on 11.7 cores, with 3 to 4% of steal.

Three more blips of 0.4.0 had [`tidewater fleet --watch`](../docs/monitoring.md#the-fleet) running beside them, with 0.1 to 4% of steal.
Their ready p99 was 75 ms (84), on 9.5 cores (9.6). So any cost of watching is smaller than the host's noise.

### A smaller fleet

This is `blip` with `--instances 4000 --warm-up 3`, on a quiet host. Neither build had link-time optimization.

| Figure | 0.4.0 | Target | 0.3.0 |
|---|---|---|---|
| Ready p99 | 19.5 ms (19.7) | | 21.8 ms (22.0) |
| Cores, all nodes | 3.1 (3.1) | 1.7, **missed** | 3.7 (3.7) |

That is the largest fleet that etcd 3.7.5 carried. In one earlier run, its ready p99 was 1.2 s, on 7.5 cores.

### With real Go clients

etcd's Go client costs more than the drill's. Here 18,000 of them start over 30 s, and each connects to all five nodes.

```sh
target/gofleet local -server target/release/tidewater -instances 18000 -data-keys 100000 -give-up 30s
```

| Figure | 0.4.0 | 0.3.0 |
|---|---|---|
| Ready p50 | 48 ms (68) | 55 ms (66) |
| Ready p99 | 5.7 s (9.1) | 4.2 s (9.3) |
| Leadership lag | 0.17 s (0.23) | 0.20 s (0.20) |
| Watch creations that timed out and were repeated | 78 (3,526) | 0 (5,056) |
| How late the generator started an instance, p99 | 183 ms (221) | 139 ms (227) |
| Steal | 3% (8) | 10% (10) |

**The generator was short of CPU:** it had 17 cores, and [needs about 30](../docs/internals/testing.md#on-several-machines) for this fleet. In the one run without steal, 0.4.0's ready p99 was 0.86 s.
A fleet of 40,000 real clients was not run on 0.4.0.

## A fault at the peak

10,000 real Go clients start over 15 s, against nodes of 2 cores that hold 100,000 keys. [The fault](../docs/internals/testing.md#a-fault-at-the-peak) comes 6 s into the blip.
A *silent* node has all its packets dropped for 11 s, like a machine that has lost its network.

```sh
scripts/bench-fault.py kill-leader
scripts/bench-fault.py silent-leader --silence drop -- -module   # or -- -dial-options
```

| Client | Fault | Ready p99 | Target | Leadership lag | Target | 0.3.0: ready p99; lag |
|---|---|---|---|---|---|---|
| etcd's, unchanged | None | 68 ms (69) | 60 ms, **missed** | 0.20 s (0.20) | | 67 ms (1,571); 0.20 s (0.21) |
| | The leader is killed | 90 ms (100) | Within 50 ms of no fault, met | 1.5 s (1.5) | 0.7 s, **missed** | 432 ms (1,102); 1.5 s (1.5) |
| [The Go module](../docs/go.md) | The leader is silent | 233 ms (234) | 500 ms, met | 2.2 s (2.2) | 1 s, **missed** | 979 ms; 2.2 s |
| | Two followers are silent | 216 ms (216) | 500 ms, met | 3.2 s (3.2) | 1 s, **missed** | Not run |
| etcd's, with [the dial options](../docs/clients.md#dial-options-for-etcds-go-client) | The leader is silent | 369 ms (380) | 1 s, met | 2.6 s (2.6) | 2 s, **missed** | 1,195 ms; 2.7 s |
| | One follower is silent | 66 ms | 1 s, met | 1.6 s | 2 s, met | Not run |
| | Two followers are silent | 63 ms (64) | 1 s, met | 3.6 s (4.1) | 2 s, **missed** | Not run |

Steal was under 2%, except for 11% in the worst run of 0.3.0 without a fault. With the dial options, the slowest instance of any run of 0.4.0 was ready after 1.5 s, which meets the target of 2 s.

**Instances get ready sooner after a leader fails than in 0.3.0, but leaderships do not pass on sooner.** After a fault every lease gets [extra time](../docs/internals/consensus.md#grace), so that a live holder can reach another node.
The dead holders' leases get that time too, and it is most of the lag. Any less would cost some live holders their sessions.
For the same reason, an abandoned lease of 8 s lasts about 13 s beside a leader that runs for 100 ms in every 900. The target of 11 s is **missed**.

**etcd's unchanged client loses sessions when a node goes silent,** because it keeps sending calls to that node. In one run with a silent leader, 675 of the 10,000 sessions were lost and the lag was 15 s.
Use the dial options or the Go module.

In a power cut, all five nodes are killed with the fleet and start 2 s later, with their page cache intact. The lag includes those 2 s, and the time to ready does not. These single runs of 0.4.0, which [serves sooner after a restart](#050-beside-040) than 0.5.0, used etcd's unchanged client:

| Fault | Ready p99 | Leadership lag | Target |
|---|---|---|---|
| `power-cut` | 173 ms | 2.3 s | |
| `power-cut-dark`: one machine stays off | 438 ms | 2.6 s | Within 1 s of the row above, met |

## Beside etcd and ZooKeeper

Each store has five nodes of one core, and is called through its usual Go client. The stores take three turns of 1 s at each workload. Tidewater was built without link-time optimization.
[Beside ZooKeeper](../docs/performance.md#beside-etcd-and-zookeeper) has the command, and an earlier build's figures for a fleet's start.

| Each second | 0.4.0 | ZooKeeper 3.9.4 | etcd 3.7.5 | Times ZooKeeper | Target |
|---|---|---|---|---|---|
| 200 clients: puts | 44,235 (43,402) | 17,257 (17,248) | 7,564 (5,202) | 2.6 | 5, **missed** |
| 200 clients: current gets | 88,711 (88,068) | 42,055 (33,665) | 25,758 (23,776) | 2.1 | 5, **missed** |
| One client: locks | 427 (423) | 332 (328) | 322 (290) | 1.3 | 2, **missed** |
| 20 clients: hand-overs of one lock | 400 (393) | 594 (526) | 185 (185) | 0.7 | 2, **missed** |

**ZooKeeper hands over a contended lock 1.5 times as fast as 0.4.0.**

## On separate machines

**These figures were not measured again for 0.4.0 or 0.5.0.** They are from builds between 0.1.0 and 0.2.0, and [the journal](figures-of-earlier-builds.md#on-separate-machines) has the rest of them.

Five voters of 4 cores served 40,000 of etcd's Go clients over mutual TLS, with two endpoints each. The test network cost a loaded voter about 1.3 cores, and a round trip took 2 ms.
In a power cut the voters lost their caches, and started again on disks of 125 MiB/s.

| Workload | Ready p99 | The nodes serve after |
|---|---|---|
| A blip | 1.9 s (2.1) | |
| A power cut | 2.4 s (2.9) | 1.8 s (2.3) |
| A power cut after which one machine stays off | 10 s | 4.5 s |

Three such voters have little margin. With the other two cut off during the drill's blip, the fleet took 43 to 59 s to get ready.

## With replicas

**A fleet of 200,000 gets through a blip with a failover, slowly. A fleet of 400,000 fails, and loses live sessions.** No check found a wrong answer.
The targets at 400,000 are a ready p99 of 0.5 s and a lag of 1 s, or 2 s and 4 s with the failover. All are **missed**.

These are single runs of the drill on separate machines, with a build from before 0.5.0, without link-time optimization. The failover kills the leader and a fifth of the [replicas](../docs/capacity.md).
The hosts withheld 9 to 18% of the median replica's CPU time, 40 to 70% of the worst replica's, and 11 to 40% of the median voter's.

| Instances; replicas | Data | Ready p50; p99 | Leadership lag | Sessions lost | Checks |
|---|---|---|---|---|---|
| 200,000; 50 | 2 GB | 1.4; 10.6 s | 12.2 s | 0 | Passed |
| 200,000; 50 | 0.2 GB | 1.2; 13.3 s | 20.5 s | 0 | Passed |
| 400,000; 80 | 2 GB | The first fleet never came up | | **324,460** | **6 of 16 failed** |

On other machines and with 0.2 GB, builds from before 0.2.0 had a ready p99 of 2.5 s at 200,000 with the failover, and of 0.7 s at 100,000 without it.
Whether the machines or the build make that difference is not known. [The journal](tenfold.md) has every run.

### With too few cores

On one machine, five voters and ten replicas shared 6 cores under the drill's 40,000 instances. Both builds lacked link-time optimization, and 0.4.0 lacked its [rules for starved replicas](starved-replicas.md).
**Every run failed,** because the first fleet was not up within 55 s. No check found a wrong answer. [The journal](figures-of-format-4.md#too-few-cores) has the command.

| Figure | 0.4.0 | 0.3.0 |
|---|---|---|
| Instances ready after 55 s | 28,910 (28,712) | 34,526 (33,380) |
| Live sessions lost | 0 (**2**) | 0 (0) |
| Background puts not acknowledged | 0 (**4**) | 0 (0) |

0.4.0 did worse in two of the three pairs, so **it may cope with a shortage of CPU less well than 0.3.0.**

# Every call beside etcd

One command times the calls through gRPC and JSON, on one Tidewater node and one of etcd 3.7.5, with three cores each and fsync on.
It checks keys, values and revisions against a model, and other replies against what was asked. It leaves out MemberPromote and
MoveLeader, which need a second node, and Downgrade.

```sh
cargo build --release -p tidewater && go -C tests/go build -o "$PWD/target/" ./cmd/etcd ./cmd/gauge
target/gauge -server target/release/tidewater -etcd target/etcd -limit 7s   # -shapes and -only pick parts
```

It takes five minutes on 32 cores, and needs at least 6. Shapes fill and read side by side, but write one at a time, since they share a disk.
The servers take up to five turns each, and a figure is the median turn's mean, until the client holds the whole reply. Snapshot, Compact,
Defragment and changes of members are timed once.

The figures are from one run on a quiet virtual machine with 32 AMD EPYC vCPUs, of `ac4fc12` with the three changes that end at `533461a`.
It was built with `CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`, unlike a release.

## Shapes

The usual store has 20,000 keys of 40 bytes, values of 256 bytes, 10,000 later revisions and one caller. With skew, half of all
puts and gets go to one key. Many callers are skewed too, and each has its own connection.

| Shape | Calls timed | Slower than etcd | etcd's time over ours: median | Least |
|---|---|---|---|---|
| Usual | 145 | 4 | 2.6 | 0.59 |
| Keys × 10 | 145 | 4 | 2.8 | 0.57 |
| History × 10 | 103 | 4 | 2.6 | 0.51 |
| Values × 10 | 103 | 2 | 2.6 | 0.72 |
| Key length × 10 | 103 | 2 | 2.8 | 0.60 |
| Skewed | 103 | 1 | 3.0 | 0.57 |
| Skewed, history × 10 | 103 | 2 | 2.9 | 0.67 |
| 30 callers | 54 | 0 | 2.5 | 1.11 |
| 300 callers | 54 | 1 | 2.8 | 0.53 |

Some of the calls, in milliseconds, with etcd's in brackets:

| Call | Usual, gRPC | Usual, JSON | Keys × 10, gRPC | History × 10, gRPC | 300 callers, gRPC |
|---|---|---|---|---|---|
| Get | 0.28 (0.43) | 0.27 (0.69) | 0.26 (0.40) | 0.24 (0.40) | 5.0 (15) |
| A page of 500 | 0.64 (2.9) | 1.6 (6.8) | 0.63 (15) | 0.82 (4.7) | 46 (224) |
| The same at an old revision | 0.83 (2.9) | 1.9 (7.7) | 0.82 (14) | 1.2 (4.8) | 44 (181) |
| List all | 14 (52) | 45 (241) | 243 (888) | 14 (63) | |
| Watch all history | 21 (1,140) | 90 (1,210) | 117 (1,740) | 84 (over 7,000) | |
| Put | 0.71 (1.0) | 0.79 (1.4) | 0.85 (1.0) | 0.70 (0.89) | 11 (22) |
| LeaseKeepAlive | 0.68 (0.41) | 0.70 (0.73) | 0.73 (0.42) | 0.62 (0.32) | 16 (16) |
| Lock | 0.67 (0.94) | 0.74 (1.4) | 0.75 (1.2) | 0.69 (0.95) | 155 (482) |

Listing ten times the keys takes 18 times as long (etcd: 17), but the node's CPU time grows only 9 times. The rest is in Go's client, which
[takes fresh memory](calls.md#listing-everything) for so large a reply. Use pages or RangeStream. Ten times the values take 6 times as long (etcd: 3.8).

## Where it is slower

| Rows | Calls | By | Why |
|---|---|---|---|
| 8 | LeaseKeepAlive, with one caller | Up to 2 times | A renewal is synced to the log, so that a new leader [knows every deadline](../docs/internals/architecture.md#a-lease). etcd renews in memory |
| 1 | Resign through JSON, with 300 callers | 1.9 times | It is each new connection's first call, so it waits for [admission](../docs/overload.md). The election's five calls together take 150 ms, and etcd's 222 |
| 1 | HashKV at an old revision, with ten times the history | 1.6 times | It first works out the keys as they were, from history. Not profiled |
| 5 | MemberAdd, MemberUpdate | 0.9 ms at most | Each is timed once, and which shapes lose differs between runs. No other cause is established |
| 5 | UserAdd, UserChangePassword, Authenticate | 6% at most | Both spend 70 ms in bcrypt, at the same cost |

## The commands and the libraries

A script times these on one node with 1,000 keys and with 100,000, and checks the answers. It takes about two minutes.
The larger store also has 20,000 instances in 2,001 services. Of a library's answers it checks lengths, counts and tokens.

```sh
T=$PWD/target
cargo build --release -p tidewater --bin tidewater --example timer
go -C tests/go build -o "$T/" ./cmd/timer
tests/compat/java/build "$T/java" -DskipTests
python3 -m venv "$T/venv" && "$T/venv/bin/pip" install ./python
scripts/bench-calls.py --seed 2 --timer Rust "$T/release/examples/timer" --timer Go "$T/timer" \
  --timer Java "java -cp '$T/java/classes:$T/java/lib/*' Timer" \
  --timer Python "$T/venv/bin/python $PWD/tests/compat/python/timer.py"
```

These are some of its rows, in milliseconds. Each is the worse of two runs, without link-time optimization, on a machine of 32 vCPUs that ran nothing else.

| Command | 1,000 keys | 100,000 keys |
|---|---|---|
| `put` | 14 | 14 |
| `get --prefix`, of all | 15 | 297 |
| `history --prefix`, of all | 18 | 799 |
| `lock --limit 5 -- echo` | 37 | 41 |
| `assign`, to take 40 or 4,000 partitions and leave | 21 | 657 |
| `fleet` | 21 | 61 |
| `resolver`, until its first answer | 38 | 76 |
| `render`, of all services | 16 | 134 |
| `render`, of 10 or 900 keys by name | 15 | 367 |
| `backup FILE` | 27 | 160 |
| `backup --to`, which pauses twice for a second | 2,021 | 2,024 |
| `restore FILE` | 24 | 220 |

| With 100,000 keys | Rust | Go | Java | Python |
|---|---|---|---|---|
| Put 100 B | 1.8 | 2.1 | 5.3 | 3.7 |
| Get 100 B | 0.6 | 0.7 | 2.2 | 2.0 |
| Put 1 MiB | 13 | 10 | 19 | 30 |
| Get 1 MiB | 2.9 | 3.8 | 9.2 | 19 |
| Lock and release | 4.0 | 3.6 | 7.4 | 5.8 |
| Permit and release | 3.7 | 4.0 | 8.1 | 8.3 |
| Open a view of all | 168 | 334 | 358 | 1,129 |
| CPU to read that view through 100 changes | 50 | 240 | 640 | 610 |

# Beside ZooKeeper

Each node has one core, from core 0 up, and keeps its data in `TMPDIR` with fsync on. The stores share those cores and take turns. Each figure is the median
of three rounds, with its range. First every kind of call runs unmeasured for 5 s, and one whole fleet starts, so that the JVM is warm. ZooKeeper is 3.9.4, with
a heap of up to 2 GiB. Each store takes about four minutes.

Leave out `-zookeeper` or `-etcd` to skip that store. `-only` picks workloads by name, such as `-only 'lock|starts'`. On a small machine, pass `-node-cores 0` and fewer `-instances`.

## Measured

[Performance](../docs/performance.md#beside-etcd-and-zookeeper) has 0.4.0's figures for locks and for many clients. The rows below are from an earlier build.

`0e531d1` without LTO, on 32 AMD EPYC vCPUs, with `-only client` and then `-only starts -rounds 1`. So the starts are from one round. etcd was not run.

| | Tidewater | ZooKeeper |
|---|---|---|
| 1 client: puts a second | 962 (944–964) | 740 (707–764) |
| 1 client: current gets a second | 2,383 (2,348–2,460) | 1,297 (1,108–1,314) |
| 13,000 starts: ready p50; p99 | 21; 498 ms | 965; 6,150 ms |
| The servers' CPU for each start | 7.9 ms | 10.7 ms |

## Workloads

Each client has one connection to one node, and clients are spread evenly. A lone client spends a fifth of its time on each node.

| Workload | Each client | Fails if |
|---|---|---|
| Puts | Overwrites its own key with 256 bytes | A revision does not rise, or another node lacks the write. One put in 256 is read back |
| Current gets | Reads a key that was written through another node | The value is wrong |
| Locks, hand-overs | Takes one lock by its library's recipe, and releases it at once | Two hold it at a time |
| Starts | Opens a session, registers three keys, lists and watches 20 topics, and enters an election. 13,000 start over 30 s, in an open loop | Within `-limit` of the last start, an instance is not ready, a watch lacks the final value or number of keys, or a service has not exactly one leader |

Unlike [a blip](../docs/drill.md), the starts have no dead fleet and no background writes.

## How the stores differ

| | Tidewater and etcd | ZooKeeper |
|---|---|---|
| A current get | One linearizable read | `sync` and then a read. The leader does not ask a majority, so a deposed one can give a stale answer |
| A service's list | Keys and values | Only names. The driver does not fetch the values, which a real client would need |
| A watch | Stays open, and delivers every change with its value | Fires once, without data. The driver lists again 160 ms later, so changes in between share one list |
| A session | A lease, renewed by the client | Part of the connection |
| Parents of keys | None | Created beforehand, and not timed |

# The player

0.4.0 without link-time optimization, on 32 AMD EPYC vCPUs, with `--voters 3 --cores-per-voter 8`. The first row is the median of three runs, with the worst in parentheses, and the others are single runs. Every check passed. [The journal](parallel-apply.md) has earlier, slower runs.

| Instances | Ready p99, s | Target | Late, s | Target | Puts not acknowledged |
|---|---|---|---|---|---|
| 400,000 | 0.13 (0.13) | 0.1, **missed** | 0.32 (0.48) | 0.3, **missed** | 0 |
| 1,000,000 | 1.7 | 1, **missed** | 11.5 | 1, **missed** | 0 |
| 1,000,000, with `--auth --limits`, on the earlier build `0e531d1` | 6.1 | 1.2, **missed** | 26.9 | 1.2, **missed** | 233,765 |

These are the core's figures, from [the player](../docs/internals/testing.md#the-player), with no real clients: three voters of eight cores on a 32-core AMD EPYC virtual machine, 128 MB of data,
build `143740b3` without LTO, one run each. No session was lost.

| `player --instances` | Ready p99 | The last dead lease is late by |
|---|---|---|
| `400000` | 0.12 s | 0.44 s |
| `1000000` | 0.82 s | 12 s |
| `1000000 --kill-leader-at 6` | 2.5 s | 19 s |
| `1000000 --auth --limits` | 24 s | 38 s |

With 2 GB of data, build `3810cd1b` gave 0.20 and 2.7 s at 400,000 on voters of five cores. At 1,000,000 it gave 5.3 and 23 s, on a busy host.

# The size of a node

Under the player, with 2 GB and no clients of its own, a voter peaks at 3.9 GiB for 400,000 instances and 6.5 GiB for a million.

Each node's disk needs [two and a half times the data, 1 GB of log, and history](../docs/internals/node.md#the-data-folder), which takes up to 32 GiB by default. With 2 GB of data that is 40 GB.

A larger node starts clients faster in proportion to its cores. One node alone took this long to get 19,000 instances ready,
in `drill burst --nodes 1 --instances 19000 --data-keys 100000 --warm-up 12 --cores-per-node N` on loopback, built without link-time optimization, as recorded at `0e842e6`:

| Cores | All ready | Instances a second for each core |
|---|---|---|
| 3 | 15.4 s | 410 |
| 8 | 5.4 s | 440 |
| 16, two runs | 2.6 and 2.7 s | 450 |

Each client takes a descriptor, and that machine allowed 20,000, so no node has been tried with more clients.

# Starting cold

| Data | Index | First answer, three starts |
|---|---|---|
| 2,000,000 keys of 1 KiB | 33 MB | 0.89 to 0.96 s |
| The same after 10,000,000 puts of 1 KiB | 43 MB | 1.05 to 1.27 s |
| 2,000,000 UUIDs of 1 KiB | 88 MB | 1.21 to 1.43 s |
| 20,000 of 100 KB | 6 MB | 0.67 to 0.75 s |
| 10,000,000 of 100 B | 138 MB | 2.21 to 2.34 s |
| 10,000,000 of 1 KiB | 137 MB | 2.45 to 2.51 s |
| The first, cut in a flood of 105,000 puts a second; then twice in a flood during the load | 37 MB | 2.79; 1.77, 1.66 s |

That is one node of 4 cores, built without link-time optimization, as recorded at `7eb5278`. A survey and an election add 0.05 s once the last voter has opened its log.
A virtual machine whose host has yet to give it memory may take 0.6 s longer.
With one voter of five dark the survey and election take about 0.4 s, during which the node loads. [Measuring](../docs/internals/testing.md#smaller-benchmarks) has the benchmark.

# The time of `join`

The aim for Java and Python is at most twice the Go module's median in a blip. Java misses it, and Python meets it only with a process for each instance.

| Median, from making a client until it has joined | 100 instances in one new process | Times Go's | A new process for each | Times Go's |
|---|---|---|---|---|
| Go | 15 ms | 1 | 16 to 17 ms | 1 |
| Java | 74 to 100 ms | 5.1 to 6.6 | 1.8 to 2.0 s | 114 to 120 |
| Python | 29 to 35 ms | 2.0 to 2.3 | 21 to 26 ms | 1.2 to 1.7 |

A fleet is killed, and the next starts over 10 s. Three more instances then start alone. These are two runs without TLS, with data in memory,
and with five nodes and the fleet on three cores of an overloaded machine. The times leave out a process's start and Python's imports, but not Java's loading of classes.

```sh
tests/compat/install-believers
scripts/bench-join.py target/release/tidewater --runs 2 --alone 3
```

# Partitions

With 256 partitions and 50 workers that stop their work at once, the spread is even again after:

| Change | Median | Longest | Most partitions moved |
|---|---|---|---|
| One worker joins | 83 ms | 184 ms | 5 |
| One leaves | 58 ms | 100 ms | 6 |
| Ten join | 183 ms | 255 ms | 40 |
| Ten sessions end | 138 ms | 178 ms | 50 |

A crash adds the session's TTL. The figures are from 20 rounds of `cargo build && cargo run --example rebalance -- target/debug/tidewater`,
with five nodes and all workers on four cores of a busy machine.

# The resolver

`scripts/bench-resolver.py target/release/tidewater 2,3` runs a resolver on cores 2 and 3, with 800 services of 50 instances. These are medians of [three runs](figures-of-format-4.md) on 32 AMD EPYC vCPUs, without link-time optimization. The last row is one run of the earlier build `68b8e21`, with `blip` added to the command. All are from before lists waited for a whole revision, which [adds lag](bugs/discovery/holds-and-baselines.md).

| Measure | Result |
|---|---|
| Queries a second, with 50 records in each answer | 180,000 for A, 166,000 for SRV |
| Peak memory | 102 MiB |
| From the start to an answer from the file | 0.04 s |
| From a write to a waiting client's answer, on an otherwise idle store | 30 ms at p99 |
| The same, in a blip of 40,000 | 37 ms at p99, in 109 MiB |

With `coredns` on the `PATH`, the script also measures CoreDNS's etcd plugin on the same store. In one run of a debug build, with store, server and load all on two busy cores, the resolver answered 78,000 A queries a second, at 13 µs of CPU each. CoreDNS 1.8.4 answered 3,300 at 411 µs, and with a cache of 1 s, 16,000 at 80 µs.

With 40,000 instances in 800 services, 100 streams that ask for every service get their first lists in about 0.5 s, and the resolver takes 147 MiB. Each change then costs it 0.2 ms for each such stream, or 5 µs for a stream of one service, all on one thread (a debug build on a busy AMD EPYC, without acknowledgements). So give each 100 Envoys, or few thousand gRPC clients, a resolver of their own.

# Continuous backup

Five nodes of 3 cores, the [drill](../docs/drill.md) with 40,000 instances and 2 GB, and an encrypting uploader shared one 32-core machine and its disk. The build had no link-time optimization. Three runs took turns with three of `--no-backup`. Each figure is the median, with the worst in brackets.

```sh
scripts/bench-backup.py target/release/tidewater --identity backup.key \
  steady blip --instances 40000 --give-up 20 --warm-up 20 --duration 25 --seed 7
```

| Workload | Figure | With backup | Without | Target |
|---|---|---|---|---|
| `blip`, following the log | Put p99 | 9.3 ms (12) | 11 ms (18) | Within a tenth, met |
| | Greatest age, by the metric | 6.9 s (8.7) | | 5 s, **missed** |
| | Steal | 0.3% (0.4) | 3% (15) | |
| `steady`, mostly during a full backup | Put p99 | 27 ms (193) | 17 ms (17) | Within a tenth, **missed** |
| | That full backup | 42 s (47) | | |

In the one pair of blips with as little steal on both sides, put p99 was 9.0 ms against 8.9. `steady` between full backups has not been measured at this size.

Restoring 2 GB and 600,000 later writes from a folder in memory took 41 s, in one run on four cores of an overloaded machine. The target of 60 s is for an hour of writes, 18 times as many, and is **not shown to be met**.

# Sites and takeover

Nodes ran in network namespaces on two cores of one busy machine, in a build with little optimization. Only the links
between nodes were delayed.

| Case | Result |
|---|---|
| Three voters, and two 70 ms away. The leader is killed six times | Each successor is near. Puts take 4 ms |
| 2 + 2 + 1, 30 to 70 ms apart. The leader's site is cut off while 400 Go instances start | Ready p99 1.5 s, against 0.4 to 0.6 s without the fault. Writes pause for 0.7 s. No write or session is lost |
| That site is connected again | It leads after 7 s. Writes pause for 0.2 s |
| A wiped voter 70 ms away fetches 400 MB | It serves after 11 s, which is what plain TCP takes, or after 3 s if another voter is in its site |

With 2,000,000 keys of 1 KiB and two surviving replicas, both voted 8.5 s after the command began. That was on loopback and four shared cores, without link-time optimization. Dark machines take a second to time out each time they are asked. With the lost voters' packets dropped, the one survivor of three served the same data after 5.2 s.

# The freeze guard

etcd's Go client, unchanged, in [`scripts/bench-fault.py`](../docs/internals/testing.md#a-fault-at-the-peak). Each cell is one run: the slowest start, the leadership lag, and the sessions lost.

| Instances | Silent nodes | Process frozen, guard running | Packets dropped | Packets dropped, behind that proxy |
|---|---|---|---|---|
| 10,000 | The leader | 2.0 s; 2.2 s; 0 | 18 s; 16 s; **572** | |
| | One follower | 0.6 s; 1.3 s; 0 | 13 s; 14 s; **876** | |
| | Two followers | 1.9 s; 3.3 s; 0 | 17 s; 16 s; **1,174** | |
| 200 to 300 | The leader | 0.4 s; 0.6 s; 0 | | 1.2 s; 0.5 s; 0 |
| | Two followers | 0.1 s; 0.2 s; 0 | 13 s; 9.2 s; **30** | 2.0 s; 0.2 s; 0 |

The large runs are of `0c917ec` without LTO, on 32 AMD EPYC vCPUs. That build waited 1 s to replace a leader, and the host took 8 and 21% of the CPU in its leader's two runs.
With packets dropped their fleet was probably short of source ports, so those times may be too high.
The small ones are of later debug builds, on three shared cores.

A client that knows only the frozen node is worse off: its calls fail, and it can be back up to 1.2 s later than without the guard.

# `fleet`

With 40,000 idle instances, watching costs the cluster about 0.014 cores. The command itself takes as much, in 68 MiB, and a single run 0.35 s (a debug build, on two cores of a busy AMD EPYC). `scripts/bench-fleet.py` plays a blip with and without it. At 40,000 instances, any cost was [smaller than the noise between runs](../docs/performance.md#on-one-machine).
