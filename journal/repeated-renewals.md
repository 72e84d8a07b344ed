# Ending the collapse at 400,000 (K26)

> Area: leases. Status: current. Result: A repeated renewal is looked up, and not logged again.

At 400,000 instances with a failover, 13% never started ([tenfold.md](tenfold.md)). That entry blamed equal shares of write credit, and replicas that shed clients.
The storm model blamed repeated renewals ([storm-replicas.md](storm-replicas.md)). **The model was right.** All three were changed, and only the last ends the collapse. No real run of 400,000 has been made since.

## The cause, on real processes

[A patch](patches/slow-replicas.patch) makes each replica's apply sleep for 280 times the model's cost of each write and renewal. So 2,000 instances load it as 400,000 load a real one.
`drill blip --instances 2000 --nodes 3 --replicas 4 --data-keys 2000 --warm-up 50 --give-up 65 --seed 1`, with a debug build on five shared cores. One run each, side by side.

| | Every repeat is logged | Repeats are looked up |
|---|---|---|
| Renewals applied a second, where the fleet needs 750 | Up to 3,660 | Mostly 450 to 1,050 |
| Never ready | **1,072 of 2,000** | 0, with a p99 of 46 s |
| Streams ended by a replica that was 3 s behind | 15,166 | 1,043 |
| Checks | 2 of 15 failed | All passed |

## Keeping repeats out of the log

| Option | Verdict |
|---|---|
| Answer a repeat along with the renewal that is under way | **Unsafe,** though it is the only one that stops the drill's client repeating. The lease may have been revoked before the repeat was sent. And a TTL counted from the sending would trust the node's clock |
| Hold repeats until that renewal is answered, and log one for them all | Reasoned, not built. A repeat takes two rounds, so clients leave a node that is only 1.3 s behind |
| **Wait for a round that does not name the lease, and read its deadline** | Chosen. It takes one round, costs other nodes nothing, and rests on the argument that a lock's grant already uses |

The usual slack of two rounds covers only the first repeat or two. So a lease that is still being repeated after its first answer gets twice that, in a proposal of its own.
The price is that such a lease, if its client then dies, lasts up to 2.5 s longer. The most slack is still 5 s. etcd's Go client stops at its first answer, and normally keeps the usual slack.

The simulator's front end uses the same code, and also looks up one renewal in eight against the plan, as a wrong clock would. At first it did so only for sessions that went on renewing, and a planted look-up that ignored the deadline passed 100 seeds. It now fails 16 of them.

### A look-up that trusted an earlier renewal

At first a look-up counted what was left from the state's present clock, which is too little on a busy shard. So it also stayed fresh for as long as an earlier renewal's slack.
That slack is gone if the lease is revoked and its id granted again. With rounds of 400 ms on one replica and 130 ms on another, such a lease ended 80 to 140 ms short of a TTL after the reply, in 8 runs of 8.
The simulator missed it because it never grants an id twice. A look-up now counts from the lease clock of its round's own entry, and needs no earlier renewal. The model's figures below are from before that change.

The simulator checked only a lease's longest promise, and excused it every clock jump since that was asked for. A repeat's own promise was therefore checked too leniently. It now checks each promise.

## Each change in the model

The model now runs the shipped lease clock, table of health and verdicts on slow replicas. It still compares a node's lag with the 3 s limit by a line of its own. Seed 1, with renewals at the cost that the model was fitted with.

| 400,000 | Failover: never ready; p99; moves | Every replica slow |
|---|---|---|
| None of the three | 80,477; 76 s; 1,670,000 | 224,269; 87 s; 1,320,000 |
| All but the look-ups | 92,809; 77 s; 1,630,000 | 224,757; 87 s; 1,130,000 |
| All but shares by demand | 0; 19 s; 63,000 | 6; 59 s; 114,000 |
| All but the bound on shedding | 0; 19 s; 169,000 | 276; 61 s; 134,000 |
| **All three** | 0; 19 s; 121,000 | 6; 61 s; 98,000 |
| All three, and renewals at half the cost | 0; 14 s; 80,000 | 0; 46 s; 194,000 |
| Only that cost | 0; 16 s; 155,000 | 89,576; 82 s; 480,000 |

The apply benchmark went from 0.52 to 0.29 µs for a renewal when leases were indexed by number, so the scenarios now use the halved cost. One test keeps the fitted cost.
The model has neither parallel apply nor its other gains, so its 14 s is no forecast.

**Shares by demand gain nothing in the model,** and lose up to 2 s. Its voters keep up, so equal shares are enough for them, while replicas' smaller shares slow their starts.
They are kept for the real run, in which a voter that lagged lost 99,183 puts. By arithmetic such a voter now has a 24th of the credit and a replica a 127th, where each had a 105th.
Half of the credit stays equal, so that a flood's first instant is still bounded and a quiet node can start at once. Demand travels in the topology, so every node divides by the same total.

**The bound on shedding** saved a quarter of the moves at the fitted cost, and between a quarter and none at the halved cost. It saved no time. A slow replica beside three idle ones now starts by moving only 384 sessions a second.

## What did not help

At the fitted cost, 6, 1 and 1,441 instances of three seeds were still waiting after 95 s with every replica slow. They had leases, and stood in line on replicas that lagged while others had room.
The rest had started at a steady 4,500 a second, so that is a tail and no collapse.

| Rule | Still waiting, in three seeds |
|---|---|
| A slow replica stops shedding once it has caught up | 6; 1; 1,441. In a crowd none counts as slow |
| In a crowd, a replica that is 1 s behind sheds towards room | 0; 0; 213, with 75% more moves |
| The same, for one with over 1.2 shares | 63; 0; 371 |
| The same, for sessions that wait in line | 35; 0; 3 |

The second would have passed the test's seed. None is clearly better over all three, so none was kept.

## What is left

A replica that is 3 s behind still ends all its streams, since P5 promises that ([bugs/replicas/replicas-shed-together.md](bugs/replicas/replicas-shed-together.md)). That happened 2 times in the model's failover, against 2,209.
Writes that come through the voters can still put every replica that far behind, because a replica never limits another node's credit.
