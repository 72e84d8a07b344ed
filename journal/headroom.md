# Headroom: how many times its fleet a cluster holds

> Area: operations. Status: current. Result: `profile` and `drill --find-limit` came within 14% of etcd's real Go clients in seven runs on small clusters, and up to 48% over the Go module's, which misses the aim of a quarter.

**Problem.** Whoever approves a move asks whether the cluster will survive *their* blip. The drill played only its own fleet, at one size, and said nothing of a given cluster's resources.

## The profile

| Option | Verdict |
|---|---|
| Only existing calls | They count watches, but do not say of what. A watch of 50 leased keys and one of a config key differ fifty times in a blip |
| A trace of the fleet, replayed | It holds keys, cannot be scaled or edited, and a calm fleet's trace has no start in it |
| **About twenty means, and one new call** | Chosen. `Habits` returns at most about 1,000 watched ranges, each with the number of watches that it stands for, and the kinds of the connections |

- The file has the *events* that an instance gets, not the rate of config puts. The drill works out the rate that gives as many with its own skew, so no skew need be measured.
- Sizes are of key and value together. Under its prefix the drill's keys have 66 bytes, against gofleet's 22, so its values are shorter by that much.
- After a node has died, sessions are counted again until two counts agree. With the leader killed half a second before the count, every count of 100 Go clients was as without.
- The profile showed no candidates for Attach clients, because `tidewater locks` did not list their elections: such a key is named for its attempt, not its lease. It now does.

## The check

`scripts/bench-headroom.py`: five voters with a tenth of a core each, or links of 2,000 packets a second; a ramp of 12 s; held means ready within 5 s. One run each, on two cores of a machine with a load average near 60.
*Usual* is gofleet's fleet with three endpoints each. *Heavy* has five, a TTL of 5 s, services of 20, values of 2,000 bytes and 7 watches.

| Fleet, limit | The drill held; did not | Real clients held; did not | Error | Resource named |
|---|---|---|---|---|
| Usual, CPU | 673; 734 | 590; 673 | +14% | CPU |
| Heavy, link | 436; 476 | 382; 436 | +14% | Network |
| Usual, link, two down | 336; 367 | 294; 336 | +14% | Network |
| Heavy, CPU, two down | 367; 400 | 418; 477 | −12% | CPU |
| Go module, link | 1,200; 1,309 | 923; 1,052 | **+30%** | Network |

The three equal errors are the search's step, not a law: real clients failed at the drill's figure, and held one step below it. The drill's client lacks grpc-go's pings and a header, so the figure tends to err on the unsafe side. No run has checked it at full size or with TLS.

The Go module's run came later, at a load average of 350 to 500, and is the only one that misses a quarter. The two searches' steps leave the true error between +14% and +42%. One cause may be that its profile was of 12 services, where eight draws give five distinct views, while a larger real fleet has more. That is not checked.

The command first counted 0.85 of the drill's Go clients, and then 0.9. Both factors were fitted to the first four runs and judged on them. With 0.9 the errors were +3%, +3%, +3% and −21%, so the worst was larger than with none. The command now reports what it played, and the manual gives the range.

### On a quiet machine

`f3eee039` without link-time optimization, on three cores for each case. A load ran on other cores, and the host withheld about 1%.

| Fleet, limit | The drill held | Real clients held; did not | Error |
|---|---|---|---|
| Usual, CPU | 1,600 | 1,403; 1,600 | +14% |
| Heavy, link | 400 | 456; 520 | −12% |
| Usual, link, two down | 336 | 294; 336 | +14% |
| Go module, link, two down | 714 | 549; 626 | **+30%** |
| Go module, link | 1,200 | 810 and 1,052; 923, 1,200 and 1,368 | +14 to **+48%** |

So the busy machine was not the cause of the miss. The last row's search ran out of time after 1,200, and its other sizes were played on `57c55dec`. A second such search printed nothing in ten minutes, for an unknown reason.
Near the limit, single trials disagree: the module's p99 was 0.4 s at 810, 5.5 s at 923 and 4.1 s at 1,052. With two down, 626 missed the bound by only 0.25 s. Each size would have to be tried several times to tell a bias from that spread.
Past the limit, load caused an election in the drill's trials of 1,309 and 1,697, and with 1,368 real clients.

## What failed

- A first bound of 2 s gave a soft knee: 1.9 s at 400 instances, 3.3 s at 436 and 3.6 s at 566. Under a CPU quota a start's 25 round trips take a second at any load. The check uses the command's own 5 s.
- A link first counted as full at a queue of 50 ms. With two voters down it was full at 31 ms. The bound is now the node's own 20 ms.
- The fullest resource is not the cause: a node without CPU also has a queue to its peers. Resources with a known limit come first.
- With one endpoint each and a voter down, the search went down to one instance and blamed nothing. It now says that some instances would know only dead nodes.
- The Go module's first run had no result. At 1,200 instances the drill reported a split expiry. Its Attach client then deleted the candidacy of an unanswered join, which the record takes for the lease's end; that is the likely cause, and joins no longer do it. Five trials of 1,200 to 2,400 instances have since shown none.
- Each size is tried once, so one chance election lowers the result. On starved cores that happened at 7 instances.
