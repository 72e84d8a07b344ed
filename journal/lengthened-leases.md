# Leases that lengthen under strain

> Area: leases. Status: current. Result: With every link weak, Tidewater's clients keep their sessions, and etcd's loses 2 to 6 in a hundred.

## The problem

The lease clock cannot see lost packets. When every link dropped half of them for 20 s, most sessions ended, though the nodes judged themselves healthy.
A node could keep a lease longer in silence, but etcd's client gives its session up by the TTL in the last answer. So the answer must say it.

## The design

| Choice | Because |
|---|---|
| A proposal has a flag, and the state works out each TTL | The front end does not know a lease's TTL, and an edge has no leases. The TTL that is told comes back from apply, so it cannot differ from the one that was logged |
| Three TTLs, and never over 60 s | A restore, a takeover and an export that ends sessions already wait 60 s by default. Only an explicit `--hold-grants` had to grow |
| Every client gets it | One that ignores the answer still keeps its lease. So nothing reads the `ttl` that our libraries declare |
| Grants are not lengthened | Programs take a grant's TTL for the lease's own. A reprieve covers a first renewal that is stuck |
| A look-up tells what is left, less the most slack | etcd's client goes by the last answer, so the answer to a repeat would take the longer TTL back |
| None in read-only mode | An export must know every TTL that was told. It writes what is left as etcd's remaining TTL |
| A line of new clients is no strain | Renewals never wait in it, and every blip has one |

**The reprieve.** A holder is safe only once one renewal has got through. The Go module leaves a silent node, and in a general jam a tenth reached no other in time.
Holding every lease while most nodes are strained would delay the leaders of any blip that strains them. So the evidence is a punctual holder that had lapsed and
then gets through to a strained node. A dead fleet gives none.
At first the reprieve ended 4 s after the last such holder. But the drill jammed every link for 15 s, no renewal got through, and 70 sessions ended. It now takes a calm renewal to end it.
So where nobody renews, it lasts its whole minute, and covers leases that are granted meanwhile. That is the likely cause of one failure in 80 `gray-failures` seeds: 45 s after the last fault, a lease
outlived its end by 0.8 s of the lease clock. The simulator's check of grace now begins with a calm renewal.

## Numbers

Sessions lost in `scripts/bench-saturation.py`, seed 1. Each figure is one run, on four cores of a machine with a load of about 100. Other changes to admission, placement and the clients
came between the later rows, so only the first three compare. The last came with a drill that backs off from full links.

| Build | `weak-all:etcd`, of 1,200 | `weak-all:module` | `weak-all:drill`, of 2,400 | `crowd:options` |
|---|---|---|---|---|
| `12ca2795` | 948 | 498 | 2,398 | 9 |
| Longer TTLs | 65 | 127 | 0 | 0 |
| And the reprieve | 36 | 0 | Not run | Not run |
| The same, with the other changes | 53 | 0 | 1 | 0 |
| With today's signs of strain | 22 | 0 | 70 | 0 |
| And a reprieve that outlasts a jam | 68 | 0 | 0 | Not run |

**The target for etcd's client, at most 23, was met in one run of four with the reprieve.** In the three that were examined, 14 to 28 clients gave up within 9 s of the first loss, so they had probably got no answer since.
Nothing in an answer can help those, and only fewer packets would. The run with 68 was not traced.

## Wrong guesses

- **One repeated packet made a connection lossy.** On separate machines, each change of the global key cost a quarter of 40,000 connections one repeat. A shard took that
  for strain, and the next blip's leaders came 16 s late. A connection now needs three repeats between two renewals.
- **The connections that renew would show a loss at once.** etcd's client renews on another connection than it watches on, so a lost answer shows only at the next renewal. Lengthening began 3 to 5 s
  after the loss, and about 20 sessions went for that. The machine's own count of repeats now serves too, while a queue stands on the link.
- The queue alone was the prototype's sign. It was not kept, since a path that grows or jitters looks the same, and would triple every lease.

## What it did not replace

**The double slack of repeated renewals.** [A patch](patches/no-double-slack.patch) removes it, and predicts look-ups from the lengthening. In the storm model, 400,000 with a failover then had a ready
p99 of 25.08 s, against a bound of 25. The model's clients ignore a longer TTL, which may be the cause. That was not traced, nor compared with the same commit unpatched.

**The lease clock's holds** were not tried without. They protect the seconds before a first longer renewal, leases of a minute or more, and clusters below format 7.

So `slack-1` stays, as [a limit of the design](bugs/leases/slack-after-an-outage.md), and the bound in the guarantees now covers it.

## Renewals in a closed loop

Ten clients that each call `KeepAliveOnce` in turn, as etcd's benchmark does, made 1,640 renewals a second on three nodes, and 1,524 puts. etcd made 3,423 and 852, in one run on the same busy cores.
So a renewal waits for its commit, and for no beat. etcd logs none. Passing it would take answers without a commit, which was not built.
