# The time to install

> Area: operations. Status: current. Result: `--profile quick` installs in 41% of the time, and misses the aim of a third. Every quicker build is a slower store, so `release` stays.

`cargo install` took 10 minutes on a busy machine. The aim was a third of that, with a store that is no slower. **No setting that was tried gives both.**

## Where the time goes

`cargo build -j8 --release --timings` at `9e1f69f9`, once each, with every `rustc` timed. The machine had 32 vCPUs and a load average of 100 to 190, so these are CPU seconds, and they are inflated. The middle column ran earlier, and its build scripts and macros took 15% less.

| CPU seconds | Fat LTO, 1 unit (`release`) | Thin LTO, 16 units | No LTO, 16 units (`quick`) |
|---|---|---|---|
| Build scripts and macros | 152 | 131 | 154 |
| C (AWS-LC and jemalloc), and the rest | 240 | 205 | 240 |
| Other people's crates | 465 | 364 | 664 |
| Our libraries | 596 | 364 | 811 |
| Of those, `server` | 125, **on one core** | 82 | 177 |
| The last crate, with LTO and linking | 582, **on one core** | 905 | 246 |
| All | 2,037 | 1,970 | 2,117 |
| The binary, MB | 39 | 55 | 52 |

All three cost the same. They differ in the critical path: `wire`, `state`, `node`, `server`, and the last crate. In `release` its last two steps are a third of all the work, and use one core. The C libraries are a tenth, and are not on that path.

## On a quiet machine

`cargo install` at `ce0f9ba8`, with the sources fetched: four builds at once, on 8 of 32 vCPUs each, once. Each binary then ran `drill --nodes 3 --cores-per-node 1 --instances 5000 --data-keys 10000 --warm-up 3 --ramp 10` four times, in rotating lanes. That nearly fills the nodes' 3 cores, which narrows the differences in CPU and widens those in latency.

| Build | Wall, s | CPU, s | The nodes' cores | Ready p99, ms |
|---|---|---|---|---|
| `release` | 566 | 1,557 | 2.64 to 2.70 | 109 to 163 |
| Thin LTO, 16 units | 249 | 1,739 | 2.74 to 2.79 | 145 to 240 |
| `quick` | 233 | 1,629 | 2.78 to 2.81 | 200 to 340 |
| No LTO at all, `opt-level = 1` | 174 | 1,211 | 2.92 to 2.93 | 1,417 to 1,466 |

**What stands in the way of a third** is the total: `quick` keeps seven of its eight cores busy. Only the last row reaches it, and its store is too slow to show a newcomer. More cores should help `quick`, which was not timed. They hardly help `release`: two builds at once on 32 took 534 s.

## What the slow settings buy

Drills side by side on the busy machine were all noise: one build gave 0.48 to 0.64 cores. So four lone nodes ran on one core, [as before](static-binary.md), two of them the same build. etcd's Go client sent each in turn, in random order, a round from 200 callers, while 100 watches were open. The figures are a node's CPU, in microseconds for one caller, in three runs of 15 s. Compare only within a row.

| Each caller | `release` | `release` again | Thin LTO | `quick` |
|---|---|---|---|---|
| A grant, three puts, a list and a revoke | 128 | 129 | 137 | 132 |
| | 134 | 132 | 144 | 147 |
| | 111 | 106 | 118 | 119 |
| A transaction of 20 puts | 101 | 98 | 102 | 106 |
| | 96 | 99 | 98 | 98 |
| | 94 | 92 | 107 | 97 |
| Five gets | 58 | 68 | 69 | 70 |
| | 55 | 52 | 55 | 58 |
| | 51 | 59 | 53 | 62 |

A start costs 3 to 10% more without LTO, which agrees with the 8% that a blip showed when it was turned on. The guess was that thin LTO would keep that gain, and could become `release`. It kept none of it here, and a little in the drill.

## Options

| Option | Verdict |
|---|---|
| Thin LTO, or none, in `release` | Rejected: every cluster would pay 4 to 8% of its CPU, to save minutes once |
| Less optimization for cold crates | Not built. Under LTO the last step optimizes them all the same. Without it, the ten largest (`object_store`, `minijinja`, `protobuf` and so on) are an eighth of the work. The last crate is not cold: it has the allocator's entry points |
| Less optimization for C | Not built. It is the allocator and TLS, and a tenth of the work |
| Removing a costly generic | There is none. The largest takes 2% of the code |
| Thin LTO with 1 unit | Not built. `server` and the last crate would still compile on one core each |
| **A second profile for a first try** | Chosen. It has the settings that most tests and most published figures use. Production and the archive keep `release` |

The fewer the cores, the less `quick` saves. The release archive needs no build.

## The installed binary

A copy of the binary ran with the clone hidden and no home folder: `dev --edges`, reads and writes through the edge, `apply`, `log`, `diff`, `revert`, Consul's API, `profile`, `drill --like`, `drill --start attach --edges`, `export`, and a whole `move` from etcd. All worked. So did each library's examples, from a package and from a git URL, as in `scripts/check-libraries.sh`.
