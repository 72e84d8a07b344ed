# One budget for a client's probes, dials and moves

> Area: clients. Status: current. Result: Each step doubles one patience, and only answers restore it. A live node is waited for in silence.

## The problem

With every node full, the Go module and the dial options did worse than etcd's plain client. On separate machines a burst of
40,000 modules had opened 82,897 connections after 5 s, and with two voters silent half of the fleet was up after 35 s.
[The timings of 0.5.0](client-timings-of-0.5.0.md) are what ran. [Client libraries](../docs/clients.md#when-to-move) has the rules that replace them.

Every figure here is one run, on four cores of a machine that was heavily overloaded. Trust the counts.

## What the old clients did

*The crowd* is 1,000 instances, started over 20 s, behind four replicas of 0.5.0 whose links each carry 2,000 packets a second.
It is the benchmark's `crowd` at half size, judged after 55 s.

| The crowd | Up | Starts a second | Sessions lost | Redials and knocks | Packets dropped |
|---|---|---|---|---|---|
| etcd's client | 830 | 15 | 8 | 149 | 4.9% |
| The module of 0.5.0 | 770 | 14 | 99 | 12,925 | 18.4% |
| **The module with one budget** | **1,000** | **27** | **2** | **1,871** | 4.9% |

- **The old module asked questions instead of waiting.** The replicas answered 16,857 health checks, and 7,900 of the fleet's other reads, transactions and grants. Each mechanism had its own limit, and time refilled them all.
- **One lost packet looked like a dead node.** A connection in TCP's back-off loses a race against a new one, so 787 clients moved for silence. Each then resumed 20 watches over a link as full.
- **A session near doubt dialled faster,** halving its waits down to 0.1 s. So the dials peaked when renewals most needed the link.
- **Its probe was `Health/Check`,** which a node takes as an offer to be sent away. In a burst of 2,000, that closed 2,015 connections, and each client paid a new handshake to join another line.
- **The 82,897 connections were its head starts** (counted from the code; the small burst below peaks at the same 2.1 for each client). A full node greets after its line of handshakes and 1.8 s. The module dialled a second node after 0.9 s and a third 3.6 s later, even when the first had answered a knock.
- **Two silent voters** make the other three full, and all of the above follows.
- **The dial options** opened no connections, but probed every node that owed an answer each 1.2 s. At full size (2,000 on eight replicas) they filled the links, with 14% dropped against etcd's 9%. 624 watch streams were moved, and 7,284 watches then found their history compacted. With the budget, 6.9% were dropped and 1,352 watches ended so, against etcd's 915. Starts went from 18 a second to 27, which is etcd's figure, and no session was lost.

The same crowd on a server whose events ride on renewals:

| The crowd | Up | Starts a second | Sessions lost | Watches that found their history gone |
|---|---|---|---|---|
| etcd's client | 820 | 15 | 20 | 261 |
| The module | 1,000 | 32 | 0 | |
| The dial options, hurrying watches as well as renewals | 827 | 15 | 12 | 2,531 |
| **The dial options, hurrying only renewals** | 907 | 16 | 3 | 611 |

The module's fleet had settled by 35 s, and then met a second bout of loss, in which it made 200 dials and knocks a second. The budget bounds such a bout, and does not prevent it.
With three of eight links weak, earlier builds of both lost none of 1,200 leases, though etcd's client gave up 10 sessions under the dial options.
The final module lost one there, where 0.5.0 had lost none in another run. With all eight weak for 20 s it lost 409, which only longer leases can cure.

## Options

| Option | Verdict |
|---|---|
| A bucket of tokens | Reasoned only. An empty bucket needs a second rule so that a dead node is still left, and a node that is always slow keeps it empty |
| **One patience that steps double and answers shrink** | Chosen. It settles where about one answer in seven brings a step, on any path, and its ceiling is the floor of the rate |
| No knock: hang up and dial the next, with doubling waits | Reasoned only. A burst would pay five handshakes a client, and lose each place in line |
| **One knock, on the node that is being waited for** | Chosen. Knocks on other nodes, their budget and the head starts are gone |
| One package for the module and the dial options | They are separate Go modules, so every user would need a second `replace`. The dial options repeat only the patience |

Answers refill at most once a second, because a move brings some twenty and would pay for itself.

## Three wrong versions of the hurry

A client with no budget left must still save its session from a dead node. I first capped every wait at a sixteenth of the TTL, for as long as a renewal was late.

1. **A late client gave up its place for each new dial.** After a long outage the whole fleet is late, so nobody would have reached the head of a line. Porting the rules to Rust showed that. The oldest live dial now always stays.
2. **With answers of 1.3 s, it moved after 1 s for ever.** The scenario `slow link` caught that.
3. **A starved fleet dialled once a second for each client:** 37,323 redials for 2,000, and 1,392 sessions lost. The same rules had lost 3 a little earlier. That was the old loop again.

So the hurry is one loan, which ten answers must repay. In like runs that made 11,000 to 19,000 redials, but 764 to 1,486 sessions were still lost, with few packets dropped.
I blamed the links, and then the collector. In fact the fleet's one process woke its timers 2 to 9 s late, for lack of CPU. No rule saves a client that cannot run, so the crowd was halved.
A client now also waits as long again after a late timer. That change's own gain is lost in the noise.

[The patch](patches/client-hurry-as-a-cap.patch) puts the cap back, and undoes the allowance for a late timer.

## Voters

`scripts/bench-saturation.py`: 2,000 modules with mutual TLS, on five voters of 0.5.0 with a fifth of a core each. This was the first version, with the cap and without looks from a greeted connection. The host withheld 4 to 27% of the CPU.

| | Burst, before | After | Two silent, before | After |
|---|---|---|---|---|
| Starts a second, in the first 15 s | 24 | 69 | 31 | 42 |
| Half were ready | 27.9 s | 14.7 s | 50.1 s | 28.6 s |
| Connections opened for each | 9.6 | 3.8 | 15.9 | 3.4 |
| The most open at once, for each | 2.1 | 1.2 | 3.0 | 1.1 |
| Never ready | 265 | 163 | 688 | 383 |
| Sessions lost | 0 | 0 | 4 | 0 |

Both ended with a line at the slowest voter while others had none. 0.5.0 greets after 1.8 s and then keeps the calls waiting, so such a client now looks elsewhere from 8 s on.
Each look costs that server a handshake, which is why they are so few. Placement by the nodes is the real cure.

## The price

`scripts/bench-fault.py silent-two`, with 300 instances. None lost a session.

| | Ready p99, before | After | Leadership lag, before | After |
|---|---|---|---|---|
| The module | 0.49 s | 0.89 s | 3.16 s | 3.17 s |
| The dial options | 1.40 s | 0.61 s | 3.30 s | 3.43 s |

The module meets two frozen nodes in turn, where it used to knock on both at once. A new client also waits 2 s, not 0.9 s, at a node that runs and never greets.
A client that has spent both its budget and its loan leaves a silent node only three quarters of a TTL after its last renewal, and [at first could not pass a second in time](bugs/clients/a-fault-after-the-budget-was-spent.md).
